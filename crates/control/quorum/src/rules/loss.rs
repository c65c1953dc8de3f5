//! Decides when the coordinators have lost confirmed state for good, and which log an operator's
//! recovery then starts from.
//!
//! Nothing here happens automatically. These rules only say when `lazyjoin recover` may override
//! [`choose_bootstrapper`], and they never allow it while a coordinator that might have the state
//! is absent.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_model::{Address, ClusterId, WitnessedPosition};

use super::{
    BootstrapDecision, BootstrapObstacle, Evidence, LISTEN_MAX, LISTEN_MIN, LogHistory,
    LogPosition, choose_bootstrapper, missing_promises,
};

/// Every coordinator is present, and no log among them can be shown to have all that was confirmed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StateLoss {
    /// The index of the report with the best log, which may be empty.
    pub bootstrapper: usize,
    /// That log's history, continued through every position that workers have reported. An epoch
    /// that is bootstrapped from it is later than all of those, so workers accept its leader.
    pub history: LogHistory,
    /// The stable workers that have called, and the best log's witnesses. Those of another cluster are
    /// among them, so that the operator is asked which one is meant.
    pub workers: BTreeSet<Address>,
    /// If not, the log may be whole, and only witnesses that have not answered could show that.
    pub is_certain: bool,
}

pub fn detect_loss(evidence: &Evidence) -> Option<StateLoss> {
    use BootstrapObstacle::{Behind, Forked, Unverified};
    let reports = &evidence.reports;
    let are_promises_overdue = |at| {
        let mut wanted = reports.iter().filter_map(|it| it.wanted).filter(|it| it.1 >= LISTEN_MAX);
        wanted.any(|(promise, _)| missing_promises(evidence, at, Some(promise)).is_some())
    };
    let (listening, is_certain) = match choose_bootstrapper(evidence) {
        BootstrapDecision::Blocked(Behind { .. }) => (LISTEN_MIN, true),
        BootstrapDecision::Blocked(Forked) => (LISTEN_MAX, true),
        BootstrapDecision::Blocked(Unverified { .. }) => (LISTEN_MAX, false),
        BootstrapDecision::Bootstrapper { at, .. } if are_promises_overdue(at) => {
            (LISTEN_MAX, false)
        }
        _ => return None,
    };
    if !evidence.are_all_present() || reports.iter().any(|report| report.listened < listening) {
        return None;
    }
    let (bootstrapper, history) = match evidence.best_log().ok()? {
        Some((at, history)) => (at, history.clone()),
        None => {
            let is_empty =
                |at: &usize| reports[*at].history.as_ref().and_then(LogHistory::end).is_none();
            ((0..reports.len()).find(is_empty)?, LogHistory::new(most_common_cluster(evidence)?))
        }
    };

    let positions = evidence.witnessed_positions().map(|(_, witnessed)| witnessed);
    let ours = Vec::from_iter(positions.filter(|it| it.cluster == history.cluster));
    let callers = reports
        .iter()
        .flat_map(|report| report.workers.keys().filter(|it| !report.ephemeral.contains(it)));
    let workers = callers.chain(reports[bootstrapper].witnesses.members()).cloned().collect();
    let history = history.continued_through(ours.into_iter().map(LogPosition::from));
    Some(StateLoss { bootstrapper, history, workers, is_certain })
}

/// Whether a worker with this position knows the coordinators better than these do. All of their logs must
/// end before it. And either the logs name others, or the worker does while some of these is absent.
pub fn has_outdated_members(
    evidence: &Evidence,
    position: WitnessedPosition,
    names_others: bool,
) -> bool {
    let are_strangers = matches!(evidence.best_log(), Err(BootstrapObstacle::OtherMembers { .. }));
    let logs = evidence.reports.iter().filter_map(|it| it.history.as_ref());
    let ends = logs.filter(|log| log.cluster == position.cluster).filter_map(LogHistory::end);
    (are_strangers || names_others && !evidence.are_all_present())
        && evidence.reports.iter().all(|it| it.listened >= LISTEN_MIN)
        && ends.max().is_some_and(|end| end < position.into())
}

