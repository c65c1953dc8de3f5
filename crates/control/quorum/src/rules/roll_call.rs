//! Decides whose answers show that no later epoch had begun when they were asked. No clock takes part.
//!
//! A majority of the coordinators shows that only while no seat is filled twice. If a standby has one, a
//! later epoch can run beside this one. But it began with the [promises](super::promises) of so many
//! witnesses that the rest are no quorum, and it took all seats but those of a bare majority.

use std::collections::BTreeMap;

use lazyjoin_model::{Address, Moves, Place, WitnessSets};

use super::majority;

/// Whether so many nodes of an epoch leave no majority for another, even with a standby for one of them.
///
/// Count only *cleared* nodes: those that founded the epoch, or were in it when a roll call began that
/// then passed. The coordinator of any other may have been in a later epoch first, and have forgotten it.
pub fn leave_no_rival(members: usize, cleared: usize) -> bool {
    cleared > majority(members)
}

/// The witnesses that have not answered, unless the others could confirm a commit. `places` has those
/// that have not moved.
pub fn missing_witnesses(
    witnesses: &WitnessSets<Address>,
    places: &BTreeMap<Address, Place>,
    has_answered: impl Fn(&Address) -> bool,
) -> Option<Vec<Address>> {
    let (members, mut moves) = (witnesses.members(), Moves::default());
    members.iter().filter(|it| !places.contains_key(it)).for_each(|&it| moves.note(it.clone()));
    let missing = || members.into_iter().filter(|it| !has_answered(it)).cloned().collect();
    (witnesses.shortfall_after(&moves, &has_answered) > 0).then(missing)
}
