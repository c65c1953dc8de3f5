//! `testbed no-cluster`: times one process of lazyjoin beside one of DuckDB, as a new user would.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use lazyjoin_testbed::data::Dataset;
use lazyjoin_testbed::process::cpu_seconds_of_ended_children;
use lazyjoin_testbed::{Checker, Query, Workdir};

use crate::report::Spread;
use crate::test_data::{Recipe, Source};
use crate::timed_join::parquet_bytes;

#[derive(clap::Args)]
pub struct NoClusterOptions {
    /// Engines to alternate with DuckDB [default: the `lazyjoin` beside this program].
    #[arg(long, value_delimiter = ',')]
    binary: Vec<PathBuf>,
    /// Parquet bytes of both tables together.
    #[arg(long, default_value = "3GB")]
    bytes: ByteSize,
    /// Files in both tables together.
    #[arg(long, default_value_t = 64)]
    files: usize,
    #[command(flatten)]
    source: Source,
    /// How many times each engine joins. Each time has new data.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
    runs: u64,
    /// The first run's seed. The next runs count up from it [default: random].
    #[arg(long)]
    seed: Option<u64>,
    /// Where the data, the results and the engines' temporary files go.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    work: PathBuf,
}

/// One process, from its start to its exit.
struct Run {
    seconds: f64,
    cpu_seconds: f64,
    result_bytes: u64,
}

/// Fails if a join does, or if a result is wrong.
pub fn run(options: &NoClusterOptions) -> Result<()> {
    let checker = Checker::install()?.working_in(&options.work);
    let mut binaries = options.binary.clone();
    if binaries.is_empty() {
        binaries.push(std::env::current_exe()?.with_file_name("lazyjoin"));
    }
    let first_seed = options.seed.unwrap_or_else(|| rand::random_range(1..1_000_000));
    // Each round has DuckDB's run, and then one for each binary.
    let mut rounds = Vec::new();
    for seed in first_seed..first_seed + options.runs {
        let NoClusterOptions { source, bytes: ByteSize(bytes), files, .. } = *options;
        let dir = Workdir::new_in(&options.work)?;
        let data = Recipe { source, night: None, bytes, files, seed }.generate(dir.path())?;
        let (query, result) = (Query::of(&data, "inner"), dir.path().join("result"));
        let expected = checker.expect(&query)?;
        let timed = |join: &dyn Fn() -> Result<()>| {
            let (cpu_before, began) = (cpu_seconds_of_ended_children(), Instant::now());
            join()?;
            let seconds = began.elapsed().as_secs_f64();
            let cpu_seconds = cpu_seconds_of_ended_children() - cpu_before;
            checker.check(&result, &expected)?;
            let result_bytes = parquet_bytes(&result)?;
            std::fs::remove_dir_all(&result)?;
            anyhow::Ok(Run { seconds, cpu_seconds, result_bytes })
        };
        let mut round = vec![timed(&|| Ok(checker.write_result(&query, &result)?))?];
        for binary in &binaries {
            let run = timed(&|| join(binary, &data, &result, dir.path()));
            round.push(run.with_context(|| format!("{}, seed {seed}", binary.display()))?);
        }
        rounds.push(round);
    }

    let (bytes, keys) = (options.bytes.display().si(), options.source.name());
    println!("{bytes} of {keys}; seeds from {first_seed}; all right; pairs are median/worst");
    println!("      seconds     x-duckdb        cpu-s    result-GB engine");
    let names = binaries.iter().map(|binary| binary.display().to_string());
    for (at, name) in ["DuckDB".into()].into_iter().chain(names).enumerate() {
        let pair = |figure: fn(&Run, &Run) -> f64| {
            let spread = Spread::of(&Vec::from_iter(&rounds), |it| Some(figure(&it[at], &it[0])));
            let Spread { median, worst } = spread.expect("there is at least one run");
            format!("{median:.2}/{worst:.2}")
        };
        println!(
            "{:>13}{:>13} {:>13}{:>12} {name}",
            pair(|run, _| run.seconds),
            pair(|run, duckdb| run.seconds / duckdb.seconds),
            pair(|run, _| run.cpu_seconds),
            pair(|run, _| run.result_bytes as f64 / 1e9),
        );
    }
    Ok(())
}

/// Joins with default settings, whatever cluster the environment names.
fn join(binary: &Path, data: &Dataset, result: &Path, temporary_dir: &Path) -> Result<()> {
    let mut command = Command::new(binary);
    command.arg("join").args([&data.left.dir, &data.right.dir]);
    command.args(["--on", &data.key, "--into"]).arg(result);
    command.env_remove("LAZYJOIN_COORDINATORS").env("TMPDIR", temporary_dir);
    let output = command.stdin(Stdio::null()).output().context("cannot start the engine")?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    let summary = String::from_utf8_lossy(&output.stdout);
    summary.lines().filter(|it| it.starts_with("done by:")).for_each(|phases| println!("{phases}"));
    Ok(())
}
