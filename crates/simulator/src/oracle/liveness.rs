//! Whether things get done once the faults have healed, or those that last have been got round.

use std::time::Duration;

use lazyjoin_catalog::Version;
use lazyjoin_model::TableFile;

use super::{Promise, Violation};
use crate::host::{Host, address};
use crate::world::World;

/// Beyond its patience, a job may have bytes in motion that the ledger does not show.
pub(super) const UNLOGGED_PROGRESS_MAX: Duration = Duration::from_secs(60);
/// How long a ledger may take in and retire the same cells, with nothing done for the first time.
const CIRCLING_MAX: Duration = Duration::from_secs(600);
const JOINS_AT_ONCE: usize = 4;
const SETTLING_MAX: Duration = Duration::from_secs(180);
/// Longer than any of the leader's delays when nothing is wrong.
const REST_MIN: Duration = Duration::from_millis(2500);

impl World {
    /// Returns whether all has come to rest as it should.
    pub fn judge_liveness(&mut self) -> bool {
        self.note_waiting();
        self.note_giving_way();
        let (stage, jobs) = (&self.stage, self.quorum.catalog.jobs().all_running());
        let (facts, now) = (&stage.facts, stage.now);
        if !self.has_healed() {
            return false;
        }
        let fruitless = now - facts.disturbed_at.max(facts.progressed_at);
        let idle = facts.unlogged_for(now);
        let idle = if self.may_work_unlogged() { idle.min(fruitless) } else { idle };
        let is_waiting =
            self.clients.iter().any(|it| !it.is_done() && stage.time_of(it.cue).is_some());
        let unrest = if !jobs.is_empty() || is_waiting {
            let patiences = jobs.iter().map(|job| job.request.patience);
            let patience = patiences.fold(self.retiring_time(), Duration::max);
            let names = Vec::from_iter(jobs.iter().map(|job| &job.request.name));
            let is_circling = fruitless > CIRCLING_MAX;
            let why = if is_circling { "goes in circles" } else { "hangs" };
            (is_circling || idle > patience + UNLOGGED_PROGRESS_MAX)
                .then(|| broken(Promise::Ends, format!("a client or a job of {names:?} {why}")))
                .or_else(|| self.stuck_join())
                .or_else(|| self.lateness())
        } else {
            let Some(unrest) = self.unrest() else { return self.quorum.is_steady() };
            (idle > SETTLING_MAX).then_some(unrest)
        };
        if let Some(Violation { promise, detail }) = unrest {
            self.stage.violate(promise, detail);
        }
        false
    }

    /// One scan, join or transfer may be slow enough to outlast the patience. And a job that cannot
    /// finish may first do all that it still can, with nothing to show for it in its ledger.
    fn may_work_unlogged(&self) -> bool {
        let is_slowed = |Host { gear, .. }: &Host| {
            gear.ailments.inbound_loss.max(gear.ailments.outbound_loss) > 0.0
        };
        let mut jobs = self.quorum.catalog.jobs().all_running().iter();
        self.stage.facts.is_sluggish
            || self.hosts.iter().any(is_slowed)
            || jobs.any(|job| !self.survives_enough(job))
    }

    fn note_waiting(&mut self) {
        let joins = self.quorum.catalog.jobs().all_running().iter().filter(|it| it.join.is_some());
        for (place, job) in joins.enumerate() {
            let is_kept_waiting = |Host { gear, process }: &Host| {
                process.as_ref().is_some_and(|process| process.keeps_waiting(job.id, gear))
            };
            if place >= JOINS_AT_ONCE || self.hosts.iter().any(is_kept_waiting) {
                self.stage.facts.stirred_at.insert(job.id, self.stage.now);
            }
        }
    }

