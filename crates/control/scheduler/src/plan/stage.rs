//! What differs in the plan of a refresh's stage.

use lazyjoin_model::{Emits, Side, Sides, StageKind, StagePlan, TableFile};

use super::{Draft, TASK_BYTES_MIN};

/// A class and its digest, on a link and while a task sorts them.
const TALLY_ROW_BYTES: u64 = 12;
const SORTED_ROW_BYTES: u64 = 20;
/// The same for an entry of a map. Most rows of an input have one of their own.
const MAP_ROW_BYTES: u64 = 6;
const SORTED_MAP_ROW_BYTES: u64 = 28;
/// A guess at how many entries of maps there are for each that gets into a list.
const ENTRIES_PER_LISTED: u64 = 16;
/// The same for a comparison, in which about two rows share an entry.
const COMPARED_ROW_BYTES: u64 = 10;
/// A deletion vector takes at most about a bit for each row of its file.
const ROWS_PER_VECTOR_BYTE: u64 = 8;
/// A guess, for the big table.
const BYTES_PER_KEY_BYTE: u64 = 4;
/// If even more rows are dirty than was guessed, some partitions are joined in several rounds.
const DIRTY_MARGIN: f64 = 2.0;
/// Each old group sends its few dirty rows in a block for each partition, so those should be few.
const NIGHTLY_TASKS_PER_WORKER_MIN: u64 = 2;

impl Draft<'_> {
    /// Call it once the files have been chosen.
    pub fn for_stage(&mut self, stage: StagePlan) {
        for side in Side::BOTH {
            let estimate = &mut self.estimates[side];
            estimate.column_bytes = estimate.column_bytes.min(match stage.kind {
                StageKind::Tally | StageKind::Keys | StageKind::Repeated | StageKind::Lookup(_) => {
                    estimate.stored_rows * TALLY_ROW_BYTES
                }
                StageKind::Compare => estimate.stored_rows * COMPARED_ROW_BYTES,
                StageKind::Strike | StageKind::Print | StageKind::Users => {
                    estimate.stored_rows.div_ceil(ROWS_PER_VECTOR_BYTE)
                }
                StageKind::Join(_) => u64::MAX,
                StageKind::Map(_) => estimate.stored_rows * MAP_ROW_BYTES,
                StageKind::Lists => {
                    estimate.stored_rows.div_ceil(ENTRIES_PER_LISTED) * MAP_ROW_BYTES
                }
            });
        }
        if matches!(stage.kind, StageKind::Lists | StageKind::Compare | StageKind::Repeated) {
            // A class that two tasks both put in a file's list would have its rows taken twice. One that
            // two tasks compare would seem to differ, and one that they count would seem to have fewer rows.
            self.needs.uncut = Sides::from_fn(|_| true);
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
        let bytes = if self.ships_only_keys(side) { bytes / BYTES_PER_KEY_BYTE } else { bytes };
        let is_sieved = self.only_dirty[side].get(file as usize) == Some(&true);
        let Some(stage) = self.stage.as_ref().filter(|_| is_sieved) else { return bytes };
        let part = stage.dirty_part(side, self.estimates[stage.big.other()].stored_rows);
        (bytes as f64 * (part * DIRTY_MARGIN).min(1.0)) as u64
    }

    fn ships_only_keys(&self, side: Side) -> bool {
        self.stage
            .as_ref()
            .is_some_and(|it| (it.kind, it.big) == (StageKind::Join(Emits::OnlyLoneRows), side))
    }

    /// `None` unless it takes only the keys, or the dirty rows, of the big table.
    pub(super) fn nightly_tasks(&self, task_bytes: u64) -> Option<u64> {
        let big = self.stage.as_ref()?.big;
        let bytes = self.files_read(big).map(|(it, at)| self.taken(big, at, it.stats.bytes));
        let threads = self.capacities().map(|it| NIGHTLY_TASKS_PER_WORKER_MIN.max(it.scans.into()));
        (self.only_dirty[big].contains(&true) || self.ships_only_keys(big))
            .then(|| (bytes.sum::<u64>() / task_bytes).max(threads.sum()))
    }

    /// The bytes of the files that are taken whole, if only the dirty rows are taken of some others.
    pub(super) fn new_bytes(&self, side: Side) -> Option<u64> {
        let new = self.files_read(side).filter(|&(_, at)| !self.only_dirty[side][at as usize]);
        self.only_dirty[side].contains(&true).then(|| new.map(|(it, _)| it.stats.bytes).sum())
    }

    /// A strike makes a file's vector in one scan.
    pub(super) fn keeps_files_whole(&self) -> bool {
        self.stage.as_ref().is_some_and(|stage| stage.kind == StageKind::Strike)
    }

    /// Into how many parts the file was cut, if workers keep those.
    pub(super) fn kept_part_count(&self, file: &TableFile) -> Option<u64> {
        let key = self.stage.as_ref()?.kept_key(&file.location, file.stats)?;
        self.fleet.kept_parts(key).map(|(_, part)| part.count.into()).next()
    }

    /// `None` if the plan is of a join.
    pub(super) fn partitions_of_stage(&self, join_memory_bytes: u64) -> Option<u64> {
        let rows = self.estimates.left.rows + self.estimates.right.rows;
        let held_bytes = match self.stage.as_ref()?.kind {
            StageKind::Join(_) => return None,
            StageKind::Strike | StageKind::Print | StageKind::Users => self.bytes(),
            StageKind::Tally
            | StageKind::Keys
            | StageKind::Repeated
            | StageKind::Lookup(_)
            | StageKind::Compare => rows * SORTED_ROW_BYTES,
            StageKind::Map(_) => rows * SORTED_MAP_ROW_BYTES,
            StageKind::Lists => rows / ENTRIES_PER_LISTED * SORTED_MAP_ROW_BYTES,
        };
        // Every worker reads every file of a set, and the index keeps them, so they should be few.
        let to_spread = (self.bytes() / TASK_BYTES_MIN).min(self.workers());
        // A scan of a map holds the dirty classes of the map's range, so even a small map has many.
        let is_map = self.stage.as_ref().is_some_and(|it| matches!(it.kind, StageKind::Map(_)));
        let to_spread = if is_map { self.workers() } else { to_spread };
        let count = (held_bytes / join_memory_bytes + 1).max(to_spread);
        Some(count.next_multiple_of(count.min(self.workers())))
    }
}
