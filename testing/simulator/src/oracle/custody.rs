//! Checks that a replicated table follows its user and not its disks, and that the bytes of a file which leaves it last
//! until a command or seven days end them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::{Job, Version};
use lazyjoin_model::{Failure, FileStats, JobId, Location, SegmentId, Table, TableFile, Work};

use super::{Promise, Violation};
use crate::host::{Host, address, host_at};
use crate::nights::{Day, TABLE};
use crate::world::World;

const SEVEN_DAYS: Duration = Duration::from_secs(7 * 24 * 3600);
/// A leader counts from when it proposes a commit, and the oracle from when that is logged.
const PROPOSAL_TIME_MAX: Duration = Duration::from_secs(10);

/// The files that have left the table, by the name of their managed copies.
#[derive(Default)]
pub struct Custody(BTreeMap<SegmentId, LeftFile>);

struct LeftFile {
    location: Location,
    stats: FileStats,
    /// By the wall clock.
    left_at: Duration,
}

/// Called just before an attach of the nights commits.
pub(super) fn check_night(world: &mut World, table: &Table) {
    let (catalog, nights) = (&world.quorum.catalog, &world.nights);
    let (Some(day), Some(job)) = (nights.day, catalog.jobs().running(table.job)) else { return };
    let Work::Attach { options, .. } = &job.request.work else { return };
    let has = |path: &String, stats: FileStats| {
        table.files.iter().any(|it| (&it.location.to_string(), it.stats) == (path, stats))
    };
    let lacking = nights.files.iter().find(|(path, it)| !has(path, it.0.stats)).map(|it| it.0);
    // An older disk brings back the files that were deleted since, and nothing tells those from new ones.
    let wrong = match day {
        Day::BackupCopiedOver | Day::RollbackAndWrite => None,
        Day::Rollback { .. } | Day::Swap { .. } => lacking.cloned(),
        Day::Ordinary | Day::Quiet | Day::Rot => lacking
            .cloned()
            .or((table.files.len() > nights.files.len()).then(|| "a file too many".into())),
    };
    let earlier = catalog.tables().named(TABLE).into_iter().flat_map(Version::managed_files);
    let left = earlier
        .filter(|it| !has(&it.file.location.to_string(), it.file.stats) && !it.stores.is_empty());
    let left_at = world.env.now + nights.days_passed;
    for it in left.filter(|_| options.accepted_deletions.is_empty()) {
        let (location, stats) = (it.file.location.clone(), it.file.stats);
        world.env.history.custody.0.insert(it.segment, LeftFile { location, stats, left_at });
        world
            .env
            .count(format!("path: a file left on a day that was {}", crate::env::variant(&day)));
    }
    if let Some(wrong) = wrong {
        world.env.violate(Promise::Exact, format!("after {day:?}, the table is wrong in {wrong}"));
    }
}

/// An ordinary night needs no flag.
pub(super) fn is_justified(world: &World, job: &Job, failure: &Failure) -> bool {
    let is_doubt = matches!(failure, Failure::IncompleteInput(_));
    match (world.nights.day, &job.request.work) {
        (Some(Day::Ordinary | Day::Quiet), Work::Attach { options, .. }) => {
            is_doubt && world.nights.may_doubt && options.accepted_deletions.is_empty()
        }
        (Some(_), Work::Attach { .. }) => {
            is_doubt || matches!(failure, Failure::CopiesDiffer { .. } | Failure::NoFiles(_))
        }
        _ => false,
    }
}

/// Called once a command is applied. `dropped` is the table that it has dropped, if any.
pub(super) fn check_left_files(world: &mut World, dropped: Option<&str>) {
    let (tables, now) = (world.quorum.catalog.tables(), world.env.now + world.nights.days_passed);
    let custody = &mut world.env.history.custody.0;
    custody.retain(|_, _| dropped != Some(TABLE));
    let is_listed =
        |name: SegmentId| tables.version(name.job).and_then(|it| it.stored(name)).is_some();
    let ended = Vec::from_iter(custody.extract_if(.., |&name, _| !is_listed(name)));
    for (_, file) in ended {
        world.env.count("path: a file that had left was given up".into());
        if now + PROPOSAL_TIME_MAX < file.left_at + SEVEN_DAYS {
            world.env.violate(
                Promise::Kept,
                format!("{} has left, and is given up early", file.location),
            );
        }
    }
}

/// What is amiss once the faults have ended, as the violation that it becomes if it lasts.
pub(super) fn pending(world: &World) -> Option<Violation> {
    let (tables, now) = (world.quorum.catalog.tables(), world.env.now + world.nights.days_passed);
    let broken = |promise, detail| Some(Violation { promise, detail });
    for (&name, LeftFile { location, stats, left_at }) in &world.env.history.custody.0 {
        let disks = || world.hosts.iter().map(|it| &it.hardware.disk);
        // A fault may have taken its only copy.
        let is_there = disks().any(|it| {
            it.has_sound(&Location::Store(name), *stats) || it.destroyed.contains_key(&name)
        });
        if now > *left_at + SEVEN_DAYS {
            return broken(Promise::CleanedUp, format!("{location} is kept for too long"));
        } else if !is_there || tables.name_of(name.job).is_none() {
            return broken(Promise::Kept, format!("{location} has left, and cannot be read"));
        }
    }
    let version = tables.named(TABLE).filter(|_| world.nights.day.is_some())?;
    let wrong = version
        .table
        .files
        .iter()
        .find(|it| holders(world, it) != on_disks(world, version.table.job, it))?;
    broken(Promise::Repaired, format!("the holders of {} are not the disks'", wrong.location))
}

fn holders(world: &World, file: &TableFile) -> BTreeSet<usize> {
    file.holders.iter().map(|&it| host_at(&world.quorum.catalog.roster()[it].address)).collect()
}

fn on_disks(world: &World, version: JobId, file: &TableFile) -> BTreeSet<usize> {
    let stored =
        Location::Store(file.location.name_in_store(version, &file.stats).expect("it is attached"));
    let has = |host: &&Host| {
        let mut copies =
            [&stored, &file.location].into_iter().filter_map(|it| host.hardware.disk.file(it));
        copies.any(|it| it.content.stats == file.stats)
            && world.quorum.catalog.roster().find(&address(host.hardware.spec.number)).is_some()
    };
    world.hosts.iter().filter(has).map(|it| it.hardware.spec.number).collect()
}
