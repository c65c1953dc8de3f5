//! Coordinators that come back with an intact, an old, an empty or a damaged disk.

use std::fs;
use std::time::Duration;

use lazyjoin_quorum::Standing;
use lazyjoin_quorum::rules::WITNESS_PATIENCE;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::bench::{Backup, Bench, Write};

fn stays_leaderless(bench: &Bench) {
    let is_catching_up =
        |seat| matches!(bench.standing(seat), Standing::CatchingUp | Standing::Unformed);
    let span = WITNESS_PATIENCE + Duration::from_secs(2);
    bench.throughout(span, "none votes", || bench.running().into_iter().all(is_catching_up));
}

/// Everything is dead. The last commit is on disks `a` and `c`, and not in `a`'s backup or on `b`.
fn one_commit_on_two_disks() -> (Bench, [usize; 3], Backup) {
    let mut bench = Bench::formed(3, 5);
    let [c, a, b] = bench.roles();
    let backup = bench.back_up(a);
    bench.kill(b);
    bench.commit();
    bench.kill(a);
    bench.kill(c);
    (bench, [a, b, c], backup)
}

#[test]
fn one_returns_in_any_state_without_workers_and_votes_again() {
    let mut bench = Bench::formed(3, 3);
    bench.workers.clear();
    let backups = [0, 1, 2].map(|seat| bench.back_up(seat));
    let stranger = Bench::formed(1, 0).back_up(0);
    type Mishap<'a> = &'a dyn Fn(&Bench, usize);
    let mishaps: [Mishap; 5] = [
        &|_, _| {},
        &|bench, seat| bench.empty(seat),
        &|bench, seat| bench.restore(seat, &backups[seat]),
        &|bench, seat| fs::write(bench.store(seat), [0x5a; 20_000]).unwrap(),
        &|bench, seat| bench.restore(seat, &stranger),
    ];
    for mishap in mishaps {
        // Killing the leader each time needs the vote of the one that returned the time before.
        let [seat] = bench.roles();
        bench.kill(seat);
        mishap(&bench, seat);
        bench.start(seat);
        bench.recovers();
    }
}

#[test]
fn all_restart_at_once_with_workers_without_them_and_before_any() {
    for (seats, workers, alive) in [(3, 3, true), (3, 3, false), (3, 0, true), (1, 2, true)] {
        let mut bench = Bench::formed(seats, workers);
        bench.workers.retain(|_, _| alive);
        (0..seats).for_each(|seat| bench.kill(seat));
        (0..seats).for_each(|seat| bench.start(seat));
        bench.recovers();
    }
}

#[test]
fn two_restart_while_the_third_and_some_workers_are_gone_for_good() {
    let (mut bench, [a, b, _], _) = one_commit_on_two_disks();
    bench.workers.pop_first();
    bench.workers.pop_first();
    bench.start(a);
    bench.start(b);
    bench.recovers();
}

#[test]
fn a_survivor_takes_in_an_emptied_peer_while_the_third_is_gone_for_good() {
    let mut bench = Bench::formed(3, 3);
    let [_, b, c] = bench.roles();
    bench.kill(c);
    bench.kill(b);
    bench.empty(b);
    bench.start(b);
    bench.recovers();
}

#[test]
fn a_leader_that_nobody_can_call_takes_in_a_peer_and_can_then_be_relieved() {
    let mut bench = Bench::formed(3, 3);
    let [deaf, returning] = bench.roles();
    bench.kill(returning);
    bench.set_deaf(deaf, true);
    bench.start(returning);
    bench.until("another leads", || {
        bench.call(deaf, async |quorum| quorum.step_down().await);
        bench.find_leader().filter(|&(seat, _)| seat != deaf)
    });
    bench.commit();
}

