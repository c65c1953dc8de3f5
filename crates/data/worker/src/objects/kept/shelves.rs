//! Decides which downloaded bytes stay, with no I/O. Dropping a `T` frees the bytes that it stands for.
//!
//! Each table that a refresh reads has a *shelf*, and each stage that reads all of that table is a *pass*.
//! An object goes once several passes have not used it, since it has then left the table or this worker.
//! When there is no room, new bytes are turned away. Replacing the oldest would leave no hit at all in a
//! table that is larger than the room.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use lazyjoin_model::{JobId, KeptKey, Part};

/// One refresh makes up to two passes at once, so this many always include a whole one.
const PASSES_KEPT: usize = 4;
/// Enough for a table that is refreshed weekly.
const UNUSED_MAX: Duration = Duration::from_secs(8 * 24 * 3600);
/// Other scans of a bad object may go on until their job has failed.
const REFUSED_FOR: Duration = Duration::from_secs(3600);
const CHANGES_PER_HEARTBEAT: usize = 1024;

pub struct Shelves<T> {
    shelves: BTreeMap<ShelfId, Shelf>,
    objects: BTreeMap<KeptKey, Object<T>>,
    /// The objects whose parts the leader has yet to hear of.
    changed: BTreeSet<KeptKey>,
    refused_at: BTreeMap<KeptKey, Instant>,
    bytes: u64,
    bytes_max: u64,
    stretches: usize,
    stretches_max: usize,
}

/// The refreshed table, and what is read for it.
pub type ShelfId = (u64, Role);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Big,
    Small,
    Index,
    Maps,
    Result,
}

/// One scan's use of an object.
#[derive(Clone, Copy)]
pub struct Use {
    pub key: KeptKey,
    pub part: Part,
    pub shelf: ShelfId,
    /// That of the last full refresh, on which every key depends.
    pub seed: u64,
    /// Its stage, if that is a pass.
    pub pass: Option<JobId>,
    pub at: Instant,
}

struct Shelf {
    seed: u64,
    /// When each of the latest began here, the oldest first.
    passes: VecDeque<(JobId, Instant)>,
    used_at: Instant,
}

struct Object<T> {
    shelf: ShelfId,
    seed: u64,
    used_at: Instant,
    parts: Vec<Part>,
    /// They may overlap.
    stretches: Vec<(Range<u64>, T)>,
}

