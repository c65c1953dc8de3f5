//! Checks that jobs end, copies are repaired and garbage is deleted, once every fault that heals
//! has healed.

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_catalog::{Job, Version};
use lazyjoin_model::{SegmentId, Side, TableFile};

use super::copies::survives;
use super::{Promise, Violation, custody, deadline, endings, retirements, shortages};
use crate::fault;
use crate::host::{Hardware, Host, address};
use crate::world::World;

/// How far a job may outlast its stall timeout with no change to its ledger, since transfers in
/// flight are progress that the ledger does not show.
pub(super) const UNLOGGED_PROGRESS_MAX: Duration = Duration::from_secs(60);
/// How long a ledger may keep accepting and retiring the same cells, with no work done for the
/// first time.
const CIRCLING_MAX: Duration = Duration::from_secs(600);
/// How many joins the leader runs at a time. Later ones wait in its queue.
const JOINS_AT_ONCE: usize = 4;
/// How long repairs and deletions may take after the last job has ended.
const SETTLING_MAX: Duration = Duration::from_secs(180);
/// The leader counts as idle after this long without an action. It is longer than any of its delays
/// when nothing is wrong.
const REST_MIN: Duration = Duration::from_millis(2500);

/// Records a violation if something is overdue. Returns whether the run is over, with nothing
/// left to wait for.
pub fn check(world: &mut World) -> bool {
    record_waiting(world);
    record_giving_way(world);
    shortages::record(world);
    let (env, jobs) = (&world.env, world.quorum.catalog.jobs().all_running());
    let (history, now) = (&env.history, env.now);
    if !fault::has_healed(world) {
        return false;
    }
    let without_progress = now - history.disturbed_at.max(history.progressed_at);
    let idle = history.unlogged_for(now);
    let read_at = jobs.iter().map(|job| newly_read_at(world, job)).max().unwrap_or_default();
    let idle = match may_work_unlogged(world) {
        true => idle.min(without_progress).min(now - read_at),
        false => idle,
    };
    if lacks_witnesses(world) && idle > UNLOGGED_PROGRESS_MAX {
        return true;
    }
    if has_lost_most_witnesses(world) {
        return now - history.healed_at > UNLOGGED_PROGRESS_MAX;
    }
    let is_waiting =
        world.clients.iter().any(|it| !it.is_done() && env.time_of(it.trigger).is_some());
    let overdue = if !jobs.is_empty() || is_waiting {
        let stall_timeouts = jobs.iter().map(|job| job.request.stall_timeout);
        let stall_timeout =
            stall_timeouts.max().unwrap_or_else(|| retirements::retiring_time(world));
        let names = Vec::from_iter(jobs.iter().map(|job| &job.request.name));
        let is_circling = without_progress > CIRCLING_MAX;
        let why = if is_circling { "goes in circles" } else { "hangs" };
        (is_circling || idle > stall_timeout + UNLOGGED_PROGRESS_MAX)
            .then(|| broken(Promise::Ends, format!("a client or a job of {names:?} {why}")))
            .or_else(|| stuck_join(world))
            .or_else(|| deadline::lateness(world))
    } else {
        // Disks may take any time to even out, but a move that has arrived has no more than a repair has.
        let moving = world.env.history.moved(now.saturating_sub(SETTLING_MAX));
        if pending_cleanup(world, &BTreeSet::new()).is_none() {
            let mut processes = world.hosts.iter().filter_map(|host| host.process.as_ref());
            let is_moving = !moving.is_empty() && processes.any(|it| it.is_copying());
            return world.quorum.is_steady() && !is_moving;
        }
        if has_slow_repair(world, idle) {
            world.env.history.slow_repair_at = now;
        }
        let is_excused = now <= world.env.history.slow_repair_at + 2 * REST_MIN;
        (idle > SETTLING_MAX && !is_excused).then(|| pending_cleanup(world, &moving)).flatten()
    };
    if let Some(Violation { promise, detail }) = overdue {
        world.env.violate(promise, detail);
    }
    false
}

