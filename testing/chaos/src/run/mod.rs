//! A whole chaos run, which starts short-lived clusters, several at a time, until enough joins have
//! been submitted.
//!
//! Clusters come in *series*, each with its own kind of cluster and faults (`scale.rs`). A cluster
//! goes through some *rounds* (`round.rs`). In each round, clients run their scripts (`clients.rs`)
//! while a schedule of faults is injected (`schedule.rs`, `inject.rs`).
//!
//! The seed and a cluster's number fix its data, scripts and schedules. The timing is up to the
//! machine.

pub mod attacker;
mod clients;
mod departures;
pub mod disk;
mod harness;
mod inject;
mod input;
mod log_watcher;
mod members;
mod observe;
mod predicates;
mod recover;
mod rollbacks;
mod round;
mod scale;
mod schedule;
mod self_checking;
mod stream;
mod test_data;
mod unmount;

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use self::harness::Harness;
use self::scale::{
    FIRST_DEPARTING, FIRST_LARGE, FIRST_MANY_WORKERS, FIRST_MEMBERSHIP_CHANGE, FIRST_RACKED,
    FIRST_WITH_PREDICATES, Scale,
};
use self::schedule::FaultKind;
use self::test_data::{TestData, hash};
use crate::check::{self, Totals};
use crate::common::{CommonOptions, at_once};

const JOINS: usize = 500;
const LARGE_JOINS: usize = 400;
const PREDICATE_JOINS: usize = 100;
const DEPARTURE_JOINS: usize = 100;
const MEMBERSHIP_JOINS: usize = 100;
const RACK_JOINS: usize = 100;
const MANY_WORKERS_JOINS: usize = 36;
/// With large tables, a fault aimed at the receiver of a hot key comes after every so many others.
const ROUNDS_PER_AIMED_FAULT: usize = 6;

#[derive(clap::Args)]
pub struct Options {
    /// Start new clusters with small tables until this many joins have been submitted [default: 500]
    #[arg(long)]
    joins: Option<usize>,
    /// The same for clusters with large tables, whose numbers start at 1000 [default: 400, or 0 with --joins]
    #[arg(long)]
    large_joins: Option<usize>,
    /// The same for clusters whose joins have predicates and selections, whose numbers start at 1000000.
    /// With large joins, as many again are large [default: 100, or 0 with --joins]
    #[arg(long)]
    predicate_joins: Option<usize>,
    /// The same for clusters whose nodes drain and retire, from 5000 [default: 100, or 0 with --joins]
    #[arg(long)]
    departure_joins: Option<usize>,
    /// The same for clusters whose coordinators are replaced, from 10000 [default: 100, or 0 with --joins]
    #[arg(long)]
    membership_joins: Option<usize>,
    /// The same for clusters that lose whole racks, from 7500 [default: 100, or 0 with --joins]
    #[arg(long)]
    rack_joins: Option<usize>,
    /// The same for clusters of 40 workers, which make temporary replicas, from 20000 [default: 36,
    /// or 0 with --joins]
    #[arg(long)]
    many_workers_joins: Option<usize>,
    /// How many clusters run at a time
    #[arg(long, default_value_t = 8)]
    parallel: usize,
    /// How many rounds of faults each cluster goes through
    #[arg(long, default_value_t = 6)]
    rounds: usize,
    /// Run only the cluster with this number
    #[arg(long)]
    cluster: Option<usize>,
    #[command(flatten)]
    common: CommonOptions,
}

struct Run<'a> {
    options: &'a Options,
    engine: PathBuf,
    test_data: TestData,
    totals: Mutex<Totals>,
}

/// The clusters of one kind, numbered from `first`.
struct Series {
    first: usize,
    joins: usize,
    /// Each round takes the next of these as its first fault, so that every kind is used before any
    /// is repeated.
    rotation: Vec<FaultKind>,
    begun: Mutex<Begun>,
}

struct Begun {
    next_cluster: usize,
    /// The joins submitted so far. A running cluster counts with the fewest that it can submit.
    joins: usize,
}

/// For each series, the kinds of fault with which its rounds begin.
struct Rotations {
    small: Vec<FaultKind>,
    large: Vec<FaultKind>,
    departing: Vec<FaultKind>,
    membership_change: Vec<FaultKind>,
    racked: Vec<FaultKind>,
    many_workers: Vec<FaultKind>,
}