    /// A join that is short of scratch may put off its next window for an older one that is short
    /// too. It is then as lively as that one, and no more.
    fn note_giving_way(&mut self) {
        let stirred_at = &mut self.stage.facts.stirred_at;
        let processes = || self.hosts.iter().filter_map(|host| host.process.as_ref());
        let mut older_at = Duration::ZERO;
        for job in self.quorum.catalog.jobs().all_running().iter().map(|job| job.id) {
            if processes().any(|process| process.has_narrowed(job)) {
                let healthy = self.hosts.iter().filter(|host| host.is_healthy());
                let mut healthy = healthy.filter_map(|host| host.process.as_ref());
                let own_at = stirred_at.entry(job).or_default();
                if !healthy.any(|process| process.has_begun_window(job)) {
                    *own_at = older_at.max(*own_at);
                }
                older_at = older_at.max(*own_at);
            }
        }
    }

    /// The progress of other jobs is no excuse.
    fn stuck_join(&self) -> Option<Violation> {
        let (facts, jobs) = (&self.stage.facts, self.quorum.catalog.jobs().all_running());
        let stuck = jobs.iter().filter(|job| job.join.is_some()).find(|job| {
            let stirred_at = facts.stirred_at.get(&job.id).copied().unwrap_or_default();
            let idle = self.stage.now - stirred_at.max(facts.disturbed_at);
            idle > job.request.patience + UNLOGGED_PROGRESS_MAX
        })?;
        Some(broken(Promise::Ends, format!("`{}` hangs beside other jobs", stuck.request.name)))
    }

    fn unrest(&self) -> Option<Violation> {
        let tables = self.quorum.catalog.tables();
        let is_whole = self.hosts.iter().all(|host| !host.gear.is_maimed || host.gear.is_lost);
        let acted_at = self.stage.facts.leader_acted_at.max(self.stage.facts.disturbed_at);
        let mut files =
            tables.versions().flat_map(|it| it.table.files.iter().map(move |f| (it, f)));
        let is_restless = is_whole && self.stage.now < acted_at + REST_MIN;
        (files.find_map(|(version, file)| self.shortage(version, file)))
            .or_else(|| {
                self.hosts.iter().filter(|it| it.is_healthy()).find_map(|it| self.garbage(it))
            })
            .or_else(|| is_restless.then(|| broken(Promise::Tidy, "the leader never rests".into())))
    }

    /// A copy counts while its machine exists, since its faults may be such that nobody can see.
    fn shortage(&self, version: &Version, file: &TableFile) -> Option<Violation> {
        let (redundancy, location) = (version.redundancy?, &file.location);
        let is_listed = |host: &Host| {
            let worker = self.quorum.catalog.roster().find(&address(host.gear.spec.number));
            worker.is_some_and(|worker| file.holders.contains(&worker))
        };
        let has = |host: &Host| host.gear.disk.file(location).is_some();
        let mut healthy = self.hosts.iter().filter(|host| host.is_healthy());
        if let Some(host) = healthy.clone().find(|host| is_listed(host) != has(host)) {
            let (number, how) = (host.gear.spec.number, if has(host) { "not" } else { "wrongly" });
            return Some(broken(
                Promise::Repaired,
                format!("h{number} is {how} listed for {location}"),
            ));
        }
        let holders = self.hosts.iter().filter(|host| !host.gear.is_lost);
        let holders = holders.filter(|host| is_listed(host));
        let is_short = !redundancy.is_met(holders.map(|host| &host.gear.spec.site));
        let has_source = healthy.any(|host| host.gear.disk.has_sound(location, file.facts));
        (is_short && has_source && self.has_room_for(redundancy))
            .then(|| broken(Promise::Repaired, format!("{location} stays short of copies")))
    }

    fn garbage(&self, host: &Host) -> Option<Violation> {
        let (tables, number) = (self.quorum.catalog.tables(), host.gear.spec.number);
        let is_named = |&id: &lazyjoin_model::SegmentId| {
            tables.version(id.job).is_some_and(|version| version.stored(id).is_some())
        };
        let detail = match host.gear.disk.store.keys().find(|id| !is_named(id)) {
            Some(id) => format!("h{number} keeps the orphan {id}"),
            None if host.process.as_ref()?.has_open_jobs() => format!("h{number} keeps a job open"),
            None => return None,
        };
        Some(broken(Promise::Tidy, detail))
    }
}

fn broken(promise: Promise, detail: String) -> Violation {
    Violation { promise, detail }
}
