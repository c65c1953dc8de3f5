//! What a schedule is given at each call, and what it gives back.

use lazyjoin_ledger::{Entry, Ledger};
use lazyjoin_model::{Failure, Roster, Sides, Table, WorkerId};
use lazyjoin_protocol::session::Order;

use crate::fleet::Fleet;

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
