//! Every decision of the leading coordinator, for one term, as a pure state machine.
//!
//! Give [`Leader`] each [`Input`] with the time, and then carry out its [`Action`]s. The
//! coordinator does that with sockets and a Raft quorum, and the simulator with a virtual clock.
//! Nothing here outlives the term: the next leader starts from the catalog and from what the
//! workers report.
//!
//! `Leader` only routes inputs. Each folder holds parts that own their state, and every part is
//! handed the one `Cluster`, through which it reads the catalog, logs commands and sends orders.
//!
//! ```text
//!                                Leader
//!    .-----------.-----------.-----+-----.--------------.
//! workers/    clients/    submit/      jobs/          tables/
//! sessions,   status,     plans and    runs attaches, repairs, deletes and
//! retirement  keys,       logs new     loads, join/   authorizes reads of
//!             limits      jobs         and objects/   published tables
//!    `-----------`-----------`-----+-----'--------------'
//!                               cluster/
//!              the catalog and its log, the workers' health, the outbox
//! ```
//!
//! # A join, from submit to commit
//!
//! 1. `submit` samples the two tables, plans the join, and logs the plan.
//! 2. `jobs` starts it, once that entry is in the log and fewer than four other joins are running.
//! 3. `join` passes the workers' events to the scheduler, and turns the scheduler's steps into
//!    orders for workers and entries in the ledger.
//! 4. `join::commit` has the holders confirm their copies, and then the commit is logged.
//! 5. `cluster::log` holds back the client's reply until nothing can undo the commit.
//! 6. `tables` looks after the result's files and its manifest from then on.

mod clients;
mod cluster;
mod handover;
mod jobs;
mod join;
mod leader;
mod objects;
mod recovery;
mod submit;
mod tables;
mod workers;

use lazyjoin_catalog::Batch;
use lazyjoin_model::{
    Address, ClusterId, Membership, Role, Timestamp, WitnessedPosition, WorkerId,
};
use lazyjoin_protocol::client::{Reply, Request};
use lazyjoin_protocol::session::{Event, Order, RetainedWork};

pub use crate::clients::limits::check_schemas;
use crate::cluster::Cluster;
pub use crate::leader::Leader;
pub use crate::submit::{Analysis, Analyzed, Mode};

/// What a leader is told at the start of its term.
#[derive(Clone, Debug)]
pub struct Settings {
    pub address: Address,
    pub cluster: ClusterId,
    /// Whether results have only one copy, as they do when the whole cluster runs in one process.
    pub one_copy: bool,
    /// Whether the cluster lives for one job, inside a host such as Spark. No operator looks after
    /// it, and a worker that has gone is not expected back.
    pub is_hosted: bool,
    /// The source of ids and hash seeds. It must differ from that of every other term.
    pub seed: u64,
    /// The wall-clock time at which the term began. All later dates are counted from it.
    pub began_at: Timestamp,
}

/// Identifies a client's request, so that the reply can be matched to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// Something that has happened outside the leader.
#[derive(Clone, Debug)]
#[allow(
    clippy::large_enum_variant,
    reason = "most inputs are heartbeats, which are the large ones"
)]
pub enum Input {
    /// Due every [`Leader::tick_interval`].
    Tick,
    /// The first message of a session, after [`Leader::welcome`]: what the worker still has of the
    /// jobs that it was running.
    RetainedWork(WorkerId, RetainedWork),
    Event(WorkerId, Event),
    SessionEnded(WorkerId),
    /// A client's request, with the role of its key.
    Request(Ticket, Role, Request),
    /// The client of this request has gone, and needs no reply.
    Abandoned(Ticket),
    /// An [`Analysis`] from [`Leader::next_analysis`] has been run.
    Analyzed(Box<Analyzed>),
    /// Logs a new set of coordinators unless the catalog has it, and replies once nothing can undo
    /// it.
    ChangeMembership(Ticket, Membership),
    /// The batch of the last [`Action::Log`] is in the quorum's log.
    Logged(WitnessedPosition),
    /// The last [`Action::Confirm`] succeeded.
    Confirmed,
}

/// Something that the leader's driver must do.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Order(WorkerId, Order),
    EndSession(WorkerId),
    Reply(Ticket, Box<Reply>),
    /// Propose this batch to the quorum until it is logged or the term ends, and then send
    /// [`Input::Logged`]. Only one batch is in flight at a time.
    Log(Batch),
    /// Check with a majority of the coordinators that this one still leads, as Raft's ReadIndex
    /// does, and then send [`Input::Confirmed`]. Only one check is in flight at a time.
    Confirm,
}
