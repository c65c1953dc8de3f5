//! The state that the coordinator quorum replicates: the roster, the tables, the jobs with their
//! ledgers, and the tombstones.
//!
//! It changes only by [`Command`]s, each of which is checked here, where the order is final. When a
//! commit and a cancel race, or two jobs into one table, the one that is logged first wins. Tasks
//! and rates are not here: a new leader learns them from the workers.

mod abridged;
mod commands;
mod drops;
mod earlier;
mod forgotten;
mod intents;
mod jobs;
mod keys;
mod left_files;
mod lineage;
mod marks;
mod recipe;
mod recovery;
mod replicas;
mod stages;
mod tables;
mod tasks;
mod unconfirmed;
mod unwitnessed_failures;

use std::cell::LazyCell;
use std::collections::HashSet;

use lazyjoin_history::HistoryStore;
use lazyjoin_model::{
    Address, ClusterId, Fact, Failure, Inputs, JobId, JobRequest, Membership, Moves, OrphanObjects,
    Outcome, Place, RecoveryState, Redundancy, Roster, SegmentId, Summary, TableFile, WitnessSets,
    WitnessedPosition, WorkerId,
};
use serde::{Deserialize, Serialize};

use commands::Witnessing;
pub use commands::{
    Batch, Command, Denial, Incarnations, JobCommand, KeyCommand, ObjectCommand, QuorumCommand,
    RecoveryCommand, StageCommand, Suspect, TableCommand, WorkerCommand,
};
pub use drops::Drops;
pub use earlier::{Earlier, Fallback, Sources};
pub use intents::{Sealed, Writing};
pub use jobs::{Ended, Job, Jobs, Join, Past};
pub use keys::Keys;
pub use left_files::Leaving;
pub use marks::Mark;
pub use recovery::{Recovery, is_recoverable};
pub use replicas::{ManagedFile, Replica, Replicas};
pub use stages::{FinishedStage, Refresh, StageOf, Stages};
pub use tables::{Tables, Version};
pub use unconfirmed::Visible;
use unconfirmed::{Change, Unconfirmed};
pub use unwitnessed_failures::UnwitnessedFailures;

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
    drops: Drops,
    moves: Moves<WorkerId>,
    /// That of the latest leader, or 0 if it did not record one.
    #[serde(default)]
    protocol_version: u16,
    #[serde(default)]
    unwitnessed_failures: UnwitnessedFailures,
    #[serde(default)]
    strays: Vec<(Address, WitnessedPosition)>,
    /// Absent until a leader has recorded it.
    #[serde(default)]
    cluster: Option<ClusterId>,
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
    pub fn apply(&mut self, command: impl Into<Command>) -> Result<(), Denial> {
        let command = command.into();
        let witnessing = command.witnessing();
        self.sequence += 1;
        if self.unwitnessed_decision.is_none() {
            self.unconfirmed = Unconfirmed::nothing();
        }
        match command {
            Command::Quorum(it) => self.apply_to_quorum(it),
            Command::Worker(it) => self.apply_to_workers(it),
            Command::Job(it) => self.apply_to_jobs(it)?,
            Command::Table(it) => self.apply_to_tables(it)?,
            Command::Object(it) => self.apply_to_objects(it)?,
            Command::Recovery(it) => self.apply_to_recovery(it),
            Command::Key(it) => self.apply_to_keys(it),
            Command::Stage(it) => self.apply_to_stages(it)?,
        }
        if witnessing >= Witnessing::Decision {
            self.unwitnessed_decision = Some(self.sequence);
        }
        if witnessing == Witnessing::Commit {
            self.unwitnessed_commit = Some(self.sequence);
        }
        Ok(())
    }

    /// Whether no request has dropped this version, which has the name or has been replaced.
    pub fn is_undropped(&self, name: &str, version: JobId) -> bool {
        let is_named = self.tables.named(name).is_some_and(|it| it.table.job == version);
        let ended_at = self.recovery.dropped_at(version);
        let has_left = || self.tables.left_from(name).any(|it| it.table.job == version);
        self.drops.token_of(version).is_none()
            && (is_named
                || has_left()
                || ended_at.is_some_and(|at| self.drops.remembers_all_from(at)))
    }

    /// Call this just before a commit or a drop changes what the name refers to.
    fn note_change(&mut self, name: &str, job: Option<JobId>) {
        let table = Some((name.into(), self.tables.named(name).cloned()));
        self.unconfirmed.note(Change { sequence: self.sequence, table, job });
    }

    fn note_end(&mut self, job: JobId) {
        self.unconfirmed.note(Change { sequence: self.sequence, table: None, job: Some(job) });
    }

    /// The catalog without the decisions that workers have yet to witness. It is `None` if there is no
    /// such decision, or if one is older than this epoch or than the snapshot that this replica began from.
    pub fn confirmed(&self) -> Option<Visible<'_>> {
        self.unwitnessed_decision.and(self.unconfirmed.undone_in(&self.tables))
    }

    /// Fails if the job's table exists and the job has not asked to replace it. A refresh may replace
    /// what a refresh has made.
    pub fn check_target(&self, request: &JobRequest) -> Result<(), Failure> {
        match self.tables.named(&request.into) {
            Some(version) if request.is_refresh() && version.record.is_some() => Ok(()),
            Some(_) if !request.replace && !request.mode().keeps_rows() => {
                Err(Failure::TableExists(request.into.clone()))
            }
            _ => Ok(()),
        }
    }

    /// The version of which an [edit](JobRequest::is_edit) would keep files, if it committed now.
    pub fn kept_by(&self, request: &JobRequest) -> Option<&Version> {
        self.tables.named(&request.into).filter(|_| request.mode().keeps_rows())
    }

    fn end(&mut self, job: JobId, outcome: Outcome) {
        let has_failed = matches!(outcome, Outcome::Failed(_));
        self.discard_work(job, &outcome);
        self.jobs.end(job, outcome);
        if has_failed {
            self.note_failure(job);
        }
        self.tombstone_unused();
    }

    /// Call this once the job has ended as failed.
    fn note_failure(&mut self, job: JobId) {
        self.unwitnessed_failures.note(job, self.sequence);
        let ended = self.jobs.ended(job).expect("it has just ended");
        if let Some(failure) = forgotten::failure_of(&ended.job.request, &ended.outcome) {
            self.recovery.note_failure(failure, self.sequence);
        }
    }

    /// Unless the job's result is now a table on the workers, what they store of it gets a
    /// tombstone, which is doubtful if the job may have committed in a part of the log that is lost.
    fn discard_work(&mut self, job: JobId, outcome: &Outcome) {
        let running = self.jobs.running(job).expect("the job is running");
        let orphans = intents::orphans(running, outcome);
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
        self.discard_stages(job);
    }

    /// Gives tombstones to the versions that were replaced or dropped, once nothing reads them, and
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

    fn note_drop(&mut self, version: JobId, successor: Option<JobId>) {
        let name = self.jobs.ended(version).map(|it| forgotten::key(&it.job.request.name));
        self.recovery.note_drop(version, name, successor, self.sequence);
    }

    /// What workers may have no record of yet, of the drops and replacements up to `sequence`.
    pub fn unrecorded_drops(&self, sequence: u64) -> Vec<Fact> {
        self.mark_generated(self.recovery.unrecorded_drops(sequence))
    }

    /// The failures up to `sequence` that a majority of the workers, or a quorum of the witnesses, may lack.
    pub fn unrecorded_failures(&self, sequence: u64) -> impl Iterator<Item = Fact> {
        let witnessed = self.unwitnessed_failures.oldest().map_or(u64::MAX, |it| it - 1);
        self.recovery.failures_between(witnessed.min(self.recovery.drops_recorded()), sequence)
    }

    /// As [`Catalog::unrecorded_drops`], without the versions that were only replaced.
    pub fn unrecorded_requested_drops(&self, sequence: u64) -> Vec<Fact> {
        let is_requested = |version| self.drops.is_dropped_by(version, sequence);
        self.mark_generated(self.recovery.unrecorded_drops_of(sequence, is_requested))
    }

    /// The records that a worker takes over if it lacks them, so that they outlast the disks that
    /// witnessed them. A recovery has put the names that it found among the forgotten ones.
    ///
    /// This is one `page` of those up to the sequence `until`, for a worker that has those up to `after`.
    pub fn earlier_records(
        &self,
        after: Option<u64>,
        until: u64,
        page: std::ops::Range<usize>,
    ) -> Vec<Fact> {
        let names = after.is_none().then(|| self.jobs.forgotten.committed().map(Fact::Spent));
        let drops = self.recovery.drops_between(after.unwrap_or(0), until);
        // They come first, so that one more between two pages repeats a record and skips none.
        let revoked = self.keys.facts().filter(|_| after < Some(self.recovery.revoked_at()));
        // An earlier release renamed versions without a ruling.
        let renamed = after.is_none().then(|| self.tables.renamed().map(Fact::Renamed));
        // Each kind has a bound of its own, so that none pushes out another. Chosen names are kept for good.
        let facts = revoked
            .chain(renamed.into_iter().flatten())
            .chain(drops)
            .chain(names.into_iter().flatten());
        // An earlier release recorded no failure, so a disk that has nothing gets all that the jobs show.
        let failures: Box<dyn Iterator<Item = Fact>> = match after {
            Some(after) => Box::new(self.recovery.failures_between(after, until)),
            None => {
                let failure = |it: &Ended| forgotten::failure_of(&it.job.request, &it.outcome);
                Box::new(
                    self.jobs.all_ended().filter_map(failure).chain(self.jobs.forgotten.failures()),
                )
            }
        };
        let facts = facts.chain(failures.take(EARLIER_RECORDS_MAX));
        self.mark_generated(facts.take(page.end).skip(page.start).collect())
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

    /// Whether these two workers hold the published segment, are not retiring, and are as far apart
    /// as its table requires.
    pub fn are_enough_holders(&self, segment: SegmentId, retained: [WorkerId; 2]) -> bool {
        let Some(version) = self.tables.version(segment.job) else { return false };
        let holders = version.stored(segment).map(|it| self.tables.lasting_holders(version, it));
        let holds = |it| holders.is_some_and(|all| all.contains(it));
        version.rule().is_some_and(|rule| self.roster.spreads(rule, retained))
            && retained.iter().all(|it| self.roster.stays(*it) && holds(it))
    }

    /// Whether a manifest or a ledger counts on the copy in this worker's store.
    pub fn credits(&self, worker: WorkerId, segment: SegmentId) -> bool {
        let published = self.tables.version(segment.job).and_then(|it| it.managed(segment));
        let accepted = self.jobs.join(segment.job).and_then(|it| it.ledger.segment(segment));
        published.is_some_and(|it| it.stores.contains(&worker))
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

    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster
    }

    /// Whether the catalog has missed no confirmed drop or replacement of this table. One that a recovery has
    /// restored is only as certain as the disks that it saw.
    pub fn vouches_for(&self, version: &Version) -> bool {
        !self.needs_recovery() && version.order.epoch == self.recovery.epoch()
    }

    pub fn protocol_version(&self) -> u16 {
        self.protocol_version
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

    pub fn unwitnessed_failures(&self) -> &UnwitnessedFailures {
        &self.unwitnessed_failures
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
