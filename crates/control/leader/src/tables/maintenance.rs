//! Looks after stored data once its job has ended: makes lost copies again, and deletes garbage.
//!
//! Data is deleted for three reasons only: its job has a tombstone, its job has committed a
//! manifest that does not name it, or it is a surplus copy that `trimming` has logged as such. Data
//! of a job that the catalog does not know is left alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::{Catalog, ManagedFile, TableCommand, Version};
use lazyjoin_model::{FileStats, JobId, Outcome, SegmentId, TableFile, Work, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::client::Balance;
use lazyjoin_protocol::session::{Answer, Heartbeat, Order, Question, StoredCopy};
use lazyjoin_scheduler::Step;

use super::input_search::InputSearch;
use super::repairs::Repairs;
use super::salvage::Salvage;
use super::table_search::Scope;
use super::trimming::Trimming;
use crate::cluster::log::Log;
use crate::cluster::outbox::{Outbox, Topic};
use crate::cluster::read_back::batch;
use crate::cluster::views::{Decider, Director, Observer, Proposer};
use crate::interface::Action;

/// A *sweep* has a worker list what it stores of one job, so that the garbage can be deleted. It
/// waits this long for the ended job's tasks to stop, since their segments would otherwise be
/// overlooked.
const SWEEP_DELAY: Duration = Duration::from_secs(2);
const REPAIR_REVIEW_GAP: Duration = Duration::from_millis(500);
/// No upload is taken to outlast so many later tombstones.
const RECENT_TOMBSTONES: usize = 32;

/// Compares what the workers store with what the catalog says, and drives repairs and trimming.
#[derive(Default)]
pub(crate) struct Maintenance {
    /// The workers that have listed their store in their present session.
    listed: BTreeSet<WorkerId>,
    /// The workers that will be asked to list their whole store at the next review.
    inventories_due: BTreeSet<WorkerId>,
    /// The copies that workers have listed, and that the catalog does not credit them with. A name
    /// in a listing proves neither a sync nor a checksum, so they count only once confirmed.
    found: BTreeMap<WorkerId, BTreeMap<SegmentId, FileStats>>,
    /// The copies that the catalog credits, and that their holders have only listed in their present
    /// sessions. A disk may have been damaged or restored while its worker was away.
    unshown: BTreeMap<WorkerId, BTreeMap<SegmentId, FileStats>>,
    /// The copies that were reported lost during their repair, before they were reported as made. A
    /// worker watches a file from when it has its name, and reports the copy only once that is synced.
    lost_early: BTreeSet<(WorkerId, SegmentId)>,
    salvages: BTreeMap<WorkerId, Salvage>,
    repairs: Repairs,
    pub trimming: Trimming,
    pub input_search: InputSearch,
    repairs_reviewed_at: Duration,
    /// The last tombstone for which deletions have been ordered.
    newest_tombstone: Option<JobId>,
    /// When each worker is due to list what it has of a job.
    sweeps: BTreeMap<(JobId, WorkerId), Duration>,
}

impl Maintenance {
    /// The tombstones of earlier terms are acted on as each worker lists its store.
    pub fn new(catalog: &Catalog) -> Maintenance {
        let newest_tombstone = catalog.tables().tombstones().next_back();
        Maintenance { newest_tombstone, ..Maintenance::default() }
    }

    pub fn has_listed_store(&self, worker: WorkerId) -> bool {
        self.listed.contains(&worker)
    }

    /// Whether the worker has listed its copy of this file, but has yet to confirm it.
    pub fn is_unshown(&self, worker: WorkerId, segment: SegmentId) -> bool {
        self.unshown.get(&worker).is_some_and(|unshown| unshown.contains_key(&segment))
    }

    pub fn balance(&self, cluster: Observer) -> Balance {
        self.repairs.moves.balance(cluster)
    }

    /// Whether the worker has listed copies that the catalog does not name yet.
    pub fn has_found_copies(&self, worker: WorkerId) -> bool {
        self.found.get(&worker).is_some_and(|found| !found.is_empty())
    }

    pub fn is_repairing(&self) -> bool {
        self.repairs.copies.wanted().len() > 0
    }

    pub fn forget(&mut self, worker: WorkerId) {
        self.listed.remove(&worker);
        self.salvages.remove(&worker);
        self.found.remove(&worker);
        self.unshown.remove(&worker);
        self.repairs.copies.forget(worker);
        self.repairs.relinking.forget(worker);
        self.trimming.forget(worker);
        self.input_search.forget(worker);
        self.repairs.invalidate();
    }

    /// Has the worker list its store and search its `--input`, at the next review.
    pub fn take_inventory(&mut self, worker: WorkerId) {
        self.input_search.schedule(worker, Scope::WithNoFileHere);
        self.inventories_due.insert(worker);
    }

    /// As [`Maintenance::take_inventory`], and none of the worker's copies counts until it is shown.
    pub fn take_first_inventory(&mut self, worker: WorkerId) {
        self.listed.remove(&worker);
        self.salvages.entry(worker).or_default().await_listing();
        self.take_inventory(worker);
    }

    /// Has every worker list its store afresh, since a recovery has restored a table whose copies it may have.
    pub fn search_stores(&mut self, outbox: &mut Outbox) {
        outbox.searched_stores.clear();
        outbox.sessions().into_iter().for_each(|worker| self.take_first_inventory(worker));
    }

    /// Has every worker in session list its store and verify its files. Returns how many workers
    /// those are.
    pub fn scrub(&mut self, outbox: &mut Outbox) -> u64 {
        let workers = outbox.sessions();
        self.inventories_due.extend(&workers);
        workers.iter().for_each(|&it| self.input_search.schedule(it, Scope::WithAnyFileElsewhere));
        outbox.broadcast(Order::Scrub);
        workers.len() as u64
    }

    /// Asks all due workers at once, so that one pass over the catalog's files serves them all.
    fn ask_for_inventories(&mut self, catalog: &Catalog, outbox: &mut Outbox) {
        if self.inventories_due.is_empty() {
            return;
        }
        let due = std::mem::take(&mut self.inventories_due).into_iter();
        let mut credited = BTreeMap::from_iter(due.map(|worker| (worker, Vec::new())));
        let files = catalog.tables().versions().flat_map(Version::managed_files);
        let published =
            files.flat_map(|it| it.stores.iter().map(move |&holder| (it.segment, holder)));
        let joins = catalog.jobs().all_running().iter().flat_map(|job| &job.join);
        let accepted = joins.flat_map(|join| join.ledger.segments());
        let accepted = accepted.flat_map(|it| it.holders().map(|holder| (it.segment.id, holder)));
        for (segment, holder) in published.chain(accepted) {
            credited.entry(holder).and_modify(|segments| segments.push(segment));
        }
        for (worker, segments) in credited {
            outbox.ask(worker, Question::Inventory(None), Topic::Inventory(segments));
        }
    }

    /// Takes a worker's listing of its store. Returns the copies that it was credited with, but
    /// does not have.
    pub fn inventory(
        &mut self,
        worker: WorkerId,
        mut credited: Vec<SegmentId>,
        answer: Answer,
        log: &mut Log,
        outbox: &mut Outbox,
    ) -> Vec<SegmentId> {
        let Answer::Inventory(stored) = answer else { return Vec::new() };
        let tables = log.catalog().tables();
        // A file with the right serial and other contents is no copy of the catalog's file.
        let is_copy = |copy: &&StoredCopy| {
            let file = tables.version(copy.segment.job).and_then(|it| it.stored(copy.segment));
            file.is_none_or(|file| has_same_contents(copy, file))
        };
        let listed: BTreeSet<_> = stored.iter().filter(is_copy).map(|it| it.segment).collect();
        credited.retain(|segment| !listed.contains(segment));
        if self.listed.insert(worker) {
            let unshown = listed.iter().filter_map(|&segment| {
                let managed = tables.version(segment.job)?.managed(segment)?;
                managed.stores.contains(&worker).then_some((segment, managed.file.stats))
            });
            self.unshown.insert(worker, unshown.collect());
            end_failed_uploads(worker, log);
        }
        let mut salvage = self.salvages.remove(&worker).unwrap_or_default();
        let has_shown = |other, segment| {
            other != worker
                && outbox.is_in_session(other)
                && self.has_listed_store(other)
                && !self.is_unshown(other, segment)
        };
        let links = salvage.links(&stored, log.catalog(), has_shown);
        if !links.is_empty() && !outbox.is_asking(worker, |it| *it == Topic::Salvage) {
            outbox.ask(worker, Question::Adopt(links), Topic::Salvage);
        }
        self.salvages.insert(worker, salvage);
        self.reconcile_store(worker, &stored, log, outbox);
        credited
    }

    pub fn salvaged(&mut self, worker: WorkerId, answer: Answer, now: Duration) {
        self.salvages.entry(worker).or_default().linked(answer, now);
    }

    /// Has the worker delete these folders, which have tombstones, once it has [saved](Salvage) what tables lack.
    pub fn delete_folders(
        &mut self,
        worker: WorkerId,
        jobs: impl IntoIterator<Item = JobId>,
        log: &mut Log,
    ) {
        let due = self.salvages.entry(worker).or_default().release(jobs, log.catalog());
        // A recovery may have taken a tombstone back meanwhile.
        let tombstones = log.catalog().tables().tombstones();
        for job in BTreeSet::from_iter(tombstones.filter(|it| due.binary_search(it).is_ok())) {
            log.when_safe(Action::Order(worker, Order::DeleteJob(job)));
        }
    }

    pub fn swept(&mut self, worker: WorkerId, job: JobId, answer: Answer, cluster: &mut Decider) {
        match answer {
            Answer::Inventory(stored) => {
                self.reconcile_store(worker, &stored, cluster.log, cluster.outbox)
            }
            _ => self.sweep_soon(job, worker, cluster.fleet.now()),
        }
    }

    /// Has every worker delete the data of the jobs that have got tombstones since the last call.
    pub fn delete_tombstoned(&mut self, cluster: &mut Proposer) {
        let tombstones = cluster.catalog().tables().tombstones().rev();
        let new: Vec<_> =
            tombstones.take_while(|&job| Some(job) != self.newest_tombstone).collect();
        self.newest_tombstone = new.first().copied().or(self.newest_tombstone);
        for job in new {
            for worker in cluster.outbox.sessions() {
                cluster.log.when_safe(Action::Order(worker, Order::DeleteJob(job)));
            }
        }
    }

    /// Schedules a sweep, because the worker may have stored something of this job that the catalog
    /// does not name.
    pub fn sweep_soon(&mut self, job: JobId, worker: WorkerId, now: Duration) {
        self.sweeps.insert((job, worker), now + SWEEP_DELAY);
    }

    /// Schedules a sweep of every worker if the job has published files in their stores, since tasks
    /// that lost a race will have left others. A job that failed has a tombstone instead.
    pub fn job_ended(&mut self, job: JobId, cluster: Observer) {
        if cluster.catalog().tables().version(job).and_then(Version::rule).is_some() {
            self.sweep_everywhere(job, cluster);
        }
    }

    /// The version has been cut down to the files that left its table, and no longer counts on the user's copies.
    pub(super) fn note_cut(&mut self, job: JobId, cluster: Observer) {
        self.sweep_everywhere(job, cluster);
        self.repairs.invalidate();
    }

    fn sweep_everywhere(&mut self, job: JobId, cluster: Observer) {
        for worker in cluster.outbox.sessions() {
            self.sweep_soon(job, worker, cluster.fleet.now());
        }
    }

    pub fn review(&mut self, left_to_jobs: BTreeSet<SegmentId>, cluster: &mut Director) {
        self.repairs.left_to_jobs = left_to_jobs;
        let now = cluster.fleet.now();
        let is_listing = |topic: &Topic| matches!(topic, Topic::Inventory(_));
        for (job, worker) in cluster.outbox.abandoned_copies.drain(..) {
            self.sweep_soon(job, worker, now);
        }
        for ((job, worker), _) in self.sweeps.extract_if(.., |_, at| *at <= now) {
            cluster.outbox.ask(worker, Question::Inventory(Some(job)), Topic::Sweep(job));
        }
        for (&worker, salvage) in &mut self.salvages {
            self.inventories_due.extend(salvage.due_at.take_if(|at| *at <= now).map(|_| worker));
        }
        self.ask_for_inventories(cluster.log.catalog(), cluster.outbox);
        self.input_search.review(&mut cluster.decider());
        if self.input_search.take_loss() {
            self.repairs.invalidate();
        }
        self.note_searched_stores(cluster.outbox);
        if now < self.repairs_reviewed_at + REPAIR_REVIEW_GAP {
            return;
        }
        self.repairs_reviewed_at = now;
        for worker in cluster.outbox.sessions() {
            if !self.has_listed_store(worker) && !cluster.outbox.is_asking(worker, is_listing) {
                self.inventories_due.insert(worker);
            }
            self.ask_about_found(worker, cluster.outbox);
        }
        for (job, worker) in self.trimming.review(&self.repairs.moves, &mut cluster.decider()) {
            self.sweep_soon(job, worker, cluster.fleet.now());
        }

        let is_trimming = self.trimming.has_backlog(&self.repairs.moves);
        let steps = self.repairs.review(is_trimming, cluster.observer());
        self.repairs.relinking.ask(cluster.outbox);
        cluster.fleet.set_heirs(self.repairs.copies.urgent_targets());
        self.carry_out(steps, cluster);
        self.lost_early
            .retain(|&(_, segment)| self.repairs.copies.wanted().any(|it| it == segment));
    }

    fn note_searched_stores(&self, outbox: &mut Outbox) {
        let is_sweep = |topic: &Topic| matches!(topic, Topic::Sweep(_));
        let searched = self.listed.difference(&outbox.searched_stores).copied().filter(|&worker| {
            !self.has_found_copies(worker)
                && !outbox.is_asking(worker, is_sweep)
                && self.sweeps.keys().all(|it| it.1 != worker)
        });
        let searched = Vec::from_iter(searched);
        outbox.searched_stores.extend(searched);
    }

    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, now: Duration) {
        self.repairs.copies.hear(worker, heartbeat, now);
    }

    pub fn copied(
        &mut self,
        worker: WorkerId,
        segment: SegmentId,
        result: Result<(), Fault>,
        cluster: &mut Director,
    ) {
        if self.lost_early.remove(&(worker, segment)) {
            self.sweep_soon(segment.job, worker, cluster.fleet.now());
        } else if result.is_ok() {
            self.credit(worker, segment, cluster.fleet.now(), cluster.log);
            // A copy ordered in an earlier session can outlive its table.
            let version = cluster.catalog().tables().version(segment.job);
            if version.and_then(|version| version.stored(segment)).is_none() {
                self.sweep_soon(segment.job, worker, cluster.fleet.now());
            }
        } else if matches!(result, Err(Fault::Disk(_) | Fault::DiskFull)) {
            // The file may be there, and only its sync have failed.
            self.sweep_soon(segment.job, worker, cluster.fleet.now());
        }
        let steps = self.repairs.finished(segment, worker, result, cluster.fleet.now());
        self.carry_out(steps, cluster);
    }

    /// Logs the worker as a holder of the segment. If its copy is being trimmed, its report may be
    /// older than the deletion, so it is asked again instead.
    fn credit(&mut self, worker: WorkerId, segment: SegmentId, now: Duration, log: &mut Log) {
        match self.trimming.is_deleting(worker, segment) {
            true => self.sweep_soon(segment.job, worker, now),
            false => log.must_apply(TableCommand::SetHolder { segment, worker, holds: true }),
        }
    }

    pub fn lost(&mut self, worker: WorkerId, segment: SegmentId, log: &mut Log) {
        self.repairs.invalidate();
        if !log.catalog().credits(worker, segment)
            && self.repairs.copies.wanted().any(|it| it == segment)
        {
            self.lost_early.insert((worker, segment));
        }
        self.found.entry(worker).or_default().remove(&segment);
        self.unshown.entry(worker).or_default().remove(&segment);
        log.must_apply(TableCommand::SetHolder { segment, worker, holds: false });
    }

    fn carry_out(&mut self, steps: Vec<Step>, cluster: &mut Director) {
        for step in steps {
            // The copy may land all the same, and turn out to be the only one.
            if let Step::Order(worker, Order::AbandonCopy(segment)) = step {
                self.sweep_soon(segment.job, worker, cluster.fleet.now());
            }
            cluster.carry_out(step);
        }
        cluster.outbox.repairing = self.repairs.copies.under_way().collect();
    }

    /// Deletes the garbage among a worker's segments, and notes the copies that nobody knew of.
    fn reconcile_store(
        &mut self,
        worker: WorkerId,
        stored: &[StoredCopy],
        log: &mut Log,
        outbox: &mut Outbox,
    ) {
        let mut by_job: BTreeMap<JobId, Vec<_>> = BTreeMap::new();
        stored.iter().for_each(|copy| by_job.entry(copy.segment.job).or_default().push(copy));
        let tombstones = log.catalog().tables().tombstones();
        let tombstoned = BTreeSet::from_iter(tombstones.filter(|job| by_job.contains_key(job)));
        self.delete_folders(worker, tombstoned, log);
        for (job, segments) in by_job {
            let Some(version) = log.catalog().tables().version(job) else { continue };
            let (mut orphans, mut found) = (Vec::new(), Vec::new());
            for copy in segments {
                match version.managed(copy.segment) {
                    None => orphans.push(copy.segment),
                    Some(managed) if managed.stores.contains(&worker) => {}
                    Some(ManagedFile { file, .. }) => found.extend(
                        has_same_contents(copy, file).then_some((copy.segment, file.stats)),
                    ),
                }
            }
            self.found.entry(worker).or_default().extend(found);
            // They may be the files of the job's other commit.
            if !orphans.is_empty() && !log.catalog().may_be_mended(version) {
                log.when_safe(Action::Order(worker, Order::DeleteSegments(orphans)));
            }
        }
        self.ask_about_found(worker, outbox);
    }

    fn ask_about_found(&self, worker: WorkerId, outbox: &mut Outbox) {
        // A found copy may be the only one, so it does not wait for the others.
        let due = self.found.get(&worker).filter(|it| !it.is_empty()).or(self.unshown.get(&worker));
        let copies = batch(due.into_iter().flatten().map(|(&id, &it)| (id, it)));
        if !copies.is_empty() && !outbox.is_asking(worker, |it| matches!(it, Topic::Found(_))) {
            let topic = Topic::Found(copies.iter().map(|&(segment, _)| segment).collect());
            outbox.ask(worker, Question::Confirm(copies), topic);
        }
    }

    /// The worker was asked to give these names to files that it has under others.
    pub fn relinked(
        &mut self,
        worker: WorkerId,
        names: Vec<SegmentId>,
        answer: Answer,
        cluster: &mut Decider,
    ) {
        match answer {
            Answer::MissingCopies(missing) if missing.len() < names.len() => {
                missing.into_iter().for_each(|name| self.repairs.relinking.note_missing(name))
            }
            _ => self.repairs.relinking.note_refusal(worker, cluster.fleet.now()),
        }
        // A version may have gone meanwhile, and a link whose sync has failed may be there.
        for job in BTreeSet::from_iter(names.iter().map(|name| name.job)) {
            cluster.outbox.ask(worker, Question::Inventory(Some(job)), Topic::Sweep(job));
        }
    }

    /// Credits the worker with the copies that it has confirmed, unless it has reported them lost
    /// since it was asked.
    pub fn found_confirmed(
        &mut self,
        worker: WorkerId,
        mut asked: Vec<SegmentId>,
        answer: Answer,
        cluster: &mut Decider,
    ) {
        if let Answer::MissingCopies(missing) = &answer {
            for &segment in &asked {
                let was_unshown =
                    self.unshown.entry(worker).or_default().remove(&segment).is_some();
                if was_unshown && missing.contains(&segment) {
                    self.lost(worker, segment, cluster.log);
                }
            }
        }
        let found = self.found.entry(worker).or_default();
        asked.retain(|segment| found.remove(segment).is_some());
        for segment in asked {
            match &answer {
                Answer::MissingCopies(missing) if missing.contains(&segment) => {}
                Answer::MissingCopies(_) => {
                    self.credit(worker, segment, cluster.fleet.now(), cluster.log)
                }
                _ => self.sweep_soon(segment.job, worker, cluster.fleet.now()),
            }
        }
        // A disk that fails is asked again only at the next review.
        if matches!(answer, Answer::MissingCopies(_)) {
            self.ask_about_found(worker, cluster.outbox);
        }
    }
}

/// A worker that had no session when a load failed was not told of that. An upload that is still on its
/// way there is in no listing, and would be stored for good.
fn end_failed_uploads(worker: WorkerId, log: &mut Log) {
    let catalog = log.catalog();
    let is_failed_load = |&job: &JobId| {
        catalog.jobs().ended(job).is_some_and(|ended| {
            matches!(ended.job.request.work, Work::Load { .. })
                && !matches!(ended.outcome, Outcome::Committed(_))
        })
    };
    let recent = catalog.tables().tombstones().rev().take(RECENT_TOMBSTONES);
    for job in Vec::from_iter(recent.filter(is_failed_load)) {
        log.when_safe(Action::Order(worker, Order::DeleteJob(job)));
    }
}

fn has_same_contents(copy: &StoredCopy, file: &TableFile) -> bool {
    (copy.bytes, copy.checksum) == (file.stats.bytes, file.stats.checksum)
}
