//! Shows a running join to the recorder of its history, and reports its progress.

use std::time::Duration;

use lazyjoin_catalog::{Catalog, Job};
use lazyjoin_history::{HistoryRecorder, JobHistory, Kind, LinkSnapshot, Snapshot, WorkerSnapshot};
use lazyjoin_model::{Direction, JobId, Traffic, WorkerId};
use lazyjoin_protocol::client::{Phase, Progress};
use lazyjoin_protocol::session::Heartbeat;
use lazyjoin_refresh::Purpose;
use lazyjoin_scheduler::{Schedule, View};

use super::metrics::Metrics;
use crate::cluster::views::{Observer, Proposer};
use crate::objects::merging_ahead;
use crate::progress::history::log_history;

/// A join counts as computing for this long after one of its scans or tasks got further. It is
/// longer than any gap between heartbeats.
const RISE_FRESH_FOR: Duration = Duration::from_secs(3);
/// A warning about progress stays in the summary if it was shown for so long, and for one part in so many of the job.
const LASTING_MILLIS_MIN: u64 = 5000;
const LASTING_DIVISOR: u64 = 5;

pub(crate) struct History {
    job: JobId,
    /// The job whose history this is. Of a refresh's stages, only the main join is shown and logged.
    pub shown_as: Option<JobId>,
    /// The name that the user gave the job.
    pub name: String,
    pub recorder: HistoryRecorder,
    /// That of the job's stages that had ended when this one began.
    earlier_traffic: Traffic,
    /// The warning that progress shows now, and the one that it has shown for longest.
    warning: Option<ShownWarning>,
    longest_warning: Option<ShownWarning>,
}

/// The first of the warnings that progress showed without a break. They change as files are done.
#[derive(Clone)]
struct ShownWarning {
    text: String,
    since_millis: u64,
    millis: u64,
}

impl History {
    /// Carries on from what an earlier leader has logged, if anything.
    pub fn new(running: &Job, cluster: Observer) -> History {
        let (job, deadline) = (running.id, running.request.deadline);
        let (catalog, now) = (cluster.catalog(), cluster.timestamp());
        let saved = catalog.history_store().get(running.owner()).cloned();
        let is_new = !saved.as_ref().is_some_and(JobHistory::has_begun);
        let is_of_this_term = saved.as_ref().is_some_and(|it| {
            let began_millis = it.millis_at(cluster.settings.began_at);
            // Stages that start side by side find no snapshot yet, so the submission stands for one.
            it.last_column().map_or(0, |last| last.at_millis) >= began_millis
        });
        let mut recorder = match is_of_this_term && stages_of(running.owner(), catalog).is_some() {
            true => HistoryRecorder::for_stage(job, deadline, saved, now),
            false => HistoryRecorder::new(job, deadline, saved, now),
        };
        if is_new {
            cluster.fleet.live().for_each(|worker| recorder.add_worker(worker));
        }
        let popular = catalog.jobs().join(job).map_or(0, |it| it.plan.partitioning.popular.len());
        if is_new && popular > 0 {
            let detail = format!("{popular} {}", if popular == 1 { "key" } else { "keys" });
            recorder.note(now, Kind::PopularKeys, None, &detail);
        }
        let is_shown = running
            .stage
            .is_none_or(|of| matches!(of.purpose, Purpose::Join | Purpose::Earlier(_)));
        let shown_as = is_shown.then(|| running.owner());
        let owner = catalog.jobs().running(running.owner());
        let earlier_traffic = owner.map(|it| it.ended_stages().traffic).unwrap_or_default();
        let (name, warning, longest_warning) = (running.request.name.clone(), None, None);
        History { job, shown_as, name, recorder, earlier_traffic, warning, longest_warning }
    }

    /// Adds an incident that concerns one worker.
    pub fn note(&mut self, kind: Kind, worker: WorkerId, detail: &str, cluster: Observer) {
        self.recorder.note(cluster.timestamp(), kind, Some(worker), detail);
    }

    pub fn count_flows(&mut self, receiver: WorkerId, heartbeat: &Heartbeat, view: View) {
        let workers = view.roster.addresses().len();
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
        cluster: &mut Proposer,
    ) {
        let now = cluster.timestamp();
        let Some(view) = cluster.view(self.job) else { return };
        if self.recorder.is_snapshot_due(now) {
            let progress = self.of_whole_job(
                self.with_merging(schedule, view, cluster.observer()),
                cluster.catalog(),
            );
            self.note_warning(progress.warnings.first(), self.millis(cluster.observer()));
            let snapshot = Snapshot {
                fraction: progress.fraction.into(),
                is_scanning: progress.phase == Phase::Scanning,
                is_computing: schedule.is_held()
                    || risen_at.is_some_and(|at| view.fleet.now() < at + RISE_FRESH_FOR),
                time_left: progress.time_left,
                hot_partitions: schedule.hot_partitions(view),
                ..snapshot_of_cluster(schedule, self.traffic(metrics), cluster.observer())
            };
            self.recorder.snapshot(now, &snapshot);
        }
        if let Some((job, job_history)) = self.shown_as.zip(self.recorder.save(now)) {
            log_history(job, self.name.clone(), job_history, cluster.log);
        }
    }

