//! Coordinators that come back with an intact, an old, an empty or a damaged disk.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use lazyjoin_model::{Address, WitnessedPosition};
use lazyjoin_quorum::MemberState;
use lazyjoin_quorum::rules::LISTEN_MAX;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::cluster::{Backup, Cluster, Write, noise};

pub fn stays_leaderless(cluster: &Cluster) {
    let is_catching_up = |member| {
        matches!(cluster.member_state(member), MemberState::CatchingUp | MemberState::Uninitialized)
    };
    let span = LISTEN_MAX + Duration::from_secs(2);
    cluster.throughout(span, "none votes", || cluster.running().all(is_catching_up));
}

/// Returns members `[a, b, c]`, all stopped, and a backup of `a`. The last commit is on the disks
/// of `a` and `c`, but neither in the backup nor on `b`.
fn one_commit_on_two_disks() -> (Cluster, [usize; 3], Backup) {
    let mut cluster = Cluster::formed(3, 5);
    let [c, a, b] = cluster.roles();
    let backup = cluster.back_up(a);
    cluster.kill(b);
    cluster.commit();
    cluster.kill(a);
    cluster.kill(c);
    (cluster, [a, b, c], backup)
}

#[test]
fn one_coordinator_votes_again_whatever_its_disk_holds_even_without_workers() {
    let mut cluster = Cluster::formed(3, 3);
    let down = std::mem::take(&mut cluster.workers);
    let backups = [0, 1, 2].map(|member| cluster.back_up(member));
    let foreign = Cluster::formed(1, 0).back_up(0);
    type Fault<'a> = &'a dyn Fn(&Cluster, usize);
    let faults: [Fault; 5] = [
        &|_, _| {},
        &|cluster, member| cluster.empty(member),
        &|cluster, member| cluster.restore(member, &backups[member]),
        &|cluster, member| fs::write(cluster.store(member), [0x5a; 20_000]).unwrap(),
        &|cluster, member| cluster.restore(member, &foreign),
    ];
    for fault in faults {
        // Killing the leader each time needs the vote of the one that returned the time before.
        let [member] = cluster.roles();
        cluster.kill(member);
        fault(&cluster, member);
        cluster.start(member);
        // If the machine holds up the other two for seconds, they have not kept running, and rightly wait.
        cluster.until_true("it votes, or the majority was away", || {
            let state = cluster.member_state(member);
            matches!(state, MemberState::Following { .. } | MemberState::Leading { .. })
                || cluster.longest_stall() > Duration::from_secs(2)
        });
        if cluster.longest_stall() > Duration::from_secs(2) && cluster.workers.is_empty() {
            cluster.workers = down.clone();
        }
        cluster.recovers();
    }
}

#[test]
fn all_coordinators_can_restart_with_their_workers_or_before_any_has_enrolled() {
    for (members, workers) in [(3, 3), (3, 0), (1, 2)] {
        let mut cluster = Cluster::formed(members, workers);
        (0..members).for_each(|member| cluster.kill(member));
        (0..members).for_each(|member| cluster.start(member));
        cluster.recovers();
    }
}

/// Every disk could be old, so only the workers or an operator can end the wait.
#[test]
fn all_coordinators_restart_while_the_workers_are_down_and_wait_for_them_or_an_operator() {
    for do_workers_return in [true, false] {
        let mut cluster = Cluster::formed(3, 3);
        let down = std::mem::take(&mut cluster.workers);
        (0..3).for_each(|member| cluster.kill(member));
        (0..3).for_each(|member| cluster.start(member));
        cluster.waits_for(0, down.keys());
        let loss = cluster.until("an operator may decide", || cluster.quorum(0).loss());
        assert!(!loss.is_certain && cluster.find_leader().is_none());
        if do_workers_return {
            cluster.workers = down;
        } else {
            cluster.until("the recovery is under way", || {
                cluster.quorum(0).recover();
                cluster.find_leader()
            });
        }
        cluster.recovers();
    }
}

/// Pauses the running coordinators for longer than they may be out of touch. No worker reports afterwards.
fn sleep_without_workers(cluster: &mut Cluster) -> BTreeMap<Address, Option<WitnessedPosition>> {
    cluster.until_true("the workers have reported", || true);
    let frozen = Vec::from_iter(cluster.running().map(|member| cluster.freeze(member)));
    std::thread::sleep(Duration::from_secs(5));
    drop(frozen);
    std::mem::take(&mut cluster.workers)
}

