//! A claim's filter: built once the claim has every row and key of the small side that it will see.

use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use lazyjoin_model::{JobId, SegmentId, TINY_PULL_BYTES};
use lazyjoin_rows::KeyFilter;

use super::Dispatcher;
use super::claims::{OpenClaim, Stage};
use super::tasks::{Done, Task};
use crate::filtering::Verdict;
use crate::quota::Reservation;

#[derive(Default)]
pub enum Filter {
    #[default]
    Unwanted,
    /// In this state and the next, the big side is held back.
    AwaitingKeys,
    Building {
        _task: Task,
    },
    Ready {
        bytes: Bytes,
        _room: Reservation,
    },
    /// It was too large, or a block was unreadable, which the join will report.
    Forgone,
}

impl Dispatcher {
    /// Due whenever the job gains a claim or a source, and when a pull or a filter of it ends.
    pub(super) fn review_filters(&mut self, id: JobId) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        let (big, home) = (job.brief.big_side, job.brief.partitioning.home());
        let Some(shape) =
            job.shape.as_ref().ok().filter(|_| !job.brief.spec.how.keeps_unmatched(big))
        else {
            return;
        };
        let senders = self.pulling.remote_senders(id);
        let verdict = job.filtering.verdict(senders);
        let mut has_trial = job.claims.values().any(|open| {
            matches!((&open.stage, &open.filter), (Stage::Fetching(..), filter) if !matches!(filter, Filter::Unwanted))
        });
        for (&claim_id, OpenClaim { claim, stage, filter, .. }) in &mut job.claims {
            let Stage::Fetching(blocks, _) = stage else { continue };
            // A filter doubles the claim's pulls, which is most of what tiny ones cost.
            let is_worth_it = claim.bytes >= TINY_PULL_BYTES * self.roster.len() as u64;
            let is_wanted = is_worth_it
                && (verdict == Verdict::Pays || (verdict == Verdict::Unknown && !has_trial));
            // Rows in home partitions do not travel.
            if matches!(filter, Filter::Unwanted)
                && is_wanted
                && !home.overlaps(claim.cover.partitions)
                && self.pulling.hold_back(claim_id, big)
            {
                (*filter, has_trial) = (Filter::AwaitingKeys, true);
            }
            if !matches!(filter, Filter::AwaitingKeys) {
                continue;
            }
            if verdict == Verdict::Futile {
                *filter = Filter::Unwanted;
                self.pulling.let_go(claim_id);
            } else if self.pulling.has_all_of(claim_id, big.other()) {
                let small: Vec<_> = blocks.iter().filter(|it| it.side != big).cloned().collect();
                let bytes = KeyFilter::bytes_for(small.iter().map(|it| u64::from(it.rows)).sum());
                job.filtering.note_filter(bytes, claim.bytes);
                if bytes > self.node.budget.merge_target_bytes {
                    *filter = Filter::Forgone;
                    self.pulling.let_go(claim_id);
                    continue;
                }
                let (shape, seed) = (shape.clone(), RandomState::new().hash_one(()));
                let build = move || Some(KeyFilter::of(&shape, &small, seed).ok()?.to_bytes());
                let label = move |bytes| Done::Filter(claim_id, bytes);
                *filter = Filter::Building {
                    _task: self.tasks.spawn(self.node.merges.run(build), label),
                };
            }
        }
    }

    pub(super) fn finish_filter(&mut self, id: SegmentId, bytes: Option<Bytes>) {
        let room = self.node.blocks.memory.clone();
        let Some(OpenClaim { filter: filter @ Filter::Building { .. }, .. }) = self.open_claim(id)
        else {
            return;
        };
        let ready = |bytes: Bytes| Filter::Ready { _room: room.charge(bytes.len() as u64), bytes };
        *filter = bytes.map_or(Filter::Forgone, ready);
        self.pulling.let_go(id);
        self.review_filters(id.job);
    }
}
