//! The types that every other part of lazyjoin shares: jobs, tables, plans, workers and their ids.
//!
//! This crate holds data and arithmetic only, and does no I/O. Most of these types are serialized
//! in messages and in the quorum's log, so read `docs/development/formats.md` before changing their shape.
//!
//! Start with [`Cover`], which says which part of a join a piece of work accounts for, and then
//! [`Plan`], [`Table`] and [`Roster`]. The glossary is in `ARCHITECTURE.md`.

mod block_level;
mod build;
mod checks;
mod clocks;
mod cover;
mod cuts;
mod deletes;
mod destination;
mod effort;
mod estimate;
mod failure;
mod folders;
mod formats;
mod groups;
mod ids;
mod input;
mod job;
mod join;
mod keys;
mod left_out;
mod lineage;
mod maps;
mod membership;
mod objects;
mod output;
mod partition_values;
mod partitioning;
mod partners;
mod plan;
mod prints;
mod priority;
mod query;
mod racks;
mod recovery;
mod redundancy;
mod refresh;
mod region;
mod replicas;
mod resource_use;
mod rewrite;
mod roster;
mod row_checksum;
mod rules;
mod secrets;
mod side;
mod sieve;
mod span;
mod stage;
mod statement;
mod summary;
mod table;
mod timestamp;
mod units;
mod url;
mod window;
mod witnesses;
mod workers;

pub use block_level::BlockLevel;
pub use build::Build;
pub use checks::{Checks, UniqueKeys};
pub use clocks::Clocks;
pub use cover::{Cover, Extent};
pub use cuts::{Cuts, EarlierCuts};
pub use deletes::{DeleteFile, DeleteFiles, Deletes, DeletionVector};
pub use destination::{
    Binding, Commit, Compaction, FileLists, Intent, OrphanObjects, Output, OutputFormat, WriteMode,
    WriteOptions,
};
pub use effort::Effort;
pub use estimate::{Estimate, KeyCounts};
pub use failure::{
    FAILURE_UNCHECKED, FAILURE_UNWITNESSED, Failure, ForgottenState, TABLE_UNASKED, abridge,
};
pub use folders::{
    MARKER_BYTES, STORE_CLAIM, WORKER_STAMP, could_hold_rows, is_hidden, is_job_folder,
    is_left_out, is_named_parquet, is_parquet, is_table_file,
};
pub use formats::{Marks, TableFormat, has_uuid, split_version};
pub use groups::Groups;
pub use ids::{
    Address, ClusterId, Incarnation, JobId, Place, Promise, SegmentId, SplitId, WitnessedPosition,
    WorkerId,
};
pub use input::{
    InputChange, InputContents, InputHistory, InputState, Inputs, MOUNTED_DISKS_MAX, MountedDisk,
};
pub use job::{AttachOptions, JobRequest, JoinRequest, Outcome, Work, as_try};
pub use join::{Encodings, JoinSpec, JoinType, KeyPair, Policy};
pub use keys::{KeyId, KeyInfo, KeyRecord, Role};
pub use left_out::LeftOut;
pub use lineage::{Applied, Expectation, Lineage};
pub use maps::{ClassMap, HashRange, Listing, MappedFile};
pub use membership::Membership;
pub use objects::{
    DELTA_LOG_FOLDER, FILE_LIST_NAME, HIDDEN_FILE_PREFIX, HIDDEN_FOLDER, JOB_FOLDER_PREFIX, Object,
    STAGING_FOLDER,
};
pub use output::{
    ColumnStats, DataFile, Layout, PartitionField, PartitionTuple, Scalar, Transform,
};
pub use partition_values::PartitionValues;
pub use partitioning::{Fingerprint, KeySample, Partitioning, SpreadKeys};
pub use partners::Partners;
pub use plan::{LocalHotPartitions, Plan, Split};
pub use prints::{Contents, Print};
pub use priority::Priority;
pub use query::{
    Aggregate, AggregateCall, AggregateMode, Firsts, GroupingSets, Lookup, Named, Nearest, Query,
    QueryStage, SortKey, Step, Steps,
};
pub use racks::{RackId, Racks};
pub use recovery::{
    CommitOrder, Ending, Fact, Gap, NameHash, RecoveryState, fallback_name, is_fallback_name,
};
pub use redundancy::{FailureDomain, Redundancy, Site, Tenure};
pub use refresh::{
    Change, Classes, FileIdentity, Files, Group, LookupIndex, Reason, Record, RefreshKind,
    Refreshed, ResultFile,
};
pub use region::Region;
pub use replicas::{Inode, KeptFiles, Landmark, Left, Replicated, WriteMark, managed_serial};
pub use resource_use::{Bottleneck, ResourceUse, StoreRates, UplinkUse, WorkerUse};
pub use rewrite::{Fate, Marked, Rewrite};
pub use roster::{
    DataLoss, LARGE_CLUSTER_WORKERS_MIN, Roster, TINY_PULL_BYTES, WorkerRecord, are_pulls_tiny,
};
pub use row_checksum::{RowChecksum, SplitTotals};
pub use rules::{Identity, Rules};
pub use secrets::{refuse_secrets, refuse_secrets_within};
pub use side::{Side, Sides};
pub use sieve::{Sieve, SieveTotals};
pub use span::Span;
pub use stage::{Emits, KeptKey, StageHints, StageKind, StagePlan, StageTotals, VECTORS_HEADER};
pub use summary::{
    MISSED_DEADLINE, MatchCounts, Phases, StageSummary, Summary, Traffic, WorkerShare,
};
pub use table::{
    Checksum, FileStats, Location, Origin, Part, Schema, Table, TableFile, TableIdentity, digest_of,
};
pub use timestamp::Timestamp;
pub use units::{GIB, KIB, MIB};
pub use url::{ICEBERG_PREFIX, StoreKind, Url};
pub use window::{Frame, FrameEdge, Window, WindowCall, WindowFunction};
pub use witnesses::{Moves, Vouching, WitnessCounts, WitnessSets, witnesses_needed};
pub use workers::{Direction, WorkerState};
