//! A counting sort.

/// Row numbers by group, ascending within each.
pub struct Groups {
    ends: Vec<u32>,
    rows: Vec<u32>,
}

impl Groups {
    /// `groups` has the group of each row, which is less than `count`.
    pub fn of(groups: impl ExactSizeIterator<Item = u32> + Clone, count: usize) -> Groups {
        let mut cursors = vec![0u32; count];
        groups.clone().for_each(|group| cursors[group as usize] += 1);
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
        let start = group.checked_sub(1).map_or(0, |previous| self.ends[previous as usize]);
        &self.rows[start as usize..self.ends[group as usize] as usize]
    }
}
