//! Writes a task's rows as one piece for each partition value, in memory that does not grow with the
//! number of values.
//!
//! The rows of the first value that the task meets go straight to a Parquet writer, so a result with
//! one value, or none, pays nothing for partitioning. Other rows are buffered. A full buffer is
//! sorted by value and spilled as blocks. At the end, the values are written one after another.
//!
//! Each spilled block ends with the place of the previous one of its value, so that only the last
//! must be remembered:
//!
//! ```text
//! spill   ( block   start and end of the previous record: 2 x 8 bytes )*
//! ```

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;

use lazyjoin_model::{FileStats, PartitionTuple};

use super::conform::{Conformed, Conformer};
use super::partitioner::Partitioner;
use super::pieces::{
    BlockBuilder, Piece, PieceFormat, SMALL_FILE_BYTES, Scratch, damaged, decode_block,
};
use super::{ResolvedLayout, ResolvedRules, long_rows};
use crate::block::{BLOCK_BYTES_MAX, Decoder, Encoder};
use crate::column::{Batch, Kind, SLOT_BYTES, reserve};
use crate::output::{SegmentWriter, Selection};
use crate::schema::Field;
use crate::{Checksummer, ExecContext, JoinError, NewScratch};

/// What a column that the table fills is taken to add to a row, besides a copy of it.
const FILLED_BYTES: usize = 64;
const LINK_BYTES: usize = 16;
/// A row that is longer than this, and than the buffer, is spilled by itself.
const LONG_ROW_BYTES: usize = 1 << 20;

pub(crate) struct LayoutWriter<'a> {
    layout: &'a ResolvedLayout,
    context: ExecContext<'a>,
    conformer: Conformer,
    rules: ResolvedRules,
    partitioner: Partitioner<'a>,
    /// Writes partition number zero.
    first: SegmentWriter<'a>,
    /// The stored leaves that hold a key of the join.
    keys: Vec<usize>,
    writer_bytes: usize,
    new_scratch: NewScratch<'a>,
    others: Buffer<'a>,
}

/// The rows of every partition but the first.
struct Buffer<'a> {
    kinds: &'a [Kind],
    batch: Batch,
    /// The partition of each row of `batch`.
    numbers: Vec<u32>,
    bytes_max: usize,
    spill: Box<dyn Scratch>,
    spilled_bytes: u64,
    /// By the partition's number.
    partitions: Vec<Buffered>,
}

#[derive(Clone, Default)]
struct Buffered {
    rows: u64,
    spilled_bytes: u64,
    /// Its latest record in the spill, or an empty range.
    last_record: Range<u64>,
    /// Where its [`long_rows`] are in the spill. They are not among its records.
    long_rows: Vec<Range<u64>>,
}

impl<'a> LayoutWriter<'a> {
    pub fn new(
        (layout, block): (&'a ResolvedLayout, u32),
        (result, result_keys): (&[Field], &[usize]),
        memory_bytes: usize,
        context: ExecContext<'a>,
        out: &'a mut dyn Write,
        new_scratch: NewScratch<'a>,
    ) -> Result<LayoutWriter<'a>, JoinError> {
        let (conformer, rules) =
            layout.fitting(result, block).map_err(|it| JoinError::Unfit(it.to_string()))?;
        let sources = layout.0.stored_leaves.iter().map(|&leaf| conformer.source_of(leaf));
        let is_key = |source: Option<usize>| source.is_some_and(|it| result_keys.contains(&it));
        let keys = Vec::from_iter(sources.enumerate().filter(|it| is_key(it.1)).map(|it| it.0));
        let (kinds, partitions) = (&layout.0.kinds, &layout.0.partitions);
        let others_bytes = if partitions.is_empty() { 0 } else { memory_bytes / 2 };
        let writer_bytes = memory_bytes - others_bytes;
        let block_bytes = Encoder::MEMORY_BYTES + 2 * BLOCK_BYTES_MAX;
        let mut first = SegmentWriter::new(layout.file_format(), writer_bytes, out, new_scratch)?;
        first.set_keys(&keys);
        Ok(LayoutWriter {
            layout,
            context,
            conformer,
            rules,
            partitioner: Partitioner::new(partitions),
            first,
            keys,
            writer_bytes,
            new_scratch,
            others: Buffer {
                kinds,
                batch: Batch::new(kinds),
                numbers: Vec::new(),
                bytes_max: others_bytes.saturating_sub(block_bytes).max(others_bytes / 2),
                spill: new_scratch(),
                spilled_bytes: 0,
                partitions: Vec::new(),
            },
        })
    }

