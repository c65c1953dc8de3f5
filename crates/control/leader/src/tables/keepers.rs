//! Has three workers keep the manifest of every table, so that `lazyjoin recover` can find it.
//!
//! Those workers are the table's *keepers*. The log asks the first ones, and the reply to the
//! commit waits for them. From then on this module replaces the keepers that go down, retire or
//! lose their disks. Who keeps what is not logged: each worker lists its manifests when its session
//! begins. A job that has outlasted an epoch may have committed twice, and a list does not say of which
//! commit a manifest is. So a worker counts as its keeper only once it has been sent the manifest again.
//! The same holds for a replicated version whose manifest has had a later [`Edition`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::{Catalog, TableCommand, Version, is_recoverable};
use lazyjoin_manifest::KEEPERS;
use lazyjoin_model::{DataLoss, JobId, RecoveryState, WorkerId, WorkerState};
use lazyjoin_protocol::session::{Answer, Order, Question};

use crate::cluster::log::Log;
use crate::cluster::manifests::ask_keepers;
use crate::cluster::outbox::{Outbox, Topic};
use crate::cluster::views::{Decider, Observer, Proposer};

const REVIEW_GAP: Duration = Duration::from_millis(500);
/// How long to wait before trying again, after new keepers were asked in vain.
const RETRY_GAP: Duration = Duration::from_secs(30);
/// Few manifests are sent at once, so that they never hold up the leader's link for long.
const REPLACEMENTS_AT_ONCE_MAX: usize = 4;

/// A replicated version's revision, and whether it is set apart for the files that have left its table.
type Edition = (u32, bool);

#[derive(Default)]
pub(crate) struct Keepers {
    /// The manifests on each worker, as far as this leader has heard.
    kept: BTreeMap<WorkerId, BTreeSet<JobId>>,
    /// Those of them that each worker has stored for this leader since it last listed them.
    stored: BTreeMap<WorkerId, BTreeSet<JobId>>,
    /// Those that `stored` stands for, as of the catalog's sequence `followed`.
    editions: BTreeMap<JobId, Edition>,
    followed: u64,
    /// The manifests of earlier editions that workers are still storing.
    outdated: BTreeSet<(WorkerId, JobId)>,
    /// The manifests that each worker last listed as damaged or unreadable. They keep no table, but
    /// show that their jobs may have committed.
    damaged: BTreeMap<WorkerId, BTreeSet<JobId>>,
    /// The workers that have listed their manifests in their latest sessions, each with the jobs
    /// with doubtful tombstones that it has since been told to delete.
    listed: BTreeMap<WorkerId, BTreeSet<JobId>>,
    /// The workers that have failed to store a manifest in their present sessions.
    failing: BTreeSet<WorkerId>,
    /// When new keepers were last asked for each table.
    asked_at: BTreeMap<JobId, Duration>,
    /// The attached tables whose manifests have proved too large to keep.
    too_large: BTreeSet<JobId>,
    /// Whether some table that has had a manifest has none on the workers in `listed`.
    lacks_manifest: bool,
    reviewed_at: Duration,
}

impl Keepers {
    /// Whether some healthy worker has yet to list its manifests.
    pub fn is_listing(cluster: Observer) -> bool {
        is_awaiting(cluster, |topic| *topic == Topic::Manifests)
    }

    /// Whether a recovery would now find every table on the disks that the workers run with.
    pub fn is_whole(&self, catalog: &Catalog) -> bool {
        catalog.recovery().state() == RecoveryState::NotNeeded && !self.lacks_manifest
    }

    /// The worker is back, perhaps without the disk that it had listed.
    pub fn doubt_list(&mut self, worker: WorkerId, catalog: &Catalog) {
        self.listed.remove(&worker);
        self.note_lack(catalog);
    }

    fn note_lack(&mut self, catalog: &Catalog) {
        let lists = self.listed.keys().filter_map(|worker| self.kept.get(worker));
        let excused = self.too_large.iter().chain(catalog.tables().without_manifest());
        let known = BTreeSet::from_iter(lists.flatten().chain(excused));
        let mut named = catalog.tables().all_named().filter(|(name, _)| is_recoverable(name));
        self.lacks_manifest = named.any(|(_, version)| !known.contains(&version.table.job));
    }

