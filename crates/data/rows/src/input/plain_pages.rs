//! Reads an untrusted file into Arrow's batches in bounded memory, for a library that wants those.
//!
//! Arrow's reader trusts a page, and puts a fixed number of rows in a batch however long they are. So
//! it gets none of the file's own pages. Those are decoded as for a scan, and it is given small plain
//! pages that are made here and counted. If a batch grows too large, the file is read again in smaller
//! batches, and the rows that were already yielded are dropped.
//!
//! Our decoders cannot leave their thread, and Arrow demands that its sources can. So both run on a
//! thread of their own, where the sources find the decoders in [`DECODERS`].

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::io;
use std::marker::PhantomData;
use std::ops::Range;
use std::rc::Rc;
use std::sync::{Arc, mpsc};

use arrow_array::RecordBatch;
use bytes::Bytes;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, RowGroups};
use parquet::arrow::{ProjectionMask, parquet_to_arrow_field_levels};
use parquet::basic::{Encoding, Repetition};
use parquet::column::page::{Page, PageIterator, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, RowGroupMetaData};

use super::codec::Decompressor;
use super::page::Pages;
use super::page_spill::PageSpill;
use super::remote::{Remote, RemoteFile};
use super::verified::VerifiedFile;
use super::{Chunk, FileError, Result, RowGroup, check_expansion, corrupt, too_large};
use crate::bits::put_varint;
use crate::column::Values;
use crate::schema::{Leaf, Physical};
use crate::{ReadAt, list_bytes_max, metadata_bytes_max, row_bytes_max};

const BATCH_ROWS: [usize; 5] = [128, 32, 8, 2, 1];
/// Only a batch of one row may be larger, however much memory there is.
const BATCH_BYTES_MAX: usize = 32 << 20;
/// A plain page ends with the value that passes this size.
const PAGE_BYTES: usize = 16 << 10;
/// What Arrow needs for an entry's levels and its offset or number.
const ENTRY_BYTES: usize = 16;
/// A file that is too large to fetch whole is fetched in blocks, of which so many are kept.
const BLOCKS_MAX: usize = 24;
const BLOCK_BYTES_MAX: usize = 4 << 20;
/// A page is streamed if it can be, so it may be so many times larger than what may be held.
const STREAMED_FACTOR: usize = 8;
const PAGES: &str = "one page of each column";

thread_local! {
    static DECODERS: RefCell<Option<Decoders>> = const { RefCell::new(None) };
    /// The first error on this thread. Arrow's reader would turn it into text.
    static FAILURE: RefCell<Option<FileError>> = const { RefCell::new(None) };
}

/// Yields every row of the leaves in `mask`, or ends with an error. `fetch` returns just the range
/// that it is asked for, and an error of its own comes back as [`FileError::Io`].
pub fn bounded_batches(
    file_bytes: u64,
    fetch: impl Fn(Range<u64>) -> io::Result<Bytes> + Send + 'static,
    footer: Arc<ParquetMetaData>,
    mask: ProjectionMask,
) -> io::Result<impl Iterator<Item = Result<RecordBatch>> + Send> {
    let (sender, batches) = mpsc::sync_channel(0);
    std::thread::Builder::new().name("batches".into()).stack_size(8 << 20).spawn(move || {
        let file = Blocks { file_bytes, fetch, recent: RefCell::default() };
        let yielding = |batch| sender.send(Ok(batch)).is_ok();
        let outcome = crate::guarded(|| read(Rc::new(file), footer, mask, yielding));
        DECODERS.take();
        let error = outcome.unwrap_or_else(|| Err(corrupt("a bad page"))).err();
        if let Some(error) = FAILURE.take().or(error) {
            sender.send(Err(error)).ok();
        }
    })?;
    Ok(batches.into_iter())
}

