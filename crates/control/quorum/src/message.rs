//! The messages between coordinators: Raft's own calls, and the statuses and invitations by which
//! nodes get into an epoch. Each [`Request`] gets one [`Reply`].

use std::sync::Arc;

use bytes::Bytes;
use lazyjoin_model::{Address, Build, ClusterId, Membership, WitnessedPosition};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use crate::members::{MemberIndex, NodeId};
use crate::raft::{EpochInfo, LogId, SnapshotMeta, Types, Vote};
use crate::rules::{Epoch, LeaderContact, LogPosition, LogReport};

pub(crate) const COMMAND_BYTES_MAX: usize = 255 << 20;
pub(crate) const FRAME_BYTES_MAX: usize = 256 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Asks for a [`Status`]. The peer gives one only if it has this membership, or adopts it.
    Status(Membership),
    /// Asks which address the peer advertises, and which cluster its disk belongs to. It changes
    /// nothing there.
    Identity,
    /// Asks for the last entry that the peer's process has applied. Unlike a status, that is there
    /// while the peer is between two nodes, or cannot open its disk.
    Applied,
    /// The coordinator at this address has a cluster's log, and that cluster has a seat for the peer.
    /// It says so to a peer that has another membership. This gets [`Reply::Absent`].
    Claim(Address),
    /// The coordinator at this address answers the peer's calls on this connection from now on,
    /// because the peer cannot connect to it. This gets no reply.
    Reverse(Address),
    /// Asks the pending node `of` for a piece of its log. See [`loan`](crate::loan).
    Log { of: NodeId, offset: usize },
    /// The node `to` may enter this epoch, under this version of the membership. The leader sends
    /// it unasked, so that it also arrives from a leader that accepts no connections.
    Invite { to: NodeId, membership: u64, epoch_info: Arc<EpochInfo> },
    /// A Raft call. It is answered only by the node `to`, in the epoch that `bootstrapper` began,
    /// under this version of the membership.
    Raft { to: NodeId, bootstrapper: NodeId, membership: u64, call: Call },
    /// Asks for the membership with which the peer's process started.
    Given,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Call {
    Append(AppendEntriesRequest<Types>),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    Transfer(TransferLeaderRequest<Types>),
    /// Followed by frames that add up to `bytes`.
    Snapshot {
        vote: Vote,
        meta: SnapshotMeta,
        bytes: usize,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Status(Box<Status>),
    Identity(Address, Option<ClusterId>),
    Applied(Option<WitnessedPosition>),
    /// The peer has this membership, which is not the caller's.
    OtherMembership(Membership),
    /// The node that was addressed is gone, or the coordinator has no node at the moment.
    Absent,
    Invited,
    Log(Bytes),
    Appended(Appended),
    Voted(VoteResponse<Types>),
    Transferred(TransferLeaderResponse<Types>),
    Installed(SnapshotResponse<Types>),
    Given(Membership),
}

/// What a coordinator says of its current node. Peers poll for it on every tick.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Status {
    pub node_id: NodeId,
    pub state: NodeState,
    pub build: Build,
    /// The members to which it cannot connect, and has too few connections open.
    pub unreachable: Vec<MemberIndex>,
    /// Some of the files in its folder that have other clusters' logs.
    pub foreign_stores: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum NodeState {
    Pending {
        report: Box<LogReport>,
        /// What the others have said that they had applied, even if they have since fallen silent.
        applied_elsewhere: Vec<(Address, WitnessedPosition)>,
        /// The epoch of the log on its disk.
        epoch: Option<Epoch>,
        /// Whether an operator has lately asked it for a new cluster.
        wants_init: bool,
        /// Whether an operator has lately asked it to go on without state that is lost.
        wants_recovery: bool,
        /// Whether it hears a majority of the coordinators, and none of them has a leader.
        hears_leaderless_majority: bool,
    },
    Active(ActiveStatus),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ActiveStatus {
    pub epoch_info: Arc<EpochInfo>,
    pub leader_contact: LeaderContact,
    /// The end of the log on its disk, once it has caught up.
    pub synced: Option<LogPosition>,
    /// Whether it has caught up, and has no doubt that its epoch is the latest.
    pub is_sure: bool,
    /// How many workers are asking it where the leader is.
    pub searching_workers: usize,
    /// Whether it can call enough voters to win an election.
    pub is_electable: bool,
    /// The nodes that it knows to be [cleared](crate::rules::leave_no_rival).
    pub cleared: Vec<NodeId>,
}

impl Status {
    /// Only a pending node has one.
    pub fn report(&self) -> Option<&LogReport> {
        match &self.state {
            NodeState::Pending { report, .. } => Some(report),
            NodeState::Active(_) => None,
        }
    }

    /// Whether the node is pending, and its disk has entries of a later epoch of the same cluster.
    pub fn has_log_beyond(&self, epoch_info: &EpochInfo) -> bool {
        let log = self.report().and_then(|report| report.history.as_ref());
        let end = log.filter(|it| it.cluster == epoch_info.base.cluster).and_then(|it| it.end());
        end.is_some_and(|end| end.epoch() > epoch_info.epoch)
    }

    /// Whether the node is in an epoch that has a leader.
    pub fn has_leader(&self) -> bool {
        self.active().is_some_and(|it| it.leader_contact != LeaderContact::Leaderless)
    }

    pub fn hears_leaderless_majority(&self) -> bool {
        matches!(self.state, NodeState::Pending { hears_leaderless_majority: true, .. })
    }

    pub fn wants_init(&self) -> bool {
        matches!(self.state, NodeState::Pending { wants_init: true, .. })
    }

    pub fn wants_recovery(&self) -> bool {
        matches!(self.state, NodeState::Pending { wants_recovery: true, .. })
    }

    pub fn active(&self) -> Option<&ActiveStatus> {
        match &self.state {
            NodeState::Active(active) => Some(active),
            NodeState::Pending { .. } => None,
        }
    }

    /// `Some` if the node is in this very epoch.
    pub fn active_in(&self, epoch_info: &EpochInfo) -> Option<&ActiveStatus> {
        self.active().filter(|active| active.epoch_info.bootstrapper == epoch_info.bootstrapper)
    }

    pub fn epoch(&self) -> Option<Epoch> {
        match &self.state {
            NodeState::Pending { epoch, .. } => *epoch,
            NodeState::Active(active) => Some(active.epoch_info.epoch),
        }
    }
}

/// openraft's [`AppendResult`], which does not serialise.
#[derive(Serialize, Deserialize)]
pub(crate) enum Appended {
    Through(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Through(last),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(appended: Appended) -> Self {
        match appended {
            Appended::Through(last) => Ok(last),
            Appended::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_shapes::digest;

    use super::*;

    #[test]
    fn messages_change_only_with_the_protocol_version() {
        assert_eq!(
            (lazyjoin_wire::PROTOCOL_VERSION, digest::<Request>(), digest::<Reply>()),
            (20, 3968004843, 1131818853),
            "raise the version unless no release has spoken it, and then pin these anew"
        );
    }
}
