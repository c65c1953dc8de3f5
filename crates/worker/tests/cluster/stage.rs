//! The scripted coordinator, and the workers that follow it.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lazyjoin_model::{Address, ClusterId, MIB, WorkerId};
use lazyjoin_protocol::session::{Answer, Event, Greeting, Hello, Holdings, Order, Question};
use lazyjoin_wire::{Connection, Listener, Security};
use lazyjoin_worker::{Config, Worker, WorkerError};
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};

pub const CLUSTER: ClusterId = ClusterId(42);

/// Turns a hang into a failure.
pub async fn soon<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(120), work).await.expect("the wait never ended")
}

pub struct Stage {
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
    pub holdings: Holdings,
    connection: Connection,
    unclaimed: VecDeque<Event>,
}

impl Stage {
    pub async fn new() -> Stage {
        Stage::with_security(Security::ephemeral()).await
    }

    pub async fn with_security(security: Security) -> Stage {
        let mut coordinators = Vec::new();
        for _ in 0..2 {
            let any_port = Address("127.0.0.1:0".into());
            coordinators.push(Listener::bind(&any_port, security.clone()).await.unwrap());
        }
        Stage { folder: tempfile::tempdir().unwrap(), security, coordinators }
    }

    pub fn input(&self) -> PathBuf {
        self.folder.path().join("input")
    }

    pub fn config(&self, worker: u32) -> Config {
        Config {
            listen: "127.0.0.1:0".into(),
            advertise: None,
            coordinators: self.coordinators.iter().map(Listener::local_address).collect(),
            data: self.folder.path().join(format!("data-{worker}")),
            input: Some(self.input()),
            memory_bytes: 16 * MIB,
            scratch_bytes: None,
            threads: 2,
            bandwidth_bytes_per_second: None,
            machine: None,
            rack: None,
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
    pub async fn enlist(&mut self, worker: u32, config: Config) -> (Running, Session) {
        let running = self.start(config).await;
        (running, self.welcome(0, worker, 1).await)
    }

    /// Workers from 0 up, who know of each other.
    pub async fn workers<const N: usize>(&mut self) -> ([Running; N], [Session; N]) {
        let (mut workers, mut sessions) = (Vec::new(), Vec::new());
        for worker in 0..N as u32 {
            let (running, session) = self.enlist(worker, self.config(worker)).await;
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

    /// Answers the next hello from a worker that is still waiting. Returns what it says next.
    pub async fn greet(&mut self, coordinator: usize, greeting: Greeting) -> Option<Session> {
        let mut connection = soon(self.coordinators[coordinator].accept()).await;
        let hello = soon(connection.recv()).await.ok()?;
        connection.send(&greeting).await.ok()?;
        let holdings = soon(connection.recv()).await.ok()?;
        Some(Session { hello, holdings, connection, unclaimed: VecDeque::new() })
    }

    pub async fn welcome(&mut self, coordinator: usize, worker: u32, term: u64) -> Session {
        let welcome = Greeting::Welcome { worker: WorkerId(worker), cluster: CLUSTER, term };
        // A search that has ended may have left hellos that nobody waits on.
        loop {
            if let Some(mut session) = self.greet(coordinator, welcome.clone()).await {
                session
                    .order(Order::Pace {
                        every: Duration::from_millis(20),
                        sent_at: Duration::ZERO,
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
