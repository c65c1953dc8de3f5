//! Measures whether this worker's links are faster than its processors, which decides the level of
//! each pull's blocks. Time is an argument.
//!
//! Throughput cannot tell: dense pulls that wait for the processors leave the link idle, and would stay
//! dense for ever. So the receiver times *trains*, which are bytes that their sender had ready all at
//! once. A train is taken to begin no later than it can have, so every rate here is a lower bound, and
//! a busy receiver, a busy sender or a long way can only make it lower. The best recent one counts.
//!
//! So trains fail just where dense blocks cost most, on a machine that has no processor to spare. A link
//! therefore counts as fast too while it brings blocks sooner than the processors can join them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use lazyjoin_budget::pulling::PULLS_IN_FLIGHT;
use lazyjoin_model::{KIB, MIB, WorkerId};

/// A shorter train says more about the round trip, or about a shaper's burst, than about the rate.
pub const TRAIN_BYTES_MIN: u64 = 64 * KIB;
/// The link's rate is measured over at least so many bytes, of so many of the latest trains.
const WINDOW_BYTES_MIN: u64 = 4 * MIB;
const TRAINS_KEPT: usize = 64;

/// For each compute thread. From the first rate on, the bytes that a light block adds cross the link
/// sooner than the processors could do the dense work. Pulls then stay light down to the second.
const LIGHT_FROM_BYTES_PER_SECOND: f64 = 0.55e9 / 8.0;
const LIGHT_UNTIL_BYTES_PER_SECOND: f64 = 0.42e9 / 8.0;

/// A link is slow once so many trains in a row have not shown it to be fast, and so is a peer.
const LINK_PATIENCE: u8 = 32;
const PEER_PATIENCE: u8 = 6;

/// The processors are the limit while they are all wanted for this share of about so much time. Joins
/// that only happen to overlap end sooner.
const BUSY_SHARE_MIN: f64 = 0.8;
const BUSY_SECONDS: f64 = 0.25;
/// While they are, a peer's train is slow only if it took so many times as long as the usual one.
const SLOWNESS_OVER_USUAL: f64 = 4.0;

pub struct Trains {
    threads: f64,
    /// The latest trains, in the order in which they ended.
    recent: VecDeque<Train>,
    /// How many more trains may fail to show that the link is fast. Zero means that it is slow.
    patience: u8,
    /// The peers whose latest trains were slow, and how many of those were.
    slow_trains: BTreeMap<WorkerId, u8>,
    /// The recent share of time in which blocks kept every processor busy, and up to when that is known.
    busy: Option<(f64, Instant)>,
}

#[derive(Clone)]
pub struct Train {
    pub bytes: u64,
    pub time: Range<Instant>,
}

impl Train {
    /// In seconds for each byte.
    fn slowness(&self) -> f64 {
        (self.time.end - self.time.start).as_secs_f64() / self.bytes as f64
    }
}

impl Trains {
    /// For a worker that scans and joins on so many threads.
    pub fn new(threads: usize) -> Trains {
        let (recent, slow_trains) = Default::default();
        Trains { threads: threads as f64, recent, patience: 0, slow_trains, busy: None }
    }

    /// The processors were all wanted for so long since the last call. Scans keep them busy whatever the
    /// link does, so then there is no such figure.
    pub fn note_processors(&mut self, busy: Option<Duration>, now: Instant) {
        self.busy = busy.map(|busy| {
            let Some((share, since)) = self.busy else { return (0.0, now) };
            let seconds = (now - since).as_secs_f64().max(f64::EPSILON);
            let latest = (busy.as_secs_f64() / seconds).min(1.0);
            ((share * BUSY_SECONDS + latest * seconds) / (BUSY_SECONDS + seconds), now)
        });
    }

    pub fn note(&mut self, from: WorkerId, train: Train) {
        if train.bytes < TRAIN_BYTES_MIN {
            return;
        }
        let per_thread = match self.patience > 0 {
            true => LIGHT_UNTIL_BYTES_PER_SECOND,
            false => LIGHT_FROM_BYTES_PER_SECOND,
        };
        let rate = per_thread * self.threads;
        // On a full link, even a fast peer gets only its share.
        let is_usual = |usual: &&Train| train.slowness() <= SLOWNESS_OVER_USUAL * usual.slowness();
        if train.slowness() <= PULLS_IN_FLIGHT as f64 / rate
            || self.is_short_of_processors()
                && self.quickest_first().get(self.recent.len() / 2).is_none_or(is_usual)
        {
            self.slow_trains.remove(&from);
        } else {
            let count = self.slow_trains.entry(from).or_default();
            *count = count.saturating_add(1);
        }
        if self.recent.len() == TRAINS_KEPT {
            self.recent.pop_front();
        }
        self.recent.push_back(train);
        self.patience =
            if self.reaches(rate) { LINK_PATIENCE } else { self.patience.saturating_sub(1) };
    }

    pub fn is_link_fast(&self) -> bool {
        self.patience > 0 || self.is_short_of_processors()
    }

    pub fn is_short_of_processors(&self) -> bool {
        self.busy.is_some_and(|(share, _)| share >= BUSY_SHARE_MIN)
    }

    fn quickest_first(&self) -> Vec<&Train> {
        let mut trains = Vec::from_iter(&self.recent);
        trains.sort_by(|one, other| one.slowness().total_cmp(&other.slowness()));
        trains
    }

