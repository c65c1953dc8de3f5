//! A join in one process, for the tests: [`Job`] writes Parquet files to a temporary folder, and
//! then scans, merges and joins them as workers would.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use anyhow::Result;
use arrow_array::{ArrayRef, RecordBatch, RecordBatchReader};
use arrow_cast::display::{ArrayFormatter, FormatOptions};
use bytes::Bytes;
use lazyjoin_model::{
    BlockLevel, Cover, Deletes, Extent, JoinSpec, JoinType, Part, PartitionValues, Partitioning,
    RowChecksum, Schema, Side, Sides, Span, SplitId,
};
use lazyjoin_rows::*;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::Encoding;
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::file::properties::WriterProperties;
use tempfile::TempDir;

pub const LIGHT: BlockLevel = BlockLevel::Light { decoded_bytes_max: 2 << 20 };

static NEVER: AtomicBool = AtomicBool::new(false);
static STEPS: AtomicU64 = AtomicU64::new(0);

pub fn context(memory_bytes: usize) -> ExecContext<'static> {
    ExecContext { memory_bytes, cancelled: &NEVER, steps: &STEPS }
}

pub fn batch<const N: usize>(columns: [(&str, ArrayRef); N]) -> RecordBatch {
    RecordBatch::try_from_iter(columns).unwrap()
}

pub fn parquet_with(batch: &RecordBatch, properties: WriterProperties) -> Vec<u8> {
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(batch).unwrap();
    writer.into_inner().unwrap()
}

pub fn parquet(batch: &RecordBatch) -> Vec<u8> {
    parquet_with(batch, WriterProperties::default())
}

pub fn read(file: impl Into<Bytes>) -> RecordBatch {
    let reader = ParquetRecordBatchReaderBuilder::try_new(file.into()).unwrap();
    let reader = reader.with_batch_size(1 << 20).build().unwrap();
    let schema = reader.schema();
    let batches: Vec<_> = reader.map(Result::unwrap).collect();
    arrow_select::concat::concat_batches(&schema, &batches).unwrap()
}

/// Each row as its values with commas between, sorted.
pub fn lines(batch: &RecordBatch) -> Vec<String> {
    let options = FormatOptions::new().with_null("null");
    let format = |column| ArrayFormatter::try_new(column, &options).unwrap();
    let columns: Vec<_> = batch.columns().iter().map(|column| format(column.as_ref())).collect();
    let line =
        |row| columns.iter().map(|it| it.value(row).to_string()).collect::<Vec<_>>().join(",");
    let mut lines: Vec<_> = (0..batch.num_rows()).map(line).collect();
    lines.sort();
    lines
}

/// Parks pages in files, and counts them. With `damage`, it changes the last byte of each.
#[derive(Default)]
pub struct Parking {
    pub pages: Cell<usize>,
    pub damage: u8,
}

struct ParkedFile(std::fs::File);

impl SpillPages for Parking {
    fn spill(&self, slab: Vec<u8>) -> Box<dyn ReadAt> {
        Box::new(slab)
    }

    fn may_park(&self, _: usize) -> bool {
        true
    }

    fn park(&self, page: &[u8]) -> Option<Box<dyn ReadAt>> {
        let (mut file, (last, rest)) = (tempfile::tempfile().unwrap(), page.split_last()?);
        [rest, &[last ^ self.damage]].iter().for_each(|part| file.write_all(part).unwrap());
        self.pages.update(|it| it + 1);
        Some(Box::new(ParkedFile(file)))
    }
}

impl ReadAt for ParkedFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> std::io::Result<()> {
        std::os::unix::fs::FileExt::read_exact_at(&self.0, buffer, offset)
    }
}

/// Two described tables and a resolved join. Tests change the public fields to vary the memory and
/// the partitions.
pub struct Job {
    _folder: TempDir,
    pub schemas: Sides<Schema>,
    pub resolved: ResolvedJoin,
    pub partitioning: Partitioning,
    pub splits: Sides<Vec<(PathBuf, ChunkSums, Part)>>,
    files: BTreeMap<PathBuf, std::fs::File>,
    pub memory_bytes: usize,
    pub merge_bytes: usize,
    pub level: Cell<BlockLevel>,
    pub page_spiller: PageSpiller,
    pub tests: Sides<Option<KeyTest>>,
    pub deletes: BTreeMap<SplitId, Deletes>,
}

