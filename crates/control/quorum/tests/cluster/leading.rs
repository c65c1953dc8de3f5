//! Leaders, terms and the size of the log.

use std::time::{Duration, Instant};

use lazyjoin_quorum::{ConfirmLeadershipError, ProposeError};

use crate::cluster::{Cluster, Write, noise};

#[test]
fn a_proposal_counts_only_in_its_own_term_and_on_the_leader() {
    let cluster = Cluster::formed(3, 0);
    let ([leader, follower], (_, term)) = (cluster.roles(), cluster.leader());
    for (member, term) in [(leader, term - 1), (leader, term + 1), (follower, term)] {
        assert_eq!(cluster.propose(member, term, Write::Value(0)), Err(ProposeError::NotLeading));
        let confirmed = cluster.confirm(member, term);
        assert_eq!(confirmed, Err(ConfirmLeadershipError::NotLeading));
    }
    let (values, witnessed) = cluster.propose(leader, term, Write::Value(0)).unwrap();
    assert_eq!((values, witnessed.term), (2, term));
    assert!(cluster.confirm(leader, term).unwrap() >= witnessed);
}

#[test]
fn commits_continue_while_successive_leaders_are_killed_down_to_a_majority() {
    for members in [3, 5] {
        let mut cluster = Cluster::formed(members, 0);
        for _ in 0..members / 2 {
            cluster.kill(cluster.leader().0);
            cluster.recovers();
        }
    }
}

#[test]
fn a_leader_without_a_majority_gives_up_and_never_leads_that_term_again() {
    let mut cluster = Cluster::formed(3, 0);
    let ([leader, b, c], (_, term)) = (cluster.roles(), cluster.leader());
    let frozen = [b, c].map(|member| cluster.freeze(member));
    let (proposed, confirmed) = cluster.call(leader, async move |quorum| {
        tokio::join!(quorum.propose(term, Write::Value(0)), quorum.confirm(term))
    });
    assert!(proposed.is_err() && confirmed.is_err());
    assert_eq!(cluster.member_state(leader).term(), None);
    drop(frozen);
    assert!(cluster.leader().1 > term);
    cluster.recovers();
}

#[test]
fn a_deposed_leader_that_wakes_confirms_nothing() {
    let mut cluster = Cluster::formed(3, 0);
    let (old, term) = cluster.leader();
    let frozen = cluster.freeze(old);
    cluster.until("another leads", || cluster.find_leader().filter(|&(member, _)| member != old));
    cluster.commit();
    drop(frozen);
    assert!(cluster.confirm(old, term).is_err());
    assert!(cluster.propose(old, term, Write::Value(0)).is_err());
    cluster.recovers();
    assert!(cluster.quorum(old).read(|state| !state.values.contains(&0)));
}

#[test]
fn a_follower_that_hears_nothing_or_flaps_does_not_depose_the_leader() {
    let mut cluster = Cluster::formed(3, 0);
    // A leader that is kept must also last from one round into the next.
    let mut kept = None;
    let rounds = (0..40).map(|_| {
        let (stalls, leader) = kept.unwrap_or_else(|| {
            // The commit shows that no earlier stall is still about to depose this leader.
            let stalls = cluster.stalls();
            cluster.recovers();
            (stalls, cluster.leader())
        });
        let follower = (leader.0 + 1) % 3;
        // A leader that the machine has held up is rightly replaced. Nothing else excuses that.
        let is_kept = |cluster: &Cluster| {
            let is_kept = cluster.find_leader() == Some(leader);
            assert!(is_kept || cluster.stalls() > stalls, "{leader:?} was deposed");
            is_kept
        };
        cluster.refuse_connections(follower, true);
        let began = Instant::now();
        cluster.until_true("the time is up", || {
            !is_kept(&cluster) || began.elapsed() > Duration::from_secs(3)
        });
        cluster.refuse_connections(follower, false);
        cluster.kill(follower);
        cluster.start(follower);
        cluster.recovers();
        kept = is_kept(&cluster).then_some((stalls, leader));
        kept.is_some()
    });
    // An excused round shows nothing, and a coordinator could be causing its own stalls.
    assert_eq!(rounds.filter(|&is_kept| is_kept).take(2).count(), 2, "every leader stalls");
}

/// Two followers that both accept no connections cannot call each other, so each reaches only the
/// leader. All three still vote, and workers still call them.
#[test]
fn a_follower_is_a_successor_only_while_it_could_be_elected() {
    let mut cluster = Cluster::formed(5, 3);
    let [leader, a, b, c, d] = cluster.roles();
    let has_successor = |cluster: &Cluster| cluster.quorum(leader).searching_workers_max() > 0;
    cluster.until_true("there is a successor", || has_successor(&cluster));
    [a, b].into_iter().for_each(|member| cluster.refuse_connections(member, true));
    cluster.recovers();
    [c, d].into_iter().for_each(|member| cluster.kill(member));
    cluster.until_true("it leads two voters, and has no successor", || {
        cluster.member_state(leader).term().is_some()
            && cluster.quorum(leader).voters().len() == 3
            && !has_successor(&cluster)
    });
    cluster
        .throughout(Duration::from_secs(2), "there is no successor", || !has_successor(&cluster));

    cluster.start(c);
    cluster.until("another leads", || {
        let (member, term) = cluster.find_leader()?;
        cluster.call(leader, async move |quorum| quorum.transfer_leadership(term).await);
        (member != leader).then_some(())
    });
}

#[test]
fn of_two_coordinators_the_one_that_accepts_no_connections_can_hand_over_the_lead() {
    let mut cluster = Cluster::formed(3, 3);
    let [refusing, follower, third] = cluster.roles();
    cluster.kill(third);
    cluster.refuse_connections(refusing, true);
    cluster.until("the follower leads", || {
        cluster.call(refusing, async |quorum| quorum.step_down().await);
        cluster.find_leader().filter(|&(member, _)| member == follower)
    });
    cluster.recovers();
}

#[test]
fn the_disk_stays_bounded_and_a_follower_catches_up_from_a_snapshot() {
    const BLOB_BYTES: usize = 3 << 20;
    const WRITES: u64 = 150;
    let mut cluster = Cluster::formed(3, 0);
    let [leader, absent] = cluster.roles();
    cluster.kill(absent);
    for write in 0..WRITES {
        cluster.write(Write::Blob(write % 4, noise(write, BLOB_BYTES)));
    }
    let store_bytes = cluster.store(leader).metadata().unwrap().len();
    assert!(store_bytes < WRITES * BLOB_BYTES as u64 / 3, "{store_bytes} bytes");

    cluster.start(absent);
    cluster.recovers();
    let blobs =
        |cluster: &Cluster, member| cluster.quorum(member).read(|state| state.blobs.clone());
    let written = blobs(&cluster, leader);
    assert!(written.len() == 4 && blobs(&cluster, absent) == written);

    (0..3).for_each(|member| cluster.kill(member));
    (0..3).for_each(|member| cluster.start(member));
    cluster.recovers();
    assert!(blobs(&cluster, absent) == written);
}

#[test]
fn a_leader_whose_address_has_gone_to_a_standby_does_not_hold_the_only_follower() {
    let mut cluster = Cluster::formed(3, 3);
    let [leader, dead] = cluster.roles();
    cluster.kill(dead);
    let _original = cluster.start_standby(leader);
    cluster.recovers();
}