fn read(
    file: Rc<dyn Remote>,
    footer: Arc<ParquetMetaData>,
    mask: ProjectionMask,
    mut sink: impl FnMut(RecordBatch) -> bool,
) -> Result<()> {
    let schema = footer.file_metadata().schema_descr();
    let leaves = Vec::from_iter((0..schema.num_columns()).filter(|&it| mask.leaf_included(it)));
    for group in footer.row_groups() {
        let chunks = leaves.iter().map(|&it| chunk_of(group.column(it))).collect();
        check_expansion(&[RowGroup { rows: group.num_rows(), chunks }], file.bytes())?;
    }
    let levels = parquet_to_arrow_field_levels(schema, mask, None).map_err(corrupt)?;
    let file = Rc::new(VerifiedFile::Remote(RemoteFile::open(file)?));
    let (groups, mut yielded_rows) = (Groups(footer.clone()), 0);
    for batch_rows in BATCH_ROWS {
        DECODERS.set(Some(Decoders::new(file.clone(), leaves.len(), batch_rows)));
        let reader =
            ParquetRecordBatchReader::try_new_with_row_groups(&levels, &groups, batch_rows, None);
        let mut row = 0;
        let is_too_large = || decoders(|it| it.batch_bytes > it.batch_bytes_max);
        for batch in reader.map_err(corrupt)? {
            if is_too_large() {
                break;
            }
            let batch = batch.map_err(corrupt)?;
            decoders(Decoders::begin_batch);
            let (rows, repeated) = (batch.num_rows(), yielded_rows - row);
            row += rows;
            yielded_rows = yielded_rows.max(row);
            if rows > repeated && !sink(batch.slice(repeated, rows - repeated)) {
                return Ok(());
            }
        }
        if !is_too_large() {
            return (row == groups.num_rows())
                .then_some(())
                .ok_or_else(|| corrupt("it lacks rows"));
        }
    }
    Err(too_large("a row", row_bytes_max()))
}

/// Small plain pages in place of a file's own, for a caller that drives Arrow's reader and bounds its batches
/// itself. A thread may have one at a time, whose pages must be read on that thread while it lives.
pub struct PageStreams(PhantomData<Rc<()>>);

impl PageStreams {
    /// So many `leaves` are read side by side, and a page is streamed if it is over its share of `page_bytes`.
    pub fn open(file: Rc<dyn Remote>, leaves: usize, page_bytes: usize) -> Result<PageStreams> {
        let file = Rc::new(VerifiedFile::Remote(RemoteFile::open(file)?));
        DECODERS.set(Some(Decoders {
            share_bytes: page_bytes / leaves.max(1),
            batch_bytes_max: usize::MAX,
            ..Decoders::new(file, leaves, PAGE_BYTES / ENTRY_BYTES)
        }));
        Ok(PageStreams(PhantomData))
    }

    /// The pages of one chunk. They end those of the leaf's previous chunk.
    pub fn of(leaf: usize, chunk: &ColumnChunkMetaData) -> ParquetResult<Box<dyn PageReader>> {
        decoders(|it| it.open(leaf, chunk)).map_err(fail)?;
        Ok(Box::new(PlainPages(leaf)))
    }
}

impl Drop for PageStreams {
    fn drop(&mut self) {
        DECODERS.take();
        FAILURE.take();
    }
}

fn chunk_of(column: &ColumnChunkMetaData) -> Chunk {
    // Some writers give an offset of zero for a page that does not exist.
    let offsets = column.dictionary_page_offset().into_iter().chain([column.data_page_offset()]);
    Chunk {
        first_page: offsets.filter(|&it| it > 0).min().and_then(|it| (it as u64).try_into().ok()),
        values: column.num_values(),
        compressed_bytes: column.compressed_size(),
        uncompressed_bytes: column.uncompressed_size(),
        codec: column.compression_codec(),
        is_in_other_file: column.file_path().is_some_and(|it| !it.is_empty()),
    }
}

fn decoders<T>(work: impl FnOnce(&mut Decoders) -> T) -> T {
    DECODERS.with_borrow_mut(|it| work(it.as_mut().expect("the reader stays on its thread")))
}

fn fail(error: FileError) -> ParquetError {
    FAILURE.with_borrow_mut(|first| ParquetError::General(first.get_or_insert(error).to_string()))
}

/// The state of one passage over the file.
struct Decoders {
    file: Rc<VerifiedFile>,
    page_spill: PageSpill,
    decompressor: Decompressor,
    share_bytes: usize,
    /// The open chunk of each leaf, and what they hold between them.
    cursors: HashMap<usize, Cursor>,
    held_bytes: Rc<Cell<usize>>,
    batch_rows: usize,
    /// At most what the plain pages so far add to the present batch.
    batch_bytes: usize,
    batch_bytes_max: usize,
}

