//! A whole run: short-lived clusters, several at a time, until enough joins have been submitted.
//!
//! The seed and a cluster's number fix its data, scripts and storms. The timing is the machine's.

mod clients;
mod depart;
mod disk;
mod input;
mod lookout;
mod narrowing;
mod observe;
mod round;
mod scale;
mod seats;
mod stage;
mod stock;
mod storm;
pub mod stranger;
mod stream;
mod strike;

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use self::scale::{
    FIRST_CROWD, FIRST_DEPARTING, FIRST_LARGE, FIRST_NARROW, FIRST_RESEATING, Scale,
};
use self::stage::Stage;
use self::stock::{Stock, hash};
use self::storm::Kind;
use crate::check::{self, Tally};
use crate::rig::{Rig, at_once};

const JOINS: usize = 500;
const LARGE_JOINS: usize = 400;
const NARROW_JOINS: usize = 100;
const DEPARTURE_JOINS: usize = 100;
const RESEAT_JOINS: usize = 100;
const CROWD_JOINS: usize = 36;
const STORMS_PER_AIMED: usize = 6;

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
    narrow_joins: Option<usize>,
    /// The same for clusters whose nodes drain and retire, from 5000 [default: 100, or 0 with --joins]
    #[arg(long)]
    departure_joins: Option<usize>,
    /// The same for clusters whose coordinators are replaced, from 10000 [default: 100, or 0 with --joins]
    #[arg(long)]
    reseat_joins: Option<usize>,
    /// The same for crowds of 40 workers, which lend files, from 20000 [default: 36, or 0 with --joins]
    #[arg(long)]
    crowd_joins: Option<usize>,
    /// How many clusters run at a time
    #[arg(long, default_value_t = 8)]
    parallel: usize,
    /// How many storms each cluster meets
    #[arg(long, default_value_t = 6)]
    rounds: usize,
    /// Run only the cluster with this number
    #[arg(long)]
    cluster: Option<usize>,
    #[command(flatten)]
    rig: Rig,
}

struct Run<'a> {
    options: &'a Options,
    engine: PathBuf,
    stock: Stock,
    tally: Mutex<Tally>,
}

/// The clusters of one kind, numbered from `first`.
struct Series {
    first: usize,
    joins: usize,
    /// Dealt to the rounds in turn, so that every kind leads a storm before any leads a second.
    deck: Vec<Kind>,
    /// The next cluster's number, and the joins so far. A running cluster counts at the fewest that it can submit.
    begun: Mutex<(usize, usize)>,
}

/// The kinds of fault that lead the storms of each kind of cluster.
struct Decks {
    small: Vec<Kind>,
    large: Vec<Kind>,
    departing: Vec<Kind>,
    reseating: Vec<Kind>,
    crowd: Vec<Kind>,
}

