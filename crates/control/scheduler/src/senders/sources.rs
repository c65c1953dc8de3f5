//! Which senders the receivers are told to pull each split from, and who can reach none of them.

use std::collections::BTreeSet;
use std::mem::take;

use lazyjoin_model::{Direction, KIB, WorkerId, WorkerState};
use lazyjoin_protocol::session::{JobOrder, Order, Sources};

use super::{Senders, SplitState};
use crate::by_worker::ByWorker;
use crate::interface::{Step, View};
use crate::resources::{CRAWLING, SLOW};
use crate::shares::Shares;

/// Sizes are most of a packed list, which a new leader sends to every worker. A pull takes hundreds of the splits of
/// a list that is longer than this, so their mean size serves as well.
const EXACT_SIZES_MAX: usize = 1 << 16;
/// Two slow holders each seem the better while the other is busy. So pulls of a split are broken off only this often
/// for a holder that delivers, or none would ever end.
const SOURCES_DROPPED_MAX: u8 = 4;

impl Senders {
    pub(super) fn list_sources(&mut self, at: usize, view: View, shares: &Shares) {
        let is_withheld =
            self.awaits_replica(at, view) || self.splits[at].would_overload(view, shares);
        // Tasks that prefer their own rack pull from any listed source, so none of those may be slow.
        let speed_min = if self.scans_everywhere() { SLOW } else { CRAWLING };
        let state = &mut self.splits[at];
        if state.scanned_by.len() <= 1 && state.scanned_by == state.sources && !is_withheld {
            return;
        }
        let is_good = |worker| {
            view.fleet.delivers(worker)
                && shares.speed(view.fleet, worker, Direction::Outbound) >= speed_min
        };
        let mut sources = state.scanned_by.clone();
        sources.sort_by_key(|&worker| {
            (view.fleet.serves_nobody(worker), Some(worker) != state.assignee, !is_good(worker))
        });
        // Leaving a bad source out makes receivers give up the pulls that are stuck on it.
        if let Some(&first) = sources.first().filter(|&&first| is_good(first)) {
            let is_needed = self.workers[first].is_unreachable_for_some;
            let is_in_use = |it| state.sources.contains(&it) && view.fleet.delivers(it);
            let may_drop = state.sources_dropped < SOURCES_DROPPED_MAX;
            sources.retain(|&mut it| {
                is_good(it) || (is_needed && view.fleet.is_live(it)) || (is_in_use(it) && !may_drop)
            });
            let is_dropped = |it: &WorkerId| is_in_use(*it) && !sources.contains(it);
            state.sources_dropped += u8::from(state.scanned_by.iter().any(is_dropped));
        }
        if is_withheld {
            sources.clear();
        }
        if sources != state.sources {
            state.sources = sources;
            self.changed.insert(at);
        }
    }

    /// The next announcement is to bring the worker up to date. Workers that return together so
    /// share one list of all splits.
    pub fn note_newcomer(&mut self, worker: WorkerId) {
        self.newcomers.insert(worker);
    }

    /// Tells every worker of the sources that have changed.
    pub fn announce(&mut self, out: &mut Vec<Step>) {
        let (changed, newcomers) = (take(&mut self.changed), take(&mut self.newcomers));
        if !changed.is_empty() {
            out.push(Step::Broadcast(self.listing(changed.into_iter().map(|at| &self.splits[at]))));
        }
        if !newcomers.is_empty() {
            let all = self.listing(self.splits.iter().filter(|state| !state.sources.is_empty()));
            out.extend(newcomers.into_iter().map(|worker| Step::Order(worker, all.clone())));
        }
    }

    fn listing<'a>(&self, splits: impl Iterator<Item = &'a SplitState>) -> Order {
        let splits = Vec::from_iter(splits);
        let is_long = splits.len() > EXACT_SIZES_MAX;
        let runs = splits.chunk_by(|a, b| is_long && a.id.side == b.id.side && a.owner == b.owner);
        let sources = runs.flat_map(|run| {
            let bytes = run.iter().map(|state| state.bytes).sum::<f64>() / run.len() as f64;
            let kib = (bytes as u64).div_ceil(KIB).min(u32::MAX.into()) as u32;
            run.iter().map(move |it| Sources { split: it.id, workers: it.sources.to_vec(), kib })
        });
        Order::Job(self.job, JobOrder::Sources(sources.collect()))
    }

    /// The receivers that can get some split from none of its live holders.
    pub fn cut_off(&self, view: View) -> BTreeSet<WorkerId> {
        let mut failed_by = ByWorker::<Vec<WorkerId>>::default();
        for receiver in view.fleet.live() {
            for &peer in view.fleet.unreachable_from(receiver) {
                if !view.fleet.waits_in_line(receiver, peer) {
                    failed_by[peer].push(receiver);
                }
            }
        }
        let mut cut_off = BTreeSet::new();
        if view.fleet.live().all(|peer| failed_by[peer].is_empty()) {
            return cut_off;
        }
        for state in self.splits.iter().filter(|state| state.assignee.is_some()) {
            let holders = || state.holders(view).filter(|&holder| view.fleet.is_live(holder));
            let failed = holders().map(|holder| &failed_by[holder]).min_by_key(|it| it.len());
            let is_cut = |receiver: &&WorkerId| {
                !cut_off.contains(*receiver)
                    && holders().all(|it| failed_by[it].binary_search(receiver).is_ok())
            };
            let found = Vec::from_iter(failed.into_iter().flatten().filter(is_cut));
            cut_off.extend(found);
        }
        cut_off
    }
}

impl SplitState {
    /// Whether all who have scanned it are overloaded, and it is better to wait than to ask them. Either
    /// another holder is about to scan it, or their links are so full that they count as down. They
    /// would stay so for as long as hundreds of receivers went on dialling.
    fn would_overload(&self, view: View, shares: &Shares) -> bool {
        let is_overloaded = |&worker: &WorkerId| view.fleet.resources().is_overloaded(worker);
        let is_down = |&worker: &WorkerId| view.fleet.state(worker) == WorkerState::Down;
        let has_successor =
            !shares.are_fixed() && self.assignee.is_some_and(|it| !is_overloaded(&it));
        self.scanned_by.iter().all(is_overloaded)
            && (has_successor || self.scanned_by.iter().all(is_down))
    }
}
