//! The client library: it submits jobs to a cluster, and moves tables in and out of it.
//!
//! Everything is a method of [`Client`], which holds only the way to the leader. Each module adds a
//! group of requests, and keeps the state of a long operation in a type of its own.
//!
//! ```text
//!  jobs, catalog, keys, membership, object_inputs ---> leader -----> the leading coordinator
//!  load ---> upload ---> placement, transfer ------------------> workers' data ports
//!  export ---> transfer, staging ------------------------------> workers' data ports
//!  read (Arrow batches), recovery -----------------------------> workers' data ports
//! ```
//!
//! A `Client` finds the leader by itself and retries across a change of leader. No call waits for
//! ever, and an [`Error`] says whether the request can still take effect. Every future may be
//! dropped: a job carries on without its client, and an export leaves no files behind.

mod catalog;
mod error;
mod export;
mod file_lists;
mod jobs;
mod keys;
mod leader;
mod load;
mod membership;
mod merging;
mod object_inputs;
mod parts;
mod placement;
mod read;
mod recovery;
mod rereadings;
mod silence;
mod staging;
mod transfer;
mod upload;

pub use error::Error;
pub use export::Exported;
pub use jobs::first_request_timeouts;
pub use leader::{Client, Timeouts};
pub use load::Files;
pub use object_inputs::temporary_table;
pub use parts::Part;
pub use read::{
    Excerpt, FileBytes, LeasedFiles, Preference, TableReader, exact_version, in_numbered_order,
};
pub use recovery::{
    Choices, Claimant, Inventory, RecoveredTable, RecoveryOptions, RecoveryReport, Store, StoredIn,
    Unseen, plan as plan_recovery,
};
pub use staging::{JOBS_RECORD, Staging};
