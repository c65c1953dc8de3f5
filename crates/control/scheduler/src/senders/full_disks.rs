//! Takes a file off holders whose disks are too full for its runs.
//!
//! Such a worker can still read the file and send it. So a worker with room gets a temporary replica,
//! and scans that. If none can, the join makes its passes smaller, until their runs fit in memory.

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_model::{Direction, Location, SegmentId, SplitId, WorkerId};

use super::temporary_replicas::{Purpose, ReplicaPhase, Try};
use super::{Senders, SplitState};
use crate::by_worker::ByWorker;
use crate::interface::{Step, View};

/// With more, every replica would arrive late, and no scan could begin.
const SENT_AT_ONCE: u32 = 4;
const RETRY_GAP: Duration = Duration::from_secs(1);
/// After this many tries at a replica, the join no longer counts on it, though the tries go on.
const TRUSTED_TRIES_MAX: usize = 4;

impl Senders {
    /// A scan has failed on the worker for a full disk. Returns whether another worker is likely to have
    /// room for the split's runs, and can get its file.
    pub fn note_full_disk(&mut self, worker: WorkerId, id: SplitId, view: View) -> bool {
        self.workers[worker].is_disk_full = true;
        let at = self.position(id);
        let is_trusted = self.replica_of(at).is_none_or(|it| it.tried.len() <= TRUSTED_TRIES_MAX);
        self.splits[at].holders(view).any(|it| self.can_scan(it, view))
            || (is_trusted && self.with_room(view).next().is_some())
    }

    pub fn relieve_full_disks(
        &mut self,
        new_id: impl FnMut() -> SegmentId,
        view: View,
        out: &mut Vec<Step>,
    ) {
        let fleet = view.fleet;
        if !fleet.live().any(|it| self.workers[it].is_disk_full) {
            return;
        }
        let targets = Vec::from_iter(self.with_room(view).filter(|&it| fleet.takes_work(it)));
        self.end_slow_replicas(&targets, view, out);
        let (mut replicated, mut sending) = (self.replica_counts(), ByWorker::<u32>::default());
        self.travelling().for_each(|(from, ..)| sending[from] += 1);
        let (mut files, mut tries) = (BTreeSet::new(), Vec::new());
        for (at, state) in self.splits.iter().enumerate() {
            if !self.is_stranded(state, view) || !files.insert(state.file_id()) {
                continue;
            }
            let tried = match self.replica_of(at) {
                Some(it) if matches!(it.phase, ReplicaPhase::Travelling { .. }) => continue,
                Some(it) if fleet.now() < it.ordered_at + RETRY_GAP => continue,
                earlier => earlier.map_or(&[][..], |it| &it.tried),
            };
            let mut sources = Vec::from_iter(state.replica_sources(view));
            if tried.len() < TRUSTED_TRIES_MAX && sources.iter().any(|&it| !sends_slowly(it, view))
            {
                sources.retain(|&it| !sends_slowly(it, view));
            }
            // A source may be why the last try failed.
            let turn = (at + tried.len()) % sources.len().max(1);
            sources.rotate_left(turn);
            let Some(from) = sources.into_iter().find(|&it| sending[it] < SENT_AT_ONCE) else {
                continue;
            };
            let others = targets
                .iter()
                .copied()
                .filter(|&it| state.holders(view).all(|holder| holder != it));
            let holder = others.min_by_key(|&it| {
                let tries = tried.iter().filter(|&&other| other == it).count();
                let is_poor = fleet.keeps_failing(it) || fleet.is_slow(it, Direction::Inbound);
                (tries, is_poor, replicated[it], self.workers[it].load as u64)
            });
            let Some(holder) = holder else { continue };
            (replicated[holder], sending[from]) = (replicated[holder] + 1, sending[from] + 1);
            tries.push(Try { at, purpose: Purpose::Room, holder, sources: vec![from] });
        }
        self.order_replicas(tries, new_id, view, out);
    }

    /// A replica that crosses a slow link is begun again if it need not, but only so often.
    fn end_slow_replicas(&mut self, targets: &[WorkerId], view: View, out: &mut Vec<Step>) {
        let receives_slowly = |it| view.fleet.is_slow(it, Direction::Inbound);
        let has_fast_target = targets.iter().any(|&it| !receives_slowly(it));
        self.end_replicas(out, |replica, state| {
            let ReplicaPhase::Travelling { holder, from } = replica.phase else { return false };
            let has_fast_source = || state.replica_sources(view).any(|it| !sends_slowly(it, view));
            replica.purpose == Purpose::Room
                && replica.tried.len() < TRUSTED_TRIES_MAX
                && ((receives_slowly(holder) && has_fast_target)
                    || (sends_slowly(from, view) && has_fast_source()))
        });
    }

    /// Whether the split is needed, a holder has no room for its runs, and no other can stand in.
    fn is_stranded(&self, state: &SplitState, view: View) -> bool {
        let is_full = |it| self.workers[it].is_disk_full && view.fleet.is_live(it);
        state.holders(view).any(is_full)
            && self.scope.has(state.id)
            && !state.scanned_by.iter().any(|&it| view.fleet.delivers(it))
            && !state.holders(view).any(|it| self.can_scan(it, view))
            && !matches!(state.file(view).location, Location::Object(_))
    }

    fn with_room(&self, view: View) -> impl Iterator<Item = WorkerId> {
        view.fleet.live().filter(move |&it| self.can_scan(it, view) && !view.fleet.is_leaving(it))
    }

    /// A worker that is only backed off counts, while the join has the time to wait for it.
    fn can_scan(&self, worker: WorkerId, view: View) -> bool {
        view.fleet.delivers(worker)
            && (view.fleet.is_fit(worker) || !view.stands_still())
            && !self.workers[worker].is_disk_full
            && !view.fleet.is_disk_stalled(worker)
            && !view.fleet.are_all_threads_hung(worker)
            && !self.is_jammed(worker, view)
    }
}

impl SplitState {
    fn replica_sources<'a>(&'a self, view: View<'a>) -> impl Iterator<Item = WorkerId> {
        self.file(view).holders.iter().copied().filter(move |&it| {
            view.fleet.is_live(it) && !view.fleet.is_disk_stalled(it) && !self.barred.contains(&it)
        })
    }
}

fn sends_slowly(worker: WorkerId, view: View) -> bool {
    view.fleet.is_slow(worker, Direction::Outbound)
}
