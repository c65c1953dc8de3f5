//! The handle through which a coordinator uses the quorum.

use std::fmt::Debug;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lazyjoin_model::{Address, ClusterId, Mark, Seating};
use lazyjoin_wire::{Connection, Purpose, Security};
use openraft::errors::{ClientWriteError, RaftError};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::DropGuard;
use tokio_util::task::TaskTracker;

use crate::member::Member;
use crate::message::{COMMAND_BYTES_MAX, Place, Status};
use crate::node::{Node, TICK};
use crate::raft::{Proposal, position};
use crate::rules::{Obstacle, Prospect, founder};
use crate::seats::{Identity, first_seating};
use crate::store::{decode, encode, off_runtime};
use crate::{ConfirmError, InitError, ProposeError, ReplaceError, StartError, reseating};

/// A call ends with the leadership, so this is reached only when a majority's disks are stalled.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(60);
const STEP_DOWN_TIME_MAX: Duration = Duration::from_secs(3);
const INIT_TIME_MAX: Duration = Duration::from_secs(10);

/// The replicated state. `apply` must depend on nothing but the state and the command.
pub trait Machine: Default + Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    type Command: Clone + Debug + Serialize + DeserializeOwned + Send + Sync + 'static;
    type Outcome: Clone + Debug + Serialize + DeserializeOwned + Send + Sync + 'static;

    fn apply(&mut self, command: Self::Command) -> Self::Outcome;

    /// The roster of workers.
    fn witnesses(&self) -> Vec<Address>;

    /// The newest seating that was logged. See [`Quorum::next_seating`].
    fn seating(&self) -> Option<Seating> {
        None
    }
}

#[derive(Clone, Debug)]
pub struct Config {
    /// This coordinator's address, spelled as the others spell it in their `peers`.
    pub address: Address,
    /// The quorum, with or without this coordinator, until a coordinator has been replaced.
    pub peers: Vec<Address>,
    pub data: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Neither this coordinator nor any that it can reach has been through `init`.
    Unformed,
    /// It does not vote, and its state must not be believed.
    CatchingUp,
    Following {
        leader: Option<Address>,
    },
    /// All of earlier terms is applied. Terms grow, in leaps, and none is led twice.
    Leading {
        cluster: ClusterId,
        term: u64,
    },
}

impl Standing {
    /// The term that this coordinator leads.
    pub fn term(&self) -> Option<u64> {
        match self {
            Self::Leading { term, .. } => Some(*term),
            _ => None,
        }
    }
}

/// One coordinator's part in the quorum. Cheap to clone; it stops when the last clone is dropped.
#[derive(Clone)]
pub struct Quorum<M: Machine> {
    node: Arc<Node<M>>,
    tasks: TaskTracker,
    _stop_on_drop: Arc<DropGuard>,
}

