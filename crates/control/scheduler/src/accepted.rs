//! Keeps the segments that the ledger has accepted on enough holders until the commit.
//!
//! A holder that is gone is not waited for: its copies are made again from the others. A segment
//! with no holder left is retired, so that its cells are assigned again. So is one whose last holder
//! has so much to send, or is so slow, that joining it again is quicker.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_ledger::{Entry, Segment};
use lazyjoin_model::{SegmentId, WorkerId};

use crate::by_worker::ByWorker;
use crate::fleet::STUCK_AFTER;
use crate::forecast::Backlog;
use crate::interface::{Step, View};
use crate::state::JoinState;

/// A silent holder is waited for only this part of the time left, in which its copies can still be
/// made again without delaying the end.
const WAIT_PART: f64 = 0.125;
const WAIT_MAX_SECONDS: f64 = 30.0;
/// Redoing a segment costs more than copying it, and machines that lost power together come back
/// a few seconds apart.
const RETIRE_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default)]
pub(crate) struct AcceptedSegments {
    /// Holders that are live, but slow to confirm their copies. Those are made again elsewhere. Each has
    /// the time since which it has been overdue and has read nothing.
    pub unconfirmed_holders: BTreeMap<WorkerId, Duration>,
    /// Copies that are sound for all that is known, but that their slow disks would read back late. Each
    /// gets another beside it.
    late_copies: BTreeSet<(WorkerId, SegmentId)>,
    /// The holders that did not count when the whole ledger was last gone through. Until they change, only
    /// the `unsettled` segments need a look: those that lacked a copy then, and those that have changed.
    checked_without: Option<BTreeSet<WorkerId>>,
    unsettled: BTreeSet<SegmentId>,
    /// Those for which the last review wanted a copy, by their holders.
    pub owed: ByWorker<Vec<SegmentId>>,
    /// Since when every input file has had a live holder.
    could_redo_since: Option<Duration>,
}

impl AcceptedSegments {
    pub fn recheck_all(&mut self) {
        self.checked_without = None;
    }

    /// The segment has been accepted, or has gained or lost a holder.
    pub fn recheck(&mut self, id: SegmentId) {
        self.unsettled.insert(id);
    }

    pub fn set_late_copies(&mut self, late: &BTreeSet<(WorkerId, SegmentId)>) {
        self.unsettled.extend(self.late_copies.symmetric_difference(late).map(|&(_, id)| id));
        self.late_copies.clone_from(late);
    }

