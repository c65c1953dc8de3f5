//! Tracks the peers from which transfers have failed.
//!
//! After each failure a peer is *avoided* for a backoff, during which no pull asks it. After repeated
//! failures it is also *suspect*, and is asked only for splits that have no other source. One transfer
//! that succeeds clears its record.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use lazyjoin_model::WorkerId;
use lazyjoin_protocol::session::FAILURES_REPORTED_FOR;

/// Doubles with each failure in a row.
const BACKOFF_MIN: Duration = Duration::from_millis(50);
const BACKOFF_MAX: Duration = Duration::from_secs(4);
/// How long a peer is avoided by all other pulls while one finds out whether it is back.
const TRIAL: Duration = Duration::from_secs(4);
const REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// A refusal usually means that the leader's update of the sources is still on its way. This many in a
/// row mean something else, and are reported.
const REFUSALS_REPORTED: u32 = 5;
const FAILURES_SUSPECT: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The answer arrived in full.
    Whole { bytes: u64 },
    /// The peer answered, but could not serve the request.
    Refused,
    /// The peer could not be reached, fell silent, or broke the protocol.
    Broken,
}

#[derive(Default)]
pub struct PeerHealth {
    /// The peers whose last transfer failed.
    failing: BTreeMap<WorkerId, Failures>,
    changed: bool,
}

struct Failures {
    /// How many there have been in a row, and when the last one was.
    failures: u32,
    at: Instant,
    is_reported: bool,
    avoided_until: Option<Instant>,
}

impl Failures {
    fn is_suspect(&self) -> bool {
        self.is_reported && self.failures >= FAILURES_SUSPECT
    }
}

impl PeerHealth {
    pub fn note(&mut self, peer: WorkerId, outcome: Outcome, now: Instant) {
        let before = (self.avoids(peer), self.suspects(peer));
        let earlier = self.failing.remove(&peer).map_or(0, |record| record.failures);
        if !matches!(outcome, Outcome::Whole { .. }) {
            let backoff = (BACKOFF_MIN * (1 << earlier.min(16))).min(BACKOFF_MAX);
            let (failures, avoided_until) = (earlier + 1, Some(now + backoff));
            let is_reported = outcome == Outcome::Broken || failures >= REFUSALS_REPORTED;
            self.failing.insert(peer, Failures { failures, at: now, is_reported, avoided_until });
        }
        self.changed |= before != (self.avoids(peer), self.suspects(peer));
    }

    /// A pull from `peer` is starting. If the peer has been failing, no other pull is risked meanwhile.
    pub fn note_attempt(&mut self, peer: WorkerId, now: Instant) {
        if let Some(record) = self.failing.get_mut(&peer) {
            record.avoided_until = Some(now + TRIAL);
            self.changed = true;
        }
    }

    /// Ends the backoffs that are over, and forgets old failures.
    pub fn expire(&mut self, now: Instant) {
        self.failing.retain(|_, record| {
            self.changed |= record.avoided_until.take_if(|until| *until <= now).is_some();
            let is_kept = record.avoided_until.is_some() || now - record.at < REMEMBERED_FOR;
            self.changed |= !is_kept && record.is_suspect();
            is_kept
        });
    }

    pub fn avoids(&self, peer: WorkerId) -> bool {
        self.failing.get(&peer).is_some_and(|record| record.avoided_until.is_some())
    }

    /// Whether the peer has failed so often that only splits with no other source should try it.
    /// Each try can hold up a task for a whole time-out.
    pub fn suspects(&self, peer: WorkerId) -> bool {
        self.failing.get(&peer).is_some_and(Failures::is_suspect)
    }

    /// Whether any peer has begun or ceased to be avoided or suspect since the last call.
    pub fn take_changed(&mut self) -> bool {
        std::mem::take(&mut self.changed)
    }

    pub fn failures(&self, peer: WorkerId) -> u32 {
        self.failing.get(&peer).map_or(0, |record| record.failures)
    }

    /// The peers that failed lately, or that failed and are still `awaited` in a new attempt. So are
    /// those that are avoided: tasks wait for them, even if that attempt has been abandoned.
    pub fn unreachable(
        &self,
        now: Instant,
        awaited: impl Fn(WorkerId) -> bool,
    ) -> impl Iterator<Item = WorkerId> {
        self.failing.iter().filter_map(move |(&peer, record)| {
            let is_fresh =
                now - record.at < FAILURES_REPORTED_FOR || self.avoids(peer) || awaited(peer);
            (record.is_reported && is_fresh).then_some(peer)
        })
    }
}
