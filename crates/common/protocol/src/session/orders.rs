//! What a leader tells a worker, grouped by subject.

use std::sync::Arc;
use std::time::Duration;

use lazyjoin_model::{
    Address, FileStats, InputHistory, JobId, KeyId, Landmark, Location, SegmentId, WorkerId,
};
use serde::{Deserialize, Serialize};

use super::{JobDescriptor, JobOrder, Need, PeerList, Question};

/// From the leader to a worker. Orders take effect in the order in which they were sent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    // The session
    /// The leader's sign of life, sent at least once a second. `every` is how often the worker is
    /// to send its own heartbeat, and `sent_at` comes back in
    /// [`HeartbeatTimes`](super::HeartbeatTimes).
    LeaderHeartbeat {
        every: Duration,
        sent_at: Duration,
        /// Whether any join is running or queued. It may need this worker's files before it is opened here.
        has_joins: bool,
        /// Whether the catalog needs no recovery, and some worker is known to have each table's manifest.
        /// Only then does nothing depend on the disk whose place an empty one has taken.
        is_whole: bool,
    },
    /// Ends in an [`Event::Answer`](super::Event::Answer) with the same number. Questions do not
    /// wait for each other.
    Ask(u64, Question),
    /// Nobody waits for the answer to this question any more, so the work on it must stop.
    CancelQuestion(u64),

    // Membership and keys
    /// Stable additions to the roster. The id of a retired worker can come again, with a new address.
    Peers(PeerList),
    /// As [`Order::Peers`], but all stable workers. A worker keeps both on its disk for a recovery, and
    /// only this takes an address off that list.
    Members(PeerList),
    /// As [`Order::Peers`], for workers that no recovery waits for.
    EphemeralPeers(PeerList),
    /// The coordinators' addresses, sent once one of them has been replaced.
    Coordinators(Vec<Address>),
    /// All the keys that are revoked. It is the first order of every session.
    Revoked(Arc<[KeyId]>),
    /// Tells a draining worker that no job needs it any more, so it can stop.
    DrainComplete,

    // Joins
    /// Starts a job. A worker that has it open keeps its runs and tasks.
    Open(Arc<JobDescriptor>),
    /// An order for a job that is not open is ignored.
    Job(JobId, JobOrder),
    /// Drops a job's runs, tasks and copies under way, but none of its stored segments.
    Close(JobId),
    /// The next order reads input that a worker was reading when it was lost. Its files are to be
    /// tried in a child process first.
    IsolateNext,

    // Copies and stored files
    /// Fetches a segment and syncs it. Ends in [`Event::Copied`](super::Event::Copied), at once if
    /// it is already here. If the worker has written the segment's [`Twin`](super::Twin) with the
    /// same `stats`, it keeps that file under the segment's name too, and fetches nothing.
    Copy {
        segment: SegmentId,
        stats: FileStats,
        from: WorkerId,
        /// For a managed copy, the attached file that `from` is to be asked for.
        attached: Option<String>,
        need: Need,
    },
    /// Like `Copy`, but makes a temporary replica of an input file, which each of the
    /// `replica_sources` has at `source`.
    Replicate {
        copy: SegmentId,
        stats: FileStats,
        replica_sources: Vec<WorkerId>,
        source: Location,
    },
    /// A temporary replica, which no table counts on, is deleted even if it has arrived.
    AbandonCopy(SegmentId),
    /// Deletes all that is stored of a job. It follows the job's tombstone. This and the next two
    /// are the only orders that delete stored data.
    DeleteJob(JobId),
    /// Deletes segments that the job's committed manifest does not name.
    DeleteSegments(Vec<SegmentId>),
    /// Deletes a surplus copy. Unlike an orphan, it may be wanted here again later.
    Trim(SegmentId, FileStats),
    /// Starts a full pass of the scrub now.
    Scrub,

    // Readers
    /// This worker's files of a committed table that somebody has begun to read. It may serve them
    /// without asking, until [`Order::RevokeReads`] or its next session.
    AllowReads { version: JobId, files: Vec<(Location, FileStats)> },
    /// This version of a table has been dropped or replaced, so its files may no longer be served.
    RevokeReads(JobId),
    /// The answer to the [`Event::Authorize`](super::Event::Authorize) with this number.
    Authorization { number: u64, is_allowed: bool },

    // What a disk may have forgotten
    /// The answer to [`Event::RecordsWanted`](super::Event::RecordsWanted).
    EarlierRecords(super::RecordsPage),
    /// What the catalog knows of the worker's input, if the worker's disk has forgotten some of that.
    InputHistory(InputHistory),
    /// Has the worker look for these, so that it can still recognize them once the user has deleted their files.
    Landmarks(Vec<Landmark>),

    /// Asks whether the worker still follows this leader. It answers with [`Event::Present`](super::Event::Present).
    RollCall(u64),
}
