//! The commands of the chaos run. Each exits with 1 if a promise was broken.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use lazyjoin_chaos::check::{self, Tally};
use lazyjoin_chaos::run::stranger::{Mischief, pester};
use lazyjoin_chaos::{delta, history, run};

/// Checks lazyjoin's promises on real clusters, under concurrent clients and seeded faults
#[derive(Parser)]
enum Chaos {
    /// Run clusters, record their histories, and check them
    Run(run::Options),
    /// Strike at the moments around the commit of a Delta table in S3, and check with `deltalake`
    Delta(delta::Options),
    /// Check recorded histories again
    Check { histories: Vec<PathBuf> },
    /// Print a history in order of time
    Show { history: PathBuf },
    #[command(hide = true)]
    Stranger { mischief: Mischief, time_ms: u64, seed: u64, targets: Vec<SocketAddr> },
}

fn main() -> Result<ExitCode> {
    let tally = match Chaos::parse() {
        Chaos::Run(options) => run::run(&options)?,
        Chaos::Delta(options) => {
            return Ok(if delta::run(&options)? { ExitCode::SUCCESS } else { ExitCode::FAILURE });
        }
        Chaos::Check { histories } => {
            let mut tally = Tally::default();
            for path in histories {
                for violation in tally.add(&history::read(&path)?) {
                    println!("{}: {violation}", path.display());
                }
            }
            tally
        }
        Chaos::Show { history } => {
            print!("{}", check::timeline(&history::read(&history)?));
            return Ok(ExitCode::SUCCESS);
        }
        Chaos::Stranger { mischief, time_ms, seed, targets } => {
            println!(
                "{} connections",
                pester(mischief, &targets, Duration::from_millis(time_ms), seed)
            );
            return Ok(ExitCode::SUCCESS);
        }
    };
    print!("{tally}");
    Ok(if tally.violations == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
