use std::io::Write;
use std::num::NonZero;
use std::process::ExitCode;

use clap::Parser;

/// Runs the real leader through seeded faults on a virtual clock.
#[derive(Parser)]
enum Command {
    /// Runs a range of seeds, and counts the faults that landed
    Seeds {
        #[arg(default_value_t = 100_000)]
        count: u64,
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// [default: one for each core]
        #[arg(long)]
        threads: Option<NonZero<usize>>,
    },
    /// Runs one seed, and prints all that happens in it
    Replay { seed: u64 },
}

fn main() -> ExitCode {
    let (text, has_passed) = match Command::parse() {
        Command::Seeds { count, from, threads } => {
            let threads = threads.or(std::thread::available_parallelism().ok());
            let survey =
                lazyjoin_simulator::survey(from..from + count, threads.map_or(1, NonZero::get));
            (survey.to_string(), survey.violations.is_empty())
        }
        Command::Replay { seed } => {
            let report = lazyjoin_simulator::run(seed, true);
            (report.trace.join("\n"), report.violation.is_none())
        }
    };
    // The reader may be `head`.
    writeln!(std::io::stdout(), "{text}").ok();
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
