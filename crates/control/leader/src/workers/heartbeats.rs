//! Tells the workers how often to send heartbeats. The same order is the leader's own heartbeat.

use std::time::Duration;

use lazyjoin_catalog::Catalog;
use lazyjoin_protocol::session::Order;
use lazyjoin_scheduler::Fleet;

use crate::cluster::outbox::Outbox;

/// How often the leader and the workers send heartbeats while there is no work.
const IDLE_INTERVAL: Duration = Duration::from_millis(500);
/// The rates that were measured before this much idleness no longer describe the links.
const RATES_FORGOTTEN_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Heartbeats {
    /// The interval that was last announced, and when. It is zero before the first announcement.
    interval: Duration,
    announced_at: Duration,
    had_joins: bool,
    busy_at: Duration,
}

impl Heartbeats {
    pub fn announce(
        &mut self,
        is_busy: bool,
        is_whole: bool,
        catalog: &Catalog,
        fleet: &mut Fleet,
        outbox: &mut Outbox,
    ) {
        let (now, has_joins) = (fleet.now(), has_joins(catalog));
        if is_busy {
            self.busy_at = now;
        } else {
            fleet.note_idle();
            if now - self.busy_at > RATES_FORGOTTEN_AFTER {
                fleet.forget_rates();
            }
        }
        if has_joins && !self.had_joins {
            fleet.begin_job();
        }
        let interval = if is_busy {
            fleet.heartbeat_interval()
        } else {
            fleet.heartbeat_interval().max(IDLE_INTERVAL)
        };
        let has_changed = (interval, has_joins) != (self.interval, self.had_joins);
        // A busy leader announces at every tick, because the order's delay shows how long the queue
        // on a worker's inbound link is.
        if is_busy || has_changed || now >= self.announced_at + IDLE_INTERVAL {
            (self.announced_at, self.interval, self.had_joins) = (now, interval, has_joins);
            let every = interval;
            outbox.broadcast(Order::LeaderHeartbeat { every, sent_at: now, has_joins, is_whole });
        }
    }

    /// Whether the last join has ended unannounced. That cannot wait for a tick, since a cluster is often
    /// stopped right then, and its workers would drain for nothing.
    pub fn is_outdated(&self, catalog: &Catalog) -> bool {
        self.had_joins && !has_joins(catalog)
    }
}

pub(super) fn has_joins(catalog: &Catalog) -> bool {
    catalog.jobs().all_running().iter().any(|job| job.join.is_some())
}
