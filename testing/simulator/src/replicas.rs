//! The family of seeds whose attaches replicate, and whose cluster then grows, so that files move. Each is a
//! seed of another family, with faults that are aimed at the managed copies and at the moves.

use std::ops::Range;
use std::time::Duration;

use lazyjoin_model::{JobRequest, Work};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::client::{Client, Operation};
use crate::env::{Milestone, Trigger};
use crate::fault::{FaultKind, InjectedFault};
use crate::scenario::Scenario;
use crate::{DEPARTURE_SEEDS, RACK_SEEDS};

pub const REPLICA_SEEDS: Range<u64> = 70_000_000..75_000_000;

impl Scenario {
    pub fn draw_with_replicas(seed: u64) -> Scenario {
        let families = [0, DEPARTURE_SEEDS.start, DEPARTURE_SEEDS.start, RACK_SEEDS.start];
        let (number, random) = (seed - REPLICA_SEEDS.start, &mut StdRng::seed_from_u64(seed));
        // Only every third seed has so much input that its files are worth moving.
        let base =
            (families[number as usize % families.len()] + 3 * number).next_multiple_of(3) + 2;
        let mut scenario = Scenario::draw(base);
        scenario.faults.truncate(if random.random() { 0 } else { usize::MAX });
        scenario.replicate(random);
        let after_commit = |seconds| Trigger {
            after: Milestone::CommitProposed,
            delay: Duration::from_secs(seconds),
        };
        for _ in 0..random.random_range(1..=2) {
            let (kind, trigger) = (FaultKind::NewWorker, after_commit(random.random_range(0..10)));
            scenario.faults.push(InjectedFault {
                kind,
                host: 0,
                other: 0,
                trigger,
                lasts: Some(Duration::ZERO),
            });
        }
        // The run must not end before the leader finds the cluster idle.
        scenario.clients.push(Client::new(after_commit(15), [Operation::Status]));
        for _ in 0..random.random_range(0..=3) {
            scenario.aim_fault(random);
        }
        scenario
    }

    /// Most files lose their second copy. The first client's tables are attached again, at once and much later.
    fn replicate(&mut self, random: &mut StdRng) {
        let mut again = Vec::new();
        for (client, its) in self.clients.iter_mut().enumerate() {
            for request in its.requests_mut() {
                let Work::Attach { folder, options } = &mut request.work else { continue };
                options.replicates = true;
                if random.random_ratio(3, 4) {
                    options.min_copies = None;
                    for file in self.inputs.iter_mut().filter(|it| it.path.starts_with(&*folder)) {
                        file.holders.truncate(if random.random_ratio(4, 5) { 1 } else { 2 });
                    }
                }
                again.extend((client == 0).then(|| request.clone()));
            }
        }
        let run = |night: u32, request: &JobRequest| {
            let name = format!("{}-{night}", request.name);
            Operation::Run(JobRequest { name, replace: true, ..request.clone() }, Vec::new())
        };
        self.clients[0].operations.extend(again.iter().map(|it| run(2, it)));
        let delay = Duration::from_secs(random.random_range(5..60));
        let later = Trigger { after: Milestone::CommitProposed, delay };
        self.clients.push(Client::new(later, again.iter().map(|it| run(3, it))));
    }

    fn aim_fault(&mut self, random: &mut StdRng) {
        use FaultKind::*;
        let kinds = [
            Kill,
            LostForGood,
            PowerLoss,
            EmptyDisk,
            EmptyMachine,
            OldDisk,
            Pause,
            SessionReset,
            SegmentFlip,
            InputFlip,
            DiskFull,
            LeaderKilled,
            LeaderCutOff,
            PowerLossEverywhere,
        ];
        let kind = *kinds.choose(random).expect("there are kinds");
        let steps = [
            Milestone::ManagedCopyOrdered,
            Milestone::LinksAsked(0),
            Milestone::MoveOrdered,
            Milestone::MoveOrdered,
            Milestone::TrimProposed,
        ];
        let after = *steps.choose(random).expect("there are steps");
        let mut within = |seconds: &[f64]| {
            let most = seconds.choose(random).expect("there are times");
            Duration::from_secs_f64(most * random.random::<f64>())
        };
        let trigger = Trigger { after, delay: within(&[0.0, 0.2, 1.0, 4.0]) };
        let lasts = (kind != LostForGood).then(|| within(&[2.0, 20.0]));
        // By the time of a move, the first spare host has joined.
        let is_late = matches!(after, Milestone::MoveOrdered | Milestone::TrimProposed);
        let host = random.random_range(0..self.initial_workers + usize::from(is_late));
        self.faults.push(InjectedFault { kind, host, other: host, trigger, lasts });
    }
}
