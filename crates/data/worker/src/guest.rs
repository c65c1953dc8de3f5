//! What a gateway needs to know of the worker in whose process it runs.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use lazyjoin_model::Address;
use lazyjoin_protocol::Fault;

use crate::node::Node;

#[derive(Clone)]
pub struct Guest(pub(crate) Arc<Node>);

impl Guest {
    /// Fails unless the worker has lately heard from a leader, and so knows which keys are revoked.
    pub async fn await_leader(&self) -> Result<(), Fault> {
        self.0.authorizer.await_lease().await
    }

    /// Those that a leader last named to the worker, even before its restart.
    pub fn coordinators(&self) -> Vec<Address> {
        self.0.coordinators.named()
    }

    pub fn cluster_has_joins(&self) -> bool {
        self.0.cluster_has_joins.load(Relaxed)
    }

    /// Waits until `--bandwidth` allows so many bytes to be fetched and passed on.
    pub async fn pay(&self, bytes: usize) {
        self.0.connections.pay(bytes, bytes).await
    }
}
