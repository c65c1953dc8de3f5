//! Decides when a node should leave its epoch and draw a new id, so that the next epoch can be
//! bootstrapped.
//!
//! Leaving is always safe, so this rule affects only availability. Leaving too soon causes a
//! needless outage, and never leaving would keep a group that has lost its majority leaderless for
//! ever.

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_model::{Address, WitnessSets};
use serde::{Deserialize, Serialize};

use super::majority;
use crate::members::NodeId;

/// Longer than an election.
const LEADERLESS_MIN: Duration = Duration::from_secs(2);
/// Nodes can disagree about the configuration. After this long without a leader, a node leaves even
/// if by its own count an election could succeed.
const LEADERLESS_MAX: Duration = Duration::from_secs(20);

/// Whether a node has recently heard from a leader, or as leader from a majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LeaderContact {
    Leading,
    HasLeader,
    Leaderless,
}

/// A coordinator that answers. The one that is deciding counts too.
#[derive(Clone, Copy)]
pub(crate) struct ReachableMember {
    /// Its node, if that is in this epoch or is pending and so could still enter it.
    pub node_id: Option<NodeId>,
    /// `Leaderless` if it is not in this epoch.
    pub leader_contact: LeaderContact,
    /// Whether it is pending, and hears a majority in which no node has a leader.
    pub hears_leaderless_majority: bool,
}

/// `voters` has two sets during a joint configuration, and none until a new node has received a
/// log. `leaderless` is how long this node has been without a leader.
pub(crate) fn epoch_has_ended(
    members: usize,
    voters: &[BTreeSet<NodeId>],
    members_up: &[ReachableMember],
    leaderless: Duration,
) -> bool {
    let any = |leader_contact| {
        members_up.iter().any(|reachable| reachable.leader_contact == leader_contact)
    };
    if leaderless < LEADERLESS_MIN || any(LeaderContact::Leading) {
        return false;
    }
    let has_waited = leaderless >= LEADERLESS_MAX && !any(LeaderContact::HasLeader);
    if members_up.len() < majority(members) {
        // Behind a partial cut, a pending peer may be the only one that hears a majority.
        return has_waited && members_up.iter().any(|it| it.hears_leaderless_majority);
    }
    let present: BTreeSet<_> =
        members_up.iter().filter_map(|reachable| reachable.node_id).collect();
    !can_elect(voters, &present) || has_waited
}

/// Whether so many of an epoch's witnesses have seen a later one that it can confirm nothing. Its voters may
/// still be a majority, if they slept while a standby with the address of one helped to found the other.
/// Fewer prove nothing, since they may have that position from before a clock jumped back.
pub(crate) fn is_replaced(
    witnesses: &WitnessSets<Address>,
    in_later_epochs: &BTreeSet<Address>,
) -> bool {
    witnesses.shortfall(|worker| !in_later_epochs.contains(worker)) > 0
}

/// Whether the `present` nodes are a majority of every set of voters.
pub(crate) fn can_elect(voters: &[BTreeSet<NodeId>], present: &BTreeSet<NodeId>) -> bool {
    !voters.is_empty()
        && voters.iter().all(|set| set.intersection(present).count() >= majority(set.len()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn over(voters: &[[u64; 3]], present: &[u64], leaderless: Duration) -> bool {
        let voters: Vec<_> = voters.iter().map(|set| set.map(NodeId::from).into()).collect();
        let reachable = |&id: &u64| ReachableMember {
            node_id: Some(id.into()),
            leader_contact: LeaderContact::Leaderless,
            hears_leaderless_majority: false,
        };
        epoch_has_ended(3, &voters, &present.iter().map(reachable).collect::<Vec<_>>(), leaderless)
    }

    #[test]
    fn an_epoch_ends_only_when_a_majority_is_present_and_cannot_elect() {
        assert!(over(&[[0, 1, 2]], &[0, 9], LEADERLESS_MIN));
        assert!(over(&[[0, 1, 2], [0, 9, 2]], &[0, 9], LEADERLESS_MIN));
        assert!(!over(&[[0, 1, 2]], &[0, 9], Duration::ZERO));
        assert!(!over(&[[0, 1, 2]], &[0, 9, 2], LEADERLESS_MIN));
        assert!(!over(&[[0, 1, 2]], &[0], LEADERLESS_MAX));
        assert!(over(&[[0, 1, 2]], &[0, 1], LEADERLESS_MAX));
    }

    #[test]
    fn an_epoch_is_replaced_once_too_few_of_its_witnesses_are_left_to_confirm_a_commit() {
        let first = |count| BTreeSet::from_iter((0..count).map(|it| Address(format!("w{it}:1"))));
        let replaced =
            |members, later| is_replaced(&WitnessSets::of(first(members)), &first(later));
        assert!(replaced(2, 2) && replaced(3, 2) && replaced(5, 4));
        assert!(!replaced(0, 2) && !replaced(2, 1) && !replaced(3, 1) && !replaced(5, 3));
    }

    #[test]
    fn a_node_that_hears_a_minority_leaves_only_if_a_peer_hears_a_majority_without_a_leader() {
        let over = |hears_leaderless_majority, leaderless| {
            let leader_contact = LeaderContact::Leaderless;
            let up = ReachableMember { node_id: None, leader_contact, hears_leaderless_majority };
            epoch_has_ended(5, &[], &[up; 2], leaderless)
        };
        assert!(over(true, LEADERLESS_MAX));
        assert!(!over(true, LEADERLESS_MIN) && !over(false, LEADERLESS_MAX));
    }
}
