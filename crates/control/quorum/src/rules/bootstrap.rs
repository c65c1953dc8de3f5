//! Decides when pending nodes may bootstrap a new epoch, and from whose log.
//!
//! When a commit was confirmed, it was on the disks of a majority, and its position was already on
//! a quorum of the witnesses. Any later majority includes one of those members, and there are two
//! cases:
//!
//! - The same process still runs there. It reports a log that has the commit.
//! - The process has restarted since. Whatever workers have told the new process is then recent
//!   enough to show the commit's position.
//!
//! A process that is not a voter of the best log counts as restarted, since another may have had its seat.
//! So do processes that were [out of touch](super::touch), unless they are more than a bare majority.
//!
//! So the best log is safe to use if each of a majority *backs* it, either from its own memory or
//! because enough of that log's own witnesses vouch for it. If the log is old and the witnesses have
//! changed since, then the first change that it lacks was witnessed by its own set, and shows too.
//!
//! An empty disk, or one of another cluster, fills a seat but offers no log. A worker with no
//! position vouches for nothing. No wait, however long, stands in for a node that has not answered.
//! The seat that a replacement has vacated has no node to wait for, unless some log has filled it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_model::{
    Address, ClusterId, Place, Promise, Vouching, WitnessSets, WitnessedPosition,
};
use serde::{Deserialize, Serialize};

use super::{LogHistory, leave_no_rival, majority};
use crate::members::NodeId;

/// How long a coordinator collects workers' reports before they count. It is longer than a worker's
/// longest pause between two calls, so that every worker that runs can object, even if the witnesses
/// have already vouched.
pub const LISTEN_MIN: Duration = Duration::from_secs(2);
/// The same for a log from before the cluster had any witness, which only an objection can expose.
pub const LISTEN_MAX: Duration = Duration::from_secs(6);

/// What a pending node knows about its log, and about how far the true log had got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogReport {
    /// The log on its disk, if there is one.
    pub history: Option<LogHistory>,
    /// The coordinators that this log names, if they are not the ones that this node was given.
    pub other_members: Option<Vec<Address>>,
    /// A coordinator that is not among this node's peers, but counts it among those of its cluster.
    pub claimed_by: Option<Address>,
    /// The coordinator to which this log gives the vacant seat, unless it has just shown that it has
    /// not taken it.
    pub silent_successor: Option<Address>,
    /// The [open work](crate::StateMachine::open_work) as of the end of this log.
    pub open_work: BTreeSet<u64>,
    /// The witnesses as of the end of this log.
    pub witnesses: WitnessSets<Address>,
    /// Its stable workers. One that is down stops being a witness within seconds, but stays among these.
    pub roster: BTreeSet<Address>,
    /// The workers that a leader of this log has refused, with the positions in other clusters that they had then.
    pub strays: BTreeMap<Address, WitnessedPosition>,
    /// The place that this log has confirmed for each witness, unless it has moved since.
    pub places: BTreeMap<Address, Place>,
    /// Whether this process has caught up with a leader, and its disk has not failed since.
    pub has_caught_up: bool,
    /// Whether it has since been out of touch, for long enough that an epoch may have run without it.
    pub was_out_of_touch: bool,
    /// The ids of the Raft nodes that this process has run.
    pub earlier_ids: Vec<NodeId>,
    /// The voters as of the end of this log, or the next ones if they are changing.
    pub voters: Option<BTreeSet<NodeId>>,
    /// What each worker has last reported to this process.
    pub workers: BTreeMap<Address, WorkerReport>,
    /// Those that have not reported since it got back in touch. They may object, but do not vouch.
    pub outdated: BTreeSet<Address>,
    /// Those that may have vanished for good since. They may object, but no recovery waits for them.
    pub ephemeral: Vec<Address>,
    /// For how long those reports have been collected.
    pub listened: Duration,
    /// The promise that it needs of the workers in order to bootstrap, and for how long it has asked.
    pub wanted: Option<(Promise, Duration)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerReport {
    /// The newest position that the worker has witnessed.
    pub position: Option<WitnessedPosition>,
    /// Whether a leader has given a position to the process that reports, so that the report does
    /// not depend on the worker's disk.
    pub is_from_memory: bool,
    pub place: Place,
    pub promise: Option<Promise>,
}

