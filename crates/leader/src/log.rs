//! The leader's catalog, which runs ahead of the quorum's log, and what must wait for the log.
//!
//! Only this leader proposes in its term, and commands are deterministic. So it applies each at
//! once to its own copy and logs them in batches, and no other code has to think about commands
//! in flight. What cannot be taken back, a reply or a deletion, is held here until the state that
//! it came from is safe:
//!
//! ```text
//! applied --> logged by a majority --> witnessed by workers --> term confirmed --> released
//! ```

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use lazyjoin_catalog::{Batch, Catalog, Command, Denial};
use lazyjoin_model::{Address, Direction, JobId, Mark, Table, WorkerId, witnesses_needed};
use lazyjoin_placement::Fleet;
use lazyjoin_protocol::session::{Answer, Question};
use serde::Serialize;

use crate::Action;
use crate::outbox::{Outbox, Topic};

const BATCH_COMMANDS_MAX: usize = 10_000;
const MANIFEST_KEEPERS: usize = 3;

pub(crate) struct Log {
    catalog: Catalog,
    unlogged: VecDeque<Command>,
    /// The sequence up to which somebody waits for the log. Other entries gather until the next
    /// tick, which saves most of the coordinators' syncs.
    due: u64,
    /// The end of the batch in flight.
    logging: Option<u64>,
    logged: u64,
    mark: Option<Mark>,
    /// The sequence after the last momentous command, and how far the log is witnessed.
    momentous: u64,
    witnessed: u64,
    round: Option<Round>,
    /// Tables to be stored beside their data, with a sequence by which each was published.
    manifests: VecDeque<(u64, JobId)>,
    held: Vec<Held>,
    confirming: Option<Vec<Action>>,
}

/// One asking of the workers to sync a mark.
struct Round {
    sequence: u64,
    mark: Mark,
    synced: BTreeSet<WorkerId>,
    failed: BTreeSet<WorkerId>,
    /// The tables whose manifests are being stored, and who stores them.
    tables: Vec<JobId>,
    keepers: Vec<WorkerId>,
}

/// A table as it is kept beside its data.
#[derive(Serialize)]
struct Manifest<'a> {
    name: Option<&'a str>,
    table: &'a Table,
    workers: Vec<Option<&'a Address>>,
}

struct Held {
    logged_min: u64,
    witnessed_min: u64,
    action: Action,
}

