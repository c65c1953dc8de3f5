//! The commands of the simulator. Each exits with 1 if a promise was broken or a join failed.

use std::io::Write;
use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;

use clap::{Parser, Subcommand};
use lazyjoin_model::Outcome;
use lazyjoin_simulator::scale::{
    Night, NightOptions, Nights, Projection, Rehearsal, Rehearsed, Scenario, Setting, calibrate,
    project, rehearse,
};
use lazyjoin_simulator::{
    Bounds, check, check_refreshes, in_parallel, run_script, sweep, trace_retimed,
};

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
    Replay {
        seed: u64,
        /// Draws other delays and choices for the same scenario
        #[arg(long, default_value_t = 0)]
        timing: u64,
    },
    /// Runs a script, such as those in tests/regressions, and prints all that happens in it
    Play { script: PathBuf },
    /// Explores every state of the ledger and the commit, within bounds
    Check {
        #[arg(long, default_value_t = 1)]
        faults: u8,
        #[arg(long, default_value_t = 1)]
        changes: u8,
        /// Under the rule that copies are in two racks, and not only on two machines
        #[arg(long)]
        across_racks: bool,
        /// Explores refreshes and the deletion of files instead
        #[arg(long)]
        refreshes: bool,
    },
    /// Projects a calm scenario, and then these, with modelled workers
    Scale {
        /// Names of files in testing/scenarios. The first one's racks, use of S3 and `disk_over_link` hold for all, and for the calm run.
        /// Sizes, copies, memory and other disks come from the flags below
        #[arg(value_parser = Scenario::load)]
        scenarios: Vec<Scenario>,
        /// When a link turns slow or a node fails, as a part of the limit, which is about the calm time
        #[arg(long, default_value_t = 0.5)]
        at: f64,
        #[command(flatten)]
        setting: Setting,
    },
    /// Projects a refresh night after night, with modelled workers
    Nights {
        /// How many follow the first, which joins in full
        #[arg(default_value_t = 3)]
        count: usize,
        #[command(flatten)]
        options: NightOptions,
        #[command(flatten)]
        setting: Setting,
    },
    /// Holds projections against real runs
    Calibrate {
        /// Only the sizes with this in their names
        #[arg(default_value = "")]
        size: String,
    },
    /// Runs modelled workers against three real coordinators, and measures those
    Standins(Rehearsal),
}

fn main() -> ExitCode {
    let Arguments { command, threads } = Arguments::parse();
    let threads = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let (text, has_passed) = match command {
        Command::Seeds { count, from } => {
            let sweep = sweep(from..from + count, threads);
            (sweep.to_string(), sweep.violations.is_empty())
        }
        Command::Replay { seed, timing } => {
            let report = trace_retimed(seed, timing);
            (report.trace.join("\n"), report.violation.is_none())
        }
        Command::Play { script } => {
            let script = std::fs::read_to_string(script).map_err(anyhow::Error::from);
            match script.and_then(|script| run_script(&script, true)) {
                Ok(report) => (report.trace.join("\n"), report.violation.is_none()),
                Err(error) => (format!("{error:#}"), false),
            }
        }
        Command::Check { faults, changes, across_racks, refreshes } => {
            let check = if refreshes { check_refreshes } else { check };
            match check(Bounds { faults, changes, across_racks }, threads) {
                Ok(checked) => (checked.to_string(), true),
                Err(counterexample) => (counterexample.to_string(), false),
            }
        }
        Command::Scale { scenarios, at, setting } => {
            return exit_code(scale(setting, &scenarios, at, threads));
        }
        Command::Nights { count, options, setting } => {
            print(Night::HEADER);
            let mut nights = Nights::new(setting, options).take(1 + count).inspect(|it| print(it));
            return exit_code(nights.all(|night| night.kind().is_some()));
        }
        Command::Calibrate { size } => match calibrate(&size, threads) {
            Ok(calibration) => (calibration.to_string(), true),
            Err(error) => (format!("{error:#}"), false),
        },
        Command::Standins(rehearsal) => {
            print(Rehearsed::HEADER);
            match rehearse(rehearsal, print) {
                Ok(()) => return ExitCode::SUCCESS,
                Err(error) => (format!("{error:#}"), false),
            }
        }
    };
    print(text);
    exit_code(has_passed)
}

fn exit_code(has_passed: bool) -> ExitCode {
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Prints each scenario as soon as it and the calm one have ended. Returns whether all committed.
fn scale(setting: Setting, scenarios: &[Scenario], at: f64, threads: usize) -> bool {
    let setting = scenarios.first().map_or(setting, |first| setting.with(&first.setup));
    let others = scenarios.iter().filter(|scenario| !scenario.events.is_empty());
    let calm = Scenario::load("calm").expect("the calm scenario is compiled in");
    let scenarios = Vec::from_iter([&calm].into_iter().chain(others));
    let ended = Mutex::new((None, Vec::new()));
    print(Projection::HEADER);
    let committed = in_parallel(&scenarios, threads, |&scenario| {
        let projection = project(setting, scenario, at, setting.limit());
        let is_committed = matches!(projection.outcome, Outcome::Committed(_));
        let (calm, unprinted) = &mut *ended.lock().expect("printing does not panic");
        if scenario.name == "calm" {
            *calm = Some(projection.time);
        }
        unprinted.push((scenario, projection));
        if let Some(calm) = *calm {
            for (scenario, it) in unprinted.drain(..).rev() {
                print(format!(
                    "| `{}` | {:.2} | {it}",
                    scenario.name,
                    it.time.div_duration_f64(calm)
                ));
            }
        }
        is_committed
    });
    !committed.contains(&false)
}

fn print(text: impl std::fmt::Display) {
    // The reader may be `head`.
    writeln!(std::io::stdout(), "{text}").ok();
}
