//! Stops a recovery after each of its steps, restarts the leader, and runs it again. The plan and the
//! leader are real. A seed draws the workers' manifests and records, and the coordinators' backup.

use lazyjoin_catalog::{Catalog, RecoveryCommand};
use lazyjoin_manifest::Manifest;
use lazyjoin_model::{Address, Fact, JobId, RecoveryState, Redundancy};
use lazyjoin_protocol::client::{Request, Response};
use lazyjoin_protocol::recovery::RecoveryStep;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::inventory::tests::manifest;
use super::inventory::{Inventory, Store};
use super::naming::Choices;
use super::plan::plan;
use super::rig::{Disk, ask};

/// What a worker has after so many commits to three names. It has missed some of the drops.
fn inventory(seed: u64, commits: u64) -> Inventory {
    let random = &mut StdRng::seed_from_u64(seed);
    let (mut manifests, mut facts) = (Vec::new(), Vec::new());
    for sequence in 0..commits {
        let job = JobId(random.random());
        let mut manifest = Manifest {
            name: Some(format!("t{}", random.random_range(0..3))),
            redundancy: Some(Redundancy::OneCopy),
            ..manifest(sequence, &[])
        };
        manifest.table.job = job;
        manifests.push((job, Ok(manifest)));
        if sequence + random.random_range(1..20) < commits {
            facts.extend([Fact::Dropped(job), Fact::Spent(([sequence as u8; 16], 0))]);
        }
    }
    let mut inventory = Inventory::default();
    inventory.add(Address("w:1".into()), Ok(Store { facts, manifests, ..Store::default() }));
    inventory
}

fn take(step: RecoveryStep, catalog: &mut Catalog) -> Response {
    ask(Request::Recover(step), catalog, &mut Disk::default()).expect("it is not refused")
}

/// Takes at most so many steps of a recovery, and returns how many it has in all. The operator chooses
/// the latest version of each disputed name.
fn recover(catalog: &mut Catalog, inventory: &Inventory, steps_max: usize) -> usize {
    let reply = take(RecoveryStep::Status, catalog);
    let Response::RecoveryStatus(status) = reply else { panic!("{reply:?}") };
    let disputes = plan(&status, inventory, &Choices::default()).unwrap().1.disputes;
    let chosen = disputes.values().map(|claimants| claimants[0].version).collect();
    let (steps, _) = plan(&status, inventory, &Choices { chosen, ..Choices::default() }).unwrap();
    for step in steps.iter().take(steps_max) {
        take(step.clone(), catalog);
    }
    steps.len()
}

fn outcome(catalog: &Catalog) -> (Vec<(String, JobId)>, Vec<JobId>) {
    assert_eq!(catalog.recovery().state(), RecoveryState::NotNeeded);
    let tables = catalog.tables().all_named().map(|(name, it)| (name.into(), it.table.job));
    let mut dropped = Vec::from_iter(catalog.recovery().dropped());
    dropped.sort();
    (tables.collect(), dropped)
}

#[test]
fn a_recovery_that_is_stopped_after_any_step_and_repeated_ends_as_one_that_was_not() {
    for seed in 0..200 {
        // The backup has the first few commits, or none.
        let (mut backup, disks) = (Catalog::default(), inventory(seed, 10));
        backup.apply(RecoveryCommand::RequireRecovery { epoch: 2 }).unwrap();
        recover(&mut backup, &inventory(seed, seed % 8), usize::MAX);
        backup.apply(RecoveryCommand::RequireRecovery { epoch: 3 }).unwrap();

        let mut whole = backup.clone();
        for steps in 0..recover(&mut whole, &disks, usize::MAX) {
            let mut catalog = backup.clone();
            recover(&mut catalog, &disks, steps);
            assert!(catalog.needs_recovery());
            recover(&mut catalog, &disks, usize::MAX);
            assert_eq!(outcome(&catalog), outcome(&whole), "seed {seed}, after {steps} steps");
        }
    }
}
