//! The family of seeds whose joins come after earlier stages. Each is a seed of another family, whose
//! tables first pass through stages with one table.

use std::ops::Range;
use std::time::Duration;

use lazyjoin_model::{JoinRequest, JoinSpec, JoinType, Named, QueryStage, Side, Sides, Work};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::data::KEY;
use crate::env::{Milestone, Trigger};
use crate::fault::{FaultKind, InjectedFault};
use crate::scenario::Scenario;
use crate::{DEPARTURE_SEEDS, ONE_COPY_SEEDS, PRIORITY_SEEDS, RACK_SEEDS, TURNOVER_SEEDS};

pub const QUERY_SEEDS: Range<u64> = 90_000_000..100_000_000;

impl Scenario {
    pub fn draw_with_stages(seed: u64) -> Scenario {
        let families = [
            0..1,
            DEPARTURE_SEEDS,
            ONE_COPY_SEEDS,
            PRIORITY_SEEDS,
            RACK_SEEDS,
            TURNOVER_SEEDS,
            0..1,
        ];
        let number = seed - QUERY_SEEDS.start;
        let mut scenario =
            Scenario::draw(families[number as usize % families.len()].start + number);
        for request in scenario.clients.iter_mut().flat_map(|client| client.requests_mut()) {
            // Modelled workers read no objects. Requests of one name must stay equal.
            if let (None, Work::Join(join)) = (request.destination(), &mut request.work) {
                add_stages(join, &mut StdRng::seed_from_u64(seed));
            }
        }
        if number.is_multiple_of(8) {
            scenario.wipe_most_disks(&mut StdRng::seed_from_u64(!seed));
        }
        scenario
    }

    /// Other faults seldom take both copies of a stage's file.
    fn wipe_most_disks(&mut self, random: &mut StdRng) {
        let delay = Duration::from_millis(random.random_range(0..8000));
        let (trigger, lasts) =
            (Trigger { after: Milestone::SegmentAccepted, delay }, Some(Duration::from_secs(1)));
        let wipe =
            |host| InjectedFault { kind: FaultKind::EmptyDisk, host, other: 0, trigger, lasts };
        self.faults.extend((1..self.initial_workers).map(wipe));
    }
}

/// Gives each side a chain of names, of which some are unions.
fn add_stages(join: &mut JoinRequest, random: &mut StdRng) {
    join.spec.steps.keeps_keys_whole = random.random_bool(0.3);
    for (side, least) in [(Side::Left, 1), (Side::Right, 0)] {
        for link in 0..random.random_range(least..=2) {
            let name = format!("#{side}{link}");
            let table = std::mem::replace(&mut join.tables[side], name.clone());
            for _ in
                0..if side == Side::Right && link == 0 { random.random_range(1..=2) } else { 1 }
            {
                let on = if random.random() { join.spec.on.clone() } else { Vec::new() };
                let mut spec = JoinSpec::new(on, JoinType::Left);
                let left = vec![Named { name: KEY.into(), expression: KEY.into() }];
                spec.steps.columns = Some(Sides { left, right: Vec::new() });
                (spec.steps.has_one_table, spec.steps.keeps_keys_whole) =
                    (true, !spec.on.is_empty());
                let (tables, lookups) = (Sides::from_fn(|_| table.clone()), Vec::new());
                join.query.earlier.push(QueryStage { name: name.clone(), tables, lookups, spec });
            }
        }
    }
}
