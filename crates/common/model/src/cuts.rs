//! Lets a host such as Spark have a lost segment of a result made again, after it has read some of the others.
//!
//! Where a join is cut into segments depends on timing, so another run would mix lost rows with rows that were
//! read. But the rows of a cover follow from the plan. So a run with the same plan, whose tasks each stay
//! inside one earlier segment, yields each of those again in one or more pieces.

use serde::{Deserialize, Serialize};

use crate::{Cover, JobId, Span};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Cuts {
    #[default]
    Forgotten,
    /// The catalog keeps the plan and the covers for as long as the result.
    Kept,
    /// The join repeats the one that made this version, whose cuts were kept.
    Like(JobId),
}

/// The covers of an earlier result, each with its segment's position. They are sorted by first partition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EarlierCuts(Vec<(Cover, u32)>);

impl EarlierCuts {
    pub fn new(covers: impl IntoIterator<Item = Cover>) -> EarlierCuts {
        let mut covers = Vec::from_iter(covers.into_iter().zip(0..));
        covers.sort_by_key(|(cover, _)| cover.partitions.start);
        EarlierCuts(covers)
    }

    /// The part of the cover that lies in the same segment as its first cell.
    pub fn confine(&self, cover: Cover) -> Cover {
        self.at_start_of(cover).map_or(cover, |(earlier, _)| earlier.intersect(cover))
    }

    /// The position of the segment that has all of the cover.
    pub fn origin_of(&self, cover: Cover) -> Option<u32> {
        self.at_start_of(cover).filter(|(earlier, _)| earlier.encloses(cover)).map(|it| it.1)
    }

    fn at_start_of(&self, cover: Cover) -> Option<(Cover, u32)> {
        let partitions = Span::single(cover.partitions.start);
        let cell = Cover { partitions, splits: cover.splits.map(|it| Span::single(it.start)) };
        let begun = self.0.partition_point(|(it, _)| it.partitions.start <= partitions.start);
        self.0[..begun].iter().copied().rfind(|(it, _)| it.encloses(cell))
    }
}
