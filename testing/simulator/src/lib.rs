//! A deterministic simulator, which runs a whole cluster in one thread on a virtual clock, injects
//! faults, and checks every [`Promise`].
//!
//! The leader, with its ledger, catalog and scheduler, is the production code, and so is the state
//! machine that chooses a worker's pulls. Links, racks' uplinks, disks, processors, rows, the
//! Raft quorum and the clients are models. A run is fixed by its scenario, so any failure can be replayed with a trace.
//!
//! ```text
//!  seed ---> scenario.rs --+                 +--> quorum.rs  the real leader, on a modelled log
//!                          +--> world.rs ----+--> worker/    modelled workers, on host.rs
//!  script -> script.rs ----+    (the loop)   +--> client.rs  submits, reads, cancels, retires
//!                                            +--> fault.rs   injects and heals faults
//!                                            +--> oracle/    checks the promises
//! ```
//!
//! Two other tools share this crate: [`check`] explores every state of the ledger within small
//! bounds, and [`scale`] projects the running time of a join at full size.

mod check;
mod client;
mod data;
mod departure;
mod disk;
mod edits;
mod env;
mod fault;
mod full_disks;
mod groups;
mod histories;
mod host;
mod inputs;
mod interruption;
mod limits;
mod network;
mod nights;
mod oracle;
mod priorities;
mod queries;
mod quorum;
mod racks;
mod reading_back;
mod records;
mod refreshes;
mod replicas;
pub mod scale;
mod scenario;
mod script;
mod session;
mod sweep;
mod table;
mod turnover;
mod worker;
mod world;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

pub use check::{Bounds, Checked, Counterexample, check, check_refreshes};
pub use departure::DEPARTURE_SEEDS;
pub use edits::{EDIT_SEEDS, STATEMENT_SEEDS_FROM};
pub use full_disks::FULL_DISK_SEEDS;
pub use groups::GROUP_SEEDS;
pub use histories::HISTORY_SEEDS;
pub use interruption::run_interrupted;
pub use limits::LIMIT_SEEDS;
pub use nights::NIGHT_SEEDS;
pub use oracle::{Promise, Violation};
pub use priorities::PRIORITY_SEEDS;
pub use queries::QUERY_SEEDS;
pub use racks::RACK_SEEDS;
pub use reading_back::READ_BACK_SEEDS;
pub use refreshes::{MAP_SEEDS, REFRESH_SEEDS, REWRITE_SEEDS};
pub use replicas::REPLICA_SEEDS;
pub use scenario::{ONE_COPY_SEEDS, SLOW_CPU_SEEDS_FROM};
pub use sweep::{Sweep, in_parallel, sweep};
pub use table::TABLE_SEEDS;
pub use turnover::TURNOVER_SEEDS;

use crate::scenario::Scenario;
use crate::world::World;

/// How many kinds of fault the ordinary seeds choose from.
pub const FAULT_KINDS: usize = fault::FaultKind::ALL.len();

/// By name: how often each fault was injected, each job outcome came, and each rare path was taken.
pub type Counts = BTreeMap<String, u64>;

/// The result of one simulated run.
#[derive(Debug, PartialEq)]
pub struct Report {
    /// The first promise that was broken, which ended the run.
    pub violation: Option<Violation>,
    pub counts: Counts,
    /// What all workers have written into their stores, whether it was kept or not.
    pub stored_bytes: u64,
    /// How far the virtual clock advanced.
    pub simulated: Duration,
    /// Empty unless it was asked for.
    pub trace: Vec<String>,
}

/// Runs the scenario that the random generator draws for `seed`.
pub fn run(seed: u64, is_traced: bool) -> Report {
    simulate(Scenario::draw(seed), is_traced)
}

/// Runs that scenario with other delays and choices for each `timing`. Timing 0 is that of [`run`].
pub fn run_retimed(seed: u64, timing: u64) -> Report {
    simulate(retimed(seed, timing), false)
}

/// The same with a trace.
pub fn trace_retimed(seed: u64, timing: u64) -> Report {
    simulate(retimed(seed, timing), true)
}

fn retimed(seed: u64, timing: u64) -> Scenario {
    let scenario = Scenario::draw(seed);
    Scenario { seed: scenario.seed ^ timing, ..scenario }
}

/// Runs a script with each of its timing seeds, and returns the first run that breaks a promise, or
/// else the last. Fails if the script is invalid.
pub fn run_script(script: &str, is_traced: bool) -> anyhow::Result<Report> {
    let reports = script::parse(script)?.into_iter().map(|it| simulate(it, is_traced));
    let worst = reports.reduce(|first, next| if first.violation.is_some() { first } else { next });
    Ok(worst.expect("a script has a timing seed"))
}

fn simulate(scenario: Scenario, is_traced: bool) -> Report {
    let mut world = World::new(scenario, is_traced);
    if let Err(panic) = catch_unwind(AssertUnwindSafe(|| world.run())) {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic");
        world.env.violate(Promise::NoPanic, text.into());
    }
    world.env.into_report()
}
