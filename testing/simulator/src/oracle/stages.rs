//! Follows a query through its stages. Each must read exactly the user's tables as they were at the
//! submission, or what the stages of that name have last made. Of a refresh's stages, only the full join
//! must. Each other must read what its plan names.

use std::collections::BTreeMap;

use lazyjoin_catalog::{Job, StageCommand};
use lazyjoin_model::{Fate, FileStats, JobId, Rewrite, SegmentId, Sides, Table, TableFile, Work};
use lazyjoin_refresh::Purpose;

use super::history::Timed;
use super::{Promise, deadline, results};
use crate::env::variant;
use crate::host::host_at;
use crate::world::World;

/// By the name of their job.
#[derive(Default)]
pub struct StageInputs {
    tables: BTreeMap<(String, String), Vec<FileStats>>,
    results: BTreeMap<(String, u32), Vec<FileStats>>,
    /// Each result as it was stored, with the hosts that held each of its files.
    stored: BTreeMap<(String, u32), Timed<Vec<StoredFile>>>,
}

type StoredFile = (SegmentId, Vec<usize>);

pub(super) fn record_tables(world: &mut World, job: &Job) {
    let Work::Join(join) = &job.request.work else { return };
    for name in join.inputs() {
        let table = &world.quorum.catalog.tables().named(name).expect("it is an input").table;
        let key = (job.request.name.clone(), name.clone());
        world.env.history.stage_inputs.tables.insert(key, files(table));
    }
}

/// `ended` is the stage that the command has ended, if any.
pub(super) fn follow(world: &mut World, command: &StageCommand, ended: Option<&Job>) {
    world.env.history.record_disturbance(world.env.now);
    match (command, ended) {
        (&StageCommand::StartStage { job, .. } | &StageCommand::PlanLast { job, .. }, _) => {
            record_start(world, job)
        }
        (StageCommand::EndStage { .. }, Some(job)) => {
            let table = world.quorum.catalog.tables().table(job.id).expect("it has been made");
            if let Some(of) = job.stage {
                world.env.count(format!("path: a stage ended: {}", variant(&of.purpose)));
            }
            if let Some(Purpose::Earlier(at)) = job.stage.map(|of| of.purpose) {
                let key = (job.request.name.clone(), at);
                let stored = Timed { value: stored_files(world, table), at: world.env.now };
                world.env.history.stage_inputs.stored.insert(key.clone(), stored);
                world.env.history.stage_inputs.results.insert(key, files(table));
            }
            if let Err((promise, detail)) = results::check_stored(world, table, job) {
                world.env.violate(promise, detail);
            }
        }
        (&StageCommand::LoseResult { job, stage, new_id }, _) => {
            let query = world.quorum.catalog.jobs().running(new_id).expect("it goes on");
            let name = Timed { value: query.request.name.clone(), at: world.env.now };
            if !may_be_lost(world, &(name.value.clone(), stage)) {
                let detail =
                    format!("`{}` threw away the sound result of stage {stage}", name.value);
                world.env.violate(Promise::Ends, detail);
            }
            world.env.history.former_ids.insert(job, name);
            world.env.count("path: a stage was run again".into())
        }
        _ => {}
    }
}

fn stored_files(world: &World, table: &Table) -> Vec<StoredFile> {
    let stored = |file: &TableFile| {
        let holders =
            file.holders.iter().map(|&it| host_at(&world.quorum.catalog.roster()[it].address));
        Some((file.location.segment()?, holders.collect()))
    };
    table.files.iter().filter(|file| file.stats.rows > 0).filter_map(stored).collect()
}

/// Whether every holder of some file of this result has been in trouble since, has left, or has lost its copy.
fn may_be_lost(world: &World, stage: &(String, u32)) -> bool {
    let history = &world.env.history;
    let Timed { value: files, at: ended_at } = &history.stage_inputs.stored[stage];
    files.iter().any(|(segment, holders)| {
        holders.iter().all(|holder| {
            let hardware = &world.hosts[*holder].hardware;
            history.troubled_at.get(holder).is_some_and(|at| at >= ended_at)
                || hardware.disk.destroyed.contains_key(segment)
        })
    })
}

fn record_start(world: &mut World, id: JobId) {
    let (jobs, known) = (world.quorum.catalog.jobs(), &world.env.history.stage_inputs);
    let job = jobs.running(id).expect("it has started").clone();
    let parent = &jobs.running(job.owner()).expect("it outlasts its stages").request;
    let (Work::Join(own), Work::Join(query)) = (&job.request.work, &parent.work) else { return };
    let target =
        query.target.as_ref().map(|it| known.tables[&(parent.name.clone(), it.clone())].clone());
    let marked = jobs.running(job.owner()).and_then(|it| it.earlier.as_ref()?.marked.clone());
    let inputs = Sides::try_from_fn(|side| {
        let name = &own.tables[side];
        match (&target, &**name) {
            (Some(files), Rewrite::TARGET) if own.spec.steps.reads(side) => {
                return Ok(files.clone());
            }
            // The commit is checked against the marks themselves.
            (Some(files), Rewrite::TOUCHED) => {
                let rewritten =
                    marked.as_ref().ok_or(name)?.iter().filter(|it| it.fate == Fate::Rewritten);
                return Ok(rewritten.map(|it| files[it.file as usize]).collect());
            }
            _ => {}
        }
        let mut all =
            known.tables.get(&(parent.name.clone(), name.clone())).cloned().unwrap_or_default();
        for (at, _) in (0..).zip(&query.query.earlier).filter(|(_, it)| it.name == *name) {
            all.extend(known.results.get(&(parent.name.clone(), at)).ok_or(name)?);
        }
        Ok::<_, &String>(if own.spec.steps.reads(side) { all } else { Vec::new() })
    });
    world.env.history.targets.extend(target.map(|files| (id, files)));
    match planned_inputs(world, &job).map_or(inputs, Ok) {
        Ok(inputs) => _ = world.env.history.inputs.insert(id, inputs),
        Err(name) => {
            world.env.violate(Promise::Exact, format!("`{name}` is read before it is made"))
        }
    }
    deadline::record_submitted(world, &job);
}

/// The files that a stage of a refresh was planned to read, unless it must read both tables whole.
fn planned_inputs(world: &World, job: &Job) -> Option<Sides<Vec<FileStats>>> {
    let (catalog, of, plan) = (&world.quorum.catalog, job.stage?, &job.join.as_ref()?.plan);
    let course = catalog.jobs().running(of.parent)?.refresh.as_ref()?.course.as_ref()?;
    (of.purpose != Purpose::Join || course.full.is_none()).then(|| {
        Sides::from_fn(|side| {
            let table = catalog.tables().table(plan.inputs[side]).expect("inputs are kept");
            plan.splits[side].iter().map(|split| table.files[split.file as usize].stats).collect()
        })
    })
}

fn files(table: &Table) -> Vec<FileStats> {
    table.files.iter().map(|file| file.stats).collect()
}