/// The third and a standby with the address of one of them may have confirmed commits meanwhile.
#[test]
fn a_bare_majority_that_slept_confirms_nothing_until_it_has_heard_the_workers() {
    let mut cluster = Cluster::formed(3, 3);
    let ([leader, _, third], (_, term)) = (cluster.roles(), cluster.leader());
    cluster.kill(third);
    let down = sleep_without_workers(&mut cluster);
    assert!(cluster.confirm(leader, term).is_err());
    cluster.until_true("they name what they wait for", || {
        let names_all = |text: String| down.keys().all(|worker| text.contains(&worker.0));
        if let Some((member, term)) = cluster.find_leader() {
            assert!(cluster.confirm(member, term).is_err());
        }
        cluster.quorum(leader).obstacle().is_some_and(names_all)
    });
    cluster.workers = down;
    cluster.recovers();
}

fn lone_coordinator(may_have_standby: bool) -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.may_have_standby = may_have_standby;
    cluster.form(3);
    cluster
}

#[test]
fn a_lone_coordinator_that_slept_confirms_nothing_until_it_has_heard_the_workers() {
    let mut cluster = lone_coordinator(true);
    let (_, term) = cluster.leader();
    let down = sleep_without_workers(&mut cluster);
    assert!(cluster.confirm(0, term).is_err());
    cluster.until_true("it names what it waits for", || {
        let names_all = |text: String| down.keys().all(|worker| text.contains(&worker.0));
        cluster.quorum(0).obstacle().is_some_and(names_all)
    });
    cluster.workers = down;
    cluster.workers.pop_first();
    cluster.recovers();
}

#[test]
fn a_lone_coordinator_that_can_have_no_standby_needs_no_worker_after_a_sleep() {
    let mut cluster = lone_coordinator(false);
    sleep_without_workers(&mut cluster);
    cluster.recovers();
}

#[test]
fn a_lone_standby_outwaits_the_lease_of_a_sleeper_from_the_first_call_of_a_worker() {
    let mut cluster = lone_coordinator(true);
    let down = std::mem::take(&mut cluster.workers);
    cluster.kill(0);
    cluster.start(0);
    cluster.waits_for(0, down.keys());
    let called_at = Instant::now();
    cluster.workers = down;
    cluster.leader();
    assert!(called_at.elapsed() >= Duration::from_secs(5));
}

#[test]
fn more_than_a_bare_majority_that_slept_needs_no_worker() {
    let mut cluster = Cluster::formed(3, 3);
    cluster.until_true("all vote", || {
        cluster.find_leader().is_some_and(|it| cluster.quorum(it.0).voters().len() == 3)
    });
    sleep_without_workers(&mut cluster);
    cluster.recovers();
}

#[test]
fn two_restart_while_the_third_and_one_worker_of_five_are_gone_for_good() {
    let (mut cluster, [a, b, _], _) = one_commit_on_two_disks();
    cluster.workers.pop_first();
    cluster.start(a);
    cluster.start(b);
    cluster.recovers();
}

/// The two workers may be the only witnesses of a commit that one of the two disks has lost.
#[test]
fn two_restart_while_the_third_and_two_workers_of_five_are_gone_and_wait_for_one_of_those() {
    let (mut cluster, [a, b, c], _) = one_commit_on_two_disks();
    let [first, second] = [(); 2].map(|()| cluster.workers.pop_first().unwrap());
    cluster.start(a);
    cluster.start(b);
    stays_leaderless(&cluster);
    cluster.waits_for(a, [&cluster.addresses[c], &first.0, &second.0]);
    cluster.workers.extend([first]);
    cluster.recovers();
}

/// The workers vouch for a standby, and then confirm a commit with the original, which has run on.
#[test]
fn a_standby_does_not_go_on_without_a_commit_that_the_original_confirmed_after_the_workers_vouched()
{
    let mut cluster = Cluster::formed(1, 3);
    let (backup, vouching) = (cluster.back_up(0), cluster.workers.clone());
    cluster.commit();
    cluster.kill(0);
    cluster.restore(0, &backup);
    let later = std::mem::replace(&mut cluster.workers, vouching);
    cluster.do_workers_promise = false;
    cluster.start(0);
    let until_lost = |cluster: &Cluster, is_certain| {
        cluster.until_true("it offers a recovery", || {
            assert_eq!(cluster.find_leader(), None);
            cluster.quorum(0).loss().is_some_and(|it| it.is_certain == is_certain)
        })
    };
    until_lost(&cluster, false);
    cluster.waits_for(0, later.keys());

    (cluster.workers, cluster.do_workers_promise) = (later, true);
    until_lost(&cluster, true);
}

