//! Begins and ends the workers' sessions, and puts new workers on the roster.
//!
//! ```text
//! hello --turn_away--> refused, or told to ask again
//!   `------welcome---> welcomed --begin--> in session --end--> no session
//! ```
//!
//! A session begins only when the worker has reported what it holds of running jobs. Until then it
//! is sent no orders.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::{Catalog, WorkerCommand};
use lazyjoin_model::{Address, Build, Incarnation, Site, WorkerId, WorkerRecord};
use lazyjoin_protocol::session::{Capacity, Hello, HelloReply, Order, RecordsCursor};
use lazyjoin_scheduler::Fleet;

use super::addresses::Addresses;
use super::heartbeats::has_joins;
use super::records;
use crate::cluster::announcements::{Directory, coordinators, peers, revocations};
use crate::cluster::arrivals::Arrivals;
use crate::cluster::log::Log;
use crate::cluster::outbox::Outbox;
use crate::cluster::views::{Asker, Director};

#[derive(Default)]
pub(crate) struct Sessions {
    /// The workers that were welcomed, and have yet to report what they hold.
    welcomed: BTreeMap<WorkerId, Capacity>,
    /// The workers that have not asked for records since a recovery added some to the catalog.
    lacking_records: BTreeSet<WorkerId>,
    /// The quorum's epoch that each worker had last witnessed when it said hello, or else 0.
    epochs: BTreeMap<WorkerId, u64>,
    /// The members of the roster whose addresses the workers in session do not know yet.
    newcomers: Vec<WorkerId>,
    directory: Directory,
    pub addresses: Addresses,
    /// What each worker ran when it last called.
    pub builds: BTreeMap<WorkerId, Build>,
}

impl Sessions {
    /// Returns the reply to a worker that must not be welcomed, or not yet.
    pub fn turn_away(&mut self, hello: &Hello, cluster: &mut Asker) -> Option<HelloReply> {
        let roster = cluster.catalog().roster();
        if hello.is_retired_from(roster) {
            return Some(HelloReply::Retired);
        }
        if hello.site.is_ephemeral()
            && roster.stable().any(|it| roster[it].address == hello.address)
        {
            return Some(HelloReply::AddressIsStable);
        }
        self.addresses.check(hello, cluster)
    }

    /// Puts the worker on the roster, or brings its record up to date.
    pub fn enrol(
        &mut self,
        hello: &Hello,
        now: Duration,
        arrivals: &mut Arrivals,
        log: &mut Log,
    ) -> WorkerId {
        let (address, site) = (hello.address.clone(), hello.site.clone());
        let record = WorkerRecord { address, site, incarnation: hello.incarnation };
        let roster = log.catalog().roster();
        let (worker, is_new) =
            (roster.id_for(&hello.address), roster.find(&hello.address).is_none());
        if roster.get(worker) != Some(&record) {
            tracing::info!(%worker, address = %record.address, "a worker has started");
            log.must_apply(WorkerCommand::Enrol(record));
        }
        if is_new {
            arrivals.note_enrolment(now);
            self.newcomers.push(worker);
        }
        worker
    }

    /// Enrols a worker that a recovery knows only from other disks. It then shows as down, so that an
    /// attach does not overlook the files that it has.
    pub fn enrol_absent(&mut self, address: Address, site: Site, log: &mut Log) {
        let roster = log.catalog().roster();
        if roster.find(&address).is_none() && roster.retired(&address).is_none() {
            self.newcomers.push(roster.id_for(&address));
            let record = WorkerRecord { address, site, incarnation: Incarnation(0) };
            log.must_apply(WorkerCommand::Enrol(record));
        }
    }

    pub fn welcome(&mut self, worker: WorkerId, hello: Hello, log: &mut Log) {
        self.welcomed.insert(worker, hello.capacity);
        self.epochs.insert(worker, hello.witnessed_position.map_or(0, |it| it.epoch()));
        self.builds.insert(worker, hello.build);
        self.addresses.assign(worker, hello.input_path, log);
    }

    /// Whether the worker's session is about to begin.
    pub fn is_welcomed(&self, worker: WorkerId) -> bool {
        self.welcomed.contains_key(&worker)
    }

    /// Tells the worker all that it needs to know of the cluster. Returns false, and does nothing,
    /// unless the worker has been welcomed.
    pub fn begin(&mut self, worker: WorkerId, is_whole: bool, cluster: &mut Director) -> bool {
        let Some(capacity) = self.welcomed.remove(&worker) else { return false };
        self.announce_newcomers(cluster.log.catalog(), cluster.outbox);
        let Director { log, fleet, outbox, .. } = cluster;
        let catalog = log.catalog();
        fleet.connect(
            worker,
            capacity,
            catalog.roster().get(worker).and_then(|it| it.site.rack.as_deref()),
        );
        fleet.set_retiring(worker, !catalog.roster().stays(worker));
        outbox.begin_session(worker);
        outbox.order(worker, revocations(catalog));
        outbox.order(
            worker,
            Order::LeaderHeartbeat {
                every: fleet.heartbeat_interval(),
                sent_at: fleet.now(),
                has_joins: has_joins(catalog),
                is_whole,
            },
        );
        self.directory.orders(catalog).iter().for_each(|it| outbox.order(worker, it.clone()));
        if let Some(order) = catalog.membership().map(coordinators) {
            outbox.order(worker, order);
        }
        log.send_position(worker, outbox);
        true
    }

    pub fn send_records(
        &mut self,
        worker: WorkerId,
        cursor: RecordsCursor,
        catalog: &Catalog,
        outbox: &mut Outbox,
    ) {
        let cursor =
            if self.lacking_records.remove(&worker) { RecordsCursor::default() } else { cursor };
        let page = records::next_page(cursor, catalog);
        outbox.order(worker, Order::EarlierRecords(page));
    }

    /// A recovery on a working catalog can recall job names, and begins no new epoch to show that.
    pub fn note_recovery(&mut self, catalog: &Catalog) {
        self.lacking_records = catalog.roster().iter().map(|(worker, _)| worker).collect();
    }

    /// Whether this is the worker's first session since the catalog was last lost.
    pub fn is_first_since_recovery(&self, worker: WorkerId, catalog: &Catalog) -> bool {
        self.epochs.get(&worker).is_some_and(|&epoch| epoch < catalog.recovery().epoch())
    }

    pub fn end(&mut self, worker: WorkerId, fleet: &mut Fleet, outbox: &mut Outbox) {
        self.epochs.remove(&worker);
        self.welcomed.remove(&worker);
        self.addresses.release(worker);
        fleet.disconnect(worker);
        outbox.end_session(worker);
    }

    pub fn announce_newcomers(&mut self, catalog: &Catalog, outbox: &mut Outbox) {
        peers(catalog, self.newcomers.drain(..)).into_iter().for_each(|it| outbox.broadcast(it));
    }
}
