//! Chooses the tasks of a join that is cut by groups, so that the small table is sent about once.
//!
//! Every group needs the small table. So the partitions are divided into *ranges*. A worker keeps the
//! small table's [`Slice`] of one range, and joins one group after another with it. This is only a
//! preference. A worker that has too little to do in a range pulls a sifted slice instead, which has
//! just the keys that its task needs. So does a batch of tiny groups, each of which is a single task.

use lazyjoin_model::{Cover, Side, Span, WorkerId};
use lazyjoin_protocol::session::{SIFTED_KEYS_MAX, Slice};

use crate::interface::View;
use crate::plan::TASK_PART_MIN;
use crate::ranges::{Offer, Range, Ranges};
use crate::sizes::GroupSize;
use crate::state::JoinState;

/// Repeats of the small table are not worth avoiding below this part of the big one.
const CHEAP_PART: f64 = 1.0 / 16.0;
/// A worker keeps two slices, and each takes a few times its size while it is indexed.
const SLICE_ROOM_PART: f64 = 1.0 / 16.0;
const FILTER_BYTES_PER_KEY: f64 = 1.25;
/// A guess, for the big table.
const KEYS_PER_ROW: f64 = 0.5;
/// To test a row against a filter costs a sender about this part of what sending it would.
const TEST_COST_PART: f64 = 0.02;
const BATCH_TASKS_MAX: usize = 32;

/// One worker's request for a task of about `bytes`.
pub(crate) struct Request<'a> {
    pub worker: WorkerId,
    pub bytes: f64,
    /// Whether it may get a group whose scan has not ended.
    pub may_be_early: bool,
    pub big: Side,
    pub join: &'a JoinState,
    pub view: View<'a>,
}

