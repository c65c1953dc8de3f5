//! Decides which joins go first: which may start, and which are *held*, so that they begin no new work.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_model::{JobRequest, MIB, Priority, Timestamp};

/// More joins at once would only divide the same links and memory further. The rest wait.
pub(super) const JOINS_MAX: usize = 4;
/// So many more may start for each reason to pass the others, so that no reason shuts out a better one.
const PASSING_JOINS: usize = 2;
/// A small join has at most so much input for each worker, which is a moment's work.
pub(super) const SMALL_BYTES_PER_WORKER: u64 = 4 * MIB;
/// A held join gets a turn of this length now and then, so that it never starves.
const TURN: Duration = Duration::from_secs(2);
/// A hold lasts so many times as long as the work that a turn begins.
const HOLD_OVER_TURN: u32 = 12;

/// The greater goes first. A join without a deadline has the latest of its priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Urgency(Priority, Option<Reverse<Timestamp>>);

impl Urgency {
    pub fn of(request: &JobRequest) -> Urgency {
        Urgency(request.priority, request.deadline.map(Reverse))
    }
}

/// A join that wants the workers.
#[derive(Clone, Copy, Debug)]
pub(super) struct Contender {
    pub urgency: Urgency,
    /// Its place in the order of submission, which the stages of one job share.
    pub place: usize,
    pub is_small: bool,
    /// Whether it takes next to no memory to keep it open.
    pub is_light: bool,
}

impl Contender {
    /// The oldest join that waits always gets the next free place, however many pass it meanwhile.
    pub fn may_start(self, open: &[Contender]) -> bool {
        let outranks = open.iter().any(|it| it.urgency < self.urgency);
        let others =
            BTreeSet::from_iter(open.iter().map(|it| it.place).filter(|&it| it != self.place));
        let is_next = others.range(..self.place).count() < JOINS_MAX;
        let reasons = match self.urgency {
            _ if is_next || self.overtakes(open) => 3,
            Urgency(Priority::High, _) if outranks => 2,
            _ => usize::from(outranks),
        };
        others.len() < JOINS_MAX + reasons * PASSING_JOINS
            && (self.is_light || open.iter().filter(|it| !it.is_light).count() < JOINS_MAX)
    }

    /// Whether its work goes to the head of the workers' queues.
    pub fn overtakes(self, open: &[Contender]) -> bool {
        self.is_small && open.iter().any(|it| !it.is_small)
    }

    /// A small join costs a large one too little to endanger its deadline.
    pub fn holds(self, other: Contender) -> bool {
        self.urgency.0 > other.urgency.0
            || (self.urgency > other.urgency && !other.overtakes(&[self]))
    }
}

/// When one join may run although a more urgent one wants the workers.
#[derive(Clone, Copy)]
pub(super) struct Turns {
    /// When it last had been free for a whole turn.
    ran_at: Duration,
    free_since: Option<Duration>,
    /// The largest fraction of its input that has been scanned at one time.
    scanned_max: f64,
}

impl Turns {
    pub fn new(now: Duration) -> Turns {
        Turns { ran_at: now, free_since: None, scanned_max: 0.0 }
    }

    /// The tasks of a turn run to their ends, which takes about `task_time`. A turn is counted only
    /// once lost scans have been made up, since workers could otherwise vanish with more than each turn gains.
    pub fn is_held(
        &mut self,
        is_outranked: bool,
        task_time: Duration,
        scanned: f64,
        now: Duration,
    ) -> bool {
        self.scanned_max = self.scanned_max.max(scanned);
        let is_held =
            is_outranked && now - self.ran_at < task_time.max(TURN).saturating_mul(HOLD_OVER_TURN);
        if is_held || (is_outranked && scanned < self.scanned_max) {
            self.free_since = None;
        } else if now - *self.free_since.get_or_insert(now) >= TURN {
            self.ran_at = now;
        }
        is_held
    }
}

