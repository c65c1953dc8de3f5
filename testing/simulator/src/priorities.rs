//! The family of seeds in which several joins run at once, with priorities and deadlines.

use std::ops::Range;
use std::time::Duration;

use lazyjoin_model::{JobRequest, Priority, Timestamp, Work};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::client::{Client, Operation};
use crate::env::{Milestone, Trigger};
use crate::scenario::Scenario;

pub const PRIORITY_SEEDS: Range<u64> = 150_000_000..200_000_000;

impl Scenario {
    pub fn with_priorities(mut self, seed: u64) -> Scenario {
        let random = &mut StdRng::seed_from_u64(seed.rotate_left(16));
        let first = self.clients[0].requests_mut().find(|it| matches!(it.work, Work::Join(_)));
        let first = first.expect("the first client joins").clone();
        for number in 0..random.random_range(1..6) {
            let name = format!("rival-{number}");
            let rival = JobRequest { name: name.clone(), into: name, ..first.clone() };
            let delay = Duration::from_millis(random.random_range(0..3000));
            let trigger = Trigger { after: Milestone::JoinSubmitted, delay };
            self.clients.push(Client::new(trigger, [Operation::Run(rival, Vec::new())]));
        }
        for request in self.clients.iter_mut().flat_map(Client::requests_mut) {
            let deadline = Timestamp::default() + Duration::from_secs(random.random_range(1..100));
            request.priority = *Priority::ALL.choose(random).expect("there are three");
            request.deadline = random.random_bool(0.3).then_some(deadline);
        }
        self
    }
}
