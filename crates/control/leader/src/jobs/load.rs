//! Makes a table of the files that a client has uploaded, once their holders have read them again.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use lazyjoin_catalog::JobCommand;
use lazyjoin_model::{Failure, JobId, Redundancy, Role, Schema, Summary, Table, TableFile};

use super::securing::{Securing, Standing};
use crate::cluster::log::Log;
use crate::cluster::views::{Director, Proposer};
use crate::schemas::evolution_warning;

/// A running load. The client sends files straight to workers, and then tells the leader where they
/// are.
pub(crate) struct Load {
    job: JobId,
    /// The part of the log that must yet be witnessed before the client is told to begin.
    unwitnessed: Range<u64>,
    /// Present once the client has named the files.
    table: Option<Table>,
    pub securing: Securing,
}

impl Load {
    pub fn new(job: JobId, securing: Securing, log: &Log) -> Load {
        let unwitnessed = log.witnessed_to()..log.to_witness();
        Load { job, unwitnessed, table: None, securing }
    }

    /// The leader cannot see an upload, so until it ends, word from the client that makes it counts
    /// as progress. A reader cannot be that client.
    pub fn hear_uploader(&mut self, role: Role, now: Duration) {
        if self.table.is_none() && role != Role::Reader {
            self.securing.timer.advance(now);
        }
    }

    /// Takes the client's list of files. A repeated list is ignored, and so is that of a forgotten job of the
    /// same name.
    pub fn uploaded(&mut self, schema: Schema, mut files: Vec<TableFile>, cluster: &mut Director) {
        let first = files.first().and_then(|file| file.location.segment());
        let is_forgotten =
            |job| job != self.job && cluster.catalog().tables().version(job).is_none();
        if self.table.is_some() || first.is_some_and(|it| is_forgotten(it.job)) {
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
        let roster = cluster.catalog().roster();
        files.iter_mut().for_each(|file| file.holders.retain(|&it| roster.get(it).is_some()));
        self.securing.follow(self.table.insert(Table::new(self.job, schema, files)));
        self.securing.timer.advance(cluster.fleet.now());
        self.review(cluster);
    }

    pub fn is_uploaded(&self) -> bool {
        self.table.is_some()
    }

    /// Publishes the table once every file has enough confirmed copies.
    pub fn review(&mut self, cluster: &mut Director) {
        let Some(job) = cluster.catalog().jobs().running(self.job) else { return };
        let Some(table) = &self.table else {
            return self.await_upload(job.redundancy, &mut cluster.proposer());
        };
        if self.securing.has_lost_file(cluster.observer()) {
            return cluster.log.fail(self.job, Failure::UploadLost);
        }
        match self.securing.review(|_, _| None, cluster) {
            Standing::Secured(confirmations) => {
                let table = self.securing.as_confirmed(table, cluster.observer());
                let warnings = Vec::from_iter(evolution_warning(&table));
                let summary = Box::new(Summary { warnings, ..Summary::default() });
                let confirmations = Some(confirmations);
                cluster
                    .log
                    .conclude(self.job, JobCommand::Publish { table, summary, confirmations });
            }
            Standing::Awaiting(file) if self.securing.timer.has_expired(cluster.fleet.now()) => {
                let holders = self.securing.holders(file);
                self.securing.give_up("an uploaded file", holders, &mut cluster.proposer());
            }
            Standing::Awaiting(_) | Standing::AwaitingWitnesses => {}
        }
    }

    fn await_upload(&mut self, rule: Redundancy, cluster: &mut Proposer) {
        let (timer, now) = (&mut self.securing.timer, cluster.fleet.now());
        // Each earlier decision that is confirmed brings the client's turn nearer.
        if !self.unwitnessed.is_empty() && self.unwitnessed.start < cluster.log.witnessed_to() {
            self.unwitnessed.start = cluster.log.witnessed_to();
            timer.advance(now);
        }
        if timer.has_expired(now) {
            // A client is not told to begin until the log is witnessed.
            let obstacle = (cluster.log.obstacle(cluster.fleet))
                .unwrap_or_else(|| "the client that was uploading is gone".into());
            let mut obstacles = vec![obstacle];
            if !cluster.catalog().roster().spreads(rule, cluster.fleet.live()) {
                obstacles.push(format!("its copies also lack {}", rule.needs()));
            }
            timer.give_up(obstacles, cluster);
        }
    }
}
