//! Starts and stops the work for each job that the catalog says is running.
//!
//! ```text
//! Unlogged --> Attach, Listing or Load
//!    |-------> Join                                (it waits while four others run, or see `heavy`)
//!    `-------> Preflight --> Join --> Finishing <--> Publishing       (into object storage)
//! ```
//!
//! A job that an earlier leader logged begins as `Queued`. A job ends when a command ends it in the
//! catalog, and its runner is then dropped.

mod answering;
pub mod attach;
pub mod heavy;
mod load;
pub mod stall_timer;

use std::collections::BTreeMap;

use lazyjoin_catalog::{Job, Past};
use lazyjoin_model::{JobId, Url, Work, WorkerId};
use lazyjoin_protocol::session::{Answer, Heartbeat, Order, RetainedWork};
use lazyjoin_protocol::{Fault, NO_ROOM};

use self::answering::Answering;
use self::attach::Attach;
use self::load::Load;
use self::stall_timer::StallTimer;
use crate::Cluster;
use crate::cluster::outbox::{Subject, Topic};
use crate::join::{Join, note_end};
use crate::objects::{Finishing, Listing, Preflight, Publishing, Rechecking};
use crate::tables::maintenance::Maintenance;

/// More joins at once would only divide the same links and memory further. The rest wait.
const JOINS_MAX: usize = 4;

/// A runner for each running job.
#[derive(Default)]
pub(crate) struct Jobs {
    runners: BTreeMap<JobId, Runner>,
    answering: Answering,
}

/// The state machine that takes a job through its present stage.
pub(crate) enum Runner {
    /// Workers store nothing for a job until it is logged, since only a job that the quorum knows
    /// can get a tombstone.
    Unlogged {
        sequence: u64,
    },
    /// It starts as soon as there is room for it.
    Queued,
    Join(Box<Join>),
    Attach(Attach),
    Load(Load),
    /// An attach of a folder in object storage.
    Listing(Listing),
    /// A join into object storage whose destination is being checked.
    Preflight(Preflight),
    /// A join into object storage that comes from an earlier epoch, and may have committed.
    Rechecking(Rechecking),
    /// A join into object storage whose files are being merged and checked.
    Finishing(Box<Finishing>),
    /// A join into object storage whose result is being added to the Delta log.
    Publishing(Publishing),
}

impl Runner {
    pub fn as_join(&mut self) -> Option<&mut Join> {
        if let Runner::Join(join) = self { Some(join) } else { None }
    }

    pub fn answer(
        &mut self,
        worker: WorkerId,
        subject: Subject,
        answer: Answer,
        cluster: &mut Cluster,
    ) {
        match (self, subject) {
            (Runner::Join(join), Subject::Copies(at)) => {
                join.confirmed(worker, at, answer, cluster)
            }
            (Runner::Attach(attach), Subject::Files) => attach.described(worker, answer, cluster),
            (Runner::Load(load), Subject::Files) => load.confirmed(worker, answer, cluster),
            (Runner::Listing(listing), _) => listing.answer(worker, subject, answer, cluster),
            (Runner::Preflight(preflight), Subject::Preflight) => {
                preflight.answer(worker, answer, cluster)
            }
            (Runner::Rechecking(it), Subject::Recheck) => it.answer(worker, answer, cluster),
            (Runner::Finishing(it), _) => it.answer(worker, subject, answer, cluster),
            (Runner::Publishing(it), _) => it.answer(worker, subject, answer, cluster),
            // Another worker was quicker, and the job has moved on.
            (_, Subject::Preflight | Subject::Recheck) => {}
            _ => unreachable!("a job asks only its own kind of question"),
        }
    }

    /// The timer of a stage whose work is the answering of questions.
    fn question_timer(&mut self) -> Option<&mut StallTimer> {
        match self {
            Runner::Unlogged { .. } | Runner::Queued | Runner::Join(_) | Runner::Load(_) => None,
            Runner::Attach(it) => Some(&mut it.timer),
            Runner::Listing(it) => Some(&mut it.timer),
            Runner::Preflight(it) => Some(&mut it.timer),
            Runner::Rechecking(it) => Some(&mut it.timer),
            Runner::Finishing(it) => Some(&mut it.timer),
            Runner::Publishing(it) => Some(&mut it.timer),
        }
    }

    fn review(&mut self, cluster: &mut Cluster) {
        match self {
            Runner::Unlogged { .. } | Runner::Queued => {}
            Runner::Join(join) => join.review(cluster),
            Runner::Attach(attach) => attach.review(cluster),
            Runner::Load(load) => load.review(cluster),
            Runner::Listing(listing) => listing.review(cluster),
            Runner::Preflight(preflight) => preflight.review(cluster),
            Runner::Rechecking(rechecking) => rechecking.review(cluster),
            Runner::Finishing(finishing) => finishing.review(cluster),
            Runner::Publishing(publishing) => publishing.review(cluster),
        }
    }
}

