//! Jobs: the three ways to make a table, and how they end.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Failure, JoinSpec, Policy, Sides, Summary, Timestamp, Url};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JobRequest {
    /// The user's `--job-id`. A second request under the same name attaches to the first.
    pub name: String,
    pub into: String,
    pub replace: bool,
    /// How long the job may go without lasting progress before it fails.
    pub patience: Duration,
    /// When a join should have committed. It is warned of, and never enforced.
    pub deadline: Option<Timestamp>,
    pub work: Work,
}

impl JobRequest {
    /// The Delta table in S3 that the job makes, if it does not make one of the cluster's own.
    pub fn destination(&self) -> Option<Url> {
        Url::parse(&self.into).ok().filter(|_| matches!(self.work, Work::Join(_)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Work {
    Join(JoinRequest),
    /// Registers the files under this folder of the workers' `--input`, or of S3.
    Attach {
        folder: String,
        /// Whether to go ahead even if a file may lie only with workers that are down.
        allows_absent: bool,
    },
    /// The client uploads the files itself, and then names them.
    Load,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JoinRequest {
    pub tables: Sides<String>,
    pub spec: JoinSpec,
    pub policy: Policy,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    Committed(Summary),
    /// Nothing was published, and nothing ever will be.
    Failed(Failure),
}

/// What a worker shares with others that can fail as one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Site {
    pub machine: String,
    pub rack: Option<String>,
}

/// How the copies of a stored file must be spread. It is fixed when a job starts, from every
/// worker that the cluster has, so that an outage never weakens it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Redundancy {
    TwoMachines,
    /// For a cluster that has only one machine.
    TwoWorkers,
    /// For a join in one process.
    OneCopy,
    /// For a result that goes to S3. No worker keeps a copy.
    ObjectStore,
}

impl Redundancy {
    /// Whether copies on these distinct workers are enough.
    pub fn is_met<'a>(self, holders: impl IntoIterator<Item = &'a Site>) -> bool {
        let mut holders = holders.into_iter();
        let Some(first) = holders.next() else { return self == Redundancy::ObjectStore };
        match self {
            Redundancy::TwoMachines => holders.any(|site| site.machine != first.machine),
            Redundancy::TwoWorkers => holders.next().is_some(),
            Redundancy::OneCopy | Redundancy::ObjectStore => true,
        }
    }
}
