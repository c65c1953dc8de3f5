//! Numbers a new epoch so that it comes after any that its founders have forgotten, whatever the clocks say.
//!
//! A worker may have a position of such an epoch. If that were the higher, it would look like a later
//! commit, and block a bootstrap. An epoch that had the witnesses' promises is known by those. One that
//! needed none stays just above the epoch before it, in a gap that every other number leaves free.

use super::{BootstrapDecision, Epoch, Evidence, choose_bootstrapper};

/// `newest` is the latest epoch that one of the pending nodes has on its disk, or has been in.
pub fn number_epoch(
    evidence: &Evidence,
    newest: Option<Epoch>,
    clock_ms: u64,
    chance: u16,
) -> Epoch {
    let newest = evidence.given_promises().map(|it| Epoch(it.epoch)).chain(newest).max();
    // So many processes that have run on include one that was in each epoch since, so the number is unused.
    let is_remembered = match choose_bootstrapper(evidence) {
        BootstrapDecision::Bootstrapper { at, .. } => {
            let holder = &evidence.reports[at];
            holder.history.as_ref().is_some_and(|log| evidence.is_widely_remembered(log, holder))
        }
        _ => false,
    };
    match newest {
        Some(Epoch(newest)) if is_remembered => Epoch(newest + 1),
        _ => Epoch::after(newest, clock_ms, chance),
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::{Address, ClusterId, Promise};

    use super::super::{LogHistory, LogPosition, LogReport, WorkerReport};
    use super::*;

    const FIRST: Epoch = Epoch(1_000_000);

    /// The number that three coordinators with a log of the first epoch give the next.
    fn next(have_run_on: bool, promised: Option<Epoch>, clock_ms: u64) -> Epoch {
        let (cluster, end) =
            (ClusterId(1), LogPosition { term: FIRST.bootstrap_term() + 1, index: 1 });
        let promise = promised.map(|Epoch(epoch)| Promise { cluster, epoch, token: 0 });
        let report = LogReport {
            history: Some(LogHistory::new(cluster).continued_to(end)),
            has_caught_up: have_run_on,
            workers: [(Address("w:1".into()), WorkerReport { promise, ..Default::default() })]
                .into(),
            ..LogReport::default()
        };
        let evidence = Evidence { members: 3, reports: vec![report; 3], ..Evidence::default() };
        number_epoch(&evidence, Some(FIRST), clock_ms, 0)
    }

    #[test]
    fn an_epoch_comes_after_a_forgotten_one_though_the_clock_has_jumped_back() {
        for have_run_on in [false, true] {
            let forgotten = next(have_run_on, None, 9_000_000);
            for clock_ms in [0, FIRST.0, FIRST.0 + 1, 2_000_000] {
                assert!(next(false, (!have_run_on).then_some(forgotten), clock_ms) > forgotten);
            }
        }
    }
}
