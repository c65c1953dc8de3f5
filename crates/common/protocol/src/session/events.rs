//! What a worker tells the leader, grouped by subject.

use lazyjoin_model::{Checksum, InputHistory, InputState, JobId, SegmentId};
use serde::{Deserialize, Serialize};

use super::{Access, Answer, Heartbeat, JobEvent};
use crate::Fault;
use crate::parts::AnswerPart;

/// From a worker to the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    // The session
    Heartbeat(Heartbeat),
    /// Files of the answer that will follow with this number.
    AnswerPart(u64, AnswerPart),
    Answer(u64, Answer),

    // Joins
    Job(JobId, JobEvent),

    // Copies and stored files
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

    // Readers
    /// Asks whether a reader or a client may have this access to the worker.
    Authorize {
        number: u64,
        access: Access,
    },

    // Input
    /// Sent when a session begins, and whenever the state changes.
    Input(InputState),
    /// What the worker's own disk remembers of its input. It comes before a session's first `Input`.
    InputHistory(InputHistory),
    /// The file at this path under `--input` was read, and no longer has this checksum.
    InputDiffers(String, Checksum),

    // Records of drops
    /// Asks for the records of drops that its disk lacks. The next is sent only after the answer.
    RecordsWanted(super::RecordsCursor),

    // Object storage
    /// A short index that has been written for a segment, so that nobody need read it back.
    Indexed(SegmentId, Vec<u8>),

    /// The answer to the [`Order::RollCall`](super::Order::RollCall) with this number.
    Present(u64),
}
