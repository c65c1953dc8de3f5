//! Plans one stage of a refresh. It asks the workers nothing: what they said of the tables is in the
//! parent's plan.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use lazyjoin_model::{
    JobId, Plan, Side, Sides, StageHints, StageKind, StagePlan, Table, TableFile, Work,
};
use lazyjoin_refresh::{Purpose, Stage, StageInput};
use lazyjoin_rows::ResolvedJoin;
use lazyjoin_scheduler::Draft;
use rand::Rng;

use crate::cluster::views::Asker;

/// Returns the plan and the views that it names, unless the parent has ended.
pub(super) fn plan_stage(
    parent: JobId,
    stage: Stage,
    cluster: &mut Asker,
) -> Option<(Plan, Vec<Table>)> {
    let catalog = cluster.log.catalog();
    let job = catalog.jobs().running(parent)?;
    let Work::Join(request) = &job.request.work else { unreachable!("a refresh is a join") };
    let (full, course) = (&job.join.as_ref()?.plan, job.refresh.as_ref()?.course.as_ref()?);
    if !request.is_refreshable_in_part() {
        return Some((Plan::clone(full), Vec::new()));
    }
    let inputs = full.inputs.map(|&id| catalog.tables().table(id).expect("inputs are kept"));
    let base = catalog.base_of(parent)?.ok().map(|(version, _)| &version.table);

    let seed = cluster.random.random();
    let mut view = |files: &[TableFile]| {
        let mut view =
            Table::new(JobId(cluster.random.random()), full.result.clone(), files.into());
        if let Some(base) = base.filter(|_| course.full.is_none()) {
            view.schema = base.schema.clone();
            if files.iter().any(|file| !file.deletes.is_empty()) {
                (view.hidden, view.delete_files) = (base.hidden.clone(), base.delete_files.clone());
            }
        }
        view
    };
    let mut views = stage
        .sources
        .map(|it| if let StageInput::Base(files) = it { Some(view(files)) } else { None });
    let [dirty, wanted] =
        [&stage.dirty, &stage.wanted].map(|it| (!it.is_empty()).then(|| view(it)));
    let (big, giver) = (course.record.big, base.filter(|_| !stage.given_back.is_empty()));
    let given_back = stage.given_back.iter().map(|(file, _)| file);
    if let Some(base) = giver {
        views[big] =
            Some(followed_by(inputs[big], given_back, base, JobId(cluster.random.random())));
    }
    let tables = Sides::from_fn(|side| match (&views[side], &stage.sources[side]) {
        (None, &StageInput::Input(input, _)) => inputs[input],
        (None, &StageInput::Lookup(at)) => {
            catalog.tables().table(full.lookups[at as usize]).expect("lookups are kept")
        }
        (view, _) => view.as_ref().expect("it was just made"),
    });
    let first_given = inputs[big].files.len();

    let how = request.spec.how;
    let mut draft =
        Draft::new(tables, how, request.policy, cluster.fleet, catalog.roster().racks());
    if matches!(stage.kind, StageKind::Join(_)) {
        draft.for_steps(&request.spec, full.lookups.clone());
    }
    let mut sieved = tables.map(|table| vec![false; table.files.len()]);
    for side in Side::BOTH {
        let StageInput::Input(input, files) = &stage.sources[side] else { continue };
        let mut is_left_out = vec![true; tables[side].files.len()];
        let given =
            (first_given..tables[side].files.len()).filter(|_| side == big && giver.is_some());
        for (file, is_sieved) in files.iter().copied().chain(given.map(|it| (it as u32, true))) {
            (is_left_out[file as usize], sieved[side][file as usize]) = (false, is_sieved);
        }
        draft.rule_out(side, &is_left_out);
        draft.assume(side, full.estimates[*input]);
    }
    let schemas = inputs.map(|table| table.schema.clone());
    let may_alter_keys = catalog.jobs().writing(parent).is_some_and(|writing| {
        let join = ResolvedJoin::new(&schemas, &catalog.spec_of(job));
        !join.is_ok_and(|it| it.keys_survive(&writing.output.layout))
    });
    draft.for_stage(StagePlan {
        kind: stage.kind,
        how,
        schemas,
        big: course.record.big,
        classes: course.record.classes,
        may_alter_keys,
        dirty: dirty.as_ref().map(|view| view.job),
        wanted: wanted.as_ref().map(|view| view.job),
        hints: StageHints {
            dirty_sum: Some(catalog.finished_stages(job).class_sum(&stage.dirty)),
            dirty_classes: stage.dirty_classes,
            index_middles: stage.middles.right,
            left_middles: stage.middles.left,
            target: BuildHasherDefault::<DefaultHasher>::new().hash_one(&job.request.into),
        },
        listing: stage.listing,
        result: giver
            .or(base.filter(|_| stage.kind == StageKind::Compare))
            .map(|it| it.schema.clone()),
        lookups: stage.lookups,
    });
    if matches!(stage.kind, StageKind::Join(_)) {
        Side::BOTH.into_iter().for_each(|side| draft.only_dirty(side, sieved[side].clone()));
    }
    if stage.purpose == Purpose::Join {
        let mut groups = vec![0; inputs[course.record.big].files.len()];
        course.members.iter().for_each(|member| groups[member.file as usize] = member.group);
        groups.extend(stage.given_back.iter().map(|&(_, group)| group));
        draft.cut_by(big, groups);
    }
    let mut plan = match (stage.purpose, course.full) {
        (Purpose::Join, Some(_)) => draft.plan_like(full),
        _ => draft.plan(full.result.clone(), seed, &Default::default()),
    };
    for side in Side::BOTH {
        for split in &mut plan.splits[side] {
            split.number = stage.numbers[side].get(&split.file).copied();
            split.is_result = giver.is_some() && side == big && split.file as usize >= first_given;
        }
    }
    Some((plan, [views.left, views.right, dirty, wanted].into_iter().flatten().collect()))
}

/// A view of all of `input`'s files, in their places, and then of some of `base`'s.
fn followed_by<'a>(
    input: &Table,
    files: impl Iterator<Item = &'a TableFile>,
    base: &Table,
    id: JobId,
) -> Table {
    let mut view = Table { job: id, origin: None, ..input.clone() };
    view.files
        .extend(files.map(|file| TableFile { deletes: base.deletes_of(file), ..file.clone() }));
    view.hidden.extend(base.vector_files().cloned());
    view.hidden.sort_by(|one, other| one.location.cmp(&other.location));
    view
}
