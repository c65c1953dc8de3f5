//! Checks that a worker retires only when it is safe to switch off, and that it does retire when it
//! can.

use std::time::Duration;

use lazyjoin_catalog::Version;
use lazyjoin_model::{Address, DataLoss, Redundancy, TableFile, WorkerId};
use lazyjoin_protocol::client::Retirement;

use super::copies::survives;
use super::replicas::has_had;
use super::{Promise, deadline};
use crate::departure;
use crate::host::host_at;
use crate::world::World;

/// How long the operator waits, after the last disturbance, before cancelling a retirement.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(50);

/// Called just before a worker is taken off the roster. Its files must be safe elsewhere,
/// unless the operator accepted their loss.
pub(super) fn check_retirement(world: &mut World, leaver: WorkerId) {
    let catalog = &world.quorum.catalog;
    let roster = catalog.roster();
    let hardware = |worker| &world.hosts[host_at(&roster[worker].address)].hardware;
    // A fault can destroy or damage a copy just after its holder confirmed it, so such a copy
    // counts.
    let had = |worker, file: &TableFile| {
        let disk = &hardware(worker).disk;
        file.location.segment().is_none_or(|id| {
            disk.store.get(&id).is_some_and(|it| it.is_synced) || disk.destroyed.contains_key(&id)
        })
    };
    let is_safe = |version: &Version, file: &TableFile| {
        let is_managed = version.replicas.is_some();
        let had =
            |it, file| had(it, file) && (!is_managed || has_had(world, it, &version.table, file));
        let others = file.holders.iter().copied().filter(|&it| it != leaver && had(it, file));
        let sites = others.map(|it| &roster[it].site);
        survives(version.rule().unwrap_or(Redundancy::OneCopy), sites)
    };
    let at_risk = catalog.tables().versions().find_map(|it| {
        it.table.files.iter().find(|file| file.holders.contains(&leaver) && !is_safe(it, file))
    });
    let history = &mut world.env.history;
    history.retired.insert(roster[leaver].address.clone());
    history.retired_inputs.extend(hardware(leaver).disk.inputs.keys().cloned());

    let (losses, host) = (roster.retiring().get(&leaver), host_at(&roster[leaver].address));
    world.env.count(format!("path: a worker retired, with losses {losses:?}"));
    if let Some(file) = at_risk.filter(|_| losses != Some(&DataLoss::Accepted)) {
        let detail = format!("h{host} retired while {} needed it", file.location);
        world.env.violate(Promise::Durable, detail);
    }
    departure::dispose_of_retired(world, host);
}

pub(super) fn is_true_of_retirement(world: &World, worker: &Address, told: &Retirement) -> bool {
    *told != Retirement::Done || world.env.history.retired.contains(worker)
}

/// Returns whether the operator has waited long enough and cancels. That breaks a promise,
/// unless the leader reports an obstacle or some fault never heals.
pub fn calls_off_retirement(world: &mut World, worker: &Address, has_obstacle: bool) -> bool {
    // The reply may be older than the retirement.
    if world.quorum.catalog.roster().find(worker).is_none() {
        return false;
    }
    let has_no_lingering_fault =
        world.hosts.iter().all(|host| !host.hardware.has_permanent_fault || host.hardware.is_lost);
    let is_owed = has_no_lingering_fault && !has_obstacle;
    let allowed = if is_owed { STALL_TIMEOUT.max(retiring_time(world)) } else { STALL_TIMEOUT };
    let is_overdue = world.env.now > world.env.history.disturbed_at + allowed;
    if is_overdue {
        world.env.count("path: a retirement was called off".into());
        if is_owed {
            world.env.violate(Promise::Ends, format!("{worker} never retires"));
        }
    }
    is_overdue
}

/// How long the slowest link needs for the stored files of the retiring workers. Each file
/// counts twice, since two copies must be made if the leaving worker has the only one.
pub(super) fn retiring_time(world: &World) -> Duration {
    let (tables, roster) = (world.quorum.catalog.tables(), world.quorum.catalog.roster());
    let is_leaving = |holder| roster.retiring().contains_key(holder);
    let files = tables.versions().filter(|it| it.rule().is_some()).flat_map(|it| &it.table.files);
    let bytes: u64 = files
        .filter(|file| file.holders.iter().any(is_leaving))
        .map(|file| 2 * file.stats.bytes)
        .sum();
    Duration::from_secs_f64(bytes as f64 / deadline::slowest_link_bytes_per_second(world))
}