impl Request<'_> {
    pub fn offers(&self) -> Vec<Offer> {
        let batch = self.tiny_groups();
        let single = || self.open_local_hot_set().or_else(|| self.single_task());
        if batch.is_empty() { Vec::from_iter(single()) } else { batch }
    }

    /// As in any join, these go first once the scan has ended, since their rows lie with few senders.
    fn open_local_hot_set(&self) -> Option<Offer> {
        let join = Some(self.join).filter(|join| join.senders.is_scanned())?;
        let first_free = |set| join.tasks.unassigned().within(join.passes.clip(set)).next();
        let free = join.local_hot.open_covers().into_iter().find_map(first_free)?;
        Some(with_hot_slice(self.worker, self.carve(free, self.bytes)?, join, self.view))
    }

    /// Senders pass over the whole small table for each batch, so until the scan ends only those go out
    /// that are half full. The largest groups go first, since one of them would be a long last task.
    fn tiny_groups(&self) -> Vec<Offer> {
        let (join, is_scanned) = (self.join, self.join.senders.is_scanned());
        let is_ready = |size: &GroupSize| is_tiny(size, join) && (size.is_scanned() || is_scanned);
        // A large join has a free cover for each group and range, which is too many to go through in vain.
        let has_splits = |size: &&GroupSize| size.stored_bytes > 0.0;
        if !join.sizes.groups().is_some_and(|it| it.all().iter().filter(has_splits).any(is_ready)) {
            return Vec::new();
        }
        let speed = join.shares.task_speed(self.view.fleet, self.worker);
        // The batches that are left after the scan are all that the join still waits for.
        let bytes_max = tiny_bytes_max(join) * speed / if is_scanned { 2.0 } else { 1.0 };
        let (mut covers, mut bytes, mut is_due) = (Vec::<Cover>::new(), 0.0, is_scanned);
        let size_of = |free| Some((join.sizes.group(free).filter(|it| is_ready(it))?.bytes, free));
        let mut ready = Vec::from_iter(free_in_pass(join).filter_map(size_of));
        ready.sort_by(|a, b| b.0.total_cmp(&a.0));
        for (_, free) in ready {
            let Some(cover) = self.carve(free, join.forecast.task_bytes) else { continue };
            bytes += join.sizes.side_bytes(cover, self.big);
            if !covers.is_empty() && (bytes > bytes_max || covers.len() == BATCH_TASKS_MAX) {
                is_due = true;
                break;
            }
            covers.push(cover);
            is_due |= 2.0 * bytes >= bytes_max;
        }
        let offer = |cover| (cover, self.sifted(cover).filter(|_| !self.is_cheap(cover)));
        covers.into_iter().filter(|_| is_due).map(offer).collect()
    }

    /// A task in the worker's own range, or else in the one that would end last.
    fn single_task(&self) -> Option<Offer> {
        let Request { worker, join, view, .. } = *self;
        let Ranges { ranges, kept } = &join.ranges;
        let position = |span| ranges.binary_search_by_key(&span, |range| range.partitions).ok();
        if let Some(own) = kept[worker].filter(|&own| position(own).is_some())
            && self.free_in(own).next().is_some()
        {
            let cover = self.carve(self.next_in(own)?, self.bytes)?;
            return Some((cover, kept_slice(worker, own, cover, join, view)));
        }
        let mut speeds = vec![0.0; ranges.len()];
        for other in view.fleet.willing().filter(|&other| other != worker) {
            let is_busy = join.tasks.of(other).any(|it| !join.tasks.is_speculative(it.task.id));
            if let Some(at) = kept[other].filter(|_| is_busy).and_then(position) {
                speeds[at] += join.shares.task_speed(view.fleet, other);
            }
        }
        let mut open =
            Vec::from_iter(ranges.iter().zip(speeds).filter(|it| it.0.unassigned_bytes > 0.0));
        // Those that nobody has go in order, which lets senders read ahead.
        let lateness = |(range, speed): &(&Range, f64)| range.unassigned_bytes / speed;
        open.sort_by(|a, b| lateness(b).total_cmp(&lateness(a)));
        let (untaken, taken) = open.split_at(open.partition_point(|&(_, speed)| speed == 0.0));
        let enter = |&(range, speed): &(&Range, f64)| self.enter(range, speed);
        (untaken.iter().find_map(enter).or_else(|| self.lone_rows()))
            .or_else(|| taken.iter().find_map(enter))
    }

    /// A task in a range whose slice the worker lacks, unless those who have it, with this sum of speeds,
    /// would be done before it had arrived.
    fn enter(&self, range: &Range, others_speed: f64) -> Option<Offer> {
        let Request { worker, join, view, .. } = *self;
        let JoinState { sizes, forecast, .. } = join;
        let free = self.next_in(range.partitions)?;
        let cover = self.carve(free, self.bytes)?;
        if self.is_cheap(cover) {
            return Some((cover, None));
        }
        let is_shared = self.free_in(cover.partitions).nth(1).is_some();
        let kept = kept_slice(worker, range.partitions, cover, join, view).filter(|_| is_shared);
        let whole_bytes =
            kept.map_or(sizes.side_bytes(cover, self.big.other()), |it| it.bytes as f64);

        let speed = join.shares.task_speed(view.fleet, worker);
        let expected_bytes = match kept {
            Some(_) => {
                speed
                    * (range.unassigned_bytes / (speed + others_speed))
                        .min(forecast.unassigned_bytes / forecast.speed_total.max(speed))
            }
            None => 0.0,
        };
        let siftable = (sifted_bytes_max(join) >= forecast.task_bytes * TASK_PART_MIN)
            .then(|| self.carve(free, self.bytes.min(sifted_bytes_max(join))));
        let sifted = siftable.flatten().and_then(|part| {
            let tasks = expected_bytes.max(sizes.cost(cover)) / sizes.cost(part).max(1.0);
            let slice = self.sifted(part).filter(|it| it.bytes as f64 * tasks < whole_bytes)?;
            Some(((part, Some(slice)), slice.bytes as f64))
        });
        let (offer, extra_bytes) = sifted.unwrap_or(((cover, kept), whole_bytes));
        (range.unassigned_bytes * speed >= extra_bytes * others_speed).then_some(offer)
    }

    fn lone_rows(&self) -> Option<Offer> {
        let join = self.join;
        let is_due = |&free: &Cover| join.senders.is_scanned() && join.sizes.group(free).is_none();
        Some((self.carve(free_in_pass(join).find(is_due)?, self.bytes)?, None))
    }

    /// Workers begin with different groups, since each group lies on only a few senders.
    fn next_in(&self, partitions: Span) -> Option<Cover> {
        let (join, workers) = (self.join, self.view.roster.staying().count().max(1) as u64);
        let splits = u64::from(self.view.ledger.extent().splits[self.big]);
        let own_start = (u64::from(self.worker.0) % workers * splits / workers) as u32;
        let rank = |(free, size): (Cover, &GroupSize)| match size.is_scanned()
            || join.senders.is_scanned()
        {
            true => Some((u8::from(free.splits[self.big].end <= own_start), free)),
            false => (self.may_be_early && size.is_known()).then_some((2, free)),
        };
        self.free_in(partitions)
            .filter_map(rank)
            .min_by_key(|&(rank, _)| rank)
            .map(|(_, free)| free)
    }

    fn free_in(&self, partitions: Span) -> impl Iterator<Item = (Cover, &GroupSize)> {
        let within = Cover { partitions, ..self.join.passes.cover() };
        let free = self.join.tasks.unassigned().shuffled_within(within);
        free.filter_map(|free| Some((free, large_group(free, self.join)?)))
    }

    fn carve(&self, free: Cover, bytes: f64) -> Option<Cover> {
        self.join.sizes.carve([free].into_iter(), bytes, f64::INFINITY)
    }

    fn is_cheap(&self, cover: Cover) -> bool {
        let bytes = |side| self.join.sizes.side_bytes(cover, side);
        bytes(self.big.other()) <= bytes(self.big) * CHEAP_PART
    }

    /// Its size counts the filter that goes to every sender, and the senders' work.
    fn sifted(&self, cover: Cover) -> Option<Slice> {
        let (sizes, side) = (&self.join.sizes, self.big.other());
        let keys = sizes.side_bytes(cover, self.big) / sizes.row_bytes(self.big) * KEYS_PER_ROW;
        let senders = self.view.fleet.live().count() as f64;
        let bytes = keys * (sizes.row_bytes(side) + senders * FILTER_BYTES_PER_KEY)
            + sizes.side_bytes(cover, side) * TEST_COST_PART;
        let slice =
            Slice { side, partitions: cover.partitions, bytes: bytes as u64, is_sifted: true };
        let fits = bytes + sizes.task_bytes(cover) <= 4.0 * slice_bytes_max(self.worker, self.view);
        (fits && has_all_splits(cover, side, self.view)).then_some(slice)
    }
}

