//! Keeps a join's history from its submission to its end. While the join runs, this shows it to its
//! recorder, and reports its progress.

use std::sync::Arc;
use std::time::Duration;

use lazyjoin_catalog::{Job, JobCommand};
use lazyjoin_history::{HistoryRecorder, JobHistory, Kind, LinkSnapshot, Snapshot, WorkerSnapshot};
use lazyjoin_model::{Direction, JobId, Timestamp, WorkerId};
use lazyjoin_protocol::client::{Phase, Progress};
use lazyjoin_protocol::session::Heartbeat;
use lazyjoin_scheduler::{Schedule, View};

use super::metrics::Metrics;
use crate::Cluster;

/// A join counts as computing for this long after one of its scans or tasks got further. It is
/// longer than any gap between heartbeats.
const RISE_FRESH_FOR: Duration = Duration::from_secs(3);

pub(crate) struct History {
    job: JobId,
    /// The name that the user gave the job.
    pub name: String,
    pub recorder: HistoryRecorder,
}

impl History {
    /// Carries on from what an earlier leader has logged, if anything.
    pub fn new(running: &Job, cluster: &Cluster) -> History {
        let (job, deadline) = (running.id, running.request.deadline);
        let (catalog, now) = (cluster.catalog(), cluster.timestamp());
        let saved = catalog.history_store().get(job).cloned();
        let is_new = !saved.as_ref().is_some_and(JobHistory::has_begun);
        let mut recorder = HistoryRecorder::new(job, deadline, saved, now);
        if is_new {
            cluster.fleet.live().for_each(|worker| recorder.add_worker(worker));
        }
        let popular = catalog.jobs().join(job).map_or(0, |it| it.plan.partitioning.popular.len());
        if is_new && popular > 0 {
            let detail = format!("{popular} {}", if popular == 1 { "key" } else { "keys" });
            recorder.note(now, Kind::PopularKeys, None, &detail);
        }
        History { job, name: running.request.name.clone(), recorder }
    }

    /// Adds an incident that concerns one worker.
    pub fn note(&mut self, kind: Kind, worker: WorkerId, detail: &str, cluster: &Cluster) {
        self.recorder.note(cluster.timestamp(), kind, Some(worker), detail);
    }

    pub fn count_flows(&mut self, receiver: WorkerId, heartbeat: &Heartbeat, view: View) {
        let workers = view.roster.addresses().count();
        for flow in &heartbeat.flows {
            self.recorder.count_flow(flow.from, receiver, flow.bytes, workers);
        }
    }

    /// Takes a snapshot of the join if one is due, and logs the history if that is due. `risen_at`
    /// is when a scan or a task last got further.
    pub fn review(
        &mut self,
        schedule: &Schedule,
        metrics: &Metrics,
        risen_at: Option<Duration>,
        cluster: &mut Cluster,
    ) {
        let now = cluster.timestamp();
        let Some(view) = cluster.view(self.job) else { return };
        if self.recorder.is_snapshot_due(now) {
            let progress = schedule.progress(view);
            let snapshot = Snapshot {
                fraction: progress.fraction.into(),
                is_scanning: progress.phase == Phase::Scanning,
                is_computing: risen_at.is_some_and(|at| view.fleet.now() < at + RISE_FRESH_FOR),
                time_left: progress.time_left,
                hot_partitions: schedule.hot_partitions(view),
                ..snapshot_of_cluster(schedule, metrics, cluster)
            };
            self.recorder.snapshot(now, &snapshot);
        }
        if let Some(job_history) = self.recorder.save(now) {
            log(self.job, self.name.clone(), job_history, cluster);
        }
    }

    /// Takes the last snapshot, once the join has ended or has only its files left to merge and publish.
    pub fn finish(&mut self, schedule: &Schedule, metrics: &Metrics, cluster: &mut Cluster) {
        let (now, fraction) = (cluster.timestamp(), self.recorder.job_history().fraction());
        let snapshot = Snapshot { fraction, ..snapshot_of_cluster(schedule, metrics, cluster) };
        self.recorder.snapshot(now, &snapshot);
        log(self.job, self.name.clone(), self.recorder.job_history().compact(), cluster);
    }

    /// The time since the join was submitted.
    pub fn millis(&self, cluster: &Cluster) -> u64 {
        self.recorder.job_history().millis_at(cluster.timestamp())
    }

    pub fn progress(&self, schedule: &Schedule, cluster: &Cluster) -> Progress {
        let Some(view) = cluster.view(self.job) else { return Progress::default() };
        let (mut progress, now) = (schedule.progress(view), cluster.timestamp());
        // A new schedule knows nothing of what is left until it has been reviewed.
        if !self.recorder.has_snapshot() {
            progress.fraction = self.recorder.job_history().fraction() as f32;
        }
        let left = self.recorder.job_history().expected_at().map(|at| at.since(now));
        progress.time_left = progress.time_left.max(left);
        progress
    }
}

/// Begins the history of a running join that has none. Every time that is shown of the join counts from `at`.
pub(crate) fn note_submission(name: &str, at: Timestamp, cluster: &mut Cluster) {
    if let Some((job, None)) = cluster.catalog().jobs().named(name)
        && job.join.is_some()
        && cluster.catalog().history_store().get(job.id).is_none()
    {
        log(job.id, name.into(), JobHistory::submitted_at(at), cluster);
    }
}

/// The job has just ended, or the next command ends it. A job that has no history, such as a load, gets none.
pub(crate) fn note_end(job: JobId, cluster: &mut Cluster) {
    let (catalog, now) = (cluster.catalog(), cluster.timestamp());
    let history = catalog.history_store().get(job).filter(|it| it.ended_at != Some(now));
    let found = || catalog.jobs().running(job).or_else(|| Some(&catalog.jobs().ended(job)?.job));
    let Some((mut history, job)) = history.and_then(|it| Some((it.clone(), found()?))) else {
        return;
    };
    history.end(now, job.request.deadline);
    log(job.id, job.request.name.clone(), history, cluster);
}

fn log(job: JobId, name: String, job_history: JobHistory, cluster: &mut Cluster) {
    cluster.log.must_apply(JobCommand::JobHistory {
        job,
        name,
        job_history: Arc::new(job_history),
    });
}

fn snapshot_of_cluster(schedule: &Schedule, metrics: &Metrics, cluster: &Cluster) -> Snapshot {
    let (fleet, roster) = (&cluster.fleet, cluster.catalog().roster());
    let link = |worker, direction: Direction| LinkSnapshot {
        bytes_per_second: fleet.measured_rate(worker, direction),
        is_slow: fleet.is_slow(worker, direction),
    };
    let addresses = Vec::from_iter(roster.addresses().map(|it| it.cloned()));
    let workers = (0..addresses.len() as u32).map(WorkerId).map(|worker| {
        let member = roster.get(worker)?;
        (!fleet.seems_lost(worker)).then(|| WorkerSnapshot {
            incarnation: member.incarnation,
            inbound: link(worker, Direction::Inbound),
            outbound: link(worker, Direction::Outbound),
        })
    });
    Snapshot {
        moves: schedule.moves(),
        traffic: metrics.traffic(),
        typical_bytes_per_second: fleet.typical_rate(),
        workers: workers.collect(),
        addresses,
        ..Snapshot::default()
    }
}
