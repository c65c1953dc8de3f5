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

use std::sync::Arc;
use std::time::Duration;

use lazyjoin_model::{
    Address, Checksum, ClusterId, Cover, Deletes, Estimate, Extent, Fact, FileStats, Incarnation,
    InputHistory, InputState, JobId, JoinSpec, KeyId, KeySample, Location, Output, Part,
    PartitionValues, Partitioning, Racks, Roster, RowChecksum, Schema, SegmentId, Side, Sides,
    Site, Span, SplitId, SplitTotals, Traffic, WitnessedPosition, WorkerId,
};
use serde::{Deserialize, Serialize};

use crate::Fault;
use crate::objects::{StorageRequest, StorageResponse};
use crate::packed::PackedText;
use crate::parts::AnswerPart;
pub use crate::sources::{RackPreference, SourceList, Sources};

/// The leader declares a worker down once it has been silent for about this long.
pub const DOWN_AFTER: Duration = Duration::from_secs(10);

/// The most files of all [`Order::AllowReads`] that a worker remembers. It asks about any others.
pub const ALLOWED_FILES_MAX: usize = 32_768;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    pub address: Address,
    pub site: Site,
    pub incarnation: Incarnation,
    /// The newest position in the quorum's log that the worker has witnessed.
    pub witnessed_position: Option<WitnessedPosition>,
    /// Whether a leader has had this very process witness a position. If not, the position was read
    /// from a disk that may have been rolled back.
    pub has_witnessed: bool,
    pub capacity: Capacity,
    /// `HOSTNAME:PATH` of its `--input`, if it has one.
    pub input_path: Option<String>,
    /// Its `--coordinators`, if that is one address. Any other may lead it to a standby.
    pub sole_coordinator: Option<Address>,
}

impl Hello {
    /// A retired address is open only to a new process with an empty disk.
    pub fn is_retired_from(&self, roster: &Roster) -> bool {
        let last = roster.retired(&self.address);
        last.is_some_and(|last| last == self.incarnation || self.witnessed_position.is_some())
    }
}

/// What a worker has to work with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// What one join has for holding rows, which a decoded partition should fit in.
    pub join_memory_bytes: u64,
    /// Memory and scratch for runs, and for the blocks of open tasks.
    pub run_bytes_max: u64,
    pub block_bytes_max: u64,
    /// The largest task, in Parquet bytes, that the worker expects to receive without spilling it.
    pub task_bytes_max: u64,
    /// How many splits it scans at once.
    pub scans: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HelloReply {
    /// The session begins. A worker hangs up if it has seen another cluster, or a later term.
    Welcome { worker: WorkerId, cluster: ClusterId, term: u64 },
    /// This coordinator does not lead, or cannot welcome the worker yet. It has still recorded the
    /// worker's witnessed position.
    NotLeader { leader: Option<Address> },
    /// The worker's witnessed position belongs to another cluster than this one.
    WrongCluster { cluster: ClusterId },
    /// The worker must stop. Only a new process with an empty disk may enrol at its address.
    Retired,
    /// The worker must stop, since another process that is running advertises the same address.
    AddressInUse,
    /// The position in the hello has a later term than the leader's, yet comes from an epoch of the
    /// quorum that has ended, because a clock has jumped back. The worker replaces it and asks again.
    Superseded { stale: WitnessedPosition, current: WitnessedPosition },
}

/// The work that a worker still has from earlier sessions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RetainedWork {
    pub jobs: Vec<RetainedJob>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RetainedJob {
    pub job: JobId,
    pub pass: Span,
    pub scanned: Vec<Scanned>,
    /// Every task that has neither failed nor been released, with its segment if it has one.
    pub tasks: Vec<(Task, Option<Written>)>,
}