    pub fn review(&mut self, join: &mut JoinState, view: View, out: &mut Vec<Step>) {
        let (fleet, now) = (view.fleet, view.fleet.now());
        // A holder that is left with nothing is asked nothing, and must not be blamed for a later segment.
        self.unconfirmed_holders
            .retain(|&holder, _| view.ledger.segments().any(|it| it.is_held_by(holder)));
        let wait_seconds = (join.forecast.seconds_left * WAIT_PART).min(WAIT_MAX_SECONDS);
        // A worker can send heartbeats and hear nothing. Its copies are then of no more use than a dead one's.
        let is_mute = |worker| {
            let since = self.unconfirmed_holders.get(&worker);
            since.is_some_and(|&at| now - at > STUCK_AFTER.min(view.wait_max))
        };
        let is_gone = |worker, wait: Duration| match fleet.is_live(worker) {
            true => fleet.is_disk_stalled(worker) || is_mute(worker),
            false => fleet.silence(worker) > wait,
        };
        // The time left may grow again, and the copies that are being made must not be dropped for that.
        let was_absent =
            |worker| self.checked_without.as_ref().is_some_and(|it| it.contains(&worker));
        let is_absent = |worker: &WorkerId| {
            (was_absent(*worker) && !fleet.is_live(*worker))
                || is_gone(*worker, Duration::from_secs_f64(wait_seconds))
                || self.unconfirmed_holders.contains_key(worker)
                || fleet.is_leaving(*worker)
        };
        let absent: BTreeSet<_> = view.roster.iter().map(|(id, _)| id).filter(is_absent).collect();

        let since = self.could_redo_since.or(Some(now));
        self.could_redo_since = since.filter(|_| join.senders.are_available());
        // Disks that stall together come back together, and until then nothing could be stored again.
        let able = fleet.live().filter(|&worker| !fleet.is_disk_stalled(worker));
        let can_redo = self.could_redo_since.is_some_and(|since| now - since > RETIRE_AFTER)
            && view.roster.spreads(view.ledger.redundancy(), able);
        let mut due = std::mem::take(&mut self.unsettled);
        if self.checked_without.as_ref() != Some(&absent) {
            due = view.ledger.segments().map(|it| it.segment.id).collect();
        }

        let (redundancy, mut owed_bytes) = (view.ledger.redundancy(), ByWorker::<f64>::default());
        self.owed = ByWorker::default();
        for accepted in due.into_iter().filter_map(|id| view.ledger.segment(id)) {
            let segment = accepted.segment;
            let is_present = |it: &WorkerId| !absent.contains(it) && view.roster.get(*it).is_some();
            let present: Vec<_> = accepted.holders().filter(is_present).collect();
            if view.roster.spreads(redundancy, present.iter().copied()) {
                let mut in_time = present;
                in_time.retain(|&it| !self.late_copies.contains(&(it, segment.id)));
                if in_time.is_empty() || view.roster.spreads(redundancy, in_time.iter().copied()) {
                    join.copies.end(segment.id, None, out);
                } else {
                    self.unsettled.insert(segment.id);
                    accepted.holders().for_each(|it| self.owed[it].push(segment.id));
                    join.copies.want(segment.id, segment.stats, redundancy, in_time);
                    join.copies.avoid(segment.id, accepted.holders().collect());
                }
                continue;
            }
            let mut left = accepted.holders().filter(|&holder| !is_gone(holder, RETIRE_AFTER));
            let is_better_redone = match (left.next(), left.next()) {
                (None, _) => true,
                (Some(last), None) => is_quicker_redone(segment, last, &mut owed_bytes, join),
                _ => false,
            };
            let is_lost = accepted.holders().next().is_none();
            // No copy is tried from a holder that serves nobody, so none would ever fail.
            let has_no_source = (accepted.holders())
                .all(|holder| fleet.serves_nobody(holder) || is_gone(holder, RETIRE_AFTER));
            let is_hopeless =
                join.copies.is_given_up(segment.id, view) || (view.stands_still() && has_no_source);
            if is_lost || (can_redo && (is_better_redone || is_hopeless)) {
                join.copies.end(segment.id, None, out);
                for holder in accepted.holders().filter(|&holder| is_mute(holder)) {
                    join.back_off(holder, "it does not confirm its copies", view, out);
                }
                join.tasks.unassigned_mut().insert(segment.cover);
                out.push(Step::Enter(Entry::Retire(segment.id)));
            } else {
                self.unsettled.insert(segment.id);
                accepted.holders().for_each(|it| self.owed[it].push(segment.id));
                let leaving = || accepted.holders().filter(|&it| fleet.is_leaving(it)).collect();
                let sources = if present.is_empty() { leaving() } else { present };
                join.copies.want(segment.id, segment.stats, redundancy, sources);
                join.copies.put_first(segment.id);
                join.copies.avoid(segment.id, accepted.holders().collect());
            }
        }
        self.checked_without = Some(absent);
    }
}

/// All of a lost worker's segments are with its few partners, so one slow partner could hold up the
/// end for long, whereas every worker can help to join them again. `owed_bytes` adds up what each
/// holder is left to send.
fn is_quicker_redone(
    segment: Segment,
    holder: WorkerId,
    owed_bytes: &mut ByWorker<f64>,
    join: &JoinState,
) -> bool {
    let bytes = segment.stats.bytes as f64 * (1.0 - join.copies.fraction_arrived(segment.id));
    let backlog = Backlog { inbound_bytes: 0.0, outbound_bytes: owed_bytes[holder] + bytes };
    // Outside the pass, its rows would all have to be scanned again.
    let is_quicker = !join.shares.are_fixed()
        && join.passes.cover().encloses(segment.cover)
        && join.forecast.is_late(holder, backlog, join.sizes.cost(segment.cover));
    if !is_quicker {
        owed_bytes[holder] += bytes;
    }
    is_quicker
}
