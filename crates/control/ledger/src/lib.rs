//! The accepted segments of one join, and the checks on which its correctness rests.
//!
//! The scheduler may guess wrong, a worker may wake from a pause and finish work that was long
//! since given to another, and two tasks may race for the same cells. None of that can make a
//! result wrong. The ledger accepts a segment only if it overlaps no other. It yields a manifest
//! only when the segments cover the whole join, the rows that they took in are those that the scans
//! shipped, and their holders have confirmed that they still have them.
//!
//! A *cell* is one partition of one left split and one right split, and a segment's *cover* is a
//! box of cells. The ledger knows nothing of rates, time or I/O.

mod matches;
mod reconcile;
mod segment;
mod vectors;

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_model::{
    Cover, Extent, Groups, Incarnation, Location, Redundancy, Region, Roster, SegmentId, Side,
    Sides, SplitId, SplitTotals, TableFile, WorkerId,
};
use serde::{Deserialize, Serialize};
use serde_with::{As, Same, Seq};

pub use reconcile::Mismatch;
pub use segment::{Accepted, Segment};
pub use vectors::StoredVector;

/// Changed by [`Ledger::enter`], which the catalog calls in log order, and read at the commit by
/// [`Ledger::manifest`].
///
/// ```text
/// uncovered cells --Accept--> segment (AddCopy, DropCopy) --confirmed--> file of the manifest
///        ^-----------Retire------'
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ledger {
    /// The numbers of partitions and splits, which span the join's cells.
    extent: Extent,
    /// How many copies a segment needs, and how far apart.
    redundancy: Redundancy,
    /// What the first scan of each split found.
    totals: Sides<Vec<Option<SplitTotals>>>,
    #[serde(with = "As::<Seq<(Same, Same)>>")]
    segments: BTreeMap<SegmentId, Accepted>,
    /// The cells that no accepted segment covers.
    uncovered: Region,
    /// The segments that were taken out again, and may never return.
    retired: BTreeSet<SegmentId>,
    /// Segments with a lower serial belong to an attempt that did not reconcile.
    serial_min: u64,
    revision: Revision,
    /// The revision at which a segment was last accepted. Once none is missing, this is when
    /// coverage became complete.
    covered_at: Revision,
    /// The edges that no cover may cross, if the result is cut by groups.
    #[serde(default)]
    groups: Option<Groups>,
    /// The sides of which every cover must have all splits, so that no key's rows are divided.
    #[serde(default)]
    uncut: Sides<bool>,
}

/// A logical clock that advances whenever the ledger accepts a segment or a copy. It tells whether
/// a holder was asked before or after that.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Revision(u64);

/// A change to the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Entry {
    /// Records what a scan of the split found. A later scan must find the same.
    Totals(SplitId, SplitTotals),
    /// Adds a segment, of which each of these workers has synced a copy.
    Accept(Segment, Vec<WorkerId>),
    AddCopy(SegmentId, WorkerId),
    DropCopy(SegmentId, WorkerId),
    /// Uncovers the segment's cells. It can never be accepted again.
    Retire(SegmentId),
    /// After a [`Mismatch`], discards all work done so far. Sums cannot tell which part was wrong.
    Redo {
        serial_min: u64,
    },
}

/// A holder's statement that it has every copy that the ledger credited it with at `revision`,
/// whole and synced. It must have been asked after that revision was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Confirmation {
    pub incarnation: Incarnation,
    pub revision: Revision,
}

pub type Confirmations = BTreeMap<WorkerId, Confirmation>;

/// Why an entry or a commit changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("{0:?} is empty, outside the join, or overlaps an accepted segment")]
    Overlap(Cover),
    #[error("segment {0} was accepted or retired before")]
    Stale(SegmentId),
    #[error("segment {0} is not in the ledger")]
    Unknown(SegmentId),
    #[error("segment {0} has too few copies")]
    TooFewCopies(SegmentId),
    #[error("{0:?} is not covered")]
    Uncovered(Cover),
    #[error("{0} has no totals")]
    Unscanned(SplitId),
    #[error(transparent)]
    Mismatch(#[from] Mismatch),
    #[error("{0:?} crosses the edge of a group")]
    CrossesGroups(Cover),
    #[error("{0:?} has only some of the rows of its keys")]
    SplitsKeys(Cover),
}

impl Ledger {
    pub fn new(extent: Extent, redundancy: Redundancy) -> Ledger {
        Ledger {
            extent,
            redundancy,
            totals: extent.splits.map(|&count| vec![None; count as usize]),
            segments: BTreeMap::new(),
            uncovered: Region::of(extent.whole()),
            retired: BTreeSet::new(),
            serial_min: 0,
            revision: Revision::default(),
            covered_at: Revision::default(),
            groups: None,
            uncut: Sides::default(),
        }
    }

    pub fn cut_by(self, groups: Option<Groups>) -> Ledger {
        Ledger { groups, ..self }
    }

    pub fn leaving_uncut(self, uncut: Sides<bool>) -> Ledger {
        Ledger { uncut, ..self }
    }

