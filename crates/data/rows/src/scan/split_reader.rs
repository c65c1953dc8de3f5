//! Reads the rows of a split that are not deleted and that pass its side's predicate, and adds to
//! them the columns that are computed and those that the file does not store.
//!
//! It does what Spark calls column pruning and predicate pushdown: only the columns that are
//! shipped or tested are decoded, and row groups whose statistics rule out every row are skipped.
//! With nothing to filter or to compute, the reader's batches are passed on without a copy.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use arrow_array::ArrayRef;
use arrow_buffer::BooleanBuffer;
use lazyjoin_model::{PartitionValues, Rewrite};
use roaring::RoaringTreemap;

use super::coded::Coded;
use super::decoded::Decoded;
use super::long_texts::{self, Needs};
use crate::column::{Batch, Column, Kind, SLOT_BYTES, length_of};
use crate::input::{
    Conversion, DeletedRows, FileError, GroupRows, Input, Prefetched, Reader, Statistics,
    check_row, converted,
};
use crate::resolved::{Computed, Condition, Shipped, bounds_of};
use crate::schema::{Leaf, LeafDefault, Operand, Widening};
use crate::{ExecContext, KeyTest, ResolvedJoin, SieveKeys, Split, partition_values};

/// A run chooses its encodings from its first batch, so that must not be tiny. When few rows pass,
/// they are collected until there are this many, or until this many batches have been read.
const GATHERED_ROWS: usize = 1024;
const GATHERED_BATCHES_MAX: usize = 32;
/// The memory for evaluating a predicate, as a multiple of a batch's. One batch's worth holds its
/// operands.
const EVALUATION_BATCHES: usize = 3;
/// So many copies of a batch's text fit in its keys. With more, the batches are made smaller.
const KEY_COPIES: usize = 8;

type Result<T> = std::result::Result<T, FileError>;

/// Yields the filtered rows of one split, a batch at a time.
pub(crate) struct SplitReader<'a> {
    reader: Reader,
    condition: Option<&'a Condition>,
    /// A test of keys that the reader cannot make, and how many of the outputs are keys.
    test: Option<(KeyTest, usize)>,
    cancelled: &'a AtomicBool,
    /// Where each output leaf comes from, and each operand of the predicate.
    outputs: Vec<OutputSource>,
    operands: Vec<LeafSource>,
    /// The rows that passed, which [`SplitReader::next`] lends out.
    output: Batch,
    batch_bytes: usize,
    /// How many rows fit in a batch once their constants and keys have been added.
    rows_max: usize,
    has_ids: bool,
    /// The position in its file of the split's first row.
    pub first_row: u64,
    pub count: RowCounts,
    /// If present, it collects the position in the file of each row that passes the condition.
    pub passed: Option<RoaringTreemap>,
}

/// Counts of the split's rows, without the deleted ones.
#[derive(Clone, Copy, Default)]
pub(crate) struct RowCounts {
    /// All of them.
    pub stored: u64,
    /// Those in the row groups that statistics did not rule out.
    pub candidates: u64,
    /// Those decoded so far, and those of them that passed the predicate.
    pub read: u64,
    pub passed: u64,
}

enum OutputSource {
    Read(LeafSource),
    /// A key or a column, and where each operand of its expression comes from.
    Computed(Arc<Computed>, Vec<LeafSource>),
}

enum LeafSource {
    /// The column with this index in the reader's batches.
    Leaf(usize),
    /// A column of one row, with the file's value of a partition column, or with the null or the
    /// default of a column that the file lacks.
    Constant(Column),
    /// The ids of a rewrite's rows, from this one on. They are the last column in the reader's batches.
    Ids(u64),
}

