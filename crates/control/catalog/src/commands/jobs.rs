//! A job from its submission to its end, if it publishes on the workers or fails.

use std::collections::BTreeMap;
use std::sync::Arc;

use lazyjoin_history::JobHistory;
use lazyjoin_ledger::{Accepted, Confirmations, Entry, Rejection};
use lazyjoin_model::{
    CommitOrder, Expectation, Failure, Incarnation, JobId, JobRequest, Location, Outcome, Plan,
    Record, Redundancy, Sides, Summary, Table, TableFile, Work, WorkerId,
};
use serde::{Deserialize, Serialize};

use super::{Subject, Witnessing};
use crate::recipe::Recipe;
use crate::{
    Catalog, Denial, Earlier, Job, Leaving, ManagedFile, Refresh, Replicas, Sources, Version,
    intents, is_recoverable, with_totals,
};

/// The incarnation in which each holder has confirmed its copies. It counts only if that is its present one.
pub type Incarnations = BTreeMap<WorkerId, Incarnation>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JobCommand {
    /// Starts a job. A join comes with its plan, and one that has earlier stages with their sources.
    Submit {
        job: JobId,
        request: Box<JobRequest>,
        redundancy: Redundancy,
        plan: Option<Box<Plan>>,
        #[serde(default)]
        sources: Sources,
        /// Absent in the commands of earlier releases.
        #[serde(default)]
        expects: Option<Expectation>,
    },
    /// Records a job that could not start as failed, unless its name is known.
    Refuse { job: JobId, request: Box<JobRequest>, failure: Failure },
    /// Makes an entry in a join's ledger.
    Enter(JobId, Entry),
    /// Publishes a join's manifest, if its ledger yields one.
    Commit { job: JobId, confirmations: Confirmations, summary: Box<Summary> },
    /// Publishes the files of a load or an attach.
    Publish {
        table: Table,
        summary: Box<Summary>,
        /// Absent in the commands of earlier releases, in which every holder counts.
        #[serde(default)]
        confirmations: Option<Incarnations>,
    },
    /// Ends a job or a stage. If its past is known, this is also the tombstone of whatever it has stored.
    Fail(JobId, Failure),
    /// The history of a join so far, for the next leader and for people.
    JobHistory { job: JobId, name: String, job_history: Arc<JobHistory> },
    /// Publishes the files that a refresh has linked or copied under its own names.
    Adopt { table: Table, record: Arc<Record>, confirmations: Incarnations, summary: Box<Summary> },
    /// A client has asked for the id of its next try at this task.
    NoteTask(String),
    /// Discards all that a query has done, as if it had failed. It starts over under the new id, with its
    /// [other plan](lazyjoin_model::JoinRequest::other_plan).
    FallBack { job: JobId, new_id: JobId },
    /// Publishes the files of an attach with their managed copies, if each then has enough.
    Replicate {
        table: Table,
        replicas: Replicas,
        confirmations: Incarnations,
        summary: Box<Summary>,
        #[serde(default)]
        leaving: Option<Leaving>,
    },
    /// Publishes the files that an [edit](JobRequest::is_edit) has under its own names, if those that it
    /// keeps are of the table's present version, its `base`. The summary counts those that it adds.
    Edit { table: Table, base: Option<JobId>, confirmations: Incarnations, summary: Box<Summary> },
    /// Publishes the files of an attach that keeps no managed copies, in the place of a version that has some.
    Unreplicate {
        table: Table,
        confirmations: Incarnations,
        summary: Box<Summary>,
        leaving: Leaving,
    },
}

/// What only some kinds of job commit beside their tables.
#[derive(Default)]
struct Extras {
    record: Option<Arc<Record>>,
    replicas: Option<Replicas>,
    leaving: Option<Leaving>,
}

impl Subject for JobCommand {
    fn witnessing(&self) -> Witnessing {
        match self {
            Self::Commit { .. }
            | Self::Publish { .. }
            | Self::Adopt { .. }
            | Self::Edit { .. }
            | Self::Unreplicate { .. }
            | Self::Replicate { .. } => Witnessing::Commit,
            Self::Refuse { .. } | Self::Fail(..) | Self::FallBack { .. } => Witnessing::Needed,
            Self::Submit { .. } | Self::Enter(..) | Self::JobHistory { .. } | Self::NoteTask(_) => {
                Witnessing::NotNeeded
            }
        }
    }

    fn may_be_large(&self) -> bool {
        matches!(
            self,
            Self::Submit { .. }
                | Self::Refuse { .. }
                | Self::Publish { .. }
                | Self::Adopt { .. }
                | Self::Edit { .. }
                | Self::Replicate { .. }
                | Self::Unreplicate { .. }
                | Self::Fail(..)
        )
    }

