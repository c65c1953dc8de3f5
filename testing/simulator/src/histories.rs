//! The family of seeds in which several clients race to append to one table, insert into it, change it by its own
//! rows, replace it and drop it, and then repeat their jobs. [The oracle](crate::oracle) wants one serial order of all that,
//! which a recovery at any moment must continue.

use std::ops::Range;
use std::time::Duration;

use lazyjoin_model::{JobRequest, Work, WriteMode};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::client::{Client, Operation};
use crate::edits::rewrite;
use crate::env::{Milestone, Trigger};
use crate::scenario::Scenario;

pub const HISTORY_SEEDS: Range<u64> = 56_000_000..57_000_000;

impl Scenario {
    pub fn draw_with_histories(seed: u64) -> Scenario {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut scenario = Scenario::draw(seed - HISTORY_SEEDS.start);
        let Operation::Run(join, _) = scenario.clients[0].operations[2].clone() else {
            unreachable!("the first client makes two tables, and then joins them")
        };
        let append = |name: String| {
            let mut request = JobRequest { name, replace: false, ..join.clone() };
            request.write.mode = Some(WriteMode::Append);
            request
        };
        let run = |request| Operation::Run(request, Vec::new());
        let nights = random.random_range(3..=4);
        for night in 1..=nights {
            let own = run(append(format!("night-{night}")));
            scenario.clients[0].operations.push_back(own.clone());
            let name = format!("rival-{night}");
            let replacement = JobRequest { name: name.clone(), replace: true, ..join.clone() };
            let rival = match random.random_range(0..8) {
                0 | 1 => Operation::Drop(join.into.clone()),
                2 => run(replacement),
                3 => run(reading_its_table(replacement)),
                4 => run(reading_its_table(append(name))),
                5 => rewrite(name, &join, random),
                _ => Operation::Insert(append(name)),
            };
            let pause = Duration::from_millis(random.random_range(0..8000));
            let drop =
                random.random_ratio(1, 4).then(|| Operation::SlowDrop(join.into.clone(), pause));
            for operations in [vec![rival, own], Vec::from_iter(drop)] {
                let after = match random.random() {
                    true => Milestone::RefreshSubmitted(night),
                    false => Milestone::LinksAsked(night),
                };
                let delay = Duration::from_millis(random.random_range(0..400));
                scenario.clients.push(Client::new(Trigger { after, delay }, operations));
            }
            if random.random() {
                scenario.add_fault(night, random);
            }
        }
        scenario.clients[0].operations.push_back(run(append("night-1".into())));
        Scenario { tries_recoveries: true, ..scenario }
    }
}

fn reading_its_table(mut request: JobRequest) -> JobRequest {
    if let Work::Join(join) = &mut request.work {
        join.tables.left.clone_from(&request.into);
    }
    request
}
