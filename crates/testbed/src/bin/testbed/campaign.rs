//! The order of things in `testbed night`: for each run new data, its calm joins, then each night in turn,
//! alternating the contenders so that the machine's moods fall on all alike.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use lazyjoin_testbed::{Checker, Workdir};

use crate::figures::{Calm, Figures};
use crate::night::{Night, Setup};
use crate::options::Options;
use crate::plot;
use crate::report::{self, Entry};
use crate::stock::{Recipe, Stock};
use crate::trial::{Engine, Observed, Trial};

pub fn run(options: &Options) -> Result<ExitCode> {
    let mut nights = Vec::new();
    for name in &options.nights {
        nights.extend(if name == "all" { Night::all()? } else { vec![Night::load(name)?] });
    }
    let dir = Workdir::new_in(&options.work)?;
    let mut campaign = Campaign {
        options,
        engines: engines(options, &dir)?,
        checker: Checker::install()?.working_in(&options.work),
        night_to_plot: Some(nights[0].name.clone()),
        entries: Vec::new(),
    };
    let first_seed = options.seed.unwrap_or(if options.data.is_some() {
        1
    } else {
        rand::random_range(1..1_000_000)
    });
    let outcome = (first_seed..first_seed + options.runs)
        .try_for_each(|seed| campaign.run_once(&nights, seed));

    let size = options.size(Setup::default())?;
    println!(
        "\n{} workers at {}, {} and --memory {} each; {} {}; seeds from {first_seed}; pairs are median/worst",
        size.workers,
        if options.unshaped { "no limit".into() } else { size.rate.to_string() },
        size.input_per_worker.display().si(),
        size.memory,
        options.source.name(),
        options.how,
    );
    print!("{}", report::table(&campaign.entries));
    outcome?;
    Ok(if campaign.entries.iter().any(|entry| entry.failure.is_some()) {
        ExitCode::FAILURE
    } else {
        ExitCode::SUCCESS
    })
}

struct Campaign<'a> {
    options: &'a Options,
    engines: Vec<Engine>,
    checker: Checker,
    /// The night whose first join gets the very file that `--plot` names.
    night_to_plot: Option<String>,
    entries: Vec<Entry>,
}

/// An engine's index, and a placement.
type Contender<'a> = (usize, &'a str);

impl Campaign<'_> {
    fn run_once(&mut self, nights: &[Night], seed: u64) -> Result<()> {
        let options = self.options;
        let private_shelf = Workdir::new_in(&options.work)?;
        let shelf = options.data.as_deref().unwrap_or(private_shelf.path());
        let mut left: Vec<&Night> = nights.iter().collect();
        while let Some(setup) = left.first().map(|night| night.setup) {
            let size = options.size(setup)?;
            let (bytes, files) = (
                size.input_per_worker.0 * size.workers as u64,
                size.files_per_worker * size.workers,
            );
            let recipe = Recipe { source: options.source, bytes, files, seed };
            let stock = recipe.stock(shelf, &options.how, &self.checker, !options.no_check)?;
            self.run_alike(
                left.extract_if(.., |night| night.setup == setup).collect(),
                &stock,
                seed,
            )?;
        }
        Ok(())
    }

    /// Runs nights that have one setup, and so one calm run for each engine.
    fn run_alike(&mut self, mut nights: Vec<&Night>, stock: &Stock, seed: u64) -> Result<()> {
        let options = self.options;
        let given = options.calm_seconds.map(|seconds| Calm { seconds, link_bytes: None });
        let mut calms = vec![given; self.engines.len()];
        nights.sort_by_key(|night| !night.is_calm());
        if given.is_none() && !nights[0].is_calm() {
            let night = nights[0].calm()?;
            for (engine, calm) in calms.iter_mut().enumerate() {
                *calm = self.join(&night, (engine, &options.placement[0]), stock, seed, None)?;
            }
        }
        for night in nights {
            for (order, placement) in options.placement.iter().enumerate() {
                for (engine, calm) in calms.iter_mut().enumerate() {
                    if calm.is_none() && night.is_calm() && order == 0 {
                        *calm = self.join(night, (engine, placement), stock, seed, None)?;
                    } else if calm.is_some() {
                        self.join(night, (engine, placement), stock, seed, *calm)?;
                    } else {
                        println!(
                            "\n{} {placement}: skipped, since its calm run failed",
                            night.name
                        );
                    }
                }
            }
        }
        Ok(())
    }

    /// Runs, prints and records one join. Returns its figures as a calm run's, unless it failed.
    fn join(
        &mut self,
        night: &Night,
        (engine, placement): Contender,
        stock: &Stock,
        seed: u64,
        calm: Option<Calm>,
    ) -> Result<Option<Calm>> {
        let options = self.options;
        let (contender, binary) = match &self.engines[engine] {
            Engine::Spark(settings) => (settings.name(), "pyspark".into()),
            Engine::Lazyjoin { original, .. } if options.binary.len() > 1 => {
                (format!("{placement}@{}", engine + 1), original.display().to_string())
            }
            Engine::Lazyjoin { original, .. } => (placement.into(), original.display().to_string()),
        };
        let label = format!("{}-{contender}-{seed}", night.name);
        let size = options.size(night.setup)?;
        let calm_seconds = calm.map_or(0.0, |calm| calm.seconds);
        let checker = &self.checker;
        let trial = Trial {
            options,
            night,
            size,
            stock,
            checker,
            engine: &self.engines[engine],
            placement,
            seed,
            calm_seconds,
            label: &label,
        };

        println!("\n{} under {contender}, seed {seed}. {}", night.name, night.about);
        let observed = trial.run();
        let entry = Entry {
            night: night.name.clone(),
            contender,
            binary,
            data: options.source.name(),
            how: options.how.clone(),
            seed,
            size,
            bar: night.bar,
            is_control: placement != "lazy",
            figures: observed.as_ref().ok().map(|observed| Figures::new(&trial, observed, calm)),
            failure: observed.as_ref().err().map(|error| format!("{error:#}")),
        };
        if let (Ok(observed), Some(figures)) = (&observed, &entry.figures) {
            print!("{}{}", report::paragraph(figures), observed.timeline.text(&observed.plan));
            self.plot(&entry, &label, observed)?;
        }
        if let Some(failure) = &entry.failure {
            println!("  FAILED: {failure}");
        }
        if let Some(path) = &options.record {
            let line = serde_json::to_string(&entry)? + "\n";
            (File::options()
                .create(true)
                .append(true)
                .open(path)
                .and_then(|mut file| file.write_all(line.as_bytes())))
            .with_context(|| format!("cannot append to {}", path.display()))?;
        }
        let as_calm = entry
            .figures
            .as_ref()
            .map(|run| Calm { seconds: run.seconds, link_bytes: Some(run.link_bytes) });
        self.entries.push(entry);
        Ok(as_calm)
    }

    fn plot(&mut self, entry: &Entry, label: &str, observed: &Observed) -> Result<()> {
        let Some(path) = &self.options.plot else { return Ok(()) };
        let is_first = self.night_to_plot.take_if(|night| *night == entry.night).is_some();
        let path =
            if is_first { path.clone() } else { path.with_extension(format!("{label}.svg")) };
        let Entry { night, contender, size, seed, .. } = entry;
        let title = format!(
            "{night} under {contender}: {} workers at {}/s, seed {seed}",
            size.workers, size.rate
        );
        fs::write(&path, plot::svg(&title, &observed.timeline, &observed.plan))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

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
