//! How memory and scratch are divided. The shares are fixed at the start, and nothing ever waits
//! for another's share, so no mix of jobs and peers can deadlock:
//!
//! | share      | bounded by                | when it is used up                  |
//! |------------|---------------------------|-------------------------------------|
//! | workspaces | one for each pool thread  | scans and joins queue               |
//! | merges     | one for each pool thread  | batches of blocks queue             |
//! | buffers    | a quota                   | transfers go on in small pieces     |
//! | runs       | a quota, and then scratch | the scan fails with `ScratchFull`   |
//! | indexes    | a quota, and then runs'   | the same                            |
//! | needs      | a count of wanted splits  | the worker asks for no more claims  |
//! | blocks     | a quota, and then scratch | the claim fails with `ScratchFull`  |

use lazyjoin_model::{KIB, MIB};
use lazyjoin_protocol::session::Capacity;
use lazyjoin_rows::{Merge, partition_bytes_max};

pub const MEMORY_BYTES_MIN: u64 = 16 * MIB;

/// Of the 64 MiB that a process may use beyond `--memory`. The rest is for code, stacks,
/// connections, the dispatcher's tables and the allocator's waste.
const SLACK_BYTES: u64 = 20 * MIB;
/// Below this, one more thread gains less than the smaller runs and row groups lose.
const WORKSPACE_BYTES_MIN: u64 = 9 * MIB;
/// Indexes that outgrow their share and that of runs may take this much more of the 64 MiB.
const INDEX_EXCESS_BYTES_MAX: u64 = 10 * MIB;
/// What an open claim takes to keep track of one split, and how many fit in the 64 MiB.
const WANTED_SPLIT_BYTES: u64 = 20;
const WANTED_SPLITS_MIN: u64 = 200_000;
/// Each batch reads a granule or more of every run, however little of it the batch wants.
const MERGE_BYTES_PER_RUN: u64 = 4 * KIB;
/// Larger runs are no faster to merge.
const SCAN_BYTES_MAX: u64 = 256 * MIB;

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// How many scans and joins run at once.
    pub workspaces: usize,
    pub workspace_bytes: u64,
    /// How many batches of blocks are encoded at once, and from how many bytes of runs each.
    pub merges: usize,
    pub merge_target_bytes: u64,
    merge_target_bytes_max: u64,
    /// For bytes on their way between a socket and a disk or a merge.
    pub buffer_bytes: u64,
    pub sums_bytes: u64,
    /// Over all open claims. It takes many claims to fill a link during the scan.
    pub wanted_splits_max: u64,
    /// Set aside for the indexes of runs, which cannot go to scratch.
    pub index_bytes: u64,
    pub runs: Room,
    pub blocks: Room,
}

#[derive(Clone, Copy, Debug)]
pub struct Room {
    pub memory_bytes: u64,
    pub scratch_bytes: u64,
}

impl Budget {
    pub fn new(memory_bytes: u64, scratch_bytes: u64, threads: usize) -> Budget {
        let total = memory_bytes + SLACK_BYTES;
        let how_many = |room: u64, each: u64| ((room / each) as usize).clamp(1, threads.max(1));

        let workspaces = how_many(total / 2, WORKSPACE_BYTES_MIN);
        let merge_target_bytes = (total / 256).clamp(256 * KIB, MIB);
        let merge_target_bytes_max = (total / 512).clamp(merge_target_bytes, 16 * MIB);
        let merge_bytes = Merge::memory_bytes(merge_target_bytes_max as usize) as u64;
        let merges = how_many(total / 8, merge_bytes);
        let buffer_bytes = (total / 10).min(512 * MIB);
        let sums_bytes = (total / 128).min(16 * MIB);
        let needs_bytes = (total / 16).saturating_sub(32 * MIB);
        let others = merges as u64 * merge_bytes + buffer_bytes + sums_bytes + needs_bytes;
        let cache = (total / 2).saturating_sub(others);

        Budget {
            workspaces,
            workspace_bytes: total / 2 / workspaces as u64,
            merges,
            merge_target_bytes,
            merge_target_bytes_max,
            buffer_bytes,
            sums_bytes,
            wanted_splits_max: WANTED_SPLITS_MIN + needs_bytes / WANTED_SPLIT_BYTES,
            index_bytes: cache / 4,
            runs: Room { memory_bytes: cache / 4, scratch_bytes: scratch_bytes / 4 * 3 },
            // A byte of memory saves one write to scratch if it holds a run, but one for every
            // claim that passes through it if it holds blocks.
            blocks: Room { memory_bytes: cache / 2, scratch_bytes: scratch_bytes / 4 },
        }
    }

    pub fn index_bytes_max(&self) -> u64 {
        self.index_bytes + self.runs.memory_bytes + INDEX_EXCESS_BYTES_MAX
    }

    /// The bytes of a batch that is gathered from so many runs.
    pub fn merge_target_for(&self, runs: usize) -> u64 {
        (runs as u64 * MERGE_BYTES_PER_RUN)
            .clamp(self.merge_target_bytes, self.merge_target_bytes_max)
    }

    pub fn scan_bytes(&self) -> u64 {
        self.workspace_bytes.min(SCAN_BYTES_MAX)
    }

    pub fn capacity(&self) -> Capacity {
        Capacity {
            join_memory_bytes: partition_bytes_max(self.workspace_bytes as usize) as u64,
            run_bytes_max: self.runs.memory_bytes.saturating_add(self.runs.scratch_bytes),
            block_bytes_max: self.blocks.memory_bytes.saturating_add(self.blocks.scratch_bytes),
            scans: self.workspaces as u32,
        }
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::GIB;

    use super::*;

    #[test]
    fn the_shares_fit_whatever_the_threads() {
        for memory_bytes in [MEMORY_BYTES_MIN, 32 * MIB, 64 * MIB, 256 * MIB, 8 * GIB] {
            for threads in [0, 1, 2, 32, 512] {
                let budget = Budget::new(memory_bytes, GIB, threads);
                let merge_bytes = Merge::memory_bytes(budget.merge_target_bytes_max as usize);
                let shares = [
                    budget.workspaces as u64 * budget.workspace_bytes,
                    (budget.merges * merge_bytes) as u64,
                    budget.buffer_bytes,
                    budget.sums_bytes,
                    budget.index_bytes,
                    budget.runs.memory_bytes,
                    budget.blocks.memory_bytes,
                ];
                assert!(shares.iter().all(|&share| share > 0), "{budget:?}");
                let needs_bytes =
                    (budget.wanted_splits_max - WANTED_SPLITS_MIN) * WANTED_SPLIT_BYTES;
                assert!(
                    shares.iter().sum::<u64>() + needs_bytes <= memory_bytes + SLACK_BYTES,
                    "{budget:?}"
                );
                assert!(budget.scan_bytes() >= lazyjoin_rows::MEMORY_BYTES_MIN as u64);
            }
        }
    }
}
