//! Two clusters have had the same addresses. One is still *running* on some nodes, and disks of an *earlier*
//! one return on others. Every node is put in every condition, and the real rule chooses between them.
//!
//! If the running cluster had taken over the earlier one's workers, those disks are foreign and must lose.
//! If a mistaken `init` formed it, then it has only the workers that were emptied or new, and must not win.

use std::collections::BTreeSet;

use lazyjoin_model::{Address, ClusterId, Place, WitnessSets};
use lazyjoin_quorum::rules::{
    BootstrapDecision, Epoch, Evidence, LISTEN_MAX, LogHistory, LogPosition, LogReport,
    WorkerReport, choose_bootstrapper, majority,
};

const RUNNING: ClusterId = ClusterId(1);
const EARLIER: ClusterId = ClusterId(2);
const COORDINATORS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// Only the disks are counted, whatever has run on.
    CountTheDisks,
    /// A worker that has stopped being a witness no longer shows whose its machine was.
    IgnoreTheRoster,
    /// A cluster that has run on wins, whoever its workers are.
    PreferWhateverRuns,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Condition {
    Silent,
    RanOn,
    Restarted,
    EmptyDisk,
    EarlierDisk,
}
use Condition::*;
const CONDITIONS: [Condition; 5] = [Silent, RanOn, Restarted, EmptyDisk, EarlierDisk];

/// What a worker's machine is in the running cluster's log.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    Witness,
    OnRoster,
    Stranger,
}

#[derive(Clone, Copy, Debug)]
struct Worker {
    condition: Condition,
    role: Role,
    was_earlier_witness: bool,
}

#[derive(Debug)]
struct Outage<'a> {
    coordinators: &'a [Condition],
    workers: &'a [Worker],
}

/// Finds an outage in which foreign disks win, or block the running cluster although every node answers.
fn foreign_disks_prevail(workers: usize, flaw: Option<Flaw>) -> Option<String> {
    let was_taken_over = |it: &Worker| it.role != Role::Stranger;
    search(workers, was_taken_over, |outage @ Outage { coordinators, workers }| {
        let have_all_answered =
            !coordinators.contains(&Silent) && workers.iter().all(|it| it.condition != Silent);
        coordinators.contains(&RanOn)
            && coordinators.contains(&EarlierDisk)
            && workers.iter().any(|it| (it.condition, it.role) == (RanOn, Role::Witness))
            && outage.winner(flaw).map_or(have_all_answered, |it| it == EARLIER)
    })
}

/// Finds an outage in which a cluster that was formed by mistake ousts a majority of the true disks. One of
/// the true witnesses must call with its disk, or any true worker if no more than half of those were emptied.
fn a_mistake_prevails(workers: usize, flaw: Option<Flaw>) -> Option<String> {
    let is_possible = |it: &Worker| match it.role {
        Role::Stranger => ![RanOn, Restarted].contains(&it.condition),
        _ => it.condition != EarlierDisk,
    };
    search(workers, is_possible, |outage @ Outage { coordinators, workers }| {
        let witnesses = workers.iter().filter(|it| it.was_earlier_witness);
        let (kept, emptied): (Vec<&Worker>, Vec<_>) =
            witnesses.partition(|it| it.role == Role::Stranger);
        let objects = |it: &Worker| {
            it.condition == EarlierDisk && (it.was_earlier_witness || emptied.len() <= kept.len())
        };
        coordinators.iter().filter(|&&it| it == EarlierDisk).count() >= majority(COORDINATORS)
            && workers.iter().any(objects)
            && outage.winner(flaw) == Some(RUNNING)
    })
}

/// Finds an outage in which the earlier cluster wins beside a log of the running one, although some witness
/// of both names the running one, or still may.
fn disks_outvote_a_restarted_cluster(workers: usize) -> Option<String> {
    let is_shared = |it: &Worker| it.role == Role::Witness && it.was_earlier_witness;
    search(workers, is_shared, |outage @ Outage { coordinators, workers }| {
        coordinators.contains(&Restarted)
            && workers.iter().any(|it| [Restarted, Silent].contains(&it.condition))
            && outage.winner(None) == Some(EARLIER)
    })
}

/// Finds an outage in which the earlier cluster wins although a worker names the running one. No coordinator
/// need have a log of that one left.
fn disks_overrule_a_worker(workers: usize) -> Option<String> {
    search(
        workers,
        |it| it.role == Role::Witness,
        |outage @ Outage { workers, .. }| {
            workers.iter().any(|it| it.condition.cluster() == Some(RUNNING))
                && outage.winner(None) == Some(EARLIER)
        },
    )
}

/// Finds an outage in which the earlier cluster wins beside a log of the running one, without most of the
/// coordinators' disks. Every worker may have a disk of the earlier one.
fn a_minority_overrules_a_coordinator(workers: usize) -> Option<String> {
    search(
        workers,
        |it| it.role == Role::Witness,
        |outage @ Outage { coordinators, .. }| {
            let earlier = coordinators.iter().filter(|&&it| it == EarlierDisk).count();
            coordinators.iter().any(|it| it.cluster() == Some(RUNNING))
                && earlier < majority(COORDINATORS)
                && outage.winner(None) == Some(EARLIER)
        },
    )
}

/// Finds an outage in which the earlier cluster wins beside a log of the running one that has a witness, whoever
/// else has disks of the earlier one.
fn any_disks_overrule_a_coordinator(workers: usize) -> Option<String> {
    search(
        workers,
        |_| true,
        |outage @ Outage { coordinators, workers }| {
            coordinators.iter().any(|it| it.cluster() == Some(RUNNING))
                && workers.iter().any(|it| it.role == Role::Witness)
                && outage.winner(None) == Some(EARLIER)
        },
    )
}

