//! A stage of a refresh: an ordinary join whose scans and tasks do something more, or something else.
//!
//! Every stage is right however its cells are cut into tasks, so the ledger needs no rule for it.
//! `journal/refresh-rows.md` has the reasons.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Classes, FileStats, JobId, JoinType, Listing, Location, Print, RowChecksum, Schema, Side, Sides,
};

/// The first byte of a strike's segment, which makes it a file of deletion vectors as Delta has them.
pub const VECTORS_HEADER: [u8; 1] = [1];

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StagePlan {
    pub kind: StageKind,
    /// These two are of the join that is being refreshed, whatever the stage's own inputs are.
    pub how: JoinType,
    pub schemas: Sides<Schema>,
    pub big: Side,
    pub classes: Classes,
    /// Whether the result's Delta or Iceberg table may give back a key otherwise than it was joined.
    #[serde(rename = "is_conformed")]
    pub may_alter_keys: bool,
    /// A table whose classes are the dirty set, or that has the lists of the splits with a number. `None`
    /// is the empty set.
    pub dirty: Option<JobId>,
    /// A table of more classes that the small side keeps, where its splits keep only dirty rows.
    pub wanted: Option<JobId>,
    #[serde(default)]
    pub hints: StageHints,
    /// Present if the stage makes lists, or if its scans follow them.
    #[serde(default)]
    pub listing: Option<Listing>,
    /// That of the result's table, if some splits [are of it](crate::Split::is_result).
    #[serde(default)]
    pub result: Option<Schema>,
    /// A row that looks up a key of the dirty set in one of these lookups counts as dirty too.
    #[serde(default)]
    pub lookups: Vec<u32>,
}

/// What makes a stage cheaper. It has the same result without them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StageHints {
    /// The wrapping sum of the dirty set's classes. It checks a read of only their column.
    pub dirty_sum: Option<u64>,
    pub dirty_classes: u64,
    /// The [middle](crate::Span::middle) of each right file's range of classes, if it has one.
    pub index_middles: Vec<u32>,
    /// The same for the left files.
    #[serde(default)]
    pub left_middles: Vec<u32>,
    /// A hash of the name of the table that is refreshed.
    pub target: u64,
}

/// Names what workers keep of one version of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeptKey(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StageKind {
    /// Subtracts the index, on the right, from the digests of the small table. It yields each class
    /// whose difference is not zero, with that difference.
    Tally,
    /// Yields every class in some files of the big table, on the left, and of the result.
    Keys,
    /// Yields a deletion vector for each of the result's files, on the left: its dead and dirty rows.
    Strike,
    Join(Emits),
    /// Yields a [map](crate::ClassMap) of some files of this input, on the left, and of the result.
    Map(Side),
    /// Yields a list for each file in some maps. It has the file's dirty classes, and for the small table,
    /// whose map is on the right, the wanted ones too.
    Lists,
    /// Yields nothing. Its scans make the [prints](Print) of some files of the big table.
    Print,
    /// Yields each class in which some files of the big table, on the left, differ from what files of the
    /// result have of that table. A split's number is its group.
    Compare,
    /// As `Tally`, for the table of the lookup at this position among those of the steps.
    Lookup(u32),
    /// Yields the class of each row of the small table that uses a dirty key of [`StagePlan::lookups`].
    Users,
    /// Yields each class in which the small table has more than one row.
    Repeated,
}

/// *Lone rows* are those that the small side emits without a partner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Emits {
    All,
    NoLoneRows,
    OnlyLoneRows,
}

/// What a stage's scan has found. A field that does not apply is zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StageTotals {
    /// The checksum of the dirty set that it used.
    pub set: u64,
    /// For a tally, the wrapping sum of the split's digests. For a map, that of a hash of each row's class
    /// and its file's number, which is taken from the keys when it is made, and from its entries when it is read.
    pub digest_sum: u64,
    /// For a strike, the live rows outside the dirty set and in it, with the sums of their classes. A
    /// join that takes rows from the result counts those as struck, and a comparison counts its rows as kept.
    pub kept: RowChecksum,
    pub struck: RowChecksum,
    /// The rows in the file's new deletion vector, and its size.
    pub dead_rows: u64,
    pub vector_bytes: u64,
    /// That sum of a map, but only of the rows in lists. It is taken from the entries when the lists are
    /// made, and from the keys when they are followed.
    #[serde(default)]
    pub listed_sum: u64,
    /// Present if it has read all columns and rows of the big table that the join needs.
    #[serde(default)]
    pub print: Option<Print>,
}

impl StageKind {
    /// Whether its files outlast the job, so that each range of classes should stay with one worker.
    pub fn has_homes(self) -> bool {
        matches!(self, StageKind::Tally | StageKind::Map(_) | StageKind::Lists)
    }

    /// Whether its scans read much, and send next to nothing.
    pub fn is_search(self) -> bool {
        matches!(self, StageKind::Strike | StageKind::Lists | StageKind::Print | StageKind::Users)
    }
}

impl StageTotals {
    /// The [`StageTotals::set`] of a scan that has followed its file's list.
    pub const LISTED: u64 = 1;
}

impl StagePlan {
    /// The kind of join whose tasks need the same rows as this stage's do.
    pub fn scheduled_as(&self) -> JoinType {
        let keeping = |side| if side == Side::Left { JoinType::Left } else { JoinType::Right };
        match self.kind {
            StageKind::Join(emits) if emits == Emits::All || !self.how.emits_pairs() => self.how,
            StageKind::Join(emits) => {
                let side = if emits == Emits::NoLoneRows { self.big } else { self.big.other() };
                if self.how.keeps_unmatched(side) { keeping(side) } else { JoinType::Inner }
            }
            _ => JoinType::Full,
        }
    }

    /// What every worker holds for a set whose table has so many rows.
    pub fn set_bytes(rows: u64) -> u64 {
        rows.saturating_mul(4)
    }

    /// What a scan holds for each class of its list.
    pub const LISTED_CLASS_BYTES: u64 = 12;

    /// A guess at the part of a side's rows that pass the sets, if the small table has so many.
    pub fn dirty_part(&self, side: Side, small_rows: u64) -> f64 {
        // Most dirty keys are new or have expired, and so have few rows in old files.
        let part =
            (self.hints.dirty_classes as f64 / small_rows.max(1) as f64 / 4.0).clamp(0.01, 1.0);
        // The small table also sends the partners of the new rows.
        if side == self.big { part } else { part.sqrt() }
    }

    /// `None` unless workers keep what this stage's scans download of the file.
    ///
    /// A full refresh draws another seed, and so trusts nothing that was kept before it.
    pub fn kept_key(&self, location: &Location, stats: FileStats) -> Option<KeptKey> {
        let Location::Object(object) = location else { return None };
        let hash = |seed, text: &str| xxh3_64_with_seed(text.as_bytes(), seed);
        let key = hash(self.classes.seed ^ stats.checksum.0, object.url.as_str());
        let key = hash(key ^ stats.bytes, &object.etag);
        let is_worth_it = self.kind != StageKind::Keys && !object.is_in_file_system();
        (is_worth_it && object.identifies_bytes()).then_some(KeptKey(key))
    }

    /// The partition in which a strike sends a split's vector. A segment has its vectors in the order
    /// of their partitions, and then of their splits.
    pub fn vector_partition(split: u32, partitions: u32) -> u32 {
        split % partitions
    }
}
