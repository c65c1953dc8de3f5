//! The small world of the model check, and what is true in it whatever the ledger believes.
//!
//! The join has two partitions and one split on each side. There are three workers, of which the
//! first two share a machine.

use lazyjoin_catalog::Command;
use lazyjoin_ledger::{Confirmation, Segment};
use lazyjoin_model::{
    Cover, FileFacts, Incarnation, JobId, Member, SegmentId, Sides, Site, Span, Tally, WorkerId,
};

use super::Bounds;
use crate::host::address;

pub const JOIN: JobId = JobId(2);
const MACHINES: [&str; 3] = ["shared", "shared", "apart"];
/// Sets of holders that may be offered. The last two are not spread.
pub const PAIRS: [[u8; 2]; 4] = [[0, 2], [1, 2], [0, 1], [2, 2]];
/// The claims, as `[partitions, left, right]`. They tile the join in three ways, and overlap in many.
pub const CLAIMS: [[(u32, u32); 3]; 6] = [
    [(0, 2), (0, 2), (0, 2)],
    [(0, 1), (0, 2), (0, 2)],
    [(1, 2), (0, 2), (0, 2)],
    [(1, 2), (0, 1), (0, 2)],
    [(1, 2), (1, 2), (0, 2)],
    [(0, 2), (0, 2), (0, 1)],
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    None,
    /// The last worker named has lost the copy since it reported it.
    Missing,
    Corrupt,
}

/// Each `u8` that is not a count is a set of claims.
#[derive(Clone, Hash)]
pub struct Truth {
    pub left: Bounds,
    /// All that each worker could have given so far.
    pub confirmations: [Vec<Confirmation>; 3],
    pub workers: [Worker; 3],
    pub is_scanned: bool,
    pub corrupt: u8,
    /// Retired, or discarded by a redo.
    pub banished: u8,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct Worker {
    pub incarnation: u8,
    pub has: u8,
    /// What it has had at any time since a segment was last accepted: in the incarnation that is
    /// running, and in the one that is on the roster.
    pub lately_had: u8,
    pub enrolled_lately_had: u8,
}

impl Truth {
    pub fn store(&mut self, claim: u8, worker: u8, flaw: Flaw, is_enrolled: bool) {
        self.left.faults -= u8::from(flaw != Flaw::None);
        let it = &mut self.workers[worker as usize];
        it.has = if flaw == Flaw::Missing { it.has & !(1 << claim) } else { it.has | 1 << claim };
        it.lately_had |= it.has;
        it.enrolled_lately_had |= if is_enrolled { it.has } else { 0 };
    }

    pub fn accept(&mut self, claim: u8, [first, last]: [u8; 2], flaw: Flaw, enrolled: [bool; 3]) {
        self.store(claim, first, Flaw::None, false);
        self.store(claim, last, flaw, false);
        self.corrupt = self.corrupt & !(1 << claim) | u8::from(flaw == Flaw::Corrupt) << claim;
        for (it, is_enrolled) in self.workers.iter_mut().zip(enrolled) {
            (it.lately_had, it.enrolled_lately_had) =
                (it.has, if is_enrolled { it.has } else { 0 });
        }
    }

    /// Whether these claims have each of the eight cells once, and none of them is corrupt.
    pub fn is_right(&self, claims: &[u8]) -> bool {
        let has = |claim: u8, cell: u32| {
            let mut axes = CLAIMS[claim as usize].into_iter().zip(0..);
            axes.all(|((start, end), axis)| (start..end).contains(&(cell >> axis & 1)))
        };
        self.is_scanned
            && claims.iter().all(|claim| self.corrupt & 1 << claim == 0)
            && (0..8).all(|cell| claims.iter().filter(|&&claim| has(claim, cell)).count() == 1)
    }
}

pub fn is_spread(holders: impl Iterator<Item = WorkerId>) -> bool {
    let machines = Vec::from_iter(holders.map(|holder| MACHINES[holder.0 as usize]));
    machines.iter().any(|machine| *machine != machines[0])
}

pub fn enrolment(worker: u8, incarnation: u8) -> Command {
    let site = Site { machine: MACHINES[worker as usize].into(), rack: None };
    let incarnation = Incarnation(incarnation.into());
    Command::Enrol(Member { address: address(worker.into()), site, incarnation })
}

pub fn segment_id(claim: u8) -> SegmentId {
    SegmentId { job: JOIN, serial: claim.into() }
}

pub fn segment(claim: u8, flaw: Flaw) -> Segment {
    let [partitions, left, right] =
        CLAIMS[claim as usize].map(|(start, end)| Span::new(start, end));
    let splits = Sides { left, right };
    let mut intake =
        splits.map(|it| if it.contains(0) { tally(partitions) } else { Tally::default() });
    // Each claim errs differently. Errors that cancel are beyond any sum.
    intake.left.hash_sum += u64::from(flaw == Flaw::Corrupt) << (8 + claim);
    Segment {
        id: segment_id(claim),
        cover: Cover { partitions, splits },
        facts: FileFacts::default(),
        intake,
    }
}

/// The rows of either side's one split in these partitions.
pub fn tally(partitions: Span) -> Tally {
    partitions.iter().map(|partition| Tally { rows: 1, hash_sum: 1 << partition }).sum()
}
