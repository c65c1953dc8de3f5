//! The batch that passes from step to step.

use std::ops::Range;

use crate::column::{Column, SLOT_BYTES};
use crate::output::Selection;

#[derive(Clone)]
pub(crate) struct Rows<'a> {
    pub count: usize,
    /// One for each leaf of the columns, which is `None` if it is null in all these rows. In a refresh,
    /// one more follows with each row's class, and a step must keep that last.
    pub leaves: Vec<Option<Selection<'a>>>,
}

/// Some of the rows of a [`Rows`]. It holds only their numbers.
pub(crate) struct TakenRows<'a> {
    from: Rows<'a>,
    count: usize,
    /// Each list of row numbers in `from`, and what is left of it. The leaves of one side share a list,
    /// which saves the writer work.
    lists: Vec<(&'a [u32], Vec<u32>)>,
}

impl<'a> Rows<'a> {
    pub fn of(columns: &'a [Column], rows: &'a [u32]) -> Rows<'a> {
        let select =
            |column: &'a Column| Some(Selection { column, has_nulls: column.has_nulls(), rows });
        Rows { count: rows.len(), leaves: columns.iter().map(select).collect() }
    }

    pub fn slice(&self, range: Range<usize>) -> Rows<'a> {
        let cut = |it: Selection<'a>| Selection { rows: &it.rows[range.clone()], ..it };
        Rows { count: range.len(), leaves: self.leaves.iter().map(|it| it.map(cut)).collect() }
    }

    /// Cuts it into equal parts of at most `rows_max` rows, or of one.
    pub fn chunks(&self, rows_max: usize) -> impl Iterator<Item = Rows<'a>> {
        let step = self.count.div_ceil(self.count.div_ceil(rows_max.max(1)).max(1)).max(1);
        (0..self.count).step_by(step).map(move |it| self.slice(it..self.count.min(it + step)))
    }

    /// The rows at these positions, which may repeat.
    pub fn taken(&self, positions: &[u32]) -> TakenRows<'a> {
        let mut lists: Vec<(&[u32], _)> = Vec::new();
        for &Selection { rows, .. } in self.leaves.iter().flatten() {
            if !lists.iter().any(|it| std::ptr::eq(it.0, rows)) {
                lists.push((rows, positions.iter().map(|&at| rows[at as usize]).collect()));
            }
        }
        TakenRows { from: self.clone(), count: positions.len(), lists }
    }

    /// An upper bound on the length of all strings of one row.
    pub fn string_bytes_max(&self) -> usize {
        // A pass over a whole column is several times quicker than one that picks rows.
        let longest = |it: &Selection| match it.column.len() <= 4 * self.count && self.count > 1 {
            true => it.column.values.longest(),
            false => it.longest(),
        };
        self.leaves.iter().flatten().map(longest).sum()
    }

    pub fn row_bytes_max(&self) -> usize {
        SLOT_BYTES * self.leaves.len() + self.string_bytes_max()
    }
}

impl TakenRows<'_> {
    pub fn rows(&self) -> Rows<'_> {
        let leaves = self.from.leaves.iter().map(|&leaf| {
            let leaf = leaf?;
            let (_, rows) = self.lists.iter().find(|it| std::ptr::eq(it.0, leaf.rows))?;
            Some(Selection { rows, ..leaf })
        });
        Rows { count: self.count, leaves: leaves.collect() }
    }
}
