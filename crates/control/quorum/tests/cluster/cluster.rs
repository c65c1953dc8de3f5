//! The test harness: coordinators on real sockets and disks. Each has a runtime of its own, so that
//! it can be killed abruptly, or frozen.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpStream;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lazyjoin_model::{
    Address, ClusterId, Membership, Place, Promise, WitnessSets, WitnessedPosition,
};
use lazyjoin_quorum::rules::WorkerReport;
use lazyjoin_quorum::{
    Config, ConfirmLeadershipError, InitError, MemberState, ProposeError, Quorum, StateMachine,
};
use lazyjoin_wire::{Listener, Security};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use redb::{DatabaseError, ReadOnlyDatabase};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::sleep;

const WAIT_MAX: Duration = Duration::from_secs(120);
const STALL_MIN: Duration = Duration::from_millis(500);

/// The replicated state of the tests.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TestState {
    /// Tests append to this, and check that no confirmed value is ever missing.
    pub values: Vec<u64>,
    pub roster: Vec<Address>,
    /// Large values, to make the log and the snapshots grow.
    pub blobs: BTreeMap<u64, Bytes>,
    pub membership: Option<Membership>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Write {
    Value(u64),
    Roster(Vec<Address>),
    Blob(u64, Bytes),
    Membership(Membership),
}

/// Bytes that take their full size in the log, where anything regular would be compressed.
pub fn noise(seed: u64, bytes: usize) -> Bytes {
    let mut noise = vec![0; bytes];
    StdRng::seed_from_u64(seed).fill_bytes(&mut noise);
    noise.into()
}

impl StateMachine for TestState {
    type Command = Write;
    type Outcome = usize;

    fn apply(&mut self, write: Write) -> usize {
        match write {
            Write::Value(value) => self.values.push(value),
            Write::Membership(membership) => self.membership = Some(membership),
            Write::Roster(roster) => self.roster = roster,
            Write::Blob(number, blob) => drop(self.blobs.insert(number, blob)),
        }
        self.values.len()
    }

    fn witnesses(&self) -> WitnessSets<Address> {
        WitnessSets::of(self.roster.clone())
    }

    fn membership(&self) -> Option<Membership> {
        self.membership.clone()
    }

    fn places(&self) -> BTreeMap<Address, Place> {
        self.roster.iter().map(|worker| (worker.clone(), Place(0))).collect()
    }
}

pub struct Cluster {
    pub addresses: Vec<Address>,
    pub security: Security,
    /// The addresses are of the loopback, so this is false unless a test pretends otherwise.
    pub may_have_standby: bool,
    /// The simulated workers that are up, and the log position on each one's disk.
    pub workers: BTreeMap<Address, Option<WitnessedPosition>>,
    /// Whether the workers are still there when a coordinator asks for their promise.
    pub do_workers_promise: bool,
    pub promises: Mutex<BTreeMap<Address, Promise>>,
    /// Every value that has been confirmed.
    pub confirmed: Vec<u64>,
    processes: Vec<Option<Process>>,
    stalls: Arc<Stalls>,
    folder: TempDir,
}

#[derive(Default)]
struct Stalls {
    count: AtomicUsize,
    longest_ms: AtomicU64,
}

struct Process {
    runtime: Runtime,
    quorum: Quorum<TestState>,
    refusing: watch::Sender<bool>,
    listening: JoinHandle<()>,
    /// Each [`Frozen`] holds a clone of this.
    freezers: Arc<()>,
}

/// The content of a coordinator's store at some moment.
pub struct Backup(Vec<u8>);

