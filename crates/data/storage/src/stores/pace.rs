//! The gap that one process keeps between its requests of one kind to a bucket.
//!
//! A store may refuse a part only once it has all its bytes, so each refusal wastes a part. There is no
//! gap until the first. A refusal widens it, and accepted requests narrow it: slowly at first, so that
//! about one upload in thirty is refused, and then ever faster, since stores raise their limits.

use std::time::Duration;

/// A refusal that ends a shorter streak shows that the pace is far too high.
const LONG_STREAK: u32 = 16;

#[derive(Debug)]
pub(super) struct Pace {
    gap: Duration,
    gap_max: Duration,
    /// The nth request of a streak narrows the gap by n times this share.
    narrowing: f64,
    /// The requests that were accepted since the last refusal.
    streak: u32,
}

impl Pace {
    /// At the widest gap, a thousand workers make 500 writes a second, which every store allows.
    pub const UPLOADS: Pace =
        Pace { gap: Duration::ZERO, gap_max: Duration::from_secs(2), narrowing: 0.0002, streak: 0 };
    /// A refusal wastes no bytes of these, so they try for a higher rate much sooner.
    pub const SMALL_WRITES: Pace = Pace { narrowing: 0.01, ..Pace::UPLOADS };
    pub const READS: Pace = Pace { gap_max: Duration::from_millis(250), ..Pace::SMALL_WRITES };

    pub fn gap(&self) -> Duration {
        self.gap
    }

    pub fn forget(&mut self) {
        (self.gap, self.streak) = (Duration::ZERO, 0);
    }

    pub fn note_accepted(&mut self) {
        self.streak = self.streak.saturating_add(1);
        self.gap = self.gap.div_f64(1.0 + self.narrowing * f64::from(self.streak));
    }

    /// A small write that `took` so long was refused. That wasted nothing, and the next refusal might.
    pub fn note_warning(&mut self, took: Duration) {
        (self.gap, self.streak) = (self.gap.mul_f64(1.2).max(took).min(self.gap_max), 0);
    }

    /// The request began with the gap `began_with`, and `took` so long as one of those `in_flight`.
    pub fn note_throttled(&mut self, began_with: Duration, took: Duration, in_flight: u32) {
        // Requests are further apart than the gap if a link or memory is the limit.
        let actual = took / in_flight;
        // Those in flight together are refused together, so all but the first share one widening.
        let is_known = self.gap > began_with;
        let wider = match (is_known, std::mem::take(&mut self.streak) < LONG_STREAK) {
            (true, _) => self.gap.mul_f64(1.0 + 1.5 / f64::from(in_flight.max(6))),
            (false, true) => self.gap.max(actual).mul_f64(2.0),
            (false, false) => self.gap.max(actual).mul_f64(1.5),
        };
        self.gap = wider.min(self.gap_max);
    }
}
