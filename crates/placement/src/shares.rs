//! How much each link should be given. This is all that the three policies differ in.

use lazyjoin_model::{Policy, WorkerId};
use lazyjoin_protocol::client::Direction;

use crate::Fleet;
use crate::links::Links;

/// Below this speed, a link is kept off every path that others must wait on. What it could carry
/// there is worth less than the delay that it would cause.
pub(crate) const CRAWLING: f64 = 0.25;
/// Below this speed, a link is reported as slow, and the work on it is watched.
pub(crate) const SLOW: f64 = 0.65;

#[derive(Clone, Debug)]
pub struct Shares {
    policy: Policy,
    /// The rates by which everything is bound for good.
    frozen: Option<Links>,
}

impl Shares {
    pub fn new(policy: Policy) -> Shares {
        Shares { policy, frozen: (policy == Policy::Even).then(Links::default) }
    }

    /// The senders' memory is full, so `weighted` must decide now.
    pub(crate) fn memory_filled(&mut self, fleet: &Fleet) {
        if self.policy == Policy::Weighted && self.frozen.is_none() {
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
