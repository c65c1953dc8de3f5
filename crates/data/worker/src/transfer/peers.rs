//! The addresses of the other workers, by their ids in the roster.

use std::collections::HashMap;
use std::sync::Mutex;

use lazyjoin_model::{Address, WorkerId};

use super::Peer;
use crate::pool::lock;

#[derive(Default)]
pub struct Peers(Mutex<HashMap<WorkerId, Address>>);

impl Peers {
    /// Returns the address that the id had before.
    pub fn insert(&self, id: WorkerId, address: Address) -> Option<Address> {
        lock(&self.0).insert(id, address)
    }

    pub fn ids(&self) -> Vec<WorkerId> {
        lock(&self.0).keys().copied().collect()
    }

    pub fn count(&self) -> usize {
        lock(&self.0).len()
    }

    /// The peer, as one that has not failed.
    pub fn get(&self, id: WorkerId) -> Peer {
        let addresses = lock(&self.0);
        let (address, cluster_workers) = (addresses.get(&id).cloned(), addresses.len());
        Peer { id, address, failures: 0, cluster_workers, weight: 1.0 }
    }
}
