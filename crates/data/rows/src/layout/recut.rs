//! Writes the rows of finished files again, as one file for each partition of a layout.

use std::io::Write;
use std::ops::Range;

use lazyjoin_model::{FileStats, PartitionTuple, PartitionValues, Schema};

use super::merge::unreadable;
use super::new_categories::{CategoryFinder, FoundCategories};
use super::partitioner::Partitioner;
use super::{Conformer, LayoutWriter, ResolvedLayout};
use crate::column::Batch;
use crate::output::Selection;
use crate::oversized::{OversizedScope, SCANS_AND_JOINS};
use crate::resolved::Shipped;
use crate::scan::{Split, SplitReader};
use crate::schema::{self, Field, InPlace};
use crate::{ExecContext, JoinError, NewScratch};

/// The parts of the memory that are for the pages and for the batch of the file that is being read.
const PAGES_DIVISOR: usize = 6;
const BATCH_DIVISOR: usize = 48;

/// Where a new file lies in the output, and what it has.
pub type RecutFile = (Range<u64>, FileStats, PartitionValues);

/// It is given each file in turn. Its output is the new files, one after another.
pub struct Recutter<'a> {
    layout: &'a ResolvedLayout,
    result: Vec<Field>,
    context: ExecContext<'a>,
    writer: LayoutWriter<'a>,
    categories: CategoryFinder,
    _oversized: OversizedScope,
}

impl<'a> Recutter<'a> {
    pub fn new(
        layout: &'a ResolvedLayout,
        result: &Schema,
        context: ExecContext<'a>,
        out: &'a mut dyn Write,
        new_scratch: NewScratch<'a>,
    ) -> Result<Recutter<'a>, JoinError> {
        let _oversized =
            OversizedScope::open(&SCANS_AND_JOINS, context.memory_bytes).reading_result();
        let (result, bytes) = (schema::decode(result).map_err(unfit)?, context.memory_bytes / 2);
        let writer =
            LayoutWriter::new((layout, 0), (&result, &[]), bytes, context, out, new_scratch)?;
        let categories = CategoryFinder::new(&layout.0.columns);
        Ok(Recutter { layout, result, context, writer, categories, _oversized })
    }

    /// The file's partition, if all its rows have the same. It reads only the columns that decide that.
    pub fn only_partition(&self, file: Split<'_>) -> Result<Option<PartitionValues>, JoinError> {
        let is_source =
            |it: &&Field| self.layout.0.partitions.iter().any(|own| own.name == it.name());
        let read = Vec::from_iter(self.result.iter().filter(is_source).cloned());
        let all = Vec::from_iter(self.layout.0.columns.iter().map(|it| it.with(it.name(), true)));
        let conformer = Conformer::new(&all, &read).map_err(unfit)?;
        let mut partitioner = Partitioner::new(&self.layout.0.partitions);
        let mut reader = open(file, &read, self.context)?;
        while let Some((batch, rows)) = reader.next().map_err(unreadable)? {
            self.context.check()?;
            let numbers = Vec::from_iter(0..rows as u32);
            let conformed = conformer.apply(&selections(batch, &numbers), rows)?;
            if partitioner.number(&conformed, rows)?.iter().any(|&number| number > 0) {
                return Ok(None);
            }
        }
        let found = partitioner.into_sorted().pop();
        found.map(|(partition, _)| values_of(self.layout, &partition)).transpose()
    }

    pub fn add(&mut self, file: Split<'_>) -> Result<(), JoinError> {
        let mut reader = open(file, &self.result, self.context)?;
        while let Some((batch, rows)) = reader.next().map_err(unreadable)? {
            self.context.check()?;
            let numbers = Vec::from_iter(0..rows as u32);
            let longest = selections(batch, &numbers).into_iter().flatten().map(Selection::longest);
            let row_bytes =
                longest.sum::<usize>() + crate::column::SLOT_BYTES * batch.columns.len();
            let is_long = self.writer.limits().overflows(row_bytes);
            let step = if is_long { 1 } else { self.writer.rows_per_append(row_bytes) };
            for some in numbers.chunks(step) {
                let is_own_group =
                    is_long && self.writer.limits().overflows(batch.row_bytes(some[0] as usize));
                let selections = selections(batch, some);
                self.categories.add(self.writer.conformer(), &selections, some.len())?;
                self.writer.append(&selections, some.len(), is_own_group)?;
            }
        }
        Ok(())
    }

    pub fn finish(self) -> Result<(Vec<RecutFile>, FoundCategories), JoinError> {
        let (_, pieces, files) = self.writer.finish_with(0)?;
        assert_eq!(pieces.len(), files.len(), "every piece is a file");
        let pieces = pieces.into_iter().zip(files);
        let files =
            pieces.map(|(it, stats)| Ok((it.range, stats, values_of(self.layout, &it.partition)?)));
        Ok((files.collect::<Result<_, JoinError>>()?, self.categories.finish()))
    }
}

/// It fails unless a scan would find these very values in the text.
fn values_of(
    layout: &ResolvedLayout,
    partition: &PartitionTuple,
) -> Result<PartitionValues, JoinError> {
    let values = PartitionValues::of_path(&layout.folders(partition));
    let columns = InPlace::of_fields(&layout.0.columns);
    let read = columns.partition_of(&values).unwrap_or_default();
    let mut written = layout.0.partitions.iter().zip(partition);
    match written.all(|(column, value)| read.contains(&(&column.name, value.clone()))) {
        true => Ok(values),
        false => Err(unfit(format!("`{values}` cannot name a partition"))),
    }
}

fn open<'a>(
    file: Split<'_>,
    fields: &[Field],
    ExecContext { memory_bytes, cancelled, .. }: ExecContext<'a>,
) -> Result<SplitReader<'a>, JoinError> {
    let columns = Vec::from_iter(fields.iter().map(Shipped::whole));
    let (page_bytes, batch_bytes) = (memory_bytes / PAGES_DIVISOR, memory_bytes / BATCH_DIVISOR);
    SplitReader::open(None, file, &columns, page_bytes, batch_bytes, cancelled).map_err(unreadable)
}

fn selections<'c>(batch: &'c Batch, rows: &'c [u32]) -> Vec<Option<Selection<'c>>> {
    batch.columns.iter().map(|column| Some(Selection { column, has_nulls: true, rows })).collect()
}

fn unfit(why: impl ToString) -> JoinError {
    JoinError::Unfit(why.to_string())
}
