//! Decides which of a log's open work may have ended in entries that a new epoch lacks.
//!
//! A job must be able to fail when its workers are gone, so that entry may have no witness, and the
//! workers then vouch for a log without it. It was on a majority of the coordinators' disks, though. Any
//! later majority includes one of those members. If the same process runs there, the best log has the
//! entry. A restarted one proves nothing, since its disk may be a copy that was made while the work was open.

use std::collections::BTreeSet;

use super::{Evidence, majority};

/// The [open work](crate::StateMachine::open_work) in the report with the index `at`, unless a majority has
/// run on and so knows that it is open still.
pub fn doubtful_work(evidence: &Evidence, at: usize) -> BTreeSet<u64> {
    let holder = &evidence.reports[at];
    let Some(log) = &holder.history else { return BTreeSet::new() };
    let knowing = evidence.reports.iter().filter(|it| evidence.is_known_to(it, log, holder));
    match knowing.count() < majority(evidence.members) {
        true => holder.open_work.clone(),
        false => BTreeSet::new(),
    }
}