#[cfg(test)]
mod tests {
    use Priority::{High, Low, Normal};

    use super::*;

    fn join(place: usize, priority: Priority) -> Contender {
        Contender { urgency: Urgency(priority, None), place, is_small: false, is_light: true }
    }

    fn due_in(seconds: u64, priority: Priority) -> Contender {
        let deadline = Timestamp::default() + Duration::from_secs(seconds);
        Contender { urgency: Urgency(priority, Some(Reverse(deadline))), ..join(0, priority) }
    }

    /// Starts as many such joins as may, and returns their number.
    fn start_all(like: Contender, open: &mut Vec<Contender>) -> usize {
        let before = open.len();
        while let next = (Contender { place: 100 + open.len(), ..like })
            && next.may_start(open)
        {
            open.push(next);
        }
        open.len() - before
    }

    #[test]
    fn priority_goes_before_deadlines_and_an_earlier_deadline_before_a_later_one_or_none() {
        let order =
            [join(0, High), due_in(1, Normal), due_in(2, Normal), join(0, Normal), due_in(0, Low)];
        for (a, first) in order.iter().enumerate() {
            for (b, &second) in order.iter().enumerate() {
                assert_eq!(first.holds(second), a < b);
            }
        }
        let small = Contender { is_small: true, ..join(0, Normal) };
        assert!(order[0].holds(small) && !order[1].holds(small));
    }

    #[test]
    fn each_reason_to_pass_has_places_of_its_own() {
        let (open, small) = (&mut Vec::new(), Contender { is_small: true, ..join(0, Low) });
        let kinds = [join(0, Low), join(0, Normal), join(0, High), small];
        assert_eq!(kinds.map(|it| start_all(it, open)), [4, 2, 2, 2]);
    }

    #[test]
    fn no_reason_opens_more_joins_than_there_is_memory_for() {
        let (open, wide) = (&mut Vec::new(), |it| Contender { is_light: false, ..join(0, it) });
        assert_eq!([wide(Low), wide(High), join(0, High)].map(|it| start_all(it, open)), [4, 0, 4]);
    }

    #[test]
    fn a_stream_of_urgent_joins_does_not_keep_an_older_one_from_starting() {
        let mut open = Vec::from_iter((0..4).map(|place| join(place, Low)));
        start_all(join(0, High), &mut open);
        assert!(!join(4, Low).may_start(&open));
        open.remove(0);
        assert!(join(4, Low).may_start(&open));
    }

    #[test]
    fn a_join_that_is_always_outranked_runs_for_a_small_part_of_the_time() {
        let mut turns = Turns::new(Duration::ZERO);
        let ticks = (0..10_000).map(|tick| Duration::from_millis(100 * tick));
        let free = ticks.filter(|&now| !turns.is_held(true, Duration::ZERO, 1.0, now)).count();
        assert!((700..900).contains(&free), "{free}");
    }

    /// Its scan takes 20 s, and one of four workers vanishes every 10 s.
    #[test]
    fn a_held_join_ends_its_scan_although_workers_keep_vanishing() {
        let (mut turns, mut scanned) = (Turns::new(Duration::ZERO), 0.0);
        let ends = (1..10_000).any(|tick| {
            if tick % 100 == 0 {
                scanned *= 0.75;
            }
            if !turns.is_held(true, Duration::ZERO, scanned, Duration::from_millis(100 * tick)) {
                scanned += 0.005;
            }
            scanned >= 1.0
        });
        assert!(ends, "{scanned}");
    }

    #[test]
    fn a_lost_scan_neither_prevents_a_hold_nor_shortens_it() {
        let mut turns = Turns::new(Duration::ZERO);
        for second in 0..100 {
            let (scanned, now) = (if second == 0 { 1.0 } else { 0.5 }, Duration::from_secs(second));
            let is_held = turns.is_held(second > 50, Duration::ZERO, scanned, now);
            assert_eq!(is_held, (51..74).contains(&second), "{second}");
        }
    }
}