    /// Makes an entry, or changes nothing if it is rejected.
    pub fn enter(&mut self, entry: Entry, roster: &Roster) -> Result<(), Rejection> {
        match entry {
            Entry::Totals(split, totals) => self.record(split, totals)?,
            Entry::Accept(segment, holders) => self.accept(segment, &holders, roster)?,
            Entry::AddCopy(id, worker) => {
                let accepted = self.segments.get_mut(&id).ok_or(Rejection::Unknown(id))?;
                self.revision.0 += 1;
                accepted.copies.entry(worker).or_insert(self.revision);
            }
            Entry::DropCopy(id, worker) => {
                self.segments.get_mut(&id).ok_or(Rejection::Unknown(id))?.copies.remove(&worker);
            }
            Entry::Retire(id) => {
                let accepted = self.segments.remove(&id).ok_or(Rejection::Unknown(id))?;
                self.uncovered.insert(accepted.segment.cover);
                self.retired.insert(id);
            }
            Entry::Redo { serial_min } => {
                let fresh = Ledger::new(self.extent, self.redundancy).cut_by(self.groups.take());
                let fresh = fresh.leaving_uncut(self.uncut);
                // It must be above zero, because that is how `was_redone` knows.
                *self = Ledger { serial_min: serial_min.max(1), revision: self.revision, ..fresh };
            }
        }
        Ok(())
    }

    fn accept(
        &mut self,
        segment: Segment,
        holders: &[WorkerId],
        roster: &Roster,
    ) -> Result<(), Rejection> {
        self.admits(segment.id, segment.cover)?;
        if !roster.spreads(self.redundancy, holders.iter().copied()) {
            return Err(Rejection::TooFewCopies(segment.id));
        }
        self.revision.0 += 1;
        self.covered_at = self.revision;
        self.uncovered.remove(segment.cover);
        let copies = holders.iter().map(|&worker| (worker, self.revision)).collect();
        self.segments.insert(segment.id, Accepted { segment, copies });
        Ok(())
    }

    /// Whether such a segment would be accepted now, given enough copies.
    pub fn admits(&self, id: SegmentId, cover: Cover) -> Result<(), Rejection> {
        if id.serial < self.serial_min
            || self.retired.contains(&id)
            || self.segments.contains_key(&id)
        {
            return Err(Rejection::Stale(id));
        }
        if cover.is_empty() || !self.uncovered.encloses(cover) {
            return Err(Rejection::Overlap(cover));
        }
        if self.groups.as_ref().is_some_and(|groups| !groups.admits(cover)) {
            return Err(Rejection::CrossesGroups(cover));
        }
        let whole = self.extent.whole().splits;
        if Side::BOTH.into_iter().any(|it| self.uncut[it] && cover.splits[it] != whole[it]) {
            return Err(Rejection::SplitsKeys(cover));
        }
        Ok(())
    }

    /// The files of the result, if the job may commit. Only confirmed copies are named.
    pub fn manifest(
        &self,
        confirmations: &Confirmations,
        roster: &Roster,
    ) -> Result<Vec<TableFile>, Rejection> {
        if let Some(cover) = self.uncovered.covers().next() {
            return Err(Rejection::Uncovered(cover));
        }
        let cells: u128 = self.segments().map(|accepted| accepted.segment.cover.cells()).sum();
        assert_eq!(cells, self.extent.whole().cells(), "the segments must tile the join");
        self.reconcile()?;

        let file = |accepted: &Accepted| {
            let Segment { id, stats, .. } = accepted.segment;
            let holders: Vec<_> = accepted
                .holders()
                .filter(|&worker| self.is_confirmed(accepted, worker, confirmations, roster))
                .collect();
            if !roster.spreads(self.redundancy, holders.iter().copied()) {
                return Err(Rejection::TooFewCopies(id));
            }
            Ok(TableFile {
                location: Location::Store(id),
                stats,
                partition_values: Default::default(),
                deletes: Vec::new(),
                holders,
            })
        };
        self.segments().map(file).collect()
    }

    /// Whether `worker` has confirmed its copy since both the copy and the last segment were
    /// entered, and has not restarted since.
    pub fn is_confirmed(
        &self,
        accepted: &Accepted,
        worker: WorkerId,
        confirmations: &Confirmations,
        roster: &Roster,
    ) -> bool {
        confirmations.get(&worker).zip(accepted.copies.get(&worker)).is_some_and(
            |(confirmation, &copied_at)| {
                confirmation.incarnation == roster[worker].incarnation
                    && confirmation.revision >= copied_at.max(self.covered_at)
            },
        )
    }

    pub fn extent(&self) -> Extent {
        self.extent
    }

    /// The group of a segment's rows. It is `None` for lone rows, and if the result is not cut.
    pub fn group_of(&self, cover: Cover) -> Option<u32> {
        self.groups.as_ref()?.of(cover)
    }

    pub fn redundancy(&self) -> Redundancy {
        self.redundancy
    }

    pub fn revision(&self) -> Revision {
        self.revision
    }

    pub fn uncovered(&self) -> &Region {
        &self.uncovered
    }

    pub fn segments(&self) -> impl ExactSizeIterator<Item = &Accepted> {
        self.segments.values()
    }

    /// Those of all its segments.
    pub fn rows(&self) -> u64 {
        self.segments().map(|it| it.segment.stats.rows).sum()
    }

    pub fn segment(&self, id: SegmentId) -> Option<&Accepted> {
        self.segments.get(&id)
    }

    pub fn was_redone(&self) -> bool {
        self.serial_min > 0
    }
}
