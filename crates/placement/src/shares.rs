//! How much each link should be given. `lazy` follows the latest rates. The other two policies
//! fix every share, and so move no work off a live worker and leave no rows at home.

use std::time::Duration;

use lazyjoin_model::{Direction, Policy, WorkerId};

use crate::Fleet;
use crate::links::Links;

/// Below this speed, a link is kept off every path that others must wait on. What it could carry
/// there is worth less than the delay that it would cause.
pub(crate) const CRAWLING: f64 = 0.25;
/// Below this speed, a link is reported as slow, and the work on it is watched.
pub(crate) const SLOW: f64 = 0.65;

const ROUNDS_TO_JUDGE: u32 = 8;

#[derive(Clone, Debug)]
pub struct Shares {
    policy: Policy,
    /// The rates by which everything is bound for good.
    frozen: Option<Links>,
    filled_at: Option<Duration>,
}

impl Shares {
    pub fn new(policy: Policy) -> Shares {
        Shares { policy, filled_at: None, frozen: (policy == Policy::Even).then(Links::default) }
    }

    pub(crate) fn memory_filled(&mut self, fleet: &Fleet) {
        self.filled_at.get_or_insert(fleet.now());
    }

    /// `weighted` decides once the senders' memory is full. A small memory is full before any link
    /// has been judged, so it is given the time for that.
    pub(crate) fn review(&mut self, fleet: &Fleet) {
        let is_due =
            self.filled_at.is_some_and(|at| fleet.now() >= at + fleet.round() * ROUNDS_TO_JUDGE);
        if self.policy == Policy::Weighted && self.frozen.is_none() && is_due {
            self.frozen = Some(fleet.links().clone());
        }
    }

    /// Whether each worker has a fixed quota, which it keeps for as long as it lives.
    pub(crate) fn are_fixed(&self) -> bool {
        self.frozen.is_some()
    }

    /// The link's rate over the typical one, as far as the policy may know it; at most 1.
    pub(crate) fn speed(&self, fleet: &Fleet, worker: WorkerId, direction: Direction) -> f64 {
        self.frozen.as_ref().unwrap_or(fleet.links()).speed(worker, direction)
    }

    /// A claim comes in over one direction, and its segment goes out over the other.
    pub(crate) fn speed_both_ways(&self, fleet: &Fleet, worker: WorkerId) -> f64 {
        let speed = |direction| self.speed(fleet, worker, direction);
        speed(Direction::Inbound).min(speed(Direction::Outbound))
    }
}
