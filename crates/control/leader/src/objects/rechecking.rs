//! Asks a table in object storage whether it has the commit of a job from an earlier epoch.
//!
//! The catalog may have gone back to before that commit. So until the table has answered, the job
//! neither goes on nor fails, and its outcome is unknown.

use std::sync::Arc;

use lazyjoin_catalog::{Catalog, ObjectCommand};
use lazyjoin_model::{Failure, JobId, WorkerId};
use lazyjoin_protocol::client::{Phase, Progress};
use lazyjoin_protocol::objects::{StorageRequest, StorageResponse, TableWrite};
use lazyjoin_protocol::session::Answer;

use super::hedged_request::HedgedRequest;
use super::inspection::running_write;
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::{Decider, Observer, Proposer};
use crate::progress::stall_timer::StallTimer;

pub(crate) struct Rechecking {
    write: Arc<TableWrite>,
    pub timer: StallTimer,
    request: HedgedRequest,
}

impl Rechecking {
    pub fn new(job: JobId, timer: StallTimer, catalog: &Catalog) -> Rechecking {
        Rechecking { write: running_write(job, catalog), timer, request: HedgedRequest::default() }
    }

    pub fn is_current(&self, catalog: &Catalog) -> bool {
        catalog.jobs().is_irrevocable(self.write.job)
    }

    pub fn review(&mut self, cluster: &mut Decider) {
        if self.timer.is_hopeless(cluster.fleet.now()) {
            let reason = self.request.obstacle(&self.write.table, cluster.observer());
            return cluster.log.abandon(self.write.job, reason);
        }
        let topic = Topic::Job(self.write.job, Subject::Recheck);
        self.request
            .send(topic, &mut cluster.asker(), |_| StorageRequest::Prepare(self.write.clone()));
    }

    pub fn answer(&mut self, worker: WorkerId, answer: Answer, cluster: &mut Proposer) {
        let job = self.write.job;
        match self.request.receive(worker, answer, &self.write.table, cluster.observer()) {
            _ if !self.is_current(cluster.catalog()) => {}
            Ok(Some(StorageResponse::Committed(commit))) => {
                cluster.log.must_apply(ObjectCommand::Settle { job, commit })
            }
            // An adapter comes to these failures only after it has looked for the job's commit. The
            // job's later stages meet them again.
            Ok(Some(_))
            | Err(
                Failure::TableExists(_)
                | Failure::BadJoin(_)
                | Failure::IntoTable { .. }
                | Failure::JobOutdated { .. },
            ) => cluster.log.must_apply(ObjectCommand::Unpublished(job)),
            Ok(None) | Err(_) => {}
        }
    }

    pub fn progress(&self, cluster: Observer) -> Progress {
        let obstacle = || self.request.obstacle(&self.write.table, cluster);
        let unknown_outcome = self.timer.has_expired(cluster.fleet.now()).then(obstacle);
        let warnings = Vec::from_iter(unknown_outcome.clone());
        Progress { phase: Phase::Waiting, unknown_outcome, warnings, ..Progress::default() }
    }
}
