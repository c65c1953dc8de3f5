//! Drops the temporary tables of clients that have gone without doing so.
//!
//! A client needs such a table while it lists its job's other inputs, and then until it has submitted the job,
//! which it tries for one stall timeout. A client that was only paused is refused, and lists its inputs again.
//! A statement whose rows are printed has one too, which its client reads as soon as the job has ended.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::TableCommand;
use lazyjoin_model::{JobId, JobRequest};
use rand::Rng;

use crate::cluster::views::Decider;

/// How much longer than its job's stall timeout a table is kept.
const SPARE_TIME: Duration = Duration::from_secs(60);

/// For each named version, when it is to be dropped, if it is temporary. A new leader begins the wait again.
#[derive(Default)]
pub struct TemporaryTables(BTreeMap<JobId, Option<Lease>>);

struct Lease {
    owner: String,
    length: Duration,
    renewed_at: Duration,
}

impl TemporaryTables {
    pub fn review(&mut self, cluster: &mut Decider) {
        let (catalog, now) = (cluster.log.catalog(), cluster.fleet.now());
        let busy = catalog.jobs().submitted().filter_map(|job| job.request.listing_owner());
        let (busy, mut known) = (BTreeSet::from_iter(busy), std::mem::take(&mut self.0));
        let mut expired = Vec::new();
        let (named, printed) = (catalog.tables().all_named(), JobRequest::printed_table(""));
        for (name, version) in
            named.filter(|(name, it)| !it.is_stored() || name.starts_with(&printed))
        {
            let id = version.table.job;
            let mut lease = known.remove(&id).unwrap_or_else(|| {
                let request = &catalog.jobs().ended(id)?.job.request;
                let length = request.stall_timeout.saturating_add(SPARE_TIME);
                Some(Lease { owner: request.listing_owner()?.into(), length, renewed_at: now })
            });
            match &mut lease {
                Some(it) if busy.contains(&*it.owner) || catalog.jobs().is_reading(id) => {
                    it.renewed_at = now
                }
                Some(it) if now - it.renewed_at > it.length => expired.push((name.to_owned(), id)),
                _ => {}
            }
            self.0.insert(id, lease);
        }
        for (table, version) in expired {
            // A drop that too few workers can witness would hold up the answers to readers.
            if cluster.lack_of_workers().is_none() {
                tracing::info!(table, "a client has left a temporary table behind");
                let token = cluster.random.random();
                cluster.log.must_apply(TableCommand::Drop {
                    table,
                    version,
                    token,
                    ends_name: false,
                });
            }
        }
    }
}
