//! The contents of the delete files that a job's scans have read most recently. One delete file often
//! applies to a whole partition, and each of its splits would otherwise read it again.
//!
//! In a table that is fed by upserts, each data file has a list of its own: the delete files of all later commits.
//! So a split takes its files from whichever sets have them, and reads only the rest. It reads a set again with
//! those if that has no more of its files than they are, as a binary counter carries. Then a split needs few sets,
//! and no order of scans reads a file more than a logarithmic number of times.
//!
//! The cache borrows from the worker's buffers, and always leaves half of those to transfers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::{Arc, Mutex, Weak};

use lazyjoin_model::{DeleteFile, Schema};
use lazyjoin_rows::{ChosenDeletes, DeleteSet};

use crate::pool::lock;
use crate::quota::{Quota, Reservation};

/// The one that was used longest ago is searched among all of them.
const ENTRIES_MAX: usize = 256;
/// Each row of a split is looked up in each of its sets.
const SETS_PER_SPLIT_MAX: usize = 16;

#[derive(Default)]
pub struct DeleteCache(Mutex<Entries>);

/// The cache of the samples that are being taken now. It ends with the last of them, since they belong to no job.
#[derive(Default)]
pub struct SampledDeletes(Mutex<Weak<DeleteCache>>);

impl SampledDeletes {
    pub fn share(&self) -> Arc<DeleteCache> {
        let mut current = lock(&self.0);
        let cache = current.upgrade().unwrap_or_default();
        *current = Arc::downgrade(&cache);
        cache
    }
}

#[derive(Default)]
struct Entries {
    by_id: HashMap<u64, Entry>,
    /// The id of the latest entry that has each file, and the file's number there.
    places: HashMap<DeleteFile, (u64, usize)>,
    /// It counts insertions and uses, and so gives ids too.
    clock: u64,
}

struct Entry {
    key: Option<Schema>,
    set: Arc<DeleteSet>,
    /// So many of its files have their places here.
    placed: usize,
    used_at: u64,
    memory: Arc<Reservation>,
}

/// Where a split gets its delete files from.
pub struct Cover<'a> {
    pub sets: Vec<ChosenDeletes>,
    pub unread: Vec<&'a DeleteFile>,
    /// That of the sets, which outlive their entries if those are evicted.
    pub memory: Vec<Arc<Reservation>>,
}

impl DeleteCache {
    pub fn cover<'a>(&self, key: &Option<Schema>, files: &'a [DeleteFile]) -> Cover<'a> {
        let Entries { by_id, places, clock } = &mut *lock(&self.0);
        let (mut held, mut unread) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for file in files {
            match places.get(file) {
                Some(&(id, number)) => held.entry(id).or_default().push((number, file)),
                None => unread.push(file),
            }
        }
        let mut held = Vec::from_iter(held);
        held.sort_by_key(|(id, files)| Reverse((by_id[id].key == *key, files.len())));
        while let Some((id, files)) = held.last()
            && (files.len() <= unread.len()
                || held.len() > SETS_PER_SPLIT_MAX
                || by_id[id].key != *key)
        {
            unread.extend(files.iter().map(|&(_, file)| file));
            held.pop();
        }
        *clock += 1;
        let choose = |(id, files): (u64, Vec<(usize, _)>)| {
            let entry = by_id.get_mut(&id).expect("a place is in an entry");
            entry.used_at = *clock;
            let mut applies = vec![false; files.iter().map(|it| it.0 + 1).max().unwrap_or(0)];
            files.into_iter().for_each(|(number, _)| applies[number] = true);
            (ChosenDeletes { set: entry.set.clone(), applies }, entry.memory.clone())
        };
        let (sets, memory) = held.into_iter().map(choose).unzip();
        Cover { sets, unread, memory }
    }

    /// Keeps a `set` that has these `numbers` of the files that a search has `read`.
    pub fn insert(
        &self,
        key: &Option<Schema>,
        read: &[&DeleteFile],
        numbers: Range<usize>,
        set: DeleteSet,
        buffers: &Quota,
    ) {
        let files = &read[numbers.clone()];
        let place_bytes = |it: &&DeleteFile| {
            2 * size_of::<(DeleteFile, (u64, usize))>() + it.object.url.as_str().len()
        };
        let bytes = (set.memory_bytes() + files.iter().map(place_bytes).sum::<usize>()) as u64;
        let (Entries { by_id, places, clock }, bytes_max) =
            (&mut *lock(&self.0), buffers.bytes_max() / 2);
        if files.is_empty() || bytes > bytes_max {
            return;
        }
        for (id, _) in files.iter().filter_map(|&it| places.remove(it)) {
            by_id.entry(id).and_modify(|it| it.placed -= 1);
        }
        by_id.retain(|_, it| it.placed > 0);
        while buffers.used_bytes() + bytes > bytes_max || by_id.len() == ENTRIES_MAX {
            let Some((&oldest, _)) = by_id.iter().min_by_key(|(_, it)| it.used_at) else { return };
            by_id.remove(&oldest);
            places.retain(|_, (id, _)| *id != oldest);
        }
        *clock += 1;
        let place = |&(number, &file): &(usize, &&DeleteFile)| {
            places.insert(file.clone(), (*clock, number)).is_none()
        };
        let placed = numbers.zip(files).filter(place).count();
        let (key, set, memory) = (key.clone(), Arc::new(set), Arc::new(buffers.charge(bytes)));
        by_id.insert(*clock, Entry { key, set, placed, used_at: *clock, memory });
    }
}
