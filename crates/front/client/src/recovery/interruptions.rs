//! Stops a recovery after each of its steps, restarts the leader, and runs it again. The plan and the
//! leader are real. A seed draws the workers' manifests and records, and the coordinators' backup.

use std::time::Duration;

use lazyjoin_catalog::{Catalog, RecoveryCommand};
use lazyjoin_leader::{Action, Input, Leader, Settings, Ticket};
use lazyjoin_manifest::Manifest;
use lazyjoin_model::{
    Address, ClusterId, Fact, GIB, Incarnation, JobId, RecoveryState, Redundancy, Role, Timestamp,
    WitnessedPosition,
};
use lazyjoin_protocol::client::{Request, Response};
use lazyjoin_protocol::recovery::RecoveryStep;
use lazyjoin_protocol::session::{Answer, Capacity, Event, Hello, Order};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::inventory::tests::manifest;
use super::inventory::{Inventory, Store};
use super::naming::Choices;
use super::plan::plan;

const CLUSTER: ClusterId = ClusterId(1);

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

/// Has a new leader take one step, and plays its quorum and its one worker.
fn take(step: RecoveryStep, catalog: &mut Catalog) -> Response {
    let settings = Settings {
        address: Address("c:1".into()),
        cluster: CLUSTER,
        one_copy: false,
        is_hosted: false,
        changed_keys_max: None,
        seed: 0,
        began_at: Timestamp::default(),
    };
    let (mut leader, mut reply) = (Leader::new(settings, catalog.clone()), None);
    let worker = leader.welcome(Duration::ZERO, hello());
    let mut inputs = vec![Input::Tick; 10];
    inputs.push(Input::Request(Ticket(1), Role::Node, Request::Recover(step)));
    inputs.push(Input::RetainedWork(worker, Default::default()));
    while let Some(input) = inputs.pop() {
        leader.handle_and_analyze(Duration::ZERO, input);
        for action in leader.take_actions() {
            match action {
                Action::Log(batch) => {
                    assert!(catalog.apply_batch(batch));
                    let index = catalog.sequence();
                    inputs.push(Input::Logged(WitnessedPosition {
                        cluster: CLUSTER,
                        term: 1,
                        index,
                    }));
                }
                Action::Order(_, Order::Ask(number, _)) => {
                    inputs.push(Input::Event(worker, Event::Answer(number, Answer::Synced)))
                }
                Action::Confirm => inputs.push(Input::Confirmed),
                Action::Reply(_, it) => reply = Some(*it),
                _ => {}
            }
        }
    }
    reply.expect("it is answered").expect("it is not refused")
}

fn hello() -> Hello {
    Hello {
        build: Default::default(),
        input_path: None,
        coordinators: Vec::new(),
        address: Address("w:1".into()),
        site: Default::default(),
        incarnation: Incarnation(1),
        witnessed_position: None,
        promise: None,
        has_witnessed: false,
        revoked: Vec::new(),
        capacity: Capacity {
            join_memory_bytes: GIB,
            run_bytes_max: GIB,
            block_bytes_max: GIB,
            task_bytes_max: GIB,
            scans: 1,
        },
    }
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
