//! A coordinator runs twice. Its standby has bootstrapped from an old log, whose witnesses then go back
//! to the original and confirm a commit there. The standby must notice when they return.

use lazyjoin_model::{Address, ClusterId, Vouching};
use lazyjoin_quorum::rules::{Epoch, LogHistory, LogPosition, has_predecessor_run_on};

use super::past::{Exposure, exposures};
use super::{Bounds, MOVING, SIX_WORKERS, SMALL};
use crate::oracle::subsets;

const ALL: [Bounds; 3] = [SMALL, SIX_WORKERS, MOVING];

/// Whether the standby notices, if these workers show a position beyond its log.
fn is_noticed(exposure: &Exposure, is_ahead: impl Fn(usize) -> bool) -> bool {
    let at = |index| LogPosition { term: Epoch(1).bootstrap_term() + 1, index };
    let base = LogHistory::new(ClusterId(1)).continued_to(at(1));
    let witnesses = exposure.sets().map(|worker| Address(worker.to_string()));
    has_predecessor_run_on(Epoch(2), &base, &witnesses, |worker| {
        let index = if is_ahead(worker.0.parse().unwrap()) { 2 } else { 1 };
        Some(at(index).in_cluster(base.cluster))
    })
}

#[test]
fn every_commit_that_the_original_confirms_is_noticed() {
    for exposure in ALL.iter().flat_map(exposures) {
        let can_vouch = exposure.sets().have_vouched(|_| Some(Vouching::FromMemory));
        let is_ahead = |worker: usize| exposure.workers[worker].knows_better;
        assert!(!can_vouch || is_noticed(&exposure, is_ahead), "{exposure:?}");
    }
}

#[test]
fn the_workers_that_did_not_vouch_never_raise_the_alarm_by_themselves() {
    for exposure in ALL.iter().flat_map(exposures) {
        for vouchers in subsets(exposure.workers.len()) {
            let vouches =
                |worker: &usize| vouchers.contains(worker).then_some(Vouching::FromMemory);
            let is_alarmed = is_noticed(&exposure, |worker| !vouchers.contains(&worker));
            assert!(!(exposure.sets().have_vouched(vouches) && is_alarmed), "{exposure:?}");
        }
    }
}
