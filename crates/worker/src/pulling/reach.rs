//! Which peers to avoid for now, because transfers from them have failed.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use lazyjoin_model::WorkerId;

/// Doubles with each failure in a row.
const BACKOFF_MIN: Duration = Duration::from_millis(50);
const BACKOFF_MAX: Duration = Duration::from_secs(4);
/// How long a peer is avoided by all other pulls while one finds out whether it is back.
const TRIAL: Duration = Duration::from_secs(4);
const REPORTED_FOR: Duration = Duration::from_secs(5);
const REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// A refusal most often means that news of the sources is on its way. So many in a row do not.
const REFUSALS_REPORTED: u32 = 5;
const STRIKES_SUSPECT: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Whole {
        bytes: u64,
    },
    /// The peer answered, but could not serve the request.
    Refused,
    Broken,
}

#[derive(Default)]
pub struct Reach {
    /// The peers whose last transfer failed.
    troubles: BTreeMap<WorkerId, Trouble>,
    changed: bool,
}

struct Trouble {
    strikes: u32,
    at: Instant,
    is_reported: bool,
    avoided_until: Option<Instant>,
}

impl Trouble {
    fn is_suspect(&self) -> bool {
        self.is_reported && self.strikes >= STRIKES_SUSPECT
    }
}

impl Reach {
    pub fn note(&mut self, peer: WorkerId, outcome: Outcome, now: Instant) {
        let before = (self.avoids(peer), self.suspects(peer));
        let earlier = self.troubles.remove(&peer).map_or(0, |trouble| trouble.strikes);
        if !matches!(outcome, Outcome::Whole { .. }) {
            let backoff = (BACKOFF_MIN * (1 << earlier.min(16))).min(BACKOFF_MAX);
            let (strikes, avoided_until) = (earlier + 1, Some(now + backoff));
            let is_reported = outcome == Outcome::Broken || strikes >= REFUSALS_REPORTED;
            self.troubles.insert(peer, Trouble { strikes, at: now, is_reported, avoided_until });
        }
        self.changed |= before != (self.avoids(peer), self.suspects(peer));
    }

    /// A pull from `peer` is starting.
    pub fn try_again(&mut self, peer: WorkerId, now: Instant) {
        if let Some(trouble) = self.troubles.get_mut(&peer) {
            trouble.avoided_until = Some(now + TRIAL);
            self.changed = true;
        }
    }

    pub fn expire(&mut self, now: Instant) {
        self.troubles.retain(|_, trouble| {
            self.changed |= trouble.avoided_until.take_if(|until| *until <= now).is_some();
            let is_kept = trouble.avoided_until.is_some() || now - trouble.at < REMEMBERED_FOR;
            self.changed |= !is_kept && trouble.is_suspect();
            is_kept
        });
    }

    pub fn avoids(&self, peer: WorkerId) -> bool {
        self.troubles.get(&peer).is_some_and(|trouble| trouble.avoided_until.is_some())
    }

    /// Whether the peer has failed so often that only splits with no other source should try it.
    /// Each try can hold up a claim for a whole time-out.
    pub fn suspects(&self, peer: WorkerId) -> bool {
        self.troubles.get(&peer).is_some_and(Trouble::is_suspect)
    }

    /// Whether it has changed its mind about anyone since the last call.
    pub fn take_changed(&mut self) -> bool {
        std::mem::take(&mut self.changed)
    }

    pub fn strikes(&self, peer: WorkerId) -> u32 {
        self.troubles.get(&peer).map_or(0, |trouble| trouble.strikes)
    }

    /// The peers that failed lately, or that failed and are still `awaited` in a new attempt. So are
    /// those that are avoided: claims wait for them, even if that attempt has been abandoned.
    pub fn unreachable(
        &self,
        now: Instant,
        awaited: impl Fn(WorkerId) -> bool,
    ) -> impl Iterator<Item = WorkerId> {
        self.troubles.iter().filter_map(move |(&peer, trouble)| {
            let is_fresh = now - trouble.at < REPORTED_FOR || self.avoids(peer) || awaited(peer);
            (trouble.is_reported && is_fresh).then_some(peer)
        })
    }
}
