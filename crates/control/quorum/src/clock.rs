//! The clock of the [lease](crate::rules), which must run on while its machine is suspended.
//!
//! The monotonic clock does not, so every step forward of the wall clock is added to it. A wall clock
//! that is only being corrected can then raise a needless doubt, and never ends one.

use std::time::{Duration, SystemTime};

use lazyjoin_model::Clocks;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A smaller difference between the two clocks is drift, or a delay between the two readings.
const STEP_MIN: Duration = Duration::from_millis(250);
/// Longer than any lease.
const STEP_MAX: Duration = Duration::from_secs(60);

/// Compare this only with other readings of this clock. No wait may be measured by it, since it can jump.
pub(crate) fn now() -> Instant {
    CLOCK.lock().read(Instant::now(), SystemTime::now())
}

/// How often the wall clock has [leapt](Clocks::have_leapt_since).
pub(crate) fn leaps() -> u64 {
    now();
    CLOCK.lock().leaps
}

static CLOCK: Mutex<Clock> = Mutex::new(Clock::new());

struct Clock {
    last: Option<Clocks>,
    /// The time that the monotonic clock has missed.
    missed: Duration,
    leaps: u64,
}

impl Clock {
    const fn new() -> Self {
        Self { last: None, missed: Duration::ZERO, leaps: 0 }
    }

    fn read(&mut self, monotonic: Instant, wall: SystemTime) -> Instant {
        let clocks = Clocks { monotonic: monotonic.into_std(), wall };
        if let Some(last) = self.last.replace(clocks) {
            let step = clocks.step_since(last);
            if step >= STEP_MIN {
                self.missed += step.min(STEP_MAX);
            }
            self.leaps += u64::from(clocks.have_leapt_since(last));
        }
        monotonic + self.missed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rules::Touch;

    const SECOND: Duration = Duration::from_secs(1);

    /// Whether a node is still sure once its monotonic clock has run for a second, and its wall clock says this.
    fn is_sure_at(wall: impl Fn(SystemTime) -> SystemTime) -> bool {
        let (mut clock, began) = (Clock::new(), (Instant::now(), SystemTime::now()));
        let touch = Touch::new(3, clock.read(began.0, began.1));
        touch.is_sure(clock.read(began.0 + SECOND, wall(began.1)))
    }

    #[test]
    fn a_sleep_that_only_the_wall_clock_shows_ends_the_lease() {
        assert!(!is_sure_at(|it| it + 5 * SECOND));
        assert!(is_sure_at(|it| it + SECOND) && is_sure_at(|it| it - 3600 * SECOND));
    }
}
