//! The leader against a quorum and workers that are played by hand.

use std::time::Duration;

use lazyjoin_catalog::{Batch, Catalog, Command};
use lazyjoin_leader::{Action, Input, Leader, Settings, Ticket};
use lazyjoin_model::*;
use lazyjoin_protocol::client::Request;
use lazyjoin_protocol::session::{
    Answer, Capacity, Described, Event, Hello, Holdings, Order, Question,
};

struct Script {
    leader: Leader,
    now: Duration,
    logged: Vec<Batch>,
    /// The questions that have yet to be answered.
    asked: Vec<(WorkerId, u64, Question)>,
}

impl Script {
    fn with_two_workers() -> Script {
        let settings = Settings {
            address: Address("leader:1".into()),
            cluster: ClusterId(1),
            one_copy: false,
            seed: 1,
            began_at: Timestamp::default(),
        };
        let leader = Leader::new(settings, Catalog::default());
        let mut script = Script { leader, now: Duration::ZERO, logged: vec![], asked: vec![] };
        for machine in ["a", "b"] {
            let hello = Hello {
                address: Address(format!("{machine}:1")),
                site: Site { machine: machine.into(), rack: None },
                incarnation: Incarnation(1),
                mark: None,
                capacity: Capacity {
                    join_memory_bytes: GIB,
                    run_bytes_max: GIB,
                    block_bytes_max: GIB,
                    scans: 1,
                },
            };
            let worker = script.leader.welcome(script.now, hello);
            script.feed([Input::Holdings(worker, Holdings::default())]);
        }
        script.now = Duration::from_millis(400);
        script.feed([Input::Tick]);
        script
    }

    /// The leader acts only once it has had all of the inputs.
    fn feed(&mut self, inputs: impl IntoIterator<Item = Input>) {
        inputs.into_iter().for_each(|input| self.leader.handle(self.now, input));
        for action in self.leader.take_actions() {
            match action {
                Action::Log(batch) => {
                    self.logged.push(batch);
                    let index = self.logged.len() as u64;
                    self.feed([Input::Logged(Mark { cluster: ClusterId(1), term: 1, index })]);
                }
                Action::Order(worker, Order::Ask(number, question)) => {
                    self.asked.push((worker, number, question));
                }
                _ => {}
            }
        }
    }

    fn answer(&mut self, worker: u32, is_meant: fn(&Question) -> bool, answer: Answer) {
        let at = self.asked.iter().position(|it| it.0 == WorkerId(worker) && is_meant(&it.2));
        let (worker, number, _) = self.asked.remove(at.expect("it was asked"));
        self.feed([Input::Event(worker, Event::Answer(number, answer)), Input::Tick]);
    }

    fn commands(&self) -> impl Iterator<Item = &Command> {
        self.logged.iter().flat_map(|batch| &batch.commands)
    }
}

fn ask(request: Request) -> Input {
    Input::Request(Ticket(rand::random()), request)
}

fn submit(name: &str, work: Work) -> Input {
    let (name, into, patience) = (name.into(), name.into(), Duration::from_secs(60));
    let request = JobRequest { name, into, replace: false, patience, deadline: None, work };
    ask(Request::Submit(request.into()))
}

#[test]
fn a_load_does_not_count_a_copy_that_was_lost_after_its_holder_confirmed_it() {
    let is_published = |loses: bool| {
        let mut script = Script::with_two_workers();
        script.feed([submit("t", Work::Load)]);
        let job = script.commands().find_map(|command| match command {
            Command::Submit { job, .. } => Some(*job),
            _ => None,
        });
        let segment = SegmentId { job: job.unwrap(), serial: 0 };
        let files = vec![TableFile {
            location: Location::Store(segment),
            facts: FileFacts::default(),
            labels: Labels::default(),
            holders: vec![WorkerId(0), WorkerId(1)],
        }];
        script.feed([ask(Request::Loaded { name: "t".into(), schema: Schema::default(), files })]);
        let confirms = |question: &Question| matches!(question, Question::Confirm(_));
        script.answer(0, confirms, Answer::Lacking(vec![]));
        script.feed(loses.then_some(Input::Event(WorkerId(0), Event::Lost(segment))));
        script.answer(1, confirms, Answer::Lacking(vec![]));
        script.commands().any(|command| matches!(command, Command::Publish { .. }))
    };
    assert!(is_published(false));
    assert!(!is_published(true));
}

#[test]
fn commands_that_may_be_large_never_share_an_entry_of_the_log() {
    let mut script = Script::with_two_workers();
    script.feed(["a", "b", "c"].map(|name| submit(name, Work::Load)));
    let submits = |batch: &Batch| {
        batch.commands.iter().filter(|it| matches!(it, Command::Submit { .. })).count()
    };
    assert_eq!(Vec::from_iter(script.logged.iter().map(submits).filter(|&it| it > 0)), [1, 1, 1]);
}

#[test]
fn a_name_that_no_table_has_is_not_logged_by_dropping_it() {
    let mut script = Script::with_two_workers();
    script.feed([ask(Request::Drop { table: "t".repeat(1 << 20), version: JobId(1) })]);
    assert!(!script.commands().any(|command| matches!(command, Command::Drop { .. })));
}

#[test]
fn a_listing_too_long_for_the_log_fails_its_attach() {
    let mut script = Script::with_two_workers();
    script.feed([submit("t", Work::Attach { folder: "t".into(), allows_absent: false })]);
    let file = |number| (format!("t/{number}{}", "x".repeat(1 << 20)), FileFacts::default(), 0);
    let describes = |question: &Question| matches!(question, Question::Describe { .. });
    for (worker, count) in [(0, 130), (1, 0)] {
        let files = (0..count).map(file).collect();
        let described = Described { schemas: vec![Schema::default()], files };
        script.answer(worker, describes, Answer::Described(described));
    }
    assert!(script.commands().any(|it| matches!(it, Command::Fail(_, Failure::TooManyFiles(130)))));
}