/// The first to give its promise may have lost it, and have confirmed a commit with the original, before
/// the last gave its own.
#[test]
fn a_standby_does_not_go_on_with_promises_that_it_has_heard_only_once() {
    let mut cluster = Cluster::formed(1, 3);
    cluster.kill(0);
    cluster.do_workers_promise = false;
    cluster.start(0);
    let first = cluster.until("it asks for promises", || cluster.quorum(0).wanted_promise());
    cluster.promises.lock().extend(cluster.workers.keys().map(|it| (it.clone(), first)));
    cluster.until_true("it asks again", || {
        assert_eq!(cluster.find_leader(), None);
        cluster.quorum(0).wanted_promise().is_some_and(|it| it != first)
    });
    cluster.do_workers_promise = true;
    cluster.recovers();
}

/// The standby that asked for the promise has died before it could bootstrap.
#[test]
fn a_worker_that_has_promised_an_epoch_that_never_began_gets_a_later_one() {
    let mut cluster = Cluster::formed(3, 3);
    let (id, term) = (cluster.id(), cluster.leader().1);
    let epoch = lazyjoin_quorum::rules::Epoch::of_term(term).0 + 86_400_000;
    let promise = lazyjoin_model::Promise { cluster: id, epoch, token: 0 };
    let worker = cluster.workers.keys().next().unwrap().clone();
    cluster.promises.lock().insert(worker, promise);
    cluster.until_true("the worker may follow the leader", || {
        cluster.find_leader().is_some_and(|(_, term)| !promise.excludes(id, term))
    });
    cluster.recovers();
}

#[test]
fn emptied_workers_do_not_vouch_for_an_old_log() {
    let (mut cluster, [a, b, c], _) = one_commit_on_two_disks();
    cluster.workers.values_mut().for_each(|position| *position = None);
    cluster.empty(a);
    cluster.start(a);
    cluster.start(b);
    stays_leaderless(&cluster);
    cluster.start(c);
    cluster.recovers();
}

#[test]
fn old_coordinators_and_old_workers_do_not_outvote_a_leader_that_still_runs() {
    let mut cluster = Cluster::formed(3, 3);
    let [_, a, b] = cluster.roles();
    let (backups, workers) = ([a, b].map(|it| (it, cluster.back_up(it))), cluster.workers.clone());
    cluster.commit();
    cluster.workers = workers;
    for (member, backup) in &backups {
        cluster.kill(*member);
        cluster.restore(*member, backup);
    }
    cluster.start(a);
    cluster.start(b);
    cluster.settle();
    cluster.recovers();
}

/// A leader also falls silent for a moment when it leaves its epoch, and reads its disk again.
#[test]
fn a_coordinator_that_has_shown_a_later_state_is_not_outvoted_once_it_falls_silent() {
    is_not_outvoted_after(0);
}

/// The new process has applied nothing, but its disk has what the old one applied.
#[test]
fn a_coordinator_that_has_shown_a_later_state_is_not_outvoted_once_it_has_restarted() {
    is_not_outvoted_after(1);
}

fn is_not_outvoted_after(restarts: usize) {
    let mut cluster = Cluster::formed(3, 3);
    let [leader, a, b] = cluster.roles();
    let (backups, workers) = ([a, b].map(|it| (it, cluster.back_up(it))), cluster.workers.clone());
    cluster.commit();
    cluster.workers.clear();
    for (member, backup) in &backups {
        cluster.kill(*member);
        cluster.restore(*member, backup);
    }
    cluster.start(a);
    cluster.start(b);
    cluster.until("all three wait for the workers", || cluster.quorum(a).loss());
    for _ in 0..restarts {
        cluster.kill(leader);
        cluster.start(leader);
        cluster.until("it has listened as long again", || cluster.quorum(leader).loss());
    }
    cluster.kill(leader);
    cluster.workers = workers;
    cluster.until_true("the two know that their logs are old", || {
        assert_eq!(cluster.find_leader(), None);
        cluster.quorum(a).obstacle().is_some_and(|text| text.contains("has seen a newer state"))
    });
    cluster.start(leader);
    cluster.recovers();
}

