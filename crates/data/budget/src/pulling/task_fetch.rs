//! The splits that one task has yet to receive, grouped into the pulls that would fetch them, and the
//! sources from which each split can be pulled.

use std::collections::{BTreeMap, HashMap};

use lazyjoin_model::{Extent, JoinType, Racks, SegmentId, Side, Sides, Span, SplitId, WorkerId};
use lazyjoin_protocol::data::Pull;
use lazyjoin_protocol::session::{Arrival, RackPreference, Sources, Task};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::peer_health::PeerHealth;

/// A guess at how many times larger whole rows are than their keys.
const ROWS_OVER_KEYS: u64 = 4;

/// Once fewer than one in this many splits lack a source, they can add to only a few batches, and the
/// others need not wait for them.
const STRAY_SPLITS_DIVISOR: u32 = 200;
/// A sender needs some memory for each split of each pull that it answers.
const PULL_SPLITS_MAX: usize = 4096;
const INLINE_SOURCES_MAX: usize = 2;

/// The sources of one job's splits.
pub struct Routes {
    sources: Sides<Vec<SplitSources>>,
    /// The lists that do not fit in `sources`.
    long_lists: HashMap<SplitId, Box<[WorkerId]>>,
    /// For how many splits each worker is the first source.
    first_source_counts: BTreeMap<WorkerId, u32>,
    pub racks: Racks,
}

/// Every worker has one for every split, so it is kept small.
#[derive(Clone)]
struct SplitSources {
    /// The workers that serve the split, the preferred one first.
    workers: [WorkerId; INLINE_SOURCES_MAX],
    count: u32,
    /// The size of the split.
    kib: u32,
}

/// Where a split would be pulled from now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Route {
    pub from: WorkerId,
    kib: u32,
}

impl Routes {
    pub fn new(extent: Extent, racks: Racks) -> Routes {
        let none = SplitSources { workers: [WorkerId(0); INLINE_SOURCES_MAX], count: 0, kib: 0 };
        let sources = extent.splits.map(|&count| vec![none.clone(); count as usize]);
        Routes { sources, long_lists: HashMap::new(), first_source_counts: BTreeMap::new(), racks }
    }

    /// The workers that serve the split, or `None` if the job has no such split.
    pub fn listed(&self, split: SplitId) -> Option<&[WorkerId]> {
        let SplitSources { workers, count, .. } =
            self.sources[split.side].get(split.index as usize)?;
        Some(workers.get(..*count as usize).unwrap_or_else(|| &self.long_lists[&split]))
    }

    fn kib(&self, split: SplitId) -> u32 {
        self.sources[split.side][split.index as usize].kib
    }

    pub fn set(&mut self, Sources { split, workers, kib }: &Sources) {
        let entry = &mut self.sources[split.side][split.index as usize];
        let old_first = (entry.count > 0).then_some(entry.workers[0]);
        entry.workers.iter_mut().zip(workers).for_each(|(slot, &worker)| *slot = worker);
        (entry.count, entry.kib) = (workers.len() as u32, *kib);
        match workers.len() > INLINE_SOURCES_MAX {
            true => self.long_lists.insert(*split, workers[..].into()),
            false => self.long_lists.remove(split),
        };
        if let Some(&first) = workers.first() {
            *self.first_source_counts.entry(first).or_default() += 1;
        }
        if let Some(first) = &old_first {
            let count =
                self.first_source_counts.get_mut(first).expect("every first source is counted");
            *count -= 1;
            if *count == 0 {
                self.first_source_counts.remove(first);
            }
        }
    }

    /// The best source that is neither avoided nor suspect, or else the best that is not avoided. If
    /// all are avoided, the split waits for the first of them. Without a `preference`, the best is
    /// the first.
    pub fn choose(
        &self,
        split: SplitId,
        preference: Option<RackPreference>,
        health: &PeerHealth,
    ) -> Option<Route> {
        let workers = self.listed(split)?;
        let open = workers.iter().enumerate().filter(|&(_, &peer)| !health.avoids(peer));
        let best = open.min_by_key(|&(position, &peer)| {
            (health.suspects(peer), preference.map(|it| it.rank(self.racks.of(peer), position)))
        });
        let from = *best.map(|(_, peer)| peer).or(workers.first())?;
        Some(Route { from, kib: self.kib(split) })
    }