    pub fn conformer(&self) -> &Conformer {
        &self.conformer
    }

    pub fn limits(&self) -> &SegmentWriter<'a> {
        &self.first
    }

    /// How many rows of up to `row_bytes` each to append at once.
    pub fn rows_per_append(&self, row_bytes: usize) -> usize {
        let filled = self.rules.filled_columns();
        match self.conformer.row_bytes().filter(|_| filled == 0) {
            Some(bytes) => (self.first.copy_bytes_max() / bytes.max(1))
                .clamp(1, self.first.rows_per_append(row_bytes)),
            None => self.first.rows_per_copy(row_bytes + filled * (row_bytes + FILLED_BYTES)),
        }
    }

    pub fn expect_fast_link(&mut self) {
        self.first.expect_fast_link();
    }

    pub fn append(
        &mut self,
        result: &[Option<Selection>],
        rows: usize,
        is_own_group: bool,
    ) -> Result<(), JoinError> {
        let mut conformed = self.conformer.apply(result, rows)?;
        let context = ExecContext { memory_bytes: self.first.copy_bytes_max(), ..self.context };
        self.rules.apply(&mut conformed, context)?;
        let numbers = self.partitioner.number(&conformed, rows)?;
        let stored = &self.layout.0.stored_leaves;
        let leaves = stored.iter().map(|&index| conformed.leaf(index));
        if numbers.iter().all(|&number| number == 0) {
            return match is_own_group {
                true => self.first.append_group(leaves),
                false => self.first.append(leaves, rows),
            };
        }
        let string_bytes: usize = leaves.clone().flatten().map(Selection::longest).sum();
        let step = self.first.rows_per_copy(string_bytes + SLOT_BYTES * stored.len());
        for start in (0..rows).step_by(step) {
            let (firsts, others): (Vec<_>, Vec<_>) =
                (start..rows.min(start + step)).partition(|&at| numbers[at] == 0);
            // The leaves of one side share their row numbers.
            let mut picked = BTreeMap::new();
            for Selection { rows, .. } in leaves.clone().flatten() {
                picked
                    .entry(rows.as_ptr())
                    .or_insert_with(|| Vec::from_iter(firsts.iter().map(|&at| rows[at])));
            }
            let picked = leaves
                .clone()
                .map(|leaf| leaf.map(|it| Selection { rows: &picked[&it.rows.as_ptr()], ..it }));
            self.first.append(picked, firsts.len())?;
            self.others.push(&conformed, stored, &others, &numbers)?;
        }
        Ok(())
    }

    /// Returns the pieces in the order of their values, and totals in which each piece is one part.
    pub fn finish(self) -> Result<(FileStats, Vec<Piece>), JoinError> {
        let (totals, pieces, _) = self.finish_with(SMALL_FILE_BYTES)?;
        Ok((totals, pieces))
    }

    /// A piece of `file_bytes_min` is a Parquet file. It also returns the stats of each of those.
    pub(super) fn finish_with(
        self,
        file_bytes_min: u64,
    ) -> Result<(FileStats, Vec<Piece>, Vec<FileStats>), JoinError> {
        let LayoutWriter { layout, context, mut others, writer_bytes, new_scratch, .. } = self;
        let (first, mut out) = self.first.finish_file()?;
        let rows = first.stats.rows + others.partitions.iter().map(|it| it.rows).sum::<u64>();
        let may_stand_alone = |own_rows: u64, bytes| bytes >= file_bytes_min || 2 * own_rows > rows;

        let (mut pieces, mut files, mut end) = (Vec::new(), Vec::new(), first.stats.bytes);
        let (in_memory, mut builder) = (others.sorted_rows(), BlockBuilder::new(others.kinds));
        for (partition, number) in self.partitioner.into_sorted() {
            context.check()?;
            let Buffered { rows, spilled_bytes, .. } = *others.partition(number);
            let long_rows = others.partition(number).long_rows.clone();
            let mut piece = if number == 0 {
                files.push(first.stats);
                first.clone().into_piece(partition, 0)
            } else if may_stand_alone(rows, spilled_bytes) || !long_rows.is_empty() {
                let mut writer =
                    SegmentWriter::new(layout.file_format(), writer_bytes, out, new_scratch)?;
                writer.set_keys(&self.keys);
                others
                    .read(number, &in_memory, context, |it, rows| writer.append_rows(it, rows))?;
                for range in long_rows {
                    if context.is_cancelled() {
                        return Err(JoinError::Cancelled);
                    }
                    let row = long_rows::read(others.kinds, range, &*others.spill)?;
                    let select = |column| Some(Selection { column, has_nulls: true, rows: &[0] });
                    writer.append_group(row.columns.iter().map(select))?;
                }
                let file;
                (file, out) = writer.finish_file()?;
                files.push(file.stats);
                file.into_piece(partition, end)
            } else {
                let mut sums = Checksummer::new();
                let mut emit = |block: &[u8]| {
                    let parts = [&(block.len() as u32).to_le_bytes(), block];
                    parts.iter().for_each(|part| sums.update(part));
                    parts.iter().try_for_each(|it| out.write_all(it)).map_err(JoinError::Write)
                };
                others.read(number, &in_memory, context, |it, rows| {
                    builder.push(it, rows, &mut emit)
                })?;
                builder.flush(&mut emit)?;
                let (range, format) = (end..end + sums.bytes(), PieceFormat::Blocks);
                let checksum = sums.finish().checksum();
                Piece { partition, rows, range, checksum, format, columns: None }
            };
            if !may_stand_alone(piece.rows, piece.range.end - piece.range.start) {
                piece.columns = None;
            }
            end = end.max(piece.range.end);
            pieces.push(piece);
        }
        out.flush().map_err(JoinError::Write)?;
        let bytes = pieces.iter().map(|piece| piece.range.end - piece.range.start).sum();
        let parts_max = pieces.len().max(1) as u32;
        Ok((FileStats { bytes, rows, parts_max, ..FileStats::default() }, pieces, files))
    }
}