#[test]
fn the_disk_of_a_younger_cluster_neither_replaces_nor_stops_the_other_two() {
    for has_same_members in [false, true] {
        let mut cluster = Cluster::formed(3, 3);
        (0..3).for_each(|member| cluster.kill(member));
        let mut younger = Cluster::new(if has_same_members { 3 } else { 1 });
        younger.addresses = cluster.addresses[..younger.addresses.len()].into();
        younger.form(0);
        cluster.restore(0, &younger.back_up(0));
        (0..younger.addresses.len()).for_each(|member| younger.kill(member));
        (0..3).for_each(|member| cluster.start(member));
        cluster.recovers();
    }
}

/// Its witnesses have all answered, but only because another cluster's workers have their addresses.
#[test]
fn the_disk_of_an_earlier_cluster_at_the_same_addresses_is_not_served() {
    let mut cluster = Cluster::formed(1, 2);
    cluster.kill(0);
    let ours = cluster.back_up(0);
    let mut earlier = Cluster::new(1);
    earlier.addresses = cluster.addresses.clone();
    earlier.form(2);
    cluster.restore(0, &earlier.back_up(0));
    earlier.kill(0);
    cluster.start(0);
    cluster.until_true("it says whose the workers are", || {
        assert_eq!(cluster.find_leader(), None);
        cluster.quorum(0).obstacle().is_some_and(|text| text.contains("to another cluster"))
    });
    cluster.kill(0);
    cluster.restore(0, &ours);
    cluster.start(0);
    cluster.recovers();
}

#[test]
fn a_survivor_takes_in_an_emptied_peer_while_the_third_is_gone_for_good() {
    let mut cluster = Cluster::formed(3, 3);
    let [_, b, c] = cluster.roles();
    cluster.kill(c);
    cluster.kill(b);
    cluster.empty(b);
    cluster.start(b);
    cluster.recovers();
}

#[test]
fn a_leader_that_accepts_no_connections_admits_a_peer_and_can_then_step_down() {
    let mut cluster = Cluster::formed(3, 3);
    let [refusing, returning] = cluster.roles();
    cluster.kill(returning);
    cluster.refuse_connections(refusing, true);
    cluster.start(returning);
    cluster.until("another leads", || {
        cluster.call(refusing, async |quorum| quorum.step_down().await);
        cluster.find_leader().filter(|&(member, _)| member != refusing)
    });
    cluster.commit();
}

#[test]
fn a_leader_is_elected_after_restarts_while_one_of_three_accepts_no_connections() {
    for (refusing, restarted) in [(1, &[2][..]), (0, &[1, 2]), (0, &[0, 1, 2]), (1, &[0, 1, 2])] {
        let mut cluster = Cluster::formed(3, 3);
        let roles: [usize; 3] = cluster.roles();
        restarted.iter().for_each(|&role| cluster.kill(roles[role]));
        for role in [refusing, (refusing + 1) % 3, (refusing + 2) % 3] {
            if restarted.contains(&role) {
                cluster.start(roles[role]);
            }
            cluster.refuse_connections(roles[role], role == refusing);
        }
        cluster.until("one that can be called leads", || {
            cluster.call(roles[refusing], async |quorum| quorum.step_down().await);
            cluster.find_leader().filter(|&(member, _)| member != roles[refusing])
        });
        cluster.commit();
    }
}

#[test]
fn two_are_emptied_while_the_third_is_current() {
    let (mut cluster, [a, b, c], _) = one_commit_on_two_disks();
    cluster.empty(a);
    cluster.empty(b);
    [a, b, c].into_iter().for_each(|member| cluster.start(member));
    cluster.recovers();
}

#[test]
fn an_old_disk_and_a_lagging_one_wait_for_the_third() {
    let (mut cluster, [a, b, c], backup) = one_commit_on_two_disks();
    cluster.restore(a, &backup);
    cluster.start(a);
    cluster.start(b);
    stays_leaderless(&cluster);
    cluster.start(c);
    cluster.recovers();
}

