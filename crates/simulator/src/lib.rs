//! Runs a whole cluster from one seed, on a virtual clock, and checks every promise.
//!
//! The leader, with its ledger, catalog and placement, is the real one, and so is the machine that
//! chooses a worker's pulls. Links, disks, rows, the quorum and the clients are models. A seed
//! fixes everything, so any failure can be replayed with a trace.
//!
//! Beside that, [`check`] explores the ledger exhaustively, and [`scale`] runs at full size.

mod check;
mod client;
mod data;
mod departure;
mod disk;
mod fault;
mod host;
mod network;
mod oracle;
mod quorum;
pub mod scale;
mod scenario;
mod session;
mod stage;
mod sweep;
mod worker;
mod world;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

pub use check::{Bounds, Checked, Counterexample, check};
pub use departure::DEPARTURE_SEEDS;
pub use oracle::{Promise, Violation};
pub use scenario::{ONE_COPY_SEEDS, SLUGGISH_SEEDS_FROM};
pub use sweep::{Sweep, in_parallel, sweep};

use crate::scenario::Scenario;
use crate::world::World;

pub const FAULT_KINDS: usize = fault::Kind::ALL.len();

/// How often each fault landed, each kind of ending came, and each rare path was taken.
pub type Counts = BTreeMap<String, u64>;

#[derive(Debug, PartialEq)]
pub struct Report {
    pub violation: Option<Violation>,
    pub counts: Counts,
    pub simulated: Duration,
    /// Empty unless it was asked for.
    pub trace: Vec<String>,
}

pub fn run(seed: u64, is_traced: bool) -> Report {
    let mut scenario = Scenario::draw(seed);
    if DEPARTURE_SEEDS.contains(&seed) {
        scenario = scenario.with_departures(seed);
    }
    let mut world = World::new(scenario, is_traced);
    if let Err(panic) = catch_unwind(AssertUnwindSafe(|| world.run())) {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic");
        world.stage.violate(Promise::NoPanic, text.into());
    }
    world.stage.into_report()
}
