//! How one rented machine differs from the next, with nothing wrong on any of them.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::setting::Setting;

const STOLEN_PART_MAX: f64 = 0.6;
/// The mean wait of a message for busy processors, if the host took all of their time.
const STOLEN_WAIT: Duration = Duration::from_millis(100);

pub struct Machine {
    /// How many times as long its processors take for the same work as the median machine's.
    pub slowness: f64,
    /// The part of its processors' time that its host gives to others.
    pub stolen_part: f64,
    first_packet_seconds: f64,
    /// Whether it has exchanged a packet with each worker.
    has_met: Vec<bool>,
    random: StdRng,
}

impl Machine {
    pub fn new(setting: &Setting, number: usize) -> Machine {
        let mut random = StdRng::seed_from_u64(setting.seed << 32 | number as u64);
        Machine {
            slowness: setting.unevenness.powf(random.random_range(-0.5..0.5)),
            stolen_part: (setting.stolen * exponential(&mut random)).min(STOLEN_PART_MAX),
            first_packet_seconds: setting.first_packet_millis / 1e3,
            has_met: vec![false; setting.workers],
            random,
        }
    }

    /// For how many seconds a pull from the peer brings nothing.
    pub fn dial(&mut self, peer: usize) -> f64 {
        match std::mem::replace(&mut self.has_met[peer], true) {
            true => 0.0,
            false => self.first_packet_seconds * self.random.random_range(0.0..2.0),
        }
    }

    /// How long a heartbeat waits while all processors are busy.
    pub fn wait_for_processor(&mut self) -> Duration {
        STOLEN_WAIT.mul_f64(self.stolen_part * exponential(&mut self.random))
    }
}

/// Has a mean of 1.
fn exponential(random: &mut StdRng) -> f64 {
    -(1.0 - random.random::<f64>()).ln()
}