struct Cursor {
    pages: Pages,
    leaf: Leaf,
    /// Levels that have been decoded, and are in no plain page yet.
    levels: [Vec<u32>; 2],
    held_bytes: usize,
    /// The part of the latest plain page, which may go on into the next batch.
    latest_bytes: usize,
}

/// A part of a page that a scan would keep on scratch.
struct Slab {
    bytes: Vec<u8>,
    /// Its clones count the slabs.
    _count: Arc<()>,
}

impl ReadAt for Slab {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.bytes.read_exact_at(buffer, offset)
    }
}

impl Decoders {
    fn new(file: Rc<VerifiedFile>, leaves: usize, batch_rows: usize) -> Decoders {
        let held_bytes = Rc::new(Cell::new(0));
        let (in_cursors, slabs) = (held_bytes.clone(), Arc::new(()));
        let spiller = move |mut slab: Vec<u8>| -> Box<dyn ReadAt> {
            let spilled_bytes = Arc::strong_count(&slabs) * slab.len();
            if spilled_bytes > list_bytes_max()
                || spilled_bytes + in_cursors.get() > metadata_bytes_max()
            {
                fail(too_large(
                    "a dictionary whose values are used out of order",
                    list_bytes_max(),
                ));
                slab = Vec::new();
            }
            Box::new(Slab { bytes: slab, _count: slabs.clone() })
        };
        let quarter = list_bytes_max() / 4;
        Decoders {
            file,
            page_spill: PageSpill::new(Rc::new(spiller), quarter),
            decompressor: Decompressor::default(),
            share_bytes: quarter / leaves.max(1),
            cursors: HashMap::new(),
            held_bytes,
            batch_rows,
            batch_bytes: 0,
            batch_bytes_max: quarter.min(BATCH_BYTES_MAX)
                + if batch_rows == 1 { row_bytes_max() } else { 0 },
        }
    }

    fn begin_batch(&mut self) {
        self.batch_bytes = self.cursors.values().map(|it| it.latest_bytes).sum();
    }

    fn open(&mut self, index: usize, column: &ColumnChunkMetaData) -> Result<()> {
        let descriptor = column.column_descr();
        // Only the number of each kind of node matters to the levels.
        let mut path = vec![Repetition::REPEATED; descriptor.max_rep_level() as usize];
        path.resize(descriptor.max_def_level() as usize, Repetition::OPTIONAL);
        let leaf = Leaf { path, ..Leaf::of(descriptor.self_type()) };
        let mut pages =
            Pages::new(&self.file, &self.page_spill, &chunk_of(column), &leaf, self.share_bytes)?;
        pages.page_bytes_max = STREAMED_FACTOR * metadata_bytes_max();
        pages.streamed_bytes_min = list_bytes_max() / 2;
        let (levels, held_bytes, latest_bytes) = Default::default();
        let old =
            self.cursors.insert(index, Cursor { pages, leaf, levels, held_bytes, latest_bytes });
        self.held_bytes.update(|all| all - old.map_or(0, |it| it.held_bytes));
        Ok(())
    }

    fn next_page(&mut self, index: usize) -> ParquetResult<Option<Page>> {
        let cursor = self.cursors.get_mut(&index).expect("it was opened");
        let page = cursor.next_page(self.batch_rows, &mut self.decompressor).map_err(fail)?;
        let before = std::mem::replace(&mut cursor.held_bytes, cursor.pages.memory_bytes());
        self.held_bytes.update(|all| all + cursor.held_bytes - before);
        if self.held_bytes.get() > metadata_bytes_max() {
            return Err(fail(too_large(PAGES, metadata_bytes_max())));
        }
        if let Some(page) = &page {
            // Arrow makes room for a value of a fixed length even if it is null.
            let each = ENTRY_BYTES + cursor.leaf.physical.plain_bytes().unwrap_or(0);
            cursor.latest_bytes = page.buffer().len() + page.num_values() as usize * each;
            self.batch_bytes += cursor.latest_bytes;
        }
        match self.batch_bytes <= self.batch_bytes_max {
            true => Ok(page),
            false => Err(ParquetError::General("the batch is too large".into())),
        }
    }
}

impl Cursor {
    fn is_exhausted(&self) -> bool {
        self.levels[0].is_empty() && self.pages.is_exhausted()
    }

