//! What a join may count as lasting progress, besides the gains of its ledger.
//!
//! Patience belongs to one job. Another job's progress helps it only while some worker says that it
//! is waiting for its turn there, or while it leaves the scratch to that job.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_model::{JobId, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Computation, Heartbeat, JobEvent};

use super::Join;
use super::headway::Headway;
use super::high_water::HighWaters;
use crate::Cluster;

/// Two heartbeats at the slowest pace. Any longer, and doomed attempts that each get a little
/// further and end could put off the failure between them.
const PROMISING_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Evidence {
    headway: Headway,
    high_waters: HighWaters,
    /// When a scan or a join last passed its high water, which may yet turn out to be progress.
    pub risen_at: Option<Duration>,
    gained_at: Duration,
    /// At each, the count of steps starts afresh, through no fault of anyone.
    milestones: u64,
    queued_since: BTreeMap<WorkerId, Duration>,
}

/// The two joins that last made progress of their own, the later first, and when.
#[derive(Default)]
pub(crate) struct Advances([Option<(JobId, Duration)>; 2]);

impl Advances {
    fn note(&mut self, job: JobId, now: Duration) {
        let other = self.0.into_iter().flatten().find(|&(other, _)| other != job);
        self.0 = [Some((job, now)), other];
    }

    fn of_others(&self, job: JobId) -> Duration {
        let other = self.0.into_iter().flatten().find(|&(other, _)| other != job);
        other.map_or(Duration::ZERO, |(_, at)| at)
    }
}

impl Join {
    /// The job has gained for good, so all work that is under way starts from nothing.
    pub fn note_gain(&mut self, cluster: &mut Cluster) {
        self.advance(cluster.fleet.now(), cluster);
        self.evidence.gained_at = cluster.fleet.now();
        self.forget_records();
    }

    /// That one split has been scanned is no reason to think better of a scan that failed.
    pub fn note_totals(&mut self, cluster: &mut Cluster) {
        let failures = std::mem::take(&mut self.evidence.high_waters).into_failures();
        self.note_gain(cluster);
        self.evidence.high_waters = failures;
    }

    pub fn forget_records(&mut self) {
        (self.evidence.headway, self.evidence.high_waters) = Default::default();
    }

    fn advance(&mut self, at: Duration, cluster: &mut Cluster) {
        self.watch.advance_to(at);
        cluster.advances.note(self.job, cluster.fleet.now());
    }

    pub fn review_patience(&mut self, cluster: &mut Cluster) {
        let (now, spell) = (cluster.fleet.now(), self.watch.spell());
        if self.schedule.is_giving_way() {
            self.watch.advance(cluster);
        }
        let Some(view) = cluster.view(self.job) else { return };
        let (steps, milestones) = (self.schedule.steps_done(view), self.schedule.milestones());
        if std::mem::replace(&mut self.evidence.milestones, milestones) < milestones {
            self.note_gain(cluster);
        }
        if let Some(at) = self.evidence.headway.note(steps, now, spell) {
            self.advance(at, cluster);
        }
        let is_promising = self.evidence.headway.is_record(steps)
            || self.evidence.risen_at.is_some_and(|at| now < at + spell.min(PROMISING_FOR));
        if self.watch.has_expired(cluster) && !is_promising {
            let view = cluster.view(self.job).expect("it is running");
            let mut obstacles = self.schedule.obstacles(view);
            // A worker says nothing of S3 until its own retries have run out.
            let reads_s3 = view.tables.left.is_in_s3() || view.tables.right.is_in_s3();
            if reads_s3 || self.brief.destination.is_some() {
                obstacles.push("check that S3 answers the workers".into());
            }
            self.watch.give_up(obstacles, cluster);
        }
    }

    /// Whether it has a good use for all of the scratch. A job that is stuck has none.
    pub fn fills_scratch(&self, cluster: &Cluster) -> bool {
        let is_rising = |at| cluster.fleet.now() < at + PROMISING_FOR;
        self.schedule.is_worth_waiting_for(cluster.fleet.now())
            && (!self.watch.is_stalling(cluster) || self.evidence.risen_at.is_some_and(is_rising))
    }

    pub fn hear_progress(&mut self, worker: WorkerId, beat: &Heartbeat, cluster: &mut Cluster) {
        let (job, now, spell) = (self.job, cluster.fleet.now(), self.watch.spell());
        // A beat that was on its way as the window narrowed tells of scans that have been dropped.
        // Their steps would be more than the new scans could reach within the patience.
        let is_fresh = now >= self.evidence.gained_at + spell.min(PROMISING_FOR);
        for &(what, steps) in beat.computing.iter().filter(|it| is_fresh && it.0.job() == job) {
            let high_water = match what {
                Computation::Scan(_, split) => self.evidence.high_waters.of_scan(split, worker),
                Computation::Join(claim) => match self.schedule.cover_of(claim) {
                    Some(cover) => self.evidence.high_waters.of_join(claim, cover),
                    None => continue,
                },
            };
            let Some(lasted) = high_water.note(steps, now) else { continue };
            self.evidence.risen_at = Some(now);
            if lasted >= spell {
                self.advance(now, cluster);
            }
        }
        // Work that goes in circles also waits its turn, but only for moments.
        if !beat.queued.contains(&job) {
            self.evidence.queued_since.remove(&worker);
        } else if now - *self.evidence.queued_since.entry(worker).or_insert(now) >= spell {
            self.wait_turn(cluster);
        }
    }

    pub fn hear_event(&mut self, worker: WorkerId, event: &JobEvent, cluster: &Cluster) {
        use JobEvent::{ClaimFailed, ScanFailed, Scanned};
        match event {
            ScanFailed { split, .. } => self.evidence.high_waters.note_failed_scan(*split, worker),
            Scanned(scanned) => self.evidence.high_waters.note_finished_scan(scanned.split, worker),
            _ => {}
        }
        // Scratch is shared too, and is given back when the other job ends.
        if let ScanFailed { fault: Fault::ScratchFull, .. } | ClaimFailed(_, Fault::ScratchFull) =
            event
        {
            self.wait_turn(cluster);
        }
    }

    fn wait_turn(&mut self, cluster: &Cluster) {
        if self.watch.is_stalling(cluster) && self.schedule.has_all_inputs() {
            self.watch.advance_to(cluster.advances.of_others(self.job));
        }
    }
}
