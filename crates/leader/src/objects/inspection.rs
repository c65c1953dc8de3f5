//! A look at the table in S3 that a join is to make: once before any work, to refuse early what
//! cannot succeed, and once at the end, to find the version to write and every segment in place.

use std::collections::BTreeMap;

use lazyjoin_catalog::Command;
use lazyjoin_model::{Failure, Intent, JobId, Url, WorkerId};
use lazyjoin_protocol::objects::{Errand, Finding};
use lazyjoin_protocol::session::Answer;

use super::courier::Courier;
use crate::Cluster;
use crate::join::Join;
use crate::outbox::{Subject, Topic};
use crate::watch::Watch;

pub(crate) struct Inspection {
    job: JobId,
    table: Url,
    subject: Subject,
    courier: Courier,
}

impl Inspection {
    fn new(job: JobId, table: Url, subject: Subject) -> Inspection {
        Inspection { job, table, subject, courier: Courier::default() }
    }

    fn review(&mut self, watch: &Watch, cluster: &mut Cluster) {
        if watch.has_expired(cluster) {
            return watch.give_up(vec![self.courier.obstacle(&self.table, cluster)], cluster);
        }
        let errand = |_: &Cluster| Errand::Inspect { job: self.job, table: self.table.clone() };
        self.courier.send(Topic::Job(self.job, self.subject), cluster, errand);
    }

    /// The next version and the sizes of the job's segments by serial, if the job may go on.
    fn receive(
        &mut self,
        worker: WorkerId,
        answer: Answer,
        cluster: &mut Cluster,
    ) -> Option<(Intent, BTreeMap<u64, u64>)> {
        let replace = cluster.catalog().jobs().running(self.job)?.request.replace;
        match self.courier.receive(worker, answer, &self.table, cluster) {
            Ok(Some(Finding::Inspected(next, stored))) if replace || next.version == 0 => {
                return Some((next, stored.into_iter().collect()));
            }
            Ok(Some(Finding::Inspected(..))) => {
                cluster.fail(self.job, Failure::TableExists(self.table.to_string()));
            }
            Ok(_) => {}
            Err(failure) => cluster.fail(self.job, failure),
        }
        None
    }
}

/// A join that has yet to start.
pub(crate) struct Vetting {
    inspection: Inspection,
    watch: Watch,
    pub is_passed: bool,
}

impl Vetting {
    pub fn new(job: JobId, table: Url, watch: Watch) -> Vetting {
        Vetting {
            inspection: Inspection::new(job, table, Subject::Vetting),
            watch,
            is_passed: false,
        }
    }

    pub fn review(&mut self, cluster: &mut Cluster) {
        self.inspection.review(&self.watch, cluster);
    }

    pub fn answer(&mut self, worker: WorkerId, answer: Answer, cluster: &mut Cluster) {
        self.is_passed |= self.inspection.receive(worker, answer, cluster).is_some();
    }
}

impl Join {
    /// The ledger yields a manifest. Its segments have no holders to lose, so it will not change.
    pub fn inspect(&mut self, table: Url, cluster: &mut Cluster) {
        if cluster.take_turn(self.job, &table) {
            let inspection = || Inspection::new(self.job, table, Subject::Inspection);
            self.inspection.get_or_insert_with(inspection).review(&self.watch, cluster);
        }
    }

    pub fn inspected(&mut self, worker: WorkerId, answer: Answer, cluster: &mut Cluster) {
        let (job, Some(inspection)) = (self.job, &mut self.inspection) else { return };
        let Some((intent, stored)) = inspection.receive(worker, answer, cluster) else { return };
        let Some(view) = cluster.view(job) else { return };
        let mut segments = view.ledger.segments().map(|accepted| accepted.segment);
        if let Some(lost) = segments.find(|it| stored.get(&it.id.serial) != Some(&it.facts.bytes)) {
            drop(segments);
            return cluster.fail(job, Failure::ObjectLost(inspection.table.segment(lost.id)));
        }
        drop(segments);
        tracing::info!(%job, table = %inspection.table, intent.version, "a job is bound to publish");
        let summary = Box::new(self.figures.summary(&self.schedule, view));
        cluster.conclude(job, Command::Intend { job, intent, summary });
    }
}

impl Cluster {
    /// Two jobs that inspected one table at once would intend the same version, and one would fail.
    fn take_turn(&mut self, job: JobId, table: &Url) -> bool {
        let jobs = self.log.catalog().jobs();
        self.turns.retain(|_, holder| jobs.running(*holder).is_some());
        let mut bound = jobs.all_running().iter().filter(|other| jobs.intent(other.id).is_some());
        !bound.any(|other| other.request.destination().as_ref() == Some(table))
            && *self.turns.entry(table.clone()).or_insert(job) == job
    }
}
