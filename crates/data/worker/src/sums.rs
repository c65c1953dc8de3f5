//! A cache of the chunk checksums of recently read files, by the checksum of the whole file. A hit
//! saves a scan from hashing its entire file before it reads a part. The oldest entry is evicted
//! first.
//!
//! It also keeps how far such a hashing has come, since on a slow disk that outlasts the request that began it.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex};

use lazyjoin_model::{Checksum, MIB};
use lazyjoin_rows::{Checksummer, ChunkSums};

use crate::input_stamp::InputStamp;
use crate::pool::lock;

const BOOKMARKS_MAX: usize = 64;

pub struct SumsCache {
    bytes_max: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    sums: HashMap<Checksum, Arc<ChunkSums>>,
    oldest_first: VecDeque<Checksum>,
    bytes: u64,
    /// The latest comes last.
    bookmarks: VecDeque<Bookmark>,
}

/// The beginning of a file, which has been hashed.
#[derive(Clone)]
pub struct Bookmark {
    /// The checksum that all of it should have, and its state on the disk.
    pub file: (Checksum, InputStamp),
    pub bytes: u64,
    pub checksummer: Checksummer,
}

impl SumsCache {
    pub fn new(bytes_max: u64) -> SumsCache {
        SumsCache { bytes_max, state: Mutex::default() }
    }

    pub fn get(&self, checksum: Checksum) -> Option<Arc<ChunkSums>> {
        lock(&self.state).sums.get(&checksum).cloned()
    }

    /// Returns the further of this bookmark and its file's earlier one, and keeps that unless it `is_last`.
    pub fn furthest(&self, own: Bookmark, is_last: bool) -> Bookmark {
        let bookmarks = &mut lock(&self.state).bookmarks;
        let earlier = bookmarks.iter().position(|it| it.file == own.file);
        let earlier = earlier.and_then(|at| bookmarks.remove(at));
        let furthest = earlier.filter(|it| it.bytes > own.bytes).unwrap_or(own);
        if bookmarks.len() == BOOKMARKS_MAX {
            bookmarks.pop_front();
        }
        bookmarks.extend((!is_last).then(|| furthest.clone()));
        furthest
    }

    pub fn insert(&self, sums: ChunkSums) -> Arc<ChunkSums> {
        let (checksum, sums) = (sums.checksum(), Arc::new(sums));
        let mut state = lock(&self.state);
        if state.sums.insert(checksum, sums.clone()).is_none() {
            state.oldest_first.push_back(checksum);
            state.bytes += memory_bytes(&sums);
        }
        while state.bytes > self.bytes_max
            && let Some(oldest) = state.oldest_first.pop_front()
        {
            state.bytes -= state.sums.remove(&oldest).map_or(0, |sums| memory_bytes(&sums));
        }
        sums
    }
}

fn memory_bytes(sums: &ChunkSums) -> u64 {
    const ENTRY_BYTES: u64 = 128;
    ENTRY_BYTES + sums.bytes().div_ceil(MIB) * size_of::<u64>() as u64
}
