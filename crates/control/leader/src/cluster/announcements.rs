//! The orders that tell workers what the catalog says of the cluster itself. Each is sent at the start
//! of a session, and again when it changes.

use lazyjoin_catalog::Catalog;
use lazyjoin_model::{Membership, Roster, WorkerId};
use lazyjoin_protocol::session::{Order, PeerList};

/// The orders that give a new session the address of every worker. They are made once for each
/// roster, since all sessions begin together after a change of leader.
#[derive(Default)]
pub struct Directory {
    roster: Roster,
    needs_recovery: bool,
    orders: Vec<Order>,
}

impl Directory {
    pub fn orders(&mut self, catalog: &Catalog) -> &[Order] {
        let (roster, needs_recovery) = (catalog.roster(), catalog.needs_recovery());
        if (&self.roster, self.needs_recovery) != (roster, needs_recovery) {
            let ephemeral = roster.iter().filter(|it| it.1.site.is_ephemeral());
            let mut orders = vec![members(catalog)];
            orders.extend(peers(catalog, ephemeral.map(|it| it.0)));
            *self = Directory { roster: roster.clone(), needs_recovery, orders };
        }
        &self.orders
    }
}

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

fn addressed(catalog: &Catalog, workers: impl IntoIterator<Item = WorkerId>) -> PeerList {
    workers.into_iter().map(|id| (id, catalog.roster()[id].address.clone())).collect()
}