/// The coordinator runs again when this is dropped.
pub struct Frozen(#[expect(dead_code)] (mpsc::Sender<()>, Arc<()>));

impl Cluster {
    /// Starts nothing. The cluster gets a random loopback address, so that no other test takes its
    /// ports between restarts.
    pub fn new(members: usize) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init().ok();
        let [b, c, d] = [(); 3].map(|()| rand::random_range(2..255));
        let address = |member| Address(format!("127.{b}.{c}.{d}:710{member}"));
        Self {
            addresses: (0..members).map(address).collect(),
            security: Security::ephemeral(),
            may_have_standby: false,
            workers: BTreeMap::new(),
            do_workers_promise: true,
            promises: Mutex::default(),
            confirmed: Vec::new(),
            processes: (0..members).map(|_| None).collect(),
            stalls: Arc::default(),
            folder: TempDir::new().unwrap(),
        }
    }

    /// A running cluster with one confirmed value.
    pub fn formed(members: usize, workers: usize) -> Self {
        let mut cluster = Self::new(members);
        cluster.form(workers);
        cluster
    }

    pub fn form(&mut self, workers: usize) {
        (0..self.addresses.len()).for_each(|member| self.start(member));
        // A call that the machine holds up times out, and a client then asks again.
        let (began, init) =
            (Instant::now(), || self.call(0, async |quorum| quorum.init(false).await));
        while let Err(error) = init() {
            let is_timeout = matches!(error, InitError::PeersDown(_) | InitError::Unsettled);
            assert!(is_timeout && self.stalls() > 0 && began.elapsed() < WAIT_MAX, "{error:?}");
        }
        self.workers = (0..workers).map(|at| (Address(format!("worker{at}:1")), None)).collect();
        self.write(Write::Roster(self.workers.keys().cloned().collect()));
        self.commit();
        self.settle();
    }

    pub fn config(&self, member: usize) -> Config {
        let data = self.folder.path().join(member.to_string());
        Config {
            build: Default::default(),
            address: self.addresses[member].clone(),
            peers: self.addresses.clone(),
            data,
            may_have_standby: self.may_have_standby,
        }
    }

    pub fn start(&mut self, member: usize) {
        self.start_as(member, self.config(member));
    }

    pub fn start_as(&mut self, member: usize, config: Config) {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener =
            runtime.block_on(Listener::bind(&config.address, self.security.clone())).unwrap();
        let quorum = runtime.block_on(Quorum::start(config, self.security.clone())).unwrap();
        let (refusing, is_refusing) = watch::channel(false);
        let listening = runtime.spawn(listen(listener, quorum.clone(), is_refusing));
        runtime.spawn(count_stalls(self.stalls.clone()));
        let process = Process { runtime, quorum, refusing, listening, freezers: Arc::default() };
        assert!(self.processes[member].replace(process).is_none());
    }

    pub fn kill(&mut self, member: usize) {
        drop(self.processes[member].take().expect("it runs"));
        // The disk's thread is not the runtime's, and lets go of the file a moment later.
        let open = || ReadOnlyDatabase::open(self.store(member));
        self.until_true("it is free", || {
            !matches!(open(), Err(DatabaseError::DatabaseAlreadyOpen))
        });
        // A child that another test is starting holds every socket of this process until its exec.
        let address = &self.addresses[member].0;
        self.until_true("its port is free", || TcpStream::connect(address).is_err());
    }

    /// Gives the coordinator's address to a standby with an empty disk. The original runs on, and can
    /// call the others, until the result is dropped.
    pub fn start_standby(&mut self, member: usize) -> impl Sized + use<> {
        let original = self.processes[member].take().expect("it runs");
        original.listening.abort();
        let address = &self.addresses[member].0;
        self.until_true("its port is free", || TcpStream::connect(address).is_err());
        let data = self.folder.path().join("standby");
        self.start_as(member, Config { data, ..self.config(member) });
        original
    }

    /// Blocks the only thread of the coordinator's runtime, as SIGSTOP would.
    pub fn freeze(&self, member: usize) -> Frozen {
        let ((thaw, thawed), (tell, frozen)) = (mpsc::channel(), mpsc::channel());
        self.process(member).runtime.spawn(async move { (tell.send(()), thawed.recv()) });
        frozen.recv().unwrap();
        Frozen((thaw, self.process(member).freezers.clone()))
    }

    /// While this is set, the coordinator can call the others, but they cannot call it.
    pub fn refuse_connections(&self, member: usize, refusing: bool) {
        self.process(member).refusing.send_replace(refusing);
    }

    pub fn store(&self, member: usize) -> PathBuf {
        self.config(member).data.join("quorum.redb")
    }

    pub fn back_up(&self, member: usize) -> Backup {
        Backup(fs::read(self.store(member)).unwrap())
    }

    pub fn restore(&self, member: usize, backup: &Backup) {
        fs::write(self.store(member), &backup.0).unwrap();
    }

    pub fn empty(&self, member: usize) {
        fs::remove_dir_all(self.config(member).data).unwrap();
    }

    fn process(&self, member: usize) -> &Process {
        self.processes[member].as_ref().expect("it runs")
    }

    pub fn quorum(&self, member: usize) -> &Quorum<TestState> {
        &self.process(member).quorum
    }

    pub fn running(&self) -> impl Iterator<Item = usize> {
        (0..self.processes.len()).filter(|&member| self.processes[member].is_some())
    }

    pub fn member_state(&self, member: usize) -> MemberState {
        self.quorum(member).member_state().borrow().clone()
    }

    pub fn call<F>(&self, member: usize, call: impl FnOnce(Quorum<TestState>) -> F) -> F::Output
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let Process { runtime, quorum, .. } = self.process(member);
        runtime.block_on(runtime.spawn(call(quorum.clone()))).unwrap()
    }

    /// Waits for a condition. Meanwhile the workers report their positions to every coordinator.
    pub fn until<T>(&self, what: &str, mut check: impl FnMut() -> Option<T>) -> T {
        let began = Instant::now();
        loop {
            for process in self.processes.iter().flatten() {
                for (worker, &position) in &self.workers {
                    let mut promises = self.promises.lock();
                    if let Some(wanted) = process.quorum.wanted_promise()
                        && self.do_workers_promise
                        && !promises.get(worker).is_some_and(|it| it.rules_out(wanted))
                    {
                        promises.insert(worker.clone(), wanted);
                    }
                    let report = WorkerReport {
                        promise: promises.get(worker).copied(),
                        position,
                        is_from_memory: position.is_some(),
                        place: Place(0),
                    };
                    process.quorum.witness(worker.clone(), report);
                }
            }
            if let Some(found) = check() {
                return found;
            }
            let states = || Vec::from_iter(self.running().map(|it| (it, self.member_state(it))));
            assert!(began.elapsed() < WAIT_MAX, "never saw that {what}: {:?}", states());
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    pub fn until_true(&self, what: &str, mut check: impl FnMut() -> bool) {
        self.until(what, || check().then_some(()));
    }

    /// Checks that something stays true for a span in which it would otherwise have changed.
    pub fn throughout(&self, span: Duration, what: &str, holds: impl Fn() -> bool) {
        let began = Instant::now();
        self.until(what, || {
            assert!(holds(), "it stopped being true that {what}");
            (began.elapsed() > span).then_some(())
        });
    }

    /// Waits until the coordinator says that it cannot go on, and names all of these nodes.
    pub fn waits_for<'a>(&self, member: usize, nodes: impl IntoIterator<Item = &'a Address>) {
        let nodes = Vec::from_iter(nodes);
        self.until_true("it names what it waits for", || {
            assert_eq!(self.member_state(member).term(), None);
            let obstacle = self.quorum(member).obstacle();
            obstacle.is_some_and(|text| nodes.iter().all(|node| text.contains(&node.0)))
        });
    }

    /// How often the thread of some coordinator has not run for half of an election timeout.
    pub fn stalls(&self) -> usize {
        // A stall that has just ended is counted before a later timer of the same thread fires.
        self.running().for_each(|member| self.call(member, async |_| sleep(STALL_MIN / 5).await));
        self.stalls.count.load(SeqCst)
    }

    /// The longest time for which the thread of some coordinator has not run.
    pub fn longest_stall(&self) -> Duration {
        Duration::from_millis(self.stalls.longest_ms.load(SeqCst))
    }

    /// A frozen coordinator still says that it leads, but a call to it would never return.
    pub fn find_leader(&self) -> Option<(usize, u64)> {
        let awake = self.running().filter(|&it| Arc::strong_count(&self.process(it).freezers) == 1);
        let terms = awake.filter_map(|member| Some((member, self.member_state(member).term()?)));
        terms.max_by_key(|&(_, term)| term)
    }

    pub fn leader(&self) -> (usize, u64) {
        self.until("there is a leader", || self.find_leader())
    }

    /// Member indexes, with the leader's first.
    pub fn roles<const N: usize>(&self) -> [usize; N] {
        let leader = self.leader().0;
        std::array::from_fn(|offset| (leader + offset) % self.addresses.len())
    }

    pub fn id(&self) -> ClusterId {
        self.until("a leader names the cluster", || {
            match self.member_state(self.find_leader()?.0) {
                MemberState::Leading { cluster, .. } => Some(cluster),
                _ => None,
            }
        })
    }

    pub fn propose(
        &self,
        member: usize,
        term: u64,
        write: Write,
    ) -> Result<(usize, WitnessedPosition), ProposeError> {
        self.call(member, async move |quorum| quorum.propose(term, write).await)
    }

    pub fn confirm(
        &self,
        member: usize,
        term: u64,
    ) -> Result<WitnessedPosition, ConfirmLeadershipError> {
        self.call(member, async move |quorum| quorum.confirm(term).await)
    }

    pub fn write(&self, write: Write) -> WitnessedPosition {
        self.until("a write goes through", || {
            let (member, term) = self.find_leader()?;
            self.propose(member, term, write.clone()).ok().map(|(_, witnessed)| witnessed)
        })
    }

    /// Confirms a new value as a coordinator would, and checks that no earlier one has been lost.
    pub fn commit(&mut self) {
        loop {
            let ((member, term), value) = (self.leader(), rand::random());
            let Ok((_, witnessed)) = self.propose(member, term, Write::Value(value)) else {
                continue;
            };
            for held in self.workers.values_mut() {
                let earlier = held.replace(witnessed);
                assert!(earlier.is_none_or(|it| it.cluster == witnessed.cluster && it < witnessed));
            }
            let values = self.quorum(member).read(|state| state.values.clone());
            if self.confirm(member, term).is_ok() {
                self.confirmed.push(value);
                assert!(self.confirmed.iter().all(|it| values.contains(it)), "a value is lost");
                return;
            }
        }
    }

    /// Waits until every running coordinator votes, follows one leader and has the same values.
    pub fn settle(&self) {
        self.until("all agree", || {
            let (leader, _) = self.find_leader()?;
            let following = MemberState::Following { leader: Some(self.addresses[leader].clone()) };
            let values = |member| self.quorum(member).read(|state| state.values.clone());
            let agrees =
                |member| self.member_state(member) == following && values(member) == values(leader);
            self.running().all(|member| member == leader || agrees(member)).then_some(())
        });
    }

    /// Checks that the cluster takes a commit and has lost none, and that all running members vote.
    pub fn recovers(&mut self) {
        self.commit();
        self.settle();
    }
}

async fn count_stalls(stalls: Arc<Stalls>) {
    let mut woke_at = Instant::now();
    loop {
        sleep(STALL_MIN / 10).await;
        let before = std::mem::replace(&mut woke_at, Instant::now());
        stalls.count.fetch_add((woke_at - before > STALL_MIN).into(), SeqCst);
        stalls.longest_ms.fetch_max((woke_at - before).as_millis() as u64, SeqCst);
    }
}

pub async fn listen(
    mut listener: Listener,
    quorum: Quorum<TestState>,
    mut refusing: watch::Receiver<bool>,
) {
    let (quorum, mut served) = (Arc::new(quorum), JoinSet::new());
    loop {
        tokio::select! {
            connection = listener.accept() => if !*refusing.borrow() {
                let quorum = quorum.clone();
                served.spawn(async move { quorum.serve(connection).await });
            },
            Ok(()) = refusing.changed() => served.abort_all(),
            Some(_) = served.join_next() => {}
        }
    }
}
