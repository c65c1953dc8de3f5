//! Carries out what the `refresh` crate decides: it logs courses, starts stages, and hands over to the
//! commit. It keeps no state, since the catalog has all of it.

use lazyjoin_catalog::{Job, StageCommand, StageOf, Version};
use lazyjoin_model::{
    Change, Failure, JobId, JobRequest, Location, Plan, Reason, Record, Refreshed, StagePlan,
    Summary, Table, TableFile, Work, WorkerId, WorkerState,
};
use lazyjoin_refresh::{Base, Course, Inputs, Next, Purpose};
use rand::Rng;

use super::stage_plan::plan_stage;
use crate::cluster::views::{Decider, Observer};
use crate::objects::prepare_stage;

pub(super) enum Step {
    /// These stages have just been submitted. Advance again when any stage has ended.
    Wait(Vec<JobId>),
    Commit(Box<Change>, Box<Summary>),
}

/// The job must know its base. It may have ended when this returns.
pub(super) fn advance(id: JobId, cluster: &mut Decider) -> Step {
    while let Some(job) = cluster.log.catalog().jobs().running(id) {
        match decide(job, cluster.observer()) {
            Ok((Next::Follow(course), _)) => {
                tracing::info!(job = %id, full = course.full.map(tracing::field::display), "a refresh has its course");
                cluster
                    .log
                    .conclude(id, StageCommand::SetCourse { job: id, course: course.into() });
            }
            Ok((Next::Run(mut stages), _)) => {
                let running = cluster.log.catalog().jobs().stages_of(id).flat_map(|it| it.stage);
                let running = Vec::from_iter(running.map(|it| it.purpose));
                stages.retain(|stage| !running.contains(&stage.purpose));
                let mut started = Vec::new();
                for stage in stages {
                    let (job, of) = (
                        JobId(cluster.random.random()),
                        StageOf { parent: id, purpose: stage.purpose },
                    );
                    let Some((plan, views)) = plan_stage(id, stage, &mut cluster.asker()) else {
                        break;
                    };
                    cluster.log.conclude(
                        id,
                        StageCommand::StartStage { job, of, plan: plan.into(), views },
                    );
                    prepare_stage(job, cluster.log);
                    started.push(job);
                }
                return Step::Wait(started);
            }
            Ok((Next::Unchanged, refreshed)) => {
                let summary = summary(job, refreshed, cluster.observer());
                cluster.log.conclude(id, StageCommand::LeaveUnchanged { job: id, summary });
            }
            Ok((Next::Commit(change), refreshed)) => {
                return Step::Commit(change, summary(job, refreshed, cluster.observer()));
            }
            Ok((Next::Mismatch, _)) => {
                cluster.log.fail(id, Failure::Mismatch("its stages do not add up".into()))
            }
            Err(failure) => cluster.log.fail(id, failure),
        }
    }
    Step::Wait(Vec::new())
}

/// What a refresh of this base would do, if it were submitted now with this plan.
pub(crate) fn forecast(
    request: &JobRequest,
    plan: &Plan,
    base: Result<(&Record, &Table), Reason>,
    cluster: Observer,
) -> Refreshed {
    with_base(base.map(|parts| (parts, true)), cluster, |base| {
        Course::new(base, &inputs(request, plan, cluster)).describe(base)
    })
}

pub(crate) fn parts_of(base: &Version) -> (&Record, &Table) {
    (base.record.as_deref().expect("a base has a record"), &base.table)
}

fn decide(job: &Job, cluster: Observer) -> Result<(Next, Option<Refreshed>), Failure> {
    let course = job.refresh.as_ref().and_then(|it| it.course.as_deref());
    let inputs = inputs(&job.request, &job.join.as_ref().expect("it is a join").plan, cluster);
    let base = cluster.catalog().base_of(job.id).expect("it knows its base");
    with_base(base.map(|(version, is_current)| (parts_of(version), is_current)), cluster, |base| {
        let next = match &job.stages.failure {
            None => lazyjoin_refresh::next(
                base,
                &inputs,
                course,
                &cluster.catalog().finished_stages(job),
            ),
            Some((purpose, failure)) if may_be_due_to(base, *purpose, failure) => {
                Next::Follow(Course::in_full(Reason::Damaged, &inputs).into())
            }
            Some((_, failure)) => return Err(Failure::clone(failure)),
        };
        let next = match next {
            Next::Commit(it)
                if may_start_over(job) && has_lost_file(it.record.clone(), cluster) =>
            {
                Next::Follow(Course::in_full(Reason::Damaged, &inputs).into())
            }
            next => next,
        };
        Ok((next, course.map(|course| course.describe(base))))
    })
}

