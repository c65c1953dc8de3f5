//! The rows of a file that its table has deleted. The reader drops them as soon as they are
//! decoded, so that no predicate sees them.

use std::ops::Range;

use lazyjoin_model::Deletes;
use roaring::RoaringTreemap;

use super::{GroupRows, Input, Result, corrupt};
use crate::column::Batch;

/// It is empty for a file without deletes, and then costs nothing.
#[derive(Default)]
pub(crate) struct DeletedRows {
    positions: RoaringTreemap,
    /// The position of the first row of each row group, and then the number of rows in the file.
    group_starts: Vec<u64>,
}

impl DeletedRows {
    pub fn of(input: &Input, deletes: &[Deletes]) -> Result<DeletedRows> {
        let mut deleted =
            DeletedRows { positions: deleted_positions(deletes)?, group_starts: Vec::new() };
        let Some(last) = deleted.positions.max() else { return Ok(deleted) };
        let mut end = 0;
        for group in 0..input.row_groups.len() {
            deleted.group_starts.push(end);
            end += input.group_rows(group);
        }
        deleted.group_starts.push(end);
        if last < end { Ok(deleted) } else { Err(corrupt("it lacks a row that its table deletes")) }
    }

    pub fn contains(&self, group: usize, row: usize) -> bool {
        self.group_starts
            .get(group)
            .is_some_and(|start| self.positions.contains(start + row as u64))
    }

    pub fn count_in(&self, GroupRows { group, rows }: &GroupRows) -> u64 {
        let Some(start) = self.group_starts.get(*group) else { return 0 };
        let before =
            |position: u64| position.checked_sub(1).map_or(0, |it| self.positions.rank(it));
        before(start + rows.end as u64) - before(start + rows.start as u64)
    }

    /// Removes the deleted rows from a batch that begins with `rows` of the row group `group`, and
    /// returns how many of those remain. Their strings stay where they are, unused.
    pub fn remove(&self, group: usize, rows: Range<usize>, batch: &mut Batch) -> usize {
        let Some(group_start) = self.group_starts.get(group) else { return rows.len() };
        let start = group_start + rows.start as u64;
        let mut positions = self.positions.iter();
        positions.advance_to(start);
        let offsets = positions.map(|position| (position - start) as usize);
        let offsets = Vec::from_iter(offsets.take_while(|&offset| offset < rows.len()));
        for column in &mut batch.columns {
            remove_at(&mut column.values.words, &offsets);
            remove_at(&mut column.nulls, &offsets);
        }
        rows.len() - offsets.len()
    }

    pub fn memory_bytes(&self) -> usize {
        if self.group_starts.is_empty() { 0 } else { self.positions.serialized_size() }
    }
}

/// Every reference among `deletes` must have been resolved into a bitmap.
pub(crate) fn deleted_positions(deletes: &[Deletes]) -> Result<RoaringTreemap> {
    let mut all = RoaringTreemap::new();
    for delete in deletes {
        let Deletes::Bitmap { rows, bytes } = delete else {
            panic!("{delete:?} was not resolved before the scan");
        };
        let positions = RoaringTreemap::deserialize_from(&bytes[..]).ok();
        all |= positions
            .filter(|it| it.len() == *rows)
            .ok_or_else(|| corrupt("its deletion vector is not the one that its table lists"))?;
    }
    Ok(all)
}

/// Removes the items at these ascending offsets, and moves each stretch between two of them once.
fn remove_at<T: Copy>(items: &mut Vec<T>, offsets: &[usize]) {
    for (removed, &offset) in offsets.iter().enumerate() {
        let next = offsets.get(removed + 1).copied().unwrap_or(items.len());
        items.copy_within(offset + 1..next, offset - removed);
    }
    items.truncate(items.len() - offsets.len());
}
