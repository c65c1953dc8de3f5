//! Coordinators on real sockets and disks. Each has a runtime of its own, so that it can be killed
//! without a farewell, or frozen.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lazyjoin_model::{Address, ClusterId, Mark};
use lazyjoin_quorum::{Config, Machine, ProposeError, Quorum, Standing};
use lazyjoin_wire::{Listener, Security};
use redb::{DatabaseError, ReadOnlyDatabase};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::task::JoinSet;

const HANG: Duration = Duration::from_secs(120);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Notebook {
    pub notes: Vec<u64>,
    pub roster: Vec<Address>,
    pub pages: BTreeMap<u64, Bytes>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Write {
    Note(u64),
    Roster(Vec<Address>),
    Page(u64, Bytes),
}

impl Machine for Notebook {
    type Command = Write;
    type Outcome = usize;

    fn apply(&mut self, write: Write) -> usize {
        match write {
            Write::Note(note) => self.notes.push(note),
            Write::Roster(roster) => self.roster = roster,
            Write::Page(number, page) => drop(self.pages.insert(number, page)),
        }
        self.notes.len()
    }

    fn witnesses(&self) -> Vec<Address> {
        self.roster.clone()
    }
}

pub struct Bench {
    pub addresses: Vec<Address>,
    pub security: Security,
    /// The workers that are alive, and the mark on each one's disk.
    pub workers: BTreeMap<Address, Option<Mark>>,
    /// Every note that has been confirmed.
    pub confirmed: Vec<u64>,
    processes: Vec<Option<Process>>,
    folder: TempDir,
}

struct Process {
    runtime: Runtime,
    quorum: Quorum<Notebook>,
    deaf: watch::Sender<bool>,
}

/// The content of a coordinator's store at some moment.
pub struct Backup(Vec<u8>);

/// The coordinator runs again when this is dropped.
pub struct Frozen(#[expect(dead_code)] mpsc::Sender<()>);

impl Bench {
    /// Nothing is started. A loopback address of its own keeps its ports free between restarts.
    pub fn new(seats: usize) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init().ok();
        let [b, c, d] = [(); 3].map(|()| rand::random_range(2..255));
        Self {
            addresses: (0..seats)
                .map(|seat| Address(format!("127.{b}.{c}.{d}:710{seat}")))
                .collect(),
            security: Security::ephemeral(),
            workers: BTreeMap::new(),
            confirmed: Vec::new(),
            processes: (0..seats).map(|_| None).collect(),
            folder: TempDir::new().unwrap(),
        }
    }

    /// A settled cluster with one confirmed note.
    pub fn formed(seats: usize, workers: usize) -> Self {
        let mut bench = Self::new(seats);
        bench.form(workers);
        bench
    }

    pub fn form(&mut self, workers: usize) {
        (0..self.addresses.len()).for_each(|seat| self.start(seat));
        self.call(0, async |quorum| quorum.init().await).unwrap();
        self.workers = (0..workers).map(|at| (Address(format!("worker{at}:1")), None)).collect();
        self.write(Write::Roster(self.workers.keys().cloned().collect()));
        self.commit();
        self.settle();
    }

    pub fn config(&self, seat: usize) -> Config {
        let data = self.folder.path().join(seat.to_string());
        Config { address: self.addresses[seat].clone(), peers: self.addresses.clone(), data }
    }

    pub fn start(&mut self, seat: usize) {
        self.start_as(seat, self.config(seat));
    }

    pub fn start_as(&mut self, seat: usize, config: Config) {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener =
            runtime.block_on(Listener::bind(&config.address, self.security.clone())).unwrap();
        let quorum = runtime.block_on(Quorum::start(config, self.security.clone())).unwrap();
        let (deaf, is_deaf) = watch::channel(false);
        runtime.spawn(listen(listener, quorum.clone(), is_deaf));
        assert!(self.processes[seat].replace(Process { runtime, quorum, deaf }).is_none());
    }

    pub fn kill(&mut self, seat: usize) {
        drop(self.processes[seat].take().expect("it runs"));
        // The disk's thread is not the runtime's, and lets go of the file a moment later.
        let is_free = || {
            !matches!(
                ReadOnlyDatabase::open(self.store(seat)),
                Err(DatabaseError::DatabaseAlreadyOpen)
            )
        };
        self.until("the store is free", || is_free().then_some(()));
    }

    pub fn freeze(&self, seat: usize) -> Frozen {
        let ((thaw, thawed), (tell, frozen)) = (mpsc::channel(), mpsc::channel());
        self.process(seat).runtime.spawn(async move { (tell.send(()), thawed.recv()) });
        frozen.recv().unwrap();
        Frozen(thaw)
    }

    /// A deaf coordinator can call the others, but they cannot call it.
    pub fn set_deaf(&self, seat: usize, deaf: bool) {
        self.process(seat).deaf.send_replace(deaf);
    }

    pub fn store(&self, seat: usize) -> PathBuf {
        self.config(seat).data.join("quorum.redb")
    }

    pub fn back_up(&self, seat: usize) -> Backup {
        Backup(fs::read(self.store(seat)).unwrap())
    }

    pub fn restore(&self, seat: usize, backup: &Backup) {
        fs::write(self.store(seat), &backup.0).unwrap();
    }

    pub fn empty(&self, seat: usize) {
        fs::remove_dir_all(self.config(seat).data).unwrap();
    }

    fn process(&self, seat: usize) -> &Process {
        self.processes[seat].as_ref().expect("it runs")
    }

    pub fn quorum(&self, seat: usize) -> &Quorum<Notebook> {
        &self.process(seat).quorum
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.processes.len()).filter(|&seat| self.processes[seat].is_some()).collect()
    }

    pub fn standing(&self, seat: usize) -> Standing {
        self.quorum(seat).standing().borrow().clone()
    }

    pub fn call<F>(&self, seat: usize, call: impl FnOnce(Quorum<Notebook>) -> F) -> F::Output
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let Process { runtime, quorum, .. } = self.process(seat);
        runtime.block_on(runtime.spawn(call(quorum.clone()))).unwrap()
    }

    /// Waits for a condition, while the workers tell every coordinator their marks.
    pub fn until<T>(&self, what: &str, mut check: impl FnMut() -> Option<T>) -> T {
        let began = Instant::now();
        loop {
            for process in self.processes.iter().flatten() {
                self.workers
                    .iter()
                    .for_each(|(at, mark)| process.quorum.witness(at.clone(), *mark));
            }
            if let Some(found) = check() {
                return found;
            }
            let standings = || self.running().into_iter().map(|seat| (seat, self.standing(seat)));
            assert!(
                began.elapsed() < HANG,
                "never saw that {what}: {:?}",
                Vec::from_iter(standings())
            );
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    /// Checks that something stays true for a span in which it would otherwise have changed.
    pub fn throughout(&self, span: Duration, what: &str, holds: impl Fn() -> bool) {
        let began = Instant::now();
        self.until(what, || {
            assert!(holds(), "it stopped being true that {what}");
            (began.elapsed() > span).then_some(())
        });
    }

    pub fn find_leader(&self) -> Option<(usize, u64)> {
        let terms =
            self.running().into_iter().filter_map(|seat| Some((seat, self.standing(seat).term()?)));
        terms.max_by_key(|&(_, term)| term)
    }

    pub fn leader(&self) -> (usize, u64) {
        self.until("there is a leader", || self.find_leader())
    }

    /// The leader's seat first.
    pub fn roles<const N: usize>(&self) -> [usize; N] {
        let leader = self.leader().0;
        std::array::from_fn(|offset| (leader + offset) % self.addresses.len())
    }

    pub fn cluster(&self) -> ClusterId {
        self.until("a leader names the cluster", || match self.standing(self.find_leader()?.0) {
            Standing::Leading { cluster, .. } => Some(cluster),
            _ => None,
        })
    }

    pub fn propose(
        &self,
        seat: usize,
        term: u64,
        write: Write,
    ) -> Result<(usize, Mark), ProposeError> {
        self.call(seat, async move |quorum| quorum.propose(term, write).await)
    }

    pub fn write(&self, write: Write) -> Mark {
        self.until("a write goes through", || {
            let (seat, term) = self.find_leader()?;
            self.propose(seat, term, write.clone()).ok().map(|(_, mark)| mark)
        })
    }

    /// Confirms a new note as a coordinator would, and checks that no earlier one has been lost.
    pub fn commit(&mut self) {
        loop {
            let ((seat, term), note) = (self.leader(), rand::random());
            let Ok((_, mark)) = self.propose(seat, term, Write::Note(note)) else { continue };
            for held in self.workers.values_mut() {
                assert!(
                    held.replace(mark)
                        .is_none_or(|held| held.cluster == mark.cluster && held < mark)
                );
            }
            let notes = self.quorum(seat).read(|notebook| notebook.notes.clone());
            if self.call(seat, async move |quorum| quorum.confirm(term).await).is_ok() {
                self.confirmed.push(note);
                assert!(self.confirmed.iter().all(|note| notes.contains(note)), "a note is lost");
                return;
            }
        }
    }

    /// Waits until every running coordinator votes, follows one leader and has the same notes.
    pub fn settle(&self) {
        self.until("all agree", || {
            let (leader, _) = self.find_leader()?;
            let following = Standing::Following { leader: Some(self.addresses[leader].clone()) };
            let notes = |seat| self.quorum(seat).read(|notebook| notebook.notes.clone());
            let agrees = |seat| self.standing(seat) == following && notes(seat) == notes(leader);
            self.running().into_iter().all(|seat| seat == leader || agrees(seat)).then_some(())
        });
    }

    /// The cluster takes a commit, has lost none, and all that run are in it.
    pub fn recovers(&mut self) {
        self.commit();
        self.settle();
    }
}

pub async fn listen(
    mut listener: Listener,
    quorum: Quorum<Notebook>,
    mut deaf: watch::Receiver<bool>,
) {
    let (quorum, mut served) = (Arc::new(quorum), JoinSet::new());
    loop {
        tokio::select! {
            connection = listener.accept() => if !*deaf.borrow() {
                let quorum = quorum.clone();
                served.spawn(async move { quorum.serve(connection).await });
            },
            Ok(()) = deaf.changed() => served.abort_all(),
            Some(_) = served.join_next() => {}
        }
    }
}
