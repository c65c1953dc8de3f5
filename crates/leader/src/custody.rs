//! Looks after stored data once its job has ended: makes lost copies again, and deletes garbage.
//!
//! Data is deleted for two reasons only: its job has a tombstone, or its job has committed a
//! manifest that does not name it. Data of a job that the catalog does not know is left alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::{Catalog, Command};
use lazyjoin_model::{Checksum, JobId, SegmentId, WorkerId};
use lazyjoin_placement::Step;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Heartbeat, Order, Question};

use crate::outbox::Topic;
use crate::repairs::Repairs;
use crate::{Action, Cluster};

/// Time for the workers to stop an ended job's claims, whose segments would else be overlooked.
const SWEEP_DELAY: Duration = Duration::from_secs(2);
const REPAIR_REVIEW_GAP: Duration = Duration::from_millis(500);

pub(crate) struct Custody {
    /// The workers that have listed their store in their present session.
    shown: BTreeSet<WorkerId>,
    inventories_due: BTreeSet<WorkerId>,
    repairs: Repairs,
    repairs_reviewed_at: Duration,
    newest_tombstone: Option<JobId>,
    /// When each worker is due to list what it has of a job.
    sweeps: BTreeMap<(JobId, WorkerId), Duration>,
}

impl Custody {
    /// Older tombstones are acted on as each worker lists its store.
    pub fn new(catalog: &Catalog) -> Custody {
        Custody {
            shown: BTreeSet::new(),
            inventories_due: BTreeSet::new(),
            repairs: Repairs::default(),
            repairs_reviewed_at: Duration::ZERO,
            newest_tombstone: catalog.tables().tombstones().next_back(),
            sweeps: BTreeMap::new(),
        }
    }

    pub fn has_shown(&self, worker: WorkerId) -> bool {
        self.shown.contains(&worker)
    }

    pub fn is_repairing(&self) -> bool {
        self.repairs.copies.wanted().len() > 0
    }

    pub fn forget(&mut self, worker: WorkerId) {
        self.shown.remove(&worker);
        self.repairs.copies.forget(worker);
        self.repairs.unsettle();
    }

    /// Has the worker list its store, at the next review.
    pub fn take_inventory(&mut self, worker: WorkerId) {
        self.inventories_due.insert(worker);
    }

    /// One pass over all files serves all the workers that have come since the last.
    fn ask_for_inventories(&mut self, cluster: &mut Cluster) {
        if self.inventories_due.is_empty() {
            return;
        }
        let due = std::mem::take(&mut self.inventories_due).into_iter();
        let mut credited = BTreeMap::from_iter(due.map(|worker| (worker, Vec::new())));
        let catalog = cluster.catalog();
        let files = catalog.tables().versions().flat_map(|version| &version.table.files);
        let published = files.filter_map(|file| Some((file.location.segment()?, &file.holders)));
        let published = published.flat_map(|(id, all)| all.iter().map(move |&holder| (id, holder)));
        let joins = catalog.jobs().all_running().iter().flat_map(|job| &job.join);
        let accepted = joins.flat_map(|join| join.ledger.segments());
        let accepted = accepted.flat_map(|it| it.holders().map(|holder| (it.segment.id, holder)));
        for (segment, holder) in published.chain(accepted) {
            credited.entry(holder).and_modify(|segments| segments.push(segment));
        }
        for (worker, segments) in credited {
            cluster.outbox.ask(worker, Question::Inventory(None), Topic::Inventory(segments));
        }
    }

    /// Returns the copies that the worker was credited with, and does not have.
    pub fn inventory(
        &mut self,
        worker: WorkerId,
        mut credited: Vec<SegmentId>,
        answer: Answer,
        cluster: &mut Cluster,
    ) -> Vec<SegmentId> {
        let Answer::Inventory(stored) = answer else { return Vec::new() };
        let listed: BTreeSet<_> = stored.iter().map(|&(segment, ..)| segment).collect();
        credited.retain(|segment| !listed.contains(segment));
        self.shown.insert(worker);
        sort_out(worker, &stored, cluster);
        credited
    }

    pub fn swept(&mut self, worker: WorkerId, job: JobId, answer: Answer, cluster: &mut Cluster) {
        match answer {
            Answer::Inventory(stored) => sort_out(worker, &stored, cluster),
            _ => self.sweep_soon(job, worker, cluster),
        }
    }

