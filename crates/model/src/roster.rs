//! The workers that have joined a cluster, and have not been retired from it.
//!
//! A retired worker's id goes to the next newcomer, so the roster is never longer than the cluster
//! was at its largest. To whatever still has that id, the newcomer is a worker with an empty disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Index;

use serde::{Deserialize, Serialize};

use crate::{Address, Incarnation, Redundancy, Site, WorkerId};

/// A worker that was retired before this many others, and then wakes, enrols as a newcomer.
const RETIRED_MAX: usize = 1024;

/// From this size on, a cluster is a *crowd*: one small pull from each worker can swamp a link.
pub const CROWD_WORKERS_MIN: usize = 32;
/// A pull of less than this fits in TCP's first window, and is largely overhead.
pub const TINY_PULL_BYTES: u64 = 16 << 10;

/// Whether a claim of this size is pulled from a crowd, in tiny pieces.
pub fn are_pulls_tiny(claim_bytes: u64, senders: usize) -> bool {
    senders >= CROWD_WORKERS_MIN && claim_bytes < TINY_PULL_BYTES * senders as u64
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    /// The last to have had each id.
    members: Vec<Member>,
    /// The ids that no member has now.
    free: BTreeSet<WorkerId>,
    retiring: BTreeMap<WorkerId, Losses>,
    /// Oldest first.
    retired: VecDeque<(Address, Incarnation)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub address: Address,
    pub site: Site,
    pub incarnation: Incarnation,
}

/// Whether a worker may retire although some of its files cannot be copied elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Losses {
    Refused,
    Accepted,
}

impl Roster {
    /// Adds a worker, or records the new incarnation of the one at that address.
    pub fn enrol(&mut self, member: Member) {
        let worker = self.id_for(&member.address);
        self.retired.retain(|(address, _)| *address != member.address);
        self.free.remove(&worker);
        match self.members.get_mut(worker.0 as usize) {
            Some(earlier) => *earlier = member,
            None => self.members.push(member),
        }
    }

    /// The id that the worker at this address has, or would be given.
    pub fn id_for(&self, address: &Address) -> WorkerId {
        let unused = WorkerId(self.members.len() as u32);
        self.find(address).or(self.free.first().copied()).unwrap_or(unused)
    }

    /// Begins a member's retirement, or with `None`, calls it off.
    pub fn set_retiring(&mut self, worker: WorkerId, losses: Option<Losses>) {
        self.retiring.remove(&worker);
        if let Some(losses) = losses.filter(|_| self.get(worker).is_some()) {
            self.retiring.insert(worker, losses);
        }
    }

    pub fn remove(&mut self, worker: WorkerId) {
        self.retiring.remove(&worker);
        if let Some(Member { address, incarnation, .. }) = self.get(worker).cloned() {
            self.free.insert(worker);
            self.retired.push_back((address, incarnation));
            self.retired.drain(..self.retired.len().saturating_sub(RETIRED_MAX));
        }
    }

    pub fn find(&self, address: &Address) -> Option<WorkerId> {
        self.iter().find(|(_, member)| member.address == *address).map(|(worker, _)| worker)
    }

    pub fn get(&self, worker: WorkerId) -> Option<&Member> {
        self.members.get(worker.0 as usize).filter(|_| !self.free.contains(&worker))
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (WorkerId, &Member)> {
        let mut members =
            (0..).map(WorkerId).zip(&self.members).filter(|(id, _)| !self.free.contains(id));
        (self.free.len()..self.members.len())
            .map(move |_| members.next().expect("they were counted"))
    }

    /// The members that are not retiring.
    pub fn staying(&self) -> impl Iterator<Item = (WorkerId, &Member)> {
        self.iter().filter(|(worker, _)| !self.retiring.contains_key(worker))
    }

    pub fn stays(&self, worker: WorkerId) -> bool {
        self.get(worker).is_some() && !self.retiring.contains_key(&worker)
    }

    pub fn retiring(&self) -> &BTreeMap<WorkerId, Losses> {
        &self.retiring
    }

    /// The last incarnation of the worker that was retired from this address, if none came since.
    pub fn retired(&self, address: &Address) -> Option<Incarnation> {
        self.retired.iter().find(|(retired, _)| retired == address).map(|&(_, last)| last)
    }

    /// The address for each id in turn, if a member has that id.
    pub fn addresses(&self) -> impl Iterator<Item = Option<&Address>> {
        (0..self.members.len() as u32).map(|id| Some(&self.get(WorkerId(id))?.address))
    }

    /// The best spread of copies that these workers allow.
    pub fn redundancy(&self) -> Redundancy {
        let sites = self.staying().map(|(_, member)| &member.site);
        if self.staying().count() < 2 || Redundancy::TwoMachines.is_met(sites) {
            Redundancy::TwoMachines
        } else {
            Redundancy::TwoWorkers
        }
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
    type Output = Member;

    fn index(&self, worker: WorkerId) -> &Member {
        &self.members[worker.0 as usize]
    }
}

/// How many workers must have synced a mark before its commit is confirmed: a majority of the
/// roster, or every live worker if that is fewer. A worker that has merely not yet reconnected to a
/// new leader counts as live. One that is retiring counts in the roster, but is no witness.
pub fn witnesses_needed(roster: usize, live: usize) -> usize {
    (roster / 2 + 1).min(live)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn years_of_churn_leave_the_roster_as_small_as_the_cluster() {
        let address = |number: usize| Address(format!("host-{number}:7401"));
        let mut roster = Roster::default();
        for number in 0..5 * RETIRED_MAX {
            let site = Site { machine: address(number).host().into(), rack: None };
            roster.enrol(Member { address: address(number), site, incarnation: Incarnation(7) });
            if let Some(oldest) = number.checked_sub(10) {
                roster.remove(roster.find(&address(oldest)).unwrap());
                assert_eq!(roster.retired(&address(oldest)), Some(Incarnation(7)));
            }
        }
        assert_eq!((roster.iter().len(), roster.members.len()), (10, 11));
        assert_eq!(roster.retired.len(), RETIRED_MAX);
    }
}
