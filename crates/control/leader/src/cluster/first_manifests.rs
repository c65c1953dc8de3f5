//! Follows the manifests of the tables that one round of witnessing confirms, until a worker has each.
//!
//! A keeper that fails, falls silent or never answers has stored nothing, so others are asked in its place.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::Catalog;
use lazyjoin_model::{ClusterId, JobId, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_scheduler::Fleet;

use super::manifests::ask_keepers;
use super::outbox::{Outbox, Topic};
use super::witnesses::{RETRY_PAUSE, WITNESS_TIMEOUT};

/// How long the other keepers are waited for, if one has the manifest. A worker can send heartbeats
/// and hear nothing.
const OTHER_KEEPERS_WAIT_MAX: Duration = Duration::from_secs(5);
/// The longest that keepers are waited for before more are asked, if none has it.
const ANY_KEEPER_WAIT_MAX: Duration = Duration::from_secs(60);

pub(super) struct FirstManifests {
    cluster: ClusterId,
    pub tables: Vec<JobId>,
    /// Those of `tables` whose manifests no worker is known to have.
    unkept: BTreeSet<JobId>,
    keepers: BTreeSet<WorkerId>,
    /// The latest error of each keeper that has failed.
    refusals: BTreeMap<WorkerId, Fault>,
    /// Who has been asked since every worker last had its turn.
    had_turns: BTreeSet<WorkerId>,
    began_at: Duration,
    retry_at: Duration,
}

impl FirstManifests {
    /// Nobody is asked before [`FirstManifests::advance`].
    pub fn new(
        cluster: ClusterId,
        tables: Vec<JobId>,
        catalog: &Catalog,
        now: Duration,
    ) -> FirstManifests {
        let present = tables.iter().copied().filter(|&job| catalog.tables().version(job).is_some());
        let (unkept, began_at, retry_at) = (present.collect(), now, now);
        let (keepers, refusals, had_turns) = Default::default();
        FirstManifests { cluster, tables, unkept, keepers, refusals, had_turns, began_at, retry_at }
    }

    pub fn refused(&mut self, worker: WorkerId, job: JobId, fault: &Fault) {
        if self.unkept.contains(&job) {
            self.refusals.insert(worker, fault.clone());
        }
    }

    pub fn note_kept(&mut self, is_kept: impl Fn(JobId) -> bool) {
        self.unkept.retain(|&job| !is_kept(job));
    }

    /// Whether a table was dropped or replaced before any worker had its manifest.
    pub fn is_overtaken(&self, catalog: &Catalog) -> bool {
        self.unkept.iter().any(|&job| catalog.tables().version(job).is_none())
    }

    /// Asks more workers if that is due. A recovery counts on the manifests only if `is_lasting`, and only on stable workers.
    pub fn advance(
        &mut self,
        is_lasting: bool,
        catalog: &Catalog,
        fleet: &Fleet,
        outbox: &mut Outbox,
    ) {
        // Each wait is as long as all before it, so that a large manifest is not sent to ever more workers.
        let wait =
            (self.retry_at - self.began_at).clamp(OTHER_KEEPERS_WAIT_MAX, ANY_KEEPER_WAIT_MAX);
        let is_early = fleet.now() <= self.retry_at + wait;
        if self.unkept.is_empty() || (is_early && self.is_storing(fleet, outbox)) {
            return;
        }
        let recorders = catalog.roster().recorders();
        let is_able = |&it: &WorkerId| recorders.contains(&it) && !fleet.is_disk_stalled(it);
        let able = Vec::from_iter(fleet.live().filter(is_able));
        let have_all_refused =
            !able.is_empty() && able.iter().all(|it| self.refusals.contains_key(it));
        let must_wait = is_lasting && catalog.roster().stable().count() > 0 || !have_all_refused;
        self.unkept.retain(|&job| must_wait && catalog.tables().version(job).is_some());
        let have_all_had_turns = able.iter().all(|it| self.had_turns.contains(it));
        if have_all_had_turns && fleet.now() < self.retry_at {
            return;
        }
        self.had_turns.retain(|_| !have_all_had_turns);
        self.retry_at = fleet.now() + RETRY_PAUSE;
        let failing = &self.had_turns.clone();
        // A commit waits for a worker that stays in any case, and a retirement may be called off.
        let is_owed =
            catalog.unwitnessed_commit().is_some() || catalog.roster().staying().count() > 0;
        self.unkept.retain(|&job| {
            let asked = ask_keepers(job, self.cluster, Vec::new(), failing, catalog, fleet, outbox);
            self.keepers.extend(asked.iter().flatten());
            self.had_turns.extend(asked.iter().flatten());
            // A recovery has read its manifests from the workers, who may not be in session yet.
            asked.is_some() && !catalog.needs_recovery() && is_owed
        });
    }

    pub fn are_stored(&self, fleet: &Fleet, outbox: &Outbox) -> bool {
        let has_waited = fleet.now() > self.retry_at + OTHER_KEEPERS_WAIT_MAX;
        self.unkept.is_empty() && (has_waited || !self.is_storing(fleet, outbox))
    }

    /// Whether a manifest has been refused, and has waited for longer than a healthy cluster needs.
    pub fn are_refused(&self, now: Duration) -> bool {
        !(self.unkept.is_empty() || self.refusals.is_empty())
            && now >= self.began_at + WITNESS_TIMEOUT
    }

    /// Whether any keeper is still at work on a manifest.
    fn is_storing(&self, fleet: &Fleet, outbox: &Outbox) -> bool {
        self.keepers.iter().any(|&worker| {
            fleet.is_live(worker)
                && !fleet.is_disk_stalled(worker)
                && outbox.is_asking(worker, |topic| matches!(topic, Topic::Keep(_)))
        })
    }

    /// Explains to clients why they get no answer, once the wait is longer than a healthy cluster needs.
    pub fn obstacle(&self, catalog: &Catalog, fleet: &Fleet) -> Option<String> {
        let version = self.unkept.iter().find_map(|&job| catalog.tables().version(job))?;
        let refusal = self.refusals.iter().find_map(|(&worker, fault)| {
            Some(format!("worker {}: {fault}", catalog.roster().get(worker)?.address))
        });
        let is_anyone_able = fleet.live().any(|it| !fleet.is_disk_stalled(it));
        let reason = refusal.or((!is_anyone_able).then(|| "no worker's disk answers".into()))?;
        (fleet.now() >= self.began_at + WITNESS_TIMEOUT).then(|| {
            format!(
                "the latest change is logged, but cannot be confirmed until a worker has stored the \
                 manifest of table `{}` ({reason}); drop another table, start a worker, or mend the \
                 disk of one or make a little room on it",
                version.name
            )
        })
    }
}
