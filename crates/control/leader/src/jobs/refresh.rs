//! Carries out what the `refresh` crate decides: it logs courses, starts stages, and hands over to the
//! commit. It keeps no state, since the catalog has all of it.

use lazyjoin_catalog::{Catalog, Job, StageCommand, StageOf, Version};
use lazyjoin_model::{
    Change, Failure, JobId, JobRequest, JoinRequest, Layout, Plan, Reason, Record, Redundancy,
    RefreshKind, Refreshed, Sides, StagePlan, Summary, Table, TableFile, Work,
};
use lazyjoin_refresh::{Base, Course, Inputs, Next, Purpose};
use lazyjoin_rows::ResolvedJoin;
use rand::Rng;

use super::patience::Patience;
use super::stage_plan::plan_stage;
use crate::cluster::views::{Decider, Observer};
use crate::objects::prepare_stage;

pub(super) enum Step {
    /// These stages have just been submitted. Advance again when any stage has ended.
    Wait(Vec<JobId>),
    Commit(Box<Change>, Box<Summary>),
    /// The table has the right rows.
    Unchanged(Box<Summary>),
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
                return Step::Unchanged(summary(job, refreshed, cluster.observer()));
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

/// Gives a running refresh another course, because it has lost a file that it meant to keep.
pub(super) fn start_over(id: JobId, cluster: &mut Decider) {
    let job = cluster.catalog().jobs().running(id).expect("it is running");
    let course = course_after_loss(job, cluster.observer());
    tracing::warn!(job = %id, is_full = course.full.is_some(), "a refresh has lost a file, and starts over");
    cluster.log.conclude(id, StageCommand::SetCourse { job: id, course: course.into() });
}

/// It is full unless the leader can tell which files to do without.
fn course_after_loss(job: &Job, cluster: Observer) -> Course {
    let (catalog, is_lost) = (cluster.catalog(), has_given_up(job, true, cluster));
    let asked = Asked::by(job, cluster);
    let inputs = asked.inputs();
    with_base(base_of(job, catalog), asked, Patience::of(job, cluster), |base| {
        let results = catalog.finished_stages(job).0.into_iter().map(|it| it.table);
        let mut files = results.chain(base.iter().map(|it| it.table)).flat_map(Table::all_files);
        let is_reachable = &|file: &TableFile| !is_lost(file);
        match (job.refresh.as_ref().and_then(|it| it.course.as_ref()), base) {
            (Some(course), Ok(base)) if files.any(&is_lost) => {
                course.after_loss(&Ok(Base { is_reachable, ..*base }), &inputs)
            }
            _ => Course::in_full(Reason::Damaged, &inputs),
        }
    })
}

fn base_of<'a>(job: &Job, catalog: &'a Catalog) -> Result<BaseParts<'a>, Reason> {
    let base = catalog.base_of(job.id).expect("it knows its base");
    base.map(|(version, is_named)| parts_of(version, is_named, job.redundancy, catalog))
}

/// What a refresh of this base would do, if it were submitted now with this plan.
pub(crate) fn forecast(
    request: &JobRequest,
    plan: &Plan,
    base: Result<BaseParts, Reason>,
    rule: Redundancy,
    cluster: Observer,
) -> Refreshed {
    // The results of its earlier stages do not exist yet.
    if matches!(&request.work, Work::Join(join) if !join.is_refreshable_in_part()) {
        return Refreshed { kind: RefreshKind::Full, reason: Reason::Query.to_string() };
    }
    let asked = Asked { join: join_of(request), plan, layout: None, cluster };
    with_base(base, asked, Patience::new(rule, request.stall_timeout, cluster), |base| {
        Course::new(base, &asked.inputs()).describe(base, asked.join)
    })
}

/// A base's record and table, and whether it [is current](Base::is_current).
pub(crate) type BaseParts<'a> = (&'a Record, &'a Table, bool);

/// `rule` is the one by which the refresh must place its copies.
pub(crate) fn parts_of<'a>(
    base: &'a Version,
    is_named: bool,
    rule: Redundancy,
    catalog: &Catalog,
) -> BaseParts<'a> {
    // A later recovery may learn that a restored version had been dropped or replaced.
    let is_restored = base.table.origin.is_none() && base.order.epoch != catalog.recovery().epoch();
    let is_current = is_named && !is_restored && base.redundancy.is_none_or(|it| it == rule);
    (base.record.as_deref().expect("a base has a record"), &base.table, is_current)
}