    pub fn senders_besides(&self, me: WorkerId) -> usize {
        self.first_source_counts.len() - usize::from(self.first_source_counts.contains_key(&me))
    }

    /// The part of all splits that have no source.
    pub fn sourceless_part(&self) -> f64 {
        let all = (self.sources.left.len() + self.sources.right.len()).max(1) as f64;
        1.0 - f64::from(self.first_source_counts.values().sum::<u32>()) / all
    }

    pub fn senders(&self) -> impl Iterator<Item = WorkerId> {
        self.first_source_counts.keys().copied()
    }
}

/// The splits of one task that one pull would ask one sender for.
pub struct Batch {
    pub from: WorkerId,
    pub splits: Vec<SplitId>,
    /// In proportion to the bytes expected.
    pub weight: u64,
}

/// The progress of one task's fetch. Sizes are tracked as *weights*, which are proportional to the bytes
/// expected, since only the size of each whole split is known.
pub struct TaskFetch {
    pub task: Task,
    /// The slice that brings its other side. `task` is then without that side.
    pub slice: Option<SegmentId>,
    pub preference: Option<RackPreference>,
    /// Whether it reads only some splits of one side, and mostly from this worker's own runs, as the task of
    /// a local hot set does. Other workers then have only a few rows for it, however large their splits are.
    pub is_local: bool,
    /// The splits whose whole rows are wanted. Of any other wanted split, only the keys are.
    read: Sides<Span>,
    /// Whether each split is wanted, but neither received nor in a pull.
    waiting: Sides<Vec<bool>>,
    /// The waiting splits that have a source, in this receiver's own order of senders.
    batches: BTreeMap<(u64, WorkerId), Batch>,
    order_seed: u64,
    pub wanted_count: u32,
    /// The splits that have not been received, and those of them that wait with no source.
    lacking_count: Sides<u32>,
    sourceless_count: Sides<u32>,
    /// A side that is held back, whose splits count in the weights but are in no batch.
    /// [`TaskFetch::route_all`] must follow a change.
    pub held: Option<Side>,
    batched_weight: u64,
    /// Of the splits that are in pulls or received, and of the received ones alone.
    taken_weight: u64,
    received_weight: u64,
    received_bytes: u64,
}

impl TaskFetch {
    /// Nothing is batched before [`TaskFetch::route_all`].
    pub fn new(
        task: Task,
        extent: Extent,
        how: JoinType,
        me: WorkerId,
        routes: &Routes,
    ) -> TaskFetch {
        let read = Sides::from_fn(|side| extent.splits_read(task.cover, side));
        let is_local = |side: Side| {
            let is_own = |&index: &u32| {
                routes.listed(SplitId { side, index }).is_some_and(|it| it.first() == Some(&me))
            };
            read[side].len() < extent.splits[side]
                && 2 * read[side].iter().filter(is_own).count() > read[side].len() as usize
        };
        let waiting: Sides<Vec<bool>> = Sides::from_fn(|side| {
            let keyed = extent.splits_keyed(task.cover, side, how);
            (0..extent.splits[side]).map(|index| keyed.contains(index)).collect()
        });
        let wanted = waiting.map(|splits| splits.iter().filter(|&&wanted| wanted).count() as u32);
        TaskFetch {
            task,
            slice: None,
            preference: RackPreference::of(&task, me, &routes.racks),
            is_local: Side::BOTH.into_iter().any(is_local),
            read,
            wanted_count: wanted.left + wanted.right,
            waiting,
            batches: BTreeMap::new(),
            order_seed: me.0.into(),
            lacking_count: wanted,
            sourceless_count: Sides::default(),
            held: None,
            batched_weight: 0,
            taken_weight: 0,
            received_weight: 0,
            received_bytes: 0,
        }
    }

