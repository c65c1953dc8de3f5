//! Tells the workers how often to send heartbeats. The same order is the leader's own heartbeat.

use std::time::Duration;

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
    busy_at: Duration,
}

impl Heartbeats {
    pub fn announce(&mut self, is_busy: bool, fleet: &mut Fleet, outbox: &mut Outbox) {
        let now = fleet.now();
        if is_busy {
            self.busy_at = now;
        } else {
            fleet.note_idle();
            if now - self.busy_at > RATES_FORGOTTEN_AFTER {
                fleet.forget_rates();
            }
        }
        let interval = if is_busy {
            fleet.heartbeat_interval()
        } else {
            fleet.heartbeat_interval().max(IDLE_INTERVAL)
        };
        // A busy leader announces at every tick, because the order's delay shows how long the queue
        // on a worker's inbound link is.
        if is_busy || interval != self.interval || now >= self.announced_at + IDLE_INTERVAL {
            (self.announced_at, self.interval) = (now, interval);
            outbox.broadcast(Order::LeaderHeartbeat { every: interval, sent_at: now });
        }
    }
}
