//! Every way for a leader to confirm a commit while the set of witnesses changes.
//!
//! Any worker may miss any position, so workers that are dead or cut off need no step of their own.

use std::collections::{BTreeSet, HashSet};

use lazyjoin_model::{Moves, WitnessSets};

use super::{Bounds, Flaw};
use crate::oracle::subsets;

/// All that matters about a log which lacks a confirmed commit. Workers are interchangeable, so
/// they are sorted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Exposure {
    pub workers: Vec<Worker>,
    pub is_changing: bool,
}

/// A worker as that log sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Worker {
    pub is_current: bool,
    pub is_next: bool,
    /// Whether it has witnessed a position that the log lacks, or was counted as if it had.
    pub knows_better: bool,
    /// Whether it did so only in another place than the one that the log has for it.
    pub was_passed_over: bool,
    /// Whether the log has a move of it that is not confirmed.
    pub has_moved: bool,
    /// Whether it was only counted so, since it had stopped and was given up.
    pub was_given_up: bool,
}

impl Exposure {
    pub fn sets(&self) -> WitnessSets<usize> {
        let those = |is: fn(&Worker) -> bool| {
            BTreeSet::from_iter((0..self.workers.len()).filter(|&at| is(&self.workers[at])))
        };
        let next = self.is_changing.then(|| those(|it| it.is_next));
        WitnessSets { current: those(|it| it.is_current), next }
    }
}

/// The witnesses as of one entry.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Entry {
    sets: WitnessSets<usize>,
    moves: Moves<usize>,
    /// Which of its two places has each worker's address.
    places: Vec<usize>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Past {
    log: Vec<Entry>,
    /// The index that each worker has witnessed in each of its places.
    positions: Vec<[usize; 2]>,
    given_up: BTreeSet<usize>,
    /// The index of the commit.
    commit: Option<usize>,
    changes: usize,
    moves: usize,
}

pub fn exposures(bounds: &Bounds) -> BTreeSet<Exposure> {
    let start = |size| Past {
        log: vec![Entry {
            sets: WitnessSets::of(0..size),
            moves: Moves::default(),
            places: vec![0; bounds.workers],
        }],
        positions: vec![[0; 2]; bounds.workers],
        given_up: BTreeSet::new(),
        commit: None,
        changes: 0,
        moves: 0,
    };
    let mut open = Vec::from_iter((0..=bounds.workers).map(start));
    let (mut seen, mut exposures) = (HashSet::new(), BTreeSet::new());
    while let Some(past) = open.pop() {
        if let Some(commit) = past.commit.filter(|&commit| past.may_confirm(bounds, commit)) {
            // Later steps only give more workers later positions.
            exposures.extend((0..commit).map(|end| past.exposure(end)));
            continue;
        }
        open.extend(past.steps(bounds).into_iter().filter(|next| seen.insert(next.clone())));
    }
    exposures
}

impl Past {
    fn last(&self) -> &Entry {
        self.log.last().expect("a log has its first entry")
    }

    fn position(&self, worker: usize) -> usize {
        self.positions[worker][0].max(self.positions[worker][1])
    }

    fn is_witnessed(&self, sets: &WitnessSets<usize>, index: usize) -> bool {
        sets.shortfall_after(&self.last().moves, |&worker| {
            self.position(worker) >= index || self.given_up.contains(&worker)
        }) == 0
    }

    /// The leader goes by its newest sets, even if the commit came before them.
    fn may_confirm(&self, bounds: &Bounds, commit: usize) -> bool {
        let witnesses = (0..bounds.workers).filter(|&it| self.position(it) >= commit).count();
        match bounds.flaw {
            Some(Flaw::ConfirmWithWhoeverIsAlive | Flaw::Release01) => witnesses >= 2,
            _ => witnesses >= 1 && self.is_witnessed(&self.last().sets, commit),
        }
    }

    fn steps(&self, bounds: &Bounds) -> Vec<Past> {
        let (Entry { sets, places, .. }, end) = (self.last(), self.log.len() - 1);
        let appending = |entry| Past { log: [&self.log[..], &[entry]].concat(), ..self.clone() };
        let logging = |sets| {
            let mut entry = Entry { sets, ..self.last().clone() };
            entry.moves.follow(&entry.sets);
            if bounds.flaw == Some(Flaw::ForgetMovesAtEveryChange) && entry.sets.next.is_none() {
                entry.moves = Moves::default();
            }
            appending(entry)
        };
        let running = || (0..bounds.workers).filter(|it| !self.given_up.contains(it));
        let mut steps = Vec::from_iter(running().map(|worker| {
            let mut next = self.clone();
            next.positions[worker][places[worker]] = end;
            next
        }));
        for worker in running().filter(|it| sets.contains(it) && self.given_up.len() < bounds.stops)
        {
            steps.push(Past { given_up: &self.given_up | &[worker].into(), ..self.clone() });
        }
        if self.commit.is_none() {
            steps.push(Past { commit: Some(end + 1), ..appending(self.last().clone()) });
        }
        for worker in (0..bounds.workers).filter(|_| self.moves < bounds.moves) {
            let mut entry = self.last().clone();
            entry.places[worker] ^= 1;
            if sets.contains(&worker) && bounds.flaw != Some(Flaw::ConfirmAsIfNoneHadMoved) {
                entry.moves.note(worker);
            }
            steps.push(Past { moves: self.moves + 1, ..appending(entry) });
        }
        if let Some(next) = &sets.next {
            let began =
                self.log.iter().rposition(|it| it.sets.next.is_none()).expect("the first") + 1;
            let next = WitnessSets::of(next.clone());
            let asked =
                if bounds.flaw == Some(Flaw::ChangeWithoutTheOldSet) { &next } else { sets };
            if self.is_witnessed(asked, began) {
                steps.push(logging(next));
            }
        } else if self.changes < bounds.changes {
            steps.extend(subsets(bounds.workers).map(|next| {
                let sets = match bounds.flaw {
                    Some(Flaw::ChangeInOneEntry) => WitnessSets::of(next),
                    _ => WitnessSets { next: Some(BTreeSet::from_iter(next)), ..sets.clone() },
                };
                Past { changes: self.changes + 1, ..logging(sets) }
            }));
        }
        steps
    }

    fn exposure(&self, end: usize) -> Exposure {
        let Entry { sets: WitnessSets { current, next }, moves, places } = &self.log[end];
        let worker = |worker: usize| Worker {
            is_current: current.contains(&worker),
            is_next: next.as_ref().is_some_and(|next| next.contains(&worker)),
            knows_better: self.position(worker) > end || self.given_up.contains(&worker),
            was_given_up: self.position(worker) <= end && self.given_up.contains(&worker),
            was_passed_over: self.position(worker) > end
                && self.positions[worker][places[worker]] <= end,
            has_moved: moves.contains(&worker),
        };
        let mut workers = Vec::from_iter((0..places.len()).map(worker));
        workers.sort();
        Exposure { workers, is_changing: next.is_some() }
    }
}
