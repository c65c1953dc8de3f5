//! The family of seeds in which no run fits in memory, and every holder of some input file has a full disk.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::env::{Milestone, Trigger};
use crate::fault::{FaultKind, InjectedFault};
use crate::scenario::Scenario;

pub const FULL_DISK_SEEDS: Range<u64> = 900_000_000..1_000_000_000;

impl Scenario {
    pub fn with_full_disks(mut self, seed: u64) -> Scenario {
        let random = &mut StdRng::seed_from_u64(seed.rotate_left(16));
        self.hosts.iter_mut().for_each(|host| host.run_memory_bytes = 0);
        // A table that is loaded gets its holders only during the run.
        let holders = self.inputs.choose(random).map_or(vec![0, 1], |file| file.holders.clone());
        for host in holders {
            let delay = Duration::from_millis(random.random_range(0..300));
            let trigger = Trigger { after: Milestone::JoinSubmitted, delay };
            let (kind, lasts) = (FaultKind::DiskFull, None);
            self.faults.push(InjectedFault { kind, host, other: host, trigger, lasts });
        }
        self
    }
}
