//! A replicated state machine on 1, 3 or 5 coordinators, any of which may return with an old or an
//! empty disk. It knows nothing of joins.
//!
//! Raft is safe only among nodes that never forget, and no process can tell whether its disk is
//! old. So no Raft node here outlives its process: every start draws a new *identity*, and a disk
//! is only a head start. A newcomer gets in by one of two ways.
//!
//! - While a majority of the voters still runs, their leader lets it catch up as a learner, and
//!   then swaps it for the dead identity in its *seat*.
//! - Otherwise that Raft group, called an *era*, is over. A majority founds the next one from the
//!   best log among them, once [`rules::founder`] is satisfied that it lacks nothing confirmed.
//!
//! # Making a commit safe
//!
//! What [`Quorum::propose`] returns is as safe as Raft makes it: it survives while disks do. To
//! outlast disks that are emptied or rolled back, the caller does three things in this order,
//! before it confirms a commit to a client or deletes anything.
//!
//! 1. It has a [`Mark`](lazyjoin_model::Mark) at least as new as the commit's.
//! 2. It has that mark synced by [`witnesses_needed`](lazyjoin_model::witnesses_needed) workers.
//! 3. It calls [`Quorum::confirm`], which succeeds.
//!
//! Workers keep the newest mark, refuse a leader of an earlier term, and tell every coordinator
//! that they try, which passes it to [`Quorum::witness`]. A leader also calls `confirm` between a
//! worker's hello and its welcome, so that an ended era cannot overwrite a later one's marks even
//! if a clock has jumped back. The argument, and the exact conditions, are in
//! `journal/returning-coordinators.md`.

mod barrier;
mod error;
mod leader;
mod member;
mod message;
mod network;
mod node;
mod outside;
mod peer;
mod quorum;
mod raft;
mod reseating;
pub mod rules;
mod seats;
mod serve;
mod store;

pub use error::{ConfirmError, InitError, ProposeError, ReplaceError, StartError};
pub use quorum::{Config, Machine, Quorum, Standing};
