//! The series for results in S3. In each round two joins race into one Delta table, the S3 server
//! holds a request at some step of the commit, and faults strike before and after it is let go.
//!
//! It shares no random numbers with the main run. The seed fixes the rounds, and the machine their timing.

mod judge;
mod round;

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::thread;

use anyhow::{Result, ensure};
use lazyjoin_testbed::data::{Dataset, Keys, Nightly};
use lazyjoin_testbed::s3::{Gate, S3};
use lazyjoin_testbed::{Checker, Cluster, ClusterSpec, Expected, Query, Workdir};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use self::judge::{Sighting, judge};
use self::round::{Blow, Round};

const HOWS: [&str; 4] = ["inner", "left", "full", "anti"];
const GATES: [Gate; 4] = [Gate::Inspection, Gate::Commit, Gate::Answer, Gate::Upload];
const WORKERS: usize = 4;
/// Most rounds replace a version, and some make a new table.
const ROUNDS_PER_TABLE: usize = 3;

#[derive(clap::Args)]
pub struct Options {
    /// How many clusters run, all at once, each with its own S3 server
    #[arg(long, default_value_t = 8)]
    clusters: usize,
    #[arg(long, default_value_t = 16)]
    rounds: usize,
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    seed: u64,
    /// Lead every round with a fault whose name contains this
    #[arg(long, default_value = "", hide_default_value = true)]
    fault: String,
    /// The engine [default: built from this workspace]
    #[arg(long)]
    pub binary: Option<PathBuf>,
    /// Where the logs of a cluster that broke a promise stay
    #[arg(long, default_value = "target/chaos")]
    out: PathBuf,
    /// Where the nodes' disks go
    #[arg(long, default_value = "/dev/shm")]
    work_dir: PathBuf,
}

struct Series<'a> {
    options: &'a Options,
    data: Dataset,
    checker: Checker,
    expected: BTreeMap<&'static str, Expected>,
    /// Dealt in turn, so that every fault meets every gate before any does so twice.
    deck: Vec<(Gate, Blow)>,
}

/// What one cluster came to: a label for each thing that happened, and the promises that broke.
#[derive(Default)]
struct Findings {
    labels: Vec<String>,
    violations: Vec<String>,
}

/// Returns whether every promise was kept.
pub fn run(options: &Options) -> Result<bool> {
    println!("seed {}", options.seed);
    let is_wanted = |blow: &Blow| format!("{blow:?}").to_lowercase().contains(&options.fault);
    let blows = Blow::ALL.into_iter().filter(is_wanted);
    let mut deck: Vec<_> = blows.flat_map(|blow| GATES.map(|gate| (gate, blow))).collect();
    ensure!(!deck.is_empty(), "no fault is named like `{}`", options.fault);
    deck.shuffle(&mut StdRng::seed_from_u64(options.seed));

    let dir = Workdir::new_in(&options.work_dir)?;
    let recipe = Nightly { bytes: 2_000_000, files: 8, keys: Keys::Nulls, seed: options.seed };
    let (data, checker) = (recipe.generate(dir.path())?, Checker::install()?);
    let expect = |how| Ok((how, checker.expect(&Query::of(&data, how))?));
    let expected = HOWS.into_iter().map(expect).collect::<Result<_>>()?;
    let series = &Series { options, data, checker, expected, deck };

    let all = thread::scope(|scope| {
        let lanes = (0..options.clusters).map(|number| scope.spawn(move || series.cluster(number)));
        Vec::from_iter(lanes)
            .into_iter()
            .map(|lane| lane.join().expect("no panic"))
            .collect::<Result<Vec<_>>>()
    })?;
    let mut counts = BTreeMap::<_, usize>::new();
    all.iter().flat_map(|it| &it.labels).for_each(|label| *counts.entry(label).or_default() += 1);
    counts.iter().for_each(|(label, count)| println!("{count:6}  {label}"));
    let violations: Vec<_> = all.iter().flat_map(|it| &it.violations).collect();
    println!("{:6}  violations", violations.len());
    violations.iter().for_each(|violation| println!("{violation}"));
    Ok(violations.is_empty())
}

impl Series<'_> {
    fn cluster(&self, number: usize) -> Result<Findings> {
        let Options { seed, rounds, .. } = *self.options;
        let (s3, logs) = (S3::start()?, self.options.out.join(format!("delta-{seed}-{number}")));
        self.data.tables().into_iter().try_for_each(|table| s3.put(&table.dir, &table.name))?;
        let _ = fs::remove_dir_all(&logs);
        let cluster = Cluster::start(ClusterSpec {
            env: s3.env(),
            work_dir: self.options.work_dir.canonicalize()?,
            log_dir: Some(logs.clone()),
            timeout: round::HANG_TIME,
            ..ClusterSpec::new(self.options.binary.as_ref().expect("built by now"), WORKERS)
        })?;
        for name in self.data.tables().map(|table| &table.name) {
            cluster.run(&["attach", name, &format!("s3://{}/{name}", S3::BUCKET)])?.succeeded()?;
        }

        let (mut findings, mut tables) = (Findings::default(), BTreeMap::<_, Sighting>::new());
        let mut random = StdRng::seed_from_u64(seed ^ (number as u64) << 32);
        for index in 0..rounds {
            let (gate, blow) = self.deck[(number * rounds + index) % self.deck.len()];
            let table = format!("out{}", index / ROUNDS_PER_TABLE);
            let hows = [(); 2].map(|()| HOWS[random.random_range(0..HOWS.len())]);
            let round =
                Round { cluster: &cluster, s3: &s3, data: &self.data, table: &table, index };
            let sighting = tables.entry(table.clone()).or_default();
            findings.labels.push(round.play(gate, blow, hows, &mut random, sighting)?);
        }

        // Only now, so that a write that lands late is seen too.
        for (table, mut sighting) in tables {
            sighting.histories.push(s3.history(&table)?);
            let mut violations = judge(&sighting);
            for (version, name) in sighting.histories.last().into_iter().flatten().enumerate() {
                let Some(join) = sighting.joins.iter().find(|join| join.name == *name) else {
                    continue;
                };
                let seen = cluster.dir().join(name);
                let read = s3.read_delta(&table, version, &seen);
                let checked =
                    read.and_then(|()| self.checker.check(&seen, &self.expected[join.how]));
                violations.extend(checked.err().map(|error| format!("version {version}: {error}")));
            }
            findings
                .violations
                .extend(violations.iter().map(|it| format!("cluster {number}, {table}: {it}")));
            findings.labels.extend(sighting.joins.iter().map(judge::Join::label));
        }
        drop(cluster);
        if findings.violations.is_empty() {
            fs::remove_dir_all(logs)?;
        }
        Ok(findings)
    }
}
