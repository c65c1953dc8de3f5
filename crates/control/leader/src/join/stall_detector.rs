//! Tells a join that is slow from one that is stuck, and fails the stuck one.
//!
//! There is one measure of progress. Every scan, fetch, join, upload and copy reports a count that
//! rises as it works, and a rise restarts the join's stall timer, as does an entry that adds to its
//! ledger. Work that was lost and is done again counts too, but only so often, so a
//! join that goes in circles still fails.
//!
//! A join that is known to lack the workers to finish gains nothing from work that they would have to
//! complete. Only accepted segments and their copies put off its failure. The same holds if its workers
//! are up, and [`Probes`] show that they could not store a segment twice, or cannot reach its input.
//!
//! Each job has its own timer. Another job's progress restarts it only while a worker reports that
//! this job is queued there, or while this job is held for the other, or leaves it the scratch space.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_ledger::Entry;
use lazyjoin_model::{JobId, LARGE_CLUSTER_WORKERS_MIN, SegmentId, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Arrival, Computation, Heartbeat, JobEvent};
use lazyjoin_scheduler::Schedule;

use super::probes::Probes;
use crate::cluster::views::{Director, Observer};
use crate::progress::recent::RecentProgress;
use crate::progress::stall_timer::StallTimer;
use crate::progress::watermark::{ATTEMPTS_MAX, Rise, TaskWork, Watermarks};

/// How long a timeout is put off after work got further: two heartbeats at the longest interval.
/// With any longer, failing attempts that each get a little further could put it off for ever.
const PROMISING_FOR: Duration = Duration::from_secs(2);
/// One failure may be a passing fault, so the second attempt may run to its end, although it is no progress.
const ATTEMPTS_AFTER_FAILURE_MAX: u64 = 2;
/// A join that has entered more copies than this for each segment in its ledger is going in
/// circles.
const ENTRIES_PER_SEGMENT_MAX: usize = 10;
/// The number of segments is taken to be this much higher, so that a join has room to begin.
const SEGMENTS_ALLOWANCE: usize = 10;

pub(crate) struct StallDetector {
    job: JobId,
    pub timer: StallTimer,
    /// How many entries of the ledger have accepted a segment or added a copy.
    copies_entered: usize,
    watermarks: Watermarks,
    /// When those last started afresh.
    gained_at: Option<Duration>,
    /// The workers that have failed at a scan or a task since the join last gained.
    failed: BTreeSet<WorkerId>,
    /// Whether, at the last review, the live workers had too few machines or not all of the input.
    lacks_workers: bool,
    /// It runs while the join is sure not to finish with the live workers.
    doomed: Option<StallTimer>,
    pub probes: Probes,
    /// When some work last rose in a way that is progress, or may yet turn out to be.
    pub risen_at: Option<Duration>,
    /// When a first or second attempt at some work last rose.
    tried_at: Option<Duration>,
    /// How many milestones the scheduler had reached at the last review. Each one, such as a
    /// smaller pass, has work start again although nothing has failed.
    milestones: u64,
    /// Since when each worker has reported that this join waits behind another.
    queued_since: BTreeMap<WorkerId, Duration>,
}

/// How an entry of the ledger brings a join nearer to its end.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Gain {
    /// A split has been scanned.
    Totals,
    /// A segment has been accepted, or has one more copy.
    Copy,
}

impl Gain {
    pub fn of(entry: &Entry) -> Option<Gain> {
        match entry {
            Entry::Totals(..) => Some(Gain::Totals),
            Entry::Accept(..) | Entry::AddCopy(..) => Some(Gain::Copy),
            _ => None,
        }
    }
}

impl StallDetector {
    pub fn new(job: JobId, timer: StallTimer) -> StallDetector {
        let (watermarks, failed, risen_at, queued_since) = Default::default();
        StallDetector {
            job,
            timer,
            copies_entered: 0,
            watermarks,
            gained_at: None,
            failed,
            lacks_workers: false,
            doomed: None,
            probes: Probes::new(job, timer.started_at),
            risen_at,
            tried_at: None,
            milestones: 0,
            queued_since,
        }
    }

