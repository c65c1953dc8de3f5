//! Plays the quorum and the one worker of a real leader, for the tests of recoveries.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_catalog::Catalog;
use lazyjoin_leader::{Action, Input, Leader, Settings, Ticket};
use lazyjoin_manifest::Manifest;
use lazyjoin_model::{
    Address, ClusterId, Fact, GIB, Incarnation, JobId, Role, Timestamp, WitnessedPosition,
};
use lazyjoin_protocol::client::{Reply, Request};
use lazyjoin_protocol::session::{Answer, Capacity, Event, Hello, Order, Question};

const CLUSTER: ClusterId = ClusterId(1);

/// What the worker has been asked to keep.
#[derive(Default)]
pub(super) struct Disk {
    pub manifests: BTreeMap<JobId, Manifest>,
    /// Oldest first.
    pub facts: Vec<Fact>,
}

impl Disk {
    fn answer(&mut self, question: Question) -> Answer {
        match question {
            Question::Witness(_, facts) => self.facts.extend(facts),
            Question::StoreManifest { job, piece } => {
                let text = piece.text.unpack(usize::MAX).unwrap();
                self.manifests.insert(job, Manifest::decode(&text, Default::default()).unwrap());
            }
            _ => {}
        }
        Answer::Synced
    }
}

/// Has a new leader answer one request.
pub(super) fn ask(request: Request, catalog: &mut Catalog, disk: &mut Disk) -> Reply {
    let settings = Settings {
        address: Address("c:1".into()),
        cluster: CLUSTER,
        // Or a submission would wait for a second worker.
        one_copy: matches!(request, Request::Submit(_)),
        is_hosted: false,
        changed_keys_max: None,
        seed: 0,
        began_at: Timestamp::default(),
    };
    let (mut leader, mut reply) = (Leader::new(settings, catalog.clone()), None);
    let worker = leader.welcome(Duration::ZERO, hello());
    let mut inputs = vec![Input::Tick; 10];
    inputs.push(Input::Request(Ticket(1), Role::Node, request.clone()));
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
                Action::Order(_, Order::Ask(number, question)) => {
                    inputs.push(Input::Event(worker, Event::Answer(number, disk.answer(question))))
                }
                Action::Confirm => inputs.push(Input::Confirmed),
                Action::Reply(_, it) => reply = Some(*it),
                _ => {}
            }
        }
    }
    reply.unwrap_or_else(|| panic!("{request:?} is not answered"))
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
