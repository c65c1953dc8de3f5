//! What a leader asks workers to do in object storage. Coordinators have no credentials, and never
//! contact it.
//!
//! Every request is idempotent. Any worker can run any of them, and several may run the same one at
//! once.

use std::sync::Arc;

use lazyjoin_model::{
    Binding, Checksum, ClusterId, Commit, Compaction, DeletionVector, Encodings, FileLists,
    FileStats, Intent, JobId, LeftOut, Marks, MatchCounts, Object, Origin, OrphanObjects, Output,
    OutputFormat, Part, PartitionField, Reason, Record, Schema, Sides, Table, TableFile,
    TableIdentity, Url, WriteMode,
};
use serde::{Deserialize, Serialize};

use crate::snapshot::Snapshot;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StorageRequest {
    /// Lists the Parquet objects of a folder, or the live ones of a table. Those in which no row can
    /// pass `filter` may be left out. If the table is that of `pinned`, it is listed at that version.
    List { folder: Url, filter: Option<String>, pinned: Option<Origin>, marks: Marks },
    /// Reads the footers of these objects.
    Describe(Vec<ListedObject>, Marks),
    /// Checks that the job could write this table, and finds the layout of its files.
    Prepare(Arc<TableWrite>),
    /// Turns some of a job's pieces into files, and writes the list of those.
    Compact(Box<CompactionTask>),
    /// Checks that the job's files are there, and that it may still commit them.
    Inspect(Arc<Publication>),
    /// Makes the one write that publishes a job's result, unless the intended version exists. Any
    /// fault leaves the outcome unknown. `Unreadable` and `FailsJob` say that the store did answer,
    /// and that what it holds neither shows the outcome nor allows the write.
    Publish(Arc<Publication>, Intent),
    /// Deletes what an ended job wrote and did not publish. If it has failed and its table has a log,
    /// that is first asked whether a restored copy of this cluster has committed it.
    DeleteOrphans(OrphanObjects, Option<Box<ForgottenWrite>>),
    /// The same for a job of which the catalog may have forgotten a part, so that its table is asked.
    DeleteUnnamed(Box<ForgottenWrite>),
    /// Looks in the table for the commit of this very job. It commits nothing.
    FindCommit(Box<ForgottenWrite>),
    /// Reads the lists of this stage of a refresh, whose output is in that folder.
    Gather(JobId, Url, FileLists),
    /// Writes some of a refresh's vectors as delete files, and the list of those. `Compacted` answers it.
    WriteDeletes(Box<VectorsTask>),
    /// Asks the stores in which version they have these files.
    Stamp(Vec<Url>),
    /// Leaves a record of this refresh beside its table, so that no cluster runs its name again.
    RecordUnchanged(Box<UnchangedRefresh>),
}

/// A refresh that has found its table right as it is, and so makes no commit that could have its receipt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnchangedRefresh {
    pub write: Arc<TableWrite>,
    /// The [`Output::folder`].
    pub folder: Url,
    pub table: TableIdentity,
    /// The refresh that wrote the rows.
    pub author: JobId,
    /// The version that was right.
    pub commit: Commit,
}

/// An ended job that may have committed: it was running when the quorum was formed again, or its
/// outcome is unknown, or another cluster may have it from a backup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ForgottenWrite {
    pub job: JobId,
    pub job_name: String,
    pub table: Url,
    pub format: OutputFormat,
    /// The [`Output::folder`], or the table if the catalog has no layout of the job.
    pub folder: Url,
    /// The version that the job was reported to have committed, which an earlier run of it may have written.
    pub reported_version: Option<u64>,
    pub stand_in: Option<StandIn>,
}

/// What a table may have in place of a commit of the very job that is sought.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StandIn {
    /// The commit of another run of its name, if that had these [`TableWrite::arguments`] and inputs.
    Run {
        arguments: u64,
        inputs: Sides<Checksum>,
        other_inputs: Vec<Checksum>,
        statement_order: Vec<usize>,
    },
    /// The reported commit, under the name of another try at this [task](TableWrite::task).
    Try(String),
    /// The reported version of this table, which a refresh has left unchanged, if the table has the
    /// commit of the `author` of its rows. Old jobs lack one or both, and their author is known by its rows.
    Unchanged { table: Option<TableIdentity>, author: Option<JobId>, rows: u64 },
}

impl ForgottenWrite {
    pub fn task(&self) -> Option<&str> {
        if let Some(StandIn::Try(task)) = &self.stand_in { Some(task) } else { None }
    }
}

