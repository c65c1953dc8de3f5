//! Keeps a replaced version of a table for as long as readers go on reading it.
//!
//! The catalog says which versions are leased, and only the leader knows when each was last asked for.
//! So a renewal logs nothing, and a new leader begins every wait again. A lease on a version that still has
//! its name costs nothing, and is left in the catalog.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_catalog::{TableCommand, Tables, Version};
use lazyjoin_model::{Failure, JobId};
use lazyjoin_protocol::client::{Lease, LeaseRequest, Response, WorkerStatus};
use lazyjoin_protocol::sizes::encoded_bytes;

use crate::cluster::views::{Observer, Proposer};
use crate::interface::{Action, Ticket};

/// More commands than a catalog applies in a millisecond, which is the unit of epochs.
const SEQUENCES_PER_EPOCH: u64 = 1 << 16;

#[derive(Default)]
pub(crate) struct Leases(BTreeMap<JobId, Held>);

struct Held {
    renewed_at: Duration,
    /// When this leader first saw the version without its name.
    replaced_at: Option<Duration>,
    /// It takes a pass over the table's files, which a renewal must not.
    encoded_bytes: Option<u64>,
}

impl Leases {
    pub fn answer(
        &mut self,
        ticket: Ticket,
        request: LeaseRequest,
        roster: impl Fn(Observer) -> Vec<WorkerStatus>,
        cluster: &mut Proposer,
    ) {
        let (tables, now) = (cluster.catalog().tables(), cluster.fleet.now());
        let shown = cluster.visible().named(&request.table);
        let sequence = request.sequence.or(shown.map(rising));
        let kept = sequence.and_then(|it| find(tables, &request.table, it));
        // One whose replacement or drop lacks its witnesses is read as with no lease, until that is confirmed.
        let found = kept.or(shown.filter(|it| sequence == Some(rising(it))));
        let Some(found @ Version { table, record, .. }) = found else {
            let reply = Err(Failure::NoSuchTable(request.table).into());
            return match shown {
                Some(_) => cluster.log.reply(ticket, reply),
                None => cluster.reply_to_read(ticket, reply),
            };
        };

        let (version, length) = (table.job, request.length.min(LeaseRequest::LENGTH_MAX));
        let held = self.0.entry(version).or_insert(Held::since(now));
        held.renewed_at = now;
        let lease = Lease {
            version,
            sequence: rising(found),
            is_refreshed: record.is_some(),
            files: (table.files.len() + table.hidden.len()) as u64,
            encoded_bytes: *held.encoded_bytes.get_or_insert_with(|| encoded_bytes(table) as u64),
        };
        let files = request.wants_files.then(|| (table.clone(), roster(cluster.observer())));
        if kept.is_some() && tables.leases().get(&version).is_none_or(|&logged| logged < length) {
            cluster.log.must_apply(TableCommand::Lease { version, length });
        }
        let reply = Ok(Response::Leased(lease, files));
        match cluster.visible().hides_end_of(version) {
            true => cluster.log.reply(ticket, reply),
            false => cluster.when_version_readable(version, Action::Reply(ticket, reply.into())),
        }
    }

    /// Ends the leases of replaced versions that are no longer read.
    pub fn review(&mut self, cluster: &mut Proposer) {
        let (tables, now) = (cluster.catalog().tables(), cluster.fleet.now());
        self.0.retain(|version, _| tables.leases().contains_key(version));
        let mut expired = Vec::new();
        for (&version, &length) in tables.leases() {
            let held = self.0.entry(version).or_insert(Held::since(now));
            let named = tables.version(version).and_then(|it| tables.named(&it.name));
            if named.is_some_and(|it| it.table.job == version) {
                continue;
            }
            let replaced_at = *held.replaced_at.get_or_insert(now);
            if now > (held.renewed_at + length).min(replaced_at + LeaseRequest::LENGTH_MAX) {
                expired.push(version);
            }
        }
        // An entry that too few workers can witness would hold up the answers to readers.
        if !expired.is_empty() && !cluster.hides_decisions() && cluster.lack_of_workers().is_none()
        {
            expired.into_iter().for_each(|it| cluster.log.must_apply(TableCommand::EndLease(it)));
        }
    }
}

impl Held {
    fn since(now: Duration) -> Held {
        Held { renewed_at: now, replaced_at: None, encoded_bytes: None }
    }
}

/// A version's [`Lease::sequence`]. The catalog's own goes back at a recovery and with a backup, and a reader that has
/// a table open looks only for higher numbers. Either begins a new epoch.
fn rising(Version { order, lineage, .. }: &Version) -> u64 {
    let epoch = order.epoch.max(lineage.as_ref().map_or(0, |it| it.quorum_epoch));
    epoch.saturating_mul(SEQUENCES_PER_EPOCH).saturating_add(order.sequence)
}

/// The version with this [`Lease::sequence`], if it has the name or is leased.
fn find<'a>(tables: &'a Tables, name: &str, sequence: u64) -> Option<&'a Version> {
    let leased = tables.leases().keys().filter_map(|&version| tables.version(version));
    let mut candidates = tables.named(name).into_iter().chain(leased);
    candidates.find(|it| it.name == name && rising(it) == sequence)
}
