//! Asks a table in object storage whether it has the commit of a job from an earlier epoch.
//!
//! The catalog may have gone back to before that commit. So until the table has answered, the job
//! neither goes on nor fails, and its outcome is unknown. A job that is past its intent stays here until a
//! client has claimed it.

use std::sync::Arc;

use lazyjoin_catalog::{Catalog, Job, ObjectCommand};
use lazyjoin_model::{JobId, WorkerId};
use lazyjoin_protocol::client::{Phase, Progress};
use lazyjoin_protocol::objects::{StorageRequest, StorageResponse, TableWrite};
use lazyjoin_protocol::session::Answer;

use super::hedged_request::HedgedRequest;
use super::inspection::running_write;
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::{Decider, Observer, Proposer};
use crate::progress::stall_timer::StallTimer;

const UNCLAIMED: &str =
    "the coordinators have restarted, so the job commits only once its command is run again";

pub(crate) struct Rechecking {
    write: Arc<TableWrite>,
    pub timer: StallTimer,
    request: HedgedRequest,
    is_answered: bool,
}

impl Rechecking {
    pub fn new(job: JobId, timer: StallTimer, catalog: &Catalog) -> Rechecking {
        let (write, request) = (running_write(job, catalog), HedgedRequest::default());
        Rechecking { write, timer, request, is_answered: false }
    }

    pub fn is_current(&self, catalog: &Catalog) -> bool {
        catalog.jobs().running(self.write.job).is_some_and(Job::may_only_look)
    }

    pub fn review(&mut self, cluster: &mut Decider) {
        if self.timer.is_hopeless(cluster.fleet.now()) {
            let reason = self.obstacle(cluster.observer());
            return cluster.log.abandon(self.write.job, reason);
        }
        if self.is_answered {
            return;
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
            Ok(None) => {}
            Err(failure) if !failure.follows_search() => {}
            // The job's later stages meet any such failure again.
            Ok(Some(_)) | Err(_) => {
                self.is_answered = true;
                cluster.log.must_apply(ObjectCommand::Unpublished(job));
            }
        }
    }

    pub fn progress(&self, cluster: Observer) -> Progress {
        let obstacle = self.timer.has_expired(cluster.fleet.now()).then(|| self.obstacle(cluster));
        // A client that is told of an unknown outcome leaves, and so would claim nothing.
        let unknown_outcome = obstacle.clone().filter(|_| !self.is_answered);
        let warnings = Vec::from_iter(obstacle);
        Progress { phase: Phase::Waiting, unknown_outcome, warnings, ..Progress::default() }
    }

    fn obstacle(&self, cluster: Observer) -> String {
        match self.is_answered {
            true => UNCLAIMED.into(),
            false => self.request.obstacle(&self.write.table, cluster),
        }
    }
}
