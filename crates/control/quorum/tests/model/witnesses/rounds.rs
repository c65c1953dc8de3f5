//! Every order in which a standby collects promises while its original runs on. One worker may lose its
//! promises with its disk and go back to the original, which may change its witnesses and confirm a commit.
//! The standby acts on each worker's last report, however old. The two must never both succeed.

use std::collections::{BTreeSet, HashSet};
use std::hash::Hash;

use lazyjoin_model::{Address, Moves, Place, Promise, WitnessSets};
use lazyjoin_quorum::rules::{
    BootstrapDecision, Epoch, Evidence, LISTEN_MAX, LogHistory, LogPosition, LogReport, Round,
    WorkerReport, choose_bootstrapper, missing_promises,
};

use super::ran_on::PROMISE;
use crate::oracle::subsets;

/// The index at which the standby's log ends.
const COPIED: u64 = 1;

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    OneRound,
    /// The original counts a restarted worker in full.
    NoDoubt,
    /// A worker that has helped to confirm a move keeps no later position for it, and so cannot object.
    MovesLeaveNoTrace,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Worker {
    /// The epoch that it has promised.
    promised: Option<u64>,
    /// Whether it has witnessed a position that the standby's log lacks.
    knows_better: bool,
    /// Whether it has restarted since a leader last gave it a position.
    has_restarted: bool,
}

#[derive(Clone)]
struct Race {
    workers: Vec<Worker>,
    has_lost_promise: bool,
    /// Each worker as the standby last heard it.
    heard: Vec<Worker>,
    round: Round,
    has_gone_on: bool,
    original: Original,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Original {
    sets: WitnessSets<usize>,
    moves: Moves<usize>,
    changes: usize,
    /// The workers that have witnessed the beginning of the change under way.
    saw_change: BTreeSet<usize>,
    /// The same for the commit, once it is logged.
    saw_commit: Option<BTreeSet<usize>>,
    has_confirmed: bool,
}

fn both_succeed(workers: usize, changes: usize, flaws: &[Flaw]) -> bool {
    let mut open = vec![Race {
        workers: vec![Worker::default(); workers],
        has_lost_promise: false,
        heard: vec![Worker::default(); workers],
        round: Round::first(PROMISE),
        has_gone_on: false,
        original: Original { sets: WitnessSets::of(0..workers), changes, ..Original::default() },
    }];
    let mut seen = HashSet::new();
    while let Some(race) = open.pop() {
        if race.has_gone_on && race.original.has_confirmed {
            return true;
        }
        let of_workers = (0..workers).flat_map(|it| race.steps_of(it, flaws));
        let of_original = race.original.steps(workers, flaws).into_iter();
        let of_original = of_original.map(|original| Race { original, ..race.clone() });
        let steps = of_workers.chain(of_original).chain(race.step_of_standby(flaws));
        open.extend(steps.filter(|next| seen.insert(next.key())));
    }
    println!("{workers} workers, {changes} changes: holds in {} states", seen.len());
    false
}

impl Race {
    fn key(&self) -> impl Eq + Hash + use<> {
        let Race { workers, has_lost_promise, heard, round, has_gone_on, original } = self.clone();
        (workers, has_lost_promise, heard, round.promise.epoch, has_gone_on, original)
    }

    fn steps_of(&self, at: usize, flaws: &[Flaw]) -> Vec<Race> {
        let (worker, mut steps) = (self.workers[at], Vec::new());
        if !self.has_gone_on {
            let calls = steps.push_mut(self.clone());
            calls.workers[at].promised = Some(self.round.promise.epoch);
            calls.heard[at] = calls.workers[at];
        }
        if worker.promised.is_none() {
            let follows = steps.push_mut(self.clone());
            let Original { sets, moves, saw_change, saw_commit, .. } = &mut follows.original;
            if worker.has_restarted && sets.contains(&at) && !flaws.contains(&Flaw::NoDoubt) {
                moves.note(at);
            }
            saw_change.extend(sets.next.is_some().then_some(at));
            saw_commit.iter_mut().for_each(|it| _ = it.insert(at));
            let knows_better = saw_commit.is_some() || !flaws.contains(&Flaw::MovesLeaveNoTrace);
            follows.workers[at] = Worker { knows_better, ..Worker::default() };
        } else if !self.has_lost_promise {
            let forgets = steps.push_mut(Race { has_lost_promise: true, ..self.clone() });
            forgets.workers[at] = Worker { promised: None, has_restarted: true, ..worker };
        }
        steps
    }

