//! Finished claims.

use std::collections::BTreeMap;

use lazyjoin_model::{Cover, FileFacts, SegmentId, Sides, Tally, WorkerId};
use serde::{Deserialize, Serialize};

use crate::Revision;

/// A Parquet file that holds the result's rows for `cover`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Segment {
    pub id: SegmentId,
    pub cover: Cover,
    pub facts: FileFacts,
    /// The input rows from which it was made.
    pub intake: Sides<Tally>,
}

/// A segment in the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Accepted {
    pub segment: Segment,
    /// Each holder, and when its copy was entered.
    pub(crate) copies: BTreeMap<WorkerId, Revision>,
}

impl Accepted {
    pub fn holders(&self) -> impl Iterator<Item = WorkerId> + Clone {
        self.copies.keys().copied()
    }

    pub fn is_held_by(&self, worker: WorkerId) -> bool {
        self.copies.contains_key(&worker)
    }
}
