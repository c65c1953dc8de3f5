//! Asks a table in object storage whether it has the commit of a job from an earlier epoch.
//!
//! The catalog may have gone back to before that commit. So until the table has answered, the job
//! neither goes on nor fails, and its outcome is unknown.

use std::sync::Arc;

use lazyjoin_catalog::ObjectCommand;
use lazyjoin_model::{Failure, JobId, WorkerId};
use lazyjoin_protocol::client::{Phase, Progress};
use lazyjoin_protocol::objects::{StorageRequest, StorageResponse, TableWrite};
use lazyjoin_protocol::session::Answer;

use super::hedged_request::HedgedRequest;
use super::inspection::running_write;
use crate::Cluster;
use crate::cluster::outbox::{Subject, Topic};
use crate::jobs::stall_timer::StallTimer;

pub(crate) struct Rechecking {
    write: Arc<TableWrite>,
    pub timer: StallTimer,
    request: HedgedRequest,
}

impl Rechecking {
    pub fn new(job: JobId, timer: StallTimer, cluster: &Cluster) -> Rechecking {
        Rechecking { write: running_write(job, cluster), timer, request: HedgedRequest::default() }
    }

    pub fn is_current(&self, cluster: &Cluster) -> bool {
        cluster.catalog().jobs().is_irrevocable(self.write.job)
    }

    pub fn review(&mut self, cluster: &mut Cluster) {
        if self.timer.is_hopeless(cluster) {
            let reason = self.request.obstacle(&self.write.table, cluster);
            return cluster.abandon(self.write.job, reason);
        }
        let topic = Topic::Job(self.write.job, Subject::Recheck);
        self.request.send(topic, cluster, |_| StorageRequest::Prepare(self.write.clone()));
    }

    pub fn answer(&mut self, worker: WorkerId, answer: Answer, cluster: &mut Cluster) {
        let job = self.write.job;
        match self.request.receive(worker, answer, &self.write.table, cluster) {
            _ if !self.is_current(cluster) => {}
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

    pub fn progress(&self, cluster: &Cluster) -> Progress {
        let obstacle = || self.request.obstacle(&self.write.table, cluster);
        let unknown_outcome = self.timer.has_expired(cluster).then(obstacle);
        let warnings = Vec::from_iter(unknown_outcome.clone());
        Progress { phase: Phase::Waiting, unknown_outcome, warnings, ..Progress::default() }
    }
}
