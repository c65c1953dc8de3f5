//! Works out how many workers the deadlines need, for an autoscaler.

use std::time::Duration;

use lazyjoin_model::WorkerState;
use lazyjoin_protocol::overview::{JoinState, Overview};

/// A forecast can be off by a fifth of the time that is left.
const MARGIN: f64 = 1.25;
/// A deadline that is nearer, or has passed, counts as this far off. New machines would not be up sooner.
const HORIZON_MIN: Duration = Duration::from_secs(120);

/// A join that has yet to end.
struct Demand {
    /// How long it would take with the workers that there are. It is unknown until the join has run a little.
    time_left: Option<Duration>,
    until_deadline: Option<Duration>,
}

pub(crate) fn workers_needed(overview: &Overview) -> f64 {
    use JoinState::{Running, Stalled, Waiting};
    let open = overview.joins.iter().filter(|it| matches!(it.state, Waiting | Running | Stalled));
    let demands = open.map(|join| Demand {
        time_left: join.expected_at.map(|it| it.since(overview.now)),
        until_deadline: join.deadline.map(|it| it.since(overview.now)),
    });
    let up = overview.workers.iter().filter(|it| it.state == WorkerState::Up).count() as f64;
    demands.map(|it| it.workers_needed(up)).fold(0.0, f64::max)
}

impl Demand {
    /// Its forecast already has it share the workers with other joins, so the needs of joins do not add up.
    fn workers_needed(&self, up: f64) -> f64 {
        let needed = match (self.time_left, self.until_deadline) {
            (_, None) => 1.0,
            (None, Some(_)) => up,
            (Some(left), Some(until)) => {
                up * MARGIN * left.div_duration_f64(until.max(HORIZON_MIN))
            }
        };
        needed.ceil().max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_need_follows_the_time_that_is_left_until_the_deadline() {
        for (up, minutes_left, until_deadline, needed) in [
            (40, Some(60), Some(30), 100),
            (40, Some(30), Some(60), 25),
            (40, Some(4), Some(0), 100),
            (40, Some(0), Some(0), 1),
            (40, None, Some(60), 40),
            (40, Some(60), None, 1),
            (0, None, Some(60), 1),
        ] {
            let [time_left, until_deadline] = [minutes_left, until_deadline]
                .map(|it| it.map(|it: u64| Duration::from_secs(60 * it)));
            assert_eq!(
                Demand { time_left, until_deadline }.workers_needed(up.into()),
                f64::from(needed)
            );
        }
    }
}
