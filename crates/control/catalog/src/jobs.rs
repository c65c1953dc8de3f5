//! The jobs that are running, and the latest of those that have ended.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use lazyjoin_ledger::Ledger;
use lazyjoin_model::{
    Checksum, Expectation, Failure, ForgottenState, Intent, JobId, JobRequest, Outcome, Plan,
    Redundancy, Sides, Summary, as_try,
};
use serde::{Deserialize, Serialize};

use crate::abridged::{abridged, request_bytes};
use crate::forgotten::{Forgotten, may_have_committed, state_of};
use crate::tasks::Tasks;
use crate::{Denial, Earlier, Fallback, Refresh, StageOf, Stages, Writing};

const RUNNING_MAX: usize = 64;
/// A job's details are kept until this many later jobs have ended, and beyond that for as long as its
/// table exists.
pub(crate) const ENDED_MAX: usize = 10_000;
/// While their requests take more than this, each that ceases to be among the latest [`DETAILED_MAX`]
/// is [`abridged`].
const ENDED_BYTES_MAX: usize = 8 << 20;
/// Each worker's share is most of a summary's size, so only this many summaries keep them.
const DETAILED_MAX: usize = 50;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Jobs {
    /// Oldest first, and each followed by its stages.
    running: Vec<Job>,
    /// By name.
    ended: BTreeMap<String, Ended>,
    ended_order: VecDeque<String>,
    /// The size of the requests of those in `ended_order`.
    ended_bytes: usize,
    /// The older jobs that are in `ended` only because their tables exist.
    with_tables: Vec<(String, JobId)>,
    pub(crate) forgotten: Forgotten,
    #[serde(default)]
    pub(crate) tasks: Tasks,
}

/// A join, a load or an attach. Its id is also the id of the table version that it makes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Job {
    pub id: JobId,
    pub request: Arc<JobRequest>,
    pub redundancy: Redundancy,
    /// Present while a join is running, and [for a while](Ended::job) if it ends as unknown.
    pub join: Option<Join>,
    /// For a join, the digests of the tables that it reads. They are kept after it ends, to check a
    /// repeated submission.
    pub input_digests: Option<Sides<Checksum>>,
    /// How often the lead has been transferred on purpose while it ran.
    pub handovers: u8,
    pub past: Past,
    /// Present if it is only a stage of another job.
    #[serde(default)]
    pub stage: Option<StageOf>,
    /// This, `refresh`, `earlier` and `fallback` are emptied when the job ends.
    #[serde(default)]
    pub stages: Stages,
    #[serde(default)]
    pub refresh: Option<Refresh>,
    #[serde(default)]
    pub earlier: Option<Box<Earlier>>,
    /// As `input_digests`, for a query's [other inputs](lazyjoin_model::JoinRequest::other_inputs).
    #[serde(default)]
    pub other_digests: Vec<Checksum>,
    /// Whether it may have been reported as failed, by an entry that no worker witnessed and that the
    /// coordinators have lost. It then goes on only for a client that is still waiting for its outcome.
    #[serde(default)]
    pub awaits_client: bool,
    /// Whether it has failed, and its table has yet to say if an earlier run of its name has committed.
    #[serde(default)]
    pub is_table_unasked: bool,
    #[serde(default)]
    pub fallback: Option<Box<Fallback>>,
    /// Whether it began under another version of the protocol. Its plan, its layout and its rows so far may
    /// then all differ from this release's.
    #[serde(default)]
    pub is_of_other_release: bool,
    /// For how long it has got no further at its present stage, under all of its leaders.
    #[serde(default)]
    pub standstill_seconds: u64,
    /// The furthest that any of them has got.
    #[serde(default)]
    pub mark: crate::Mark,
    /// Stored snapshots have it, and nothing reads it.
    #[serde(default)]
    pub repeated_seconds: u64,
    /// Absent if an earlier release started it, and then its version gets no lineage.
    #[serde(default)]
    pub expects: Option<Expectation>,
}

