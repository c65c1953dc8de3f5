//! All that lazyjoin does in S3: reading and writing objects, and the log of a Delta table.
//!
//! Credentials and endpoints come from this process's `AWS_*` variables, and appear in no error.
//! Every call ends after a few retries. Whether to try again is for the leader to decide.

mod bucket;
mod delta;
mod fault;
mod folder;
mod upload;

pub use bucket::{Bucket, Buckets};
pub use upload::PART_BYTES_MIN;

type Result<T> = std::result::Result<T, lazyjoin_protocol::Fault>;
