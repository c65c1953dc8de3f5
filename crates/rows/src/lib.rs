//! Everything that touches rows: scanning, partitioning, block encoding, the join, writing Parquet.
//!
//! ```text
//!  Parquet --scan--> runs --Merge--> blocks ==network==> blocks --join--> one Parquet segment
//! ```
//!
//! A (split, partition) cell may hold only a handful of rows, far too few to compress. So [`scan`]
//! leaves rows in *runs*, which are sorted by partition and have next to no cost for each cell, and
//! a [`Merge`] gathers a partition from many runs into compressed *blocks* when it is asked for.
//!
//! Only a predicate interprets values. They travel as Parquet stores them, one column for each
//! *leaf* of the schema, and the result is written under the input's own annotations. So every type
//! that Parquet holds comes through unchanged, including those that Arrow cannot express.
//!
//! | A row passes | and is                                                            |
//! |--------------|-------------------------------------------------------------------|
//! | `input`      | decoded from its file's pages into the columns of a batch         |
//! | `scan`       | tried by its side's predicate, given its partition, and tallied   |
//! | `run`        | packed, and sorted by partition                                   |
//! | `merge`      | gathered with its partition from many runs, and past any `filter` |
//! | `block`      | compressed for the wire, and decoded at the other end             |
//! | `join`       | tallied again, grouped by key, and paired                         |
//! | `output`     | encoded into the pages of a segment                               |
//!
//! All of those go by the join's `shape`, which comes from the tables' `schema` and `labels`, and
//! hold rows as a `column` for each leaf.
//!
//! All calls are synchronous, and this crate knows nothing of the cluster.

mod bits;
mod block;
mod column;
mod filter;
mod guard;
mod input;
mod join;
mod labels;
mod merge;
mod output;
mod overdraft;
mod run;
mod scan;
mod schema;
mod shape;
mod sums;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

pub use block::{Block, Content};
pub use filter::KeyFilter;
pub use guard::{expects_panic, guarded};
pub use input::{
    Description, FileError, Origin, Remote, Stow, describe, describe_remote, describe_with,
    stow_in_memory,
};
pub use join::{BlockHandle, Intake, JoinError, Joined, StoredBlock, join, partition_bytes_max};
pub use labels::{label, label_arrays};
pub use merge::{Merge, MergeError, ReadAt, StoredRun};
pub use run::Run;
pub use scan::{Keep, ScanError, Scanned, Split, sample, scan, survey};
pub use schema::{DeltaSchema, SchemaError, columns, unify};
pub use shape::{Shape, ShapeError, check_syntax};
pub use sums::{CHUNK_BYTES, Checksummer, ChunkSums};

/// The least `memory_bytes` within which [`scan`] and [`join`] promise to stay.
pub const MEMORY_BYTES_MIN: usize = 6 << 20;

/// What one call may use.
#[derive(Clone, Copy, Debug)]
pub struct Allowance<'a> {
    /// Covers all that the call allocates, unless single rows come near it.
    pub memory_bytes: usize,
    /// Once set, the call soon returns its `Cancelled` error.
    pub cancelled: &'a AtomicBool,
    /// Counts the batches that the call has read or written, which tells long work from hung work.
    pub steps: &'a AtomicU64,
}

impl Allowance<'_> {
    /// Is asked once for each step.
    fn is_cancelled(&self) -> bool {
        self.steps.fetch_add(1, Ordering::Relaxed);
        self.cancelled.load(Ordering::Relaxed)
    }
}
