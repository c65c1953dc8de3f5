//! Puts every node in every condition, and asks the real rule whether an old log may be used.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime};

use lazyjoin_model::{Address, Clocks, ClusterId, Place, WitnessSets};
use lazyjoin_quorum::rules::{
    BootstrapDecision, Epoch, Evidence, LISTEN_MAX, LogHistory, LogPosition, LogReport,
    WorkerReport, choose_bootstrapper, majority,
};

use super::past::{Exposure, Worker};
use super::{Bounds, Flaw, Seat, release_0_1};

const OURS: ClusterId = ClusterId(1);
const FOREIGN: ClusterId = ClusterId(2);
/// The index at which the old log ends, and that of the commit.
const OLD: u64 = 1;
const NEW: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Condition {
    Silent,
    /// The process has run throughout. Such a coordinator has left its epoch.
    Running,
    /// A coordinator that has not left its epoch, such as a leader that has lost its majority.
    StillInItsEpoch,
    Restarted,
    OldDisk,
    /// A worker's process that has run on in the place that the old log has for it, while another had its
    /// address. Like the next, it has an old disk, and counts as one in the promise.
    Sleeper,
    /// The same in another place.
    SleeperElsewhere,
    /// A process whose memory and disk have gone back to before the commit. It counts as an old disk too.
    Resumed,
    EmptyDisk,
    /// The disk of a younger cluster on the same addresses, with witnesses of its own.
    ForeignDisk,
}
use Condition::*;

impl Condition {
    fn is_old(self) -> bool {
        matches!(self, OldDisk | Sleeper | SleeperElsewhere | Resumed)
    }

    /// Whether it was resumed, and cannot tell. Its wall clock has made the least step that the guarantees assume.
    fn is_resumed_unawares(self, ignores_leaps: bool) -> bool {
        self == Resumed && {
            let saved = Clocks { monotonic: Instant::now(), wall: SystemTime::UNIX_EPOCH };
            let resumed = Clocks { wall: saved.wall + Duration::from_secs(4), ..saved };
            ignores_leaps || !resumed.have_leapt_since(saved)
        }
    }
}

/// A node, and whether it had got beyond the old log before the outage.
type Node = (bool, Condition);

#[derive(Debug)]
#[expect(dead_code, reason = "a loss is there to be printed")]
pub struct Loss {
    /// How many disks were old, empty or foreign. No loss of this old log takes fewer.
    pub spoiled_disks: usize,
    exposure: Exposure,
    coordinators: Vec<Node>,
    workers: Vec<Node>,
}

pub fn find_loss(bounds: &Bounds, exposure: &Exposure) -> Option<Loss> {
    // A majority has the commit. More copies would only give the rule more to go by.
    let has_commit = (0..bounds.coordinators).map(|at| at < majority(bounds.coordinators));
    let mut all =
        vec![Silent, Running, StillInItsEpoch, Restarted, OldDisk, EmptyDisk, ForeignDisk];
    all.extend(bounds.has_snapshots.then_some(Resumed));
    let seated = bounds.coordinators - usize::from(bounds.seat == Seat::Vacated);
    let mut quorums = assignments(has_commit.take(seated).map(|it| (it, ())), &all);
    quorums.retain(|it| bounds.seat != Seat::Refilled || it.iter().any(|node| node.1 == Silent));
    let roles = exposure.workers.iter().map(|it| (it.knows_better, it));
    let mut conditions = vec![Silent, Running, Restarted, OldDisk, EmptyDisk, ForeignDisk];
    conditions.extend([Sleeper, SleeperElsewhere].into_iter().filter(|_| bounds.moves > 0));
    conditions.extend(bounds.has_snapshots.then_some(Resumed));
    let mut fleets = assignments(roles, &conditions);
    fleets.retain(|fleet| {
        fleet.iter().zip(&exposure.workers).all(|(node, it)| {
            (node.1 != Sleeper || it.was_passed_over)
                && !(it.was_given_up && [Running, Restarted].contains(&node.1))
        })
    });
    let sets = exposure.sets();
    let outages = quorums.iter().flat_map(|quorum| fleets.iter().map(move |fleet| (quorum, fleet)));
    let losses = outages.filter(|(coordinators, workers)| {
        let is_blameless =
            |(node, it): (&Node, &Worker)| node.1 < OldDisk || node.1 == OldDisk && it.was_given_up;
        let is_nobody_at_fault = || {
            bounds.flaw == Some(Flaw::GiveUpWithoutAnOperator)
                && exposure.workers.iter().any(|it| it.was_given_up && it.is_current)
                && !exposure.is_changing
                && workers.iter().zip(&exposure.workers).all(is_blameless)
        };
        (is_promised(bounds, &sets, coordinators, workers) || is_nobody_at_fault())
            && loses_the_commit(bounds, exposure, coordinators, workers)
    });
    let loss = |(coordinators, workers): (&Vec<Node>, &Vec<Node>)| Loss {
        spoiled_disks: coordinators.iter().chain(workers).filter(|it| it.1 >= OldDisk).count(),
        exposure: exposure.clone(),
        coordinators: coordinators.clone(),
        workers: workers.clone(),
    };
    losses.map(loss).min_by_key(|loss| loss.spoiled_disks)
}