#[test]
fn any_of_three_may_be_deaf_while_the_others_or_all_restart() {
    for (deaf, restarted) in [(1, &[2][..]), (0, &[1, 2]), (0, &[0, 1, 2]), (1, &[0, 1, 2])] {
        let mut bench = Bench::formed(3, 3);
        let roles: [usize; 3] = bench.roles();
        restarted.iter().for_each(|&role| bench.kill(roles[role]));
        for role in [deaf, (deaf + 1) % 3, (deaf + 2) % 3] {
            if restarted.contains(&role) {
                bench.start(roles[role]);
            }
            bench.set_deaf(roles[role], role == deaf);
        }
        bench.until("one that can be called leads", || {
            bench.call(roles[deaf], async |quorum| quorum.step_down().await);
            bench.find_leader().filter(|&(seat, _)| seat != roles[deaf])
        });
        bench.commit();
    }
}

#[test]
fn two_are_emptied_while_the_third_is_current() {
    let (mut bench, [a, b, c], _) = one_commit_on_two_disks();
    bench.empty(a);
    bench.empty(b);
    [a, b, c].into_iter().for_each(|seat| bench.start(seat));
    bench.recovers();
}

#[test]
fn an_old_disk_and_a_lagging_one_wait_for_the_third() {
    let (mut bench, [a, b, c], backup) = one_commit_on_two_disks();
    bench.restore(a, &backup);
    bench.start(a);
    bench.start(b);
    stays_leaderless(&bench);
    bench.start(c);
    bench.recovers();
}

#[test]
fn two_disks_wait_for_half_of_the_workers() {
    let (mut bench, [a, b, _], _) = one_commit_on_two_disks();
    let silent = [(); 3].map(|()| bench.workers.pop_first().unwrap());
    bench.start(a);
    bench.start(b);
    stays_leaderless(&bench);
    bench.workers.extend(silent);
    bench.recovers();
}

#[test]
fn one_worker_stops_all_three_from_losing_a_commit() {
    let (mut bench, [a, b, c], backup) = one_commit_on_two_disks();
    bench.restore(a, &backup);
    bench.empty(c);
    (0..4).for_each(|_| drop(bench.workers.pop_first()));
    [a, b, c].into_iter().for_each(|seat| bench.start(seat));
    stays_leaderless(&bench);
}

#[test]
fn a_leader_that_applied_what_the_others_forgot_follows_them() {
    let mut bench = Bench::formed(3, 3);
    let [sleeper, a, b] = bench.roles();
    let backups = [a, b].map(|seat| (seat, bench.back_up(seat)));
    bench.write(Write::Note(0));
    let frozen = bench.freeze(sleeper);
    for (seat, backup) in &backups {
        bench.kill(*seat);
        bench.restore(*seat, backup);
    }
    bench.start(a);
    bench.start(b);
    bench.until("another leads", || bench.find_leader().filter(|&(seat, _)| seat != sleeper));
    bench.commit();
    drop(frozen);
    bench.recovers();
    assert!(bench.quorum(sleeper).read(|notebook| !notebook.notes.contains(&0)));
}

#[test]
fn random_mishaps_lose_nothing() {
    let seed = std::env::var("SEED").map_or_else(|_| rand::random(), |seed| seed.parse().unwrap());
    println!("SEED={seed}");
    let mut random = StdRng::seed_from_u64(seed);
    let seats = [3, 5][random.random_range(0..2)];
    let mut bench = Bench::formed(seats, 5);
    let mut backups: Vec<_> = (0..seats).map(|seat| vec![bench.back_up(seat)]).collect();
    for _ in 0..6 {
        let mut victims: Vec<_> = (0..seats).collect();
        victims.shuffle(&mut random);
        let intact = victims[0];
        victims.drain(..random.random_range(0..seats));
        for &seat in &victims {
            bench.kill(seat);
            backups[seat].push(bench.back_up(seat));
            match random.random_range(0..3) {
                _ if seat == intact => {}
                0 => bench.empty(seat),
                _ => {
                    bench.restore(seat, &backups[seat][random.random_range(0..backups[seat].len())])
                }
            }
        }
        victims.into_iter().for_each(|seat| bench.start(seat));
        bench.recovers();
    }
}
