//! The classes of the rows that a refresh's join writes.

use lazyjoin_model::{Classes, RowChecksum};

use super::classes::classes_at;
use crate::ResolvedJoin;
use crate::column::{Batch, Column, Kind};
use crate::output::Selection;

/// It does nothing in an ordinary join.
pub struct EmittedClasses<'a> {
    keys: Option<(&'a [Column], Classes)>,
    /// The class of each run of equal rows that was noted last, and the run of each of those rows.
    column: Column,
    runs: Vec<u32>,
    pub sum: RowChecksum,
}

impl<'a> EmittedClasses<'a> {
    /// For result rows that take their keys from `batch`.
    pub fn new(resolved: &ResolvedJoin, batch: &'a Batch) -> EmittedClasses<'a> {
        let keys = resolved.stage().map(|it| (&batch.columns[..resolved.keys()], it.classes));
        let (column, sum) = (Column::new(Kind::Integer), RowChecksum::default());
        EmittedClasses { keys, column, runs: Vec::new(), sum }
    }

    pub fn note(&mut self, rows: &[u32]) {
        let Some((keys, classes)) = self.keys else { return };
        let mut firsts = Vec::new();
        self.runs.clear();
        for run in rows.chunk_by(u32::eq) {
            self.runs.extend(std::iter::repeat_n(firsts.len() as u32, run.len()));
            firsts.push(run[0]);
        }
        let words = classes_at(keys, firsts.iter().map(|&row| row as usize), classes);
        let row = |&run: &u32| RowChecksum { rows: 1, hash_sum: words[run as usize] };
        self.sum += self.runs.iter().map(row).sum();
        self.column.nulls.resize(words.len(), false);
        self.column.values.words = words;
    }

    /// The classes of the rows that were noted last.
    pub fn selection(&self) -> Selection<'_> {
        Selection { column: &self.column, has_nulls: false, rows: &self.runs }
    }
}
