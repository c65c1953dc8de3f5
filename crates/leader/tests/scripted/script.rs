//! Plays the quorum, which logs everything at once, and carries what a test has the workers say.

use std::time::Duration;

use lazyjoin_catalog::{Batch, Catalog, Command};
use lazyjoin_leader::{Action, Input, Leader, Settings, Ticket};
use lazyjoin_model::*;
use lazyjoin_protocol::client::Request;
use lazyjoin_protocol::session::{
    Answer, Capacity, Event, Hello, Holdings, JobOrder, Order, Question,
};

pub struct Script {
    leader: Leader,
    pub now: Duration,
    pub logged: Vec<Batch>,
    /// The questions that have yet to be answered, and the orders that have yet to be obeyed.
    asked: Vec<(WorkerId, u64, Question)>,
    pub ordered: Vec<(WorkerId, JobOrder)>,
}

impl Script {
    pub fn with_two_workers() -> Script {
        Script::after(Vec::new())
    }

    /// The next leader, once both workers have found it.
    pub fn succeeded(self) -> Script {
        Script::after(self.logged)
    }

    fn after(logged: Vec<Batch>) -> Script {
        let settings = Settings {
            address: Address("leader:1".into()),
            cluster: ClusterId(1),
            one_copy: false,
            seed: logged.len() as u64,
            began_at: Timestamp::default(),
        };
        let mut catalog = Catalog::default();
        logged.iter().for_each(|batch| assert!(catalog.apply_batch(batch.clone())));
        let (leader, now) = (Leader::new(settings, catalog), Duration::ZERO);
        let mut script = Script { leader, now, logged, asked: vec![], ordered: vec![] };
        script.feed([]);
        (0..2).for_each(|worker| script.connect(worker, Holdings::default()));
        script.now = Duration::from_millis(400);
        script.feed([Input::Tick]);
        script
    }

    pub fn connect(&mut self, worker: u32, holdings: Holdings) {
        let hello = Hello {
            address: Address(format!("m{worker}:1")),
            site: Site { machine: format!("m{worker}"), rack: None },
            incarnation: Incarnation(1),
            mark: None,
            capacity: Capacity {
                join_memory_bytes: GIB,
                run_bytes_max: GIB,
                block_bytes_max: GIB,
                scans: 1,
            },
        };
        let worker = self.leader.welcome(self.now, hello);
        self.feed([Input::Holdings(worker, holdings)]);
    }

    /// The leader acts only once it has had all of the inputs.
    pub fn feed(&mut self, inputs: impl IntoIterator<Item = Input>) {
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
                Action::Order(worker, Order::Job(_, order)) => self.ordered.push((worker, order)),
                _ => {}
            }
        }
    }

    /// A worker that owes the answer to such a question.
    pub fn asked_of(&self, is_meant: fn(&Question) -> bool) -> Option<u32> {
        self.asked.iter().find(|it| is_meant(&it.2)).map(|(worker, ..)| worker.0)
    }

    pub fn answer(&mut self, worker: u32, is_meant: fn(&Question) -> bool, answer: Answer) {
        let at = self.asked.iter().position(|it| it.0 == WorkerId(worker) && is_meant(&it.2));
        let (worker, number, _) = self.asked.remove(at.expect("it was asked"));
        self.feed([Input::Event(worker, Event::Answer(number, answer)), Input::Tick]);
    }

    pub fn answer_all(&mut self, is_meant: fn(&Question) -> bool, answer: Answer) {
        while let Some(worker) = self.asked_of(is_meant) {
            self.answer(worker, is_meant, answer.clone());
        }
    }

    pub fn commands(&self) -> impl Iterator<Item = &Command> {
        self.logged.iter().flat_map(|batch| &batch.commands)
    }

    pub fn last_job(&self) -> JobId {
        let jobs = self.commands().filter_map(|command| match command {
            Command::Submit { job, .. } => Some(*job),
            _ => None,
        });
        jobs.last().expect("a job was submitted")
    }
}

pub fn ask(request: Request) -> Input {
    Input::Request(Ticket(rand::random()), request)
}

pub fn request(name: &str, work: Work) -> JobRequest {
    let (name, into, patience) = (name.into(), name.into(), Duration::from_secs(60));
    JobRequest { name, into, replace: false, patience, deadline: None, work }
}

pub fn submit(name: &str, work: Work) -> Input {
    ask(Request::Submit(request(name, work).into()))
}
