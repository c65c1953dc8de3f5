//! Keeps most rows of a hot key from being shipped, when only the first row of each group is wanted.
//!
//! The groups that come first get a place in a small table, which holds the best row of each. Rows of
//! other groups pass by. Every limit counts rows or the lengths of their values, so which rows are shipped
//! depends only on the split, and never on memory or on the sizes of batches.

use std::ops::Range;

use lazyjoin_model::Side;

use crate::ResolvedJoin;
use crate::column::{Batch, Kind, SLOT_BYTES, length_of};
use crate::grouping::{Best, FirstRows, GroupTable, View};

/// The table's size, by the count below. It fits beside the rest of a scan in the least memory.
const TABLE_BYTES: usize = 1 << 20;
/// A row with longer strings gets no place.
const STRING_BYTES_MAX: usize = TABLE_BYTES / 16;
/// What a group takes besides its values.
const GROUP_BYTES: usize = 32;
/// A group's place has room for strings that are this much longer than those of its first row.
const SPARE_BYTES: usize = 16;
/// After each stretch of so many rows, the table is emptied unless it has removed this part of them.
const STRETCH_ROWS: usize = 16 << 10;
const REMOVED_DIVISOR: usize = 32;
/// It is also emptied after so many stretches, since the hot keys may change. If it has failed in its
/// first, it stays empty for as long.
const STRETCHES_MAX: usize = 16;

pub struct Combiner<'a> {
    kept: &'a FirstRows,
    groups: GroupTable,
    best: Best<'a>,
    /// For each group, the most bytes of strings that its row may have.
    places: Vec<u32>,
    used_bytes: usize,
    /// The rows since the table was emptied, and those of this stretch that it has removed.
    seen_rows: usize,
    removed_lately: usize,
    /// So many more rows pass by unseen.
    resting_rows: usize,
    pub removed_rows: u64,
}

impl<'a> Combiner<'a> {
    pub fn of(resolved: &'a ResolvedJoin, side: Side) -> Option<Combiner<'a>> {
        resolved
            .firsts(side)
            .filter(|it| it.rows == 1 && resolved.keeps_keys_whole())
            .map(Combiner::new)
    }

    fn new(kept: &'a FirstRows) -> Combiner<'a> {
        let kinds = Vec::from_iter(kept.within.terms.iter().map(|it| kept.kinds[it.leaf]));
        Combiner {
            kept,
            groups: GroupTable::new(kept.within.packed(), &kinds, STRETCH_ROWS),
            best: Best::new(&kept.order, &kept.kinds),
            places: Vec::new(),
            used_bytes: 0,
            seen_rows: 0,
            removed_lately: 0,
            resting_rows: 0,
            removed_rows: 0,
        }
    }

    /// Returns which rows it has taken, of those that have a route. Whenever the table is emptied, its rows
    /// are added to `due`.
    pub fn take(
        &mut self,
        batch: &Batch,
        routes: &[Option<u32>],
        due: &mut Vec<Batch>,
    ) -> Vec<usize> {
        let (rows, mut taken, mut start) = (routes.len(), Vec::new(), 0);
        while start < rows {
            let rested = self.resting_rows.min(rows - start);
            (self.resting_rows, start) = (self.resting_rows - rested, start + rested);
            let count = (STRETCH_ROWS - self.seen_rows % STRETCH_ROWS).min(rows - start);
            self.offer((batch, routes), start..start + count, &mut taken);
            (self.seen_rows, start) = (self.seen_rows + count, start + count);
            if count > 0 && self.seen_rows.is_multiple_of(STRETCH_ROWS) {
                let stretches = self.seen_rows / STRETCH_ROWS;
                let pays =
                    std::mem::take(&mut self.removed_lately) >= STRETCH_ROWS / REMOVED_DIVISOR;
                if !pays || stretches == STRETCHES_MAX {
                    due.push(self.empty());
                    self.resting_rows =
                        if stretches == 1 { STRETCHES_MAX * STRETCH_ROWS } else { 0 };
                }
            }
        }
        taken
    }

    pub fn empty(&mut self) -> Batch {
        let fresh = Combiner { removed_rows: self.removed_rows, ..Combiner::new(self.kept) };
        std::mem::replace(self, fresh).best.batch
    }

    pub fn memory_bytes(&self) -> usize {
        self.groups.memory_bytes() + self.best.memory_bytes() + size_of_val(&self.places[..])
    }

    fn offer(
        &mut self,
        (batch, routes): (&Batch, &[Option<u32>]),
        rows: Range<usize>,
        taken: &mut Vec<usize>,
    ) {
        let view = |leaf: usize| View::of(&batch.columns[leaf], rows.clone());
        let keys = Vec::from_iter(self.kept.within.terms.iter().map(|term| view(term.leaf)));
        let columns = Vec::from_iter((0..self.kept.kinds.len()).map(view));
        let mut sizes = vec![0; rows.len()];
        for (column, _) in columns.iter().zip(&self.kept.kinds).filter(|it| *it.1 == Kind::Bytes) {
            sizes.iter_mut().zip(&*column.words).for_each(|(size, &word)| *size += length_of(word));
        }
        let fixed_bytes = GROUP_BYTES + SLOT_BYTES * (keys.len() + columns.len());
        let (hashes, known) = (self.groups.within.hashes(&keys, rows.len()), self.places.len());
        let mut offers = Vec::with_capacity(rows.len());
        let mut start = 0;
        while self.used_bytes < TABLE_BYTES && start < rows.len() {
            let (row, size) = (start, sizes[start]);
            start += 1;
            if routes[rows.start + row].is_some() && size <= STRING_BYTES_MAX {
                let (group, room) =
                    (self.groups.number(&keys, row, hashes[row]), size + size / 4 + SPARE_BYTES);
                if group == self.places.len() {
                    self.used_bytes += fixed_bytes + room + size / 2;
                    self.places.push(room as u32);
                }
                offers.push((row, group));
            }
        }
        let mut count = offers.len();
        offers.resize(rows.len(), (0, 0));
        for (row, group) in self.groups.find_all(&keys, &hashes).into_iter().enumerate().skip(start)
        {
            offers[count] = (row, group);
            count += usize::from(group != GroupTable::ABSENT);
        }
        offers.truncate(count);
        offers.retain(|&(row, group)| {
            sizes[row] <= self.places[group] as usize && routes[rows.start + row].is_some()
        });
        let removed = offers.len() - (self.places.len() - known);
        self.removed_lately += removed;
        self.removed_rows += removed as u64;
        taken.extend(offers.iter().map(|(row, _)| rows.start + row));
        self.best.offer(&columns, offers.into_iter(), self.places.len());
    }
}
