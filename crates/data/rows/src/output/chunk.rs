//! Turns the staged values of one leaf into the pages of a column chunk.
//!
//! A chunk starts with a dictionary, and keeps it for as long as that is the smallest encoding. The
//! comparison is repeated whenever the dictionary has doubled. After a fallback to another
//! encoding, the chunk never returns to the dictionary, because some readers expect that order.
//!
//! ```text
//! Dictionary ---- another encoding is smaller ----> Direct (chosen again every 16 pages)
//!      ^                                               |
//!      `--------------- the chunk ends ----------------'
//! ```
//!
//! The dictionary of a categorical column holds exactly its categories, and has no fallback.
//!
//! `PLAIN` doubles compress better the longer their page is, and the pages of different columns need
//! not end at the same rows. So those values are collected into a *long page* before they are written.

use std::mem::take;

use lazyjoin_model::ColumnStats;
use parquet::basic::Encoding;
use parquet::errors::{ParquetError, Result};
use parquet::schema::types::ColumnDescPtr;

use super::bloom::BloomFilter;
use super::choice::{self, IndexLayout};
use super::encoding_cache::{CacheKey, CachedEncoding, EncodingCache};
use super::footer::Chunk;
use super::page_index::{PageIndex, PageSummary};
use super::pages::{Compressor, PageBody, Pages};
use super::staged::Staged;
use super::{Selection, Sink, encode, statistics, unwritable};
use crate::JoinError;
use crate::column::distinct::Distinct;
use crate::column::{Kind, Values, length_of};
use crate::schema::{EntryFormat, Physical, ScalarType};

/// How many pages are written in a direct encoding before it is chosen again.
const PAGES_PER_CHOICE: usize = 16;

/// If this many leading values of a chunk hardly repeat, it gets no dictionary.
const UNIQUE_TRIAL: usize = 1024;

/// Pages whose values are longer than this on average bypass the [`EncodingCache`]. For them a
/// trial costs relatively little, and a wrong choice costs a lot.
const CACHED_ENCODING_VALUE_BYTES_MAX: usize = 256;

/// A page that adds no more values than this to the dictionary does not cause a fallback.
const FEW_VALUES: usize = 32;

/// A value at least this long counts as a blob.
const BLOB_BYTES_MIN: usize = 32 << 10;

/// Writes the column chunks of one leaf, one row group after another.
pub struct ChunkWriter<'a> {
    column: ColumnDescPtr,
    /// The encodings to choose from when there is no dictionary.
    candidates: &'static [Encoding],
    categories: Option<&'a [String]>,
    staged: Staged,
    mode: Mode,
    /// Doubles that follow `pages`, and wait for more. It is written when it has `long_page_bytes`.
    long_page: Staged,
    long_page_bytes: usize,
    pages: Pages,
    /// About how much memory the values of all its pages so far would take once decoded.
    pub decoded_bytes: u64,
    scalar_type: Option<ScalarType>,
    /// The memory for the Bloom filter of each later chunk, if the leaf is a key.
    bloom_bytes: Option<usize>,
    /// It has every value of `pages`, or is absent.
    bloom_filter: Option<BloomFilter>,
    cache: &'a EncodingCache,
    /// The leaf's index in the result.
    position: usize,
    /// This chunk's key in the cache, and whether its encoding came from there. It is `None` if the
    /// chunk bypasses the cache.
    key: Option<(CacheKey, bool)>,
}

/// How the next page will be encoded.
enum Mode {
    /// `len_when_chosen` is the dictionary's length when it was last compared with the
    /// alternatives.
    Dictionary { distinct: Distinct, layout: IndexLayout, len_when_chosen: usize },
    /// No dictionary. The encoding is chosen again when `pages_left` reaches zero.
    Direct { encoding: Encoding, pages_left: usize },
}

impl Mode {
    fn initial(physical: Physical) -> Mode {
        if physical == Physical::Boolean {
            return Mode::Direct { encoding: Encoding::PLAIN, pages_left: usize::MAX };
        }
        let distinct = Distinct::new(physical.kind(), 0);
        Mode::Dictionary { distinct, layout: IndexLayout::Tight, len_when_chosen: 0 }
    }
}