impl Jobs {
    pub fn get(&self, job: JobId) -> Option<&Runner> {
        self.runners.get(&job)
    }

    pub fn get_mut(&mut self, job: JobId) -> Option<&mut Runner> {
        self.runners.get_mut(&job)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Runner> {
        self.runners.values()
    }

    pub fn join(&self, job: JobId) -> Option<&Join> {
        if let Runner::Join(join) = self.get(job)? { Some(join) } else { None }
    }

    pub fn load_named(&mut self, name: &str, cluster: &Cluster) -> Option<&mut Load> {
        let job = cluster.catalog().jobs().named(name)?.0.id;
        if let Runner::Load(load) = self.get_mut(job)? { Some(load) } else { None }
    }

    pub fn listing_named(&mut self, name: &str, cluster: &Cluster) -> Option<&mut Listing> {
        let job = cluster.catalog().jobs().named(name)?.0.id;
        if let Runner::Listing(listing) = self.get_mut(job)? { Some(listing) } else { None }
    }

    /// Holds back the job that was just submitted until the quorum has logged it.
    pub fn add(&mut self, job: JobId, cluster: &Cluster) {
        self.runners.insert(job, Runner::Unlogged { sequence: cluster.catalog().sequence() });
    }

    pub fn answer(
        &mut self,
        worker: WorkerId,
        (job, subject): (JobId, Subject),
        answer: Answer,
        cluster: &mut Cluster,
    ) {
        let Some(runner) = self.runners.get_mut(&job) else { return };
        if matches!(&answer, Answer::Failed { fault: Fault::StorageUnavailable(why), .. } if why == NO_ROOM)
        {
            self.answering.excuse(job, subject, cluster.fleet.live().count());
        }
        runner.answer(worker, subject, answer, cluster);
    }

    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, cluster: &mut Cluster) {
        let asks_all = |job| matches!(self.runners.get(&job), Some(Runner::Attach(_)));
        for job in self.answering.hear(worker, heartbeat, &cluster.outbox, asks_all) {
            if let Some(timer) = self.runners.get_mut(&job).and_then(Runner::question_timer) {
                timer.note_progress(cluster);
            }
            for runner in self.runners.values_mut() {
                if let Runner::Finishing(finishing) = runner {
                    finishing.note_steps_of(job, cluster);
                }
            }
        }
        for runner in self.runners.values_mut() {
            match runner {
                Runner::Join(join) => join.hear(worker, heartbeat, cluster),
                Runner::Load(load) => load.hear(worker, heartbeat, cluster),
                _ => {}
            }
        }
    }

    /// Stops the jobs that have ended in the catalog, and returns them.
    pub fn stop_ended(&mut self, cluster: &mut Cluster) -> Vec<JobId> {
        let has_ended = |job: &JobId, _: &mut _| cluster.catalog().jobs().running(*job).is_none();
        let ended = Vec::from_iter(self.runners.extract_if(.., has_ended));
        let jobs = ended.iter().map(|(job, _)| *job).collect();
        ended.into_iter().for_each(|(job, runner)| self.stop(job, runner, cluster));
        jobs
    }

    fn stop(&mut self, job: JobId, mut runner: Runner, cluster: &mut Cluster) {
        let name = runner.as_join().map(|join| join.history.name.as_str());
        tracing::info!(%job, name, "a job has ended");
        self.answering.retain(|job| self.runners.contains_key(&job));
        // The write that commits a table is never broken off.
        cluster.outbox.cancel_questions(|topic| {
            matches!(topic, Topic::Job(of, Subject::Files | Subject::Footers(_) | Subject::Compaction { .. }) if *of == job)
        });
        if let Runner::Join(join) = &mut runner {
            join.close(cluster);
            for rival in self.runners.values_mut().filter_map(Runner::as_join) {
                rival.schedule.note_rival_ended();
            }
        }
        note_end(job, cluster);
    }

    /// Takes each join into object storage from one stage to the next.
    fn advance_storage_stages(&mut self, cluster: &mut Cluster) {
        for (&job, runner) in &mut self.runners {
            let is_over = match runner {
                Runner::Preflight(preflight) => preflight.is_passed(cluster),
                Runner::Rechecking(rechecking) => !rechecking.is_current(cluster),
                Runner::Join(_) => {
                    cluster.catalog().jobs().join(job).is_some_and(|it| it.is_sealed())
                }
                Runner::Finishing(finishing) => !finishing.is_current(cluster),
                Runner::Publishing(publishing) => !publishing.is_current(cluster),
                _ => false,
            };
            if is_over && let Runner::Join(mut join) = std::mem::replace(runner, Runner::Queued) {
                join.close(cluster);
            }
        }
    }

