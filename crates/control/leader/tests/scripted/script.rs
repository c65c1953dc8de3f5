//! Drives a leader for a test. It plays a quorum that logs every batch at once, and records what
//! the workers are asked, so that the test can answer for them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lazyjoin_catalog::{Batch, Catalog, Command, JobCommand, StageCommand};
use lazyjoin_leader::{Action, Input, Leader, Settings, Ticket};
use lazyjoin_model::*;
use lazyjoin_protocol::client::{Reply, Request};
use lazyjoin_protocol::session::{
    Answer, Capacity, Event, Heartbeat, Hello, JobDescriptor, JobOrder, Order, Question,
    RecordsPage, RetainedWork,
};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

pub struct Script {
    pub leader: Leader,
    /// When the term began, and the time since.
    pub began_at: Timestamp,
    pub now: Duration,
    pub logged: Vec<Batch>,
    /// The questions that have yet to be answered.
    pub asked: Vec<Asked>,
    /// The orders for joins that have yet to be obeyed.
    pub ordered: Vec<(WorkerId, JobOrder)>,
    /// The copies that workers have been ordered to make.
    pub copying: Vec<(WorkerId, SegmentId)>,
    /// The latest reply to a client.
    pub reply: Option<Reply>,
    /// The workers that were ordered to delete a surplus copy.
    pub trimmed: Vec<WorkerId>,
    /// The jobs whose files workers were ordered to delete.
    pub deleted: BTreeSet<JobId>,
    /// The joins that workers were ordered to open.
    pub opened: BTreeMap<JobId, Arc<JobDescriptor>>,
    /// The workers that were ordered to close one.
    pub closed: BTreeSet<WorkerId>,
    /// The numbers of the questions that were withdrawn.
    pub cancelled: BTreeSet<u64>,
    /// How many reads were to be tried in a child process.
    pub isolated: usize,
    /// What the workers that connect from now on say of themselves.
    pub task_bytes_max: u64,
    /// The pages of earlier records that workers were sent.
    pub pages: Vec<RecordsPage>,
    /// How many files each order allowed a worker to serve.
    pub allowed: Vec<usize>,
    /// Whether the leader waits for [`Input::Confirmed`].
    is_confirming: bool,
}

pub struct Asked {
    pub worker: WorkerId,
    pub number: u64,
    pub question: Question,
}

impl Script {
    pub fn with_two_workers() -> Script {
        Script::after(Vec::new(), Timestamp::default(), GIB, None)
    }

    /// Starts a new term from what was logged, and connects both workers to it.
    pub fn with_next_leader(self) -> Script {
        Script::after(self.logged, self.began_at + self.now, self.task_bytes_max, None)
    }

    /// The same, after the coordinators have logged this by themselves.
    pub fn with_next_leader_after(mut self, command: Command) -> Script {
        let start = self.logged.last().unwrap().end();
        self.logged.push(Batch { start, commands: vec![command] });
        self.with_next_leader()
    }

    /// The same after a restart of the whole quorum.
    pub fn in_next_epoch(self) -> Script {
        let epoch = Some(self.leader.catalog().epoch() + 1);
        Script::after(self.logged, self.began_at + self.now, self.task_bytes_max, epoch)
    }

    fn after(
        logged: Vec<Batch>,
        began_at: Timestamp,
        task_bytes_max: u64,
        epoch: Option<u64>,
    ) -> Script {
        let settings = Settings {
            address: Address("leader:1".into()),
            cluster: ClusterId(1),
            one_copy: false,
            is_hosted: false,
            changed_keys_max: None,
            seed: logged.len() as u64,
            began_at,
        };
        let mut catalog = Catalog::default();
        logged.iter().for_each(|batch| assert!(catalog.apply_batch(batch.clone())));
        let (leader, now) = (Leader::new(settings, catalog), Duration::ZERO);
        let (asked, ordered, copying, reply, is_confirming, trimmed, deleted) = Default::default();
        let mut script = Script {
            leader,
            began_at,
            now,
            logged,
            asked,
            ordered,
            copying,
            reply,
            is_confirming,
            trimmed,
            deleted,
            pages: Vec::new(),
            isolated: 0,
            allowed: Vec::new(),
            opened: BTreeMap::new(),
            closed: BTreeSet::new(),
            cancelled: BTreeSet::new(),
            task_bytes_max,
        };
        epoch.inspect(|&it| script.leader.begin_in_epoch(it));
        script.feed([]);
        (0..2).for_each(|worker| script.connect(worker, RetainedWork::default()));
        script.now = Duration::from_millis(400);
        script.feed([Input::Tick]);
        script
    }

    pub fn connect(&mut self, worker: u32, retained: RetainedWork) {
        self.connect_as(worker, Incarnation(1), retained);
    }

    pub fn connect_as(&mut self, worker: u32, incarnation: Incarnation, retained: RetainedWork) {
        let hello = Hello {
            build: Default::default(),
            input_path: None,
            coordinators: Vec::new(),
            address: Address(format!("m{worker}:1")),
            site: Site { machine: format!("m{worker}"), rack: None, ..Site::default() },
            incarnation,
            witnessed_position: None,
            promise: None,
            has_witnessed: false,
            revoked: Vec::new(),
            capacity: Capacity {
                join_memory_bytes: GIB,
                run_bytes_max: GIB,
                block_bytes_max: GIB,
                task_bytes_max: self.task_bytes_max,
                scans: 1,
            },
        };
        let worker = self.leader.welcome(self.now, hello);
        self.feed([Input::RetainedWork(worker, retained)]);
    }

