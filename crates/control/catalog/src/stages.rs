//! A *parent* is a job that makes its table in several *stages*, and commits once.
//!
//! A stage is a running join like any other, with its own id, plan and ledger, and its parent's name.
//! But it publishes nothing and has no outcome. Its result is a version with no name, which lives for as
//! long as the parent pins it. A stage may also read a *view*, which lists some files of other versions.
//!
//! ```text
//! Start --> running --End--> finished --the parent ends, or starts over--> tombstone
//!              `-----Fail--> tombstone, and the parent is told why
//! ```

use std::sync::Arc;

use lazyjoin_ledger::Ledger;
use lazyjoin_model::{Failure, JobId, Plan, Reason, SegmentId, Summary};
use lazyjoin_refresh::{Course, Purpose};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StageOf {
    pub parent: JobId,
    pub purpose: Purpose,
}

/// What has become of a parent's stages. Those that still run are among the running jobs, just after it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stages {
    pub finished: Vec<Arc<FinishedStage>>,
    /// The first to have failed. The parent then fails too, or starts over.
    pub failure: Option<(Purpose, Box<Failure>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FinishedStage {
    /// Also the id of its result.
    pub job: JobId,
    pub purpose: Purpose,
    pub plan: Arc<Plan>,
    pub ledger: Ledger,
    /// For each file of its result, a segment of the same group.
    pub segments: Vec<SegmentId>,
    pub summary: Summary,
}

/// A parent that is a `join --refresh`. Its own plan is that of a full join, and is never run.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Refresh {
    /// The version that it begins from, which has a record. It is `None` until a table in object storage
    /// has been looked at.
    pub base: Option<Result<JobId, Reason>>,
    pub course: Option<Arc<Course>>,
    /// The refresh that wrote a base in object storage.
    #[serde(default)]
    pub base_author: Option<JobId>,
}
