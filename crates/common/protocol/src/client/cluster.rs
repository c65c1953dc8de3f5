//! The state of the cluster and of its nodes.

use std::collections::BTreeMap;

use lazyjoin_model::{Address, Build, ClusterId, KeyInfo, Site, WorkerId, WorkerState};
use serde::{Deserialize, Serialize};

use super::{JobStatus, TableStatus};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub cluster: ClusterId,
    pub leader: Address,
    pub coordinators: Vec<CoordinatorStatus>,
    pub workers: Vec<WorkerStatus>,
    /// The workers that call, and are refused since their disks are of these other clusters.
    pub strays: Vec<(Address, ClusterId)>,
    /// The files in which these coordinators have kept the logs of other clusters that their disks came with.
    pub foreign_stores: Vec<(Address, String)>,
    /// The jobs that have not ended.
    pub jobs: Vec<JobStatus>,
    /// The tables that are short of copies.
    pub short: Vec<TableStatus>,
    /// How many tables have a manifest on some worker, and are unknown to the catalog.
    pub unknown_tables: u64,
    /// The keys that expire soon or have lately expired, and are not revoked, earliest first.
    pub expiring_keys: Vec<KeyInfo>,
    /// Why the latest change cannot be confirmed, and which workers to bring back.
    pub unconfirmed: Option<String>,
    /// What the smallest worker may hold for the lookups of one join. It is zero with no worker.
    pub lookup_bytes_max: u64,
    pub balance: Balance,
}

/// How evenly the files of named tables lie in the workers' stores.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Balance {
    /// For each worker that stores anything.
    pub stored_bytes: BTreeMap<WorkerId, u64>,
    /// Both are among the workers that are up and stay.
    pub fullest_bytes: u64,
    pub mean_bytes: u64,
    pub moving_files: u64,
    /// Whether some move would make the workers more even, though it may have to wait.
    pub is_uneven: bool,
    /// The workers that store too little, and take no files for now: they are slow or full, or have just failed.
    pub awaited: Vec<WorkerId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CoordinatorStatus {
    pub address: Address,
    /// Whether it answers the leader, and is a Raft voter rather than a learner.
    pub is_voting: bool,
    /// Absent unless it answers the leader.
    pub build: Option<Build>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub id: WorkerId,
    pub address: Address,
    pub site: Site,
    pub state: WorkerState,
    /// Absent until it has called this leader.
    pub build: Option<Build>,
    pub is_retiring: bool,
    /// Whether its last process was told to stop, and has left.
    pub has_stopped: bool,
    /// Whether its outbound link is rated slow. Readers then use it only for files that have no
    /// other holder.
    pub sends_slowly: bool,
    pub inbound_bytes_per_second: Option<u64>,
    pub outbound_bytes_per_second: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Retirement {
    NotAsked,
    UnderWay {
        /// The files that cannot yet do without the worker's copy.
        files: u64,
        bytes: u64,
        /// It rises while the copies that stay are being made or read, since one file can take long.
        steps: u64,
        /// How often the verification of the copies that stay has begun again. `files` rises then.
        restarts: u32,
        obstacle: Option<String>,
    },
    Done,
}
