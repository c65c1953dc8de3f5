//! Encodes and compresses the pages of a column chunk.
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
use super::compress::{Compressor, Method, PageBody};
use super::dictionary::{Indexed, KnownIndexes};
use super::encoding_cache::{
    CacheKey, CachedEncoding, EncodingCache, PageContent, PageKind, repeats_log,
};
use super::footer::Chunk;
use super::packing::{PackablePage, Recipe};
use super::page::Page;
use super::page_index::{PageIndex, PageSummary};
use super::pages::{Compressed, Pages};
use super::staged::Staged;
use super::{PACKABLE_PAGES_MAX, Sink, encode, statistics, unwritable};
use crate::JoinError;
use crate::bits::width;
use crate::column::distinct::Distinct;
use crate::column::{Kind, SLOT_BYTES, Values, length_of};
use crate::schema::{Leaf, Physical, ScalarType};

/// How many pages are written in a direct encoding before it is chosen again.
const PAGES_PER_CHOICE: usize = 16;

/// If this many leading values of a chunk hardly repeat, it gets no dictionary.
const UNIQUE_TRIAL: usize = 1024;

/// Pages whose values are longer than this on average bypass the [`EncodingCache`]. For them a
/// trial costs relatively little, and a wrong choice costs a lot.
const CACHED_ENCODING_VALUE_BYTES_MAX: usize = 256;

/// A page that adds no more values than this to the dictionary does not cause a fallback.
const FEW_VALUES: usize = 32;

/// A shorter page takes about as long by any [`Method`].
const TRIED_PAGE_BYTES_MIN: usize = 1 << 10;

/// A dictionary's table begins with room for as many values as the last had, but for at most one in so many
/// of [`LeafMemory::spare_bytes`]. Then those of all leaves fit in the memory of a row group.
const SPARE_BYTES_PER_EXPECTED: usize = 4;

/// A value at least this long counts as a blob.
const BLOB_BYTES_MIN: usize = 32 << 10;

/// Writes the column chunks of one leaf, one row group after another.
pub struct ChunkWriter<'a> {
    column: ColumnDescPtr,
    /// The encodings to choose from when there is no dictionary.
    candidates: &'static [Encoding],
    categories: Option<&'a [String]>,
    leaf: Leaf,
    mode: Mode,
    memory: LeafMemory,
    /// Doubles that follow `pages`, and wait for more.
    long_page: Staged,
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