    /// The ledger has taken an entry that brings the join nearer to its end.
    pub fn note_entry(&mut self, gain: Gain, progress: &mut RecentProgress, cluster: Observer) {
        self.copies_entered += usize::from(gain == Gain::Copy);
        let segments = cluster.view(self.job).map_or(0, |view| view.ledger.segments().len());
        if self.copies_entered <= ENTRIES_PER_SEGMENT_MAX * (segments + SEGMENTS_ALLOWANCE) {
            match gain {
                // That one split is scanned says nothing about work that keeps failing.
                Gain::Totals => self.timer.note_progress(progress, cluster.fleet.now()),
                Gain::Copy => {
                    self.doomed.iter_mut().for_each(|timer| timer.advance(cluster.fleet.now()));
                    self.probes.note_gain(cluster.fleet.now());
                    self.note_gain(progress, cluster.fleet.now());
                }
            }
        }
    }

    pub fn note_redo(&mut self) {
        self.copies_entered = 0;
        self.forget_records();
    }

    /// The join has made lasting progress, so the records of all work under way start afresh.
    fn note_gain(&mut self, progress: &mut RecentProgress, now: Duration) {
        self.timer.note_progress(progress, now);
        self.gained_at = Some(now);
        self.forget_records();
    }

    fn forget_records(&mut self) {
        (self.watermarks, self.failed) = Default::default();
    }

    /// An attempt is progress once it has been rising for a while, since shorter ones soon lead to
    /// an entry in the ledger or are in vain. If it is likely to be lost like an earlier one, it must
    /// have been beyond the watermark for as long.
    fn note_rise(
        &mut self,
        rise: Option<Rise>,
        worker: WorkerId,
        progress: &mut RecentProgress,
        now: Duration,
    ) {
        let Some(Rise { times_done, rising_for, furthest_for }) = rise else { return };
        if times_done <= ATTEMPTS_AFTER_FAILURE_MAX && !self.lacks_workers {
            self.tried_at = Some(now);
        }
        let is_doubtful =
            times_done > ATTEMPTS_MAX || self.lacks_workers || self.failed.contains(&worker);
        let Some(lasted) = (if is_doubtful { furthest_for } else { Some(rising_for) }) else {
            return;
        };
        self.risen_at = Some(now);
        if lasted >= self.timer.period() {
            self.timer.note_progress(progress, now);
        }
    }