/// Whether the catalog is sure to have all that happened to a job.
///
/// Coordinators may form their quorum again on old disks. If the workers' disks are as old, as when a
/// whole cluster is restored from a backup, no node can tell. So a job that is running when an epoch
/// begins may have committed since the catalog last saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Past {
    /// It has run in one epoch only.
    Known,
    /// It comes from an earlier epoch, so its failure does not show that its files are garbage.
    CarriedOver,
    /// The same, and it writes a table in object storage that has not been asked about it since. It
    /// cannot fail until then.
    Unchecked,
}

impl Job {
    pub fn new(
        id: JobId,
        request: impl Into<Arc<JobRequest>>,
        redundancy: Redundancy,
        input_digests: Option<Sides<Checksum>>,
    ) -> Job {
        let request = request.into();
        let (join, stage, stages, refresh, earlier, other_digests, fallback) = Default::default();
        let (handovers, past) = (0, Past::Known);
        Job {
            id,
            request,
            redundancy,
            join,
            input_digests,
            handovers,
            past,
            stage,
            stages,
            refresh,
            earlier,
            other_digests,
            fallback,
            awaits_client: false,
            is_table_unasked: false,
            is_of_other_release: false,
            standstill_seconds: 0,
            mark: Default::default(),
            repeated_seconds: 0,
            expects: None,
        }
    }

    /// The job that its user knows: itself, or its parent.
    pub fn owner(&self) -> JobId {
        self.stage.map_or(self.id, |of| of.parent)
    }

    /// The summary of its stages that have ended.
    pub fn ended_stages(&self) -> Summary {
        let mut summary = Summary::default();
        self.stages.finished.iter().for_each(|stage| summary.add_stage(&stage.summary));
        self.earlier.iter().for_each(|earlier| earlier.add_to(&mut summary));
        summary
    }

    /// Whether it may do nothing but look for its commit in its table. A lost entry may have set a bound job
    /// free and failed it, and its write would still land if the table had been put back since.
    pub fn may_only_look(&self) -> bool {
        let is_bound = self.join.as_ref().is_some_and(Join::is_bound);
        self.past == Past::Unchecked || self.awaits_client && is_bound && self.request.writes_log()
    }

    /// Whether it is a query whose own join must wait for earlier stages.
    pub fn awaits_earlier(&self) -> bool {
        self.earlier.as_ref().is_some_and(|earlier| !earlier.is_over)
    }

    /// The versions and views that must stay for as long as it runs.
    pub fn pins(&self) -> impl Iterator<Item = JobId> {
        let plans = self.join.iter().map(|join| &join.plan);
        let inputs = plans.clone().flat_map(|plan| plan.reads());
        let inputs = inputs.chain(self.earlier.iter().flat_map(|earlier| earlier.pins()));
        let sets = plans.flat_map(|plan| &plan.stage).flat_map(|it| [it.dirty, it.wanted]);
        let base = self.refresh.as_ref().and_then(|refresh| refresh.base?.ok());
        let results = self.stages.finished.iter().map(|stage| stage.job);
        inputs.chain(sets.flatten()).chain(base).chain(results)
    }

