//! How far a job is, and how that stands to its deadline. Replies about jobs, the page and the metrics all
//! take it from here.

use std::time::Duration;

use lazyjoin_catalog::Job;
use lazyjoin_history::JobHistory;
use lazyjoin_model::{MISSED_DEADLINE, Summary, Timestamp};
use lazyjoin_protocol::client::{Phase, Progress};

use crate::cluster::views::Observer;
use crate::jobs::{Jobs, Runner};

pub fn progress(job: &Job, jobs: &Jobs, cluster: Observer) -> Progress {
    let stages = job.earlier.as_ref().map(|earlier| earlier.progress());
    // A join that waits again, having been displaced, keeps what it has joined.
    let reached =
        cluster.catalog().history_store().get(job.id).map_or(0.0, |it| it.fraction() as f32);
    let mut progress = match jobs.get(job.id) {
        _ if let Some(join) = jobs.shown(job.id) => join.history.progress(&join.schedule, cluster),
        _ if let Some((ended, all)) = stages.filter(|_| job.awaits_earlier()) => {
            Progress { fraction: reached.max(ended as f32 / all as f32), ..Progress::default() }
        }
        Some(Runner::Staging) if job.stages.finished.iter().all(|it| !it.purpose.makes_rows()) => {
            Progress { phase: Phase::Scanning, ..Progress::default() }
        }
        Some(
            Runner::Staging
            | Runner::Editing(_)
            | Runner::Adoption(_)
            | Runner::Unchanged(_)
            | Runner::Recording(_),
        ) => Progress { phase: Phase::Committing, fraction: 1.0, ..Progress::default() },
        Some(Runner::Finishing(it)) => it.progress(cluster.fleet.now()),
        Some(Runner::Publishing(it)) => it.progress(cluster),
        Some(Runner::Rechecking(it)) => it.progress(cluster),
        Some(Runner::Queued) => Progress { fraction: reached, ..Progress::default() },
        _ => Progress::default(),
    };
    progress.stages = stages;
    if job.request.deadline.is_some_and(|it| it < cluster.timestamp()) {
        progress.warnings.push(MISSED_DEADLINE.into());
    } else if is_late(job, jobs, cluster) {
        progress.warnings.push("the join is expected to miss its deadline".into());
    }
    progress
}

/// When a running job is expected to end.
pub fn expected_at(job: &Job, jobs: &Jobs, cluster: Observer) -> Option<Timestamp> {
    match jobs.get(job.id)? {
        _ if let Some(join) = jobs.shown(job.id) => {
            join.history.recorder.job_history().expected_at()
        }
        Runner::Finishing(it) => {
            Some(cluster.timestamp() + it.progress(cluster.fleet.now()).time_left?)
        }
        _ => None,
    }
}

/// Whether a running job has missed its deadline, or is expected to.
pub fn is_late(job: &Job, jobs: &Jobs, cluster: Observer) -> bool {
    let is_after_deadline = |at| job.request.deadline.is_some_and(|it| it < at);
    is_after_deadline(cluster.timestamp())
        || match jobs.shown(job.id) {
            Some(join) => join.history.recorder.is_late(),
            None => expected_at(job, jobs, cluster).is_some_and(is_after_deadline),
        }
}

/// When a job has ended. A leader can be lost between logging that and logging the history, which leaves
/// the job's last snapshot, and its `summary` if it has committed.
pub fn ended_at(history: &JobHistory, summary: Option<&Summary>) -> Timestamp {
    let seen_millis = history.last_column().map_or(0, |it| it.at_millis);
    let millis = seen_millis.max(summary.map_or(0, |it| it.phases.commit_millis));
    (history.started_at + Duration::from_millis(millis)).max(history.ended_at.unwrap_or_default())
}
