//! Checks that a table that has just been published, or found unchanged, is right, and is safely stored.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::Job;
use lazyjoin_model::{
    FileStats, JobId, Location, Redundancy, Side, Sides, Summary, Table, TableFile, Work, WorkerId,
};

use super::Promise;
use super::copies::survives;
use crate::data::{FilePart, Origin};
use crate::host::host_at;
use crate::world::World;

pub(super) fn check_table(world: &mut World, job: &Job, summary: &Summary) {
    let version = world.quorum.catalog.tables().named(&job.request.into);
    let made_by = summary.unchanged_version().unwrap_or(job.id);
    let verdict = match version.map(|it| &it.table).filter(|table| table.job == made_by) {
        None if job.request.destination().is_some() => check_written(world, job),
        None => Err((Promise::Final, "a committed table is not there".into())),
        Some(table) => match &job.request.work {
            // Each of its holders was checked as it committed.
            Work::Attach { folder, options } if options.replicates => {
                check_attached(world, table, folder, options.min_copies, summary)
            }
            Work::Attach { folder, options } => {
                check_attached(world, table, folder, options.min_copies, summary)
                    .and_then(|()| check_input_holders(world, table))
            }
            Work::Load { .. } | Work::Join(_) => check_stored(world, table, job),
        },
    };
    if let Err((promise, detail)) = verdict {
        world.env.violate(promise, detail);
    }
}

/// An attach must not leave out any file of a worker on the roster. The one exception is when a
/// machine's input was wiped, or left with a retired worker, or was lost before its worker had ever
/// enrolled, or lies on a worker that has yet to enrol, which made `--min-copies` untrue of the workers
/// that the cluster can know of. The guarantees assume the last away. Then a warning must name the worker.
fn check_attached(
    world: &World,
    table: &Table,
    folder: &str,
    min_copies: Option<u32>,
    summary: &Summary,
) -> Verdict {
    let listed = BTreeSet::from_iter(table.files.iter().map(|file| file.stats.checksum.0));
    let is_flag_untrue = |path: &String| {
        let left = world.hosts.iter().filter(|host| host.hardware.disk.inputs.contains_key(path));
        min_copies.is_some_and(|stated| left.count() < stated as usize)
    };
    let relies_on_unknown_worker = |path: &String| {
        let holders = world.hosts.iter().filter(|it| it.hardware.disk.inputs.contains_key(path));
        let (unknown, known): (Vec<_>, Vec<_>) =
            holders.partition(|host| super::endings::has_never_enrolled(world, host));
        !unknown.is_empty() && min_copies.is_some_and(|stated| known.len() < stated as usize)
    };
    let was_lost_unseen = |path: &String| {
        world.env.history.lost_inputs_of.iter().any(|(&host, paths)| {
            paths.contains(path) && super::endings::has_never_enrolled(world, &world.hosts[host])
        })
    };
    for (_, member) in world.quorum.catalog.roster().iter() {
        let is_warned_of = summary.warnings.iter().any(|it| it.contains(&member.address.0));
        for (path, file) in &world.hosts[host_at(&member.address)].hardware.disk.inputs {
            let is_listed = listed.contains(&file.content.stats.checksum.0);
            if path.starts_with(folder)
                && !is_listed
                && !(is_warned_of && relies_on_unknown_worker(path))
                && !(is_warned_of
                    && is_flag_untrue(path)
                    && (world.env.history.has_lost_input
                        || world.env.history.retired_inputs.contains(path)
                        || was_lost_unseen(path))
                    && world.env.history.lost_inputs.contains(path))
            {
                return Err((Promise::Exact, format!("`{path}` is left out")));
            }
        }
    }
    Ok(())
}

/// Each attached file must have a holder, and each holder must have had it. A fault may since have taken it.
fn check_input_holders(world: &World, table: &Table) -> Verdict {
    for TableFile { location, stats, holders, .. } in &table.files {
        let had = |&holder: &WorkerId| {
            let host = host_at(&world.quorum.catalog.roster()[holder].address);
            let mut lost = world.env.history.lost_inputs_of.get(&host).into_iter().flatten();
            world.hosts[host]
                .hardware
                .disk
                .file(location)
                .is_some_and(|it| it.content.stats == *stats)
                || lost.any(|path| matches!(location, Location::Input(own) if own == path))
        };
        if holders.is_empty() || !holders.iter().all(had) {
            return Err((Promise::Durable, format!("{location} is not where it was attached")));
        }
    }
    Ok(())
}

pub(super) fn check_stored(world: &World, table: &Table, job: &Job) -> Verdict {
    let history = &world.env.history;
    let written = |file: &TableFile| match file
        .location
        .segment()
        .and_then(|id| history.written.get(&id))
        .map(Vec::as_slice)
    {
        Some([once]) if once.value.stats == as_written(file) => Ok(once),
        _ => Err((Promise::Exact, format!("{} was not written once", file.location))),
    };
    let written: Vec<_> = table.all_files().map(written).collect::<Result<_, _>>()?;
    let finished_at = written.iter().map(|it| it.at).max().unwrap_or_default();
    for file in table.all_files() {
        check_copies(world, file, job, finished_at)?;
    }
    // The cells of a refresh or an edit were checked as each of its stages ended.
    let is_parent = job.refresh.is_some() || (job.request.is_edit() && job.stage.is_none());
    let Some(inputs) = history.inputs.get(&job.id).filter(|_| !is_parent) else {
        return Ok(());
    };
    let origins = Vec::from_iter(written.iter().flat_map(|it| &it.value.origin));
    let is_whole = matches!(&job.request.work, Work::Join(it) if it.spec.steps.keeps_keys_whole);
    let partitions: u32 = origins.iter().map(|it| it.partitions.len()).sum();
    if is_whole && origins.iter().any(|it| it.partitions_total != partitions) {
        return Err((Promise::Exact, "the rows of one key are in several segments".into()));
    }
    check_exact(job.id, &origins, inputs).map_err(|detail| (Promise::Exact, detail))
}

