//! A worker's local work, which takes time on its processors or its disk: scans, joins, syncs, and
//! answers to the leader's questions.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_model::{JobId, SegmentId, SplitId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Computation, Question, Scan, Written};
use rand::Rng;

use super::job::Job;
use crate::env::{Environment, STEP};
use crate::host::Hardware;
use crate::oracle::ComputeUnit;

pub struct Activity {
    pub kind: ActivityKind,
    /// The time that it still needs.
    left: Duration,
    /// For how many steps it has had a thread. Heartbeats report this as its progress.
    steps: u64,
    /// What it must also read of stored copies.
    unread_bytes: f64,
}

pub enum ActivityKind {
    Scan(JobId, Scan),
    Join(SegmentId),
    SyncWritten(SegmentId, Written),
    SyncCopy(SegmentId),
    Answer(u64, Question),
}

impl Activity {
    pub fn computing(kind: ActivityKind, bytes: u64, hardware: &Hardware) -> Activity {
        let seconds = bytes as f64 / hardware.spec.compute_bytes_per_second;
        Activity { kind, left: Duration::from_secs_f64(seconds), steps: 0, unread_bytes: 0.0 }
    }

    pub fn on_disk(kind: ActivityKind, env: &mut Environment) -> Activity {
        Activity { kind, left: env.message_delay(), steps: 0, unread_bytes: 0.0 }
    }

    pub fn answering(
        number: u64,
        question: Question,
        hardware: &Hardware,
        env: &mut Environment,
    ) -> Activity {
        let unread_bytes = match &question {
            Question::Verify(copies) if hardware.spec.is_reading_timed => {
                copies.iter().map(|(_, stats)| stats.bytes as f64).sum()
            }
            _ => 0.0,
        };
        Activity { unread_bytes, ..Activity::on_disk(ActivityKind::Answer(number, question), env) }
    }

    /// The split that this scans, if it is a scan for `job`.
    pub fn scans(&self, job: JobId) -> Option<SplitId> {
        match &self.kind {
            ActivityKind::Scan(of, scan) if *of == job => Some(scan.split),
            _ => None,
        }
    }

    pub fn is_done(&self) -> bool {
        self.left.is_zero() && self.unread_bytes <= 0.0
    }

    pub fn computation(&self) -> Option<(Computation, u64)> {
        match &self.kind {
            ActivityKind::Scan(job, scan) => {
                Some((Computation::Scan(*job, scan.split), self.steps))
            }
            ActivityKind::Join(id) => Some((Computation::Join(*id), self.steps)),
            _ => None,
        }
    }

    pub fn job(&self) -> Option<JobId> {
        match self.kind {
            ActivityKind::Scan(job, _) => Some(job),
            ActivityKind::Join(id)
            | ActivityKind::SyncWritten(id, _)
            | ActivityKind::SyncCopy(id) => Some(id.job),
            ActivityKind::Answer(..) => None,
        }
    }
}

impl Hardware {
    /// Fails half of the time while the disk has errors.
    pub fn try_read(&self, env: &mut Environment) -> Result<(), Fault> {
        match self.condition.has_disk_errors && env.random.random() {
            true => Err(Fault::Disk("input/output error".into())),
            false => Ok(()),
        }
    }

    pub fn try_write(&self, env: &mut Environment) -> Result<(), Fault> {
        if self.condition.is_disk_full { Err(Fault::DiskFull) } else { self.try_read(env) }
    }
}

/// Reads up to so many bytes for the first question that needs any. Returns its number, and the bytes.
pub fn read(activities: &mut [Activity], room_bytes: f64) -> Option<(u64, f64)> {
    let first = activities.iter_mut().find(|it| it.unread_bytes > 0.0)?;
    let ActivityKind::Answer(number, _) = first.kind else { return None };
    let bytes = first.unread_bytes.min(room_bytes);
    first.unread_bytes -= bytes;
    Some((number, bytes))
}

/// Advances all local work by one step. Only as many scans and joins advance as there are
/// threads. Returns how many did.
pub fn advance(
    activities: &mut [Activity],
    jobs: &BTreeMap<JobId, Job>,
    hardware: &Hardware,
    env: &mut Environment,
) -> usize {
    let computations = activities.iter().filter_map(Activity::computation).count();
    let taken = computations.min(hardware.spec.capacity.scans as usize);
    let (mut threads, mut advanced) = (0..taken, 0);
    for activity in activities {
        let work = match &activity.kind {
            ActivityKind::Scan(job, scan) => Some((
                *job,
                ComputeUnit::Scan {
                    split: scan.split,
                    pass: jobs[job].pass,
                    host: hardware.spec.number,
                },
            )),
            ActivityKind::Join(id) => {
                Some((id.job, ComputeUnit::Join(jobs[&id.job].tasks[id].task.cover)))
            }
            _ => None,
        };
        if let Some((job, unit)) = work {
            if threads.next().is_none()
                || (hardware.condition.are_threads_hung && activity.steps > 0)
            {
                continue;
            }
            activity.steps += 1;
            advanced += 1;
            if env.history.has_slow_cpu || hardware.condition.computes_slowly() {
                env.history.record_computed(job, unit, activity.steps, env.now);
            }
        }
        let speed = if work.is_some() { hardware.compute_speed(taken) } else { 1.0 };
        activity.left = activity.left.saturating_sub(STEP.mul_f64(speed));
    }
    advanced
}
