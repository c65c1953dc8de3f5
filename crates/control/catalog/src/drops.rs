//! Which request dropped each version, so that of several drops exactly one succeeds, however often
//! each is sent.
//!
//! A version may have been replaced since a client looked it up. A drop then follows the versions that
//! [continue](lazyjoin_model::Lineage) it, and is of the last. If a job has begun the table anew since, the
//! first drop still succeeds, and takes its place in the order just before that job, whose table it never touches.

use std::collections::VecDeque;

use lazyjoin_model::JobId;
use serde::{Deserialize, Serialize};

/// As many as there are tombstones.
const DROPS_MAX: usize = 20_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Drops {
    /// Oldest first.
    latest: VecDeque<Entry>,
    /// Drops up to this sequence may be missing.
    forgotten_until: u64,
    /// See [`TableCommand::DropsConfirmed`](crate::TableCommand::DropsConfirmed).
    confirmed_until: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Entry {
    sequence: u64,
    version: JobId,
    token: u64,
}

impl Drops {
    fn of(&self, version: JobId) -> Option<&Entry> {
        self.latest.iter().rev().find(|it| it.version == version)
    }

    /// The token of the request that dropped the version, if that is remembered.
    pub fn token_of(&self, version: JobId) -> Option<u64> {
        self.of(version).map(|it| it.token)
    }

    /// Whether the version's drop has been confirmed ahead of the commits before it.
    pub fn is_confirmed_early(&self, version: JobId) -> bool {
        self.is_dropped_by(version, self.confirmed_until)
    }

    /// Each version, with the sequence of its drop.
    pub(crate) fn all(&self) -> impl Iterator<Item = (JobId, u64)> {
        self.latest.iter().map(|it| (it.version, it.sequence))
    }

    pub(crate) fn is_dropped_by(&self, version: JobId, sequence: u64) -> bool {
        self.of(version).is_some_and(|it| it.sequence <= sequence)
    }

    pub(crate) fn remembers_all_from(&self, sequence: u64) -> bool {
        sequence > self.forgotten_until
    }

    pub(crate) fn note(&mut self, version: JobId, token: u64, sequence: u64) {
        if self.of(version).is_some() {
            return;
        }
        self.latest.push_back(Entry { sequence, version, token });
        if self.latest.len() > DROPS_MAX
            && let Some(oldest) = self.latest.pop_front()
        {
            self.forget_until(oldest.sequence);
        }
    }

    pub(crate) fn forget_until(&mut self, sequence: u64) {
        self.forgotten_until = self.forgotten_until.max(sequence);
    }

    pub(crate) fn confirm_until(&mut self, sequence: u64) {
        self.confirmed_until = self.confirmed_until.max(sequence);
    }
}