/// Works out afresh what is left of each range. Their edges are fixed once a worker keeps one.
pub(crate) fn measured_ranges(join: &JoinState, view: View) -> Ranges {
    let Some(groups) = join.sizes.groups() else { return Ranges::default() };
    let mut spans = Vec::from_iter(join.ranges.ranges.iter().map(|range| range.partitions));
    let tiled = spans.first().zip(spans.last()).map(|(a, z)| Span::new(a.start, z.end));
    let mut kept = join.ranges.kept.iter().filter_map(|(_, span)| *span);
    if tiled != Some(join.passes.span()) || !kept.any(|it| spans.binary_search(&it).is_ok()) {
        spans = divide(groups.edges.side, groups.count(), join, view);
    }
    let range = |partitions| Range { partitions, unassigned_bytes: 0.0 };
    let mut new =
        Ranges { ranges: spans.into_iter().map(range).collect(), kept: join.ranges.kept.clone() };
    for free in free_in_pass(join).filter(|&free| large_group(free, join).is_some()) {
        // The floor tells cells with no rows from none.
        new.add(free.partitions, join.sizes.cost(free).max(1.0));
    }
    new
}

/// A task in a local hot set, which shares the popular keys' rows with those of other groups.
pub(crate) fn with_hot_slice(
    worker: WorkerId,
    cover: Cover,
    join: &JoinState,
    view: View,
) -> Offer {
    let partitions = join.sizes.local_hot().intersect(join.passes.span());
    (cover, kept_slice(worker, partitions, cover, join, view))
}

