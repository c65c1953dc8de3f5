//! Decides when to transfer the lead to another coordinator, and logs changes to the set of
//! coordinators.
//!
//! Raft is content with a leader that only its followers can reach, but a job needs workers too. A
//! worker without a leader keeps calling every coordinator, so a follower can count those workers,
//! which are called *seekers*. The lead is transferred if there are more seekers than live workers,
//! or if there are any while a job is stalling.

use std::time::Duration;

use lazyjoin_catalog::QuorumCommand;
use lazyjoin_model::Membership;
use lazyjoin_protocol::client::Response;

use crate::cluster::announcements::coordinators;
use crate::cluster::log::Log;
use crate::cluster::outbox::Outbox;
use crate::cluster::views::Proposer;
use crate::interface::Ticket;
use crate::jobs::Jobs;

/// Seekers are ignored for this long, because a worker still counts as one for a moment after it
/// has found the leader.
const SEEKING_TIME_MIN: Duration = Duration::from_secs(4);
/// Each new leader has some work done again. Without this limit, a job that no coordinator can
/// finish would disturb all others until it timed out. It does not apply to a job that has got further under this leader.
const HANDOVERS_PER_JOB_MAX: u8 = 3;

#[derive(Default)]
pub(crate) struct Handover {
    seeking_since: Option<Duration>,
    /// The sequence that must be logged before the handover that has been decided on.
    decided_at: Option<u64>,
}

impl Handover {
    /// Whether to hand over now. The decision is logged first, so that the next leader counts it
    /// against each job, and this returns true only once that entry is in the log.
    pub fn is_due(&mut self, seekers: usize, jobs: &mut Jobs, cluster: &mut Proposer) -> bool {
        let (now, log) = (cluster.fleet.now(), &cluster.log);
        if self.decided_at.is_some() {
            return self.decided_at.take_if(|at| log.is_logged(*at)).is_some();
        }
        let since = self.seeking_since.unwrap_or(now);
        self.seeking_since = (seekers > 0).then_some(since);
        if seekers == 0 || now - since < SEEKING_TIME_MIN {
            return false;
        }

        let running = cluster.catalog().jobs().all_running();
        let timers = running.iter().map(|job| (job.handovers, jobs.timer(job.id)));
        let timers = Vec::from_iter(timers.filter_map(|(handovers, timer)| {
            let has_gained = timer.is_some_and(|it| it.has_gained);
            (handovers < HANDOVERS_PER_JOB_MAX || has_gained).then_some(timer)
        }));
        let is_stalled = timers.iter().flatten().any(|timer| timer.is_stalling(now));
        let is_allowed = running.is_empty() || !timers.is_empty();
        if is_stalled || (is_allowed && seekers > cluster.fleet.live().count()) {
            cluster.log.must_apply(QuorumCommand::HandOver);
            let decided_at = Some(cluster.catalog().sequence());
            *self = Handover { seeking_since: None, decided_at };
        }
        false
    }
}

pub fn change_membership(
    ticket: Ticket,
    membership: Membership,
    log: &mut Log,
    outbox: &mut Outbox,
) {
    let addresses = membership.addresses().cloned().collect();
    if log.catalog().membership().map_or(0, |last| last.version) < membership.version {
        outbox.broadcast(coordinators(&membership));
        log.must_apply(QuorumCommand::ChangeMembership(membership));
    }
    log.reply(ticket, Ok(Response::Coordinators(addresses)));
}
