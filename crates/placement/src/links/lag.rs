//! How long messages wait in the queues of one worker's own link.
//!
//! A heartbeat, and the leader's answer to it, cross no other worker's link. The two clocks share no
//! origin, so each way is held against the quickest that it has ever been.

use std::time::Duration;

use lazyjoin_protocol::session::Stamps;

/// How fast two clocks may drift apart.
const DRIFT: f64 = 200e-6;

/// In seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Lag {
    pub inbound: f64,
    pub outbound: f64,
}

/// For one session.
#[derive(Clone, Copy, Debug, Default)]
pub struct LagGauge {
    /// The least time of arrival less time of sending, and when that was last reviewed.
    quickest: Option<(Lag, Duration)>,
}

impl LagGauge {
    /// The leader sends its pace every `pace`.
    pub fn read(&mut self, stamps: Stamps, pace: Duration, now: Duration) -> Lag {
        let inbound = stamps.pace_heard_at.as_secs_f64() - stamps.pace_sent_at.as_secs_f64();
        let outbound = now.as_secs_f64() - stamps.sent_at.as_secs_f64();
        let (before, at) = self.quickest.unwrap_or((Lag { inbound, outbound }, now));
        let drift = DRIFT * (now - at).as_secs_f64();
        let quickest = Lag {
            inbound: inbound.min(before.inbound + drift),
            outbound: outbound.min(before.outbound + drift),
        };
        self.quickest = Some((quickest, now));
        // If the next pace is overdue, it is in the queue.
        let overdue = stamps.sent_at.saturating_sub(stamps.pace_heard_at + 2 * pace).as_secs_f64();
        Lag {
            inbound: inbound - quickest.inbound + overdue,
            outbound: outbound - quickest.outbound,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The worker's clock is a day ahead, and runs at `rate`.
    fn lag_at(gauge: &mut LagGauge, seconds: f64, rate: f64, waits: (f64, f64)) -> Lag {
        let at_worker = |seconds: f64| Duration::from_secs_f64(86_400.0 + seconds * rate);
        let stamps = Stamps {
            pace_sent_at: Duration::from_secs_f64(seconds),
            pace_heard_at: at_worker(seconds + waits.0),
            sent_at: at_worker(seconds + 0.5),
        };
        gauge.read(stamps, Duration::from_secs(1), Duration::from_secs_f64(seconds + 0.5 + waits.1))
    }

    #[test]
    fn each_way_is_measured_apart_whatever_the_clocks_say() {
        for rate in [1.0 - 1e-4, 1.0, 1.0 + 1e-4] {
            let mut gauge = LagGauge::default();
            for second in 0..10_000 {
                lag_at(&mut gauge, second.into(), rate, (0.02, 0.03));
            }
            let Lag { inbound, outbound } = lag_at(&mut gauge, 10_000.0, rate, (0.42, 0.03));
            assert!((inbound - 0.4).abs() < 0.001 && outbound < 0.001, "{inbound} {outbound}");
        }
    }
}
