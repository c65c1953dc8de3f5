//! A second exhaustive search, about the workers. The first takes the witnesses for fixed and sound,
//! and follows the coordinators through several epochs. This one takes the barrier for granted, and
//! covers what the first leaves out.
//!
//! [`past`] finds every history in which a commit is confirmed while workers come, go and miss
//! positions, and the set of witnesses changes. [`outage`] then tries to bootstrap from each log that
//! is too old for that commit, with every node in every condition: silent, still running, restarted,
//! resumed from a snapshot of its memory, or back on an old, an empty or a foreign disk.
//! A worker's address may also pass to a standby and
//! back, while the process that had it sleeps. And any number may stop, and be given up by an operator.

mod outage;
mod past;
mod ran_on;
mod release_0_1;
mod roll_call;
mod rounds;

use outage::Loss;

#[derive(Clone, Copy, Debug)]
struct Bounds {
    coordinators: usize,
    /// What a replacement has done to the seat of a coordinator that does not answer.
    seat: Seat,
    workers: usize,
    /// How often the set of witnesses may change.
    changes: usize,
    /// How often an address may pass between its two places.
    moves: usize,
    /// How many workers may stop and be given up, so that the witnesses change without them.
    stops: usize,
    /// Whether nodes may be resumed from snapshots of their memory.
    has_snapshots: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Seat {
    Kept,
    /// It was vacant when the commit was made, and still is.
    Vacated,
    /// Its successor may have the commit. The others have logged its arrival, but have not adopted that.
    Refilled,
}

/// A part of the rule that is left out, or a condition of the promise that is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    /// The whole rule is that of release 0.1.
    Release01,
    /// Release 0.1 decides the bootstrap, although the witnesses were counted rightly.
    BootstrapOfRelease01,
    ConfirmWithWhoeverIsAlive,
    ChangeInOneEntry,
    ChangeWithoutTheOldSet,
    EmptyWorkerVouches,
    DiskVouchesLikeMemory,
    /// A process that has taken an address counts like the one before it.
    ConfirmAsIfNoneHadMoved,
    /// A move counts as confirmed when a change ends, even one that began before it.
    ForgetMovesAtEveryChange,
    /// A process that has run on vouches from memory, wherever it runs.
    VouchFromAnyPlace,
    /// A process takes its memory for proof although its clock has leapt.
    WorkerIgnoresALeap,
    CoordinatorIgnoresALeap,
    IgnoreRunningCoordinators,
    /// A seat counts as vacant although a log has filled it.
    IgnoreTheSuccessor,
    /// A clean stop is enough to give a worker up, so nobody is at fault if it starts again.
    GiveUpWithoutAnOperator,
    /// The promise is made although two witnesses may return with old disks.
    PromiseWithTwoOldWitnesses,
    /// The promise is made although a whole quorum of witnesses may lose its disks.
    PromiseWithNoWitnessLeft,
    /// The promise is made although the best log may be from before the first witness.
    PromiseWithTheFirstLog,
}

const SMALL: Bounds = Bounds {
    coordinators: 3,
    seat: Seat::Kept,
    workers: 3,
    changes: 2,
    moves: 0,
    stops: 0,
    has_snapshots: false,
    flaw: None,
};
/// The fewest workers of which a bootstrap need not hear all, if they have restarted.
const SIX_WORKERS: Bounds = Bounds { coordinators: 1, workers: 6, changes: 0, ..SMALL };

fn search(bounds: Bounds) -> Option<Loss> {
    let exposures = past::exposures(&bounds);
    let loss = exposures.iter().find_map(|exposure| outage::find_loss(&bounds, exposure));
    println!("{bounds:?}: {} kinds of old log; {loss:?}", exposures.len());
    loss
}

#[test]
fn nothing_confirmed_is_lost_while_the_witnesses_change_and_disks_are_lost() {
    assert!(search(SMALL).is_none());
    assert!(search(Bounds { workers: 4, changes: 0, ..SMALL }).is_none());
}

#[test]
fn nothing_confirmed_is_lost_by_a_lone_coordinator() {
    assert!(search(Bounds { coordinators: 1, ..SMALL }).is_none());
    assert!(search(SIX_WORKERS).is_none());
}

