//! Decides which joins `testbed scenario` runs, and in which order.
//!
//! Each round has a new seed, and so new data and victims. Within it, the contenders take turns at each scenario, so that
//! changes in the machine's load affect them all alike.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use lazyjoin_scenarios::{Scenario, Setup};
use lazyjoin_testbed::{Checker, Workdir, shim};

use crate::figures::{Calm, Figures};
use crate::options::Options;
use crate::plot;
use crate::report::{self, RunRecord};
use crate::test_data::Recipe;
use crate::timed_join::{Engine, Observed, TimedJoin};

/// Runs every round, and prints the table. Missing a bar does not change the exit code, but a failed or wrong join does.
pub fn run(options: &Options) -> Result<ExitCode> {
    let mut scenarios = Vec::new();
    for name in &options.scenarios {
        scenarios.extend(match name.as_str() {
            "all" => Scenario::all_in("")?,
            "real-clusters" | "slow-machines" => Scenario::all_in(name)?,
            _ => vec![Scenario::load(name)?],
        });
    }
    let dir = Workdir::new_in(&options.work)?;
    let mut comparison = Comparison {
        options,
        engines: engines(options, &dir)?,
        checker: Checker::install()?.working_in(&options.work),
        shim: shim::build(dir.path())?,
        scenario_to_plot: Some(scenarios[0].name.clone()),
        records: Vec::new(),
    };
    // Only a fixed seed can reuse the data that `--data` has kept.
    let fixed_seed = options.seed.or(options.data.is_some().then_some(1));
    let first_seed = fixed_seed.unwrap_or_else(|| rand::random_range(1..1_000_000));
    let outcome = (first_seed..first_seed + options.runs)
        .try_for_each(|seed| comparison.run_round(&scenarios, seed));

    let size = options.size.of(Setup::default())?;
    println!(
        "\n{} workers at {}, {} and --memory {} each; {} {}; seeds from {first_seed}; pairs are median/worst",
        size.workers,
        if options.unshaped { "no limit".into() } else { size.rate.to_string() },
        size.input_per_worker.display().si(),
        size.memory,
        options.source.name(),
        options.how,
    );
    print!("{}", report::table(&comparison.records));
    outcome?;
    let has_failed = comparison.records.iter().any(|record| record.failure.is_some());
    Ok(ExitCode::from(u8::from(has_failed)))
}

/// What lasts for the whole command.
struct Comparison<'a> {
    options: &'a Options,
    engines: Vec<Engine>,
    checker: Checker,
    /// The library that meters the workers' disks.
    shim: PathBuf,
    /// The first join of this scenario is drawn in the file that `--plot` names. The others get longer names.
    scenario_to_plot: Option<String>,
    records: Vec<RunRecord>,
}

/// One of the things that are compared: an engine with a placement.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Contender<'a> {
    /// An index into `Comparison::engines`.
    engine: usize,
    placement: &'a str,
}

/// The joins that share one seed, and so have the same data.
struct Round<'a> {
    seed: u64,
    /// Where the generated data is cached.
    data_dir: PathBuf,
    /// The joins that have run, by scenario and contender. One that failed is `None`.
    ended: BTreeMap<(String, Contender<'a>), Option<Calm>>,
}

impl<'a> Comparison<'a> {
    fn run_round(&mut self, scenarios: &[Scenario], seed: u64) -> Result<()> {
        let options = self.options;
        let temporary = Workdir::new_in(&options.work)?;
        let data_dir = options.data.as_deref().unwrap_or(temporary.path()).into();
        let mut round = Round { seed, data_dir, ended: BTreeMap::new() };
        for scenario in scenarios {
            for placement in &options.placement {
                for engine in 0..self.engines.len() {
                    self.join_once(&mut round, scenario, Contender { engine, placement })?;
                }
            }
        }
        Ok(())
    }

    /// Runs a join unless it has run in this round, and before it the calm join that it is compared with.
    fn join_once(
        &mut self,
        round: &mut Round<'a>,
        scenario: &Scenario,
        contender: Contender<'a>,
    ) -> Result<Option<Calm>> {
        let key = (scenario.name.clone(), contender);
        if let Some(&ended) = round.ended.get(&key) {
            return Ok(ended);
        }
        // Every placement is compared with the first one's calm join.
        let first = Contender { placement: &self.options.placement[0], ..contender };
        let baseline = scenario.baseline()?.or((contender != first).then(|| scenario.clone()));
        let mut calm = self.options.calm_seconds.map(|seconds| Calm { seconds, link_bytes: None });
        if let (None, Some(baseline)) = (calm, baseline) {
            calm = self.join_once(round, &baseline, first)?;
            if calm.is_none() {
                println!(
                    "\n{} {}: skipped, since its calm run failed",
                    scenario.name, contender.placement
                );
                return Ok(None);
            }
        }
        let ended = self.join(round, scenario, contender, calm)?;
        round.ended.insert(key, ended);
        Ok(ended)
    }

