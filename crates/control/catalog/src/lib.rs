//! The state that the coordinator quorum replicates: the roster, the tables, the jobs with their
//! ledgers, and the tombstones.
//!
//! It changes only by [`Command`]s, each of which is checked here, where the order is final. When a
//! commit and a cancel race, or two jobs into one table, the one that is logged first wins. Tasks
//! and rates are not here: a new leader learns them from the workers.

mod abridged;
mod command;
mod drops;
mod forgotten;
mod intents;
mod jobs;
mod keys;
mod recovery;
mod tables;
mod unconfirmed;

use std::cell::LazyCell;
use std::collections::HashSet;

use lazyjoin_history::HistoryStore;
use lazyjoin_ledger::{Confirmations, Entry, Rejection};
use lazyjoin_model::{
    Address, CommitOrder, Fact, Failure, Inputs, JobId, JobRequest, KeyInfo, Membership, Moves,
    OrphanObjects, Outcome, Place, Plan, RecoveryState, Redundancy, Roster, SegmentId, Sides,
    Summary, Table, TableFile, Timestamp, WitnessSets, WorkerId, WorkerRecord,
};
use serde::{Deserialize, Deserializer, Serialize};

pub use command::{Batch, Command, Denial, Suspect};
pub use drops::Drops;
pub use intents::{Sealed, Writing};
pub use jobs::{Ended, Job, Jobs, Join, Past};
pub use keys::Keys;
pub use recovery::{Recovery, is_recoverable};
pub use tables::{Tables, Version};
pub use unconfirmed::Visible;
use unconfirmed::{Change, Unconfirmed};

/// This is enough for the splits that a few lost racks were reading. Forgetting a suspect that
/// really is harmful costs one more worker.
const SUSPECTS_MAX: usize = 4096;
/// Beyond this many jobs, the oldest orphans are left in object storage. No reader sees them, and
/// `VACUUM` removes them.
const ORPHANS_MAX: usize = 64;
/// As many as a worker keeps of one kind.
const EARLIER_RECORDS_MAX: usize = 20_000;

/// The Raft state machine. It is deterministic: the same commands give every replica the same state
/// and the same verdicts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Catalog {
    /// How many commands have been applied.
    sequence: u64,
    /// The quorum's epoch in which the latest leader began.
    epoch: u64,
    roster: Roster,
    /// What has been seen of each worker's `--input`, by which an attach notices a missing disk.
    inputs: Inputs,
    /// The set of coordinators. It is `None` until one has been replaced.
    membership: Option<Membership>,
    tables: Tables,
    jobs: Jobs,
    orphans: Vec<OrphanObjects>,
    history_store: HistoryStore,
    /// The sequence of the newest commit, intent or revocation, until workers have witnessed it.
    unwitnessed_commit: Option<u64>,
    /// The same for any decision that must never be forgotten: one of those, a drop, or a change of
    /// the coordinators.
    unwitnessed_decision: Option<u64>,
    #[serde(skip)]
    unconfirmed: Unconfirmed,
    witnesses: WitnessSets<WorkerId>,
    recovery: Recovery,
    keys: Keys,
    /// Oldest first.
    suspects: Vec<Suspect>,
    #[serde(deserialize_with = "unless_the_snapshot_ends")]
    drops: Drops,
    #[serde(deserialize_with = "unless_the_snapshot_ends")]
    moves: Moves<WorkerId>,
}

