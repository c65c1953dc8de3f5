//! The workers' list of coordinators, for coordinators whose disks have forgotten a replacement.
//!
//! A worker's list has no version, and may be old. So it never displaces a list whose coordinators are all
//! there, and it is stored only at an operator's `recover`.

use futures::future::join_all;
use lazyjoin_model::{Address, Membership, WitnessedPosition};
use parking_lot::Mutex;

use crate::StateMachine;
use crate::message::{Reply, Request};
use crate::peer::CallError;
use crate::pending::evidence;
use crate::rules::{has_outdated_members, remembered};
use crate::supervisor::Supervisor;

/// The latest position of any worker that knows of a replacement, and the coordinators that it names.
#[derive(Default)]
pub(crate) struct Hearsay(Mutex<Option<(WitnessedPosition, Vec<Address>)>>);

impl Hearsay {
    pub fn hear(&self, position: WitnessedPosition, named: &[Address]) {
        let mut latest = self.0.lock();
        if !named.is_empty() && latest.as_ref().is_none_or(|it| it.0 <= position) {
            *latest = Some((position, named.to_vec()));
        }
    }

    /// The list as version 0 of so many seats, if it has one for `own`. In mid-replacement one is vacant.
    fn list(&self, own: &Address, seats: usize) -> Option<(WitnessedPosition, Membership)> {
        let (position, mut named) = self.0.lock().clone()?;
        named.sort();
        named.dedup();
        let fits = named.contains(own) && (seats - 1..=seats).contains(&named.len());
        let members = named.into_iter().map(Some).chain([None]).take(seats).collect();
        fits.then_some((position, Membership { version: 0, cluster: None, members }))
    }
}

impl<M: StateMachine> Supervisor<M> {
    /// Chooses between `--peers` and the workers' list, while no logged membership overrides both. The
    /// choice depends only on who answers now, so the order in which coordinators start does not matter.
    pub async fn choose_peers(&self) {
        let Some((_, named)) = self.hearsay.list(self.membership.address(), self.size) else {
            return;
        };
        let given = &self.membership.given;
        if self.members().membership.version > 0 {
            return;
        }
        let is_agreed = |lists: Vec<Membership>| lists.iter().all(|it| it == given);
        let chosen = if self.suits_log(given) && self.given_to(given).await.is_some_and(is_agreed) {
            given
        } else if self.given_to(&named).await.is_some() {
            &named
        } else {
            return;
        };
        if self.suits_log(chosen) {
            self.membership.assume(chosen.clone()).await;
        }
    }

    /// Adopts the workers' list if the logs here are from before it, and every coordinator on it answers.
    /// The others then adopt it from this one.
    pub async fn recall_members(&self) {
        let Some((position, named)) = self.hearsay.list(self.membership.address(), self.size)
        else {
            return;
        };
        let present = self.members();
        let (ours, statuses) = (&present.membership, self.statuses_in(&present));
        let names_others = named.members.iter().any(|it| !ours.members.contains(it));
        if statuses.iter().any(|it| it.active().is_some())
            || !has_outdated_members(&evidence(&present, &statuses), position, names_others)
        {
            return;
        }
        let named = self.membership.peers_in(named);
        for answer in join_all(named.peers().map(|peer| peer.ask_status(ours))).await {
            match answer {
                Err(CallError::OtherMembership(theirs)) if theirs.version > ours.version => {
                    return self.adopt_from_peer(theirs).await;
                }
                Ok(_) | Err(CallError::OtherMembership(_) | CallError::Absent) => {}
                Err(_) => return,
            }
        }
        self.membership.adopt(remembered(named.membership, position)).await;
    }

    /// The lists with which the other coordinators on this one were started, if all of them answer.
    async fn given_to(&self, list: &Membership) -> Option<Vec<Membership>> {
        let members = self.membership.peers_in(list.clone());
        let replies = join_all(members.peers().map(|peer| peer.call(&Request::Given, &[]))).await;
        let given = |reply| if let Ok(Reply::Given(it)) = reply { Some(it) } else { None };
        replies.into_iter().map(given).collect()
    }
}
