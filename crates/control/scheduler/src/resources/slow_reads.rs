//! What the reading back of copies shows of a disk.
//!
//! Every holder reads alike, so those rates compare directly, even while the other disks have nothing
//! else to do. But a disk that lags its peers may still keep up with a join. It therefore loses speed
//! only once other work has been seen waiting for it, and only as far as its peers use their own.

use lazyjoin_model::WorkerId;

use super::local::LocalResource;
use crate::by_worker::ByWorker;

#[derive(Clone, Debug, Default)]
pub(super) struct SlowReads {
    workers: ByWorker<Option<SlowDisk>>,
}

/// All but the first hold since it was found slow, so that it does not seem sound when the others are done.
#[derive(Clone, Copy, Debug, Default)]
struct SlowDisk {
    /// Its rate over that of the median holder.
    part: f64,
    was_waited_for: bool,
    /// The greatest part of its time for which the median worker has used its disk for other work.
    usual_busy: f64,
}

impl SlowReads {
    pub fn set(&mut self, worker: WorkerId, part: Option<f64>, disks: &LocalResource) {
        let before = self.workers[worker].unwrap_or_default();
        self.workers[worker] = part.map(|part| SlowDisk {
            part,
            was_waited_for: before.was_waited_for || disks.is_waited_for(worker),
            usual_busy: before.usual_busy.max(disks.usual_busy),
        });
    }

    pub fn is_slow(&self, worker: WorkerId) -> bool {
        self.workers[worker].is_some()
    }

    pub fn speed(&self, worker: WorkerId) -> f64 {
        let slow = self.workers[worker].filter(|it| it.was_waited_for && it.usual_busy > 0.0);
        slow.map_or(1.0, |it| (it.part / it.usual_busy).clamp(0.01, 1.0))
    }
}
