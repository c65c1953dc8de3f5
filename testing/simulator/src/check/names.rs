//! A model of refreshes on disks that have names and inodes, which shows that no file is deleted while a
//! table needs it, and that none is left once nothing does.
//!
//! The catalog is the real one. A refresh has one stage, and adopts that stage's file, as a hidden one,
//! and all of its base's. The adversary offers commits that name every worker as a holder, with stale
//! confirmations or none, and under the files' old names. Links and deletions may come at any later time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lazyjoin_catalog::{
    Catalog, Command, JobCommand, QuorumCommand, StageCommand, StageOf, TableCommand,
};
use lazyjoin_ledger::{Confirmation, Entry, Segment};
use lazyjoin_model::*;
use lazyjoin_refresh::Purpose;

use super::state::{INPUT, plan};
use super::truth::{Flaw, PLACES, enrolment, segment};
use super::{Bounds, Model, fingerprint_of};

const TABLE: &str = "out";
const BASE: JobId = JobId(10);
const RIVAL: JobId = JobId(11);
const PARENTS: [JobId; 2] = [JobId(20), JobId(21)];
const STAGES: [JobId; 2] = [JobId(30), JobId(31)];
/// Those of each stage's file. The base's file has the second pair too.
const HOLDERS: [[usize; 2]; 2] = [[1, 2], [0, 2]];

#[derive(Clone, Copy, Debug)]
pub enum Move {
    Submit {
        refresh: usize,
    },
    /// Starts the stage, which writes its file on two workers.
    RunStage {
        refresh: usize,
    },
    EndStage {
        refresh: usize,
    },
    Link {
        refresh: usize,
        worker: usize,
    },
    /// The worker syncs the refresh's folder, and confirms the names in it.
    Confirm {
        refresh: usize,
        worker: usize,
    },
    /// `confirmers` has a bit for each worker whose last confirmation is offered.
    Commit {
        refresh: usize,
        confirmers: u8,
        renames: bool,
    },
    /// The refresh ends with no commit. A worker that lacks a file is offered with a stale confirmation.
    LeaveUnchanged {
        refresh: usize,
    },
    /// A tombstone reaches the workers.
    Delete(JobId),
    /// A file gets a third copy, and another is trimmed.
    Shift {
        file: SegmentId,
        from: usize,
    },
    PowerCut {
        worker: usize,
    },
    OldDisk {
        worker: usize,
    },
    Cancel {
        refresh: usize,
    },
    Drop,
    Replace,
    NewEpoch,
}

#[derive(Clone)]
pub struct State {
    catalog: Catalog,
    left: Bounds,
    workers: [Worker; 3],
    /// Those that have been submitted.
    refreshes: Vec<Refresh>,
}

#[derive(Clone, Default, Hash)]
struct Worker {
    incarnation: u8,
    names: BTreeMap<SegmentId, Name>,
}

#[derive(Clone, Copy, PartialEq, Hash)]
struct Name {
    /// The number of the job that wrote the file, which is also its checksum and its serial.
    inode: u64,
    is_synced: bool,
}

#[derive(Clone, Default, Hash)]
struct Refresh {
    /// The base's files, and then the stage's.
    sources: Vec<SegmentId>,
    is_adopting: bool,
    /// Each worker's last answer: its incarnation, and the names that it had.
    confirmations: [Option<(u8, Vec<SegmentId>)>; 3],
}

impl State {
    pub fn new(left: Bounds) -> State {
        let workers = [0, 1, 2].map(|it| Worker { incarnation: 0, names: first_disk(it) });
        let mut state = State { catalog: Catalog::default(), left, workers, refreshes: Vec::new() };
        let files = vec![file(own_file(BASE), HOLDERS[1])];
        let setup = [
            state.submission(INPUT, "in", None),
            JobCommand::Publish {
                table: table(INPUT, Vec::new()),
                summary: Box::default(),
                confirmations: None,
            },
            state.submission(BASE, TABLE, Some(plan())),
            adoption(table(BASE, files), HOLDERS[1].map(|worker| (worker, 0))),
        ];
        (0..3).for_each(|worker| state.enrol(worker));
        assert!(setup.into_iter().all(|command| state.log(command)), "the setup is sound");
        state
    }

