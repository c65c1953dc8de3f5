//! When to hand the lead to another coordinator, and the logging of one's replacement.
//!
//! Raft is content with a leader that only its followers can reach, but a join needs workers too.
//! A worker without a leader keeps calling every coordinator, so the followers can tell how many
//! *seekers* there are.

use std::time::Duration;

use lazyjoin_catalog::Command;
use lazyjoin_model::Seating;
use lazyjoin_protocol::client::Response;
use lazyjoin_protocol::session::Order;

use crate::active::Active;
use crate::{Leader, Ticket};

/// Longer than workers go on calling after they have found a leader.
const SOUGHT_MIN: Duration = Duration::from_secs(4);
/// A new leader's patience starts afresh, so a job that nobody can lead must run out of these.
const HANDOVERS_PER_JOB_MAX: u8 = 3;

#[derive(Default)]
pub(crate) struct Succession {
    sought_since: Option<Duration>,
    /// The sequence that must be logged before the handover that has been decided on.
    decided_at: Option<u64>,
}

pub(crate) fn coordinators(seating: &Seating) -> Order {
    Order::Coordinators(seating.addresses().cloned().collect())
}

impl Leader {
    pub(crate) fn reseat(&mut self, ticket: Ticket, seating: Seating) {
        let addresses = seating.addresses().cloned().collect();
        if self.cluster.catalog().seating().map_or(0, |last| last.version) < seating.version {
            self.cluster.outbox.broadcast(coordinators(&seating));
            self.cluster.log.apply_surely(Command::Reseat(seating));
        }
        self.reply(ticket, Ok(Response::Coordinators(addresses)));
    }

    /// Whether to hand over now, to the follower that has `seekers`. Ask after each tick.
    pub fn should_hand_over(&mut self, seekers: usize) -> bool {
        let (now, log) = (self.cluster.fleet.now(), &self.cluster.log);
        if self.succession.decided_at.is_some() {
            return self.succession.decided_at.take_if(|at| log.is_logged(*at)).is_some();
        }
        let since = self.succession.sought_since.unwrap_or(now);
        self.succession.sought_since = (seekers > 0).then_some(since);
        if seekers == 0 || now - since < SOUGHT_MIN {
            return false;
        }

        let mut jobs = self.cluster.catalog().jobs().all_running().iter();
        if jobs.clone().any(|job| job.handovers >= HANDOVERS_PER_JOB_MAX) {
            return false;
        }
        let is_stalled = jobs.any(|job| match self.active.get(&job.id) {
            Some(Active::Join(join)) => join.watch.is_stalling(&self.cluster),
            _ => false,
        });
        if is_stalled || seekers > self.cluster.fleet.live().count() {
            self.cluster.log.apply_surely(Command::HandOver);
            let decided_at = Some(self.cluster.catalog().sequence());
            self.succession = Succession { sought_since: None, decided_at };
        }
        false
    }
}
