//! A worker: it scans, shuffles and joins rows with `lazyjoin-rows`, within a budget of memory and
//! scratch, and it stores the copies of tables. It acts on the leader's orders, and knows nothing
//! of other workers' state.
//!
//! ```text
//!  session <--orders, events--> dispatch --asks--> pulling (pure)
//!                                  | starts
//!  compute::scan --> runs --> serve ==network==> transfer --> spool --> compute::join --> store
//! ```
//!
//! One task, the dispatcher, owns the state of every job and never waits for anything but its next
//! message. All work that can block, on a processor or on a disk, runs on the threads of a `pool`.
//!
//! Apart from that path, `questions` answers the leader's queries, `authorization` decides what
//! readers may fetch, `witness` keeps the quorum's newest log position, `input` and `mount` guard
//! the `--input` folder, and `objects` talks to object storage. [`Worker`] starts them all.

mod aligned;
mod authorization;
mod blank;
mod bugs;
mod census;
mod claim;
mod compute;
mod config;
mod coordinators;
mod data_lock;
mod default_scratch;
mod deleter;
mod disk;
mod dispatch;
mod filtering;
mod folder_pool;
mod guest;
mod held;
mod input;
mod input_checks;
mod input_stamp;
mod inspection;
mod landmarks;
mod members;
mod metrics;
mod mount;
mod mounted_disks;
mod node;
mod objects;
mod outflow;
mod parts;
mod place;
mod pool;
mod postings;
mod process_memory;
mod questions;
mod quota;
mod read_steps;
mod reader;
mod runs;
mod scratch;
mod serve;
mod session;
mod sieve;
mod spool;
mod store;
mod sums;
mod traffic;
mod transfer;
mod uncopied;
mod usage;
mod waits;
mod witness;
mod worker;

pub use compute::{ISOLATED_COMMAND, read_isolated};
pub use config::{Config, WorkerError};
pub use guest::Guest;
pub use lazyjoin_budget::{Budget, MEMORY_BYTES_MIN};
pub use members::FILE_NAME as MEMBERS_FILE_NAME;
pub use metrics::{Metrics, MetricsSnapshot};
pub use process_memory::{private_bytes, resident_bytes};
pub use store::{ScrubConfig, segment_path};
pub use worker::Worker;
