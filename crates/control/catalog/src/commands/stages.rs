//! The stages of a parent job, which `stages.rs` draws, and the steps of a refresh between them.

use std::sync::Arc;

use lazyjoin_ledger::{Confirmations, Rejection};
use lazyjoin_model::{
    Change, CommitOrder, JobId, Marked, Outcome, Plan, Reason, Record, Redundancy, SegmentId,
    Summary, Table, TableFile,
};
use lazyjoin_refresh::{Course, Finished, Purpose};
use serde::{Deserialize, Serialize};

use super::{Incarnations, Subject, Witnessing};
use crate::{Catalog, Denial, FinishedStage, Job, Join, Refresh, StageOf, Version, with_totals};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StageCommand {
    /// The plan may name the views, and any version that the parent pins.
    StartStage { job: JobId, of: StageOf, plan: Box<Plan>, views: Vec<Table> },
    /// Makes a stage's result readable by later stages, if its ledger yields a manifest.
    EndStage {
        job: JobId,
        confirmations: Confirmations,
        /// Its files if they are in object storage, each with a segment of the same group.
        objects: Vec<(SegmentId, TableFile)>,
        summary: Box<Summary>,
    },
    /// What a refresh has found in object storage. The table has an id that nothing else has.
    FindBase {
        job: JobId,
        base: Result<(Arc<Record>, Table), Reason>,
        /// The refresh that wrote it.
        #[serde(default)]
        author: Option<JobId>,
    },
    /// Fixes what a refresh is to do. A course that [starts over](Course::starts_over) discards all stages so far.
    SetCourse { job: JobId, course: Arc<Course> },
    /// Ends a refresh whose base is right as it is, if each of its stored files has enough confirmed copies.
    LeaveUnchanged {
        job: JobId,
        summary: Box<Summary>,
        /// Absent in the commands of earlier releases, which checked no copies.
        #[serde(default)]
        confirmations: Option<Incarnations>,
    },
    /// Gives a query the plan of its own join, once its earlier stages have ended.
    PlanLast { job: JobId, plan: Box<Plan> },
    /// Gives up the result of a query's earlier stage, so that it is made again, and stops all that runs. The
    /// job goes on under a new id, since workers must never see two plans under one.
    LoseResult { job: JobId, stage: u32, new_id: JobId },
    /// Fixes what a rewrite does to each file that has marked rows.
    Mark { job: JobId, marked: Arc<[Marked]> },
}

impl Subject for StageCommand {
    fn witnessing(&self) -> Witnessing {
        match self {
            Self::LeaveUnchanged { .. } => Witnessing::Commit,
            // These permit deletions. No stage waits for their witnesses.
            Self::EndStage { .. } | Self::LoseResult { .. } => Witnessing::Needed,
            Self::SetCourse { course, .. } if course.full.is_some() || course.is_second_try => {
                Witnessing::Needed
            }
            _ => Witnessing::NotNeeded,
        }
    }
}

impl Catalog {
    pub(crate) fn apply_to_stages(&mut self, command: StageCommand) -> Result<(), Denial> {
        use StageCommand::*;
        match command {
            StartStage { job, of, plan, views } => self.start_stage(job, of, *plan, views)?,
            EndStage { job, confirmations, objects, summary } => {
                self.end_stage(job, &confirmations, objects, *summary)?
            }
            FindBase { job, base, author } => {
                self.find_base(job, base)?;
                self.refresh_mut(job)?.base_author = author;
            }
            SetCourse { job, course } => {
                let earlier = self.refresh_mut(job)?.course.replace(course.clone());
                if course.starts_over(earlier.as_deref()) {
                    self.discard_stages(job);
                }
            }
            LeaveUnchanged { job, summary, confirmations } => {
                self.leave_unchanged(job, *summary, confirmations)?
            }
            Mark { job, marked } => self.mark(job, marked)?,
            PlanLast { job, plan } => self.plan_last(job, *plan)?,
            LoseResult { job, stage, new_id } => self.lose_result(job, stage, new_id)?,
        }
        self.tombstone_unused();
        Ok(())
    }

    fn refresh_mut(&mut self, job: JobId) -> Result<&mut Refresh, Denial> {
        self.jobs.revocable(job)?.refresh.as_mut().ok_or(Denial::WrongStage)
    }

    fn start_stage(
        &mut self,
        id: JobId,
        of: StageOf,
        plan: Plan,
        views: Vec<Table>,
    ) -> Result<(), Denial> {
        let parent = self.jobs.revocable(of.parent)?;
        let (request, redundancy) = (parent.request_for(of.purpose), parent.redundancy);
        let join = Join::new(plan, redundancy);
        let job = Job::new(id, request, redundancy, None);
        self.jobs.start_stage(Job { join: Some(join), stage: Some(of), ..job });
        views.into_iter().for_each(|view| self.tables.add_view(view));
        Ok(())
    }

