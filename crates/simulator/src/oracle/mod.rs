//! Judges a run by what truly happened: what is on the disks, what the quorum logged, and what the
//! clients were told. It never asks the leader, and does not use the ledger's arithmetic.

mod deadline;
mod endings;
mod liveness;
mod replies;
mod results;
mod retirements;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use lazyjoin_catalog::{Catalog, Command};
use lazyjoin_leader::Ticket;
use lazyjoin_ledger::Entry;
use lazyjoin_model::{
    Address, Cover, FileFacts, JobId, Outcome, SegmentId, Sides, Span, SplitId, Work,
};
use lazyjoin_protocol::client::Request;

use crate::data::{Content, Gist};
use crate::stage::{Moment, Stage, note, variant};
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A committed join has each cell of its result exactly once.
    Exact,
    /// Each file of a committed table was synced on two machines.
    Durable,
    /// What a client is told is logged, current and never taken back.
    Final,
    /// Nothing that a commit names, or may yet name, is deleted.
    Kept,
    /// A job fails only for a reason that is true, and which it names.
    Justified,
    /// Every job ends.
    Ends,
    /// Lost copies are made again.
    Repaired,
    /// Garbage is deleted, and then the leader rests.
    Tidy,
    Bounded,
    NoPanic,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

/// A scan of a window by one host, or a join of some cells.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effort {
    Scan(SplitId, Span, usize),
    Join(Cover),
}

/// The history that verdicts rest on.
#[derive(Default)]
pub struct Facts {
    pub has_seen_faults: bool,
    pub is_sluggish: bool,
    pub has_lost_input: bool,
    /// When a fault last struck or healed, a term began, or a job began or ended.
    disturbed_at: Duration,
    /// When a fault last struck or healed.
    pub healed_at: Duration,
    workload: deadline::Workload,
    pub leader_acted_at: Duration,
    pub corruptions: BTreeMap<JobId, u32>,
    retired: BTreeSet<Address>,
    /// Jobs whose client died.
    pub abandoned: BTreeSet<JobId>,
    /// Every file that was ever stored under each id, and when.
    written: BTreeMap<SegmentId, Vec<(Rc<Content>, Duration)>>,
    /// By ticket, with the time of sending.
    requests: Vec<(Request, Duration)>,
    /// The files of the tables that each join named, as they were when it was logged.
    inputs: BTreeMap<JobId, Sides<Vec<FileFacts>>>,
    /// For each split, the partitions that have been sent to claims over those splits. The pieces
    /// of a hot partition each need the same rows.
    sent: BTreeMap<(JobId, SplitId, Sides<Span>), Vec<bool>>,
    joined: BTreeSet<Gist>,
    copied: BTreeSet<Gist>,
    /// The furthest that each scan and join has come.
    computed: BTreeMap<(JobId, Effort), u64>,
    /// When something was last scanned, sent, joined, copied or covered for the first time.
    progressed_at: Duration,
    /// The same for each job, or when it last waited behind another, or its ledger changed.
    stirred_at: BTreeMap<JobId, Duration>,
    /// The most cells that each join's ledger has covered, and when any ledger last changed.
    covered_max: BTreeMap<JobId, u128>,
    entered_at: Duration,
    /// By name: when the job's end was logged, and at which index.
    ended: BTreeMap<String, (Duration, u64)>,
    /// By name: each version of a table, and since when.
    versions: BTreeMap<String, Vec<(Option<JobId>, Duration)>>,
}

impl Facts {
    pub fn note_written(&mut self, id: SegmentId, content: Rc<Content>, now: Duration) {
        self.written.entry(id).or_default().push((content, now));
    }

    pub fn note_joined(&mut self, content: &Content, now: Duration) {
        if let Some(origin) = content.origin.as_ref().filter(|it| self.joined.insert(it.gist())) {
            self.note_progress(origin.job, now);
        }
    }

    /// Only where processors are sluggish can one scan or join take long enough to need this.
    pub fn note_computed(&mut self, job: JobId, effort: Effort, steps: u64, now: Duration) {
        if !self.is_sluggish {
            return;
        }
        let steps_max = self.computed.entry((job, effort)).or_default();
        if steps > *steps_max {
            *steps_max = steps;
            self.note_progress(job, now);
        }
    }

    /// The time since a ledger last changed, or anything disturbed the cluster.
    fn unlogged_for(&self, now: Duration) -> Duration {
        now - self.disturbed_at.max(self.entered_at)
    }

    pub fn note_progress(&mut self, job: JobId, now: Duration) {
        self.progressed_at = now;
        self.stirred_at.insert(job, now);
    }

    /// Work may have been lost, and to do it again is progress.
    pub fn note_disturbance(&mut self, now: Duration) {
        self.disturbed_at = now;
        (self.sent, self.joined, self.copied, self.computed) = Default::default();
    }

    /// Returns whether any of these cells is being sent for the first time.
    pub fn note_sent(&mut self, job: JobId, split: SplitId, cover: Cover) -> bool {
        let Cover { partitions, splits } = cover;
        let sent = self.sent.entry((job, split, splits)).or_default();
        sent.resize(sent.len().max(partitions.end as usize), false);
        let cells = &mut sent[partitions.start as usize..partitions.end as usize];
        let is_new = cells.contains(&false);
        cells.fill(true);
        is_new
    }

    /// Returns whether no file with the same rows was copied before.
    pub fn note_copying(&mut self, content: &Content) -> bool {
        content.origin.as_ref().is_some_and(|origin| self.copied.insert(origin.gist()))
    }

