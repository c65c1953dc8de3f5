//! A coordinator between eras: what it offers, and how it gets into one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use lazyjoin_model::{Address, ClusterId, Mark};
use openraft::LogIdOptionExt;
use tokio::time::{Instant, sleep};

use crate::message::Status;
use crate::node::{Node, TICK};
use crate::raft::{Charter, LogId, Membership, Snapshot, SnapshotMeta};
use crate::rules::{Era, History, LISTEN_MIN, Offer, Prospect, founder};
use crate::seats::{Identity, Seats};
use crate::store::{Disk, Stored, encode, replay};
use crate::{Machine, Standing};

/// The disk, what is on it, and the machine that all of its log leads to.
pub(crate) struct Baggage<M> {
    pub disk: Disk,
    stored: Option<Stored>,
    machine: M,
}

pub(crate) struct Outsider {
    pub identity: Identity,
    pub era: Option<Era>,
    /// An era that has said that this identity may enter.
    pub welcome: Option<Arc<Charter>>,
    history: Option<History>,
    roster: BTreeSet<Address>,
}

pub(crate) enum WayIn {
    Join(Arc<Charter>),
    Found { era: Era, voters: BTreeSet<Identity> },
}

/// All that a new member starts from.
pub(crate) struct Entrance {
    pub identity: Identity,
    pub charter: Arc<Charter>,
    /// The log on the disk, if it is of this era.
    pub stored: Option<Stored>,
    /// For the founder, the era's first snapshot.
    pub founding: Option<Snapshot>,
}

impl Outsider {
    pub fn offer(
        &self,
        remembers: bool,
        marks: &BTreeMap<Address, Option<Mark>>,
        listened: Duration,
    ) -> Offer {
        let (history, roster) = (self.history.clone(), self.roster.clone());
        Offer { history, roster, remembers, marks: marks.clone(), listened }
    }
}

impl<M: Machine> Baggage<M> {
    pub fn new(disk: Disk, stored: Option<Stored>) -> io::Result<Self> {
        let machine = stored.as_ref().map(replay).transpose()?.unwrap_or_default();
        Ok(Self { disk, stored, machine })
    }

    pub fn outsider(&self, identity: Identity) -> Outsider {
        Outsider {
            identity,
            era: self.stored.as_ref().map(|stored| stored.charter.era),
            welcome: None,
            history: self.stored.as_ref().map(Stored::history),
            roster: self.machine.witnesses().into_iter().collect(),
        }
    }

    pub fn unpack(mut self, identity: Identity, way_in: WayIn) -> io::Result<(Disk, Entrance)> {
        let history = self.stored.as_ref().map(Stored::history);
        let entrance = match way_in {
            WayIn::Join(charter) => {
                if history
                    .is_some_and(|own| own.end().is_some() && own.cluster != charter.past.cluster)
                {
                    tracing::error!("the quorum's store belongs to another cluster");
                    self.disk = self.disk.set_aside()?;
                }
                let stored = self.stored.filter(|stored| stored.charter == *charter);
                Entrance { identity, charter, stored, founding: None }
            }
            WayIn::Found { era, voters } => {
                let past = history.unwrap_or_else(|| History::new(ClusterId(rand::random())));
                let index = self.stored.as_ref().and_then(Stored::last).next_index();
                let last_log_id = Some(LogId::new_term_index(era.founding_term(), index));
                let voters = openraft::Membership::new_with_defaults(vec![voters], []);
                let last_membership = Membership::new(last_log_id, voters);
                let meta = SnapshotMeta { last_log_id, last_membership };
                let founding = Some(Snapshot { meta, snapshot: encode(&self.machine).into() });
                let charter = Arc::new(Charter { era, founder: identity, past });
                Entrance { identity, charter, stored: None, founding }
            }
        };
        Ok((self.disk, entrance))
    }
}

impl<M: Machine> Node<M> {
    pub(crate) async fn find_way_in(&self, identity: Identity) -> WayIn {
        let (mut told, began) = (None, Instant::now());
        loop {
            if let Some(charter) = self.welcome() {
                return WayIn::Join(charter);
            }
            let seats = self.seats();
            let statuses = self.statuses_in(&seats);
            let is_formed = statuses.iter().any(|status| status.era().is_some());
            self.stand(if is_formed { Standing::CatchingUp } else { Standing::Unformed });

            let outsiders: Vec<_> = statuses.iter().filter(|it| it.offer().is_some()).collect();
            let offers: Vec<_> = outsiders.iter().filter_map(|it| it.offer().cloned()).collect();
            let may_found = match founder(seats.count(), &offers) {
                Prospect::Founder(at) => outsiders[at].identity == identity,
                // A client asks every coordinator at once, and rival eras would split the majority.
                Prospect::Blank => identity.seat() == 0 && statuses.iter().any(Status::wants_init),
                Prospect::Blocked(obstacle) => {
                    let kind = Some(std::mem::discriminant(&obstacle));
                    if began.elapsed() > 2 * LISTEN_MIN
                        && std::mem::replace(&mut told, kind) != kind
                    {
                        tracing::warn!("the quorum cannot form yet: {obstacle}");
                    }
                    false
                }
            };
            if may_found && self.are_still_outside(&seats, &outsiders).await {
                return self.founding(&statuses, &outsiders);
            }
            sleep(TICK).await;
        }
    }

    /// An identity is outside from its birth until it enters an era. So if each still is, there was
    /// one moment when all were, and from that moment no earlier era has had a majority.
    async fn are_still_outside(&self, seats: &Seats, outsiders: &[&Status]) -> bool {
        let others =
            outsiders.iter().map(|it| it.identity).filter(|it| Some(it.seat()) != seats.own);
        let checks = others.map(async |identity| {
            let status = seats.ask_status(identity.seat()).await;
            status.is_ok_and(|status| status.identity == identity && status.offer().is_some())
        });
        join_all(checks).await.into_iter().all(|still| still)
            && self.seats().seating == seats.seating
    }

    fn founding(&self, statuses: &[Status], outsiders: &[&Status]) -> WayIn {
        let clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let era = Era::after(statuses.iter().filter_map(Status::era).max(), clock, rand::random());
        let voter = |seat| {
            let mut identities = outsiders.iter().map(|outsider| outsider.identity);
            identities.find(|identity| identity.seat() == seat).unwrap_or(Identity::vacant(seat))
        };
        tracing::info!(era = era.0, present = outsiders.len(), "founding an era of the quorum");
        WayIn::Found { era, voters: (0..self.seats().count()).map(voter).collect() }
    }
}
