//! Reads the rows of a split that take part in its join: those that pass the side's predicate, with
//! the values of the file's labels beside their own.
//!
//! Only the columns that are shipped or tested are decoded, and only in the row groups whose
//! statistics leave room for a passing row. With no predicate and no label, batches pass untouched.

use arrow_array::ArrayRef;
use arrow_buffer::BooleanBuffer;
use lazyjoin_model::Labels;
use lazyjoin_predicate::Bounds;

use crate::column::{Batch, Column};
use crate::input::{Conversion, FileError, Input, Reader, converted};
use crate::schema::{Leaf, Operand};
use crate::shape::{Condition, Shipped};
use crate::{Shape, Split, labels};

/// A run's codec is learnt from its first batch, so the few rows that pass are gathered for a while.
const GATHERED_ROWS: usize = 1024;
const GATHERED_BATCHES_MAX: usize = 32;
/// The arrays of an evaluation, in batches.
const EVALUATION_BATCHES: usize = 3;

type Result<T> = std::result::Result<T, FileError>;

pub(crate) struct Picker<'a> {
    reader: Reader,
    condition: Option<&'a Condition>,
    /// For each leaf that is given out, and for each operand of the predicate.
    outputs: Vec<Supply>,
    operands: Vec<Supply>,
    picked: Batch,
    batch_bytes: usize,
    pub count: Count,
}

/// The rows of the split.
#[derive(Clone, Copy, Default)]
pub(crate) struct Count {
    pub stored: u64,
    /// Those in the row groups that were not ruled out.
    pub candidates: u64,
    /// So far.
    pub read: u64,
    pub passed: u64,
}

enum Supply {
    /// A position in the reader's batches.
    Leaf(usize),
    /// One row, which stands for all.
    Label(Column),
}

impl<'a> Picker<'a> {
    /// Gives out `columns`, with about `page_bytes` for pages and `batch_bytes` for a batch.
    pub fn open(
        shape: &'a Shape,
        split: Split<'_>,
        columns: &[Shipped],
        page_bytes: usize,
        batch_bytes: usize,
    ) -> Result<Picker<'a>> {
        let (input, condition) = (Input::open(split.origin)?, shape.condition(split.id.side));
        let rows = |groups: &[usize]| groups.iter().map(|&group| input.group_rows(group)).sum();
        let mut groups = input.groups(split.part);
        let stored = rows(&groups);
        if let Some(condition) = condition {
            let is_stored = |it: &&Operand| split.labels.get(it.field.name()).is_none();
            let statistics = input.statistics(condition.operands.iter().filter(is_stored))?;
            groups.retain(|&group| {
                condition.may_hold(split.labels, |operand| statistics.bounds(group, operand))
            });
        }
        let count = Count { stored, candidates: rows(&groups), ..Count::default() };

        let (mut read, mut outputs, mut operands) = (Vec::new(), Vec::new(), Vec::new());
        for column in columns {
            outputs.extend(supplies(column, split.labels, &mut read)?);
        }
        for operand in condition.iter().flat_map(|condition| &condition.operands) {
            operands.extend(supplies(
                &Shipped::first_leaf(&operand.field),
                split.labels,
                &mut read,
            )?);
        }
        let kinds = Vec::from_iter(columns.iter().flat_map(|it| &it.leaves).map(Leaf::kind));
        let reader = Reader::new(input, &read, groups, split.stow, page_bytes, batch_bytes)?;
        let picked = Batch::new(&kinds);
        Ok(Picker { reader, condition, outputs, operands, picked, batch_bytes, count })
    }

    /// A batch, and how many of its leading rows are the next that passed. That may be none.
    pub fn next(&mut self) -> Result<Option<(&Batch, usize)>> {
        if self.condition.is_none() && self.outputs.iter().all(|it| matches!(it, Supply::Leaf(_))) {
            let next = self.reader.next()?;
            self.count.read += next.map_or(0, |(_, rows)| rows as u64);
            self.count.passed = self.count.read;
            return Ok(next);
        }

        self.picked.advance(self.picked.rows(), self.batch_bytes / self.outputs.len().max(1));
        let (before, mut gathered) = (self.count.read, 0);
        for _ in 0..GATHERED_BATCHES_MAX {
            let Some((batch, rows)) = self.reader.next()? else { break };
            let passing = match self.condition {
                Some(condition) => judge(condition, &self.operands, batch, rows)?,
                None => BooleanBuffer::new_set(rows),
            };
            let passing: Vec<_> = passing.set_indices().collect();
            for (supply, column) in self.outputs.iter().zip(&mut self.picked.columns) {
                supply.append(batch, &passing, column);
            }
            self.count.read += rows as u64;
            gathered += passing.len();
            if gathered >= GATHERED_ROWS || 2 * self.picked.bytes() >= self.batch_bytes {
                break;
            }
        }
        self.count.passed += gathered as u64;
        Ok((self.count.read > before).then_some((&self.picked, gathered)))
    }

    /// What it holds between batches, or may come to hold within this row group.
    pub fn memory_bytes(&self) -> usize {
        self.reader.memory_bytes() + self.picked.memory_bytes()
    }

    /// What it takes on top of that for a moment.
    pub fn passing_bytes(&self) -> usize {
        let evaluation_bytes = self.condition.map_or(0, |_| EVALUATION_BATCHES * self.batch_bytes);
        self.reader.passing_bytes().max(evaluation_bytes)
    }
}

