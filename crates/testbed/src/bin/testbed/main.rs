//! The development tool that makes data and runs nights, as `docs/testbed.md` describes.

mod campaign;
mod figures;
mod night;
mod options;
mod peer;
mod plan;
mod plot;
mod report;
mod stage;
mod stock;
mod timeline;
mod tpch;
mod trial;

use std::path::PathBuf;
use std::process::ExitCode;

use bytesize::ByteSize;
use clap::Parser;
use lazyjoin_testbed::data::{Keys, Nightly};
use lazyjoin_testbed::{Checker, Query, run_trial};

/// Generated data, shaped links and bad nights for lazyjoin.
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
        source: stock::Source,
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// Write one worker's copies of the nightly files under DIR, and list those of which it has the first copy.
    GenerateCopies {
        dir: PathBuf,
        /// This worker's index, from 0.
        #[arg(long)]
        worker: usize,
        #[arg(long, value_parser = clap::value_parser!(u16).range(2..))]
        workers: u16,
        /// Distinct Parquet bytes for each worker. With second copies, twice as much is written.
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
    /// Run `memory`, whose tables strain a worker, or `writers`, whose files come from other libraries.
    Trial {
        #[arg(value_parser = ["memory", "writers"])]
        name: String,
        /// For the trial, which lists them after `-- --help`.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Run nights on fresh clusters, and report. Exits with 1 if a join failed or was wrong, not if a bar was missed.
    Night(Box<options::Options>),
}

fn main() -> anyhow::Result<ExitCode> {
    match Command::parse() {
        Command::Generate { dir, bytes, files, source, seed } => {
            for table in
                (stock::Recipe { source, bytes: bytes.0, files, seed }).generate(&dir)?.tables()
            {
                let (dir, files, rows, bytes) =
                    (table.dir.display(), table.files.len(), table.rows(), table.bytes());
                println!(
                    "{dir}: {files} files, {rows} rows, {bytes} bytes, {:.1} a row",
                    bytes as f64 / rows as f64
                );
            }
        }
        Command::GenerateCopies {
            dir,
            worker,
            workers,
            input_per_worker,
            files_per_worker,
            keys,
            seed,
        } => {
            let workers = usize::from(workers);
            let (bytes, files) = (input_per_worker.0 * workers as u64, files_per_worker * workers);
            let (_, first_copies) =
                Nightly { bytes, files, keys, seed }.generate_copies(&dir, worker, workers)?;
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
        Command::Night(options) => return campaign::run(&options),
    }
    Ok(ExitCode::SUCCESS)
}