    /// Takes the last snapshot, once the join has ended or has only its files left to merge and publish.
    pub fn finish(&mut self, schedule: &Schedule, metrics: &Metrics, cluster: &mut Proposer) {
        let Some(job) = self.shown_as else { return };
        let (now, fraction) = (cluster.timestamp(), self.recorder.job_history().fraction());
        let snapshot = Snapshot {
            fraction,
            ..snapshot_of_cluster(schedule, self.traffic(metrics), cluster.observer())
        };
        self.recorder.snapshot(now, &snapshot);
        log_history(job, self.name.clone(), self.recorder.job_history().compact(), cluster.log);
    }

    fn traffic(&self, metrics: &Metrics) -> Traffic {
        let mut traffic = self.earlier_traffic;
        traffic += metrics.traffic();
        traffic
    }

    fn note_warning(&mut self, text: Option<&String>, now_millis: u64) {
        let new = |text: &String| ShownWarning {
            text: text.clone(),
            since_millis: now_millis,
            millis: 0,
        };
        self.warning = text.map(|text| self.warning.take().unwrap_or_else(|| new(text)));
        if let Some(warning) = &mut self.warning {
            warning.millis = now_millis.saturating_sub(warning.since_millis);
            if self.longest_warning.as_ref().is_none_or(|it| it.millis < warning.millis) {
                self.longest_warning = Some(warning.clone());
            }
        }
    }

    /// What held the join up for long, for those who were not watching its progress.
    pub fn lasting_warning(&self, cluster: Observer) -> Option<String> {
        let ShownWarning { text, millis, .. } = self.longest_warning.as_ref()?;
        let millis_min = LASTING_MILLIS_MIN.max(self.millis(cluster) / LASTING_DIVISOR);
        (*millis >= millis_min).then(|| format!("for {} s, progress said: {text}", millis / 1000))
    }

    /// The time since the join was submitted.
    pub fn millis(&self, cluster: Observer) -> u64 {
        self.recorder.job_history().millis_at(cluster.timestamp())
    }

    pub fn progress(&self, schedule: &Schedule, cluster: Observer) -> Progress {
        let Some(view) = cluster.view(self.job) else { return Progress::default() };
        let mut progress =
            self.of_whole_job(self.with_merging(schedule, view, cluster), cluster.catalog());
        let now = cluster.timestamp();
        // A new schedule knows nothing of what is left until it has been reviewed.
        if !self.recorder.has_snapshot() {
            progress.fraction = self.recorder.job_history().fraction() as f32;
        }
        let left = self.recorder.job_history().expected_at().map(|at| at.since(now));
        progress.time_left = progress.time_left.max(left);
        progress
    }

    fn with_merging(&self, schedule: &Schedule, view: View, cluster: Observer) -> Progress {
        let mut progress = schedule.progress(view);
        if let Some(left) = &mut progress.time_left {
            let join_time = left.saturating_add(Duration::from_millis(self.millis(cluster)));
            *left = left.saturating_add(
                merging_ahead(self.job, schedule, join_time, cluster).unwrap_or_default(),
            );
        }
        progress
    }

    /// Takes a query's stages to be equally long. Only the last one can tell the time that is left.
    fn of_whole_job(&self, mut progress: Progress, catalog: &Catalog) -> Progress {
        if let Some((ended, all)) = self.shown_as.and_then(|job| stages_of(job, catalog)) {
            progress.fraction = (ended as f32 + progress.fraction) / all as f32;
            progress.time_left.take_if(|_| ended + 1 < all);
        }
        progress
    }
}

fn stages_of(job: JobId, catalog: &Catalog) -> Option<(u32, u32)> {
    Some(catalog.jobs().running(job)?.earlier.as_ref()?.progress())
}

fn snapshot_of_cluster(schedule: &Schedule, traffic: Traffic, cluster: Observer) -> Snapshot {
    let (fleet, roster) = (cluster.fleet, cluster.catalog().roster());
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
        traffic,
        typical_bytes_per_second: fleet.typical_rate(),
        workers: workers.collect(),
        addresses,
        ..Snapshot::default()
    }
}
