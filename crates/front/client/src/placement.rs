//! Chooses the workers for the two copies of each loaded file. It does no I/O.
//!
//! Workers get equal bytes, and ties are broken at random. The second copies of one worker's files
//! are spread over all of its [`Partners`], so if that worker is slow or lost, all of them share
//! the scanning of its files. A worker that takes an upload far more slowly than the others is passed over
//! for a while, as one that fails is.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lazyjoin_model::{Partners, Redundancy, WorkerId, WorkerState};
use lazyjoin_protocol::client::WorkerStatus;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// An upload is overdue after this long, and so many times the usual for its size.
const OVERDUE_MIN: Duration = Duration::from_secs(1);
const OVERDUE_FACTOR: f64 = 4.0;
/// The usual is the median of the last uploads, once there are a few. A load of few files may never have so many
/// while one is held up, and so judges by fewer.
const UPLOADS_REMEMBERED: usize = 32;
const UPLOADS_MIN: usize = 3;
const FILES_PER_UPLOAD_MIN: usize = 4;
/// A worker is passed over for so many times as long as it has held up an upload.
const REST_FACTOR: u32 = 20;

/// Its times are since the load began.
pub(crate) struct CopyPlacement {
    redundancy: Redundancy,
    partners: Partners,
    up: Vec<WorkerStatus>,
    shares: BTreeMap<WorkerId, Share>,
    /// Of the last uploads that succeeded.
    seconds_per_byte: VecDeque<f64>,
    uploads_min: usize,
    now: Duration,
    rng: StdRng,
}

/// What one worker has been given so far.
#[derive(Clone, Copy, Default)]
struct Share {
    bytes: u64,
    failures_in_a_row: u32,
    rests_until: Duration,
}

impl CopyPlacement {
    pub fn new(redundancy: Redundancy, seed: u64) -> CopyPlacement {
        let rng = StdRng::seed_from_u64(seed);
        let partners = Partners::new(redundancy, []);
        let (up, shares, seconds_per_byte, now) = Default::default();
        let uploads_min = UPLOADS_MIN;
        CopyPlacement { redundancy, partners, up, shares, seconds_per_byte, uploads_min, now, rng }
    }

    pub fn for_files(self, count: usize) -> CopyPlacement {
        CopyPlacement { uploads_min: (count / FILES_PER_UPLOAD_MIN).clamp(1, UPLOADS_MIN), ..self }
    }

    pub fn set_now(&mut self, now: Duration) {
        self.now = now;
    }

    pub fn update(&mut self, mut roster: Vec<WorkerStatus>) {
        let staying = roster.iter().filter(|worker| !worker.is_retiring);
        self.partners.update(staying.map(|worker| (worker.id, &worker.address, &worker.site)));
        roster.retain(|worker| worker.state == WorkerState::Up && worker.site.keeps_tables());
        self.up = roster;
    }

    /// Chooses a worker for the next copy of a file. `first` has the other copy, or is getting it.
    /// Report the result of the upload with [`CopyPlacement::record_upload`].
    pub fn choose(&mut self, first: Option<&WorkerStatus>, bytes: u64) -> Option<WorkerStatus> {
        let mut eligible = Vec::from_iter(self.eligible(first));
        let trouble_min = eligible.iter().map(|&worker| self.trouble(worker)).min()?;
        eligible.retain(|&worker| self.trouble(worker) == trouble_min);
        let share = |worker: WorkerId| self.shares.get(&worker).copied().unwrap_or_default();
        if let Some(first) = first {
            eligible = self.partners.narrow(&[first.id], eligible);
        }
        // The load is rounded to whole files, so that near ties are broken at random. Otherwise the
        // same two workers would be paired again and again.
        let load =
            |&worker: &WorkerId| (share(worker).bytes / bytes.max(1), self.rng.random::<u32>());
        let chosen = eligible.into_iter().min_by_key(load)?;
        let chosen = self.up.iter().find(|worker| worker.id == chosen)?;
        self.shares.entry(chosen.id).or_default().bytes += bytes;
        Some(chosen.clone())
    }

    fn eligible(&self, first: Option<&WorkerStatus>) -> impl Iterator<Item = WorkerId> {
        let fits = move |worker: &&WorkerStatus| match first {
            Some(first) => {
                first.id != worker.id && self.redundancy.are_apart(&first.site, &worker.site)
            }
            // A copy on a worker that names no rack would not count towards two racks.
            None => !self.redundancy.is_across_racks() || self.partners.of(worker.id).count() > 0,
        };
        self.up.iter().filter(fits).map(|worker| worker.id)
    }

    /// How often the worker has just failed, and whether it is being passed over as slow.
    fn trouble(&self, worker: WorkerId) -> (u32, bool) {
        let share = self.shares.get(&worker).copied().unwrap_or_default();
        (share.failures_in_a_row, self.now < share.rests_until)
    }

    /// Returns whether an upload that has taken so long should be begun again on another worker. If so, it
    /// needs no other report.
    pub fn give_up_if_overdue(
        &mut self,
        worker: WorkerId,
        first: Option<&WorkerStatus>,
        bytes: u64,
        took: Duration,
    ) -> bool {
        let mut recent = Vec::from_iter(self.seconds_per_byte.iter().copied());
        recent.sort_by(f64::total_cmp);
        let is_overdue = recent.len() >= self.uploads_min
            && took > OVERDUE_MIN
            && took.as_secs_f64() > OVERDUE_FACTOR * recent[(recent.len() - 1) / 2] * bytes as f64
            && self.eligible(first).any(|it| it != worker && self.trouble(it) == (0, false));
        if is_overdue {
            let share = self.shares.get_mut(&worker).expect("it was chosen");
            (share.bytes, share.rests_until) = (share.bytes - bytes, self.now + took * REST_FACTOR);
        }
        is_overdue
    }

