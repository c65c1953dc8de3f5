//! How a result is cut by groups of the big table's files.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Cover, JoinType, Side, Span};

/// Divides one side's axis of splits into *groups*. No cover may cross the edge of one, so every
/// file of the result has the rows of one group.
///
/// What lies beyond the last group holds the *lone rows*, which the other side emits without a
/// partner.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Groups {
    pub side: Side,
    /// Where each group ends on the axis, and the next begins. A group may be empty.
    pub ends: Vec<u32>,
}

impl Groups {
    /// `group_of_split` must be ascending.
    pub fn new(side: Side, how: JoinType, group_of_split: &[u32]) -> Groups {
        assert!(group_of_split.is_sorted(), "a group's splits must be together");
        let count = group_of_split.last().map_or(0, |last| last + 1);
        let end = |group| group_of_split.partition_point(|&it| it <= group) as u32;
        let mut ends = Vec::from_iter((0..count).map(end));
        match (how.emits_alone(side.other()), how.emits_pairs()) {
            // The unmatched slot yields no rows, and needs no tasks of its own.
            (false, _) => ends.last_mut().into_iter().for_each(|last| *last += 1),
            (true, false) => ends.clear(),
            (true, true) => {}
        }
        Groups { side, ends }
    }

    /// Gives equal values the same number, counting from zero in the values' order.
    pub fn number<T: Ord>(values: impl IntoIterator<Item = T>) -> Vec<u32> {
        let values = Vec::from_iter(values);
        let mut numbers = BTreeMap::from_iter(values.iter().map(|value| (value, 0)));
        numbers.values_mut().zip(0..).for_each(|(slot, number)| *slot = number);
        values.iter().map(|value| numbers[value]).collect()
    }

    /// The group of an admitted cover, or `None` if it has the lone rows.
    pub fn of(&self, cover: Cover) -> Option<u32> {
        self.at(cover.splits[self.side].start)
    }

    /// The group that has this position on the axis.
    pub fn at(&self, position: u32) -> Option<u32> {
        let group = self.ends.partition_point(|&end| end <= position);
        (group < self.ends.len()).then_some(group as u32)
    }

    pub fn admits(&self, cover: Cover) -> bool {
        self.of(cover).is_none_or(|group| cover.splits[self.side].end <= self.ends[group as usize])
    }

    /// The parts of `cover` in each group and beyond them, in order. None is empty.
    pub fn cut(&self, cover: Cover) -> impl Iterator<Item = Cover> {
        let (starts, ends) = ([&0].into_iter().chain(&self.ends), self.ends.iter());
        let part = move |(&start, &end)| {
            let mut part = cover;
            part.splits[self.side] = cover.splits[self.side].intersect(Span::new(start, end));
            part
        };
        starts.zip(ends.chain([&u32::MAX])).map(part).filter(|part| !part.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Extent, Sides};

    /// Each part of the right axis with its group, where groups 0 and 2 have two splits and one.
    fn parts(how: JoinType) -> Vec<(std::ops::Range<u32>, Option<u32>)> {
        let groups = Groups::new(Side::Right, how, &[0, 0, 2]);
        let whole = Extent { partitions: 4, splits: Sides { left: 1, right: 3 } }.whole();
        assert!(groups.cut(whole).all(|part| groups.admits(part)));
        assert_eq!(groups.admits(whole), groups.ends.is_empty());
        groups.cut(whole).map(|part| (part.splits.right.iter(), groups.of(part))).collect()
    }

    #[test]
    fn lone_rows_are_in_no_group() {
        assert_eq!(parts(JoinType::Right), [(0..2, Some(0)), (2..4, Some(2))]);
        assert_eq!(parts(JoinType::Full), [(0..2, Some(0)), (2..3, Some(2)), (3..4, None)]);
        assert_eq!(parts(JoinType::Anti), [(0..4, None)]);
    }
}
