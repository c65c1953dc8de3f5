//! Which worker gets each copy of a loaded file. It does no I/O.
//!
//! Workers get equal bytes, and ties fall at random. So a worker's files have their other copies
//! all over the cluster, and if it is slow or lost, many others share its scanning.

use std::collections::BTreeMap;

use lazyjoin_model::{Redundancy, WorkerId, WorkerState};
use lazyjoin_protocol::client::WorkerStatus;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub(crate) struct Scatter {
    redundancy: Redundancy,
    up: Vec<WorkerStatus>,
    shares: BTreeMap<WorkerId, Share>,
    dice: StdRng,
}

#[derive(Clone, Copy, Default)]
struct Share {
    bytes: u64,
    failures_in_a_row: u32,
}

impl Scatter {
    pub fn new(redundancy: Redundancy, seed: u64) -> Scatter {
        let dice = StdRng::seed_from_u64(seed);
        Scatter { redundancy, up: Vec::new(), shares: BTreeMap::new(), dice }
    }

    pub fn update(&mut self, mut roster: Vec<WorkerStatus>) {
        roster.retain(|worker| worker.state == WorkerState::Up);
        self.up = roster;
    }

    /// A worker for the next copy of a file, given who has the first. Report back with `settle`.
    pub fn choose(&mut self, first: Option<&WorkerStatus>, bytes: u64) -> Option<WorkerStatus> {
        let fits = |worker: &&WorkerStatus| {
            first.is_none_or(|first| {
                first.id != worker.id && self.redundancy.is_met([&first.site, &worker.site])
            })
        };
        let chosen = self.up.iter().filter(fits).min_by_key(|worker| {
            let share = self.shares.get(&worker.id).copied().unwrap_or_default();
            let rack = &worker.site.rack;
            let same_rack = first.is_some_and(|first| rack.is_some() && first.site.rack == *rack);
            // Bytes count in whole files, or the same two workers would pair up again and again.
            let files = share.bytes / bytes.max(1);
            (share.failures_in_a_row, same_rack, files, self.dice.random::<u32>())
        })?;
        self.shares.entry(chosen.id).or_default().bytes += bytes;
        Some(chosen.clone())
    }

    pub fn settle(&mut self, worker: WorkerId, bytes: u64, stored: bool) {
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
mod tests {
    use std::collections::BTreeSet;

    use lazyjoin_model::{Address, Site};

    use super::*;

    /// Two workers to a machine, and two machines to a rack.
    fn scatter_over(workers: u32) -> Scatter {
        let worker = |id| WorkerStatus {
            id: WorkerId(id),
            address: Address(format!("host:{id}")),
            site: Site { machine: format!("m{}", id / 2), rack: Some(format!("r{}", id / 4)) },
            state: WorkerState::Up,
            is_retiring: false,
            sends_slowly: false,
            inbound_bytes_per_second: None,
            outbound_bytes_per_second: None,
        };
        let mut scatter = Scatter::new(Redundancy::TwoMachines, 7);
        scatter.update((0..workers).map(worker).collect());
        scatter
    }

    #[test]
    fn copies_are_balanced_scattered_and_in_different_racks() {
        let mut scatter = scatter_over(12);
        let mut pairs = BTreeSet::new();
        for bytes in (1000..1240).rev() {
            let first = scatter.choose(None, bytes).unwrap();
            let second = scatter.choose(Some(&first), bytes).unwrap();
            assert_ne!(first.site.rack, second.site.rack);
            pairs.insert((first.id.min(second.id), first.id.max(second.id)));
        }
        let shares = || scatter.shares.values().map(|share| share.bytes);
        assert!(shares().max().unwrap() - shares().min().unwrap() <= 3 * 1240);
        assert!(pairs.len() >= 44, "only {} of the 48 possible pairs", pairs.len());
    }

    #[test]
    fn one_machine_never_gets_both_copies() {
        let mut scatter = scatter_over(2);
        let first = scatter.choose(None, 1).unwrap();
        assert_eq!(scatter.choose(Some(&first), 1), None);
    }

    #[test]
    fn a_worker_that_failed_is_chosen_last() {
        let mut scatter = scatter_over(4);
        let failed = scatter.choose(None, 1).unwrap().id;
        scatter.settle(failed, 1, false);
        assert!((0..20).all(|_| scatter.choose(None, 1).unwrap().id != failed));
    }
}
