//! How far a job has got with work that no other entry of the log shows.

use serde::{Deserialize, Serialize};

/// Each new leader begins such work again, and finds some of it done. The job has gained only if that leader
/// gets to a greater mark than any before it. Earlier fields weigh more.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Mark {
    /// The files of a stage's result that have been recut, counted or struck.
    pub files_done: u64,
    /// The copies of the job's files that are known to be there.
    pub copies: u64,
    /// The steps and bytes of work that is under way.
    pub steps: u64,
}
