//! The family of seeds whose result is appended to or rewritten night after night, by one client or by two at once. Each is
//! a seed of another family, and workers fail during those edits as they do during refreshes.

use std::ops::Range;
use std::time::Duration;

use lazyjoin_model::{
    FileStats, JobRequest, JoinRequest, JoinSpec, JoinType, Named, QueryStage, Rewrite, Sides,
    Work, WriteMode,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::client::{Client, Operation};
use crate::data::{Content, KEY};
use crate::env::{Milestone, Trigger};
use crate::scenario::Scenario;
use crate::{DEPARTURE_SEEDS, RACK_SEEDS};

pub const EDIT_SEEDS: Range<u64> = 50_000_000..55_000_000;
/// From here on, most edits are rewrites.
pub const STATEMENT_SEEDS_FROM: u64 = 52_000_000;

impl Scenario {
    pub fn draw_with_edits(seed: u64) -> Scenario {
        let families = [0, DEPARTURE_SEEDS.start, 0, RACK_SEEDS.start];
        let (number, random) = (seed - EDIT_SEEDS.start, &mut StdRng::seed_from_u64(seed));
        let mut scenario = Scenario::draw(families[number as usize % families.len()] + number);
        let Operation::Run(join, _) = scenario.clients[0].operations[2].clone() else {
            unreachable!("the first client makes two tables, and then joins them")
        };
        let edit = |name, random: &mut StdRng| match seed >= STATEMENT_SEEDS_FROM
            && random.random_ratio(2, 3)
        {
            true => rewrite(name, &join, random),
            false => append(name, &join, random),
        };
        for night in 1..=random.random_range(2..=4) {
            let own = edit(format!("night-{night}"), random);
            scenario.clients[0].operations.push_back(own);
            if random.random_ratio(1, 3) {
                let (after, delay) = (Milestone::RefreshSubmitted(night), Duration::ZERO);
                let rival = edit(format!("rival-{night}"), random);
                scenario.clients.push(Client::new(Trigger { after, delay }, [rival]));
            }
            for _ in 0..random.random_range(0..=2) {
                scenario.add_fault(night, random);
            }
        }
        scenario
    }
}

fn append(name: String, join: &JobRequest, random: &mut StdRng) -> Operation {
    let mut request = JobRequest { name, replace: false, ..join.clone() };
    request.write.mode = Some(WriteMode::Append);
    // The table spells its column in another way, so the result's files must be recut.
    if let (Work::Join(join), true) = (&mut request.work, random.random()) {
        join.spec.select = vec![format!("{KEY} AS {}", KEY.to_uppercase())];
    }
    Operation::Run(request, Vec::new())
}

/// Its changes come from its target or from the small table. There are no rows, so they only need the right columns.
pub fn rewrite(name: String, join: &JobRequest, random: &mut StdRng) -> Operation {
    let Work::Join(first) = &join.work else { unreachable!("it is a join") };
    let named =
        |name: &str, expression: &str| Named { name: name.into(), expression: expression.into() };
    let mut left =
        Vec::from([Rewrite::ROW, Rewrite::FILE, &Rewrite::value(0)].map(|it| named(it, KEY)));
    left.push(named(Rewrite::STAYS, &format!("{KEY} > 0")));
    let mut spec = JoinSpec::new(Vec::new(), JoinType::Left);
    (spec.steps.columns, spec.steps.has_one_table) =
        (Some(Sides { left, right: Vec::new() }), true);
    let source = if random.random_ratio(1, 3) { Rewrite::TARGET } else { &first.tables.right };
    let tables = Sides::from_fn(|_| source.to_owned());
    let changes = QueryStage { name: Rewrite::CHANGES.into(), tables, lookups: Vec::new(), spec };
    let [marks, last] = Rewrite::stages(&[named(KEY, KEY)], random.random(), |it| {
        format!("(CASE WHEN {} = 1 THEN {} ELSE {} END)", it[0], it[2], it[1])
    });
    let mut own = JoinRequest { target: Some(join.into.clone()), ..first.of_stage(&last) };
    own.query.earlier = vec![changes, marks];
    let mut request = JobRequest { name, replace: false, work: Work::Join(own), ..join.clone() };
    request.write.mode = Some(WriteMode::Rewrite);
    Operation::Run(request, Vec::new())
}

/// The files of a target that have marks in this list, each with their number: a few, most, or all of its rows.
pub fn marks_in(list: &Content, target: &[FileStats]) -> Vec<(u32, u64)> {
    let Some(origin) = list.origin.as_ref().filter(|_| list.stats.rows > 0) else {
        return Vec::new();
    };
    let marked = |(at, file): (u32, &FileStats)| {
        let shares = [0, 0, 0, 1, 1, 1, 30, 40];
        let rows = (file.rows * shares[(file.checksum.0 ^ origin.job.0) as usize % shares.len()])
            .div_ceil(40);
        (rows > 0 && origin.partitions.contains(at % origin.partitions_total)).then_some((at, rows))
    };
    (0..).zip(target).filter_map(marked).collect()
}
