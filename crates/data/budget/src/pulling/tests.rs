use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use lazyjoin_model::{Cover, Extent, JobId, JoinType, MIB, SegmentId, Side, Sides, Span, SplitId};
use lazyjoin_protocol::session::Slice;
use proptest::prelude::*;

use super::policy::{PULLS_IN_FLIGHT, SMALL_PULL_GAP, STRAGGLERS_MAX};
use super::*;

const JOB: JobId = JobId(7);
const WHOLE: Outcome = Outcome::Whole { bytes: MIB };
const MILLI: Duration = Duration::from_millis(1);

/// A receiver on a virtual clock, with a record of what it has asked for.
struct Script {
    pulling: Pulling,
    extent: Extent,
    now: Instant,
    /// The task's serial number, the sender and the request of each pull in flight.
    in_flight: BTreeMap<PullId, (u64, u32, Pull)>,
    fetched: Vec<u64>,
    task_requests: usize,
    /// What the next tasks name.
    slice: Option<Slice>,
    slice_actions: Vec<Action>,
}

impl Script {
    fn new(me: u32, how: JoinType, left: u32, right: u32) -> Script {
        let limits = Limits {
            block_bytes_max: 1000 * MIB,
            block_memory_bytes: 1000 * MIB,
            wanted_splits_max: 200_000,
            early_task_bytes_max: 1000 * MIB,
            local_pulls: 2,
            joins: 1,
        };
        let mut pulling = Pulling::new(limits);
        let extent = Extent { partitions: 100, splits: Sides { left, right } };
        pulling.begin_session(WorkerId(me));
        pulling.open(JOB, extent, how);
        let (in_flight, fetched, slice, slice_actions) = Default::default();
        Script {
            pulling,
            extent,
            now: Instant::now(),
            in_flight,
            fetched,
            task_requests: 0,
            slice,
            slice_actions,
        }
    }

    /// Worker 0 receives, and each of the workers from 1 to `peers` has one left split.
    fn with_peers(peers: u32) -> Script {
        let mut script = Script::new(0, JoinType::Inner, peers, 0);
        (0..peers).for_each(|index| script.source(Side::Left, index, &[index + 1]));
        script
    }

    fn source(&mut self, side: Side, index: u32, workers: &[u32]) {
        let workers = workers.iter().copied().map(WorkerId).collect();
        self.pulling
            .set_sources(JOB, [Sources { split: SplitId { side, index }, workers, kib: 1 }]);
        self.wait(Duration::ZERO);
    }

    fn task(&mut self, serial: u64, bytes: u64) {
        self.task_over(serial, bytes, self.extent.whole());
    }

    fn task_over(&mut self, serial: u64, bytes: u64, cover: Cover) {
        let id = SegmentId { job: JOB, serial };
        self.pulling.task(Task {
            id,
            cover,
            bytes,
            result_rows_max: u64::MAX,
            prefers_own_rack: false,
            slice: self.slice,
            twin: None,
        });
        self.wait(Duration::ZERO);
    }

    fn end(&mut self, peer: u32, outcome: Outcome) -> (u64, Pull) {
        let id = *self.in_flight.iter().find(|(_, it)| it.1 == peer).expect("no such pull").0;
        let (task, _, pull) = self.in_flight.remove(&id).unwrap();
        self.pulling.finish(id, outcome, self.now);
        self.wait(Duration::ZERO);
        (task, pull)
    }

    fn wait(&mut self, time: Duration) {
        self.now += time;
        while let Some(action) = self.pulling.poll(self.now) {
            match action {
                Action::Start { id, task, from, pull, .. } => {
                    self.in_flight.insert(id, (task.serial, from.0, pull));
                }
                Action::Abandon(id) => drop(self.in_flight.remove(&id).unwrap()),
                Action::Fetched(task) => self.fetched.push(task.serial),
                Action::Sift(_) | Action::DropSlice(_) => self.slice_actions.push(action),
                Action::ReadyForTask(_) => self.task_requests += 1,
            }
        }
    }

    /// Lets `time` pass without a byte arriving.
    fn starve(&mut self, time: Duration) {
        self.in_flight.keys().for_each(|&id| self.pulling.observe(id, 0, self.now + time));
        self.wait(time);
    }