    fn apply(&mut self, step: Move) -> Result<bool, &'static str> {
        match step {
            Move::Submit { refresh } => {
                self.left.changes -= refresh as u8;
                self.refreshes.push(Refresh { sources: self.named_files(), ..Refresh::default() });
                return Ok(self.log(self.submission(PARENTS[refresh], TABLE, Some(plan()))));
            }
            Move::RunStage { refresh } => self.run_stage(refresh),
            Move::EndStage { refresh } => self.end_stage(refresh),
            Move::Link { refresh, worker } => self.link(refresh, worker),
            Move::Confirm { refresh, worker } => self.confirm(refresh, worker),
            Move::Commit { refresh, confirmers, renames } => {
                return self.commit(refresh, confirmers, renames);
            }
            Move::LeaveUnchanged { refresh } => return self.leave_unchanged(refresh),
            Move::Delete(job) if self.needed().contains(&job) => {
                return Err("a file was deleted while a table or a refresh needed it");
            }
            Move::Delete(job) => {
                self.workers.iter_mut().for_each(|it| it.names.retain(|name, _| name.job != job))
            }
            Move::PowerCut { worker } => {
                self.workers[worker].names.retain(|_, name| name.is_synced);
                self.restart(worker);
            }
            Move::OldDisk { worker } => {
                self.workers[worker].names = first_disk(worker);
                self.restart(worker);
            }
            Move::Shift { file, from } => return Ok(self.shift(file, from)),
            Move::Cancel { refresh } => {
                return Ok(self.change(JobCommand::Fail(PARENTS[refresh], Failure::Cancelled)));
            }
            Move::Drop => {
                let Some(version) = self.named().map(|it| it.job) else { return Ok(false) };
                self.change(TableCommand::Drop {
                    table: TABLE.into(),
                    version,
                    token: 0,
                    ends_name: true,
                });
            }
            Move::Replace => {
                let (table, summary) = (table(RIVAL, Vec::new()), Box::default());
                self.log(self.submission(RIVAL, TABLE, None));
                return Ok(self.change(JobCommand::Publish {
                    table,
                    summary,
                    confirmations: None,
                }));
            }
            Move::NewEpoch => _ = self.change(QuorumCommand::BeginEpoch(self.catalog.epoch() + 1)),
        }
        Ok(true)
    }

    fn run_stage(&mut self, refresh: usize) {
        let (job, holders) = (STAGES[refresh], HOLDERS[refresh]);
        let of = StageOf { parent: PARENTS[refresh], purpose: Purpose::Tally };
        assert!(self.log(StageCommand::StartStage { job, of, plan: plan().into(), views: vec![] }));
        let (id, cover, input_checksums) =
            (own_file(job), plan().extent().whole(), Sides::default());
        let segment = Segment { id, cover, input_checksums, ..segment(0, Flaw::None) };
        let totals = |side| Entry::Totals(SplitId { side, index: 0 }, SplitTotals::default());
        let accept = Entry::Accept(segment, holders.map(worker_id).into());
        for entry in [totals(Side::Left), totals(Side::Right), accept] {
            assert!(self.log(JobCommand::Enter(job, entry)));
        }
        for worker in holders {
            self.workers[worker].names.insert(id, Name { inode: job.0, is_synced: true });
        }
        self.refreshes[refresh].sources.push(id);
    }

    /// The other model checks a ledger's confirmations, so here they are given.
    fn end_stage(&mut self, refresh: usize) {
        let job = STAGES[refresh];
        let revision = self.catalog.jobs().join(job).expect("it is running").ledger.revision();
        let confirm = |(id, it): (_, &WorkerRecord)| {
            (id, Confirmation { incarnation: it.incarnation, revision })
        };
        let confirmations = self.catalog.roster().iter().map(confirm).collect();
        let (objects, summary) = Default::default();
        assert!(self.log(StageCommand::EndStage { job, confirmations, objects, summary }));
        self.refreshes[refresh].is_adopting = true;
    }

    fn link(&mut self, refresh: usize, worker: usize) {
        let names = &mut self.workers[worker].names;
        for &from in &self.refreshes[refresh].sources {
            if let Some(&Name { inode, .. }) = names.get(&from) {
                let to = SegmentId { job: PARENTS[refresh], ..from };
                names.entry(to).or_insert(Name { inode, is_synced: false });
            }
        }
    }

    fn confirm(&mut self, refresh: usize, worker: usize) {
        let (Worker { incarnation, names }, mut confirmed) =
            (&mut self.workers[worker], Vec::new());
        for (&id, name) in names.iter_mut().filter(|(id, _)| id.job == PARENTS[refresh]) {
            name.is_synced = true;
            confirmed.push(id);
        }
        if !confirmed.is_empty() {
            self.refreshes[refresh].confirmations[worker] = Some((*incarnation, confirmed));
        }
    }

    fn commit(
        &mut self,
        refresh: usize,
        confirmers: u8,
        renames: bool,
    ) -> Result<bool, &'static str> {
        let (job, Refresh { sources, confirmations, .. }) =
            (PARENTS[refresh], &self.refreshes[refresh]);
        let answer = |worker: usize| {
            confirmations[worker].as_ref().filter(|_| confirmers & 1 << worker != 0)
        };
        let offer = |&from: &SegmentId| {
            let to = SegmentId { job, ..from };
            let may_have =
                |&worker: &usize| answer(worker).is_none_or(|(_, had)| had.contains(&to));
            file(if renames { to } else { from }, (0..3).filter(may_have))
        };
        let (files, hidden) =
            sources.iter().map(offer).partition(|it| it.stats.checksum.0 == BASE.0);
        let offered = Table { hidden, ..table(job, files) };
        let is_fresh = |holder: &&WorkerId| {
            answer(holder.0 as usize)
                .is_some_and(|it| it.0 == self.workers[holder.0 as usize].incarnation)
        };
        let is_sound =
            renames && offered.all_files().all(|it| is_spread(it.holders.iter().filter(is_fresh)));
        let given = Vec::from_iter((0..3).filter_map(|worker| Some((worker, answer(worker)?.0))));
        if !self.log(adoption(offered, given)) {
            return if is_sound { Err("a sound commit was refused") } else { Ok(false) };
        }
        let is_safe = |file: &TableFile| {
            let name = file.location.segment().filter(|name| name.job == job);
            let synced = Name { inode: file.stats.checksum.0, is_synced: true };
            let has =
                |it: &WorkerId| name.and_then(|name| self.workers[it.0 as usize].names.get(&name));
            is_spread(&file.holders) && file.holders.iter().all(|it| has(it) == Some(&synced))
        };
        match self.named().is_some_and(|it| it.job == job && it.all_files().all(is_safe)) {
            true => Ok(true),
            false => Err("a committed file was not synced under its own name in two places"),
        }
    }

    fn leave_unchanged(&mut self, refresh: usize) -> Result<bool, &'static str> {
        let files = self.named_files();
        let has = |worker: usize, file| {
            self.workers[worker].names.get(file).is_some_and(|it| it.is_synced)
        };
        let confirmation = |worker| {
            let mut credited =
                files.iter().filter(|&&it| self.catalog.credits(worker_id(worker), it));
            let is_stale = !credited.all(|file| has(worker, file));
            let incarnation = self.workers[worker].incarnation.wrapping_sub(is_stale.into());
            (worker_id(worker), Incarnation(incarnation.into()))
        };
        let confirmations = Some((0..3).map(confirmation).collect());
        let is_safe = files.iter().all(|file| {
            is_spread(&Vec::from_iter((0..3).filter(|&it| has(it, file)).map(worker_id)))
        });
        let (job, summary) = (PARENTS[refresh], Box::default());
        match self.log(StageCommand::LeaveUnchanged { job, summary, confirmations }) {
            true if !is_safe => Err("a table with too few copies was reported as unchanged"),
            has_ended => Ok(has_ended),
        }
    }

    fn shift(&mut self, segment: SegmentId, from: usize) -> bool {
        let name = self.workers[from].names.remove(&segment).expect("it has the file");
        let retained = [1, 2].map(|step| (from + step) % 3);
        for worker in retained {
            self.workers[worker].names.insert(segment, name);
            self.log(TableCommand::SetHolder { segment, worker: worker_id(worker), holds: true });
        }
        let (surplus, retained) = (worker_id(from), retained.map(worker_id));
        self.change(TableCommand::Trim { segment, surplus, retained })
    }

    /// The jobs whose names must stay, whatever the catalog thinks that it pins.
    fn needed(&self) -> BTreeSet<JobId> {
        let running = PARENTS.into_iter().zip(&self.refreshes).filter(|it| self.is_running(it.0));
        let read = running.flat_map(|(job, it)| it.sources.iter().map(|it| it.job).chain([job]));
        read.chain(self.named_files().iter().map(|file| file.job)).collect()
    }

    fn stored_jobs(&self) -> BTreeSet<JobId> {
        self.workers.iter().flat_map(|worker| worker.names.keys()).map(|name| name.job).collect()
    }

    fn has_tombstone(&self, job: JobId) -> bool {
        let tables = self.catalog.tables();
        tables.tombstones().chain(tables.doubtful_tombstones()).any(|it| it == job)
    }

    fn named(&self) -> Option<&Table> {
        Some(&self.catalog.tables().named(TABLE)?.table)
    }

    fn named_files(&self) -> Vec<SegmentId> {
        let files = self.named().into_iter().flat_map(Table::all_files);
        files.filter_map(|file| file.location.segment()).collect()
    }

    fn is_running(&self, job: JobId) -> bool {
        self.catalog.jobs().running(job).is_some()
    }

    fn restart(&mut self, worker: usize) {
        self.left.faults -= 1;
        self.workers[worker].incarnation += 1;
        self.enrol(worker);
    }

    fn enrol(&mut self, worker: usize) {
        self.log(enrolment(
            worker as u8,
            PLACES[worker],
            self.workers[worker].incarnation,
            self.left,
        ));
    }

    fn change(&mut self, command: impl Into<Command>) -> bool {
        self.left.changes -= 1;
        self.log(command)
    }

    fn log(&mut self, command: impl Into<Command>) -> bool {
        self.catalog.apply(command).is_ok()
    }

    /// A refresh, or with no plan a load. Either may replace any table.
    fn submission(&self, job: JobId, into: &str, plan: Option<Plan>) -> JobCommand {
        let join = JoinRequest::new(Sides::default(), spec(), Policy::Lazy);
        let work =
            if plan.is_some() { Work::Join(join) } else { Work::Load { digest: Checksum(0) } };
        let request = JobRequest::new(job.to_string(), into.into(), Default::default(), work);
        let request = JobRequest { replace: true, refresh: plan.is_some(), ..request }.into();
        JobCommand::Submit {
            expects: Some(Expectation::Nothing),
            sources: Default::default(),
            job,
            request,
            redundancy: self.left.redundancy(),
            plan: plan.map(Box::new),
        }
    }
}