    pub fn delete_buried(&mut self, cluster: &mut Cluster) {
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

    /// The worker may have stored something of this job that the catalog does not name.
    pub fn sweep_soon(&mut self, job: JobId, worker: WorkerId, cluster: &Cluster) {
        self.sweeps.insert((job, worker), cluster.fleet.now() + SWEEP_DELAY);
    }

    pub fn review(&mut self, cluster: &mut Cluster) {
        let now = cluster.fleet.now();
        let is_listing = |topic: &Topic| matches!(topic, Topic::Inventory(_));
        for ((job, worker), _) in self.sweeps.extract_if(.., |_, at| *at <= now) {
            cluster.outbox.ask(worker, Question::Inventory(Some(job)), Topic::Sweep(job));
        }
        self.ask_for_inventories(cluster);
        if now < self.repairs_reviewed_at + REPAIR_REVIEW_GAP {
            return;
        }
        self.repairs_reviewed_at = now;
        for worker in cluster.outbox.sessions() {
            if !self.has_shown(worker) && !cluster.outbox.is_asking(worker, is_listing) {
                self.take_inventory(worker);
            }
        }
        self.repair(cluster);
    }

    fn repair(&mut self, cluster: &mut Cluster) {
        let steps = self.repairs.review(cluster);
        self.carry_out(steps, cluster);
    }

    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, cluster: &Cluster) {
        self.repairs.copies.hear(worker, heartbeat, cluster.fleet.now());
    }

    pub fn copied(
        &mut self,
        worker: WorkerId,
        segment: SegmentId,
        result: Result<(), Fault>,
        cluster: &mut Cluster,
    ) {
        let mut steps = Vec::new();
        if result.is_ok() {
            cluster.log.apply_surely(Command::SetHolder { segment, worker, holds: true });
            // A copy ordered in an earlier session can outlive its table.
            let version = cluster.catalog().tables().version(segment.job);
            if version.and_then(|version| version.stored(segment)).is_none() {
                self.sweep_soon(segment.job, worker, cluster);
            }
        } else if matches!(result, Err(Fault::Disk(_) | Fault::DiskFull)) {
            // The file may be there, and only its sync have failed.
            self.sweep_soon(segment.job, worker, cluster);
        }
        self.repairs.copies.finished(segment, worker, result, cluster.fleet.now(), &mut steps);
        self.carry_out(steps, cluster);
    }

    pub fn lost(&mut self, worker: WorkerId, segment: SegmentId, cluster: &mut Cluster) {
        self.repairs.unsettle();
        cluster.log.apply_surely(Command::SetHolder { segment, worker, holds: false });
    }

    fn carry_out(&mut self, steps: Vec<Step>, cluster: &mut Cluster) {
        for step in steps {
            // The copy may land all the same, and turn out to be the only one.
            if let Step::Order(worker, Order::AbandonCopy(segment)) = step {
                self.sweep_soon(segment.job, worker, cluster);
            }
            cluster.carry_out(step);
        }
    }
}

/// Deletes the garbage among a worker's segments, and notes the copies that nobody knew of.
fn sort_out(worker: WorkerId, stored: &[(SegmentId, u64, Checksum)], cluster: &mut Cluster) {
    let mut by_job: BTreeMap<JobId, Vec<_>> = BTreeMap::new();
    for &(segment, bytes, checksum) in stored {
        by_job.entry(segment.job).or_default().push((segment, bytes, checksum));
    }
    let buried: BTreeSet<_> =
        cluster.catalog().tables().tombstones().filter(|job| by_job.contains_key(job)).collect();
    for &job in &buried {
        cluster.log.when_safe(Action::Order(worker, Order::DeleteJob(job)));
    }
    for (job, segments) in by_job {
        let Some(version) = cluster.catalog().tables().version(job) else { continue };
        let (mut orphans, mut found) = (Vec::new(), Vec::new());
        for (segment, bytes, checksum) in segments {
            match version.stored(segment) {
                None => orphans.push(segment),
                Some(file) if file.holders.contains(&worker) => {}
                Some(file) if (file.facts.bytes, file.facts.checksum) == (bytes, checksum) => {
                    found.push(segment);
                }
                Some(_) => {}
            }
        }
        for segment in found {
            cluster.log.apply_surely(Command::SetHolder { segment, worker, holds: true });
        }
        if !orphans.is_empty() {
            cluster.log.when_safe(Action::Order(worker, Order::DeleteSegments(orphans)));
        }
    }
}