    /// Fails the join if its timer has expired, unless some work is just now rising in a way that
    /// may turn out to be progress.
    pub fn review(
        &mut self,
        schedule: &Schedule,
        writes_objects: bool,
        progress: &mut RecentProgress,
        cluster: &mut Director,
    ) {
        let (now, period) = (cluster.fleet.now(), self.timer.period());
        if schedule.is_giving_way() || schedule.is_held() {
            self.timer.advance(cluster.fleet.now());
        }
        self.probes.ask(period, schedule, &mut cluster.asker());
        let Some(view) = cluster.view(self.job) else { return };
        let can_deliver = schedule.has_all_inputs()
            && view.roster.spreads(view.ledger.redundancy(), view.fleet.willing());
        self.lacks_workers = !view.roster.spreads(view.ledger.redundancy(), view.fleet.live())
            || !schedule.has_all_inputs();
        // A worker may be silent only because its heartbeats wait in the queue of a slow link.
        let workers = view.roster.iter().map(|(worker, _)| worker);
        let present = Vec::from_iter(workers.filter(|&worker| !view.fleet.seems_lost(worker)));
        let is_input_out_of_reach = self.probes.rule_out_input(&present, schedule, view);
        if view.roster.spreads(view.ledger.redundancy(), present.iter().copied())
            && !schedule.needs_missing_input()
            && !self.probes.rule_out_segments(&present, schedule, view)
            && !is_input_out_of_reach
        {
            self.doomed = None;
        } else if self.doomed.is_none() {
            self.doomed = Some(self.timer.afresh(now));
        }
        // Only a transfer can clear a worker of serving nobody, and the join has no other worker to use.
        // Work that rises meanwhile is no reason to wait, since its results could not be delivered.
        if !can_deliver {
            let wait = self.timer.wait_max(None, cluster.fleet.now()) / 2;
            cluster.fleet.forget_verdicts_older_than(wait);
        } else {
            let wait = self.timer.wait_max(self.risen_at, cluster.fleet.now());
            cluster.fleet.hasten_verdicts(wait);
        }
        // The other workers may be the ones that are cut off, if to go round this one has not helped.
        if !can_deliver || self.timer.is_half_spent(cluster.fleet.now()) {
            cluster.fleet.doubt_verdicts();
        }
        if std::mem::replace(&mut self.milestones, schedule.milestones()) < self.milestones {
            self.note_gain(progress, cluster.fleet.now());
        }
        let is_promising =
            self.risen_at.max(self.tried_at).is_some_and(|at| now < at + period.min(PROMISING_FOR));
        let has_waited_in_vain =
            self.doomed.is_some_and(|timer| timer.has_expired(cluster.fleet.now()));
        if has_waited_in_vain || (self.timer.has_expired(cluster.fleet.now()) && !is_promising) {
            let view = cluster.view(self.job).expect("it is running");
            let mut obstacles = schedule.obstacles(view);
            obstacles.splice(..0, self.probes.obstacles(view));
            // A worker says nothing of object storage until its own retries have run out.
            let reads_objects =
                view.tables.left.is_in_object_storage() || view.tables.right.is_in_object_storage();
            if reads_objects || writes_objects {
                obstacles.push("check that the object store answers the workers".into());
            }
            self.timer.give_up(obstacles, &mut cluster.proposer());
        }
    }

    /// Whether, at the last review, the join lacked machines or input, or was otherwise sure not to finish.
    pub fn awaits_workers(&self) -> bool {
        self.lacks_workers || self.doomed.is_some()
    }

    /// A join that is stuck gains nothing if others wait for it.
    pub fn is_moving(&self, now: Duration) -> bool {
        !self.timer.is_stalled(now) || self.risen_at.is_some_and(|at| now < at + PROMISING_FOR)
    }

    fn note_counts(
        &mut self,
        worker: WorkerId,
        beat: &Heartbeat,
        schedule: &Schedule,
        progress: &mut RecentProgress,
        cluster: Observer,
    ) {
        let (job, now) = (self.job, cluster.fleet.now());
        for &(what, steps) in beat.computing.iter().filter(|it| it.0.job() == job) {
            let watermark = match what {
                Computation::Scan(_, split) => self.watermarks.of_scan(split, worker),
                Computation::Join(task) => match schedule.cover_of(task) {
                    Some(cover) => self.watermarks.of_task(TaskWork::Join, task, cover, worker),
                    None => continue,
                },
            };
            let rise = watermark.note(steps, now);
            self.note_rise(rise, worker, progress, cluster.fleet.now());
        }
        for &Arrival { id, bytes, .. } in beat.progress.iter().filter(|it| it.id.job == job) {
            let work = if schedule.is_with(worker, id) { TaskWork::Fetch } else { TaskWork::Copy };
            let watermark = match schedule.cover_of(id) {
                Some(cover) => self.watermarks.of_task(work, id, cover, worker),
                None if schedule.wants_copy(id) => self.watermarks.of_copy(id),
                None => continue,
            };
            let rise = watermark.note(bytes, now);
            // A worker that can store nothing more may still hand over the segments that it has.
            if work == TaskWork::Copy
                && !self.lacks_workers
                && rise.is_some_and(|it| it.times_done <= ATTEMPTS_MAX)
                && cluster.view(job).is_some_and(|view| !self.probes.is_unable(worker, view))
            {
                self.doomed.iter_mut().for_each(|timer| timer.advance(cluster.fleet.now()));
            }
            self.note_rise(rise, worker, progress, cluster.fleet.now());
        }
    }