/// Reads a field that earlier snapshots end without. A snapshot's checksums have ruled out damage.
fn unless_the_snapshot_ends<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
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
        let is_commit = command.publishes().is_some()
            || matches!(command, Command::Intend { .. } | Command::RevokeKey(_));
        let is_drop = matches!(command, Command::Drop { .. } | Command::DropWithoutToken { .. });
        let is_decision = is_commit || is_drop || matches!(command, Command::ChangeMembership(_));
        match command {
            // A new epoch may have lost a `Witnessed`, and a recovery changes names in other ways.
            Command::BeginEpoch(_)
            | Command::RequireRecovery { .. }
            | Command::Withdraw(_)
            | Command::Restore { .. } => self.unconfirmed = Unconfirmed::unknown(),
            _ if self.unwitnessed_decision.is_none() => self.unconfirmed = Unconfirmed::nothing(),
            _ => {}
        }
        let failed = match command {
            Command::Fail(job, _) | Command::Refuse { job, .. } | Command::Abandon { job, .. } => {
                Some(job)
            }
            _ => None,
        };
        match command {
            Command::Lead => {}
            Command::BeginEpoch(epoch) => {
                self.epoch = epoch;
                self.jobs.carry_over();
            }
            Command::Unpublished(job) => self.jobs.note_unpublished(job),
            Command::MayHaveCommitted(job) => self.tables.forget_doubtful(job),
            Command::Discard(job) => self.discard(job),
            Command::HandOver => self.jobs.count_handover(),
            Command::Enrol(member) => self.enrol(member),
            Command::Input(change) => self.inputs.apply(change),
            Command::SetRetiring(worker, losses) => self.roster.set_retiring(worker, losses),
            Command::Retire(worker) => {
                self.roster.remove(worker);
                self.inputs.forget(worker);
                self.tables.remove_holder(worker);
            }
            Command::ChangeMembership(membership) => {
                if self.membership.as_ref().map_or(0, |last| last.version) < membership.version {
                    self.membership = Some(membership);
                }
            }
            Command::Submit { job, request, redundancy, plan } => {
                self.submit(job, *request, redundancy, plan)?;
            }
            Command::Refuse { job, request, failure } => {
                let job = Job::new(job, *request, Redundancy::TwoMachines, None);
                self.jobs.refuse(job, failure)?;
                self.tombstone_unused();
            }
            Command::Enter(job, entry) => self.enter(job, entry)?,
            Command::Commit { job, confirmations, summary } => {
                self.commit(job, &confirmations, *summary)?;
            }
            Command::Publish { table, summary } => self.publish(table, *summary)?,
            Command::ManifestStored(job) => self.tables.note_manifest_stored(job),
            Command::Fail(job, failure) => {
                self.jobs.revocable(job)?;
                self.end(job, intents::failed(self.jobs.writing(job), failure));
            }
            Command::Prepare { job, output } => {
                intents::prepare(self.jobs.revocable(job)?, output)?
            }
            Command::Seal { job, sealed } => {
                intents::seal(self.jobs.revocable(job)?, *sealed, &self.roster)?;
            }
            Command::Intend { job, intent, summary } => {
                intents::intend(self.jobs.revocable(job)?, intent, *summary)?;
            }
            Command::LoseRace { job, lost_races, may_yet_land } => {
                intents::lose_race(self.jobs.writing_mut(job), lost_races, may_yet_land)?;
            }
            Command::Abandon { job, reason } => {
                self.jobs.is_irrevocable(job).then_some(()).ok_or(Denial::WrongStage)?;
                self.end(job, Outcome::Unknown(reason));
            }
            Command::Settle { job, commit } => match self.jobs.running(job) {
                Some(running) => {
                    self.end(job, intents::settle(running, commit, self.history_store.get(job))?)
                }
                None => intents::settle_late(self.jobs.unknown_mut(job)?, commit)?,
            },
            Command::OrphansDeleted(job) => self.orphans.retain(|it| it.job != job),
            Command::DropWithoutToken { table, version } => self.drop_table(&table, version),
            Command::Drop { table, version, token } => {
                self.drops.note(version, token, self.sequence);
                self.drop_table(&table, version);
            }
            Command::DropsConfirmed(sequence) => {
                self.drops.confirm_until(sequence);
                self.unconfirmed.remove_versions(|it| self.drops.is_confirmed_early(it));
            }
            Command::JobHistory { job, name, job_history } => {
                self.history_store.write(job, name, job_history)
            }
            Command::RegisterKey { key, now } => self.keys.register(key, now),
            Command::RevokeKey(key) => {
                self.keys.revoke(key);
                self.recovery.note_revocation(self.sequence);
            }
            Command::Recall(facts) => facts.into_iter().for_each(|fact| self.recall(fact)),
            Command::Suspect(suspects) => {
                self.suspects.extend(suspects);
                self.suspects.drain(..self.suspects.len().saturating_sub(SUSPECTS_MAX));
            }
            Command::ClearSuspect(suspect) => self.suspects.retain(|&other| other != suspect),
            Command::SetHolder { segment, worker, holds } => {
                self.set_holder(segment, worker, holds)
            }
            Command::Trim { segment, surplus, retained } => {
                self.trim(segment, surplus, retained)?
            }
            Command::SetWitnesses(witnesses) => {
                self.moves.follow(&witnesses);
                self.witnesses = witnesses;
            }
            Command::Witnessed(sequence) => {
                self.unconfirmed.confirm(sequence);
                self.unwitnessed_decision.take_if(|decision| *decision <= sequence);
                self.unwitnessed_commit.take_if(|commit| *commit <= sequence);
            }
            Command::DropsRecorded(sequence) => self.recovery.note_drops_recorded(sequence),
            Command::RequireRecovery { epoch } => self.require_recovery(epoch),
            Command::Withdraw(versions) => self.withdraw(versions),
            Command::Restore { version, job } => self.restore(*version, job.map(|it| *it)),
            Command::Recovered { is_complete } => self.recovery.finish(is_complete),
        }
        if failed.is_some() {
            self.unconfirmed.note(Change { sequence: self.sequence, table: None, job: failed });
        }
        if is_decision {
            self.unwitnessed_decision = Some(self.sequence);
        }
        if is_commit {
            self.unwitnessed_commit = Some(self.sequence);
        }
        Ok(())
    }

    fn enrol(&mut self, member: WorkerRecord) {
        let worker = self.roster.id_for(&member.address);
        let earlier = self.roster.get(worker).map(|it| it.incarnation.place());
        if self.witnesses.contains(&worker) && earlier != Some(member.incarnation.place()) {
            self.moves.note(worker);
        }
        self.roster.enrol(member);
    }

    fn submit(
        &mut self,
        job: JobId,
        request: JobRequest,
        redundancy: Redundancy,
        plan: Option<Plan>,
    ) -> Result<(), Denial> {
        self.check_target(&request)?;
        let digest = |input: JobId| match self.tables.version(input) {
            Some(version) => Ok(version.table.digest()),
            None => Err(Failure::NoSuchTable(input.to_string())),
        };
        let digests =
            plan.as_ref().map(|plan| Sides::try_from_fn(|side| digest(plan.inputs[side])));
        let input_digests = digests.transpose()?;
        let job = Job::new(job, request, redundancy, input_digests);
        Ok(self.jobs.start(job, plan)?)
    }

    fn enter(&mut self, job: JobId, entry: Entry) -> Result<(), Denial> {
        let join = self.jobs.revocable(job)?.join.as_mut().filter(|join| !join.is_sealed());
        let join = join.ok_or(Denial::NotRunning)?;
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
        self.publish(Table::new(job, join.plan.result.clone(), files), summary)
    }

    /// Makes a job's table appear, whole, and ends the job.
    fn publish(&mut self, table: Table, summary: Summary) -> Result<(), Denial> {
        let id = table.job;
        let job = self.jobs.running(id).ok_or(Denial::NotRunning)?;
        job.request.destination().map_or(Ok(()), |_| Err(Denial::WrongDestination))?;
        self.check_target(&job.request)?;
        let name = job.request.into.clone();
        let read = job.join.iter().flat_map(|it| [it.plan.inputs.left, it.plan.inputs.right]);
        if self.tables.has_replaced_any(&name, read) {
            return Err(Failure::InputReplaced(name).into());
        }
        let order = CommitOrder { epoch: self.recovery.epoch(), sequence: self.sequence };
        let version = Version::new(name, order, table, job.redundancy, &self.roster)?;
        let summary = with_totals(summary, &version.table.files, version.redundancy);
        let is_recorded = is_recoverable(&version.name);
        self.note_change(&version.name, Some(id));
        if let Some(replaced) = self.tables.publish(version).filter(|_| is_recorded) {
            self.note_drop(replaced);
        }
        self.end(id, Outcome::Committed(summary));
        Ok(())
    }

    fn drop_table(&mut self, name: &str, version: JobId) {
        self.note_change(name, None);
        if self.tables.remove_name(name, version) && is_recoverable(name) {
            self.note_drop(version);
        }
        self.tombstone_unused();
    }

    /// Whether no request has dropped this version, which has the name or has been replaced.
    pub fn is_undropped(&self, name: &str, version: JobId) -> bool {
        let is_named = self.tables.named(name).is_some_and(|it| it.table.job == version);
        let ended_at = self.recovery.dropped_at(version);
        self.drops.token_of(version).is_none()
            && (is_named || ended_at.is_some_and(|at| self.drops.remembers_all_from(at)))
    }

    /// Call this just before a commit or a drop changes what the name refers to.
    fn note_change(&mut self, name: &str, job: Option<JobId>) {
        let table = Some((name.into(), self.tables.named(name).cloned()));
        self.unconfirmed.note(Change { sequence: self.sequence, table, job });
    }

    /// The catalog without the decisions that workers have yet to witness. It is `None` if there is no
    /// such decision, or if one is older than this epoch or than the snapshot that this replica began from.
    pub fn confirmed(&self) -> Option<Visible<'_>> {
        self.unwitnessed_decision.and(self.unconfirmed.undone_in(&self.tables))
    }

    /// Fails if the job's table exists and the job has not asked to replace it.
    pub fn check_target(&self, request: &JobRequest) -> Result<(), Failure> {
        match self.tables.named(&request.into) {
            Some(_) if !request.replace => Err(Failure::TableExists(request.into.clone())),
            _ => Ok(()),
        }
    }

    /// Ends a job. Unless its result is now a table on the workers, what they store of it gets a
    /// tombstone, which is doubtful if the job may have committed in a part of the log that is lost.
    fn end(&mut self, job: JobId, outcome: Outcome) {
        let running = self.jobs.running(job).expect("the job is running");
        let orphans = intents::orphans(running, &outcome);
        match outcome {
            _ if orphans.is_some() => self.tables.add_tombstone(job),
            Outcome::Failed(_) if running.past == Past::Known => self.tables.add_tombstone(job),
            Outcome::Failed(_) => self.tables.add_doubtful_tombstone(job),
            // Its result is in object storage, so the workers hold only scratch.
            Outcome::Unknown(_) => self.tables.add_tombstone(job),
            Outcome::Committed(_) => {}
        }
        self.orphans.extend(orphans);
        self.orphans.drain(..self.orphans.len().saturating_sub(ORPHANS_MAX));
        self.jobs.end(job, outcome);
        self.tombstone_unused();
    }

    /// Only a job that is on record as dropped is sure to be garbage. Any other may be a table that
    /// this catalog has lost, so its tombstone is doubtful.
    fn discard(&mut self, job: JobId) {
        let is_in_use = self.tables.version(job).is_some() || self.jobs.running(job).is_some();
        let is_buried = self.tables.tombstones().any(|it| it == job);
        let is_dropped = self.recovery.dropped().any(|it| it == job);
        if is_in_use || is_buried || self.jobs.is_reading(job) || self.needs_recovery() {
            return;
        }
        match is_dropped {
            true => self.tables.add_tombstone(job),
            false => self.tables.add_doubtful_tombstone(job),
        }
    }

    /// Gives tombstones to the versions that were replaced or dropped, once no join reads them, and
    /// forgets the old jobs that have no table left.
    fn tombstone_unused(&mut self) {
        self.tables.tombstone_unnamed(|version| self.jobs.is_reading(version));
        self.jobs.forget_old(|job| self.tables.version(job).is_some());
    }

    pub fn needs_recovery(&self) -> bool {
        self.recovery.state() == RecoveryState::Required
    }

    /// Whether a recovery may have believed the forgotten one of two commits of this version's job. A
    /// later recovery can then put the other in its place.
    pub fn may_be_mended(&self, version: &Version) -> bool {
        self.recovery.epoch() != 0 && version.lacks_files()
    }

    /// The versions that a recovery must leave alone, since this catalog knows what became of them.
    pub fn known_versions(&self) -> impl Iterator<Item = JobId> {
        let present = self.tables.versions().map(|version| version.table.job);
        let running = self.jobs.all_running().iter().map(|job| job.id);
        let believed = present.chain(running).chain(self.tables.tombstones());
        believed.filter(|_| !self.needs_recovery()).chain(self.recovery.dropped())
    }

    /// Forgets all that an old catalog cannot be trusted on. A job that is running here may have
    /// committed since, and failing it would delete its table. One that is bound to publish in
    /// object storage stays, since the Delta log says how it ended.
    fn require_recovery(&mut self, epoch: u64) {
        self.recovery.require(epoch);
        self.jobs.forget_unless_publishing();
        self.tables.forget_tombstones();
        self.orphans.clear();
        self.roster.forget_retirements();
    }

    fn note_drop(&mut self, version: JobId) {
        let name = self.jobs.ended(version).map(|it| forgotten::key(&it.job.request.name));
        self.recovery.note_drop(version, name, self.sequence);
    }

    /// What workers may have no record of yet, of the drops and replacements up to `sequence`.
    pub fn unrecorded_drops(&self, sequence: u64) -> Vec<Fact> {
        self.mark_generated(self.recovery.unrecorded_drops(sequence))
    }

    /// The same, without the versions that were only replaced.
    pub fn unrecorded_requested_drops(&self, sequence: u64) -> Vec<Fact> {
        let is_requested = |version| self.drops.is_dropped_by(version, sequence);
        self.mark_generated(self.recovery.unrecorded_drops_of(sequence, is_requested))
    }

    /// The records that a worker takes over if it lacks them, so that they outlast the disks that
    /// witnessed them. A recovery has put the names that it found among the forgotten ones.
    pub fn earlier_records(&self) -> Vec<Fact> {
        let names = self.jobs.forgotten.committed().map(Fact::Spent);
        let facts = self.recovery.recorded_drops().chain(names);
        self.mark_generated(facts.take(EARLIER_RECORDS_MAX).collect())
    }

    fn mark_generated(&self, mut facts: Vec<Fact>) -> Vec<Fact> {
        let requests =
            self.jobs.all_ended().map(|it| &it.job.request).filter(|it| it.is_name_generated);
        let generated =
            LazyCell::new(|| HashSet::<_>::from_iter(requests.map(|it| forgotten::key(&it.name))));
        for fact in &mut facts {
            if let Fact::Spent(name) = *fact
                && generated.contains(&name)
            {
                *fact = Fact::SpentGenerated(name);
            }
        }
        facts
    }

    fn recall(&mut self, fact: Fact) {
        match fact {
            // `Command::Withdraw` brings those that matter.
            Fact::Dropped(_) => {}
            Fact::Spent(name) | Fact::SpentGenerated(name) => {
                self.jobs.forgotten.add_committed(name)
            }
            Fact::Revoked { id, role, expires_at } => {
                let key = KeyInfo { id, role, name: "unknown".into(), expires_at };
                self.keys.register(key, Timestamp::default());
                self.keys.revoke(id);
                self.recovery.note_revocation(self.sequence);
            }
        }
    }

    /// Takes away the names of versions that workers know to have been dropped or replaced.
    fn withdraw(&mut self, versions: Vec<JobId>) {
        // Their records do not say who dropped them.
        self.drops.forget_until(self.sequence);
        for version in versions {
            self.tables.withdraw(version, self.jobs.is_reading(version));
            if self.recovery.dropped().all(|known| known != version) {
                self.note_drop(version);
            }
        }
    }

    fn restore(&mut self, version: Version, job: Option<Job>) {
        let id = version.table.job;
        let has_rivals = job.as_ref().is_some_and(|it| it.past != Past::Known);
        if has_rivals {
            self.jobs.note_rival_manifests(id);
        }
        if self.jobs.is_reading(id) {
            return;
        }
        if self.known_versions().any(|settled| settled == id) {
            if has_rivals {
                self.tables.mend(&version);
            }
            return;
        }
        if let Some(job) = job {
            let warnings = vec!["the job was recovered, so its times and traffic are lost".into()];
            let summary = Summary { warnings, ..Summary::default() };
            let summary = with_totals(summary, &version.table.files, version.redundancy);
            self.jobs.restore_committed(job, summary);
        }
        self.tables.restore(version);
    }

    fn set_holder(&mut self, segment: SegmentId, worker: WorkerId, holds: bool) {
        if self.roster.get(worker).is_some() {
            self.tables.set_holder(segment, worker, holds);
        }
    }

    fn trim(
        &mut self,
        segment: SegmentId,
        surplus: WorkerId,
        retained: [WorkerId; 2],
    ) -> Result<(), Rejection> {
        if !self.are_enough_holders(segment, retained) || retained.contains(&surplus) {
            return Err(Rejection::TooFewCopies(segment));
        }
        self.set_holder(segment, surplus, false);
        Ok(())
    }

    /// Whether these two workers hold the published segment, are not retiring, and are as far apart
    /// as its table requires.
    pub fn are_enough_holders(&self, segment: SegmentId, retained: [WorkerId; 2]) -> bool {
        let rule = self.tables.version(segment.job).and_then(|version| version.redundancy);
        rule.is_some_and(|rule| self.roster.spreads(rule, retained))
            && retained.iter().all(|&it| self.roster.stays(it) && self.credits(it, segment))
    }

    /// Whether a manifest or a ledger counts on this worker's copy.
    pub fn credits(&self, worker: WorkerId, segment: SegmentId) -> bool {
        let published = self.tables.version(segment.job).and_then(|it| it.stored(segment));
        let accepted = self.jobs.join(segment.job).and_then(|it| it.ledger.segment(segment));
        published.is_some_and(|file| file.holders.contains(&worker))
            || accepted.is_some_and(|accepted| accepted.is_held_by(worker))
    }

    /// What ended jobs may have left in object storage. Like a tombstone, each entry permits a
    /// deletion.
    pub fn orphans(&self) -> &[OrphanObjects] {
        &self.orphans
    }

    pub fn is_suspect(&self, suspect: Suspect) -> bool {
        self.suspects.contains(&suspect)
    }

    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    pub fn unwitnessed_commit(&self) -> Option<u64> {
        self.unwitnessed_commit
    }

    pub fn unwitnessed_decision(&self) -> Option<u64> {
        self.unwitnessed_decision
    }

    pub fn witnesses(&self) -> &WitnessSets<WorkerId> {
        &self.witnesses
    }

    pub fn moves(&self) -> &Moves<WorkerId> {
        &self.moves
    }

    /// How many more of the witnesses must record a position before it may be confirmed.
    pub fn witness_shortfall(&self, has_recorded: impl Fn(&WorkerId) -> bool) -> usize {
        self.witnesses.shortfall_after(&self.moves, has_recorded)
    }

    /// The address and the place of each witness, but for those whose move is yet to be confirmed.
    pub fn confirmed_places(&self) -> impl Iterator<Item = (&Address, Place)> {
        let settled = self.witnesses.members().into_iter().filter(|it| !self.moves.contains(it));
        settled.map(|&it| (&self.roster[it].address, self.roster[it].incarnation.place()))
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn inputs(&self) -> &Inputs {
        &self.inputs
    }

    pub fn membership(&self) -> Option<&Membership> {
        self.membership.as_ref()
    }

    pub fn tables(&self) -> &Tables {
        &self.tables
    }

    pub fn drops(&self) -> &Drops {
        &self.drops
    }

    pub fn keys(&self) -> &Keys {
        &self.keys
    }

    pub fn history_store(&self) -> &HistoryStore {
        &self.history_store
    }

    pub fn recovery(&self) -> &Recovery {
        &self.recovery
    }

    pub fn jobs(&self) -> &Jobs {
        &self.jobs
    }
}

/// Fills in the part of a job's summary that describes its table.
fn with_totals(summary: Summary, files: &[TableFile], redundancy: Option<Redundancy>) -> Summary {
    let rows = files.iter().map(|file| file.stats.rows).sum();
    let bytes = files.iter().map(|file| file.stats.bytes).sum();
    Summary { rows, bytes, files: files.len() as u64, redundancy, ..summary }
}