impl WorkerReport {
    /// Takes a later report from the same address, unless that is of a process in another place which
    /// knows less. Both may be running, and the objection of one must not be lost.
    pub fn update(&mut self, later: WorkerReport) {
        let positions = self.position.zip(later.position);
        let knows_less =
            positions.is_some_and(|(own, its)| own.cluster == its.cluster && its < own);
        if later.place == self.place || !knows_less {
            *self = later;
        }
    }
}

/// All that is known at one coordinator when it decides.
#[derive(Clone, Debug, Default)]
pub struct Evidence {
    /// The size of the quorum.
    pub members: usize,
    /// Whether a replacement has vacated one of those seats. It still counts towards a majority's size.
    pub has_vacancy: bool,
    /// They must be of nodes that were all pending at one moment.
    pub reports: Vec<LogReport>,
    /// What coordinators have said that they had applied. They may still be in some epoch, or have
    /// fallen silent since.
    pub active: Vec<(Address, WitnessedPosition)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BootstrapDecision {
    /// The node whose report has this index may bootstrap an epoch from its own log. If that is not
    /// verified, too few workers could vouch, but every coordinator and every witness has answered,
    /// so there is nobody left to wait for.
    Bootstrapper {
        at: usize,
        is_verified: bool,
    },
    /// There is no trace of an earlier cluster, so a new one may be formed if an operator asks.
    NewCluster,
    Blocked(BootstrapObstacle),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BootstrapObstacle {
    TooFewCoordinators,
    /// The only logs here were written by other coordinators than these. The index is of a report.
    OtherMembers {
        at: usize,
        members: Vec<Address>,
    },
    /// There is no log here, and the cluster of coordinator `by` has a seat for the node whose report
    /// has this index. A second quorum there would answer that cluster's clients.
    Claimed {
        at: usize,
        by: Address,
    },
    /// The disks are of several clusters, and nothing says which of them is meant.
    SeveralClusters,
    /// This worker belongs to another cluster, which may be the one that is meant.
    Disputed {
        worker: Address,
    },
    /// This worker or coordinator has seen a later state than the best log has.
    Behind {
        node: Address,
        position: WitnessedPosition,
    },
    /// All have answered, and some disk or worker shows a history that the best log lacks.
    Forked,
    /// The best log may be old. These of its witnesses have not answered.
    Unverified {
        silent: Vec<Address>,
    },
}

pub fn choose_bootstrapper(evidence: &Evidence) -> BootstrapDecision {
    decide(evidence).unwrap_or_else(BootstrapDecision::Blocked)
}

/// Whether the node whose report has the index `at` may leave it to a peer to bootstrap from its log.
/// It may if it only hears too few nodes to do so itself, and none of those shows a later state.
pub fn may_lend(evidence: &Evidence, at: usize) -> bool {
    use BootstrapObstacle::{TooFewCoordinators, Unverified};
    let Some(own) = &evidence.reports[at].history else { return false };
    let is_later = |log: &LogHistory| log.cluster == own.cluster && log.end() > own.end();
    matches!(decide(evidence), Err(TooFewCoordinators | Unverified { .. }))
        && !evidence.logs().any(|(_, log)| is_later(log))
        && !evidence.positions().any(|(_, position)| is_behind(Some(own), position))
}

fn decide(evidence: &Evidence) -> Result<BootstrapDecision, BootstrapObstacle> {
    let Evidence { members, reports, .. } = evidence;
    if reports.len() < majority(*members) {
        return Err(BootstrapObstacle::TooFewCoordinators);
    }
    let best = evidence.best_log()?;
    let claim = |(at, report): (usize, &LogReport)| Some((at, report.claimed_by.clone()?));
    if let (None, Some((at, by))) = (best, reports.iter().enumerate().find_map(claim)) {
        return Err(BootstrapObstacle::Claimed { at, by });
    }
    let mut positions = evidence.positions();
    if let Some((node, position)) = positions.find(|it| is_behind(best.map(|it| it.1), it.1)) {
        return Err(BootstrapObstacle::Behind { node: node.clone(), position });
    }
    let are_all_present = evidence.are_all_present();
    let Some((at, log)) = best else {
        let new = are_all_present.then_some(BootstrapDecision::NewCluster);
        return new.ok_or(BootstrapObstacle::TooFewCoordinators);
    };

    // A log that is unfit anyway is reported as that, so that a recovery may replace it.
    let undisputed = || match evidence.dissenter(log.cluster) {
        Some(worker) => Err(BootstrapObstacle::Disputed { worker: worker.clone() }),
        None => Ok(()),
    };
    if !are_all_present {
        undisputed()?;
    }

    let witnesses = &reports[at].witnesses;
    let is_majority = |counts: &dyn Fn(&LogReport) -> bool| {
        reports.iter().filter(|report| counts(report)).count() >= majority(*members)
    };
    let backs = |report: &LogReport| {
        evidence.is_known_to(report, log, &reports[at]) || report.has_vouchers(log, &reports[at])
    };
    if is_majority(&backs) {
        return undisputed().map(|()| BootstrapDecision::Bootstrapper { at, is_verified: true });
    }
    if are_all_present && is_majority(&|it| backs(it) || it.has_heard(witnesses)) {
        return match evidence.shows_fork(log) {
            true => Err(BootstrapObstacle::Forked),
            false => {
                undisputed().map(|()| BootstrapDecision::Bootstrapper { at, is_verified: false })
            }
        };
    }
    let is_silent = |worker: &&Address| !is_majority(&|it| it.current(worker).is_some());
    let silent = witnesses.members().into_iter().filter(is_silent).cloned().collect();
    Err(BootstrapObstacle::Unverified { silent })
}

impl Evidence {
    /// Whether no coordinator is left that could have a later log.
    pub(crate) fn are_all_present(&self) -> bool {
        let is_still_vacant =
            self.has_vacancy && self.reports.iter().all(|it| it.silent_successor.is_none());
        self.reports.len() + usize::from(is_still_vacant) == self.members
    }

    /// The most up-to-date log of the cluster that these coordinators belong to, and its report's
    /// index. Logs of two clusters are never compared, since a younger cluster has later terms.
    pub(crate) fn best_log(&self) -> Result<Option<(usize, &LogHistory)>, BootstrapObstacle> {
        let Some(cluster) = self.cluster()? else { return Ok(None) };
        let ours = self.logs().filter(|(_, log)| log.cluster == cluster);
        let best = ours.max_by_key(|(_, log)| log.end());
        let is_disowned = |at: usize| self.is_disowned(cluster, &self.reports[at].witnesses);
        Ok(best.filter(|&(at, _)| !is_disowned(at) || self.has_taken_over(cluster)))
    }

    /// Whether this cluster has run on, on the machines to which other clusters' disks have come. It must
    /// have a coordinator and a witness that never stopped, and have had those clusters' witnesses as its
    /// workers: most of each log's, and all that still name that log's cluster. One that a mistaken `init` has
    /// formed has not, since those workers refuse it.
    fn has_taken_over(&self, cluster: ClusterId) -> bool {
        let (ours, others): (Vec<_>, Vec<_>) = self.logs().partition(|it| it.1.cluster == cluster);
        let mut running = ours.iter().map(|it| &self.reports[it.0]).filter(|it| it.has_caught_up);
        !others.is_empty()
            && running.any(|own| {
                let has_run_on = |worker: &Address| {
                    let report = own.workers.get(worker).filter(|it| it.is_from_memory);
                    report.and_then(|it| it.position).is_some_and(|it| it.cluster == cluster)
                };
                let is_taken_over = |&(at, log): &(usize, &LogHistory)| {
                    let theirs = self.reports[at].witnesses.members().into_iter();
                    let (taken, left): (Vec<_>, Vec<_>) = theirs
                        .partition(|it| own.witnesses.contains(it) || own.roster.contains(it));
                    let mut loyal =
                        self.witnessed_positions().filter(|it| it.1.cluster == log.cluster);
                    taken.len() > left.len() && !loyal.any(|(worker, _)| left.contains(&worker))
                };
                own.witnesses.members().into_iter().any(has_run_on)
                    && others.iter().all(is_taken_over)
            })
    }

    /// Whether the process that gave `report` knows by itself that `log` has all that its seat has logged.
    pub(super) fn is_known_to(
        &self,
        report: &LogReport,
        log: &LogHistory,
        holder: &LogReport,
    ) -> bool {
        report.remembers(log, holder)
            && (!report.was_out_of_touch || self.is_only_epoch(log, holder))
    }

    /// Whether no standby can have bootstrapped an epoch behind the backs of the nodes that remember this
    /// log. Without witnesses, that would have taken every coordinator.
    pub(super) fn is_only_epoch(&self, log: &LogHistory, holder: &LogReport) -> bool {
        self.is_widely_remembered(log, holder)
            || (holder.witnesses.members().is_empty() && self.members > 1)
    }

    /// Whether more than a bare majority of the coordinators have run on since they voted in this log.
    pub(super) fn is_widely_remembered(&self, log: &LogHistory, holder: &LogReport) -> bool {
        leave_no_rival(
            self.members,
            self.reports.iter().filter(|it| it.remembers(log, holder)).count(),
        )
    }

    /// Whether the workers belong to another cluster than this log's, which must then not take that
    /// one's place. Its own witnesses decide once all have answered. If it has none, any worker does.
    fn is_disowned(&self, cluster: ClusterId, witnesses: &WitnessSets<Address>) -> bool {
        let members = witnesses.members();
        if members.is_empty() {
            let named = self.clusters_of_workers();
            return !named.is_empty() && !named.contains(&cluster);
        }
        let count = |is_ours: bool| {
            let positions = self.witnessed_positions().filter(|it| members.contains(it.0));
            let side = positions.filter(|(_, position)| (position.cluster == cluster) == is_ours);
            BTreeSet::from_iter(side.map(|(worker, _)| worker)).len()
        };
        let has_answered = |worker| self.reports.iter().any(|it| it.workers.contains_key(worker));
        members.iter().all(|&worker| has_answered(worker)) && count(false) > count(true)
    }

    /// The logs that have had a leader. Any other holds nothing.
    fn logs(&self) -> impl Iterator<Item = (usize, &LogHistory)> {
        let logs = self.reports.iter().map(|report| report.history.as_ref()).enumerate();
        logs.filter_map(|(at, log)| Some((at, log.filter(|log| log.end().is_some())?)))
    }

    /// A log counts only among the coordinators that it names, or a wrong `--peers` would give the
    /// cluster a second quorum. They may change their addresses if every one of them brings its disk.
    ///
    /// Among the logs of several clusters, neither the workers nor a majority of the disks overrule one that
    /// may have commits. Both may be an earlier cluster's.
    fn cluster(&self) -> Result<Option<ClusterId>, BootstrapObstacle> {
        let disks = |cluster| self.logs().filter(|(_, log)| log.cluster == cluster).count();
        let is_at_home = |&(at, log): &(usize, &LogHistory)| {
            let has_moved = |named: &Vec<_>| [named.len(), disks(log.cluster)] == [self.members; 2];
            self.reports[at].other_members.as_ref().is_none_or(has_moved)
        };
        let clusters: BTreeSet<_> = self.logs().filter(is_at_home).map(|it| it.1.cluster).collect();
        if clusters.len() > 1 {
            let named = Vec::from_iter(self.clusters_of_workers());
            let running = Vec::from_iter(clusters.iter().filter(|&&it| self.has_taken_over(it)));
            let is_backed = |cluster| {
                clusters.contains(&cluster)
                    && (self.has_run_on(cluster) || !self.has_rival_with_witnesses(cluster))
            };
            return match (&named[..], &running[..]) {
                ([only], _) if is_backed(*only) && !self.has_silent_arbiter() => Ok(Some(*only)),
                (_, [only]) => Ok(Some(**only)),
                _ => Err(BootstrapObstacle::SeveralClusters),
            };
        }
        match self.logs().next().filter(|_| clusters.is_empty()) {
            Some((at, _)) => {
                let members = self.reports[at].other_members.clone().unwrap_or_default();
                Err(BootstrapObstacle::OtherMembers { at, members })
            }
            None => Ok(clusters.first().copied()),
        }
    }

    fn has_run_on(&self, cluster: ClusterId) -> bool {
        self.logs().any(|(at, log)| log.cluster == cluster && self.reports[at].has_caught_up)
    }

    /// Whether some coordinator has a log of another cluster, in which workers may have confirmed a commit.
    fn has_rival_with_witnesses(&self, cluster: ClusterId) -> bool {
        let mut rivals = self.logs().filter(|(_, log)| log.cluster != cluster);
        rivals.any(|(at, _)| !self.reports[at].witnesses.members().is_empty())
    }

    /// Whether the logs of two clusters have a witness in common that has not answered. It may belong to either.
    fn has_silent_arbiter(&self) -> bool {
        let is_silent = |worker| self.reports.iter().all(|it| !it.workers.contains_key(worker));
        let mut claimed = BTreeMap::new();
        self.logs().any(|(at, log)| {
            let mut silent =
                self.reports[at].witnesses.members().into_iter().filter(|&it| is_silent(it));
            silent.any(|worker| *claimed.entry(worker).or_insert(log.cluster) != log.cluster)
        })
    }

    /// A stable worker whose cluster may have had these coordinators since this one last ran. It may have moved
    /// here while that worker was down, so the addresses on the worker's disk show nothing.
    fn dissenter(&self, cluster: ClusterId) -> Option<&Address> {
        let has_run_on = self.has_run_on(cluster);
        let is_stable = |worker| !self.reports.iter().any(|it| it.ephemeral.contains(worker));
        let others = self.witnessed_positions().filter(|it| !has_run_on && it.1.cluster != cluster);
        let is_stray = |(worker, position): &(&Address, WitnessedPosition)| {
            let mut ours = self.logs().filter(|(_, log)| log.cluster == cluster);
            ours.any(|(at, _)| self.reports[at].strays.get(worker) == Some(position))
        };
        others.filter(|it| !is_stray(it)).map(|(worker, _)| worker).find(|&it| is_stable(it))
    }

    fn clusters_of_workers(&self) -> BTreeSet<ClusterId> {
        self.witnessed_positions().map(|(_, position)| position.cluster).collect()
    }

    /// Every position that any worker has reported to any of these nodes.
    pub(super) fn witnessed_positions(
        &self,
    ) -> impl Iterator<Item = (&Address, WitnessedPosition)> {
        let reports = self.reports.iter().flat_map(|report| &report.workers);
        reports.filter_map(|(worker, report)| Some((worker, report.position?)))
    }

    /// Those, and what coordinators have said that they had applied.
    fn positions(&self) -> impl Iterator<Item = (&Address, WitnessedPosition)> {
        let applied = self.active.iter().map(|(coordinator, position)| (coordinator, *position));
        self.witnessed_positions().chain(applied)
    }

    /// A log without witnesses has no commit, so it is no loss if `best` does not descend from it.
    fn shows_fork(&self, best: &LogHistory) -> bool {
        let mut logs = self.logs().filter(|&(at, log)| {
            log.cluster == best.cluster && !self.reports[at].witnesses.members().is_empty()
        });
        let mut positions = self.witnessed_positions().filter(|it| it.1.cluster == best.cluster);
        logs.any(|(_, log)| !best.descends_from(log))
            || positions.any(|(_, position)| !best.contains(position.into()))
    }
}

impl LogReport {
    fn current(&self, worker: &Address) -> Option<WorkerReport> {
        self.workers.get(worker).copied().filter(|_| !self.outdated.contains(worker))
    }

    /// `holder` is the report of the node that has the best log.
    fn remembers(&self, best: &LogHistory, holder: &LogReport) -> bool {
        // A process that has lost its vote may have slept while another had its seat, and confirmed commits.
        let has_voted_in = |set: &BTreeSet<_>| self.earlier_ids.iter().any(|id| set.contains(id));
        self.has_caught_up
            && holder.voters.as_ref().is_none_or(has_voted_in)
            && self.history.as_ref().is_some_and(|own| best.descends_from(own))
    }

    fn has_vouchers(&self, best: &LogHistory, holder: &LogReport) -> bool {
        self.listened >= LISTEN_MIN
            && is_vouched_for(best, &holder.witnesses, &holder.places, |it| self.current(it))
    }

    fn has_heard(&self, witnesses: &WitnessSets<Address>) -> bool {
        self.listened >= if witnesses.current.is_empty() { LISTEN_MAX } else { LISTEN_MIN }
            && witnesses.members().into_iter().all(|worker| self.current(worker).is_some())
    }
}

/// Whether these reports show that a log with these witnesses, in these places, lacks no confirmed commit.
pub(crate) fn is_vouched_for(
    log: &LogHistory,
    witnesses: &WitnessSets<Address>,
    places: &BTreeMap<Address, Place>,
    report_of: impl Fn(&Address) -> Option<WorkerReport>,
) -> bool {
    witnesses.have_vouched(|worker| {
        let WorkerReport { position, is_from_memory, place, .. } = report_of(worker)?;
        let position = position.filter(|it| it.cluster == log.cluster)?;
        let knows_all = is_from_memory && places.get(worker) == Some(&place);
        let how = if knows_all { Vouching::FromMemory } else { Vouching::FromDisk };
        log.contains(position.into()).then_some(how)
    })
}

/// One node with a newer position is enough to block a bootstrap. A node of another cluster counts
/// only if there is no log, since then the disks may have forgotten that cluster.
fn is_behind(log: Option<&LogHistory>, position: WitnessedPosition) -> bool {
    log.is_none_or(|log| log.cluster == position.cluster && log.end() < Some(position.into()))
}

#[cfg(test)]
mod tests {
    use super::super::{Epoch, LogPosition};
    use super::*;

    /// Which of these coordinators of five would lend its log, given where each log ends.
    fn lenders(ends: &[u64], has_caught_up: bool) -> Vec<usize> {
        let report = |&index| {
            let end = LogPosition { term: Epoch(1).bootstrap_term() + 1, index };
            let history = Some(LogHistory::new(ClusterId(1)).continued_to(end));
            LogReport { history, has_caught_up, ..LogReport::default() }
        };
        let reports = ends.iter().map(report).collect();
        let evidence = Evidence { members: 5, reports, ..Evidence::default() };
        (0..ends.len()).filter(|&at| may_lend(&evidence, at)).collect()
    }

    #[test]
    fn a_log_is_lent_only_if_its_node_hears_too_few_and_none_with_a_later_log() {
        assert_eq!(lenders(&[9, 5], true), [0]);
        assert_eq!(lenders(&[5, 9, 5], false), [1]);
        assert!(lenders(&[5, 9, 5], true).is_empty());
    }

    /// The second of three coordinators has the best log, which names these voters. No worker answers.
    #[test]
    fn a_coordinator_backs_a_log_from_memory_only_if_that_log_has_it_as_a_voter() {
        let is_founded = |voters: [u64; 3]| {
            let report = |id: u64| {
                let end = LogPosition { term: Epoch(1).bootstrap_term() + 1, index: id };
                LogReport {
                    history: Some(LogHistory::new(ClusterId(1)).continued_to(end)),
                    has_caught_up: true,
                    earlier_ids: vec![id.into(), (10 + id).into()],
                    voters: Some(voters.map(NodeId::from).into()),
                    ..LogReport::default()
                }
            };
            let reports = vec![report(1), report(2)];
            decide(&Evidence { members: 3, reports, ..Evidence::default() }).is_ok()
        };
        assert!(is_founded([1, 2, 3]) && is_founded([11, 2, 3]));
        assert!(!is_founded([4, 2, 3]));
    }

    /// So many of the coordinators have been out of touch. Their only witness has reported to each.
    #[test]
    fn a_bare_majority_that_was_out_of_touch_must_hear_the_witnesses_again() {
        let is_founded = |count: usize, members: usize, is_outdated: bool| {
            let (end, worker) = (Epoch(1).bootstrap_term() + 1, Address("worker:1".into()));
            let end = LogPosition { term: end, index: 1 };
            let position = Some(end.in_cluster(ClusterId(1)));
            let report = LogReport {
                history: Some(LogHistory::new(ClusterId(1)).continued_to(end)),
                witnesses: WitnessSets::of([worker.clone()]),
                has_caught_up: true,
                was_out_of_touch: true,
                outdated: is_outdated.then(|| worker.clone()).into_iter().collect(),
                workers: [(worker, WorkerReport { position, ..WorkerReport::default() })].into(),
                listened: LISTEN_MAX,
                ..LogReport::default()
            };
            decide(&Evidence { members, reports: vec![report; count], ..Evidence::default() })
                .is_ok()
        };
        assert!(!is_founded(2, 3, true) && !is_founded(1, 1, true));
        assert!(is_founded(2, 3, false) && is_founded(3, 3, true) && is_founded(1, 1, false));
    }

    /// The first of three coordinators has run on in cluster 1, with so many of the first workers as its
    /// witnesses. The others have disks of cluster 2. The workers belong to these clusters, or are silent.
    fn chosen_cluster(workers: &[Option<u64>], witnesses_of_first: usize) -> Option<u64> {
        chosen_with_roster(workers, witnesses_of_first, witnesses_of_first)
    }

    fn chosen_with_roster(
        workers: &[Option<u64>],
        witnesses_of_first: usize,
        roster_of_first: usize,
    ) -> Option<u64> {
        let end = LogPosition { term: Epoch(1).bootstrap_term() + 1, index: 1 };
        let addresses = (0..workers.len()).map(|it| Address(format!("w{it}:1")));
        let report = |cluster| WorkerReport {
            position: Some(end.in_cluster(ClusterId(cluster))),
            is_from_memory: cluster == 1,
            ..WorkerReport::default()
        };
        let heard = addresses.clone().zip(workers).filter_map(|(at, &it)| Some((at, report(it?))));
        let disks = [(1, witnesses_of_first), (2, workers.len()), (2, workers.len())];
        let reports = disks.map(|(cluster, witnesses)| LogReport {
            history: Some(LogHistory::new(ClusterId(cluster)).continued_to(end)),
            has_caught_up: cluster == 1,
            witnesses: WitnessSets::of(addresses.clone().take(witnesses)),
            roster: addresses.clone().take(witnesses.max(roster_of_first)).collect(),
            workers: heard.clone().collect(),
            listened: LISTEN_MAX,
            ..LogReport::default()
        });
        match decide(&Evidence { members: 3, reports: reports.into(), ..Evidence::default() }) {
            Ok(BootstrapDecision::Bootstrapper { at, .. }) => Some(disks[at].0),
            _ => None,
        }
    }

    #[test]
    fn foreign_disks_do_not_outvote_a_coordinator_and_a_worker_that_have_run_on() {
        assert_eq!(chosen_cluster(&[1, 2, 1, 1, 1].map(Some), 5), Some(1));
        assert_eq!(chosen_cluster(&[1, 2, 2].map(Some), 3), Some(1));
    }

    #[test]
    fn foreign_disks_do_not_outvote_a_cluster_that_has_let_their_workers_go_as_witnesses() {
        assert_eq!(chosen_with_roster(&[1, 1, 1, 1, 2].map(Some), 4, 5), Some(1));
        assert_eq!(chosen_with_roster(&[1, 1, 2, 2, 2].map(Some), 2, 5), Some(1));
    }

    /// Its only worker has even taken the address of one of the other's witnesses.
    #[test]
    fn a_cluster_that_was_formed_by_mistake_does_not_oust_the_one_whose_disks_return() {
        assert_eq!(chosen_cluster(&[1, 2, 2].map(Some), 1), None);
        assert_eq!(chosen_cluster(&[2, 2, 2].map(Some), 1), None);
        assert_eq!(chosen_cluster(&[Some(1), Some(2), None], 1), None);
        assert_eq!(chosen_cluster(&[1, 1, 2].map(Some), 2), None);
    }

    #[test]
    fn a_process_that_slept_does_not_silence_the_one_that_took_its_address() {
        let report = |place, index| {
            let position = Some(LogPosition { term: 1, index }.in_cluster(ClusterId(1)));
            WorkerReport { position, is_from_memory: true, place: Place(place), promise: None }
        };
        let mut kept = report(1, 5);
        for (later, expected) in [((2, 9), (2, 9)), ((1, 5), (2, 9)), ((2, 3), (2, 3))] {
            kept.update(report(later.0, later.1));
            assert_eq!(kept, report(expected.0, expected.1));
        }
    }

    /// The borrower may not hear the coordinator that has this objection.
    #[test]
    fn a_log_is_not_lent_by_a_node_that_knows_of_a_later_position() {
        let at = |index| LogPosition { term: Epoch(1).bootstrap_term() + 1, index };
        let history = Some(LogHistory::new(ClusterId(1)).continued_to(at(9)));
        for (index, is_lent) in [(9, true), (10, false)] {
            let position = Some(at(index).in_cluster(ClusterId(1)));
            let report =
                WorkerReport { position, is_from_memory: true, place: Place(0), promise: None };
            let workers = [(Address("worker:1".into()), report)].into();
            let own = LogReport { history: history.clone(), ..LogReport::default() };
            let reports = vec![own, LogReport { workers, ..LogReport::default() }];
            let evidence = Evidence { members: 5, reports, ..Evidence::default() };
            assert_eq!(may_lend(&evidence, 0), is_lent);
        }
    }
}