    /// The senders of the pulls in pull, oldest first.
    fn peers(&self) -> Vec<u32> {
        self.in_flight.values().map(|it| it.1).collect()
    }
}

#[test]
fn the_oldest_task_fills_the_slots_from_different_peers() {
    let mut script = Script::with_peers(20);
    script.task(1, 20 * MIB);
    script.task(2, 20 * MIB);
    for _ in 0..20 {
        assert_eq!(BTreeSet::from_iter(script.peers()).len(), PULLS_IN_FLIGHT);
        assert_eq!(script.end(script.peers()[0], WHOLE).0, 1);
    }
    assert_eq!(script.fetched, [1]);
}

#[test]
fn receivers_spread_over_the_senders() {
    let mut asked = BTreeMap::<u32, usize>::new();
    for me in 100..200 {
        let mut script = Script::new(me, JoinType::Inner, 100, 0);
        script.pulling.met.extend((0..100).map(WorkerId));
        (0..100).for_each(|index| script.source(Side::Left, index, &[index]));
        script.task(1, 100 * MIB);
        script.peers().into_iter().for_each(|peer| *asked.entry(peer).or_default() += 1);
    }
    assert!(asked.values().all(|&pulls| pulls <= 3 * PULLS_IN_FLIGHT), "{asked:?}");
}

#[test]
fn few_peers_each_serve_several_pulls() {
    let mut script = Script::with_peers(2);
    (1..20).for_each(|serial| script.task(serial, MIB));
    assert_eq!(script.peers().iter().filter(|&&peer| peer == 1).count(), PULLS_IN_FLIGHT / 2);
    assert_eq!(script.peers().len(), PULLS_IN_FLIGHT);
}

#[test]
fn a_task_that_emits_unmatched_rows_also_wants_the_other_keys() {
    let splits = |left, right| Sides { left: Span::new(0, left), right: Span::new(1, right) };
    for (how, splits, keys) in [
        (JoinType::Left, splits(1, 4), Sides { left: vec![], right: vec![0] }),
        (JoinType::Left, splits(1, 3), Sides::default()),
        (JoinType::Inner, splits(1, 4), Sides::default()),
        (JoinType::Right, splits(1, 4), Sides::default()),
    ] {
        let mut script = Script::new(0, how, 2, 3);
        for (side, index) in Side::BOTH.into_iter().flat_map(|side| [0, 1, 2].map(|i| (side, i))) {
            script.source(side, index, &[1]);
        }
        script.task_over(1, MIB, Cover { partitions: Span::single(5), splits });
        let rows = Sides { left: vec![0], right: vec![1, 2] };
        assert_eq!(
            script.end(1, WHOLE).1,
            Pull {
                job: JOB,
                partitions: Span::single(5),
                rows,
                keys,
                filter: None,
                level: Default::default()
            }
        );
        assert_eq!(script.fetched, [1]);
    }
}

#[test]
fn a_later_source_serves_only_while_the_first_is_avoided() {
    let mut script = Script::new(0, JoinType::Inner, 1, 0);
    script.source(Side::Left, 0, &[1, 2]);
    script.task(1, MIB);
    script.end(1, Outcome::Broken);
    assert_eq!(script.pulling.unreachable(script.now), [WorkerId(1)]);
    script.end(2, WHOLE);

    script.wait(1000 * MILLI);
    script.task(2, MIB);
    script.task(3, MIB);
    assert_eq!(script.peers(), [1, 2], "only one pull is risked on the first source");
    script.end(1, WHOLE);
    script.task(4, MIB);
    assert_eq!(script.peers(), [2, 1]);
    assert_eq!(script.pulling.unreachable(script.now), []);
}

#[test]
fn a_source_that_keeps_failing_holds_up_no_more_tasks_while_there_is_another() {
    let mut script = Script::new(0, JoinType::Inner, 1, 0);
    script.source(Side::Left, 0, &[1, 2]);
    for task in 1..=2 {
        script.task(task, MIB);
        script.end(1, Outcome::Broken);
        script.end(2, WHOLE);
        script.wait(10_000 * MILLI);
    }
    script.task(3, MIB);
    script.end(2, WHOLE);
    assert_eq!(script.fetched, [1, 2, 3]);

    script.wait(60_000 * MILLI);
    script.task(4, MIB);
    assert_eq!(script.peers(), [1], "it is forgiven in the end");
}

