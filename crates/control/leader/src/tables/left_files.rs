//! Looks after the tables of files that have left replicated ones: frees what they no longer name, and drops them
//! when their time is up.

use std::collections::BTreeSet;

use lazyjoin_catalog::TableCommand;
use lazyjoin_model::JobId;
use rand::Rng;

use super::maintenance::Maintenance;
use crate::cluster::views::Decider;

/// The tables whose other files this leader has had swept. A worker with no session lists its store when it returns.
#[derive(Default)]
pub(crate) struct LeftTables(BTreeSet<JobId>);

impl LeftTables {
    pub fn review(&mut self, maintenance: &mut Maintenance, cluster: &mut Decider) {
        let (swept, now, mut expired) =
            (std::mem::take(&mut self.0), cluster.timestamp(), Vec::new());
        for (name, version) in cluster.catalog().tables().all_named() {
            let (job, Some(until)) = (version.table.job, version.kept_until()) else { continue };
            self.0.insert(job);
            if !swept.contains(&job) {
                maintenance.note_cut(job, cluster.observer());
            }
            expired.extend((until < now).then(|| (name.to_owned(), job)));
        }
        // A drop that too few workers can witness would hold up the answers to readers.
        if expired.is_empty() || cluster.hides_decisions() || cluster.lack_of_workers().is_some() {
            return;
        }
        for (table, version) in expired {
            tracing::info!(table, "the files that left a table have been kept for long enough");
            let token = cluster.random.random();
            cluster.log.must_apply(TableCommand::Drop { table, version, token, ends_name: false });
        }
    }
}
