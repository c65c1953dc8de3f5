//! A standby has bootstrapped an epoch beside the original, which has run on or has slept unawares. No
//! roll call of the original may pass, even if a worker has since lost its promise with its disk.

use std::collections::BTreeMap;

use lazyjoin_model::{Address, Place};
use lazyjoin_quorum::rules::{leave_no_rival, majority, missing_witnesses};

use super::ran_on::{PROMISE, goes_on, witnessed_exposures};
use crate::oracle::subsets;

#[derive(Clone, Copy, PartialEq)]
enum Forgetter {
    Nobody,
    CountsAsMoved,
    CountsInFull,
}

/// The original has the standby's witnesses, since a change of them takes the same quorum as a roll call.
fn both_go_on(forgetter: Forgetter) -> bool {
    witnessed_exposures().any(|mut exposure| {
        exposure.workers.iter_mut().for_each(|it| it.knows_better = false);
        let (address, count) = (|it: &usize| Address(it.to_string()), exposure.workers.len());
        let witnesses = exposure.sets().map(address);
        // A sole witness that loses its disk is outside the guarantee.
        let may_forget = forgetter != Forgetter::Nobody && witnesses.current.len() > 1;
        let is_enough =
            |promisers: &Vec<_>| goes_on(&exposure, PROMISE, |it| promisers.contains(&it));
        subsets(count).filter(is_enough).any(|promisers| {
            promisers.iter().map(|it| may_forget.then(|| address(it))).any(|forgetful| {
                let mut places = BTreeMap::from_iter((0..count).map(|it| (address(&it), Place(0))));
                if forgetter == Forgetter::CountsAsMoved {
                    places.retain(|it, _| Some(it) != forgetful.as_ref());
                }
                let is_free = |worker: &Address| {
                    Some(worker) == forgetful.as_ref()
                        || promisers.iter().all(|it| address(it) != *worker)
                };
                missing_witnesses(&witnesses, &places, is_free).is_none()
            })
        })
    })
}

#[test]
fn the_witnesses_pass_no_roll_call_once_a_standby_has_their_promises() {
    assert!(!both_go_on(Forgetter::Nobody));
}

#[test]
fn a_witness_may_lose_its_promise_if_it_then_counts_as_moved() {
    assert!(!both_go_on(Forgetter::CountsAsMoved));
    assert!(both_go_on(Forgetter::CountsInFull));
}

/// Of the seats that founded the later epoch, one had a standby. The others' nodes have left this one.
#[test]
fn the_coordinators_pass_a_roll_call_exactly_if_they_leave_a_standby_no_majority() {
    for members in [1, 3, 5] {
        for present in subsets(members).filter(|it| it.len() >= majority(members)) {
            let mut founders = subsets(members).filter(|it| it.len() >= majority(members));
            let has_rival =
                founders.any(|it| it.iter().filter(|it| present.contains(it)).count() <= 1);
            assert_eq!(leave_no_rival(members, present.len()), !has_rival);
        }
    }
}