#[test]
fn an_only_source_is_tried_ever_less_often_and_reported_if_it_keeps_refusing() {
    let mut script = Script::with_peers(1);
    script.task(1, MIB);
    let mut backoffs = Vec::new();
    for _ in 0..6 {
        script.end(1, Outcome::Refused);
        let (failed, reported) = (script.now, script.pulling.unreachable(script.now).len());
        while script.in_flight.is_empty() {
            script.wait(10 * MILLI);
        }
        backoffs.push(((script.now - failed).as_millis(), reported));
    }
    assert_eq!(backoffs, [(50, 0), (100, 0), (200, 0), (400, 0), (800, 1), (1600, 1)]);
}

#[test]
fn a_pull_from_a_source_that_keeps_failing_is_given_up_once_there_is_another() {
    let mut script = Script::with_peers(1);
    script.task(1, MIB);
    for _ in 0..2 {
        script.end(1, Outcome::Broken);
        script.wait(1000 * MILLI);
    }
    assert_eq!(script.peers(), [1]);
    script.source(Side::Left, 0, &[1, 2]);
    assert_eq!(script.peers(), [2]);
}

#[test]
fn a_peer_is_reported_for_as_long_as_a_task_waits_for_it() {
    let mut script = Script::with_peers(1);
    script.task(1, MIB);
    script.end(1, Outcome::Broken);
    script.wait(10_000 * MILLI);
    script.pulling.release(SegmentId { job: JOB, serial: 1 });
    script.task(2, MIB);
    assert!(script.in_flight.is_empty());
    assert_eq!(script.pulling.unreachable(script.now), [WorkerId(1)]);
}

#[test]
fn a_pull_from_a_healthy_sender_is_given_up_only_when_that_is_no_longer_listed() {
    let mut script = Script::new(0, JoinType::Inner, 2, 0);
    (0..2).for_each(|index| script.source(Side::Left, index, &[1]));
    script.task(1, MIB);
    script.source(Side::Left, 0, &[2, 1]);
    assert_eq!(script.peers(), [1]);
    script.source(Side::Left, 0, &[3]);
    assert_eq!(script.end(3, WHOLE).1.rows.left, [0]);
    assert_eq!(script.end(1, WHOLE).1.rows.left, [1]);
    assert_eq!(script.fetched, [1]);
}

#[test]
fn stragglers_give_up_their_slots_but_only_so_many() {
    let mut script = Script::with_peers(40);
    script.pulling.met.extend((1..=40).map(WorkerId));
    script.task(1, 40 * MIB);
    script.wait(50 * MILLI);
    script.end(script.peers()[0], WHOLE);
    script.starve(10 * MILLI);
    assert_eq!(script.in_flight.len(), PULLS_IN_FLIGHT);
    for _ in 0..3 {
        script.starve(1000 * MILLI);
        assert_eq!(script.in_flight.len(), PULLS_IN_FLIGHT + STRAGGLERS_MAX);
    }
}

#[test]
fn small_pulls_wait_and_grow_while_sources_trickle_in() {
    let mut script = Script::new(0, JoinType::Inner, 1000, 0);
    script.task(1, MIB);
    (0..10).for_each(|index| script.source(Side::Left, index, &[index + 1]));
    assert_eq!(script.peers(), [1], "one small pull keeps the link from idling");
    (10..13).for_each(|index| script.source(Side::Left, index, &[5]));
    script.wait(SMALL_PULL_GAP);
    assert_eq!(script.peers(), [1, 5], "the largest goes next");
    script.wait(100 * SMALL_PULL_GAP);
    (13..40).for_each(|index| script.source(Side::Left, index, &[7]));
    assert_eq!(script.peers(), [1, 5, 7], "a large one waits for nothing");
}

