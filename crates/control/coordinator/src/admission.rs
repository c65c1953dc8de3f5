//! Admission control: keeps clients, and above all readers, from starving the workers and each
//! other.
//!
//! One thread makes every decision, and a request about a table of a million files keeps it busy
//! for a moment. So readers' requests reach it a few at a time, however many connections they open.

use std::sync::Arc;

use lazyjoin_leader::check_schemas;
use lazyjoin_protocol::client::{Refusal, Reply, Request};
use lazyjoin_protocol::sizes::encoded_bytes;
use lazyjoin_wire::Role;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Any further connection is closed, and its client tries again. These limits leave most of a
/// coordinator's connections to workers.
const READERS_MAX: usize = 1024;
const WRITERS_MAX: usize = 2048;
/// The memory for the large messages of one role: for its requests until they are answered, and
/// apart from that for readers' replies until they are sent. Each has room for the largest.
const REQUEST_BYTES_MAX: usize = 256 << 20;
const READERS_REQUEST_BYTES_MAX: usize = 32 << 20;
const READERS_REPLY_BYTES_MAX: usize = 512 << 20;
/// A message up to this size is bounded by the number of connections, and waits for no memory.
const SMALL_MESSAGE_BYTES: usize = 32 << 10;
/// A list of empty or tiny strings takes about so many times its encoded size once it is decoded.
const DECODED_EXPANSION: usize = 32;
/// A role's budget for its decoded requests is so many times that for the encoded ones.
const DECODED_BUDGET_FACTOR: usize = 4;
/// A request up to this size waits for no memory to be decoded.
const SMALL_REQUEST_BYTES: usize = 4 << 10;
/// How many requests of readers reach the leader at once.
const REQUESTS_AT_ONCE: usize = 4;
/// This applies to every role. Each dry run has workers read up to 96 files.
/// The others wait here, where they cost the leader nothing.
const DRY_RUNS_AT_ONCE: usize = 4;
const SCHEMA_CHECKS_AT_ONCE: usize = 2;

pub(crate) struct Admission {
    readers: RoleBudget,
    clients: RoleBudget,
    /// For operators' commands, which come with a node's key.
    nodes: RoleBudget,
    readers_reply_bytes: Semaphore,
    requests: Semaphore,
    dry_runs: Semaphore,
    schema_checks: Arc<Semaphore>,
}

struct RoleBudget {
    connections: Semaphore,
    request_bytes: Semaphore,
    decoded_bytes: Semaphore,
    /// The largest requests are charged only this, so that they need not wait for every small one.
    decoded_charge_max: usize,
}

impl Admission {
    pub fn new() -> Admission {
        let budget = |connections, request_bytes: usize| RoleBudget {
            connections: Semaphore::new(connections),
            request_bytes: Semaphore::new(request_bytes),
            decoded_bytes: Semaphore::new(DECODED_BUDGET_FACTOR * request_bytes),
            decoded_charge_max: (DECODED_BUDGET_FACTOR - 1) * request_bytes,
        };
        Admission {
            readers: budget(READERS_MAX, READERS_REQUEST_BYTES_MAX),
            clients: budget(WRITERS_MAX, REQUEST_BYTES_MAX),
            nodes: budget(WRITERS_MAX, REQUEST_BYTES_MAX),
            readers_reply_bytes: Semaphore::new(READERS_REPLY_BYTES_MAX),
            requests: Semaphore::new(REQUESTS_AT_ONCE),
            dry_runs: Semaphore::new(DRY_RUNS_AT_ONCE),
            schema_checks: Semaphore::new(SCHEMA_CHECKS_AT_ONCE).into(),
        }
    }

