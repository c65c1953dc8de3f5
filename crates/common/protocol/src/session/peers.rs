//! The addresses of workers. A new leader sends all of them to every worker, so they are packed once.

use std::fmt;

use bytes::Bytes;
use lazyjoin_model::{Address, WorkerId};
use serde::{Deserialize, Serialize};

use crate::packed::{compress, decompress};

const PLAIN_BYTES_MAX: u64 = 16 << 20;

/// Clones share their bytes.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct PeerList(Bytes);

impl FromIterator<(WorkerId, Address)> for PeerList {
    fn from_iter<T: IntoIterator<Item = (WorkerId, Address)>>(peers: T) -> PeerList {
        let plain = postcard::to_stdvec(&Vec::from_iter(peers)).expect("addresses can be encoded");
        PeerList(compress(&plain))
    }
}

impl PeerList {
    /// A malformed list is empty.
    pub fn unpack(&self) -> Vec<(WorkerId, Address)> {
        let plain = decompress(&self.0, PLAIN_BYTES_MAX).unwrap_or_default();
        postcard::from_bytes(&plain).unwrap_or_default()
    }
}

impl fmt::Debug for PeerList {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.unpack().fmt(f)
    }
}

#[cfg(test)]
#[test]
fn thousands_of_addresses_take_a_few_bytes_each() {
    let peer = |id| (WorkerId(id), Address(format!("worker-{id}.joins.example:7400")));
    let peers = Vec::from_iter((0..4000).map(peer));
    let list = PeerList::from_iter(peers.clone());
    assert_eq!(list.unpack(), peers);
    assert!(list.0.len() < 5 * peers.len(), "they take {} bytes", list.0.len());
}
