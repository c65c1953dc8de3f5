//! Chooses the workers for the two copies of each loaded file. It does no I/O.
//!
//! Workers get equal bytes, and ties are broken at random. The second copies of one worker's files
//! are spread over all of its [`Partners`], so if that worker is slow or lost, all of them share
//! the scanning of its files.

use std::collections::BTreeMap;

use lazyjoin_model::{Partners, Redundancy, WorkerId, WorkerState};
use lazyjoin_protocol::client::WorkerStatus;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub(crate) struct CopyPlacement {
    redundancy: Redundancy,
    partners: Partners,
    up: Vec<WorkerStatus>,
    shares: BTreeMap<WorkerId, Share>,
    rng: StdRng,
}

/// What one worker has been given so far.
#[derive(Clone, Copy, Default)]
struct Share {
    bytes: u64,
    failures_in_a_row: u32,
}

impl CopyPlacement {
    pub fn new(redundancy: Redundancy, seed: u64) -> CopyPlacement {
        let rng = StdRng::seed_from_u64(seed);
        let partners = Partners::new(redundancy, []);
        CopyPlacement { redundancy, partners, up: Vec::new(), shares: BTreeMap::new(), rng }
    }

    pub fn update(&mut self, mut roster: Vec<WorkerStatus>) {
        let staying = roster.iter().filter(|worker| !worker.is_retiring);
        self.partners.update(staying.map(|worker| (worker.id, &worker.address, &worker.site)));
        roster.retain(|worker| worker.state == WorkerState::Up && worker.site.keeps_tables());
        self.up = roster;
    }

    /// Chooses a worker for the next copy of a file. `first` holds the first copy, if there is one.
    /// Report the result of the upload with [`CopyPlacement::record_upload`].
    pub fn choose(&mut self, first: Option<&WorkerStatus>, bytes: u64) -> Option<WorkerStatus> {
        let fits = |worker: &&WorkerStatus| match first {
            Some(first) => {
                first.id != worker.id && self.redundancy.are_apart(&first.site, &worker.site)
            }
            // A copy on a worker that names no rack would not count towards two racks.
            None => !self.redundancy.is_across_racks() || self.partners.of(worker.id).count() > 0,
        };
        let share = |worker: WorkerId| self.shares.get(&worker).copied().unwrap_or_default();
        let mut eligible = Vec::from_iter(self.up.iter().filter(fits).map(|worker| worker.id));
        let failures_min = eligible.iter().map(|&worker| share(worker).failures_in_a_row).min()?;
        eligible.retain(|&worker| share(worker).failures_in_a_row == failures_min);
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
    fn a_worker_that_failed_is_chosen_last() {
        let mut placement = placement_over(4);
        let failed = placement.choose(None, 1).unwrap().id;
        placement.record_upload(failed, 1, false);
        assert!((0..20).all(|_| placement.choose(None, 1).unwrap().id != failed));
    }
}
