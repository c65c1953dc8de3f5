//! Makes a table of the files that a client has uploaded, once their holders have read them again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use lazyjoin_catalog::JobCommand;
use lazyjoin_model::{
    Failure, Incarnation, JobId, Location, Role, Schema, SegmentId, Summary, Table, TableFile,
    WorkerId,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Heartbeat};

use super::recopying::Recopying;
use crate::cluster::log::Log;
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::{Director, Observer};
use crate::progress::stall_timer::StallTimer;
use crate::schemas::evolution_warning;
use crate::tables::verification::CommitVerification;

/// A running load. The client sends files straight to workers, and then tells the leader where they
/// are.
pub(crate) struct Load {
    job: JobId,
    timer: StallTimer,
    /// The part of the log that must yet be witnessed before the client is told to begin.
    unwitnessed: Range<u64>,
    /// Present once the client has named the files.
    table: Option<Table>,
    /// The holders that have confirmed their copies. A confirmation lapses if the holder restarts.
    confirmed: BTreeMap<WorkerId, Incarnation>,
    verification: CommitVerification,
    /// Makes new copies of the files that have lost a holder since they were uploaded.
    recopying: Recopying,
}

impl Load {
    pub fn new(job: JobId, timer: StallTimer, log: &Log) -> Load {
        let unwitnessed = log.witnessed_to()..log.to_witness();
        let (confirmed, verification, recopying) = Default::default();
        Load { job, timer, unwitnessed, table: None, confirmed, verification, recopying }
    }

    /// The leader cannot see an upload, so until it ends, word from the client that makes it counts
    /// as progress. A reader cannot be that client.
    pub fn hear_uploader(&mut self, role: Role, now: Duration) {
        if self.table.is_none() && role != Role::Reader {
            self.timer.advance(now);
        }
    }

    /// Takes the client's list of files. A repeated list is ignored.
    pub fn uploaded(&mut self, schema: Schema, files: Vec<TableFile>, cluster: &mut Director) {
        if self.table.is_some() {
            return;
        }
        let mut seen = BTreeSet::new();
        let is_ours = |file: &TableFile| {
            file.location.segment().is_some_and(|id| id.job == self.job && seen.insert(id))
        };
        if !files.iter().all(is_ours) {
            let failure = Failure::BadJoin("the load names files that are not its own".into());
            return cluster.log.fail(self.job, failure);
        }
        self.table = Some(Table::new(self.job, schema, files));
        self.timer.advance(cluster.fleet.now());
        self.review(cluster);
    }

