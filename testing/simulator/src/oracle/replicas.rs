//! Checks that a replicated attach commits with two real copies of each file, and loses no file of the
//! table that it replaces.

use std::time::Duration;

use lazyjoin_catalog::{Incarnations, Replicas};
use lazyjoin_model::{Table, TableFile, WorkerId};

use super::Promise;
use super::copies::survives;
use crate::host::host_at;
use crate::world::World;

/// The longest that a leader may go on counting on a copy that is gone. It covers the longest pause of a leader.
pub(super) const UNNOTICED_MAX: Duration = Duration::from_secs(25);

/// Called just before the attach commits. Every holder must have shown this job its copy, in the incarnation
/// that the commit names. [`custody`](super::custody) judges which files a user's acts take out.
pub(super) fn check_replicated(
    world: &mut World,
    table: &Table,
    replicas: &Replicas,
    confirmations: &Incarnations,
) {
    let catalog = &world.quorum.catalog;
    let Some(job) = catalog.jobs().running(table.job) else { return };
    let is_true = |&holder: &WorkerId, file: &TableFile| {
        let name =
            file.location.name_in_store(table.job, &file.stats).expect("it is on the workers");
        let host = host_at(&catalog.roster()[holder].address);
        let shown = confirmations.get(&holder).map(|&it| (name, host, it));
        shown.is_some_and(|it| world.env.history.shown.contains(&it))
            && has_had(world, holder, table, file)
    };
    let is_short = |file: &&TableFile| {
        !survives(job.redundancy, file.holders.iter().map(|&it| &catalog.roster()[it].site))
            || !file.holders.iter().all(|it| is_true(it, file))
    };
    let short = table.files.iter().find(is_short).map(|it| format!("{} lacks a copy", it.location));

    let earlier = catalog.tables().named(&job.request.into).filter(|_| world.nights.day.is_none());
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
/// copy just after it was shown, so one that has only just gone counts.
pub(super) fn has_had(world: &World, worker: WorkerId, table: &Table, file: &TableFile) -> bool {
    let host = host_at(&world.quorum.catalog.roster()[worker].address);
    let (disk, path) = (&world.hosts[host].hardware.disk, file.location.to_string());
    let name = file.location.name_in_store(table.job, &file.stats).expect("it is on the workers");
    let is_recent = |&at: &Duration| world.env.now <= at + UNNOTICED_MAX;
    disk.store.get(&name).is_some_and(|it| it.is_synced && it.content.stats == file.stats)
        || disk.destroyed.get(&name).is_some_and(is_recent)
        || disk.inputs.get(&path).is_some_and(|it| it.content.stats == file.stats)
        || world
            .env
            .history
            .inputs_seen_at
            .get(&(host, path, file.stats.checksum))
            .is_some_and(is_recent)
}