impl StorageRequest {
    /// The table whose metadata this is the first request of its job to read, or the first after its join.
    pub fn table_opened(&self) -> Option<&Url> {
        match self {
            StorageRequest::List { folder, .. } => Some(folder),
            StorageRequest::Prepare(write) => Some(&write.table),
            StorageRequest::FindCommit(write) => Some(&write.table),
            StorageRequest::Inspect(it) if !matches!(it.write.format, OutputFormat::Files(_)) => {
                Some(&it.write.table)
            }
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StorageResponse {
    Listed(Listed),
    /// The distinct schemas, and for each object in order, its stats and the index of its schema.
    Described {
        schemas: Vec<Schema>,
        footers: Vec<(FileStats, u32)>,
    },
    Prepared(Arc<Output>),
    Compacted,
    /// The write that would come next, and what it would add.
    Inspected {
        intent: Intent,
        totals: Commit,
        warnings: Vec<String>,
    },
    /// Answers `Prepare`, `Inspect` or `FindCommit` if the table shows that a run of the same job has
    /// committed.
    Committed(Commit),
    /// This job has written this version.
    Published(u64),
    /// Another writer has changed the table, so this intent's write has not landed and cannot now.
    /// Nor is any write that this request made still on its way.
    LostRace {
        /// Whether that change could be undone, after which a late write would land.
        is_reversible: bool,
    },
    OrphansDeleted,
    /// The table does not show the job's commit. That is no proof that the job has failed.
    NoCommit,
    /// Answers `Prepare` for a refresh.
    PreparedRefresh(Arc<Output>, Box<Base>),
    /// The files of each list.
    Gathered(Vec<Vec<TableFile>>),
    /// Those of the files that could be [stamped](Object::stamped).
    Stamped(Vec<Object>),
    Recorded,
    /// The catalog has turned this request's commit down, for this reason, and no other writer is in its way.
    CommitRefused(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    pub objects: Vec<ListedObject>,
    /// Present if the folder is the root of a table. `objects` are then exactly its files.
    pub snapshot: Option<Snapshot>,
    /// A folder above the input that the credentials do not allow to be checked for a table's log.
    pub unseen: Option<Url>,
    pub left_out: LeftOut,
    /// The version of a Delta table, or the snapshot id of an Iceberg table, which is 0 if it has none.
    pub version: Option<u64>,
    /// Absent if the name itself fixes the version, as `TABLE@v3` does.
    pub origin: Option<Origin>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListedObject {
    pub object: Object,
    pub bytes: u64,
}

/// What a table format's adapter is told of a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableWrite {
    pub job: JobId,
    pub job_name: String,
    pub is_name_generated: bool,
    /// Present if the job is a try at this task. The commit of any other try then counts as an earlier run's.
    pub task: Option<String>,
    /// A hash of the job's arguments. With `inputs`, it tells a retry from another job of its name.
    pub arguments: u64,
    /// A job's inputs are names of this cluster's tables, so there its retry may find other files in them.
    pub cluster: Option<ClusterId>,
    /// The digest of each table that the job reads, and where that table came from.
    pub inputs: Sides<(Checksum, Option<Origin>)>,
    /// The same for those that only a query's lookups and earlier stages read.
    pub other_inputs: Vec<(Checksum, Option<Origin>)>,
    /// One file of each input that has an origin, to show where that input lies.
    pub input_files: Vec<(Origin, Url)>,
    /// The name by which each such input was attached, if that was before the job.
    pub input_names: Vec<(Origin, Url)>,
    /// The columns with which each such input was read.
    pub input_columns: Vec<(Origin, Schema)>,
    pub binding: Option<Binding>,
    /// The inputs that were listed for this very job. One that a user has attached is a state of its table, chosen then.
    pub listed_inputs: Vec<Origin>,
    /// See [`JobRequest::statement_order`](lazyjoin_model::JobRequest::statement_order).
    pub statement_order: Vec<usize>,
    pub result: Schema,
    pub table: Url,
    pub format: OutputFormat,
    pub mode: WriteMode,
    pub partition_by: Vec<PartitionField>,
    /// The user vouches that no other program commits to the table while the job runs.
    pub is_sole_writer: bool,
    /// A dry run leaves the table as it is, even if an earlier commit has left it untidy.
    pub is_dry_run: bool,
    /// Present if the job is a refresh.
    pub refreshes: Option<Refreshable>,
    /// The data files that a [rewrite](WriteMode::Rewrite) removes, once those are known.
    pub removed: Option<Vec<Url>>,
}

/// A refreshed table's record, checked against its files, and those files under the id of the last refresh.
pub type Base = Result<(Record, Table), Reason>;

/// Which existing table a refresh may replace.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Refreshable {
    /// One that a refresh has made.
    OwnTable,
    AnyTable,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VectorsTask {
    pub job: JobId,
    pub output: Arc<Output>,
    pub format: OutputFormat,
    /// These two name the list that it writes.
    pub run: u64,
    pub number: u32,
    /// Data files, each with its vector in a file of the strike.
    pub vectors: Vec<(Url, DeletionVector)>,
}

/// The state that a refresh gives its table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Successor {
    pub record: Record,
    /// The files of the record's index.
    pub index: Vec<TableFile>,
    /// The whole table's files, rows and bytes.
    pub totals: Commit,
}

/// One slice of a batch of segments, whose pieces are to become files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CompactionTask {
    pub job: JobId,
    pub output: Arc<Output>,
    pub encodings: Encodings,
    pub compaction: Compaction,
    /// The number of the list that it writes.
    pub number: u32,
    /// The serials of the batch's segments.
    pub segments: Arc<[u64]>,
    pub part: Part,
    /// Those of their indexes that the leader has. The others are read from the store.
    pub indexes: std::collections::BTreeMap<u64, Vec<u8>>,
}

/// All that goes into one version of a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Publication {
    pub write: Arc<TableWrite>,
    pub output: Arc<Output>,
    pub lists: FileLists,
    /// The commit records them, for a repeat of the job to report.
    pub matches: Sides<Option<MatchCounts>>,
    pub changed_rows: Option<u64>,
    /// Present when a refresh is inspected, which stores all that its commit will need.
    pub successor: Option<Successor>,
}