/// Whether a join that does not read the base might get further than this stage did. If an input is at
/// fault instead, that join fails in the same way.
fn may_be_due_to(base: &Result<Base, Reason>, purpose: Purpose, failure: &Failure) -> bool {
    let Ok(base) = base else { return false };
    !matches!(purpose, Purpose::Index | Purpose::Join | Purpose::LoneJoin)
        && (!matches!(failure, Failure::Stuck { .. })
            || !base.table.all_files().all(base.is_reachable))
}

/// Tells whether a file can be read, or is worth waiting for.
pub(super) fn reachability(cluster: Observer<'_>) -> impl Fn(&TableFile) -> bool {
    let fleet = cluster.fleet;
    // When most workers are away, waiting for them is better than joining everything again.
    let stable = || cluster.catalog().roster().stable();
    let is_outage = 2 * stable().filter(|&it| fleet.is_live(it)).count() < stable().count();
    let may_serve = move |&holder: &WorkerId| is_outage || fleet.state(holder) != WorkerState::Down;
    move |file| matches!(file.location, Location::Object(_)) || file.holders.iter().any(may_serve)
}

/// Whether the loss of a file would start a full join. That happens once, so that the job ends.
pub(super) fn may_start_over(job: &Job) -> bool {
    job.refresh.iter().flat_map(|it| &it.course).all(|it| it.full != Some(Reason::Damaged))
}

fn has_lost_file(mut record: Record, cluster: Observer) -> bool {
    let (tables, is_reachable) = (cluster.catalog().tables(), reachability(cluster));
    let mut files =
        record.locations_mut().filter_map(|it| tables.version(it.segment()?.job)?.file_at(it));
    !files.all(is_reachable)
}

fn with_base<T>(
    base: Result<((&Record, &Table), bool), Reason>,
    cluster: Observer,
    then: impl FnOnce(&Result<Base, Reason>) -> T,
) -> T {
    let fleet = cluster.fleet;
    let is_reachable = reachability(cluster);
    let room = fleet.live().filter_map(|it| fleet.capacity(it)).map(|it| it.task_bytes_max).min();
    let set_max = room.map_or(u64::MAX, |bytes| bytes / StagePlan::set_bytes(1));
    then(&base.map(|((record, table), is_current)| Base {
        record,
        table,
        is_current,
        is_reachable: &is_reachable,
        set_max,
    }))
}

/// A file that the plan of the full join does not read has no rows for it.
fn inputs<'a>(request: &'a JobRequest, plan: &Plan, cluster: Observer<'a>) -> Inputs<'a> {
    let Work::Join(join) = &request.work else { unreachable!("a refresh is a join") };
    let table = |&id| cluster.log.catalog().tables().table(id).expect("inputs are kept");
    let files = plan.splits.map(|splits| {
        let mut files = Vec::from_iter(splits.iter().map(|split| split.file));
        files.sort_unstable();
        files.dedup();
        files
    });
    // Classes must not follow from partitions, which the first refresh makes with the plan's own seed.
    Inputs {
        spec: &join.spec,
        tables: plan.inputs.map(table),
        files,
        seed: !plan.partitioning.seed,
    }
}

fn summary(job: &Job, refresh: Option<Refreshed>, cluster: Observer) -> Box<Summary> {
    let mut summary = Box::new(Summary { refresh, ..Summary::default() });
    let is_full = job.refresh.iter().flat_map(|it| &it.course).any(|it| it.full.is_some());
    for stage in &job.stages.finished {
        summary.add_stage(&stage.summary);
        if stage.purpose == Purpose::Join {
            summary.resources = stage.summary.resources.clone();
            summary.matches = stage.summary.matches.map(|counts| counts.filter(|_| is_full));
        }
    }
    let (history, now) = (cluster.catalog().history_store().get(job.id), cluster.timestamp());
    summary.note_time(history.map_or(0, |it| it.millis_at(now)), now, job.request.deadline);
    summary
}
