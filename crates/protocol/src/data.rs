//! To a worker's data port, from another worker or a client.
//!
//! A connection carries one request at a time, and may then be used for another.

use bytes::Bytes;
use lazyjoin_model::{FileFacts, JobId, Location, SegmentId, Side, Sides, Span, Tally};
use serde::{Deserialize, Serialize};

use crate::Fault;

/// The most bytes in one [`Piece::Bytes`].
pub const PIECE_BYTES_MAX: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DataRequest {
    /// Answered by any number of blocks, each a [`Piece::Block`] and then its bytes, and an end.
    Pull(Pull),
    /// Answered by the file's bytes and an end. The reader checks them against `facts` itself.
    /// No more is sent than `credit_bytes` and the [`Grant`]s that follow. A grant may cross an end
    /// with a fault, and the connection is then of no more use.
    Read { location: Location, facts: FileFacts, credit_bytes: u64 },
    /// Followed by the file's bytes and an end from the client. Answered by an end once the file
    /// has the checksum in `facts` and is synced.
    Write { segment: SegmentId, facts: FileFacts },
    /// Answered by the hash of each chunk of the file, as bytes, and an end. A worker that must
    /// first read the whole file sends empty pieces meanwhile.
    Sums { location: Location, facts: FileFacts },
    /// Answered by the bytes of one chunk and an end. The reader checks them against the sums.
    Chunk { location: Location, facts: FileFacts, index: u64 },
    /// Answered by one piece of the file, unchecked, and an end.
    Excerpt { location: Location, facts: FileFacts, start: u64, bytes: u32 },
}

/// Lets the sender of a read send so many more bytes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant(pub u64);

/// Asks for the blocks of some cells. The answer counts only when it is whole, and then it also
/// states that any cell without a block is empty.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pull {
    pub job: JobId,
    pub partitions: Span,
    /// The splits whose whole rows are wanted.
    pub rows: Sides<Vec<u32>>,
    /// The splits whose keys alone are wanted.
    pub keys: Sides<Vec<u32>>,
    /// Rows of this side are not wanted if this filter rules out their keys.
    pub filter: Option<(Side, Bytes)>,
}

impl Pull {
    pub fn wants_keys(&self) -> bool {
        !self.keys.left.is_empty() || !self.keys.right.is_empty()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Piece {
    Block {
        side: Side,
        keys_only: bool,
        partition: u32,
        rows: u32,
        bytes: u32,
    },
    Bytes(Bytes),
    End(Result<(), Fault>),
    /// Rows that a pull's filter ruled out. They count as taken in.
    Dropped(Tally),
    /// The rows in all of an answer's keys-only blocks, which are in no tally. It follows them,
    /// and only in the answer to a pull that wants keys.
    KeyRows(u64),
}