impl<'a> ChunkWriter<'a> {
    pub fn new(
        staged: Staged,
        column: ColumnDescPtr,
        candidates: &'static [Encoding],
        categories: Option<&'a [String]>,
        cache: &'a EncodingCache,
        position: usize,
        long_page_bytes: usize,
    ) -> ChunkWriter<'a> {
        let leaf = &staged.leaf;
        ChunkWriter {
            scalar_type: ScalarType::of(column.self_type()),
            column,
            candidates,
            categories: categories.filter(|_| leaf.physical == Physical::Bytes),
            mode: Mode::initial(leaf.physical),
            long_page: staged.empty_copy(),
            long_page_bytes,
            pages: Pages::default(),
            decoded_bytes: 0,
            bloom_bytes: None,
            bloom_filter: None,
            staged,
            cache,
            position,
            key: None,
        }
    }

    /// Gives a Bloom filter of at most `bloom_bytes` to each chunk that has no page yet, if its type allows.
    pub fn set_key(&mut self, bloom_bytes: usize) {
        self.bloom_bytes = Some(bloom_bytes);
    }

    pub fn is_key(&self) -> bool {
        self.bloom_bytes.is_some()
    }

    /// The filter of the chunk that was written last.
    pub fn take_bloom_filter(&mut self) -> Option<BloomFilter> {
        self.bloom_filter.take()
    }

    pub fn staged(&self) -> &Staged {
        &self.staged
    }

    /// The memory that the chunk holds, and that it needs to write its dictionary page.
    pub fn group_bytes(&self) -> usize {
        self.pages.compressed_bytes
            + self.pages.summary_bytes
            + self.bloom_filter.as_ref().map_or(0, BloomFilter::bytes)
            + self.long_page.bytes()
            + match &self.mode {
                Mode::Dictionary { distinct, .. } => {
                    distinct.memory_bytes() + distinct.values.data.len()
                }
                Mode::Direct { .. } => 0,
            }
    }

    /// How much the staged strings may add to [`ChunkWriter::group_bytes`].
    pub fn growth_bytes(&self) -> usize {
        self.staged.values.data.len() * if let Mode::Dictionary { .. } = self.mode { 2 } else { 1 }
    }

    /// The part of [`ChunkWriter::group_bytes`] that is due to blobs, or `None` if a staged blob is
    /// not in the dictionary yet.
    pub fn known_blob_bytes(&self) -> Option<usize> {
        fn blobs(values: &Values) -> impl Iterator<Item = u64> {
            let is_blob =
                |&word: &u64| values.kind == Kind::Bytes && length_of(word) >= BLOB_BYTES_MIN;
            values.words.iter().copied().filter(is_blob)
        }
        let Mode::Dictionary { distinct, .. } = &self.mode else {
            return blobs(&self.staged.values).next().is_none().then_some(0);
        };
        let known = blobs(&self.staged.values)
            .all(|blob| distinct.find(&self.staged.values, blob).is_some());
        known.then(|| {
            blobs(&distinct.values).map(length_of).map(|bytes| 2 * bytes + bytes / 4).sum()
        })
    }

    /// Stages `count` rows: the selected rows of a column, or nulls if there is no selection.
    ///
    /// Lists take many times more once they are staged, so some may become pages at once. Only a list
    /// that takes more than `bytes_max` by itself is cut between two pages. Returns whether any page
    /// was written, after which the row group cannot end before these rows.
    pub fn stage(
        &mut self,
        selection: Option<Selection<'_>>,
        count: usize,
        bytes_max: usize,
        zstd: &mut Compressor,
    ) -> Result<bool, JoinError> {
        let Some(Selection { column, rows, .. }) =
            selection.filter(|_| self.staged.leaf.is_nested())
        else {
            return self
                .staged
                .push(selection, count)
                .map(|()| false)
                .ok_or_else(|| self.unsuited());
        };
        let (format, mut has_written) = (EntryFormat::of(&self.staged.leaf), false);
        for row in rows.iter().map(|&row| row as usize) {
            if column.nulls[row] {
                self.staged.push(None, 1).ok_or_else(|| self.unsuited())?;
                continue;
            }
            let mut entries = format.read(column.values.bytes(column.values.words[row]));
            let mut is_first = true;
            while is_first || !entries.is_done() {
                if !is_first || self.staged.bytes() > 2 * bytes_max {
                    self.write_early_page(zstd, bytes_max)?;
                    has_written = true;
                }
                let pushed = self.staged.push_entries(&mut entries, take(&mut is_first), bytes_max);
                pushed.ok_or_else(|| self.unsuited())?;
            }
        }
        Ok(has_written)
    }

    /// Makes the only page of a new chunk, from one row.
    pub fn write_only_row(
        &mut self,
        selection: Option<Selection<'_>>,
        bytes_max: usize,
        zstd: &mut Compressor,
    ) -> Result<(), JoinError> {
        let leaf = &self.staged.leaf;
        let is_string =
            leaf.physical == Physical::Bytes && !leaf.is_nested() && self.categories.is_none();
        let value = selection
            .filter(|_| is_string)
            .map(|it| (&it.column.values, it.column.values.words[it.rows[0] as usize]));
        let Some((values, word)) = value.filter(|&(_, word)| length_of(word) > bytes_max) else {
            self.stage(selection, 1, bytes_max, zstd)?;
            return self.write_page(zstd, true, 0).map_err(unwritable);
        };
        let mut body = PageBody::default();
        encode::levels(&[1], leaf.definition_max(), &mut body);
        let statistics = statistics::of_page(self.scalar_type, values, &[word], 1, 0);
        let summary = PageSummary { statistics, rows: Some(1) };
        self.decoded_bytes += length_of(word) as u64;
        self.mode = Mode::Direct { encoding: Encoding::PLAIN, pages_left: 0 };
        self.pages.push_long_string(body, values.bytes(word), summary, zstd).map_err(unwritable)
    }

    fn unsuited(&self) -> JoinError {
        JoinError::Unwritable(format!("a value does not suit column {}", self.column.path()))
    }

    /// Writes a page at a point where the row group cannot end. So a dictionary that has outgrown
    /// `bytes_max` ends instead.
    pub fn write_early_page(
        &mut self,
        zstd: &mut Compressor,
        bytes_max: usize,
    ) -> Result<(), JoinError> {
        self.write_page(zstd, false, 0).map_err(unwritable)?;
        if matches!(&self.mode, Mode::Dictionary { distinct, .. } if distinct.memory_bytes() > bytes_max)
            && self.categories.is_none()
        {
            let direct = Mode::Direct { encoding: Encoding::PLAIN, pages_left: 0 };
            self.end_dictionary(direct, zstd).map_err(unwritable)?;
        }
        Ok(())
    }

    /// Encodes the staged rows as one page, or adds them to the long page. `is_last` says that no
    /// page will follow in this chunk. At most `keep_bytes` of buffers are kept for the next page.
    pub fn write_page(
        &mut self,
        zstd: &mut Compressor,
        is_last: bool,
        keep_bytes: usize,
    ) -> Result<()> {
        // Some readers take an empty page for the end of its chunk.
        if self.staged.entries() == 0 {
            return Ok(());
        }
        self.decoded_bytes += self.staged.plain_bytes() as u64;
        if self.pages.data.is_empty() && self.long_page.entries() == 0 {
            let is_suited = self.scalar_type.is_some_and(BloomFilter::suits);
            self.bloom_filter = self.bloom_bytes.filter(|_| is_suited).map(BloomFilter::new);
            self.begin_chunk(is_last, keep_bytes);
        }
        let mut body = PageBody::default();
        self.staged.write_levels(&mut body);
        let indexes = self.write_indexes(&mut body, zstd, is_last)?;
        let encoding =
            if indexes.is_some() { Encoding::RLE_DICTIONARY } else { self.direct_encoding(zstd) };
        let is_long = (encoding, self.staged.leaf.physical) == (Encoding::PLAIN, Physical::Double);
        let joined_bytes = self.long_page.plain_bytes() + self.staged.plain_bytes();
        if !is_long || joined_bytes > self.long_page_bytes {
            self.write_long_page(zstd)?;
        }
        if is_long && self.staged.plain_bytes() <= self.long_page_bytes {
            self.long_page.extend(&self.staged);
            self.staged.clear(keep_bytes);
            return Ok(());
        }
        if indexes.is_none() {
            self.staged.write_values(encoding, &mut body);
        }
        let distinct = indexes.and_then(|indexes| self.distinct_strings(&indexes));
        let Staged { values, leaf, .. } = &self.staged;
        let words = distinct.as_ref().unwrap_or(&values.words);
        if let Some(filter) = &mut self.bloom_filter {
            filter.insert(leaf.physical, values, words);
        }
        let summary = self.summary(&self.staged, words);
        self.staged.clear(keep_bytes);
        self.pages.push(body, summary, encoding, zstd)
    }

    /// Each of the staged strings once, if their `indexes` in the dictionary show that cheaply.
    fn distinct_strings(&self, indexes: &[u32]) -> Option<Vec<u64>> {
        /// All ones is never a valid place.
        const ABSENT: u64 = u64::MAX;
        let Mode::Dictionary { distinct, .. } = &self.mode else { return None };
        (distinct.values.kind == Kind::Bytes && distinct.len() <= indexes.len()).then_some(())?;
        let mut words = vec![ABSENT; distinct.len()];
        for (&index, &word) in indexes.iter().zip(&self.staged.values.words) {
            words[index as usize] = word;
        }
        words.retain(|&word| word != ABSENT);
        Some(words)
    }

    /// `words` are the page's values. Of strings, each distinct one is enough.
    fn summary(&self, page: &Staged, words: &[u64]) -> PageSummary {
        let (entries, nulls) = (page.entries(), page.entries() - page.values.len());
        let statistics = statistics::of_page(self.scalar_type, &page.values, words, entries, nulls);
        PageSummary { statistics, rows: page.rows() }
    }

    fn write_long_page(&mut self, zstd: &mut Compressor) -> Result<()> {
        if self.long_page.entries() == 0 {
            return Ok(());
        }
        let mut body = PageBody::default();
        self.long_page.write_levels(&mut body);
        self.long_page.write_values(Encoding::PLAIN, &mut body);
        let summary = self.summary(&self.long_page, &self.long_page.values.words);
        self.long_page = self.staged.empty_copy();
        self.pages.push(body, summary, Encoding::PLAIN, zstd)
    }

    /// Prepares the dictionary of a new chunk, or skips it if the cache says that it will not pay.
    fn begin_chunk(&mut self, is_only_page: bool, keep_bytes: usize) {
        let Mode::Dictionary { distinct, layout, len_when_chosen } = &mut self.mode else { return };
        *distinct = Distinct::new(self.staged.values.kind, 0).with_spare_bytes(keep_bytes / 4);
        if let Some(categories) = self.categories {
            let mut values = Values::new(Kind::Bytes);
            categories.iter().for_each(|category| values.push_bytes(category.as_bytes()));
            distinct.number_all(&values, &values.words);
            return;
        }
        if self.staged.string_bytes >= CACHED_ENCODING_VALUE_BYTES_MAX * self.staged.values.len() {
            return;
        }
        let key = CacheKey::of(self.position, &self.staged.values.words, is_only_page);
        let encoding = self.cache.get(key);
        self.key = Some((key, encoding.is_some()));
        match encoding {
            Some(CachedEncoding::Dictionary { layout: usual, len }) => {
                (*layout, *len_when_chosen) = (usual, len)
            }
            Some(CachedEncoding::Direct(encoding)) => {
                self.mode = Mode::Direct { encoding, pages_left: PAGES_PER_CHOICE }
            }
            None => {}
        }
    }

    /// Writes the staged values as dictionary indexes and returns those, or returns `None` if the
    /// page needs a direct encoding. This is where a chunk falls back.
    fn write_indexes(
        &mut self,
        body: &mut PageBody,
        zstd: &mut Compressor,
        is_last: bool,
    ) -> Result<Option<Vec<u32>>> {
        let Mode::Dictionary { distinct, layout, len_when_chosen } = &mut self.mode else {
            return Ok(None);
        };
        let (staged, physical, known) =
            (&self.staged.values, self.staged.leaf.physical, distinct.len());
        if self.categories.is_some() {
            let indexes = distinct.number_all(staged, &staged.words);
            if distinct.len() > known {
                let column = self.column.path();
                return Err(ParquetError::General(format!("{column} has an unknown category")));
            }
            if self.pages.data.is_empty() {
                *layout = choice::best_layout(&indexes, known, zstd).0;
            }
            layout.write(&indexes, known, body);
            return Ok(Some(indexes));
        }
        let (head, rest) = staged.words.split_at(staged.len().min(UNIQUE_TRIAL));
        let mut indexes = distinct.number_all(staged, head);
        if self.pages.data.is_empty() && distinct.len() > UNIQUE_TRIAL - UNIQUE_TRIAL / 256 {
            self.end_dictionary(Mode::Direct { encoding: Encoding::PLAIN, pages_left: 0 }, zstd)?;
            return Ok(None);
        }
        indexes.extend(distinct.number_all(staged, rest));
        if distinct.len() > 2 * *len_when_chosen {
            let added = &distinct.values.words[known..];
            let (best_layout, index_bytes) = choice::best_layout(&indexes, distinct.len(), zstd);
            // With so few new values a dictionary cannot be far wrong, and a trial says little.
            if added.len() > FEW_VALUES || (is_last && known == 0) {
                let (encoding, direct_bytes) =
                    choice::best_encoding(self.candidates, physical, staged, &staged.words, zstd);
                let (plain, entries) = (&[Encoding::PLAIN], &distinct.values);
                let (_, added_bytes) = choice::best_encoding(plain, physical, entries, added, zstd);
                let expected_growth =
                    if is_last { 1.0 } else { choice::expected_growth(&indexes, known) };
                if direct_bytes < index_bytes + expected_growth * added_bytes {
                    distinct.values.words.truncate(known);
                    let direct = Mode::Direct { encoding, pages_left: PAGES_PER_CHOICE };
                    self.end_dictionary(direct, zstd)?;
                    return Ok(None);
                }
            }
            (*layout, *len_when_chosen) = (best_layout, distinct.len());
        }
        layout.write(&indexes, distinct.len(), body);
        Ok(Some(indexes))
    }

    /// The encoding for the staged values, in a chunk that has given up its dictionary.
    fn direct_encoding(&mut self, zstd: &mut Compressor) -> Encoding {
        let Mode::Direct { encoding, pages_left } = &mut self.mode else {
            unreachable!("the dictionary was given up");
        };
        let (staged, physical) = (&self.staged.values, self.staged.leaf.physical);
        if *pages_left == 0 {
            *encoding =
                choice::best_encoding(self.candidates, physical, staged, &staged.words, zstd).0;
            *pages_left = PAGES_PER_CHOICE;
        }
        *pages_left -= 1;
        if staged.len() == 0 { Encoding::PLAIN } else { *encoding }
    }

    /// Switches to the mode `next`, and makes the dictionary page if any data page refers to it.
    fn end_dictionary(&mut self, next: Mode, zstd: &mut Compressor) -> Result<()> {
        let Mode::Dictionary { distinct, .. } = std::mem::replace(&mut self.mode, next) else {
            return Ok(());
        };
        if self.pages.data.is_empty() {
            return Ok(());
        }
        let (mut body, len) = (PageBody::default(), distinct.len());
        let (physical, entries) = (self.staged.leaf.physical, &distinct.values);
        encode::values(Encoding::PLAIN, physical, entries, &entries.words, &mut body);
        drop(distinct);
        self.pages.set_dictionary(body, len, zstd)
    }

    /// Writes the chunk to the file, tells the cache how well it compressed, and starts the next
    /// chunk.
    pub(super) fn write_chunk(
        &mut self,
        zstd: &mut Compressor,
        sink: &mut Sink<'_>,
    ) -> Result<Chunk, JoinError> {
        let encoding = match self.mode {
            Mode::Dictionary { ref distinct, layout, .. } => {
                CachedEncoding::Dictionary { layout, len: distinct.len() }
            }
            Mode::Direct { encoding, .. } => CachedEncoding::Direct(encoding),
        };
        self.write_long_page(zstd).map_err(unwritable)?;
        self.end_dictionary(Mode::initial(self.staged.leaf.physical), zstd).map_err(unwritable)?;
        let mut pages = take(&mut self.pages);
        let value_bytes = pages.compressed_bytes as f32 / pages.entries as f32;
        match self.key.take() {
            Some((key, true)) => self.cache.check(key, value_bytes),
            Some((key, false)) => self.cache.insert(key, encoding, value_bytes),
            None => {}
        }
        pages.encodings.push(Encoding::RLE);
        let start = sink.position();
        pages.dictionary.iter().try_for_each(|page| sink.write(page))?;
        let data_start = sink.position();
        pages.data.iter().try_for_each(|page| sink.write(page))?;
        let Pages { encodings, entries, uncompressed_bytes, summaries, .. } = pages;
        let mut total = ColumnStats::default();
        summaries.iter().for_each(|(_, page)| statistics::add(&mut total, &page.statistics));
        Ok(Chunk {
            encodings,
            entries,
            uncompressed_bytes,
            start,
            data_start,
            end: sink.position(),
            statistics: Some(total),
            index: PageIndex::of(&summaries, data_start, self.scalar_type),
            bloom_filter: None,
        })
    }
}
