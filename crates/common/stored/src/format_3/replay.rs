//! What each command did to the catalog in 0.1. `None` is a denial, which changes only the sequence.

use std::collections::BTreeSet;

use super::ledger::Ledger;
use super::requests::{Failure, JobRequest};
use super::types::{
    Batch, Catalog, Command, Job, Join, Outcome, Summary, Table, TableFile, Version,
};
use crate::format_4::{
    Confirmations, JobId, Location, Plan, Redundancy, Roster, WorkerId, WorkerRecord,
};

const RUNNING_MAX: usize = 64;
const ENDED_MAX: usize = 10_000;
const DETAILED_MAX: usize = 50;
const HISTORIES_MAX: usize = 400;
const RETIRED_MAX: usize = 1024;
const TOMBSTONES_MAX: usize = 20_000;

impl Catalog {
    /// A batch may have been logged more than once.
    pub fn apply_batch(&mut self, batch: Batch) {
        if batch.start == self.sequence {
            for command in batch.commands {
                self.sequence += 1;
                self.apply(command);
            }
        }
    }

    fn apply(&mut self, command: Command) -> Option<()> {
        match command {
            Command::Lead
            | Command::HandOver
            | Command::ManifestStored(_)
            | Command::OrphansDeleted(_) => {}
            Command::Enrol(record) => enrol(&mut self.roster, record),
            Command::SetRetiring(worker, loss) => {
                self.roster.retiring.remove(&worker);
                member(&self.roster, worker)?;
                self.roster.retiring.insert(worker, loss?);
            }
            Command::Retire(worker) => {
                for file in self.versions.values_mut().flat_map(|it| &mut it.table.files) {
                    file.holders.retain(|&holder| holder != worker);
                }
                retire(&mut self.roster, worker)?;
            }
            Command::ChangeMembership(membership) => {
                if self.membership.as_ref().map_or(0, |last| last.version) < membership.version {
                    self.membership = Some(membership);
                }
            }
            Command::Submit { job, request, redundancy, plan } => {
                self.submit(job, *request, redundancy, plan)?
            }
            Command::Enter(job, entry) => {
                revocable(&mut self.running, job)?
                    .join
                    .as_mut()?
                    .ledger
                    .enter(entry, &self.roster)?;
            }
            Command::Commit { job, confirmations, summary } => {
                let join = self.running.iter().find(|it| it.id == job)?.join.as_ref()?;
                let files = join.ledger.manifest(&confirmations, &self.roster)?;
                self.publish(Table { job, schema: join.plan.result.clone(), files }, summary)?;
            }
            Command::Publish { table, summary } => self.publish(table, summary)?,
            Command::Fail(job, failure) => {
                revocable(&mut self.running, job)?;
                self.end(job, Outcome::Failed(failure))?;
            }
            Command::Drop { table, version } => {
                if self.names.get(&table) == Some(&version) {
                    self.names.remove(&table);
                }
                self.tombstone_unused();
            }
            Command::SetHolder { segment, worker, holds } => {
                member(&self.roster, worker)?;
                let files = &mut self.versions.get_mut(&segment.job)?.table.files;
                let location = Location::Store(segment);
                let at = files.binary_search_by(|file| file.location.cmp(&location)).ok()?;
                files[at].holders.retain(|&holder| holder != worker);
                files[at].holders.extend(holds.then_some(worker));
            }
            Command::Intend { job, intent, summary } => {
                let job = revocable(&mut self.running, job)?;
                let join = job.request.destination().and(job.join.as_mut())?;
                let files = join.ledger.manifest(&Confirmations::new(), &self.roster)?;
                let summary = Summary { table_version: Some(intent.version), ..summary };
                join.intent =
                    Some((intent, with_totals(summary, &files, Some(Redundancy::ObjectStore))));
            }
            Command::Settle { job: id, is_ours } => {
                let job = self.running.iter_mut().find(|it| it.id == id)?;
                let table = job.request.destination()?.into();
                let (intent, summary) = job.join.as_mut()?.intent.take()?;
                let conflict = Failure::CommitConflict { table, version: intent.version };
                self.end(
                    id,
                    if is_ours { Outcome::Committed(summary) } else { Outcome::Failed(conflict) },
                )?;
            }
            Command::JobHistory { job, name, history } => {
                self.histories.retain(|it| it.0 != job);
                self.histories.push_front((job, name, history));
                self.histories.truncate(HISTORIES_MAX);
            }
        }
        Some(())
    }

    fn submit(
        &mut self,
        id: JobId,
        request: JobRequest,
        redundancy: Redundancy,
        plan: Option<Plan>,
    ) -> Option<()> {
        let mut inputs = plan.iter().flat_map(|plan| [plan.inputs.left, plan.inputs.right]);
        let may_start = self.may_write(&request)
            && inputs.all(|input| self.versions.contains_key(&input))
            && !self.ended.contains_key(&request.name)
            && self.running.iter().all(|job| job.request.name != request.name)
            && self.running.len() < RUNNING_MAX;
        may_start.then_some(())?;
        let join = plan.map(|plan| Join {
            ledger: Ledger::new(&plan, redundancy.clone()),
            plan,
            intent: None,
        });
        self.running.push(Job { id, request, redundancy, join, _handovers: 0 });
        Some(())
    }

