//! What a leader asks a worker, and the answers, grouped by subject.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_model::{
    Address, DeletionVector, Estimate, Fact, FileStats, InputState, JobId, KeySample, Landmark,
    Marks, MountedDisk, SegmentId, TableFile, WitnessedPosition, WorkerId, WriteMark,
};
use serde::{Deserialize, Serialize};

use super::{Described, Link, Presence, Recut, Sample, StoredCopy, StrikeMarked};
use crate::Fault;
use crate::objects::StorageRequest;
use crate::objects::StorageResponse;
use crate::packed::PackedText;

/// A request from the leader that gets exactly one [`Answer`], unless it is cancelled.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    // Health
    /// Answered at once, to show that the process still runs.
    Ping,
    /// Writes, syncs and deletes a small file, and connects to the data port of each of these peers.
    Probe(Vec<(WorkerId, Address)>),

    // Input
    /// Lists the Parquet files under a folder of `--input`, and reads each to its end, unless it is
    /// unchanged since an earlier attach. What is learnt is kept until `job` is deleted.
    Describe {
        job: JobId,
        folder: String,
        marks: Marks,
        /// Present if the attach replicates, with the worker's landmarks in the version that it replaces.
        landmarks: Option<Vec<Landmark>>,
        /// Those that earlier attaches have met on this worker.
        disks: Vec<MountedDisk>,
    },
    /// Lists the same files with their sizes, and reads none.
    List {
        folder: String,
        marks: Marks,
    },
    /// Looks up these paths under `--input`, and reads none.
    Locate(Vec<String>),
    /// Reads these files under `--input` from their disks, against their checksums. No managed copy stands in.
    VerifyInputs(Vec<(String, FileStats)>),
    /// Chooses the landmarks among these files of an attached folder.
    Landmarks {
        folder: String,
        paths: Vec<String>,
    },

    // Planning
    /// Looks for repeated keys in some rows of a split, for a join that is about to be planned.
    Sample(Box<Sample>),
    /// Estimates how much of a split such a join would ship.
    SizeEstimate(Box<Sample>),

    // Copies and stored files
    /// Lists the stored segments of one job, or of all.
    Inventory(Option<JobId>),
    /// Asks which of these segments are not here, whole and synced. One that this incarnation has
    /// neither written nor checked is read against its checksum first. If the disk fails to say,
    /// the answer is [`Answer::Failed`].
    Confirm(Vec<(SegmentId, FileStats)>),
    /// Like [`Question::Confirm`], but reads every copy from the disk against its checksum, whoever
    /// wrote it.
    Verify(Vec<(SegmentId, FileStats)>),
    /// Like [`Question::Verify`], but does not read a copy that this incarnation has read from the disk
    /// within so long, under any name, unless something has touched it since.
    VerifyOlder(Vec<(SegmentId, FileStats)>, Duration),
    /// Makes and syncs these links, and then answers as [`Question::Confirm`] does for their new names.
    Adopt(Vec<Link>),
    /// Writes and syncs one file for each partition in these segments.
    Recut(Box<Recut>),
    /// Counts the ids of each file in this list of a [rewrite](lazyjoin_model::Rewrite). It fails the job if one repeats.
    CountMarks(Box<TableFile>),
    StrikeMarked(Box<StrikeMarked>),

    // Witnesses and manifests
    /// Syncs a record of these facts, and then this log position, unless the worker has a newer one.
    Witness(WitnessedPosition, Vec<Fact>),
    /// Takes a piece of a committed job's manifest, and with the last one syncs the whole beside the
    /// job's segments. Each other piece gets [`Answer::Appended`], which the next one waits for.
    StoreManifest {
        job: JobId,
        piece: ManifestPiece,
    },
    /// Reads the manifests that are kept here, and lists their jobs.
    Manifests,

    // Object storage
    /// Something to do in object storage.
    StorageRequest(StorageRequest),
}

/// Some of a manifest's JSON. All its pieces are sent in one session.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ManifestPiece {
    /// Counts from 0.
    pub index: usize,
    pub is_last: bool,
    pub text: PackedText,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    // Health
    Pong,
    Probed {
        disk_fault: Option<Fault>,
        unreached: Vec<WorkerId>,
    },

    // Input
    Described(Described),
    /// Each path relative to `--input`, with its size, and the state of `--input` while it was listed.
    /// An unmounted one lists as empty.
    Listed(Vec<(String, u64)>, InputState),
    /// For each file that was asked about, whether it could be read and has its checksum.
    InputsVerified(Vec<Result<WriteMark, Fault>>),
    /// In the order of the question's paths.
    Located(Vec<Presence>),
    /// None, if a file has gone meanwhile.
    Landmarks(Vec<Landmark>),

    // Planning
    Sampled(KeySample),
    SizeEstimated(Estimate),

    // Copies and stored files
    /// A file whose length has changed since it was stored is left out. So are the files of a folder
    /// that has been unreadable for some time.
    Inventory(Vec<StoredCopy>),
    /// Those of the segments asked about that are missing or damaged.
    MissingCopies(Vec<SegmentId>),
    /// The new files, and the segments that can stay, with their partition values and no holders.
    Recut {
        files: Vec<TableFile>,
        /// The values of the layout's categorical leaves whose categories it does not list, unless they are too many.
        categories: BTreeMap<u32, BTreeSet<String>>,
    },
    /// Positions among the target's files, each with its number of ids.
    MarksCounted(Vec<(u32, u64)>),
    /// The file that was stored, and the vectors in it, each with its file's position in the target.
    Struck(Box<TableFile>, Vec<(u32, DeletionVector)>),

    // Witnesses and manifests
    Synced,
    /// A witness has synced the position and every fact but the failures, for which its disk has no room.
    SyncedWithoutFailures,
    /// The worker is ready for the next piece of a manifest, and keeps nothing yet.
    Appended,
    /// Every job that has a folder in the store: those whose manifests are intact, those whose
    /// manifests are damaged or cannot be read, and those that have none.
    Manifests(Vec<JobId>, Vec<JobId>, Vec<JobId>),

    // Object storage
    Storage(StorageResponse),

    // Any question
    /// `file` is the path that the fault concerns, if there is one.
    Failed {
        file: Option<String>,
        fault: Fault,
    },
}
