//! The workers that have joined a cluster, and have not been retired from it.
//!
//! A retired worker's id goes to the next new worker, so the roster is never longer than the
//! cluster was at its largest. Wherever the old id is still recorded, the new worker looks like the
//! old one with an empty disk, which every part of the system already handles.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Index;

use serde::{Deserialize, Serialize};

use crate::{Address, Failure, FailureDomain, Incarnation, Racks, Redundancy, Site, WorkerId};

/// How many retired workers are remembered. One that has been forgotten enrols again as a new
/// worker.
const RETIRED_MAX: usize = 1024;

/// From this size on, one small pull from every worker at once can overflow a link's queue
/// (incast).
pub const LARGE_CLUSTER_WORKERS_MIN: usize = 32;
/// A pull of less than this fits in TCP's first window, and is largely overhead.
pub const TINY_PULL_BYTES: u64 = 16 << 10;

/// Whether a task of this size is pulled from many senders, in pieces that are mostly overhead.
pub fn are_pulls_tiny(task_bytes: u64, senders: usize) -> bool {
    senders >= LARGE_CLUSTER_WORKERS_MIN && task_bytes < TINY_PULL_BYTES * senders as u64
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    /// By id: the last worker to have had it.
    records: Vec<WorkerRecord>,
    /// The ids whose worker has been retired.
    free: BTreeSet<WorkerId>,
    retiring: BTreeMap<WorkerId, DataLoss>,
    /// Retired workers and their last incarnations, oldest first.
    retired: VecDeque<(Address, Incarnation)>,
    /// The workers whose last process was told to stop. It may still be draining.
    #[serde(default)]
    stopped: BTreeSet<WorkerId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WorkerRecord {
    pub address: Address,
    pub site: Site,
    pub incarnation: Incarnation,
}

/// Whether a worker may retire although some of its files cannot be copied elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DataLoss {
    Refused,
    Accepted,
    /// No file is given up. But the worker has stopped for good, so it need not witness its own retirement.
    OnlyAsWitness,
}

impl Roster {
    /// Adds a worker, or records the new incarnation of the one at that address.
    pub fn enrol(&mut self, record: WorkerRecord) {
        let worker = self.id_for(&record.address);
        self.retired.retain(|(address, _)| *address != record.address);
        self.free.remove(&worker);
        self.stopped.remove(&worker);
        match self.records.get_mut(worker.0 as usize) {
            Some(earlier) => *earlier = record,
            None => self.records.push(record),
        }
    }

    /// The id that the worker at this address has, or would be given.
    pub fn id_for(&self, address: &Address) -> WorkerId {
        let unused = WorkerId(self.records.len() as u32);
        self.find(address).or(self.free.first().copied()).unwrap_or(unused)
    }

    /// Begins a worker's retirement, or with `None`, calls it off.
    pub fn set_retiring(&mut self, worker: WorkerId, data_loss: Option<DataLoss>) {
        self.retiring.remove(&worker);
        if let Some(data_loss) = data_loss.filter(|_| self.get(worker).is_some()) {
            self.retiring.insert(worker, data_loss);
        }
    }

    /// For a roster from an old backup, whose retirements may have been called off or undone since.
    pub fn forget_retirements(&mut self) {
        self.retiring.clear();
        self.retired.clear();
        self.stopped.clear();
    }

    pub fn note_stop(&mut self, worker: WorkerId) {
        self.stopped.insert(worker);
    }

    pub fn has_stopped(&self, worker: WorkerId) -> bool {
        self.stopped.contains(&worker)
    }

    /// Unless it was retiring, the same process may enrol again.
    pub fn forget(&mut self, worker: WorkerId) {
        match self.stays(worker) {
            true => _ = self.free.insert(worker),
            false => self.remove(worker),
        }
    }

    pub fn remove(&mut self, worker: WorkerId) {
        self.retiring.remove(&worker);
        if let Some(WorkerRecord { address, incarnation, .. }) = self.get(worker).cloned() {
            self.free.insert(worker);
            self.retired.push_back((address, incarnation));
            self.retired.drain(..self.retired.len().saturating_sub(RETIRED_MAX));
        }
    }

    pub fn find(&self, address: &Address) -> Option<WorkerId> {
        self.iter().find(|(_, record)| record.address == *address).map(|(worker, _)| worker)
    }