    /// Whether an upload that has taken so long might be overdue, if only there were another to judge it by.
    pub fn lacks_comparison(&self, took: Duration) -> bool {
        self.uploads_min == 1 && self.seconds_per_byte.is_empty() && took > OVERDUE_MIN
    }

    /// Notes how long an upload took that has succeeded.
    pub fn record_time(&mut self, bytes: u64, took: Duration) {
        self.seconds_per_byte.push_front(took.as_secs_f64() / bytes.max(1) as f64);
        self.seconds_per_byte.truncate(UPLOADS_REMEMBERED);
    }

    pub fn record_upload(&mut self, worker: WorkerId, bytes: u64, stored: bool) {
        let share = self.shares.get_mut(&worker).expect("it was chosen");
        if stored {
            share.failures_in_a_row = 0;
        } else {
            share.bytes -= bytes;
            share.failures_in_a_row += 1;
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::collections::BTreeSet;

    use lazyjoin_model::{Address, Site};

    use super::*;

    /// Two workers to a machine, and two machines to a rack.
    /// A healthy worker. There are two on each machine, and four in each rack.
    pub fn worker(id: u32) -> WorkerStatus {
        WorkerStatus {
            build: None,
            id: WorkerId(id),
            address: Address(format!("host:{id}")),
            site: Site {
                machine: format!("m{}", id / 2),
                rack: Some(format!("r{}", id / 4)),
                ..Site::default()
            },
            state: WorkerState::Up,
            is_retiring: false,
            has_stopped: false,
            sends_slowly: false,
            inbound_bytes_per_second: None,
            outbound_bytes_per_second: None,
        }
    }

    fn placement_over(workers: u32) -> CopyPlacement {
        let redundancy = if workers > 4 { Redundancy::TwoRacks } else { Redundancy::TwoMachines };
        let mut placement = CopyPlacement::new(redundancy, 7);
        placement.update((0..workers).map(worker).collect());
        placement
    }

    #[test]
    fn copies_are_balanced_scattered_and_in_different_racks() {
        let mut placement = placement_over(12);
        let mut pairs = BTreeSet::new();
        for bytes in (1000..1240).rev() {
            let first = placement.choose(None, bytes).unwrap();
            let second = placement.choose(Some(&first), bytes).unwrap();
            assert_ne!(first.site.rack, second.site.rack);
            pairs.insert((first.id.min(second.id), first.id.max(second.id)));
        }
        let shares = || placement.shares.values().map(|share| share.bytes);
        assert!(shares().max().unwrap() - shares().min().unwrap() <= 3 * 1240);
        assert!(pairs.len() >= 44, "only {} of the 48 possible pairs", pairs.len());
    }

    #[test]
    fn a_large_load_stays_balanced_on_under_a_twentieth_of_all_pairs() {
        let mut placement = placement_over(400);
        let mut pairs = BTreeSet::new();
        for _ in 0..16_000 {
            let first = placement.choose(None, 1).unwrap();
            let second = placement.choose(Some(&first), 1).unwrap();
            pairs.insert((first.id.min(second.id), first.id.max(second.id)));
        }
        assert!(pairs.len() * 20 < 400 * 399 / 2, "{} pairs", pairs.len());
        assert!(placement.shares.values().all(|share| share.bytes.abs_diff(80) <= 3));
    }

    #[test]
    fn one_machine_never_gets_both_copies() {
        let mut placement = placement_over(2);
        let first = placement.choose(None, 1).unwrap();
        assert_eq!(placement.choose(Some(&first), 1), None);
    }

    #[test]
    fn a_worker_whose_upload_is_overdue_is_passed_over_for_a_while() {
        let (mut placement, seconds) = (placement_over(4), Duration::from_secs);
        let slow = placement.choose(None, 100).unwrap().id;
        assert!(!placement.give_up_if_overdue(slow, None, 100, seconds(1000)), "all may be slow");
        (0..3).for_each(|_| placement.record_time(100, seconds(1)));
        assert!(!placement.give_up_if_overdue(slow, None, 100, seconds(3)));
        assert!(placement.give_up_if_overdue(slow, None, 100, seconds(5)));
        assert!((0..20).all(|_| placement.choose(None, 100).unwrap().id != slow));
        placement.set_now(seconds(100));
        assert_eq!(placement.choose(None, 100).unwrap().id, slow);
    }

    #[test]
    fn a_slow_worker_keeps_a_copy_that_no_other_can_take() {
        let mut placement = placement_over(3);
        (0..3).for_each(|_| placement.record_time(1, Duration::ZERO));
        let only = placement.choose(Some(&worker(0)), 1).unwrap().id;
        assert!(!placement.give_up_if_overdue(only, Some(&worker(0)), 1, Duration::from_secs(9)));
    }

    #[test]
    fn a_worker_that_failed_is_chosen_last() {
        let mut placement = placement_over(4);
        let failed = placement.choose(None, 1).unwrap().id;
        placement.record_upload(failed, 1, false);
        assert!((0..20).all(|_| placement.choose(None, 1).unwrap().id != failed));
    }
}