    fn next_page(&mut self, entries: usize, with: &mut Decompressor) -> Result<Option<Page>> {
        if self.is_exhausted() {
            return Ok(None);
        }
        if self.levels[0].is_empty() {
            self.pages.read_levels(entries, &mut self.levels, with)?;
        }
        let (Leaf { physical, .. }, definitions) = (&self.leaf, &self.levels[1]);
        let levels_max = [self.leaf.repetition_max(), self.leaf.definition_max()];
        let mut present =
            (0..definitions.len()).filter(|&at| definitions[at] == u32::from(levels_max[1]));
        let mut values = Values::new(physical.kind());
        let read = self.pages.read_values(present.clone().count(), PAGE_BYTES, &mut values)?;
        let entries = present.nth(read).unwrap_or(definitions.len());

        let mut page = Vec::with_capacity(values.data.len() + 12 * entries + 8);
        for (levels, max) in self.levels.iter_mut().zip(levels_max) {
            let mut runs = Vec::new();
            for run in levels[..entries].chunk_by(u32::eq) {
                put_varint(2 * run.len() as u64, &mut runs);
                runs.push(run[0] as u8);
            }
            levels.drain(..entries);
            if max > 0 {
                page.extend((runs.len() as u32).to_le_bytes().into_iter().chain(runs));
            }
        }
        put_plain(*physical, &values, &mut page);
        Ok(Some(Page::DataPage {
            buf: page.into(),
            num_values: entries as u32,
            encoding: Encoding::PLAIN,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        }))
    }
}

fn put_plain(physical: Physical, values: &Values, out: &mut Vec<u8>) {
    for (at, &word) in values.words.iter().enumerate() {
        match physical {
            Physical::Boolean if at % 8 == 0 => out.push(word as u8),
            Physical::Boolean => *out.last_mut().expect("it was begun") |= (word as u8) << (at % 8),
            Physical::Int32 | Physical::Float => out.extend((word as u32).to_le_bytes()),
            Physical::Int64 | Physical::Double => out.extend(word.to_le_bytes()),
            Physical::Fixed(_) => out.extend_from_slice(values.bytes(word)),
            Physical::Bytes => {
                out.extend((values.bytes(word).len() as u32).to_le_bytes());
                out.extend_from_slice(values.bytes(word));
            }
        }
    }
}

/// The file as Arrow's reader sees it.
struct Groups(Arc<ParquetMetaData>);

/// One leaf's chunk of each row group.
struct Chunks {
    footer: Arc<ParquetMetaData>,
    leaf: usize,
    groups: Range<usize>,
}

/// The plain pages of the open chunk of this leaf.
struct PlainPages(usize);

impl RowGroups for Groups {
    fn num_rows(&self) -> usize {
        self.row_groups().map(|group| group.num_rows() as usize).sum()
    }

    fn column_chunks(&self, leaf: usize) -> ParquetResult<Box<dyn PageIterator>> {
        Ok(Box::new(Chunks { footer: self.0.clone(), leaf, groups: 0..self.0.num_row_groups() }))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(self.0.row_groups().iter())
    }

    fn metadata(&self) -> &ParquetMetaData {
        &self.0
    }
}

impl PageIterator for Chunks {}

impl Iterator for Chunks {
    type Item = ParquetResult<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut groups = self.groups.by_ref().map(|it| self.footer.row_group(it));
        let column = groups.find(|it| it.num_rows() > 0)?.column(self.leaf);
        Some(PageStreams::of(self.leaf, column))
    }
}

impl PageReader for PlainPages {
    fn get_next_page(&mut self) -> ParquetResult<Option<Page>> {
        decoders(|it| it.next_page(self.0))
    }

    fn peek_next_page(&mut self) -> ParquetResult<Option<PageMetadata>> {
        let next = PageMetadata { num_rows: None, num_levels: None, is_dict: false };
        Ok(decoders(|it| !it.cursors[&self.0].is_exhausted()).then_some(next))
    }

    fn skip_next_page(&mut self) -> ParquetResult<()> {
        self.get_next_page().map(drop)
    }
}

impl Iterator for PlainPages {
    type Item = ParquetResult<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}

/// A file in a store. The decoders make many small reads, so the latest blocks are kept.
struct Blocks<F> {
    file_bytes: u64,
    fetch: F,
    recent: RefCell<VecDeque<(u64, Bytes)>>,
}

impl<F: Fn(Range<u64>) -> io::Result<Bytes>> Remote for Blocks<F> {
    fn bytes(&self) -> u64 {
        self.file_bytes
    }