    /// The worker's id may go to another.
    pub fn forget(&mut self, worker: WorkerId) {
        for known in [&mut self.kept, &mut self.stored, &mut self.damaged, &mut self.listed] {
            known.remove(&worker);
        }
    }

    pub fn ask_for_list(&mut self, worker: WorkerId, outbox: &mut Outbox) {
        self.failing.remove(&worker);
        self.listed.remove(&worker);
        self.stored.remove(&worker);
        outbox.ask(worker, Question::Manifests, Topic::Manifests);
    }

    /// Takes a worker's list of manifests, and returns each of its folders that has a tombstone.
    /// A folder may have no sound copy of a file, so the listing of its store would not reveal it.
    pub fn listed(
        &mut self,
        worker: WorkerId,
        answer: Answer,
        cluster: &mut Proposer,
    ) -> Vec<JobId> {
        let Answer::Manifests(jobs, damaged, absent) = answer else {
            self.stored.remove(&worker);
            self.kept.remove(&worker);
            return Vec::new();
        };
        let folders = BTreeSet::from_iter(jobs.iter().chain(&damaged).chain(&absent).copied());
        self.damaged.insert(worker, BTreeSet::from_iter(damaged));
        let jobs = BTreeSet::from_iter(jobs);
        let tombstoned =
            cluster.catalog().tables().tombstones().filter(|job| folders.contains(job));
        let tombstoned = Vec::from_iter(tombstoned);
        let catalog = cluster.catalog();
        let unknown = unknown_among(jobs.iter().copied(), catalog);
        if unknown > 0 && !catalog.needs_recovery() {
            tracing::warn!(
                address = %cluster.address(worker),
                unknown,
                "a worker has the manifests of tables that the catalog lacks; run `lazyjoin recover`"
            );
        }
        self.stored.entry(worker).or_default().retain(|job| jobs.contains(job));
        self.kept.insert(worker, jobs);
        self.listed.insert(worker, BTreeSet::new());
        self.report_kept(cluster.log);
        tombstoned
    }

    /// Stops counting the manifests that have just gone out of date. Call it after each input.
    pub fn follow_catalog(&mut self, catalog: &Catalog, outbox: &Outbox) {
        if std::mem::replace(&mut self.followed, catalog.sequence()) == self.followed {
            return;
        }
        let known = std::mem::replace(&mut self.editions, editions(catalog).collect());
        for (&job, _) in self.editions.iter().filter(|it| known.get(it.0) != Some(it.1)) {
            self.stored.values_mut().for_each(|jobs| _ = jobs.remove(&job));
            self.asked_at.remove(&job);
            let asked = outbox
                .sessions()
                .into_iter()
                .filter(|&it| outbox.is_asking(it, |it| *it == Topic::Keep(job)));
            self.outdated.extend(asked.map(|worker| (worker, job)));
        }
        self.outdated
            .retain(|&(worker, job)| outbox.is_asking(worker, |it| *it == Topic::Keep(job)));
    }

    fn report_kept(&mut self, log: &mut Log) {
        if self.lacks_manifest {
            self.note_lack(log.catalog());
        }
        let rivalled = rivalled(log.catalog());
        log.note_kept(|job| self.kept.keys().any(|&it| self.keeps(it, job, &rivalled)));
    }

    /// Whether the worker has the manifest of the very commit that the catalog has.
    fn keeps(&self, worker: WorkerId, job: JobId, rivalled: &BTreeSet<JobId>) -> bool {
        let known = if rivalled.contains(&job) { &self.stored } else { &self.kept };
        known.get(&worker).is_some_and(|jobs| jobs.contains(&job))
    }

