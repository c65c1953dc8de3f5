//! Finds the files of published tables that are short of copies, and has those made again.

use std::collections::{BTreeMap, HashMap};
use std::iter::repeat;

use lazyjoin_model::{
    DataLoss, FileStats, JobId, Policy, Redundancy, SegmentId, WorkerId, WorkerState,
};
use lazyjoin_scheduler::{Copies, Fleet, Shares, Step};

use super::rules::Attainable;
use crate::cluster::views::Observer;

/// How many repairs run at once. They are few enough to leave most of each link to running jobs.
/// As many more may be of retiring workers' files, so that neither kind waits behind the other.
const REPAIRS_PER_WORKER: usize = 3;
/// Positions in [`Repairs::queues`].
const ORDINARY: usize = 0;
const RETIRING: usize = 1;

#[derive(Default)]
pub(crate) struct Repairs {
    pub copies: Copies,
    /// The state in which the last review found no file short of copies. There is no need to go
    /// through all files again until that changes, or a copy is lost.
    all_sound_in: Option<State>,
    queues: [Queue; 2],
}

#[derive(Default)]
struct Queue {
    running: usize,
    /// The file whose repair began last. Files take turns from here on, so that those whose repairs
    /// keep failing hold up no others.
    begun_last: Option<SegmentId>,
}

#[derive(PartialEq)]
struct State {
    versions: Vec<JobId>,
    /// The workers whose copies do not count, because they are down, stalled or retiring.
    uncounted: Vec<WorkerId>,
}

/// A file that is short of copies, and can be copied.
struct Shortage {
    stats: FileStats,
    redundancy: Redundancy,
    sources: Vec<WorkerId>,
    queue: usize,
}

impl Repairs {
    /// Makes the next review go through all files, because some file may have lost a copy.
    pub fn invalidate(&mut self) {
        self.all_sound_in = None;
    }

    pub fn review(&mut self, cluster: Observer) -> Vec<Step> {
        let (catalog, fleet, mut steps) = (cluster.catalog(), cluster.fleet, Vec::new());
        let workers = catalog.roster().iter().map(|(worker, _)| worker);
        let uncounted = workers.filter(|&it| !counts(it, fleet) || !catalog.roster().stays(it));
        let versions = catalog.tables().versions().map(|version| version.table.job);
        let state = Some(State { versions: versions.collect(), uncounted: uncounted.collect() });
        if self.all_sound_in == state {
            return steps;
        }
        self.all_sound_in = state;

        let mut shortages = self.find_shortages(cluster, &mut steps);
        self.queues.iter_mut().for_each(|queue| queue.running = 0);
        for segment in Vec::from_iter(self.copies.wanted()) {
            if let Some(Shortage { stats, redundancy, sources, queue }) = shortages.remove(&segment)
            {
                self.copies.want(segment, stats, redundancy, sources);
                self.copies.set_urgent(segment, queue == RETIRING);
                if !self.copies.is_hopeless(segment)
                    && !self.copies.has_nowhere_to_go(segment, fleet, catalog.roster())
                {
                    self.queues[queue].running += 1;
                    continue;
                }
            }
            self.copies.end(segment, None, &mut steps);
        }
        // A worker fetches its copies in order, and somebody is waiting for a retirement.
        for queue in [RETIRING, ORDINARY] {
            self.begin(
                queue,
                shortages.extract_if(.., |_, it| it.queue == queue).collect(),
                cluster,
            );
            self.copies.review(fleet, catalog.roster(), &Shares::new(Policy::Lazy), &mut steps);
        }
        steps
    }

    /// Begins as many repairs as there is room for, of the files that have somewhere to go.
    fn begin(
        &mut self,
        queue: usize,
        mut shortages: BTreeMap<SegmentId, Shortage>,
        cluster: Observer,
    ) {
        let (roster, fleet) = (cluster.catalog().roster(), cluster.fleet);
        let (is_urgent, queue) = (queue == RETIRING, &mut self.queues[queue]);
        let repairs_max = REPAIRS_PER_WORKER * fleet.live().count();
        let later = queue.begun_last.map(|last| shortages.split_off(&last)).unwrap_or_default();
        let mut has_target = HashMap::new();
        for (segment, Shortage { stats, redundancy, sources, .. }) in
            later.into_iter().chain(shortages)
        {
            if queue.running >= repairs_max {
                break;
            }
            let look = || Copies::has_target(redundancy, &sources, fleet, roster);
            if *has_target.entry((redundancy, sources.clone())).or_insert_with(look) {
                self.copies.want(segment, stats, redundancy, sources);
                self.copies.set_urgent(segment, is_urgent);
                (queue.running, queue.begun_last) = (queue.running + 1, Some(segment));
            }
        }
    }

    fn find_shortages(
        &mut self,
        cluster: Observer,
        steps: &mut Vec<Step>,
    ) -> BTreeMap<SegmentId, Shortage> {
        let (roster, fleet) = (cluster.catalog().roster(), cluster.fleet);
        let versions = cluster.catalog().tables().versions();
        let stored = versions.filter_map(|it| Some((it.redundancy?, it.table.all_files())));
        let (mut shortages, attainable) = (BTreeMap::new(), Attainable::now(cluster));
        for (own_rule, file) in stored.flat_map(|(it, files)| repeat(it).zip(files)) {
            let Some(segment) = file.location.segment() else { continue };
            let holders = || file.holders.iter().copied().filter(|&it| counts(it, fleet));
            let staying = || holders().filter(|&holder| roster.stays(holder));
            // The table's own rule comes first, since a second machine may have no room.
            let mut rules = [own_rule, attainable.demanded(own_rule)].into_iter();
            let Some(mut redundancy) = rules.find(|&rule| !roster.spreads(rule, staying())) else {
                continue;
            };
            self.invalidate();
            let is_forced = |holder| roster.retiring().get(&holder) == Some(&DataLoss::Accepted);
            if !attainable.allows(redundancy) && holders().any(is_forced) {
                match attainable.next_best().filter(|&rule| !roster.spreads(rule, staying())) {
                    Some(rule) => redundancy = rule,
                    None => continue,
                }
            }
            if !holders().any(|holder| fleet.delivers(holder)) {
                continue;
            }
            // The holders that stay have many links between them, so the retiring worker's one link
            // is used only as a last resort.
            let sources = match staying().any(|holder| fleet.delivers(holder)) {
                true => Vec::from_iter(staying()),
                false => Vec::from_iter(holders()),
            };
            if let Some(leaver) = holders().find(|&holder| !roster.stays(holder)) {
                self.copies.turn_to(segment, leaver, fleet, roster, steps);
            }
            let is_retiring = file.holders.iter().any(|it| roster.retiring().contains_key(it));
            let queue = if is_retiring { RETIRING } else { ORDINARY };
            shortages.insert(segment, Shortage { stats: file.stats, redundancy, sources, queue });
        }
        shortages
    }
}

/// Whether a holder's copies still count. A worker that is only silent, or has yet to list its
/// store, most likely has them.
fn counts(holder: WorkerId, fleet: &Fleet) -> bool {
    fleet.state(holder) != WorkerState::Down && !fleet.is_disk_stalled(holder)
}
