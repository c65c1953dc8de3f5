//! The members of the quorum, and the short-lived Raft node ids under which they take part.
//!
//! A *member* is one coordinator, known by its address and by its index in the [`Membership`]. It
//! has many node ids over time, but only one at once.

use std::fmt;

use lazyjoin_model::{Address, Membership};
use lazyjoin_wire::Security;
use serde::{Deserialize, Serialize};

use crate::StartError;
use crate::message::Status;
use crate::peer::{CallError, Peer};

/// A position in [`Membership::members`].
pub type MemberIndex = usize;

/// One membership, with a [`Peer`] for each other member. A coordinator answers only callers that
/// have the same membership, so all the answers gathered through one `PeerSet` were given under it.
pub(crate) struct PeerSet {
    pub membership: Membership,
    /// This coordinator's index. It has none if it has been replaced, or has yet to replace
    /// another.
    pub own: Option<MemberIndex>,
    peers: Vec<Option<Peer>>,
}

/// The membership that every coordinator derives from the same `--peers`.
pub(crate) fn first_membership(
    own: &Address,
    mut members: Vec<Address>,
) -> Result<Membership, StartError> {
    members.push(own.clone());
    members.sort();
    members.dedup();
    if ![1, 3, 5].contains(&members.len()) {
        return Err(StartError::Size { members });
    }
    Ok(Membership { version: 0, cluster: None, members: members.into_iter().map(Some).collect() })
}

impl PeerSet {
    pub fn new(membership: Membership, own: &Address, security: &Security) -> Self {
        let others =
            membership.members.iter().map(|member| member.clone().filter(|address| address != own));
        let peers = others.map(|address| Some(Peer::new(address?, security.clone()))).collect();
        Self { own: membership.index_of(own), membership, peers }
    }

    pub fn count(&self) -> usize {
        self.peers.len()
    }

    /// `None` for this coordinator's own index and for a vacancy.
    pub fn peer(&self, member: MemberIndex) -> Option<&Peer> {
        self.peers.get(member)?.as_ref()
    }

    pub fn peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().flatten()
    }

    pub fn address_of(&self, status: &Status) -> Option<&Address> {
        self.membership.members.get(status.node_id.member())?.as_ref()
    }

    pub async fn ask_status(&self, member: MemberIndex) -> Result<Status, CallError> {
        self.peer(member).ok_or(CallError::Absent)?.ask_status(&self.membership).await
    }
}

/// The id of a Raft node: a random number, with the member's index in its low bits. The node lives
/// in one process and enters at most one epoch, so it can never forget a vote or an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(u64);

impl NodeId {
    const MEMBER_BITS: u32 = 3;

    pub fn draw(member: MemberIndex) -> Self {
        Self(
            rand::random_range(1..u64::MAX >> Self::MEMBER_BITS) << Self::MEMBER_BITS
                | member as u64,
        )
    }

    /// A placeholder that no node ever has. It holds an absent member's vote, so that a Raft
    /// majority remains a majority of all members.
    pub fn vacant(member: MemberIndex) -> Self {
        Self(member as u64)
    }

    pub fn member(self) -> MemberIndex {
        (self.0 % (1 << Self::MEMBER_BITS)) as MemberIndex
    }
}

#[cfg(test)]
impl From<u64> for NodeId {
    fn from(number: u64) -> Self {
        Self(number)
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{:x}", self.member(), self.0 >> Self::MEMBER_BITS)
    }
}