    /// Whether the request has this job's arguments.
    pub fn is_repeated_by(&self, request: &JobRequest) -> bool {
        self.request.has_arguments_of(request) || self.request.has_arguments_of(&abridged(request))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Join {
    pub plan: Arc<Plan>,
    pub ledger: Ledger,
    /// Present once a join into object storage has its layout.
    pub writing: Option<Box<Writing>>,
}

impl Join {
    pub(crate) fn new(plan: Plan, redundancy: Redundancy) -> Join {
        let ledger = Ledger::new(plan.extent(), redundancy).cut_by(plan.groups.clone());
        let ledger = ledger.leaving_uncut(plan.uncut);
        Join { plan: plan.into(), ledger, writing: None }
    }

    pub fn is_sealed(&self) -> bool {
        self.writing.as_ref().is_some_and(|writing| writing.sealed.is_some())
    }

    fn is_bound(&self) -> bool {
        self.writing.as_ref().is_some_and(|writing| writing.intent.is_some())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ended {
    /// Its `join` has been dropped, unless it is among the latest [`DETAILED_MAX`] and its outcome is
    /// unknown. That has the summary which the job gets if its commit is found.
    pub job: Job,
    pub outcome: Outcome,
}

impl Jobs {
    /// Stages are among them.
    pub fn all_running(&self) -> &[Job] {
        &self.running
    }

    /// The running jobs that are not stages.
    pub fn submitted(&self) -> impl DoubleEndedIterator<Item = &Job> {
        self.running.iter().filter(|job| job.stage.is_none())
    }

    pub fn stages_of(&self, parent: JobId) -> impl Iterator<Item = &Job> {
        self.running.iter().filter(move |job| job.stage.is_some_and(|of| of.parent == parent))
    }

    pub(crate) fn stages_mut(&mut self, parent: JobId) -> &mut Stages {
        &mut self.parent_mut(parent).stages
    }

    pub(crate) fn parent_mut(&mut self, id: JobId) -> &mut Job {
        self.running.iter_mut().find(|job| job.id == id).expect("the job is running")
    }

    pub fn running(&self, id: JobId) -> Option<&Job> {
        self.running.iter().find(|job| job.id == id)
    }

    pub fn join(&self, id: JobId) -> Option<&Join> {
        self.running(id)?.join.as_ref()
    }

    pub fn writing(&self, id: JobId) -> Option<&Writing> {
        self.join(id)?.writing.as_deref()
    }

    pub(crate) fn writing_mut(&mut self, id: JobId) -> Option<&mut Writing> {
        self.running.iter_mut().find(|job| job.id == id)?.join.as_mut()?.writing.as_deref_mut()
    }

    pub fn intent(&self, id: JobId) -> Option<&Intent> {
        self.writing(id)?.intent.as_ref()
    }

    /// The job of that name, and its outcome if it has one.
    pub fn named(&self, name: &str) -> Option<(&Job, Option<&Outcome>)> {
        match self.ended.get(name) {
            Some(ended) => Some((&ended.job, Some(&ended.outcome))),
            None => Some((self.running.iter().find(|job| job.request.name == name)?, None)),
        }
    }

    /// The job to which a request refers, if it does not start one. A run that has
    /// [left its name open](Failure::leaves_name_open) counts only for copies of its own request.
    pub fn meant_by(&self, request: &JobRequest) -> Option<(&Job, Option<&Outcome>)> {
        self.named(&request.name).filter(|(job, outcome)| {
            job.request.token == request.token || !outcome.is_some_and(Outcome::leaves_name_open)
        })
    }

    pub fn ended(&self, id: JobId) -> Option<&Ended> {
        let older = self.with_tables.iter().map(|(name, _)| &self.ended[name]);
        self.all_ended().chain(older).find(|it| it.job.id == id)
    }

    /// The ended jobs that may have committed twice, so that a worker may keep the manifest of the other commit.
    pub fn with_rival_manifests(&self) -> impl Iterator<Item = JobId> {
        self.ended.values().filter(|it| it.job.past != Past::Known).map(|it| it.job.id)
    }

    pub(crate) fn note_rival_manifests(&mut self, id: JobId) {
        if let Some(ended) = self.ended.values_mut().find(|it| it.job.id == id) {
            ended.job.past = Past::CarriedOver;
        }
    }

    /// The job, if it has ended and is not known to have committed.
    pub(crate) fn uncommitted_mut(&mut self, id: JobId) -> Result<&mut Ended, Denial> {
        let ended = self.ended.values_mut().find(|it| it.job.id == id);
        ended.filter(|it| !matches!(it.outcome, Outcome::Committed(_))).ok_or(Denial::NotRunning)
    }

    /// The answer about a name that is not [`Jobs::named`].
    pub fn why_unknown(&self, name: &str) -> Failure {
        match self.forgotten.state(name) {
            None => Failure::NoSuchJob(name.into()),
            Some(state) => Failure::JobForgotten { job: name.into(), state },
        }
    }

    /// Fails if some job has had the request's name, or may have.
    pub fn check_unused(&self, request: &JobRequest) -> Result<(), Failure> {
        let job = request.name.clone();
        let may_be_reused = !request.is_name_generated && self.forgotten.may_have_generated(&job);
        match self.forgotten.state(&job).or(may_be_reused.then_some(ForgottenState::Unknown)) {
            _ if self.meant_by(request).is_some() => Err(Failure::JobNameTaken(job)),
            Some(state) => Err(Failure::JobForgotten { job, state }),
            None => Ok(()),
        }
    }

    /// The one of `TASK.1`, `TASK.2`, ... that has or may have committed, or else the one that is
    /// running or is to run again, or else the one after the last. There may be gaps, since a recovery may miss a
    /// failed job. A try that `may_resume` counts as running.
    pub fn next_name_for(&self, task: &str, may_resume: impl Fn(JobId) -> bool) -> String {
        let number = |name: &str| Some(as_try(name).filter(|it| it.0 == task)?.1);
        let ended = self.ended.iter();
        let ended = ended.filter_map(|(name, it)| Some((number(name)?, state_of(&it.outcome))));
        let ended = BTreeMap::from_iter(self.forgotten.tries(task).chain(ended));
        let committed = ended.iter().find(|it| may_have_committed(*it.1)).map(|it| *it.0);
        let stopped =
            self.ended.values().filter(|it| number(&it.job.request.name).is_some()).filter(|it| {
                it.outcome == Outcome::Failed(Failure::Upgraded) || may_resume(it.job.id)
            });
        let mut unfinished = self.running.iter().chain(stopped.map(|it| &it.job));
        let running = unfinished.find_map(|job| number(&job.request.name));
        let next = ended.keys().last().map_or(1, |last| last.saturating_add(1));
        format!("{task}.{}", committed.or(running).unwrap_or(next))
    }

    /// The task at which the job of this name is a try, if the name has come from [`Jobs::next_name_for`].
    pub fn task_of(&self, name: &str) -> Option<String> {
        let (task, _) = as_try(name)?;
        self.tasks.contains(task).then(|| task.into())
    }

    /// The latest jobs that have ended, the latest first.
    pub fn all_ended(&self) -> impl Iterator<Item = &Ended> {
        self.ended_order.iter().rev().map(|name| &self.ended[name])
    }

    /// The ended jobs whose summaries still have each worker's share, the latest first.
    pub fn latest_ended(&self) -> impl Iterator<Item = &Ended> {
        self.all_ended().take(DETAILED_MAX)
    }

    /// Whether the job is running, and only its table in object storage can say how it ends.
    pub fn is_irrevocable(&self, id: JobId) -> bool {
        self.intent(id).is_some() || self.running(id).is_some_and(|it| it.past == Past::Unchecked)
    }

    /// Whether the job is running, and is to end as [`Failure::Upgraded`] unless it has committed. One
    /// whose write may land goes on, and all of its rows are then the other release's.
    pub fn must_run_again(&self, id: JobId) -> bool {
        self.running(id).is_some_and(|job| job.is_of_other_release)
            && !self.writing(id).is_some_and(|it| it.intent.is_some() || it.may_yet_land)
    }

    pub(crate) fn note_other_release(&mut self) {
        self.running.iter_mut().for_each(|job| job.is_of_other_release = true);
    }

    pub(crate) fn carry_over(&mut self) {
        for job in &mut self.running {
            let is_bound = job.join.as_ref().is_some_and(Join::is_bound);
            job.past = match job.request.destination() {
                // The write of an intent begins by looking for the job's commit.
                Some(_) if !is_bound && job.stage.is_none() => Past::Unchecked,
                _ => Past::CarriedOver,
            };
        }
    }

    pub(crate) fn await_client(&mut self, id: JobId, awaits: bool) {
        if let Some(job) = self.running.iter_mut().find(|job| job.id == id) {
            job.awaits_client = awaits;
        }
    }

    pub(crate) fn note_unpublished(&mut self, id: JobId) {
        if let Some(job) = self.running.iter_mut().find(|job| job.id == id) {
            job.past = Past::CarriedOver;
        } else if let Ok(ended) = self.uncommitted_mut(id) {
            ended.job.is_table_unasked = false;
        }
    }

    pub(crate) fn reopen(&mut self, id: JobId) -> Result<(), Denial> {
        let Ended { job, outcome: Outcome::Failed(failure) } = self.uncommitted_mut(id)? else {
            return Err(Denial::WrongStage);
        };
        *failure = Failure::JobNameTaken(job.request.name.clone());
        Ok(())
    }

    /// Returns the job if it can still be changed.
    pub(crate) fn revocable(&mut self, id: JobId) -> Result<&mut Job, Denial> {
        if self.is_irrevocable(id) {
            return Err(Denial::Irrevocable);
        }
        self.running.iter_mut().find(|job| job.id == id).ok_or(Denial::NotRunning)
    }

    pub(crate) fn count_leader(&mut self) {
        let joins = self.running.iter_mut().filter_map(|job| job.join.as_mut());
        for writing in joins.filter_map(|it| it.writing.as_mut()).filter(|it| it.sealed.is_some()) {
            writing.later_leaders = writing.later_leaders.saturating_add(1);
        }
    }

    pub(crate) fn note_standstill(&mut self, id: JobId, seconds: u64, mark: crate::Mark) {
        if let Some(job) = self.running.iter_mut().find(|job| job.id == id) {
            (job.standstill_seconds, job.mark) = (seconds, mark);
        }
    }

    pub(crate) fn count_handover(&mut self) {
        for job in &mut self.running {
            job.handovers = job.handovers.saturating_add(1);
        }
    }

    /// Whether a running job needs this version or view.
    pub fn is_reading(&self, version: JobId) -> bool {
        self.running.iter().flat_map(Job::pins).any(|pinned| pinned == version)
    }

    /// `plan` is that of a join, and `job` must not have its `join` yet.
    pub(crate) fn start(&mut self, job: Job, plan: Option<Plan>) -> Result<(), Failure> {
        self.check_unused(&job.request)?;
        if self.submitted().count() >= RUNNING_MAX {
            return Err(Failure::TooManyJobs(RUNNING_MAX));
        }
        self.forget_open_run(&job.request.name);
        let join = plan.map(|plan| Join::new(plan, job.redundancy));
        self.running.push(Job { join, ..job });
        Ok(())
    }

    pub(crate) fn refuse(&mut self, job: Job, failure: Failure) -> Result<(), Failure> {
        self.check_unused(&job.request)?;
        self.forget_open_run(&job.request.name);
        let is_table_unasked = job.request.may_have_run_elsewhere();
        self.remember(Job { is_table_unasked, ..job }, Outcome::Failed(failure));
        Ok(())
    }

    /// Makes room for the next run of a name that [`Jobs::check_unused`] has passed.
    fn forget_open_run(&mut self, name: &str) {
        if let Some(Ended { job, .. }) = self.ended.remove(name) {
            self.ended_order.retain(|it| it != name);
            self.ended_bytes -= request_bytes(&job.request);
        }
    }

    pub(crate) fn start_stage(&mut self, stage: Job) {
        let last = self.running.iter().rposition(|job| job.owner() == stage.owner());
        self.running.insert(last.expect("its parent is running") + 1, stage);
    }

    pub(crate) fn remove(&mut self, id: JobId) -> Job {
        let at = self.running.iter().position(|job| job.id == id).expect("the job is running");
        self.running.remove(at)
    }

    pub(crate) fn end(&mut self, id: JobId, outcome: Outcome) {
        let is_unasked = self.writing(id).is_none()
            && matches!(&outcome, Outcome::Failed(failure) if !failure.follows_search());
        let mut job = Job { refresh: None, earlier: None, fallback: None, ..self.remove(id) };
        job.is_table_unasked = is_unasked && job.request.may_have_run_elsewhere();
        job.join.take_if(|_| !matches!(outcome, Outcome::Unknown(_)));
        self.remember(job, outcome);
    }

    /// Forgets the running jobs, but for those that are bound to publish.
    pub(crate) fn forget_unless_publishing(&mut self) {
        self.running.retain(|job| job.join.as_ref().is_some_and(Join::is_bound));
    }

    /// Remembers a committed job that is known from its manifest, unless another job has its name.
    /// If this very job is on record as failed, a leader with an old catalog failed it, and that is
    /// corrected.
    pub(crate) fn restore_committed(&mut self, job: Job, summary: Summary) {
        let outcome = Outcome::Committed(summary);
        if self.named(&job.request.name).is_none() {
            self.remember(job, outcome);
        } else if let Some(known) = self.ended.get_mut(&job.request.name)
            && known.job.id == job.id
            && matches!(known.outcome, Outcome::Failed(_))
        {
            known.outcome = outcome;
        }
    }

    /// Remembers a job that a table contains, in the place of any run of its name that has ended otherwise.
    pub(crate) fn recognize(&mut self, job: Job, summary: Summary) {
        let name = &job.request.name;
        if !self.awaits_recognition(name) {
            return;
        }
        for (name, _) in self.with_tables.extract_if(.., |it| it.0 == *name) {
            self.ended.remove(&name);
        }
        self.forget_open_run(name);
        self.remember(job, Outcome::Committed(summary));
    }

    /// Whether no job of this name is running or on record as committed.
    pub fn awaits_recognition(&self, name: &str) -> bool {
        !matches!(self.named(name), Some((_, None | Some(Outcome::Committed(_)))))
    }

    fn remember(&mut self, job: Job, outcome: Outcome) {
        self.ended_bytes += request_bytes(&job.request);
        self.ended_order.push_back(job.request.name.clone());
        self.ended.insert(job.request.name.clone(), Ended { job, outcome });

        let Some(name) = self.ended_order.iter().nth_back(DETAILED_MAX) else { return };
        let Ended { job, outcome } = self.ended.get_mut(name).expect("it has ended");
        job.join = None;
        if let Outcome::Committed(summary) = outcome {
            (summary.workers, summary.origins) = Default::default();
        }
        if self.ended_bytes > ENDED_BYTES_MAX {
            // One that a manifest brought back abridged gets no shorter, so it keeps its digest.
            let short = abridged(&job.request);
            let saved = request_bytes(&job.request).saturating_sub(request_bytes(&short));
            if saved > 0 {
                (job.request, self.ended_bytes) = (short.into(), self.ended_bytes - saved);
            }
        }
    }

    /// Forgets the details of the jobs beyond the limit, unless they made a table that `exists`.
    pub(crate) fn forget_old(&mut self, exists: impl Fn(JobId) -> bool) {
        while self.ended_order.len() > ENDED_MAX {
            let name = self.ended_order.pop_front().expect("there are too many");
            let job = &self.ended[&name].job;
            self.ended_bytes -= request_bytes(&job.request);
            self.with_tables.push((name, job.id));
        }
        for (name, _) in self.with_tables.extract_if(.., |(_, job)| !exists(*job)) {
            let Ended { job, outcome } = self.ended.remove(&name).expect("it has ended");
            self.forgotten.add(&job.request, &outcome);
        }
    }
}
