//! Progress inside one scan or one join, which may well outlast the patience.
//!
//! Each piece of work has a *high water*: the most steps that any attempt at it has taken. Only
//! steps beyond that are progress. An attempt that is doomed passes it now and then by chance,
//! so it must also stay beyond it for a while.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_model::{Cover, SegmentId, Span, SplitId, WorkerId};

#[derive(Default)]
pub(super) struct HighWaters {
    /// Steps compare only on one worker, and a split has few holders.
    scans: BTreeMap<(SplitId, WorkerId), HighWater>,
    failed_scans: BTreeSet<(SplitId, WorkerId)>,
    /// By first partition, so that a new claim is held against its neighbours only.
    joins: BTreeMap<u32, BTreeMap<SegmentId, (Cover, HighWater)>>,
    partitions_max: u32,
}

#[derive(Clone, Copy, Default)]
pub(super) struct HighWater {
    steps_max: u64,
    /// The steps of the present attempt, and since when it has been the furthest.
    steps: u64,
    passed_at: Option<Duration>,
}

impl HighWaters {
    pub fn of_scan(&mut self, split: SplitId, worker: WorkerId) -> &mut HighWater {
        self.scans.entry((split, worker)).or_default()
    }

    /// Its high water stands, even if totals wiped that while the news was on its way.
    pub fn note_failed_scan(&mut self, split: SplitId, worker: WorkerId) {
        let high_water = self.of_scan(split, worker);
        high_water.steps_max = high_water.steps_max.max(high_water.steps);
        // The next attempt may never be heard with fewer steps, and must not inherit this one's time.
        high_water.passed_at = None;
        self.failed_scans.insert((split, worker));
    }

    pub fn note_finished_scan(&mut self, split: SplitId, worker: WorkerId) {
        if !self.failed_scans.contains(&(split, worker)) {
            self.scans.remove(&(split, worker));
        }
    }

    /// Wipes all but those of the scans that have failed.
    pub fn into_failures(self) -> HighWaters {
        let HighWaters { mut scans, failed_scans, .. } = self;
        for (_, high_water) in scans.iter_mut().filter(|(scan, _)| !failed_scans.contains(scan)) {
            *high_water = HighWater { steps: high_water.steps, ..HighWater::default() };
        }
        HighWaters { scans, failed_scans, ..HighWaters::default() }
    }

    /// A new claim inherits the highest of all that had any of its cells.
    pub fn of_join(&mut self, claim: SegmentId, cover: Cover) -> &mut HighWater {
        let mut first = HighWater::default();
        let Span { start, end } = cover.partitions;
        if !self.joins.get(&start).is_some_and(|claims| claims.contains_key(&claim)) {
            let near = self.joins.range(start.saturating_sub(self.partitions_max)..end);
            let near = near.flat_map(|(_, claims)| claims.values());
            let earlier = near.filter(|(other, _)| other.overlaps(cover));
            first.steps_max =
                earlier.map(|(_, high_water)| high_water.steps_max).max().unwrap_or(0);
            self.partitions_max = self.partitions_max.max(cover.partitions.len());
        }
        &mut self.joins.entry(start).or_default().entry(claim).or_insert((cover, first)).1
    }
}

impl HighWater {
    /// If these steps are the most yet, returns for how long this attempt has been the furthest.
    pub fn note(&mut self, steps: u64, now: Duration) -> Option<Duration> {
        if steps < std::mem::replace(&mut self.steps, steps) {
            self.passed_at = None;
        }
        (steps > self.steps_max).then(|| {
            self.steps_max = steps;
            now - *self.passed_at.get_or_insert(now)
        })
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::{JobId, Side, Sides};

    use super::*;

    /// The last of 1,000 seconds in which an attempt had been the furthest for 20.
    fn last_progress(mut note: impl FnMut(u64, Duration) -> Option<Duration>) -> Option<u64> {
        let lasts = |&second: &u64| {
            note(second, Duration::from_secs(second)) >= Some(Duration::from_secs(20))
        };
        (0..1000).filter(lasts).fold(None, |_, second| Some(second))
    }

    fn of_one_scan(steps_at: impl Fn(u64) -> u64) -> Option<u64> {
        let mut high_water = HighWater::default();
        last_progress(|second, now| high_water.note(steps_at(second), now))
    }

    #[test]
    fn a_long_scan_is_progress_until_it_hangs() {
        assert_eq!(of_one_scan(|second| second), Some(999));
        assert_eq!(of_one_scan(|second| second.min(300)), Some(300));
    }

    #[test]
    fn a_scan_that_starts_again_is_not_progress_even_if_each_try_gets_a_little_further() {
        assert_eq!(of_one_scan(|second| second % 100 * 10 + second / 100), Some(99));
    }

    #[test]
    fn a_scan_that_fails_just_after_another_has_ended_keeps_its_high_water() {
        let (split, worker) = (SplitId { side: Side::Left, index: 0 }, WorkerId(0));
        let mut high_waters = HighWaters::default();
        high_waters.of_scan(split, worker).note(90, Duration::ZERO);
        let mut high_waters = high_waters.into_failures();
        high_waters.note_failed_scan(split, worker);
        assert_eq!(high_waters.of_scan(split, worker).note(80, Duration::from_secs(80)), None);
    }

    #[test]
    fn a_scan_that_has_failed_leaves_none_of_its_time_to_the_next_attempt() {
        let (split, worker) = (SplitId { side: Side::Left, index: 0 }, WorkerId(0));
        let mut high_waters = HighWaters::default();
        high_waters.of_scan(split, worker).note(1, Duration::ZERO);
        high_waters.note_failed_scan(split, worker);
        let lasted = high_waters.of_scan(split, worker).note(2, Duration::from_secs(70));
        assert_eq!(lasted, Some(Duration::ZERO));
    }

    #[test]
    fn a_join_is_held_to_the_high_water_of_its_cells_whatever_its_claim() {
        let last_with = |partition_of: fn(u64) -> u32| {
            let mut high_waters = HighWaters::default();
            last_progress(|second, now| {
                let claim = SegmentId { job: JobId(0), serial: second / 100 };
                let partitions = Span::single(partition_of(claim.serial));
                let cover = Cover { partitions, splits: Sides::from_fn(|_| Span::single(0)) };
                high_waters.of_join(claim, cover).note(second % 100, now)
            })
        };
        assert_eq!(last_with(|_| 0), Some(99));
        assert_eq!(last_with(|serial| serial as u32), Some(999));
    }
}
