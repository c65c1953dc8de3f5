//! What the parts of the dispatcher have in common: the means to start work and to report on it.

use std::sync::Arc;

use lazyjoin_budget::pulling::{Limits, Pulling};
use lazyjoin_model::{Address, JobId, WorkerId};
use lazyjoin_protocol::session::{Event, JobEvent, PeerList};

use super::outbox::Outbox;
use super::spawner::Spawner;
use crate::node::Node;
use crate::quota::Reservation;
use crate::transfer::Peer;

pub struct Context {
    pub node: Arc<Node>,
    pub spawner: Spawner,
    pub outbox: Outbox,
    /// Schedules the pulls of all jobs together, since they share one inbound link.
    pub pulling: Pulling,
    /// For [`Pulling::borrowed_bytes`].
    pub pull_buffers: Reservation,
    /// Absent until the first session begins.
    pub me: Option<WorkerId>,
    serial: u64,
}

impl Context {
    pub fn new(node: Arc<Node>) -> Context {
        let pulling = Pulling::new(Limits {
            block_bytes_max: node.budget.capacity().block_bytes_max,
            block_memory_bytes: node.budget.blocks.memory_bytes,
            wanted_splits_max: node.budget.wanted_splits_max,
            early_task_bytes_max: node.budget.early_task_bytes_max(),
            local_pulls: node.budget.merges,
            joins: node.budget.workspaces,
        });
        let (spawner, outbox) = Default::default();
        let pull_buffers = node.spools.memory.charge(0);
        Context { node, spawner, outbox, pulling, pull_buffers, me: None, serial: 0 }
    }

    pub fn report(&mut self, job: JobId, event: JobEvent) {
        self.outbox.send(Event::Job(job, event));
    }

    /// Numbers scans and tasks in the order of their arrival, across all jobs.
    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn cluster_workers(&self) -> usize {
        self.node.peers.count()
    }

    /// Notes where these peers are, and returns their addresses.
    pub fn set_addresses(&mut self, peers: &PeerList) -> Vec<Address> {
        let peers = peers.unpack();
        for (peer, address) in &peers {
            if self.node.peers.insert(*peer, address.clone()).is_some_and(|old| old != *address) {
                self.node.connections.forget(*peer);
            }
        }
        peers.into_iter().map(|(_, address)| address).collect()
    }

    pub fn peer(&self, id: WorkerId) -> Peer {
        Peer { failures: self.pulling.failures(id), ..self.node.peers.get(id) }
    }
}
