//! The family of seeds in which reading the copies back takes time. Holders have enough to read ahead of
//! the commit, and some of their disks turn slow or rot. Half of the seeds refresh their tables.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::env::{Milestone, Trigger};
use crate::fault::{FaultKind, InjectedFault};
use crate::refreshes::REFRESH_SEEDS;
use crate::scenario::Scenario;

pub const READ_BACK_SEEDS: Range<u64> = 60_000_000..63_000_000;
/// What the first seed's disks and faults are drawn from.
const FIRST_DRAW: u64 = 70_000_000;

impl Scenario {
    pub fn draw_with_reading_back(seed: u64) -> Scenario {
        let number = seed - READ_BACK_SEEDS.start;
        let random = &mut StdRng::seed_from_u64(FIRST_DRAW + number);
        let is_refreshed = number % 2 == 1;
        // Every third seed of those families has the larger input.
        let first = if is_refreshed { REFRESH_SEEDS.start } else { 0 };
        let mut scenario = Scenario::draw(first + 3 * number + 2);
        let disk_over_link = *[3.0, 6.4, 20.0].choose(random).expect("there is a choice");
        let link = scenario.hosts[0].link_bytes_per_second;
        for host in &mut scenario.hosts {
            (host.disk_bytes_per_second, host.is_reading_timed) = (disk_over_link * link, true);
        }
        let mut milestones =
            vec![Milestone::Start, Milestone::SegmentAccepted, Milestone::HoldersAsked];
        milestones.extend(is_refreshed.then_some(Milestone::RefreshSubmitted(2)));
        for _ in 0..random.random_range(1..=3) {
            let kind = if random.random() { FaultKind::SlowDisk } else { FaultKind::RottingDisk };
            let host = random.random_range(0..scenario.initial_workers);
            let after = *milestones.choose(random).expect("there are milestones");
            let trigger =
                Trigger { after, delay: Duration::from_millis(random.random_range(0..3000)) };
            let lasts = Duration::from_millis(random.random_range(0..30_000));
            let lasts = (!kind.can_last() || random.random()).then_some(lasts);
            scenario.faults.push(InjectedFault { kind, host, other: host, trigger, lasts });
        }
        scenario
    }
}