    pub fn hear(
        &mut self,
        worker: WorkerId,
        beat: &Heartbeat,
        schedule: &Schedule,
        progress: &mut RecentProgress,
        cluster: Observer,
    ) {
        let (job, now, period) = (self.job, cluster.fleet.now(), self.timer.period());
        // A large cluster gains many times between two heartbeats, and each gain would erase the counts.
        if cluster.catalog().roster().addresses().len() >= LARGE_CLUSTER_WORKERS_MIN
            && self.gained_at.is_some_and(|at| now < at + cluster.fleet.heartbeat_interval())
        {
            self.risen_at = self.risen_at.max(self.gained_at);
        } else {
            self.note_counts(worker, beat, schedule, progress, cluster);
        }
        // Work that keeps failing is also queued now and then, but only for moments.
        if !beat.queued.contains(&job) {
            self.queued_since.remove(&worker);
        } else if now - *self.queued_since.entry(worker).or_insert(now) >= period {
            // What is ahead of it may be no job, such as the reading of files for a retirement, or repairs.
            let is_behind_copies = schedule.awaits_copy_at(worker) && beat.is_receiving();
            if (is_behind_copies || !beat.advancing_questions.is_empty())
                && schedule.has_all_inputs()
            {
                self.timer.advance(cluster.fleet.now());
            }
            // Whatever the other jobs get done elsewhere, it brings this one's turn here no nearer.
            if !cluster.fleet.is_halted(worker) {
                self.wait_turn(schedule, progress, cluster.fleet.now());
            }
        }
    }

    pub fn hear_event(
        &mut self,
        worker: WorkerId,
        event: &JobEvent,
        schedule: &Schedule,
        progress: &mut RecentProgress,
        cluster: Observer,
    ) {
        use JobEvent::{ScanFailed, Scanned, TaskFailed};
        match event {
            ScanFailed { split, fault, .. } => {
                self.watermarks.of_scan(*split, worker).end_attempt();
                // That it lacks one file says nothing against its work on the others.
                if *fault != Fault::Missing {
                    self.failed.insert(worker);
                }
            }
            TaskFailed(..) => _ = self.failed.insert(worker),
            // A quick scan is in no heartbeat, and adds nothing to the ledger after the first pass.
            Scanned(scanned) => {
                let times_done = self.watermarks.note_finished_scan(scanned.split, worker);
                let view = cluster.view(self.job);
                if times_done <= ATTEMPTS_MAX
                    && view.is_some_and(|view| schedule.awaits_scan(scanned.split, view))
                {
                    self.timer.note_progress(progress, cluster.fleet.now());
                }
            }
            _ => {}
        }
        // Scratch is shared too, and is given back when the other job ends.
        if let ScanFailed { fault: Fault::ScratchFull, .. } | TaskFailed(_, Fault::ScratchFull) =
            event
        {
            self.wait_turn(schedule, progress, cluster.fleet.now());
        }
    }

    /// The next attempt at this copy starts from nothing, though no heartbeat may show its count fall.
    pub fn note_failed_copy(&mut self, worker: WorkerId, id: SegmentId, schedule: &Schedule) {
        match schedule.cover_of(id) {
            Some(cover) => self.watermarks.of_task(TaskWork::Copy, id, cover, worker).end_attempt(),
            None if schedule.wants_copy(id) => self.watermarks.of_copy(id).end_attempt(),
            None => {}
        }
    }

    /// The join is waiting for another, so that one's progress counts as its own.
    fn wait_turn(&mut self, schedule: &Schedule, progress: &mut RecentProgress, now: Duration) {
        if self.timer.is_stalling(now) && schedule.has_all_inputs() {
            self.timer.advance_to(progress.of_others(self.job));
        }
    }
}
