//! The gap that one process keeps between the requests of all its uploads to a bucket.
//!
//! A store may refuse a part only once it has all its bytes, so each refusal wastes a part. There is no
//! gap until the first. A refusal widens it, and accepted requests narrow it: slowly at first, so that
//! about one request in thirty is refused, and then ever faster, since stores raise their limits.

use std::time::Duration;

/// A thousand workers then make 500 requests a second, which every store allows.
const GAP_MAX: Duration = Duration::from_secs(2);
/// A refusal that ends a shorter streak shows that the pace is far too high.
const LONG_STREAK: u32 = 16;
/// The nth request of a streak narrows the gap by n times this share.
const NARROWING: f64 = 0.0008;

#[derive(Debug, Default)]
pub(super) struct Pace {
    gap: Duration,
    /// The requests that were accepted since the last refusal.
    streak: u32,
}

impl Pace {
    pub fn gap(&self) -> Duration {
        self.gap
    }

    pub fn note_accepted(&mut self) {
        self.streak = self.streak.saturating_add(1);
        self.gap = self.gap.div_f64(1.0 + NARROWING * f64::from(self.streak));
    }

    /// `began_with` was the gap when the request began. `actual` is the mean time between requests
    /// then, which is longer if a link or memory was the limit.
    pub fn note_throttled(&mut self, began_with: Duration, actual: Duration) {
        // Requests that were in flight together are refused together, for the same reason.
        let is_known = self.gap > began_with;
        let wider = match (is_known, std::mem::take(&mut self.streak) < LONG_STREAK) {
            (true, _) => self.gap.mul_f64(1.25),
            (false, true) => self.gap.max(actual).mul_f64(2.0),
            (false, false) => self.gap.max(actual).mul_f64(1.5),
        };
        self.gap = wider.min(GAP_MAX);
    }
}
