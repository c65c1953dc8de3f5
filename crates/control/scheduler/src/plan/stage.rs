//! What differs in the plan of a refresh's stage.

use lazyjoin_model::{Side, StageKind, StagePlan};

use super::{Draft, TASK_BYTES_MIN};

/// A class and its digest, on a link and while a task sorts them.
const TALLY_ROW_BYTES: u64 = 12;
const SORTED_ROW_BYTES: u64 = 20;
/// A deletion vector takes at most about a bit for each row of its file.
const ROWS_PER_VECTOR_BYTE: u64 = 8;
/// Every worker reads every file of a set, and the index keeps them, so they should be few.
const FILES_PER_WORKER: u64 = 2;
/// A generous guess. If more rows are dirty, some partitions are joined in several rounds.
const ROWS_PER_DIRTY_ROW: u64 = 16;

impl Draft<'_> {
    /// Call it once the files have been chosen.
    pub fn for_stage(&mut self, stage: StagePlan) {
        for side in Side::BOTH {
            let estimate = &mut self.estimates[side];
            estimate.column_bytes = estimate.column_bytes.min(match stage.kind {
                StageKind::Tally | StageKind::Keys => estimate.stored_rows * TALLY_ROW_BYTES,
                StageKind::Strike => estimate.stored_rows.div_ceil(ROWS_PER_VECTOR_BYTE),
                StageKind::Join(_) => u64::MAX,
            });
        }
        self.how = stage.scheduled_as();
        self.stage = Some(stage);
    }

    /// Says for each file of the side's table whether its scans keep only the dirty rows.
    pub fn only_dirty(&mut self, side: Side, files: Vec<bool>) {
        assert_eq!(files.len(), self.tables[side].files.len());
        self.only_dirty[side] = files;
    }

    /// How many of a file's `bytes` its scans are expected to take.
    pub(super) fn taken(&self, side: Side, file: u32, bytes: u64) -> u64 {
        match self.only_dirty[side].get(file as usize) {
            Some(true) => bytes / ROWS_PER_DIRTY_ROW,
            _ => bytes,
        }
    }

    /// A strike makes a file's vector in one scan.
    pub(super) fn keeps_files_whole(&self) -> bool {
        self.stage.as_ref().is_some_and(|stage| stage.kind == StageKind::Strike)
    }

    /// `None` if the plan is of a join.
    pub(super) fn partitions_of_stage(&self, join_memory_bytes: u64) -> Option<u64> {
        let held_bytes = match self.stage.as_ref()?.kind {
            StageKind::Join(_) => return None,
            StageKind::Strike => self.bytes(),
            StageKind::Tally | StageKind::Keys => {
                (self.estimates.left.rows + self.estimates.right.rows) * SORTED_ROW_BYTES
            }
        };
        let to_spread = (self.bytes() / TASK_BYTES_MIN).min(FILES_PER_WORKER * self.workers());
        Some((held_bytes / join_memory_bytes + 1).max(to_spread))
    }
}
