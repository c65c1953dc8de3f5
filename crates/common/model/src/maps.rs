//! How a refresh finds the rows of changed keys when no worker can hold all of those keys.
//! `journal/maps-and-lists.md` has the reasons.
//!
//! A *map* says which files have rows of which classes, and how many. It is stored by ranges of classes,
//! beside the index. So the worker of a range can look up the range's dirty classes, and needs no others.
//! What it finds is shuffled into one *list* of classes for each file, which only that file's scans fetch.

use serde::{Deserialize, Serialize};

use crate::{FileIdentity, Location, Span};

/// The map of the files that one refresh found unmapped. It is only a cache of their keys.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClassMap {
    pub mapped: Vec<MappedFile>,
    /// Hidden files of (class, rows, number), each with the [middle](Span::middle) of its range.
    pub files: Vec<(Location, u32)>,
}

/// A file of the big table or of the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MappedFile {
    /// What its map calls it. No other file in a record's maps has that number.
    pub number: u32,
    pub identity: FileIdentity,
    pub rows: u64,
    /// The [`StageTotals::digest_sum`](crate::StageTotals::digest_sum) of its own keys.
    pub sum: u64,
}

/// What a stage needs to load only parts of its sets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Listing {
    /// The range of each file of [`StagePlan::dirty`](crate::StagePlan::dirty), and of `wanted`.
    pub dirty: Vec<HashRange>,
    pub wanted: Vec<HashRange>,
    /// While lists are made, the numbers of those files of the big table and of the result that get one.
    pub numbers: Vec<Span>,
    /// A longer list is cut into pieces of so many classes.
    pub piece_classes_max: u64,
}

/// The hashes that fall in some partitions of so many.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HashRange {
    pub partitions: Span,
    pub count: u32,
}

impl HashRange {
    pub fn contains(self, hash: u64) -> bool {
        self.meets(hash, hash)
    }

    /// Whether it has any hash from `first` to `last`.
    pub fn meets(self, first: u64, last: u64) -> bool {
        let partition = |hash| ((u128::from(hash) * u128::from(self.count)) >> 64) as u32;
        self.partitions.overlaps(Span::new(partition(first), partition(last) + 1))
    }

    pub fn middle(self) -> u32 {
        self.partitions.middle(self.count)
    }
}

impl Listing {
    /// The hash by which the entries of a file's list are routed. Neighbouring numbers lie far apart.
    pub fn hash_of(number: u32) -> u64 {
        u64::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}
