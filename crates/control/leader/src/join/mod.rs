//! A running join. It connects the scheduler, which decides who does what, to the workers and to
//! the ledger, which decides what counts.
//!
//! ```text
//! workers' events --> Schedule --steps--> orders for workers
//!                                  `----> entries in the ledger --> Committer --> commit
//! ```
//!
//! The `StallDetector`, the `History` and the `Metrics` only watch this, except that the first
//! fails a join that makes no progress.

mod commit;
mod history;
mod metrics;
mod probes;
mod stall_detector;

use std::collections::BTreeSet;
use std::sync::Arc;

use lazyjoin_catalog::{Catalog, Denial, Job, JobCommand, Mark, Past, StageCommand};
use lazyjoin_history::Kind;
use lazyjoin_ledger::{Entry, Mismatch, Rejection};
use lazyjoin_model::{
    Extent, Failure, JobId, JoinSpec, Part, Plan, Policy, Roster, SegmentId, Side, Sides, Sieve,
    Split, SplitId, StagePlan, Summary, Table, Work, WorkerId,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{
    Answer, Heartbeat, JobDescriptor, JobEvent, JobOrder, Order, PopularPart, RetainedJob, Scan,
    SieveDescriptor, StageDescriptor,
};
use lazyjoin_scheduler::{Schedule, Step, View};
use rand::Rng;

use self::commit::{Committer, Verdict};
use self::history::History;
use self::metrics::Metrics;
use self::stall_detector::{Gain, StallDetector};
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::{Asker, Decider, Director, Observer, Proposer};
use crate::objects::seal;
use crate::progress::recent::RecentProgress;
use crate::progress::stall_timer::StallTimer;

/// Tasks from after a redo have serials of at least this and earlier ones have less, so the ledger
/// can reject late results of the first attempt.
const REDO_SERIAL_MIN: u64 = 1 << 63;
/// Each schedule numbers its tasks from a random multiple of this. A counter in the log could
/// repeat, if an accident of the quorum lost its latest entries.
const SERIALS_PER_SCHEDULE: u64 = 1 << 24;

/// Owns the parts of one join for one term. `Jobs` reviews it at every tick, and the leader passes
/// it the workers' events.
pub(crate) struct Join {
    pub job: JobId,
    policy: Policy,
    /// What a worker must know of the join before it can do any of its tasks.
    descriptor: Arc<JobDescriptor>,
    pub schedule: Schedule,
    committer: Committer,
    metrics: Metrics,
    pub history: History,
    pub stalls: StallDetector,
}

impl Join {
    pub fn start(
        job: JobId,
        policy: Policy,
        overtakes: bool,
        timer: StallTimer,
        progress: &mut RecentProgress,
        cluster: &mut Director,
    ) -> Join {
        let running = cluster.catalog().jobs().running(job).expect("the job is running");
        let (Work::Join(request), Some(join)) = (&running.request.work, &running.join) else {
            unreachable!("the job is a join")
        };
        let view = cluster.view(job).expect("it is running");
        let how = join.plan.stage.as_ref().map_or(request.spec.how, StagePlan::scheduled_as);
        let set_files = |set: Option<JobId>| {
            let table = |set| cluster.catalog().tables().table(set).expect("sets are kept");
            set.map_or(Vec::new(), |set| table(set).files.clone())
        };
        let stage = join.plan.stage.clone().map(|plan| StageDescriptor {
            dirty: set_files(plan.dirty),
            wanted: set_files(plan.wanted),
            plan,
        });
        let mut partitioning = join.plan.partitioning.clone();
        let popular = partitioning.popular.len();
        let mut workers = Vec::from_iter(view.fleet.live());
        // A new leader may have few workers in session yet.
        if 2 * workers.len() < view.roster.iter().count() {
            workers = view.roster.iter().map(|(worker, _)| worker).collect();
        }
        let popular_parts = PopularPart::cut(&partitioning.popular, &workers);
        if !popular_parts.is_empty() {
            partitioning.popular = Arc::default();
        }
        let descriptor = Arc::new(JobDescriptor {
            job,
            spec: JoinSpec { how, ..cluster.catalog().spec_of(running) },
            stage,
            sieve: join.plan.sieve.map(|sieve| describe_sieve(sieve, &join.plan, view)),
            lookups: describe_lookups(job, cluster.catalog()),
            schemas: view.tables.map(|table| table.schema.clone()),
            partitioning,
            popular_parts,
            extent: join.plan.extent(),
            scans_min: scans_min(view.tables, join.plan.extent(), view.roster),
            output: join.writing.as_ref().map(|writing| writing.output.clone()),
            big_side: join.plan.estimates.big_side(),
            racks: view.roster.racks(),
            overtakes,
            groups: join.plan.groups.clone(),
        });
        let segments = view.ledger.segments().len();
        let local_hot = descriptor.partitioning.local_hot();
        let (name, has_sieve) = (&running.request.name, descriptor.sieve.is_some());
        tracing::info!(%job, name, extent = ?descriptor.extent, ?local_hot, popular, has_sieve, %policy, segments, "a join starts");
        let history = History::new(running, cluster.observer());
        let mut join = Join {
            job,
            metrics: Metrics::new(history.millis(cluster.observer())),
            history,
            policy,
            schedule: new_schedule(job, &descriptor.spec, policy, &mut cluster.asker()),
            descriptor,
            committer: Committer::new(job, cluster.observer()),
            stalls: StallDetector::new(job, timer),
        };
        join.open_everywhere(progress, cluster);
        join
    }

    fn open_everywhere(&mut self, progress: &mut RecentProgress, cluster: &mut Director) {
        for worker in cluster.outbox.sessions() {
            self.adopt(worker, None, progress, cluster);
        }
    }

    /// Brings a worker into the join, with whatever work it has `retained` from an earlier session.
    pub fn adopt(
        &mut self,
        worker: WorkerId,
        mut retained: Option<RetainedJob>,
        progress: &mut RecentProgress,
        cluster: &mut Director,
    ) {
        // A worker that missed the redo may still have the very runs that caused it.
        let was_redone = cluster.view(self.job).is_some_and(|view| view.ledger.was_redone());
        // A query gets its plan late, so a lost part of the log may have given it another.
        let running = cluster.catalog().jobs().running(self.job);
        let may_differ = running.is_some_and(|it| it.earlier.is_some() && it.past != Past::Known);
        let is_stale = |held: &mut RetainedJob| {
            may_differ
                || was_redone && held.tasks.iter().all(|(task, _)| task.id.serial < REDO_SERIAL_MIN)
        };
        if retained.take_if(is_stale).is_some() {
            cluster.outbox.order(worker, Order::Close(self.job));
        }
        // A worker that has the join open is not sent the descriptor again, since a new leader's link
        // has no time for that.
        if retained.is_none() {
            // Their files may have other holders by now.
            let lookups = describe_lookups(self.job, cluster.catalog());
            if lookups != self.descriptor.lookups && !lookups.is_empty() {
                Arc::make_mut(&mut self.descriptor).lookups = lookups;
            }
            cluster.outbox.order(worker, Order::Open(self.descriptor.clone()));
        }
        self.committer.showing.end_session(worker);
        self.stalls.probes.forget(worker);
        self.drive(progress, cluster, |schedule, view, out| {
            schedule.adopt(worker, retained, view, out)
        });
    }

    pub fn review(&mut self, progress: &mut RecentProgress, cluster: &mut Director) {
        self.drive(progress, cluster, Schedule::review);
        self.history.review(
            &self.schedule,
            &self.metrics,
            self.stalls.risen_at,
            &mut cluster.proposer(),
        );
        match self.stalls.awaits_workers() {
            true => self.committer.forgo_spare_copies(&mut self.schedule),
            false => self.committer.read_ahead(&mut self.schedule, &mut cluster.asker()),
        }
        self.try_commit(progress, cluster);
        self.stalls.review(&self.schedule, self.descriptor.output.is_some(), progress, cluster);
    }

    /// It is `None` until nothing is left but to have the copies read back, which each leader begins again.
    pub fn mark(&self, cluster: Observer) -> Option<Mark> {
        let ledger = cluster.view(self.job)?.ledger;
        (ledger.uncovered().is_empty() && !self.schedule.is_copying()).then(|| {
            let copies = ledger.segments().map(|it| it.holders().count() as u64).sum();
            Mark { copies, ..Mark::default() }
        })
    }

    pub fn hear(
        &mut self,
        worker: WorkerId,
        heartbeat: &Heartbeat,
        progress: &mut RecentProgress,
        cluster: Observer,
    ) {
        self.stalls.hear(worker, heartbeat, &self.schedule, progress, cluster);
        if self.committer.showing.is_advanced_by(worker, heartbeat, cluster.outbox) {
            self.stalls.timer.note_progress(progress, cluster.fleet.now());
        }
        if !heartbeat.advancing_questions.is_empty() {
            self.schedule.note_reading(worker, cluster.fleet.now());
        }
        let Some(view) = cluster.view(self.job) else { return };
        self.schedule.hear(worker, heartbeat, view);
        self.history.count_flows(worker, heartbeat, view);
        if let Some(&(_, traffic)) = heartbeat.traffic.iter().find(|(job, _)| *job == self.job) {
            self.metrics.note_traffic(worker, traffic);
        }
    }

    pub fn handle(
        &mut self,
        worker: WorkerId,
        event: JobEvent,
        progress: &mut RecentProgress,
        cluster: &mut Director,
    ) {
        tracing::trace!(%worker, ?event);
        if let JobEvent::WantsPopular(part) = event {
            let plan = cluster.catalog().jobs().join(self.job).map(|it| &it.plan);
            if let Some(bytes) = plan.and_then(|it| part.bytes(&it.partitioning.popular)) {
                cluster.outbox.order(worker, Order::Job(self.job, JobOrder::Popular(bytes)));
            }
            return;
        }
        self.stalls.hear_event(worker, &event, &self.schedule, progress, cluster.observer());
        self.metrics.note_event(&event, self.history.millis(cluster.observer()));
        self.drive(progress, cluster, |schedule, view, out| {
            schedule.handle(worker, event, view, out)
        });
    }

    pub fn copied(
        &mut self,
        worker: WorkerId,
        segment: SegmentId,
        result: Result<(), Fault>,
        progress: &mut RecentProgress,
        cluster: &mut Director,
    ) {
        if result.is_err() {
            self.stalls.note_failed_copy(worker, segment, &self.schedule);
        }
        self.drive(progress, cluster, |schedule, view, out| {
            schedule.copied(worker, segment, result, view, out)
        });
    }

    pub fn lost(
        &mut self,
        worker: WorkerId,
        segment: SegmentId,
        progress: &mut RecentProgress,
        cluster: &mut Director,
    ) {
        if cluster.catalog().credits(worker, segment) {
            self.history.note(Kind::CopyLost, worker, "", cluster.observer());
        }
        self.committer.showing.lost(worker, segment);
        self.drive(progress, cluster, |schedule, view, out| {
            schedule.lost(worker, segment, view, out)
        });
    }

    /// Takes a holder's answer about its copies. Those that it lacks must have been reported as lost.
    pub fn shown(
        &mut self,
        holder: WorkerId,
        subject: Subject,
        answer: &Answer,
        progress: &mut RecentProgress,
        cluster: &mut Director,
    ) {
        if self.committer.showing.answer(holder, subject, answer, &mut cluster.asker()) {
            // Reading a large result takes long, and each batch of it is progress.
            self.stalls.note_entry(Gain::Copy, progress, cluster.observer());
        }
        // A holder whose disk fails is asked again at the next tick, and in time replaced.
        if !self.committer.showing.is_failing(holder, cluster.observer()) {
            self.schedule.set_unconfirmed(holder, None);
            self.try_commit(progress, cluster);
        }
    }

    /// Has the workers drop their state, once the join has ended or has only to publish its result
    /// in object storage.
    pub fn close(&mut self, cluster: &mut Decider) {
        self.history.finish(&self.schedule, &self.metrics, &mut cluster.proposer());
        cluster.outbox.cancel_questions(|topic| *topic == Topic::Probe(self.job));
        cluster.outbox.broadcast(Order::Close(self.job));
    }

    /// Calls the scheduler, and carries out the steps that it returns.
    fn drive(
        &mut self,
        progress: &mut RecentProgress,
        cluster: &mut Director,
        act: impl FnOnce(&mut Schedule, View, &mut Vec<Step>),
    ) {
        let Some(view) = cluster.view(self.job) else { return };
        let mut steps = Vec::new();
        let wait_max = self.stalls.timer.wait_max(self.stalls.risen_at, cluster.fleet.now());
        act(&mut self.schedule, View { wait_max, ..view }, &mut steps);

        let mut has_gained = false;
        for step in steps {
            tracing::trace!(?step);
            if let Step::BackOff(worker, fault) = &step {
                self.history.note(Kind::BackedOff, *worker, fault, cluster.observer());
            }
            match step {
                Step::Enter(entry) => match self.enter(entry, progress, &mut cluster.proposer()) {
                    Ok(is_gain) => has_gained |= is_gain,
                    Err(Denial::Ledger(Rejection::Mismatch(mismatch))) => {
                        return self.redo(mismatch, progress, cluster);
                    }
                    Err(Denial::NotRunning) => return,
                    Err(Denial::Request(failure)) => return cluster.log.fail(self.job, failure),
                    Err(denial) => unreachable!("the schedule mirrors the ledger: {denial}"),
                },
                Step::Fail(failure) => return cluster.log.fail(self.job, failure),
                step => cluster.carry_out(step),
            }
        }
        if has_gained {
            self.try_commit(progress, cluster);
        }
    }

    /// Returns whether the entry has brought the join nearer to its end.
    fn enter(
        &mut self,
        entry: Entry,
        progress: &mut RecentProgress,
        cluster: &mut Proposer,
    ) -> Result<bool, Denial> {
        let gain = Gain::of(&entry);
        gain.inspect(|&gain| {
            self.metrics.note_entry(gain, self.history.millis(cluster.observer()))
        });
        cluster.log.apply(JobCommand::Enter(self.job, entry))?;
        if gain.is_some() {
            self.stalls.timer.forget_earlier_terms();
        }
        Ok(gain
            .inspect(|&gain| self.stalls.note_entry(gain, progress, cluster.observer()))
            .is_some())
    }

    fn try_commit(&mut self, progress: &mut RecentProgress, cluster: &mut Director) {
        let job = self.job;
        if cluster.catalog().jobs().join(job).is_some_and(|join| join.is_sealed()) {
            return;
        }
        match (
            self.committer.attempt(&mut self.schedule, &mut cluster.asker()),
            &self.descriptor.output,
        ) {
            (Some(Verdict::Complete), Some(_)) => {
                seal(job, *self.summary(cluster.observer()), &mut cluster.decider())
            }
            (Some(Verdict::Complete), None) => {
                let (confirmations, summary) = (
                    self.committer.confirmations(cluster.observer()),
                    self.summary(cluster.observer()),
                );
                if cluster.catalog().jobs().running(job).is_some_and(|it| it.stage.is_some()) {
                    let objects = Vec::new();
                    let end = StageCommand::EndStage { job, confirmations, objects, summary };
                    return cluster.log.conclude(job, end);
                }
                cluster.log.conclude(job, JobCommand::Commit { job, confirmations, summary });
            }
            (Some(Verdict::Mismatch(mismatch)), _) => self.redo(mismatch, progress, cluster),
            (Some(Verdict::Needless(copies)), _) => {
                for (holder, segment) in copies {
                    self.committer.showing.lost(holder, segment);
                    self.drive(progress, cluster, |schedule, view, out| {
                        schedule.lost(holder, segment, view, out)
                    });
                }
                self.try_commit(progress, cluster)
            }
            (None, _) => {}
        }
    }

    fn summary(&self, cluster: Observer) -> Box<Summary> {
        let view = cluster.view(self.job).expect("it is running");
        let mut summary = Box::new(self.metrics.summary(&self.schedule, view));
        let Job { request, earlier, .. } =
            cluster.catalog().jobs().running(self.job).expect("it is running");
        summary.warnings.extend(self.history.lasting_warning(cluster));
        earlier.iter().for_each(|earlier| earlier.add_to(&mut summary));
        if let Work::Join(join) = &request.work
            && !join.spec.steps.has_one_table
        {
            summary.matches = Sides::from_fn(|side| view.ledger.match_counts(side, join.spec.how));
            // That side has shipped some rows several times.
            let plan = cluster.catalog().jobs().join(self.job).map(|it| &it.plan);
            if let Some(spread) = plan.and_then(|it| it.partitioning.spread.as_ref()) {
                summary.matches[spread.side.other()] = None;
            }
        }
        summary.note_time(self.history.millis(cluster), cluster.timestamp(), request.deadline);
        summary
    }

    /// Discards all work after a mismatch and starts again. A second mismatch fails the job.
    fn redo(&mut self, mismatch: Mismatch, progress: &mut RecentProgress, cluster: &mut Director) {
        if cluster.view(self.job).is_some_and(|view| view.ledger.was_redone()) {
            return cluster.log.fail(self.job, Failure::Mismatch(mismatch.to_string()));
        }
        tracing::error!(job = %self.job, %mismatch, "the join does not reconcile, and is redone");
        self.history.recorder.note(cluster.timestamp(), Kind::Redone, None, &mismatch.to_string());
        let redo = Entry::Redo { serial_min: REDO_SERIAL_MIN };
        cluster.log.must_apply(JobCommand::Enter(self.job, redo));
        cluster.outbox.broadcast(Order::Close(self.job));
        self.schedule =
            new_schedule(self.job, &self.descriptor.spec, self.policy, &mut cluster.asker());
        let is_ours = |it: &Topic| matches!(it, Topic::Job(of, _) if *of == self.job);
        cluster.outbox.cancel_questions(is_ours);
        self.committer = Committer::new(self.job, cluster.observer());
        self.stalls.note_redo();
        self.open_everywhere(progress, cluster);
    }
}

fn new_schedule(job: JobId, spec: &JoinSpec, policy: Policy, cluster: &mut Asker) -> Schedule {
    let block = cluster.random.random_range(0..REDO_SERIAL_MIN / SERIALS_PER_SCHEDULE - 1);
    let join = cluster.catalog().jobs().join(job).expect("the join is running");
    let floor = if join.ledger.was_redone() { REDO_SERIAL_MIN } else { 0 };
    let view = cluster.view(job).expect("the join is running");
    let first_serial = floor + block * SERIALS_PER_SCHEDULE;
    let schedule = Schedule::new(job, &join.plan, spec.how, policy, first_serial, view);
    if spec.steps.are_reproducible() { schedule } else { schedule.without_twins() }
}

/// The splits that the busiest worker has to scan even if they are shared out evenly. A worker that
/// has no memory for so many refuses the join at once, and not after it has scanned all that it can.
fn scans_min(tables: Sides<&Table>, extent: Extent, roster: &Roster) -> u32 {
    let scanners = tables.map(|table| match table.files.iter().any(|it| it.holders.is_empty()) {
        // Any worker can scan a file in object storage.
        true => BTreeSet::from_iter(roster.iter().map(|(worker, _)| worker)),
        false => table.holders(),
    });
    let share = |splits: u32, workers: usize| splits.div_ceil(workers.max(1) as u32);
    let Sides { left, right } = extent.splits;
    let of_both = share(left + right, scanners.left.union(&scanners.right).count());
    of_both.max(share(left, scanners.left.len())).max(share(right, scanners.right.len()))
}

fn describe_sieve(sieve: Sieve, plan: &Plan, view: View) -> SieveDescriptor {
    let (side, live) = (sieve.side.other(), Vec::from_iter(view.fleet.live()));
    let (table, mut readers) = (view.tables[side], live.iter().cycle());
    let splits = plan.splits[side].iter().zip(0..).map(|(&split, index)| {
        let mut holders = table.files[split.file as usize].holders.clone();
        // One worker reads an object's keys for all, since they are smaller once they are hashed.
        holders.extend(readers.next().filter(|_| table.is_in_object_storage()));
        (Scan::of(SplitId { side, index }, split, table), holders)
    });
    SieveDescriptor { plan: sieve, splits: splits.collect() }
}

fn describe_lookups(job: JobId, catalog: &Catalog) -> Vec<Vec<(Scan, Vec<WorkerId>)>> {
    let describe = |&id| {
        let table = catalog.tables().table(id).expect("lookups are kept");
        let files = (0..).zip(&table.files).filter(|(_, file)| file.stats.rows > 0);
        Vec::from_iter(files.map(|(index, file)| {
            let whole = Split {
                file: index,
                part: Part { index: 0, count: 1 },
                only_dirty: false,
                number: None,
                is_result: false,
            };
            (Scan::of(SplitId { side: Side::Right, index }, whole, table), file.holders.clone())
        }))
    };
    catalog.jobs().join(job).iter().flat_map(|join| &join.plan.lookups).map(describe).collect()
}