    fn fetch(&self, range: Range<u64>, sink: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let (room, mut recent) = (list_bytes_max() / 2, self.recent.borrow_mut());
        let block_bytes = match self.file_bytes <= room.min(2 * BLOCK_BYTES_MAX) as u64 {
            true => self.file_bytes,
            false => (room / BLOCKS_MAX).min(BLOCK_BYTES_MAX) as u64,
        };
        let mut at = range.start;
        while at < range.end {
            let start = at - at % block_bytes;
            let end = self.file_bytes.min(start + block_bytes);
            let kept = recent.iter().position(|it| it.0 == start).and_then(|it| recent.remove(it));
            recent.truncate(BLOCKS_MAX - 1);
            let block = kept.map_or_else(|| (self.fetch)(start..end), |it| Ok(it.1));
            let block = block.map_err(|error| corrupt(fail(error.into())))?;
            sink(&block[(at - start) as usize..(range.end.min(end) - start) as usize])?;
            recent.push_front((start, block));
            at = end;
        }
        Ok(())
    }

    fn spill(&self, _: &[u8]) -> io::Result<Box<dyn ReadAt>> {
        Err(io::Error::other("nothing is prefetched"))
    }
}

#[cfg(test)]
mod tests {
    use arrow_array::builder::{ListBuilder, StringBuilder};
    use arrow_array::*;
    use arrow_select::concat::concat_batches;
    use parquet::arrow::ArrowWriter;
    use parquet::basic::Compression;
    use parquet::file::properties::{WriterProperties, WriterVersion};

    use super::*;

    fn read_back(file: Bytes, sound_bytes: u64) -> Result<Vec<RecordBatch>> {
        let (footer, bytes) = (crate::parse_footer(&file)?.into(), file.len() as u64);
        let fetch = move |range: Range<u64>| match range.end - range.start <= sound_bytes {
            true => Ok(file.slice(range.start as usize..range.end as usize)),
            false => Err(io::Error::other("the store is down")),
        };
        bounded_batches(bytes, fetch, footer, ProjectionMask::all())?.collect()
    }

    #[test]
    fn every_row_comes_once_and_unchanged_though_long_ones_shrink_the_batches() {
        let rows = || (0..1000_i32).map(|row| (row % 7 > 0).then_some(row));
        let mut lists = ListBuilder::new(StringBuilder::new());
        for row in rows() {
            let (count, bytes) =
                if row == Some(601) { (40, 1 << 20) } else { (row.unwrap_or(0), 99) };
            let item = |at: i32| (at % 50 > 0).then(|| (at % 3).to_string().repeat(bytes));
            lists.append_option(row.map(|_| (0..count % 300).map(item)));
        }
        let fixed = rows().map(|it| it.map(i32::to_le_bytes));
        let columns: [ArrayRef; 6] = [
            Arc::new(lists.finish()),
            Arc::new(Int32Array::from_iter(rows().map(|it| Some(-it?)))),
            Arc::new(Int64Array::from_iter_values(-500..500)),
            Arc::new(Float32Array::from_iter(rows().map(|it| Some(-it? as f32)))),
            Arc::new(BooleanArray::from_iter(rows().map(|it| Some(it? % 3 == 0)))),
            Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(fixed, 4).unwrap()),
        ];
        let named = columns.into_iter().enumerate().map(|(at, it)| (at.to_string(), it));
        let table = RecordBatch::try_from_iter(named).unwrap();
        for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
            let properties = WriterProperties::builder()
                .set_writer_version(version)
                .set_compression(Compression::SNAPPY)
                .set_dictionary_page_size_limit(4 << 20)
                .set_max_row_group_row_count(Some(450));
            let mut writer =
                ArrowWriter::try_new(Vec::new(), table.schema(), Some(properties.build())).unwrap();
            writer.write(&table).unwrap();
            let file = Bytes::from(writer.into_inner().unwrap());
            let batches = read_back(file.clone(), u64::MAX).unwrap();
            let found = concat_batches(batches[0].schema_ref(), &batches).unwrap();
            assert!(found.columns() == table.columns());
            assert_eq!((batches[0].num_rows(), batches.last().unwrap().num_rows()), (128, 1));
            assert!(matches!(read_back(file, 0), Err(FileError::Io(_))));
        }
    }
}
