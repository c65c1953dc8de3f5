//! A worker: budgets, scratch, transfers and stored copies, around `lazyjoin-rows`.
//!
//! ```text
//!  session <--orders, events--> dispatch --asks--> pulling (pure)
//!                                  | starts
//!  compute::scan --> runs --> serve ==network==> transfer --> spool --> compute::join --> store
//! ```
//!
//! One task, the dispatcher, owns the state of every job and never waits for anything but its next
//! message. All that can block, on a processor or on a disk, runs on the threads of a `pool`.

mod budget;
mod compute;
mod config;
mod coordinators;
mod disk;
mod dispatch;
mod filtering;
mod input;
mod litter;
mod node;
mod objects;
mod outflow;
mod pool;
pub mod pulling;
mod questions;
mod quota;
mod reading;
mod runs;
mod scratch;
mod serve;
mod session;
mod spool;
mod store;
mod sums;
mod traffic;
mod transfer;
pub mod turns;
mod vitals;
mod witness;
mod worker;

pub use budget::{Budget, MEMORY_BYTES_MIN};
pub use config::{Config, WorkerError};
pub use store::segment_path;
pub use vitals::{Pulse, Vitals};
pub use worker::Worker;
