//! Takes a file off a crawling disk, if no better holder has it.
//!
//! To scan and serve a file, a disk reads it, writes its runs and reads those. To send it, the disk only
//! reads it. So a healthy worker gets a temporary replica, and the slow disk scans nothing that waits for one.
//!
//! See `journal/all-faults-at-once.md`.

use std::collections::BTreeSet;

use lazyjoin_model::{Direction, Location, SegmentId, WorkerId};
use lazyjoin_protocol::session::Order;

use super::temporary_replicas::{Purpose, ReplicaPhase, Try};
use super::{Senders, SplitState};
use crate::by_worker::ByWorker;
use crate::interface::{Step, View};
use crate::resources::{CRAWLING, Resource, SLOW};
use crate::shares::Shares;

/// Each takes a healthy worker out of the join while it travels.
const SENT_AT_ONCE: u32 = 3;
/// After so many, the slow disk scans the file after all.
const TRIES_MAX: usize = 2;
/// With less of the join left, a crawling link that has the rows ready sends them as soon.
const PART_LEFT_MIN: f64 = 0.25;

impl Senders {
    pub fn relieve_slow_disks(
        &mut self,
        new_id: impl FnMut() -> SegmentId,
        view: View,
        shares: &Shares,
        out: &mut Vec<Step>,
    ) {
        let fleet = view.fleet;
        self.end_replicas(out, |replica, _| {
            replica.purpose == Purpose::Disk
                && matches!(replica.phase, ReplicaPhase::Travelling { holder, from }
                    if shares.task_speed(fleet, holder) < CRAWLING
                        || !fleet.delivers(from)
                        || view.stands_still())
        });
        self.leaving_disks.clear();
        self.moving_files.clear();
        if shares.are_fixed() || view.stands_still() {
            return;
        }
        let (mut is_source, mut sending) = <(ByWorker<bool>, ByWorker<u32>)>::default();
        for worker in fleet.live() {
            is_source[worker] = fleet.resources().speed_of(worker, Resource::Disk) < CRAWLING
                && fleet.resources().speed_of(worker, Resource::Link(Direction::Outbound)) >= SLOW
                && fleet.delivers(worker)
                && !fleet.is_disk_stalled(worker);
        }
        for (from, purpose, _) in self.travelling() {
            sending[from] += 1;
            // A disk that only sends files has time to spare, and so seems to recover.
            is_source[from] |= purpose == Purpose::Disk;
        }
        let is_healthy = |&it: &WorkerId| {
            shares.task_speed(fleet, it) >= SLOW && !is_source[it] && !self.workers[it].needs_room
        };
        let healthy = Vec::from_iter(fleet.willing().filter(is_healthy));
        if healthy.is_empty() || !fleet.live().any(|it| is_source[it]) {
            return;
        }
        let is_sound = |it| {
            fleet.delivers(it)
                && !is_source[it]
                && shares.speed(fleet, it, Direction::Outbound) >= CRAWLING
        };
        let (mut replicated, mut tries) = (self.replica_counts(), Vec::new());
        let mut leaving = BTreeSet::new();
        for (at, state) in self.splits.iter().enumerate() {
            let from = state.holders(view).find(|&it| is_source[it]);
            let Some(from) = from.filter(|&from| {
                !state.holders(view).any(is_sound) && self.is_cheaper_sent(state, from, view)
            }) else {
                continue;
            };
            let earlier = self.replica_of(at);
            let tried = earlier.map_or(&[][..], |it| &it.tried);
            let phase = earlier.map_or(ReplicaPhase::Ended, |it| it.phase);
            let has_none = phase == ReplicaPhase::Ended;
            let is_over = matches!(phase, ReplicaPhase::Arrived { .. })
                || (has_none && tried.len() >= TRIES_MAX);
            if is_over || !leaving.insert((state.file_id(), from)) {
                continue;
            }
            let targets = healthy.iter().copied().filter(|it| !tried.contains(it));
            let holder = targets.min_by_key(|&it| {
                (fleet.keeps_failing(it), replicated[it], self.workers[it].load as u64)
            });
            match holder {
                Some(holder) if has_none && sending[from] < SENT_AT_ONCE => {
                    replicated[holder] += 1;
                    sending[from] += 1;
                    tries.push(Try { at, purpose: Purpose::Disk, holder, sources: vec![from] });
                }
                None if has_none => _ = leaving.remove(&(state.file_id(), from)),
                _ => {}
            }
        }
        self.leaving_disks = leaving;
        self.order_replicas(tries, new_id, view, out);
        for replica in self.temporary_replicas.values().filter(|it| it.purpose == Purpose::Disk) {
            if let ReplicaPhase::Travelling { holder, from } = replica.phase {
                self.moving_files.extend([holder, from]);
            }
        }
    }

    /// The worker has had no room for a segment. The join cannot do without those, and it can without such
    /// replicas, so the worker deletes the ones whose files can still be had.
    pub fn make_room(&mut self, worker: WorkerId, view: View, out: &mut Vec<Step>) {
        self.workers[worker].needs_room = true;
        let can_be_had = |state: &SplitState| {
            let mut holders = state.file(view).holders.iter();
            holders.any(|it| view.fleet.delivers(*it) && !state.barred.contains(it))
        };
        let spare = self.temporary_replicas.values().filter(|it| {
            it.purpose == Purpose::Disk
                && it.tried.contains(&worker)
                && can_be_had(&self.splits[it.splits[0]])
        });
        let spare = BTreeSet::from_iter(spare.map(|it| it.copy));
        self.end_replicas(out, |it, _| {
            it.phase.holder() == Some(worker) && spare.contains(&it.copy)
        });
        out.extend(spare.into_iter().map(|it| Step::Order(worker, Order::AbandonCopy(it))));
    }

    /// Whether the worker sends or receives such a replica. Every task waits for that, and it would be
    /// one flow among a dozen if the worker were given more.
    pub fn is_moving_file(&self, worker: WorkerId) -> bool {
        self.moving_files.contains(&worker)
    }

    /// A scan that reads only some of the columns or rows may cost less than to send the file.
    fn is_cheaper_sent(&self, state: &SplitState, from: WorkerId, view: View) -> bool {
        let is_served = state.scanned_by.iter().any(|&it| view.fleet.delivers(it));
        state.is_read_whole
            && self.scope.has(state.id)
            && !self.scope.has_keys_only(state.id)
            && !state.is_begun_by(from)
            && !matches!(state.file(view).location, Location::Object(_))
            && (!is_served || self.part_left > PART_LEFT_MIN)
    }
}