    /// Only a job that has committed has a manifest. So a doubtful tombstone is withdrawn if any
    /// worker has one, even a damaged one, and is acted on only once every worker of the roster has
    /// listed its own.
    fn review_doubtful(&mut self, log: &mut Log, outbox: &mut Outbox) {
        let doubtful = Vec::from_iter(log.catalog().tables().doubtful_tombstones());
        for worker in outbox.sessions() {
            let is_asked = outbox.is_asking(worker, |topic| *topic == Topic::Manifests);
            if !(doubtful.is_empty() || is_asked || self.listed.contains_key(&worker)) {
                self.ask_for_list(worker, outbox);
            }
        }
        let has_listed = |worker| self.listed.contains_key(&worker);
        let have_all_listed =
            log.catalog().roster().iter().all(|(id, it)| has_listed(id) || !it.site.keeps_tables());
        self.listed.values_mut().for_each(|told| told.retain(|job| doubtful.contains(job)));
        for job in doubtful {
            if self.kept.values().chain(self.damaged.values()).any(|jobs| jobs.contains(&job)) {
                tracing::warn!(%job, "a failed job has a manifest, so its files are kept");
                log.must_apply(TableCommand::MayHaveCommitted(job));
            } else if have_all_listed {
                for (&worker, told) in &mut self.listed {
                    if outbox.is_in_session(worker) && told.insert(job) {
                        outbox.order(worker, Order::DeleteJob(job));
                    }
                }
            }
        }
    }

    pub fn answered(&mut self, worker: WorkerId, job: JobId, answer: &Answer, log: &mut Log) {
        if self.outdated.remove(&(worker, job)) && *answer == Answer::Synced {
            self.kept.entry(worker).or_default().insert(job);
            self.asked_at.remove(&job);
        } else if *answer == Answer::Synced {
            // A worker that is leaving may be asked for one that it has, which gains nothing.
            let is_new = self.kept.entry(worker).or_default().insert(job);
            let is_proof = self.stored.entry(worker).or_default().insert(job);
            if is_new || (is_proof && rivalled(log.catalog()).contains(&job)) {
                self.asked_at.remove(&job);
            }
        } else if self.failing.insert(worker) {
            self.asked_at.remove(&job);
        }
        if let Answer::Failed { fault, .. } = answer {
            log.manifest_refused(worker, job, fault);
        }
        self.report_kept(log);
    }

    /// How many versions have a manifest on a live worker, and no trace in the catalog.
    pub fn unknown_tables(&self, cluster: Observer) -> u64 {
        let live = self.kept.iter().filter(|(worker, _)| cluster.fleet.is_live(**worker));
        unknown_among(live.flat_map(|(_, jobs)| jobs).copied(), cluster.catalog())
    }

    /// How many of the manifests on this retiring worker have yet to be stored by workers that stay.
    /// Workers whose disks refuse them are not waited for, unless the last copy would go unasked.
    pub fn left_on(&self, leaver: WorkerId, losses: DataLoss, cluster: Observer) -> u64 {
        let (catalog, fleet) = (cluster.catalog(), cluster.fleet);
        let staying = Vec::from_iter(
            catalog.roster().recorders().into_iter().filter(|&it| fleet.is_live(it)),
        );
        let is_able = |it: &&WorkerId| !self.failing.contains(it) && !fleet.is_disk_stalled(**it);
        let fewest = usize::from(losses != DataLoss::Accepted && !staying.is_empty());
        let wanted = staying.iter().filter(is_able).count().clamp(fewest, KEEPERS);
        let rivalled = rivalled(catalog);
        let jobs = catalog.tables().all_named().map(|(_, version)| version.table.job);
        let is_short = |&job: &JobId| {
            staying.iter().filter(|&&it| self.keeps(it, job, &rivalled)).count() < wanted
        };
        // A later edition may be the only one that names the worker as an owner.
        let may_keep = |job: &JobId| {
            self.kept.get(&leaver).is_some_and(|jobs| jobs.contains(job))
                || self.editions.contains_key(job)
        };
        jobs.filter(may_keep).filter(is_short).count() as u64
    }

