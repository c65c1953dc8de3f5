//! The series for results in S3. In each round two joins race into one Delta table, the S3 server
//! holds a request at some step of the commit, and faults strike before and after it is let go.
//!
//! It shares no random numbers with the main run. The seed fixes the rounds, and the machine their timing.

mod judge;
mod round;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Result, ensure};
use lazyjoin_testbed::data::{Dataset, Keys, Nightly};
use lazyjoin_testbed::s3::{Gate, S3};
use lazyjoin_testbed::{Checker, Cluster, ClusterSpec, Expected, Query, Workdir};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use strum::VariantArray;

use self::judge::{Sighting, judge};
use self::round::{Act, Round};
use crate::rig::{Rig, at_once};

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
    #[command(flatten)]
    rig: Rig,
}

struct Series<'a> {
    options: &'a Options,
    engine: PathBuf,
    data: Dataset,
    checker: Checker,
    expected: BTreeMap<&'static str, Expected>,
    /// Dealt in turn, so that every fault meets every gate before any does so twice.
    deck: Vec<(Gate, Act)>,
}

/// What clusters came to: a label for each thing that happened, and the promises that broke.
#[derive(Default)]
struct Findings {
    labels: Vec<String>,
    violations: Vec<String>,
}

/// Returns whether every promise was kept.
pub fn run(options: &Options) -> Result<bool> {
    let (Rig { seed, fault, work_dir, .. }, engine) = (&options.rig, options.rig.engine()?);
    println!("seed {seed}");
    let is_wanted = |act: &Act| format!("{act:?}").to_lowercase().contains(fault);
    let acts = Act::VARIANTS.iter().copied().filter(is_wanted);
    let mut deck: Vec<_> = acts.flat_map(|act| GATES.map(|gate| (gate, act))).collect();
    ensure!(!deck.is_empty(), "no kind of fault is named like `{fault}`");
    deck.shuffle(&mut StdRng::seed_from_u64(*seed));

    let dir = Workdir::new_in(work_dir)?;
    let recipe = Nightly { bytes: 2_000_000, files: 8, keys: Keys::Nulls, seed: *seed };
    let (data, checker) = (recipe.generate(dir.path())?, Checker::install()?);
    let expect = |how| Ok((how, checker.expect(&Query::of(&data, how))?));
    let expected = HOWS.into_iter().map(expect).collect::<Result<_>>()?;
    let series = Series { options, engine, data, checker, expected, deck };

    let all = Mutex::new(Findings::default());
    at_once(0..options.clusters, |number| {
        let found = series.cluster(number)?;
        let mut all = all.lock().expect("no panic");
        all.labels.extend(found.labels);
        all.violations.extend(found.violations);
        Ok(())
    })?;
    let Findings { labels, violations } = all.into_inner().expect("no panic");
    let mut counts = BTreeMap::<_, usize>::new();
    labels.iter().for_each(|label| *counts.entry(label).or_default() += 1);
    counts.iter().for_each(|(label, count)| println!("{count:6}  {label}"));
    println!("{:6}  violations", violations.len());
    violations.iter().for_each(|violation| println!("{violation}"));
    Ok(violations.is_empty())
}

impl Series<'_> {
    fn cluster(&self, number: usize) -> Result<Findings> {
        let Options { rig: Rig { seed, out, .. }, rounds, .. } = self.options;
        let logs = out.join(format!("delta-{seed}-{number}"));
        let _ = fs::remove_dir_all(&logs);
        let (s3, cluster) = self.start(&logs)?;

        let (mut findings, mut tables) = (Findings::default(), BTreeMap::<_, Sighting>::new());
        let mut random = StdRng::seed_from_u64(seed ^ (number as u64) << 32);
        for index in 0..*rounds {
            let (gate, act) = self.deck[(number * rounds + index) % self.deck.len()];
            let table = format!("out{}", index / ROUNDS_PER_TABLE);
            let hows = [(); 2].map(|()| HOWS[random.random_range(0..HOWS.len())]);
            let round =
                Round { cluster: &cluster, s3: &s3, data: &self.data, table: &table, index };
            let sighting = tables.entry(table.clone()).or_default();
            findings.labels.push(round.play(gate, act, hows, &mut random, sighting)?);
        }

        // Only now, so that a write that lands late is seen too.
        for (table, mut sighting) in tables {
            sighting.histories.push(s3.history(&table)?);
            let wrong = self.wrong_versions(&s3, &table, &sighting, cluster.dir());
            let violations = judge(&sighting).into_iter().chain(wrong);
            findings
                .violations
                .extend(violations.map(|it| format!("cluster {number}, {table}: {it}")));
            findings.labels.extend(sighting.joins.iter().map(judge::Join::label));
        }
        drop(cluster);
        if findings.violations.is_empty() {
            fs::remove_dir_all(logs)?;
        }
        Ok(findings)
    }

    /// Both tables are in S3, and attached.
    fn start(&self, logs: &Path) -> Result<(S3, Cluster)> {
        let s3 = S3::start()?;
        self.data.tables().into_iter().try_for_each(|table| s3.put(&table.dir, &table.name))?;
        let cluster = Cluster::start(ClusterSpec {
            env: s3.env(),
            work_dir: self.options.rig.work_dir.canonicalize()?,
            log_dir: Some(logs.into()),
            timeout: round::HANG_TIME,
            ..ClusterSpec::new(&self.engine, WORKERS)
        })?;
        for name in self.data.tables().map(|table| &table.name) {
            cluster.run(&["attach", name, &format!("s3://{}/{name}", S3::BUCKET)])?.succeeded()?;
        }
        Ok((s3, cluster))
    }

    /// Has `deltalake` read each version that a join wrote into `dir`, and DuckDB check its rows.
    fn wrong_versions(&self, s3: &S3, table: &str, sighting: &Sighting, dir: &Path) -> Vec<String> {
        let wrong = |(version, name): (usize, &String)| {
            let join = sighting.joins.iter().find(|join| join.name == *name)?;
            let seen = dir.join(name);
            let read = s3.read_delta(table, version, &seen);
            let checked = read.and_then(|()| self.checker.check(&seen, &self.expected[join.how]));
            checked.err().map(|error| format!("version {version}: {error}"))
        };
        sighting.histories.last().into_iter().flatten().enumerate().filter_map(wrong).collect()
    }
}
