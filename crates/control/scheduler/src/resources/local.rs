//! One kind of resource that each worker has to itself: its processors, or its disk.
//!
//! A worker measures directly how long it waits for these. Each is held against what the median
//! worker gets done with its own, and not against what that one could do. So a disk that is slow
//! but keeps up counts as typical, and so does every disk when all of them are the limit.

use std::time::Duration;

use lazyjoin_model::WorkerId;
use lazyjoin_protocol::session::Usage;

use super::estimate::{Estimate, Load};
use super::{DECAY, MARGIN, Smoothed, rank};
use crate::by_worker::ByWorker;

#[derive(Clone, Debug, Default)]
pub(super) struct LocalResource {
    workers: ByWorker<Instance>,
    typical: f64,
    /// The part of its last heartbeat's interval for which the median worker waited for it.
    median_busy: f64,
    /// The same over the last moments.
    pub usual_busy: f64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Instance {
    estimate: Estimate,
    work: Smoothed,
    /// A second measure of a disk's work, whose first is operations.
    bytes: Smoothed,
    busy: Smoothed,
    /// Unlike `busy`, this is not smoothed.
    latest_busy: f64,
}

impl LocalResource {
    pub fn observe(&mut self, worker: WorkerId, usage: Usage, interval: Duration) {
        let (instance, seconds) = (&mut self.workers[worker], interval.as_secs_f64());
        instance.work.add(usage.work as f64, seconds);
        let busy_seconds = usage.busy.min(interval).as_secs_f64();
        instance.busy.add(busy_seconds, seconds);
        instance.latest_busy = busy_seconds / seconds.max(1e-3);
    }

    pub fn observe_bytes(&mut self, worker: WorkerId, bytes: u64, interval: Duration) {
        self.workers[worker].bytes.add(bytes as f64, interval.as_secs_f64());
    }

    pub fn close_round(&mut self, live: &[WorkerId]) {
        let median = |of: fn(&Instance) -> f64| {
            rank(live.iter().map(|&worker| of(&self.workers[worker])), 0.5).unwrap_or(0.0)
        };
        let (median_work, median_busy) = (median(|it| it.work.0), median(|it| it.busy.0));
        let work_per_byte = Some(median_work / median(|it| it.bytes.0)).filter(|it| it.is_finite());
        (self.median_busy, self.usual_busy) = (median(|it| it.latest_busy), median_busy);
        // The others may be idle only because they wait for a slow one, which has not recovered by that.
        let holds_up =
            |&it: &WorkerId| self.workers[it].estimate.is_limited && self.busy(it) > MARGIN;
        let is_held_up = median_busy < MARGIN / 2.0 && live.iter().any(holds_up);
        self.typical = median_work.max(self.typical * if is_held_up { 1.0 } else { DECAY });
        for &worker in live {
            let Instance { estimate, work, bytes, busy: Smoothed(busy), .. } =
                &mut self.workers[worker];
            // A sound disk may do few operations or move few bytes, but not both.
            let work = work.0.max(bytes.0 * work_per_byte.unwrap_or(0.0));
            // Where many are busy, their rates differ twofold with the mix of work that each has.
            let expected = median_work * if *busy > 2.0 * median_busy { 1.0 } else { 0.5 };
            let load = match *busy > MARGIN {
                true if work < expected * MARGIN => {
                    Load::WaitedFor { evidence: 1.0 - work / median_work }
                }
                true => Load::Busy,
                false => Load::Spare,
            };
            estimate.update(load, work, self.typical);
        }
    }

    /// Whether most workers are waiting for it nearly all the time.
    pub fn are_saturated(&self) -> bool {
        self.median_busy > MARGIN
    }

    /// Whether this worker is waiting for it now, and has been for much of the last moments.
    pub fn is_waited_for(&self, worker: WorkerId) -> bool {
        self.workers[worker].latest_busy > MARGIN && self.busy(worker) > MARGIN / 2.0
    }

    pub fn speed(&self, worker: WorkerId) -> f64 {
        self.workers[worker].estimate.speed(self.typical)
    }

    /// The part of the last moments for which the worker was waiting for it.
    pub fn busy(&self, worker: WorkerId) -> f64 {
        self.workers[worker].busy.0
    }

    pub fn forget(&mut self, worker: WorkerId) {
        self.workers[worker] = Instance::default();
    }
}
