//! What a schedule can tell the user: how far the job is, and what is holding it up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_model::{Cover, Direction, Span, WorkerId};
use lazyjoin_protocol::client::{Phase, Progress, SlowLink};

use crate::assigner::quota;
use crate::costs::cheapest;
use crate::interface::View;
use crate::resources::{CRAWLING, Resource};
use crate::state::JoinState;
use crate::store;
use crate::tasks::OpenTask;

const NAMES_MAX: usize = 5;

/// Before the schedule `is_started`, it knows only what the ledger says.
pub(crate) fn progress(join: &JoinState, is_started: bool, view: View) -> Progress {
    let (resources, forecast) = (view.fleet.resources(), &join.forecast);
    let typical = resources.typical_link_rate();
    let mut seconds_left = forecast.end_seconds.max(store::seconds_left(join, view));
    let (mut slow_links, mut warnings) = (Vec::new(), Vec::new());
    for worker in view.fleet.live() {
        for direction in [Direction::Inbound, Direction::Outbound] {
            let speed = resources.speed_of(worker, Resource::Link(direction));
            if resources.is_link_slow(worker, direction) {
                slow_links.push(SlowLink {
                    worker: view.roster[worker].address.clone(),
                    direction,
                    bytes_per_second: (speed * typical) as u64,
                    typical_bytes_per_second: typical as u64,
                });
            }
        }
        let speed = resources.speed(worker, Direction::Outbound);
        seconds_left = seconds_left.max(seconds_for_quota(worker, join, view));
        if speed < CRAWLING && forecast.own_seconds[worker] > 1.5 * forecast.seconds_left + 1.0 {
            warnings.extend(sole_source_warning(worker, join, view));
        }
    }
    let rule = view.ledger.redundancy();
    if is_started && !view.roster.spreads(rule, view.fleet.live()) {
        warnings.push(format!("the join cannot commit until it has {} again", rule.needs()));
    }
    let is_measured =
        view.fleet.live().any(|it| view.fleet.measured_rate(it, Direction::Inbound).is_some());
    Progress {
        phase: phase(join, view),
        fraction: if is_started { estimated_fraction(join, view) } else { covered_fraction(view) }
            as f32,
        time_left: Duration::try_from_secs_f64(seconds_left).ok().filter(|_| is_measured),
        bottleneck: Some(resources.bottleneck()).filter(|_| is_measured),
        slow_links,
        warnings,
        ..Progress::default()
    }
}

fn phase(join: &JoinState, view: View) -> Phase {
    if view.ledger.uncovered().is_empty() {
        Phase::Committing
    } else if !join.senders.is_scanned() {
        Phase::Scanning
    } else if join.tasks.unassigned().is_empty() && !join.tasks.counted().any(OpenTask::is_fetching)
    {
        Phase::Copying
    } else {
        Phase::Shuffling
    }
}

fn covered_fraction(view: View) -> f64 {
    let left: u128 = view.ledger.uncovered().covers().map(Cover::cells).sum();
    1.0 - left as f64 / view.ledger.extent().whole().cells() as f64
}

/// Mostly the part of the bytes that have crossed the network, and a little for the scan.
fn estimated_fraction(join: &JoinState, view: View) -> f64 {
    let JoinState { sizes, forecast, .. } = join;
    let whole = sizes.bytes(sizes.shuffled())
        + sizes.bytes(view.ledger.extent().whole()) * join.result_ratio();
    let moved = 1.0 - (forecast.unfetched_bytes + forecast.uncopied_bytes) / whole.max(1.0);
    0.05 * join.senders.scanned_fraction() + 0.95 * moved.clamp(0.0, 1.0)
}

/// A fixed share does not move, so the join lasts as long as a crawling worker needs for it.
fn seconds_for_quota(worker: WorkerId, join: &JoinState, view: View) -> f64 {
    let resources = view.fleet.resources();
    let speed = resources.speed(worker, Direction::Inbound);
    if !join.shares.are_fixed() || speed >= CRAWLING || join.forecast.speed_total == 0.0 {
        return 0.0;
    }
    let unassigned = (quota(worker, join, view) - join.receivers[worker].assigned_bytes).max(0.0);
    (unassigned + join.backlog(worker).inbound_bytes) / (speed * resources.typical_link_rate())
}

