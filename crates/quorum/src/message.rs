//! What coordinators say to each other.

use std::sync::Arc;

use lazyjoin_model::Seating;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use crate::raft::{Charter, LogId, SnapshotMeta, Types, Vote};
use crate::rules::{Era, Guidance, Offer, Position};
use crate::seats::Identity;

pub(crate) const COMMAND_BYTES_MAX: usize = 255 << 20;
pub(crate) const FRAME_BYTES_MAX: usize = 256 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Only for a peer that has this seating, or adopts it.
    Status(Seating),
    /// That identity may enter the era, under that version of the seating. It is sent, and not
    /// fetched, so that it also gets out of a leader that nobody can call.
    Welcome { to: Identity, seating: u64, charter: Arc<Charter> },
    /// Only for that very identity, in the era of that founder, under that version of the seating.
    Raft { to: Identity, founder: Identity, seating: u64, call: Call },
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
    Status(Status),
    OtherSeats(Seating),
    /// The identity is gone, or the node has none at the moment.
    Absent,
    Welcomed,
    Appended(Appended),
    Voted(VoteResponse<Types>),
    Transferred(TransferLeaderResponse<Types>),
    Installed(SnapshotResponse<Types>),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Status {
    pub identity: Identity,
    pub place: Place,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Place {
    Outside {
        offer: Offer,
        /// The one on its disk.
        era: Option<Era>,
        /// Whether an operator has lately asked it for a new cluster.
        wants_init: bool,
    },
    Inside(Inside),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Inside {
    pub charter: Arc<Charter>,
    pub guidance: Guidance,
    /// The end of the log on its disk, once it has caught up.
    pub holds: Option<Position>,
    /// How many workers are asking it where the leader is.
    pub seekers: usize,
    /// Whether it can call enough voters to win an election.
    pub is_electable: bool,
}

impl Status {
    pub fn offer(&self) -> Option<&Offer> {
        match &self.place {
            Place::Outside { offer, .. } => Some(offer),
            Place::Inside(_) => None,
        }
    }

    pub fn wants_init(&self) -> bool {
        matches!(self.place, Place::Outside { wants_init: true, .. })
    }

    pub fn inside(&self) -> Option<&Inside> {
        match &self.place {
            Place::Inside(inside) => Some(inside),
            Place::Outside { .. } => None,
        }
    }

    pub fn inside_of(&self, charter: &Charter) -> Option<&Inside> {
        self.inside().filter(|inside| inside.charter.founder == charter.founder)
    }

    pub fn era(&self) -> Option<Era> {
        match &self.place {
            Place::Outside { era, .. } => *era,
            Place::Inside(inside) => Some(inside.charter.era),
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
