//! Checks that a replicated attach commits with two real copies of each file, and loses no file of the
//! table that it replaces.

use lazyjoin_catalog::Replicas;
use lazyjoin_model::{Table, TableFile, WorkerId};

use super::Promise;
use super::copies::survives;
use crate::host::host_at;
use crate::world::World;

/// Called just before the attach commits. No simulated user deletes a file.
pub(super) fn check_replicated(world: &mut World, table: &Table, replicas: &Replicas) {
    let catalog = &world.quorum.catalog;
    let Some(job) = catalog.jobs().running(table.job) else { return };
    let is_short = |file: &&TableFile| {
        let holders = file.holders.iter().filter(|&&it| has_had(world, it, table, file));
        !survives(job.redundancy, holders.map(|&it| &catalog.roster()[it].site))
    };
    let short = table.files.iter().find(is_short).map(|it| format!("{} lacks a copy", it.location));

    let earlier = catalog.tables().named(&job.request.into);
    let earlier =
        earlier.filter(|it| it.replicas.as_ref().is_some_and(|it| it.folder == replicas.folder));
    let mut earlier = earlier.into_iter().flat_map(|version| &version.table.files);
    let is_left_out = |file: &&TableFile| table.files.iter().all(|it| it.location != file.location);
    let left_out = earlier.find(is_left_out).map(|it| format!("{} is left out", it.location));

    if table.files.iter().any(|file| replicas.of(file).owners.is_empty()) {
        world.env.count("path: a file outlived its owners".into());
    }
    if let Some(detail) = short.or(left_out) {
        world.env.violate(Promise::Durable, format!("a replicated attach commits, and {detail}"));
    }
}

/// Whether the worker has the user's copy or a synced one under this table's name. A fault can take a
/// copy just after it was shown, so such a copy counts.
pub(super) fn has_had(world: &World, worker: WorkerId, table: &Table, file: &TableFile) -> bool {
    let host = host_at(&world.quorum.catalog.roster()[worker].address);
    let (disk, path) = (&world.hosts[host].hardware.disk, file.location.to_string());
    let name = file.location.name_in_store(table.job, &file.stats).expect("it is on the workers");
    disk.store.get(&name).is_some_and(|it| it.is_synced && it.content.stats == file.stats)
        || disk.destroyed.contains_key(&name)
        || disk.inputs.get(&path).is_some_and(|it| it.content.stats == file.stats)
        || world.env.history.lost_inputs_of.get(&host).is_some_and(|lost| lost.contains(&path))
}
