//! The `testbed` program, which generates data, checks results and runs benchmark scenarios. `docs/development/testbed.md` is its manual.
//!
//! `testbed scenario` is most of it:
//!
//! ```text
//!   comparison   decides which joins to run, and in which order
//!     test_data    generates the input and DuckDB's answer, or finds them in a cache
//!     timed_join   runs one join on a fresh cluster, and checks its result
//!       injector     inflicts the scenario's faults on time, and samples the links into a `timeline`
//!     figures      derives the ratios that the bars are about, which `report` prints and `plot` draws
//! ```

mod comparison;
mod figures;
mod injector;
mod month;
mod no_cluster;
mod options;
mod plot;
mod proxy;
mod queries;
mod query_tables;
mod reads;
mod report;
mod rivals;
mod stored;
mod test_data;
mod timed_join;
mod timeline;
mod tpch;

use std::path::PathBuf;
use std::process::ExitCode;

use bytesize::ByteSize;
use clap::Parser;
use lazyjoin_scenarios::{Plan, Scenario, Workers};
use lazyjoin_testbed::data::{Dataset, History, Keys, Month, Nightly};
use lazyjoin_testbed::{Checker, CpuLimit, Query, run_trial};
use serde_json::json;

/// Generates data for lazyjoin, checks its results, and benchmarks it under faults.
#[derive(Parser)]
#[command(name = "testbed")]
enum Command {
    /// Write two tables of Parquet files under DIR.
    Generate {
        dir: PathBuf,
        /// Parquet bytes of both tables together, such as 5GB.
        #[arg(long, default_value = "256MB")]
        bytes: ByteSize,
        /// Files in both tables together.
        #[arg(long, default_value_t = 16)]
        files: usize,
        #[command(flatten)]
        source: test_data::Source,
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// Write the tables of a month under DIR, as they are after one night. With --step, go on to the next night for each line of standard input.
    GenerateMonth {
        dir: PathBuf,
        #[command(flatten)]
        month: Month,
        #[command(flatten)]
        history: History,
        /// 0 is before the first change, 1 to 30 are ordinary, and on 31 the most popular parcel changes too.
        #[arg(long, default_value_t = 0)]
        night: u32,
        #[arg(long)]
        step: bool,
    },
    /// Write one worker's copies of the nightly files under DIR, and list those of which it has the first copy.
    GenerateCopies {
        dir: PathBuf,
        /// This worker's index, from 0.
        #[arg(long)]
        worker: usize,
        #[arg(long, value_parser = clap::value_parser!(u16).range(2..))]
        workers: u16,
        /// Keep the two copies in different racks, when the workers fill this many in their order.
        #[arg(long)]
        racks: Option<usize>,
        /// Distinct Parquet bytes for each worker. Every file has two copies, so each worker writes about twice this.
        #[arg(long)]
        input_per_worker: ByteSize,
        #[arg(long, default_value_t = 16)]
        files_per_worker: usize,
        #[arg(long, default_value = "zipf")]
        keys: Keys,
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// Check a folder of results against DuckDB's join of two folders.
    Check {
        left: PathBuf,
        right: PathBuf,
        result: PathBuf,
        #[arg(long, required = true, value_delimiter = ',')]
        on: Vec<String>,
        #[arg(long, default_value = "inner")]
        how: String,
    },
    /// Run `memory`, whose tables strain a worker, `writers`, whose files come from other libraries, `read_back`, whose results other libraries read,
    /// `refresh`, whose tables change every night, `edits`, whose tables are appended to and merged into, `readers`, whose tables other programs read over S3, or `iceberg` and `delta`, whose tables are shared with Spark and with those formats' Python libraries.
    Trial {
        #[arg(value_parser = ["memory", "writers", "read_back", "iceberg", "delta", "refresh", "readers", "edits"])]
        name: String,
        /// Passed on to the trial. `-- --help` lists what it accepts.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Print a scenario's plan as JSON, for a rig that is not written in Rust. Times are fractions of the calm run.
    Plan {
        #[arg(value_parser = Scenario::load)]
        scenario: Scenario,
        #[arg(long)]
        workers: usize,
        #[arg(long)]
        seed: u64,
        /// How long the join ran. The links' capacity is averaged over this time.
        #[arg(long, default_value_t = 1.0)]
        duration: f64,
        /// So many of the first workers are never victims.
        #[arg(long)]
        spared: Option<usize>,
    },
    /// Limit a process to this many cores' worth of CPU time, until standard input closes.
    LimitCpu { process: u32, cores: f64 },
    /// Give an S3 server a real store's latency, rates and faults. Prints its address, and then its counts for each line of standard input.
    StoreProxy(proxy::ProxyOptions),
    /// Refresh a table for a month, and report what the nights cost. Exits with 1 if a join failed or was wrong.
    Month(Box<month::MonthOptions>),
    /// Time `lazyjoin join` with no cluster beside DuckDB, each from its start to its exit. Exits with 1 if a join failed or was wrong.
    NoCluster(no_cluster::NoClusterOptions),
    /// Time the nightly statements beside the plain join. Exits with 1 if one failed or was wrong.
    Queries(Box<queries::QueryOptions>),
    /// Time readers of a result, directly and through S3. Exits with 1 if one failed or was wrong.
    Reads(Box<reads::ReadOptions>),
    /// Run scenarios on fresh clusters, and report. Exits with 1 if a join failed or was wrong, not if a bar was missed.
    Scenario(Box<options::Options>),
}

fn main() -> anyhow::Result<ExitCode> {
    match Command::parse() {
        Command::Generate { dir, bytes, files, source, seed } => {
            describe(
                &test_data::Recipe { source, night: None, bytes: bytes.0, files, seed }
                    .generate(&dir)?,
            );
        }
        Command::GenerateMonth { dir, month, history, night, step } => {
            let mut folder = month.in_folder(&dir, &history)?;
            describe(&folder.go_to(night)?);
            if step {
                for (night, _line) in (night + 1..).zip(std::io::stdin().lines()) {
                    describe(&folder.go_to(night)?);
                }
            }
        }
        Command::GenerateCopies {
            dir,
            worker,
            workers,
            racks,
            input_per_worker,
            files_per_worker,
            keys,
            seed,
        } => {
            let workers = usize::from(workers);
            let (bytes, files) = (input_per_worker.0 * workers as u64, files_per_worker * workers);
            let domains =
                Vec::from_iter((0..workers).map(|it| it * racks.unwrap_or(workers) / workers));
            let (_, first_copies) =
                Nightly { bytes, files, keys, seed }.generate_copies(&dir, worker, &domains)?;
            first_copies.iter().for_each(|path| println!("{}", path.display()));
        }
        Command::Check { left, right, result, on, how } => {
            let checker = Checker::install()?;
            let on: Vec<&str> = on.iter().map(String::as_str).collect();
            let expected = checker.expect(&Query::new(&left, &right, &on, &how))?;
            checker.check(&result, &expected)?;
            println!("all {} rows are right", expected.rows);
        }
        Command::Trial { name, arguments } => {
            let binary = std::env::current_exe()?.with_file_name("lazyjoin");
            return Ok(ExitCode::from(u8::from(!run_trial(&name, &binary, &arguments)?)));
        }
        Command::Plan { scenario, workers: count, seed, duration, spared } => {
            let mut drawn = scenario.clone();
            drawn.setup.stable_workers = spared.max(scenario.setup.stable_workers);
            let plan = Plan::draw(&drawn, Workers { count, ..Workers::default() }, 1.0, seed);
            let step = |at| json!({ "at": at, "health": plan.health(at) });
            let steps = Vec::from_iter(plan.moments().into_iter().map(step));
            let baseline = scenario.baseline()?.map(|baseline| baseline.name);
            let (faults, capacity) = (&plan.faults, plan.capacity(duration));
            println!(
                "{}",
                json!({ "baseline": baseline, "setup": scenario.setup, "faults": faults, "steps": steps, "capacity": capacity })
            );
        }
        Command::StoreProxy(options) => proxy::serve(options)?,
        Command::LimitCpu { process, cores } => {
            let _limit = CpuLimit::start(process, cores)?;
            std::io::read_to_string(std::io::stdin())?;
        }
        Command::Month(options) => month::run(&options)?,
        Command::NoCluster(options) => no_cluster::run(&options)?,
        Command::Queries(options) => queries::run(&options)?,
        Command::Reads(options) => reads::run(&options)?,
        Command::Scenario(options) => return comparison::run(&options),
    }
    Ok(ExitCode::SUCCESS)
}

fn describe(data: &Dataset) {
    for table in data.tables() {
        let (dir, files, rows, bytes) =
            (table.dir.display(), table.files.len(), table.rows(), table.bytes());
        let per_row = bytes as f64 / rows as f64;
        println!("{dir}: {files} files, {rows} rows, {bytes} bytes, {per_row:.1} a row");
    }
}
