//! Checks that copies are as far apart as the user asked, and that a surplus copy is deleted only
//! when that is safe.

use std::collections::BTreeSet;

use lazyjoin_catalog::Catalog;
use lazyjoin_model::{
    FailureDomain, JobRequest, Outcome, Redundancy, SegmentId, Site, Table, Tenure, Work, WorkerId,
};

use super::Promise;
use super::replicas::UNNOTICED_MAX;
use crate::env::Environment;
use crate::host::{address, host_at};
use crate::world::World;

/// Whether copies on workers at these sites survive each single loss that the rule is meant for.
/// It shares no code with [`Redundancy::is_met`], so that a bug there cannot hide itself.
pub fn survives<'a>(rule: Redundancy, sites: impl Iterator<Item = &'a Site>) -> bool {
    let sites = Vec::from_iter(
        sites.filter(|site| site.tenure == Tenure::Stable || rule == Redundancy::ObjectStore),
    );
    let racked = || sites.iter().filter(|site| site.rack.is_some());
    let racks = BTreeSet::from_iter(racked().map(|site| &site.rack));
    match rule {
        Redundancy::TwoRacks => {
            racks.len() >= 2 && BTreeSet::from_iter(racked().map(|site| &site.machine)).len() >= 2
        }
        Redundancy::TwoRacksOneMachine => racks.len() >= 2,
        Redundancy::TwoMachines => sites.iter().any(|site| site.machine != sites[0].machine),
        Redundancy::TwoWorkers => sites.len() >= 2,
        Redundancy::OneCopy | Redundancy::ObjectStore => !sites.is_empty(),
    }
}

/// A job must not be given a weaker rule than the user asked for, or gets by default.
pub(super) fn check_rule(world: &mut World, request: &JobRequest, rule: Redundancy) {
    let stores_nothing = request.destination().is_some()
        || matches!(&request.work, Work::Attach { options, .. } if !options.replicates);
    if world.quorum.keeps_one_copy || stores_nothing {
        return;
    }
    let members = world.quorum.catalog.roster().staying().filter(|it| it.1.site.keeps_tables());
    let racks = BTreeSet::from_iter(members.filter_map(|(_, it)| it.site.rack.as_ref()));
    let is_due = request.copies_across.map_or(racks.len() >= 2, |it| it == FailureDomain::Racks);
    world.env.count(format!("path: a job began under {rule:?}"));
    if is_due != rule.is_across_racks() {
        world.env.violate(Promise::Durable, format!("`{}` has the rule {rule:?}", request.name));
    }
}

/// Called as a leader decides, with its catalog's sequence from before. A load, an attach, a join, a refresh
/// or a stage that has just succeeded must name no holder whose connection that leader has seen end.
pub fn check_new_holders(
    catalog: &Catalog,
    before: u64,
    is_connected: impl Fn(WorkerId) -> bool,
    env: &mut Environment,
) {
    if catalog.sequence() == before {
        return;
    }
    let new = catalog.tables().versions().filter(|version| version.order.sequence > before);
    for file in new.flat_map(|version| version.table.all_files()) {
        if let Some(holder) = file.holders.iter().find(|&&holder| !is_connected(holder)) {
            env.violate(Promise::Durable, format!("{} counts on the lost {holder}", file.location));
        }
    }
}

/// The same for a refresh that was running before. If it has just found its table unchanged, the holders that
/// are still connected must be enough.
pub fn check_unchanged_holders(
    catalog: &Catalog,
    refresh: &str,
    is_connected: impl Fn(WorkerId) -> bool,
    env: &mut Environment,
) {
    let Some((job, Some(Outcome::Committed(summary)))) = catalog.jobs().named(refresh) else {
        return;
    };
    let table = summary.unchanged_version().and_then(|it| catalog.tables().table(it));
    for file in table.into_iter().flat_map(Table::all_files) {
        let holders = file.holders.iter().filter(|&&holder| is_connected(holder));
        if !survives(job.redundancy, holders.map(|&it| &catalog.roster()[it].site)) {
            env.violate(
                Promise::Durable,
                format!("{} is left with too few holders", file.location),
            );
        }
    }
}

/// Called just before a trim is applied. Enough other copies must have been read in full. They
/// need not still exist, since a fault can destroy one just after it was read. The user's own may change at any
/// time, so its reading must be of these very bytes, and recent.
pub(super) fn check_trim(world: &mut World, segment: SegmentId, surplus: WorkerId) {
    let (catalog, history, now) = (&world.quorum.catalog, &mut world.env.history, world.env.now);
    let roster = catalog.roster();
    let is_safe = catalog.tables().version(segment.job).is_some_and(|version| {
        let holders = version.stored(segment).into_iter().flat_map(|file| &file.holders);
        let others = holders.filter(|&&it| it != surplus).map(|&it| &roster[it]);
        let read = others.filter(|it| {
            let (host, file) = (host_at(&it.address), version.stored(segment));
            history.verified.contains(&(segment, host))
                || file.is_some_and(|it| {
                    let copy = (host, it.location.to_string(), it.stats.checksum);
                    history.verified_inputs.get(&copy).is_some_and(|&at| now <= at + UNNOTICED_MAX)
                })
        });
        version.rule().is_some_and(|rule| survives(rule, read.map(|it| &it.site)))
    });
    history.trimmed.insert((segment, host_at(&roster[surplus].address)));
    if !is_safe {
        world.env.violate(Promise::Durable, format!("{segment} is trimmed below its rule"));
    }
}

/// Called as a worker deletes a surplus copy. The trim must be logged, and the catalog must not
/// count on that copy.
pub fn check_trimming(segment: SegmentId, host: usize, catalog: &Catalog, env: &mut Environment) {
    let worker = catalog.roster().find(&address(host));
    let is_credited = worker.is_some_and(|worker| catalog.credits(worker, segment));
    env.count("path: a surplus copy was trimmed".into());
    if is_credited || !env.history.trimmed.remove(&(segment, host)) {
        env.violate(Promise::Kept, format!("h{host} trims {segment} while it is counted on"));
    }
}