/// Has worker 0 open a task over `splits` splits of each of 100 senders, none of which is scanned yet.
fn with_many_senders(splits: u32) -> Script {
    let mut script = Script::new(0, JoinType::Inner, 100 * splits, 0);
    script.task(1, 100 * MIB);
    script
}

#[test]
fn small_batches_of_some_senders_do_not_hide_the_large_ones_of_others() {
    let mut script = with_many_senders(100);
    script.pulling.met.extend((1..=100).map(WorkerId));
    let sources = |sender: u32, splits: Range<u32>| {
        let split = move |at| SplitId { side: Side::Left, index: (sender - 1) * 100 + at };
        splits.map(move |at| Sources { split: split(at), workers: vec![WorkerId(sender)], kib: 1 })
    };
    script.pulling.set_sources(JOB, (1..=100).flat_map(|sender| sources(sender, 0..1)));
    let last = script.pulling.tasks[0].batches().last().unwrap().from.0;
    script.pulling.set_sources(JOB, sources(last, 1..50));
    script.wait(Duration::ZERO);
    assert_eq!(script.peers()[0], last);
}

#[test]
fn many_senders_are_dialled_at_once_and_then_pulled_from_as_fast_as_they_deliver() {
    let mut script = Script::with_peers(100);
    script.task(1, 100 * MIB);
    assert_eq!(script.peers().len(), PULLS_IN_FLIGHT + DIALS_MAX);
    while let Some(&peer) = script.peers().first() {
        script.end(peer, WHOLE);
    }
    script.wait(2 * RECENT);
    script.task(2, 100 * MIB);
    assert_eq!(script.peers().len(), PULLS_IN_FLIGHT);
    (0..60).for_each(|_| drop(script.end(script.peers()[0], WHOLE)));
    assert_eq!(script.peers().len(), 20);
}

#[test]
fn a_worker_with_little_memory_pulls_from_fewer_senders_at_once() {
    let pulls_with = |block_memory_bytes| {
        let mut script = Script::with_peers(100);
        script.pulling.limits.block_memory_bytes = block_memory_bytes;
        script.task(1, 100 * MIB);
        let (pulls, borrowed_bytes) = (script.peers().len(), script.pulling.borrowed_bytes());
        assert!(borrowed_bytes.abs_diff(block_memory_bytes / 4) < MIB / 4, "{borrowed_bytes}");
        while let Some(&peer) = script.peers().first() {
            script.end(peer, WHOLE);
        }
        assert_eq!((script.pulling.borrowed_bytes(), script.fetched), (0, vec![1]));
        pulls
    };
    assert_eq!([4 * MIB, 16 * MIB].map(pulls_with), [20, 37]);
}

#[test]
fn the_last_scans_of_many_senders_do_not_stop_the_requests_for_tasks() {
    let requests_with = |scanned| {
        let mut script = with_many_senders(1);
        (script.pulling.limits.early_task_bytes_max, script.task_requests) = (100 * MIB, 0);
        script.task(2, 100 * MIB);
        (0..scanned).for_each(|index| script.source(Side::Left, index, &[index + 1]));
        while let Some(&peer) = script.peers().first() {
            script.end(peer, WHOLE);
        }
        script.task_requests
    };
    assert_eq!([requests_with(40), requests_with(90)], [0, 1]);
}

#[test]
fn an_idle_link_does_not_fetch_every_split_by_itself() {
    let (mut script, mut splits_per_pull) = (Script::new(0, JoinType::Inner, 1000, 0), Vec::new());
    script.task(1, MIB);
    for index in 0..40 {
        script.source(Side::Left, index, &[1]);
        script.wait(SMALL_PULL_GAP);
        if !script.in_flight.is_empty() {
            splits_per_pull.push(script.end(1, WHOLE).1.rows.left.len());
        }
    }
    assert!(splits_per_pull.len() < 12 && splits_per_pull.is_sorted(), "{splits_per_pull:?}");
}

