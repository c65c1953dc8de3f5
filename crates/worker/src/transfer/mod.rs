//! What this worker fetches from others: the blocks of its claims, copies of segments, and loans.

mod borrow;
mod connections;
mod copy;
mod credit;
mod gauges;
mod pull;

use lazyjoin_protocol::Fault;

pub use borrow::borrow;
pub use connections::{Connections, IDLE_MAX, Peer};
pub use copy::{Arrival, copy};
pub use pull::{Delivery, pull};

/// Why a transfer failed, by who is to blame.
#[derive(Debug)]
pub enum Setback {
    /// The peer could not be reached, fell silent, or sent nonsense.
    Broken(String),
    /// The peer answered that it cannot serve the request.
    Refused(Fault),
    /// This worker could not keep what arrived.
    Local(Fault),
}

impl Setback {
    fn of_arrival(fault: Fault) -> Setback {
        match fault {
            Fault::Transfer(reason) => Setback::Broken(reason),
            fault => Setback::Local(fault),
        }
    }
}
