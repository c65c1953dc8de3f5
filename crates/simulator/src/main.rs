use std::io::Write;
use std::num::NonZero;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use lazyjoin_model::{Outcome, Policy};
use lazyjoin_simulator::{Bounds, Night, Scale, check, project, run, survey};

/// Runs the real leader on a virtual clock.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// [default: one for each core]
    #[arg(long, global = true)]
    threads: Option<NonZero<usize>>,
}

#[derive(Subcommand)]
enum Command {
    /// Runs a range of seeds, and counts the faults that landed
    Seeds {
        #[arg(default_value_t = 100_000)]
        count: u64,
        #[arg(long, default_value_t = 0)]
        from: u64,
    },
    /// Runs one seed, and prints all that happens in it
    Replay { seed: u64 },
    /// Explores every state of the ledger and the commit, within bounds
    Check {
        #[arg(long, default_value_t = 1)]
        faults: u8,
        #[arg(long, default_value_t = 1)]
        changes: u8,
    },
    /// Projects a join of full size on 1 Gbit/s links
    Scale {
        night: Night,
        #[arg(long, default_value_t = 400)]
        workers: usize,
        #[arg(long, default_value_t = 64_000)]
        gigabytes: u64,
        #[arg(long, default_value_t = Policy::Lazy)]
        policy: Policy,
    },
}

fn main() -> ExitCode {
    let Arguments { command, threads } = Arguments::parse();
    let threads = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let (text, has_passed) = match command {
        Command::Seeds { count, from } => {
            let survey = survey(from..from + count, threads);
            (survey.to_string(), survey.violations.is_empty())
        }
        Command::Replay { seed } => {
            let report = run(seed, true);
            (report.trace.join("\n"), report.violation.is_none())
        }
        Command::Check { faults, changes } => match check(Bounds { faults, changes }, threads) {
            Ok(checked) => (checked.to_string(), true),
            Err(counterexample) => (counterexample.to_string(), false),
        },
        Command::Scale { night, workers, gigabytes, policy } => {
            let input_bytes = gigabytes * 1_000_000_000;
            let projection = project(Scale { workers, input_bytes, night, policy });
            let memory = peak_memory().unwrap_or_else(|| "unknown".into());
            let text = format!("{projection}; peak memory with the models {memory}");
            (text, matches!(projection.outcome, Outcome::Committed(_)))
        }
    };
    // The reader may be `head`.
    writeln!(std::io::stdout(), "{text}").ok();
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn peak_memory() -> Option<String> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    Some(status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.trim().into())
}
