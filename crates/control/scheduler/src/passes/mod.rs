//! Fits a join into less scratch than a worker's share.
//!
//! Scans keep only the rows of one *pass*, which is a range of partitions. When those are all
//! fetched, the next pass begins and everything is scanned again. With enough scratch, one pass is
//! the whole join. A hot partition may be too large by itself, and a pass then takes only some of its splits.

mod size;

use std::time::Duration;

use lazyjoin_model::{Cover, Extent, JoinType, Span};

use self::size::PassSize;
use crate::costs::RUN_BYTES_PER_INPUT_BYTE;
use crate::interface::View;
use crate::senders::{Scope, Senders};
use crate::sizes::Sizes;
use crate::tasks::{OpenTask, Tasks};

/// That margin, in even shares.
const SHARES_ALLOWED_FOR: f64 = 1.4;
/// Going on from pass to pass counts as progress only this often with no segment accepted.
const FRUITLESS_PASSES_MAX: u32 = 2;

#[derive(Clone, Debug)]
pub(crate) struct Passes {
    cover: Cover,
    how: JoinType,
    /// Absent until some worker has said how much scratch it has.
    size: Option<PassSize>,
    /// Whether the join needs several passes even with the scratch to itself.
    needs_several: bool,
    /// Whether an older join, which needs several too, is using the scratch.
    pub is_scratch_taken: bool,
    scan: Option<ScanTimes>,
    /// Whether `cover` must give way to a smaller one.
    is_too_large: bool,
    /// The end of the furthest pass that has been scanned.
    scanned_to: u32,
    /// The ledger's segments when that pass was scanned, and for how many passes they have not grown.
    segments_at_last_pass: usize,
    fruitless_passes: u32,
    /// Shrinking a pass resets the stall timer. If a stuck job could grow the pass again, it could
    /// alternate for ever and never time out. So it must have gained a segment since.
    segments_at_resizing: usize,
    /// How many passes have been scanned or shrunk. Each is progress that the ledger does not show.
    pub milestones: u64,
}

/// When this pass's scan began, and when it was last seen under way.
#[derive(Clone, Copy, Debug)]
struct ScanTimes {
    began_at: Duration,
    seen_at: Duration,
}

impl Passes {
    pub fn new(extent: Extent, how: JoinType) -> Passes {
        Passes {
            cover: extent.whole(),
            how,
            size: None,
            needs_several: false,
            is_scratch_taken: false,
            scan: None,
            is_too_large: false,
            scanned_to: 0,
            segments_at_last_pass: 0,
            fruitless_passes: 0,
            segments_at_resizing: 0,
            milestones: 0,
        }
    }

    /// The cells of the present pass.
    pub fn cover(&self) -> Cover {
        self.cover
    }

    pub fn span(&self) -> Span {
        self.cover.partitions
    }

    pub fn clip(&self, cover: Cover) -> Cover {
        cover.intersect(self.cover)
    }

    /// The splits that the present pass needs scanned.
    pub fn scope(&self, extent: Extent) -> Scope {
        Scope::of(self.cover, extent, self.how)
    }

    /// A sender's scratch is full. Returns whether a smaller pass is possible.
    pub fn shrink(&mut self, sizes: &Sizes, view: View) -> bool {
        let bytes = sizes.bytes(self.cover);
        // A hot partition that has come to light explains it, and then the size was judged well.
        if !self.is_too_large && self.size.is_none_or(|size| bytes < 1.5 * size.bytes) {
            self.size.get_or_insert(PassSize::new(bytes)).note_overflow(bytes);
            self.segments_at_resizing = view.ledger.segments().len();
        }
        self.is_too_large = self.span().len() > 1 || sizes.fit(self.cover, 0.0) != self.cover;
        self.is_too_large
    }

    pub fn note_scratch_freed(&mut self) {
        self.size.iter_mut().for_each(PassSize::note_freed);
    }

    pub fn note_scanning(&mut self, now: Duration) {
        self.scan.get_or_insert(ScanTimes { began_at: now, seen_at: now }).seen_at = now;
    }

    /// Whether other joins that are short of scratch should wait. To share would cost them scans, so
    /// they wait out this one's scan and as long again. Beyond that it is held up by something else.
    pub fn is_worth_waiting_for(&self, senders: &Senders, now: Duration) -> bool {
        let is_recent = |it: ScanTimes| now - it.seen_at <= it.seen_at - it.began_at;
        let is_scanning = !senders.is_scanned() || self.scan.is_some_and(is_recent);
        self.needs_several && !self.is_giving_way(senders) && is_scanning
    }

    /// Whether the next pass is put off for another join. A pass that has begun is finished.
    pub fn is_giving_way(&self, senders: &Senders) -> bool {
        self.needs_several && self.is_scratch_taken && !senders.has_begun()
    }