impl<'a> SplitReader<'a> {
    /// Prepares to yield `columns` of the rows that pass `condition`, with about `page_bytes` of
    /// memory for pages and `batch_bytes` for a batch.
    pub fn open(
        condition: Option<&'a Condition>,
        split: Split<'_>,
        columns: &[Shipped],
        page_bytes: usize,
        batch_bytes: usize,
        cancelled: &'a AtomicBool,
    ) -> Result<SplitReader<'a>> {
        SplitReader::within(None, condition, split, columns, (page_bytes, batch_bytes), cancelled)
    }

    /// Yields only the keys, within half of the memory.
    pub fn of_keys(
        resolved: &'a ResolvedJoin,
        split: Split<'_>,
        context: ExecContext<'a>,
    ) -> Result<SplitReader<'a>> {
        let (side, ExecContext { memory_bytes, cancelled, .. }) = (split.id.side, context);
        let (condition, keys) =
            (resolved.condition(side), &resolved.shipped(side)[..resolved.keys()]);
        SplitReader::open(condition, split, keys, memory_bytes / 3, memory_bytes / 24, cancelled)
    }

    /// As [`SplitReader::open`], but it also skips the row groups in which a column has none of a
    /// sieve's first keys.
    pub fn within(
        sieve: Option<(&SieveKeys, Operand)>,
        condition: Option<&'a Condition>,
        split: Split<'_>,
        columns: &[Shipped],
        (page_bytes, batch_bytes): (usize, usize),
        cancelled: &'a AtomicBool,
    ) -> Result<SplitReader<'a>> {
        let input = Input::open(split.origin)?;
        let deleted = DeletedRows::of(&input, split.deletes)?;
        let group_rows = |it: &GroupRows| it.rows.len() as u64 - deleted.count_in(it);
        let rows = |groups: &[GroupRows]| groups.iter().map(group_rows).sum();
        let mut groups = input.rows_of(split.part);
        let first_row = groups.first().map_or(0, |GroupRows { group, rows }| {
            (0..*group).map(|it| input.group_rows(it)).sum::<u64>() + rows.start as u64
        });
        groups.retain(|it| group_rows(it) > 0);
        let stored = rows(&groups);
        if condition.is_some() || sieve.is_some() {
            let is_stored =
                |it: &&Operand| it.field.partition_value(split.partition_values).is_none();
            let operands = condition
                .iter()
                .flat_map(|it| &it.operands)
                .chain(sieve.iter().map(|(_, key)| key));
            let statistics = Statistics::read(&input, operands.filter(is_stored))?;
            groups.retain(|&GroupRows { group, .. }| {
                let (values, stated) =
                    (split.partition_values, |it: &_| statistics.bounds(group, it));
                let may_match = |(keys, key): &(&SieveKeys, _)| {
                    keys.may_be_within(&bounds_of(key, values, stated))
                };
                cancelled.load(Ordering::Relaxed)
                    || (sieve.as_ref().is_none_or(may_match)
                        && condition.is_none_or(|it| it.may_hold(values, stated)))
            });
        }
        let count = RowCounts { stored, candidates: rows(&groups), ..RowCounts::default() };

        let (mut read, mut outputs) = (Decoded::default(), Vec::new());
        let values = split.partition_values;
        for column in columns {
            if let Some(key) = &column.computed {
                let operands = operand_sources(&key.operands, &input, values, &mut read)?;
                outputs.push(OutputSource::Computed(key.clone(), operands));
            } else {
                let sources = leaf_sources(column, &input, values, &mut read)?;
                outputs.extend(sources.into_iter().map(OutputSource::Read));
            }
        }
        let operands =
            operand_sources(condition.map_or(&[], |it| &it.operands), &input, values, &mut read)?;
        let kinds = Vec::from_iter(columns.iter().flat_map(|it| &it.leaves).map(Leaf::kind));
        let (added_bytes, copies) = growth(&outputs, &operands);
        let rows_max = (batch_bytes / added_bytes.max(1)).max(1);
        let read_by_outputs = outputs.iter().flat_map(|it| match it {
            OutputSource::Read(source) => std::slice::from_ref(source),
            OutputSource::Computed(_, sources) => sources,
        });
        let first_id = read_by_outputs.chain(&operands).find_map(|source| match *source {
            LeafSource::Ids(first) => Some(first),
            _ => None,
        });
        let reader = Reader::of_rows(
            input,
            &read.columns,
            groups,
            split.page_spiller,
            page_bytes,
            batch_bytes,
        )?
        .without(deleted)
        .numbering(first_id)
        .leaving_room(rows_max, copies.div_ceil(KEY_COPIES));
        let output = Batch::new(&kinds);
        Ok(SplitReader {
            reader,
            condition,
            test: None,
            cancelled,
            outputs,
            operands,
            output,
            batch_bytes,
            rows_max,
            has_ids: first_id.is_some(),
            first_row,
            count,
            passed: None,
        })
    }

    /// Has it yield only the rows whose first `keys` columns pass `test`.
    pub fn testing(self, test: Option<&KeyTest>, keys: usize) -> SplitReader<'a> {
        let Some(test) = test else { return self };
        let is_stored = |at| matches!(self.outputs[at], OutputSource::Read(LeafSource::Leaf(leaf)) if leaf == at);
        match (0..keys).all(is_stored) && !self.has_ids {
            true => SplitReader { reader: self.reader.testing(test.clone(), keys), ..self },
            // A computed key may fail on the rows that the predicate drops.
            false => SplitReader { test: Some((test.clone(), keys)), ..self },
        }
    }

    /// Returns a batch, and how many of its leading rows are the next ones that passed. That may be
    /// zero, so that the caller can check for cancellation. Returns `None` at the end of the split.
    pub fn next(&mut self) -> Result<Option<(&Batch, usize)>> {
        if self.passes_batches_on() {
            let Some((_, rows)) = self.reader.next()? else { return Ok(None) };
            self.count.read += rows as u64;
            self.count.passed = self.count.read;
            let constants = self.outputs.iter().enumerate().filter_map(|(at, it)| match it {
                OutputSource::Read(LeafSource::Constant(value)) => {
                    Some((at, repeated(value, rows)))
                }
                _ => None,
            });
            return Ok(Some((self.reader.insert(constants)?, rows)));
        }

        self.output.advance(self.output.rows(), self.batch_bytes / self.outputs.len().max(1));
        let (mut has_read, mut gathered) = (false, 0);
        let adds =
            self.outputs.iter().any(|it| !matches!(it, OutputSource::Read(LeafSource::Leaf(_))));
        for _ in 0..GATHERED_BATCHES_MAX {
            let Some((batch, rows)) = self.reader.next()? else { break };
            has_read = true;
            if rows == 0 {
                continue;
            }
            let memory_bytes = (EVALUATION_BATCHES - 1) * self.batch_bytes;
            let mut mask = match self.condition {
                Some(condition) => {
                    let every_row = &BooleanBuffer::new_set(rows);
                    let coded = coded(&condition.operands, &self.operands, batch, every_row);
                    let (operands, rows) = match &coded {
                        Some(coded) => (coded.operands.to_vec(), coded.all.len()),
                        None => (
                            operand_arrays(&condition.operands, &self.operands, batch, rows)?,
                            rows,
                        ),
                    };
                    let need = condition.predicate.text_need(&operands, rows, memory_bytes)?;
                    // Which rows pass is not known, so the advice allows for the keys of all.
                    let all = || key_needs(&self.outputs, batch, every_row);
                    let _turn = long_texts::admit(need.peak_bytes, memory_bytes, all)?;
                    let bits = condition.predicate.evaluate(
                        &operands,
                        rows,
                        memory_bytes,
                        self.cancelled,
                    )?;
                    coded.map(|it| it.spread_bits(&bits)).unwrap_or(bits)
                }
                None => BooleanBuffer::new_set(rows),
            };
            let mut passing: Vec<_> = mask.set_indices().collect();
            let append = |source: &OutputSource,
                          mask: &BooleanBuffer,
                          passing: &[usize],
                          column: &mut Column| match source {
                OutputSource::Read(source) => {
                    source.append(batch, passing, column);
                    Result::Ok(())
                }
                OutputSource::Computed(key, sources) => {
                    let coded = coded(&key.operands, sources, batch, mask);
                    let (operands, wanted) = match &coded {
                        Some(coded) => (coded.operands.to_vec(), &coded.all),
                        None => (operand_arrays(&key.operands, sources, batch, rows)?, mask),
                    };
                    // `append` reports a row that fails whatever the memory.
                    let need = key.expression.text_need(&operands, wanted, memory_bytes);
                    let peak_bytes = need.map_or(0, |it| it.peak_bytes);
                    let needs = || key_needs(&self.outputs, batch, mask);
                    let _turn = long_texts::admit(peak_bytes, memory_bytes, needs)?;
                    key.append(&operands, wanted, memory_bytes, self.cancelled, column)?;
                    coded.inspect(|it| it.spread(column));
                    Ok(())
                }
            };
            if let Some((ref test, count)) = self.test {
                let kinds = self.output.columns[..count].iter().map(|it| it.values.kind);
                let mut keys = Vec::from_iter(kinds.map(Column::new));
                for (source, column) in self.outputs.iter().zip(&mut keys) {
                    append(source, &mask, &passing, column)?;
                }
                passing = test.hits(&keys, passing.len()).iter().map(|&it| passing[it]).collect();
                let mut rest = passing.iter().peekable();
                mask = BooleanBuffer::collect_bool(rows, |row| rest.next_if_eq(&&row).is_some());
            }
            let mut sums = [(); 2].map(|()| vec![0; if adds { passing.len() } else { 0 }]);
            let needs = || key_needs(&self.outputs, batch, &mask);
            for (source, column) in self.outputs.iter().zip(&mut self.output.columns) {
                append(source, &mask, &passing, column)?;
                // The reader has checked only the row that the file stores. The keys are added up
                // apart from it, so that one key may copy the longest row.
                if adds && column.values.kind == Kind::Bytes {
                    let is_key = matches!(source, OutputSource::Computed(..));
                    let row_bytes = &mut sums[usize::from(is_key)];
                    let words = &column.values.words[gathered..];
                    row_bytes.iter_mut().zip(words).for_each(|(sum, &it)| *sum += length_of(it));
                    let checked = check_row(row_bytes.iter().copied().max().unwrap_or(0));
                    checked.map_err(|error| if is_key { needs().refusal() } else { error })?;
                }
            }
            if let Some(passed) = self.passed.as_mut().filter(|_| !passing.is_empty()) {
                let positions = self.reader.positions();
                passed.extend(passing.iter().map(|&row| positions[row]));
            }
            self.count.read += rows as u64;
            gathered += passing.len();
            if gathered >= GATHERED_ROWS.min(self.rows_max)
                || 2 * self.output.bytes() >= self.batch_bytes
            {
                break;
            }
        }
        self.count.passed += gathered as u64;
        Ok(has_read.then_some((&self.output, gathered)))
    }

    /// Whether the reader's batches are its own, but for the constants.
    fn passes_batches_on(&self) -> bool {
        let mut leaves = 0..;
        let is_in_place = |output: &OutputSource| match output {
            OutputSource::Read(LeafSource::Leaf(at)) => leaves.next() == Some(*at),
            OutputSource::Read(LeafSource::Constant(_)) => true,
            OutputSource::Read(LeafSource::Ids(_)) | OutputSource::Computed(..) => false,
        };
        self.condition.is_none() && self.test.is_none() && self.outputs.iter().all(is_in_place)
    }

    /// Frees the rows that were returned last, which the next call would do.
    pub fn release(&mut self) {
        self.reader.release();
        self.output.advance(self.output.rows(), self.batch_bytes / self.outputs.len().max(1));
    }

    /// See [`Reader::into_prefetched`].
    pub fn into_prefetched(self) -> Result<Option<Prefetched>> {
        self.reader.into_prefetched()
    }

    /// The memory that it holds between batches, or may come to hold within this row group.
    pub fn memory_bytes(&self) -> usize {
        self.reader.memory_bytes() + self.output.memory_bytes()
    }

    /// The memory that it needs briefly on top of that, to load a page or evaluate an expression.
    pub fn transient_bytes(&self) -> usize {
        let evaluates = self.condition.is_some()
            || self.outputs.iter().any(|it| matches!(it, OutputSource::Computed(..)));
        let evaluation_bytes = usize::from(evaluates) * EVALUATION_BATCHES * self.batch_bytes;
        self.reader.transient_bytes().max(evaluation_bytes)
    }
}

