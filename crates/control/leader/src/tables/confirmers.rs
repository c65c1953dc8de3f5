//! The rule for when a holder's word for its copies counts. Every job that reports a table on the
//! workers as safe goes by it: a join, a load, a refresh and an attach.
//!
//! A confirmation belongs to the session in which it was given, since the worker may be dead or have
//! another disk once that has ended. It does not count while the worker is silent. And a commit may rest
//! on it only while it is fresh, since the wait for another holder or for a copy may have been long.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_catalog::Incarnations;
use lazyjoin_model::WorkerId;

use crate::cluster::views::Observer;

const FRESH_FOR: Duration = Duration::from_millis(500);
/// After so many renewals, the holders are taken to be slow, and older confirmations are accepted.
const STRICT_RENEWALS: u32 = 2;

/// The holders that have confirmed their copies for one job. `T` says which copies each has confirmed.
pub(crate) struct Confirmers<T> {
    given: BTreeMap<WorkerId, Confirmation<T>>,
    /// The age up to which a confirmation is fresh, if its holder's heartbeats keep coming.
    age_max: Duration,
    renewals: u32,
}

struct Confirmation<T> {
    session: Option<u64>,
    given_at: Duration,
    covers: T,
}

impl<T> Default for Confirmers<T> {
    fn default() -> Self {
        Confirmers { given: BTreeMap::new(), age_max: FRESH_FOR, renewals: 0 }
    }
}

impl<T> Confirmers<T> {
    /// Questions end with their session, so an answer is always from the holder's present one.
    pub fn confirm(&mut self, holder: WorkerId, covers: T, cluster: Observer) {
        let (session, given_at) = (cluster.outbox.session_of(holder), cluster.fleet.now());
        self.given.insert(holder, Confirmation { session, given_at, covers });
    }

    pub fn withdraw(&mut self, holder: WorkerId) {
        self.given.remove(&holder);
    }

    pub fn amend(&mut self, holder: WorkerId, change: impl FnOnce(&mut T)) {
        self.given.entry(holder).and_modify(|it| change(&mut it.covers));
    }

    /// What the holder has confirmed in its present session, though it may be silent now.
    pub fn in_session(&self, holder: WorkerId, cluster: Observer) -> Option<&T> {
        let given = self.given.get(&holder)?;
        (given.session? == cluster.outbox.session_of(holder)?).then_some(&given.covers)
    }

    /// What the holder has confirmed, if that still counts.
    pub fn counted(&self, holder: WorkerId, cluster: Observer) -> Option<&T> {
        self.in_session(holder, cluster).filter(|_| cluster.fleet.is_live(holder))
    }

    pub fn all_counted(&self, cluster: Observer) -> impl Iterator<Item = (WorkerId, &T)> {
        self.given.keys().filter_map(move |&it| Some((it, self.counted(it, cluster)?)))
    }

    /// Those of the holders that count, for the catalog to check as it applies the commit.
    pub fn incarnations(&self, cluster: Observer) -> Incarnations {
        let roster = cluster.catalog().roster();
        self.all_counted(cluster).map(|(holder, _)| (holder, roster[holder].incarnation)).collect()
    }

    /// Drops the confirmations that are too old to commit on, and returns whether there were any. Call it
    /// when there are enough, and commit if there still are.
    ///
    /// Holders that always answer far apart must not put the commit off for ever, so the limits grow
    /// with the renewals. They are never lifted, since the next wait may be much longer.
    pub fn drop_stale(&mut self, cluster: Observer) -> bool {
        self.given.retain(|&holder, it| it.session == cluster.outbox.session_of(holder));
        let (fleet, age_max) = (cluster.fleet, self.age_max);
        let silence_max = FRESH_FOR + fleet.heartbeat_interval() * self.renewals;
        let age = |it: &Confirmation<T>| fleet.now() - it.given_at;
        let stale = self.given.extract_if(.., |&holder, it| {
            age(it) > age_max || age(it).min(fleet.silence(holder)) > silence_max
        });
        let Some(oldest) = stale.map(|(_, it)| age(&it)).max() else { return false };
        self.renewals += 1;
        if self.renewals >= STRICT_RENEWALS {
            self.age_max = age_max.max(2 * oldest);
        }
        true
    }

    /// Whether every holder counts, and has been heard from since about this time. It takes the place
    /// of [`Self::drop_stale`] where the question is too costly to ask again.
    pub fn are_all_heard_since(&self, at: Duration, cluster: Observer) -> bool {
        let fleet = cluster.fleet;
        self.given.iter().all(|(&holder, it)| {
            let heard_at = it.given_at.max(fleet.now() - fleet.silence(holder));
            self.counted(holder, cluster).is_some() && heard_at + FRESH_FOR >= at
        })
    }
}