    fn may_write(&self, request: &JobRequest) -> bool {
        request.replace || !self.names.contains_key(&request.into)
    }

    fn publish(&mut self, mut table: Table, summary: Summary) -> Option<()> {
        let Job { id, request, redundancy: rule, .. } =
            self.running.iter().find(|it| it.id == table.job)?;
        (request.destination().is_none() && self.may_write(request)).then_some(())?;
        table.files.sort_by(|a, b| a.location.cmp(&b.location));
        let (id, mut redundancy) = (*id, None);
        for file in &mut table.files {
            file.holders.retain(|&holder| member(&self.roster, holder).is_some());
            if let Location::Store(_) = file.location {
                redundancy =
                    Some(spreads(&self.roster, rule, &file.holders).then(|| rule.clone())?);
            }
        }
        let summary = with_totals(summary, &table.files, redundancy.clone());
        self.names.insert(request.into.clone(), id);
        self.versions.insert(id, Version { table, redundancy });
        self.end(id, Outcome::Committed(summary))
    }

    fn end(&mut self, id: JobId, outcome: Outcome) -> Option<()> {
        let job = self.running.remove(self.running.iter().position(|it| it.id == id)?);
        if job.request.destination().is_some() || matches!(outcome, Outcome::Failed(_)) {
            self.add_tombstone(id);
        }
        self.ended_order.push_back(job.request.name.clone());
        self.ended.insert(job.request.name.clone(), (Job { join: None, ..job }, outcome));
        let older = self.ended_order.iter().nth_back(DETAILED_MAX);
        if let Some((_, Outcome::Committed(summary))) = older.and_then(|it| self.ended.get_mut(it))
        {
            summary.workers = Vec::new();
        }
        if self.ended_order.len() > ENDED_MAX {
            self.ended.remove(&self.ended_order.pop_front()?);
        }
        self.tombstone_unused();
        Some(())
    }

    /// A version that was replaced or dropped lives on while a join reads it.
    pub fn tombstone_unused(&mut self) {
        let inputs = self.running.iter().flat_map(|job| &job.join).map(|join| &join.plan.inputs);
        let read = inputs.flat_map(|inputs| [&inputs.left, &inputs.right]);
        let used = BTreeSet::from_iter(self.names.values().chain(read).copied());
        for job in Vec::from_iter(self.versions.keys().copied().filter(|it| !used.contains(it))) {
            self.versions.remove(&job);
            self.add_tombstone(job);
        }
    }

    pub fn add_tombstone(&mut self, job: JobId) {
        if self.tombstones.len() == TOMBSTONES_MAX {
            self.tombstones.pop_front();
        }
        self.tombstones.push_back(job);
    }
}

/// The running job, unless it is bound to write a version of a Delta table.
fn revocable(running: &mut [Job], id: JobId) -> Option<&mut Job> {
    let job = running.iter_mut().find(|it| it.id == id)?;
    job.join.as_ref().is_none_or(|join| join.intent.is_none()).then_some(job)
}

fn with_totals(summary: Summary, files: &[TableFile], redundancy: Option<Redundancy>) -> Summary {
    let rows = files.iter().map(|file| file.stats.rows).sum();
    let bytes = files.iter().map(|file| file.stats.bytes).sum();
    Summary { rows, bytes, files: files.len() as u64, redundancy, ..summary }
}

fn member(roster: &Roster, worker: WorkerId) -> Option<&WorkerRecord> {
    roster.records.get(worker as usize).filter(|_| !roster.free.contains(&worker))
}

fn enrol(roster: &mut Roster, record: WorkerRecord) {
    let unused = roster.records.len() as WorkerId;
    let known =
        (0..unused).find(|&id| member(roster, id).is_some_and(|it| it.address == record.address));
    let worker = known.or(roster.free.first().copied()).unwrap_or(unused);
    roster.retired.retain(|(address, _)| *address != record.address);
    roster.free.remove(&worker);
    match roster.records.get_mut(worker as usize) {
        Some(earlier) => *earlier = record,
        None => roster.records.push(record),
    }
}

fn retire(roster: &mut Roster, worker: WorkerId) -> Option<()> {
    roster.retiring.remove(&worker);
    let last = member(roster, worker).map(|it| (it.address.clone(), it.incarnation))?;
    roster.free.insert(worker);
    roster.retired.push(last);
    roster.retired.drain(..roster.retired.len().saturating_sub(RETIRED_MAX));
    Some(())
}

/// Whether copies on these workers are enough. 0.1 had no rule about racks.
pub fn spreads(roster: &Roster, rule: &Redundancy, holders: &[WorkerId]) -> bool {
    let members = Vec::from_iter(holders.iter().filter_map(|&id| Some((id, member(roster, id)?))));
    match rule {
        Redundancy::ObjectStore => true,
        Redundancy::OneCopy => !members.is_empty(),
        Redundancy::TwoWorkers => members.iter().any(|it| it.0 != members[0].0),
        _ => members.iter().any(|it| it.1.site.machine != members[0].1.site.machine),
    }
}
