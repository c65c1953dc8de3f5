//! Scans and joins. Each has one workspace while it runs, and waits for nothing but the disk,
//! or for S3 if a scan's file is there.

mod join;
mod opened;
mod scan;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

pub use join::JoinWork;
pub use opened::{file_fault, stow};
pub use scan::{ScanOutcome, ScanWork, sample, survey};

/// How far a scan or a join is. It is zero until the work has a thread.
pub type Steps = Arc<AtomicU64>;
