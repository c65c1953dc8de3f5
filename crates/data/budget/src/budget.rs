//! How a worker's memory and scratch are divided. No share ever shrinks, and nothing ever
//! waits for memory that another share holds, so no mix of jobs and peers can deadlock:
//!
//! | Share         | Bounded by                  | When it is used up                  |
//! |---------------|-----------------------------|-------------------------------------|
//! | workspaces    | one for each compute thread | scans and joins queue               |
//! | merges        | one for each merge thread   | batches of blocks queue             |
//! | buffers       | a quota                     | transfers go on in small pieces     |
//! | runs          | a quota, and then scratch   | the scan fails with `ScratchFull`   |
//! | run indexes   | a part of the runs' memory  | the same                            |
//! | open joins    | the same, and a limit each  | the join waits, or is refused       |
//! | wanted splits | a count over all open tasks | the worker asks for no more tasks   |
//! | blocks        | a quota, and then scratch   | the task fails with `ScratchFull`   |
//! | oversized     | one thread at a time        | the file is refused                 |
//!
//! Blocks that have filled their scratch borrow what the runs have left of theirs. The buffers of
//! pulls from many senders borrow up to a quarter of the blocks' memory.
//!
//! The size of a read from scratch grows with the square of the runs' memory, because that memory
//! sets both how few the spilled runs are and how far ahead each can be read. So the other shares
//! stop growing once they have what they can use.

use lazyjoin_model::{Failure, KIB, MIB};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::Capacity;
use lazyjoin_rows::{Merge, oversized_reserve_for, partition_bytes_max};

pub const MEMORY_BYTES_MIN: u64 = 16 * MIB;

/// Of the 64 MiB that a process may use beyond `--memory`. The rest is for stacks,
/// connections, the dispatcher's tables and the allocator's waste.
const SLACK_BYTES: u64 = 20 * MIB;
/// Below this, one more thread gains less than the smaller runs and row groups lose.
const WORKSPACE_BYTES_MIN: u64 = 9 * MIB;
/// Up to this size, workspaces get half of the memory. Beyond it they get only a quarter, because a
/// larger workspace hardly makes the result smaller.
const WORKSPACE_BYTES_AMPLE: u64 = 64 * MIB;
/// A scan with this much holds the row groups of common writers whole. It uses only half of a larger
/// workspace, and lends the rest to the write buffer, which makes better use of it.
const SCAN_BYTES_AMPLE: u64 = 21 * MIB;
const SCAN_BYTES_PER_LEAF: u64 = 256 * KIB;
/// Up to this size, buffers get a tenth of the memory, and beyond it a twentieth.
const BUFFER_BYTES_AMPLE: u64 = 9 * MIB;
/// Indexes that outgrow half of the runs' memory may take this much more, out of the 64 MiB.
const INDEX_EXCESS_BYTES_MAX: u64 = 10 * MIB;
/// What an open task takes to keep track of one split, and how many fit in the 64 MiB.
const WANTED_SPLIT_BYTES: u64 = 20;
const WANTED_SPLITS_MIN: u64 = 200_000;
/// A list that must be whole in memory may take this much of the 64 MiB, and this part of `--memory`.
const LIST_BYTES_MIN: u64 = 48 * MIB;
const LIST_DIVISOR: u64 = 16;
/// Each batch reads a granule or more of every run, however little of it the batch wants.
const MERGE_BYTES_PER_RUN: u64 = 4 * KIB;
/// Smaller tasks would cost more in pulls and in synced files than their spilling does.
const TASK_BYTES_MIN: u64 = 4 * MIB;
/// Tasks that wait for the scan keep the links busy meanwhile, but their rows are written to disk up
/// to twice more. This much fills the links during a short scan, and is a small part of a long one.
const EARLY_TASK_BYTES: u64 = 128 * MIB;
/// With less memory for runs, no division can be kept during the scan. Every pull would then read every
/// spilled run, so only a few tasks are opened early.
const EARLY_RUN_MEMORY_BYTES_MIN: u64 = 8 * MIB;
/// The connection of a reader or a client holds up to about 100 KiB of unfinished messages. Each of
/// the two roles gets one connection for so much of `--memory`, but at least the minimum.
const MEMORY_BYTES_PER_OUTSIDER: u64 = 4 * MIB;
const OUTSIDERS_MIN: u64 = 128;
/// Larger runs are no faster to merge.
const SCAN_BYTES_MAX: u64 = 256 * MIB;

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// How many scans and joins run at once, and the memory of each.
    pub workspaces: usize,
    pub workspace_bytes: u64,
    /// How many batches of blocks are encoded at once, and from how many bytes of runs each.
    pub merges: usize,
    pub merge_target_bytes: u64,
    merge_target_bytes_max: u64,
    /// For bytes on their way between a socket and a disk or a merge.
    pub buffer_bytes: u64,
    /// For the cache of files' chunk checksums.
    pub sums_bytes: u64,
    /// Over all open tasks. It takes many tasks to fill a link during the scan.
    pub wanted_splits_max: u64,
    /// For the records of one join's splits.
    pub list_bytes_max: u64,
    /// How many connections readers may have, and how many clients may.
    pub outsiders_max: u64,
    /// For the rows that this worker has scanned, and for those that it has received.
    pub runs: Space,
    pub blocks: Space,
}