/// From the leader to a worker. Orders take effect in the order in which they were sent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// The leader's sign of life, sent at least once a second. `every` is how often the worker is
    /// to send its own heartbeat, and `sent_at` comes back in [`HeartbeatTimes`].
    LeaderHeartbeat {
        every: Duration,
        sent_at: Duration,
    },
    /// Additions to the roster. The id of a retired worker can come again, with a new address.
    Peers(Arc<[(WorkerId, Address)]>),
    /// Starts a job. A worker that has it open keeps its runs and tasks.
    Open(Arc<JobDescriptor>),
    /// An order for a job that is not open is ignored.
    Job(JobId, JobOrder),
    /// Drops a job's runs, tasks and copies under way, but none of its stored segments.
    Close(JobId),
    /// Fetches a segment and syncs it. Ends in [`Event::Copied`], at once if it is already here.
    /// If the worker has written the segment's [`Twin`] with the same `stats`, it keeps that file
    /// under the segment's name too, and fetches nothing.
    Copy {
        segment: SegmentId,
        stats: FileStats,
        from: WorkerId,
    },
    /// Like `Copy`, but makes a temporary replica of an input file, which each of the
    /// `replica_sources` has at `source`.
    Replicate {
        copy: SegmentId,
        stats: FileStats,
        replica_sources: Vec<WorkerId>,
        source: Location,
    },
    AbandonCopy(SegmentId),
    /// Deletes all that is stored of a job. It follows the job's tombstone. This and the next two
    /// are the only orders that delete stored data.
    DeleteJob(JobId),
    /// Deletes segments that the job's committed manifest does not name.
    DeleteSegments(Vec<SegmentId>),
    /// Deletes a surplus copy. Unlike an orphan, it may be wanted here again later.
    Trim(SegmentId, FileStats),
    /// Ends in an [`Event::Answer`] with the same number. Questions do not wait for each other.
    Ask(u64, Question),
    /// Starts a full pass of the scrub now.
    Scrub,
    /// Nobody waits for the answer to this question any more, so the work on it must stop.
    CancelQuestion(u64),
    /// Tells a draining worker that no join needs it any more, so it can stop.
    DrainComplete,
    /// The coordinators' addresses, sent once one of them has been replaced.
    Coordinators(Vec<Address>),
    /// All the keys that are revoked. It is the first order of every session.
    Revoked(Arc<[KeyId]>),
    /// This worker's files of a committed table that somebody has begun to read. It may serve them
    /// without asking, until [`Order::RevokeReads`] or its next session.
    AllowReads {
        version: JobId,
        files: Vec<(Location, FileStats)>,
    },
    /// This version of a table has been dropped or replaced, so its files may no longer be served.
    RevokeReads(JobId),
    /// The answer to the [`Event::Authorize`] with this number.
    Authorization {
        number: u64,
        is_allowed: bool,
    },
    /// The next order reads input that a worker was reading when it was lost. Its files are to be
    /// tried in a child process first.
    IsolateNext,
    /// As [`Order::Peers`], but the whole roster. A worker keeps both on its disk for a recovery, and
    /// only this takes an address off that list.
    Members(Arc<[(WorkerId, Address)]>),
    /// For a worker whose disk may be empty or old: what others have witnessed, to be recorded if there is room.
    EarlierRecords(Vec<Fact>),
    /// What the catalog knows of the worker's input, if the worker's disk has forgotten some of that.
    InputHistory(InputHistory),
}

/// What a worker needs to know about a join.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobDescriptor {
    pub job: JobId,
    pub spec: JoinSpec,
    pub schemas: Sides<Schema>,
    pub partitioning: Partitioning,
    pub extent: Extent,
    /// The side whose rows are worth filtering by the keys of the other.
    pub big_side: Side,
    /// The table in object storage to which segments go. A task is then written only once its
    /// segment is there.
    pub output: Option<Arc<Output>>,
    pub racks: Racks,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JobOrder {
    /// The partitions whose rows scans keep: all of them, unless scratch is short. A different
    /// pass than before drops all runs, scans and sources.
    Pass(Span),
    /// Scans are done in the order given. Ends in [`JobEvent::Scanned`] or `ScanFailed`.
    Scan(Scan),
    /// Drops a split's runs, or its scan if that is not done.
    Forget(SplitId),
    /// Replaces what was known about these splits.
    Sources(SourceList),
    /// Ends in [`JobEvent::Written`] or `TaskFailed`. A task never fails for want of a source:
    /// it waits for one.
    Task(Task),
    /// Stops a task if it is under way, and forgets it. Its segment, if any, stays in the store.
    Release(SegmentId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    pub split: SplitId,
    pub location: Location,
    pub stats: FileStats,
    pub partition_values: PartitionValues,
    pub deletes: Vec<Deletes>,
    pub part: Part,
    /// Whether the runs are to keep nothing but keys.
    pub keys_only: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Task {
    pub id: SegmentId,
    pub cover: Cover,
    /// An estimate of the size of all its blocks.
    pub bytes: u64,
    /// A task that would yield more rows fails with [`Fault::TooLarge`], to be cut smaller.
    pub result_rows_max: u64,
    /// Whether to choose among a split's sources by [`RackPreference`], and not by their order.
    pub prefers_own_rack: bool,
    pub twin: Option<Twin>,
}

/// A task over the same cover, on a worker in another rack. Each of the two must write bytes that
/// depend only on its rows, so that either file can be the second copy of the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Twin {
    pub id: SegmentId,
    pub worker: WorkerId,
}

/// From a worker to the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    Heartbeat(Heartbeat),
    Job(JobId, JobEvent),
    /// On success, the copy is synced and has the right checksum.
    Copied(SegmentId, Result<(), Fault>),
    /// A stored segment was found missing or damaged, and is no longer served.
    Lost(SegmentId),
    /// Some stored manifest was found missing or damaged, and is no longer listed.
    ManifestLost,
    /// A client has stored a file of this job. That can happen after the job has ended, so the
    /// leader may have to delete it. Also sent when a file that was reported lost can be read
    /// again.
    Uploaded(JobId),
    /// Sent when a session begins, and whenever the state changes.
    Input(InputState),
    /// What the worker's own disk remembers of its input. It comes before a session's first `Input`.
    InputHistory(InputHistory),
    /// Files of the answer that will follow with this number.
    AnswerPart(u64, AnswerPart),
    Answer(u64, Answer),
    /// Asks whether a reader or a client may have this access to the worker.
    Authorize {
        number: u64,
        access: Access,
    },
}