    /// Whether the whole way from this peer is fast, with its own link and any uplinks.
    pub fn is_fast_from(&self, peer: WorkerId) -> bool {
        self.is_link_fast()
            && self.slow_trains.get(&peer).is_none_or(|&count| count < PEER_PATIENCE)
    }

    /// Whether the latest trains came at this rate. Any part of them gives a lower bound too, and the
    /// quicker half leaves out those that waited for a slow peer or for a processor.
    fn reaches(&self, bytes_per_second: f64) -> bool {
        let mut trains = self.quickest_first();
        [trains.len() / 2, trains.len()]
            .into_iter()
            .any(|count| came_at(&mut trains[..count], bytes_per_second))
    }
}

/// Whether those of `trains` that began since some moment came at this rate together, over the time
/// in which any of them was on its way.
fn came_at(trains: &mut [&Train], bytes_per_second: f64) -> bool {
    trains.sort_by_key(|train| train.time.start);
    // Stretches of time that do not overlap, the earliest last.
    let (mut stretches, mut busy, mut bytes) = (Vec::<Range<Instant>>::new(), Duration::ZERO, 0);
    trains.iter().rev().any(|train| {
        let Range { start, mut end } = train.time;
        while let Some(joined) = stretches.pop_if(|next| next.start <= end) {
            (busy, end) = (busy - (joined.end - joined.start), end.max(joined.end));
        }
        stretches.push(start..end);
        (busy, bytes) = (busy + (end - start), bytes + train.bytes);
        bytes >= WINDOW_BYTES_MIN && bytes as f64 >= bytes_per_second * busy.as_secs_f64()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A receiver of three threads.
    struct Link {
        trains: Trains,
        now: Instant,
    }

    impl Link {
        fn new() -> Link {
            Link { trains: Trains::new(3), now: Instant::now() }
        }

        /// In each round, all `peers` send a MiB at once over a link of `gbit`, which is then idle for a while.
        fn carry(&mut self, rounds: usize, peers: Range<u32>, gbit: f64) -> bool {
            for _ in 0..rounds {
                let seconds = (peers.len() as u64 * MIB) as f64 / (gbit * 1e9 / 8.0);
                let time = self.now..self.now + Duration::from_secs_f64(seconds);
                for peer in peers.clone() {
                    self.trains.note(WorkerId(peer), Train { bytes: MIB, time: time.clone() });
                }
                self.now = time.end + Duration::from_millis(100);
            }
            self.trains.is_link_fast()
        }

        /// So many heartbeats of 100 ms, in each of which the processors are all wanted for `millis`.
        fn work(&mut self, heartbeats: usize, millis: Option<u64>) -> bool {
            for _ in 0..heartbeats {
                self.now += Duration::from_millis(100);
                self.trains.note_processors(millis.map(Duration::from_millis), self.now);
            }
            self.trains.is_link_fast()
        }
    }

    #[test]
    fn a_link_is_judged_by_its_rate_however_idle_it_is_and_however_many_share_it() {
        for peers in [0..1, 0..8] {
            let is_fast = |gbit| Link::new().carry(50, peers.clone(), gbit);
            assert_eq!([0.1, 1.0, 3.0, 25.0].map(is_fast), [false, false, true, true]);
        }
        assert!(!Link::new().carry(3, 0..1, 100.0), "a burst was taken for the rate");
    }

    #[test]
    fn a_hiccup_changes_nothing_and_a_lasting_change_soon_does() {
        let mut link = Link::new();
        assert!(link.carry(5, 0..4, 3.0) && link.carry(5, 0..4, 0.1) && link.carry(50, 0..4, 1.5));
        assert!(!link.carry(25, 0..4, 0.3));
        assert!(!link.carry(50, 0..4, 1.5));
        assert!(link.carry(1, 0..4, 3.0));
    }

    #[test]
    fn a_receiver_that_is_often_starved_still_finds_its_link_fast() {
        let mut link = Link::new();
        for _ in 0..10 {
            link.carry(2, 0..1, 3.0);
            link.carry(1, 0..1, 0.05);
        }
        assert!(link.trains.is_fast_from(WorkerId(0)));
    }

    #[test]
    fn a_link_counts_as_fast_only_while_its_blocks_keep_the_processors_busy() {
        let mut link = Link::new();
        assert!(!link.carry(20, 0..4, 0.3));
        assert!(!link.work(50, None), "scans were taken for a fast link");
        assert!(!link.work(3, Some(100)), "a burst of joins was");
        assert!(!link.work(50, Some(70)));
        assert!(link.work(5, Some(100)));
        assert!(!link.work(2, Some(30)));
    }

    #[test]
    fn a_busy_receiver_still_pulls_densely_from_a_peer_that_is_far_slower_than_the_others() {
        let mut link = Link::new();
        link.work(10, Some(100));
        for _ in 0..10 {
            link.carry(1, 0..7, 0.3);
            link.carry(1, 7..8, 0.003);
        }
        assert_eq!([0, 7].map(|it| link.trains.is_fast_from(WorkerId(it))), [true, false]);
    }

    #[test]
    fn only_a_slow_peer_is_pulled_densely_and_only_until_it_recovers() {
        let mut link = Link::new();
        let are_fast = |link: &Link| [0, 7, 99].map(|it| link.trains.is_fast_from(WorkerId(it)));
        for _ in 0..10 {
            link.carry(1, 0..7, 3.0);
            link.carry(1, 7..8, 0.1);
        }
        assert_eq!(are_fast(&link), [true, false, true]);
        link.carry(1, 0..8, 3.0);
        assert_eq!(are_fast(&link), [true, true, true]);
    }
}
