//! The speeds that a join's policy lets it go by.
//!
//! `lazy` follows the latest speeds. The other two policies are controls for benchmarks, and fix
//! every worker's share: `even` as if all had the same speed, and `weighted` by the speeds measured
//! when the senders' memory first fills. Those two move no work off a live worker.

use std::time::Duration;

use lazyjoin_model::{Direction, Policy, WorkerId};

use crate::fleet::Fleet;
use crate::resources::Resources;

/// A small memory is full before any link has been judged, so `weighted` waits this much longer.
const ROUNDS_TO_JUDGE: u32 = 8;

#[derive(Clone, Debug)]
pub struct Shares {
    policy: Policy,
    /// The speeds by which everything is assigned for good.
    frozen: Option<Resources>,
    memory_filled_at: Option<Duration>,
    /// Whether a more urgent join has all workers, so that this one begins no scan and no task.
    pub(crate) is_held: bool,
}

impl Shares {
    pub fn new(policy: Policy) -> Shares {
        let frozen = (policy == Policy::Even).then(Resources::default);
        Shares { policy, frozen, memory_filled_at: None, is_held: false }
    }

    pub(crate) fn note_memory_filled(&mut self, fleet: &Fleet) {
        self.memory_filled_at.get_or_insert(fleet.now());
    }

    pub(crate) fn review(&mut self, fleet: &Fleet) {
        let is_due = |at| fleet.now() >= at + fleet.round() * ROUNDS_TO_JUDGE;
        if self.policy == Policy::Weighted && self.memory_filled_at.is_some_and(is_due) {
            self.frozen.get_or_insert_with(|| fleet.resources().clone());
        }
    }

    /// Whether each worker has a fixed quota, which it keeps for as long as it lives.
    pub(crate) fn are_fixed(&self) -> bool {
        self.frozen.is_some()
    }

    /// How fast the worker can receive or send, over a typical worker. It is at most 1.
    pub(crate) fn speed(&self, fleet: &Fleet, worker: WorkerId, direction: Direction) -> f64 {
        self.frozen.as_ref().unwrap_or(fleet.resources()).speed(worker, direction)
    }

    /// A task's rows come in over one direction, and its segment goes out over the other.
    pub(crate) fn task_speed(&self, fleet: &Fleet, worker: WorkerId) -> f64 {
        let speed = |direction| self.speed(fleet, worker, direction);
        speed(Direction::Inbound).min(speed(Direction::Outbound))
    }
}
