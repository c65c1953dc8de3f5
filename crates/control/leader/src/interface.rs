//! What the leader's driver gives it at the start of a term, and gets back from it.

use lazyjoin_catalog::Batch;
use lazyjoin_model::{Address, ClusterId, Timestamp, WorkerId};
use lazyjoin_protocol::client::Reply;
use lazyjoin_protocol::session::Order;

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
    /// Lowers the number of changed keys that a refresh may have one worker hold at once, so that
    /// a benchmark on small tables is as short of memory as one at full size.
    pub changed_keys_max: Option<u64>,
    /// The source of ids and hash seeds. It must differ from that of every other term.
    pub seed: u64,
    /// The wall-clock time at which the term began. All later dates are counted from it.
    pub began_at: Timestamp,
}

/// Identifies a client's request, so that the reply can be matched to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// Something that the leader's driver must do.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Order(WorkerId, Order),
    EndSession(WorkerId),
    Reply(Ticket, Box<Reply>),
    /// Propose this batch to the quorum until it is logged or the term ends, and then send
    /// [`Input::Logged`](crate::Input::Logged). Only one batch is in flight at a time.
    Log(Batch),
    /// Check with a majority of the coordinators that this one still leads, as Raft's ReadIndex
    /// does, and then send [`Input::Confirmed`](crate::Input::Confirmed). Only one check is in flight at a time.
    Confirm,
}
