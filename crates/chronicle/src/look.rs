//! What the leader sees at one moment, and what a link's record makes of it.

use std::time::Duration;

use lazyjoin_model::{Address, Incarnation, KIB, Traffic};

use crate::{Cell, Link};

const LOOKS_FOR_CRAWLING: u32 = 3;
const LOOKS_FOR_RECOVERED: u32 = 4;
/// The rate of a healthy link often dips for a few looks, though seldom to a crawl.
const LOOKS_FOR_SLOW: u32 = 12;
const CRAWLING_BELOW: f64 = 0.25;
/// One burst can make a link seem twice as fast as it is.
const RATE_MEMORY_LOOKS: f64 = 6.0;

/// The join and its cluster at one moment.
#[derive(Clone, Debug, Default)]
pub struct Look {
    /// From 0 to 1.
    pub fraction: f64,
    pub is_scanning: bool,
    /// Whether some scan or join is getting further, which `fraction` shows only when that ends.
    pub is_computing: bool,
    /// By the bytes that are left and the links' rates.
    pub time_left: Option<Duration>,
    /// Since this leader's schedule began.
    pub moves: u64,
    pub traffic: Traffic,
    pub typical_bytes_per_second: Option<u64>,
    /// For each partition that is too large for one claim, its part of the input.
    pub hot_partitions: Vec<f64>,
    /// By worker id. Absent for one that is not heard from.
    pub workers: Vec<Option<Sighting>>,
    /// By worker id. Absent for an id that no member has.
    pub addresses: Vec<Option<Address>>,
}

#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    pub incarnation: Incarnation,
    pub inbound: Gauge,
    pub outbound: Gauge,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Gauge {
    pub bytes_per_second: Option<u64>,
    pub is_slow: bool,
}

impl Gauge {
    pub(crate) fn looks_to_believe(self, typical: Option<u64>) -> u32 {
        let is_crawling = |(rate, typical)| (rate as f64) < CRAWLING_BELOW * typical as f64;
        match (self.is_slow, self.bytes_per_second.zip(typical).is_some_and(is_crawling)) {
            (true, true) => LOOKS_FOR_CRAWLING,
            (true, false) => LOOKS_FOR_SLOW,
            (false, _) => LOOKS_FOR_RECOVERED,
        }
    }
}

impl Link {
    pub(crate) fn measure(&mut self, gauge: Gauge) {
        if let Some(rate) = gauge.bytes_per_second {
            let earlier = self.bytes_per_second.unwrap_or(rate) as f64;
            self.bytes_per_second =
                Some((earlier + (rate as f64 - earlier) / RATE_MEMORY_LOOKS) as u64);
        }
    }

    pub(crate) fn crawl(&mut self, gauge: Gauge, millis: u64) {
        self.slow_millis += millis;
        if let Some(rate) = gauge.bytes_per_second.filter(|_| gauge.is_slow) {
            let (mean, weight) =
                (self.slow_bytes_per_second as f64, millis as f64 / self.slow_millis as f64);
            self.slow_bytes_per_second = (mean + (rate as f64 - mean) * weight) as u64;
        }
    }

    pub(crate) fn carry(&mut self, bytes: u64) {
        let kib = (self.bytes + bytes) / KIB - self.bytes / KIB;
        self.bytes += bytes;
        let cell = self.strip.last_mut().expect("every link has a cell in the last column");
        *cell = cell.then(Cell { kib, condition: self.condition });
    }
}
