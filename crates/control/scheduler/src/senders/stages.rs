//! Who scans the splits of a refresh's stage, and when its tasks may begin.

use lazyjoin_model::{Direction, Plan, Sides, StagePlan, WorkerId};

use super::{Senders, SplitState};
use crate::by_worker::ByWorker;
use crate::costs::{cheapest, split_bytes};
use crate::homes::Homes;
use crate::interface::View;
use crate::resources::{CRAWLING, Resource};

/// A strike reads one column of a file, which takes less time than an order does on a busy link.
const STRIKES_AHEAD: u32 = 16;

impl Senders {
    pub fn of_stage(mut self, plan: &Plan, homes: Option<&Homes>, view: View) -> Senders {
        let Some(stage) = &plan.stage else { return self };
        self.find_keepers(stage, view);
        self.discount_clean_rows(stage, plan);
        // Each part of an index or of a map is scanned by the worker of its range.
        let middles = Sides { left: &stage.hints.left_middles, right: &stage.hints.index_middles };
        for state in &mut self.splits {
            let middle = middles[state.id.side].get(state.split.file as usize);
            state.owner = homes.zip(middle).map(|(homes, &it)| homes.at(it)).or(state.owner);
        }
        let small = self.splits.iter().filter(|it| it.id.side != stage.big && it.tests_keys);
        (self.key_tests_awaited, self.scans_ahead) = match stage.kind {
            // Its tasks are tiny, and would only make many pulls and then seem overdue.
            kind if kind.is_search() => (self.splits.len(), STRIKES_AHEAD),
            _ => (small.count() / 2, self.scans_ahead),
        };
        self
    }

    fn find_keepers(&mut self, stage: &StagePlan, view: View) {
        let mut loads = ByWorker::<f64>::default();
        for state in self.splits.iter_mut().filter(|state| state.owner.is_none()) {
            let file = state.file(view);
            let key = stage.kept_key(&file.location, file.stats);
            let kept = key.into_iter().flat_map(|key| view.fleet.kept_parts(key));
            let keepers = kept.filter(|&(_, part)| part == state.split.part).map(|it| it.0);
            if let Some(keeper) = cheapest(keepers, |&it| loads[it]) {
                loads[keeper] += state.bytes;
                (state.owner, state.keeper) = (Some(keeper), Some(keeper));
                self.object_bytes -= std::mem::take(&mut state.download_bytes);
            }
        }
    }

    /// Counts a split by what it sends. The new files are then spread evenly over their few holders,
    /// whose links are what a night waits for.
    fn discount_clean_rows(&mut self, stage: &StagePlan, plan: &Plan) {
        let small_rows = plan.estimates[stage.big.other()].stored_rows;
        let is_cheap = |it: &&mut SplitState| it.split.only_dirty && it.download_bytes == 0.0;
        for state in self.splits.iter_mut().filter(is_cheap) {
            state.bytes = (state.bytes * stage.dirty_part(state.id.side, small_rows)).ceil();
        }
        self.total_bytes = self.splits.iter().map(|state| state.bytes).sum();
    }

    /// Whether pulls would only delay the sets of classes, without which no task can end.
    pub fn awaits_key_tests(&self) -> bool {
        self.key_tests_awaited > 0 && !self.is_scanned()
    }
}

impl SplitState {
    /// Whether this worker keeps the split's object. Any other would have to download it, so a slow
    /// link is a reason to move the split only if sending its rows would take even longer.
    pub(super) fn stays_with(&self, worker: WorkerId, view: View) -> bool {
        let is_sound = |resource| view.fleet.resources().speed_of(worker, resource) >= CRAWLING;
        let sends_sooner = || {
            let is_strike = self.tests_keys && !self.split.only_dirty;
            let download_bytes = split_bytes(view.tables[self.id.side], self.split) as f64;
            let link = Resource::Link(Direction::Outbound);
            let speed = view.fleet.resources().speed_of(worker, link);
            is_strike || self.bytes <= speed * (download_bytes + self.bytes)
        };
        self.keeper == Some(worker)
            && is_sound(Resource::Processors)
            && is_sound(Resource::Disk)
            && sends_sooner()
    }
}
