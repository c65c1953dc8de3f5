//! A join as one worker sees it.

use std::sync::Arc;

use bytes::Bytes;
use lazyjoin_model::{
    Extent, Groups, JobId, JoinSpec, Output, Partitioning, Racks, Schema, SegmentId, Side, Sides,
    Sieve, Span, SplitId, StagePlan, TableFile, WorkerId,
};
use serde::{Deserialize, Serialize};

use super::{PopularPart, Scan, Scanned, SourceList, Task, Written};
use crate::Fault;

/// What a worker needs to know about a join.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobDescriptor {
    pub job: JobId,
    pub spec: JoinSpec,
    pub schemas: Sides<Schema>,
    pub partitioning: Partitioning,
    /// If there are any, `partitioning` lacks its popular keys, and must not be used to route a row.
    pub popular_parts: Vec<PopularPart>,
    pub extent: Extent,
    /// Some worker has to scan at least so many splits, however they are shared out.
    pub scans_min: u32,
    /// The side whose rows are worth filtering by the keys of the other.
    pub big_side: Side,
    /// The table in object storage to which segments go. A task is then written only once its
    /// segment is there.
    pub output: Option<Arc<Output>>,
    pub racks: Racks,
    /// The join is small, so its work goes ahead of what larger ones have queued.
    pub overtakes: bool,
    pub groups: Option<Groups>,
    /// Present for a stage of a refresh. `spec.how` is then [`StagePlan::scheduled_as`].
    pub stage: Option<StageDescriptor>,
    pub sieve: Option<SieveDescriptor>,
    /// For each table that rows are looked up in, every file with its holders.
    pub lookups: Vec<Vec<(Scan, Vec<WorkerId>)>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SieveDescriptor {
    pub plan: Sieve,
    /// Every split of the side whose keys it has, with the workers to ask for those.
    pub splits: Vec<(Scan, Vec<WorkerId>)>,
}

/// A stage's plan, and the files of the two sets that it names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageDescriptor {
    pub plan: StagePlan,
    pub dirty: Vec<TableFile>,
    pub wanted: Vec<TableFile>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JobOrder {
    /// The partitions whose rows scans keep: all of them, unless scratch is short. A different
    /// pass than before drops all runs, scans and sources.
    Pass(Span),
    /// Scans are done in the order given. Ends in [`JobEvent::Scanned`] or `ScanFailed`.
    Scan(Scan),
    /// Drops a split's runs, or its scan if that is not done.
    Forget(SplitId),
    /// Replaces what was known about these splits.
    Sources(SourceList),
    /// Ends in [`JobEvent::Written`] or `TaskFailed`. A task never fails for want of a source:
    /// it waits for one.
    Task(Task),
    /// Stops a task if it is under way, and forgets it. Its segment, if any, stays in the store.
    Release(SegmentId),
    /// Answers [`JobEvent::WantsPopular`].
    Popular(Bytes),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JobEvent {
    Scanned(Scanned),
    /// Also sent later, if the runs of a scanned split turn out to be damaged and are dropped.
    ScanFailed {
        split: SplitId,
        /// The pass at the time of the scan.
        pass: Span,
        fault: Fault,
    },
    /// The worker has room for more pulls than its tasks give it. It says so once, and again only
    /// after a new task or a new session.
    ReadyForTask,
    /// All of the task's blocks are here.
    Fetched(SegmentId),
    /// The segment is synced.
    Written(SegmentId, Written),
    TaskFailed(SegmentId, Fault),
    WantsPopular(PopularPart),
}

/// The work that a worker still has from earlier sessions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RetainedWork {
    pub jobs: Vec<RetainedJob>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RetainedJob {
    pub job: JobId,
    pub pass: Span,
    pub scanned: Vec<Scanned>,
    /// Every task that has neither failed nor been released, with its segment if it has one.
    pub tasks: Vec<(Task, Option<Written>)>,
}
