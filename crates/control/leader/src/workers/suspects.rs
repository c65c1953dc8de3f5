//! Keeps a file that has killed one worker from killing the next.
//!
//! The leader cannot tell why a worker was lost: a file may have crashed it or made it run out of
//! memory, or its machine may have lost power. So whatever the worker had been ordered to read
//! becomes a *suspect*, and the next worker to read a suspect is told to try it in a child process
//! first. Only that trial can show the file to be at fault. A wrong suspicion costs one more read,
//! and can never fail a job.
//!
//! Suspects are in the catalog, so they hold for the next leader and for the next job. A suspect is
//! cleared once some worker has read all of it.
//!
//! A leader that is lost with the worker logs nothing. So unless every worker reaches the next leader
//! as the same process, that one treats all that it asks for the jobs it took over as suspect. Of their scans,
//! that goes only for the splits that a missing worker holds, and that nobody has read to their end.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_catalog::{Catalog, Suspect, WorkerCommand};
use lazyjoin_model::{Incarnation, JobId, Location, SplitId, WorkerId};
use lazyjoin_protocol::objects::StorageRequest;
use lazyjoin_protocol::session::{Answer, Event, JobEvent, JobOrder, Order, Question, Scan};
use lazyjoin_scheduler::Fleet;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::cluster::log::Log;
use crate::cluster::outbox::{Outbox, Topic};
use crate::interface::Action;

/// The reads of input files that each worker has been ordered to do, and has not finished.
pub(crate) struct ReadsInFlight {
    reads: BTreeMap<WorkerId, BTreeMap<Read, Suspect>>,
    /// The jobs for which an earlier leader may have ordered reads.
    inherited: BTreeSet<JobId>,
    /// The workers of the last term that have not been seen alive in this one.
    unseen: BTreeMap<WorkerId, Incarnation>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Read {
    Scan(JobId, SplitId),
    Question(u64),
}

impl ReadsInFlight {
    pub fn new(catalog: &Catalog) -> ReadsInFlight {
        ReadsInFlight {
            reads: BTreeMap::new(),
            inherited: catalog.jobs().all_running().iter().map(|it| it.id).collect(),
            unseen: catalog.roster().iter().map(|(worker, it)| (worker, it.incarnation)).collect(),
        }
    }

    pub fn begin_session(&mut self, worker: WorkerId, incarnation: Incarnation) {
        if self.unseen.get(&worker) == Some(&incarnation) {
            self.unseen.remove(&worker);
        }
    }

    /// Notes the reads that these actions order, and puts [`Order::IsolateNext`] before each read
    /// of a suspect.
    pub fn guard(
        &mut self,
        actions: Vec<Action>,
        outbox: &Outbox,
        catalog: &Catalog,
    ) -> Vec<Action> {
        let mut guarded = Vec::with_capacity(actions.len());
        for action in actions {
            if let Action::Order(worker, order) = &action
                && self.note(*worker, order).is_some_and(|it| {
                    catalog.is_suspect(it) || self.may_have_killed(*worker, order, outbox, catalog)
                })
            {
                guarded.push(Action::Order(*worker, Order::IsolateNext));
            }
            guarded.push(action);
        }
        guarded
    }

    fn may_have_killed(
        &self,
        worker: WorkerId,
        order: &Order,
        outbox: &Outbox,
        catalog: &Catalog,
    ) -> bool {
        match order {
            _ if self.unseen.is_empty() => false,
            Order::Ask(number, _) => {
                matches!(outbox.topic(worker, *number), Some(Topic::Job(job, _)) if self.inherited.contains(job))
            }
            Order::Job(job, JobOrder::Scan(scan)) if self.inherited.contains(job) => {
                let files = catalog.tables().files_at(&scan.location);
                catalog.jobs().join(*job).is_some_and(|it| it.ledger.totals(scan.split).is_none())
                    && files.flat_map(|(_, it)| &it.holders).any(|it| self.unseen.contains_key(it))
            }
            _ => false,
        }
    }