/// A stray worker of another cluster must not decide which one is recovered. Nor must any number of
/// ephemeral ones, which hold no table, and will have joined a cluster that was formed by mistake.
fn most_common_cluster(evidence: &Evidence) -> Option<ClusterId> {
    let mut workers: BTreeMap<ClusterId, BTreeSet<&Address>> = BTreeMap::new();
    for (worker, witnessed) in evidence.witnessed_positions() {
        workers.entry(witnessed.cluster).or_default().insert(worker);
    }
    let is_stable = |worker| !evidence.reports.iter().any(|it| it.ephemeral.contains(worker));
    let largest = workers.iter().min_by_key(|(_, workers)| {
        Reverse((workers.iter().filter(|&&it| is_stable(it)).count(), workers.len()))
    });
    largest.map(|(&cluster, _)| cluster)
}

#[cfg(test)]
mod tests {
    use super::super::{Epoch, LogReport, WorkerReport};
    use super::*;

    fn at(epoch: u64, index: u64) -> LogPosition {
        LogPosition { term: Epoch(epoch).bootstrap_term() + 1, index }
    }

    fn report(log: Option<LogPosition>, witnessed: &[WitnessedPosition]) -> LogReport {
        let workers = (0..).map(|number| Address(format!("w{number}:1")));
        let report = |&it| WorkerReport { position: Some(it), ..WorkerReport::default() };
        LogReport {
            history: log.map(|end| LogHistory::new(ClusterId(1)).continued_to(end)),
            workers: workers.zip(witnessed.iter().map(report)).collect(),
            listened: LISTEN_MIN,
            ..LogReport::default()
        }
    }

    fn detect_loss(members: usize, reports: &[LogReport]) -> Option<StateLoss> {
        super::detect_loss(&Evidence { members, reports: reports.to_vec(), ..Evidence::default() })
    }

    #[test]
    fn nothing_is_lost_while_a_coordinator_is_absent_or_has_the_newest_witnessed_position() {
        let witnessed = [at(1, 9).in_cluster(ClusterId(1))];
        let (empty, current) = (report(None, &witnessed), report(Some(at(1, 9)), &witnessed));
        assert_eq!(detect_loss(3, &[empty.clone(), empty.clone()]), None);
        assert_eq!(detect_loss(3, &[empty.clone(), current, empty.clone()]), None);
        assert!(detect_loss(3, &[empty.clone(), empty.clone(), empty]).is_some());
    }

    #[test]
    fn the_best_backup_is_continued_through_the_witnessed_positions_of_its_own_cluster() {
        let ours = [at(1, 9), at(4, 20)].map(|it| it.in_cluster(ClusterId(1)));
        let witnessed = [ours[0], at(7, 1).in_cluster(ClusterId(2)), ours[1]];
        let reports = [None, Some(at(1, 5)), Some(at(1, 3))].map(|log| report(log, &witnessed));
        let StateLoss { bootstrapper, history, workers, .. } = detect_loss(3, &reports).unwrap();
        assert_eq!((bootstrapper, workers.len(), history.end()), (1, 3, Some(at(4, 20))));
        assert!(history.contains(at(1, 9)));
    }

    #[test]
    fn ephemeral_workers_do_not_outvote_a_stable_one() {
        let witnessed = [1, 2, 2].map(|cluster| at(1, 9).in_cluster(ClusterId(cluster)));
        let mut report = report(None, &witnessed);
        report.ephemeral = report.workers.keys().skip(1).cloned().collect();
        let StateLoss { history, workers, .. } = detect_loss(1, &[report]).unwrap();
        assert_eq!((history.cluster, workers.len()), (ClusterId(1), 1));
    }

    #[test]
    fn empty_disks_take_the_cluster_that_most_workers_belong_to() {
        let witnessed = [1, 2, 2].map(|cluster| at(1, 9).in_cluster(ClusterId(cluster)));
        assert_eq!(
            detect_loss(1, &[report(None, &witnessed)]).unwrap().history.cluster,
            ClusterId(2)
        );
    }
}