/// All that a key other than a node's can be allowed to do at a worker's data port.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Access {
    /// Allowed if a committed table names this file, with these stats and this worker as a holder.
    Read(Location, FileStats),
    /// Allowed if this job is a load that is running.
    Upload(JobId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JobEvent {
    Scanned(Scanned),
    /// Also sent later, if the runs of a scanned split turn out to be damaged and are dropped.
    ScanFailed {
        split: SplitId,
        /// The pass at the time of the scan.
        pass: Span,
        fault: Fault,
    },
    /// The worker has room for more pulls than its tasks give it. It says so once, and again only
    /// after a new task or a new session.
    ReadyForTask,
    /// All of the task's blocks are here.
    Fetched(SegmentId),
    /// The segment is synced.
    Written(SegmentId, Written),
    TaskFailed(SegmentId, Fault),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scanned {
    pub split: SplitId,
    /// The pass at the time of the scan.
    pub pass: Span,
    pub keys_only: bool,
    pub totals: SplitTotals,
    /// The size of its runs, had every partition been kept.
    pub run_bytes: u64,
    /// The part of `run_bytes` that is in local hot partitions.
    pub local_hot_run_bytes: u64,
    /// The partitions that are far larger than others of their kind, each with its size in run
    /// bytes.
    pub heavy: Vec<(u32, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    pub stats: FileStats,
    /// The checksums of the whole rows that the task took in from each side. Before a commit, their
    /// sums must equal those of the scans.
    pub input_checksums: Sides<RowChecksum>,
    /// How many of those rows match a key that the task saw, if it could count them.
    pub matched_rows: Sides<Option<u64>>,
    /// The size of the task's blocks, or about what it would have been without a Bloom filter.
    pub block_bytes: u64,
}

/// What happened since the last heartbeat. It never waits for the disk or for a busy thread.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub interval: Duration,
    pub times: Option<HeartbeatTimes>,
    pub flows: Vec<Flow>,
    /// The peers whose last transfer failed or stalled, within the last few seconds.
    pub unreachable: Vec<WorkerId>,
    /// Each task being fetched and each copy under way.
    pub progress: Vec<Arrival>,
    /// The steps taken by each scan and join that has begun. The same work always takes the same
    /// steps on one worker, and hung work takes none, so the leader can tell slow from stuck.
    pub computing: Vec<(Computation, u64)>,
    /// The scans whose `--input` or object store has not answered since the last heartbeat. They give
    /// up their threads when other work needs those.
    pub silent_scans: Vec<Computation>,
    /// The questions, by their numbers, for which something has been read since the last heartbeat.
    pub advancing_questions: Box<[u64]>,
    /// The number of each open question that has read or written something, and the steps that it has taken.
    /// To wait behind other work that advances is a step too.
    pub answering: Vec<(u64, u64)>,
    /// The jobs that wait here for a thread, a transfer or room that another job has.
    pub queued: Vec<JobId>,
    /// Totals since the job was opened.
    pub traffic: Vec<(JobId, Traffic)>,
    /// Its work is microseconds of CPU time.
    pub processors: Usage,
    /// Its work is reads, writes and syncs, and it is busy while at least one is under way.
    pub disk: Usage,
    /// Traffic with object storage, in bytes. It shares the worker's link with `flows`.
    pub downloads: Usage,
    pub uploads: Usage,
    /// A write or a sync has been under way for several seconds.
    pub disk_stalled: bool,
    /// The worker is about to stop, and wants no new work.
    pub draining: bool,
}

/// How much of a task's input, or of a copy, has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Arrival {
    pub id: SegmentId,
    /// An estimate, which can fall when more of the input becomes known.
    pub fraction: f32,
    /// Falls only when a transfer breaks off and its bytes are thrown away. A copy adds one for each
    /// step that it takes at a slow disk.
    pub bytes: u64,
}

/// What one of a worker's resources did since the last heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// In a unit that depends on the resource.
    pub work: u64,
    /// How long the worker was waiting for the resource. It can exceed the heartbeat's interval.
    pub busy: Duration,
}