/// What the computed keys of the `wanted` rows need together.
fn key_needs(outputs: &[OutputSource], batch: &Batch, wanted: &BooleanBuffer) -> Needs {
    let need = |source: &OutputSource| {
        let OutputSource::Computed(key, sources) = source else { return None };
        let operands = operand_arrays(&key.operands, sources, batch, wanted.len()).ok()?;
        key.expression.text_need(&operands, wanted, 0).ok()
    };
    Needs::of_keys(outputs.iter().filter_map(need))
}

/// The bytes that constants and keys add to each row, and how many copies of its text the keys hold.
/// A constant counts in full, since an operand or a run repeats it for every row.
fn growth(outputs: &[OutputSource], operands: &[LeafSource]) -> (usize, usize) {
    let constant_bytes = |source: &LeafSource| match source {
        LeafSource::Leaf(_) => 0,
        LeafSource::Ids(_) => SLOT_BYTES,
        LeafSource::Constant(value) => SLOT_BYTES + value.values.data.len(),
    };
    let (mut bytes, mut copies) = (operands.iter().map(constant_bytes).sum(), 0);
    for output in outputs {
        bytes += match output {
            OutputSource::Read(source) => constant_bytes(source),
            OutputSource::Computed(key, sources) => {
                let (key_bytes, key_copies) = key.expression.bytes_and_copies();
                copies += key_copies;
                key_bytes + (1 + key_copies) * sources.iter().map(constant_bytes).sum::<usize>()
            }
        };
    }
    (bytes, copies)
}

