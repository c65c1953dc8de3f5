//! The leader's catalog, which runs ahead of the quorum's log, and what must wait for the log.
//!
//! Only this leader proposes in its term, and commands are deterministic. So it applies each
//! command at once to its own copy of the catalog and logs them in batches, and no other code has
//! to think about commands in flight. A command's *sequence* is the number of commands up to and
//! including it.
//!
//! An action that cannot be taken back, such as a reply or a deletion, is held here until the state
//! that it came from is safe. A worker *witnesses* the log by syncing its position to disk, so that
//! it can expose coordinators that later return with old disks.
//!
//! ```text
//! applied --> logged by a majority --> witnessed by workers --> term confirmed --> released
//! ```
//!
//! Before a commit or a drop is released, workers also [store its manifest and its records](super::round).
//!
//! A decision that cannot be witnessed would hold up all that follows it. So reads are
//! then answered from [the catalog without it](Log::confirmed_instead). Only what
//! [makes room](super::early_drops) overtakes a commit whose manifest the workers refuse.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use lazyjoin_catalog::{
    Batch, Catalog, Command, Denial, QuorumCommand, TableCommand, Visible, is_recoverable,
};
use lazyjoin_model::{Fact, Failure, JobId, WitnessSets, WitnessedPosition, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::client::{Refusal, Response};
use lazyjoin_protocol::session::{Answer, Order, Question};
use lazyjoin_protocol::sizes::{MESSAGE_BYTES_MAX, encoded_bytes, leading_within};
use lazyjoin_scheduler::Fleet;

use super::early_drops::{EarlyDrops, is_needless};
use super::first_manifests::FirstManifests;
use super::round::{Phase, Round};
use super::witness_changes::{ChangePhase, Review, Step, WitnessChanges};
use super::witnesses::{Context, absence};
use crate::cluster::outbox::{Outbox, Topic};
use crate::interface::Action;

const BATCH_COMMANDS_MAX: usize = 10_000;
/// Commands that take no more than this as messages fit an entry of the log. Its encoding is usually
/// the smaller one, and 1.4 times as large in the worst case of `journal/stored-formats.md`.
const UNMEASURED_BYTES_MAX: usize = MESSAGE_BYTES_MAX / 4;
const FAILURES_RETRY_PAUSE: Duration = Duration::from_secs(1);
const UNRECORDED: &str =
    "it cannot be confirmed until more of the workers can record it on their disks";

/// Applies commands, and follows them until they are durable. Call [`Log::advance`] before the
/// outbox is emptied.
#[derive(Default)]
pub(crate) struct Log {
    catalog: Catalog,
    /// Commands that have been applied, but not yet proposed, each with its encoded size.
    unlogged: VecDeque<(Command, usize)>,
    /// Somebody is waiting for the log to reach this sequence. Later commands are collected until
    /// the next tick, which saves most of the coordinators' disk syncs.
    due: u64,
    /// The sequence at the end of the batch in flight.
    logging: Option<u64>,
    /// The quorum has every command up to this sequence.
    logged: u64,
    /// Where the latest batch lies in Raft's log. This is what workers are asked to witness.
    position: Option<WitnessedPosition>,
    /// The sequence of the latest command that needs witnesses.
    to_witness: u64,
    /// What `to_witness` was before the oldest decision that has been pending ever since.
    before_decisions: u64,
    /// Enough workers have witnessed the log up to this sequence.
    witnessed: u64,
    /// The same without the rounds that ended because the quorum of witnesses was out of reach.
    witnessed_by_quorum: u64,
    /// That quorum has recorded the failures up to this sequence, perhaps in the round under way.
    failures_recorded: u64,
    /// Replies that are refused unless that quorum has the log up to their sequence.
    awaiting_quorum: Vec<(u64, Action)>,
    /// No round begins before this only for the failures that have been told without witnesses.
    failures_due_at: Duration,
    /// With the manifests of the new tables that it covers.
    round: Option<(Round, FirstManifests)>,
    early_drops: EarlyDrops,
    changes: WitnessChanges,
    /// A cluster that lives in one process never restarts from its disks, and has no operator to wait
    /// for. Its set of witnesses stays empty.
    is_lasting: bool,
    /// The tables whose manifests have yet to be sent to workers, each after the sequence that must
    /// be logged first.
    manifests: VecDeque<(u64, JobId)>,
    held: Vec<Held>,
    /// The actions that wait for the [`Action::Confirm`] in flight.
    confirming: Option<Vec<Action>>,
}

/// An action that waits until the log is logged and witnessed up to these sequences.
struct Held {
    logged_min: u64,
    witnessed_min: u64,
    action: Action,
}

impl Held {
    fn is_reply_beyond(&self, witnessed: u64) -> bool {
        self.witnessed_min > witnessed && matches!(self.action, Action::Reply(..))
    }
}

impl Log {
    pub fn new(catalog: Catalog, is_lasting: bool) -> Log {
        let logged = catalog.sequence();
        let manifests = catalog.tables().without_manifest().iter().map(|&job| (logged, job));
        let (manifests, changes) = (manifests.collect(), WitnessChanges::new(&catalog));
        let mut log = Log { logged, manifests, changes, is_lasting, catalog, ..Log::default() };
        log.must_apply(QuorumCommand::Lead);
        log
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Applies a command now, and logs it soon. A denied command is logged too, and every replica
    /// denies it. One that is too large for the log is denied here, and neither applied nor logged.
    pub fn apply(&mut self, command: impl Into<Command>) -> Result<(), Denial> {
        let command = command.into();
        let bytes = logged_bytes(&command);
        if bytes > MESSAGE_BYTES_MAX {
            return Err(Denial::Request(Failure::BadRequest(format!(
                "its files and columns take {bytes} bytes to record, and the limit is \
                 {MESSAGE_BYTES_MAX}; use fewer, larger files"
            ))));
        }
        if self.catalog.unwitnessed_decision().is_none() {
            self.before_decisions = self.to_witness;
        }
        let owed = self.catalog.tables().without_manifest().to_vec();
        let verdict = self.catalog.apply(command.clone());
        let sequence = self.catalog.sequence();
        if verdict.is_ok() && command.needs_witnesses() {
            self.to_witness = sequence;
            let wanted = self.catalog.tables().without_manifest().iter().copied();
            let published =
                wanted.filter(|job| command.publishes() == Some(*job) || !owed.contains(job));
            self.manifests.extend(published.map(|job| (sequence, job)));
        }
        if !command.can_wait() {
            self.flush();
        }
        self.unlogged.push_back((command, bytes));
        verdict
    }

    /// Applies a command that the caller knows the catalog to accept.
    pub fn must_apply(&mut self, command: impl Into<Command>) {
        self.apply(command).expect("the catalog was checked beforehand");
    }

    /// Has every command so far proposed without waiting for a tick.
    pub fn flush(&mut self) {
        self.due = self.catalog.sequence();
    }

    pub fn is_logged(&self, sequence: u64) -> bool {
        sequence <= self.logged
    }

    /// The sequence of the latest command that needs witnesses.
    pub fn to_witness(&self) -> u64 {
        self.to_witness
    }

    pub fn is_witnessed(&self, sequence: u64) -> bool {
        sequence <= self.witnessed
    }

    /// Whether the job has failed, and fewer workers have recorded that than a commit would need.
    pub fn is_failure_unwitnessed(&self, job: JobId) -> bool {
        let failed_at = self.catalog.unwitnessed_failures().sequence_of(job);
        failed_at.is_some_and(|it| it > self.failures_recorded)
    }

    /// The sequence up to which enough workers have witnessed the log.
    pub fn witnessed_to(&self) -> u64 {
        self.witnessed
    }

    /// Why the log has not been witnessed, if that is overdue.
    pub fn obstacle(&self, fleet: &Fleet) -> Option<String> {
        let context = Context { fleet, catalog: &self.catalog, awaited: 0 };
        let (round, manifests) = self.round.as_ref()?;
        round.witnesses.obstacle(context).or_else(|| manifests.obstacle(&self.catalog, fleet))
    }

    /// The manifests that workers are being asked to store.
    fn first_manifests(&mut self) -> Option<&mut FirstManifests> {
        let (round, manifests) = self.round.as_mut()?;
        (round.phase >= Phase::Settled).then_some(manifests)
    }

    fn rounds(&mut self) -> impl Iterator<Item = &mut Round> {
        self.round.iter_mut().map(|(round, _)| round).chain(&mut self.early_drops.round)
    }

    /// Call it whenever a worker has stored a manifest, has failed to, or has listed its own.
    pub fn note_kept(&mut self, is_kept: impl Fn(JobId) -> bool) {
        self.first_manifests().into_iter().for_each(|it| it.note_kept(&is_kept));
    }

    pub fn manifest_refused(&mut self, worker: WorkerId, job: JobId, fault: &Fault) {
        self.first_manifests().into_iter().for_each(|it| it.refused(worker, job, fault));
    }

    /// Why no commit and no drop could be confirmed now.
    pub fn absent_witnesses(&self, fleet: &Fleet) -> Option<String> {
        absence(&self.catalog, fleet)
    }

    /// What a read may be told through [`Log::when_logged`], while the witnesses of a decision are overdue.
    pub fn confirmed_instead(&self, fleet: &Fleet) -> Option<Visible<'_>> {
        self.catalog.confirmed().filter(|_| self.obstacle(fleet).is_some())
    }

    /// Whether the failures from before the unconfirmed decisions may be told while a round is overdue.
    /// The round must cover them, and have its quorum unless that is out of reach.
    pub fn may_tell_failures(&self, fleet: &Fleet) -> bool {
        let context = Context { fleet, catalog: &self.catalog, awaited: 0 };
        self.round.as_ref().is_some_and(|(Round { witnesses, .. }, _)| {
            self.before_decisions <= witnesses.sequence
                && (witnesses.shortfall(context) == 0 || witnesses.is_out_of_reach(context))
        })
    }

    /// Whether this version is confirmed and still has its name, whatever becomes of the commits that wait
    /// for room. A leader that does not know what those replaced can still show it, and so let it be dropped.
    pub fn is_clear_of_waiting_commits(&self, version: JobId) -> bool {
        let tables = self.catalog.tables();
        self.early_drops.witnessed >= self.to_witness
            && tables.name_of(version).is_some_and(is_recoverable)
            && !tables.without_manifest().contains(&version)
    }

    /// Has the set of witnesses compared with the workers that are there. Call it on every tick.
    pub fn review_witnesses(&mut self) {
        self.changes.ask_for(Review::Routine);
    }

    /// Sends a status of the workers once the witnesses agree with it, unless that takes long.
    pub fn when_witnesses_agree(&mut self, action: Action) {
        self.changes.ask_for(Review::ForStatus);
        self.when_confirmed(action);
    }

    /// Does `action` once nothing can undo the catalog as it now is.
    pub fn when_safe(&mut self, action: Action) {
        let (logged_min, witnessed_min) = (self.catalog.sequence(), self.to_witness);
        self.held.push(Held { logged_min, witnessed_min, action });
        self.flush();
    }

    /// As [`Log::when_safe`], for a reply that is refused while the witnesses are out of reach.
    pub fn when_witnessed_by_quorum(&mut self, reply: Action) {
        self.awaiting_quorum.push((self.to_witness, reply));
        self.flush();
    }

    /// Does `action` once the quorum has the catalog as it now is. It must show nothing that lacks its
    /// witnesses.
    pub fn when_logged(&mut self, action: Action) {
        self.held.push(Held { logged_min: self.catalog.sequence(), witnessed_min: 0, action });
        self.flush();
    }

    /// Does `action` once a majority has confirmed that this coordinator still leads. It suits a
    /// reply that reveals no job's outcome.
    pub fn when_confirmed(&mut self, action: Action) {
        self.held.push(Held { logged_min: 0, witnessed_min: 0, action });
    }

    pub fn logged(&mut self, position: WitnessedPosition) {
        self.logged = self.logging.take().expect("a batch is in flight");
        self.position = Some(position);
    }

    pub fn witnessed(&mut self, worker: WorkerId, topic: &Topic, answer: &Answer) {
        self.changes.hear(worker, matches!(answer, Answer::Synced | Answer::SyncedWithoutFailures));
        self.rounds().for_each(|round| round.witnesses.hear(worker, topic, answer));
    }

    pub fn confirmed(&mut self, outbox: &mut Outbox) {
        self.rounds().for_each(|round| round.pass(Phase::Confirming, Phase::Settled));
        if self.changes.phase == ChangePhase::Confirming {
            let next = self.catalog.witnesses().next.clone().expect("a change is under way");
            self.must_apply(QuorumCommand::SetWitnesses(WitnessSets::of(next)));
            self.changes.phase = ChangePhase::Idle(self.catalog.sequence());
            self.changes.ask_for(Review::Routine);
        }
        for action in self.confirming.take().expect("a confirmation is in flight") {
            match action {
                Action::Order(worker, order) => outbox.order(worker, order),
                Action::Reply(ticket, mut reply) => {
                    // The witnesses have usually answered since the reply was made.
                    if let Ok(Response::Job(job)) = &mut *reply {
                        job.is_unwitnessed &= self.is_failure_unwitnessed(job.id);
                    }
                    outbox.push(Action::Reply(ticket, reply))
                }
                action => outbox.push(action),
            }
        }
    }

    /// Has a worker that has just connected witness the log, from which it also learns the
    /// cluster's id.
    pub fn send_position(&mut self, worker: WorkerId, outbox: &mut Outbox) {
        if self.is_lasting {
            self.changes.note_session(worker, &self.catalog);
        }
        for round in self.rounds().filter(|round| round.phase == Phase::Recording) {
            round.witnesses.ask_worker(worker, outbox);
        }
        if let Some(position) = self.position {
            // Later drops wait for their own round.
            let question = Question::Witness(
                position,
                facts(&self.catalog, self.witnessed, self.logged, true),
            );
            outbox.ask(worker, question, Topic::Witness(self.logged));
        }
    }

    /// Takes every step that is due: witnessing, proposing the next batch, and releasing held
    /// actions. `awaited` is the number of workers that have not found this leader yet, but are
    /// expected to.
    pub fn advance(&mut self, fleet: &Fleet, awaited: usize, outbox: &mut Outbox) {
        self.abandon_overtaken_round();
        self.end_round(fleet, awaited, outbox);
        // A manifest that the last leader left unstored needs its holders to have found this one.
        let is_early = self.witnessed == 0 && awaited > 0 && !self.manifests.is_empty();
        let lacks_quorum = |it: &(u64, _)| self.witnessed_by_quorum < it.0 && it.0 <= self.logged;
        let is_wanted = self.awaiting_quorum.iter().any(lacks_quorum)
            || self.catalog.unwitnessed_failures().any_until(self.witnessed)
                && self.failures_due_at <= fleet.now()
                && self.absent_witnesses(fleet).is_none();
        let is_due = !is_early && (is_wanted || self.witnessed < self.to_witness.min(self.logged));
        if self.round.is_none() && is_due {
            self.begin_round(fleet, outbox);
            self.end_round(fleet, awaited, outbox);
        }
        self.make_room(fleet, awaited, outbox);
        self.review_awaiting_quorum(fleet, outbox);
        if self.held.iter().any(|held| held.is_reply_beyond(self.witnessed))
            && let Some(obstacle) = self.obstacle(fleet)
        {
            self.refuse_held_replies(&obstacle, outbox);
        }
        self.change_witnesses(fleet, awaited, outbox);
        if self.logging.is_none() && self.logged < self.due {
            let sizes = self.unlogged.iter().take(BATCH_COMMANDS_MAX).map(|&(_, bytes)| bytes);
            let fitting = leading_within(sizes, UNMEASURED_BYTES_MAX);
            let first_large = self.unlogged.iter().take(fitting).position(|it| it.0.may_be_large());
            let commands = self.unlogged.drain(..first_large.map_or(fitting, |at| at + 1));
            let batch = Batch { start: self.logged, commands: commands.map(|it| it.0).collect() };
            self.logging = Some(batch.end());
            outbox.push(Action::Log(batch));
        }
        let is_settling = self.changes.is_settling(self.logged, fleet);
        if self.confirming.is_none() {
            let is_ready = |held: &mut Held| {
                held.logged_min <= self.logged
                    && held.witnessed_min <= self.witnessed
                    && !(is_settling && matches!(held.action, Action::Reply(..)))
            };
            let ready: Vec<_> =
                self.held.extract_if(.., is_ready).map(|held| held.action).collect();
            if self.changes.phase == ChangePhase::Witnessed {
                self.changes.phase = ChangePhase::Confirming;
            }
            self.rounds().for_each(|round| round.pass(Phase::Witnessed, Phase::Confirming));
            let is_round_waiting = self.rounds().any(|round| round.phase == Phase::Confirming);
            if !ready.is_empty()
                || is_round_waiting
                || self.changes.phase == ChangePhase::Confirming
            {
                self.confirming = Some(ready);
                outbox.push(Action::Confirm);
            }
        }
    }

    fn review_awaiting_quorum(&mut self, fleet: &Fleet, outbox: &mut Outbox) {
        for (sequence, action) in std::mem::take(&mut self.awaiting_quorum) {
            if sequence <= self.witnessed_by_quorum {
                self.when_logged(action);
            } else if let Some(obstacle) = self.obstacle(fleet) {
                refuse(action, &obstacle, outbox);
            } else {
                self.awaiting_quorum.push((sequence, action));
            }
        }
    }

    /// Lets the deletions that [`EarlyDrops`] has confirmed go ahead, while a manifest is refused.
    fn make_room(&mut self, fleet: &Fleet, awaited: usize, outbox: &mut Outbox) {
        if !self.first_manifests().is_some_and(|it| it.are_refused(fleet.now())) {
            return self.early_drops.stop();
        }
        let is_due = self.early_drops.witnessed < self.to_witness.min(self.logged);
        let due = self.position.zip(is_due.then_some(self.logged));
        let context = Context { fleet, catalog: &self.catalog, awaited };
        if let Some(sequence) = self.early_drops.advance(due, context, outbox) {
            self.must_apply(TableCommand::DropsConfirmed(sequence));
        }
        let mut verdicts = BTreeMap::new();
        for held in &mut self.held {
            if let Action::Order(_, Order::DeleteJob(job)) = held.action
                && (1..=self.early_drops.witnessed).contains(&held.witnessed_min)
                && *verdicts.entry(job).or_insert_with(|| is_needless(job, &self.catalog))
            {
                // No read shows a dropped table once `DropsConfirmed` is logged.
                (held.logged_min, held.witnessed_min) = (self.catalog.sequence(), 0);
                self.due = self.catalog.sequence();
            }
        }
    }

    fn change_witnesses(&mut self, fleet: &Fleet, awaited: usize, outbox: &mut Outbox) {
        match self.changes.phase {
            _ if !self.is_lasting => return,
            ChangePhase::Witnessing(at) if self.round.is_some() || self.logged < at => return,
            // No round has covered the change yet.
            ChangePhase::Witnessing(at) if 0 < self.witnessed && self.witnessed < at => {
                return self.begin_round(fleet, outbox);
            }
            _ => {}
        }
        match self.changes.next_step(&self.catalog, fleet, awaited) {
            Some(Step::Begin(sets)) => {
                let count = sets.next.as_ref().map(BTreeSet::len);
                tracing::debug!(count, "the witnesses are changing");
                self.must_apply(QuorumCommand::SetWitnesses(sets));
                self.changes.phase = ChangePhase::Witnessing(self.catalog.sequence());
            }
            Some(Step::Retry) if self.witnessed > 0 && self.round.is_none() => {
                self.begin_round(fleet, outbox)
            }
            Some(Step::Retry) | None => {}
        }
    }

    /// A version that is gone can have no manifest, so another round must take in what ended it.
    fn abandon_overtaken_round(&mut self) {
        if let Some((round, manifests)) = self.round.take_if(|it| it.1.is_overtaken(&self.catalog))
        {
            let sequence = round.witnesses.sequence;
            manifests.tables.iter().for_each(|&job| self.manifests.push_front((sequence, job)));
            self.flush();
        }
    }

    fn begin_round(&mut self, fleet: &Fleet, outbox: &mut Outbox) {
        let (Some(position), sequence) = (self.position, self.logged) else { return };
        // A version that is gone already has no manifest, so the round must take in what ended it.
        let is_gone =
            |it: &(u64, JobId)| it.0 <= sequence && self.catalog.tables().version(it.1).is_none();
        if sequence < self.to_witness && self.manifests.iter().any(is_gone) {
            return;
        }
        let due = std::iter::from_fn(|| self.manifests.pop_front_if(|(at, _)| *at <= sequence));
        let tables = due.map(|(_, job)| job).collect();
        let manifests = FirstManifests::new(position.cluster, tables, &self.catalog, fleet.now());
        let facts = facts(
            &self.catalog,
            self.witnessed,
            sequence,
            self.catalog.recovery().has_unrecorded_revocation(),
        );
        let context = Context { fleet, catalog: &self.catalog, awaited: 0 };
        self.round = Some((Round::begin((position, sequence), facts, context, outbox), manifests));
    }

    /// Takes the round through its phases, and ends it once its manifests and records are stored.
    fn end_round(&mut self, fleet: &Fleet, awaited: usize, outbox: &mut Outbox) {
        let Some((round, manifests)) = &mut self.round else { return };
        let (roster, decision) = (self.catalog.roster(), self.catalog.unwitnessed_decision());
        let context = Context { fleet, catalog: &self.catalog, awaited };
        if round.witnesses.have_recorded_failures(context) {
            self.failures_recorded = round.witnesses.sequence;
        }
        if !round.witnesses.are_enough(context) {
            return round.witnesses.retry(fleet.now(), outbox);
        }
        let (recovery, sequence) = (self.catalog.recovery(), round.witnesses.sequence);
        let has_drops = recovery.has_unrecorded_drops(self.witnessed, sequence);
        if round.phase < Phase::Settled && (has_drops || !manifests.tables.is_empty()) {
            return round.pass(Phase::Witnessing, Phase::Witnessed);
        }
        manifests.advance(self.is_lasting, &self.catalog, fleet, outbox);
        if !manifests.are_stored(fleet, outbox) {
            return;
        }
        if has_drops && round.phase == Phase::Settled {
            let facts =
                facts(&self.catalog, sequence, sequence, recovery.has_unrecorded_revocation());
            round.record(facts, Topic::Records, context, outbox);
            return self.end_round(fleet, awaited, outbox);
        }
        let witnesses = &round.witnesses;
        tracing::debug!(position = ?witnesses.position, "witnessed");
        let previous = std::mem::replace(&mut self.witnessed, witnesses.sequence);
        let has_failures = self.failures_recorded >= self.witnessed;
        if !has_failures {
            self.failures_due_at = fleet.now() + FAILURES_RETRY_PAUSE;
        }
        if witnesses.shortfall(context) == 0 {
            self.witnessed_by_quorum = self.witnessed;
            if matches!(self.changes.phase, ChangePhase::Witnessing(at) if at <= self.witnessed) {
                self.changes.phase = ChangePhase::Witnessed;
            }
        } else {
            for (_, reply) in self.awaiting_quorum.extract_if(.., |it| it.0 <= sequence) {
                refuse(
                    reply,
                    absence(&self.catalog, fleet).as_deref().unwrap_or(UNRECORDED),
                    outbox,
                );
            }
        }
        if witnesses.have_recorded_drops(roster) {
            self.must_apply(TableCommand::DropsRecorded(self.witnessed));
        }
        for job in self.round.take().into_iter().flat_map(|(_, manifests)| manifests.tables) {
            self.must_apply(TableCommand::ManifestStored(job));
        }
        // The round may have covered earlier decisions than the newest.
        let covers_none =
            self.catalog.confirmed().is_some_and(|it| it.hides_only_after(self.witnessed));
        if decision.is_some_and(|newest| newest <= self.witnessed) && awaited == 0 {
            self.changes.ask_for(Review::AfterDecision);
        }
        if decision.is_some_and(|newest| newest <= self.witnessed || !covers_none)
            || has_failures && self.catalog.unwitnessed_failures().any_until(self.witnessed)
        {
            // This is logged before any client hears of the commit or the failure. A later leader can
            // then tell of it with however few workers are left.
            self.must_apply(match has_failures {
                true => QuorumCommand::Witnessed(self.witnessed),
                false => QuorumCommand::WitnessedWithoutFailures(self.witnessed),
            });
            for held in self.held.iter_mut().filter(|held| held.witnessed_min > previous) {
                held.logged_min = self.catalog.sequence();
            }
        }
        self.set_apart_replaced(previous);
    }

    /// The reply to an attach names the table of the files that have left, so it waits for that one's manifest too.
    fn set_apart_replaced(&mut self, witnessed_before: u64) {
        let due = Vec::from_iter(self.catalog.tables().due_to_be_set_apart(self.witnessed));
        if due.is_empty() {
            return;
        }
        due.into_iter().for_each(|it| self.must_apply(TableCommand::SetApart(it)));
        for held in self.held.iter_mut().filter(|it| it.witnessed_min > witnessed_before) {
            held.witnessed_min = self.to_witness;
        }
    }

    /// Tells the waiting clients why they must wait. They ask again until their stall timeout
    /// expires.
    fn refuse_held_replies(&mut self, obstacle: &str, outbox: &mut Outbox) {
        for held in self.held.extract_if(.., |held| held.is_reply_beyond(self.witnessed)) {
            refuse(held.action, obstacle, outbox);
        }
    }
}

fn refuse(reply: Action, obstacle: &str, outbox: &mut Outbox) {
    if let Action::Reply(ticket, _) = reply {
        outbox.push(Action::Reply(ticket, Box::new(Err(Refusal::Unconfirmed(obstacle.into())))));
    }
}

/// What each witness must record, so that no recovery undoes it. A failure need not be settled first,
/// since a commit of its job would overrule the record.
fn facts(
    catalog: &Catalog,
    drops_until: u64,
    failures_until: u64,
    with_revocations: bool,
) -> Vec<Fact> {
    let mut facts = catalog.unrecorded_drops(drops_until);
    facts.extend(catalog.unrecorded_failures(failures_until));
    // The worker that has shown this is about to overwrite its proof.
    if catalog.needs_recovery() {
        facts.extend(catalog.recovery().disproved().map(Fact::Disproved));
    }
    if with_revocations {
        facts.extend(catalog.keys().facts());
    }
    facts
}

/// A command must fit both the log and, since its table or plan is sent to workers, a message.
fn logged_bytes(command: &Command) -> usize {
    match encoded_bytes(command) {
        bytes @ UNMEASURED_BYTES_MAX..=MESSAGE_BYTES_MAX => {
            bytes.max(lazyjoin_stored::encode(command).len())
        }
        bytes => bytes,
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_catalog::JobCommand;
    use lazyjoin_model::{Schema, Table};
    use rand::RngCore;

    use super::*;

    #[test]
    fn a_large_command_counts_with_the_larger_of_its_two_encodings() {
        let mut noise = vec![0; UNMEASURED_BYTES_MAX];
        rand::rng().fill_bytes(&mut noise);
        let table = Table::new(JobId(1), Schema(noise), Vec::new());
        let command =
            JobCommand::Publish { table, summary: Box::default(), confirmations: None }.into();
        assert!(logged_bytes(&command) > encoded_bytes(&command));
    }
}