/// The lists of a job that has written a table in object storage, with the segments that have no rows
/// and so are in no list, must make up its result.
fn check_written(world: &World, job: &Job) -> Verdict {
    let (join, history) = (job.join.as_ref().expect("it was running"), &world.env.history);
    let sealed = join.writing.as_ref().and_then(|it| it.sealed.as_ref());
    let listed = sealed.and_then(|sealed| world.env.table.segments(job.id, sealed.lists));
    let listed = listed.ok_or((Promise::Exact, "a list of files is missing".to_owned()))?;
    let empty =
        join.ledger.segments().map(|it| it.segment.id).filter(|&id| history.stats_of(id).rows == 0);
    let origins =
        listed.into_iter().chain(empty).flat_map(|id| &history.written[&id][0].value.origin);
    check_exact(job.id, &Vec::from_iter(origins), &history.inputs[&job.id])
        .map_err(|it| (Promise::Exact, it))
}

/// A copy can vanish just after it is confirmed. But it must have been there, and synced, when
/// the last file was finished or later. Its holder must also have read it again. For a refresh, which may
/// keep old files, both must be true of a time after its submission. A reading counts for the file's hard links too.
fn check_copies(world: &World, file: &TableFile, job: &Job, finished_at: Duration) -> Verdict {
    let (roster, id) = (world.quorum.catalog.roster(), file.location.segment().expect("stored"));
    let history = &world.env.history;
    let since = history.refreshes.get(&job.request.name).copied().unwrap_or_default();
    let members = BTreeSet::from_iter(&file.holders).into_iter().map(|&it| &roster[it]);
    let true_holders = members.filter(|member| {
        let host = host_at(&member.address);
        let disk = &world.hosts[host].hardware.disk;
        let was_there =
            disk.store.get(&id).is_some_and(|it| {
                it.is_synced && !it.was_never_sound && it.content.stats == as_written(file)
            }) || disk.destroyed.get(&id).is_some_and(|&at| at >= finished_at.max(since));
        was_there && history.read_at.get(&(id, host)).is_some_and(|&at| at >= since)
    });
    let is_durable = (job.redundancy != Redundancy::OneCopy || world.quorum.keeps_one_copy)
        && survives(job.redundancy, true_holders.map(|member| &member.site));
    match is_durable {
        true => Ok(()),
        false => Err((Promise::Durable, format!("{id} was committed with too few copies"))),
    }
}

fn as_written(file: &TableFile) -> FileStats {
    FileStats { rows: file.stats.rows + file.deleted_rows(), ..file.stats }
}

type Verdict = Result<(), (Promise, String)>;

/// Checks that the result has each cell exactly once: in every partition, each pair of a left and a
/// right part, and the unmatched rows of each part.
fn check_exact(
    job: JobId,
    origins: &[&Origin],
    inputs: &Sides<Vec<FileStats>>,
) -> Result<(), String> {
    if origins.iter().any(|origin| origin.is_corrupt || origin.job != job) {
        return Err("a corrupt or foreign segment was committed".into());
    }
    let partitions = origins.first().ok_or("the result has no files")?.partitions_total;
    let places = Sides::try_from_fn(|side| places(origins, side, &inputs[side]))?;
    let (lefts, rights) = (places.left.len() + 1, places.right.len() + 1);
    let mut counts = vec![0_u8; partitions as usize * lefts * rights];
    for origin in origins {
        let axis = |side: Side| {
            let read = origin.read[side].iter().map(|file_part| places[side][&name(file_part)]);
            Vec::from_iter(read.chain(origin.owns[side.other()].then_some(places[side].len())))
        };
        let axes = Sides::from_fn(axis);
        for partition in origin.partitions.iter() {
            for left in &axes.left {
                for right in &axes.right {
                    counts[(partition as usize * lefts + left) * rights + right] += 1;
                }
            }
        }
    }
    match counts.iter().position(|&count| count != 1) {
        Some(cell) => {
            let (partition, count) = (cell / lefts / rights, counts[cell]);
            Err(format!("a cell of partition {partition} is in the result {count} times"))
        }
        None => Ok(()),
    }
}

/// Gives an index to each part that was read on one side, and checks that together they are exactly
/// the table's files.
fn places(
    origins: &[&Origin],
    side: Side,
    files: &[FileStats],
) -> Result<BTreeMap<(u64, u32, u32), usize>, String> {
    let read = BTreeSet::from_iter(origins.iter().flat_map(|origin| &origin.read[side]).map(name));
    let counts = BTreeMap::from_iter(read.iter().map(|&(checksum, count, _)| (checksum, count)));
    let whole = files.iter().filter(|file| file.rows > 0).flat_map(|file| {
        let count = counts.get(&file.checksum.0).copied().unwrap_or(1);
        (0..count).map(move |index| (file.checksum.0, count, index))
    });
    match read == whole.collect() {
        true => Ok(read.into_iter().zip(0..).collect()),
        false => Err(format!("the rows that were read are not those of the {side} table")),
    }
}

/// Identifies a part by its file's checksum, the file's number of parts, and its index among them.
fn name(file_part: &FilePart) -> (u64, u32, u32) {
    (file_part.file.stats.checksum.0, file_part.part.count, file_part.part.index)
}