    /// Gives the leader all of the inputs, and only then carries out its actions.
    pub fn feed(&mut self, inputs: impl IntoIterator<Item = Input>) {
        inputs.into_iter().for_each(|input| self.leader.handle_and_analyze(self.now, input));
        for action in self.leader.take_actions() {
            match action {
                Action::Log(batch) => {
                    self.logged.push(batch);
                    let index = self.logged.len() as u64;
                    let position = WitnessedPosition { cluster: ClusterId(1), term: 1, index };
                    self.feed([Input::Logged(position)]);
                }
                Action::Order(worker, Order::Ask(number, question)) => {
                    self.asked.push(Asked { worker, number, question });
                }
                Action::Order(worker, Order::Job(_, order)) => self.ordered.push((worker, order)),
                Action::Order(worker, Order::Copy { segment, .. }) => {
                    self.copying.push((worker, segment))
                }
                Action::Reply(_, reply) => self.reply = Some(*reply),
                Action::Order(worker, Order::Trim(..)) => self.trimmed.push(worker),
                Action::Order(_, Order::EarlierRecords(page)) => self.pages.push(page),
                Action::Order(_, Order::DeleteJob(job)) => _ = self.deleted.insert(job),
                Action::Order(_, Order::Open(join)) => _ = self.opened.insert(join.job, join),
                Action::Order(worker, Order::Close(_)) => _ = self.closed.insert(worker),
                Action::Order(_, Order::CancelQuestion(it)) => _ = self.cancelled.insert(it),
                Action::Order(_, Order::IsolateNext) => self.isolated += 1,
                Action::Order(_, Order::AllowReads { files, .. }) => self.allowed.push(files.len()),
                Action::Confirm => self.is_confirming = true,
                _ => {}
            }
        }
    }

    /// Has the workers witness all that they are asked to, and the quorum confirm the lead, until the
    /// leader wants neither. That ends every change of the witnesses.
    pub fn witness_and_confirm(&mut self) {
        loop {
            self.answer_all(|it| matches!(it, Question::Witness(..)), Answer::Synced);
            if !std::mem::take(&mut self.is_confirming) {
                return;
            }
            self.feed([Input::Confirmed]);
        }
    }

    /// Sends a request, and returns what is answered while no worker witnesses anything.
    pub fn reply_without_witnesses(&mut self, request: Request) -> Option<Reply> {
        self.feed([Input::Tick]);
        self.confirm();
        self.reply = None;
        self.feed([ask(request), Input::Tick]);
        self.confirm();
        self.reply.take()
    }

    pub fn confirm(&mut self) {
        while std::mem::take(&mut self.is_confirming) {
            self.feed([Input::Confirmed]);
        }
    }

    /// A worker that owes the answer to such a question.
    pub fn asked_of(&self, is_meant: fn(&Question) -> bool) -> Option<u32> {
        self.asked.iter().find(|it| is_meant(&it.question)).map(|it| it.worker.0)
    }

    /// The numbers of the worker's open questions.
    pub fn questions_of(&self, worker: u32) -> Vec<u64> {
        self.asked.iter().filter(|it| it.worker.0 == worker).map(|it| it.number).collect()
    }

    /// Sends a request, and plays the witnesses and the quorum until it has been answered.
    pub fn reply_to(&mut self, request: Request) -> Reply {
        self.feed([ask(request), Input::Tick]);
        self.witness_and_confirm();
        self.reply.take().expect("it was answered")
    }

    /// Lets so many seconds pass, in which the first `workers` say that they read for every open question.
    pub fn read_slowly(&mut self, workers: u32, seconds: u64) {
        for _ in 0..2 * seconds {
            self.now += Duration::from_millis(500);
            for worker in 0..workers {
                let advancing_questions = self.questions_of(worker).into();
                let beat = Heartbeat { advancing_questions, ..Heartbeat::default() };
                self.feed([Input::Event(WorkerId(worker), Event::Heartbeat(beat))]);
            }
            self.feed([Input::Tick]);
        }
    }

    pub fn answer(&mut self, worker: u32, is_meant: fn(&Question) -> bool, answer: Answer) {
        let at = self
            .asked
            .iter()
            .position(|it| it.worker == WorkerId(worker) && is_meant(&it.question));
        let Asked { worker, number, .. } = self.asked.remove(at.expect("it was asked"));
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
            Command::Job(JobCommand::Submit { job, .. })
            | Command::Stage(StageCommand::StartStage { job, .. }) => Some(*job),
            _ => None,
        });
        jobs.last().expect("a job was submitted")
    }
}

pub fn ask(request: Request) -> Input {
    Input::Request(Ticket(rand::random()), Role::Client, request)
}

pub fn request(name: &str, work: Work) -> JobRequest {
    JobRequest::new(name.into(), name.into(), Duration::from_secs(60), work)
}

pub fn submit(name: &str, work: Work) -> Input {
    ask(Request::Submit(request(name, work).into()))
}

/// A table with the one column `key`.
pub fn schema() -> Schema {
    schema_of("optional int64 key;")
}

pub fn schema_of(columns: &str) -> Schema {
    let columns = parse_message_type(&format!("message t {{ {columns} }}")).unwrap();
    let writer = SerializedFileWriter::new(Vec::new(), columns.into(), Default::default()).unwrap();
    Schema(writer.into_inner().unwrap())
}
