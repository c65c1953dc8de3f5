//! The tasks whose job ids the cluster has chosen.
//!
//! All tries at such a task count as one job in a table with a log, which may know of a try that the
//! catalog has lost. Ids that a user has numbered by hand, such as `part.1` and `part.2`, are separate jobs.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::forgotten::hash;

/// Each try asks for its id again, so a task need be remembered only while one try lasts.
const TASKS_MAX: usize = 10_000;

/// Hashes of their names, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Tasks(VecDeque<[u8; 16]>);

impl Tasks {
    pub fn add(&mut self, task: &str) {
        let task = hash(task);
        self.0.retain(|it| *it != task);
        self.0.push_back(task);
        self.0.drain(..self.0.len().saturating_sub(TASKS_MAX));
    }

    pub fn contains(&self, task: &str) -> bool {
        self.0.contains(&hash(task))
    }
}
