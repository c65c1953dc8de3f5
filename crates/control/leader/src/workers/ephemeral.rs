//! Decides when an ephemeral worker is gone, so that the roster is never much longer than the fleet.
//!
//! A wrong guess loses nothing. A forgotten worker that returns enrols as a new one, and says what it has.

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_model::{Work, WorkerId, WorkerState};

use crate::cluster::views::Observer;

/// Long enough for a worker to connect again.
const AWAY_MAX: Duration = Duration::from_secs(2);

pub(crate) fn gone_workers(cluster: Observer) -> BTreeSet<WorkerId> {
    let (catalog, fleet) = (cluster.catalog(), cluster.fleet);
    let is_down = |worker| fleet.state(worker) == WorkerState::Down;
    // Its client may yet name the worker as a holder.
    let is_loading =
        catalog.jobs().all_running().iter().any(|it| matches!(it.request.work, Work::Load { .. }));
    let gone = catalog.roster().iter().filter(|&(worker, record)| {
        record.site.is_ephemeral()
            && !cluster.outbox.is_in_session(worker)
            && match record.site.keeps_tables() {
                true => is_down(worker) && !is_loading,
                false => fleet.silence(worker) > AWAY_MAX,
            }
    });
    let mut gone = BTreeSet::from_iter(gone.map(|(worker, _)| worker));
    if gone.iter().any(|&it| catalog.roster()[it].site.keeps_tables()) {
        // The last holders of a file stay, so that readers can be told which workers are missing.
        let files = catalog.tables().versions().flat_map(|it| it.table.needed_files());
        for file in files.filter(|file| file.holders.iter().all(|&it| is_down(it))) {
            gone.retain(|worker| !file.holders.contains(worker));
        }
    }
    gone
}
