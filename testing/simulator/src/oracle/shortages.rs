//! Decides whether the cluster lacked what a job needs when the job failed. A fault that has
//! healed, or one that leaves enough workers, is no excuse.

use std::time::Duration;

use lazyjoin_catalog::Job;
use lazyjoin_model::{Outcome, Work};
use lazyjoin_protocol::client::Request;

use super::endings::{can_supply, input_files, is_emptied};
use crate::fault::FaultKind::{
    LeaderCutOff, LeaderKilled, LeaderPaused, PowerLossEverywhere, QuorumOutage,
};
use crate::host::{Host, address};
use crate::world::World;

/// How long a node may take to be of use again after its fault has healed.
const RECOVERY: Duration = Duration::from_secs(5);

/// Notes which hosts are in trouble at this moment, and whether the quorum is.
pub fn record(world: &mut World) {
    let (history, now) = (&mut world.env.history, world.env.now);
    for host in world.hosts.iter().filter(|host| is_troubled(host)) {
        history.troubled_at.insert(host.hardware.spec.number, now);
    }
    for host in world.hosts.iter().filter(|host| withholds_files(host)) {
        history.withheld_at.insert(host.hardware.spec.number, now);
    }
    let kinds = [LeaderKilled, LeaderCutOff, LeaderPaused, QuorumOutage, PowerLossEverywhere];
    if world.active_faults.iter().any(|it| kinds.contains(&it.fault.kind)) {
        history.quorum_troubled_at = Some(now);
    }
}

/// Whether the job lacks the quorum or some worker that it cannot do without.
pub(super) fn lacks_something(world: &World, job: &Job) -> bool {
    let roster = world.quorum.catalog.roster();
    let member = |host: &Host| roster.find(&address(host.hardware.spec.number));
    let working = || world.hosts.iter().filter(|host| is_working(world, host));
    let staying = || working().filter(|host| member(host).is_some_and(|it| roster.stays(it)));
    let is_expected = |host: &&Host| {
        host.hardware.is_in_cluster && (!host.hardware.is_lost || member(host).is_some())
    };
    let cannot_list = |host: &&Host| !is_working(world, host) || is_emptied(world, host);
    let absent = world.hosts.iter().filter(is_expected).filter(cannot_list).count();
    let has_room = job.redundancy.is_met(staying().map(|host| &host.hardware.spec.site));
    let has_workers = match &job.request.work {
        Work::Join(_) => {
            let sources = || world.hosts.iter().filter(|host| is_source(world, host));
            let is_supplied = |file| sources().any(|host| can_supply(world, host, file));
            has_room && input_files(world, job).all(is_supplied)
        }
        Work::Attach { options, .. } => {
            absent < options.min_copies.unwrap_or(1) as usize && (has_room || !options.replicates)
        }
        // The modelled client uploads once, and cannot turn to other workers afterwards.
        Work::Load { .. } => {
            let mut holders = world.hosts.iter().filter(|host| holds_part_of(host, job));
            has_room && holders.all(|host| is_working(world, host))
        }
    };
    !has_workers || lacks_witness_quorum(world)
}

/// Whether fewer than two workers are of use, and too few to witness a commit, or the workers may not have
/// found a new leader yet.
pub(super) fn lacks_witness_quorum(world: &World) -> bool {
    let working = world.hosts.iter().filter(|host| is_working(world, host)).count();
    working < 2 && is_short_of_witnesses(world, |host| is_working(world, host))
        || is_recent(world, world.env.history.quorum_troubled_at)
}

/// Whether fewer than two fifths of some set of witnesses are `present`, or have been given up.
pub(super) fn is_short_of_witnesses(world: &World, present: impl Fn(&Host) -> bool) -> bool {
    let (history, roster) = (&world.env.history, world.quorum.catalog.roster());
    // One that was given up may have enrolled again since, and is then a witness like any other.
    let is_given_up =
        |host| history.given_up.contains(&host) && roster.find(&address(host)).is_none();
    let counts = |host: &&usize| present(&world.hosts[**host]) || is_given_up(**host);
    let latest = history.witness_sets.values().next_back();
    let mut sets = latest.into_iter().flat_map(|it| it.next.iter().chain([&it.current]));
    sets.any(|set| 5 * set.iter().filter(counts).count() < 2 * set.len())
}

/// Whether the request is a cancel that has stopped its job, and too few workers are left that can witness that.
pub fn cannot_confirm_cancel(world: &World, request: &Request) -> bool {
    let Request::Cancel(name) = request else { return false };
    matches!(world.quorum.catalog.jobs().named(name), Some((_, Some(Outcome::Failed(_)))))
        && is_short_of_witnesses(world, Host::can_witness)
}

/// Whether anything is amiss that could keep a worker from witnessing a commit.
pub(super) fn may_lack_witnesses(world: &World) -> bool {
    let mut hosts = world.hosts.iter().filter(|host| host.hardware.is_in_cluster);
    hosts.any(|host| !is_working(world, host))
        || is_recent(world, world.env.history.quorum_troubled_at)
        || !world.quorum.catalog.roster().retiring().is_empty()
}

/// Whether the host delivers data, however slowly, and has had the time to recover.
pub(super) fn is_working(world: &World, host: &Host) -> bool {
    let troubled_at = world.env.history.troubled_at.get(&host.hardware.spec.number);
    !is_troubled(host) && !is_recent(world, troubled_at.copied())
}

/// The same for the sending of its files, which a full disk does not hinder.
fn is_source(world: &World, host: &Host) -> bool {
    let withheld_at = world.env.history.withheld_at.get(&host.hardware.spec.number);
    !withholds_files(host) && !is_recent(world, withheld_at.copied())
}

fn holds_part_of(host: &Host, job: &Job) -> bool {
    let disk = &host.hardware.disk;
    disk.store.keys().chain(disk.destroyed.keys()).any(|id| id.job == job.id)
}

fn is_recent(world: &World, at: Option<Duration>) -> bool {
    at.is_some_and(|at| world.env.now <= at + RECOVERY)
}

fn is_troubled(host: &Host) -> bool {
    withholds_files(host) || host.hardware.condition.is_disk_full
}

fn withholds_files(host: &Host) -> bool {
    let it = &host.hardware.condition;
    let is_draining = host.process.as_ref().is_some_and(|process| process.signalled_at.is_some());
    !host.sends_files()
        || (it.is_down || is_draining)
        || (it.is_unreachable() || it.is_port_cut || !it.cut_from.is_empty())
        || (it.are_threads_hung || it.is_disk_hung || it.has_disk_errors)
}