fn decide(job: &Job, cluster: Observer) -> Result<(Next, Option<Refreshed>), Failure> {
    let course = job.refresh.as_ref().and_then(|it| it.course.as_deref());
    let asked = Asked::by(job, cluster);
    let (inputs, base) = (asked.inputs(), base_of(job, cluster.catalog()));
    with_base(base, asked, Patience::of(job, cluster), |base| {
        let next = match &job.stages.failure {
            None => lazyjoin_refresh::next(
                base,
                &inputs,
                course,
                &cluster.catalog().finished_stages(job),
            ),
            Some((purpose, failure)) if may_get_further(job, base, *purpose, failure, cluster) => {
                Next::Follow(course_after_loss(job, cluster).into())
            }
            Some((_, failure)) => return Err(Failure::clone(failure)),
        };
        let starts_over = match &next {
            Next::Run(_) => waits_in_vain(job, cluster),
            Next::Commit(it) => {
                may_start_over(job) && has_lost_file(job, it.record.clone(), cluster)
            }
            _ => false,
        };
        let next = match starts_over {
            true => Next::Follow(course_after_loss(job, cluster).into()),
            false => next,
        };
        Ok((next, course.map(|course| course.describe(base, asked.join))))
    })
}

/// Whether a join that reads neither the base nor any stage's result might get further than this stage
/// did. If an input is at fault instead, that join fails in the same way.
fn may_get_further(
    job: &Job,
    base: &Result<Base, Reason>,
    purpose: Purpose,
    failure: &Failure,
    cluster: Observer,
) -> bool {
    let Some(base) = base.as_ref().ok().filter(|_| !is_full(job)) else { return false };
    let reads_base = match purpose {
        Purpose::Index | Purpose::LookupIndex(_) | Purpose::Print(_) => false,
        Purpose::MapSmall | Purpose::LoneJoin | Purpose::Repeated => false,
        Purpose::Join => {
            job.refresh.iter().flat_map(|it| &it.course).any(|it| it.takes_from_result)
        }
        _ => true,
    };
    if !matches!(failure, Failure::Stuck { .. }) {
        return reads_base;
    }
    let results = cluster.catalog().finished_stages(job).0.into_iter().map(|it| it.table);
    results
        .chain(reads_base.then_some(base.table))
        .flat_map(Table::all_files)
        .any(has_given_up(job, true, cluster))
}

/// Whether a running stage needs a file of the base, or of another stage, of which no copy is left. A
/// holder that is only down is worth the stall timeout, since a full join takes much longer.
pub(super) fn waits_in_vain(job: &Job, cluster: Observer) -> bool {
    let (catalog, Some(own)) = (cluster.catalog(), &job.join) else { return false };
    let stages = catalog.jobs().stages_of(job.id).filter(|_| !job.awaits_earlier());
    let read = stages.flat_map(Job::pins);
    let views = read.filter(|&it| own.plan.reads().all(|input| input != it));
    let mut files = views.filter_map(|it| catalog.tables().table(it)).flat_map(Table::needed_files);
    files.any(|file| file.holders.is_empty() && file.location.segment().is_some())
}

fn is_full(job: &Job) -> bool {
    job.refresh.iter().flat_map(|it| &it.course).any(|it| it.full.is_some())
}

/// Tells whether the job should do without a file. It is less patient once its stall timeout `has_expired`.
pub(super) fn has_given_up<'a>(
    job: &Job,
    has_expired: bool,
    cluster: Observer<'a>,
) -> impl Fn(&TableFile) -> bool + use<'a> {
    let patience = Patience::of(job, cluster);
    move |file| match has_expired {
        true => patience.is_worth_remaking(file),
        false => !patience.is_worth_waiting_for(file),
    }
}

/// Whether the loss of a file would start it over. That ends with one full join, so that the job ends.
pub(super) fn may_start_over(job: &Job) -> bool {
    job.refresh.iter().flat_map(|it| &it.course).all(|it| it.full != Some(Reason::Damaged))
}

fn has_lost_file(job: &Job, mut record: Record, cluster: Observer) -> bool {
    let tables = cluster.catalog().tables();
    let mut files =
        record.locations_mut().filter_map(|it| tables.version(it.segment()?.job)?.file_at(it));
    files.any(has_given_up(job, false, cluster))
}

