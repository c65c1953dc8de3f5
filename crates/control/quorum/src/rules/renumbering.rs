//! Keeps the versions of the membership in order across a recovery.
//!
//! A recovery keeps the cluster's id, but goes on from a membership that may be older than some which the
//! cluster has logged. A replaced coordinator, or a backup, may still have one of those. So the present
//! coordinators are logged again, under a version that is taken from the recovery's epoch.

use lazyjoin_model::{ClusterId, Membership};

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
