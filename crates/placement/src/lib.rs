//! Who scans, who receives and who keeps copies.
//!
//! [`Fleet`] is what is known of the workers and their links. A [`Schedule`] runs one join on it:
//! events go in and [`Step`]s come out. Nothing here reads a clock or a socket, and nothing here
//! is trusted: a bad decision costs time, and the ledger keeps the result right.

mod binding;
mod causes;
mod claims;
mod copies;
mod cuts;
mod fleet;
mod homes;
mod leaving;
mod links;
mod outlook;
mod plan;
mod report;
mod room;
mod schedule;
mod senders;
mod shares;
mod sizes;
mod stragglers;
mod survey;
mod threads;
mod unclaimed;
mod upkeep;
mod window;

use lazyjoin_ledger::{Entry, Ledger};
use lazyjoin_model::{Failure, Roster, Sides, Table, WorkerId};
use lazyjoin_protocol::session::Order;

pub use copies::Copies;
pub use fleet::Fleet;
pub use plan::Draft;
pub use schedule::Schedule;
pub use shares::Shares;

/// What a schedule may look at, as it was when the call began.
///
/// It is stale once a [`Step`] is queued, since no step is done until the call has returned. The
/// ledger then still admits the cells of a segment that was just accepted, and the fleet still
/// gives work to a worker that was just struck. For those, a schedule must ask its own state.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub fleet: &'a Fleet,
    pub roster: &'a Roster,
    pub ledger: &'a Ledger,
    pub tables: Sides<&'a Table>,
}

/// What a schedule wants done, in order, before it is called again.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Order(WorkerId, Order),
    /// For every worker in session.
    Broadcast(Order),
    Enter(Entry),
    /// The worker failed at something. See [`Fleet::strike`].
    Strike(WorkerId, String),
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