impl crate::output::WrittenFile {
    fn into_piece(self, partition: PartitionTuple, start: u64) -> Piece {
        let (FileStats { rows, bytes, checksum, .. }, format) = (self.stats, PieceFormat::Parquet);
        let (range, columns) = (start..start + bytes, Some(self.columns));
        Piece { partition, rows, range, checksum, format, columns }
    }
}

fn value(leaf: Option<Selection<'_>>, at: usize) -> long_rows::Value<'_> {
    let Some(Selection { column, rows, .. }) = leaf else { return (true, 0, &[]) };
    let (row, values) = (rows[at] as usize, &column.values);
    match values.kind {
        _ if column.nulls[row] => (true, 0, &[]),
        Kind::Bytes => (false, values.words[row], values.bytes(values.words[row])),
        _ => (false, values.words[row], &[]),
    }
}

impl Buffer<'_> {
    /// Adds the rows at the positions `picked`. `numbers` has the partition of every row.
    fn push(
        &mut self,
        rows: &Conformed,
        stored_leaves: &[usize],
        picked: &[usize],
        numbers: &[u32],
    ) -> Result<(), JoinError> {
        // Rows that may be so long come one at a time.
        if let [at] = *picked {
            let row = Vec::from_iter(stored_leaves.iter().map(|&it| value(rows.leaf(it), at)));
            if row.iter().map(|it| it.2.len()).sum::<usize>() > LONG_ROW_BYTES.max(self.bytes_max) {
                let start = self.spilled_bytes;
                self.spilled_bytes += long_rows::write(&row, &mut *self.spill)?;
                let (range, partition) = (start..self.spilled_bytes, self.partition(numbers[at]));
                partition.long_rows.push(range);
                partition.rows += 1;
                return Ok(());
            }
        }
        for (column, &index) in self.batch.columns.iter_mut().zip(stored_leaves) {
            reserve(&mut column.values.words, picked.len());
            reserve(&mut column.nulls, picked.len());
            match rows.leaf(index) {
                Some(Selection { column: source, rows, .. }) => {
                    picked.iter().for_each(|&at| column.push_from(source, rows[at] as usize))
                }
                None => picked.iter().for_each(|_| column.push_null()),
            }
        }
        for &at in picked {
            self.numbers.push(numbers[at]);
            self.partition(numbers[at]).rows += 1;
        }
        // Each row also takes a place in `numbers`, and two while it is sorted.
        let bytes = self.batch.memory_bytes() + 4 * size_of::<u32>() * self.numbers.len();
        if bytes > self.bytes_max { self.spill() } else { Ok(()) }
    }

    fn partition(&mut self, number: u32) -> &mut Buffered {
        let count = self.partitions.len().max(number as usize + 1);
        self.partitions.resize(count, Buffered::default());
        &mut self.partitions[number as usize]
    }

    /// The rows of `batch`, by partition. The sort is stable, so they stay grouped by key.
    fn sorted_rows(&self) -> Vec<u32> {
        let mut rows = Vec::from_iter(0..self.numbers.len() as u32);
        rows.sort_by_key(|&row| self.numbers[row as usize]);
        rows
    }

    fn spill(&mut self) -> Result<(), JoinError> {
        let (sorted, mut builder) = (self.sorted_rows(), BlockBuilder::new(self.kinds));
        let Buffer { batch, numbers, spill, spilled_bytes, partitions, .. } = self;
        for rows in sorted.chunk_by(|&a, &b| numbers[a as usize] == numbers[b as usize]) {
            let partition = &mut partitions[numbers[rows[0] as usize] as usize];
            let mut emit = |block: &[u8]| {
                let link = [partition.last_record.start, partition.last_record.end];
                let link = link.map(u64::to_le_bytes).concat();
                let written = spill.write_all(block).and_then(|()| spill.write_all(&link));
                let start = *spilled_bytes;
                *spilled_bytes += (block.len() + LINK_BYTES) as u64;
                partition.last_record = start..*spilled_bytes;
                partition.spilled_bytes += block.len() as u64;
                written.map_err(JoinError::Write)
            };
            builder.push(batch, rows, &mut emit)?;
            builder.flush(&mut emit)?;
        }
        (*batch, *numbers) = (Batch::new(self.kinds), Vec::new());
        spill.flush().map_err(JoinError::Write)
    }

    /// Passes a partition's rows to `visit`, except the long ones. `in_memory` is from [`Buffer::sorted_rows`].
    fn read(
        &self,
        number: u32,
        in_memory: &[u32],
        context: ExecContext,
        mut visit: impl FnMut(&Batch, &[u32]) -> Result<(), JoinError>,
    ) -> Result<(), JoinError> {
        let start = |number| in_memory.partition_point(|&row| self.numbers[row as usize] < number);
        let (partition, rows) =
            (&self.partitions[number as usize], start(number)..start(number + 1));
        let mut record = partition.last_record.clone();
        let mut rows_read = rows.len() + partition.long_rows.len();
        visit(&self.batch, &in_memory[rows])?;
        let mut decoder = None;
        while !record.is_empty() {
            if context.is_cancelled() {
                return Err(JoinError::Cancelled);
            }
            let bytes = self.spill.read_range(record.clone()).map_err(JoinError::Read)?;
            let (block, link) = bytes.split_last_chunk::<LINK_BYTES>().ok_or_else(damaged)?;
            let batch =
                decode_block(decoder.get_or_insert_with(Decoder::default), block, self.kinds)?;
            rows_read += batch.rows();
            visit(&batch, &Vec::from_iter(0..batch.rows() as u32))?;
            let previous = crate::bits::load(link, 0)..crate::bits::load(link, 8);
            record = Some(previous).filter(|it| it.end <= record.start).ok_or_else(damaged)?;
        }
        // A link has no checksum of its own, so a damaged one could end the chain early.
        if rows_read as u64 == partition.rows { Ok(()) } else { Err(damaged()) }
    }
}
