//! One state of the model check, the moves from it, and the promises that each must keep.

use lazyjoin_catalog::{Catalog, Command, JobCommand};
use lazyjoin_ledger::{Accepted, Confirmation, Entry, Ledger};
use lazyjoin_model::{
    Failure, Incarnation, JobId, JobRequest, Outcome, Part, Partitioning, Plan, Schema, SegmentId,
    Side, Sides, Span, Split, SplitId, SplitTotals, Table, Work, WorkerId,
};

use super::truth::{Flaw, JOIN, PAIRS, PLACES, TASKS, Truth, row_checksum, segment, segment_id};
use super::{Bounds, Model, fingerprint_of};

pub const INPUT: JobId = JobId(1);
/// A redo leaves only the tasks from this one on.
const REDO_SERIAL_MIN: u8 = 1;

/// One thing that the adversary or a fault can do. Tasks are indices into [`TASKS`].
#[derive(Clone, Copy, Debug)]
pub enum Move {
    /// Both splits are scanned, and their totals enter the ledger.
    Scan,
    Accept {
        task: u8,
        holders: [u8; 2],
        flaw: Flaw,
    },
    AddCopy {
        task: u8,
        worker: u8,
        flaw: Flaw,
    },
    DropCopy {
        task: u8,
        worker: u8,
    },
    Retire {
        task: u8,
    },
    Redo,
    /// The worker's file disappears, and nobody is told.
    Lose {
        task: u8,
        worker: u8,
    },
    RestartEmpty {
        worker: u8,
    },
    Enrol {
        worker: u8,
    },
    /// The worker restarts with its disk intact, and enrols in another rack or in none.
    Relabel {
        worker: u8,
        rack: Option<u8>,
    },
    /// A commit is proposed with, for each worker, any confirmation that it could ever have given,
    /// or none.
    Commit([Option<Confirmation>; 3]),
    Cancel,
}

#[derive(Clone)]
pub struct State {
    catalog: Catalog,
    truth: Truth,
}

impl State {
    pub fn new(left: Bounds) -> State {
        let request = |name: &str| {
            let (name, into, stall_timeout) = (name.into(), name.into(), Default::default());
            let work = Work::Load { digest: Default::default() };
            Box::new(JobRequest::new(name, into, stall_timeout, work))
        };
        let (redundancy, plan) = (left.redundancy(), plan());
        let table = Table::new(INPUT, Schema::default(), Vec::new());
        let setup = [
            Command::Job(JobCommand::Submit {
                expects: Some(lazyjoin_model::Expectation::Nothing),
                sources: Default::default(),
                job: INPUT,
                request: request("in"),
                redundancy,
                plan: None,
            }),
            Command::Job(JobCommand::Publish {
                table,
                summary: Box::default(),
                confirmations: None,
            }),
            Command::Job(JobCommand::Submit {
                expects: Some(lazyjoin_model::Expectation::Nothing),
                sources: Default::default(),
                job: JOIN,
                request: request("out"),
                redundancy,
                plan: Some(plan.into()),
            }),
        ];
        let (confirmations, workers, is_scanned, corrupt, discarded) = Default::default();
        let truth =
            Truth { left, confirmations, workers, places: PLACES, is_scanned, corrupt, discarded };
        let mut catalog = Catalog::default();
        for command in (0..3).map(|worker| truth.enrolment(worker)).chain(setup) {
            catalog.apply(command).expect("the setup is sound");
        }
        State { catalog, truth }
    }
}

impl Model for State {
    type Move = Move;

    /// The count of commands applied is left out, since nothing here depends on it. So is the
    /// truth, once the job has ended and been judged.
    fn fingerprint(&self) -> u128 {
        let (catalog, truth) = (&self.catalog, self.ledger().map(|_| &self.truth));
        fingerprint_of((catalog.roster(), catalog.jobs(), catalog.tables(), truth))
    }

    fn has_committed(&self) -> bool {
        matches!(self.outcome(), Some(Outcome::Committed(_)))
    }

    fn moves(&self) -> Vec<Move> {
        let mut moves = vec![Move::Scan, Move::Cancel];
        moves.extend(self.commits().into_iter().map(Move::Commit));
        let (can_fail, can_change) = (self.truth.left.faults > 0, self.truth.left.changes > 0);
        let flaws = &[Flaw::None, Flaw::Missing, Flaw::Corrupt][..if can_fail { 3 } else { 1 }];
        for task in 0..TASKS.len() as u8 {
            for holders in PAIRS {
                moves.extend(flaws.iter().map(|&flaw| Move::Accept { task, holders, flaw }));
            }
            moves.extend(can_change.then_some(Move::Retire { task }));
            let Some(accepted) = self.accepted(task) else { continue };
            for worker in 0..3 {
                let has = self.truth.workers[worker as usize].has & 1 << task != 0;
                moves.extend((can_fail && has).then_some(Move::Lose { task, worker }));
                if can_change {
                    let is_held = accepted.is_held_by(WorkerId(worker.into()));
                    moves.extend(is_held.then_some(Move::DropCopy { task, worker }));
                    let flaws = flaws.iter().take(2);
                    moves.extend(flaws.map(|&flaw| Move::AddCopy { task, worker, flaw }));
                }
            }
        }
        for worker in (0..3).filter(|_| self.ledger().is_some()) {
            moves.push(Move::Enrol { worker });
            moves.extend(can_fail.then_some(Move::RestartEmpty { worker }));
            if can_fail && self.truth.left.across_racks {
                let other_rack = PLACES[worker as usize].map(|rack| 1 - rack);
                moves.extend([None, other_rack].map(|rack| Move::Relabel { worker, rack }));
            }
        }
        moves.extend(can_change.then_some(Move::Redo));
        moves
    }