impl<M: Machine> Quorum<M> {
    /// Returns once the disk has been read, without waiting for any peer.
    pub async fn start(config: Config, security: Security) -> Result<Self, StartError> {
        let (first, folder) = (first_seating(&config.address, config.peers)?, config.data.clone());
        let kept = off_runtime(move || Ok(reseating::read(&folder))).await.ok().flatten();
        let seating = kept.unwrap_or(first);
        let node = Arc::new(Node::new(config.address, seating, config.data.clone(), security));
        let may_pass =
            |kind| matches!(kind, io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        let baggage = match node.open_disk().await {
            Err(cause) if !may_pass(cause.kind()) => {
                Err(StartError::Store { path: config.data, cause })?
            }
            baggage => baggage,
        };
        let tasks = TaskTracker::new();
        tasks.spawn(node.clone().run(baggage));
        tasks.close();
        Ok(Self { _stop_on_drop: Arc::new(node.stop.clone().drop_guard()), node, tasks })
    }

    /// Answers a [`Purpose::Quorum`] connection until it ends.
    pub async fn serve(&self, connection: Connection) {
        assert_eq!(connection.purpose(), Purpose::Quorum);
        let served = crate::serve::serve(&self.node, connection);
        if let Some(Err(error)) = self.node.stop.run_until_cancelled(served).await {
            tracing::trace!(%error, "a coordinator's connection ended");
        }
    }

    /// Forms the cluster, or names the one that there already is. A new one is formed only when
    /// every coordinator is up and blank, and no worker has shown a mark.
    pub async fn init(&self) -> Result<ClusterId, InitError> {
        let settled = async {
            loop {
                match self.inspect_for_init().await {
                    Err(InitError::Unsettled) => sleep(TICK).await,
                    outcome => break outcome,
                }
            }
        };
        timeout(INIT_TIME_MAX, settled).await.unwrap_or(Err(InitError::Unsettled))
    }

    async fn inspect_for_init(&self) -> Result<ClusterId, InitError> {
        let node = &self.node;
        if let Some(cluster) = node.statuses().iter().find_map(led_cluster) {
            return Ok(cluster);
        }
        let seats = node.seats();
        let asked =
            seats.peers().map(async |peer| (&peer.address, peer.ask_status(&seats.seating).await));
        let (mut statuses, mut down) = (Vec::from_iter(node.status(&seats)), Vec::new());
        for (peer, answer) in join_all(asked).await {
            match answer {
                Ok(status) => statuses.push(status),
                Err(error) if error.is_misconfiguration() => {
                    let (peer, reason) = (peer.clone(), error.to_string());
                    return Err(InitError::PeerMisconfigured { peer, reason });
                }
                Err(_) => down.push(peer.clone()),
            }
        }
        if let Some(cluster) = statuses.iter().find_map(led_cluster) {
            return Ok(cluster);
        }
        if !down.is_empty() {
            return Err(InitError::PeersDown(down));
        }
        let offers: Vec<_> = statuses.iter().filter_map(Status::offer).cloned().collect();
        match founder(seats.count(), &offers) {
            Prospect::Blank => *node.init_wanted_until.lock() = Instant::now() + INIT_TIME_MAX,
            Prospect::Blocked(Obstacle::Behind { worker, mark })
                if offers.len() == seats.count() =>
            {
                return Err(InitError::AlreadyWitnessed { worker, cluster: mark.cluster });
            }
            _ => {}
        }
        Err(InitError::Unsettled)
    }

    pub fn standing(&self) -> watch::Receiver<Standing> {
        self.node.standing.subscribe()
    }

    /// Logs `command` on a majority and applies it, provided that this happens in `term`.
    pub async fn propose(
        &self,
        term: u64,
        command: M::Command,
    ) -> Result<(M::Outcome, Mark), ProposeError> {
        let member = self.leader_of(term).ok_or(ProposeError::NotLeading)?;
        let proposal = Proposal { term, command: encode(&command).into() };
        let bytes = proposal.command.len();
        if bytes > COMMAND_BYTES_MAX {
            return Err(ProposeError::TooLarge { bytes, bytes_max: COMMAND_BYTES_MAX });
        }
        match self.while_leading(term, member.raft.client_write(proposal)).await {
            Some(Ok(written)) => {
                let outcome = written.data.ok_or(ProposeError::NotLeading)?;
                let outcome = decode(&outcome).expect("this process encoded the outcome");
                Ok((outcome, position(&written.log_id).mark(member.charter.past.cluster)))
            }
            Some(Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_)))) => {
                Err(ProposeError::NotLeading)
            }
            _ => Err(ProposeError::OutcomeUnknown),
        }
    }

    /// Shows that this coordinator still led in `term` after the call began, so that a
    /// [`read`](Self::read) that follows is linearizable. It writes nothing. It is also the last
    /// step in making a commit safe: see the [crate] documentation.
    pub async fn confirm(&self, term: u64) -> Result<Mark, ConfirmError> {
        let member = self.leader_of(term).ok_or(ConfirmError::NotLeading)?;
        let confirmed = self.while_leading(term, member.confirm(&self.node, term)).await;
        confirmed.unwrap_or_else(|| match self.leader_of(term) {
            Some(_) => Err(ConfirmError::NoMajority),
            None => Err(ConfirmError::NotLeading),
        })
    }

    /// Looks at this coordinator's copy of the state, and holds up `apply` meanwhile. The copy
    /// may be blank while it is catching up, so check the standing afterwards.
    pub fn read<R>(&self, look: impl FnOnce(&M) -> R) -> R {
        match self.node.member() {
            Some(member) => member.state.read(look),
            None => look(&M::default()),
        }
    }

    /// Notes the newest mark on a worker's disk. The worker must have had no session since it read
    /// the mark.
    pub fn witness(&self, worker: Address, mark: Option<Mark>) {
        self.node.witness(worker, mark);
    }

    /// The most workers that are asking any one follower where the leader is. A follower that could
    /// not be elected does not count, since a job survives only a few handovers.
    pub fn seekers_elsewhere(&self) -> usize {
        self.most_sought().map_or(0, |(seekers, _)| seekers)
    }

    /// Asks the follower with the most seekers to take over from `term`.
    pub async fn hand_over(&self, term: u64) {
        if let Some((member, (_, heir))) = self.leader_of(term).zip(self.most_sought()) {
            member.raft.trigger().transfer_leader(heir).await.ok();
        }
    }

    /// If this coordinator leads, returns once another does, or none can, or a moment has passed.
    pub async fn step_down(&self) {
        let term = self.node.standing.borrow().term();
        if let Some(member) = term.and_then(|term| self.leader_of(term)) {
            tracing::info!("handing over the lead");
            timeout(STEP_DOWN_TIME_MAX, member.step_down(&self.node)).await.ok();
        }
    }

    pub fn seating(&self) -> Seating {
        self.node.seats().seating.clone()
    }

    /// The coordinators that answer, have caught up, and vote.
    pub fn voters(&self) -> Vec<Address> {
        self.node.voters()
    }

    /// The seating that the leader should log next, or nothing once `new` votes in place of `old`.
    /// `seating` must be one that [`Quorum::seating`] gave, and have been made safe like a commit
    /// since.
    pub async fn next_seating(
        &self,
        seating: &Seating,
        old: &Address,
        new: &Address,
    ) -> Result<Option<Seating>, ReplaceError> {
        self.node.next_seating(seating, old, new).await
    }

    fn most_sought(&self) -> Option<(usize, Identity)> {
        let (member, statuses) = (self.node.member()?, self.node.statuses());
        let voters: Vec<_> = member.metrics().membership_config.voter_ids().collect();
        let heirs = statuses.iter().filter(|it| it.identity != member.identity);
        let heirs = heirs.filter(|it| voters.contains(&it.identity));
        let heirs = heirs.filter_map(|it| Some((it.inside_of(&member.charter)?, it.identity)));
        heirs.filter(|(it, _)| it.is_electable).map(|(it, identity)| (it.seekers, identity)).max()
    }

    /// Stops, and returns once the data folder is free for another start.
    pub async fn shutdown(&self) {
        self.node.stop.cancel();
        self.tasks.wait().await;
    }

    fn leader_of(&self, term: u64) -> Option<Arc<Member<M>>> {
        self.node.member().filter(|_| self.node.standing.borrow().term() == Some(term))
    }

    async fn while_leading<T>(&self, term: u64, work: impl Future<Output = T>) -> Option<T> {
        let mut standing = self.standing();
        tokio::select! {
            biased;
            done = timeout(ANSWER_TIME_MAX, work) => done.ok(),
            _ = standing.wait_for(|standing| standing.term() != Some(term)) => None,
        }
    }
}

/// The cluster that a coordinator knows to have had a leader. A rival `init` may undo any other.
fn led_cluster(status: &Status) -> Option<ClusterId> {
    let (history, has_caught_up) = match &status.place {
        Place::Outside { offer, .. } => (offer.history.as_ref()?, false),
        Place::Inside(inside) => (&inside.charter.past, inside.holds.is_some()),
    };
    (has_caught_up || history.end().is_some()).then_some(history.cluster)
}
