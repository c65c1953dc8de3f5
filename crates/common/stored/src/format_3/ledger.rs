//! A join's ledger, and the checks by which 0.1 accepted a segment or a commit. `None` is a denial.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use super::replay::spreads;
use super::types::TableFile;
use crate::format_4::{
    Confirmations, Cover, Extent, FileStats, Location, Plan, Redundancy, Region, Revision, Roster,
    SegmentId, Side, Sides, Span, SplitId, WorkerId,
};

/// A count of rows, and the sum of their hashes.
type RowChecksum = [u64; 2];

#[derive(Deserialize)]
pub struct Ledger {
    extent: Extent,
    redundancy: Redundancy,
    totals: Sides<Vec<Option<SplitTotals>>>,
    /// Each with its holders, and when their copies were entered.
    segments: BTreeMap<SegmentId, (Segment, BTreeMap<WorkerId, Revision>)>,
    /// It follows from the segments.
    _uncovered: Region,
    retired: BTreeSet<SegmentId>,
    serial_min: u64,
    revision: Revision,
    covered_at: Revision,
}

#[derive(Deserialize)]
pub enum LedgerEntry {
    Totals(SplitId, SplitTotals),
    Accept(Segment, Vec<WorkerId>),
    AddCopy(SegmentId, WorkerId),
    DropCopy(SegmentId, WorkerId),
    Retire(SegmentId),
    Redo { serial_min: u64 },
}

#[derive(Clone, Deserialize)]
pub struct SplitTotals {
    shipped: RowChecksum,
    _dropped_rows: u64,
}

#[derive(Deserialize)]
pub struct Segment {
    id: SegmentId,
    cover: Cover,
    stats: FileStats,
    input_checksums: Sides<RowChecksum>,
}

impl Ledger {
    pub fn new(plan: &Plan, redundancy: Redundancy) -> Ledger {
        let (left, right) = (plan.splits.left.len(), plan.splits.right.len());
        let splits = Sides { left: left as u32, right: right as u32 };
        Ledger {
            extent: Extent { partitions: plan.partitioning.partitions, splits },
            redundancy,
            totals: Sides { left: vec![None; left], right: vec![None; right] },
            segments: BTreeMap::new(),
            _uncovered: Region { slabs: BTreeMap::new() },
            retired: BTreeSet::new(),
            serial_min: 0,
            revision: 0,
            covered_at: 0,
        }
    }

    pub fn enter(&mut self, entry: LedgerEntry, roster: &Roster) -> Option<()> {
        match entry {
            LedgerEntry::Totals(SplitId { side, index }, totals) => {
                let Sides { left, right } = &mut self.totals;
                let all = if matches!(side, Side::Left) { left } else { right };
                all.get_mut(index as usize)?.get_or_insert(totals);
            }
            LedgerEntry::Accept(segment, holders) => {
                (self.admits(&segment) && spreads(roster, &self.redundancy, &holders))
                    .then_some(())?;
                self.revision += 1;
                self.covered_at = self.revision;
                let copies = holders.into_iter().map(|it| (it, self.revision)).collect();
                self.segments.insert(segment.id.clone(), (segment, copies));
            }
            LedgerEntry::AddCopy(id, worker) => {
                let (_, copies) = self.segments.get_mut(&id)?;
                self.revision += 1;
                copies.entry(worker).or_insert(self.revision);
            }
            LedgerEntry::DropCopy(id, worker) => _ = self.segments.get_mut(&id)?.1.remove(&worker),
            LedgerEntry::Retire(id) => {
                self.segments.remove(&id)?;
                self.retired.insert(id);
            }
            LedgerEntry::Redo { serial_min } => {
                self.totals.left.fill(None);
                self.totals.right.fill(None);
                self.segments.clear();
                self.retired.clear();
                (self.serial_min, self.covered_at) = (serial_min.max(1), 0);
            }
        }
        Some(())
    }

    fn admits(&self, Segment { id, cover, .. }: &Segment) -> bool {
        let is_stale = id.serial < self.serial_min
            || self.retired.contains(id)
            || self.segments.contains_key(id);
        let is_inside = |(span, size): (&Span, u32)| span.start < span.end && span.end <= size;
        let overlaps = |other: &Cover| {
            axes(cover)
                .into_iter()
                .zip(axes(other))
                .all(|(a, b)| a.start < b.end && b.start < a.end)
        };
        !is_stale
            && axes(cover).into_iter().zip(self.sizes()).all(is_inside)
            && !self.segments.values().any(|(other, _)| overlaps(&other.cover))
    }

    /// Each axis of splits has one more position, for the rows that stand alone.
    fn sizes(&self) -> [u32; 3] {
        [self.extent.partitions, self.extent.splits.left + 1, self.extent.splits.right + 1]
    }

    pub fn manifest(
        &self,
        confirmations: &Confirmations,
        roster: &Roster,
    ) -> Option<Vec<TableFile>> {
        let cells = |sizes: [u32; 3]| sizes.into_iter().map(u128::from).product::<u128>();
        let covers =
            self.segments.values().map(|(it, _)| axes(&it.cover).map(|it| it.end - it.start));
        (covers.map(cells).sum::<u128>() == cells(self.sizes())).then_some(())?;
        self.reconcile(&self.totals.left, |it| (&it.cover.splits.right, it.input_checksums.left))?;
        self.reconcile(&self.totals.right, |it| (&it.cover.splits.left, it.input_checksums.right))?;

        let is_confirmed = |&(worker, &copied_at): &(&WorkerId, &Revision)| {
            confirmations.get(worker).zip(roster.records.get(*worker as usize)).is_some_and(
                |(it, record)| {
                    it.incarnation == record.incarnation
                        && it.revision >= copied_at.max(self.covered_at)
                },
            )
        };
        let file = |(segment, copies): &(Segment, BTreeMap<_, _>)| {
            let holders = Vec::from_iter(copies.iter().filter(is_confirmed).map(|it| *it.0));
            spreads(roster, &self.redundancy, &holders).then(|| TableFile {
                location: Location::Store(segment.id.clone()),
                stats: segment.stats.clone(),
                partition_values: String::new(),
                holders,
            })
        };
        self.segments.values().map(file).collect()
    }

    /// At each position on the other side's axis, the segments must have taken in what the scans shipped.
    fn reconcile(
        &self,
        totals: &[Option<SplitTotals>],
        intake: impl Fn(&Segment) -> (&Span, RowChecksum),
    ) -> Option<()> {
        let add = |a: RowChecksum, b: RowChecksum| [0, 1].map(|at| a[at].wrapping_add(b[at]));
        let shipped =
            totals.iter().try_fold([0; 2], |sum, it| Some(add(sum, it.as_ref()?.shipped)))?;
        let mut changes = BTreeMap::<u32, RowChecksum>::new();
        for (span, rows) in self.segments.values().map(|(segment, _)| intake(segment)) {
            for (at, change) in [(span.start, rows), (span.end, rows.map(u64::wrapping_neg))] {
                let sum = changes.entry(at).or_default();
                *sum = add(*sum, change);
            }
        }
        // The last change is the end of the axis.
        changes.pop_last();
        let step = |sum, change| Some(add(sum, change)).filter(|&it| it == shipped);
        changes.into_values().try_fold([0; 2], step).map(drop)
    }
}

fn axes(cover: &Cover) -> [&Span; 3] {
    [&cover.partitions, &cover.splits.left, &cover.splits.right]
}
