//! The orders that tell workers what the catalog says of the cluster itself. Each is sent at the start
//! of a session, and again when it changes.

use lazyjoin_catalog::Catalog;
use lazyjoin_model::{Membership, WorkerId};
use lazyjoin_protocol::session::Order;

pub fn coordinators(membership: &Membership) -> Order {
    Order::Coordinators(membership.addresses().cloned().collect())
}

pub fn revocations(catalog: &Catalog) -> Order {
    Order::Revoked(catalog.keys().revoked().collect())
}

/// A catalog that awaits recovery may lack workers, and must not erase the record of them.
pub fn members(catalog: &Catalog) -> Order {
    let all = catalog.roster().iter().map(|(id, it)| (id, it.address.clone())).collect();
    if catalog.needs_recovery() { Order::Peers(all) } else { Order::Members(all) }
}

pub fn peers(catalog: &Catalog, workers: impl Iterator<Item = WorkerId>) -> Order {
    Order::Peers(workers.map(|id| (id, catalog.roster()[id].address.clone())).collect())
}