    fn can_wait(&self) -> bool {
        matches!(self, Self::Enter(..))
    }

    fn publishes(&self) -> Option<JobId> {
        match self {
            Self::Commit { job, .. } => Some(*job),
            Self::Publish { table, .. }
            | Self::Adopt { table, .. }
            | Self::Edit { table, .. }
            | Self::Unreplicate { table, .. }
            | Self::Replicate { table, .. } => Some(table.job),
            _ => None,
        }
    }
}

impl Catalog {
    pub(crate) fn apply_to_jobs(&mut self, command: JobCommand) -> Result<(), Denial> {
        use JobCommand::*;
        match command {
            Submit { job, request, redundancy, plan, sources, expects } => {
                self.submit(job, *request, redundancy, plan.map(|it| *it), sources, expects)?
            }
            Refuse { job, request, failure } => {
                self.jobs
                    .refuse(Job::new(job, *request, Redundancy::TwoMachines, None), failure)?;
                self.note_failure(job);
                self.tombstone_unused();
                self.note_end(job);
            }
            Enter(job, entry) => self.enter(job, entry)?,
            Commit { job, confirmations, summary } => self.commit(job, &confirmations, *summary)?,
            Publish { table, summary, confirmations: None } => {
                self.publish(table, Extras::default(), *summary)?
            }
            Publish { table, summary, confirmations: Some(confirmations) } => self.publish(
                self.as_confirmed(table, &confirmations)?,
                Extras::default(),
                *summary,
            )?,
            Adopt { table, record, confirmations, summary } => self.publish(
                self.as_confirmed(table, &confirmations)?,
                Extras { record: Some(record), ..Extras::default() },
                *summary,
            )?,
            Replicate { table, replicas, confirmations, summary, leaving } => {
                let table = self.as_confirmed(table, &confirmations)?;
                self.replicate(table, replicas, leaving, *summary)?
            }
            Unreplicate { table, confirmations, summary, leaving } => {
                let table = self.as_confirmed(table, &confirmations)?;
                self.publish(
                    table,
                    Extras { leaving: Some(leaving), ..Extras::default() },
                    *summary,
                )?
            }
            Edit { table, base, confirmations, summary } => {
                let job = self.jobs.running(table.job).ok_or(Denial::NotRunning)?;
                let has_result = job.earlier.iter().any(|it| it.own_result().is_some());
                if !has_result || self.kept_by(&job.request).map(|it| it.table.job) != base {
                    return Err(Denial::WrongStage);
                }
                self.publish(
                    self.as_confirmed(table, &confirmations)?,
                    Extras::default(),
                    *summary,
                )?
            }
            Fail(job, failure) => self.fail(job, failure)?,
            FallBack { job, new_id } => self.fall_back(job, new_id)?,
            NoteTask(task) => self.jobs.tasks.add(&task),
            JobHistory { job, name, job_history } => {
                self.history_store.write(job, name, job_history)
            }
        }
        Ok(())
    }

    fn submit(
        &mut self,
        job: JobId,
        request: JobRequest,
        redundancy: Redundancy,
        plan: Option<Plan>,
        Sources { tables, views, fallback }: Sources,
        expects: Option<Expectation>,
    ) -> Result<(), Denial> {
        self.check_target(&request)?;
        let view = |input| views.iter().find(|view| view.job == input);
        let digest = |input: JobId| match self.tables.table(input).or(view(input)) {
            Some(table) => Ok(table.digest()),
            None => Err(Failure::NoSuchTable(input.to_string())),
        };
        let digests =
            plan.as_ref().map(|plan| Sides::try_from_fn(|side| digest(plan.inputs[side])));
        let input_digests = digests.transpose()?;
        let base = request.destination().is_none().then(|| self.base_named(&request.into));
        let base = base.map(|base| base.map(|version| version.table.job));
        let refresh =
            request.is_refresh().then_some(Refresh { base, course: None, base_author: None });
        let mut job =
            Job { refresh, fallback, expects, ..Job::new(job, request, redundancy, input_digests) };
        if let (Work::Join(join), Some(plan)) = (&job.request.work, &plan) {
            let earlier = Earlier::new(join, tables);
            job.earlier = (earlier.last() > 0 || job.request.is_edit()).then(|| earlier.into());
            job.other_digests =
                self.other_inputs(&job, plan).into_iter().map(Table::digest).collect();
        }
        let id = job.id;
        self.jobs.start(job, plan)?;
        views.into_iter().for_each(|view| self.tables.add_view(view));
        self.fill_views(id);
        Ok(())
    }