    fn step_of_standby(&self, flaws: &[Flaw]) -> Option<Race> {
        let evidence = self.evidence();
        let BootstrapDecision::Bootstrapper { at, .. } = choose_bootstrapper(&evidence) else {
            return None;
        };
        let next = self.round.next(&evidence, at).filter(|_| !flaws.contains(&Flaw::OneRound));
        let round = next.unwrap_or(self.round);
        let goes_on = missing_promises(&evidence, at, Some(round.promise)).is_none();
        Some(Race { round, has_gone_on: self.has_gone_on || goes_on, ..self.clone() })
    }

    fn evidence(&self) -> Evidence {
        let at = |index| LogPosition { term: Epoch(1).bootstrap_term() + 1, index };
        let report = |it: &Worker| WorkerReport {
            position: Some(at(COPIED + u64::from(it.knows_better)).in_cluster(PROMISE.cluster)),
            promise: it.promised.map(|epoch| Promise { epoch, ..PROMISE }),
            is_from_memory: !it.has_restarted,
            place: Place(0),
        };
        let addresses = (0..self.heard.len()).map(|it| Address(it.to_string()));
        let report = LogReport {
            history: Some(LogHistory::new(PROMISE.cluster).continued_to(at(COPIED))),
            witnesses: WitnessSets::of(addresses.clone()),
            places: addresses.clone().map(|it| (it, Place(0))).collect(),
            workers: addresses.zip(self.heard.iter().map(report)).collect(),
            listened: LISTEN_MAX,
            ..LogReport::default()
        };
        Evidence { members: 1, reports: vec![report], ..Evidence::default() }
    }
}

impl Original {
    fn steps(&self, workers: usize, flaws: &[Flaw]) -> Vec<Original> {
        let are_enough = |saw: &BTreeSet<usize>| {
            !saw.is_empty() && self.sets.shortfall_after(&self.moves, |it| saw.contains(it)) == 0
        };
        let logging = |sets: WitnessSets<usize>, changes| {
            let mut moves = self.moves.clone();
            moves.follow(&sets);
            Original { sets, moves, changes, saw_change: BTreeSet::new(), ..self.clone() }
        };
        let mut steps = match &self.saw_commit {
            _ if self.has_confirmed => return Vec::new(),
            None => vec![Original { saw_commit: Some(BTreeSet::new()), ..self.clone() }],
            Some(saw) if are_enough(saw) => {
                return vec![Original { has_confirmed: true, ..self.clone() }];
            }
            Some(_) => Vec::new(),
        };
        match &self.sets.next {
            Some(next) if are_enough(&self.saw_change) => {
                steps.push(logging(WitnessSets::of(next.clone()), self.changes))
            }
            None if self.changes > 0 => {
                // A change of members that left no trace would lose commits with no standby at all.
                let keeps_all = flaws.contains(&Flaw::MovesLeaveNoTrace);
                for next in subsets(workers).filter(|it| !keeps_all || it.len() == workers) {
                    let sets =
                        WitnessSets { next: Some(BTreeSet::from_iter(next)), ..self.sets.clone() };
                    steps.push(logging(sets, self.changes - 1));
                }
            }
            _ => {}
        }
        steps
    }
}

#[test]
fn no_order_of_promises_lets_a_standby_go_on_beside_a_commit() {
    assert!(!both_succeed(2, 2, &[]));
    assert!(!both_succeed(3, 1, &[]));
    assert!(both_succeed(3, 0, &[Flaw::NoDoubt]));
}

/// A promises and forgets, its move is confirmed with B and C, it confirms a commit with C, and then B promises.
#[test]
fn either_the_second_round_or_an_objection_stops_a_standby_that_holds_a_lost_promise() {
    assert!(!both_succeed(3, 1, &[Flaw::MovesLeaveNoTrace]));
    assert!(!both_succeed(3, 1, &[Flaw::OneRound]));
    assert!(both_succeed(3, 1, &[Flaw::MovesLeaveNoTrace, Flaw::OneRound]));
}

#[test]
#[ignore = "it takes minutes"]
fn no_order_of_promises_does_so_among_more_workers_or_changes() {
    for flaws in [&[][..], &[Flaw::OneRound]] {
        assert!(!both_succeed(3, 2, flaws));
        assert!(!both_succeed(4, 1, flaws));
    }
}
