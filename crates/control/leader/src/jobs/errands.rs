//! Has each file of a stage's result read by one worker that can, a batch at a time.
//!
//! A batch whose worker fails, leaves or stands still is taken apart, and its files go to their other holders.
//! If none of those has room for the work, the file is first copied to a worker that has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::Mark;
use lazyjoin_model::{Failure, JobId, Table, TableFile, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Heartbeat, Question};

use super::recopying::Recopying;
use super::rescues::Stranded;
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::{Decider, Director, Observer, Proposer};
use crate::progress::stall_timer::StallTimer;

const BATCH_FILES_MAX: usize = 1024;
/// How long after a failure a worker is asked again.
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub(super) struct Errands {
    job: JobId,
    /// A version that the job pins.
    result: JobId,
    /// With zero, each file is a batch.
    batch_bytes: u64,
    pub timer: StallTimer,
    /// They are asked only where no other that has yet to fail can be.
    pub shunned: BTreeSet<WorkerId>,
    /// The positions of the files that are in no batch.
    waiting: Vec<usize>,
    asked: BTreeMap<u32, Batch>,
    batches: u32,
    files_done: u64,
    /// The number of the first batch that each file was in.
    first_batches: BTreeMap<usize, u32>,
    failures: BTreeMap<WorkerId, (Duration, String)>,
    /// The workers whose disks have refused their last batch.
    refusing: BTreeSet<WorkerId>,
    pub rescues: Recopying,
}

struct Batch {
    worker: WorkerId,
    asked_at: Duration,
    files: Vec<usize>,
}

impl Errands {
    pub fn new(
        job: JobId,
        result: &Table,
        is_wanted: impl Fn(usize) -> bool,
        batch_bytes: u64,
        timer: StallTimer,
    ) -> Errands {
        let (shunned, waiting, asked, batches, failures) = Default::default();
        let (first_batches, refusing, rescues) = Default::default();
        let mut errands = Errands {
            job,
            result: result.job,
            batch_bytes,
            timer,
            shunned,
            waiting,
            asked,
            batches,
            files_done: 0,
            first_batches,
            failures,
            refusing,
            rescues,
        };
        errands.go_on_with(result, is_wanted, batch_bytes);
        errands
    }

    /// Call it once the earlier files are done.
    pub fn go_on_with(
        &mut self,
        result: &Table,
        is_wanted: impl Fn(usize) -> bool,
        batch_bytes: u64,
    ) {
        let is_due = |&at: &usize| result.files[at].stats.rows > 0 && is_wanted(at);
        self.waiting = (0..result.files.len()).filter(is_due).collect();
        self.first_batches.clear();
        (self.result, self.batch_bytes) = (result.job, batch_bytes);
    }

    pub fn is_done(&self) -> bool {
        self.waiting.is_empty() && self.asked.is_empty()
    }

    /// Adds its own work to the `mark`.
    pub fn mark(&self, mark: Mark) -> Mark {
        Mark { files_done: self.files_done, ..self.rescues.mark(mark) }
    }

