//! A join whose result goes into a table of files in object storage, from the user's options to the
//! commit.
//!
//! ```text
//! WriteOptions --adapter--> Output --join--> pieces --Compaction--> lists of files
//!                                                --adapter--> Intent --adapter--> Commit
//! ```
//!
//! All of these go through the quorum's log, and none grows with the number of files.

use serde::{Deserialize, Serialize};

use crate::{Checksum, JobId, Layout, MatchCounts, Origin, PartitionField, Sides, Url};

/// What the user has said about the table that a join writes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriteOptions {
    pub format: OutputFormat,
    /// Without it, `--replace` decides between [`WriteMode::Create`] and [`WriteMode::Replace`].
    pub mode: Option<WriteMode>,
    /// If it is empty, an existing table keeps its partitioning.
    pub partition_by: Vec<PartitionField>,
    /// The size to which small files are merged, however long that takes.
    pub file_bytes: Option<u64>,
}

/// The Delta or Iceberg table that a statement changes, as its planner has read it. The job writes to that very
/// table, with those very columns, or fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Binding {
    pub origin: Origin,
    /// A hash of the columns' names, and of what each name stands for in the table's files.
    pub columns: Checksum,
}

/// Which adapter states the layout and commits the files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OutputFormat {
    #[default]
    Delta,
    Iceberg,
    /// The files are only listed, for the caller to commit. Without a layout they have the result's
    /// own columns.
    Files(Option<Layout>),
}

/// What becomes of a table that exists. Every mode creates one that does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WriteMode {
    /// The job is refused.
    Create,
    Append,
    Replace,
    /// Replaces the partitions in which the result has a row, as Spark's dynamic overwrite does.
    ReplacePartitions,
    /// Replaces the table's columns and partitioning too.
    ReplaceSchema,
    /// Removes the rows that a statement has [marked](crate::Marked). The table must exist, and be as it was read.
    Rewrite,
}

/// Where and how a job writes its files. An adapter states it before any work.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Output {
    /// The job's own folder is made inside this one.
    pub folder: Url,
    pub layout: Layout,
    /// The adapter's note of the table's state at that time, from which it finds conflicts later.
    pub base: Vec<u8>,
    pub warnings: Vec<String>,
    /// The job is a stage of a refresh whose files no reader of the table sees. Each of its segments is
    /// uploaded whole, as a [hidden file](Url::hidden_file), and the layout does not apply.
    #[serde(default)]
    pub is_hidden: bool,
}

impl Output {
    pub fn new(folder: Url, layout: Layout, base: Vec<u8>, warnings: Vec<String>) -> Output {
        Output { folder, layout, base, warnings, is_hidden: false }
    }

    /// Where a stage writes, if this is the output of its `parent`.
    pub fn of_stage(&self, parent: JobId, is_hidden: bool) -> Output {
        let top = if is_hidden { self.folder.hidden_folder() } else { self.folder.clone() };
        let (layout, (base, warnings)) = (self.layout.clone(), Default::default());
        Output { folder: top.folder_of(parent), layout, base, warnings, is_hidden }
    }

    /// The same for an earlier stage of a query. Every clean-up deletes a job's staged files.
    pub fn of_earlier_stage(&self, parent: JobId) -> Output {
        let folder = self.folder.folder_of(parent).join(crate::STAGING_FOLDER);
        Output { folder, ..self.of_stage(parent, true) }
    }
}

/// How the pieces that a job's tasks have uploaded become its files. With the job's ledger it fixes
/// every task of the compaction, so a new leader carries on where the last one stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Compaction {
    /// A random number in the names of the lists.
    pub run: u64,
    /// Files below `small_bytes` are merged into ones of about `file_bytes`.
    pub small_bytes: u64,
    pub file_bytes: u64,
    /// About the most that one task rewrites. With zero, it rewrites only the pieces that cannot be
    /// published as they are.
    pub task_bytes: u64,
}

impl Compaction {
    /// Its tasks account for the same pieces, so some may merge and others not.
    pub fn without_merging(self) -> Compaction {
        Compaction { task_bytes: 0, ..self }
    }

    pub fn merges(self) -> bool {
        self.task_bytes > 0
    }
}

/// The lists that together name a job's files. Each task of its compaction writes one, which never
/// changes once it exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileLists {
    pub run: u64,
    pub count: u32,
}

/// The logged decision to make one conditional write to a table. Any worker can make that write, any
/// number of times.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Intent {
    pub version: u64,
    /// The commit's timestamp in the table, since 1970. Nothing in lazyjoin depends on it.
    pub time_millis: u64,
    /// Whatever else the adapter needs in order to repeat the same write.
    pub token: Vec<u8>,
    /// A hash of the paths of the files that it commits.
    pub files_digest: u64,
}

/// What one version of a table has added to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Commit {
    pub version: u64,
    pub files: u64,
    pub rows: u64,
    pub bytes: u64,
    /// Those of its job's summary, if the table has kept them.
    #[serde(default)]
    pub matches: Sides<Option<MatchCounts>>,
    /// The same for [`Summary::changed_rows`](crate::Summary::changed_rows).
    #[serde(default)]
    pub changed_rows: Option<u64>,
    /// Whether it is of an earlier run of the job, whose inputs had other files.
    #[serde(default)]
    pub has_other_inputs: bool,
}

/// What an ended job may have left in a store: all of its objects except the files that it published.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OrphanObjects {
    pub job: JobId,
    /// The [`Output::folder`].
    pub folder: Url,
    /// Absent if the job is sure to have published nothing.
    pub published: Option<FileLists>,
    /// That of the job's last [`Intent`]. No data file is deleted on the word of other lists.
    pub files_digest: Option<u64>,
    /// Only then may the hidden files of the refresh that the job has replaced be deleted too.
    #[serde(default)]
    pub is_committed: bool,
}

impl WriteOptions {
    /// The result's partitioning, as far as the request states it.
    pub fn partitioning(&self) -> &[PartitionField] {
        match &self.format {
            OutputFormat::Files(Some(layout)) => &layout.partition_by,
            _ => &self.partition_by,
        }
    }
}

impl WriteMode {
    /// Whether rows of a table that exists may stay beside the result's.
    pub fn keeps_rows(self) -> bool {
        self != WriteMode::Create && !self.replaces_all()
    }

    /// Whether it removes every row that the table had.
    pub fn replaces_all(self) -> bool {
        matches!(self, WriteMode::Replace | WriteMode::ReplaceSchema)
    }
}
