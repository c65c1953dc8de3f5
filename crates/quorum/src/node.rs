//! One coordinator's life: it reads its disk, takes an identity, enters an era, and starts over
//! when the era ends or the disk fails.
//!
//! ```text
//!   Loading ──> Outside ──welcomed, or founds──> Inside
//!      ^                                           │
//!      └────────────────── retires ────────────────┘
//! ```

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lazyjoin_model::{Address, Mark, Seating};
use lazyjoin_wire::Security;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::member::Member;
use crate::message::{Place, Request, Status};
use crate::outside::{Baggage, Outsider};
use crate::peer::{CallError, Peer};
use crate::raft::Charter;
use crate::seats::{Identity, Seat, Seats};
use crate::store::{Disk, WriterThread, off_runtime};
use crate::{Machine, Standing};

/// How often statuses are exchanged and decisions looked at again.
pub(crate) const TICK: Duration = Duration::from_millis(50);
const DISK_RETRY_PAUSE: Duration = Duration::from_secs(1);
/// A worker that has no leader calls every coordinator more often than this.
const SEEKING_FOR: Duration = Duration::from_secs(2);
const WITNESSES_MAX: usize = 16_384;

pub(crate) struct Node<M: Machine> {
    pub address: Address,
    pub security: Security,
    pub seats: watch::Sender<Arc<Seats>>,
    /// Held while a seating is synced, so that an older one never lands after a newer.
    pub adopting: Arc<tokio::sync::Mutex<()>>,
    pub standing: watch::Sender<Standing>,
    pub stop: CancellationToken,
    /// The operator's wish for a new cluster lapses, lest it outlast the state that it was made in.
    pub init_wanted_until: Mutex<Instant>,
    pub folder: PathBuf,
    phase: Mutex<Phase<M>>,
    memory: Mutex<Memory>,
}

enum Phase<M: Machine> {
    Loading,
    Outside(Outsider),
    Inside(Arc<Member<M>>),
}

/// What this process knows at first hand, as opposed to what its disk says.
struct Memory {
    has_caught_up: bool,
    marks: BTreeMap<Address, Option<Mark>>,
    /// When each of those workers last called.
    called_at: BTreeMap<Address, Instant>,
    since: Instant,
}

impl Memory {
    fn blank() -> Self {
        let (marks, called_at) = Default::default();
        Self { has_caught_up: false, marks, called_at, since: Instant::now() }
    }
}

impl<M: Machine> Node<M> {
    pub fn new(address: Address, seating: Seating, folder: PathBuf, security: Security) -> Self {
        Self {
            seats: watch::Sender::new(Seats::new(seating, &address, &security).into()),
            address,
            security,
            adopting: Default::default(),
            standing: watch::Sender::new(Standing::CatchingUp),
            stop: CancellationToken::new(),
            init_wanted_until: Mutex::new(Instant::now()),
            folder,
            phase: Mutex::new(Phase::Loading),
            memory: Mutex::new(Memory::blank()),
        }
    }

    pub fn seats(&self) -> Arc<Seats> {
        self.seats.borrow().clone()
    }

    /// Gives up on `work` if another seating is adopted first.
    pub async fn under_one_seating<F: Future>(
        &self,
        work: impl FnOnce(Arc<Seats>) -> F,
    ) -> Option<F::Output> {
        let mut changes = self.seats.subscribe();
        let seats = changes.borrow_and_update().clone();
        tokio::select! {
            biased;
            _ = changes.changed() => None,
            done = work(seats) => Some(done),
        }
    }

    pub fn member(&self) -> Option<Arc<Member<M>>> {
        match &*self.phase.lock() {
            Phase::Inside(member) => Some(member.clone()),
            _ => None,
        }
    }

    /// Whether `to` is this coordinator's identity, and still outside.
    pub fn take_welcome(&self, to: Identity, charter: Arc<Charter>) -> bool {
        match &mut *self.phase.lock() {
            Phase::Outside(outsider) if outsider.identity == to => {
                outsider.welcome = Some(charter);
                true
            }
            _ => false,
        }
    }

    pub fn welcome(&self) -> Option<Arc<Charter>> {
        match &*self.phase.lock() {
            Phase::Outside(outsider) => outsider.welcome.clone(),
            _ => None,
        }
    }

    /// An identity says nothing once its seat is no longer this coordinator's.
    pub fn status(&self, seats: &Seats) -> Option<Status> {
        let status = match &*self.phase.lock() {
            Phase::Loading => None,
            Phase::Inside(member) => Some(member.status(seats, self.seekers())),
            Phase::Outside(outsider) => {
                let memory = self.memory.lock();
                let offer =
                    outsider.offer(memory.has_caught_up, &memory.marks, memory.since.elapsed());
                let wants_init = Instant::now() < *self.init_wanted_until.lock();
                let place = Place::Outside { offer, era: outsider.era, wants_init };
                Some(Status { identity: outsider.identity, place })
            }
        };
        status.filter(|status| Some(status.identity.seat()) == seats.own)
    }

    /// The latest from every coordinator that answers, this one too, in order of seat.
    pub fn statuses(&self) -> Vec<Status> {
        self.statuses_in(&self.seats())
    }

    pub fn statuses_in(&self, seats: &Seats) -> Vec<Status> {
        let status = |seat| {
            if Some(seat) == seats.own { self.status(seats) } else { seats.peer(seat)?.status() }
        };
        (0..seats.count()).filter_map(status).collect()
    }

    /// The coordinators that answer, have caught up, and vote.
    pub fn voters(&self) -> Vec<Address> {
        let Some(member) = self.member() else { return Vec::new() };
        let seats = self.seats();
        let statuses = self.statuses_in(&seats);
        let address = |status: &Status| seats.seating.seats[status.identity.seat()].clone();
        member.voters(&statuses).filter_map(address).collect()
    }

