//! The messages between clients, coordinators and workers. `lazyjoin-wire` carries them.
//!
//! ```text
//! client ──── client ────> coordinator <──── session ────> worker
//!   └──────────────────────── data ────────────────────────> ↑ ↓ data, to other workers
//! ```
//!
//! Each conversation has a connection of its own, so control never queues behind data. Messages are
//! encoded with postcard, which has no field names or tags: any change to the shape of one needs a
//! new `PROTOCOL_VERSION`, and `tests/version.rs` fails until it has one.

pub mod client;
pub mod data;
mod fault;
pub mod forecast;
pub mod objects;
pub mod open_join;
pub mod overview;
pub mod packed;
pub mod parts;
pub mod recovery;
pub mod session;
pub mod sizes;
pub mod snapshot;
mod sources;

pub use fault::{Fault, is_io_error, is_lack_of_descriptors};