/// The slice of these partitions for a task over `cover`, if the worker can keep it.
fn kept_slice(
    worker: WorkerId,
    partitions: Span,
    cover: Cover,
    join: &JoinState,
    view: View,
) -> Option<Slice> {
    let side = join.sizes.groups()?.edges.side.other();
    let bytes = join.sizes.side_bytes(Cover { partitions, ..cover }, side);
    // Ranges were cut by an earlier estimate, so there is a margin.
    (bytes <= 2.0 * slice_bytes_max(worker, view) && has_all_splits(cover, side, view))
        .then_some(Slice { side, partitions, bytes: bytes as u64, is_sifted: false })
}

/// Cuts the pass into so many ranges that a group has about one task in each, that each slice fits, and
/// that no two workers need the same slice unless that is cheap.
fn divide(big: Side, groups: usize, join: &JoinState, view: View) -> Vec<Span> {
    let (shuffled, pass) = (join.passes.clip(join.sizes.shuffled()), join.passes.span());
    let [big_bytes, small_bytes] =
        [big, big.other()].map(|it| join.sizes.side_bytes(shuffled, it).max(1.0));
    let workers = view.roster.staying().count().max(1) as f64;
    let room_bytes = view.fleet.live().map(|it| slice_bytes_max(it, view)).fold(f64::MAX, f64::min);
    let count = (big_bytes / groups as f64 / join.forecast.task_bytes)
        .max(small_bytes / room_bytes)
        .max(workers * (small_bytes / (big_bytes * CHEAP_PART)).min(1.0));
    // Every worker should get as many, or else share one with as many others.
    let count = match count > workers {
        true => workers * (count / workers).round(),
        false => (workers / (workers / count).floor()).ceil(),
    };
    let length = u64::from(shuffled.partitions.len());
    let count = (count as u64).min(length).max(1);
    let edges = (0..=count).map(|at| pass.start + (at * length / count) as u32).chain([pass.end]);
    let spans = edges.clone().zip(edges.skip(1)).map(|(start, end)| Span::new(start, end));
    spans.filter(|span| !span.is_empty()).collect()
}

fn free_in_pass(join: &JoinState) -> impl Iterator<Item = Cover> {
    join.tasks.unassigned().shuffled_within(join.passes.cover())
}

fn large_group(cover: Cover, join: &JoinState) -> Option<&GroupSize> {
    join.sizes.group(cover).filter(|size| !is_tiny(size, join))
}

fn is_tiny(size: &GroupSize, join: &JoinState) -> bool {
    size.is_known() && size.bytes <= tiny_bytes_max(join)
}

fn tiny_bytes_max(join: &JoinState) -> f64 {
    join.forecast.task_bytes.min(sifted_bytes_max(join))
}

/// The most of the big table whose keys are sure to fit one filter, though tasks come out up to half larger.
fn sifted_bytes_max(join: &JoinState) -> f64 {
    SIFTED_KEYS_MAX as f64 / 1.5 * join.sizes.row_bytes(join.local_hot.side())
}

fn slice_bytes_max(worker: WorkerId, view: View) -> f64 {
    view.fleet.capacity(worker).map_or(f64::MAX, |it| it.block_bytes_max as f64 * SLICE_ROOM_PART)
}

fn has_all_splits(cover: Cover, side: Side, view: View) -> bool {
    let extent = view.ledger.extent();
    extent.splits_read(cover, side).len() == extent.splits[side]
}