    fn make(&mut self, step: Move) -> Result<bool, &'static str> {
        let had_ended = self.outcome().is_some();
        let must_commit = matches!(step, Move::Commit(given) if self.deserves_commit(given));
        let has_changed = self.apply(step)?;
        if has_changed {
            self.collect_confirmations();
        }
        let has_tombstone = self.catalog.tables().tombstones().any(|job| job == JOIN);
        let has_failed = matches!(self.outcome(), Some(Outcome::Failed(_)));
        if had_ended && has_changed {
            return Err("an ended job changed");
        } else if self.catalog.tables().named("out").is_some() != self.has_committed() {
            return Err("the table and the outcome disagree");
        } else if has_tombstone != has_failed {
            return Err("the tombstone and the outcome disagree");
        }
        match (step, has_changed) {
            (Move::Commit(_), true) => self.check_commit().map(|()| true),
            (Move::Commit(_), false) if must_commit => Err("a sound commit was refused"),
            _ => Ok(has_changed),
        }
    }
}

impl State {
    /// The sets of confirmations to try a commit with. Until the ledger covers every cell, only the
    /// newest are tried, to keep the search small.
    fn commits(&self) -> Vec<[Option<Confirmation>; 3]> {
        let is_complete = self.ledger().is_some_and(|ledger| ledger.uncovered().is_empty());
        let [a, b, c] = self.truth.confirmations.each_ref().map(|given| {
            let newest_first = given.iter().rev().copied().map(Some).chain([None]);
            Vec::from_iter(newest_first.take(if is_complete { usize::MAX } else { 1 }))
        });
        let pairs = a.iter().flat_map(|&a| b.iter().map(move |&b| (a, b)));
        pairs.flat_map(|(a, b)| c.iter().map(move |&c| [a, b, c])).collect()
    }