impl Model for State {
    type Move = Move;

    fn moves(&self) -> Vec<Move> {
        let (can_fail, can_change) = (self.left.faults > 0, self.left.changes > 0);
        let buried = self.stored_jobs().into_iter().filter(|&job| self.has_tombstone(job));
        let (mut moves, next) = (Vec::from_iter(buried.map(Move::Delete)), self.refreshes.len());
        moves.extend((next <= usize::from(can_change)).then_some(Move::Submit { refresh: next }));
        for (refresh, it) in self.refreshes.iter().enumerate() {
            let is_running = self.is_running(PARENTS[refresh]);
            moves.extend((is_running && can_change).then_some(Move::Cancel { refresh }));
            for worker in (0..3).filter(|_| it.is_adopting) {
                moves.push(Move::Link { refresh, worker });
                moves.extend(is_running.then_some(Move::Confirm { refresh, worker }));
            }
            if is_running && it.is_adopting {
                let offers =
                    [(0b011, true), (0b101, true), (0b110, true), (0b111, true), (0b111, false)];
                moves.extend(offers.map(|(confirmers, renames)| Move::Commit {
                    refresh,
                    confirmers,
                    renames,
                }));
            } else if self.is_running(STAGES[refresh]) {
                moves.push(Move::EndStage { refresh });
            } else if is_running {
                moves.extend([Move::RunStage { refresh }, Move::LeaveUnchanged { refresh }]);
            }
        }
        for (worker, it) in self.workers.iter().enumerate() {
            if can_fail {
                moves.extend([Move::PowerCut { worker }, Move::OldDisk { worker }]);
            }
            let is_credited = |file: &&SegmentId| self.catalog.credits(worker_id(worker), **file);
            let movable = it.names.keys().filter(|_| can_change).filter(is_credited);
            moves.extend(movable.map(|&file| Move::Shift { file, from: worker }));
        }
        if can_change {
            moves.extend([Move::Drop, Move::Replace, Move::NewEpoch]);
        }
        moves
    }