    /// Runs, prints and records one join. Returns what later joins need in order to use it as their calm run, or `None` if it failed.
    fn join(
        &mut self,
        round: &Round,
        scenario: &Scenario,
        Contender { engine, placement }: Contender,
        calm: Option<Calm>,
    ) -> Result<Option<Calm>> {
        let (options, seed) = (self.options, round.seed);
        let (contender, binary) = match &self.engines[engine] {
            Engine::Spark(settings) => (settings.name(), "pyspark".into()),
            Engine::Lazyjoin { original, .. } if options.binary.len() > 1 => {
                (format!("{placement}@{}", engine + 1), original.display().to_string())
            }
            Engine::Lazyjoin { original, .. } => (placement.into(), original.display().to_string()),
        };
        let label = format!("{}-{contender}-{seed}", scenario.name);
        let size = options.size.of(scenario.setup)?;
        let calm_seconds = calm.map_or(0.0, |calm| calm.seconds);
        let checker = &self.checker;
        let data_for = |setup: Setup| {
            let bytes = options.size.of(setup)?.input_per_worker.0 * size.workers as u64;
            let files = (size.files_per_worker * size.workers) as f64 * setup.files_times;
            let recipe = Recipe {
                source: options.source,
                night: setup.month.then_some(setup.refreshed.into()),
                bytes,
                files: (files as usize).max(2),
                seed,
            };
            recipe.load_or_generate(&round.data_dir, &options.how, checker, !options.no_check)
        };
        let test_data = &data_for(scenario.setup)?;
        let rivals_data = scenario.setup.rivals.map(|_| data_for(Setup::default())).transpose()?;
        let join = TimedJoin {
            options,
            scenario,
            size,
            test_data,
            rivals_data: rivals_data.as_ref(),
            checker,
            shim: &self.shim,
            engine: &self.engines[engine],
            placement,
            seed,
            calm_seconds,
            label: &label,
        };

        println!("\n{} under {contender}, seed {seed}. {}", scenario.name, scenario.about);
        let observed = join.run();
        let record = RunRecord {
            scenario: scenario.name.clone(),
            contender,
            binary,
            data: options.source.name(),
            how: options.how.clone(),
            seed,
            size,
            bar: scenario.bar,
            is_control: placement != "lazy",
            figures: observed.as_ref().ok().map(|observed| Figures::new(&join, observed, calm)),
            failure: observed.as_ref().err().map(|error| format!("{error:#}")),
        };
        if let (Ok(observed), Some(figures)) = (&observed, &record.figures) {
            print!("{}{}", report::paragraph(figures), observed.timeline.text(&observed.plan));
            self.plot(&record, &label, observed)?;
        }
        if let Some(failure) = &record.failure {
            println!("  FAILED: {failure}");
        }
        if let Some(path) = &options.record {
            let line = serde_json::to_string(&record)? + "\n";
            let file = File::options().create(true).append(true).open(path);
            file.and_then(|mut file| file.write_all(line.as_bytes()))
                .with_context(|| format!("cannot append to {}", path.display()))?;
        }
        let as_calm = record
            .figures
            .as_ref()
            .map(|run| Calm { seconds: run.measured.seconds, link_bytes: Some(run.link_bytes) });
        self.records.push(record);
        Ok(as_calm)
    }

    fn plot(&mut self, record: &RunRecord, label: &str, observed: &Observed) -> Result<()> {
        let Some(path) = &self.options.plot else { return Ok(()) };
        let is_first =
            self.scenario_to_plot.take_if(|scenario| *scenario == record.scenario).is_some();
        let path =
            if is_first { path.clone() } else { path.with_extension(format!("{label}.svg")) };
        let RunRecord { scenario, contender, size, seed, .. } = record;
        let title = format!(
            "{scenario} under {contender}: {} workers at {}/s, seed {seed}",
            size.workers, size.rate
        );
        fs::write(&path, plot::svg(&title, &observed.timeline, &observed.plan))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

/// The engines to compare: a private copy of each lazyjoin binary, and then each set of Spark options.
fn engines(options: &Options, dir: &Workdir) -> Result<Vec<Engine>> {
    let mut originals = options.binary.clone();
    if originals.is_empty() && options.peer.is_empty() {
        originals.push(std::env::current_exe()?.with_file_name("lazyjoin"));
    }
    let engine = |(index, original): (usize, PathBuf)| {
        let copy = dir.path().join(format!("lazyjoin-{}", index + 1));
        fs::copy(&original, &copy).with_context(|| {
            format!(
                "cannot read the engine at {}; run `cargo build --release`, or give --binary",
                original.display()
            )
        })?;
        Ok(Engine::Lazyjoin { original, copy })
    };
    let peers = options.peer.iter().map(|&settings| Ok(Engine::Spark(settings)));
    originals.into_iter().enumerate().map(engine).chain(peers).collect()
}