/// Whether a file is short of copies that even its fastest holder and the fastest target could not
/// make within [`SETTLING_MAX`], nor within `idle`.
fn has_slow_repair(world: &World, idle: Duration) -> bool {
    let catalog = &world.quorum.catalog;
    let is_slow = |redundancy, file: &TableFile| {
        let (mut outbound, mut inbound, mut sites) = (0.0_f64, 0.0_f64, Vec::new());
        for host in world.hosts.iter().filter(|host| !host.hardware.is_lost) {
            let Hardware { spec, condition, .. } = &host.hardware;
            let link = if host.is_healthy() { spec.link_bytes_per_second } else { 0.0 };
            let worker = catalog.roster().find(&address(spec.number));
            if worker.is_some_and(|it| file.holders.contains(&it)) {
                outbound = outbound.max(link * (1.0 - condition.outbound_loss));
                sites.push(&spec.site);
            } else {
                inbound = inbound.max(link * (1.0 - condition.inbound_loss));
            }
        }
        let least = Duration::try_from_secs_f64(file.stats.bytes as f64 / outbound.min(inbound));
        least.is_ok_and(|it| it > SETTLING_MAX.max(idle))
            && !survives(redundancy, sites.into_iter())
    };
    let is_due = |it: &Version| {
        it.rule().is_some_and(|rule| it.table.all_files().any(|file| is_slow(rule, file)))
    };
    idle + 2 * REST_MIN > SETTLING_MAX && catalog.tables().versions().any(is_due)
}

/// A commit or an intent is logged, and waits for a second stable worker, which is up and cannot record it.
/// Clients are told so for as long as they ask, and nothing may be deleted.
pub(super) fn lacks_witnesses(world: &World) -> bool {
    let (catalog, roster) = (&world.quorum.catalog, world.quorum.catalog.roster());
    let stays = |host: &&Host| {
        roster.find(&address(host.hardware.spec.number)).is_some_and(|it| roster.stays(it))
            && !host.hardware.spec.site.is_ephemeral()
    };
    let (jobs, is_bound) =
        (catalog.jobs().all_running(), |it: &Job| catalog.jobs().intent(it.id).is_some());
    // A commit also needs room for its manifest.
    let can_record = |host: &&Host| host.can_witness() && !host.hardware.condition.is_disk_full;
    let up = || world.hosts.iter().filter(stays).filter(|host| host.stays_up());
    (catalog.unwitnessed_commit().is_some() || !jobs.is_empty())
        && jobs.iter().all(is_bound)
        && up().filter(can_record).count() < up().count().min(2)
}

/// A decision is logged, and over three fifths of a set of witnesses have gone before they could be let
/// go. Only an operator can end that wait. Jobs that are not bound to publish must still end.
fn has_lost_most_witnesses(world: &World) -> bool {
    let (catalog, jobs) = (&world.quorum.catalog, world.quorum.catalog.jobs());
    let is_bound = |job: &Job| jobs.intent(job.id).is_some();
    catalog.unwitnessed_decision().is_some()
        && jobs.all_running().iter().all(is_bound)
        && shortages::is_short_of_witnesses(world, Host::can_witness)
}

/// Whether work may rightly go on for longer than the stall timeout without changing a ledger.
/// One scan, join or transfer may be that slow, one task may have to take all rows of a hot key, and a
/// job that cannot finish may first do all that it still can.
fn may_work_unlogged(world: &World) -> bool {
    let is_slowed = |host: &Host| host.hardware.condition.is_slowed();
    let mut jobs = world.quorum.catalog.jobs().all_running().iter();
    world.env.history.has_slow_cpu
        || world.hosts.iter().any(is_slowed)
        || jobs.any(|job| has_whole_hot_key(world, job) || !endings::survives_enough(world, job))
}

fn has_whole_hot_key(world: &World, job: &Job) -> bool {
    let Some(join) = job.join.as_ref().filter(|_| is_joining(job)) else { return false };
    let uncut = Side::BOTH.into_iter().filter(|&side| join.plan.uncut[side]);
    let tables =
        uncut.filter_map(|side| world.quorum.catalog.tables().table(join.plan.inputs[side]));
    let files = tables.flat_map(|table| &table.files);
    files.filter_map(|file| deadline::content(world, file)).any(|it| it.skew.share > 0.0)
}