    /// Starts each job that is logged and has room to run. Returns whether there were any.
    pub fn start_waiting(&mut self, cluster: &mut Cluster) -> bool {
        self.advance_storage_stages(cluster);
        let mut has_started = false;
        let running = cluster.catalog().jobs().all_running();
        for job in Vec::from_iter(running.iter().map(|job| job.id)) {
            // A job from an earlier term is logged already.
            match *self.runners.entry(job).or_insert(Runner::Queued) {
                Runner::Unlogged { sequence } if cluster.log.is_logged(sequence) => {}
                Runner::Queued => {}
                _ => continue,
            }
            if let Some(runner) = self.start(job, cluster) {
                self.runners.insert(job, runner);
                self.share_scratch(cluster);
                if !cluster.is_awaiting_workers() {
                    self.runners.entry(job).and_modify(|runner| runner.review(cluster));
                }
                has_started = true;
            }
        }
        has_started
    }

    /// Returns the runner for the stage at which the catalog has the job, or `None` if it must wait.
    fn start(&mut self, job: JobId, cluster: &mut Cluster) -> Option<Runner> {
        let joins =
            self.runners.values().filter(|runner| matches!(runner, Runner::Join(_))).count();
        let Job { request, past, .. } = cluster.catalog().jobs().running(job)?;
        let timer = StallTimer::new(job, request.stall_timeout, cluster.fleet.now());
        match cluster.catalog().jobs().writing(job) {
            _ if *past == Past::Unchecked => {
                return Some(Runner::Rechecking(Rechecking::new(job, timer, cluster)));
            }
            Some(writing) if writing.intent.is_some() => {
                return Some(Runner::Publishing(Publishing::new(job, timer, cluster)));
            }
            Some(writing) if writing.sealed.is_some() => {
                return Some(Runner::Finishing(Finishing::new(job, cluster).into()));
            }
            None if request.destination().is_some() => {
                return Some(Runner::Preflight(Preflight::new(job, timer, cluster)));
            }
            _ => {}
        }
        Some(match &request.work {
            Work::Attach { folder, options } if let Ok(folder) = Url::parse(folder) => {
                Runner::Listing(Listing::new(job, folder, options, timer))
            }
            Work::Join(_) if joins >= JOINS_MAX || self.lacks_memory(job, cluster) => return None,
            Work::Join(join) => Runner::Join(Join::start(job, join.policy, timer, cluster).into()),
            Work::Attach { folder, options } => {
                Runner::Attach(Attach::new(job, folder.clone(), options.clone(), timer))
            }
            Work::Load { .. } => Runner::Load(Load::new(job, timer, cluster)),
        })
    }

    /// Workers also resolve a result's columns in order to merge its files.
    fn lacks_memory(&self, job: JobId, cluster: &Cluster) -> bool {
        let is_open = |runner: &Runner| matches!(runner, Runner::Join(_) | Runner::Finishing(_));
        let open = self.runners.iter().filter(|(_, it)| is_open(it)).map(|(&other, _)| other);
        heavy::must_wait(job, open, cluster)
    }

    /// Gives the scratch space to one join at a time, the oldest first, when each needs all of it.
    /// Sharing it would multiply the number of passes that every one of them makes over its input.
    fn share_scratch(&mut self, cluster: &Cluster) {
        let mut is_filled = false;
        for job in cluster.catalog().jobs().all_running() {
            if let Some(join) = self.runners.get_mut(&job.id).and_then(Runner::as_join) {
                join.schedule.set_scratch_taken(is_filled);
                is_filled |= join.stalls.fills_scratch(&join.schedule, cluster);
            }
        }
    }

    pub fn review(&mut self, cluster: &mut Cluster) {
        if !cluster.is_awaiting_workers() || cluster.arrivals.has_ended() {
            self.share_scratch(cluster);
            for runner in self.runners.values_mut() {
                runner.review(cluster);
            }
        }
    }

    /// Hands each join what a reconnected worker has retained of it, and closes the worker's other
    /// jobs.
    pub fn adopt(
        &mut self,
        worker: WorkerId,
        retained: RetainedWork,
        maintenance: &mut Maintenance,
        cluster: &mut Cluster,
    ) {
        let mut held = retained.jobs;
        for (&job, runner) in &mut self.runners {
            if let Some(join) = runner.as_join() {
                let retained = held.extract_if(.., |retained| retained.job == job).next();
                join.adopt(worker, retained, cluster);
            }
        }
        for retained in held {
            cluster.outbox.order(worker, Order::Close(retained.job));
            maintenance.sweep_soon(retained.job, worker, cluster);
        }
    }
}