pub fn run(options: &Options) -> Result<Tally> {
    let (rig, engine) = (&options.rig, options.rig.engine()?);
    println!("seed {}", rig.seed);
    let Decks { small, large, departing, reseating, crowd } = Decks::shuffled(rig)?;
    let large_joins = options.large_joins.unwrap_or(options.joins.map_or(LARGE_JOINS, |_| 0));
    let narrow_joins = options.narrow_joins.unwrap_or(options.joins.map_or(NARROW_JOINS, |_| 0));
    let departure_joins =
        options.departure_joins.unwrap_or(options.joins.map_or(DEPARTURE_JOINS, |_| 0));
    let reseat_joins = options.reseat_joins.unwrap_or(options.joins.map_or(RESEAT_JOINS, |_| 0));
    let crowd_joins = options.crowd_joins.unwrap_or(options.joins.map_or(CROWD_JOINS, |_| 0));
    let with_large = options.cluster.map_or(large_joins > 0, |it| Scale::of(it).has_large_tables());
    let with_crowd = options.cluster.map_or(crowd_joins > 0, |it| Scale::of(it) == Scale::Crowd);
    let listed = if with_large { &large } else { &small };
    let listed = listed.iter().chain(departing.iter().filter(|_| departure_joins > 0));
    let listed = listed.chain(reseating.iter().filter(|_| reseat_joins > 0));
    let listed = listed.chain(crowd.iter().filter(|_| with_crowd));
    let tally = Mutex::new(Tally::of_kinds(listed.copied().map(storm::name)));
    let is_needed = |scale| if scale == Scale::Crowd { with_crowd } else { with_large };
    let stock = Stock::new(&rig.work_dir, rig.seed, is_needed)?;
    let run = Run { options, engine, stock, tally };
    let series = [
        Series::new(FIRST_LARGE, large_joins, large.clone()),
        Series::new(0, options.joins.unwrap_or(JOINS), small.clone()),
        Series::new(FIRST_NARROW + FIRST_LARGE, narrow_joins.min(large_joins), large),
        Series::new(FIRST_NARROW, narrow_joins, small),
        Series::new(FIRST_DEPARTING, departure_joins, departing),
        Series::new(FIRST_RESEATING, reseat_joins, reseating),
        Series::new(FIRST_CROWD, crowd_joins, crowd),
    ];
    match options.cluster {
        Some(number) => {
            let own = series.iter().filter(|it| it.first <= number).max_by_key(|it| it.first);
            run.cluster(number, &own.expect("one series starts at 0").deck)?;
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
    Ok(run.tally.into_inner().expect("no panic"))
}

impl Decks {
    fn shuffled(Rig { seed, fault, .. }: &Rig) -> Result<Self> {
        let wanted = |kind: &Kind| storm::name(*kind).contains(fault);
        let mut small: Vec<Kind> = storm::kinds().into_iter().filter(wanted).collect();
        small.shuffle(&mut StdRng::seed_from_u64(*seed));
        let aimed: Vec<Kind> = storm::AIMED.into_iter().filter(wanted).collect();
        let mut large = aimed.clone();
        for (index, kinds) in small.chunks(STORMS_PER_AIMED).enumerate() {
            large.extend(kinds.iter().chain(aimed.iter().cycle().nth(index)));
        }
        let departing: Vec<Kind> = storm::DEPARTURES.into_iter().filter(wanted).collect();
        let [reseating, crowd] = [storm::reseatings(), storm::on_loans()]
            .map(|kinds| Vec::from_iter(kinds.into_iter().filter(wanted)));
        ensure!(
            [&large, &departing, &reseating, &crowd].iter().any(|deck| !deck.is_empty()),
            "no kind of fault is named like `{fault}`"
        );
        Ok(Self { small, large, departing, reseating, crowd })
    }
}

impl Series {
    fn new(first: usize, joins: usize, deck: Vec<Kind>) -> Self {
        Self {
            first,
            joins: if deck.is_empty() { 0 } else { joins },
            deck,
            begun: Mutex::new((first, 0)),
        }
    }
}

impl Run<'_> {
    fn series(&self, series: &Series) -> Result<()> {
        let fewest = self.options.rounds * Scale::of(series.first).clients();
        let begun = || series.begun.lock().expect("no panic");
        let next = || {
            let (number, joins) = &mut *begun();
            (*joins < series.joins).then(|| {
                (*number, *joins) = (*number + 1, *joins + fewest);
                *number - 1
            })
        };
        while let Some(number) = next() {
            let joins = self.cluster(number, &series.deck)?;
            let mut begun = begun();
            begun.1 = begun.1 + joins - fewest;
        }
        Ok(())
    }

    /// Returns how many joins it submitted.
    fn cluster(&self, number: usize, deck: &[Kind]) -> Result<usize> {
        ensure!(!deck.is_empty(), "that kind of fault needs a cluster with large tables");
        let Options { rig, rounds, .. } = self.options;
        let seed = rig.seed;
        let out = rig.out.join(format!("{seed}-{number}"));
        let _ = fs::remove_dir_all(&out);
        fs::create_dir_all(&out)?;
        let stage = Stage::start(number, &self.engine, &self.stock, &rig.work_dir, &out)?;

        let mut told = BTreeSet::new();
        let mut tell = || {
            for violation in check::check(&stage.history()).iter().map(ToString::to_string) {
                if told.insert(violation.clone()) {
                    println!("cluster {number}: {violation}");
                }
            }
        };
        let mut live = || {
            stage.open(hash((seed, number)))?;
            let mut kept = None;
            for round in number * rounds..(number + 1) * rounds {
                let mut random = StdRng::seed_from_u64(hash((seed, round)));
                stage.round(deck[round % deck.len()], &mut kept, &mut random)?;
                tell();
            }
            stage.close()
        };
        let outcome = live();
        stage.examine_nodes();
        tell();

        let history = stage.history();
        drop(stage);
        fs::write(out.join("timeline.txt"), check::timeline(&history))?;
        let mut tally = self.tally.lock().expect("no panic");
        let joins_before = tally.joins;
        let violations = tally.add(&history).len();
        println!(
            "cluster {number} ended with {violations} violations; {} joins so far; see {}",
            tally.joins,
            out.display()
        );
        match outcome {
            Err(error) if !error.is::<round::Stuck>() => return Err(error),
            Ok(()) if violations == 0 => fs::remove_dir_all(out.join("logs"))?,
            _ => ensure!(tally.joins > joins_before, "cluster {number} never got as far as a join"),
        }
        Ok(tally.joins - joins_before)
    }
}
