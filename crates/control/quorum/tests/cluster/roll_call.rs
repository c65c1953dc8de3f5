//! Which leaders can show that no standby has replaced them.

use lazyjoin_quorum::rules::LISTEN_MAX;
use lazyjoin_quorum::{MemberState, RollCallError};

use crate::cluster::Cluster;

/// The workers that the leader misses, once these have answered every call that it puts to them.
fn missing(cluster: &Cluster, present: usize) -> usize {
    cluster.until("a leader has called the roll", || {
        let workers = Vec::from_iter(cluster.workers.keys().take(present).cloned());
        let called = cluster.call(cluster.find_leader()?.0, async move |quorum| {
            let mut calls = quorum.roll_calls();
            let answer = async {
                while calls.changed().await.is_ok() {
                    let number = *calls.borrow_and_update();
                    workers.iter().for_each(|worker| quorum.note_present(worker, number));
                }
            };
            tokio::select! {
                called = quorum.call_roll() => called,
                () = answer => unreachable!("the quorum runs"),
            }
        });
        match called {
            Ok(()) => Some(0),
            Err(RollCallError::Unanswered { workers }) => Some(workers.len()),
            Err(RollCallError::NotLeading) => None,
        }
    })
}

/// To the coordinator, such a sleep is no time at all. So no answer may count for a later call.
#[test]
fn a_sleep_that_no_clock_shows_ends_the_lease() {
    let cluster = Cluster::formed(1, 3);
    for present in [0, 1] {
        cluster.until_true("two witnesses are enough", || missing(&cluster, 2) == 0);
        assert_eq!(missing(&cluster, present), 3 - present);
    }
}

#[test]
fn a_bare_majority_needs_the_witnesses_even_once_a_coordinator_has_joined_it() {
    let mut cluster = Cluster::formed(3, 3);
    cluster.until_true("three need no worker", || missing(&cluster, 2) + missing(&cluster, 0) == 0);
    let [_, _, third] = cluster.roles();
    cluster.kill(third);
    assert_eq!(missing(&cluster, 0), 3);

    // It may have been in a standby's epoch before it lost its disk.
    cluster.empty(third);
    cluster.start(third);
    cluster.settle();
    assert!(missing(&cluster, 0) == 3 || cluster.stalls() > 0);
    cluster.until_true("it is cleared", || missing(&cluster, 2) + missing(&cluster, 0) == 0);
    cluster.call(cluster.leader().0, async |quorum| quorum.step_down().await);
    cluster.until_true("the next leader knows that", || missing(&cluster, 0) == 0);
}

/// Copies of every coordinator's disk, at other addresses, which have confirmed a commit with the workers.
fn copy_of(cluster: &Cluster) -> Cluster {
    let mut copy = Cluster::new(cluster.addresses.len());
    copy.workers = cluster.workers.clone();
    for member in cluster.running() {
        std::fs::create_dir_all(copy.config(member).data).unwrap();
        copy.restore(member, &cluster.back_up(member));
        copy.start(member);
    }
    copy.recovers();
    copy
}

#[test]
fn a_bare_majority_without_witnesses_does_not_overwrite_the_log_of_a_later_epoch() {
    let mut cluster = Cluster::formed(3, 3);
    let (later, [_, _, third]) = (copy_of(&cluster).back_up(0), cluster.roles());
    cluster.workers.clear();
    cluster.kill(third);
    cluster.restore(third, &later);
    cluster.start(third);
    cluster.throughout(LISTEN_MAX, "it keeps its log", || {
        !matches!(cluster.member_state(third), MemberState::Following { .. })
    });
}

#[test]
fn coordinators_that_all_have_standbys_or_have_no_witness_pass_no_roll_call() {
    for (members, workers) in [(3, 3), (1, 0)] {
        let cluster = Cluster::formed(members, workers);
        let _copy = copy_of(&cluster);
        lazyjoin_asserts::known_issue("K11", "it passes", || {
            assert!((0..10).all(|_| missing(&cluster, 0) > 0), "it passes")
        });
    }
}