    /// Finds the tables that have too few keepers, and asks more workers.
    pub fn review(&mut self, cluster: &mut Decider) {
        let now = cluster.fleet.now();
        // A worker that hears nothing never answers, and must not leave every table short of keepers.
        let is_patient = now < self.reviewed_at + RETRY_GAP;
        let is_ours = |topic: &Topic| matches!(topic, Topic::Manifests | Topic::Keep(_));
        let is_due = now >= self.reviewed_at + REVIEW_GAP && !cluster.is_awaiting_workers();
        if !is_due || (is_patient && is_awaiting(cluster.observer(), is_ours)) {
            return;
        }
        self.reviewed_at = now;
        // The orders are not held back for the log, since they must not reach a later session.
        if cluster.log.is_witnessed(cluster.log.to_witness()) {
            self.review_doubtful(cluster.log, cluster.outbox);
        }
        self.asked_at.retain(|_, at| now < *at + RETRY_GAP);
        let Decider { log, fleet, outbox, settings, .. } = cluster;
        let catalog = log.catalog();
        let tombstoned = BTreeSet::from_iter(catalog.tables().tombstones());
        let mut keepers: BTreeMap<JobId, Vec<WorkerId>> = BTreeMap::new();
        for jobs in self.kept.values_mut().chain(self.stored.values_mut()) {
            jobs.retain(|job| !tombstoned.contains(job));
        }
        let (rivalled, recorders) = (rivalled(catalog), catalog.roster().recorders());
        for (&worker, jobs) in &self.kept {
            if recorders.contains(&worker) && fleet.state(worker) != WorkerState::Down {
                let jobs = jobs.iter().filter(|&&job| self.keeps(worker, job, &rivalled));
                jobs.for_each(|&job| keepers.entry(job).or_default().push(worker));
            }
        }
        let wanted = KEEPERS.min(fleet.live().filter(|it| recorders.contains(it)).count());
        let named = catalog.tables().all_named().filter(|(name, _)| is_recoverable(name));
        let jobs = named.map(|(_, version)| version.table.job);
        let short = jobs.filter(|job| {
            keepers.get(job).map_or(0, Vec::len) < wanted
                && !catalog.tables().without_manifest().contains(job)
                && !self.asked_at.contains_key(job)
                && !self.too_large.contains(job)
        });
        for job in Vec::from_iter(short.take(REPLACEMENTS_AT_ONCE_MAX)) {
            self.asked_at.insert(job, now);
            let present = keepers.remove(&job).unwrap_or_default();
            let asked =
                ask_keepers(job, settings.cluster, present, &self.failing, catalog, fleet, outbox);
            self.too_large.extend(asked.is_none().then_some(job));
        }
        self.too_large.retain(|&job| catalog.tables().version(job).is_some());
        self.note_lack(catalog);
    }
}

/// The tables of which a worker may list the manifest of another commit. One that lacks files is left out,
/// since that other manifest may be the whole one, and must not be overwritten.
fn rivalled(catalog: &Catalog) -> BTreeSet<JobId> {
    let is_whole = |it: &Version| !it.lacks_files();
    let jobs = catalog.jobs().with_rival_manifests();
    let jobs = jobs.filter(|&job| catalog.tables().version(job).is_some_and(is_whole));
    jobs.chain(editions(catalog).map(|it| it.0)).collect()
}

/// Of the versions whose first manifests are out of date.
fn editions(catalog: &Catalog) -> impl Iterator<Item = (JobId, Edition)> {
    let edition = |it: &Version| {
        Some((it.table.job, (it.replicas.as_ref()?.revision, catalog.tables().is_set_apart(it))))
    };
    catalog.tables().versions().filter_map(edition).filter(|it| it.1 != Edition::default())
}

fn is_awaiting(cluster: Observer, is_about: impl Fn(&Topic) -> bool) -> bool {
    let mut able = cluster.fleet.live().filter(|&it| !cluster.fleet.is_disk_stalled(it));
    able.any(|worker| cluster.outbox.is_asking(worker, &is_about))
}

fn unknown_among(jobs: impl Iterator<Item = JobId>, catalog: &Catalog) -> u64 {
    let mut unknown =
        BTreeSet::from_iter(jobs.filter(|&it| catalog.tables().version(it).is_none()));
    if !unknown.is_empty() {
        catalog.known_versions().for_each(|job| _ = unknown.remove(&job));
    }
    unknown.len() as u64
}