    pub fn fills_scratch(&self, senders: &Senders) -> bool {
        self.needs_several && senders.has_begun()
    }

    /// Goes on to another pass if this one is done with, or is too large. Returns whether it did.
    pub fn advance(
        &mut self,
        sizes: &Sizes,
        senders: &Senders,
        tasks: &Tasks,
        input_bytes: f64,
        view: View,
    ) -> bool {
        if self.size.is_none() {
            // One worker must keep all of a split's rows, however much room the others have.
            let largest_in_shares = senders.largest_part() * view.roster.staying().count() as f64;
            let guess =
                |bytes| PassSize::new(bytes / (largest_in_shares / SHARES_ALLOWED_FOR).max(1.0));
            self.size = bytes_that_fit(view).map(guess);
            self.needs_several = self.size.is_some_and(|size| size.bytes < input_bytes);
            self.is_too_large = self.needs_several;
        }
        let Some(mut size) = self.size else { return false };
        let (extent, segments) = (view.ledger.extent(), view.ledger.segments().len());
        if senders.is_scanned() && self.span().end > self.scanned_to {
            let has_gained =
                segments > std::mem::replace(&mut self.segments_at_last_pass, segments);
            self.scanned_to = self.span().end;
            self.fruitless_passes = if has_gained { 0 } else { self.fruitless_passes + 1 };
            self.milestones += u64::from(self.fruitless_passes <= FRUITLESS_PASSES_MAX);
        }
        if !self.is_too_large && self.is_needed(tasks, view) {
            return false;
        }
        let fetching =
            tasks.counted().filter(|open| open.is_fetching()).map(|open| open.task.cover);
        let wanted = tasks.unassigned().first().into_iter().chain(fetching);
        let Some(first) = wanted.min_by_key(|cover| cover.partitions.start) else { return false };
        let was_too_large = std::mem::take(&mut self.is_too_large);
        if pass_from(first, size.bytes, sizes, extent) == self.cover {
            return false;
        }
        if !was_too_large {
            let partitions = Span::new(first.partitions.start, extent.partitions);
            let (left_bytes, before) =
                (sizes.bytes(Cover { partitions, ..extent.whole() }), size.bytes);
            size.note_fitted();
            if let Some(most_bytes) =
                bytes_that_fit(view).filter(|_| segments > self.segments_at_resizing)
            {
                size.widen(most_bytes, left_bytes);
            }
            self.segments_at_resizing =
                if size.bytes > before { segments } else { self.segments_at_resizing };
        }
        let cover = pass_from(first, size.bytes, sizes, extent);
        self.scan.take_if(|_| cover.partitions != self.cover.partitions);
        self.milestones += u64::from(was_too_large);
        (self.size, self.cover) = (Some(size), cover);
        true
    }

    /// Whether some task needs the runs of this pass, or may well come to.
    fn is_needed(&self, tasks: &Tasks, view: View) -> bool {
        // A task that is lost once its runs have been dropped costs a whole scan.
        let is_unreliable =
            |it| view.fleet.last_fault(it).is_some() || view.fleet.are_all_threads_hung(it);
        let is_at_risk = |open: &OpenTask| {
            !open.is_written() && is_unreliable(open.worker) && self.cover.overlaps(open.task.cover)
        };
        tasks.counted().any(|open| open.is_fetching() || is_at_risk(open))
            || tasks.unassigned().within(self.cover).next().is_some()
    }
}

/// The largest pass of at most `bytes`, of those that begin with some of `first`.
fn pass_from(first: Cover, bytes: f64, sizes: &Sizes, extent: Extent) -> Cover {
    let start = first.partitions.start;
    let up_to = |end| Cover { partitions: Span::new(start, end), ..extent.whole() };
    let (mut fitting, mut too_far) = (start, extent.partitions + 1);
    while fitting + 1 < too_far {
        match fitting.midpoint(too_far) {
            end if sizes.bytes(up_to(end)) <= bytes => fitting = end,
            end => too_far = end,
        }
    }
    match fitting > start {
        true => up_to(fitting),
        false => sizes.fit(first.intersect(up_to(start + 1)), bytes),
    }
}

/// How much of the input's Parquet the workers have scratch for. A worker with little sheds its
/// splits, so it is the median worker that counts.
pub(crate) fn bytes_that_fit(view: View) -> Option<f64> {
    let capacities = view.fleet.live().filter_map(|worker| view.fleet.capacity(worker));
    let mut room: Vec<_> = capacities.map(|capacity| capacity.run_bytes_max).collect();
    room.sort_unstable();
    // A new pass drops every run, and absent workers may just be late for a new leader. If they
    // are not, a full scratch shrinks the pass. All may be retiring, and a size of zero could never double.
    let workers = view.roster.staying().count().max(1);
    Some(*room.get(room.len() / 2)? as f64 * workers as f64 / RUN_BYTES_PER_INPUT_BYTE)
}