    /// Returns a permit to hold while the client is connected, or `None` if there are too many
    /// clients.
    pub fn connection(&self, role: Role) -> Option<SemaphorePermit<'_>> {
        self.budget(role).connections.try_acquire().ok()
    }

    /// Waits for the memory to read a request of this size.
    pub async fn request_memory(&self, role: Role, bytes: usize) -> Option<SemaphorePermit<'_>> {
        self.budget(role).request_bytes.acquire_many(charge(bytes)?).await.ok()
    }

    /// Waits for the memory to decode a request of this size. Call it once the request has arrived,
    /// so that a slow sender holds none.
    pub async fn decoded_memory(&self, role: Role, bytes: usize) -> Option<SemaphorePermit<'_>> {
        let budget = Some(self.budget(role)).filter(|_| bytes > SMALL_REQUEST_BYTES)?;
        let bytes = (DECODED_EXPANSION * bytes).min(budget.decoded_charge_max);
        budget.decoded_bytes.acquire_many(charge(bytes)?).await.ok()
    }

    /// Returns the memory to hold while a reply is sent. It fails if too many readers have asked
    /// for large replies and are not taking them.
    pub fn reply_memory(
        &self,
        role: Role,
        reply: &Reply,
    ) -> Result<Option<SemaphorePermit<'_>>, Refusal> {
        let bytes = (role == Role::Reader).then(|| encoded_bytes(reply)).and_then(charge);
        let memory = bytes.map(|bytes| self.readers_reply_bytes.try_acquire_many(bytes));
        memory.transpose().map_err(|_| Refusal::NotReady("it is busy with other readers".into()))
    }

    /// Returns the request if any schemas in it are sound. They are decoded on another thread.
    pub async fn check_schemas(&self, request: Request) -> Result<Request, Refusal> {
        if !matches!(request, Request::Loaded { .. } | Request::Listed { .. }) {
            return Ok(request);
        }
        let turn = self.schema_checks.clone().acquire_owned().await;
        let checked = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            check_schemas(&request).map(|()| request)
        });
        let checked = checked.await.map_err(|_| Refusal::NotLeader { leader: None })?;
        checked.map_err(|failure| failure.abridged().into())
    }

    fn budget(&self, role: Role) -> &RoleBudget {
        match role {
            Role::Reader => &self.readers,
            Role::Client => &self.clients,
            Role::Node => &self.nodes,
        }
    }

    /// Waits for a permit to hold until the leader has replied, if the request needs one. Permits
    /// are given in the order of asking.
    pub async fn turn(&self, role: Role, request: &Request) -> Option<SemaphorePermit<'_>> {
        let turns = match request {
            Request::Forecast(_) => &self.dry_runs,
            _ if role != Role::Reader => return None,
            // A poll costs next to nothing, and would hold its permit while it waits for its job.
            Request::Job { .. } => return None,
            _ => &self.requests,
        };
        turns.acquire().await.ok()
    }
}

/// What a message of this size takes from a budget, if anything.
fn charge(bytes: usize) -> Option<u32> {
    (bytes > SMALL_MESSAGE_BYTES).then(|| bytes.try_into().unwrap_or(u32::MAX))
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    #[test]
    fn a_reader_cannot_make_a_coordinator_hold_more_than_its_budget() {
        let admission = Admission::new();
        let read = |role, bytes| {
            pin!(admission.request_memory(role, bytes))
                .poll(&mut Context::from_waker(Waker::noop()))
        };
        let held = Vec::from_iter((0..33).map(|_| read(Role::Reader, 1 << 20)));
        assert!(held[31].is_ready() && held[32].is_pending());
        assert!(read(Role::Reader, 100).is_ready() && read(Role::Client, 64 << 20).is_ready());

        let reply = Err(Refusal::NotReady("x".repeat(60 << 20)));
        let held = Vec::from_iter((0..9).map(|_| admission.reply_memory(Role::Reader, &reply)));
        assert!(held[7].is_ok() && held[8].is_err());
        assert!(admission.reply_memory(Role::Client, &reply).is_ok());
    }

    #[test]
    fn requests_that_can_grow_when_they_are_decoded_take_turns() {
        let admission = Admission::new();
        let decode = |role, bytes| {
            pin!(admission.decoded_memory(role, bytes))
                .poll(&mut Context::from_waker(Waker::noop()))
        };
        let largest = [60 << 20; 2].map(|bytes| decode(Role::Client, bytes));
        assert!(largest[0].is_ready() && largest[1].is_pending());
        assert!(decode(Role::Client, 1 << 20).is_ready());

        let held = Vec::from_iter((0..129).map(|_| decode(Role::Reader, 32 << 10)));
        assert!(held[127].is_ready() && held[128].is_pending());
        assert!(decode(Role::Reader, 100).is_ready());
    }
}