#[test]
fn two_of_three_coordinators_bootstrap_only_once_enough_of_the_workers_report() {
    let (mut cluster, [a, b, _], _) = one_commit_on_two_disks();
    let silent = [(); 3].map(|()| cluster.workers.pop_first().unwrap());
    cluster.start(a);
    cluster.start(b);
    stays_leaderless(&cluster);
    cluster.workers.extend(silent);
    cluster.recovers();
}

#[test]
fn one_worker_with_a_newer_position_blocks_a_bootstrap_from_old_disks() {
    let (mut cluster, [a, b, c], backup) = one_commit_on_two_disks();
    cluster.restore(a, &backup);
    cluster.empty(c);
    (0..4).for_each(|_| drop(cluster.workers.pop_first()));
    [a, b, c].into_iter().for_each(|member| cluster.start(member));
    stays_leaderless(&cluster);
}

#[test]
fn a_leader_that_applied_what_the_others_forgot_follows_them() {
    let mut cluster = Cluster::formed(3, 3);
    let [paused, a, b] = cluster.roles();
    let backups = [a, b].map(|member| (member, cluster.back_up(member)));
    cluster.write(Write::Value(0));
    let frozen = cluster.freeze(paused);
    for (member, backup) in &backups {
        cluster.kill(*member);
        cluster.restore(*member, backup);
    }
    cluster.start(a);
    cluster.start(b);
    cluster
        .until("another leads", || cluster.find_leader().filter(|&(member, _)| member != paused));
    cluster.commit();
    drop(frozen);
    cluster.recovers();
    assert!(cluster.quorum(paused).read(|state| !state.values.contains(&0)));
}

#[test]
fn random_restarts_on_old_and_empty_disks_lose_nothing() {
    let seed = std::env::var("SEED").map_or_else(|_| rand::random(), |seed| seed.parse().unwrap());
    println!("SEED={seed}");
    let mut random = StdRng::seed_from_u64(seed);
    let members = [3, 5][random.random_range(0..2)];
    let mut cluster = Cluster::formed(members, 5);
    let mut backups: Vec<_> = (0..members).map(|member| vec![cluster.back_up(member)]).collect();
    for _ in 0..6 {
        let mut victims: Vec<_> = (0..members).collect();
        victims.shuffle(&mut random);
        let intact = victims[0];
        victims.drain(..random.random_range(0..members));
        for &member in &victims {
            cluster.kill(member);
            backups[member].push(cluster.back_up(member));
            match random.random_range(0..3) {
                _ if member == intact => {}
                0 => cluster.empty(member),
                _ => cluster.restore(
                    member,
                    &backups[member][random.random_range(0..backups[member].len())],
                ),
            }
        }
        victims.into_iter().for_each(|member| cluster.start(member));
        cluster.recovers();
    }
}

/// Leaves the only copy of a large log on a coordinator that reaches only `bridge`, whose disk is
/// empty. Coordinators that accept no connections cannot call each other. Returns those two.
fn strand_the_best_log(cluster: &mut Cluster) -> [usize; 2] {
    let [lender, bridge, dead, a, b] = cluster.roles();
    [a, b].into_iter().for_each(|member| cluster.kill(member));
    for number in 0..4 {
        cluster.write(Write::Blob(number, noise(number, 3 << 20)));
    }
    cluster.recovers();
    [lender, bridge, dead].into_iter().for_each(|member| cluster.kill(member));
    cluster.empty(bridge);
    for member in [a, b, lender] {
        cluster.start(member);
        cluster.refuse_connections(member, true);
    }
    cluster.start(bridge);
    [lender, bridge]
}

#[test]
fn a_coordinator_with_an_empty_disk_bootstraps_from_a_large_borrowed_log() {
    let mut cluster = Cluster::formed(5, 3);
    let [_, bridge] = strand_the_best_log(&mut cluster);
    cluster.recovers();
    let blobs = cluster.quorum(bridge).read(|state| state.blobs.clone());
    assert!((0..4).all(|number| blobs[&number] == noise(number, 3 << 20)));
}

/// The others hear no majority, so only the restarted one can tell them that their epoch is over.
#[test]
fn a_majority_goes_on_after_the_only_coordinator_that_reaches_the_others_restarts() {
    let mut cluster = Cluster::formed(5, 3);
    let [_, bridge] = strand_the_best_log(&mut cluster);
    cluster.recovers();
    cluster.kill(bridge);
    cluster.start(bridge);
    cluster.recovers();
}