/// What one leaf may spend to be faster or smaller.
#[derive(Clone, Copy)]
pub struct LeafMemory {
    pub long_page_bytes: usize,
    /// For keeping the hash table of a small dictionary sparse.
    pub spare_bytes: usize,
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
        leaf: Leaf,
        column: ColumnDescPtr,
        candidates: &'static [Encoding],
        categories: Option<&'a [String]>,
        cache: &'a EncodingCache,
        position: usize,
        memory: LeafMemory,
    ) -> ChunkWriter<'a> {
        ChunkWriter {
            scalar_type: ScalarType::of(column.self_type()),
            column,
            candidates,
            categories: categories.filter(|_| leaf.physical == Physical::Bytes),
            mode: Mode::initial(leaf.physical),
            long_page: Staged::new(leaf.clone()),
            memory,
            pages: Pages::default(),
            decoded_bytes: 0,
            bloom_bytes: None,
            bloom_filter: None,
            leaf,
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

    pub fn has_dictionary(&self) -> bool {
        matches!(self.mode, Mode::Dictionary { .. })
    }

    /// The memory that the chunk holds, and that it needs to write its dictionary page.
    pub fn group_bytes(&self) -> usize {
        self.pages.compressed_bytes
            + self.pages.summary_bytes
            + self.bloom_filter.as_ref().map_or(0, BloomFilter::bytes)
            + self.long_page.memory_bytes()
            + match &self.mode {
                Mode::Dictionary { distinct, .. } => {
                    distinct.memory_bytes() + distinct.values.data.len()
                }
                Mode::Direct { .. } => 0,
            }
    }

    /// The part of [`ChunkWriter::group_bytes`] that is due to blobs, or `None` if a staged blob is
    /// not in the dictionary yet.
    pub fn known_blob_bytes(&self, staged: &Values) -> Option<usize> {
        fn blobs(values: &Values) -> impl Iterator<Item = u64> {
            let is_blob =
                |&word: &u64| values.kind == Kind::Bytes && length_of(word) >= BLOB_BYTES_MIN;
            values.words.iter().copied().filter(is_blob)
        }
        let Mode::Dictionary { distinct, .. } = &self.mode else {
            return blobs(staged).next().is_none().then_some(0);
        };
        let known = blobs(staged).all(|blob| distinct.find(staged, blob).is_some());
        known.then(|| {
            blobs(&distinct.values).map(length_of).map(|bytes| 2 * bytes + bytes / 4).sum()
        })
    }

    pub fn takes_long_strings(&self) -> bool {
        self.leaf.physical == Physical::Bytes && !self.leaf.is_nested() && self.categories.is_none()
    }

    /// Makes the only page of a new chunk from one string, which is compressed from where it lies.
    pub fn write_long_string(
        &mut self,
        values: &Values,
        word: u64,
        zstd: &mut Compressor,
    ) -> Result<()> {
        let mut body = PageBody::default();
        encode::levels(&[], 1, self.leaf.definition_max(), &mut body);
        body.bytes.extend((length_of(word) as u32).to_le_bytes());
        let statistics = statistics::of_page(self.scalar_type, values, &[word], 1, 0);
        let summary = PageSummary { statistics, rows: Some(1) };
        self.decoded_bytes += length_of(word) as u64;
        self.mode = Mode::Direct { encoding: Encoding::PLAIN, pages_left: 0 };
        let uncompressed_bytes = body.bytes.len() + length_of(word);
        let page = Compressed {
            frame: zstd.search(&mut body, values.bytes(word)),
            uncompressed_bytes,
            recipe: None,
        };
        self.pages.push(page, summary, Encoding::PLAIN)
    }

    pub fn unsuited(&self) -> JoinError {
        JoinError::Unwritable(format!("a value does not suit column {}", self.column.path()))
    }

    /// Gives the dictionary up if it has outgrown `bytes_max`.
    pub fn limit_dictionary(&mut self, bytes_max: usize, zstd: &mut Compressor) -> Result<()> {
        if matches!(&self.mode, Mode::Dictionary { distinct, .. } if distinct.memory_bytes() > bytes_max)
            && self.categories.is_none()
        {
            self.end_dictionary(Mode::Direct { encoding: Encoding::PLAIN, pages_left: 0 }, zstd)?;
        }
        Ok(())
    }

    /// Encodes a page, or adds it to the long page. `is_last` says that none will follow in this chunk.
    pub fn write_page(
        &mut self,
        (page, known): (&Page, &mut KnownIndexes),
        zstd: &mut Compressor,
        is_last: bool,
    ) -> Result<()> {
        self.decoded_bytes += page.plain_bytes() as u64;
        if self.pages.data.is_empty() && self.long_page.entries() == 0 {
            let is_suited = self.scalar_type.is_some_and(BloomFilter::suits);
            self.bloom_filter = self.bloom_bytes.filter(|_| is_suited).map(BloomFilter::new);
            self.begin_chunk(page, is_last);
        }
        if let Some(Indexed { indexes, distinct: words }) =
            self.index((page, known), zstd, is_last)?
            && let Mode::Dictionary { distinct, layout, .. } = &self.mode
        {
            let mut body = page.levels(&self.leaf);
            layout.write(&indexes, page.lengths.as_deref(), distinct.len(), &mut body);
            let content = PageContent::Indexes(*layout, width(distinct.len() as u64));
            return self.push(page, words.as_deref(), body, content, zstd);
        }
        let (encoding, bytes_max) = (self.direct_encoding(page, zstd), self.memory.long_page_bytes);
        let is_long = (encoding, self.leaf.physical) == (Encoding::PLAIN, Physical::Double)
            && page.lengths.is_none();
        if !is_long || self.long_page.plain_bytes() + page.plain_bytes() > bytes_max {
            self.write_long_page(zstd)?;
        }
        if is_long && page.plain_bytes() <= bytes_max {
            if page.entries >= super::PAGE_ROWS_MIN {
                self.long_page.reserve(bytes_max / SLOT_BYTES);
            }
            self.long_page.push(page);
            return Ok(());
        }
        self.push(
            page,
            None,
            page.encode(&self.leaf, encoding),
            PageContent::Values(encoding),
            zstd,
        )
    }

    fn write_long_page(&mut self, zstd: &mut Compressor) -> Result<()> {
        if self.long_page.entries() == 0 {
            return Ok(());
        }
        let long_page = std::mem::replace(&mut self.long_page, Staged::new(self.leaf.clone()));
        let (page, content) = (long_page.page(), PageContent::Values(Encoding::PLAIN));
        self.push(&page, None, page.encode(&self.leaf, Encoding::PLAIN), content, zstd)
    }

    /// Adds a page that is encoded in `body`. For `distinct`, see [`Indexed::distinct`].
    fn push(
        &mut self,
        page: &Page,
        distinct: Option<&[u64]>,
        body: PageBody,
        content: PageContent,
        zstd: &mut Compressor,
    ) -> Result<()> {
        let words = &match page.source.kind {
            // NaNs are counted, so each must come as often as it does in the page.
            Kind::Float | Kind::Double => page.expand(&page.words),
            _ => distinct.unwrap_or(&page.words).into(),
        };
        if let Some(filter) = &mut self.bloom_filter {
            filter.insert(self.leaf.physical, page.source, words);
        }
        let statistics =
            statistics::of_page(self.scalar_type, page.source, words, page.entries, page.nulls);
        let compressed =
            self.compress(body, content, (!page.recurs).then(|| repeats_log(page)), zstd);
        let encoding = match content {
            PageContent::Values(encoding) => encoding,
            _ => Encoding::RLE_DICTIONARY,
        };
        self.pages.push(compressed, PageSummary { statistics, rows: page.rows() }, encoding)
    }

    /// Uses the method that suited the last such page. `repeats_log` is `None` if rows recur, which
    /// they do to any degree, so that no other page can tell what a search would find.
    fn compress(
        &self,
        mut body: PageBody,
        content: PageContent,
        repeats_log: Option<u8>,
        zstd: &mut Compressor,
    ) -> Compressed {
        let uncompressed_bytes = body.len();
        let (bytes_log, growth_max) =
            (uncompressed_bytes.max(1).ilog2() as u8 / 2, zstd.growth_max.to_bits());
        // A chunk that bypasses the cache has long values, of which no two pages need be alike.
        let is_tried = uncompressed_bytes >= TRIED_PAGE_BYTES_MIN && self.key.is_some();
        let kind = repeats_log.filter(|_| is_tried).map(|repeats_log| PageKind {
            column: self.position,
            content,
            bytes_log,
            repeats_log,
            growth_max,
        });
        let (method, frame) =
            match kind.map_or(Ok(Method::Search), |it| self.cache.method(it).ok_or(it)) {
                Ok(method) => (method, zstd.compress(&mut body, method)),
                Err(kind) => {
                    let (method, frame) = zstd.compress_by_trial(&mut body);
                    self.cache.insert_method(kind, method);
                    (method, frame)
                }
            };
        Compressed { frame, uncompressed_bytes, recipe: Recipe::of(&body, method) }
    }

    /// Prepares the dictionary of a new chunk, or skips it if the cache says that it will not pay.
    fn begin_chunk(&mut self, page: &Page, is_only_page: bool) {
        let Mode::Dictionary { distinct, layout, len_when_chosen } = &mut self.mode else { return };
        *distinct = Distinct::new(page.source.kind, 0).with_spare_bytes(self.memory.spare_bytes);
        if let Some(categories) = self.categories {
            let mut values = Values::new(Kind::Bytes);
            categories.iter().for_each(|category| values.push_bytes(category.as_bytes()));
            distinct.number_all(&values, &values.words);
            return;
        }
        if page.string_bytes >= CACHED_ENCODING_VALUE_BYTES_MAX * page.present() {
            return;
        }
        let key = CacheKey::of(self.position, page.present(), repeats_log(page), is_only_page);
        let encoding = self.cache.get(key);
        self.key = Some((key, encoding.is_some()));
        match encoding {
            Some(CachedEncoding::Dictionary { layout: usual, len }) => {
                (*layout, *len_when_chosen) = (usual, len);
                distinct.expect(len.min(self.memory.spare_bytes / SPARE_BYTES_PER_EXPECTED));
            }
            Some(CachedEncoding::Direct(encoding)) => {
                self.mode = Mode::Direct { encoding, pages_left: PAGES_PER_CHOICE }
            }
            None => {}
        }
    }

    /// Looks the page's values up in the dictionary, or returns `None` if the page needs a direct
    /// encoding. This is where a chunk falls back.
    fn index(
        &mut self,
        (page, indexes): (&Page, &mut KnownIndexes),
        zstd: &mut Compressor,
        is_last: bool,
    ) -> Result<Option<Indexed>> {
        let Mode::Dictionary { distinct, layout, len_when_chosen } = &mut self.mode else {
            return Ok(None);
        };
        let (source, physical, known) = (page.source, self.leaf.physical, distinct.len());
        if self.categories.is_some() {
            let indexed = indexes.index(distinct, source, &page.words);
            if distinct.len() > known {
                let column = self.column.path();
                return Err(ParquetError::General(format!("{column} has an unknown category")));
            }
            if self.pages.data.is_empty() {
                *layout = choice::best_layout(&page.expand(&indexed.indexes), known, zstd).0;
            }
            return Ok(Some(indexed));
        }
        if self.pages.data.is_empty()
            && page.lengths.is_none()
            && *len_when_chosen == 0
            && let Some(head) = page.words.get(..UNIQUE_TRIAL)
        {
            distinct.number_all(source, head);
            if distinct.len() > UNIQUE_TRIAL - UNIQUE_TRIAL / 256 {
                self.end_dictionary(
                    Mode::Direct { encoding: Encoding::PLAIN, pages_left: 0 },
                    zstd,
                )?;
                return Ok(None);
            }
        }
        let indexed = indexes.index(distinct, source, &page.words);
        if distinct.len() > 2 * *len_when_chosen {
            let (added, indexes) = (&distinct.values.words[known..], page.expand(&indexed.indexes));
            let (best_layout, index_bytes) = choice::best_layout(&indexes, distinct.len(), zstd);
            // With so few new values a dictionary cannot be far wrong, and a trial says little.
            if added.len() > FEW_VALUES || (is_last && known == 0) {
                let words = page.expand(&page.words);
                let (encoding, direct_bytes) = choice::best_encoding(
                    choice::suited(self.candidates, page),
                    physical,
                    source,
                    &words,
                    zstd,
                );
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
        Ok(Some(indexed))
    }

    /// The encoding for a page, in a chunk that has given up its dictionary.
    fn direct_encoding(&mut self, page: &Page, zstd: &mut Compressor) -> Encoding {
        let Mode::Direct { encoding, pages_left } = &mut self.mode else {
            unreachable!("the dictionary was given up");
        };
        if *pages_left == 0 {
            let (words, physical) = (page.expand(&page.words), self.leaf.physical);
            *encoding = choice::best_encoding(
                choice::suited(self.candidates, page),
                physical,
                page.source,
                &words,
                zstd,
            )
            .0;
            *pages_left = PAGES_PER_CHOICE;
        }
        *pages_left -= 1;
        if page.present() == 0 { Encoding::PLAIN } else { *encoding }
    }

    /// Switches to the mode `next`, and makes the dictionary page if any data page refers to it.
    fn end_dictionary(&mut self, next: Mode, zstd: &mut Compressor) -> Result<()> {
        let Mode::Dictionary { distinct, .. } = std::mem::replace(&mut self.mode, next) else {
            return Ok(());
        };
        if self.pages.data.is_empty() {
            return Ok(());
        }
        let (len, mut entries) = (distinct.len(), distinct.into_values());
        let (words, mut body) = (take(&mut entries.words), PageBody::default());
        encode::values(Encoding::PLAIN, self.leaf.physical, &entries, (&words, None), &mut body);
        drop(entries);
        self.pages.set_dictionary(self.compress(body, PageContent::Dictionary, Some(0), zstd), len)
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
        self.end_dictionary(Mode::initial(self.leaf.physical), zstd).map_err(unwritable)?;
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
        let in_file = |PackablePage { frame, recipe }| PackablePage {
            frame: data_start + frame.start..data_start + frame.end,
            recipe,
        };
        let room = PACKABLE_PAGES_MAX - sink.packable.len();
        sink.packable.extend(pages.packable.drain(..).take(room).map(in_file));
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