fn search(
    workers: usize,
    is_possible: impl Fn(&Worker) -> bool,
    is_wrong: impl Fn(&Outage) -> bool,
) -> Option<String> {
    let kinds = CONDITIONS.into_iter().flat_map(|condition| {
        [Role::Witness, Role::OnRoster, Role::Stranger].into_iter().flat_map(move |role| {
            [true, false].map(|was_earlier_witness| Worker { condition, role, was_earlier_witness })
        })
    });
    let mut fleets = multisets(&Vec::from_iter(kinds.filter(is_possible)), workers);
    fleets.retain(|fleet| fleet.iter().any(|it| it.was_earlier_witness));
    let quorums = multisets(&CONDITIONS, COORDINATORS);
    let mut outages = fleets.iter().flat_map(|workers| {
        quorums.iter().map(move |coordinators| Outage { coordinators, workers })
    });
    outages.find(is_wrong).map(|it| format!("{it:?}"))
}

/// Every choice of so many, with repeats and without regard to order.
fn multisets<T: Copy>(kinds: &[T], count: usize) -> Vec<Vec<T>> {
    if count == 0 {
        return vec![Vec::new()];
    }
    let ending_with = |at: usize| {
        let shorter = multisets(&kinds[..=at], count - 1).into_iter();
        shorter.map(move |it| [&it[..], &[kinds[at]]].concat())
    };
    (0..kinds.len()).flat_map(ending_with).collect()
}

impl Condition {
    fn cluster(self) -> Option<ClusterId> {
        match self {
            RanOn | Restarted => Some(RUNNING),
            EarlierDisk => Some(EARLIER),
            Silent | EmptyDisk => None,
        }
    }
}

impl Outage<'_> {
    fn winner(&self, flaw: Option<Flaw>) -> Option<ClusterId> {
        let pending = Vec::from_iter(self.coordinators.iter().filter(|&&it| it != Silent));
        let reports = pending.iter().map(|&&it| self.report(it, flaw)).collect();
        match choose_bootstrapper(&Evidence {
            members: COORDINATORS,
            reports,
            ..Evidence::default()
        }) {
            BootstrapDecision::Bootstrapper { at, .. } => pending[at].cluster(),
            _ => None,
        }
    }

    fn report(&self, coordinator: Condition, flaw: Option<Flaw>) -> LogReport {
        let end = LogPosition { term: Epoch(1).bootstrap_term() + 1, index: 1 };
        let workers = || (0..).map(|at: u32| Address(at.to_string())).zip(self.workers);
        let those = |is: &dyn Fn(&Worker) -> bool| {
            BTreeSet::from_iter(workers().filter(|it| is(it.1)).map(|it| it.0))
        };
        let witnesses = those(&|it| match coordinator.cluster() {
            Some(RUNNING) => it.role == Role::Witness,
            cluster => cluster.is_some() && it.was_earlier_witness,
        });
        let roster = match (coordinator.cluster(), flaw) {
            (_, Some(Flaw::IgnoreTheRoster)) => BTreeSet::new(),
            (_, Some(Flaw::PreferWhateverRuns)) => those(&|_| true),
            (Some(RUNNING), _) => those(&|it| it.role != Role::Stranger),
            _ => witnesses.clone(),
        };
        let report = |it: &Worker| WorkerReport {
            position: it.condition.cluster().map(|cluster| end.in_cluster(cluster)),
            is_from_memory: it.condition == RanOn && flaw != Some(Flaw::CountTheDisks),
            ..WorkerReport::default()
        };
        let heard = workers().filter(|it| it.1.condition != Silent);
        LogReport {
            history: coordinator.cluster().map(|it| LogHistory::new(it).continued_to(end)),
            places: witnesses.iter().map(|it| (it.clone(), Place::default())).collect(),
            witnesses: WitnessSets::of(witnesses),
            roster,
            has_caught_up: coordinator == RanOn,
            workers: heard.map(|(address, it)| (address, report(it))).collect(),
            listened: LISTEN_MAX,
            ..LogReport::default()
        }
    }
}

#[test]
fn foreign_disks_never_outvote_a_coordinator_and_a_witness_that_have_run_on() {
    (1..=4).for_each(|workers| assert_eq!(foreign_disks_prevail(workers, None), None));
    for flaw in [Flaw::CountTheDisks, Flaw::IgnoreTheRoster] {
        assert!(foreign_disks_prevail(3, Some(flaw)).is_some(), "{flaw:?}");
    }
}

#[test]
fn a_cluster_that_was_formed_by_mistake_never_ousts_the_true_one() {
    (1..=4).for_each(|workers| assert_eq!(a_mistake_prevails(workers, None), None));
    assert!(a_mistake_prevails(3, Some(Flaw::PreferWhateverRuns)).is_some());
}

#[test]
fn foreign_disks_never_outvote_a_coordinator_and_a_witness_that_have_restarted() {
    (1..=4).for_each(|workers| assert_eq!(disks_outvote_a_restarted_cluster(workers), None));
}

#[test]
fn foreign_disks_never_win_against_a_worker_that_answers() {
    (1..=5).for_each(|workers| assert_eq!(disks_overrule_a_worker(workers), None));
}

#[test]
fn foreign_disks_on_every_worker_and_a_minority_of_the_coordinators_do_not_win() {
    (1..=5).for_each(|workers| assert_eq!(a_minority_overrules_a_coordinator(workers), None));
}

#[test]
fn foreign_disks_never_win_against_a_coordinator_that_answers() {
    (1..=3).for_each(|workers| assert_eq!(any_disks_overrule_a_coordinator(workers), None));
}
