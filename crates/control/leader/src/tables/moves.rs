//! Follows the files that are moving to even out the disks.
//!
//! ```text
//! planned --> copied to the emptier worker --> trimmed from the fuller one
//! ```

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_catalog::Job;
use lazyjoin_model::{Partners, Redundancy, SegmentId, WorkerId};
use lazyjoin_protocol::client::Balance;
use lazyjoin_scheduler::{Copies, Step};

use super::pace::Pace;
use super::placement::{self, Loads, Movable, Move};
use crate::cluster::views::Observer;

/// How long a worker gets no moves after one to it has failed, and after its own disk has refused one.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(5);
const REST_AFTER_REFUSAL: Duration = Duration::from_secs(60);
/// Planning takes about a hundredth of this for each file, so that is its share of the leader's time.
const PLANNING_GAP_PER_FILE: Duration = Duration::from_micros(10);

#[derive(Default)]
pub(super) struct Moves {
    open: BTreeMap<SegmentId, Move>,
    pace: Pace,
    resting_until: BTreeMap<WorkerId, Duration>,
    /// The loads under which no move was worth making, though workers differ. Racks may allow none.
    settled_in: Option<Loads>,
    next_plan_at: Duration,
}

impl Moves {
    /// The holder that is to lose its copy of this file, if that is moving.
    pub fn leaving(&self, segment: SegmentId) -> Option<WorkerId> {
        self.open.get(&segment).map(|it| it.from)
    }

    pub fn note_refusal(&mut self, worker: WorkerId, now: Duration) {
        self.resting_until.insert(worker, now + REST_AFTER_REFUSAL);
    }

    pub fn balance(&self, cluster: Observer) -> Balance {
        let stored_bytes = placement::stored_bytes(cluster);
        let loads = self.loads(&stored_bytes, cluster);
        let (fullest_bytes, mean_bytes) = (loads.fullest(), loads.mean());
        let (moving_files, is_uneven) = (self.open.len() as u64, self.is_uneven(&loads));
        Balance {
            stored_bytes,
            fullest_bytes,
            mean_bytes,
            moving_files,
            is_uneven,
            awaited: loads.awaited(),
        }
    }

    fn loads(&self, stored: &BTreeMap<WorkerId, u64>, cluster: Observer) -> Loads {
        Loads::new(stored, |it| self.resting_until.contains_key(&it), cluster)
    }

    fn is_uneven(&self, loads: &Loads) -> bool {
        loads.has_gap() && self.settled_in.as_ref() != Some(loads)
    }

    /// Forgets the moves that have ended, and calls off those that cannot or should not go on.
    pub fn review(&mut self, copies: &mut Copies, cluster: Observer, steps: &mut Vec<Step>) {
        let (catalog, fleet, now) = (cluster.catalog(), cluster.fleet, cluster.fleet.now());
        let roster = catalog.roster();
        let is_busy = !catalog.jobs().all_running().is_empty();
        let gives_way = (is_busy && self.pace.note_busy(now)) || !roster.retiring().is_empty();
        self.resting_until.retain(|_, until| now < *until);
        self.open.retain(|&segment, &mut Move { from, to, staying, .. }| {
            let file = catalog.tables().version(segment.job).and_then(|it| it.managed(segment));
            let file = file.filter(|it| {
                it.stores.contains(&from)
                    && it.file.holders.contains(&staying)
                    && [from, to, staying]
                        .iter()
                        .all(|&it| placement::takes_part(it, roster, fleet))
            });
            let goes_on = match file {
                Some(file) if file.stores.contains(&to) => true,
                Some(_)
                    if !copies.is_wanted(segment)
                        || copies.is_hopeless(segment)
                        || copies.has_nowhere_to_go(segment, fleet, roster) =>
                {
                    self.resting_until.entry(to).or_insert(now + REST_AFTER_FAILURE);
                    false
                }
                file => file.is_some() && !gives_way,
            };
            if !goes_on {
                copies.end(segment, None, steps);
            }
            goes_on
        });
    }

    /// Wants the copies of as many new moves as the pace allows.
    pub fn begin(&mut self, copies: &mut Copies, cluster: Observer) {
        let (catalog, now) = (cluster.catalog(), cluster.fleet.now());
        if now < self.next_plan_at || !catalog.roster().retiring().is_empty() {
            return;
        }
        let files: usize = catalog.tables().versions().map(|it| it.table.files.len()).sum();
        self.next_plan_at = now + PLANNING_GAP_PER_FILE * files as u32;
        let mut loads = self.loads(&placement::stored_bytes(cluster), cluster);
        for (&segment, open) in &self.open {
            loads.add(open.from, -(open.bytes as i64));
            loads.add(open.to, if copies.is_wanted(segment) { open.bytes as i64 } else { 0 });
        }
        if !self.is_uneven(&loads) {
            return;
        }
        // Nothing is trimmed of a table that a join reads, so its moves could not end. Those of a table that is
        // being edited would be lost at the commit, and their links would pass for the edit's progress.
        let edited = |job: &Job| catalog.kept_by(&job.request).map(|it| it.table.job);
        let running = catalog.jobs().all_running().iter();
        let pinned = Vec::from_iter(running.flat_map(|job| job.pins().chain(edited(job))));
        let free = self.open.iter().filter(|(segment, _)| !pinned.contains(&segment.job));
        self.pace.count_open(free.map(|(_, &open)| open));

        let mut files = placement::movable_files(cluster);
        files.retain(|it| !self.open.contains_key(&it.managed.segment));
        let mut partners = Vec::<(Redundancy, Partners)>::new();
        let partners_of = |rule, worker| {
            let at = partners.iter().position(|it| it.0 == rule).unwrap_or_else(|| {
                partners.push((rule, copies.partners(rule, catalog.roster()).clone()));
                partners.len() - 1
            });
            partners[at].1.of(worker).collect()
        };
        let mut begun = Vec::new();
        let begin = |&Movable { rule, managed, .. }: &Movable, new| {
            let may_begin =
                !pinned.contains(&managed.segment.job) && self.pace.admit(new, cluster.fleet);
            begun.extend(may_begin.then(|| (managed.segment, rule, managed.file.clone(), new)));
            may_begin
        };
        let has_moves = loads.even_out(&files, catalog.sequence(), partners_of, begin);
        self.settled_in = (!has_moves && self.open.is_empty()).then_some(loads);
        for (segment, rule, file, new) in begun {
            copies.want(segment, file.stats, rule, vec![new.staying]);
            copies.locate(segment, &file.location);
            copies.pin(segment, new.to);
            self.open.insert(segment, new);
        }
    }
}