/// Every way to give each node a condition, but for the order of neighbours in the same role.
fn assignments<R: Copy + Eq>(
    nodes: impl Iterator<Item = (bool, R)>,
    conditions: &[Condition],
) -> Vec<Vec<Node>> {
    let (mut all, mut previous) = (vec![Vec::<Node>::new()], None);
    for node @ (is_ahead, _) in nodes {
        let is_alike = previous.replace(node) == Some(node);
        let longer = all.iter().flat_map(|earlier| {
            let least = earlier.last().filter(|_| is_alike).map_or(Silent, |it| it.1);
            let fits = move |it: &&Condition| **it >= least && (is_ahead || !it.is_old());
            conditions.iter().filter(fits).map(|&it| [&earlier[..], &[(is_ahead, it)]].concat())
        });
        all = longer.collect();
    }
    all
}

/// The conditions of the promise, as `docs/reference/guarantees.md` gives them.
fn is_promised(
    bounds: &Bounds,
    sets: &WitnessSets<usize>,
    coordinators: &[Node],
    workers: &[Node],
) -> bool {
    let shows_it =
        |&(is_ahead, condition): &Node| is_ahead && Silent < condition && condition < OldDisk;
    let are_all_pending = coordinators.iter().all(|it| ![Silent, StillInItsEpoch].contains(&it.1));
    let old_witnesses = sets.members().into_iter().filter(|&&at| workers[at].1.is_old()).count();
    let has_lost_all = |set: &BTreeSet<usize>| {
        let witnesses = Vec::from_iter(set.iter().filter(|&&at| workers[at].0));
        let is_a_quorum = WitnessSets::of(set).shortfall(|it| witnesses.contains(it)) == 0;
        !set.is_empty() && is_a_quorum && witnesses.iter().all(|&&at| workers[at].1 >= OldDisk)
    };
    let exceptions = [
        (Flaw::PromiseWithTwoOldWitnesses, old_witnesses >= 2),
        (
            Flaw::PromiseWithNoWitnessLeft,
            (are_all_pending || old_witnesses > 0)
                && sets.next.iter().chain([&sets.current]).any(has_lost_all),
        ),
        (
            Flaw::PromiseWithTheFirstLog,
            are_all_pending && sets.next.iter().chain([&sets.current]).any(BTreeSet::is_empty),
        ),
    ];
    coordinators.iter().chain(workers).any(shows_it)
        || !exceptions
            .iter()
            .any(|&(dropped_by, applies)| applies && bounds.flaw != Some(dropped_by))
}

