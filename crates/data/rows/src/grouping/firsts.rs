//! Keeps the first rows of each group, as `row_number() OVER (...) <= rows` does.

use super::best::drop_dead_strings;
use super::{Order, SortedRuns, View};
use crate::column::distinct::Numbering;
use crate::column::{Batch, Kind, SLOT_BYTES};
use crate::join::Groups;
use crate::{ExecContext, JoinError, NewScratch};

/// The memory for choosing among rows, or for sorting them, besides each row itself.
const WORKING_BYTES: usize = 48;
/// The rows may be of few groups, so the hash table begins no larger than the processor's cache.
const EXPECTED_GROUPS_MAX: usize = 64 << 10;

/// Which rows of a batch to keep.
#[derive(Clone, Debug)]
pub struct FirstRows {
    pub kinds: Vec<Kind>,
    pub within: Order,
    pub order: Order,
    /// At least one.
    pub rows: u64,
    /// The column that is overwritten with each row's number in its group.
    pub number: Option<usize>,
}

/// Collects any number of rows in bounded memory.
pub struct FirstsBuffer<'a> {
    kept: &'a FirstRows,
    /// Append rows to it, and then call [`FirstsBuffer::settle`].
    pub batch: Batch,
    runs: SortedRuns<'a>,
    bytes_max: usize,
}

impl<'a> FirstsBuffer<'a> {
    pub fn new(kept: &'a FirstRows, context: ExecContext<'a>, new_scratch: NewScratch<'a>) -> Self {
        let (batch, runs) = (Batch::new(&kept.kinds), SortedRuns::new(kept, context, new_scratch));
        FirstsBuffer { kept, batch, runs, bytes_max: context.memory_bytes / 8 * 5 }
    }

    /// Makes room for so many rows, if they seem to fit.
    pub fn expect(&mut self, rows: usize) {
        if rows * (SLOT_BYTES * self.kept.kinds.len() + WORKING_BYTES) <= self.bytes_max / 2 {
            self.batch.reserve(rows);
        }
    }

    /// Drops rows if memory is full, and spills the rest if that frees too little.
    pub fn settle(&mut self) -> Result<(), JoinError> {
        if self.batch.memory_bytes() + WORKING_BYTES * self.batch.rows() <= self.bytes_max {
            return Ok(());
        }
        self.kept.reduce(&mut self.batch);
        if self.batch.bytes() + WORKING_BYTES * self.batch.rows() > self.bytes_max / 3 {
            return self.spill();
        }
        self.batch.columns.iter_mut().for_each(drop_dead_strings);
        Ok(())
    }

    /// Returns the rows that are kept, if they are all in memory. Otherwise it passes them to `sink`
    /// a few at a time, with those of each group together and in order.
    pub fn finish(
        &mut self,
        mut sink: impl FnMut(&Batch) -> Result<(), JoinError>,
    ) -> Result<Option<Batch>, JoinError> {
        let rows = self.batch.rows();
        self.kept.reduce(&mut self.batch);
        if self.runs.is_empty() {
            if self.batch.rows() < rows / 2 {
                self.batch.columns.iter_mut().for_each(drop_dead_strings);
            }
            return Ok(Some(std::mem::replace(&mut self.batch, Batch::new(&self.kept.kinds))));
        }
        self.spill()?;
        let mut pass_on = |batch: &mut Batch, numbers: &[u64]| {
            self.kept.set_numbers(batch, numbers.iter().copied());
            sink(batch)
        };
        self.runs.merge(&mut pass_on).map(|()| None)
    }

    fn spill(&mut self) -> Result<(), JoinError> {
        self.runs.add(&std::mem::replace(&mut self.batch, Batch::new(&self.kept.kinds)))
    }
}

impl FirstRows {
    /// Removes the rows that are not among the first of their group within the batch, and puts those of
    /// each group in order. No string moves.
    fn reduce(&self, batch: &mut Batch) {
        let (columns, rows) = (&batch.columns[..], batch.rows());
        let row = |number: u32| (columns, number as usize);
        let mut numbering = Numbering::with_capacity(rows.min(EXPECTED_GROUPS_MAX));
        let (mut kept, mut groups) = (Vec::<u32>::new(), Vec::new());
        for (hash, this) in self.within.hashes(&View::of_all(columns), rows).into_iter().zip(0..) {
            let (group, is_new) =
                numbering.number(hash, |group| self.within.equal(row(kept[group]), row(this)));
            if is_new {
                kept.push(this);
            } else if self.order.compare(row(this), row(kept[group as usize])).is_lt() {
                kept[group as usize] = this;
            }
            if self.rows > 1 {
                groups.push(group);
            }
        }
        let mut sizes = Vec::new();
        if self.rows > 1 {
            let mut groups = Groups::of(groups, kept.len());
            for group in 0..std::mem::take(&mut kept).len() as u32 {
                let members = groups.rows_mut(group);
                let compare =
                    |&ours: &u32, &theirs: &u32| self.order.compare(row(ours), row(theirs));
                let size = self.rows.min(members.len() as u64) as usize;
                if size < members.len() {
                    members.select_nth_unstable_by(size, compare);
                }
                members[..size].sort_unstable_by(compare);
                kept.extend_from_slice(&members[..size]);
                sizes.push(size as u32);
            }
        } else if self.number.is_some() {
            sizes = vec![1; kept.len()];
        }
        for column in &mut batch.columns {
            let words = &mut column.values.words;
            *words = kept.iter().map(|&row| words[row as usize]).collect();
            column.nulls = match column.has_nulls() {
                true => kept.iter().map(|&row| column.nulls[row as usize]).collect(),
                false => vec![false; kept.len()],
            };
        }
        self.set_numbers(batch, sizes.into_iter().flat_map(|size| 1..=size.into()));
    }

    fn set_numbers(&self, batch: &mut Batch, numbers: impl Iterator<Item = u64>) {
        if let Some(at) = self.number {
            let column = &mut batch.columns[at];
            column.values.words.iter_mut().zip(numbers).for_each(|(word, number)| *word = number);
            column.nulls.fill(false);
        }
    }
}
