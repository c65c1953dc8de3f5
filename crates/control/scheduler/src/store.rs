//! What object storage means for the size of tasks, and for the time that is left.

use lazyjoin_model::Redundancy;
use lazyjoin_protocol::session::Capacity;

use crate::costs::{UPLOADED_TASK_BYTES_MAX, first_task_bytes};
use crate::interface::View;
use crate::state::JoinState;

/// Towards the end they shrink, so that all workers end together.
const TASKS_LEFT_MIN: f64 = 4.0;
const LAST_TASK_PART: f64 = 1.0 / 8.0;

/// The least size of a task whose segment is uploaded, for a worker with `bytes_left` to do. It is 0 for any other.
///
/// A store limits requests and not bytes, and each task leaves a file that is merged or else stays small. So
/// these tasks are as large as late binding allows. See `journal/file-sizes.md`.
pub(crate) fn task_bytes(bytes_left: f64, capacity: Capacity, join: &JoinState, view: View) -> f64 {
    if view.ledger.redundancy() != Redundancy::ObjectStore {
        return 0.0;
    }
    let tasks_left_min = TASKS_LEFT_MIN.max(capacity.scans.into());
    let share_bytes = join.forecast.input_bytes / view.roster.staying().count().max(1) as f64;
    let largest = first_task_bytes(share_bytes, capacity.scans)
        .min(UPLOADED_TASK_BYTES_MAX / join.result_ratio());
    (bytes_left / tasks_left_min).clamp(largest * LAST_TASK_PART, largest)
}

/// How long the store needs for what is left, at the rates that it has lately given. It is infinite while
/// requests are waited for and none has ended.
///
/// It is only reported. No move gains anything from it, since every worker has the same store.
pub(crate) fn seconds_left(join: &JoinState, view: View) -> f64 {
    let (rates, workers) = (view.fleet.store_rates(), view.fleet.live().count().max(1) as f64);
    let seconds = |bytes: f64, rate: Option<u64>| {
        rate.filter(|_| bytes > 0.0).map_or(0.0, |it| bytes / (it as f64 * workers))
    };
    let is_uploaded = view.ledger.redundancy() == Redundancy::ObjectStore;
    let uploading = |bytes| seconds(bytes, rates.upload_bytes_per_second.filter(|_| is_uploaded));
    let downloading = seconds(join.senders.undownloaded_bytes(), rates.download_bytes_per_second);
    // No shuffled row can be uploaded until the whole input has been downloaded.
    (downloading + uploading(join.forecast.unfetched_bytes * join.result_ratio()))
        .max(uploading(join.forecast.uncopied_bytes))
}
