//! A coordinator inside an era: one openraft node, from its first moment to its last.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::storage::RaftLogStorage;
use openraft::{Instant as _, LogIdOptionExt};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::barrier::Barrier;
use crate::message::{Inside, Place, Status};
use crate::network::Network;
use crate::node::{Node, TICK};
use crate::outside::Entrance;
use crate::peer::Peer;
use crate::raft::{Charter, Metrics, Raft, Vote, position, settings};
use crate::rules::{Colleague, Guidance, Position, can_elect, era_is_over, majority};
use crate::seats::{Identity, Seat, Seats};
use crate::store::{Log, State, Stored, Writer};
use crate::{Machine, Standing};

/// A leader that has not heard from a majority for this long stops acting as one.
const LEADER_SILENCE_MAX: Duration = Duration::from_secs(3);
/// A follower stops sending callers to a leader that has been silent for this long.
const FOLLOWER_SILENCE_MAX: Duration = Duration::from_secs(1);

pub(crate) struct Member<M: Machine> {
    pub identity: Identity,
    pub charter: Arc<Charter>,
    pub raft: Raft<M>,
    pub state: State<M>,
    /// The identities that may enter the era.
    pub welcomes: Mutex<BTreeMap<Seat, Identity>>,
    pub barrier: Barrier,
    /// The last term in which it stopped being [`Standing::Leading`]. It never is again in that
    /// term, so a caller that is told to lead knows that none of its proposals is still under way.
    pub spent_term: Mutex<Option<u64>>,
    writer: Writer,
    is_alone: bool,
}

impl<M: Machine> Member<M> {
    pub async fn enter(node: &Node<M>, writer: Writer, entrance: Entrance) -> io::Result<Self> {
        let Entrance { identity, charter, stored, founding } = entrance;
        let mut log = Log::new(writer.clone(), stored.as_ref())?;
        // A leader older than the log's last entry must not be allowed to cut it.
        let last_term = stored.as_ref().and_then(Stored::last).map(|last| position(&last).term);
        let term = last_term.unwrap_or(charter.era.founding_term());
        log.save_vote(&Vote::new(term, Identity::vacant(identity.seat()))).await?;

        let mut welcomes = BTreeMap::new();
        if let Some(first) = &founding {
            log.begin_with(first);
            welcomes
                .extend(first.meta.last_membership.voter_ids().map(|voter| (voter.seat(), voter)));
        }
        let state = State::new(writer.clone(), founding.or(stored.map(|it| it.snapshot))).await?;
        let network =
            Network { seats: node.seats.subscribe(), from: identity, founder: charter.founder };
        let raft = Raft::new(identity, settings(), network, log, state.clone()).await;
        Ok(Self {
            identity,
            charter,
            raft: raft.map_err(io::Error::other)?,
            state,
            welcomes: Mutex::new(welcomes),
            barrier: Barrier::default(),
            spent_term: Mutex::new(None),
            writer,
            is_alone: node.seats().count() == 1,
        })
    }

    /// Returns when the era is over, or with an error when the disk or Raft has failed.
    pub async fn serve(&self, node: &Node<M>) -> io::Result<()> {
        tokio::select! {
            ended = self.watch(node) => ended,
            never = self.lead(node) => match never {},
            never = self.follow_seating(node) => match never {},
        }
    }

    async fn watch(&self, node: &Node<M>) -> io::Result<()> {
        let mut changes = self.raft.server_metrics();
        let mut applies = self.raft.metrics();
        let (mut guided_at, mut last_snapshot) = (Instant::now(), None);
        let mut should_campaign = self.charter.founder == self.identity;
        loop {
            let metrics = self.metrics();
            metrics.running_state.clone().map_err(io::Error::other)?;
            if !self.writer.is_healthy() {
                return Err(io::Error::other("the disk does not complete writes"));
            }
            self.publish_standing(node, &metrics);

            let heard_at = self.silence(&metrics).and_then(|it| Instant::now().checked_sub(it));
            guided_at = guided_at.max(heard_at.unwrap_or(guided_at));
            let statuses = node.statuses();
            let colleagues: Vec<_> = statuses.iter().map(|status| self.colleague(status)).collect();
            let voters = metrics.membership_config.get_joint_config();
            if era_is_over(node.seats().count(), voters, &colleagues, guided_at.elapsed()) {
                tracing::warn!("this era of the quorum cannot elect a leader any more");
                return Ok(());
            }

            // A trigger fails only once Raft has stopped, which the next turn reports.
            let entered = statuses.iter().filter(|it| it.inside_of(&self.charter).is_some());
            if should_campaign && entered.count() >= majority(node.seats().count()) {
                should_campaign = false;
                self.raft.trigger().elect(true).await.ok();
            }
            if self.state.wants_snapshot() {
                self.raft.trigger().snapshot().await.ok();
            }
            // Purging lags by one snapshot, so a follower that is a little behind needs none.
            if metrics.snapshot != last_snapshot
                && let Some(index) = std::mem::replace(&mut last_snapshot, metrics.snapshot).index()
            {
                self.raft.trigger().purge_log(index).await.ok();
            }

            let is_about_to_lead =
                metrics.state.is_leader() && node.standing.borrow().term().is_none();
            let news = async {
                if is_about_to_lead { applies.changed().await } else { changes.changed().await }
            };
            if let Ok(Err(stopped)) = timeout(TICK, news).await {
                return Err(io::Error::other(stopped));
            }
        }
    }

