//! What the leader sees of a join at one moment, and how that is added to a link's record.

use std::time::Duration;

use lazyjoin_model::{Address, Incarnation, KIB, Traffic};

use crate::{Cell, Link};

const SNAPSHOTS_FOR_CRAWLING: u32 = 3;
const SNAPSHOTS_FOR_RECOVERED: u32 = 4;
/// The rate of a healthy link often dips for a few snapshots, though seldom very far.
const SNAPSHOTS_FOR_SLOW: u32 = 12;
/// A link below this part of the typical rate is reported sooner than one that is only slow.
const CRAWLING_BELOW: f64 = 0.25;
/// Rates are averaged over about this many snapshots, since one burst can make a link seem twice as
/// fast as it is.
const RATE_MEMORY_SNAPSHOTS: f64 = 6.0;

/// The join and its cluster at one moment.
#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    /// How much of the join is done, from 0 to 1.
    pub fraction: f64,
    pub is_scanning: bool,
    /// Whether some scan or join is getting further, which `fraction` shows only when that ends.
    /// A join that is held for a more urgent one counts as such, since it is not stalled either.
    pub is_computing: bool,
    /// The scheduler's estimate, from the bytes that are left and the links' rates.
    pub time_left: Option<Duration>,
    /// How often work has been moved between workers since this leader's schedule began.
    pub moves: u64,
    pub traffic: Traffic,
    pub typical_bytes_per_second: Option<u64>,
    /// For each partition that is too large for one task, its part of the input.
    pub hot_partitions: Vec<f64>,
    /// By worker id. Absent for one that is not heard from.
    pub workers: Vec<Option<WorkerSnapshot>>,
    /// By worker id. Absent for an id that no member has.
    pub addresses: Vec<Option<Address>>,
}

#[derive(Clone, Copy, Debug)]
pub struct WorkerSnapshot {
    pub incarnation: Incarnation,
    pub inbound: LinkSnapshot,
    pub outbound: LinkSnapshot,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LinkSnapshot {
    pub bytes_per_second: Option<u64>,
    pub is_slow: bool,
}

impl LinkSnapshot {
    /// How many snapshots in a row must agree with this one before the link's condition changes.
    pub(crate) fn snapshots_to_believe(self, typical: Option<u64>) -> u32 {
        let is_crawling = |(rate, typical)| (rate as f64) < CRAWLING_BELOW * typical as f64;
        match (self.is_slow, self.bytes_per_second.zip(typical).is_some_and(is_crawling)) {
            (true, true) => SNAPSHOTS_FOR_CRAWLING,
            (true, false) => SNAPSHOTS_FOR_SLOW,
            (false, _) => SNAPSHOTS_FOR_RECOVERED,
        }
    }
}

impl Link {
    pub(crate) fn measure(&mut self, measured: LinkSnapshot) {
        if let Some(rate) = measured.bytes_per_second {
            let earlier = self.bytes_per_second.unwrap_or(rate) as f64;
            self.bytes_per_second =
                Some((earlier + (rate as f64 - earlier) / RATE_MEMORY_SNAPSHOTS) as u64);
        }
    }

    pub(crate) fn add_slow_time(&mut self, measured: LinkSnapshot, millis: u64) {
        self.slow_millis += millis;
        if let Some(rate) = measured.bytes_per_second.filter(|_| measured.is_slow) {
            let (mean, weight) =
                (self.slow_bytes_per_second as f64, millis as f64 / self.slow_millis as f64);
            self.slow_bytes_per_second = (mean + (rate as f64 - mean) * weight) as u64;
        }
    }

    pub(crate) fn add_bytes(&mut self, bytes: u64) {
        let kib = (self.bytes + bytes) / KIB - self.bytes / KIB;
        self.bytes += bytes;
        let cell = self.strip.last_mut().expect("every link has a cell in the last column");
        *cell = cell.merge(Cell { kib, condition: self.condition });
    }
}
