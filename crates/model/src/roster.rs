//! The workers that have joined a cluster.

use std::ops::Index;

use serde::{Deserialize, Serialize};

use crate::{Address, Incarnation, Redundancy, Site, WorkerId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    members: Vec<Member>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub address: Address,
    pub site: Site,
    pub incarnation: Incarnation,
}

impl Roster {
    /// Adds a worker, or records the new incarnation of the one at that address.
    pub fn enrol(&mut self, member: Member) {
        match self.find(&member.address) {
            Some(worker) => self.members[worker.0 as usize] = member,
            None => self.members.push(member),
        }
    }

    pub fn find(&self, address: &Address) -> Option<WorkerId> {
        self.iter().find(|(_, member)| member.address == *address).map(|(worker, _)| worker)
    }

    pub fn get(&self, worker: WorkerId) -> Option<&Member> {
        self.members.get(worker.0 as usize)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (WorkerId, &Member)> {
        self.members.iter().enumerate().map(|(index, member)| (WorkerId(index as u32), member))
    }

    /// The best spread of copies that these workers allow.
    pub fn redundancy(&self) -> Redundancy {
        let sites = self.members.iter().map(|member| &member.site);
        if self.members.len() < 2 || Redundancy::TwoMachines.is_met(sites) {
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
        let mut holders: Vec<_> = holders.into_iter().collect();
        holders.sort_unstable();
        holders.dedup();
        redundancy.is_met(holders.iter().filter_map(|&worker| Some(&self.get(worker)?.site)))
    }
}

impl Index<WorkerId> for Roster {
    type Output = Member;

    fn index(&self, worker: WorkerId) -> &Member {
        &self.members[worker.0 as usize]
    }
}

/// How many workers must have synced a mark before its commit is confirmed: a majority of the
/// roster, or every live worker if that is fewer. A worker that has merely not yet reconnected to a
/// new leader counts as live.
pub fn witnesses_needed(roster: usize, live: usize) -> usize {
    (roster / 2 + 1).min(live)
}