    /// Publishes the table if every file has enough confirmed copies. Otherwise it asks for the
    /// missing confirmations, and has lost copies made again.
    pub fn review(&mut self, cluster: &mut Director) {
        let Some(job) = cluster.catalog().jobs().running(self.job) else { return };
        let Some(table) = &mut self.table else {
            // Each earlier decision that is confirmed brings the client's turn nearer.
            if !self.unwitnessed.is_empty() && self.unwitnessed.start < cluster.log.witnessed_to() {
                self.unwitnessed.start = cluster.log.witnessed_to();
                self.timer.advance(cluster.fleet.now());
            }
            if self.timer.has_expired(cluster.fleet.now()) {
                // A client is not told to begin until the log is witnessed.
                let obstacle = (cluster.log.obstacle(cluster.fleet))
                    .unwrap_or_else(|| "the client that was uploading is gone".into());
                let mut obstacles = vec![obstacle];
                if !cluster.catalog().roster().spreads(job.redundancy, cluster.fleet.live()) {
                    obstacles.push(format!("its copies also lack {}", job.redundancy.needs()));
                }
                self.timer.give_up(obstacles, &mut cluster.proposer());
            }
            return;
        };

        let (redundancy, mut due) = (job.redundancy, BTreeMap::<_, Vec<_>>::new());
        let (roster, fleet, mut steps) = (cluster.catalog().roster(), &*cluster.fleet, Vec::new());
        let present = |holder| roster.get(holder).map(|record| record.incarnation);
        self.confirmed.retain(|&holder, incarnation| present(holder) == Some(*incarnation));
        let (mut files, mut awaited) = (Vec::new(), None);
        for file in &mut table.files {
            // A holder may have retired since the upload.
            file.holders.retain(|&holder| roster.get(holder).is_some());
            let Location::Store(segment) = file.location else { unreachable!("it was checked") };
            let (holders, unconfirmed): (Vec<_>, Vec<_>) =
                file.holders.iter().partition(|holder| self.confirmed.contains_key(holder));
            let present = file.holders.iter().copied().filter(|&holder| fleet.takes_work(holder));
            if roster.spreads(redundancy, holders.iter().copied()) {
                self.recopying.copies.end(segment, None, &mut steps);
                files.push(TableFile { holders, ..file.clone() });
            } else if file.holders.is_empty() {
                return cluster.log.fail(self.job, Failure::UploadLost);
            } else {
                awaited = unconfirmed.first().or(holders.first()).copied();
                if !roster.spreads(redundancy, present) {
                    self.recopying.copies.want(segment, file.stats, redundancy, holders);
                }
            }
            for holder in unconfirmed {
                due.entry(holder).or_default().push((segment, file.stats));
            }
        }
        let Some(awaited) = awaited else {
            if self.timer.awaits_witnesses(&mut cluster.proposer()) {
                // The wait may be long, and a holder that is lost in it must confirm again.
                return self.confirmed.retain(|&holder, _| cluster.fleet.is_live(holder));
            }
            let table = Table::new(self.job, table.schema.clone(), files);
            let warnings = Vec::from_iter(evolution_warning(&table));
            let summary = Box::new(Summary { warnings, ..Summary::default() });
            return cluster.log.conclude(self.job, JobCommand::Publish { table, summary });
        };
        if self.timer.has_expired(cluster.fleet.now()) {
            let address = cluster.address(awaited);
            let obstacle = format!(
                "a file that was sent to {address} has no two confirmed copies, which takes {}",
                redundancy.needs()
            );
            return self.timer.give_up(vec![obstacle], &mut cluster.proposer());
        }
        self.recopying.review(steps, cluster);
        for (holder, copies) in due {
            if !cluster.outbox.is_asking_about(holder, self.job) {
                let topic = Topic::Job(self.job, Subject::Files);
                let question = self.verification.question(holder, copies, cluster.fleet.now());
                cluster.outbox.ask(holder, question, topic);
            }
        }
    }

    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, cluster: Observer) {
        if self.recopying.hear(worker, heartbeat, cluster.fleet.now())
            || self.verification.is_advanced_by(worker, heartbeat, self.job, cluster.outbox)
        {
            self.timer.advance(cluster.fleet.now());
        }
    }

    pub fn copied(
        &mut self,
        worker: WorkerId,
        segment: SegmentId,
        result: Result<(), Fault>,
        cluster: &mut Director,
    ) {
        let is_copied = self.recopying.finished(worker, segment, result, cluster);
        let mut files = self.table.iter_mut().flat_map(|table| &mut table.files);
        if is_copied
            && let Some(file) = files.find(|file| file.location == Location::Store(segment))
        {
            file.holders.retain(|&holder| holder != worker);
            file.holders.push(worker);
            self.timer.advance(cluster.fleet.now());
        }
    }

    pub fn lost(&mut self, holder: WorkerId, segments: &[SegmentId]) {
        segments.iter().for_each(|&segment| self.verification.lost(holder, segment));
        for file in self.table.iter_mut().flat_map(|table| &mut table.files) {
            if file.location.segment().is_some_and(|segment| segments.contains(&segment)) {
                file.holders.retain(|&other| other != holder);
            }
        }
    }

    pub fn confirmed(&mut self, holder: WorkerId, answer: Answer, cluster: &mut Director) {
        let Answer::MissingCopies(missing) = answer else { return };
        let is_complete = self.verification.answered(holder, cluster.fleet.now());
        self.lost(holder, &missing);
        if !is_complete {
            return self.timer.advance(cluster.fleet.now());
        }
        self.confirmed.insert(holder, cluster.catalog().roster()[holder].incarnation);
        self.review(cluster);
    }
}