/// Finds the source of each leaf of `column`, which is added to `read` if the file stores it.
fn leaf_sources(
    column: &Shipped,
    input: &Input,
    partition_values: &PartitionValues,
    read: &mut Decoded,
) -> Result<Vec<LeafSource>> {
    let in_folder = column.source.partition_value(partition_values);
    let column =
        &Shipped { source: column.source.in_partition(partition_values), ..column.clone() };
    let name = column.source.name();
    let as_shipped = |value| {
        let (stored, shipped) = (&column.source.leaves()[0], &column.leaves[0]);
        let conversion =
            Conversion::between(stored, stored, shipped, None, Widening::None, column.cast);
        converted(value, conversion.as_ref(), shipped)
    };
    if let Some(first) =
        in_folder.filter(|_| name == Rewrite::ROW).and_then(PartitionValues::first_of_count)
    {
        return Ok(vec![LeafSource::Ids(first)]);
    }
    if let Some(text) = in_folder {
        let value = partition_values::value(&column.source, text).and_then(as_shipped);
        let unfit = || FileError::Corrupt(format!("its folder `{name}={text}` is out of range"));
        return Ok(vec![LeafSource::Constant(value.ok_or_else(unfit)?)]);
    }
    if !input.has(&column.source) {
        let unfit = || FileError::Unfit(format!("the default of `{name}` is out of range"));
        let default = column.source.spark_default();
        if let Some(value) = default.map_err(|why| FileError::Unfit(why.to_string()))? {
            return Ok(vec![LeafSource::Constant(as_shipped(value).ok_or_else(unfit)?)]);
        }
        let constant = |((default, table), leaf): ((Option<LeafDefault>, Leaf), &Leaf)| {
            let mut value = Column::new(leaf.kind());
            match default {
                None => value.push_null(),
                Some(default) if leaf.is_nested() => {
                    let stated =
                        default.plain.as_ref().map(|it| column.default_value(&table, leaf, it));
                    value.values.push_bytes(&default.entry(leaf, stated.transpose().ok()?));
                    value.nulls.push(false);
                }
                Some(LeafDefault { plain, .. }) => {
                    let values = column.source.leaves()[0].physical.value(&plain?);
                    value = as_shipped(Column { values, nulls: vec![false] })?;
                }
            }
            Some(LeafSource::Constant(value))
        };
        let defaults = column
            .source
            .leaf_defaults()
            .into_iter()
            .zip(column.source.leaves())
            .skip(column.first_leaf);
        return defaults.zip(&column.leaves).map(constant).collect::<Option<_>>().ok_or_else(unfit);
    }
    input.check_meaning(&column.source)?;
    Ok(read.add(column).map(LeafSource::Leaf).collect())
}

