//! A job's byte counts, as its heartbeats report them.

use std::sync::{Arc, Mutex};

use lazyjoin_model::Traffic;

use crate::pool::lock;

#[derive(Clone, Default)]
pub struct Counters(Arc<Mutex<Traffic>>);

impl Counters {
    pub fn count(&self, change: impl FnOnce(&mut Traffic)) {
        change(&mut lock(&self.0));
    }

    pub fn total(&self) -> Traffic {
        *lock(&self.0)
    }
}

/// Bytes that came over the network. However they come to be dropped, they then count as resent,
/// unless they have become part of a segment.
pub struct Receipt {
    counters: Counters,
    bytes: u64,
}

impl Receipt {
    pub fn new(counters: Counters) -> Receipt {
        Receipt { counters, bytes: 0 }
    }

    pub fn shuffled(&mut self, bytes: u64) {
        self.bytes += bytes;
        self.counters.count(|traffic| traffic.shuffled_bytes += bytes);
    }

    pub fn copied(&mut self, bytes: u64) {
        self.bytes += bytes;
        self.counters.count(|traffic| traffic.copied_bytes += bytes);
    }

    pub fn absorb(&mut self, mut other: Receipt) {
        self.bytes += std::mem::take(&mut other.bytes);
    }

    /// The bytes are in a synced segment.
    pub fn settle(mut self) {
        self.bytes = 0;
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        self.counters.count(|traffic| traffic.resent_bytes += self.bytes);
    }
}
