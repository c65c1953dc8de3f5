//! The small world of the model check, and what is true in it whatever the ledger believes.
//!
//! The join has two partitions and one split on each side. There are three workers, of which the
//! first two share a machine or, under the rule for racks, a rack.

use lazyjoin_catalog::{Command, WorkerCommand};
use lazyjoin_ledger::{Confirmation, Segment};
use lazyjoin_model::{
    Cover, FileStats, Incarnation, JobId, RowChecksum, SegmentId, Sides, Site, Span, WorkerId,
    WorkerRecord,
};

use super::Bounds;
use crate::host::address;

pub const JOIN: JobId = JobId(2);
/// The machine or the rack in which each worker starts.
pub const PLACES: [Option<u8>; 3] = [Some(0), Some(0), Some(1)];
/// The pairs of holders that may be offered for a segment. The last two break the redundancy rule.
pub const PAIRS: [[u8; 2]; 4] = [[0, 2], [1, 2], [0, 1], [2, 2]];
/// The covers of the tasks, as ranges of `[partitions, left splits, right splits]`. Split 1 is the
/// slot for unmatched rows. The covers tile the join in three ways, and overlap in many.
pub const TASKS: [[(u32, u32); 3]; 6] = [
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

/// What has really happened on one path. Here and in [`Worker`], sets of tasks are bit masks.
#[derive(Clone, Hash)]
pub struct Truth {
    /// How many faults and changes may still happen.
    pub left: Bounds,
    /// Every confirmation that each worker could have given so far.
    pub confirmations: [Vec<Confirmation>; 3],
    pub workers: [Worker; 3],
    /// The machine or the rack that each worker last enrolled in, if it named one.
    pub places: [Option<u8>; 3],
    pub is_scanned: bool,
    pub corrupt: u8,
    /// The tasks whose segments were retired or discarded by a redo, and must never be accepted
    /// again.
    pub discarded: u8,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct Worker {
    pub incarnation: u8,
    /// The tasks whose segments are on its disk.
    pub has: u8,
    /// The segments that its running incarnation has had at any time since a segment was last
    /// accepted.
    pub lately_had: u8,
    /// The same for the incarnation that is on the roster, which may be an earlier one.
    pub enrolled_lately_had: u8,
}

impl Truth {
    pub fn store(&mut self, task: u8, worker: u8, flaw: Flaw, is_enrolled: bool) {
        self.left.faults -= u8::from(flaw != Flaw::None);
        let it = &mut self.workers[worker as usize];
        it.has = if flaw == Flaw::Missing { it.has & !(1 << task) } else { it.has | 1 << task };
        it.lately_had |= it.has;
        it.enrolled_lately_had |= if is_enrolled { it.has } else { 0 };
    }

    pub fn accept(&mut self, task: u8, [first, last]: [u8; 2], flaw: Flaw, enrolled: [bool; 3]) {
        self.store(task, first, Flaw::None, false);
        self.store(task, last, flaw, false);
        self.corrupt = self.corrupt & !(1 << task) | u8::from(flaw == Flaw::Corrupt) << task;
        for (it, is_enrolled) in self.workers.iter_mut().zip(enrolled) {
            (it.lately_had, it.enrolled_lately_had) =
                (it.has, if is_enrolled { it.has } else { 0 });
        }
    }

    /// Whether these tasks have each of the eight cells once, and none of them is corrupt.
    pub fn is_right(&self, tasks: &[u8]) -> bool {
        let has = |task: u8, cell: u32| {
            let mut axes = TASKS[task as usize].into_iter().zip(0..);
            axes.all(|((start, end), axis)| (start..end).contains(&(cell >> axis & 1)))
        };
        self.is_scanned
            && tasks.iter().all(|task| self.corrupt & 1 << task == 0)
            && (0..8).all(|cell| tasks.iter().filter(|&&task| has(task, cell)).count() == 1)
    }

    pub fn is_spread(&self, holders: impl Iterator<Item = WorkerId>) -> bool {
        let places = Vec::from_iter(holders.filter_map(|holder| self.places[holder.0 as usize]));
        places.iter().any(|place| *place != places[0])
    }

    pub fn enrolment(&self, worker: u8) -> Command {
        let (place, it) = (self.places[worker as usize], self.workers[worker as usize]);
        enrolment(worker, place, it.incarnation, self.left)
    }
}

pub fn enrolment(worker: u8, place: Option<u8>, incarnation: u8, bounds: Bounds) -> Command {
    let place = place.map(|place| place.to_string());
    let site = match bounds.across_racks {
        true => Site { machine: worker.to_string(), rack: place, ..Site::default() },
        false => Site { machine: place.expect("every worker has a machine"), ..Site::default() },
    };
    let (address, incarnation) = (address(worker.into()), Incarnation(incarnation.into()));
    Command::Worker(WorkerCommand::Enrol(WorkerRecord { address, site, incarnation }))
}

pub fn segment_id(task: u8) -> SegmentId {
    SegmentId { job: JOIN, serial: task.into() }
}

pub fn segment(task: u8, flaw: Flaw) -> Segment {
    let [partitions, left, right] = TASKS[task as usize].map(|(start, end)| Span::new(start, end));
    let splits = Sides { left, right };
    let mut input_checksums = splits
        .map(|it| if it.contains(0) { row_checksum(partitions) } else { RowChecksum::default() });
    // Each corrupt task is wrong by a different amount, since no checksum could detect errors that
    // cancel out.
    input_checksums.left.hash_sum += u64::from(flaw == Flaw::Corrupt) << (8 + task);
    Segment {
        id: segment_id(task),
        cover: Cover { partitions, splits },
        stats: FileStats::default(),
        input_checksums,
        matched_rows: Sides::default(),
        classes: Default::default(),
    }
}

/// The rows of either side's one split in these partitions.
pub fn row_checksum(partitions: Span) -> RowChecksum {
    partitions.iter().map(|partition| RowChecksum { rows: 1, hash_sum: 1 << partition }).sum()
}