    /// Returns what the order has the worker read, if anything.
    fn note(&mut self, worker: WorkerId, order: &Order) -> Option<Suspect> {
        let (read, suspect) = match order {
            Order::Job(job, JobOrder::Scan(scan)) => (Read::Scan(*job, scan.split), of_scan(scan)),
            Order::Ask(number, question) => (Read::Question(*number), of_question(question)?),
            Order::Job(job, JobOrder::Forget(split)) => {
                self.end(worker, Read::Scan(*job, *split));
                return None;
            }
            Order::CancelQuestion(number) => {
                self.end(worker, Read::Question(*number));
                return None;
            }
            Order::Close(job) => {
                let reads = self.reads.get_mut(&worker)?;
                reads.retain(|read, _| !matches!(read, Read::Scan(of, _) if of == job));
                return None;
            }
            _ => return None,
        };
        self.reads.entry(worker).or_default().insert(read, suspect);
        Some(suspect)
    }

    /// Notes that a read has ended. A suspect that was read to its end is cleared.
    pub fn hear(&mut self, worker: WorkerId, event: &Event, log: &mut Log) {
        let (read, is_whole) = match event {
            Event::Job(job, JobEvent::Scanned(done)) => (Read::Scan(*job, done.split), true),
            Event::Job(job, JobEvent::ScanFailed { split, .. }) => {
                (Read::Scan(*job, *split), false)
            }
            Event::Answer(number, answer) => (
                Read::Question(*number),
                matches!(answer, Answer::Described(_) | Answer::Storage(_)),
            ),
            _ => return,
        };
        let suspect = self.end(worker, read).filter(|_| is_whole);
        if let Some(suspect) = suspect.filter(|&it| log.catalog().is_suspect(it)) {
            log.must_apply(WorkerCommand::ClearSuspect(suspect));
        }
    }

    /// Suspects the reads of workers that have fallen silent. One that dumps its core or swaps is
    /// silent long before its session ends, and its work is given to others meanwhile.
    pub fn review(&self, fleet: &Fleet, log: &mut Log) {
        for (&worker, reads) in &self.reads {
            if !fleet.is_live(worker) {
                suspect_all(reads, log);
            }
        }
    }

    pub fn end_session(&mut self, worker: WorkerId, log: &mut Log) {
        suspect_all(&self.reads.remove(&worker).unwrap_or_default(), log);
    }

    fn end(&mut self, worker: WorkerId, read: Read) -> Option<Suspect> {
        self.reads.get_mut(&worker)?.remove(&read)
    }
}

fn suspect_all(reads: &BTreeMap<Read, Suspect>, log: &mut Log) {
    let new = reads.values().copied().filter(|&it| !log.catalog().is_suspect(it));
    let new = Vec::from_iter(new);
    if !new.is_empty() {
        log.must_apply(WorkerCommand::Suspect(new));
    }
}

/// A file on a disk is known by its checksum, so that its copies are suspects under any name.
fn of_scan(scan: &Scan) -> Suspect {
    let file = match &scan.location {
        Location::Object(object) => xxh3_64(object.url.as_str().as_bytes()),
        _ => scan.stats.checksum.0,
    };
    let part = [scan.part.index, scan.part.count].map(u32::to_le_bytes);
    Suspect(xxh3_64_with_seed(part.as_flattened(), file))
}

fn of_question(question: &Question) -> Option<Suspect> {
    let name = match question {
        Question::Sample(look) | Question::SizeEstimate(look) => return Some(of_scan(&look.scan)),
        Question::Describe { folder, .. } => folder.as_str(),
        // A listing is always cut into the same batches.
        Question::StorageRequest(StorageRequest::Describe(objects, _)) => {
            objects.first()?.object.url.as_str()
        }
        Question::StorageRequest(request) => request.table_opened()?.as_str(),
        _ => return None,
    };
    Some(Suspect(xxh3_64(name.as_bytes())))
}