    pub fn route_all(&mut self, routes: &Routes, health: &PeerHealth) {
        self.batches.clear();
        (self.sourceless_count, self.batched_weight) = Default::default();
        for side in Side::BOTH {
            for index in 0..self.waiting[side].len() as u32 {
                if self.waiting[side][index as usize] {
                    let split = SplitId { side, index };
                    self.add(split, routes.choose(split, self.preference, health));
                }
            }
        }
    }

    /// Moves a waiting split from the batch of one source to that of another.
    pub fn redirect(&mut self, split: SplitId, before: Option<Route>, after: Option<Route>) {
        if before != after && self.waiting[split.side][split.index as usize] {
            self.remove(split, before);
            self.add(split, after);
        }
    }

    pub fn batches(&self) -> impl Iterator<Item = &Batch> {
        self.batches.values()
    }

    /// Removes a batch, or a part of a very long one, whose pull is starting.
    pub fn take(&mut self, from: WorkerId, routes: &Routes) -> Batch {
        let mut batch =
            self.batches.remove(&self.key(from)).expect("the batch was chosen from here");
        if batch.splits.len() > PULL_SPLITS_MAX {
            let splits = Vec::from_iter(batch.splits.drain(..PULL_SPLITS_MAX));
            let weight = splits.iter().map(|&split| self.weight(split, routes.kib(split))).sum();
            batch.weight -= weight;
            let rest = std::mem::replace(&mut batch, Batch { from, splits, weight });
            self.batches.insert(self.key(from), rest);
        }
        self.set_waiting(&batch, false);
        self.batched_weight -= batch.weight;
        self.taken_weight += batch.weight;
        batch
    }

    pub fn request(&self, batch: &Batch) -> Pull {
        let (mut rows, mut keys) = <(Sides<Vec<u32>>, Sides<Vec<u32>>)>::default();
        for &SplitId { side, index } in &batch.splits {
            let list = if self.read[side].contains(index) { &mut rows } else { &mut keys };
            list[side].push(index);
        }
        Pull {
            job: self.task.id.job,
            partitions: self.task.cover.partitions,
            rows,
            keys,
            filter: None,
            level: Default::default(),
        }
    }

    /// The batch's pull has failed, so its splits wait again.
    pub fn put_back(&mut self, batch: Batch, routes: &Routes, health: &PeerHealth) {
        self.set_waiting(&batch, true);
        self.taken_weight -= batch.weight;
        for split in batch.splits {
            self.add(split, routes.choose(split, self.preference, health));
        }
    }

    pub fn receive(&mut self, batch: Batch, bytes: u64) {
        batch.splits.iter().for_each(|split| self.lacking_count[split.side] -= 1);
        self.received_weight += batch.weight;
        self.received_bytes += bytes;
    }

    pub fn is_fetched(&self) -> bool {
        Side::BOTH.into_iter().all(|side| self.has_all_of(side))
    }

    pub fn has_all_of(&self, side: Side) -> bool {
        self.lacking_count[side] == 0
    }

    pub fn is_waiting_for(&self, side: Side) -> bool {
        !self.has_all_of(side) && self.waiting[side].contains(&true)
    }

    /// Whether its batches may still grow, because some of its splits have no source yet.
    pub fn is_growing(&self) -> bool {
        let few = self.wanted_count / STRAY_SPLITS_DIVISOR;
        Side::BOTH
            .into_iter()
            .any(|side| self.held != Some(side) && self.sourceless_count[side] > few)
    }

    /// About how much of the task is in splits that have no source yet.
    pub fn unscanned_bytes(&self) -> u64 {
        let sourceless = self.sourceless_count.left + self.sourceless_count.right;
        (self.task.bytes as f64 * f64::from(sourceless) / f64::from(self.wanted_count.max(1)))
            as u64
    }

