//! Asks a table in object storage whether it has the commit of a job from an earlier epoch.
//!
//! The catalog may have gone back to before that commit. So until the table has answered, the job
//! neither goes on nor fails, and its outcome is unknown. A job that is past its intent stays here until a
//! client has claimed it. It keeps looking meanwhile, since an earlier leader's write may land yet.

use std::sync::Arc;
use std::time::Duration;

use lazyjoin_catalog::{Catalog, Job, ObjectCommand};
use lazyjoin_model::{JobId, WorkerId};
use lazyjoin_protocol::client::{Phase, Progress};
use lazyjoin_protocol::objects::{StorageRequest, StorageResponse, TableWrite};
use lazyjoin_protocol::session::Answer;

use super::hedged_request::HedgedRequest;
use super::inspection::running_write;
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::{Decider, Observer, Proposer};
use crate::progress::stall_timer::{STANDSTILL_MIN, StallTimer};

const UNCLAIMED: &str = "the coordinators restarted while the job was publishing, and its write may land \
    yet; to finish it, run its command again with the same --job-id";
/// The pause between two looks is half of the time since the first, within these bounds.
const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(60);

pub(crate) struct Rechecking {
    write: Arc<TableWrite>,
    pub timer: StallTimer,
    /// Set once leader after leader has begun this look, so that its steps are no progress.
    pub has_outlasted_leaders: bool,
    request: HedgedRequest,
    looks: Option<Looks>,
}

/// The table has answered, and did not have the commit.
struct Looks {
    /// As it was at the first answer. Later looks are no progress.
    timer: StallTimer,
    next_at: Duration,
}

impl Rechecking {
    pub fn new(job: JobId, timer: StallTimer, catalog: &Catalog) -> Rechecking {
        let (write, request) = (running_write(job, catalog), HedgedRequest::default());
        Rechecking { write, timer, has_outlasted_leaders: false, request, looks: None }
    }

    pub fn is_current(&self, catalog: &Catalog) -> bool {
        catalog.jobs().running(self.write.job).is_some_and(Job::may_only_look)
    }

    pub fn has_answer(&self) -> bool {
        self.looks.is_some()
    }

    pub fn review(&mut self, cluster: &mut Decider) {
        let (job, now) = (self.write.job, cluster.fleet.now());
        // Only a job with an intent has a result that is worth a longer wait.
        let is_in_vain = self.has_outlasted_leaders
            && now > self.timer.started_at + STANDSTILL_MIN
            && cluster.catalog().jobs().intent(job).is_none();
        if is_in_vain || self.waited().is_hopeless(now) {
            let reason = self.obstacle(cluster.observer());
            return cluster.log.abandon(job, reason);
        }
        if self.looks.as_ref().is_some_and(|it| now < it.next_at) {
            return;
        }
        let topic = Topic::Job(job, Subject::Recheck);
        self.request
            .send(topic, &mut cluster.asker(), |_| StorageRequest::Prepare(self.write.clone()));
    }

    pub fn answer(&mut self, worker: WorkerId, answer: Answer, cluster: &mut Proposer) {
        let (job, now) = (self.write.job, cluster.fleet.now());
        match self.request.receive(worker, answer, &self.write.table, cluster.observer()) {
            _ if !self.is_current(cluster.catalog()) => {}
            Ok(Some(StorageResponse::Committed(commit))) => {
                cluster.log.must_apply(ObjectCommand::Settle { job, commit })
            }
            _ if self.looks.is_some() => {}
            Ok(None) => {}
            Err(failure) if !failure.follows_search() => {}
            // The job's later stages meet any such failure again.
            Ok(Some(_)) | Err(_) => {
                self.looks = Some(Looks { timer: self.timer, next_at: now });
                cluster.log.must_apply(ObjectCommand::Unpublished(job));
            }
        }
        if let Some(Looks { timer, next_at }) = &mut self.looks {
            *next_at = now + ((now - timer.started_at) / 2).clamp(PAUSE_MIN, PAUSE_MAX);
        }
    }

    pub fn progress(&self, cluster: Observer) -> Progress {
        let now = cluster.fleet.now();
        let is_overdue = self.has_outlasted_leaders && now > self.timer.started_at + PAUSE_MIN;
        let obstacle =
            (is_overdue || self.waited().has_expired(now)).then(|| self.obstacle(cluster));
        // A client that is told of an unknown outcome leaves, and so would claim nothing.
        let unknown_outcome = obstacle.clone().filter(|_| self.looks.is_none());
        let warnings = Vec::from_iter(obstacle);
        Progress { phase: Phase::Waiting, unknown_outcome, warnings, ..Progress::default() }
    }

    fn waited(&self) -> StallTimer {
        self.looks.as_ref().map_or(self.timer, |it| it.timer)
    }

    fn obstacle(&self, cluster: Observer) -> String {
        match self.looks {
            Some(_) => UNCLAIMED.into(),
            None => self.request.obstacle(&self.write.table, cluster),
        }
    }
}
