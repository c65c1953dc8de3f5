//! Pairs of workers between which nothing seems to pass.
//!
//! A transfer over a silent cut takes many seconds to fail, and a copy can nearly always go elsewhere.
//! So a pair is doubted until bytes pass between them again, which the pulls of any join will show.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_model::WorkerId;
use lazyjoin_protocol::session::Flow;

const DOUBTED_AFTER: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, Default)]
pub(crate) struct Cuts {
    /// How long each pair has waited since its last byte. A connection needs both directions.
    waits: BTreeMap<[WorkerId; 2], Duration>,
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
            self.waits.insert(pair(worker, peer), DOUBTED_AFTER);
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

    pub fn doubts(&self, one: WorkerId, other: WorkerId) -> bool {
        self.waits.get(&pair(one, other)).is_some_and(|&waited| waited >= DOUBTED_AFTER)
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
        assert!(cuts.doubts(A, B) && cuts.doubts(B, A));
        cuts.hear(B, SECOND, &second_of(A, 1), &[]);
        assert!(!cuts.doubts(A, B));
    }

    #[test]
    fn waits_add_up_though_each_transfer_is_abandoned_before_it_fails() {
        let mut cuts = Cuts::default();
        for _ in 0..4 {
            assert!(!cuts.doubts(A, B));
            cuts.hear(A, SECOND, &second_of(B, 0), &[]);
            cuts.hear(A, SECOND, &[], &[]);
        }
        assert!(cuts.doubts(A, B));
    }
}
