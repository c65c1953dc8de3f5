//! Bounds the records that a worker keeps of one join's splits, which cannot be spilled.

use lazyjoin_budget::Budget;
use lazyjoin_model::Extent;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::open_join::{SCANNED_SPLIT_BYTES, SPLIT_BYTES};

/// What a scanned split takes while a new leader is told of it: its report, and that in a frame.
const RETAINED_SPLIT_BYTES: u64 = 200;

pub fn splits(extent: Extent) -> u64 {
    u64::from(extent.splits.left) + u64::from(extent.splits.right)
}

/// Fails unless the worker can have so many of the join's splits `scanned`. The advice allows for
/// one worker scanning them all, so it holds wherever the files lie.
pub fn check(budget: &Budget, extent: Extent, scanned: u64) -> Result<(), Fault> {
    let what = "a join of so many files, on so few workers,";
    budget.check_list(what, bytes(extent, scanned), bytes(extent, splits(extent)))
}

/// How many of its scanned splits a worker has memory to tell a new leader of.
pub fn retained_max(budget: &Budget, extent: Extent) -> u64 {
    let free_bytes = budget.list_bytes_max.saturating_sub(bytes(extent, 0));
    free_bytes / (SCANNED_SPLIT_BYTES + RETAINED_SPLIT_BYTES)
}

fn bytes(extent: Extent, scanned: u64) -> u64 {
    splits(extent) * SPLIT_BYTES + scanned * SCANNED_SPLIT_BYTES
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::{MIB, Sides};

    use super::*;

    #[test]
    fn too_many_splits_are_refused_with_a_memory_that_is_enough() {
        let small = Budget::new(16 * MIB, 0, 4);
        let extent = |left| Extent { partitions: 1, splits: Sides { left, right: 1 } };
        assert_eq!(check(&small, extent(400_000), 400_001), Ok(()));
        assert_eq!(check(&small, extent(1_000_000), 100_000), Ok(()));
        for (left, scanned) in [(500_000, 500_000), (1_000_000, 300_000), (2_000_000, 0)] {
            let refusal = check(&small, extent(left), scanned).unwrap_err().to_string();
            let mib = refusal.split_once("--memory ").unwrap().1.strip_suffix("MiB").unwrap();
            let advised = Budget::new(mib.parse::<u64>().unwrap() * MIB, 0, 32);
            assert_eq!(check(&advised, extent(left), splits(extent(left))), Ok(()), "{refusal}");
        }
    }
}
