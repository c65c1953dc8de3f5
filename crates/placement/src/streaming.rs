//! An experiment, for inner joins whose left side is the big one: streams that side past a
//! resident right side. `LAZYJOIN_STREAM=16,4` cuts it into 16 batches and scans up to 4 ahead.
//!
//! Each receiver has a fixed range of partitions, and claims it one batch at a time. A batch's runs
//! are dropped once every receiver has fetched it, so this survives no failure.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use lazyjoin_model::{Cover, Side, Span, SplitId, WorkerId};
use lazyjoin_protocol::session::{JobOrder, Order};

use crate::shares::SLOW;
use crate::{Schedule, Step, View};

/// How many batches there are, and how many may be scanned and not yet fetched.
pub(crate) static BATCHES: LazyLock<Option<(u32, u32)>> = LazyLock::new(|| {
    let setting = std::env::var("LAZYJOIN_STREAM").ok()?;
    let (batches, ahead) = setting.split_once(',')?;
    batches.parse().ok().zip(ahead.parse().ok())
});

/// Enough to even out the ranges, and few enough that a batch's blocks are of the usual size.
pub(crate) const PARTITIONS_PER_WORKER: u64 = 8;
const UNWRITTEN_CLAIMS_MAX: usize = 3;

#[derive(Clone, Debug, Default)]
pub(crate) struct Streaming {
    ranges: Vec<(WorkerId, Span)>,
    /// Who has the small side of which range.
    pub resident: BTreeSet<(WorkerId, Span)>,
    /// The big splits before this one are dropped.
    dropped: u32,
}

impl Schedule {
    pub(crate) fn pace_stream(&mut self, view: View, out: &mut Vec<Step>) {
        let Some((batches, ahead)) = *BATCHES else { return };
        let splits = view.ledger.extent().splits.left;
        let fetching = self.claims.all().filter(|it| it.is_fetching()).map(|it| it.claim.cover);
        let needed = self.claims.unclaimed().covers().chain(fetching);
        let first = needed.map(|cover| cover.splits.left.start).fold(splits, u32::min);
        self.senders.horizon = first + splits.div_ceil(batches) * ahead;
        for index in (self.streaming.dropped..first).filter(|_| ahead < batches) {
            let forget = JobOrder::Forget(SplitId { side: Side::Left, index });
            out.push(Step::Broadcast(Order::Job(self.job, forget)));
        }
        self.streaming.dropped = first;
    }

    pub(crate) fn bind_stream(&mut self, worker: WorkerId, view: View, out: &mut Vec<Step>) {
        let Some((batches, _)) = *BATCHES else { return };
        if self.streaming.ranges.is_empty() && self.senders.scanned_fraction() > 0.1 {
            self.fix_ranges(view);
        }
        let whole = view.ledger.extent().whole();
        let batch = view.ledger.extent().splits.left.div_ceil(batches);
        let is_slow = |worker| self.shares.speed_both_ways(view.fleet, worker) < SLOW;
        let unwritten = || self.claims.of(worker).filter(|open| !open.is_written());
        let is_loading = |range| {
            !self.streaming.resident.contains(&(worker, range))
                && unwritten().any(|open| open.claim.cover.partitions == range)
        };
        // A slow receiver's range is shared by the others, who must each pull its small side.
        let next = (self.streaming.ranges.iter())
            .filter(|&&(owner, _)| !is_slow(worker) && (owner == worker || is_slow(owner)))
            .filter(|&&(_, range)| !is_loading(range))
            .filter_map(|&(_, partitions)| {
                let free = self.claims.unclaimed().covers_in(partitions);
                let mut left = free.map(|it| it.splits.left).min()?;
                left.end = left.end.min(left.start + batch);
                let mut cover = Cover { partitions, ..whole };
                cover.splits.left = left;
                Some(cover)
            })
            .filter(|cover| cover.splits.left.start < self.senders.horizon)
            .min_by_key(|cover| cover.splits.left.start);
        if let Some(cover) = next.filter(|_| unwritten().count() < UNWRITTEN_CLAIMS_MAX) {
            self.issue(worker, cover, view, out);
        }
    }

    /// Cuts the partitions into ranges of equal size, as far as the first scans show.
    fn fix_ranges(&mut self, view: View) {
        let (whole, workers) = (view.ledger.extent().whole(), Vec::from_iter(view.fleet.live()));
        let bytes =
            |start, end| self.sizes.bytes(Cover { partitions: Span::new(start, end), ..whole });
        let (mut start, last) = (0, whole.partitions.end);
        for (at, &worker) in workers.iter().enumerate() {
            let wanted = bytes(start, last) / (workers.len() - at) as f64;
            let miss = |&end: &u32| (bytes(start, end) - wanted).abs();
            let Some(end) = crate::cheapest((start + 1..=last).rev(), miss) else { return };
            self.streaming.ranges.push((worker, Span::new(start, end)));
            start = end;
        }
    }
}
