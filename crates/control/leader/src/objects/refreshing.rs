//! What a refresh of a Delta or Iceberg table does otherwise than one on the cluster.
//!
//! Its base is found by its preflight check. Its stages write into its own folder and publish nothing: a
//! hidden one ends with its ledger, and one that makes rows ends once its pieces are merged. The parent is
//! then sealed, and has the strikes' vectors written as delete files where another job would merge pieces.

use std::collections::BTreeMap;

use lazyjoin_catalog::{Catalog, ObjectCommand, Sealed, StageCommand};
use lazyjoin_ledger::Segment;
use lazyjoin_model::{
    Commit, Compaction, DeletionVector, FileLists, JobId, Location, MIB, Output, Record, Summary,
    TableFile, Url,
};
use lazyjoin_protocol::objects::{Base, Successor};
use lazyjoin_refresh::Purpose;
use lazyjoin_rows::with_class_column;
use rand::Rng;

use crate::cluster::log::Log;
use crate::cluster::views::Decider;

/// A task holds its vectors in memory, and may write a file for each.
const TASK_VECTOR_BYTES: u64 = MIB;
const TASK_VECTORS_MAX: usize = 64;

/// The base's id need only differ from that of every job and other base.
pub(super) fn note_base(job: JobId, base: Base, log: &mut Log) {
    let author = base.as_ref().ok().map(|(_, table)| table.job);
    let base = base.map(|(record, mut table)| {
        table.job = JobId(!job.0);
        (record.into(), table)
    });
    log.conclude(job, StageCommand::FindBase { job, base, author });
}

/// Gives a stage that has just started its output, if its parent has one.
pub(crate) fn prepare_stage(job: JobId, log: &mut Log) {
    if let Some(output) = stage_output(job, log.catalog()) {
        log.conclude(job, ObjectCommand::Prepare { job, output: output.into() });
    }
}

fn stage_output(id: JobId, catalog: &Catalog) -> Option<Output> {
    let job = catalog.jobs().running(id)?;
    let (of, stage) = (job.stage?, job.join.as_ref()?.plan.stage.as_ref());
    let parent = &catalog.jobs().writing(of.parent)?.output;
    if let Purpose::Earlier(_) = of.purpose {
        return Some(parent.of_earlier_stage(of.parent));
    }
    let mut output = parent.of_stage(of.parent, !of.purpose.makes_rows());
    if !output.is_hidden && stage.is_some_and(|it| it.may_alter_keys) {
        output.layout.schema = with_class_column(&parent.layout.schema).ok()?;
    }
    Some(output)
}

pub(super) fn end_hidden_stage(job: JobId, segments: &[Segment], summary: Summary, log: &mut Log) {
    let folder = &log.catalog().jobs().writing(job).expect("it has its output").output.folder;
    let file = |it: &Segment| (it.id, TableFile::immutable(folder.hidden_file(it.id), it.stats));
    let objects = segments.iter().filter(|it| it.stats.rows > 0).map(file).collect();
    let (confirmations, summary) = (Default::default(), summary.into());
    log.conclude(job, StageCommand::EndStage { job, confirmations, objects, summary });
}

/// Seals a refresh whose stages have all ended, and add up to this record.
pub(crate) fn seal_refresh(
    job: JobId,
    record: &Record,
    mut summary: Summary,
    cluster: &mut Decider,
) {
    let run = cluster.random.random();
    let (known, writing) =
        (known_files(job, cluster.catalog()), cluster.catalog().jobs().writing(job));
    summary.files = record.result_files().count() as u64;
    summary.rows = record.parts().map(|it| it.live.rows).sum();
    summary.bytes = record.result_files().map(|it| known[&it.file].stats.bytes).sum();
    summary.warnings.extend(writing.expect("it has its layout").output.warnings.clone());
    let compaction = Compaction { run, small_bytes: 0, file_bytes: 1, task_bytes: 0 };
    let sealed = Sealed { compaction, lists: FileLists { run, count: 1 }, summary }.into();
    cluster.log.conclude(job, ObjectCommand::Seal { job, sealed });
}

/// What a sealed refresh is to make of its table. It is `None` for any other job.
pub(super) fn successor(job: JobId, sealed: &Sealed, catalog: &Catalog) -> Option<Successor> {
    let (record, known) = (catalog.change_of(job)?.record, known_files(job, catalog));
    let Summary { files, rows, bytes, .. } = sealed.summary;
    let index = record.own_files().map(|it| known[it].clone()).collect();
    Some(Successor { record, index, totals: Commit { files, rows, bytes, ..Commit::default() } })
}

/// The vectors that the job has made, cut into tasks. Each task has neighbours in the strike's files.
pub(super) fn new_vectors(
    job: JobId,
    record: &Record,
    output: &Output,
) -> Vec<Vec<(Url, DeletionVector)>> {
    let own = output.folder.hidden_folder().folder_of(job);
    let mut vectors = Vec::from_iter(record.result_files().filter_map(|it| {
        let vector = it.vector.as_ref()?;
        vector.file.url()?.relative_to(&own)?;
        Some((it.file.url()?.clone(), vector.clone()))
    }));
    vectors.sort_by(|(_, a), (_, b)| (&a.file, a.offset).cmp(&(&b.file, b.offset)));
    let (mut tasks, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for (file, vector) in vectors {
        bytes += vector.bytes;
        match tasks
            .last_mut()
            .filter(|it| it.len() < TASK_VECTORS_MAX && bytes <= TASK_VECTOR_BYTES)
        {
            Some(task) => task.push((file, vector)),
            None => {
                bytes = vector.bytes;
                tasks.push(vec![(file, vector)]);
            }
        }
    }
    tasks
}

/// The files of a refresh's base and of its stages.
fn known_files(job: JobId, catalog: &Catalog) -> BTreeMap<&Location, &TableFile> {
    let base = catalog.base_of(job).and_then(Result::ok).map(|(version, _)| &version.table);
    let stages = catalog.jobs().running(job).into_iter().flat_map(|it| &it.stages.finished);
    let tables = stages.filter_map(|stage| catalog.tables().table(stage.job)).chain(base);
    tables.flat_map(|it| it.all_files()).map(|file| (&file.location, file)).collect()
}
