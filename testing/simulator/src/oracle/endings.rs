//! Checks that each failure of a job has a true reason.

use lazyjoin_catalog::Job;
use lazyjoin_model::{Failure, Location, Redundancy, TableFile, Work};
use lazyjoin_protocol::client::Request;

use super::edits::is_attach;
use super::liveness::UNLOGGED_PROGRESS_MAX;
use super::{Promise, custody, shortages};
use crate::host::{Host, address, host_at};
use crate::scenario::AMPLE_STALL_TIMEOUT;
use crate::world::World;

pub(super) fn check_failure(world: &mut World, job: &Job, failure: &Failure) {
    let is_unasked = matches!(failure, Failure::TableUnasked { .. });
    if is_unasked {
        world.env.history.left_open.insert(job.request.name.clone());
    }
    let has_layout = job.join.as_ref().is_some_and(|it| it.writing.is_some());
    let (history, name) = (&world.env.history, &job.request.name);
    let is_true = match (failure, &job.request.work) {
        // The stage's own failure has been checked.
        _ if job.stages.failure.as_ref().is_some_and(|(_, its)| **its == *failure) => true,
        _ if is_unasked && (has_layout || job.request.destination().is_none()) => false,
        _ if custody::is_justified(world, job, failure) => true,
        (Failure::Cancelled, _) => {
            history.requests.iter().any(|sent| sent.value == Request::Cancel(name.clone()))
        }
        (Failure::TableExists(table), _) => {
            !job.request.replace && world.quorum.catalog.tables().named(table).is_some()
        }
        (Failure::BadJoin(_), _) => world
            .quorum
            .catalog
            .kept_by(&job.request)
            .is_some_and(|it| is_attach(world, it.table.job)),
        (Failure::InputReplaced(table), _) => {
            *table == job.request.into && history.batches.is_forestalled(&job.request)
        }
        (Failure::CommitConflict { .. }, _) => world.env.table.conflicts.contains(&job.id),
        (Failure::Mismatch(_), _) => history.corruptions.get(&job.id) >= Some(&2),
        (Failure::FileChanged { file, .. }, Work::Join(_)) => {
            let location = Location::Input(file.clone());
            let mut files = input_files(world, job).filter(|it| it.location == location);
            files.any(|it| !world.hosts.iter().any(|host| can_supply(world, host, it)))
        }
        (
            Failure::Stuck { obstacles, .. } | Failure::TableUnasked { obstacles, .. },
            Work::Join(_),
        ) => {
            let is_named = |text: &String| text.contains(":7000") || text.contains('`');
            // Only a short stall timeout can end before a fault heals.
            let is_outlasted = job.request.stall_timeout < AMPLE_STALL_TIMEOUT
                && shortages::lacks_something(world, job);
            // One worker can write a table, but an intent needs two witnesses like any commit.
            let lacks_witnesses = job.request.destination().is_some()
                && obstacles.iter().any(|it| it.contains("cannot be confirmed"))
                && (world.hosts.iter().filter(|host| host.is_healthy()).count() < 2
                    || is_behind_an_unconfirmed_commit(world));
            // A worker that is retiring takes no new copy.
            let roster = world.quorum.catalog.roster();
            let is_retiring = |host: &Host| {
                let worker = roster.find(&address(host.hardware.spec.number));
                worker.is_some_and(|it| !roster.stays(it))
            };
            let staying = world.hosts.iter().filter(|it| it.is_healthy() && !is_retiring(it));
            let lacks_room = !job.redundancy.is_met(staying.map(|it| &it.hardware.spec.site));
            obstacles.iter().any(is_named)
                && (is_outlasted || lacks_witnesses || lacks_room || !survives_enough(world, job))
        }
        (Failure::UploadLost, Work::Load { .. }) => {
            let mut uploaded = history.written.keys().filter(|id| id.job == job.id);
            let has =
                |host: &Host, id| host.hardware.disk.store.get(id).is_some_and(|it| !it.is_damaged);
            uploaded.any(|id| !world.hosts.iter().any(|host| has(host, id)))
        }
        (Failure::Stuck { .. }, Work::Load { .. }) if history.abandoned.contains(&job.id) => true,
        // Its client is not told to begin while an earlier commit lacks its witnesses.
        (Failure::Stuck { .. }, Work::Load { .. })
            if is_behind_an_unconfirmed_commit(world)
                && history.written.keys().all(|id| id.job != job.id) =>
        {
            true
        }
        (Failure::Stuck { .. }, Work::Load { .. } | Work::Attach { .. }) => {
            shortages::lacks_something(world, job)
        }
        (Failure::BadFile { worker, .. }, Work::Attach { folder, .. }) => {
            let host = &world.hosts[host_at(worker)];
            let mut files = host.hardware.disk.inputs.iter();
            files.any(|(path, file)| path.starts_with(folder) && file.is_damaged)
                || !shortages::is_working(world, host)
        }
        (Failure::NoFiles(_), Work::Attach { folder, .. }) => {
            let mut working = world.hosts.iter().filter(|host| shortages::is_working(world, host));
            !working.any(|host| has_input_in(host, folder) && !has_never_enrolled(world, host))
        }
        // A copy of an input file is missing only if it was lost, or if its worker has never
        // enrolled. An input that was emptied cannot show that it had none.
        (Failure::IncompleteInput(_), Work::Attach { folder, .. }) => {
            let is_unknown =
                |host: &Host| has_never_enrolled(world, host) && has_input_in(host, folder);
            history.lost_inputs.iter().any(|path| path.starts_with(folder))
                || world.hosts.iter().any(|host| is_unknown(host) || is_emptied(world, host))
        }
        _ => false,
    };
    if history.unlogged_for(world.env.now) > job.request.stall_timeout + UNLOGGED_PROGRESS_MAX {
        world.env.count("path: work that was never logged put off a failure".into());
    }
    if !is_true {
        world.env.violate(Promise::Justified, format!("`{name}` failed: {failure}"));
    }
}

