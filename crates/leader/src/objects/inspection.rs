//! A look at the table in S3 that a join is to make: once before any work, to refuse early what
//! cannot succeed, and once at the end, to find the version to write and every segment in place.

use std::collections::BTreeMap;

use lazyjoin_catalog::Command;
use lazyjoin_ledger::{Revision, Segment};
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

    /// Fails the job if it cannot go on.
    fn receive(
        &mut self,
        worker: WorkerId,
        answer: Answer,
        cluster: &mut Cluster,
    ) -> Option<Found> {
        let replace = cluster.catalog().jobs().running(self.job)?.request.replace;
        let finding = self.courier.receive(worker, answer, &self.table, cluster);
        let verdict = finding.and_then(|finding| judge(finding, &self.table, replace));
        verdict.unwrap_or_else(|failure| {
            cluster.fail(self.job, failure);
            None
        })
    }
}

/// The next version of the table, and the sizes of the job's segments by serial.
type Found = (Intent, BTreeMap<u64, u64>);

/// Whether a job may publish into the table. `Ok(None)` means that this is not known yet.
pub(super) fn judge(
    finding: Option<Finding>,
    table: &Url,
    replace: bool,
) -> Result<Option<Found>, Failure> {
    let Some(Finding::Inspected(next, stored)) = finding else { return Ok(None) };
    match replace || next.version == 0 {
        true => Ok(Some((next, stored.into_iter().collect()))),
        false => Err(Failure::TableExists(table.to_string())),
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
    /// The ledger yields a manifest. Its segments have no holders to lose, so only a redo can
    /// change that.
    pub fn inspect(&mut self, table: Url, revision: Revision, cluster: &mut Cluster) {
        if cluster.take_turn(self.job, &table) {
            let inspection = || Inspection::new(self.job, table, Subject::Inspection(revision));
            self.inspection.get_or_insert_with(inspection).review(&self.watch, cluster);
        }
    }

    pub fn abandon_inspection(&mut self, cluster: &mut Cluster) {
        self.inspection = None;
        cluster.turns.retain(|_, job| *job != self.job);
    }

    pub fn inspected(
        &mut self,
        worker: WorkerId,
        subject: Subject,
        answer: Answer,
        cluster: &mut Cluster,
    ) {
        let inspection = self.inspection.as_mut().filter(|it| it.subject == subject);
        let (job, Some(inspection)) = (self.job, inspection) else { return };
        let Some((intent, stored)) = inspection.receive(worker, answer, cluster) else { return };
        let Some(view) = cluster.view(job) else { return };
        let is_lost = |it: &Segment| stored.get(&it.id.serial) != Some(&it.facts.bytes);
        let lost = view.ledger.segments().map(|accepted| accepted.segment).find(is_lost);
        if let Some(lost) = lost {
            return cluster.fail(job, Failure::ObjectLost(inspection.table.segment(lost.id)));
        }
        tracing::info!(%job, table = %inspection.table, intent.version, "a job is bound to publish");
        let summary = self.summary(view, cluster);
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