#[test]
fn a_task_is_asked_for_before_slots_go_idle_and_only_once() {
    let mut script = Script::with_peers(20);
    assert_eq!(script.task_requests, 1);
    script.task(1, 20 * MIB);
    while script.task_requests == 1 {
        script.end(script.peers()[0], WHOLE);
    }
    assert_eq!(script.in_flight.len(), PULLS_IN_FLIGHT);
    while let Some(&peer) = script.peers().first() {
        script.end(peer, WHOLE);
    }
    assert_eq!(script.task_requests, 2);
    script.pulling.begin_session(WorkerId(0));
    script.wait(MILLI);
    assert_eq!(script.task_requests, 3);
}

#[test]
fn the_sources_of_an_earlier_session_last_until_the_leader_lists_its_own() {
    let mut script = Script::with_peers(2);
    script.pulling.begin_session(WorkerId(0));
    script.task(1, MIB);
    assert_eq!(script.peers().len(), 2);
    script.end(1, WHOLE);
    script.end(2, WHOLE);
    script.source(Side::Left, 0, &[1]);
    script.task(2, MIB);
    assert_eq!(script.peers(), [1]);
}

#[test]
fn a_backlog_at_one_peer_does_not_stop_the_requests_for_tasks() {
    let mut script = Script::with_peers(20);
    for serial in 1..30 {
        let task_requests = script.task_requests;
        script.task(serial, MIB);
        while let Some(&peer) = script.peers().iter().find(|&&peer| peer != 1) {
            script.end(peer, Outcome::Whole { bytes: 1 });
        }
        assert_eq!(script.task_requests, task_requests + 1);
    }
}

#[test]
fn no_task_is_asked_for_without_space_for_its_blocks() {
    let mut script = Script::with_peers(1);
    script.task(1, 600 * MIB);
    script.end(1, Outcome::Whole { bytes: 600 * MIB });
    assert_eq!(script.task_requests, 1);
    script.pulling.release(SegmentId { job: JOB, serial: 1 });
    script.wait(MILLI);
    assert_eq!(script.task_requests, 2);
}

#[test]
fn no_task_is_asked_for_that_would_only_wait_on_disk_for_the_joins() {
    let mut script = Script::with_peers(1);
    script.pulling.limits.block_memory_bytes = MIB;
    for serial in [1, 2] {
        script.task(serial, MIB);
        script.end(1, WHOLE);
    }
    let before = script.task_requests;
    script.task(3, MIB);
    assert_eq!((before, script.task_requests), (3, 3));
    script.pulling.release(SegmentId { job: JOB, serial: 1 });
    script.wait(MILLI);
    assert_eq!(script.task_requests, 4);
}

#[derive(Clone, Debug)]
enum Step {
    Source(Side, u32, Vec<u32>),
    ForgetSources,
    Task,
    Release(u64),
    End(usize, Outcome),
    Starve(u32),
}

fn step() -> impl Strategy<Value = Step> {
    let side = prop_oneof![Just(Side::Left), Just(Side::Right)];
    let outcome = prop::sample::select(vec![WHOLE, WHOLE, Outcome::Broken, Outcome::Refused]);
    prop_oneof![
        20 => (side, 0..6_u32, prop::collection::vec(0..5_u32, 0..3))
            .prop_map(|(side, index, workers)| Step::Source(side, index, workers)),
        1 => Just(Step::ForgetSources),
        4 => Just(Step::Task),
        1 => (0..8_u64).prop_map(Step::Release),
        20 => (any::<usize>(), outcome).prop_map(|(which, outcome)| Step::End(which, outcome)),
        5 => (0..2000_u32).prop_map(Step::Starve),
    ]
}