fn is_behind_an_unconfirmed_commit(world: &World) -> bool {
    world.quorum.catalog.unwitnessed_decision().is_some()
        && shortages::is_short_of_witnesses(world, Host::is_healthy)
}

pub(super) fn has_never_enrolled(world: &World, host: &Host) -> bool {
    let (roster, address) = (world.quorum.catalog.roster(), address(host.hardware.spec.number));
    roster.find(&address).is_none() && roster.retired(&address).is_none()
}

fn has_input_in(host: &Host, folder: &str) -> bool {
    host.hardware.disk.inputs.keys().any(|path| path.starts_with(folder))
}

/// Whether a worker on the roster has lost the input files that it had.
pub(super) fn is_emptied(world: &World, host: &Host) -> bool {
    let number = host.hardware.spec.number;
    world.env.history.emptied_hosts.contains(&number)
        && world.quorum.catalog.roster().find(&address(number)).is_some()
}

/// Whether all of the job's input can be had, and the healthy hosts can hold its copies far enough
/// apart.
pub(super) fn survives_enough(world: &World, job: &Job) -> bool {
    let sources = || world.hosts.iter().filter(|host| host.sends_files());
    world.hosts.iter().any(Host::is_healthy)
        && has_room_for(world, job.redundancy)
        && input_files(world, job).all(|file| sources().any(|host| can_supply(world, host, file)))
}

pub(super) fn has_room_for(world: &World, redundancy: Redundancy) -> bool {
    let healthy = world.hosts.iter().filter(|host| host.is_healthy());
    redundancy.is_met(healthy.map(|host| &host.hardware.spec.site))
}

/// Whether the host has a sound copy that the leader could use. An attached file counts only on
/// the workers where the attach found it.
pub(super) fn can_supply(world: &World, host: &Host, file: &TableFile) -> bool {
    let worker = world.quorum.catalog.roster().find(&address(host.hardware.spec.number));
    host.hardware.disk.has_sound(&file.location, file.stats)
        && (file.location.segment().is_some()
            || worker.is_some_and(|worker| file.holders.contains(&worker)))
}

pub(super) fn input_files<'a>(world: &'a World, job: &Job) -> impl Iterator<Item = &'a TableFile> {
    let inputs = job.join.iter().flat_map(|it| [it.plan.inputs.left, it.plan.inputs.right]);
    let tables = inputs.filter_map(|input| world.quorum.catalog.tables().table(input));
    // An edit cannot do without the files that it keeps either.
    let kept = world.quorum.catalog.kept_by(&job.request).map(|it| &it.table);
    tables.chain(kept).flat_map(|table| &table.files).filter(|file| file.stats.rows > 0)
}
