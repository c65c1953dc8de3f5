//! Progress inside one scan, fetch, join or copy, any of which may take longer than the stall
//! timeout.
//!
//! Each piece of work has a *watermark*: the highest count that any attempt at it has reached. A
//! rise below the watermark is work done again, after a crash, a cut or a failure.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_model::{Cover, SegmentId, Span, SplitId, WorkerId};

/// How many times over the same work may be done, and still count. It is measured in work, so
/// attempts that were given up early use little of it.
pub(crate) const ATTEMPTS_MAX: u64 = 4;

#[derive(Default)]
pub(crate) struct Watermarks {
    /// Each holder of a split has its own watermark, since steps are comparable only on one worker.
    scans: BTreeMap<(SplitId, WorkerId), Watermark>,
    /// How often each split has been scanned to its end.
    finished_scans: BTreeMap<SplitId, u64>,
    /// By first partition, so that a new task is compared only with its neighbours.
    tasks: BTreeMap<(TaskWork, u32), Attempts>,
    /// The most partitions that any task has had, which bounds how far away a neighbour can start.
    partitions_max: u32,
    /// Of accepted segments and of input files.
    copies: BTreeMap<SegmentId, Watermark>,
}

type Attempts = BTreeMap<(SegmentId, WorkerId), (Cover, Watermark)>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TaskWork {
    Fetch,
    Join,
    Copy,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Watermark {
    count_max: u64,
    /// How much of the work has been done again, over all attempts.
    repeated: u64,
    /// The count of the present attempt, since when that has been rising, and since when it has
    /// been the furthest.
    count: u64,
    began_at: Option<Duration>,
    passed_at: Option<Duration>,
}

/// What is known of a rise in a count.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Rise {
    /// The work of all attempts, as a multiple of the furthest one's, and rounded up.
    pub times_done: u64,
    /// For how long the present attempt has been rising.
    pub rising_for: Duration,
    /// For how long it has been beyond the watermark, if it is.
    pub furthest_for: Option<Duration>,
}

impl Watermarks {
    pub fn of_scan(&mut self, split: SplitId, worker: WorkerId) -> &mut Watermark {
        self.scans.entry((split, worker)).or_default()
    }

    /// Returns how often the split has now been scanned.
    pub fn note_finished_scan(&mut self, split: SplitId, worker: WorkerId) -> u64 {
        self.scans.entry((split, worker)).and_modify(Watermark::end_attempt);
        *self.finished_scans.entry(split).and_modify(|times| *times += 1).or_insert(1)
    }

    /// A new attempt inherits the records of all earlier ones that had any of its cells.
    pub fn of_task(
        &mut self,
        work: TaskWork,
        task: SegmentId,
        cover: Cover,
        worker: WorkerId,
    ) -> &mut Watermark {
        let mut first = Watermark::default();
        let (Span { start, end }, attempt) = (cover.partitions, (task, worker));
        if !self.tasks.get(&(work, start)).is_some_and(|tasks| tasks.contains_key(&attempt)) {
            let near = (work, start.saturating_sub(self.partitions_max))..(work, end);
            let near = self.tasks.range(near).flat_map(|(_, tasks)| tasks.values());
            for (_, earlier) in near.filter(|(other, _)| other.overlaps(cover)) {
                first.count_max = first.count_max.max(earlier.count_max);
                first.repeated = first.repeated.max(earlier.repeated);
            }
            self.partitions_max = self.partitions_max.max(cover.partitions.len());
        }
        &mut self.tasks.entry((work, start)).or_default().entry(attempt).or_insert((cover, first)).1
    }

    pub fn of_copy(&mut self, id: SegmentId) -> &mut Watermark {
        self.copies.entry(id).or_default()
    }
}

