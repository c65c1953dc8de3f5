//! How fast files may move to even out the disks. Nobody waits for a move, so it gives way to all else.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_model::{Direction, MIB, WorkerId};
use lazyjoin_scheduler::Fleet;

use super::placement::Move;

/// A night's jobs follow each other closely, so the cluster is idle only this long after the last.
const IDLE_AFTER: Duration = Duration::from_secs(5);
/// The share of a link that moves may take while jobs run. A cluster that is never idle evens out too.
const BUSY_SHARE: f64 = 0.03;
/// For a link that has never been full.
const UNMEASURED_BYTES_PER_SECOND: u64 = 16 * MIB;
/// A worker gets no further move while those that have not ended are so many, or take its link so long.
/// With more at once, a job that begins would call off many that are half done.
const FILES_PER_WORKER_MAX: u32 = 16;
const OPEN_SECONDS_MAX: f64 = 3.0;

#[derive(Default)]
pub(super) struct Pace {
    /// When a job last ran. A new leader's workers are still arriving, so its term begins as if one did.
    busy_at: Duration,
    /// Since when the cluster has not been idle.
    busy_since: Duration,
    /// When each worker last began to send or to receive a move.
    moved_at: BTreeMap<WorkerId, Duration>,
    open: BTreeMap<WorkerId, (u32, u64)>,
}

impl Pace {
    /// Returns whether this ends an idle time, whose moves are too many to go on beside a job.
    pub fn note_busy(&mut self, now: Duration) -> bool {
        let was_idle = self.is_idle(now);
        (self.busy_at, self.busy_since) = (now, if was_idle { now } else { self.busy_since });
        was_idle
    }

    fn is_idle(&self, now: Duration) -> bool {
        now > self.busy_at + IDLE_AFTER
    }

    /// Call it before a round of [`Pace::admit`].
    pub fn count_open(&mut self, moves: impl Iterator<Item = Move>) {
        self.open.clear();
        moves.for_each(|it| self.count(it));
    }

    /// Returns whether the move may begin now, and counts it if so.
    pub fn admit(&mut self, new: Move, fleet: &Fleet) -> bool {
        let now = fleet.now();
        let has_room = |(worker, direction)| {
            let (files, bytes) = self.open.get(&worker).copied().unwrap_or_default();
            let rate = fleet.measured_rate(worker, direction).or(fleet.typical_rate());
            let rate = rate.unwrap_or(UNMEASURED_BYTES_PER_SECOND) as f64;
            let since =
                self.moved_at.get(&worker).map_or(self.busy_since, |&at| at.max(self.busy_since));
            let earned_bytes = BUSY_SHARE * rate * (now - since).as_secs_f64();
            match self.is_idle(now) {
                true => {
                    files < 2
                        || (files < FILES_PER_WORKER_MAX
                            && (bytes as f64) < OPEN_SECONDS_MAX * rate)
                }
                false => files == 0 && new.bytes as f64 <= earned_bytes,
            }
        };
        let ends = [(new.staying, Direction::Outbound), (new.to, Direction::Inbound)];
        let is_admitted = ends.into_iter().all(has_room);
        if is_admitted {
            self.moved_at.extend(ends.map(|(worker, _)| (worker, now)));
            self.count(new);
        }
        is_admitted
    }

    fn count(&mut self, open: Move) {
        for worker in [open.staying, open.to] {
            let (files, bytes) = self.open.entry(worker).or_default();
            (*files, *bytes) = (*files + 1, *bytes + open.bytes);
        }
    }
}
