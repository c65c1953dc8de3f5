//! Finds the files of published tables that are short of copies, and has those made again.

use std::collections::BTreeMap;
use std::iter::repeat;

use lazyjoin_model::{FileFacts, JobId, Policy, Redundancy, SegmentId, WorkerId, WorkerState};
use lazyjoin_placement::{Copies, Fleet, Shares, Step};

use crate::Cluster;

/// Few enough to leave most of each link to running jobs.
const REPAIRS_PER_WORKER: usize = 3;

#[derive(Default)]
pub(crate) struct Repairs {
    pub copies: Copies,
    /// The tables, and the workers whose copies did not count, when no file was last short. Going
    /// through all files again can wait until one of those changes, or a copy is lost.
    settled: Option<(Vec<JobId>, Vec<WorkerId>)>,
}

/// A file that is short of copies, and can be copied.
struct Shortage {
    facts: FileFacts,
    redundancy: Redundancy,
    sources: Vec<WorkerId>,
}

impl Repairs {
    /// Some file may have become short.
    pub fn unsettle(&mut self) {
        self.settled = None;
    }

    pub fn review(&mut self, cluster: &Cluster) -> Vec<Step> {
        let (catalog, fleet, mut steps) = (cluster.catalog(), &cluster.fleet, Vec::new());
        let workers = catalog.roster().iter().map(|(worker, _)| worker);
        let uncounted = workers.filter(|&it| !counts(it, fleet) || !catalog.roster().stays(it));
        let versions = catalog.tables().versions().map(|version| version.table.job);
        let standing = Some((versions.collect(), uncounted.collect()));
        if self.settled == standing {
            return steps;
        }
        self.settled = standing;

        let mut shortages = self.find_shortages(cluster, &mut steps);
        for segment in Vec::from_iter(self.copies.wanted()) {
            if !shortages.contains_key(&segment) || self.copies.is_hopeless(segment) {
                self.copies.end(segment, None, &mut steps);
                shortages.remove(&segment);
            }
        }
        let repairs_max = REPAIRS_PER_WORKER * fleet.live().count();
        for (segment, Shortage { facts, redundancy, sources }) in shortages {
            if self.copies.is_wanted(segment) || self.copies.wanted().len() < repairs_max {
                self.copies.want(segment, facts, redundancy, sources);
            }
        }
        self.copies.review(fleet, catalog.roster(), &Shares::new(Policy::Lazy), &mut steps);
        steps
    }

    fn find_shortages(
        &mut self,
        cluster: &Cluster,
        steps: &mut Vec<Step>,
    ) -> BTreeMap<SegmentId, Shortage> {
        let (roster, fleet) = (cluster.catalog().roster(), &cluster.fleet);
        let versions = cluster.catalog().tables().versions();
        let stored = versions.filter_map(|it| Some((it.redundancy?, &it.table.files)));
        let mut shortages = BTreeMap::new();
        for (redundancy, file) in stored.flat_map(|(it, files)| repeat(it).zip(files)) {
            let Some(segment) = file.location.segment() else { continue };
            let holders = || file.holders.iter().copied().filter(|&it| counts(it, fleet));
            let staying = || holders().filter(|&holder| roster.stays(holder));
            if roster.spreads(redundancy, staying()) {
                continue;
            }
            self.unsettle();
            if !holders().any(|holder| fleet.delivers(holder)) {
                continue;
            }
            // The holders that stay are many, so the leaver's one link is not waited for.
            let sources = match staying().any(|holder| fleet.delivers(holder)) {
                true => Vec::from_iter(staying()),
                false => Vec::from_iter(holders()),
            };
            if let Some(leaver) = holders().find(|&holder| !roster.stays(holder)) {
                self.copies.turn_to(segment, leaver, fleet, steps);
            }
            shortages.insert(segment, Shortage { facts: file.facts, redundancy, sources });
        }
        shortages
    }
}

/// A worker that is only silent, or has yet to list its store, most likely has its copies.
fn counts(holder: WorkerId, fleet: &Fleet) -> bool {
    fleet.state(holder) != WorkerState::Down && !fleet.is_disk_stalled(holder)
}