#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub memory_bytes: u64,
    pub scratch_bytes: u64,
}

impl Budget {
    pub fn new(memory_bytes: u64, scratch_bytes: u64, threads: usize) -> Budget {
        let total = memory_bytes + SLACK_BYTES;
        let how_many = |bytes: u64, each: u64| ((bytes / each) as usize).clamp(1, threads.max(1));

        let workspaces = how_many(total / 2, WORKSPACE_BYTES_MIN);
        let half_each = total / 2 / workspaces as u64;
        let workspace_bytes = half_each.min(WORKSPACE_BYTES_AMPLE.max(half_each / 2));
        let merge_target_bytes = (total / 256).clamp(256 * KIB, MIB);
        let merge_target_bytes_max = (total / 512).clamp(merge_target_bytes, 16 * MIB);
        let merge_bytes = Merge::memory_bytes(merge_target_bytes_max as usize) as u64;
        let merges = how_many(total / 8, merge_bytes);
        let buffer_bytes = (total / 10).min(BUFFER_BYTES_AMPLE.max(total / 20)).min(512 * MIB);
        let sums_bytes = (total / 128).min(16 * MIB);
        let needs_bytes = (total / 16).saturating_sub(32 * MIB);
        let threads_bytes = workspaces as u64 * workspace_bytes + merges as u64 * merge_bytes;
        let oversized_bytes = oversized_reserve_for(memory_bytes as usize) as u64;
        let rest = (total - Budget::freed_buffer_bytes(memory_bytes)).saturating_sub(
            threads_bytes + buffer_bytes + sums_bytes + needs_bytes + oversized_bytes,
        );

        Budget {
            workspaces,
            workspace_bytes,
            merges,
            merge_target_bytes,
            merge_target_bytes_max,
            buffer_bytes,
            sums_bytes,
            wanted_splits_max: WANTED_SPLITS_MIN + needs_bytes / WANTED_SPLIT_BYTES,
            list_bytes_max: LIST_BYTES_MIN + memory_bytes / LIST_DIVISOR,
            outsiders_max: (memory_bytes / MEMORY_BYTES_PER_OUTSIDER).max(OUTSIDERS_MIN),
            runs: Space { memory_bytes: rest / 3 * 2, scratch_bytes: 0 },
            blocks: Space { memory_bytes: rest / 3, scratch_bytes: 0 },
        }
        .with_scratch(scratch_bytes)
    }

