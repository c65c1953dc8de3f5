//! A coordinator runs twice. Every witness vouches for the standby's log, and some then go back to the
//! original and confirm a commit there. The standby must not bootstrap from that log.

use lazyjoin_model::{Address, ClusterId, Place, Promise, Vouching};
use lazyjoin_quorum::rules::{
    BootstrapDecision, Epoch, Evidence, LISTEN_MAX, LogHistory, LogPosition, LogReport,
    WorkerReport, choose_bootstrapper, missing_promises,
};

use super::past::{Exposure, exposures};
use super::{Bounds, MOVING, SIX_WORKERS, SMALL};
use crate::oracle::subsets;

const ALL: [Bounds; 3] = [SMALL, SIX_WORKERS, MOVING];
pub const PROMISE: Promise = Promise { cluster: ClusterId(1), epoch: 2, token: 7 };

/// Whether the standby goes on, if these workers have given this promise. One that has witnessed a
/// later position can have promised only afterwards. Of the others, it has only their old reports.
pub fn goes_on(
    exposure: &Exposure,
    promise: Promise,
    has_promised: impl Fn(usize) -> bool,
) -> bool {
    let at = |index| LogPosition { term: Epoch(1).bootstrap_term() + 1, index };
    let (address, all) = (|worker: &usize| Address(worker.to_string()), 0..exposure.workers.len());
    let report = |worker: usize| {
        let index = 1 + u64::from(has_promised(worker) && exposure.workers[worker].knows_better);
        let (position, promise) =
            (Some(at(index).in_cluster(PROMISE.cluster)), has_promised(worker).then_some(promise));
        WorkerReport { position, promise, is_from_memory: true, place: Place(0) }
    };
    let report = LogReport {
        history: Some(LogHistory::new(PROMISE.cluster).continued_to(at(1))),
        witnesses: exposure.sets().map(address),
        places: all.clone().map(|it| (address(&it), Place(0))).collect(),
        workers: all.map(|it| (address(&it), report(it))).collect(),
        listened: LISTEN_MAX,
        ..LogReport::default()
    };
    let evidence = Evidence { members: 1, reports: vec![report], ..Evidence::default() };
    matches!(choose_bootstrapper(&evidence), BootstrapDecision::Bootstrapper { .. })
        && missing_promises(&evidence, 0, Some(PROMISE)).is_none()
}

/// Logs with an empty set of witnesses are outside the guarantee.
pub fn witnessed_exposures() -> impl Iterator<Item = Exposure> {
    ALL.iter()
        .flat_map(exposures)
        .filter(|it| it.sets().have_vouched(|_| Some(Vouching::FromMemory)))
}

#[test]
fn the_standby_never_goes_on_without_a_commit_of_the_original() {
    for exposure in witnessed_exposures() {
        for promisers in subsets(exposure.workers.len()) {
            assert!(!goes_on(&exposure, PROMISE, |it| promisers.contains(&it)), "{exposure:?}");
        }
    }
}

#[test]
fn without_such_a_commit_it_goes_on_once_it_has_the_promises_that_it_asked_for() {
    for mut exposure in witnessed_exposures() {
        exposure.workers.iter_mut().for_each(|it| it.knows_better = false);
        assert!(goes_on(&exposure, PROMISE, |_| true), "{exposure:?}");
        assert!(!goes_on(&exposure, Promise { token: 8, ..PROMISE }, |_| true), "{exposure:?}");
    }
}