/// Where each leaf of `column` is to be found. It joins `read` unless it is a label or there already.
fn supplies(column: &Shipped, labels: &Labels, read: &mut Vec<Shipped>) -> Result<Vec<Supply>> {
    let name = column.source.name();
    if let Some(spelled) = labels.get(name) {
        let (stored, shipped) = (&column.source.leaves()[0], &column.leaves[0]);
        let conversion = Conversion::between(stored, shipped, column.factor);
        let value = labels::value(&column.source, spelled)
            .and_then(|value| converted(value, conversion.as_ref(), shipped));
        let unfit = || FileError::Corrupt(format!("its folder `{name}={spelled}` is out of range"));
        return Ok(vec![Supply::Label(value.ok_or_else(unfit)?)]);
    }
    let known = read.iter().position(|other| other.begins_like(column));
    let first: usize = read[..known.unwrap_or(read.len())].iter().map(|it| it.leaves.len()).sum();
    read.extend(known.is_none().then(|| column.clone()));
    Ok((first..first + column.leaves.len()).map(Supply::Leaf).collect())
}

fn judge(
    condition: &Condition,
    supplies: &[Supply],
    batch: &Batch,
    rows: usize,
) -> Result<BooleanBuffer> {
    let array = |(operand, supply): (&Operand, &Supply)| {
        let array = match supply {
            Supply::Leaf(at) => operand.array(&batch.columns[*at], rows),
            Supply::Label(value) => {
                let mut column = Column::new(value.values.kind);
                repeat(value, rows, &mut column);
                operand.array(&column, rows)
            }
        };
        let name = operand.field.name();
        array.ok_or_else(|| FileError::Corrupt(format!("column `{name}` is not UTF-8")))
    };
    let arrays: Vec<ArrayRef> =
        condition.operands.iter().zip(supplies).map(array).collect::<Result<_>>()?;
    condition.predicate.evaluate(&arrays, rows).map_err(FileError::Predicate)
}

impl Supply {
    fn append(&self, batch: &Batch, rows: &[usize], out: &mut Column) {
        match self {
            Supply::Leaf(at) => {
                rows.iter().for_each(|&row| out.push_from(&batch.columns[*at], row))
            }
            Supply::Label(value) => repeat(value, rows.len(), out),
        }
    }
}

/// `out` has no other value, so all of its rows share one place.
fn repeat(value: &Column, count: usize, out: &mut Column) {
    out.values.data.clone_from(&value.values.data);
    out.values.words.extend(std::iter::repeat_n(value.values.words[0], count));
    out.nulls.extend(std::iter::repeat_n(value.nulls[0], count));
}

impl Condition {
    /// Whether a row may pass, given its labels and what is known of the other operands.
    pub fn may_hold(&self, labels: &Labels, stored: impl Fn(&Operand) -> Bounds) -> bool {
        let bounds = self.operands.iter().map(|operand| match labels.get(operand.field.name()) {
            Some(spelled) => labels::value(&operand.field, spelled)
                .and_then(|value| operand.array(&value, 1))
                .map_or(Bounds::UNKNOWN, Bounds::exactly),
            None => stored(operand),
        });
        self.predicate.may_hold(&Vec::from_iter(bounds))
    }
}
