//! The family of seeds in which ephemeral workers come and go beside those of an ordinary scenario.

use std::ops::Range;
use std::time::Duration;

use lazyjoin_model::Tenure;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::env::{Milestone, Trigger};
use crate::fault::{FaultKind, InjectedFault};
use crate::scenario::Scenario;

pub const TURNOVER_SEEDS: Range<u64> = 100_000_000..150_000_000;

impl Scenario {
    pub fn with_turnover(mut self, seed: u64) -> Scenario {
        use FaultKind::{FullCut, Kill, LostForGood, NewWorker, Pause};
        use Milestone::{CommitProposed, JoinSubmitted, SegmentAccepted, Start};
        let random = &mut StdRng::seed_from_u64(seed.rotate_left(8));
        // The oracle accepts more failures once stable workers have faults.
        self.faults.truncate(if random.random() { 0 } else { usize::MAX });
        self.hosts.truncate(self.initial_workers);
        for number in (self.initial_workers..).take(random.random_range(2..=16)) {
            let mut host = self.hosts.choose(random).expect("there are hosts").clone();
            (host.number, host.site.machine) = (number, format!("e{number}"));
            host.site.tenure = Tenure::Ephemeral;
            self.hosts.push(host);

            let comes =
                *[Start, Start, JoinSubmitted, SegmentAccepted].choose(random).expect("a choice");
            let goes =
                *[JoinSubmitted, SegmentAccepted, CommitProposed].choose(random).expect("a choice");
            // One that is away for long is forgotten, and returns to find its id taken.
            let fate =
                *[LostForGood, LostForGood, Kill, Pause, FullCut].choose(random).expect("a choice");
            let away =
                (fate != LostForGood).then(|| Duration::from_secs(random.random_range(1..20)));
            for (kind, after, lasts) in
                [(NewWorker, comes, Some(Duration::ZERO)), (fate, goes, away)]
            {
                let millis = if after == Start { 0 } else { random.random_range(0..6000) };
                let trigger = Trigger { after, delay: Duration::from_millis(millis) };
                self.faults.push(InjectedFault {
                    kind,
                    host: number,
                    other: number,
                    trigger,
                    lasts,
                });
            }
        }
        if random.random() { self.with_table() } else { self }
    }
}
