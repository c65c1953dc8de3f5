//! Between a worker and the leading coordinator.
//!
//! ```text
//! worker                                   coordinator
//!   Hello              ------------->
//!                      <-------------      HelloReply
//!   RetainedWork       ------------->      (only after a welcome)
//!   Vec<Event> ...     <------------>      Vec<Order> ...
//! ```
//!
//! Within a session, messages arrive in order or the session ends. A worker carries on with its
//! tasks and copies between sessions, and [`RetainedWork`] lets the next leader take them over.
//! Scans under way and unanswered questions end with their session.

mod events;
mod heartbeat;
mod hello;
mod inputs;
mod jobs;
mod orders;
mod peers;
mod popular;
mod questions;
mod records;
mod scans;
mod stored;
mod tasks;

pub use events::Event;
pub use heartbeat::{
    Arrival, Computation, DOWN_AFTER, FAILURES_REPORTED_FOR, Flow, Heartbeat, HeartbeatTimes, Usage,
};
pub use hello::{Capacity, Hello, HelloReply};
pub use inputs::{
    Described, DescribedFile, DiskReport, FileState, Ground, Presence, Recognition, Sighting,
};
pub use jobs::{
    JobDescriptor, JobEvent, JobOrder, RetainedJob, RetainedWork, SieveDescriptor, StageDescriptor,
};
pub use orders::Order;
pub use peers::PeerList;
pub use popular::PopularPart;
pub use questions::{Answer, ManifestPiece, Question};
pub use records::{RecordsCursor, RecordsMark, RecordsPage};
pub use scans::{Census, NarrowKeys, Sample, Scan, Scanned};
pub use stored::{ALLOWED_FILES_MAX, Access, Link, Need, Recut, StoredCopy, StrikeMarked};
pub use tasks::{SIFTED_KEYS_MAX, Slice, Task, Twin, Written};

pub use crate::sources::{RackPreference, SourceList, Sources};