fn sole_source_warning(worker: WorkerId, join: &JoinState, view: View) -> Option<String> {
    let resources = view.fleet.resources();
    let is_way_round = |&it: &WorkerId| {
        view.fleet.is_live(it) && resources.speed(it, Direction::Outbound) >= CRAWLING
    };
    let files = join.senders.files(view).filter(|(file, assignee)| {
        *assignee == Some(worker) && !file.holders.iter().any(is_way_round)
    });
    let files = some_of(files.map(|(file, _)| format!("`{}`", file.location)))?;
    let named = [
        (Resource::Link(Direction::Outbound), "uplink"),
        (Resource::Disk, "disk"),
        (Resource::Processors, "processors"),
    ];
    let (_, slowest) = cheapest(named, |&(resource, _)| resources.speed_of(worker, resource))?;
    let address = &view.roster[worker].address;
    Some(format!(
        "the join must wait for the slow {slowest} of {address}, since there is no copy of \
         {files} behind a faster one"
    ))
}

pub(crate) fn obstacles(
    join: &JoinState,
    unconfirmed_holders: &BTreeMap<WorkerId, Duration>,
    view: View,
) -> Vec<String> {
    let (fleet, name) = (view.fleet, |worker| view.roster[worker].address.to_string());
    let all = || view.roster.iter().map(|(worker, _)| worker);
    let mut obstacles = Vec::new();
    let mut list = |what: &str, names: Option<String>| {
        obstacles.extend(names.map(|names| format!("{what}: {names}")));
    };

    let missing = join.senders.files(view).filter(|(_, assignee)| assignee.is_none());
    let missing = missing.map(|(file, _)| {
        let holders = some_of(file.holders.iter().copied().map(name));
        format!("`{}` (held by {})", file.location, holders.as_deref().unwrap_or("nobody"))
    });
    list("no live worker has a sound copy of", some_of(missing));
    list("workers not heard from", some_of(all().filter(|&w| !fleet.is_live(w)).map(name)));
    let unreachable = fleet.live().flat_map(|worker| fleet.unreachable_from(worker));
    let serving_nobody = fleet.live().filter(|&worker| fleet.serves_nobody(worker));
    let unreachable =
        unreachable.copied().filter(|&worker| fleet.is_live(worker)).chain(serving_nobody);
    list("workers that deliver no data to some peers", some_of(unreachable.map(name)));
    list("stalled disks", some_of(fleet.live().filter(|&w| fleet.is_disk_stalled(w)).map(name)));
    let hung = fleet.live().filter(|&worker| fleet.hung_work(worker).next().is_some());
    list("workers on which a scan or a join hangs", some_of(hung.map(name)));
    let faults =
        fleet.live().filter_map(|w| Some(format!("{} ({})", name(w), fleet.last_fault(w)?)));
    list("workers that failed", some_of(faults));

    if !view.roster.spreads(view.ledger.redundancy(), fleet.willing()) {
        let keepers = fleet.willing().filter(|&it| view.roster[it].site.keeps_tables());
        let left = some_of(keepers.map(name)).unwrap_or_else(|| "none".into());
        let rule = view.ledger.redundancy();
        let places = if rule.is_across_racks() { "racks" } else { "machines" };
        obstacles.push(format!("too few {places} are left to keep two copies: {left}"));
    }
    if obstacles.is_empty() {
        let copying = join.copies.attempts().map(|(_, attempt)| attempt.to);
        let busy = join.tasks.counted().map(|open| open.worker).chain(copying);
        let busy = some_of(busy.map(name));
        let holders = || some_of(unconfirmed_holders.keys().copied().map(name));
        let everyone = || some_of(fleet.live().map(name));
        obstacles.push(format!(
            "waiting for {}",
            busy.or_else(holders).or_else(everyone).as_deref().unwrap_or("the workers")
        ));
    }
    obstacles
}

pub(crate) fn hot_partitions(join: &JoinState, view: View) -> Vec<f64> {
    let whole = view.ledger.extent().whole();
    let hot = join.sizes.hotter_than(join.forecast.task_bytes, join.sizes.shuffled().partitions);
    let bytes = |at| join.sizes.bytes(Cover { partitions: Span::single(at), ..whole });
    hot.into_iter().map(|at| bytes(at) / join.forecast.input_bytes.max(1.0)).collect()
}

/// The first few distinct names, and how many more there are.
pub fn some_of(names: impl Iterator<Item = String>) -> Option<String> {
    let names: BTreeSet<_> = names.collect();
    let shown = Vec::from_iter(names.iter().take(NAMES_MAX).cloned()).join(", ");
    match names.len() {
        0 => None,
        count if count <= NAMES_MAX => Some(shown),
        count => Some(format!("{shown} and {} more", count - NAMES_MAX)),
    }
}
