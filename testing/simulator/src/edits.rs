//! The family of seeds whose result is appended to night after night, by one client or by two at once. Each is
//! a seed of another family, and workers fail during the appends as they do during refreshes.

use std::ops::Range;
use std::time::Duration;

use lazyjoin_model::{JobRequest, Work, WriteMode};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::client::{Client, Operation};
use crate::data::KEY;
use crate::env::{Milestone, Trigger};
use crate::scenario::Scenario;
use crate::{DEPARTURE_SEEDS, RACK_SEEDS};

pub const EDIT_SEEDS: Range<u64> = 50_000_000..55_000_000;

impl Scenario {
    pub fn draw_with_edits(seed: u64) -> Scenario {
        let families = [0, DEPARTURE_SEEDS.start, 0, RACK_SEEDS.start];
        let (number, random) = (seed - EDIT_SEEDS.start, &mut StdRng::seed_from_u64(seed));
        let mut scenario = Scenario::draw(families[number as usize % families.len()] + number);
        let Operation::Run(join, _) = scenario.clients[0].operations[2].clone() else {
            unreachable!("the first client makes two tables, and then joins them")
        };
        for night in 1..=random.random_range(2..=4) {
            let own = edit(format!("night-{night}"), &join, random);
            scenario.clients[0].operations.push_back(own);
            if random.random_ratio(1, 3) {
                let (after, delay) = (Milestone::RefreshSubmitted(night), Duration::ZERO);
                let rival = edit(format!("rival-{night}"), &join, random);
                scenario.clients.push(Client::new(Trigger { after, delay }, [rival]));
            }
            for _ in 0..random.random_range(0..=2) {
                scenario.add_fault(night, random);
            }
        }
        scenario
    }
}

fn edit(name: String, join: &JobRequest, random: &mut StdRng) -> Operation {
    let mut request = JobRequest { name, replace: false, ..join.clone() };
    request.write.mode = Some(WriteMode::Append);
    // The table spells its column in another way, so the result's files must be recut.
    if let (Work::Join(join), true) = (&mut request.work, random.random()) {
        join.spec.select = vec![format!("{KEY} AS {}", KEY.to_uppercase())];
    }
    Operation::Run(request, Vec::new())
}