    fn fail(&mut self, job: JobId, failure: Failure) -> Result<(), Denial> {
        if let Some(of) = self.jobs.revocable(job)?.stage {
            self.discard_stage(job);
            self.jobs.stages_mut(of.parent).failure.get_or_insert((of.purpose, failure.into()));
        } else {
            self.end(job, intents::failed(self.jobs.writing(job), failure));
            self.note_end(job);
        }
        Ok(())
    }

    fn enter(&mut self, job: JobId, entry: Entry) -> Result<(), Denial> {
        let join = self.jobs.revocable(job)?.join.as_mut().filter(|join| !join.is_sealed());
        let join = join.ok_or(Denial::NotRunning)?;
        Ok(join.ledger.enter(entry, &self.roster)?)
    }

    fn commit(
        &mut self,
        job: JobId,
        confirmations: &Confirmations,
        summary: Summary,
    ) -> Result<(), Denial> {
        let join = self.jobs.join(job).ok_or(Denial::NotRunning)?;
        let files = join.ledger.manifest(confirmations, &self.roster)?;
        let origin = |it: &Accepted| join.plan.earlier_cuts.origin_of(it.segment.cover);
        let origins: Option<Vec<_>> = join.ledger.segments().map(origin).collect();
        let summary = Summary { origins: origins.unwrap_or_default(), ..summary };
        self.publish(Table::new(job, join.plan.result.clone(), files), Extras::default(), summary)
    }

    fn replicate(
        &mut self,
        table: Table,
        mut replicas: Replicas,
        leaving: Option<Leaving>,
        summary: Summary,
    ) -> Result<(), Denial> {
        replicas.narrow_to(&table);
        let is_short =
            |it: &ManagedFile| !self.roster.spreads(replicas.rule, it.file.holders.iter().copied());
        if let Some(short) = replicas.all(&table).find(is_short) {
            return Err(Rejection::TooFewCopies(short.segment).into());
        }
        self.publish(table, Extras { replicas: Some(replicas), leaving, record: None }, summary)
    }

    /// Takes away the holders that do not count. A name of another job counts on none, since that job's
    /// tombstone would delete it.
    fn as_confirmed(&self, mut table: Table, by: &Incarnations) -> Result<Table, Failure> {
        let job = table.job;
        for TableFile { location, holders, .. } in table.all_files_mut() {
            let is_own = location.segment().is_none_or(|it| it.job == job);
            holders.retain(|&it| is_own && self.has_confirmed(it, by));
            if let (Location::Input(path), []) = (location, &holders[..]) {
                return Err(Failure::IncompleteInput(format!("no worker has `{path}` any more")));
            }
        }
        Ok(table)
    }

    pub(super) fn has_confirmed(&self, holder: WorkerId, by: &Incarnations) -> bool {
        self.roster.get(holder).is_some_and(|it| by.get(&holder) == Some(&it.incarnation))
    }

    /// Makes a job's table appear, whole, and ends the job.
    fn publish(
        &mut self,
        table: Table,
        Extras { record, replicas, leaving }: Extras,
        summary: Summary,
    ) -> Result<(), Denial> {
        let id = table.job;
        let job = self.jobs.running(id).ok_or(Denial::NotRunning)?;
        job.request.destination().map_or(Ok(()), |_| Err(Denial::WrongDestination))?;
        self.check_target(&job.request)?;
        let is_edit = job.request.is_edit();
        job.request.checks().check_rows(if is_edit { summary.rows } else { table.rows() })?;
        self.check_expectation(job)?;
        let name = job.request.into.clone();
        let order = CommitOrder { epoch: self.recovery.epoch(), sequence: self.sequence };
        let recipe = Recipe::of(job).map(Arc::new);
        let mut version = Version {
            record,
            recipe,
            replicas,
            ..Version::new(name, order, table, job.redundancy, &self.roster)?
        };
        let summary = match is_edit {
            true => Summary { redundancy: version.rule(), ..summary },
            false => with_totals(summary, &version.table.files, version.rule()),
        };
        // The job's own rule only says when it may commit. Repair gives its files that of their table.
        if let Some(base) = self.continued_by(job).filter(|_| job.request.mode().keeps_rows()) {
            version.redundancy = base.redundancy.or(version.redundancy);
        }
        version.lineage =
            job.expects.map(|_| self.lineage_after(job, &version.table, &summary).into());
        let successor = self.continued_by(job).map(|_| id);
        let is_recorded = is_recoverable(&version.name);
        self.note_change(&version.name, Some(id));
        if let Some(replaced) = self.tables.publish(version).filter(|_| is_recorded) {
            match leaving {
                Some(leaving) => self.note_leaving(replaced, leaving),
                None => self.note_drop(replaced, successor),
            }
        }
        self.end(id, Outcome::Committed(summary));
        Ok(())
    }
}
