//! A worker's sign of life, with what its links, processors and disk have done.

use std::time::Duration;

use lazyjoin_model::{JobId, KeptKey, Part, SegmentId, SplitId, Traffic, WorkerId};
use serde::{Deserialize, Serialize};

use super::Capacity;

/// The leader declares a worker down once it has been silent for about this long.
pub const DOWN_AFTER: Duration = Duration::from_secs(10);
/// For how long heartbeats name a peer as unreachable after a transfer from it has failed.
pub const FAILURES_REPORTED_FOR: Duration = Duration::from_secs(5);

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
    /// What it has read and written on its disks, also to read copies back.
    pub disk_bytes: u64,
    /// Traffic with object storage, in bytes. It shares the worker's link with `flows`.
    pub downloads: Usage,
    pub uploads: Usage,
    /// For how long some segment waited to be in object storage, and some transfer with that waited for `--bandwidth`.
    pub uploading: Duration,
    pub capped: Duration,
    /// A write or a sync has been under way for several seconds.
    pub disk_stalled: bool,
    /// The worker is about to stop, and wants no new work.
    pub draining: bool,
    /// For how long after it began to drain the worker is free to stay, if that saves work.
    pub notice: Duration,
    /// Objects whose kept parts have changed since the leader was last told, each with those that are kept now.
    pub kept: Box<[(KeptKey, Vec<Part>)]>,
    /// What the worker has now, if its scratch has grown beyond that of its hello.
    pub capacity: Option<Box<Capacity>>,
}

impl Heartbeat {
    pub fn is_receiving(&self) -> bool {
        self.flows.iter().any(|it| it.bytes > 0)
    }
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
    /// When the latest [`Order::LeaderHeartbeat`](super::Order::LeaderHeartbeat) was sent, by the
    /// leader's clock.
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