impl Watermark {
    /// A count that falls means that another attempt has begun.
    pub fn note(&mut self, count: u64, now: Duration) -> Option<Rise> {
        let before = std::mem::replace(&mut self.count, count);
        if count < before {
            (self.began_at, self.passed_at) = (None, None);
        }
        if count <= before {
            return None;
        }
        self.repeated += count.min(self.count_max) - before.min(self.count_max);
        let began_at = *self.began_at.get_or_insert(now);
        let passed_at = (count > self.count_max).then(|| *self.passed_at.get_or_insert(now));
        self.count_max = self.count_max.max(count);
        Some(Rise {
            times_done: 1 + self.repeated.div_ceil(self.count_max),
            rising_for: now - began_at,
            furthest_for: passed_at.map(|at| now - at),
        })
    }

    pub fn count_max(&self) -> u64 {
        self.count_max
    }

    /// The next attempt may never report a lower count than this one, and must not inherit its time.
    pub fn end_attempt(&mut self) {
        (self.count, self.began_at, self.passed_at) = (0, None, None);
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::{JobId, Sides};

    use super::*;

    /// The last of 1,000 seconds in which an attempt had lasted for 20, among the first four or beyond them.
    fn last_progress(mut note: impl FnMut(u64, Duration) -> Option<Rise>) -> Option<u64> {
        let counts = |&second: &u64| {
            let rise = note(second, Duration::from_secs(second));
            let lasted =
                |it: Rise| if it.times_done <= 4 { Some(it.rising_for) } else { it.furthest_for };
            rise.and_then(lasted) >= Some(Duration::from_secs(20))
        };
        (0..1000).filter(counts).fold(None, |_, second| Some(second))
    }

    fn of_one_scan(steps_at: impl Fn(u64) -> u64) -> Option<u64> {
        let mut watermark = Watermark::default();
        last_progress(|second, now| watermark.note(steps_at(second), now))
    }

    #[test]
    fn a_long_scan_is_progress_until_it_hangs() {
        assert_eq!(of_one_scan(|second| second), Some(999));
        assert_eq!(of_one_scan(|second| second.min(300)), Some(300));
    }

    #[test]
    fn work_that_creeps_or_comes_in_bursts_is_progress() {
        assert_eq!(of_one_scan(|second| second / 70), Some(980));
    }

    #[test]
    fn work_that_is_lost_counts_while_it_is_done_again() {
        assert_eq!(of_one_scan(|second| second % 600), Some(999));
    }

    #[test]
    fn a_scan_that_keeps_starting_again_stops_being_progress_though_each_try_gets_further() {
        assert_eq!(of_one_scan(|second| second % 100 * 10 + second / 100), Some(399));
    }

    #[test]
    fn quick_work_that_is_thrown_away_is_not_progress_even_if_each_try_gets_further() {
        assert!(of_one_scan(|second| 5 + second % 7 * second) < Some(7));
    }

    #[test]
    fn a_scan_that_has_failed_leaves_none_of_its_time_to_the_next_attempt() {
        let mut watermark = Watermark::default();
        watermark.note(1, Duration::ZERO);
        watermark.end_attempt();
        let rise = watermark.note(2, Duration::from_secs(70));
        let zero = Duration::ZERO;
        assert_eq!(rise, Some(Rise { times_done: 2, rising_for: zero, furthest_for: Some(zero) }));
    }

    #[test]
    fn a_task_is_held_to_the_record_of_its_cells_whatever_its_id() {
        let last_with = |partition_of: fn(u64) -> u32| {
            let mut watermarks = Watermarks::default();
            last_progress(|second, now| {
                let task = SegmentId { job: JobId(0), serial: second / 100 };
                let partitions = Span::single(partition_of(task.serial));
                let cover = Cover { partitions, splits: Sides::from_fn(|_| Span::single(0)) };
                watermarks.of_task(TaskWork::Join, task, cover, WorkerId(0)).note(second % 100, now)
            })
        };
        assert_eq!(last_with(|_| 0), Some(399));
        assert_eq!(last_with(|serial| serial as u32), Some(999));
    }
}
