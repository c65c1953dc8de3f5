//! The orders that tell workers what the catalog says of the cluster itself. Each is sent at the start
//! of a session, and again when it changes.

use std::sync::Arc;

use lazyjoin_catalog::Catalog;
use lazyjoin_model::{Address, Membership, WorkerId};
use lazyjoin_protocol::session::Order;

pub fn coordinators(membership: &Membership) -> Order {
    Order::Coordinators(membership.addresses().cloned().collect())
}

pub fn revocations(catalog: &Catalog) -> Order {
    Order::Revoked(catalog.keys().revoked().collect())
}

/// A catalog that awaits recovery may lack workers, and must not erase the record of them.
pub fn members(catalog: &Catalog) -> Order {
    let all = addressed(catalog, catalog.roster().stable());
    if catalog.needs_recovery() { Order::Peers(all) } else { Order::Members(all) }
}

/// At most one order for the stable ones among these workers, and one for the others.
pub fn peers(catalog: &Catalog, workers: impl Iterator<Item = WorkerId>) -> Vec<Order> {
    let (ephemeral, stable): (Vec<_>, Vec<_>) =
        workers.partition(|&it| catalog.roster()[it].site.is_ephemeral());
    let list = |workers: Vec<_>| (!workers.is_empty()).then(|| addressed(catalog, workers));
    list(stable)
        .map(Order::Peers)
        .into_iter()
        .chain(list(ephemeral).map(Order::EphemeralPeers))
        .collect()
}

fn addressed(
    catalog: &Catalog,
    workers: impl IntoIterator<Item = WorkerId>,
) -> Arc<[(WorkerId, Address)]> {
    workers.into_iter().map(|id| (id, catalog.roster()[id].address.clone())).collect()
}