    pub fn with_scratch(mut self, bytes: u64) -> Budget {
        (self.runs.scratch_bytes, self.blocks.scratch_bytes) = (bytes / 4 * 3, bytes / 4);
        self
    }

    /// What the allocator may keep of the buffers that threads have freed last.
    pub fn freed_buffer_bytes(memory_bytes: u64) -> u64 {
        (memory_bytes.saturating_sub(2 * MEMORY_BYTES_MIN) / 40).min(128 * MIB)
    }

    /// Refuses a list of `bytes` that is too long. The advice is enough for one of `full_bytes`.
    pub fn check_list(&self, what: &str, bytes: u64, full_bytes: u64) -> Result<(), Fault> {
        if bytes <= self.list_bytes_max {
            return Ok(());
        }
        let memory_mib = (full_bytes.saturating_sub(LIST_BYTES_MIN) * LIST_DIVISOR).div_ceil(MIB);
        Err(Failure::BadJoin(format!("{what} needs --memory {memory_mib}MiB")).into())
    }

    pub fn index_bytes_max(&self) -> u64 {
        self.runs.memory_bytes / 2 + INDEX_EXCESS_BYTES_MAX
    }

    /// The bytes of a batch that is gathered from so many runs.
    pub fn merge_target_for(&self, runs: usize) -> u64 {
        (runs as u64 * MERGE_BYTES_PER_RUN)
            .clamp(self.merge_target_bytes, self.merge_target_bytes_max)
    }

    /// The Parquet bytes of the tasks that may be open while they wait for the scan.
    pub fn early_task_bytes_max(&self) -> u64 {
        let can_keep_divisions = self.runs.memory_bytes >= EARLY_RUN_MEMORY_BYTES_MIN;
        (3 * self.capacity().task_bytes_max).max(if can_keep_divisions {
            EARLY_TASK_BYTES
        } else {
            0
        })
    }

    /// What a copy reads or writes at once. Each step wakes two threads, which costs as much as moving
    /// 100 KiB does. It is a round number, because the kernel writes those quickest.
    pub fn copy_step_bytes(&self) -> u64 {
        (self.buffer_bytes / 64 / (128 * KIB)).clamp(1, 8) * 128 * KIB
    }

    pub fn scan_bytes(&self) -> u64 {
        self.workspace_bytes.min(SCAN_BYTES_AMPLE.max(self.workspace_bytes / 2)).min(SCAN_BYTES_MAX)
    }

    /// The same for rows of so many leaves, each of which needs a page and a dictionary at hand.
    pub fn scan_bytes_for(&self, leaves: usize) -> u64 {
        (leaves as u64 * SCAN_BYTES_PER_LEAF).clamp(self.scan_bytes(), self.workspace_bytes)
    }

    pub fn capacity(&self) -> Capacity {
        Capacity {
            join_memory_bytes: partition_bytes_max(self.workspace_bytes as usize) as u64,
            run_bytes_max: (self.runs.memory_bytes / 2).saturating_add(self.runs.scratch_bytes),
            block_bytes_max: self.blocks.memory_bytes.saturating_add(self.blocks.scratch_bytes),
            task_bytes_max: (self.blocks.memory_bytes / 2).max(TASK_BYTES_MIN),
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
                    budget.runs.memory_bytes,
                    budget.blocks.memory_bytes,
                ];
                assert!(shares.iter().all(|&share| share > 0), "{budget:?}");
                let needs_bytes =
                    (budget.wanted_splits_max - WANTED_SPLITS_MIN) * WANTED_SPLIT_BYTES;
                assert!(
                    shares.iter().sum::<u64>()
                        + needs_bytes
                        + oversized_reserve_for(memory_bytes as usize) as u64
                        <= memory_bytes + SLACK_BYTES,
                    "{budget:?}"
                );
                assert!(budget.scan_bytes() >= lazyjoin_rows::MEMORY_BYTES_MIN as u64);
            }
        }
    }
}
