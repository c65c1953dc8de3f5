//! Whether a worker retires only when it is safe to switch off, and does retire when it can.

use std::time::Duration;

use lazyjoin_catalog::Version;
use lazyjoin_model::{Address, Losses, TableFile, WorkerId};
use lazyjoin_protocol::client::Retirement;

use super::Promise;
use crate::host::host_at;
use crate::world::World;

/// How long the operator waits, once nothing else is happening, before calling it off.
const PATIENCE: Duration = Duration::from_secs(50);

impl World {
    /// Due just before the worker is taken off the roster.
    pub(super) fn judge_retirement(&mut self, leaver: WorkerId) {
        let (catalog, facts) = (&self.quorum.catalog, &mut self.stage.facts);
        let roster = catalog.roster();
        let gear = |worker| &self.hosts[host_at(&roster[worker].address)].gear;
        // A copy can vanish or be damaged just after it was last shown.
        let had = |worker, file: &TableFile| {
            let disk = &gear(worker).disk;
            file.location.segment().is_none_or(|id| {
                disk.store.get(&id).is_some_and(|it| it.is_synced)
                    || disk.destroyed.contains_key(&id)
            })
        };
        let is_safe = |version: &Version, file: &TableFile| {
            let others = file.holders.iter().copied().filter(|&it| it != leaver && had(it, file));
            let mut sites = others.map(|it| &gear(it).spec.site);
            version.redundancy.map_or(sites.clone().next().is_some(), |it| it.is_met(&mut sites))
        };
        let at_risk = catalog.tables().versions().find_map(|it| {
            it.table.files.iter().find(|file| file.holders.contains(&leaver) && !is_safe(it, file))
        });
        facts.retired.insert(roster[leaver].address.clone());

        let (losses, host) = (roster.retiring().get(&leaver), host_at(&roster[leaver].address));
        self.stage.count(format!("path: a worker retired, with losses {losses:?}"));
        if let Some(file) = at_risk.filter(|_| losses != Some(&Losses::Accepted)) {
            let detail = format!("h{host} retired while {} needed it", file.location);
            self.stage.violate(Promise::Durable, detail);
        }
        self.dispose_of_retired(host);
    }

    pub(super) fn is_true_of_retirement(&self, worker: &Address, told: &Retirement) -> bool {
        *told != Retirement::Done || self.stage.facts.retired.contains(worker)
    }

    /// Whether the operator gives up. That is justified only by an obstacle or a lasting fault.
    pub fn calls_off_retirement(&mut self, worker: &Address, has_obstacle: bool) -> bool {
        // The reply may be older than the retirement.
        if self.quorum.catalog.roster().find(worker).is_none() {
            return false;
        }
        let is_whole = self.hosts.iter().all(|host| !host.gear.is_maimed || host.gear.is_lost);
        let is_owed = is_whole && !has_obstacle;
        let allowed = if is_owed { PATIENCE.max(self.retiring_time()) } else { PATIENCE };
        let is_overdue = self.stage.now > self.stage.facts.disturbed_at + allowed;
        if is_overdue {
            self.stage.count("path: a retirement was called off".into());
            if is_owed {
                self.stage.violate(Promise::Ends, format!("{worker} never retires"));
            }
        }
        is_overdue
    }

    /// What the slowest link needs for the stored files of the workers that are retiring. Each goes
    /// twice if its only holder is the one that leaves.
    pub(super) fn retiring_time(&self) -> Duration {
        let (tables, roster) = (self.quorum.catalog.tables(), self.quorum.catalog.roster());
        let is_leaving = |holder| roster.retiring().contains_key(holder);
        let files = tables.versions().flat_map(|version| &version.table.files);
        let bytes: u64 = files
            .filter(|file| file.location.segment().is_some() && file.holders.iter().any(is_leaving))
            .map(|file| 2 * file.facts.bytes)
            .sum();
        Duration::from_secs_f64(bytes as f64 / self.slowest_link_bytes_per_second())
    }
}