    /// The batch whose work this one does again, or else itself.
    pub fn first_try(&self, number: u32) -> u32 {
        self.asked.get(&number).map_or(number, |it| self.first_batches[&it.files[0]])
    }

    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, now: Duration) {
        if self.rescues.hear(worker, heartbeat, now) {
            self.timer.advance(now);
        }
    }

    /// `question` is told the batch's number, which no other has, and the positions of its files.
    pub fn review(
        &mut self,
        question: impl Fn(u32, &Table, &[usize]) -> Question,
        cluster: &mut Director,
    ) {
        if cluster.catalog().jobs().running(self.job).is_none() || self.is_done() {
            return;
        } else if self.timer.has_expired(cluster.fleet.now()) {
            let failures =
                self.failures.iter().filter(|it| cluster.catalog().roster().get(*it.0).is_some());
            let failures =
                failures.map(|(&it, (_, why))| format!("{}: {why}", cluster.address(it)));
            let first = "no worker has read the result's files".to_owned();
            let obstacles = [first].into_iter().chain(failures).collect();
            return self.timer.give_up(obstacles, &mut cluster.proposer());
        }
        self.take_back(&mut cluster.decider());
        let Some(table) = cluster.log.catalog().tables().table(self.result) else { return };
        for (worker, files) in self.share_out(table, cluster.observer()) {
            cluster.outbox.ask(
                worker,
                question(self.batches, table, &files),
                self.topic(self.batches),
            );
            files.iter().for_each(|&at| _ = self.first_batches.entry(at).or_insert(self.batches));
            self.asked.insert(self.batches, Batch { worker, asked_at: cluster.fleet.now(), files });
            self.batches += 1;
        }
        let open = self.waiting.iter().chain(self.asked.values().flat_map(|it| &it.files));
        let open = open.map(|&at| &table.files[at]);
        let stranded = Stranded::among(open, &self.refusing, cluster.observer());
        stranded.rescue(&mut self.rescues, &self.refusing, cluster);
    }

    /// Returns the answer with the positions of its files, unless it is a failure.
    pub fn answer(
        &mut self,
        number: u32,
        answer: Answer,
        cluster: &mut Proposer,
    ) -> Option<(Answer, Vec<usize>)> {
        let (batch, now) = (self.asked.remove(&number)?, cluster.fleet.now());
        let Answer::Failed { fault, .. } = answer else {
            self.timer.advance(now);
            self.files_done += batch.files.len() as u64;
            self.refusing.remove(&batch.worker);
            return Some((answer, batch.files));
        };
        match &fault {
            Fault::Unreadable(why) => cluster.log.fail(self.job, Failure::BadJoin(why.clone())),
            Fault::FailsJob(failure) => cluster.log.fail(self.job, Failure::clone(failure)),
            Fault::DiskFull | Fault::ScratchFull | Fault::Disk(_) => {
                self.refusing.insert(batch.worker);
            }
            _ => {}
        }
        self.failures.insert(batch.worker, (now, fault.to_string()));
        self.waiting.extend(batch.files);
        None
    }

    fn take_back(&mut self, cluster: &mut Decider) {
        let (job, fleet, now) = (self.job, cluster.fleet, cluster.fleet.now());
        let wait_max = self.timer.wait_max(None, now);
        let is_lost = |&number: &u32, batch: &mut Batch| {
            let topic = Topic::Job(job, Subject::Errand(number));
            !cluster.outbox.is_asking(batch.worker, |it| *it == topic)
                || !fleet.is_live(batch.worker)
                || fleet.is_disk_stalled(batch.worker)
                || now - batch.asked_at > wait_max
        };
        for (number, batch) in Vec::from_iter(self.asked.extract_if(.., is_lost)) {
            cluster.outbox.cancel_questions(|it| *it == self.topic(number));
            self.failures.insert(batch.worker, (now, "it has not answered".into()));
            self.waiting.extend(batch.files);
        }
    }

    /// A file goes to a worker that has not failed, or else to the one that did so longest ago.
    fn share_out(&mut self, table: &Table, cluster: Observer) -> Vec<(WorkerId, Vec<usize>)> {
        let (fleet, mut batches) = (cluster.fleet, Vec::<(WorkerId, Vec<usize>)>::new());
        let failed_at = |worker| self.failures.get(&worker).map(|&(at, _)| at);
        let is_able = |&it: &WorkerId| {
            fleet.is_live(it)
                && !fleet.is_disk_stalled(it)
                && failed_at(it).is_none_or(|at| fleet.now() >= at + RETRY_AFTER)
        };
        // Each worker's bytes so far, its latest batch, and the bytes in that.
        let mut loads = BTreeMap::<WorkerId, (u64, usize, u64)>::new();
        self.waiting.retain(|&at| {
            let TableFile { location, stats, holders, .. } = &table.files[at];
            let readers =
                if location.url().is_some() { fleet.live().collect() } else { holders.clone() };
            let order = |it: &WorkerId| {
                (
                    !fleet.delivers(*it),
                    self.refusing.contains(it),
                    failed_at(*it),
                    self.shunned.contains(it),
                    // A repair must not change the batches, whose answers the workers keep for the next leader.
                    holders.iter().skip(2).any(|later| later == it),
                    loads.get(it).map(|it| it.0),
                )
            };
            let Some(worker) = readers.into_iter().filter(is_able).min_by_key(order) else {
                return true;
            };
            let (all_bytes, latest, bytes) = loads.entry(worker).or_insert((0, 0, u64::MAX));
            if *bytes >= self.batch_bytes || batches[*latest].1.len() == BATCH_FILES_MAX {
                (*latest, *bytes) = (batches.len(), 0);
                batches.push((worker, Vec::new()));
            }
            batches[*latest].1.push(at);
            (*all_bytes, *bytes) = (*all_bytes + stats.bytes, *bytes + stats.bytes);
            false
        });
        batches
    }

    fn topic(&self, number: u32) -> Topic {
        Topic::Job(self.job, Subject::Errand(number))
    }
}
