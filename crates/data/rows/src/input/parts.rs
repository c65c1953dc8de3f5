//! Which rows of a file belong to each of its splits.
//!
//! A split usually has whole row groups. But if a file has fewer row groups than parts, its rows are
//! divided evenly instead, so that one huge row group is not left to one thread.

use std::ops::Range;

use lazyjoin_model::Part;

use super::Input;

/// Consecutive rows of one row group.
#[derive(Clone)]
pub(crate) struct GroupRows {
    pub group: usize,
    pub rows: Range<usize>,
}

impl Input {
    /// The rows of one split. None of the ranges is empty.
    pub fn rows_of(&self, part: Part) -> Vec<GroupRows> {
        assert!(part.index < part.count, "{part:?}");
        let mut all = self.whole(self.non_empty_groups());
        let own = |total: usize| {
            [part.index, part.index + 1]
                .map(|index| (total as u128 * u128::from(index) / u128::from(part.count)) as usize)
        };
        let whole_parts_max = (all.len() as u64).max(self.file.len() / Part::WHOLE_GROUPS_BYTES);
        // The pages of a nested leaf do not say how many rows they have, so they cannot be skipped.
        let leaves = self.footer.file_metadata().schema_descr().columns();
        if u64::from(part.count) <= whole_parts_max
            || leaves.iter().any(|it| it.max_rep_level() > 0 || it.path().parts().len() > 1)
        {
            let [start, end] = own(all.len());
            return all[start..end].to_vec();
        }
        let mut ends = own(all.iter().map(|it| it.rows.len()).sum());
        for GroupRows { rows, .. } in &mut all {
            let count = rows.len();
            *rows = ends[0].min(count)..ends[1].min(count);
            ends = ends.map(|end| end.saturating_sub(count));
        }
        all.retain(|it| !it.rows.is_empty());
        all
    }

    pub fn whole(&self, groups: impl IntoIterator<Item = usize>) -> Vec<GroupRows> {
        let whole = |group| GroupRows { group, rows: 0..self.group_rows(group) as usize };
        groups.into_iter().map(whole).collect()
    }

    /// The row groups that have any rows.
    pub fn non_empty_groups(&self) -> Vec<usize> {
        (0..self.row_groups.len()).filter(|&group| self.group_rows(group) > 0).collect()
    }
}
