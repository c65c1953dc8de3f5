//! Groups row numbers by key with a counting sort.
//!
//! ```text
//! group of each row   2 0 2 1 0
//! rows                1 4 | 3 | 0 2
//! ends                2, 3, 5
//! ```

/// Row numbers by group, ascending within each.
pub struct Groups {
    ends: Vec<u32>,
    rows: Vec<u32>,
}

impl Groups {
    /// `groups` has the group of each row, which is less than `count`.
    pub fn of(groups: Vec<u32>, count: usize) -> Groups {
        let mut cursors = vec![0u32; count];
        groups.iter().for_each(|&group| cursors[group as usize] += 1);
        let mut start = 0;
        for cursor in &mut cursors {
            start += std::mem::replace(cursor, start);
        }
        let mut rows = vec![0; groups.len()];
        for (row, group) in (0..).zip(groups) {
            let cursor = &mut cursors[group as usize];
            rows[*cursor as usize] = row;
            *cursor += 1;
        }
        Groups { ends: cursors, rows }
    }

    #[inline]
    pub fn rows(&self, group: u32) -> &[u32] {
        &self.rows[self.range(group)]
    }

    pub fn rows_mut(&mut self, group: u32) -> &mut [u32] {
        let range = self.range(group);
        &mut self.rows[range]
    }

    pub fn all_rows(&self) -> &[u32] {
        &self.rows
    }

    /// Where each group ends in [`Groups::all_rows`].
    pub fn ends(&self) -> &[u32] {
        &self.ends
    }

    /// Where a group is in [`Groups::all_rows`].
    #[inline]
    pub fn range(&self, group: u32) -> std::ops::Range<usize> {
        let start = group.checked_sub(1).map_or(0, |previous| self.ends[previous as usize]);
        start as usize..self.ends[group as usize] as usize
    }
}
