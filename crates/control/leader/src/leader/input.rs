//! What the leader's driver tells it.

use lazyjoin_model::{Membership, Role, WitnessedPosition, WorkerId};
use lazyjoin_protocol::client::Request;
use lazyjoin_protocol::session::{Event, RetainedWork};

use crate::interface::Ticket;
use crate::submit::Analyzed;

/// Something that has happened outside the leader.
#[derive(Clone, Debug)]
#[allow(
    clippy::large_enum_variant,
    reason = "most inputs are heartbeats, which are the large ones"
)]
pub enum Input {
    /// Due every [`Leader::tick_interval`](crate::Leader::tick_interval).
    Tick,
    /// The first message of a session, after [`Leader::welcome`](crate::Leader::welcome): what the worker still has of the
    /// jobs that it was running.
    RetainedWork(WorkerId, RetainedWork),
    Event(WorkerId, Event),
    SessionEnded(WorkerId),
    /// A client's request, with the role of its key.
    Request(Ticket, Role, Request),
    /// The client of this request has gone, and needs no reply.
    Abandoned(Ticket),
    /// An [`Analysis`](crate::Analysis) from [`Leader::next_analysis`](crate::Leader::next_analysis) has been run.
    Analyzed(Box<Analyzed>),
    /// Logs a new set of coordinators unless the catalog has it, and replies once nothing can undo
    /// it.
    ChangeMembership(Ticket, Membership),
    /// The batch of the last [`Action::Log`](crate::Action::Log) is in the quorum's log.
    Logged(WitnessedPosition),
    /// The last [`Action::Confirm`](crate::Action::Confirm) succeeded.
    Confirmed,
}