impl<T> Shelves<T> {
    pub fn new(stretches_max: usize) -> Shelves<T> {
        let (shelves, objects, changed, bytes, bytes_max, stretches) = Default::default();
        let refused_at = BTreeMap::new();
        Shelves {
            shelves,
            objects,
            changed,
            refused_at,
            bytes,
            bytes_max,
            stretches,
            stretches_max,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.shelves.is_empty()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn begin(&mut self, used: Use) {
        let Use { seed, at, .. } = used;
        let new = Shelf { seed, passes: VecDeque::new(), used_at: at };
        let shelf = self.shelves.entry(used.shelf).or_insert(new);
        let (is_outdated, mut unused_before) = (shelf.seed != seed, None);
        (shelf.seed, shelf.used_at) = (seed, at);
        if let Some(pass) = used.pass.filter(|&it| shelf.passes.iter().all(|known| known.0 != it)) {
            shelf.passes.push_back((pass, at));
            if shelf.passes.len() > PASSES_KEPT {
                shelf.passes.pop_front();
                unused_before = shelf.passes.front().map(|&(_, began_at)| began_at);
            }
        }
        self.note_use(used);
        if is_outdated || unused_before.is_some() {
            self.drop_all(|it| {
                (it.shelf.0 == used.shelf.0 && it.seed != seed)
                    || (it.shelf == used.shelf && Some(it.used_at) < unused_before)
            });
        }
    }

    fn note_use(&mut self, used: Use) {
        let Some(object) = self.objects.get_mut(&used.key) else { return };
        object.used_at = object.used_at.max(used.at);
        if !object.parts.contains(&used.part) {
            object.parts.retain(|part| part.count == used.part.count);
            object.parts.push(used.part);
            self.changed.insert(used.key);
        }
    }

    /// The stretch that has the first byte of `range`, if any. Either way, up to where the answer holds.
    pub fn find(&self, key: KeptKey, range: Range<u64>) -> (Option<&T>, u64) {
        let stretches = self.objects.get(&key).map_or(&[][..], |it| &it.stretches);
        let having = stretches.iter().filter(|(it, _)| it.contains(&range.start));
        match having.max_by_key(|(it, _)| it.end) {
            Some((kept, stretch)) => (Some(stretch), kept.end.min(range.end)),
            None => {
                let starts = stretches.iter().map(|(it, _)| it.start);
                (None, starts.filter(|&it| it > range.start).fold(range.end, u64::min))
            }
        }
    }

    pub fn has_room(&self, bytes: u64) -> bool {
        self.bytes + bytes <= self.bytes_max && self.stretches < self.stretches_max
    }

    pub fn insert(&mut self, used: Use, range: Range<u64>, stretch: T) {
        if self.has_room(range.end - range.start) && !self.refused_at.contains_key(&used.key) {
            (self.bytes, self.stretches) =
                (self.bytes + range.end - range.start, self.stretches + 1);
            let Use { shelf, seed, at: used_at, .. } = used;
            let new = Object { shelf, seed, used_at, parts: Vec::new(), stretches: Vec::new() };
            self.objects.entry(used.key).or_insert(new).stretches.push((range, stretch));
            self.note_use(used);
        }
    }

    pub fn remove(&mut self, key: KeptKey) {
        let Some(Object { stretches, .. }) = self.objects.remove(&key) else { return };
        self.bytes -= stretches.iter().map(|(range, _)| range.end - range.start).sum::<u64>();
        self.stretches -= stretches.len();
        self.changed.insert(key);
    }

    /// Drops an object that has proved bad, and keeps none of it for a while.
    pub fn refuse(&mut self, key: KeptKey, now: Instant) {
        self.remove(key);
        self.refused_at.insert(key, now);
    }

    /// Drops what has long been unused, and then the objects that were used longest ago until the rest fit.
    pub fn limit(&mut self, bytes_max: u64, now: Instant) {
        self.bytes_max = bytes_max;
        self.refused_at.retain(|_, at| now <= *at + REFUSED_FOR);
        self.shelves.retain(|_, it| now <= it.used_at + UNUSED_MAX);
        self.drop_all(|it| now > it.used_at + UNUSED_MAX);
        let candidates = self.objects.iter().take_while(|_| self.bytes > bytes_max);
        let mut oldest = BTreeSet::from_iter(candidates.map(|(&key, it)| (it.used_at, key)));
        while let Some((_, key)) = oldest.pop_first().filter(|_| self.bytes > bytes_max) {
            self.remove(key);
        }
    }

    fn drop_all(&mut self, is_useless: impl Fn(&Object<T>) -> bool) {
        let useless = self.objects.iter().filter(|(_, it)| is_useless(it)).map(|(&key, _)| key);
        Vec::from_iter(useless).into_iter().for_each(|key| self.remove(key));
    }

    pub fn begin_session(&mut self) {
        self.changed = self.objects.keys().copied().collect();
    }

    /// For [`Heartbeat::kept`](lazyjoin_protocol::session::Heartbeat::kept).
    pub fn take_changes(&mut self) -> Box<[(KeptKey, Vec<Part>)]> {
        let parts = |key| (key, self.objects.get(&key).map_or(Vec::new(), |it| it.parts.clone()));
        let keys = std::iter::from_fn(|| self.changed.pop_first());
        keys.take(CHANGES_PER_HEARTBEAT).map(parts).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WHOLE: Part = Part { index: 0, count: 1 };
    const DAY: Duration = Duration::from_secs(24 * 3600);

    struct Nights {
        shelves: Shelves<()>,
        now: Instant,
        night: u64,
        seed: u64,
    }

    impl Nights {
        fn with_room(objects: u64) -> Nights {
            let (mut shelves, now) = (Shelves::new(100), Instant::now());
            shelves.limit(10 * objects, now);
            Nights { shelves, now, night: 0, seed: 0 }
        }

        /// Reads objects of ten bytes, and returns those that were downloaded.
        fn pass(&mut self, objects: Range<u64>) -> Vec<u64> {
            (self.now, self.night) = (self.now + DAY, self.night + 1);
            let (shelf, seed, pass) = ((0, Role::Big), self.seed, Some(JobId(self.night)));
            let downloads = |&object: &u64| {
                let key = KeptKey(100 * seed + object);
                let used = Use { key, part: WHOLE, shelf, seed, pass, at: self.now };
                self.shelves.begin(used);
                let is_missing = self.shelves.find(key, 0..10).0.is_none();
                is_missing.then(|| self.shelves.insert(used, 0..10, ())).is_some()
            };
            objects.filter(downloads).collect()
        }
    }

    #[test]
    fn a_rolling_table_is_downloaded_once_and_what_has_left_it_goes() {
        let mut nights = Nights::with_room(100);
        assert_eq!(nights.pass(0..5).len(), 5);
        (1..20).for_each(|night| assert_eq!(nights.pass(night..night + 5), [night + 4]));
        assert_eq!(nights.shelves.bytes(), 80);

        nights.seed = 1;
        assert_eq!((nights.pass(20..22), nights.shelves.bytes()), (vec![20, 21], 20));
        nights.shelves.limit(1000, nights.now + 9 * DAY);
        assert!(nights.shelves.is_empty() && nights.shelves.bytes() == 0);
    }

    #[test]
    fn a_bad_object_is_not_kept_again_at_once() {
        let mut nights = Nights::with_room(100);
        nights.pass(0..2);
        nights.shelves.refuse(KeptKey(1), nights.now);
        (0..2).for_each(|_| assert_eq!(nights.pass(0..2), [1]));
        nights.shelves.limit(1000, nights.now);
        assert_eq!((nights.pass(0..2), nights.pass(0..2)), (vec![1], vec![]));
    }

    #[test]
    fn a_table_larger_than_the_room_keeps_its_hits_and_gives_way() {
        let mut nights = Nights::with_room(3);
        nights.pass(0..5);
        (0..9).for_each(|_| assert_eq!(nights.pass(0..5), [3, 4]));
        assert_eq!(nights.shelves.take_changes().len(), 3);

        nights.shelves.limit(25, nights.now);
        assert_eq!(*nights.shelves.take_changes(), [(KeptKey(0), vec![])]);
        nights.shelves.begin_session();
        assert_eq!(*nights.shelves.take_changes(), [1, 2].map(|it| (KeptKey(it), vec![WHOLE])));
    }
}