    fn note_entry(&mut self, job: JobId, entry: &Entry, catalog: &Catalog, now: Duration) {
        let segments = catalog.jobs().join(job).into_iter().flat_map(|join| join.ledger.segments());
        let covered = segments.map(|accepted| accepted.segment.cover.cells()).sum();
        let covered_max = self.covered_max.entry(job).or_default();
        if covered > *covered_max || matches!(entry, Entry::Redo { .. }) {
            (*covered_max, self.progressed_at) = (covered, now);
            self.copied.clear();
            self.computed.retain(|&(of, _), _| of != job);
        }
        self.stirred_at.insert(job, now);
        self.entered_at = now;
    }

    pub fn note_request(&mut self, request: Request, now: Duration) -> Ticket {
        self.requests.push((request, now));
        Ticket(self.requests.len() as u64 - 1)
    }
}

impl World {
    pub fn apply_and_judge(&mut self, command: Command) {
        note!(self.stage, "LOG {}", brief(&command));
        let ending = match command {
            Command::Fail(job, _) => Some(job),
            _ => command.publishes(),
        };
        let ending = ending.and_then(|job| self.quorum.catalog.jobs().running(job)).cloned();
        if let (Command::Fail(_, failure), Some(job)) = (&command, &ending) {
            self.judge_failure(job, failure);
        }
        if let Command::Retire(worker) = command {
            self.judge_retirement(worker);
        }
        if self.quorum.catalog.apply(command.clone()).is_err() {
            return;
        }
        if let Command::Submit { job, .. } | Command::Enter(job, Entry::Redo { .. }) = command
            && let Some(job) = self.quorum.catalog.jobs().running(job).cloned()
        {
            match command {
                Command::Submit { .. } => self.note_submitted(&job),
                _ => self.note_redone(&job),
            }
        }
        let (catalog, stage) = (&self.quorum.catalog, &mut self.stage);
        match &command {
            Command::Submit { job, request, .. } => {
                stage.facts.note_disturbance(stage.now);
                if let Work::Join(join) = &request.work {
                    let files = |name: &String| {
                        let files = catalog.tables().named(name).map(|it| &it.table.files);
                        files.into_iter().flatten().map(|file| file.facts).collect()
                    };
                    stage.facts.inputs.insert(*job, join.tables.map(files));
                }
            }
            Command::Enter(job, entry) => {
                stage.facts.note_entry(*job, entry, catalog, stage.now);
                match entry {
                    Entry::Accept(..) => stage.reach(Moment::SegmentAccepted),
                    Entry::Totals(..) => {}
                    entry => stage.count(format!("path: a ledger took {}", variant(entry))),
                }
            }
            Command::SetRetiring(..) => {
                stage.facts.has_seen_faults = true;
                stage.facts.note_disturbance(stage.now);
            }
            Command::Drop { table, .. } => note_version(table, catalog, stage),
            _ => {}
        }
        let Some(job) = ending else { return };
        note_version(&job.request.into, catalog, stage);
        stage.facts.note_disturbance(stage.now);
        stage.facts.ended.insert(job.request.name.clone(), (stage.now, self.quorum.index));
        let work = variant(&job.request.work);
        match catalog.jobs().named(&job.request.name).and_then(|(_, outcome)| outcome).cloned() {
            Some(Outcome::Committed(summary)) => {
                stage.count(format!("ending: {work} committed"));
                self.judge_table(&job, &summary);
            }
            Some(Outcome::Failed(failure)) => {
                stage.count(format!("ending: {work} failed: {}", variant(&failure)));
            }
            None => stage.violate(Promise::Final, "an ended job has no outcome".into()),
        }
    }
}

/// A worker is about to delete one segment of `job`, or all.
pub fn judge_deletion(
    job: JobId,
    segment: Option<SegmentId>,
    catalog: &Catalog,
    stage: &mut Stage,
) {
    let is_garbage = match (catalog.tables().version(job), segment) {
        (Some(version), Some(segment)) => version.stored(segment).is_none(),
        (Some(_), None) => false,
        (None, _) => catalog.tables().tombstones().any(|buried| buried == job),
    };
    let plans = catalog.jobs().all_running().iter().flat_map(|job| &job.join).map(|it| &it.plan);
    let is_read = plans.flat_map(|plan| [plan.inputs.left, plan.inputs.right]).any(|it| it == job);
    if !is_garbage || catalog.jobs().running(job).is_some() || (is_read && segment.is_none()) {
        stage.violate(Promise::Kept, format!("{segment:?} of job {job} is deleted while needed"));
    }
}

fn note_version(table: &str, catalog: &Catalog, stage: &mut Stage) {
    let version = catalog.tables().named(table).map(|version| version.table.job);
    stage.facts.versions.entry(table.into()).or_default().push((version, stage.now));
}

fn brief(command: &Command) -> String {
    match command {
        Command::Submit { job, request, plan, redundancy } => {
            let extent = plan.as_ref().map(|plan| plan.extent());
            format!("Submit {job:?} {request:?} {redundancy:?} {extent:?}")
        }
        Command::Commit { job, confirmations, .. } => format!("Commit {job:?} {confirmations:?}"),
        Command::Publish { table, .. } => {
            let files = table.files.iter().map(|file| (&file.location, &file.holders));
            format!("Publish {:?} {:?}", table.job, Vec::from_iter(files))
        }
        command => format!("{command:?}"),
    }
}
