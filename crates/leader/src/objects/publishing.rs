//! Carries out a logged intent. It asks workers for the same write until one of them has read who
//! wrote that version, and never gives up: a write that seemed to fail may have landed, or may yet.

use std::sync::Arc;

use lazyjoin_catalog::Command;
use lazyjoin_model::{Intent, JobId, WorkerId};
use lazyjoin_protocol::client::{Phase, Progress};
use lazyjoin_protocol::objects::{Errand, Finding, Publication};
use lazyjoin_protocol::session::Answer;

use super::courier::Courier;
use crate::Cluster;
use crate::outbox::{Subject, Topic};
use crate::watch::Watch;

pub(crate) struct Publishing {
    publication: Arc<Publication>,
    /// The write waits until the log is witnessed this far, so no later leader can lack the intent.
    sequence: u64,
    watch: Watch,
    courier: Courier,
}

impl Publishing {
    pub fn new(id: JobId, intent: Intent, cluster: &Cluster) -> Publishing {
        let job = cluster.catalog().jobs().running(id).expect("a bound job is running");
        let join = job.join.as_ref().expect("a bound job is a join");
        let segments = join.ledger.segments().map(|it| (it.segment.id.serial, it.segment.facts));
        let publication = Publication {
            job: id,
            job_name: job.request.name.clone(),
            table: job.request.destination().expect("a bound job has a destination"),
            intent,
            schema: join.plan.result.clone(),
            segments: segments.collect(),
        };
        Publishing {
            publication: Arc::new(publication),
            sequence: cluster.log.momentous(),
            watch: Watch::new(id, job.request.patience, cluster.fleet.now()),
            courier: Courier::default(),
        }
    }

    pub fn review(&mut self, cluster: &mut Cluster) {
        if cluster.log.is_witnessed(self.sequence) {
            let topic = Topic::Job(self.publication.job, Subject::Publication);
            self.courier.send(topic, cluster, |_| Errand::Publish(self.publication.clone()));
        }
    }

    pub fn answer(&mut self, worker: WorkerId, answer: Answer, cluster: &mut Cluster) {
        let is_ours = match self.courier.receive(worker, answer, &self.publication.table, cluster) {
            Ok(Some(Finding::Published)) => true,
            Ok(Some(Finding::Forestalled)) => false,
            _ => return,
        };
        cluster.log.apply_surely(Command::Settle { job: self.publication.job, is_ours });
    }

    pub fn progress(&self, cluster: &Cluster) -> Progress {
        let obstacle = || self.courier.obstacle(&self.publication.table, cluster);
        let doubt = self.watch.has_expired(cluster).then(obstacle);
        let warnings = Vec::from_iter(doubt.clone());
        Progress { phase: Phase::Publishing, fraction: 1.0, doubt, warnings, ..Progress::default() }
    }
}
