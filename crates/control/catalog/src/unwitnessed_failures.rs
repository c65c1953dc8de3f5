//! The failures that too few workers have recorded. Coordinators that return with old disks can forget
//! such a failure, and its job can then still commit.

use std::collections::VecDeque;

use lazyjoin_model::JobId;
use serde::{Deserialize, Serialize};

use crate::jobs::ENDED_MAX;

/// Each job with the sequence at which it failed, the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UnwitnessedFailures(VecDeque<(u64, JobId)>);

impl UnwitnessedFailures {
    pub fn sequence_of(&self, job: JobId) -> Option<u64> {
        self.0.iter().rfind(|it| it.1 == job).map(|it| it.0)
    }

    pub(crate) fn oldest(&self) -> Option<u64> {
        self.0.front().map(|it| it.0)
    }

    pub fn any_until(&self, sequence: u64) -> bool {
        self.oldest().is_some_and(|it| it <= sequence)
    }

    pub(crate) fn note(&mut self, job: JobId, sequence: u64) {
        self.0.push_back((sequence, job));
        // The catalog has forgotten the older jobs.
        self.0.drain(..self.0.len().saturating_sub(ENDED_MAX));
    }

    pub(crate) fn confirm(&mut self, sequence: u64) {
        self.0.retain(|it| it.0 > sequence);
    }
}
