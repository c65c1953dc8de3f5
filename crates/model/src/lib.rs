//! The words that every other part of lazyjoin shares, each as a type.
//!
//! This crate holds data and arithmetic only. The glossary is in `ARCHITECTURE.md`.

mod cover;
mod estimate;
mod failure;
mod folders;
mod ids;
mod job;
mod join;
mod labels;
mod objects;
mod partitioning;
mod plan;
mod region;
mod roster;
mod seating;
mod side;
mod span;
mod summary;
mod table;
mod tally;
mod timestamp;
mod units;
mod workers;

pub use cover::{Cover, Extent};
pub use estimate::Estimate;
pub use failure::Failure;
pub use folders::{MARKER_BYTES, is_hidden, is_named_parquet, is_table_file};
pub use ids::{Address, ClusterId, Incarnation, JobId, Mark, SegmentId, SplitId, WorkerId};
pub use job::{JobRequest, JoinRequest, Outcome, Redundancy, Site, Work};
pub use join::{How, JoinSpec, KeyPair, Policy};
pub use labels::Labels;
pub use objects::{
    DELTA_LOG_FOLDER, DELTA_OUTSIDE_S3, Intent, JOB_FOLDER_PREFIX, Leftovers, Object, Url,
};
pub use partitioning::{Fingerprint, KeySample, Partitioning};
pub use plan::{Homes, Plan, Split};
pub use region::Region;
pub use roster::{
    CROWD_WORKERS_MIN, Losses, Member, Roster, TINY_PULL_BYTES, are_pulls_tiny, witnesses_needed,
};
pub use seating::Seating;
pub use side::{Side, Sides};
pub use span::Span;
pub use summary::{Phases, Summary, Traffic, WorkerShare};
pub use table::{Checksum, FileFacts, Location, Part, Schema, Table, TableFile};
pub use tally::{SplitTotals, Tally};
pub use timestamp::Timestamp;
pub use units::{GIB, KIB, MIB};
pub use workers::{Direction, WorkerState};
