//! How much of a file to read at once in order to send it.
//!
//! A receiver gives up after a few seconds with no byte. So a slow disk reads in smaller steps, or all that it
//! reads would be in vain.

use std::time::Duration;

use lazyjoin_model::KIB;

const BYTES_MIN: u64 = 32 * KIB;
const STEP_TIME: Duration = Duration::from_millis(500);

pub struct ReadSteps {
    /// Those of the next step.
    pub bytes: u64,
    bytes_min: u64,
    bytes_max: u64,
}

impl ReadSteps {
    pub fn of(bytes: u64) -> ReadSteps {
        ReadSteps { bytes, bytes_min: bytes, bytes_max: bytes }
    }

    pub fn up_to(bytes_max: u64) -> ReadSteps {
        ReadSteps { bytes_max, ..ReadSteps::of(BYTES_MIN.min(bytes_max)) }
    }

    /// The last step took so long.
    pub fn note(&mut self, took: Duration) {
        let in_time = u128::from(self.bytes) * STEP_TIME.as_micros() / took.as_micros().max(1);
        let bytes = in_time.min(self.bytes_max.into()) as u64;
        self.bytes = (bytes - bytes % BYTES_MIN).max(self.bytes_min);
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::MIB;

    use super::*;

    #[test]
    fn a_step_takes_about_half_a_second_unless_the_disk_is_fast_enough_for_the_largest() {
        let mut steps = ReadSteps::up_to(MIB);
        for (kib_per_second, kib) in [(100_000, 1024), (256, 128), (10, 32), (4096, 1024)] {
            steps.note(Duration::from_micros(1_000_000 * steps.bytes / (kib_per_second * KIB)));
            assert_eq!(steps.bytes, kib * KIB);
        }
    }
}
