//! Decides which of a log's open work may have ended in entries that a new epoch lacks.
//!
//! A job must be able to fail when its workers are gone, so that entry may have no witness, and the
//! workers then vouch for a log without it. It was on a majority of the coordinators' disks, though. Any
//! later majority includes one of those members. If the same process runs there, the best log has the
//! entry. Otherwise its disk has the entry, or is empty, foreign or old, and so does not show the work as
//! open, unless it has gone back to a copy that was made while the work was open.

use std::collections::BTreeSet;

use super::{Evidence, LogReport, majority};

/// The [open work](crate::StateMachine::open_work) in the report with the index `at` that no majority
/// shows to be open still.
pub fn doubtful_work(evidence: &Evidence, at: usize) -> BTreeSet<u64> {
    let holder = &evidence.reports[at];
    let Some(log) = &holder.history else { return BTreeSet::new() };
    let is_doubtful = |work: &u64| {
        let shows_it_open =
            |it: &&LogReport| it.open_work.contains(work) || evidence.is_known_to(it, log, holder);
        evidence.reports.iter().filter(shows_it_open).count() < majority(evidence.members)
    };
    holder.open_work.iter().copied().filter(is_doubtful).collect()
}
