//! What can go wrong on a worker. The kind decides what the coordinator tries next.

use lazyjoin_model::{Failure, TableFormat};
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
    /// The file is valid, but the join cannot carry one of its values without changing it.
    #[error("{0}")]
    Unfit(String),
    /// The file is of another kind, such as CSV, and nothing is wrong with it.
    #[error("it is not a Parquet file")]
    NotParquet,
    /// The folder has a log or metadata, without which its files are not the table.
    #[error("it is {0}")]
    InTable(TableFormat),
    /// The file bears a table format's mark, which this text names.
    #[error("it {0}")]
    Marked(String),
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
    /// The task would yield about this many rows, which is more than it was allowed.
    #[error("the result would have about {rows} rows")]
    TooLarge { rows: u64 },
    #[error("not allowed with these credentials")]
    Forbidden,
    /// Object storage could not be reached, or stayed busy through every retry.
    #[error("the store is unavailable: {0}")]
    StorageUnavailable(String),
    /// Object storage has answered, and would answer this worker in the same way again.
    #[error("{0}")]
    StorageRefused(String),
    /// The worker serves a reader or a client only what its leader allows.
    #[error("it cannot reach the leader, who must allow the request")]
    NoLeader,
    /// Every worker would find the same, so the job fails with this.
    #[error("{0}")]
    FailsJob(Box<Failure>),
    /// The worker itself has dropped a request to object storage, so that another can go on.
    #[error(
        "the worker has no room for its metadata beside that of another table, and will try again"
    )]
    NoRoom,
}

/// Whether this is the text of an error at the limit on open files of the process or of the machine.
/// Other libraries pass on no more than that text.
pub fn is_lack_of_descriptors(error: &str) -> bool {
    error.contains("Too many open files")
}

/// Whether this is the text of `EIO`, which a failing device gives.
pub fn is_io_error(error: &str) -> bool {
    error.contains("(os error 5)")
}

impl From<Failure> for Fault {
    fn from(failure: Failure) -> Fault {
        Fault::FailsJob(failure.into())
    }
}