    pub fn witness(&self, worker: Address, mark: Option<Mark>) {
        let memory = &mut *self.memory.lock();
        if memory.marks.len() < WITNESSES_MAX || memory.marks.contains_key(&worker) {
            memory.called_at.insert(worker.clone(), Instant::now());
            memory.marks.insert(worker, mark);
        }
    }

    fn seekers(&self) -> usize {
        let (memory, now) = (&mut *self.memory.lock(), Instant::now());
        memory.called_at.retain(|_, at| now - *at < SEEKING_FOR);
        memory.called_at.len()
    }

    pub fn stand(&self, standing: Standing) {
        if *self.standing.borrow() != standing {
            tracing::info!(?standing, "the coordinator's standing changed");
            self.standing.send_replace(standing);
        }
    }

    pub async fn open_disk(&self) -> io::Result<Baggage<M>> {
        let folder = self.folder.clone();
        off_runtime(move || {
            Disk::open(&folder).and_then(|(disk, stored)| Baggage::new(disk, stored))
        })
        .await
    }

    pub async fn run(self: Arc<Self>, baggage: io::Result<Baggage<M>>) {
        let poll_all = async |seats: Arc<Seats>| {
            join_all(seats.peers().map(|peer| self.poll(peer, &seats.seating))).await;
        };
        let polls = async { while self.under_one_seating(poll_all).await.is_none() {} };
        tokio::join!(self.stop.run_until_cancelled(polls), self.live(baggage));
    }

    async fn poll(&self, peer: &Peer, seating: &Seating) {
        let mut warned = false;
        loop {
            let status = peer.ask_status(seating).await;
            if let Err(CallError::OtherSeats(theirs)) = &status {
                self.adopt(theirs.clone()).await;
                // If that changed the seating, this poll ends here.
                tokio::task::yield_now().await;
            }
            let fault = status.as_ref().err().filter(|error| error.is_misconfiguration());
            if let Some(error) = fault.filter(|_| !warned) {
                tracing::error!(peer = %peer.address, %error, "a coordinator cannot take part");
            }
            warned = fault.is_some();
            peer.note(status.ok());
            if let Some(welcome) = self.welcome_for(peer, seating) {
                // One that is lost is sent again, since the peer is then still outside.
                peer.call(&welcome, &[]).await.ok();
            }
            sleep(TICK).await;
        }
    }

    fn welcome_for(&self, peer: &Peer, seating: &Seating) -> Option<Request> {
        let to = peer.status().filter(|status| status.offer().is_some())?.identity;
        let member = self.member().filter(|it| it.welcomes.lock().get(&to.seat()) == Some(&to))?;
        Some(Request::Welcome { to, seating: seating.version, charter: member.charter.clone() })
    }

    async fn live(&self, mut baggage: io::Result<Baggage<M>>) {
        while !self.stop.is_cancelled() {
            let outcome = match baggage {
                Ok(baggage) => self.spend_identity(baggage).await,
                Err(error) => Err(error),
            };
            self.withdraw();
            baggage = match outcome {
                Ok(_) if self.stop.is_cancelled() => return,
                Ok(mut disk) => {
                    off_runtime(move || disk.reload().and_then(|stored| Baggage::new(disk, stored)))
                        .await
                }
                Err(error) => {
                    tracing::error!(%error, folder = %self.folder.display(), "the quorum's store failed");
                    *self.memory.lock() = Memory::blank();
                    if self.stop.run_until_cancelled(sleep(DISK_RETRY_PAUSE)).await.is_none() {
                        return;
                    }
                    self.open_disk().await
                }
            };
        }
    }

    /// Lives one identity to its end, and gives back the disk if it can still be trusted.
    async fn spend_identity(&self, baggage: Baggage<M>) -> io::Result<Disk> {
        let mut seats = self.seats.subscribe();
        let seated = async { seats.wait_for(|seats| seats.own.is_some()).await.ok()?.own };
        let Some(seat) = self.stop.run_until_cancelled(seated).await.flatten() else {
            return Ok(baggage.disk);
        };
        let identity = Identity::draw(seat);
        *self.phase.lock() = Phase::Outside(baggage.outsider(identity));
        let Some(way_in) = self.while_seated(seat, self.find_way_in(identity)).await else {
            return Ok(baggage.disk);
        };
        self.stand(Standing::CatchingUp);
        let (disk, entrance) = off_runtime(move || baggage.unpack(identity, way_in)).await?;
        let thread = WriterThread::start(disk, entrance.charter.clone())?;
        let served = async {
            let member = Arc::new(Member::enter(self, thread.writer().clone(), entrance).await?);
            *self.phase.lock() = Phase::Inside(member.clone());
            let served = self.while_seated(seat, member.serve(self)).await;
            self.withdraw();
            member.raft.shutdown().await.ok();
            let mut memory = self.memory.lock();
            if memory.has_caught_up || member.has_caught_up() {
                // It may have helped to confirm a commit since the workers last spoke.
                *memory = Memory { has_caught_up: true, ..Memory::blank() };
            }
            served.unwrap_or(Ok(()))
        };
        let served = served.await;
        thread.finish().await.and_then(|disk| served.map(|()| disk))
    }

    async fn while_seated<T>(&self, seat: Seat, work: impl Future<Output = T>) -> Option<T> {
        let mut seats = self.seats.subscribe();
        tokio::select! {
            biased;
            _ = seats.wait_for(|seats| seats.own != Some(seat)) => None,
            done = self.stop.run_until_cancelled(work) => done,
        }
    }

    fn withdraw(&self) {
        self.stand(Standing::CatchingUp);
        *self.phase.lock() = Phase::Loading;
    }
}
