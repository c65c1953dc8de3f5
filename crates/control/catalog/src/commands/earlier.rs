//! What the commands for stages do to a query's [earlier ones](crate::earlier).

use std::sync::Arc;

use lazyjoin_ledger::Ledger;
use lazyjoin_model::{
    Checks, Failure, Fate, JobId, JobRequest, JoinSpec, Marked, Outcome, Plan, Rewrite, Side,
    Sides, Table, Work,
};
use lazyjoin_refresh::Purpose;

use crate::{Catalog, Denial, Earlier, Fallback, Job, Join, StageOf, intents};

impl Job {
    /// The request by which one of its stages runs. That of an earlier stage has only its own join.
    pub fn request_for(&self, purpose: Purpose) -> Arc<JobRequest> {
        let (Purpose::Earlier(at), Some(earlier), Work::Join(join)) =
            (purpose, &self.earlier, &self.request.work)
        else {
            return self.request.clone();
        };
        let work = Work::Join(join.of_stage(&earlier.stages[at as usize]));
        let request = JobRequest { work, ..JobRequest::clone(&self.request) };
        Arc::new(match at == earlier.last() {
            true => request,
            false => JobRequest { refresh: false, write: Default::default(), ..request },
        })
    }
}

impl Catalog {
    /// A running join's specification, with the columns of the tables that it looks rows up in.
    pub fn spec_of(&self, job: &Job) -> JoinSpec {
        // A refresh's stages all resolve its join, though only some read its lookups.
        let planned = self.jobs.join(if job.request.refresh { job.owner() } else { job.id });
        let (Work::Join(request), Some(join)) = (&job.request.work, planned) else {
            unreachable!("the job is a running join")
        };
        let schema = |&id| &self.tables.table(id).expect("lookups are kept").schema;
        let schemas = Vec::from_iter(join.plan.lookups.iter().map(schema));
        request.spec.with_lookup_schemas(&schemas).expect("it has been analyzed")
    }

    /// The two sides of a running job's last join. After a fallback its `plan` names others, until that join
    /// is planned.
    pub fn sides(job: &Job, plan: &Plan) -> Sides<JobId> {
        match (&job.earlier, &job.request.work) {
            (Some(earlier), Work::Join(join)) => join.tables.map(|name| earlier.tables[name]),
            _ => plan.inputs,
        }
    }

    /// The tables of a running join's [other inputs](lazyjoin_model::JoinRequest::other_inputs).
    pub fn other_inputs(&self, job: &Job, plan: &Plan) -> Vec<&Table> {
        let table = |id| self.tables.table(id).expect("inputs are kept");
        match (&job.earlier, &job.request.work) {
            (Some(earlier), Work::Join(join)) => {
                join.other_inputs().map(|name| table(earlier.tables[name])).collect()
            }
            _ => plan.lookups.iter().copied().map(table).collect(),
        }
    }

    /// Judges the complete ledger of a stage, if that has found the rows for `--max-unmatched`.
    pub(super) fn check_unmatched(&self, of: StageOf, ledger: &Ledger) -> Result<(), Failure> {
        let parent = self.jobs.running(of.parent).expect("it outlasts its stages");
        match (of.purpose, &parent.earlier) {
            (Purpose::Earlier(at), Some(it))
                if it.stages[at as usize].name == Checks::UNMATCHED =>
            {
                let left = ledger.shipped(Side::Left).expect("it has been reconciled");
                parent.request.checks().check_unmatched(ledger.rows(), left.rows)
            }
            _ => Ok(()),
        }
    }

    pub(super) fn earlier_mut(&mut self, job: JobId) -> Result<&mut Earlier, Denial> {
        self.jobs.revocable(job)?.earlier.as_deref_mut().ok_or(Denial::WrongStage)
    }

    pub(super) fn plan_last(&mut self, id: JobId, plan: Plan) -> Result<(), Denial> {
        let earlier = self.earlier_mut(id)?;
        if earlier.is_over || earlier.ready() != [earlier.last()] {
            return Err(Denial::WrongStage);
        }
        earlier.is_over = true;
        let job = self.jobs.revocable(id)?;
        let writing = job.join.take().and_then(|join| join.writing);
        job.join = Some(Join { writing, ..Join::new(plan, job.redundancy) });
        Ok(())
    }