impl Log {
    pub fn new(catalog: Catalog) -> Log {
        let logged = catalog.sequence();
        let mut log = Log {
            unlogged: VecDeque::new(),
            due: 0,
            logging: None,
            logged,
            mark: None,
            momentous: 0,
            witnessed: 0,
            round: None,
            manifests: catalog.tables().unkept().iter().map(|&job| (logged, job)).collect(),
            held: Vec::new(),
            confirming: None,
            catalog,
        };
        log.apply_surely(Command::Lead);
        log
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub fn apply(&mut self, command: Command) -> Result<(), Denial> {
        let verdict = self.catalog.apply(command.clone());
        let sequence = self.catalog.sequence();
        if verdict.is_ok() && command.is_momentous() {
            self.momentous = sequence;
            let is_unkept = |job: &JobId| self.catalog.tables().unkept().contains(job);
            self.manifests.extend(command.publishes().filter(is_unkept).map(|job| (sequence, job)));
        }
        if !matches!(command, Command::Enter(..) | Command::SetHolder { .. } | Command::Kept(_)) {
            self.flush();
        }
        self.unlogged.push_back(command);
        verdict
    }

    pub fn apply_surely(&mut self, command: Command) {
        self.apply(command).expect("the catalog was checked beforehand");
    }

    pub fn flush(&mut self) {
        self.due = self.catalog.sequence();
    }

    pub fn is_logged(&self, sequence: u64) -> bool {
        sequence <= self.logged
    }

    /// The sequence after the last momentous command.
    pub fn momentous(&self) -> u64 {
        self.momentous
    }

    pub fn is_witnessed(&self, sequence: u64) -> bool {
        sequence <= self.witnessed
    }

    /// Does `action` once nothing can undo the catalog as it now is.
    pub fn when_safe(&mut self, action: Action) {
        let (logged_min, witnessed_min) = (self.catalog.sequence(), self.momentous);
        self.held.push(Held { logged_min, witnessed_min, action });
        self.flush();
    }

    /// Does `action`, which reveals no outcome, once this coordinator is known to lead.
    pub fn when_confirmed(&mut self, action: Action) {
        self.held.push(Held { logged_min: 0, witnessed_min: 0, action });
    }

    pub fn logged(&mut self, mark: Mark) {
        self.logged = self.logging.take().expect("a batch is in flight");
        self.mark = Some(mark);
    }

    pub fn witnessed(&mut self, worker: WorkerId, sequence: u64, answer: &Answer) {
        if let Some(round) = self.round.as_mut().filter(|round| round.sequence <= sequence) {
            let outcome =
                if *answer == Answer::Synced { &mut round.synced } else { &mut round.failed };
            outcome.insert(worker);
        }
    }

    pub fn confirmed(&mut self, outbox: &mut Outbox) {
        for action in self.confirming.take().expect("a confirmation is in flight") {
            match action {
                Action::Order(worker, order) => outbox.order(worker, order),
                action => outbox.push(action),
            }
        }
    }

    /// A worker that was away learns how far the log has come, and of which cluster it is.
    pub fn show_mark(&self, worker: WorkerId, outbox: &mut Outbox) {
        if let Some(mark) = self.mark {
            outbox.ask(worker, Question::Witness(mark), Topic::Witness(self.logged));
        }
    }

    /// `awaited` workers have not found this leader yet, but are expected to.
    pub fn advance(&mut self, fleet: &Fleet, awaited: usize, outbox: &mut Outbox) {
        if self.logging.is_none() && self.logged < self.due {
            let first_large =
                self.unlogged.iter().take(BATCH_COMMANDS_MAX).position(Command::may_be_large);
            let count =
                first_large.map_or(self.unlogged.len().min(BATCH_COMMANDS_MAX), |at| at + 1);
            let batch =
                Batch { start: self.logged, commands: self.unlogged.drain(..count).collect() };
            self.logging = Some(batch.end());
            outbox.push(Action::Log(batch));
        }
        self.end_round(fleet, awaited, outbox);
        // A manifest that the last leader left unstored needs its holders to have found this one.
        let is_early = self.witnessed == 0 && awaited > 0 && !self.manifests.is_empty();
        if self.round.is_none() && !is_early && self.witnessed < self.momentous.min(self.logged) {
            self.begin_round(fleet, outbox);
            self.end_round(fleet, awaited, outbox);
        }
        if self.confirming.is_none() {
            let is_ready = |held: &mut Held| {
                held.logged_min <= self.logged && held.witnessed_min <= self.witnessed
            };
            let ready: Vec<_> =
                self.held.extract_if(.., is_ready).map(|held| held.action).collect();
            if !ready.is_empty() {
                self.confirming = Some(ready);
                outbox.push(Action::Confirm);
            }
        }
    }

    fn begin_round(&mut self, fleet: &Fleet, outbox: &mut Outbox) {
        let Some(mark) = self.mark else { return };
        let (sequence, mut tables, mut keepers) = (self.logged, Vec::new(), Vec::new());
        while let Some((_, job)) = self.manifests.pop_front_if(|(at, _)| *at <= sequence) {
            tables.push(job);
            keepers.extend(self.keep_manifest(job, fleet, outbox));
        }
        for worker in outbox.sessions() {
            outbox.ask(worker, Question::Witness(mark), Topic::Witness(sequence));
        }
        let (synced, failed) = Default::default();
        self.round = Some(Round { sequence, mark, synced, failed, tables, keepers });
    }

    fn end_round(&mut self, fleet: &Fleet, awaited: usize, outbox: &Outbox) {
        let Some(round) = &self.round else { return };
        let is_able = |worker: &WorkerId| fleet.is_live(*worker) && !fleet.is_disk_stalled(*worker);
        let is_pending = |w: &WorkerId| !round.synced.contains(w) && !round.failed.contains(w);
        let roster = self.catalog.roster();
        let synced = round.synced.iter().filter(|&&worker| roster.stays(worker)).count();
        let pending =
            fleet.live().filter(|&it| roster.stays(it)).filter(is_able).filter(is_pending);
        let needed = witnesses_needed(roster.iter().len(), synced + pending.count() + awaited);
        let is_keeping =
            |&worker: &WorkerId| outbox.is_asking(worker, |topic| *topic == Topic::Keep);
        let mut keepers = round.keepers.iter().copied().filter(is_able);
        if synced >= needed && !keepers.any(|keeper| is_keeping(&keeper)) {
            tracing::debug!(mark = ?round.mark, witnesses = round.synced.len(), "witnessed");
            self.witnessed = round.sequence;
            for job in self.round.take().into_iter().flat_map(|round| round.tables) {
                self.apply_surely(Command::Kept(job));
            }
        }
    }

    /// With a manifest beside its data, even the loss of every coordinator's disk leaves the table
    /// there to be found.
    fn keep_manifest(&self, job: JobId, fleet: &Fleet, outbox: &mut Outbox) -> Vec<WorkerId> {
        let Some(version) = self.catalog.tables().version(job) else { return Vec::new() };
        let name = self.catalog.tables().name_of(job);
        let workers = self.catalog.roster().addresses().collect();
        let manifest = serde_json::to_string(&Manifest { name, table: &version.table, workers });
        let manifest: Arc<str> = manifest.expect("a manifest has no maps").into();

        let mut keepers = Vec::new();
        let holders = || version.table.files.iter().flat_map(|file| &file.holders);
        // The commit waits for them, and a manifest can be megabytes.
        let sound = holders().filter(|&&holder| !fleet.is_slow(holder, Direction::Inbound));
        for &holder in sound.chain(holders()) {
            if keepers.len() < MANIFEST_KEEPERS
                && fleet.is_live(holder)
                && !keepers.contains(&holder)
            {
                keepers.push(holder);
                outbox.ask(holder, Question::Keep { job, manifest: manifest.clone() }, Topic::Keep);
            }
        }
        keepers
    }
}