/// As [`leaf_sources`], for the one leaf of each operand.
fn operand_sources(
    operands: &[Operand],
    input: &Input,
    partition_values: &PartitionValues,
    read: &mut Decoded,
) -> Result<Vec<LeafSource>> {
    let mut sources = Vec::new();
    for operand in operands {
        sources.extend(leaf_sources(&Shipped::of_operand(operand), input, partition_values, read)?);
    }
    Ok(sources)
}

fn coded(
    operands: &[Operand],
    sources: &[LeafSource],
    batch: &Batch,
    wanted: &BooleanBuffer,
) -> Option<Coded> {
    let ([operand], [LeafSource::Leaf(at)]) = (operands, sources) else { return None };
    Coded::of(operand, &batch.columns[*at], wanted)
}

fn operand_arrays(
    operands: &[Operand],
    leaf_sources: &[LeafSource],
    batch: &Batch,
    rows: usize,
) -> Result<Vec<ArrayRef>> {
    let array = |(operand, source): (&Operand, &LeafSource)| {
        let array = match source {
            LeafSource::Ids(_) => operand.array(&batch.columns[batch.columns.len() - 1], rows),
            LeafSource::Leaf(at) => operand.array(&batch.columns[*at], rows),
            LeafSource::Constant(value) => operand.array(&repeated(value, rows), rows),
        };
        let name = operand.field.name();
        array.ok_or_else(|| FileError::Corrupt(format!("column `{name}` is not UTF-8")))
    };
    operands.iter().zip(leaf_sources).map(array).collect()
}

impl LeafSource {
    fn append(&self, batch: &Batch, rows: &[usize], out: &mut Column) {
        match self {
            LeafSource::Leaf(at) => {
                rows.iter().for_each(|&row| out.push_from(&batch.columns[*at], row))
            }
            LeafSource::Constant(value) => repeat(value, rows.len(), out),
            LeafSource::Ids(_) => {
                LeafSource::Leaf(batch.columns.len() - 1).append(batch, rows, out)
            }
        }
    }
}

fn repeated(value: &Column, count: usize) -> Column {
    let mut column = Column::new(value.values.kind);
    repeat(value, count, &mut column);
    column
}

/// Appends the single row of `value` to `out`, `count` times. `out` holds no other value, so all
/// its rows can share one copy of a string.
fn repeat(value: &Column, count: usize, out: &mut Column) {
    out.values.data.clone_from(&value.values.data);
    out.values.words.extend(std::iter::repeat_n(value.values.words[0], count));
    out.nulls.extend(std::iter::repeat_n(value.nulls[0], count));
}