    fn publish_standing(&self, node: &Node<M>, metrics: &Metrics) {
        let term = metrics.current_term;
        let applied = self.state.applied();
        let votes = applied.last_membership.voter_ids().any(|voter| voter == self.identity);
        let may_lead = applied.last_log_id.is_some_and(|last| position(&last).term == term)
            && *self.spent_term.lock() != Some(term);
        let standing = match self.guidance(metrics) {
            Guidance::Leading if may_lead => {
                Standing::Leading { cluster: self.charter.past.cluster, term }
            }
            _ if !votes || !self.has_caught_up() => Standing::CatchingUp,
            Guidance::Led => {
                let seat = metrics
                    .current_leader
                    .map(Identity::seat)
                    .filter(|&it| it != self.identity.seat());
                Standing::Following {
                    leader: seat.and_then(|it| node.seats().seating.seats.get(it).cloned()?),
                }
            }
            _ => Standing::Following { leader: None },
        };
        let led_term = node.standing.borrow().term();
        if led_term.is_some() && led_term != standing.term() {
            *self.spent_term.lock() = led_term;
        }
        node.stand(standing);
    }

    pub fn metrics(&self) -> Metrics {
        self.raft.metrics().borrow_watched().clone()
    }

    /// How long ago a follower heard from a leader, or a leader from a majority.
    fn silence(&self, metrics: &Metrics) -> Option<Duration> {
        match metrics.state.is_leader() {
            true if self.is_alone => Some(Duration::ZERO),
            true => metrics.last_quorum_acked.map(|at| at.elapsed()),
            false => metrics.last_leader_contact.map(|at| at.elapsed()),
        }
    }

    pub fn guidance(&self, metrics: &Metrics) -> Guidance {
        match (metrics.state.is_leader(), self.silence(metrics)) {
            (true, Some(silence)) if silence < LEADER_SILENCE_MAX => Guidance::Leading,
            (false, Some(silence)) if silence < FOLLOWER_SILENCE_MAX => Guidance::Led,
            _ => Guidance::Leaderless,
        }
    }

    /// Whether it has applied something that was committed after its identity was drawn.
    pub fn has_caught_up(&self) -> bool {
        let applied = self.state.applied();
        applied.last_membership.get_node(&self.identity).is_some()
            && applied.last_log_id.is_some_and(|last| position(&last).is_led())
    }

    pub fn holds(&self) -> Option<Position> {
        self.writer.synced().filter(|_| self.has_caught_up())
    }

    /// The voters that answer and have caught up.
    pub fn voters<'a>(&self, statuses: &'a [Status]) -> impl Iterator<Item = &'a Status> {
        let voters: Vec<_> = self.metrics().membership_config.voter_ids().collect();
        statuses.iter().filter(move |status| {
            voters.contains(&status.identity)
                && status.inside_of(&self.charter).is_some_and(|inside| inside.holds.is_some())
        })
    }

    pub fn status(&self, seats: &Seats, seekers: usize) -> Status {
        let (metrics, others) = (self.metrics(), seats.peers().filter_map(Peer::status));
        let present = others.map(|other| other.identity).chain([self.identity]).collect();
        let inside = Inside {
            seekers,
            is_electable: can_elect(metrics.membership_config.get_joint_config(), &present),
            charter: self.charter.clone(),
            guidance: self.guidance(&metrics),
            holds: self.holds(),
        };
        Status { identity: self.identity, place: Place::Inside(inside) }
    }

    fn colleague(&self, status: &Status) -> Colleague {
        let here = status.inside_of(&self.charter);
        Colleague {
            identity: (here.is_some() || status.offer().is_some()).then_some(status.identity),
            guidance: here.map_or(Guidance::Leaderless, |inside| inside.guidance),
        }
    }
}
