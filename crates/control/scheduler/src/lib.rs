//! Decides who scans, who joins and who keeps copies.
//!
//! [`Fleet`] is what is known of the workers, and of how fast their links, racks' uplinks, processors
//! and disks are. A [`Schedule`] runs one join on it: events go in, and [`Step`]s come out. Nothing
//! here reads a clock or a socket, and nothing here is trusted: a bad decision costs time, and the
//! ledger keeps the result right.
//!
//! ```text
//!  heartbeats --> fleet, resources --speeds--> forecast --> assigner     gives out tasks
//!                                                 ^    \--> stragglers   takes them back
//!  plan --> state: sizes, passes, senders, -------+     \-> accepted     keeps two copies
//!                  tasks, local_hot, copies <------------------+
//! ```
//!
//! `ARCHITECTURE.md` has the rule that all of them follow.

mod accepted;
mod assigner;
mod copies;
mod fleet;
mod forecast;
mod homes;
mod local_hot;
mod passes;
mod plan;
mod racks;
mod ranges;
mod report;
mod resource_use;
mod resources;
mod schedule;
mod senders;
mod shares;
mod sizes;
mod state;
mod store;
mod stragglers;
mod tasks;
mod unassigned;

use lazyjoin_ledger::{Entry, Ledger};
use lazyjoin_model::{Failure, Roster, Sides, Table, WorkerId};
use lazyjoin_protocol::session::Order;

pub use copies::Copies;
pub use fleet::Fleet;
pub use plan::{Draft, Survey};
pub use report::some_of;
pub use schedule::Schedule;
pub use shares::Shares;

/// What a schedule may look at, as it was when the call began.
///
/// It is stale once a [`Step`] is queued, since no step is done until the call has returned. The
/// ledger then still admits the cells of a segment that was just accepted, and the fleet still
/// gives work to a worker that was just backed off. For those, a schedule must ask its own state.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub fleet: &'a Fleet,
    pub roster: &'a Roster,
    pub ledger: &'a Ledger,
    pub tables: Sides<&'a Table>,
    /// Caps every wait for work that does not advance. It is short only while the whole join stands
    /// still, so that other workers are tried before the stall timeout fails it.
    pub wait_max: std::time::Duration,
}

impl View<'_> {
    pub(crate) fn stands_still(&self) -> bool {
        self.wait_max < std::time::Duration::MAX
    }
}

/// What a schedule wants done, in order, before it is called again.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Order(WorkerId, Order),
    /// For every worker in session.
    Broadcast(Order),
    Enter(Entry),
    /// The worker failed at something. See [`Fleet::back_off`].
    BackOff(WorkerId, String),
    /// Others are racing one of the worker's tasks, so it is backed off too. That happens at the end of
    /// healthy joins, and so is no incident to tell the user of.
    Raced(WorkerId),
    Fail(Failure),
}

/// A value for each worker, which is the default until it is first changed.
#[derive(Clone, Debug, Default)]
struct ByWorker<T> {
    values: Vec<T>,
    default: T,
}

impl<T> ByWorker<T> {
    fn iter(&self) -> impl Iterator<Item = (WorkerId, &T)> {
        self.values.iter().enumerate().map(|(index, value)| (WorkerId(index as u32), value))
    }

    fn iter_mut(&mut self) -> impl Iterator<Item = (WorkerId, &mut T)> {
        (0..).map(WorkerId).zip(&mut self.values)
    }

    fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.values.iter_mut()
    }
}

impl<T> std::ops::Index<WorkerId> for ByWorker<T> {
    type Output = T;

    fn index(&self, worker: WorkerId) -> &T {
        self.values.get(worker.0 as usize).unwrap_or(&self.default)
    }
}

impl<T: Default> std::ops::IndexMut<WorkerId> for ByWorker<T> {
    fn index_mut(&mut self, worker: WorkerId) -> &mut T {
        let index = worker.0 as usize;
        if index >= self.values.len() {
            self.values.resize_with(index + 1, T::default);
        }
        &mut self.values[index]
    }
}

/// The item with the lowest cost; the first, among equals.
fn cheapest<T>(items: impl IntoIterator<Item = T>, cost: impl Fn(&T) -> f64) -> Option<T> {
    let priced = items.into_iter().map(|item| (cost(&item), item));
    priced.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, item)| item)
}