pub fn run(options: &Options) -> Result<Totals> {
    let (common, engine) = (&options.common, options.common.engine()?);
    println!("seed {}", common.seed);
    let Rotations { small, large, departing, membership_change, racked, many_workers } =
        Rotations::shuffled(common)?;
    // With `--joins`, the other series run only if they are asked for.
    let or_default =
        |asked: Option<usize>, default| asked.unwrap_or(options.joins.map_or(default, |_| 0));
    let large_joins = or_default(options.large_joins, LARGE_JOINS);
    let predicate_joins = or_default(options.predicate_joins, PREDICATE_JOINS);
    let departure_joins = or_default(options.departure_joins, DEPARTURE_JOINS);
    let membership_joins = or_default(options.membership_joins, MEMBERSHIP_JOINS);
    let rack_joins = or_default(options.rack_joins, RACK_JOINS);
    let many_workers_joins = or_default(options.many_workers_joins, MANY_WORKERS_JOINS);
    let with_large = options.cluster.map_or(large_joins > 0, |it| Scale::of(it).has_large_tables());
    let with_many_workers =
        options.cluster.map_or(many_workers_joins > 0, |it| Scale::of(it) == Scale::ManyWorkers);
    let listed = if with_large { &large } else { &small };
    let listed = listed.iter().chain(departing.iter().filter(|_| departure_joins > 0));
    let listed = listed.chain(membership_change.iter().filter(|_| membership_joins > 0));
    let listed = listed.chain(racked.iter().filter(|_| rack_joins > 0));
    let listed = listed.chain(many_workers.iter().filter(|_| with_many_workers));
    let totals = Mutex::new(Totals::of_kinds(listed.copied().map(schedule::name)));
    let is_needed =
        |scale| if scale == Scale::ManyWorkers { with_many_workers } else { with_large };
    let test_data = TestData::new(&common.work_dir, common.seed, is_needed)?;
    let run = Run { options, engine, test_data, totals };
    let series = [
        Series::new(FIRST_LARGE, large_joins, large.clone()),
        Series::new(0, options.joins.unwrap_or(JOINS), small.clone()),
        Series::new(FIRST_WITH_PREDICATES + FIRST_LARGE, predicate_joins.min(large_joins), large),
        Series::new(FIRST_WITH_PREDICATES, predicate_joins, small),
        Series::new(FIRST_DEPARTING, departure_joins, departing),
        Series::new(FIRST_MEMBERSHIP_CHANGE, membership_joins, membership_change),
        Series::new(FIRST_RACKED, rack_joins, racked),
        Series::new(FIRST_MANY_WORKERS, many_workers_joins, many_workers),
    ];
    match options.cluster {
        Some(number) => {
            let own = series.iter().filter(|it| it.first <= number).max_by_key(|it| it.first);
            run.cluster(number, &own.expect("one series starts at 0").rotation)?;
        }
        None => at_once(0..options.parallel, |lane| {
            // Large clusters need much more CPU, so only some lanes begin with them.
            let order = if lane % 2 == 0 { [1, 4, 0, 3, 2] } else { [0, 1, 2, 3, 4] };
            order
                .into_iter()
                .chain(5..series.len())
                .try_for_each(|index| run.series(&series[index]))
        })?,
    }
    Ok(run.totals.into_inner().expect("no panic"))
}

impl Rotations {
    fn shuffled(CommonOptions { seed, fault, .. }: &CommonOptions) -> Result<Self> {
        let wanted = |kind: &FaultKind| schedule::name(*kind).contains(fault);
        let mut small: Vec<FaultKind> = schedule::kinds().into_iter().filter(wanted).collect();
        small.shuffle(&mut StdRng::seed_from_u64(*seed));
        small.extend(schedule::ROLLBACKS.into_iter().filter(wanted));
        let aimed: Vec<FaultKind> = schedule::AIMED.into_iter().filter(wanted).collect();
        let mut large = aimed.clone();
        for (index, kinds) in small.chunks(ROUNDS_PER_AIMED_FAULT).enumerate() {
            large.extend(kinds.iter().chain(aimed.iter().cycle().nth(index)));
        }
        let departing: Vec<FaultKind> = schedule::DEPARTURES.into_iter().filter(wanted).collect();
        let [membership_change, racked, many_workers] = [
            schedule::membership_changes(),
            schedule::on_racks(),
            schedule::on_temporary_replicas(),
        ]
        .map(|kinds| Vec::from_iter(kinds.into_iter().filter(wanted)));
        ensure!(
            [&large, &departing, &membership_change, &racked, &many_workers]
                .iter()
                .any(|rotation| !rotation.is_empty()),
            "no kind of fault is named like `{fault}`"
        );
        Ok(Self { small, large, departing, membership_change, racked, many_workers })
    }
}

