//! The messages of `lazyjoin recover`. The command itself asks the workers what they have, on their
//! data ports, so that a dry run needs no quorum. It then tells the leader what to put back.

use std::collections::BTreeSet;

use lazyjoin_model::{
    Address, ClusterId, Fact, FileStats, JobId, RecoveryState, SegmentId, Site, Timestamp,
    WitnessedPosition,
};
use serde::{Deserialize, Serialize};

use crate::Fault;
use crate::packed::PackedText;
use crate::session::StoredCopy;

/// Sent to the coordinators, in this order. Each step is idempotent, and so is the whole sequence.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RecoveryStep {
    /// Changes nothing. Answered by the leader, or by any coordinator if all have lost their state.
    Status,
    /// Forms a quorum of coordinators that have lost their state. Answered like `Status`, by the
    /// leader.
    FormQuorum,
    /// Enrols the workers that are known only from the workers' disks, and withdraws the versions that
    /// workers know to have been dropped or replaced.
    Prepare { workers: Vec<(Address, Site)>, dropped: Vec<JobId> },
    /// Publishes a table. If another version has its name, it gets its
    /// [`fallback_name`](lazyjoin_model::fallback_name).
    Restore(Restoration),
    /// Lets the cluster work again. `is_complete` is false if some worker could not be inspected.
    Finish { is_complete: bool },
    /// Only on the operator's word: lets the workers delete the files of a job that made no table.
    Discard(JobId),
    /// Tells the catalog of spent and failed job names, revoked keys, endings, and the versions that are kept. It comes before `Prepare`.
    Recall(Vec<Fact>),
    /// Changes nothing. Asks which stored files a table needs, if no worker has its manifest.
    Files(JobId),
    /// Gives these versions their fallback names, unless others than the `known` ones have been
    /// [given theirs](RecoveryStatus::renamed) since the plan was made. It comes first.
    SetAside { versions: BTreeSet<JobId>, known: BTreeSet<JobId> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restoration {
    pub version: JobId,
    /// Once packed, it takes less than the command that committed it, and so fits one request.
    pub manifest: PackedText,
    /// Whether its job has other manifests, with other files. If the catalog has one of those, and that
    /// lacks files, this one takes its place if it is whole.
    pub has_rivals: bool,
    /// The version from which it takes its name, in the same command, so that no job finds the name free.
    pub displaces: Option<JobId>,
}

/// What the coordinators know.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecoveryStatus {
    pub cluster: ClusterId,
    pub has_leader: bool,
    pub state: RecoveryState,
    /// The epochs that have [proved](Fact::Disproved) to begin from a backup.
    pub disproved: Vec<u64>,
    /// Every worker that is known of, and whether it has a session with the leader.
    pub workers: Vec<(Address, bool)>,
    pub tables: Vec<(String, JobId)>,
    /// The versions that are not to be restored, since the catalog knows what became of them.
    pub settled: Vec<JobId>,
    /// The tables' versions of which the catalog has missed no confirmed drop or replacement. A worker's
    /// record of one is of an entry that was never confirmed, and that the log has gone on without.
    pub standing: Vec<JobId>,
    /// The versions that a recovery has decided to give their fallback names.
    pub renamed: BTreeSet<JobId>,
    /// How many versions have a manifest on some worker, and are unknown to the catalog.
    pub unknown_tables: u64,
    /// Whether a table lacks files after an earlier recovery, so that another manifest may be the whole one.
    pub may_mend: bool,
}

/// To a worker, with the nodes' own keys. Answered by one [`Inspected`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Inspection {
    Store,
    /// Asks for a piece of a manifest's file, from this offset. The piece at the end is empty.
    Manifest(JobId, u64),
    /// Has these copies read against their checksums, unless this incarnation has done so before.
    Copies(Vec<(SegmentId, FileStats)>),
    /// The operator has stated that the disk before this blank one is gone. It is answered like `Store`.
    AcceptBlank,
    /// Has the files at these paths of `--input` read against their checksums.
    Inputs(Vec<(String, FileStats)>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Inspected {
    Store(StoreListing),
    Manifest {
        bytes: Vec<u8>,
        written_at: Timestamp,
    },
    /// Those of the copies that are missing or damaged.
    MissingCopies(Vec<SegmentId>),
    /// Whether each is there and sound.
    Inputs(Vec<bool>),
    Failed(Fault),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoreListing {
    pub position: Option<WitnessedPosition>,
    pub segments: Vec<StoredCopy>,
    pub manifests: Vec<JobId>,
    /// What the worker has witnessed.
    pub facts: Vec<Fact>,
    pub workers: Option<KnownWorkers>,
    /// Whether the disk was empty, and has not been in a cluster with a whole catalog since.
    pub is_blank: bool,
    /// The epoch of the latest open [`Gap`](lazyjoin_model::Gap) when it stopped being blank, unless an operator has
    /// accepted it.
    pub filled_after: Option<u64>,
    pub is_ephemeral: bool,
}

/// The roster as a worker last heard it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KnownWorkers {
    pub cluster: ClusterId,
    pub present: Vec<Address>,
    /// The [hash](KnownWorkers::hash_of) of each address that it has seen leave, latest first.
    pub departed: Vec<u64>,
}

impl KnownWorkers {
    pub fn hash_of(worker: &Address) -> u64 {
        xxhash_rust::xxh3::xxh3_64(worker.0.as_bytes())
    }
}