    pub fn get(&self, worker: WorkerId) -> Option<&WorkerRecord> {
        self.records.get(worker.0 as usize).filter(|_| !self.free.contains(&worker))
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (WorkerId, &WorkerRecord)> {
        let mut records =
            (0..).map(WorkerId).zip(&self.records).filter(|(id, _)| !self.free.contains(id));
        (self.free.len()..self.records.len())
            .map(move |_| records.next().expect("they were counted"))
    }

    /// The workers that are not retiring.
    pub fn staying(&self) -> impl Iterator<Item = (WorkerId, &WorkerRecord)> {
        self.iter().filter(|(worker, _)| !self.retiring.contains_key(worker))
    }

    /// The workers that are not ephemeral.
    pub fn stable(&self) -> impl Iterator<Item = WorkerId> {
        self.iter().filter(|(_, record)| !record.site.is_ephemeral()).map(|(worker, _)| worker)
    }

    /// The workers whose records of the catalog count: its manifests, drops and log positions. Those are
    /// the stable ones that stay, up or not. A cluster that has none makes do with the ephemeral ones.
    pub fn recorders(&self) -> BTreeSet<WorkerId> {
        let stable = BTreeSet::from_iter(self.stable().filter(|&it| self.stays(it)));
        if stable.is_empty() { self.staying().map(|(worker, _)| worker).collect() } else { stable }
    }

    pub fn stays(&self, worker: WorkerId) -> bool {
        self.get(worker).is_some() && !self.retiring.contains_key(&worker)
    }

    pub fn retiring(&self) -> &BTreeMap<WorkerId, DataLoss> {
        &self.retiring
    }

    /// The last incarnation of the worker that was retired from this address, if none came since.
    pub fn retired(&self, address: &Address) -> Option<Incarnation> {
        self.retired.iter().find(|(retired, _)| retired == address).map(|&(_, last)| last)
    }

    /// How many retired workers are remembered.
    pub fn retired_count(&self) -> usize {
        self.retired.len()
    }

    /// The address for each id in turn, or `None` if the id is free.
    pub fn addresses(&self) -> impl ExactSizeIterator<Item = Option<&Address>> {
        (0..self.records.len() as u32).map(|id| Some(&self.get(WorkerId(id))?.address))
    }

    pub fn racks(&self) -> Racks {
        Racks::numbering(self.records.iter().map(|record| record.site.rack.as_deref()))
    }

    /// The rule for the copies of a table that is made now.
    pub fn redundancy(&self, wanted: Option<FailureDomain>) -> Result<Redundancy, Failure> {
        Redundancy::choose(wanted, &Vec::from_iter(self.staying().map(|(_, record)| &record.site)))
    }

    /// Whether copies on these workers are enough. A worker named twice counts once.
    pub fn spreads(
        &self,
        redundancy: Redundancy,
        holders: impl IntoIterator<Item = WorkerId>,
    ) -> bool {
        let mut holders = holders.into_iter().filter_map(|id| Some((id, &self.get(id)?.site)));
        let first = holders.next();
        let others = holders.filter(|(id, _)| first.is_none_or(|(first, _)| *id != first));
        redundancy.is_met(first.into_iter().chain(others).map(|(_, site)| site))
    }
}

/// Unlike [`Roster::get`], this also finds a retired worker.
impl Index<WorkerId> for Roster {
    type Output = WorkerRecord;

    fn index(&self, worker: WorkerId) -> &WorkerRecord {
        &self.records[worker.0 as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn years_of_churn_leave_the_roster_as_small_as_the_cluster() {
        let address = |number: usize| Address(format!("host-{number}:7401"));
        let mut roster = Roster::default();
        for number in 0..5 * RETIRED_MAX {
            let site =
                Site { machine: address(number).host().into(), rack: None, ..Site::default() };
            roster.enrol(WorkerRecord {
                address: address(number),
                site,
                incarnation: Incarnation(7),
            });
            if let Some(oldest) = number.checked_sub(10) {
                roster.remove(roster.find(&address(oldest)).unwrap());
                assert_eq!(roster.retired(&address(oldest)), Some(Incarnation(7)));
            }
        }
        assert_eq!((roster.iter().len(), roster.records.len()), (10, 11));
        assert_eq!(roster.retired.len(), RETIRED_MAX);
    }
}