fn is_joining(job: &Job) -> bool {
    job.join.is_some() && !job.awaits_earlier() && job.refresh.is_none()
}

/// Counts a join as active while it waits behind other jobs.
fn record_waiting(world: &mut World) {
    let joins = world.quorum.catalog.jobs().all_running().iter().filter(|it| is_joining(it));
    for (place, job) in joins.enumerate() {
        let is_kept_waiting = |Host { hardware, process }: &Host| {
            process.as_ref().is_some_and(|process| process.keeps_waiting(job.id, hardware))
        };
        if place >= JOINS_AT_ONCE || world.hosts.iter().any(is_kept_waiting) {
            world.env.history.job_active_at.insert(job.id, world.env.now);
        }
    }
}

/// A join that is short of scratch may put off its next pass for an older join that is short
/// too. It then counts as active exactly as long as that older join does.
fn record_giving_way(world: &mut World) {
    let job_active_at = &mut world.env.history.job_active_at;
    let processes = || world.hosts.iter().filter_map(|host| host.process.as_ref());
    let mut older_at = Duration::ZERO;
    for job in world.quorum.catalog.jobs().all_running().iter().map(|job| job.id) {
        if processes().any(|process| process.has_narrowed(job)) {
            let healthy = world.hosts.iter().filter(|host| host.is_healthy());
            let mut healthy = healthy.filter_map(|host| host.process.as_ref());
            let own_at = job_active_at.entry(job).or_default();
            if !healthy.any(|process| process.has_begun_pass(job)) {
                *own_at = older_at.max(*own_at);
            }
            older_at = older_at.max(*own_at);
        }
    }
}

/// Finds a join that has been inactive for too long, even though other jobs make progress.
fn stuck_join(world: &World) -> Option<Violation> {
    let (history, jobs) = (&world.env.history, world.quorum.catalog.jobs().all_running());
    let awaits_stage = |job: &Job| {
        !is_joining(job) && jobs.iter().any(|it| it.stage.is_some_and(|of| of.parent == job.id))
    };
    let stuck = jobs.iter().filter(|job| job.join.is_some() && !awaits_stage(job)).find(|job| {
        // A refresh or an edit waits for the copies that the files of its next version lack, under their
        // present names. Each counts once.
        let base = world.quorum.catalog.kept_by(&job.request).map(|it| it.table.job);
        let result = job.earlier.as_ref().and_then(|it| it.own_result());
        let own = job.refresh.iter().flat_map(|it| it.base?.ok()).chain([job.id]);
        let own = own.chain(base).chain(result);
        let job_active_at =
            own.filter_map(|it| history.job_active_at.get(&it).copied()).max().unwrap_or_default();
        let read_at = newly_read_at(world, job);
        let idle = world.env.now - job_active_at.max(read_at).max(history.disturbed_at);
        idle > job.request.stall_timeout + UNLOGGED_PROGRESS_MAX
    })?;
    Some(broken(Promise::Ends, format!("`{}` hangs beside other jobs", stuck.request.name)))
}

/// A refresh logs nothing while a slow disk reads its files, each of which it must read once.
fn newly_read_at(world: &World, job: &Job) -> Duration {
    let files_of = job.refresh.iter().flat_map(|it| it.base?.ok()).chain([job.id]);
    let read_at = files_of.filter_map(|it| world.env.history.newly_read_at.get(&it).copied()).max();
    read_at.filter(|_| job.refresh.is_some()).unwrap_or_default()
}

/// With no job running: what is still to be repaired or deleted, as the violation that it
/// becomes if it lasts. The files that are `moving` may have a third copy, and keep the leader busy.
fn pending_cleanup(world: &World, moving: &BTreeSet<SegmentId>) -> Option<Violation> {
    let tables = world.quorum.catalog.tables();
    let acted_at = world.env.history.leader_acted_at.max(world.env.history.disturbed_at);
    let mut files = tables.versions().flat_map(|it| it.table.all_files().map(move |f| (it, f)));
    let is_leader_busy =
        has_no_lingering_fault(world) && moving.is_empty() && world.env.now < acted_at + REST_MIN;
    (files.find_map(|(version, file)| wrong_copies(world, version, file, moving)))
        .or_else(|| custody::pending(world))
        .or_else(|| {
            world.hosts.iter().filter(|it| it.is_healthy()).find_map(|it| garbage(world, it))
        })
        .or_else(|| {
            is_leader_busy.then(|| broken(Promise::CleanedUp, "the leader never rests".into()))
        })
}