fn with_base<T>(
    base: Result<BaseParts, Reason>,
    asked: Asked,
    patience: Patience,
    then: impl FnOnce(&Result<Base, Reason>) -> T,
) -> T {
    let (cluster, fleet) = (asked.cluster, asked.cluster.fleet);
    let is_reachable = |file: &TableFile| patience.is_worth_waiting_for(file);
    let room = |class_bytes: fn(u64) -> u64| {
        let capacities = fleet.live().filter_map(|it| fleet.capacity(it));
        let classes = capacities.map(|it| it.task_bytes_max / class_bytes(it.scans.max(1).into()));
        classes.chain(cluster.settings.changed_keys_max).min().unwrap_or(u64::MAX)
    };
    let set_max = room(|_| StagePlan::set_bytes(1));
    let list_max = room(|scans| scans * StagePlan::LISTED_CLASS_BYTES);
    let gives_back_columns = || {
        let known = base.ok().zip(asked.resolved());
        known.is_some_and(|(it, join)| join.is_given_back(it.0.big, &it.1.schema, asked.layout))
    };
    then(&base.map(|(record, table, is_current)| Base {
        record,
        table,
        is_current,
        is_reachable: &is_reachable,
        set_max,
        list_max,
        gives_back_columns: &gives_back_columns,
    }))
}

/// The join that a refresh, or a forecast of one, is asked for.
#[derive(Clone, Copy)]
struct Asked<'a> {
    join: &'a JoinRequest,
    /// That of the full join.
    plan: &'a Plan,
    /// That of a Delta or Iceberg result. A forecast has none.
    layout: Option<&'a Layout>,
    cluster: Observer<'a>,
}

impl<'a> Asked<'a> {
    fn by(job: &'a Job, cluster: Observer<'a>) -> Asked<'a> {
        let plan = &job.join.as_ref().expect("it is a join").plan;
        let layout = cluster.log.catalog().jobs().writing(job.id).map(|it| &it.output.layout);
        Asked { join: join_of(&job.request), plan, layout, cluster }
    }

    fn table(self, id: JobId) -> &'a Table {
        self.cluster.log.catalog().tables().table(id).expect("inputs are kept")
    }

    fn resolved(self) -> Option<ResolvedJoin> {
        let lookups = Vec::from_iter(self.plan.lookups.iter().map(|&it| &self.table(it).schema));
        let schemas = self.plan.inputs.map(|&it| self.table(it).schema.clone());
        ResolvedJoin::new(&schemas, &self.join.spec.with_lookup_schemas(&lookups)?).ok()
    }

    /// A file that the plan does not read has no rows for the join.
    fn inputs(self) -> Inputs<'a> {
        let Asked { join, plan, layout, .. } = self;
        let files = plan.splits.map(|splits| {
            let mut files = Vec::from_iter(splits.iter().map(|split| split.file));
            files.sort_unstable();
            files.dedup();
            files
        });
        let is_refreshable_in_part = join.is_refreshable_in_part();
        let has_lookups = is_refreshable_in_part && !plan.lookups.is_empty();
        let (resolved, result) = (
            has_lookups.then(|| self.resolved()).flatten(),
            layout.map_or(&plan.result, |it| &it.schema),
        );
        let users =
            |big| resolved.as_ref().map_or(Vec::new(), |it| it.lookup_users(big, result, layout));
        // Classes must not follow from partitions, which the first refresh makes with the plan's own seed.
        Inputs {
            spec: &join.spec,
            tables: plan.inputs.map(|&it| self.table(it)),
            files,
            lookups: plan.lookups.iter().map(|&it| self.table(it)).collect(),
            lookup_users: Sides::from_fn(users),
            seed: !plan.partitioning.seed,
            is_refreshable_in_part,
        }
    }
}

fn join_of(request: &JobRequest) -> &JoinRequest {
    let Work::Join(join) = &request.work else { unreachable!("a refresh is a join") };
    join
}

fn summary(job: &Job, refresh: Option<Refreshed>, cluster: Observer) -> Box<Summary> {
    let mut summary = Box::new(Summary { refresh, ..job.ended_stages() });
    let unchanged = summary.unchanged_version().and_then(|it| cluster.catalog().tables().table(it));
    summary.unchanged_table = unchanged.and_then(|it| Some(it.origin?.table));
    if let Some(join) = job.stages.finished.iter().rfind(|it| it.purpose == Purpose::Join) {
        summary.matches = join.summary.matches.map(|counts| counts.filter(|_| is_full(job)));
    }
    let (history, now) = (cluster.catalog().history_store().get(job.id), cluster.timestamp());
    summary.note_time(history.map_or(0, |it| it.millis_at(now)), now, job.request.deadline);
    summary
}
