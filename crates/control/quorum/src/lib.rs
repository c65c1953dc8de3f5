//! A replicated state machine on 1, 3 or 5 coordinators, built on openraft. Unlike plain Raft, it
//! stays safe when a coordinator restarts with an old or an empty disk. It knows nothing of joins.
//!
//! # Node ids and epochs
//!
//! Raft is safe only if no node ever forgets a vote or an entry, and a process cannot tell whether
//! its disk has been rolled back. So no Raft node here outlives its process. Every start draws a
//! new *node id*, and the log on disk only saves time in catching up. The new node is *pending*
//! until one of two things happens:
//!
//! - If a majority of the voters still runs, their leader invites it, adds it as a learner, and
//!   then swaps it for the same coordinator's dead node by an ordinary membership change.
//! - Otherwise that Raft group can never elect a leader again. The lifetime of one group is an
//!   *epoch*. A majority of pending nodes *bootstraps* the next epoch from the best log among them,
//!   once [`rules::choose_bootstrapper`] is satisfied that this log lacks no confirmed commit, and the
//!   witnesses have [promised](rules::missing_promises) to follow no earlier epoch.
//!
//! If no log can be shown to be such, they all wait, and [`Quorum::obstacle`] says for whom. An
//! operator can end the wait with [`Quorum::recover`].
//!
//! # Making a commit safe
//!
//! What [`Quorum::propose`] returns is as safe as Raft makes it: it survives for as long as the
//! disks do. Workers act as witnesses against disks that are emptied or rolled back. Before the
//! caller confirms a commit to a client or deletes anything, it does three things, in this order:
//!
//! 1. It takes a [`WitnessedPosition`](lazyjoin_model::WitnessedPosition) at least as new as the
//!    commit's.
//! 2. It has that position synced by a quorum of the state's
//!    [`WitnessSets`](lazyjoin_model::WitnessSets).
//! 3. It calls [`Quorum::confirm`], which must succeed.
//!
//! A worker keeps its newest position, refuses a leader of an earlier term, and reports the
//! position to every coordinator that it calls, which passes it to [`Quorum::witness`]. A leader
//! also calls `confirm` before it welcomes a worker, so that the leader of an ended epoch cannot
//! overwrite a later epoch's position even if a clock has jumped back.
//! `journal/returning-coordinators.md` has the full argument, and `tests/model` checks it
//! exhaustively.
//!
//! # Answering a client
//!
//! `confirm` shows only that a coordinator leads its own epoch. A later one can run beside that, if a
//! standby has taken a seat. So whatever a client is told waits for [`Quorum::call_roll`] too.
//!
//! # Where things are
//!
//! ```text
//! Quorum              the handle that a coordinator holds
//! └ Supervisor        one for each process: polls the peers, and runs one node after another
//!   ├ LocalMembership the coordinators' addresses
//!   ├ PendingNode     a node that waits to join or bootstrap an epoch, perhaps on a `loan`
//!   └ RaftNode        a node in an epoch: openraft, with `store`, `network`, `barrier`, `leader`
//! rules               the safety decisions, as pure functions
//! ```

mod barrier;
mod clock;
mod error;
mod hearsay;
mod leader;
mod loan;
mod members;
mod membership;
mod message;
mod network;
mod supervisor;

mod peer;
mod pending;
mod quorum;
mod raft;
mod raft_node;
mod roll_call;
pub mod rules;
mod serve;
mod store;

pub use error::{
    ConfirmLeadershipError, InitError, ProposeError, ReplaceError, RollCallError, StartError,
};
pub use quorum::{Config, MemberState, Quorum, StateMachine};
pub use store::Migration;
