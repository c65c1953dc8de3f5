//! Pairs of workers between which nothing seems to pass, and workers from which nobody gets anything.
//!
//! A transfer over a silent cut takes many seconds to fail, and a copy can nearly always go elsewhere.
//! So a pair is suspected until bytes pass between them again, which the pulls of any join will show.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_model::WorkerId;
use lazyjoin_protocol::session::Flow;

use super::{STUCK_AFTER, SUSPECTED_AFTER};
use crate::by_worker::ByWorker;

#[derive(Clone, Debug, Default)]
pub(crate) struct Cuts {
    /// How long each pair has waited since its last byte. A connection needs both directions.
    waits: BTreeMap<[WorkerId; 2], Duration>,
    senders: ByWorker<Option<EmptyWait>>,
}

/// How a worker's peers have waited for it since any of them last got a byte.
#[derive(Clone, Debug)]
struct EmptyWait {
    peers: BTreeSet<WorkerId>,
    first_at: Duration,
    last_at: Duration,
    total: Duration,
    /// Whether a join that stands still has found this wait long enough.
    is_enough: bool,
}

impl Cuts {
    /// `flows` are those of the last `interval`.
    pub fn hear(
        &mut self,
        worker: WorkerId,
        interval: Duration,
        flows: &[Flow],
        unreachable: &[WorkerId],
    ) {
        for &peer in unreachable {
            let waited = self.waits.entry(pair(worker, peer)).or_default();
            *waited = SUSPECTED_AFTER.max(*waited);
        }
        for flow in flows {
            if flow.bytes > 0 {
                self.waits.remove(&pair(worker, flow.from));
            } else {
                // A flow's own wait is weighted by size, and summed over its transfers.
                *self.waits.entry(pair(worker, flow.from)).or_default() += interval;
            }
        }
    }

    /// `flows` are those that `peer` has just reported.
    pub fn note_senders(&mut self, peer: WorkerId, flows: &[Flow], now: Duration) {
        for &Flow { from, bytes, waited_micros } in flows {
            if bytes > 0 {
                self.senders[from] = None;
            } else {
                let (peers, total, is_enough) = Default::default();
                let first = EmptyWait { peers, first_at: now, last_at: now, total, is_enough };
                let wait = self.senders[from].get_or_insert(first);
                wait.peers.insert(peer);
                wait.last_at = now;
                wait.total += Duration::from_micros(waited_micros.into());
            }
        }
    }

    /// Gives the verdict against each worker for which several peers have waited in vain for over `wait_max`.
    pub fn hasten_verdicts(&mut self, wait_max: Duration) {
        for wait in self.senders.values_mut().flatten() {
            wait.is_enough |=
                wait.peers.len() > 1 && wait.total.min(wait.last_at - wait.first_at) > wait_max;
        }
    }

    /// Drops each old verdict that some of the `live` workers have had no part in. It may be only those
    /// who wait that are cut off, and they would keep it up for ever by asking, while no other did.
    pub fn doubt_senders(&mut self, live: &[WorkerId], now: Duration) {
        for &sender in live {
            let has_tried = |wait: &EmptyWait, peer| peer == sender || wait.peers.contains(&peer);
            self.senders[sender].take_if(|wait| {
                now - wait.first_at > STUCK_AFTER && !live.iter().all(|&peer| has_tried(wait, peer))
            });
        }
    }

    /// Nobody asks much of a worker that serves nobody, so that verdict lapses by itself.
    pub fn forget_senders(
        &mut self,
        now: Duration,
        age: Duration,
        is_absent: impl Fn(WorkerId) -> bool,
    ) {
        for (worker, wait) in self.senders.iter_mut() {
            wait.take_if(|wait| is_absent(worker) || now - wait.last_at > age);
        }
    }

    /// Whether its peers have waited in vain, for as long as makes two of them suspect a cut.
    pub fn serves_nobody(&self, worker: WorkerId) -> bool {
        self.senders[worker].as_ref().is_some_and(|wait| {
            wait.is_enough
                || (wait.total > 2 * SUSPECTED_AFTER
                    && wait.last_at - wait.first_at > SUSPECTED_AFTER)
        })
    }

    pub fn may_be_cut(&self, one: WorkerId, other: WorkerId) -> bool {
        self.waited(one, other) >= SUSPECTED_AFTER
    }

    pub fn waited(&self, one: WorkerId, other: WorkerId) -> Duration {
        self.waits.get(&pair(one, other)).copied().unwrap_or_default()
    }
}

fn pair(one: WorkerId, other: WorkerId) -> [WorkerId; 2] {
    [one.min(other), one.max(other)]
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: WorkerId = WorkerId(0);
    const B: WorkerId = WorkerId(1);
    const SECOND: Duration = Duration::from_secs(1);

    fn second_of(from: WorkerId, bytes: u64) -> [Flow; 1] {
        [Flow { from, bytes, waited_micros: 1_000_000 }]
    }

    #[test]
    fn a_reported_cut_is_remembered_both_ways_until_bytes_pass() {
        let mut cuts = Cuts::default();
        cuts.hear(A, SECOND, &[], &[B]);
        cuts.hear(A, SECOND, &[], &[]);
        assert!(cuts.may_be_cut(A, B) && cuts.may_be_cut(B, A));
        cuts.hear(B, SECOND, &second_of(A, 1), &[]);
        assert!(!cuts.may_be_cut(A, B));
    }

    #[test]
    fn a_verdict_is_hastened_only_by_several_peers_and_ends_with_the_first_byte() {
        let (mut cuts, other) = (Cuts::default(), WorkerId(2));
        for seconds in 1..=3 {
            cuts.note_senders(B, &second_of(A, 0), seconds * SECOND);
        }
        cuts.hasten_verdicts(SECOND);
        assert!(!cuts.serves_nobody(A), "it may be the one peer that is cut off");
        cuts.note_senders(other, &second_of(A, 0), 3 * SECOND);
        cuts.hasten_verdicts(2 * SECOND);
        assert!(!cuts.serves_nobody(A), "they have not waited for long enough");
        cuts.hasten_verdicts(SECOND);
        assert!(cuts.serves_nobody(A));
        cuts.note_senders(other, &second_of(A, 1), 4 * SECOND);
        assert!(!cuts.serves_nobody(A));
    }

    #[test]
    fn waits_add_up_though_each_transfer_is_abandoned_before_it_fails() {
        let mut cuts = Cuts::default();
        for _ in 0..4 {
            assert!(!cuts.may_be_cut(A, B));
            cuts.hear(A, SECOND, &second_of(B, 0), &[]);
            cuts.hear(A, SECOND, &[], &[]);
        }
        assert!(cuts.may_be_cut(A, B));
    }
}
