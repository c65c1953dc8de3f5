//! Plans a join whose result is cut by groups of one table's files.

use std::collections::BTreeSet;

use lazyjoin_model::{Groups, PartitionField, Side, Span, Split, TableFile, WorkerId};

use super::{Draft, task_bytes};
use crate::costs::{first_task_bytes, split_bytes};

/// A cut that is optional must leave tasks, and so files, of at least this part of the ordinary size.
pub(crate) const TASK_PART_MIN: f64 = 1.0 / 8.0;

/// Each group's keys are looked up in the whole small table. All those passes may come to this many
/// times the big table.
const PASSES_OVER_BIG_MAX: u64 = 32;

pub(super) struct Cut {
    pub side: Side,
    group_of_file: Vec<u32>,
}

impl Cut {
    pub fn group_of(&self, split: &Split) -> u32 {
        self.group_of_file[split.file as usize]
    }
}

impl Draft<'_> {
    /// Has every segment hold the rows of one group. `group_of_file` has a number for each file of
    /// the side's table, whether or not it is read.
    pub fn cut_by(&mut self, side: Side, group_of_file: Vec<u32>) {
        assert_eq!(group_of_file.len(), self.tables[side].files.len());
        self.cut = Some(Cut { side, group_of_file });
    }

    /// Cuts a partitioned result by the big table's folders of the same columns, if that pays. An uncut
    /// task has a piece of every partition, and those below `piece_bytes_min` are written a second time.
    pub fn follow_partitions(&mut self, fields: &[PartitionField], piece_bytes_min: u64) {
        if fields.is_empty() || self.cut.is_some() || self.needs.uncut[self.big_side()] {
            return;
        }
        let is_source = |name: &str| {
            fields
                .iter()
                .any(|it| matches!(&it.source[..], [only] if only.eq_ignore_ascii_case(name)))
        };
        let side = self.big_side();
        let values =
            self.tables[side].files.iter().map(|TableFile { partition_values, .. }| {
                Vec::from_iter(partition_values.of_columns(is_source))
            });
        let group_of_file = Groups::number(values);
        let read =
            BTreeSet::from_iter(self.files[side].iter().map(|&it| group_of_file[it as usize]));
        let (groups, bytes) = (read.len() as u64, self.estimates.map(|estimate| estimate.bytes()));
        if groups > 1
            && self.task_bytes() < (groups * piece_bytes_min) as f64
            && (self.share_bytes() / groups) as f64 >= self.task_bytes() * TASK_PART_MIN
            && groups * bytes[side.other()] <= PASSES_OVER_BIG_MAX * bytes[side]
        {
            self.cut_by(side, group_of_file);
        }
    }

    /// About the size of a segment in object storage, if the result is as large as the input.
    pub fn uploaded_segment_bytes(&self) -> u64 {
        let threads = self.capacities().map(|it| it.scans).max().unwrap_or(1);
        self.task_bytes().max(first_task_bytes(self.share_bytes() as f64, threads)) as u64
    }

    fn task_bytes(&self) -> f64 {
        task_bytes(self.bytes(), self.workers() as usize, self.fleet) as f64
    }

    /// Sorts splits that have been shared out by group, and returns each owner's span in each group.
    ///
    /// A span that is too small joins the next, and a group that has only such spans gets no owners.
    pub(super) fn regroup(
        &self,
        cut: &Cut,
        owners: &[(WorkerId, Span)],
        local_hot_part: f64,
        splits: &mut Vec<Split>,
    ) -> Vec<(WorkerId, Span)> {
        let owners = owners.iter().flat_map(|&(owner, own)| own.iter().map(move |_| owner));
        let mut owned = Vec::from_iter(owners.zip(splits.iter().copied()));
        owned.sort_by_key(|(_, split)| cut.group_of(split));
        *splits = owned.iter().map(|&(_, split)| split).collect();

        let estimate = self.estimates[cut.side];
        let part = local_hot_part * estimate.column_part() * estimate.row_part();
        let least_bytes = self.task_bytes() * TASK_PART_MIN;
        let (mut sets, mut end) = (Vec::<(WorkerId, Span)>::new(), 0);
        for group in owned.chunk_by(|a, b| cut.group_of(&a.1) == cut.group_of(&b.1)) {
            let (mut start, sets_before) = (end, sets.len());
            for own in group.chunk_by(|a, b| a.0 == b.0) {
                end += own.len() as u32;
                let bytes: u64 =
                    own.iter().map(|it| split_bytes(self.tables[cut.side], it.1)).sum();
                if bytes as f64 * part >= least_bytes {
                    sets.push((own[0].0, Span::new(start, end)));
                    start = end;
                }
            }
            sets[sets_before..].last_mut().into_iter().for_each(|(_, last)| last.end = end);
        }
        sets
    }
}
