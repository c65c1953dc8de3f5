//! How a worker takes over the records of drops that other workers have witnessed.
//!
//! It asks for one page at a time, so that thousands of records never fill its session, and says how
//! far its disk has them, so that it is sent none twice. The leader keeps no state for the exchange.

use lazyjoin_model::Fact;
use serde::{Deserialize, Serialize};

/// Stands for all the records that the catalog had at one of its sequences.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordsMark {
    /// The quorum's epoch of the catalog's last recovery, which began its sequences anew.
    pub recovery: u64,
    pub sequence: u64,
}

/// Which records a worker wants next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordsCursor {
    /// Its disk has these.
    pub has: Option<RecordsMark>,
    /// While pages remain: where the later records end, and how many of them it has been sent.
    pub taking: Option<(RecordsMark, u32)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordsPage {
    /// Latest first.
    pub facts: Vec<Fact>,
    /// The worker's cursor once it has recorded them.
    pub next: RecordsCursor,
}
