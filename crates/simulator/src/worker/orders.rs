//! What a worker does on each order.

use lazyjoin_catalog::Catalog;
use lazyjoin_model::{JobId, SegmentId, Span};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Event, JobEvent, JobOrder, Order};

use super::chores::{Chore, Task};
use super::{Job, OpenClaim, Process};
use crate::host::{Gear, host_at};
use crate::oracle::judge_deletion;
use crate::stage::{Stage, variant};

impl Process {
    /// `catalog` is the quorum's, against which deletions are judged.
    pub(super) fn obey(
        &mut self,
        order: Order,
        gear: &mut Gear,
        catalog: &Catalog,
        stage: &mut Stage,
    ) {
        self.has_news |= !matches!(order, Order::Pace { .. });
        match order {
            Order::Pace { every, .. } => self.pace = every,
            Order::Dismiss => self.is_dismissed = true,
            Order::Coordinators(_) => {}
            Order::Peers(peers) => {
                self.roster.extend(peers.iter().map(|(worker, at)| (*worker, host_at(at))));
            }
            Order::Open(brief) => {
                self.pulling.open(brief.job, brief.extent, brief.spec.how);
                let window = Span::new(0, brief.extent.partitions);
                let (runs, claims, traffic, lacks_scratch) = Default::default();
                let job = Job { brief, window, runs, claims, traffic, lacks_scratch };
                self.jobs.entry(job.brief.job).or_insert(job);
            }
            Order::Job(job, order) => self.obey_for_job(job, order, gear, stage),
            Order::Close(job) => self.close(job),
            Order::Copy { segment, facts, from } => self.copy(segment, facts, from),
            // The largest seeds just make a crowd. Loans are not modelled, so each fails as missing.
            Order::Borrow { copy, facts, lenders, .. } => self.copy(copy, facts, lenders[0]),
            Order::AbandonCopy(segment) => self.abandon_copies(|id| id == segment),
            Order::DeleteJob(job) => {
                judge_deletion(job, None, catalog, stage);
                self.close(job);
                self.deleted_jobs.insert(job);
                gear.disk.store.retain(|segment, _| segment.job != job);
            }
            Order::DeleteSegments(segments) => {
                for segment in segments {
                    judge_deletion(segment.job, Some(segment), catalog, stage);
                    self.abandon_copies(|id| id == segment);
                    self.release(segment);
                    self.proven.remove(&segment);
                    gear.disk.store.remove(&segment);
                }
            }
            Order::Ask(number, question) => {
                self.chores.push(Chore::on_disk(Task::Answer(number, question), stage));
            }
        }
    }

    fn obey_for_job(&mut self, id: JobId, order: JobOrder, gear: &Gear, stage: &mut Stage) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        match order {
            JobOrder::Window(window) => {
                if std::mem::replace(&mut job.window, window) != window {
                    stage.count("path: a window slid".into());
                    job.runs.clear();
                    self.chores.retain(|chore| chore.scans(id).is_none());
                    self.pulling.forget_sources(id);
                }
            }
            JobOrder::Scan(scan) => {
                if let Some(runs) = job.runs.get(&scan.split) {
                    let event = Event::Job(id, JobEvent::Scanned(runs.scanned.clone()));
                    self.emit(event, stage);
                } else if self.chores.iter().all(|chore| chore.scans(id) != Some(scan.split)) {
                    let bytes = scan.facts.bytes / u64::from(scan.part.count);
                    self.chores.push(Chore::computing(Task::Scan(id, scan), bytes, gear));
                }
            }
            JobOrder::Forget(split) => {
                job.runs.remove(&split);
                self.chores.retain(|chore| chore.scans(id) != Some(split));
            }
            JobOrder::Sources(sources) => self.pulling.set_sources(id, sources.iter()),
            JobOrder::Claim(claim) => {
                if job.claims.values().any(|open| open.claim.cover.overlaps(claim.cover)) {
                    stage.count("path: a worker was given cells that it already had".into());
                }
                let (read, block_bytes, is_fetched, written) = Default::default();
                let open = OpenClaim { claim, read, block_bytes, is_fetched, written };
                assert!(job.claims.insert(claim.id, open).is_none(), "a claim was given twice");
                self.pulling.claim(claim);
            }
            JobOrder::Release(claim) => self.release(claim),
        }
    }

    fn close(&mut self, job: JobId) {
        self.jobs.remove(&job);
        self.pulling.close(job);
        self.transfers.retain(|transfer| transfer.segment.job != job);
        self.chores.retain(|chore| chore.job() != Some(job));
    }

    pub(super) fn release(&mut self, id: SegmentId) {
        if let Some(job) = self.jobs.get_mut(&id.job) {
            job.claims.remove(&id);
        }
        self.pulling.release(id);
        self.has_news = true;
        self.transfers.retain(|transfer| transfer.segment != id || transfer.is_copy());
        self.chores.retain(
            |chore| !matches!(chore.task, Task::Join(of) | Task::SyncWritten(of, _) if of == id),
        );
    }

    pub(super) fn fail_claim(&mut self, id: SegmentId, fault: Fault, stage: &mut Stage) {
        stage.count(format!("path: a claim failed: {}", variant(&fault)));
        self.release(id);
        self.emit(Event::Job(id.job, JobEvent::ClaimFailed(id, fault)), stage);
    }

    pub(super) fn abandon_copies(&mut self, is_doomed: impl Fn(SegmentId) -> bool) {
        self.transfers.retain(|transfer| !(transfer.is_copy() && is_doomed(transfer.segment)));
        self.chores.retain(|chore| !matches!(chore.task, Task::SyncCopy(id) if is_doomed(id)));
    }
}
