//! Finds out that all links have slowed, so that their rates must be learnt afresh.
//!
//! A rate falls only while its link is waited for. So the other links would keep their old rates and
//! pass for typical, and each worker that got work would seem slow, and lose it to the next.

use std::collections::BTreeSet;

use lazyjoin_model::WorkerId;

use super::estimate::Estimate;
use super::{CRAWLING, SLOW};

/// So few crawling links say nothing of the rest, even if they are most of a small cluster's.
const CRAWLING_BY_CHANCE_MAX: usize = 4;
/// Nor do those of one worker in so many. That is more than if 5% of all links are slow in each direction.
const CRAWLING_BY_CHANCE_DIVISOR: usize = 8;
/// The rates of a job's first rounds may still include the last transfers of the job before it.
const MIXED_ROUNDS: u8 = 2;

/// Rates are in bytes a second.
#[derive(Clone, Debug, Default)]
pub(super) struct Outdated {
    /// Since the cluster last had no join.
    rounds: u8,
    /// The most that any link has carried in those, and in this round.
    best_of_job: f64,
    best_of_round: f64,
    /// The most that a full link has carried in this round.
    best_when_full: f64,
    /// The workers whose links have begun to crawl since any link last did better.
    fallen: BTreeSet<WorkerId>,
}

impl Outdated {
    /// Takes one end's estimates from before and after a round.
    pub fn observe(
        &mut self,
        worker: WorkerId,
        carried: f64,
        [before, after]: [Estimate; 2],
        typical: f64,
    ) {
        self.best_of_round = self.best_of_round.max(carried);
        if after.is_full() {
            self.best_when_full = self.best_when_full.max(carried);
        }
        if before.speed(typical) >= CRAWLING && after.speed(typical) < CRAWLING {
            self.fallen.insert(worker);
        }
    }

    /// Returns whether the `typical` rate is outdated.
    pub fn close_round(&mut self, workers: usize, typical: f64) -> bool {
        let (best, full) =
            (std::mem::take(&mut self.best_of_round), std::mem::take(&mut self.best_when_full));
        self.best_of_job =
            best.max(if self.rounds > MIXED_ROUNDS { self.best_of_job } else { 0.0 });
        self.rounds = self.rounds.saturating_add(1);
        if best >= typical * CRAWLING {
            self.fallen.clear();
        }
        // A link that is among this job's best is slow only beside an earlier job's rates.
        let is_of_earlier_job = self.best_of_job < typical * SLOW && full > self.best_of_job * SLOW;
        let by_chance_max = (workers / CRAWLING_BY_CHANCE_DIVISOR).max(CRAWLING_BY_CHANCE_MAX);
        let is_outdated = is_of_earlier_job || (self.fallen.len() > by_chance_max && best > 0.0);
        if is_outdated {
            self.fallen.clear();
        }
        is_outdated
    }
}
