//! The test harness: real workers, and coordinators that are only listening sockets, through which
//! a test plays the leader.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lazyjoin_model::{Address, ClusterId, MIB, WorkerId};
use lazyjoin_protocol::session::{Answer, Event, Hello, HelloReply, Order, Question, RetainedWork};
use lazyjoin_wire::{Connection, Listener, Purpose, Security};
use lazyjoin_worker::{Config, Worker, WorkerError};
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};

pub const CLUSTER: ClusterId = ClusterId(42);

/// Turns a hang into a failure.
pub async fn soon<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(120), work).await.expect("the wait never ended")
}

pub struct Harness {
    pub folder: tempfile::TempDir,
    pub security: Security,
    pub coordinators: Vec<Listener>,
}

pub struct Running {
    pub address: Address,
    pub data: PathBuf,
    task: JoinHandle<Result<(), WorkerError>>,
    shutdown: DropGuard,
}

pub struct Session {
    pub hello: Hello,
    pub retained_work: RetainedWork,
    connection: Connection,
    /// Events that have arrived, and that no `expect` has taken yet.
    unclaimed: VecDeque<Event>,
}

impl Harness {
    pub async fn new() -> Harness {
        Harness::with_security(Security::ephemeral()).await
    }

    pub async fn with_security(security: Security) -> Harness {
        let coordinators = vec![listen(&security).await, listen(&security).await];
        Harness { folder: tempfile::tempdir().unwrap(), security, coordinators }
    }

    pub fn input(&self) -> PathBuf {
        self.folder.path().join("input")
    }

    pub fn config(&self, worker: u32) -> Config {
        Config {
            build: Default::default(),
            listen: "127.0.0.1:0".into(),
            advertise: None,
            coordinators: self.coordinators.iter().map(Listener::local_address).collect(),
            data: self.folder.path().join(format!("data-{worker}")),
            input: Some(self.input()),
            memory_bytes: 16 * MIB,
            scratch_bytes: None,
            threads: 2,
            is_alone: false,
            bandwidth_bytes_per_second: None,
            program: None,
            machine: None,
            rack: None,
            tenure: Default::default(),
            notice: Default::default(),
            shared: Vec::new(),
            scrub: Default::default(),
        }
    }

    pub async fn start(&self, config: Config) -> Running {
        let data = config.data.clone();
        let worker = Worker::start(config, self.security.clone()).await.unwrap();
        let (address, shutdown) = (worker.address(), CancellationToken::new());
        let task = tokio::spawn(worker.run(shutdown.clone()));
        Running { address, data, task, shutdown: shutdown.drop_guard() }
    }

    /// Starts a worker, and welcomes it at the first coordinator.
    pub async fn start_and_welcome(&mut self, worker: u32, config: Config) -> (Running, Session) {
        let running = self.start(config).await;
        (running, self.welcome(0, worker, 1).await)
    }

    /// Starts workers `0..N`, welcomes each, and tells them of each other.
    pub async fn workers<const N: usize>(&mut self) -> ([Running; N], [Session; N]) {
        let (mut workers, mut sessions) = (Vec::new(), Vec::new());
        for worker in 0..N as u32 {
            let (running, session) = self.start_and_welcome(worker, self.config(worker)).await;
            workers.push(running);
            sessions.push(session);
        }
        let roster = (0..).map(WorkerId).zip(workers.iter().map(|it| it.address.clone()));
        let roster = Order::Peers(roster.collect());
        for session in &mut sessions {
            session.order(roster.clone()).await;
        }
        (workers.try_into().ok().unwrap(), sessions.try_into().ok().unwrap())
    }

    /// Answers the next hello. Returns the session, or `None` if the worker hangs up.
    pub async fn greet(&mut self, coordinator: usize, greeting: HelloReply) -> Option<Session> {
        let mut connection = soon(self.coordinators[coordinator].accept()).await;
        let hello = soon(connection.recv()).await.ok()?;
        connection.send(&greeting).await.ok()?;
        let retained_work = soon(connection.recv()).await.ok()?;
        Some(Session { hello, retained_work, connection, unclaimed: VecDeque::new() })
    }

    pub async fn welcome(&mut self, coordinator: usize, worker: u32, term: u64) -> Session {
        let welcome = HelloReply::Welcome { worker: WorkerId(worker), cluster: CLUSTER, term };
        // A search that has ended may have left hellos that nobody waits on.
        loop {
            if let Some(mut session) = self.greet(coordinator, welcome.clone()).await {
                let (every, sent_at) = (Duration::from_millis(20), Duration::ZERO);
                session
                    .order(Order::LeaderHeartbeat {
                        every,
                        sent_at,
                        has_joins: false,
                        is_whole: true,
                    })
                    .await;
                return session;
            }
        }
    }
}

impl Running {
    pub async fn ended(self) -> Result<(), WorkerError> {
        self.task.await.unwrap()
    }

    pub async fn stop(self) {
        drop(self.shutdown);
        soon(self.task).await.unwrap().unwrap();
    }
}

impl Session {
    pub async fn order(&mut self, order: Order) {
        self.connection.send(&[order][..]).await.unwrap();
    }

    /// Takes the first event that `pick` wants, and keeps the others for later.
    pub async fn expect<T>(&mut self, mut pick: impl FnMut(&Event) -> Option<T>) -> T {
        soon(async {
            let mut seen = 0;
            loop {
                while seen < self.unclaimed.len() {
                    if let Some(picked) = pick(&self.unclaimed[seen]) {
                        self.unclaimed.remove(seen);
                        return picked;
                    }
                    seen += 1;
                }
                self.unclaimed.extend(self.connection.recv::<Vec<Event>>().await.unwrap());
            }
        })
        .await
    }

    pub async fn expect_event(&mut self, wanted: Event) {
        self.expect(|event| (*event == wanted).then_some(())).await;
    }

    pub async fn ask(&mut self, question: Question) -> Answer {
        self.order(Order::Ask(9, question)).await;
        self.expect(|event| match event {
            Event::Answer(9, answer) => Some(answer.clone()),
            _ => None,
        })
        .await
    }
}

/// Flips one bit in every hundred bytes, in place.
pub fn damage(path: &Path) {
    let mut bytes = std::fs::read(path).unwrap();
    bytes.iter_mut().step_by(100).for_each(|byte| *byte ^= 1);
    std::fs::write(path, bytes).unwrap();
}

/// Opens a connection to the data port of a worker.
pub async fn dial(security: &Security, worker: &Running) -> Connection {
    security.connect(&worker.address, Purpose::Data).await.unwrap()
}

/// Listens on a free port, where the test plays a coordinator or another worker.
pub async fn listen(security: &Security) -> Listener {
    Listener::bind(&Address("127.0.0.1:0".into()), security.clone()).await.unwrap()
}