impl Series {
    fn new(first: usize, joins: usize, rotation: Vec<FaultKind>) -> Self {
        Self {
            first,
            joins: if rotation.is_empty() { 0 } else { joins },
            rotation,
            begun: Mutex::new(Begun { next_cluster: first, joins: 0 }),
        }
    }
}

impl Run<'_> {
    /// Runs clusters of this series, one after another, until it has enough joins. Several threads
    /// do this at once.
    fn series(&self, series: &Series) -> Result<()> {
        let fewest = self.options.rounds * Scale::of(series.first).clients();
        let begun = || series.begun.lock().expect("no panic");
        let next = || {
            let Begun { next_cluster: number, joins } = &mut *begun();
            (*joins < series.joins).then(|| {
                (*number, *joins) = (*number + 1, *joins + fewest);
                *number - 1
            })
        };
        while let Some(number) = next() {
            let joins = self.cluster(number, &series.rotation)?;
            let mut begun = begun();
            begun.joins = begun.joins + joins - fewest;
        }
        Ok(())
    }

    /// Runs one cluster from start to end and checks its history. Returns how many joins it
    /// submitted.
    fn cluster(&self, number: usize, rotation: &[FaultKind]) -> Result<usize> {
        ensure!(!rotation.is_empty(), "that kind of fault needs a cluster with large tables");
        let Options { common, rounds, .. } = self.options;
        let seed = common.seed;
        let out = common.out.join(format!("{seed}-{number}"));
        let _ = fs::remove_dir_all(&out);
        fs::create_dir_all(&out)?;
        let harness =
            Harness::start(number, &self.engine, &self.test_data, &common.work_dir, &out)?;

        let mut printed = BTreeSet::new();
        let mut print_new_violations = || {
            for violation in check::check(&harness.history()).iter().map(ToString::to_string) {
                if printed.insert(violation.clone()) {
                    println!("cluster {number}: {violation}");
                }
            }
        };
        let mut run_rounds = || {
            round::set_up(&harness, hash((seed, number)))?;
            // Clusters whose coordinators were replaced skip the loss of all coordinators. One with
            // an empty disk has only `--peers` to go on, and a replacement leaves that out of date.
            let from_backups = (!harness.changes_membership).then_some(number % 4 >= 2);
            if from_backups == Some(true) {
                harness
                    .cluster
                    .coordinators()
                    .try_for_each(|node| inject::back_up(&harness, node))?;
            }
            let mut kept = None;
            for round in number * rounds..(number + 1) * rounds {
                let mut random = StdRng::seed_from_u64(hash((seed, round)));
                round::run(&harness, rotation[round % rotation.len()], &mut kept, &mut random)?;
                print_new_violations();
            }
            round::query_all_jobs_again(&harness)?;
            from_backups.map_or(Ok(()), |from_backups| {
                recover::lose_coordinators(&harness, from_backups)
            })?;
            round::tear_down(&harness)
        };
        let outcome = run_rounds();
        round::examine_nodes(&harness);
        print_new_violations();

        let history = harness.history();
        drop(harness);
        fs::write(out.join("timeline.txt"), check::timeline(&history))?;
        let mut totals = self.totals.lock().expect("no panic");
        let joins_before = totals.joins;
        let violations = totals.add(&history).len();
        println!(
            "cluster {number} ended with {violations} violations; {} joins so far; see {}",
            totals.joins,
            out.display()
        );
        match outcome {
            Err(error) if !error.is::<round::Stuck>() => return Err(error),
            Ok(()) if violations == 0 => fs::remove_dir_all(out.join("logs"))?,
            _ => {
                ensure!(totals.joins > joins_before, "cluster {number} never got as far as a join")
            }
        }
        Ok(totals.joins - joins_before)
    }
}
