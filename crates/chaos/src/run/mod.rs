//! A whole run: short-lived clusters, several at a time, until enough joins have been submitted.
//!
//! The seed and a cluster's number fix its data, scripts and storms. The timing is the machine's.

mod clients;
mod disk;
mod round;
mod stage;
mod stock;
mod storm;
pub mod stranger;
mod strike;

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use self::stage::Stage;
use self::stock::{Stock, hash};
use self::storm::Kind;
use crate::check::{self, Tally};

#[derive(clap::Args)]
pub struct Options {
    /// Start new clusters until this many joins have been submitted
    #[arg(long, default_value_t = 500)]
    joins: usize,
    /// How many clusters run at a time
    #[arg(long, default_value_t = 8)]
    parallel: usize,
    /// How many storms each cluster meets
    #[arg(long, default_value_t = 6)]
    rounds: usize,
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    seed: u64,
    /// Run only the cluster with this number
    #[arg(long)]
    cluster: Option<usize>,
    /// Build every storm around a kind of fault whose name contains this
    #[arg(long, default_value = "", hide_default_value = true)]
    fault: String,
    /// The engine [default: built from this workspace]
    #[arg(long)]
    pub binary: Option<PathBuf>,
    /// Where histories and logs go. The logs of a cluster that kept every promise are deleted
    #[arg(long, default_value = "target/chaos")]
    out: PathBuf,
    /// Where the nodes' disks go
    #[arg(long, default_value = "/dev/shm")]
    work_dir: PathBuf,
}

struct Run<'a> {
    options: &'a Options,
    stock: Stock,
    /// Dealt to the rounds in turn, so that every kind leads a storm before any leads a second.
    deck: Vec<Kind>,
    tally: Mutex<Tally>,
}

pub fn run(options: &Options) -> Result<Tally> {
    println!("seed {}", options.seed);
    let mut deck = storm::kinds();
    deck.retain(|&kind| storm::name(kind).contains(&options.fault));
    ensure!(!deck.is_empty(), "no kind of fault is named like `{}`", options.fault);
    deck.shuffle(&mut StdRng::seed_from_u64(options.seed));
    let tally = Mutex::new(Tally::of_kinds(deck.iter().copied().map(storm::name)));
    let run = Run { options, stock: Stock::new(&options.work_dir, options.seed)?, deck, tally };

    // A cluster that is still running is counted at the fewest joins that it can submit.
    let (next, running) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let wanted = || {
        let tally = run.tally.lock().expect("no panic");
        let promised = |running| running * options.rounds * round::CLIENTS;
        let more =
            |running| (tally.joins + promised(running) < options.joins).then_some(running + 1);
        running.fetch_update(Ordering::SeqCst, Ordering::SeqCst, more).is_ok()
    };
    match options.cluster {
        Some(number) => run.cluster(number)?,
        None => clients::at_once(0..options.parallel, |_| {
            while wanted() {
                run.cluster(next.fetch_add(1, Ordering::SeqCst))?;
                running.fetch_sub(1, Ordering::SeqCst);
            }
            Ok(())
        })?,
    }
    Ok(run.tally.into_inner().expect("no panic"))
}

impl Run<'_> {
    fn cluster(&self, number: usize) -> Result<()> {
        let Options { seed, rounds, .. } = *self.options;
        let out = self.options.out.join(format!("{seed}-{number}"));
        let _ = fs::remove_dir_all(&out);
        fs::create_dir_all(&out)?;
        let stage = Stage::start(self.options, &self.stock, 16 << 20 << (number % 2), &out)?;

        let mut told = BTreeSet::new();
        let mut tell = || {
            for violation in check::check(&stage.history()).iter().map(ToString::to_string) {
                if told.insert(violation.clone()) {
                    println!("cluster {number}: {violation}");
                }
            }
        };
        let mut live = || {
            stage.open()?;
            let mut kept = None;
            for round in number * rounds..(number + 1) * rounds {
                let mut random = StdRng::seed_from_u64(hash((seed, round)));
                stage.round(self.deck[round % self.deck.len()], &mut kept, &mut random)?;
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
        Ok(())
    }
}
