//! Starts and stops the work for each job that the catalog says is running.
//!
//! ```text
//! Unlogged --> Attach, Listing or Load
//!    |-------> Join                                (it waits while four others run, or see `heavy`)
//!    |-------> Staging --> Adoption or Unchanged   (a refresh, whose stages are Joins of their own)
//!    |-------> Staging --> Editing <--> Adoption   (an edit, whose own join is a stage too: see `edit_turns`)
//!    |-------> Staging <--> Marking                (a rewrite, before its own join)
//!    |-------> Staging --> Join                    (a query with earlier stages)
//!    `-------> Preflight --> Join --> Finishing <--> Publishing       (into object storage)
//! ```
//!
//! A job that an earlier leader logged begins as `Queued`. A job ends when a command ends it in the
//! catalog, and its runner is then dropped.

mod adoption;
mod answering;
pub mod attach;
mod clocks;
mod displacing;
mod earlier;
mod edit_turns;
pub mod editing;
mod errands;
mod heavy;
mod keeping;
mod kept_work;
mod leftovers;
mod load;
mod marking;
mod patience;
mod precedence;
mod recopying;
pub mod refresh;
mod rescues;
mod runner;
mod securing;
mod sharing;
mod stage_plan;
mod unchanged;
mod unclaimed;

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_catalog::{Catalog, Job, QuorumCommand};
use lazyjoin_model::{Failure, JobId, Policy, Role, SegmentId, Url, Work, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::client::Request;
use lazyjoin_protocol::session::{Answer, Heartbeat, JobEvent, Order, RetainedWork};
use lazyjoin_scheduler::Fleet;

use self::adoption::Adoption;
use self::answering::Answering;
use self::attach::Attach;
use self::clocks::Clocks;
use self::displacing::Displacing;
use self::edit_turns::Edits;
use self::keeping::Keeping;
use self::kept_work::KeptWork;
use self::load::Load;
use self::marking::Marking;
use self::refresh::Step;
use self::runner::Contention;
pub(crate) use self::runner::Runner;
use self::securing::Securing;
use self::sharing::{AtTable, contender};
use self::unchanged::Unchanged;
use self::unclaimed::{Unclaimed, claimed_by};
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::{Decider, Director, Observer};
use crate::join::Join;
use crate::objects::{
    Finishing, Indexes, Listing, Preflight, Publishing, Rechecking, Recording, seal_refresh,
};
use crate::progress::history::note_end;
use crate::progress::stall_timer::StallTimer;

/// A runner for each running job.
#[derive(Default)]
pub(crate) struct Jobs {
    runners: BTreeMap<JobId, Runner>,
    answering: Answering,
    contention: Contention,
    kept: KeptWork,
    /// One for each refresh and edit.
    keepings: BTreeMap<JobId, Keeping>,
    displacing: Displacing,
    clocks: Clocks,
    /// Those of each join into object storage, until it is `Finishing`.
    indexes: BTreeMap<JobId, Indexes>,
}

impl Jobs {
    pub fn get(&self, job: JobId) -> Option<&Runner> {
        self.runners.get(&job)
    }

    fn get_mut(&mut self, job: JobId) -> Option<&mut Runner> {
        self.runners.get_mut(&job)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Runner> {
        self.runners.values()
    }

    pub fn join(&self, job: JobId) -> Option<&Join> {
        if let Runner::Join(join) = self.get(job)? { Some(join) } else { None }
    }

    /// The join whose progress and history are shown as this job's.
    pub fn shown(&self, job: JobId) -> Option<&Join> {
        let mut joins = self.runners.keys().filter_map(|&it| self.join(it));
        joins.find(|join| join.history.shown_as == Some(job))
    }

    pub fn load_named(&mut self, name: &str, catalog: &Catalog) -> Option<&mut Load> {
        let job = catalog.jobs().named(name)?.0.id;
        if let Runner::Load(load) = self.get_mut(job)? { Some(load) } else { None }
    }

    pub fn listing_named(&mut self, name: &str, catalog: &Catalog) -> Option<&mut Listing> {
        let job = catalog.jobs().named(name)?.0.id;
        if let Runner::Listing(listing) = self.get_mut(job)? { Some(listing) } else { None }
    }

    /// Holds back the job that was just submitted until the quorum has logged it.
    pub fn add(&mut self, job: JobId, catalog: &Catalog) {
        self.runners.insert(job, Runner::Unlogged { sequence: catalog.sequence() });
    }

    /// Call this before a request is served. It lets a job go on that was held back for that client.
    pub fn note_claim(&mut self, request: &Request, role: Role, cluster: &mut Director) {
        let named = claimed_by(request, role).and_then(|name| cluster.catalog().jobs().named(name));
        if let Some((&Job { id, awaits_client: true, .. }, None)) = named {
            cluster.log.must_apply(QuorumCommand::Claim(id));
            if let Some(runner @ Runner::Unclaimed(_)) = self.get_mut(id) {
                *runner = Runner::Queued;
                self.start_waiting(cluster);
            }
        }
    }

    pub fn answer(
        &mut self,
        worker: WorkerId,
        (job, subject): (JobId, Subject),
        answer: Answer,
        cluster: &mut Director,
    ) {
        if let (Subject::Kept, Some(keeping)) = (subject, self.keepings.get_mut(&job)) {
            keeping.showing.answer(worker, subject, &answer, &mut cluster.asker());
            return;
        }
        let Some(runner) = self.runners.get_mut(&job) else { return };
        if matches!(answer, Answer::Failed { fault: Fault::NoRoom, .. }) {
            self.answering.excuse(job, subject, cluster.fleet.live().count());
        }
        runner.answer(worker, subject, answer, &mut self.contention, cluster);
    }

    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, cluster: Observer) {
        let asks_all = |job| matches!(self.runners.get(&job), Some(Runner::Attach(_)));
        let first_try =
            |job, subject| self.runners.get(&job).map_or(subject, |it| it.first_try(subject));
        for job in self.answering.hear(worker, heartbeat, cluster.outbox, asks_all, first_try) {
            if let Some(timer) = self.runners.get_mut(&job).and_then(Runner::question_timer) {
                timer.note_progress(&mut self.contention.progress, cluster.fleet.now());
            }
            for runner in self.runners.values_mut() {
                if let Runner::Finishing(finishing) = runner {
                    finishing.note_steps_of(job, &self.contention.turns, cluster);
                }
            }
        }
        for runner in self.runners.values_mut() {
            runner.hear(worker, heartbeat, &mut self.contention, cluster);
        }
        for keeping in self.keepings.values_mut() {
            keeping.recopying.hear(worker, heartbeat, cluster.fleet.now());
        }
    }

    pub fn handle(
        &mut self,
        worker: WorkerId,
        job: JobId,
        event: JobEvent,
        cluster: &mut Director,
    ) {
        match self.runners.get_mut(&job) {
            Some(Runner::Join(join)) => {
                join.handle(worker, event, &mut self.contention.progress, cluster)
            }
            _ => self.kept.note(worker, job, event),
        }
    }

    pub fn note_index(&mut self, segment: SegmentId, index: Vec<u8>) {
        if self.join(segment.job).is_some() {
            self.indexes.entry(segment.job).or_default().add(segment.serial, index);
        }
    }

    pub fn probed(&mut self, worker: WorkerId, job: JobId, answer: Answer, fleet: &mut Fleet) {
        if let Some(Runner::Join(join)) = self.get_mut(job) {
            join.stalls.probes.answered(worker, answer, fleet);
        }
    }

    /// That of the job's present stage, if it has one that could stand still.
    pub fn timer(&mut self, job: JobId) -> Option<StallTimer> {
        self.get_mut(job)?.stage_timer().copied()
    }

    /// The copies of committed versions' files that jobs are seeing to, so that no repair need begin.
    pub fn wanted_copies(&self) -> BTreeSet<SegmentId> {
        self.runners.values().flat_map(Runner::wanted_copies).collect()
    }

    /// Whether the job has segments of its own that its runner looks after.
    pub fn is_storing(&self, job: JobId) -> bool {
        self.get(job).is_some_and(Runner::is_storing)
    }

    pub fn copied(
        &mut self,
        worker: WorkerId,
        segment: SegmentId,
        result: Result<(), Fault>,
        cluster: &mut Director,
    ) {
        let copy = &recopying::EndedCopy { worker, segment, result };
        for runner in self.runners.values_mut() {
            runner.copied(copy, &mut self.contention, cluster);
        }
        for keeping in self.keepings.values_mut() {
            keeping.recopying.ended(copy, cluster);
        }
    }

    pub fn lost(&mut self, worker: WorkerId, segment: SegmentId, cluster: &mut Director) {
        for runner in self.runners.values_mut() {
            runner.lost(worker, segment, &mut self.contention, cluster);
        }
        self.keepings.values_mut().for_each(|keeping| keeping.showing.lost(worker, segment));
    }

    pub fn end_session(&mut self, worker: WorkerId) {
        self.kept.forget(worker);
        self.runners.values_mut().for_each(|runner| runner.end_session(worker));
        for keeping in self.keepings.values_mut() {
            keeping.showing.end_session(worker);
            keeping.recopying.copies.forget(worker);
        }
    }

    /// Stops the jobs that have ended in the catalog, and returns them.
    pub fn stop_ended(&mut self, cluster: &mut Decider) -> Vec<JobId> {
        let has_ended = |job: &JobId, _: &mut _| cluster.catalog().jobs().running(*job).is_none();
        let ended = Vec::from_iter(self.runners.extract_if(.., has_ended));
        let jobs = ended.iter().map(|(job, _)| *job).collect();
        ended.into_iter().for_each(|(job, runner)| self.stop(job, runner, cluster));
        jobs
    }

    fn stop(&mut self, job: JobId, mut runner: Runner, cluster: &mut Decider) {
        let name = runner.as_join().map(|join| join.history.name.as_str());
        tracing::info!(%job, name, "a job has ended");
        self.answering.retain(|job| self.runners.contains_key(&job));
        self.indexes.remove(&job);
        self.keepings.remove(&job);
        self.clocks.end_stage(job);
        // The write that commits a table is never broken off.
        cluster.outbox.cancel_questions(|topic| {
            matches!(topic, Topic::Job(of, Subject::Files | Subject::Errand(_) | Subject::Replicas | Subject::ReadBack | Subject::Kept | Subject::Confirmation | Subject::Stamps(_) | Subject::Footers(_) | Subject::Compaction { .. } | Subject::Inspection(_)) if *of == job)
        });
        if let Runner::Join(join) = &mut runner {
            join.close(cluster);
            for rival in self.runners.values_mut().filter_map(Runner::as_join) {
                rival.schedule.note_rival_ended();
            }
        }
        for parent in self.runners.values_mut().filter(|it| matches!(it, Runner::Staging)) {
            *parent = Runner::Queued;
        }
        note_end(job, &mut cluster.proposer());
    }

    /// Takes each refresh, and each join into object storage, from one stage to the next.
    fn advance_storage_stages(&mut self, cluster: &mut Decider) {
        for (&job, runner) in &mut self.runners {
            let is_over = match runner {
                Runner::Preflight(preflight) => preflight.is_passed(cluster.log),
                Runner::Rechecking(rechecking) => !rechecking.is_current(cluster.catalog()),
                Runner::Join(_) => {
                    cluster.catalog().jobs().join(job).is_some_and(|it| it.is_sealed())
                }
                Runner::Finishing(finishing) => !finishing.is_current(cluster.catalog()),
                Runner::Publishing(publishing) => !publishing.is_current(cluster.catalog()),
                Runner::Marking(marking) => marking.is_over(cluster.catalog()),
                _ if runner.is_abandoned() => {
                    cluster
                        .outbox
                        .cancel_questions(|it| matches!(it, Topic::Job(of, _) if *of == job));
                    true
                }
                _ => false,
            };
            if is_over {
                if !matches!(runner, Runner::Rechecking(_)) {
                    self.clocks.end_stage(job);
                }
                if let Runner::Join(mut join) = std::mem::replace(runner, Runner::Queued) {
                    join.close(cluster);
                }
            }
        }
    }

    /// Starts each job that is logged and has room to run. Returns whether there were any.
    pub fn start_waiting(&mut self, cluster: &mut Director) -> bool {
        self.advance_storage_stages(&mut cluster.decider());
        let mut has_started = false;
        let running = cluster.catalog().jobs().all_running();
        for job in running.iter().filter(|it| !self.runners.contains_key(&it.id)) {
            self.clocks.take_over(job);
        }
        for job in Vec::from_iter(running.iter().map(|job| job.id)) {
            // A job from an earlier term is logged already.
            let is_edit_due = self.edits().is_due(job, cluster.observer());
            match *self.runners.entry(job).or_insert(Runner::Queued) {
                Runner::Unlogged { sequence } if cluster.log.is_logged(sequence) => {}
                Runner::Queued => {}
                _ if is_edit_due => {}
                _ => continue,
            }
            if let Some(mut runner) = self.start(job, cluster) {
                self.clocks.hand_to(job, &mut runner);
                if let Some(join) = runner.as_join() {
                    self.kept.hand_to(join, &mut self.contention.progress, cluster);
                }
                self.runners.insert(job, runner);
                self.advance_storage_stages(&mut cluster.decider());
                self.share(cluster.observer());
                if !cluster.is_awaiting_workers() {
                    self.runners
                        .entry(job)
                        .and_modify(|runner| runner.review(&mut self.contention, cluster));
                }
                has_started = true;
            }
        }
        let is_waiting = |job| self.runners.get(&job).is_some_and(Runner::keeps_work);
        self.kept.close_unless(is_waiting, cluster.outbox);
        has_started
    }

    /// Returns the runner for the stage at which the catalog has the job, or `None` if it must wait.
    fn start(&mut self, job: JobId, cluster: &mut Director) -> Option<Runner> {
        let running @ Job { request, refresh, .. } = cluster.catalog().jobs().running(job)?;
        let timer = StallTimer::new(job, request.stall_timeout, cluster.fleet.now());
        match cluster.catalog().jobs().writing(job) {
            _ if running.may_only_look() => {
                return Some(Runner::Rechecking(Rechecking::new(job, timer, cluster.catalog())));
            }
            Some(writing) if writing.intent.is_some() => {
                let publishing = Publishing::new(job, timer, &self.contention.turns, cluster.log);
                return Some(Runner::Publishing(publishing));
            }
            _ if cluster.catalog().jobs().must_run_again(running.owner()) => {
                // A stage ends with its parent, which may have yet to look for its commit.
                running.stage.is_none().then(|| cluster.log.fail(job, Failure::Upgraded))?;
                return Some(Runner::Queued);
            }
            _ if running.awaits_client => {
                return Some(Runner::Unclaimed(Unclaimed(timer)));
            }
            Some(writing) if writing.sealed.is_some() => {
                let indexes = self.indexes.remove(&job).unwrap_or_default();
                let finishing = Finishing::new(job, cluster.observer()).with_indexes(indexes);
                return Some(Runner::Finishing(finishing.into()));
            }
            None if request.destination().is_some() => {
                return Some(Runner::Preflight(Preflight::new(job, timer, cluster.catalog())));
            }
            _ => {}
        }
        Some(match &request.work {
            Work::Attach { folder, options } if let Ok(folder) = Url::parse(folder) => {
                Runner::Listing(Listing::new(job, folder, options, timer).into())
            }
            _ if let Some(it) = Marking::of(running, timer, cluster.catalog()) => {
                Runner::Marking(it.into())
            }
            Work::Join(_) if request.is_edit() && running.stage.is_none() => {
                let is_taken_over = self.clocks.is_taken_over(job);
                self.edits().advance(job, timer, is_taken_over, cluster)?
            }
            Work::Join(_) if running.awaits_earlier() => Runner::Staging,
            Work::Join(_) if refresh.is_some() => self.advance_refresh(job, timer, cluster)?,
            Work::Join(join) => {
                Runner::Join(self.start_join(job, join.policy, timer, cluster)?.into())
            }
            Work::Attach { folder, options } => {
                Runner::Attach(Attach::new(job, folder.clone(), options.clone(), timer).into())
            }
            Work::Load { .. } => {
                let securing = Securing::new(job, running.redundancy, timer, cluster.fleet.now());
                Runner::Load(Load::new(job, securing, cluster.log).into())
            }
        })
    }

    /// It waits for the workers, since stages are planned for those that are there.
    fn advance_refresh(
        &mut self,
        job: JobId,
        timer: StallTimer,
        cluster: &mut Director,
    ) -> Option<Runner> {
        if cluster.is_awaiting_workers() && !cluster.arrivals.has_ended() {
            return None;
        }
        let rule = cluster.catalog().jobs().running(job)?.redundancy;
        let new = || Keeping::new(job, rule, cluster.fleet.now());
        let securing =
            Securing::new(job, rule, timer, self.keepings.entry(job).or_insert_with(new).since);
        Some(match refresh::advance(job, &mut cluster.decider()) {
            Step::Wait(started) => {
                started.into_iter().for_each(|stage| self.add(stage, cluster.catalog()));
                Runner::Staging
            }
            Step::Commit(change, summary) if cluster.catalog().jobs().writing(job).is_some() => {
                seal_refresh(job, &change.record, *summary, &mut cluster.decider());
                self.start(job, cluster)?
            }
            Step::Commit(change, summary) => {
                let schema = cluster.catalog().jobs().join(job)?.plan.result.clone();
                let securing = securing.continuing(self.keepings.get_mut(&job)?.hand_over());
                let adoption =
                    Adoption::of_refresh(job, schema, change.record, *summary, securing, cluster);
                Runner::Adoption(adoption.into())
            }
            Step::Unchanged(summary) if cluster.catalog().jobs().writing(job).is_some() => {
                Recording::begin(job, summary, timer, cluster.log)
                    .map_or(Runner::Staging, Runner::Recording)
            }
            Step::Unchanged(summary) => {
                let securing = securing.continuing(self.keepings.get_mut(&job)?.hand_over());
                Runner::Unchanged(Unchanged::new(job, summary, securing).into())
            }
        })
    }

    fn edits(&mut self) -> Edits<'_> {
        Edits { runners: &mut self.runners, keepings: &mut self.keepings }
    }

    fn start_join(
        &mut self,
        job: JobId,
        policy: Policy,
        timer: StallTimer,
        cluster: &mut Director,
    ) -> Option<Join> {
        let open = self.open_joins();
        let displaced = self.displacing.choose(job, &open, cluster.observer());
        let open = open.into_iter().filter(|it| !displaced.contains(it));
        let open = Vec::from_iter(open.filter_map(|it| contender(it, cluster.observer())));
        let new = contender(job, cluster.observer())?;
        if !new.may_start(&open) || self.lacks_memory(job, &displaced, cluster.observer()) {
            return None;
        }
        self.displace(displaced, &mut cluster.decider());
        let progress = &mut self.contention.progress;
        Some(Join::start(job, policy, new.overtakes(&open), timer, progress, cluster))
    }

    fn open_joins(&self) -> Vec<JobId> {
        self.runners.keys().copied().filter(|&it| self.join(it).is_some()).collect()
    }

    fn displace(&mut self, joins: Vec<JobId>, cluster: &mut Decider) {
        for job in joins {
            if let Some(Runner::Join(mut join)) = self.runners.insert(job, Runner::Queued) {
                tracing::info!(%job, "a join makes room for a more urgent one");
                self.displacing.note(job, cluster.observer());
                cluster.outbox.cancel_questions(|it| matches!(it, Topic::Job(of, _) if *of == job));
                join.close(cluster);
            }
        }
    }

    /// Workers also resolve a result's columns in order to merge its files.
    fn lacks_memory(&self, job: JobId, displaced: &[JobId], cluster: Observer) -> bool {
        let is_open = |runner: &Runner| matches!(runner, Runner::Join(_) | Runner::Finishing(_));
        let open = self.runners.iter().filter(|(_, it)| is_open(it)).map(|(&other, _)| other);
        heavy::must_wait(job, open.filter(|it| !displaced.contains(it)), cluster)
    }

    fn share(&mut self, cluster: Observer) {
        let at_table = self.runners.iter().filter_map(|(&job, runner)| match runner {
            Runner::Preflight(it) => Some(AtTable { job, timer: it.timer, merges_left: 0 }),
            Runner::Finishing(it) => {
                Some(AtTable { job, timer: it.timer, merges_left: it.merges_left() })
            }
            Runner::Publishing(it) => Some(AtTable { job, timer: it.timer, merges_left: 0 }),
            _ => None,
        });
        let at_table = Vec::from_iter(at_table);
        let joins = self.runners.values_mut().filter_map(Runner::as_join);
        self.contention.sharing.review(joins, &at_table, cluster);
    }

    pub fn review(&mut self, cluster: &mut Director) {
        if !cluster.is_awaiting_workers() || cluster.arrivals.has_ended() {
            // A new leader opens every join that had begun, before it knows the workers' memory.
            for job in self.open_joins() {
                if self.join(job).is_some() {
                    let displaced =
                        self.displacing.choose(job, &self.open_joins(), cluster.observer());
                    self.displace(displaced, &mut cluster.decider());
                }
            }
            self.share(cluster.observer());
            self.review_keepings(cluster);
            for (&job, runner) in &mut self.runners {
                let parent = cluster.catalog().jobs().running(job);
                let parent = parent.filter(|_| matches!(runner, Runner::Staging));
                if parent.is_some_and(|it| refresh::waits_in_vain(it, cluster.observer())) {
                    *runner = Runner::Queued;
                }
                runner.tick(&mut self.contention, cluster);
                self.clocks.review(job, self.answering.steps(job), runner, &mut cluster.proposer());
            }
            earlier::remake_lost_results(&mut cluster.decider());
        }
    }

    fn review_keepings(&mut self, cluster: &mut Director) {
        for (&job, keeping) in &mut self.keepings {
            let stages = cluster.catalog().jobs().stages_of(job);
            let seconds_left = stages.filter_map(|stage| match self.runners.get(&stage.id)? {
                Runner::Join(join) => {
                    let scan_seconds = join.schedule.scan_seconds_left(cluster.fleet.now());
                    Some(join.schedule.work_left()?.0.max(scan_seconds))
                }
                _ => None,
            });
            if let (Some(Runner::Staging), Some(seconds_left)) =
                (self.runners.get(&job), seconds_left.reduce(f64::max))
            {
                keeping.review(seconds_left, cluster);
            }
        }
    }

    /// Hands each join what a reconnected worker has retained of it, and closes the worker's other
    /// jobs. Returns those.
    pub fn adopt(
        &mut self,
        worker: WorkerId,
        retained: RetainedWork,
        cluster: &mut Director,
    ) -> Vec<JobId> {
        let mut held = retained.jobs;
        for (&job, runner) in &mut self.runners {
            let mut own = held.extract_if(.., |retained| retained.job == job);
            match runner {
                Runner::Join(join) => {
                    join.adopt(worker, own.next(), &mut self.contention.progress, cluster)
                }
                _ if runner.keeps_work() => {
                    own.for_each(|retained| self.kept.keep(worker, retained))
                }
                _ => {}
            }
        }
        let closed = Vec::from_iter(held.iter().map(|retained| retained.job));
        closed.iter().for_each(|&job| cluster.outbox.order(worker, Order::Close(job)));
        closed
    }
}
