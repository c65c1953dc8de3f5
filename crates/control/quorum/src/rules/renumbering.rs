//! Keeps the versions of the membership in order across a recovery.
//!
//! A recovery keeps the cluster's id, but goes on from a membership that may be older than some which the
//! cluster has logged. A replaced coordinator, or a backup, may still have one of those. So the present
//! coordinators are logged again, under a version that is taken from the recovery's epoch.

use lazyjoin_model::{ClusterId, Membership, WitnessedPosition};

use super::Epoch;

/// The membership to log in place of `present`, unless no forgotten one can be taken for its successor.
/// `was_replaced` says whether a worker knows of a replacement. A cluster that never had one keeps
/// version 0, and so goes on obeying its `--peers`.
pub fn renumbered(
    present: &Membership,
    cluster: ClusterId,
    recovered_in: Epoch,
    was_replaced: bool,
) -> Option<Membership> {
    let (version, members) = (recovered_in.bootstrap_term(), present.members.clone());
    let has_rivals = (was_replaced || present.version > 0) && members.len() > 1;
    (has_rivals && present.version < version).then_some(Membership {
        version,
        cluster: Some(cluster),
        members,
    })
}

/// Gives a version to the list of a worker with this position. It is above every version that was logged
/// up to that position, and a worker with a later position gives a higher one.
pub fn remembered(list: Membership, position: WitnessedPosition) -> Membership {
    let version = position.term.saturating_add(position.index);
    Membership { version, cluster: Some(position.cluster), ..list }
}
