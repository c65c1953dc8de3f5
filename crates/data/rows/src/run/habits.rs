//! What a worker's runs of one side of a join pass on to the next: their dictionaries and their frame.
//!
//! Both stay in memory for as long as any run uses them, and a light block must state each one that
//! its pieces use. So they are kept while they suit the rows, and replaced only as often as the bytes
//! of runs pay for that memory.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use lazyjoin_model::Side;

use crate::Content;
use crate::column::dictionary::Dictionary;
use crate::piece::{Frame, Packer, StagedColumn};

/// So many bytes of runs pay for one byte of memory.
const RUN_BYTES_PER_BYTE: usize = 256;
/// One steady run in so many is tried with a fresh frame.
const STEADY_RUNS_PER_TRIAL: usize = 32;

/// Those of one join, which its scans share.
#[derive(Debug, Default)]
pub struct Habits(Mutex<BTreeMap<(Side, Content), Arc<Habit>>>);

#[derive(Debug, Default)]
pub struct Habit {
    /// Held while a run is reviewed, so that scans which begin together end up with one dictionary.
    dictionaries: Mutex<Dictionaries>,
    frames: Mutex<Frames>,
}

#[derive(Debug, Default)]
struct Dictionaries {
    columns: Vec<Reviewed>,
    /// The rows of all runs so far, and how many there were when all columns were last reviewed.
    rows: usize,
    rows_at_review: usize,
    /// The bytes of runs that must still pay for the dictionaries that have been made.
    debt_bytes: usize,
}

#[derive(Clone, Debug, Default)]
struct Reviewed {
    dictionary: Option<Arc<Dictionary>>,
    /// What was left in literals after the column's last review.
    literal_bytes_per_row: f64,
}

#[derive(Clone, Debug, Default)]
struct Frames {
    latest: Option<Arc<Frame>>,
    /// The bytes of runs that must still pay for the last frame that was not a widened one.
    debt_bytes: usize,
}

impl Habits {
    pub fn of(&self, side: Side, content: Content) -> Arc<Habit> {
        lock(&self.0).entry((side, content)).or_default().clone()
    }
}

impl Habit {
    /// The latest dictionary of each column that has one, with the column's position.
    pub fn dictionaries(&self) -> Vec<(usize, Arc<Dictionary>)> {
        let state = lock(&self.dictionaries);
        let columns = state.columns.iter().enumerate();
        columns.filter_map(|(at, it)| Some((at, it.dictionary.clone()?))).collect()
    }

    /// Gives better dictionaries to the columns of a run whose literals have grown, and now and then
    /// to any. All of them together take about `bytes_max`. Returns the memory of the new ones.
    pub fn review(&self, columns: &mut [StagedColumn], bytes_max: usize) -> usize {
        let rows = columns.first().map_or(0, StagedColumn::rows);
        let (mut state, mut new_bytes) = (lock(&self.dictionaries), 0);
        state.rows += rows;
        if state.debt_bytes > RUN_BYTES_PER_BYTE * bytes_max {
            return 0;
        }
        let are_all_due = state.rows > 4 * state.rows_at_review;
        if are_all_due {
            state.rows_at_review = state.rows;
        }
        state.columns.resize(columns.len(), Reviewed::default());
        let memory = |it: &Reviewed| it.dictionary.as_ref().map_or(0, |it| it.memory_bytes());
        let mut used_bytes: usize = state.columns.iter().map(memory).sum();
        for (column, reviewed) in columns.iter_mut().zip(&mut state.columns) {
            if let Some(latest) =
                reviewed.dictionary.as_ref().filter(|_| column.dictionary().is_none())
            {
                column.recode(|it| Some(it.with_dictionary(latest)));
            }
            let per_row = |bytes: usize| bytes as f64 / rows as f64;
            let has_grown =
                per_row(column.literal_bytes()) > 1.25 * reviewed.literal_bytes_per_row + 0.25;
            if !are_all_due && !has_grown {
                continue;
            }
            used_bytes -= memory(reviewed);
            let room_bytes = bytes_max.saturating_sub(used_bytes) / 4 * 3;
            if column.literal_bytes() > 0 && column.recode(|it| it.with_own_dictionary(room_bytes))
            {
                reviewed.dictionary = column.dictionary().cloned();
                new_bytes += memory(reviewed);
            }
            used_bytes += memory(reviewed);
            reviewed.literal_bytes_per_row = per_row(column.literal_bytes());
        }
        state.debt_bytes += RUN_BYTES_PER_BYTE * new_bytes;
        new_bytes
    }

    /// Chooses the frame of a run, and returns the memory that this adds. Until the last fresh frame is paid
    /// for, it is the latest one, widened as need be. A `steady` run keeps to that unless it would lose much.
    pub fn packer<'a>(
        &self,
        columns: &'a mut [StagedColumn],
        is_steady: bool,
    ) -> (Packer<'a>, usize) {
        let Frames { latest, debt_bytes } = lock(&self.frames).clone();
        let (mut widens, mut trial_debt_bytes) = (debt_bytes > 0, 0);
        if !widens && is_steady && latest.is_some() {
            let [fresh_bits, widened_bits] =
                [false, true].map(|widens| Packer::new(columns, latest.as_ref(), widens).bits());
            widens = fresh_bits >= widened_bits / 8 * 7;
            trial_debt_bytes = STEADY_RUNS_PER_TRIAL * fresh_bits as usize / 8;
        }
        let packer = Packer::new(columns, latest.as_ref(), widens);
        let new_debt_bytes =
            trial_debt_bytes.max(RUN_BYTES_PER_BYTE * packer.frame().memory_bytes(None));
        let mut state = lock(&self.frames);
        // Another scan may have widened it meanwhile.
        if !latest.as_ref().is_some_and(|it| Arc::ptr_eq(it, packer.frame())) {
            state.latest = Some(packer.frame().clone());
        }
        if debt_bytes == 0 {
            state.debt_bytes = new_debt_bytes;
        }
        let frame_bytes = packer.frame().memory_bytes(latest.as_deref());
        (packer, frame_bytes)
    }

    pub fn note_run(&self, run_bytes: usize) {
        let mut state = lock(&self.frames);
        state.debt_bytes = state.debt_bytes.saturating_sub(run_bytes);
        drop(state);
        let mut state = lock(&self.dictionaries);
        state.debt_bytes = state.debt_bytes.saturating_sub(run_bytes);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("another task of this job has panicked")
}
