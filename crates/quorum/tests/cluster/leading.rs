//! Leaders, terms and the size of the log.

use std::time::Duration;

use bytes::Bytes;
use lazyjoin_quorum::{ConfirmError, ProposeError};

use crate::bench::{Bench, Write};

#[test]
fn a_proposal_counts_only_in_its_own_term_and_on_the_leader() {
    let bench = Bench::formed(3, 0);
    let ([leader, follower], (_, term)) = (bench.roles(), bench.leader());
    for (seat, term) in [(leader, term - 1), (leader, term + 1), (follower, term)] {
        assert_eq!(bench.propose(seat, term, Write::Note(0)), Err(ProposeError::NotLeading));
        let confirmed = bench.call(seat, async move |quorum| quorum.confirm(term).await);
        assert_eq!(confirmed, Err(ConfirmError::NotLeading));
    }
    let (notes, mark) = bench.propose(leader, term, Write::Note(0)).unwrap();
    assert_eq!((notes, mark.term), (2, term));
    assert!(bench.call(leader, async move |quorum| quorum.confirm(term).await).unwrap() >= mark);
}

#[test]
fn a_minority_dies_leaders_first() {
    for seats in [3, 5] {
        let mut bench = Bench::formed(seats, 0);
        for _ in 0..seats / 2 {
            bench.kill(bench.leader().0);
            bench.recovers();
        }
    }
}

#[test]
fn a_leader_without_a_majority_gives_up_and_never_leads_that_term_again() {
    let mut bench = Bench::formed(3, 0);
    let ([leader, b, c], (_, term)) = (bench.roles(), bench.leader());
    let frozen = [b, c].map(|seat| bench.freeze(seat));
    let (proposed, confirmed) = bench.call(leader, async move |quorum| {
        tokio::join!(quorum.propose(term, Write::Note(0)), quorum.confirm(term))
    });
    assert!(proposed.is_err() && confirmed.is_err());
    assert_eq!(bench.standing(leader).term(), None);
    drop(frozen);
    assert!(bench.leader().1 > term);
    bench.recovers();
}

#[test]
fn a_deposed_leader_that_wakes_confirms_nothing() {
    let mut bench = Bench::formed(3, 0);
    let (old, term) = bench.leader();
    let frozen = bench.freeze(old);
    bench.until("another leads", || bench.find_leader().filter(|&(seat, _)| seat != old));
    bench.commit();
    drop(frozen);
    assert!(bench.call(old, async move |quorum| quorum.confirm(term).await).is_err());
    assert!(bench.propose(old, term, Write::Note(0)).is_err());
    bench.recovers();
    assert!(bench.quorum(old).read(|notebook| !notebook.notes.contains(&0)));
}

#[test]
fn a_follower_that_hears_nothing_or_flaps_does_not_depose_the_leader() {
    let mut bench = Bench::formed(3, 0);
    let ([_, follower], leader) = (bench.roles(), bench.leader());
    for _ in 0..2 {
        bench.set_deaf(follower, true);
        bench
            .throughout(Duration::from_secs(3), "it leads", || bench.find_leader() == Some(leader));
        bench.set_deaf(follower, false);
        bench.kill(follower);
        bench.start(follower);
        bench.recovers();
    }
    assert_eq!(bench.leader(), leader);
}

#[test]
fn a_follower_is_an_heir_only_while_it_could_be_elected() {
    let mut bench = Bench::formed(3, 3);
    let ([deaf, _, third], (_, term)) = (bench.roles(), bench.leader());
    let has_heir = |bench: &Bench| bench.quorum(deaf).seekers_elsewhere() > 0;
    bench.until("there is an heir", || has_heir(&bench).then_some(()));
    bench.kill(third);
    bench.set_deaf(deaf, true);
    bench.until("there is no heir", || (!has_heir(&bench)).then_some(()));
    bench.throughout(Duration::from_secs(2), "there is no heir", || !has_heir(&bench));

    bench.start(third);
    bench.until("another leads", || {
        bench.call(deaf, async move |quorum| quorum.hand_over(term).await);
        bench.find_leader().filter(|&(seat, _)| seat != deaf)
    });
}

#[test]
fn the_disk_stays_bounded_and_a_follower_catches_up_from_a_snapshot() {
    const PAGE_BYTES: usize = 3 << 20;
    const WRITES: u64 = 150;
    let mut bench = Bench::formed(3, 0);
    let [leader, absent] = bench.roles();
    bench.kill(absent);
    for write in 0..WRITES {
        bench.write(Write::Page(write % 4, Bytes::from(vec![write as u8; PAGE_BYTES])));
    }
    let store_bytes = bench.store(leader).metadata().unwrap().len();
    assert!(store_bytes < WRITES * PAGE_BYTES as u64 / 3, "{store_bytes} bytes");

    bench.start(absent);
    bench.recovers();
    let pages = |bench: &Bench, seat| bench.quorum(seat).read(|notebook| notebook.pages.clone());
    let written = pages(&bench, leader);
    assert!(written.len() == 4 && pages(&bench, absent) == written);

    (0..3).for_each(|seat| bench.kill(seat));
    (0..3).for_each(|seat| bench.start(seat));
    bench.recovers();
    assert!(pages(&bench, absent) == written);
}
