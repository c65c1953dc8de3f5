//! The chronicles that the quorum keeps: a month of nightly joins in detail, and over a year of
//! them in outline.

use std::collections::VecDeque;
use std::sync::Arc;

use lazyjoin_model::JobId;
use serde::{Deserialize, Serialize};

use crate::Chronicle;

const DETAILED_MAX: usize = 31;
const KEPT_MAX: usize = 400;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Annals {
    /// With each job's name. The one that was written last comes first.
    entries: VecDeque<(JobId, String, Arc<Chronicle>)>,
}

impl Annals {
    /// Replaces what was known of the job.
    pub fn write(&mut self, job: JobId, name: String, chronicle: Arc<Chronicle>) {
        self.entries.retain(|entry| entry.0 != job);
        self.entries.push_front((job, name, chronicle));
        self.entries.truncate(KEPT_MAX);
        if let Some((.., old)) = self.entries.get_mut(DETAILED_MAX) {
            *old = old.abridged().into();
        }
    }

    pub fn get(&self, job: JobId) -> Option<&Chronicle> {
        self.iter().find(|entry| entry.0 == job).map(|(.., chronicle)| chronicle)
    }

    pub fn iter(&self) -> impl Iterator<Item = (JobId, &str, &Chronicle)> {
        self.entries.iter().map(|(job, name, chronicle)| (*job, name.as_str(), &**chronicle))
    }
}
