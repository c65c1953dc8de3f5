//! The family of seeds whose result is refreshed night after night. Each is a seed of another family,
//! whose join becomes the first refresh. Before a later one a table may gain a file, and during it workers fail.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use lazyjoin_model::{JobRequest, Work};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::client::Operation;
use crate::data::{self, Content, Skew};
use crate::env::{Milestone, Trigger};
use crate::fault::{FaultKind, InjectedFault};
use crate::scenario::{InputFile, Scenario};
use crate::{DEPARTURE_SEEDS, RACK_SEEDS};

pub const REFRESH_SEEDS: Range<u64> = 80_000_000..90_000_000;
/// Those of them in which no worker may hold the changed keys, so that refreshes go by maps and lists.
pub const MAP_SEEDS: Range<u64> = 85_000_000..90_000_000;
/// Those in which the files of the left table are written anew, some with a row less.
pub const REWRITE_SEEDS: Range<u64> = 84_000_000..85_000_000;
/// A table is so many times larger than the file that it gains.
const BYTES_PER_NEW_BYTE: u64 = 8;
const CHANGED_KEYS_MAX: u64 = 100;

impl Scenario {
    pub fn draw_with_refreshes(seed: u64) -> Scenario {
        let families = [0, DEPARTURE_SEEDS.start, 0, RACK_SEEDS.start];
        let (number, random) = (seed - REFRESH_SEEDS.start, &mut StdRng::seed_from_u64(seed));
        let mut scenario = Scenario::draw(families[number as usize % families.len()] + number);
        scenario.changed_keys_max = MAP_SEEDS.contains(&seed).then_some(CHANGED_KEYS_MAX);
        for request in scenario.clients.iter_mut().flat_map(|client| client.requests_mut()) {
            request.refresh = matches!(request.work, Work::Join(_));
        }
        // The first client makes the left table and the right one, and then joins them.
        let first = scenario.clients[0].operations.clone();
        let Operation::Run(refresh, _) = &first[2] else { unreachable!("it is the join") };
        for night in 2..=random.random_range(3..=5) {
            if REWRITE_SEEDS.contains(&seed) {
                let rewritten = scenario.rewrite(first[0].clone(), night, random);
                scenario.clients[0].operations.push_back(rewritten);
            } else if random.random() {
                let table = first[random.random_range(0..2)].clone();
                let grown = scenario.grow(table, night, random);
                scenario.clients[0].operations.push_back(grown);
            }
            let request = JobRequest { name: format!("night-{night}"), ..refresh.clone() };
            scenario.clients[0].operations.push_back(Operation::Run(request, Vec::new()));
            for _ in 0..random.random_range(0..=2) {
                scenario.add_fault(night, random);
            }
        }
        scenario
    }

    /// An operation that replaces the table which `first` made, by its files and one more.
    fn grow(&mut self, first: Operation, night: usize, random: &mut StdRng) -> Operation {
        let Operation::Run(mut request, mut files) = first else {
            unreachable!("it makes a table")
        };
        (request.name, request.replace) = (format!("input-{night}"), true);
        let mut new_file = |table_bytes: u64| {
            let stats = data::stats(table_bytes / BYTES_PER_NEW_BYTE, random.random());
            Rc::new(Content { stats, skew: Skew::default(), origin: None })
        };
        let Work::Attach { folder, .. } = &mut request.work else {
            files.push(new_file(files.iter().map(|it| it.stats.bytes).sum()));
            return Operation::Run(request, files);
        };
        let old = self.inputs.iter().filter(|it| it.path.starts_with(&*folder));
        let mut inputs = Vec::from_iter(old.cloned());
        let content = new_file(inputs.iter().map(|it| it.content.stats.bytes).sum());
        inputs.push(InputFile { content, ..inputs[0].clone() });
        *folder = format!("{}/", request.name);
        for (number, file) in inputs.into_iter().enumerate() {
            self.inputs.push(InputFile { path: format!("{folder}{number}"), ..file });
        }
        Operation::Run(request, files)
    }

    /// An operation that replaces the table which `first` made, by other files with nearly the same rows.
    fn rewrite(&mut self, first: Operation, night: usize, random: &mut StdRng) -> Operation {
        let Operation::Run(mut request, files) = first else { unreachable!("it makes a table") };
        (request.name, request.replace) = (format!("input-{night}"), true);
        let mut rewritten = |old: &Content| {
            let rows = old.stats.rows.saturating_sub(random.random_range(0..2));
            let stats = data::stats(rows * data::BYTES_PER_ROW, random.random());
            Rc::new(Content { stats, skew: old.skew, origin: None })
        };
        if let Work::Attach { folder, .. } = &mut request.work {
            let old = self.inputs.iter().filter(|it| it.path.starts_with(&*folder));
            let old = Vec::from_iter(old.cloned());
            *folder = format!("{}/", request.name);
            for (number, file) in old.into_iter().enumerate() {
                let (path, content) = (format!("{folder}{number}"), rewritten(&file.content));
                self.inputs.push(InputFile { path, content, ..file });
            }
        }
        Operation::Run(request, files.iter().map(|it| rewritten(it)).collect())
    }

    pub(crate) fn add_fault(&mut self, night: usize, random: &mut StdRng) {
        use FaultKind::*;
        let kinds =
            [Kill, LostForGood, PowerLoss, EmptyDisk, OldDisk, Pause, SegmentFlip, LeaderKilled];
        let kind = *kinds.choose(random).expect("there are kinds");
        let after = match random.random_ratio(1, 3) {
            true => Milestone::LinksAsked(night),
            false => Milestone::RefreshSubmitted(night),
        };
        let mut within = |seconds: &[f64]| {
            let most = seconds.choose(random).expect("there are times");
            Duration::from_secs_f64(most * random.random::<f64>())
        };
        let trigger = Trigger { after, delay: within(&[0.0, 0.0, 0.2, 4.0]) };
        let lasts = (kind != LostForGood).then(|| within(&[2.0, 20.0]));
        let host = random.random_range(0..self.initial_workers);
        self.faults.push(InjectedFault { kind, host, other: host, trigger, lasts });
    }
}