/// Whether every machine is either healthy or gone for good.
fn has_no_lingering_fault(world: &World) -> bool {
    world.hosts.iter().all(|host| !host.hardware.has_permanent_fault || host.hardware.is_lost)
}

/// What is wrong with the copies of a stored file, if anything. A listed copy counts for as
/// long as its machine exists, since the leader cannot see every fault.
fn wrong_copies(
    world: &World,
    version: &Version,
    file: &TableFile,
    moving: &BTreeSet<SegmentId>,
) -> Option<Violation> {
    let (redundancy, location) = (version.rule()?, &file.location);
    let name = location.name_in_store(version.table.job, &file.stats)?;
    let is_listed = |host: &Host| {
        let worker = world.quorum.catalog.roster().find(&address(host.hardware.spec.number));
        worker.is_some_and(|worker| file.holders.contains(&worker))
    };
    let stores = |host: &Host| host.hardware.disk.store.contains_key(&name);
    // A user's own copy need not count, once a managed one has taken its place.
    let has = |host: &Host| {
        stores(host) || (is_listed(host) && host.hardware.disk.file(location).is_some())
    };
    let mut healthy = world.hosts.iter().filter(|host| host.is_healthy());
    let is_moving = moving.contains(&name);
    let is_wrong =
        |host: &&Host| if is_listed(host) { !has(host) } else { has(host) && !is_moving };
    if let Some(host) = healthy.clone().find(is_wrong) {
        let (number, how) = (host.hardware.spec.number, if has(host) { "not" } else { "wrongly" });
        return Some(broken(
            Promise::Repaired,
            format!("h{number} is {how} listed for {location}"),
        ));
    }
    let sites = healthy.clone().filter(|it| is_listed(it)).map(|it| &it.hardware.spec.site);
    // The only copy on a second machine is wanted, even if the table was made when there was one.
    let wanted = Some(redundancy.across_machines()).filter(|&it| survives(it, sites));
    let is_needless = |host: &Host| {
        let others = healthy.clone().filter(|it| is_listed(it) && !std::ptr::eq(*it, host));
        stores(host)
            && survives(wanted.unwrap_or(redundancy), others.map(|it| &it.hardware.spec.site))
    };
    let kept = healthy.clone().filter(|host| is_listed(host)).count();
    if kept > 2 + usize::from(is_moving)
        && healthy.clone().any(is_needless)
        && has_no_lingering_fault(world)
    {
        return Some(broken(Promise::CleanedUp, format!("{location} keeps a surplus copy")));
    }
    let holders = world.hosts.iter().filter(|host| !host.hardware.is_lost);
    let holders = holders.filter(|host| is_listed(host));
    let is_short = !survives(redundancy, holders.map(|host| &host.hardware.spec.site));
    let has_source =
        healthy.any(|host| has(host) && host.hardware.disk.has_sound(location, file.stats));
    (is_short && has_source && endings::has_room_for(world, redundancy))
        .then(|| broken(Promise::Repaired, format!("{location} stays short of copies")))
}

fn garbage(world: &World, host: &Host) -> Option<Violation> {
    let (tables, number) = (world.quorum.catalog.tables(), host.hardware.spec.number);
    let is_named = |&id: &lazyjoin_model::SegmentId| {
        tables.version(id.job).is_some_and(|version| version.stored(id).is_some())
    };
    let detail = match host.hardware.disk.store.keys().find(|id| !is_named(id)) {
        Some(id) => format!("h{number} keeps the orphan {id}"),
        None if host.process.as_ref()?.has_open_jobs() => format!("h{number} keeps a job open"),
        None => return None,
    };
    Some(broken(Promise::CleanedUp, detail))
}

fn broken(promise: Promise, detail: String) -> Violation {
    Violation { promise, detail }
}
