//! Between a worker and the leading coordinator.
//!
//! ```text
//! worker                                   coordinator
//!   Hello              ------------->
//!                      <-------------      Greeting
//!   Holdings           ------------->      (only after a welcome)
//!   Vec<Event> ...     <------------>      Vec<Order> ...
//! ```
//!
//! Within a session, messages arrive in order or the session ends. A worker carries on with its
//! claims and copies between sessions, and [`Holdings`] lets the next leader take them over. Scans
//! under way and unanswered questions end with their session.

use std::sync::Arc;
use std::time::Duration;

use lazyjoin_model::{
    Address, Checksum, ClusterId, Cover, Estimate, Extent, FileFacts, Incarnation, JobId, JoinSpec,
    KeySample, Labels, Location, Mark, Part, Partitioning, Schema, SegmentId, Side, Sides, Site,
    Span, SplitId, SplitTotals, Tally, Traffic, Url, WorkerId,
};
use serde::{Deserialize, Serialize};

use crate::Fault;
use crate::objects::{Errand, Finding};
pub use crate::sources::{SourceList, Sources};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    pub address: Address,
    pub site: Site,
    pub incarnation: Incarnation,
    /// The newest mark on the worker's disk.
    pub mark: Option<Mark>,
    pub capacity: Capacity,
}

/// What a worker has to work with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// What one join has for holding rows, which a decoded partition should fit in.
    pub join_memory_bytes: u64,
    /// Memory and scratch for runs, and for the blocks of open claims.
    pub run_bytes_max: u64,
    pub block_bytes_max: u64,
    /// How many splits it scans at once.
    pub scans: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Greeting {
    /// A worker hangs up if its mark is of another cluster, or of a later term.
    Welcome { worker: WorkerId, cluster: ClusterId, term: u64 },
    /// This coordinator does not lead. It has noted the worker's mark.
    Elsewhere { leader: Option<Address> },
    /// The worker's mark is of another cluster than this one.
    Stranger { cluster: ClusterId },
    /// The worker must stop. Only a new process with an empty disk may enrol at its address.
    Retired,
}

/// The work that a worker still has from earlier sessions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holdings {
    pub jobs: Vec<JobHoldings>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobHoldings {
    pub job: JobId,
    pub window: Span,
    pub scanned: Vec<Scanned>,
    /// Every claim that has neither failed nor been released, with its segment if it has one.
    pub claims: Vec<(Claim, Option<Written>)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// How often to send a heartbeat. The leader repeats this as its own sign of life, at least
    /// once a second.
    Pace {
        every: Duration,
        sent_at: Duration,
    },
    /// Additions to the roster. An id that a retired worker had can come again.
    Peers(Arc<[(WorkerId, Address)]>),
    /// Starts a job. A worker that has it open keeps its runs and claims.
    Open(Arc<Brief>),
    /// An order for a job that is not open is ignored.
    Job(JobId, JobOrder),
    /// Drops a job's runs, claims and copies under way, but none of its stored segments.
    Close(JobId),
    /// Fetches a segment and syncs it. Ends in [`Event::Copied`], at once if it is already here.
    Copy {
        segment: SegmentId,
        facts: FileFacts,
        from: WorkerId,
    },
    /// As a copy, of an input file that each of the `lenders` has at `source`.
    Borrow {
        copy: SegmentId,
        facts: FileFacts,
        lenders: Vec<WorkerId>,
        source: Location,
    },
    AbandonCopy(SegmentId),
    /// The only two orders that delete stored data. This one follows the job's tombstone.
    DeleteJob(JobId),
    /// This one follows a committed manifest that does not name them.
    DeleteSegments(Vec<SegmentId>),
    /// Ends in an [`Event::Answer`] with the same number. Questions do not wait for each other.
    Ask(u64, Question),
    /// To a worker that is draining: no join needs it any more.
    Dismiss,
    /// The quorum, once a coordinator has been replaced.
    Coordinators(Vec<Address>),
}