    /// The space that the task's blocks will take.
    pub fn block_bytes(&self) -> u64 {
        if self.is_fetched() {
            self.received_bytes
        } else {
            self.received_bytes.max(self.task.bytes)
        }
    }

    /// In the same measure as [`TaskFetch::expected_bytes`].
    pub fn received_bytes(&self) -> u64 {
        (self.task.bytes as f64 * self.received_weight as f64 / self.total_weight()) as u64
    }

    pub fn expected_bytes(&self, batch: &Batch) -> u64 {
        (self.task.bytes as f64 * batch.weight as f64 / self.total_weight()) as u64
    }

    /// The least weight of a batch from which so many bytes are expected.
    pub fn weight_of(&self, bytes: u64) -> u64 {
        (bytes as f64 * self.total_weight() / self.task.bytes.max(1) as f64).ceil() as u64
    }

    /// How much of the task has arrived. `pulls` are those in flight, each with its bytes so far.
    pub fn arrival<'a>(&self, pulls: impl Iterator<Item = (&'a Batch, u64)>) -> Arrival {
        let (mut weight, mut bytes) = (self.received_weight as f64, self.received_bytes);
        for (batch, arrived) in pulls {
            // It goes on rising when the pull outgrows its estimate.
            let part = arrived as f64 / self.expected_bytes(batch).max(1) as f64;
            weight += batch.weight as f64 * if part < 0.9 { part } else { 1.0 - 0.09 / part };
            bytes += arrived;
        }
        Arrival { id: self.task.id, fraction: (weight / self.total_weight()) as f32, bytes }
    }

    /// Assumes that the splits without a source are as large as the others.
    fn total_weight(&self) -> f64 {
        let known = (self.batched_weight + self.taken_weight).max(1) as f64;
        let known_count =
            (self.wanted_count - self.sourceless_count.left - self.sourceless_count.right).max(1);
        known * f64::from(self.wanted_count) / f64::from(known_count)
    }

    fn set_waiting(&mut self, batch: &Batch, waiting: bool) {
        for split in &batch.splits {
            let was =
                std::mem::replace(&mut self.waiting[split.side][split.index as usize], waiting);
            assert_ne!(was, waiting, "{split} of {} would be fetched twice", self.task.id);
        }
    }

    fn add(&mut self, split: SplitId, route: Option<Route>) {
        let Some(Route { from, kib }) = route else {
            return self.sourceless_count[split.side] += 1;
        };
        let weight = self.weight(split, kib);
        self.batched_weight += weight;
        if self.held == Some(split.side) {
            return;
        }
        let empty = || Batch { from, splits: Vec::new(), weight: 0 };
        let batch = self.batches.entry(self.key(from)).or_insert_with(empty);
        batch.splits.push(split);
        batch.weight += weight;
    }

    fn remove(&mut self, split: SplitId, route: Option<Route>) {
        let Some(Route { from, kib }) = route else {
            return self.sourceless_count[split.side] -= 1;
        };
        let (key, weight) = (self.key(from), self.weight(split, kib));
        self.batched_weight -= weight;
        if self.held == Some(split.side) {
            return;
        }
        let batch = self.batches.get_mut(&key).expect("a waiting split is batched by its route");
        batch.splits.retain(|&other| other != split);
        batch.weight -= weight;
        if batch.splits.is_empty() {
            self.batches.remove(&key);
        }
    }

    fn weight(&self, split: SplitId, kib: u32) -> u64 {
        let whole_rows = self.read[split.side].contains(split.index);
        u64::from(kib.max(1)) * if whole_rows { ROWS_OVER_KEYS } else { 1 }
    }

    /// Orders the senders differently for each receiver. It is a hash and not a rotation, so that the pulls in pull are not all from neighbours in one rack.
    fn key(&self, peer: WorkerId) -> (u64, WorkerId) {
        (xxh3_64_with_seed(&peer.0.to_le_bytes(), self.order_seed), peer)
    }
}
