//! Small byte strings that a worker offers to the others under a number, for as long as their owner
//! keeps them.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use bytes::Bytes;
use lazyjoin_model::WorkerId;
use lazyjoin_protocol::data::DataRequest;

use crate::node::Node;
use crate::pool::lock;
use crate::transfer::Peer;

/// The pause before a peer is asked again, which doubles.
const PAUSE_MIN: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Postings(Mutex<HashMap<u64, Weak<Bytes>>>);

/// Dropping it withdraws the bytes.
pub type Posting = Arc<Bytes>;

impl Postings {
    pub fn post(&self, number: u64, bytes: Bytes) -> Posting {
        let (posting, mut posted) = (Arc::new(bytes), lock(&self.0));
        posted.retain(|_, it| it.strong_count() > 0);
        posted.insert(number, Arc::downgrade(&posting));
        posting
    }

    /// Empty if nothing has that number.
    pub fn get(&self, number: u64) -> Bytes {
        let posting = lock(&self.0).get(&number).and_then(Weak::upgrade);
        posting.as_deref().cloned().unwrap_or_default()
    }
}

/// Asks until `accept` takes what the peer has posted. The caller sets the limit.
pub async fn fetch<T>(
    node: &Node,
    from: WorkerId,
    number: u64,
    accept: impl Fn(Bytes) -> Option<T>,
) -> T {
    let mut pause = PAUSE_MIN;
    loop {
        // The wait for so few bytes says nothing about a link.
        let peer = Peer { weight: 0.0, ..node.peers.get(from) };
        let bytes = node.connections.bytes(&peer, &DataRequest::Posted(number)).await;
        if let Some(found) = bytes.ok().filter(|it| !it.is_empty()).and_then(&accept) {
            return found;
        }
        tokio::time::sleep(pause).await;
        pause = (2 * pause).min(PAUSE_MAX);
    }
}