proptest! {
    #[test]
    fn every_split_is_received_exactly_once_whatever_happens(
        steps in prop::collection::vec(step(), 0..200),
    ) {
        let splits = || Side::BOTH.into_iter().flat_map(|side| (0..6).map(move |i| (side, i)));
        let healing = splits().map(|(side, index)| Step::Source(side, index, vec![index % 5]));
        let draining = (0..300).flat_map(|_| [Step::Starve(5000), Step::End(0, WHOLE)]);
        let mut script = Script::new(0, JoinType::Full, 6, 6);
        let (mut received, mut serials) = (BTreeMap::<u64, Vec<(Side, u32)>>::new(), 0..);
        for step in steps.into_iter().chain(healing).chain(draining) {
            match step {
                Step::Source(side, index, workers) => script.source(side, index, &workers),
                Step::ForgetSources => script.pulling.forget_sources(JOB),
                Step::Task => {
                    let serial = serials.next().unwrap();
                    received.insert(serial, Vec::new());
                    script.task(serial, serial % 3 * 20_000);
                }
                Step::Release(serial) => {
                    received.remove(&serial);
                    script.pulling.release(SegmentId { job: JOB, serial });
                    script.wait(Duration::ZERO);
                }
                Step::End(..) if script.in_flight.is_empty() => {}
                Step::End(which, outcome) => {
                    let (task, pull) = script.end(script.peers()[which % script.in_flight.len()], outcome);
                    for side in Side::BOTH.into_iter().filter(|_| outcome == WHOLE) {
                        received.get_mut(&task).unwrap().extend(pull.rows[side].iter().map(|&i| (side, i)));
                    }
                }
                Step::Starve(millis) => script.starve(millis * MILLI),
            }
            prop_assert!(script.in_flight.len() <= PULLS_IN_FLIGHT + STRAGGLERS_MAX + 2);
            for (serial, splits) in &received {
                let reports = script.fetched.iter().filter(|&fetched| fetched == serial).count();
                prop_assert_eq!(reports, usize::from(splits.len() == 12));
            }
        }
        for mut received in received.into_values() {
            received.sort();
            prop_assert_eq!(received, splits().collect::<Vec<_>>());
        }
    }
}

#[test]
fn a_side_that_is_held_back_is_pulled_only_once_it_is_released() {
    let (mut script, id) =
        (Script::new(0, JoinType::Inner, 1, 1), SegmentId { job: JOB, serial: 1 });
    script.task(1, MIB);
    assert!(script.pulling.hold_back(id, Side::Left));
    script.source(Side::Left, 0, &[1]);
    script.source(Side::Right, 0, &[1]);
    assert!(!script.pulling.has_all_of(id, Side::Right));
    assert_eq!(script.end(1, WHOLE).1.rows, Sides { left: vec![], right: vec![0] });
    assert!(script.pulling.has_all_of(id, Side::Right) && script.in_flight.is_empty());

    script.pulling.stop_holding_back(id);
    script.wait(Duration::ZERO);
    assert!(!script.pulling.hold_back(id, Side::Left));
    assert_eq!(script.end(1, WHOLE).1.rows, Sides { left: vec![0], right: vec![] });
    assert_eq!(script.fetched, [1]);
}

/// Peers 1 and 2 each have a left split, and peer 3 has the right one, of which tasks share a slice.
fn sharing(how: JoinType, is_sifted: bool) -> Script {
    let mut script = Script::new(0, how, 2, 1);
    (0..2).for_each(|index| script.source(Side::Left, index, &[index + 1]));
    script.source(Side::Right, 0, &[3]);
    let partitions = script.extent.whole().partitions;
    script.slice = Some(Slice { side: Side::Right, partitions, bytes: MIB, is_sifted });
    script
}

fn task_at(script: &mut Script, serial: u64, left: u32) {
    let mut cover = Cover { partitions: script.slice.unwrap().partitions, ..script.extent.whole() };
    cover.splits.left = Span::single(left);
    script.task_over(serial, MIB, cover);
}

#[test]
fn a_kept_slice_outlives_the_task_that_began_it_until_two_others_are_used() {
    let mut script = sharing(JoinType::Inner, false);
    let release =
        |script: &mut Script, serial| script.pulling.release(SegmentId { job: JOB, serial });
    task_at(&mut script, 1, 0);
    task_at(&mut script, 2, 1);
    script.end(2, WHOLE);
    release(&mut script, 1);
    assert!(script.fetched.is_empty());
    assert!(script.pulling.progress().map(|it| it.id.serial).eq([2]));
    script.end(3, WHOLE);
    release(&mut script, 2);
    task_at(&mut script, 3, 0);
    assert_eq!(script.peers(), [1]);
    script.end(1, WHOLE);
    release(&mut script, 3);
    assert_eq!(script.fetched, [2, 3]);

    for (serial, dropped) in [(4, 0), (5, 1)] {
        script.slice.as_mut().unwrap().partitions = Span::single(serial as u32);
        task_at(&mut script, serial, 0);
        assert_eq!(script.slice_actions.len(), dropped);
    }
}

