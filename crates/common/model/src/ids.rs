//! Names for nodes, jobs and pieces of work.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Side;

/// The `HOST:PORT` at which a node can be reached. A node keeps it through any loss of its disk.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address(pub String);

impl Address {
    pub fn host(&self) -> &str {
        self.0.rsplit_once(':').map_or(&self.0, |(host, _)| host)
    }
}

/// Drawn at random when the quorum is formed, so that two clusters never mix their nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

/// A position in the quorum's log, which the leader has workers store before it tells a client of
/// a commit. A coordinator whose log ends before a worker's position has returned with an old
/// disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WitnessedPosition {
    pub cluster: ClusterId,
    pub term: u64,
    pub index: u64,
}

impl WitnessedPosition {
    /// So many low bits of a term count the elections within an epoch of the quorum.
    pub const ELECTION_BITS: u32 = 20;

    pub fn epoch(self) -> u64 {
        self.term >> Self::ELECTION_BITS
    }
}

/// A worker's word that it will follow no leader of an epoch of the quorum before this one, like an
/// acceptor's answer to a prepare in Paxos.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    pub cluster: ClusterId,
    pub epoch: u64,
    /// Drawn by the coordinator that asks, since two could pick the same epoch.
    pub token: u64,
}

impl Promise {
    /// Whether a worker that has given this promise may no longer give the `other`.
    pub fn rules_out(self, other: Promise) -> bool {
        self.cluster == other.cluster && self.epoch >= other.epoch
    }

    /// Whether a worker that has given this promise must refuse the leader of this term.
    pub fn excludes(self, cluster: ClusterId, term: u64) -> bool {
        self.cluster == cluster && self.epoch > term >> WitnessedPosition::ELECTION_BITS
    }
}

/// A worker's index in the roster, which is the catalog's list of workers. It is reused after the
/// worker has been retired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerId(pub u32);

/// One run of a worker's process. What an earlier incarnation said about its disk must be confirmed
/// again by the new one. The upper half is its [`Place`], and the lower is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

impl Incarnation {
    pub fn at(place: Place, random: u32) -> Incarnation {
        Incarnation(u64::from(place.0) << 32 | u64::from(random))
    }

    pub fn place(self) -> Place {
        Place((self.0 >> 32) as u32)
    }
}

/// A digest of the socket on which a worker listens, in one boot of one machine. The kernel gives that
/// socket to one process at a time, so a process proves that all before it in the same place have
/// ended. One that has the same address in another place proves nothing of the kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place(pub u32);

/// A join, a load or an attach: whatever makes one version of a table. Drawn at random and never
/// used twice, unlike the name that a user gives with `--job-id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId(pub u64);

/// A stored Parquet file. A task carries the id of the segment that it will become, and no id is
/// given to two tasks, so a segment's bytes never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    pub job: JobId,
    pub serial: u64,
}

/// A fixed range of rows of one input file, numbered within its side of a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SplitId {
    pub side: Side,
    pub index: u32,
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Display for WorkerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "w{}", self.0)
    }
}

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Display for SegmentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{:x}", self.job, self.serial)
    }
}

impl fmt::Display for SplitId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} split {}", self.side, self.index)
    }
}
