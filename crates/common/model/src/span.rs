//! Ranges of consecutive partitions or splits.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The numbers from `start` up to, but without, `end`. Unlike a [`Range`], it is `Copy` and `Ord`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    pub start: u32,
    pub end: u32,
}

impl Span {
    pub fn new(start: u32, end: u32) -> Span {
        Span { start, end }
    }

    pub fn single(number: u32) -> Span {
        Span::new(number, number + 1)
    }

    pub fn len(self) -> u32 {
        self.end.saturating_sub(self.start)
    }

    pub fn is_empty(self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn contains(self, number: u32) -> bool {
        self.iter().contains(&number)
    }

    pub fn encloses(self, other: Span) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    /// The numbers in both spans, which may be none.
    pub fn intersect(self, other: Span) -> Span {
        let start = self.start.max(other.start);
        Span::new(start, self.end.min(other.end).max(start))
    }

    pub fn overlaps(self, other: Span) -> bool {
        !self.intersect(other).is_empty()
    }

    /// Where its middle lies among `count` numbers, in parts of 2^32.
    pub fn middle(self, count: u32) -> u32 {
        (((u64::from(self.start) + u64::from(self.end)) << 31) / u64::from(count.max(1))) as u32
    }

    pub fn iter(self) -> Range<u32> {
        self.start..self.end
    }
}

impl fmt::Debug for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}..{}", self.start, self.end)
    }
}
