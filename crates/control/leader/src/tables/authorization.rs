//! Decides what a worker may serve to a reader, or take from a client.
//!
//! Only the catalog knows which files are committed. When somebody begins to read a table, each
//! holder is told its own files of that table, so the read needs no leader from then on. A worker
//! asks about any file that it has not been told of, as it must after a restart or a repair.
//!
//! Every approval waits until nothing can undo the catalog that it came from, because the leader's
//! copy shows a commit before the quorum has logged it. Revocations wait in the same queue, so that
//! none overtakes the approval that it cancels. While a decision lacks its witnesses, no holder is told
//! anything, and each question is answered from the confirmed tables.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_model::{JobId, Location, TableFile, Work, WorkerId};
use lazyjoin_protocol::session::{ALLOWED_FILES_MAX, Access, Order};

use crate::cluster::log::Log;
use crate::cluster::views::{Decider, Proposer};
use crate::interface::Action;

/// A worker holds the names of one order in memory, outside `--memory`.
const ORDER_NAME_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Authorization {
    /// For each version that has been read in this term, the workers that were told of it in their
    /// present sessions.
    told: BTreeMap<JobId, BTreeSet<WorkerId>>,
    /// The value of `Log::to_witness` when `told` was last compared with the catalog.
    reviewed: u64,
}

impl Authorization {
    /// Answers a worker that asks whether it may serve a file or take an upload.
    pub fn answer(&mut self, worker: WorkerId, number: u64, access: Access, cluster: &mut Decider) {
        let catalog = cluster.catalog();
        let order = |is_allowed| Action::Order(worker, Order::Authorization { number, is_allowed });
        let is_allowed = match access {
            Access::Read(location, stats) => {
                // Another worker may have an unrelated file at the same path under its `--input`.
                let is_it =
                    |file: &TableFile| file.stats == stats && file.holders.contains(&worker);
                let tables = catalog.tables();
                if cluster.hides_decisions() {
                    let visible = cluster.visible();
                    let leased = tables.leases().keys().filter(|&&it| !visible.hides_end_of(it));
                    let leased = leased.filter_map(|&it| tables.version(it));
                    let mut readable = visible.all_named().map(|it| it.1).chain(leased);
                    readable.any(|version| version.file_at(&location).is_some_and(is_it))
                } else {
                    // Several attaches may list the file, and one of them may be waiting for room.
                    let leased = (tables.leases().keys())
                        .filter_map(|&it| Some((it, tables.version(it)?.file_at(&location)?)));
                    let readable =
                        tables.files_at(&location).chain(leased).filter(|it| is_it(it.1));
                    let waits = |&it: &JobId| !cluster.log.is_clear_of_waiting_commits(it);
                    if let Some(version) = readable.map(|it| it.0).min_by_key(waits) {
                        self.allow_reads(version, &mut cluster.proposer());
                        return cluster.when_version_readable(version, order(true));
                    }
                    false
                }
            }
            // Repairs and joins need the lease too, so it must not wait for witnesses.
            Access::Lease => {
                return cluster
                    .outbox
                    .order(worker, Order::Authorization { number, is_allowed: true });
            }
            Access::Upload(job) => {
                let job = catalog.jobs().running(job);
                job.is_some_and(|job| matches!(job.request.work, Work::Load { .. }))
            }
        };
        match is_allowed {
            true => cluster.when_readable(order(true)),
            false => cluster.outbox.order(worker, Order::Authorization { number, is_allowed }),
        }
    }

    /// Tells each holder of a table which of its files it may serve, unless it has been told. It
    /// costs one pass over the table's files.
    pub fn allow_reads(&mut self, version: JobId, cluster: &mut Proposer) {
        if cluster.hides_decisions() {
            return;
        }
        let told = self.told.entry(version).or_default();
        let untold = cluster.outbox.sessions().into_iter().filter(|&worker| told.insert(worker));
        let mut lists = BTreeMap::from_iter(untold.map(|worker| (worker, Vec::new())));
        let Some(named) = cluster.catalog().tables().version(version) else { return };
        if lists.is_empty() {
            return;
        }
        for file in named.table.needed_files() {
            for holder in &file.holders {
                if let Some(list) = lists.get_mut(holder).filter(|it| it.len() < ALLOWED_FILES_MAX)
                {
                    list.push((file.location.clone(), file.stats));
                }
            }
        }
        for (worker, files) in lists.into_iter().filter(|(_, files)| !files.is_empty()) {
            let longest = files.iter().map(|(location, _)| match location {
                Location::Input(path) => path.len(),
                _ => 0,
            });
            let files_max = ORDER_NAME_BYTES_MAX / longest.fold(1, usize::max);
            for files in files.chunks(files_max.max(1)).map(<[_]>::to_vec) {
                cluster.log.when_safe(Action::Order(worker, Order::AllowReads { version, files }));
            }
        }
    }

    /// Revokes reads of the tables that were dropped, or replaced and not leased. Only a command that needs
    /// witnesses can do that, so there is nothing to check until there is a new one.
    pub fn follow_catalog(&mut self, log: &mut Log) {
        if std::mem::replace(&mut self.reviewed, log.to_witness()) == self.reviewed {
            return;
        }
        let catalog = log.catalog();
        let named = catalog.tables().all_named().map(|(_, it)| it.table.job);
        let readable = BTreeSet::from_iter(named.chain(catalog.tables().leases().keys().copied()));
        // A worker that has no session now may have one by the time that an approval is released.
        let workers = Vec::from_iter(catalog.roster().iter().map(|(worker, _)| worker));
        for (version, _) in self.told.extract_if(.., |version, _| !readable.contains(version)) {
            for &worker in &workers {
                log.when_safe(Action::Order(worker, Order::RevokeReads(version)));
            }
        }
    }

    pub fn end_session(&mut self, worker: WorkerId) {
        for told in self.told.values_mut() {
            told.remove(&worker);
        }
    }
}
