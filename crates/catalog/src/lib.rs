//! The state that the coordinator quorum replicates: the roster, the tables, the jobs with their
//! ledgers, and the tombstones.
//!
//! It changes only by [`Command`]s, each of which is checked here, where the order is final. A
//! commit and a cancel that race, or two jobs into one table, are settled by which comes first.
//! Claims and rates are not here: a new leader learns them from the workers.

mod command;
mod intents;
mod jobs;
mod tables;

use lazyjoin_chronicle::Annals;
use lazyjoin_ledger::{Confirmations, Entry};
use lazyjoin_model::{
    Failure, JobId, JobRequest, Leftovers, Outcome, Plan, Redundancy, Roster, Seating, SegmentId,
    Summary, Table, WorkerId,
};
use serde::{Deserialize, Serialize};

pub use command::{Batch, Command, Denial};
pub use jobs::{Ended, Job, Jobs, Join};
pub use tables::{Tables, Version};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Catalog {
    /// How many commands have been applied.
    sequence: u64,
    roster: Roster,
    /// Absent until a coordinator has been replaced.
    seating: Option<Seating>,
    tables: Tables,
    jobs: Jobs,
    leftovers: Vec<Leftovers>,
    annals: Annals,
}

impl Catalog {
    /// Applies the batch unless it was applied before. Returns whether it is now in effect.
    pub fn apply_batch(&mut self, batch: Batch) -> bool {
        let end = batch.end();
        if batch.start == self.sequence {
            for command in batch.commands {
                // The leader has applied each to a copy of this state, and acted on the verdict.
                let _verdict = self.apply(command);
            }
        }
        self.sequence == end
    }

    /// A denied command changes nothing but the sequence.
    pub fn apply(&mut self, command: Command) -> Result<(), Denial> {
        self.sequence += 1;
        match command {
            Command::Lead => {}
            Command::HandOver => self.jobs.count_handover(),
            Command::Enrol(member) => self.roster.enrol(member),
            Command::SetRetiring(worker, losses) => self.roster.set_retiring(worker, losses),
            Command::Retire(worker) => {
                self.roster.remove(worker);
                self.tables.remove_holder(worker);
            }
            Command::Reseat(seating) => {
                if self.seating.as_ref().map_or(0, |last| last.version) < seating.version {
                    self.seating = Some(seating);
                }
            }
            Command::Submit { job, request, redundancy, plan } => {
                self.submit(job, *request, redundancy, plan)?;
            }
            Command::Enter(job, entry) => self.enter(job, entry)?,
            Command::Commit { job, confirmations, summary } => {
                self.commit(job, &confirmations, *summary)?;
            }
            Command::Publish { table, summary } => self.publish(table, *summary)?,
            Command::Kept(job) => self.tables.note_kept(job),
            Command::Fail(job, failure) => {
                self.check_revocable(job)?;
                self.end(job, Outcome::Failed(failure));
            }
            Command::Intend { job, intent, summary } => self.intend(job, intent, *summary)?,
            Command::Settle { job, is_ours } => self.settle(job, is_ours)?,
            Command::Tidied(job) => self.leftovers.retain(|it| it.job != job),
            Command::Drop { table, version } => {
                self.tables.unname(&table, version);
                self.bury_unused();
            }
            Command::Chronicle { job, name, chronicle } => self.annals.write(job, name, chronicle),
            Command::SetHolder { segment, worker, holds } => {
                self.set_holder(segment, worker, holds)
            }
        }
        Ok(())
    }

    fn submit(
        &mut self,
        job: JobId,
        request: JobRequest,
        redundancy: Redundancy,
        plan: Option<Plan>,
    ) -> Result<(), Denial> {
        self.check_target(&request)?;
        for input in plan.iter().flat_map(|plan| [plan.inputs.left, plan.inputs.right]) {
            self.tables.version(input).ok_or_else(|| Failure::NoSuchTable(input.to_string()))?;
        }
        Ok(self.jobs.start(job, request, redundancy, plan)?)
    }

    fn enter(&mut self, job: JobId, entry: Entry) -> Result<(), Denial> {
        self.check_revocable(job)?;
        let join = self.jobs.join_mut(job).ok_or(Denial::NotRunning)?;
        Ok(join.ledger.enter(entry, &self.roster)?)
    }

    fn commit(
        &mut self,
        job: JobId,
        confirmations: &Confirmations,
        summary: Summary,
    ) -> Result<(), Denial> {
        let join = self.jobs.join(job).ok_or(Denial::NotRunning)?;
        let files = join.ledger.manifest(confirmations, &self.roster)?;
        self.publish(Table { job, schema: join.plan.result.clone(), files }, summary)
    }

    /// The one step in which a table appears, whole.
    fn publish(&mut self, table: Table, summary: Summary) -> Result<(), Denial> {
        let id = table.job;
        let job = self.jobs.running(id).ok_or(Denial::NotRunning)?;
        job.request.destination().map_or(Ok(()), |_| Err(Denial::OtherWay))?;
        self.check_target(&job.request)?;
        let version = Version::new(table, job.redundancy, &self.roster)?;
        let summary = Summary {
            rows: version.table.rows(),
            bytes: version.table.bytes(),
            files: version.table.files.len() as u64,
            redundancy: version.redundancy,
            ..summary
        };
        self.tables.publish(job.request.into.clone(), version);
        self.end(id, Outcome::Committed(summary));
        Ok(())
    }

    pub fn check_target(&self, request: &JobRequest) -> Result<(), Failure> {
        match self.tables.named(&request.into) {
            Some(_) if !request.replace => Err(Failure::TableExists(request.into.clone())),
            _ => Ok(()),
        }
    }

    fn end(&mut self, job: JobId, outcome: Outcome) {
        if self.note_leftovers(job, &outcome) || matches!(outcome, Outcome::Failed(_)) {
            self.tables.bury(job);
        }
        self.jobs.end(job, outcome);
        self.bury_unused();
    }

    /// A version that was replaced or dropped lives on while a join reads it.
    fn bury_unused(&mut self) {
        self.tables.bury_unnamed(|version| self.jobs.is_reading(version));
    }

    fn set_holder(&mut self, segment: SegmentId, worker: WorkerId, holds: bool) {
        if self.roster.get(worker).is_some() {
            self.tables.set_holder(segment, worker, holds);
        }
    }

    /// Whether a manifest or a ledger counts on this worker's copy.
    pub fn credits(&self, worker: WorkerId, segment: SegmentId) -> bool {
        let published = self.tables.version(segment.job).and_then(|it| it.stored(segment));
        let accepted = self.jobs.join(segment.job).and_then(|it| it.ledger.segment(segment));
        published.is_some_and(|file| file.holders.contains(&worker))
            || accepted.is_some_and(|accepted| accepted.is_held_by(worker))
    }

    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn seating(&self) -> Option<&Seating> {
        self.seating.as_ref()
    }

    pub fn tables(&self) -> &Tables {
        &self.tables
    }

    pub fn annals(&self) -> &Annals {
        &self.annals
    }

    pub fn jobs(&self) -> &Jobs {
        &self.jobs
    }
}