    fn end_stage(
        &mut self,
        job: JobId,
        confirmations: &Confirmations,
        objects: Vec<(SegmentId, TableFile)>,
        summary: Summary,
    ) -> Result<(), Denial> {
        let stage = self.jobs.running(job).ok_or(Denial::NotRunning)?;
        let (of, join) = stage.stage.zip(stage.join.as_ref()).ok_or(Denial::WrongStage)?;
        let manifest = join.ledger.manifest(confirmations, &self.roster)?;
        self.check_unmatched(of, &join.ledger)?;
        let mut files = match stage.redundancy {
            Redundancy::ObjectStore => objects,
            _ => join.ledger.segments().map(|it| it.segment.id).zip(manifest).collect(),
        };
        files.sort_by(|(_, a), (_, b)| a.location.cmp(&b.location));
        let (segments, files) = files.into_iter().unzip();
        let version =
            self.unnamed_version(stage, Table::new(job, join.plan.result.clone(), files))?;
        self.tables.add_unnamed(version);
        let Join { plan, ledger, .. } = self.jobs.remove(job).join.expect("it was just seen");
        if let (Purpose::Earlier(at), Some(earlier)) =
            (of.purpose, &mut self.jobs.parent_mut(of.parent).earlier)
        {
            earlier.end(at, self.tables.table(job).expect("it was just added"), &summary);
            self.fill_views(of.parent);
            return Ok(());
        }
        let finished = FinishedStage { job, purpose: of.purpose, plan, ledger, segments, summary };
        self.jobs.stages_mut(of.parent).finished.push(finished.into());
        Ok(())
    }

    fn find_base(
        &mut self,
        job: JobId,
        base: Result<(Arc<Record>, Table), Reason>,
    ) -> Result<(), Denial> {
        let refresh = Some(self.refresh_mut(job)?).filter(|it| it.course.is_none());
        refresh.ok_or(Denial::WrongStage)?;
        let id = base.as_ref().map(|(_, table)| table.job).map_err(|&reason| reason);
        if let Ok((record, table)) = base {
            let version =
                self.unnamed_version(self.jobs.running(job).expect("it is a refresh"), table)?;
            self.tables.add_unnamed(Version { record: Some(record), ..version });
        }
        self.refresh_mut(job)?.base = Some(id);
        Ok(())
    }

    fn unnamed_version(&self, job: &Job, table: Table) -> Result<Version, Denial> {
        let order = CommitOrder { epoch: self.recovery.epoch(), sequence: self.sequence };
        Ok(Version::new(job.request.into.clone(), order, table, job.redundancy, &self.roster)?)
    }

    fn leave_unchanged(
        &mut self,
        job: JobId,
        summary: Summary,
        confirmations: Option<Incarnations>,
    ) -> Result<(), Denial> {
        let running = self.jobs.revocable(job)?;
        let (redundancy, checks) = (running.redundancy, running.request.checks());
        let is_name_chosen = !running.request.is_name_generated;
        let Some(Ok((base, true))) = self.base_of(job) else { return Err(Denial::WrongStage) };
        if let Some(by) = &confirmations {
            for TableFile { location, holders, .. } in base.table.all_files() {
                let confirmed = holders.iter().copied().filter(|&it| self.has_confirmed(it, by));
                if let Some(segment) = location.segment()
                    && !self.roster.spreads(redundancy, confirmed)
                {
                    return Err(Rejection::TooFewCopies(segment).into());
                }
            }
        }
        let mut summary =
            with_totals(summary, &base.table.files, base.redundancy.or(Some(redundancy)));
        // Only a scan can count what Iceberg's delete files remove.
        summary.rows = base.record.iter().flat_map(|it| it.parts()).map(|it| it.live.rows).sum();
        checks.check_rows(summary.rows)?;
        summary.table_version = base.table.origin.map(|origin| origin.version);
        summary.unchanged_since = self.refresh_mut(job)?.base_author;
        self.end(job, Outcome::Committed(summary));
        if is_name_chosen {
            self.note_drop(job, None);
        }
        self.note_end(job);
        Ok(())
    }

    /// Stops the parent's stages, and lets go of their results.
    pub(crate) fn discard_stages(&mut self, parent: JobId) {
        for stage in Vec::from_iter(self.jobs.stages_of(parent).map(|stage| stage.id)) {
            self.discard_stage(stage);
        }
        *self.jobs.stages_mut(parent) = Default::default();
    }

    /// No table ever has a file under a stage's id, so its tombstone is never doubtful.
    pub(crate) fn discard_stage(&mut self, stage: JobId) {
        self.jobs.remove(stage);
        self.tables.add_tombstone(stage);
    }

    /// The version that a refresh of one of the cluster's own tables would begin from now.
    pub fn base_named(&self, name: &str) -> Result<&Version, Reason> {
        let version = self.tables.named(name).ok_or(Reason::NoTable)?;
        version.record.as_ref().map(|_| version).ok_or(Reason::NoRecord)
    }

    /// That of a running refresh, and whether it is not known to have been replaced or dropped since.
    pub fn base_of(&self, job: JobId) -> Option<Result<(&Version, bool), Reason>> {
        let job = self.jobs.running(job)?;
        Some(job.refresh.as_ref()?.base?.map(|id| {
            let is_current = job.request.destination().is_some()
                || self.tables.name_of(id) == Some(&job.request.into);
            (self.tables.version(id).expect("a base is pinned"), is_current)
        }))
    }

    pub fn finished_stages<'a>(&'a self, parent: &'a Job) -> lazyjoin_refresh::Stages<'a> {
        let finished = |stage: &'a Arc<FinishedStage>| Finished {
            purpose: stage.purpose,
            plan: &stage.plan,
            ledger: &stage.ledger,
            table: self.tables.table(stage.job).expect("a stage's result is pinned"),
            segments: &stage.segments,
        };
        lazyjoin_refresh::Stages(parent.stages.finished.iter().map(finished).collect())
    }

    /// What a refresh commits, once all of its stages have ended and been found to add up.
    pub fn change_of(&self, job: JobId) -> Option<Change> {
        let job = self.jobs.running(job)?;
        lazyjoin_refresh::assemble(
            job.refresh.as_ref()?.course.as_ref()?,
            &self.finished_stages(job),
        )
        .ok()
    }
}