#[test]
fn a_slice_is_sifted_once_for_the_tasks_that_it_has_and_serves_no_later_one() {
    let mut script = sharing(JoinType::Inner, true);
    task_at(&mut script, 1, 0);
    task_at(&mut script, 2, 1);
    script.end(1, WHOLE);
    assert_eq!((script.peers(), script.slice_actions.len()), (vec![2], 0));
    script.end(2, WHOLE);
    let [Action::Sift(slice)] = script.slice_actions[..] else { panic!("it is not sifted") };
    task_at(&mut script, 3, 0);
    script.pulling.stop_holding_back(slice);
    script.end(1, WHOLE);
    script.end(3, WHOLE);
    assert_eq!(script.fetched, [1, 2]);
    assert!(matches!(script.slice_actions[1], Action::Sift(other) if other != slice));
}

#[test]
fn a_task_that_emits_lone_rows_ignores_a_slice() {
    let mut script = sharing(JoinType::Right, true);
    task_at(&mut script, 1, 2);
    assert_eq!(script.end(3, WHOLE).0, 1);
}

#[test]
fn a_job_that_overtakes_gets_a_task_and_the_next_pull_behind_any_backlog() {
    let (mut script, small) = (Script::with_peers(20), JobId(8));
    (1..5).for_each(|serial| script.task(serial, 20 * MIB));
    let (requests, peer) = (script.task_requests, script.peers()[0]);
    let extent = Extent { partitions: 1, splits: Sides { left: 1, right: 0 } };
    script.pulling.open(small, extent, JoinType::Inner);
    script.pulling.let_overtake(small);
    script.wait(Duration::ZERO);
    assert_eq!(script.task_requests, requests + 1);

    let (split, workers) = (SplitId { side: Side::Left, index: 0 }, vec![WorkerId(peer)]);
    script.pulling.set_sources(small, [Sources { split, workers, kib: 1 }]);
    let (id, cover) = (SegmentId { job: small, serial: 9 }, extent.whole());
    script.pulling.task(Task { id, cover, ..script.pulling.tasks[0].task });
    script.end(peer, WHOLE);
    script.end(peer, WHOLE);
    assert_eq!(script.fetched, [9]);
}

#[test]
fn a_local_task_passes_older_ones_and_its_pulls_say_little_about_links() {
    let mut script = Script::new(0, JoinType::Inner, 21, 20);
    (0..=20).for_each(|index| script.source(Side::Left, index, &[index]));
    (0..20).for_each(|index| script.source(Side::Right, index, &[index + 1]));
    script.task(1, 20 * MIB);
    let mut own = script.extent.whole();
    own.splits.left = Span::single(0);
    script.task_over(2, 20 * MIB, own);
    let next_pull = |script: &mut Script| {
        let id = *script.in_flight.iter().find(|(_, it)| it.1 != 0).unwrap().0;
        script.in_flight.remove(&id);
        script.pulling.finish(id, WHOLE, script.now);
        match script.pulling.poll(script.now) {
            Some(Action::Start { task, weight, .. }) => (task.serial, weight),
            action => panic!("{action:?}"),
        }
    };
    assert_eq!(next_pull(&mut script), (2, 0.1));
    script.pulling.release(SegmentId { job: JOB, serial: 2 });
    script.pulling.actions.clear();
    assert_eq!(next_pull(&mut script), (1, 1.0));
}

#[test]
fn only_the_last_scans_of_a_large_cluster_are_awaited() {
    for (workers, expected) in [(50, Vec::from_iter(90..100)), (8, vec![])] {
        let mut script = Script::new(0, JoinType::Inner, 101, 0);
        let awaited = (0..=100).filter(|&index| {
            script.source(Side::Left, index, &[index % workers]);
            script.pulling.awaits_last_scans(JOB)
        });
        assert_eq!(Vec::from_iter(awaited), expected);
    }
}