fn loses_the_commit(
    bounds: &Bounds,
    exposure: &Exposure,
    coordinators: &[Node],
    workers: &[Node],
) -> bool {
    let pending =
        Vec::from_iter(coordinators.iter().filter(|it| ![Silent, StillInItsEpoch].contains(&it.1)));
    if pending.len() < majority(bounds.coordinators) {
        return false;
    }
    let name = |worker: &usize| Address(worker.to_string());
    let sets = exposure.sets();
    let settled = (0..workers.len()).filter(|&at| !exposure.workers[at].has_moved);
    let heard = workers.iter().enumerate();
    let heard = heard.filter_map(|(at, &node)| Some((name(&at), worker_report(bounds, node)?)));
    let awaits_successor =
        bounds.seat == Seat::Refilled && bounds.flaw != Some(Flaw::IgnoreTheSuccessor);
    let report = |&&node: &&Node| LogReport {
        history: state(node).map(|(cluster, end)| LogHistory::new(cluster).continued_to(end)),
        other_members: None,
        claimed_by: None,
        silent_successor: (awaits_successor && node.1 < EmptyDisk).then(|| Address("d".into())),
        witnesses: match node.1 {
            EmptyDisk => WitnessSets::default(),
            ForeignDisk => WitnessSets::of([name(&usize::MAX)]),
            _ => sets.map(name),
        },
        places: settled.clone().map(|at| (name(&at), Place(0))).collect(),
        has_caught_up: node.1 == Running
            || node.1.is_resumed_unawares(bounds.flaw == Some(Flaw::CoordinatorIgnoresALeap)),
        workers: heard.clone().collect(),
        listened: LISTEN_MAX,
        ..LogReport::default()
    };
    let is_heard = bounds.flaw != Some(Flaw::IgnoreRunningCoordinators);
    let active = coordinators.iter().filter(|it| it.1 == StillInItsEpoch && is_heard);
    let applied = |&node: &Node| Some((Address("c".into()), state(node)?.1.in_cluster(OURS)));
    let evidence = Evidence {
        members: bounds.coordinators,
        // Only a disk of this cluster can say that a seat was vacated.
        has_vacancy: bounds.seat != Seat::Kept && pending.iter().any(|it| it.1 < EmptyDisk),
        reports: pending.iter().map(report).collect(),
        active: active.filter_map(applied).collect(),
    };
    let bootstrapper = match (bounds.flaw, choose_bootstrapper(&evidence)) {
        (Some(Flaw::Release01 | Flaw::BootstrapOfRelease01), _) => release_0_1::choose(&evidence),
        (_, BootstrapDecision::Bootstrapper { at, .. }) => Some(at),
        // It takes an operator to form a new cluster.
        _ => None,
    };
    bootstrapper.is_some_and(|at| state(*pending[at]) != state((true, Running)))
}

/// The cluster that a node's disk belongs to, and how far it has got.
fn state((is_ahead, condition): Node) -> Option<(ClusterId, LogPosition)> {
    let at = |epoch, index| LogPosition { term: Epoch(epoch).bootstrap_term() + 1, index };
    match condition {
        EmptyDisk => None,
        ForeignDisk => Some((FOREIGN, at(2, OLD))),
        _ => Some((OURS, at(1, if is_ahead && !condition.is_old() { NEW } else { OLD }))),
    }
}

fn worker_report(bounds: &Bounds, (is_ahead, condition): Node) -> Option<WorkerReport> {
    let is_trusted = condition == EmptyDisk && bounds.flaw == Some(Flaw::EmptyWorkerVouches);
    let state = state((is_ahead, if is_trusted { OldDisk } else { condition }));
    (condition != Silent).then_some(WorkerReport {
        position: state.map(|(cluster, position)| position.in_cluster(cluster)),
        promise: None,
        is_from_memory: matches!(condition, Running | Sleeper | SleeperElsewhere)
            || condition.is_resumed_unawares(bounds.flaw == Some(Flaw::WorkerIgnoresALeap))
            || bounds.flaw == Some(Flaw::DiskVouchesLikeMemory),
        place: Place(u32::from(
            condition == SleeperElsewhere && bounds.flaw != Some(Flaw::VouchFromAnyPlace),
        )),
    })
}