/// What a worker needs to know about a join.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Brief {
    pub job: JobId,
    pub spec: JoinSpec,
    pub schemas: Sides<Schema>,
    pub partitioning: Partitioning,
    pub extent: Extent,
    /// The side whose rows are worth filtering by the keys of the other.
    pub big_side: Side,
    /// The table in S3 to which segments go. A claim is then written only once its segment is there.
    pub destination: Option<Url>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JobOrder {
    /// The partitions whose rows scans keep: all of them, unless scratch is short. A different
    /// window than before drops all runs, scans and sources.
    Window(Span),
    /// Scans are done in the order given. Ends in [`JobEvent::Scanned`] or `ScanFailed`.
    Scan(Scan),
    /// Drops a split's runs, or its scan if that is not done.
    Forget(SplitId),
    /// Replaces what was known about these splits.
    Sources(SourceList),
    /// Ends in [`JobEvent::Written`] or `ClaimFailed`. A claim never fails for want of a source:
    /// it waits for one.
    Claim(Claim),
    /// Stops a claim if it is under way, and forgets it. Its segment, if any, stays in the store.
    Release(SegmentId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    pub split: SplitId,
    pub location: Location,
    pub facts: FileFacts,
    pub labels: Labels,
    pub part: Part,
    /// Whether the runs are to keep nothing but keys.
    pub keys_only: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub id: SegmentId,
    pub cover: Cover,
    /// An estimate of the size of all its blocks.
    pub bytes: u64,
    /// A claim that would yield more rows fails with [`Fault::TooLarge`], to be cut smaller.
    pub result_rows_max: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    Heartbeat(Heartbeat),
    Job(JobId, JobEvent),
    /// On success, the copy is synced and has the right checksum.
    Copied(SegmentId, Result<(), Fault>),
    /// A stored segment was found missing or damaged, and is no longer served.
    Lost(SegmentId),
    /// A client has stored a file of this job. The network can hold one up until the job has ended.
    Uploaded(JobId),
    Answer(u64, Answer),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JobEvent {
    Scanned(Scanned),
    /// Also sent later, if the runs of a scanned split turn out to be damaged and are dropped.
    ScanFailed {
        split: SplitId,
        /// The window at the time of the scan.
        window: Span,
        fault: Fault,
    },
    /// The worker has room for more pulls than its claims give it. It says so once, and again
    /// only after a new claim or a new session.
    Hungry,
    /// All of the claim's blocks are here.
    Fetched(SegmentId),
    /// The segment is synced.
    Written(SegmentId, Written),
    ClaimFailed(SegmentId, Fault),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scanned {
    pub split: SplitId,
    /// The window at the time of the scan.
    pub window: Span,
    pub keys_only: bool,
    pub totals: SplitTotals,
    /// The size of its runs, had every partition been kept.
    pub run_bytes: u64,
    /// The part of `run_bytes` that is in home partitions.
    pub home_run_bytes: u64,
    /// The partitions that took far more than others of their kind, and how much.
    pub heavy: Vec<(u32, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    pub facts: FileFacts,
    /// The whole rows that the claim took in from each side.
    pub intake: Sides<Tally>,
}

/// What happened since the last heartbeat. It never waits for the disk or for a busy thread.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub interval: Duration,
    pub stamps: Option<Stamps>,
    pub flows: Vec<Flow>,
    /// The peers whose last transfer failed or stalled, within the last few seconds.
    pub unreachable: Vec<WorkerId>,
    /// For each claim being fetched and each copy under way, the fraction that has arrived.
    pub progress: Vec<(SegmentId, f32)>,
    /// The steps taken by each scan and join that has begun. On one worker, the same work takes
    /// the same steps, and none while it hangs.
    pub computing: Vec<(Computation, u64)>,
    /// The jobs that wait here for a thread, a transfer or room that another job has.
    pub queued: Vec<JobId>,
    /// Totals since the job was opened.
    pub traffic: Vec<(JobId, Traffic)>,
    /// How long at least one read, write or sync was under way.
    pub disk_busy: Duration,
    /// A write or a sync has been under way for several seconds.
    pub disk_stalled: bool,
    /// The worker is about to stop, and wants no new work.
    pub draining: bool,
}

/// When the latest [`Order::Pace`] was sent, by the leader's clock. When it was heard and when this
/// heartbeat was sent, by the worker's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamps {
    pub pace_sent_at: Duration,
    pub pace_heard_at: Duration,
    pub sent_at: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Computation {
    Scan(JobId, SplitId),
    Join(SegmentId),
}

impl Computation {
    pub fn job(self) -> JobId {
        match self {
            Computation::Scan(job, _) => job,
            Computation::Join(claim) => claim.job,
        }
    }
}

/// What a worker received from one peer, blocks and copies together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flow {
    pub from: WorkerId,
    pub bytes: u64,
    /// How long at least one request to that peer was waiting on the network.
    pub waited_micros: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    /// Lists the Parquet files under a folder of `--input`, and reads each to its end.
    Describe { folder: String },
    /// Looks for repeated keys in some rows of a split, for a join that is about to be planned.
    Sample(Box<Sample>),
    /// Estimates how much of a split such a join would ship.
    Survey(Box<Sample>),
    /// Lists the stored segments of one job, or of all.
    Inventory(Option<JobId>),
    /// Asks which of these segments are not here, whole and synced. One that this incarnation has
    /// neither written nor checked is read against its checksum first.
    Confirm(Vec<(SegmentId, FileFacts)>),
    /// Syncs a mark, unless a newer one is there.
    Witness(Mark),
    /// Syncs a committed job's manifest, as JSON, beside its segments.
    Keep { job: JobId, manifest: Arc<str> },
    /// Something to do in S3.
    Errand(Errand),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    pub spec: JoinSpec,
    pub schemas: Sides<Schema>,
    pub seed: u64,
    pub scan: Scan,
    pub keys_max: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Sampled(KeySample),
    Surveyed(Estimate),
    Described(Described),
    /// With the `bytes` and `checksum` that each had when it was stored. A file whose length is no
    /// longer that is left out.
    Inventory(Vec<(SegmentId, u64, Checksum)>),
    Lacking(Vec<SegmentId>),
    Synced,
    Found(Finding),
    /// `file` is the path that the fault concerns, if there is one.
    Failed {
        file: Option<String>,
        fault: Fault,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Described {
    /// The distinct schemas among the files.
    pub schemas: Vec<Schema>,
    /// Each path relative to `--input`, with its facts and the position of its schema.
    pub files: Vec<(String, FileFacts, u32)>,
}