/// Timestamps from which the leader works out how long its messages queue on a worker's link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatTimes {
    /// When the latest [`Order::LeaderHeartbeat`] was sent, by the leader's clock.
    pub leader_sent_at: Duration,
    /// When the worker received it, by the worker's clock.
    pub received_at: Duration,
    /// When this heartbeat was sent, by the worker's clock.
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
            Computation::Join(task) => task.job,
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

/// A request from the leader that gets exactly one [`Answer`], unless it is cancelled.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    /// Lists the Parquet files under a folder of `--input`, and reads each to its end.
    Describe { folder: String },
    /// Lists the same files with their sizes, and reads none.
    List { folder: String },
    /// Answered at once, to show that the process still runs.
    Ping,
    /// Looks for repeated keys in some rows of a split, for a join that is about to be planned.
    Sample(Box<Sample>),
    /// Estimates how much of a split such a join would ship.
    SizeEstimate(Box<Sample>),
    /// Lists the stored segments of one job, or of all.
    Inventory(Option<JobId>),
    /// Asks which of these segments are not here, whole and synced. One that this incarnation has
    /// neither written nor checked is read against its checksum first. If the disk fails to say,
    /// the answer is [`Answer::Failed`].
    Confirm(Vec<(SegmentId, FileStats)>),
    /// Like [`Question::Confirm`], but reads every copy from the disk against its checksum, whoever
    /// wrote it.
    Verify(Vec<(SegmentId, FileStats)>),
    /// Reads these files under `--input` against their checksums.
    VerifyInputs(Vec<(String, FileStats)>),
    /// Syncs a record of these facts, and then this log position, unless the worker has a newer one.
    Witness(WitnessedPosition, Vec<Fact>),
    /// Syncs a committed job's manifest, as JSON, beside its segments.
    StoreManifest { job: JobId, manifest: PackedText },
    /// Reads the manifests that are kept here, and lists their jobs.
    Manifests,
    /// Something to do in object storage.
    StorageRequest(StorageRequest),
    /// Writes, syncs and deletes a small file, and connects to the data port of each of these peers.
    Probe(Vec<(WorkerId, Address)>),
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
    SizeEstimated(Estimate),
    Described(Described),
    /// Each path relative to `--input`, with its size.
    Listed(Vec<(String, u64)>),
    Pong,
    /// A file whose length has changed since it was stored is left out. So are the files of a folder
    /// that has been unreadable for some time.
    Inventory(Vec<StoredCopy>),
    /// Those of the segments asked about that are missing or damaged.
    MissingCopies(Vec<SegmentId>),
    /// For each file that was asked about, whether it could be read and has its checksum.
    InputsVerified(Vec<bool>),
    /// The jobs whose manifests are intact, and those whose manifests are damaged or cannot be read.
    Manifests(Vec<JobId>, Vec<JobId>),
    Synced,
    Storage(StorageResponse),
    Probed {
        disk_fault: Option<Fault>,
        unreached: Vec<WorkerId>,
    },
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
    pub files: Vec<DescribedFile>,
    pub input: InputState,
    /// The folder is empty, or the nearest one above it that exists is.
    pub is_empty_folder: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DescribedFile {
    /// Relative to `--input`.
    pub path: String,
    pub stats: FileStats,
    /// A position in [`Described::schemas`].
    pub schema_index: u32,
}

/// A segment in a worker's store, with the size and checksum that it had when it was stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredCopy {
    pub segment: SegmentId,
    pub bytes: u64,
    pub checksum: Checksum,
}

impl StoredCopy {
    pub fn new(segment: SegmentId, stats: &FileStats) -> StoredCopy {
        StoredCopy { segment, bytes: stats.bytes, checksum: stats.checksum }
    }
}
