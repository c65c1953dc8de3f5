//! What differs in a cluster of one worker, as is every join with no cluster. It has no link to keep busy, and no
//! peer to end together with. Its threads are what must stay busy, and end together. See `journal/one-machine.md`.

use lazyjoin_model::{Redundancy, WorkerId};
use lazyjoin_protocol::session::Capacity;

use crate::costs::{LONE_TASK_BYTES_MIN, LONE_TASKS_PER_THREAD_MAX};
use crate::interface::View;
use crate::state::JoinState;

/// So many tasks are open for each thread, and what is left is cut for as many.
const TASKS_PER_THREAD: f64 = 1.5;

/// A task that is opened before the scan has ended only copies rows that are here already, and is cut before the
/// hot partitions are known. One that queues long for a thread holds memory that the next could have used again.
pub(crate) fn is_due_task(worker: WorkerId, join: &JoinState, view: View) -> bool {
    let Some(capacity) = view.fleet.capacity(worker).filter(|_| is_alone(join, view)) else {
        return true;
    };
    let unwritten = join.tasks.of(worker).filter(|open| !open.is_written()).count();
    // A task that is being uploaded needs no thread.
    let is_uploaded = view.ledger.redundancy() == Redundancy::ObjectStore;
    join.senders.is_scanned() && (is_uploaded || unwritten as f64 <= tasks(capacity) + 1.0)
}

/// Tasks shrink with each thread's share of the `bytes_left`.
pub(crate) fn task_bytes_max(
    bytes_left: f64,
    capacity: Capacity,
    join: &JoinState,
    view: View,
) -> f64 {
    let finest =
        join.forecast.input_bytes / (LONE_TASKS_PER_THREAD_MAX as f64 * f64::from(capacity.scans));
    match is_alone(join, view) {
        true => (bytes_left / tasks(capacity)).max(finest).max(LONE_TASK_BYTES_MIN as f64),
        false => f64::INFINITY,
    }
}

fn tasks(capacity: Capacity) -> f64 {
    TASKS_PER_THREAD * f64::from(capacity.scans)
}

/// The tasks of a join that is cut have rules of their own, and can end before its scan does.
fn is_alone(join: &JoinState, view: View) -> bool {
    view.roster.iter().nth(1).is_none() && join.sizes.groups().is_none()
}
