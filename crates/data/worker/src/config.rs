//! A worker's settings, and the reasons why it may refuse to run.

use std::io;
use std::path::PathBuf;

use lazyjoin_model::{Address, Build, MIB, Tenure};
use lazyjoin_wire::WireError;

use crate::{MEMORY_BYTES_MIN, ScrubConfig};

#[derive(Clone, Debug)]
pub struct Config {
    pub build: Build,
    /// `HOST:PORT`. With port 0, the system picks one.
    pub listen: String,
    /// How others reach this worker, if not at `listen`.
    pub advertise: Option<Address>,
    pub coordinators: Vec<Address>,
    /// Holds the store and scratch. It may be missing, empty or old.
    pub data: PathBuf,
    /// The only folder from which attached files are read.
    pub input: Option<PathBuf>,
    /// The only folders in which `file://` URLs are read and written.
    pub shared: Vec<PathBuf>,
    /// The process's private memory stays within this plus 64 MiB.
    pub memory_bytes: u64,
    /// By default, three quarters of the most space that has been free under `data`.
    pub scratch_bytes: Option<u64>,
    /// The most scans and joins at once. Fewer run if memory is short.
    pub threads: usize,
    /// Whether its cluster will never have another worker.
    pub is_alone: bool,
    /// The most that blocks, copies and clients' files take of the link, in each direction.
    pub bandwidth_bytes_per_second: Option<u64>,
    /// By default, the advertised host.
    pub machine: Option<String>,
    pub rack: Option<String>,
    pub tenure: Tenure,
    /// For how long a draining worker is free to stay, though others could take over sooner.
    pub notice: std::time::Duration,
    pub scrub: ScrubConfig,
    /// The `lazyjoin` executable, which is run as a child process to try files that may have
    /// crashed a worker. Without it, such files are read like any other.
    pub program: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
pub enum WorkerError {
    #[error("--memory must be at least {}MiB", MEMORY_BYTES_MIN / MIB)]
    MemoryTooSmall,
    #[error("a worker needs coordinators; pass --coordinators, or set LAZYJOIN_COORDINATORS")]
    NoCoordinators,
    #[error("cannot use {} as --data: {cause}", path.display())]
    Data { path: PathBuf, cause: io::Error },
    #[error("another process is using {}; give each worker its own --data", path.display())]
    DataInUse { path: PathBuf },
    #[error(transparent)]
    Listen(#[from] WireError),
    /// Every coordinator refused the worker before its first session, for a reason that no retry
    /// can fix, such as the wrong keys.
    #[error("no coordinator will have this worker: {0}")]
    Refused(String),
    #[error(
        "this worker has been retired; switch it off, or start it with an empty --data to enrol \
         as a new one"
    )]
    Retired,
    #[error(
        "another worker that is running advertises {0} too; give each worker its own --advertise, \
         or stop the other one"
    )]
    AddressInUse(Address),
}