    pub(super) fn lose_result(&mut self, id: JobId, at: u32, new_id: JobId) -> Result<(), Denial> {
        let job = self.jobs.revocable(id)?;
        // The id names its folder in object storage.
        if job.earlier.is_none() || job.request.destination().is_some() {
            return Err(Denial::WrongStage);
        }
        self.start_over(id, new_id);
        self.earlier_mut(new_id)?.lose(at);
        self.fill_views(new_id);
        Ok(())
    }

    pub(super) fn fall_back(&mut self, id: JobId, new_id: JobId) -> Result<(), Denial> {
        let fallback = self.jobs.revocable(id)?.fallback.take();
        let Fallback { tables, views, result } = *fallback.ok_or(Denial::WrongStage)?;
        // The output says since when other writers' changes count.
        let output = self.jobs.writing(id).map(|it| it.output.clone());
        self.start_over(id, new_id);
        let job = self.jobs.parent_mut(new_id);
        let (Work::Join(first), Some(own)) = (&job.request.work, &mut job.join) else {
            unreachable!("a query is a join")
        };
        // As at a submission, this plan only gives the result's columns.
        Arc::make_mut(&mut own.plan).result = result;
        let join = first.fallback().expect("it has been analyzed");
        views.into_iter().for_each(|view| self.tables.add_view(view));
        let digest = |name: &String| self.tables.table(tables[name]).expect("it is kept").digest();
        job.input_digests = Some(join.tables.map(digest));
        job.other_digests = join.other_inputs().map(digest).collect();
        job.earlier = Some(Earlier::new(&join, tables).into());
        Arc::make_mut(&mut job.request).work = Work::Join(join);
        let prepared = output.map_or(Ok(()), |output| intents::prepare(job, output));
        self.fill_views(new_id);
        prepared
    }

    pub(super) fn mark(&mut self, job: JobId, marked: Arc<[Marked]>) -> Result<(), Denial> {
        let earlier = Some(self.earlier_mut(job)?).filter(|it| it.awaits_count());
        earlier.ok_or(Denial::WrongStage)?.marked = Some(marked);
        self.fill_views(job);
        Ok(())
    }

    /// Lets go of all that the job has stored under its id, as a failure would, and gives it another.
    fn start_over(&mut self, id: JobId, new_id: JobId) {
        self.discard_work(id, &Outcome::Failed(Failure::Cancelled));
        let job = self.jobs.parent_mut(id);
        let plan = Arc::unwrap_or_clone(job.join.take().expect("a query is a join").plan);
        (job.id, job.join) = (new_id, Some(Join::new(plan, job.redundancy)));
        job.refresh.iter_mut().for_each(|refresh| refresh.course = None);
        if let Some(history) = self.history_store.get(id) {
            self.history_store.write(new_id, job.request.name.clone(), history.clone().into());
        }
    }

    /// Gives the view of each name the files of those results that are kept. It changes no view that
    /// a running stage reads, since that stage has waited for all of them.
    pub(super) fn fill_views(&mut self, job: JobId) {
        let Some(earlier) = self.jobs.running(job).and_then(|it| it.earlier.as_ref()) else {
            return;
        };
        if let Some(target) = earlier.target {
            let target = self.tables.table(target).expect("it is pinned").clone();
            let marked = earlier.marked.iter().flat_map(|it| it.iter());
            let rewritten = marked.filter(|it| it.fate == Fate::Rewritten).map(|it| it.file);
            let all = 0..target.files.len() as u32;
            Rewrite::fill(self.tables.view_mut(earlier.tables[Rewrite::TARGET]), &target, all);
            Rewrite::fill(
                self.tables.view_mut(earlier.tables[Rewrite::TOUCHED]),
                &target,
                rewritten,
            );
        }
        let view_of = |at: u32| earlier.tables[&earlier.stages[at as usize].name];
        (0..earlier.last()).for_each(|at| self.tables.view_mut(view_of(at)).files.clear());
        for (at, result) in earlier.results().filter(|&(at, _)| at < earlier.last()) {
            let mut files = self.tables.table(result).expect("it is pinned").files.clone();
            files.retain(|file| file.stats.rows > 0);
            self.tables.view_mut(view_of(at)).files.extend(files);
        }
    }
}
