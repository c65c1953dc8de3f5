//! An exhaustive breadth-first search of how coordinators restart, bootstrap epochs and confirm a
//! commit. It checks that no two epochs run at once, and that a confirmed commit is never lost.
//!
//! `cargo test --release -p lazyjoin-quorum --test model -- --include-ignored --nocapture` also
//! runs the larger searches, and prints each one's size and each flaw's shortest trace.

mod failures;
mod foreign_disks;
mod oracle;
mod witnesses;
mod world;

use std::collections::{HashSet, VecDeque};
use std::hash::BuildHasher;

use oracle::BootstrapOracle;
use world::World;
use xxhash_rust::xxh3::Xxh3DefaultBuilder;

#[derive(Clone, Copy, Debug)]
struct Bounds {
    members: usize,
    workers: usize,
    epochs: usize,
    /// How many commands may be proposed, besides the first entry of each epoch.
    commands: u8,
    restarts: u8,
    /// Whether a coordinator may restart on an older or an empty disk.
    disks_regress: bool,
    clocks_jump: bool,
    flaw: Option<Flaw>,
}

/// A part of the protocol that is left out, or an assumption that is broken. Each must make the
/// search fail, which shows that the part is needed and that the search can find a loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    /// A restarted coordinator votes from whatever its disk holds, as in plain Raft.
    VoteAtOnce,
    OneWitnessFewer,
    OneWorkerReportFewer,
    NoConfirmAfterWitnessedPositions,
    NoConfirmBeforeSession,
    NoDurabilityCheck,
    InviteWithoutBarrier,
    BootstrapperWritesAtOnce,
    /// If all coordinators are present, silence from the workers is taken for consent.
    TrustTheDisksAfterAWait,
}

const SMALL: Bounds = Bounds {
    members: 3,
    workers: 3,
    epochs: 2,
    commands: 1,
    restarts: 2,
    disks_regress: true,
    clocks_jump: false,
    flaw: None,
};
const EVEN_ROSTER: Bounds = Bounds { workers: 4, commands: 0, ..SMALL };
const FOUR_EPOCHS: Bounds = Bounds { workers: 1, epochs: 4, commands: 0, restarts: 1, ..SMALL };

/// Returns the first violation that `check` finds in any reachable state.
fn search(bounds: Bounds, check: impl Fn(&World) -> Option<&'static str>) -> Option<&'static str> {
    let (hasher, mut oracle) = (Xxh3DefaultBuilder::new(), BootstrapOracle::new(bounds));
    let mut queue = VecDeque::from([(World::formed(&bounds), 0)]);
    let mut seen = HashSet::new();
    let mut reached_by = vec![(0, "start")];
    while let Some((world, number)) = queue.pop_front() {
        if let Some(violation) = check(&world) {
            let path = std::iter::successors(Some(number), |&at: &usize| Some(reached_by[at].0));
            let mut trace: Vec<_> =
                path.take_while(|&at| at > 0).map(|at| reached_by[at].1).collect();
            trace.reverse();
            println!("{bounds:?}: {violation} after {} steps: {}", trace.len(), trace.join(", "));
            return Some(violation);
        }
        for (step, next) in world.steps(&bounds, &mut oracle) {
            if seen.insert(hasher.hash_one(&next)) {
                queue.push_back((next, reached_by.len()));
                reached_by.push((number, step));
            }
        }
    }
    println!("{bounds:?}: holds in {} states", seen.len());
    None
}

fn assert_safe(bounds: Bounds) {
    assert_eq!(search(bounds, World::violation), None);
}

#[test]
fn nothing_confirmed_is_lost_with_an_odd_roster() {
    assert_safe(SMALL);
}

#[test]
fn nothing_confirmed_is_lost_with_an_even_roster() {
    assert_safe(EVEN_ROSTER);
}

#[test]
fn nothing_confirmed_is_lost_over_four_epochs() {
    assert_safe(FOUR_EPOCHS);
}

#[test]
#[ignore = "it takes minutes"]
fn clocks_may_jump_back_if_leaders_confirm_before_each_session() {
    let bounds = Bounds { clocks_jump: true, ..FOUR_EPOCHS };
    assert_safe(bounds);
    let flawed = Bounds { flaw: Some(Flaw::NoConfirmBeforeSession), ..bounds };
    assert_eq!(search(flawed, World::violation), Some("a confirmed commit is lost"));
}

#[test]
fn nothing_confirmed_is_lost_among_five() {
    assert_safe(Bounds { members: 5, workers: 1, commands: 0, restarts: 3, ..SMALL });
}

#[test]
#[ignore = "it takes minutes"]
fn nothing_confirmed_is_lost_in_larger_searches() {
    assert_safe(Bounds { restarts: 2, clocks_jump: true, ..FOUR_EPOCHS });
    assert_safe(Bounds { restarts: 3, ..SMALL });
    assert_safe(Bounds { workers: 1, epochs: 3, ..SMALL });
    assert_safe(Bounds { restarts: 2, ..FOUR_EPOCHS });
    assert_safe(Bounds { workers: 2, epochs: 3, commands: 0, clocks_jump: true, ..SMALL });
}

#[test]
fn with_intact_disks_any_majority_can_go_on_unless_a_quorum_of_witnesses_is_silent() {
    let bounds = Bounds { workers: 3, epochs: 3, restarts: 0, disks_regress: false, ..SMALL };
    let is_stuck = |world: &World| (!oracle::can_recover(&bounds, world)).then_some("it is stuck");
    assert_eq!(search(bounds, is_stuck), None);
}

#[test]
fn every_flaw_loses_a_confirmed_commit() {
    let one_worker = Bounds { workers: 1, ..SMALL };
    for (flaw, bounds) in [
        (Flaw::VoteAtOnce, SMALL),
        (Flaw::OneWitnessFewer, SMALL),
        (Flaw::OneWitnessFewer, EVEN_ROSTER),
        (Flaw::OneWorkerReportFewer, SMALL),
        (Flaw::OneWorkerReportFewer, EVEN_ROSTER),
        (Flaw::NoConfirmAfterWitnessedPositions, SMALL),
        (Flaw::NoDurabilityCheck, one_worker),
        (Flaw::TrustTheDisksAfterAWait, one_worker),
        (Flaw::InviteWithoutBarrier, Bounds { epochs: 3, ..FOUR_EPOCHS }),
        (Flaw::BootstrapperWritesAtOnce, FOUR_EPOCHS),
    ] {
        let found = search(Bounds { flaw: Some(flaw), ..bounds }, World::violation);
        assert_eq!(found, Some("a confirmed commit is lost"), "{flaw:?}");
    }
}
