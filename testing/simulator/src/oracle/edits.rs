//! Checks that an edit keeps exactly the rows that its table had as it committed, but for those that it has
//! marked, and adds those of its result.

use std::collections::BTreeMap;

use lazyjoin_catalog::Job;
use lazyjoin_model::{Checksum, FileStats, JobId, Table, TableFile, Work};

use super::Promise;
use crate::edits::marks_in;
use crate::world::World;

/// Called just before the commit of this table is applied.
pub(super) fn check_edit(world: &mut World, table: &Table) {
    let (catalog, history) = (&world.quorum.catalog, &world.env.history);
    let Some(job) = catalog.jobs().running(table.job) else { return };
    let result = job.earlier.as_ref().and_then(|it| catalog.tables().table(it.own_result()?));
    let before = catalog.tables().named(&job.request.into).map(|it| &it.table);
    let before = before.filter(|_| job.request.mode().keeps_rows());
    // Each file that was recut stands for those that it was made from.
    let originals = |files: Vec<FileStats>| {
        let of = |it: FileStats| {
            history.recut_from.get(&it.checksum).cloned().unwrap_or(vec![it.checksum])
        };
        let rows: u64 = files.iter().map(|it| it.rows).sum();
        let mut all =
            Vec::<Checksum>::from_iter(files.into_iter().filter(|it| it.rows > 0).flat_map(of));
        all.sort_unstable();
        (all, rows)
    };
    let stats = |files: &[TableFile]| Vec::from_iter(files.iter().map(|it| it.stats));
    let (old, new) = (before.map_or(Vec::new(), |it| stats(&it.files)), stats(&table.files));
    let expected =
        result.and_then(|it| Some([kept(world, job, it, &old)?, stats(&it.files)].concat()));
    let is_after_rival =
        before.is_some_and(|it| !job.request.name.starts_with("rival") && is_by_rival(world, it));
    let has_struck =
        old.iter().any(|old| new.iter().any(|it| it.checksum == old.checksum && it != old));
    if expected.map(originals) != Some(originals(new)) {
        let detail = format!("`{}` has lost or repeated some rows", job.request.name);
        world.env.violate(Promise::Exact, detail);
    } else if has_struck {
        world.env.count("path: a rewrite struck rows".into());
    } else if is_after_rival {
        world.env.count("path: an edit followed its rival's".into());
    }
}

/// What is left of the table's files, apart from those that the job's own join has read again. It is `None` if a
/// rewrite has marked the rows of another version.
fn kept(world: &World, job: &Job, result: &Table, old: &[FileStats]) -> Option<Vec<FileStats>> {
    let history = &world.env.history;
    let Some(target) = history.targets.get(&result.job) else { return Some(old.to_vec()) };
    let lists = world.quorum.catalog.tables().table(job.earlier.as_ref()?.marks()?)?;
    let content = |it: &TableFile| Some(&history.written[&it.location.segment()?][0].value);
    let marks = lists.files.iter().filter_map(content).flat_map(|it| marks_in(it, target));
    let (marks, read) = (BTreeMap::from_iter(marks), &history.inputs[&result.job].left);
    let left = (0..).zip(old).filter(|(_, it)| !read.contains(it));
    let left =
        left.map(|(at, it)| FileStats { rows: it.rows - marks.get(&at).unwrap_or(&0), ..*it });
    (target == old).then(|| left.collect())
}

fn is_by_rival(world: &World, table: &Table) -> bool {
    let author = world.quorum.catalog.jobs().ended(table.job);
    author.is_some_and(|it| it.job.request.name.starts_with("rival"))
}

/// No edit may change the table of such a job.
pub(super) fn is_attach(world: &World, job: JobId) -> bool {
    let ended = world.quorum.catalog.jobs().ended(job);
    ended.is_some_and(|it| matches!(it.job.request.work, Work::Attach { .. }))
}

/// Whether this job made its table from no files in folders by day.
pub(super) fn lacks_days(world: &World, job: JobId) -> bool {
    world.quorum.catalog.jobs().ended(job).is_some_and(|it| match &it.job.request.work {
        Work::Attach { folder, .. } => folder != "left/",
        Work::Load { .. } => true,
        Work::Join(_) => false,
    })
}
