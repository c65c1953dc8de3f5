//! Has the files that a refresh or an edit means to keep read back beside its stages, and not after them.
//!
//! Those that a slow disk would read late get another copy meanwhile. That copy belongs to the base, so
//! the catalog credits it as it does a repair. Nothing rests on this: the commit asks for whatever is lacking.

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_catalog::{Catalog, Job};
use lazyjoin_model::{JobId, Redundancy, SegmentId, WorkerId};
use lazyjoin_refresh::Purpose;

use super::recopying::Recopying;
use crate::cluster::outbox::Subject;
use crate::cluster::views::Director;
use crate::tables::showing::{Outlook, Showing, by_holder, review_gap};

/// Nothing forecasts the stages that have yet to be planned. They take about so many times as long as the
/// first ones, so a pass that is longer than all of them begins while the tally leaves the disks idle.
const UNPLANNED_OVER_PLANNED: f64 = 2.0;
/// Once so many jobs have overtaken an edit, it has one stall timeout left in which to begin again.
const OVERTAKINGS_MAX: u32 = 8;

/// It lasts from a refresh's first step in this term to its end.
pub(super) struct Keeping {
    job: JobId,
    rule: Redundancy,
    /// No earlier reading counts for the refresh.
    pub since: Duration,
    pub showing: Showing<()>,
    pub recopying: Recopying,
    review_due_at: Duration,
    /// How often an edit has lost files that were written for it.
    pub losses: u32,
    /// The workers that an edit would rather not have write its files again.
    pub shunned: BTreeSet<WorkerId>,
    pub overtakings: Overtakings,
    /// Set once an edit has found its table's rule for copies out of reach, and makes do with its own.
    pub has_settled: bool,
}

impl Keeping {
    pub fn new(job: JobId, rule: Redundancy, now: Duration) -> Keeping {
        let showing = Showing::new(job, Subject::Kept, rule, now);
        Keeping {
            job,
            rule,
            since: now,
            showing,
            recopying: Recopying::default(),
            review_due_at: now,
            losses: 0,
            shunned: BTreeSet::new(),
            overtakings: Overtakings::default(),
            has_settled: false,
        }
    }

    /// Call this at each tick while the refresh waits for its stages, with the time left of those that run.
    pub fn review(&mut self, seconds_left: f64, cluster: &mut Director) {
        let (now, observer) = (cluster.fleet.now(), cluster.observer());
        if now < self.review_due_at {
            return;
        }
        let catalog = observer.log.catalog();
        let kept = catalog.jobs().running(self.job).map(|it| kept_files(it, catalog));
        let kept = kept.unwrap_or_default();
        self.review_due_at = now + review_gap(kept.len());
        let file = |id: SegmentId| catalog.tables().version(id.job)?.stored(id);
        let files = kept.iter().filter_map(|&id| Some((id, file(id)?)));
        let held = by_holder(files.map(|(id, it)| ((id, it.stats), it.holders.clone())), observer);
        let holders_of = |id| file(id).map_or(Vec::new(), |it| it.holders.clone());
        let outlook = Outlook { seconds_left, has_other_work: true, coming_bytes: 0 };
        self.showing.review_late(&held, holders_of, outlook, observer);

        let (late, copies) = (&self.showing.late, &mut self.recopying.copies);
        let (mut unneeded, mut steps) = (BTreeSet::from_iter(copies.wanted()), Vec::new());
        for (id, file) in late.0.iter().filter_map(|&(_, id)| Some((id, file(id)?))) {
            let is_in_time = |&it: &WorkerId| observer.fleet.is_live(it) && !late.contains(it, id);
            let in_time = Vec::from_iter(file.holders.iter().copied().filter(is_in_time));
            if !catalog.roster().spreads(self.rule, in_time.iter().copied()) {
                unneeded.remove(&id);
                copies.want(id, file.stats, self.rule, in_time);
                copies.avoid(id, file.holders.clone());
            }
        }
        unneeded.into_iter().for_each(|id| copies.end(id, None, &mut steps));
        self.recopying.review(steps, cluster);
        let job = cluster.catalog().jobs().running(self.job).filter(|it| it.request.is_edit());
        let last = job.and_then(|it| Some(Purpose::Earlier(it.earlier.as_ref()?.last())));
        let is_last =
            |it: &Job| it.stage.is_some_and(|of| of.purpose == last.unwrap_or(Purpose::Join));
        let is_ending = cluster.catalog().jobs().stages_of(self.job).any(is_last);
        let planned_seconds = (now - self.since).as_secs_f64() + seconds_left;
        let unplanned_seconds =
            if is_ending { 0.0 } else { UNPLANNED_OVER_PLANNED * planned_seconds };
        let outlook = Outlook { seconds_left: seconds_left + unplanned_seconds, ..outlook };
        for (holder, files) in held {
            // A slow disk sends its last copies before it reads any back.
            let is_last = |id: SegmentId| {
                let file = cluster.catalog().tables().version(id.job).and_then(|it| it.stored(id));
                let is_other = |&it: &WorkerId| it != holder && cluster.fleet.is_live(it);
                file.is_some_and(|it| !it.holders.iter().any(is_other))
            };
            match cluster.outbox.read_back.is_slow(holder) && files.iter().any(|it| is_last(it.0)) {
                true => self.showing.rest(holder),
                false => self.showing.read_ahead(holder, &files, outlook, &mut cluster.asker()),
            }
        }
    }

    /// The stages have ended, so the commit's own reading and copying take over. Returns the copies that
    /// are under way.
    pub fn hand_over(&mut self) -> Recopying {
        self.showing = Showing::new(self.job, Subject::Kept, self.rule, self.since);
        std::mem::take(&mut self.recopying)
    }
}

/// The commits that have undone some of an edit's work. Whole replacements take no turns, and may never stop.
#[derive(Default)]
pub(super) struct Overtakings {
    pub count: u32,
    /// That of the last which was within the budget.
    excused_at: Duration,
}

impl Overtakings {
    /// Returns whether the edit may begin again.
    pub fn add(&mut self, stall_timeout: Duration, now: Duration) -> bool {
        self.count += 1;
        if self.count <= OVERTAKINGS_MAX {
            self.excused_at = now;
        }
        now - self.excused_at <= stall_timeout
    }
}

fn kept_files(job: &Job, catalog: &Catalog) -> BTreeSet<SegmentId> {
    if let Some(base) = catalog.kept_by(&job.request) {
        return base.table.needed_files().filter_map(|it| it.location.segment()).collect();
    }
    let course = job.refresh.as_ref().and_then(|it| it.course.as_ref());
    course.iter().flat_map(|it| it.record.locations()).filter_map(|it| it.segment()).collect()
}
