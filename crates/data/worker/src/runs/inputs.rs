//! Finds where the runs of some splits are now, for a merge or a division.

use std::collections::HashMap;
use std::sync::Arc;

use lazyjoin_model::Side;
use lazyjoin_rows::{Content, MergeError, ResolvedJoin, RunSelection, RunSource, StoredRun};

use super::write_buffer::RunPlace;
use super::{RunSlot, Runs};

/// A run of a scan, and the index of its split.
pub type SplitSlot = (u32, Arc<RunSlot>);

#[derive(Default)]
pub struct Inputs {
    runs: Vec<StoredRun>,
    sources: Vec<RunSource>,
    origins: Origins,
    /// The sum over the spilled runs.
    pub read_ahead_bytes: u64,
}

/// For each run of a selection, the splits whose scans would be lost with it.
#[derive(Default)]
pub struct Origins(Vec<Vec<u32>>);

impl Inputs {
    /// Many of the slots are sources of the same spilled run.
    pub fn of<'a>(slots: impl Iterator<Item = (u32, &'a Arc<RunSlot>)>, runs: &Runs) -> Inputs {
        let (mut inputs, mut positions_of_spilled) = (Inputs::default(), HashMap::new());
        for (split, slot) in slots {
            let next = inputs.runs.len();
            let (run, source) = match slot.place() {
                RunPlace::Memory(held) => {
                    inputs.runs.push(StoredRun { run: held.run.clone(), bytes: held });
                    (next, 0)
                }
                RunPlace::Scratch { spilled, source } => {
                    let run = *positions_of_spilled.entry(Arc::as_ptr(&spilled)).or_insert(next);
                    if run == next {
                        inputs.read_ahead_bytes += spilled.read_ahead_bytes(runs);
                        inputs.runs.push(spilled.stored(runs));
                    }
                    (run, source)
                }
            };
            inputs.origins.0.resize(inputs.runs.len(), Vec::new());
            if inputs.origins.0[run].last() != Some(&split) {
                inputs.origins.0[run].push(split);
            }
            inputs.sources.push(RunSource { run, source });
        }
        inputs
    }

    /// Adds all the rows of a run that a division has made.
    pub fn add_divided(&mut self, stored: StoredRun) {
        let run = self.runs.len();
        self.sources.extend((0..stored.run.sources()).map(|source| RunSource { run, source }));
        self.runs.push(stored);
        self.origins.0.push(Vec::new());
    }

    pub fn select(
        self,
        resolved: &ResolvedJoin,
        subject: (Side, Content),
    ) -> (RunSelection, Origins) {
        (RunSelection::new(resolved, subject, self.runs, self.sources), self.origins)
    }
}

impl Origins {
    /// Adds the splits that the error has cost. There are none if the run was a division's.
    pub fn blame(&self, error: MergeError) -> (MergeError, Vec<u32>) {
        let (MergeError::Read { run, .. } | MergeError::Corrupt { run }) = error;
        (error, self.0[run].clone())
    }
}
