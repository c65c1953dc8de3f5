//! The scratch of a worker that has no `--scratch`. It follows the most that has been free on the disk.
//! It never shrinks, because running joins have been planned for it.

use std::sync::Arc;
use std::time::Duration;

use crate::node::Node;

const MEASURING_PAUSE: Duration = Duration::from_secs(1);

/// A quarter of the free space is left for results and their copies.
pub fn bytes_for(free_bytes: u64) -> u64 {
    free_bytes / 4 * 3
}

pub async fn grow(node: &Arc<Node>) -> ! {
    loop {
        tokio::time::sleep(MEASURING_PAUSE).await;
        let disk = node.disk.clone();
        if let Ok(free_bytes) = node.disk.file_ops.run(move || disk.free_bytes()).await {
            let budget = node.budget.with_scratch(bytes_for(free_bytes));
            node.runs.scratch_quota().raise_to(budget.runs.scratch_bytes);
            node.spools.scratch_quota().raise_to(budget.blocks.scratch_bytes);
        }
    }
}
