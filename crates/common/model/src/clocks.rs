//! What the two clocks of a machine show together of a time in which it did not run.

use std::time::{Duration, Instant, SystemTime};

/// Time services correct a smaller error in ordinary use.
const LEAP_MIN: Duration = Duration::from_secs(4);

/// Both clocks, read at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    pub monotonic: Instant,
    pub wall: SystemTime,
}

impl Clocks {
    /// How much further the wall clock has got than the monotonic one.
    pub fn step_since(self, earlier: Clocks) -> Duration {
        let passed = self.wall.duration_since(earlier.wall).unwrap_or_default();
        passed.saturating_sub(self.monotonic - earlier.monotonic)
    }

    /// Whether the wall clock has been put forward, as it is when a machine is resumed from a snapshot.
    /// A process may then have forgotten what it did after the snapshot was taken.
    pub fn have_leapt_since(self, earlier: Clocks) -> bool {
        self.step_since(earlier) >= LEAP_MIN
    }
}
