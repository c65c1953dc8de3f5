//! How a session begins: who the worker is, and whether it is welcome.

use lazyjoin_model::{
    Address, Build, ClusterId, Incarnation, KeyId, Promise, Roster, Site, WitnessedPosition,
    WorkerId,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    pub address: Address,
    pub site: Site,
    pub build: Build,
    pub incarnation: Incarnation,
    /// The newest position in the quorum's log that the worker has witnessed.
    pub witnessed_position: Option<WitnessedPosition>,
    /// The worker's latest promise. It read the position after it gave that.
    pub promise: Option<Promise>,
    /// Whether a leader has had this very process witness a position, and its promise is synced. If
    /// not, the position was read from a disk that may have been rolled back, or a restart would undo the promise.
    pub has_witnessed: bool,
    pub capacity: Capacity,
    /// `HOSTNAME:PATH` of its `--input`, if it has one.
    pub input_path: Option<String>,
    /// The coordinators that a leader last named to it. There are none until one has been replaced.
    pub coordinators: Vec<Address>,
    /// The keys that it knows to be revoked.
    pub revoked: Vec<KeyId>,
}

impl Hello {
    /// A retired address is open only to a new process with an empty disk.
    pub fn is_retired_from(&self, roster: &Roster) -> bool {
        let last = roster.retired(&self.address);
        last.is_some_and(|last| last == self.incarnation || self.witnessed_position.is_some())
    }
}

/// What a worker has to work with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// What one join has for holding rows, which a decoded partition should fit in.
    pub join_memory_bytes: u64,
    /// Memory and scratch for runs, and for the blocks of open tasks.
    pub run_bytes_max: u64,
    pub block_bytes_max: u64,
    /// The largest task, in Parquet bytes, that the worker expects to receive without spilling it.
    pub task_bytes_max: u64,
    /// How many splits it scans at once.
    pub scans: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HelloReply {
    /// The session begins. A worker hangs up if it has seen another cluster, or a later term.
    Welcome { worker: WorkerId, cluster: ClusterId, term: u64 },
    /// This coordinator does not lead, or cannot welcome the worker yet. It has still recorded the
    /// worker's witnessed position.
    NotLeader { leader: Option<Address> },
    /// The worker's witnessed position belongs to another cluster than this one.
    WrongCluster { cluster: ClusterId },
    /// The worker must stop. Only a new process with an empty disk may enrol at its address.
    Retired,
    /// The worker must stop, since another process that is running advertises the same address.
    AddressInUse,
    /// The position in the hello has a later term than the leader's, yet comes from an epoch of the
    /// quorum that has ended, because a clock has jumped back. The worker replaces it and asks again.
    Superseded { stale: WitnessedPosition, current: WitnessedPosition },
    /// The coordinators are about to bootstrap an epoch. The worker gives the promise, and asks again.
    PromiseWanted(Promise),
    /// The worker must stop. It is ephemeral, and the files of the stable worker that has its address would
    /// be forgotten with it.
    AddressIsStable,
}

impl Capacity {
    /// What the worker may hold for the lookups of one join.
    pub fn lookup_bytes_max(self) -> u64 {
        self.task_bytes_max
    }
}