    fn make(&mut self, step: Move) -> Result<bool, &'static str> {
        if !self.apply(step)? {
            return Ok(false);
        }
        for (job, refresh) in PARENTS.into_iter().zip(&mut self.refreshes) {
            if self.catalog.jobs().running(job).is_none() {
                refresh.confirmations = Default::default();
            }
        }
        match self.stored_jobs().difference(&self.needed()).all(|&job| self.has_tombstone(job)) {
            true => Ok(true),
            false => Err("a file that nothing needs has no tombstone"),
        }
    }

    /// A version's place in the log is left out, since nothing here depends on it.
    fn fingerprint(&self) -> u128 {
        let State { catalog, left, workers, refreshes } = self;
        let tables = catalog.tables();
        let versions = Vec::from_iter(tables.versions().map(|version| &version.table));
        let buried = BTreeSet::from_iter(tables.tombstones().chain(tables.doubtful_tombstones()));
        let named = self.named().map(|table| table.job);
        fingerprint_of((catalog.jobs(), versions, buried, named, left, workers, refreshes))
    }

    fn has_committed(&self) -> bool {
        self.named().is_some_and(|table| PARENTS.contains(&table.job))
    }
}

fn first_disk(worker: usize) -> BTreeMap<SegmentId, Name> {
    let name = (own_file(BASE), Name { inode: BASE.0, is_synced: true });
    BTreeMap::from_iter(HOLDERS[1].contains(&worker).then_some(name))
}

