//! Remembers which encoding and which method of compression were best for each column of a result,
//! so that most chunks and pages need no trial.
//!
//! A segment may be only a page or two long, and then trying encodings costs more than writing the
//! pages. The cache affects only how large a result is, and never what it holds.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};

use parquet::basic::Encoding;

use super::choice::IndexLayout;
use super::compress::Method;
use super::page::Page;
use crate::column::changes;

/// How many chunks use a cached encoding before the trial is repeated.
const USES: u32 = 15;
/// How many pages use a cached method: at first, and at most once trials keep agreeing.
const METHOD_USES: std::ops::RangeInclusive<u32> = 8..=64;

/// If a chunk's bytes for each value differ from the trial's by more than this factor plus this
/// margin, its data has changed, and the entry expires.
const DEVIATION_MAX: f32 = 1.15;
const DEVIATION_BYTES_MAX: f32 = 0.02;

/// Shared by all segments that a process writes for one join.
#[derive(Debug, Default)]
pub struct EncodingCache {
    encodings: Mutex<HashMap<CacheKey, CacheEntry>>,
    methods: Mutex<HashMap<PageKind, CachedMethod>>,
}

/// Pages that are alike in all this are likely to compress alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PageKind {
    pub column: usize,
    pub content: PageContent,
    /// The page's bytes, as a logarithm to base 4.
    pub bytes_log: u8,
    /// See [`repeats_log`].
    pub repeats_log: u8,
    /// The bits of the growth that the trial allowed.
    pub growth_max: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PageContent {
    Dictionary,
    /// With the bits that the largest index needs.
    Indexes(IndexLayout, u32),
    Values(Encoding),
}

#[derive(Debug)]
struct CachedMethod {
    method: Method,
    uses: u32,
    uses_left: u32,
}

/// A column, and a rough description of the first page of one of its chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CacheKey {
    column: usize,
    /// The number of values in the page, as a logarithm to base 4.
    values_log: u8,
    /// See [`repeats_log`].
    repeats_log: u8,
    is_only_page: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum CachedEncoding {
    /// `len` is how large the dictionary became.
    Dictionary {
        layout: IndexLayout,
        len: usize,
    },
    Direct(Encoding),
}

#[derive(Debug)]
struct CacheEntry {
    encoding: CachedEncoding,
    /// The compressed bytes for each value in the chunk that had the trial.
    value_bytes: f32,
    uses_left: u32,
}

/// The mean length of a run of equal values, as a logarithm to base 2.
pub fn repeats_log(page: &Page) -> u8 {
    ((page.present() + 1) / (changes(&page.words) + 1)).ilog2() as u8
}

impl CacheKey {
    pub fn of(column: usize, values: usize, repeats_log: u8, is_only_page: bool) -> CacheKey {
        CacheKey { column, values_log: (values + 1).ilog2() as u8 / 2, repeats_log, is_only_page }
    }
}

impl EncodingCache {
    /// The method to use, or `None` if the page must run a trial. Each call counts as one use.
    pub fn method(&self, kind: PageKind) -> Option<Method> {
        let mut methods = lock(&self.methods);
        // A trial would not pay for a kind of page that comes only once.
        let first = CachedMethod { method: Method::Search, uses: 1, uses_left: 1 };
        let cached = methods.entry(kind).or_insert(first);
        cached.uses_left = cached.uses_left.checked_sub(1)?;
        Some(cached.method)
    }

    /// Records what a trial chose.
    pub fn insert_method(&self, kind: PageKind, method: Method) {
        let mut methods = lock(&self.methods);
        let agreed = methods.get(&kind).filter(|it| it.method == method).map_or(0, |it| it.uses);
        let uses = (4 * agreed).clamp(*METHOD_USES.start(), *METHOD_USES.end());
        methods.insert(kind, CachedMethod { method, uses, uses_left: uses });
    }

    /// The encoding to use, or `None` if the chunk must run a trial. Each call counts as one use.
    pub fn get(&self, key: CacheKey) -> Option<CachedEncoding> {
        let mut entries = lock(&self.encodings);
        let entry = entries.get_mut(&key)?;
        entry.uses_left = entry.uses_left.checked_sub(1)?;
        Some(entry.encoding)
    }

    /// Records that a trial chose `encoding`, and that the chunk then took `value_bytes` for each
    /// value.
    pub fn insert(&self, key: CacheKey, encoding: CachedEncoding, value_bytes: f32) {
        lock(&self.encodings).insert(key, CacheEntry { encoding, value_bytes, uses_left: USES });
    }

    /// Reports the bytes for each value of a chunk that used the cached encoding. The entry expires
    /// if that is far from the trial's figure.
    pub fn check(&self, key: CacheKey, value_bytes: f32) {
        let is_far_above = |one: f32, other: f32| one > other * DEVIATION_MAX + DEVIATION_BYTES_MAX;
        if let Some(entry) = lock(&self.encodings).get_mut(&key)
            && (is_far_above(value_bytes, entry.value_bytes)
                || is_far_above(entry.value_bytes, value_bytes))
        {
            entry.uses_left = 0;
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("another task of this job has panicked")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_serves_similar_chunks_until_its_uses_run_out_or_their_size_changes() {
        let (cache, encoding) = (EncodingCache::default(), CachedEncoding::Direct(Encoding::PLAIN));
        let varied = CacheKey::of(0, 1000, 0, false);
        cache.insert(varied, encoding, 4.0);
        assert!(cache.get(CacheKey::of(0, 1000, 9, false)).is_none());
        assert_eq!(std::iter::from_fn(|| cache.get(varied)).count(), USES as usize);

        cache.insert(varied, encoding, 4.0);
        cache.check(varied, 4.1);
        assert!(cache.get(varied).is_some());
        cache.check(varied, 6.0);
        assert!(cache.get(varied).is_none());
    }
}
