//! Has the copies made that [`placement`](super::placement) plans, the most needed first.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use lazyjoin_model::{JobId, Policy, SegmentId, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::Need;
use lazyjoin_scheduler::{Copies, RETIRING_FLOWS_PER_LINK, Shares, Step};

use super::moves::Moves;
use super::placement::{self, Shortage, counts};
use super::relinking::Relinking;
use crate::cluster::views::Observer;

/// How many repairs run at once. They are few enough to leave most of each link to running jobs.
/// Those of retiring workers' files are counted apart, so that neither kind waits behind the other.
const REPAIRS_PER_WORKER: usize = 3;

#[derive(Default)]
pub(crate) struct Repairs {
    pub copies: Copies,
    pub(super) moves: Moves,
    pub(super) relinking: Relinking,
    /// The copies that jobs are making for their commits.
    pub(super) left_to_jobs: BTreeSet<SegmentId>,
    /// The state in which the last review found no file short of copies. There is no need to go
    /// through all files again until that changes, or a copy is lost.
    all_sound_in: Option<State>,
    ordinary: Queue,
    retiring: Queue,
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

impl Repairs {
    /// Makes the next review go through all files, because some file may have lost a copy.
    pub fn invalidate(&mut self) {
        self.all_sound_in = None;
    }

    /// No move begins while surplus copies are being trimmed. It would take their turns, and count their bytes.
    pub fn review(&mut self, is_trimming: bool, cluster: Observer) -> Vec<Step> {
        let (catalog, fleet, mut steps) = (cluster.catalog(), cluster.fleet, Vec::new());
        self.moves.review(&mut self.copies, cluster, &mut steps);
        let workers = catalog.roster().iter().map(|(worker, _)| worker);
        let uncounted = workers.filter(|&it| !counts(it, fleet) || !catalog.roster().stays(it));
        let versions = catalog.tables().versions().map(|version| version.table.job);
        let state = Some(State { versions: versions.collect(), uncounted: uncounted.collect() });
        if self.all_sound_in != state {
            let (mut shortages, is_any_short) = placement::shortages(cluster);
            self.all_sound_in = state.filter(|_| !is_any_short);
            self.relinking.sift(&mut shortages, &self.copies, cluster);
            self.repair(shortages, cluster, &mut steps);
        }
        if self.ordinary.running + self.retiring.running == 0 && !is_trimming {
            self.moves.begin(&mut self.copies, cluster);
            self.place(cluster, &mut steps);
        }
        steps
    }

    /// A move that fails is simply given up. Its target's disk may well have room for a join.
    pub fn finished(
        &mut self,
        segment: SegmentId,
        worker: WorkerId,
        result: Result<(), Fault>,
        now: Duration,
    ) -> Vec<Step> {
        let mut steps = Vec::new();
        match result {
            Err(fault) if self.moves.leaving(segment).is_some() => {
                if matches!(fault, Fault::DiskFull | Fault::Disk(_)) {
                    self.moves.note_refusal(worker, now);
                }
                self.copies.end(segment, None, &mut steps)
            }
            result => self.copies.finished(segment, worker, result, now, &mut steps),
        }
        steps
    }

    fn repair(
        &mut self,
        mut shortages: BTreeMap<SegmentId, Shortage>,
        cluster: Observer,
        steps: &mut Vec<Step>,
    ) {
        let (roster, fleet) = (cluster.catalog().roster(), cluster.fleet);
        (self.ordinary.running, self.retiring.running) = (0, 0);
        for segment in Vec::from_iter(self.copies.wanted()) {
            let shortage = shortages.remove(&segment);
            if self.moves.leaving(segment).is_some() {
                continue;
            }
            if let Some(shortage) = shortage {
                if let Some(leaver) = shortage.leaver {
                    self.copies.turn_to(segment, leaver, fleet, roster, steps);
                }
                let need = shortage.need;
                want(segment, shortage, &mut self.copies);
                if !self.copies.is_hopeless(segment)
                    && !self.copies.has_nowhere_to_go(segment, fleet, roster)
                {
                    self.queue(need).0.running += 1;
                    continue;
                }
            }
            self.copies.end(segment, None, steps);
        }
        // Somebody is waiting for a retirement.
        for need in [Need::Retirement, Need::Ordinary] {
            let (queue, copies) = self.queue(need);
            queue.begin(
                shortages.extract_if(.., |_, it| it.need == need).collect(),
                if need == Need::Retirement { RETIRING_FLOWS_PER_LINK } else { REPAIRS_PER_WORKER },
                copies,
                cluster,
            );
            self.place(cluster, steps);
        }
    }

    fn queue(&mut self, need: Need) -> (&mut Queue, &mut Copies) {
        let is_retiring = need == Need::Retirement;
        (if is_retiring { &mut self.retiring } else { &mut self.ordinary }, &mut self.copies)
    }

    fn place(&mut self, cluster: Observer, steps: &mut Vec<Step>) {
        let roster = cluster.catalog().roster();
        self.copies.leave_to_others(|it| self.left_to_jobs.contains(&it));
        self.copies.review(cluster.fleet, roster, &Shares::new(Policy::Lazy), steps);
    }
}

impl Queue {
    /// Begins as many repairs as there is room for, of the files that have somewhere to go.
    fn begin(
        &mut self,
        mut shortages: BTreeMap<SegmentId, Shortage>,
        per_worker: usize,
        copies: &mut Copies,
        cluster: Observer,
    ) {
        let (roster, fleet) = (cluster.catalog().roster(), cluster.fleet);
        let repairs_max = per_worker * fleet.live().count();
        let later = self.begun_last.map(|last| shortages.split_off(&last)).unwrap_or_default();
        let mut has_target = HashMap::new();
        for (segment, shortage) in later.into_iter().chain(shortages) {
            if self.running >= repairs_max {
                break;
            }
            let Shortage { redundancy, ref sources, .. } = shortage;
            let look = || Copies::has_target(redundancy, sources, fleet, roster);
            if *has_target.entry((redundancy, sources.clone())).or_insert_with(look) {
                want(segment, shortage, copies);
                (self.running, self.begun_last) = (self.running + 1, Some(segment));
            }
        }
    }
}

fn want(segment: SegmentId, shortage: Shortage, copies: &mut Copies) {
    let Shortage { file, redundancy, sources, need, .. } = shortage;
    copies.want(segment, file.stats, redundancy, sources);
    copies.locate(segment, &file.location);
    copies.set_urgent(segment, need == Need::Retirement);
}