impl Job {
    pub fn new(left: &[Vec<u8>], right: &[Vec<u8>], on: &[&str], how: JoinType) -> Result<Job> {
        let on = on.iter().map(|&name| Sides::from_fn(|_| name.to_owned())).collect();
        Job::resolved_by(left, right, |schemas| ResolvedJoin::new(schemas, &JoinSpec::new(on, how)))
    }

    pub fn resolved_by(
        left: &[Vec<u8>],
        right: &[Vec<u8>],
        resolve: impl FnOnce(&Sides<Schema>) -> Result<ResolvedJoin, AnalysisError>,
    ) -> Result<Job> {
        let folder = tempfile::tempdir()?;
        let (mut splits, mut files) = (Sides::<Vec<_>>::default(), BTreeMap::new());
        let schemas = Sides::try_from_fn(|side| -> Result<_> {
            let mut schema = None;
            for (index, bytes) in (Sides { left, right })[side].iter().enumerate() {
                let path = folder.path().join(format!("{side}{index}"));
                std::fs::write(&path, bytes)?;
                let file = describe(&path)?;
                schema = Some(unify(schema.as_ref().unwrap_or(&file.schema), &file.schema)?);
                let count = file.stats.parts_max.min(3);
                let part = |index| (path.clone(), file.sums.clone(), Part { index, count });
                splits[side].extend((0..count).map(part));
                files.insert(path.clone(), std::fs::File::open(&path)?);
            }
            Ok(schema.expect("a table has a file"))
        })?;
        Ok(Job {
            _folder: folder,
            resolved: resolve(&schemas)?,
            schemas,
            partitioning: Partitioning::plain(1, 3),
            splits,
            files,
            memory_bytes: MEMORY_BYTES_MIN,
            merge_bytes: 256 << 10,
            level: BlockLevel::Dense.into(),
            page_spiller: page_spiller_in_memory(),
            tests: Sides::default(),
            deletes: BTreeMap::new(),
        })
    }

    /// The same tables, joined on `key` with a predicate on the left one.
    pub fn with_left_predicate(&self, how: JoinType, predicate: &str) -> Result<ResolvedJoin> {
        let mut spec = JoinSpec::new(vec![Sides::from_fn(|_| "key".into())], how);
        spec.predicates.left = Some(predicate.into());
        Ok(ResolvedJoin::new(&self.schemas, &spec)?)
    }

    /// Puts other bytes in the place of a table's only split, and keeps the table's schema.
    pub fn replace_file(&mut self, side: Side, bytes: &[u8]) {
        let (path, sums, _) = &mut self.splits[side][0];
        std::fs::write(&path, bytes).unwrap();
        *sums = describe(path).unwrap().sums;
    }

    pub fn extent(&self) -> Extent {
        let splits = self.splits.map(|splits| splits.len() as u32);
        Extent { partitions: self.partitioning.partitions, splits }
    }

    pub fn path(&self, side: Side, index: u32) -> &std::path::Path {
        &self.splits[side][index as usize].0
    }