#[test]
fn nothing_confirmed_is_lost_in_the_middle_of_a_replacement() {
    for seat in [Seat::Vacated, Seat::Refilled] {
        assert!(search(Bounds { seat, changes: 1, ..SMALL }).is_none());
        assert!(
            search(Bounds { seat, coordinators: 5, workers: 2, changes: 0, ..SMALL }).is_none()
        );
    }
    let flaw = Some(Flaw::IgnoreTheSuccessor);
    assert!(search(Bounds { seat: Seat::Refilled, flaw, changes: 1, ..SMALL }).is_some());
}

const MOVING: Bounds = Bounds { coordinators: 1, changes: 1, moves: 1, ..SMALL };

#[test]
fn nothing_confirmed_is_lost_when_a_worker_sleeps_while_a_standby_has_its_address() {
    assert!(search(MOVING).is_none());
    assert!(search(Bounds { changes: 0, moves: 2, ..MOVING }).is_none());
}

#[test]
fn every_part_of_the_rule_for_moves_is_needed() {
    use Flaw::*;
    for flaw in [ConfirmAsIfNoneHadMoved, ForgetMovesAtEveryChange, VouchFromAnyPlace] {
        assert!(search(Bounds { flaw: Some(flaw), ..MOVING }).is_some(), "{flaw:?}");
    }
}

#[test]
fn nothing_confirmed_is_lost_if_nodes_that_are_resumed_from_snapshots_heed_their_clocks() {
    let bounds = Bounds { changes: 1, has_snapshots: true, ..SMALL };
    assert!(search(Bounds { changes: 0, ..bounds }).is_none());
    assert!(search(Bounds { coordinators: 1, ..bounds }).is_none());
    for flaw in [Flaw::WorkerIgnoresALeap, Flaw::CoordinatorIgnoresALeap] {
        assert!(search(Bounds { flaw: Some(flaw), changes: 0, ..bounds }).is_some(), "{flaw:?}");
    }
}

const STOPPING: Bounds = Bounds { coordinators: 1, changes: 1, stops: 3, ..SMALL };

/// The promise has the same conditions. One of them that is started again has an old disk like any other.
#[test]
fn nothing_confirmed_is_lost_when_stopped_witnesses_are_given_up_and_replaced() {
    assert!(search(Bounds { coordinators: 3, ..STOPPING }).is_none());
    assert!(search(Bounds { workers: 4, ..STOPPING }).is_none());
}

#[test]
fn stopped_witnesses_cannot_be_given_up_without_an_operator() {
    assert!(search(Bounds { flaw: Some(Flaw::GiveUpWithoutAnOperator), ..STOPPING }).is_some());
}

#[test]
#[ignore = "it takes minutes"]
fn nothing_confirmed_is_lost_among_more_nodes() {
    assert!(search(Bounds { workers: 4, ..SMALL }).is_none());
    assert!(search(Bounds { workers: 5, changes: 1, ..SMALL }).is_none());
    assert!(search(Bounds { coordinators: 5, ..SMALL }).is_none());
}

#[test]
#[ignore = "it takes minutes"]
fn nothing_confirmed_is_lost_among_more_moves() {
    assert!(search(Bounds { moves: 2, ..MOVING }).is_none());
    assert!(search(Bounds { changes: 2, ..MOVING }).is_none());
    assert!(search(Bounds { workers: 5, changes: 0, ..MOVING }).is_none());
    assert!(search(Bounds { coordinators: 3, changes: 0, ..MOVING }).is_none());
}

#[test]
fn the_rule_of_release_0_1_loses_a_commit_with_one_empty_disk() {
    let loss = search(Bounds { flaw: Some(Flaw::Release01), workers: 4, changes: 0, ..SMALL });
    assert_eq!(loss.map(|it| it.spoiled_disks), Some(1));
}

#[test]
fn every_part_of_the_rule_and_every_condition_of_the_promise_is_needed() {
    use Flaw::*;
    for flaw in [
        BootstrapOfRelease01,
        ConfirmWithWhoeverIsAlive,
        ChangeInOneEntry,
        ChangeWithoutTheOldSet,
        EmptyWorkerVouches,
        DiskVouchesLikeMemory,
        IgnoreRunningCoordinators,
        PromiseWithNoWitnessLeft,
        PromiseWithTheFirstLog,
    ] {
        assert!(search(Bounds { flaw: Some(flaw), changes: 1, ..SMALL }).is_some(), "{flaw:?}");
    }
    assert!(search(Bounds { flaw: Some(PromiseWithTwoOldWitnesses), ..SIX_WORKERS }).is_some());
}
