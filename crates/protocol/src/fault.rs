//! What can go wrong on a worker. The kind decides what the coordinator tries next.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Fault {
    /// The file, or the runs that were asked for, are not on this worker.
    #[error("it is missing")]
    Missing,
    /// The file's bytes do not have the checksum that is on record.
    #[error("its contents have changed")]
    Changed,
    /// The bytes are as recorded, but they are not Parquet that can be read or joined. Every other
    /// copy would fail in the same way.
    #[error("{0}")]
    Unreadable(String),
    /// A row makes the side's predicate fail, as it would in every copy.
    #[error("{0}")]
    Predicate(String),
    #[error("the path leads outside --input")]
    Escapes,
    /// The worker's own `--scratch` limit was reached.
    #[error("--scratch is used up")]
    ScratchFull,
    #[error("the disk is full")]
    DiskFull,
    /// Any other I/O error, or scratch that failed its checksum.
    #[error("disk error: {0}")]
    Disk(String),
    /// The other end of a transfer failed, fell silent or sent bad bytes.
    #[error("transfer failed: {0}")]
    Transfer(String),
    /// The claim would yield about this many rows, which is more than it was allowed.
    #[error("the result would have about {rows} rows")]
    TooLarge { rows: u64 },
    #[error("not allowed with these credentials")]
    Forbidden,
    /// S3 could not be reached, or stayed busy through every retry.
    #[error("S3 is not answering: {0}")]
    S3Unavailable(String),
    /// S3 has answered, and would answer this worker in the same way again.
    #[error("{0}")]
    S3Refused(String),
}