    pub fn split(&self, side: Side, index: u32) -> Split<'_> {
        let (path, sums, part) = &self.splits[side][index as usize];
        Split {
            id: SplitId { side, index },
            origin: lazyjoin_rows::Origin::Disk { file: &self.files[path], sums },
            part: *part,
            partition_values: PartitionValues::NONE,
            deletes: self.deletes.get(&SplitId { side, index }).map_or(&[], std::slice::from_ref),
            test: self.tests[side].as_ref(),
            guide: None,
            is_result: false,
            page_spiller: &self.page_spiller,
        }
    }

    pub fn scan(
        &self,
        side: Side,
        index: u32,
        keep: Span,
    ) -> Result<(Scanned, Vec<StoredRun>), ScanError> {
        let mut runs = Vec::new();
        let sink = |run, bytes| {
            runs.push(StoredRun { run: Arc::new(run), bytes: Arc::new(bytes) });
            Ok(())
        };
        let (split, context) = (self.split(side, index), context(self.memory_bytes));
        let keep = Keep { partitions: keep, content: Content::Rows };
        scan(&self.resolved, &self.partitioning, split, keep, context, sink).map(|it| (it, runs))
    }

    /// What the receiver of a task over `cover` would pull.
    pub fn input(&self, cover: Cover) -> Result<JoinInput<Bytes>> {
        Ok(self.filtered_input(cover, None)?.0)
    }

    /// As [`Job::input`], but the rows of the side `filtered` pass through a Bloom filter of the
    /// other side. Also returns the checksum of the rows that this dropped.
    pub fn filtered_input(
        &self,
        cover: Cover,
        filtered: Option<Side>,
    ) -> Result<(JoinInput<Bytes>, Sides<RowChecksum>)> {
        let mut dropped = Sides::<RowChecksum>::default();
        let extent = self.extent();
        let owns = Sides::from_fn(|side| extent.owns(cover, side));
        let mut blocks = Vec::new();
        for side in filtered.map_or(Side::BOTH, |side| [side.other(), side]) {
            let bytes = KeyFilter::of(&self.resolved, &blocks, 5)?.to_bytes();
            let mut filter = KeyFilter::from_bytes(&bytes).filter(|_| filtered == Some(side));
            let (mut rows, mut keys) = (Vec::new(), Vec::new());
            for index in 0..extent.splits[side] {
                if cover.splits[side].contains(index) {
                    rows.extend(self.scan(side, index, extent.whole().partitions)?.1);
                } else if owns[side.other()] {
                    keys.extend(self.scan(side, index, cover.partitions)?.1);
                }
            }
            for (runs, content) in [(rows, Content::Rows), (keys, Content::Keys)] {
                let selection = RunSelection::all(&self.resolved, (side, content), runs);
                let mut merge = Merge::new(selection, cover.partitions)
                    .at_level(self.level.get())
                    .through(filter.take().map(Arc::new));
                while !merge.is_done() {
                    let merged = &mut merge.next(self.merge_bytes)?[..];
                    blocks.extend(merged.iter_mut().map(|Block { partition, rows, bytes }| {
                        let handle = std::mem::take(bytes).into();
                        StoredBlock { side, content, partition: *partition, rows: *rows, handle }
                    }));
                }
                dropped[side] += merge.take_dropped();
            }
        }
        Ok((
            JoinInput {
                blocks,
                owns,
                result_rows_max: u64::MAX,
                is_reproducible: false,
                is_link_fast: false,
            },
            dropped,
        ))
    }

    /// Joins the blocks, and returns the segment's description and its bytes.
    pub fn join(&self, input: JoinInput<Bytes>) -> Result<(Joined, Vec<u8>), JoinError> {
        let (mut file, context) = (Vec::new(), context(self.memory_bytes));
        let joined = join(&self.resolved, input, context, &mut file, &scratch_in_memory)?;
        // Arrow's reader forgives a missing dictionary if only nulls refer to it, and DuckDB's does not.
        let footer =
            ParquetMetaDataReader::new().parse_and_finish(&Bytes::from(file.clone())).unwrap();
        for chunk in footer.row_groups().iter().flat_map(|group| group.columns()) {
            let indexed = chunk.encodings().any(|encoding| encoding == Encoding::RLE_DICTIONARY);
            assert_eq!(indexed, chunk.dictionary_page_offset().is_some(), "{chunk:?}");
        }
        Ok((joined, file))
    }

    /// Returns the whole result as one segment, after checking that the join's row checksums equal
    /// the scans' at both levels.
    pub fn segment(&self) -> Result<Vec<u8>> {
        let shipped = self.shipped()?;
        let join = |level| {
            self.level.set(level);
            let (joined, file) = self.join(self.input(self.extent().whole())?)?;
            assert_eq!(joined.input_checksums, shipped, "{level:?}");
            Ok(file)
        };
        join(LIGHT).and_then(|_| join(BlockLevel::Dense))
    }

    pub fn shipped(&self) -> Result<Sides<RowChecksum>, ScanError> {
        Sides::try_from_fn(|side| {
            let shipped = |index| Ok(self.scan(side, index, Span::new(0, 0))?.0.totals.shipped);
            (0..self.extent().splits[side]).map(shipped).sum()
        })
    }
}