fn own_file(job: JobId) -> SegmentId {
    SegmentId { job, serial: job.0 }
}

fn worker_id(worker: usize) -> WorkerId {
    WorkerId(worker as u32)
}

fn is_spread<'a>(holders: impl IntoIterator<Item = &'a WorkerId>) -> bool {
    BTreeSet::from_iter(holders.into_iter().map(|holder| PLACES[holder.0 as usize])).len() > 1
}

fn file(name: SegmentId, holders: impl IntoIterator<Item = usize>) -> TableFile {
    TableFile {
        location: Location::Store(name),
        stats: FileStats { checksum: Checksum(name.serial), ..FileStats::default() },
        partition_values: PartitionValues::default(),
        deletes: Vec::new(),
        holders: holders.into_iter().map(worker_id).collect(),
    }
}

fn table(job: JobId, files: Vec<TableFile>) -> Table {
    Table::new(job, Schema::default(), files)
}

fn spec() -> JoinSpec {
    JoinSpec::new(Vec::new(), JoinType::Inner)
}

/// The catalog does not look into the record, so it is empty.
fn adoption(table: Table, incarnations: impl IntoIterator<Item = (usize, u8)>) -> JobCommand {
    let (release, schemas, small, index, index_sum, groups, lone, lookups) = Default::default();
    let (spec, big, classes) = (spec(), Side::Left, Classes { seed: 0, bits: 1 });
    let record = Record {
        release,
        spec,
        schemas,
        big,
        classes,
        small,
        index,
        index_middles: Vec::new(),
        maps: Vec::new(),
        lookup_indexes: Vec::new(),
        index_sum,
        groups,
        lone,
        lookups,
    };
    let confirm =
        |(worker, incarnation): (_, u8)| (worker_id(worker), Incarnation(incarnation.into()));
    let confirmations = incarnations.into_iter().map(confirm).collect();
    JobCommand::Adopt { table, record: Arc::new(record), confirmations, summary: Box::default() }
}