    fn apply(&mut self, step: Move) -> Result<bool, &'static str> {
        let id = |worker: u8| WorkerId(worker.into());
        let entry = match step {
            Move::Scan => {
                self.truth.is_scanned = true;
                let totals = SplitTotals {
                    shipped: row_checksum(Span::new(0, 2)),
                    ..SplitTotals::default()
                };
                let record = |side| Entry::Totals(SplitId { side, index: 0 }, totals);
                self.enter(record(Side::Left));
                record(Side::Right)
            }
            Move::Accept { task, holders, flaw } => {
                let entry = Entry::Accept(segment(task, flaw), holders.map(id).into());
                let is_accepted = self.enter(entry);
                if is_accepted && self.truth.discarded & 1 << task != 0 {
                    return Err("a segment came back from retirement");
                }
                let enrolled = [0, 1, 2].map(|worker| self.is_enrolled(worker));
                self.truth.accept(task, holders, flaw, enrolled);
                return Ok(is_accepted);
            }
            Move::AddCopy { task, worker, flaw } => {
                let is_enrolled = self.is_enrolled(worker);
                self.truth.store(task, worker, flaw, is_enrolled);
                Entry::AddCopy(segment_id(task), id(worker))
            }
            Move::DropCopy { task, worker } => Entry::DropCopy(segment_id(task), id(worker)),
            Move::Retire { task } => {
                self.truth.discarded |= 1 << task;
                Entry::Retire(segment_id(task))
            }
            Move::Redo => {
                let truth = &mut self.truth;
                (truth.is_scanned, truth.discarded) = (false, (1 << REDO_SERIAL_MIN) - 1);
                Entry::Redo { serial_min: REDO_SERIAL_MIN.into() }
            }
            step => return Ok(self.apply_outside_the_ledger(step)),
        };
        self.truth.left.changes -= u8::from(!matches!(step, Move::Scan));
        Ok(self.enter(entry))
    }

    fn apply_outside_the_ledger(&mut self, step: Move) -> bool {
        let command = match step {
            Move::Lose { task, worker } => {
                self.truth.left.faults -= 1;
                self.truth.workers[worker as usize].has &= !(1 << task);
                return true;
            }
            Move::RestartEmpty { worker } => {
                self.truth.left.faults -= 1;
                let it = &mut self.truth.workers[worker as usize];
                (it.incarnation, it.has, it.lately_had) = (it.incarnation + 1, 0, 0);
                return true;
            }
            Move::Enrol { worker } => {
                let it = &mut self.truth.workers[worker as usize];
                it.enrolled_lately_had = it.lately_had;
                self.truth.enrolment(worker)
            }
            Move::Relabel { worker, rack } => {
                self.truth.left.faults -= 1;
                self.truth.places[worker as usize] = rack;
                let it = &mut self.truth.workers[worker as usize];
                it.incarnation += 1;
                (it.lately_had, it.enrolled_lately_had) = (it.has, it.has);
                self.truth.enrolment(worker)
            }
            Move::Cancel => Command::Job(JobCommand::Fail(JOIN, Failure::Cancelled)),
            Move::Commit(given) => {
                let given =
                    (0..).zip(given).filter_map(|(worker, it)| Some((WorkerId(worker), it?)));
                Command::Job(JobCommand::Commit {
                    job: JOIN,
                    confirmations: given.collect(),
                    summary: Box::default(),
                })
            }
            _ => unreachable!("the other moves are entries"),
        };
        self.catalog.apply(command).is_ok()
    }

    /// Each worker that has all that it is credited with would say so, if it were asked now.
    fn collect_confirmations(&mut self) {
        let Some(join) = self.catalog.jobs().join(JOIN) else { return };
        for ((worker, it), given) in
            (0..).zip(self.truth.workers).zip(&mut self.truth.confirmations)
        {
            let mut credited = join.ledger.segments().filter(|of| of.is_held_by(WorkerId(worker)));
            let incarnation = Incarnation(it.incarnation.into());
            let confirmation = Confirmation { incarnation, revision: join.ledger.revision() };
            if credited.all(|of| it.has & 1 << of.segment.id.serial != 0)
                && !given.contains(&confirmation)
            {
                given.push(confirmation);
            }
        }
    }

    fn check_commit(&self) -> Result<(), &'static str> {
        let table = &self.catalog.tables().named("out").expect("it has committed").table;
        let task = |id: SegmentId| id.serial as u8;
        let tasks =
            Vec::from_iter(table.files.iter().flat_map(|it| it.location.segment()).map(task));
        if !self.truth.is_right(&tasks) {
            return Err("the result is not exact");
        }
        for (file, task) in table.files.iter().zip(tasks) {
            let had_it = |holder: &WorkerId| {
                self.truth.workers[holder.0 as usize].enrolled_lately_had & 1 << task != 0
            };
            if !file.holders.iter().all(had_it)
                || !self.truth.is_spread(file.holders.iter().copied())
            {
                return Err(
                    "a file was not on two machines or in two racks once coverage was complete",
                );
            }
        }
        Ok(())
    }

    /// Whether this commit is sound and must be accepted. Without this, a ledger that refused
    /// everything would pass.
    fn deserves_commit(&self, given: [Option<Confirmation>; 3]) -> bool {
        let Some(ledger) = self.ledger() else { return false };
        let is_fresh = |worker: &WorkerId| {
            let incarnation = self.catalog.roster()[*worker].incarnation;
            let fresh = Confirmation { incarnation, revision: ledger.revision() };
            given[worker.0 as usize] == Some(fresh)
        };
        ledger.segments().all(|accepted| self.truth.is_spread(accepted.holders().filter(is_fresh)))
            && self
                .truth
                .is_right(&Vec::from_iter(ledger.segments().map(|it| it.segment.id.serial as u8)))
    }

    fn enter(&mut self, entry: Entry) -> bool {
        self.catalog.apply(JobCommand::Enter(JOIN, entry)).is_ok()
    }

    fn is_enrolled(&self, worker: u8) -> bool {
        let running = self.truth.workers[worker as usize].incarnation;
        self.catalog.roster()[WorkerId(worker.into())].incarnation == Incarnation(running.into())
    }

    fn ledger(&self) -> Option<&Ledger> {
        Some(&self.catalog.jobs().join(JOIN)?.ledger)
    }

    fn accepted(&self, task: u8) -> Option<&Accepted> {
        self.ledger()?.segment(segment_id(task))
    }

    fn outcome(&self) -> Option<&Outcome> {
        self.catalog.jobs().named("out")?.1
    }
}

/// A join of [`INPUT`] with itself, in two partitions.
pub fn plan() -> Plan {
    let splits = Sides::from_fn(|_| {
        vec![Split {
            file: 0,
            part: Part { index: 0, count: 1 },
            only_dirty: false,
            number: None,
            is_result: false,
        }]
    });
    let inputs = Sides::from_fn(|_| INPUT);
    let partitioning = Partitioning::plain(0, 2);
    let (result, estimates) = (Schema::default(), Sides::default());
    Plan {
        inputs,
        result,
        partitioning,
        splits,
        estimates,
        local_hot_sets: None,
        stage: None,
        groups: None,
        earlier_cuts: Default::default(),
        lookups: Vec::new(),
        uncut: Default::default(),
        sieve: None,
    }
}
