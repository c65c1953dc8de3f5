//! Keeps accepted segments on enough holders until the commit.
//!
//! A holder that is gone is not waited for: its copies are made again from the others, and a
//! segment with no holder left is retired, so that its cells are claimed again.

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_ledger::Entry;
use lazyjoin_model::WorkerId;

use crate::{Schedule, Step, View};

/// A silent holder is waited for only this part of the time left, in which its copies can still be
/// made again without delaying the end.
const WAIT_PART: f64 = 0.125;
const WAIT_MAX: Duration = Duration::from_secs(30);
/// Redoing a segment costs more than copying it, and machines that lost power together come back
/// a few seconds apart.
const RETIRE_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default)]
pub(crate) struct Upkeep {
    /// Holders that are live, but slow to confirm their copies.
    doubted: BTreeSet<WorkerId>,
    /// The holders that did not count when the ledger was last gone through, if that still holds.
    checked: Option<BTreeSet<WorkerId>>,
    /// Since when every input has had a live holder.
    could_redo_since: Option<Duration>,
}

impl Upkeep {
    pub fn recheck(&mut self) {
        self.checked = None;
    }

    pub fn trust(&mut self, worker: WorkerId) {
        self.doubted.remove(&worker);
    }

    pub fn doubted(&self) -> impl Iterator<Item = WorkerId> {
        self.doubted.iter().copied()
    }

    pub fn note_accepted(&mut self, holders: &[WorkerId]) {
        if self.checked.as_ref().is_some_and(|absent| holders.iter().any(|w| absent.contains(w))) {
            self.recheck();
        }
    }
}

impl Schedule {
    /// Sets whether the worker's copies should be made again although it is live.
    pub fn doubt(&mut self, worker: WorkerId, is_doubted: bool) {
        if is_doubted {
            self.upkeep.doubted.insert(worker);
        } else {
            self.upkeep.trust(worker);
        }
    }

    /// Whether any segment is waiting for a copy.
    pub fn is_copying(&self) -> bool {
        self.copies.wanted().len() > 0
    }

    pub(crate) fn keep_up(&mut self, view: View, out: &mut Vec<Step>) {
        let (fleet, now) = (view.fleet, view.fleet.now());
        let wait_seconds = (self.outlook.seconds_left * WAIT_PART).min(WAIT_MAX.as_secs_f64());
        let is_gone = |worker, wait: Duration| match fleet.is_live(worker) {
            true => fleet.is_disk_stalled(worker),
            false => fleet.silence(worker) > wait,
        };
        let is_absent = |worker: &WorkerId| {
            is_gone(*worker, Duration::from_secs_f64(wait_seconds))
                || self.upkeep.doubted.contains(worker)
                || fleet.is_leaving(*worker)
        };
        let absent: BTreeSet<_> = view.roster.iter().map(|(id, _)| id).filter(is_absent).collect();

        let since = self.upkeep.could_redo_since.or(Some(now));
        self.upkeep.could_redo_since = since.filter(|_| self.senders.are_available());
        let can_redo = self.upkeep.could_redo_since.is_some_and(|since| now - since > RETIRE_AFTER);
        let is_hopeless = self.copies.wanted().any(|id| self.copies.is_hopeless(id));
        if self.upkeep.checked.as_ref() == Some(&absent) && !is_hopeless {
            return;
        }

        let (redundancy, mut is_settled) = (view.ledger.redundancy(), true);
        for accepted in view.ledger.segments() {
            let segment = accepted.segment;
            let is_present = |w: &WorkerId| !absent.contains(w) && view.roster.get(*w).is_some();
            let present: Vec<_> = accepted.holders().filter(is_present).collect();
            if view.roster.spreads(redundancy, present.iter().copied()) {
                self.copies.end(segment.id, None, out);
                continue;
            }
            let is_lost = accepted.holders().next().is_none()
                || can_redo && accepted.holders().all(|holder| is_gone(holder, RETIRE_AFTER))
                || can_redo && self.copies.is_hopeless(segment.id);
            if is_lost {
                self.copies.end(segment.id, None, out);
                self.claims.unclaimed_mut().insert(segment.cover);
                out.push(Step::Enter(Entry::Retire(segment.id)));
            } else {
                is_settled &= !present.is_empty();
                let leaving = || accepted.holders().filter(|&it| fleet.is_leaving(it)).collect();
                let sources = if present.is_empty() { leaving() } else { present };
                self.copies.want(segment.id, segment.facts, redundancy, sources);
                self.copies.avoid(segment.id, accepted.holders().collect());
            }
        }
        self.upkeep.checked = is_settled.then_some(absent);
    }
}
