//! Scans and joins, which run on the compute pool. Each has one workspace of memory while it runs.
//! It waits for nothing but the disk, or for its input, and gives way if that hangs ([`crate::waits`]).

mod class_lists;
mod class_sets;
pub mod isolation;
mod join;
mod lookups;
mod marks;
mod past_recuts;
mod recut;
mod scan;
mod scan_file;
mod slice;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

pub use class_sets::{ClassSets, StageSets};
pub use isolation::{ISOLATED_COMMAND, read_isolated};
pub use join::{FilteredOut, JoinWork, WRITE_BUFFER_BYTES, join_fault, new_scratch};
pub use lookups::Lookups;
pub use marks::{count_marks, strike_marked};
pub use past_recuts::PastRecuts;
pub use scan::{
    KeptKeys, ScanOutcome, ScanWork, for_question, read_for_planner, resolve, sample, size_estimate,
};
pub use scan_file::{file_fault, page_spiller};
pub use slice::SharedSlice;

/// How many batches a scan or a join has processed, by which the leader tells long work from hung
/// work. It is zero until the work has a thread.
pub type Steps = Arc<AtomicU64>;
