//! Checks that an edit keeps exactly the rows that its table had as it committed, and adds those of its result.

use lazyjoin_model::{Checksum, Table, TableFile};

use super::Promise;
use crate::world::World;

/// Called just before the commit of this table is applied.
pub(super) fn check_edit(world: &mut World, table: &Table) {
    let (catalog, history) = (&world.quorum.catalog, &world.env.history);
    let Some(job) = catalog.jobs().running(table.job) else { return };
    let result = job.earlier.as_ref().and_then(|it| catalog.tables().table(it.own_result()?));
    let before = catalog.tables().named(&job.request.into).map(|it| &it.table);
    let originals = |files: Vec<&TableFile>| {
        let files = files.into_iter().filter(|it| it.stats.rows > 0).map(|it| it.stats.checksum);
        let of = |file: Checksum| history.recut_from.get(&file).cloned().unwrap_or(vec![file]);
        let mut all = Vec::from_iter(files.flat_map(of));
        all.sort_unstable();
        all
    };
    let expected = originals(before.into_iter().chain(result).flat_map(|it| &it.files).collect());
    if result.is_none() || originals(table.files.iter().collect()) != expected {
        let detail = format!("`{}` has lost or repeated some rows", job.request.name);
        world.env.violate(Promise::Exact, detail);
    } else if before
        .is_some_and(|it| !job.request.name.starts_with("rival") && is_by_rival(world, it))
    {
        world.env.count("path: an edit followed its rival's".into());
    }
}

fn is_by_rival(world: &World, table: &Table) -> bool {
    let author = world.quorum.catalog.jobs().ended(table.job);
    author.is_some_and(|it| it.job.request.name.starts_with("rival"))
}
