//! Serves every committed table of a cluster as a Delta table over read-only S3.
//!
//! A gateway runs beside a worker, and is a client of the cluster: it asks the leader for a lease on a version,
//! and passes on bytes from whichever workers hold them. It stores nothing, so all gateways give the same answers.
//!
//! ```text
//!  server --> access --> bucket --> versions --> delta_log
//!  (TLS)   (signatures)    |  \--> listing, names
//!                          \-----> transfers --> the holders
//! ```
//!
//! The name of every object but `_last_checkpoint` says which version it belongs to, and its bytes never change.
//! So a reader can fail, but cannot mix two versions.

mod access;
mod authority;
mod bucket;
mod checks;
mod conditions;
mod delta_log;
mod identity;
mod limits;
mod listing;
mod names;
mod refusal;
mod server;
mod staleness;
mod transfers;
mod versions;

pub use authority::{Authority, AuthorityError, Credentials};
pub use identity::IdentitySource;
pub use limits::memory_share;
pub use names::BUCKET;
pub use server::{Config, Gateway};
