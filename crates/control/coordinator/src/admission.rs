//! Admission control: keeps clients, and above all readers, from starving the workers and each
//! other.
//!
//! One thread makes every decision, and a request about a table of a million files keeps it busy
//! for a moment. So each role's reads reach it a few at a time, however many connections it opens.
//! The threads for I/O also carry the workers' sessions, so large messages are coded on others.

use std::sync::Arc;

use lazyjoin_leader::check_schemas;
use lazyjoin_model::KeyInfo;
use lazyjoin_protocol::client::{Refusal, Reply, Request};
use lazyjoin_protocol::sizes::encoded_bytes;
use lazyjoin_wire::{Role, Share, Shares, WireError, decode_within};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

/// Any further connection is closed, and its client tries again. These limits leave most of a
/// coordinator's connections to workers.
const READERS_MAX: usize = 1024;
const WRITERS_MAX: usize = 2048;
/// The memory for the large messages of one role: for its requests until they are answered, and
/// apart from that for its replies until they are sent. Each has room for the largest.
const REQUEST_BYTES_MAX: usize = 256 << 20;
const READERS_REQUEST_BYTES_MAX: usize = 32 << 20;
const REPLY_BYTES_MAX: usize = 512 << 20;
/// A message up to this size is bounded by the number of connections, and waits for no memory.
const SMALL_MESSAGE_BYTES: usize = 32 << 10;
/// A decoded request may take so many times its size, and a little more, up to a limit. The densest
/// that is real, a list of files that all have the same delete files, takes up to 14 times.
const DECODED_EXPANSION: usize = 16;
const DECODED_BYTES_MIN: usize = 1 << 20;
const DECODED_BYTES_MAX: usize = 512 << 20;
/// A role's budget for its decoded requests is so many times that for the encoded ones. The largest
/// then need not wait for every small one.
const DECODED_BUDGET_FACTOR: usize = 3;
/// A request up to this size waits for no memory to be decoded.
const SMALL_REQUEST_BYTES: usize = 4 << 10;
/// How many reads of one role are being answered at once.
const READERS_READS_AT_ONCE: usize = 4;
const READS_AT_ONCE: usize = 8;
/// How many large replies to one role are being encoded at once.
const ENCODINGS_AT_ONCE: usize = 2;
/// This applies to every role. Each dry run has workers read up to 96 files.
/// The others wait here, where they cost the leader nothing.
const DRY_RUNS_AT_ONCE: usize = 4;
const SCHEMA_CHECKS_AT_ONCE: usize = 2;

pub(crate) struct Admission {
    readers: RoleBudget,
    clients: RoleBudget,
    /// For operators' commands, which come with a node's key.
    nodes: RoleBudget,
    dry_runs: Shares,
    schema_checks: Arc<Semaphore>,
}

struct RoleBudget {
    connections: Shares,
    request_bytes: Shares,
    decoded_bytes: Shares,
    reply_bytes: Shares,
    reads: Shares,
    encodings: Semaphore,
}

impl Admission {
    pub fn new() -> Admission {
        let budget = |connections, request_bytes: usize, reads| RoleBudget {
            connections: Shares::with_reserve(connections),
            request_bytes: Shares::with_reserve(request_bytes),
            decoded_bytes: Shares::with_reserve(DECODED_BUDGET_FACTOR * request_bytes),
            reply_bytes: Shares::with_reserve(REPLY_BYTES_MAX),
            reads: Shares::in_turns(reads),
            encodings: Semaphore::new(ENCODINGS_AT_ONCE),
        };
        Admission {
            readers: budget(READERS_MAX, READERS_REQUEST_BYTES_MAX, READERS_READS_AT_ONCE),
            clients: budget(WRITERS_MAX, REQUEST_BYTES_MAX, READS_AT_ONCE),
            nodes: budget(WRITERS_MAX, REQUEST_BYTES_MAX, READS_AT_ONCE),
            dry_runs: Shares::in_turns(DRY_RUNS_AT_ONCE),
            schema_checks: Semaphore::new(SCHEMA_CHECKS_AT_ONCE).into(),
        }
    }

    /// Returns a permit to hold while the client is connected, or `None` if there are too many
    /// clients.
    pub fn connection(&self, key: Option<&KeyInfo>) -> Option<Share> {
        self.budget(key).connections.try_take(key, 1)
    }

    /// Waits for the memory to read a request of this size.
    pub async fn request_memory(&self, key: Option<&KeyInfo>, bytes: usize) -> Option<Share> {
        Some(self.budget(key).request_bytes.take(key, charge(bytes)?).await)
    }

    /// Waits for the memory to decode a request of this size. Call it once the request has arrived,
    /// so that a slow sender holds none.
    pub async fn decoded_memory(&self, key: Option<&KeyInfo>, bytes: usize) -> Option<Share> {
        let budget = Some(self.budget(key)).filter(|_| bytes > SMALL_REQUEST_BYTES)?;
        Some(budget.decoded_bytes.take(key, charge(decoded_bytes_max(bytes))?).await)
    }

    /// Waits for the memory to pass on a reply of this size.
    pub async fn reply_memory(&self, key: Option<&KeyInfo>, bytes: usize) -> Option<Share> {
        Some(self.budget(key).reply_bytes.take(key, charge(bytes)?).await)
    }

    /// Returns the reply's frame, and the memory to hold while it is sent. It returns `None` if too
    /// many of this role have asked for large replies and are not taking them.
    pub async fn encode(
        &self,
        key: Option<&KeyInfo>,
        reply: Reply,
    ) -> Option<(Vec<u8>, Option<Share>)> {
        if let Ok(frame) = postcard::to_slice(&reply, &mut vec![0; SMALL_MESSAGE_BYTES]) {
            return Some((frame.to_vec(), None));
        }
        let budget = self.budget(key);
        let _turn = budget.encodings.acquire().await;
        let (bytes, reply) = spawn_blocking(|| (encoded_bytes(&reply), reply)).await.ok()?;
        let memory = budget.reply_bytes.try_take(key, charge(bytes)?);
        let frame = memory.is_some().then(|| Vec::with_capacity(bytes));
        let frame = spawn_blocking(move || postcard::to_io(&reply, frame?).ok());
        Some((frame.await.ok()??, memory))
    }

    /// Returns the request if any schemas in it are sound. They are decoded on another thread.
    pub async fn check_schemas(&self, request: Request) -> Result<Request, Refusal> {
        if !matches!(request, Request::Loaded { .. } | Request::Listed { .. }) {
            return Ok(request);
        }
        let turn = self.schema_checks.clone().acquire_owned().await;
        let checked = spawn_blocking(move || {
            let _turn = turn;
            check_schemas(&request).map(|()| request)
        });
        let checked = checked.await.map_err(|_| Refusal::NotLeader { leader: None })?;
        checked.map_err(|failure| failure.abridged().into())
    }

    fn budget(&self, key: Option<&KeyInfo>) -> &RoleBudget {
        match key.map_or(Role::Node, |it| it.role) {
            Role::Reader => &self.readers,
            Role::Client => &self.clients,
            Role::Node => &self.nodes,
        }
    }

    /// Waits for a permit to hold until the reply is encoded, if the request needs one. Keys take turns.
    pub async fn turn(&self, key: Option<&KeyInfo>, request: &Request) -> Option<Share> {
        let turns = match request {
            _ if request.dry_run().is_some() => &self.dry_runs,
            // A poll costs next to nothing, and would hold its permit while it waits for its job.
            Request::Job { .. } => return None,
            _ if request.is_read_only() => &self.budget(key).reads,
            _ => return None,
        };
        Some(turns.take(key, 1).await)
    }
}

/// Decodes a request within what [`Admission::decoded_memory`] has charged for it.
pub(crate) async fn decode(frame: impl AsRef<[u8]> + Send + 'static) -> Result<Request, WireError> {
    let bytes = frame.as_ref().len();
    let decode = move || decode_within(frame.as_ref(), decoded_bytes_max(bytes));
    match bytes {
        ..=SMALL_MESSAGE_BYTES => decode(),
        _ => spawn_blocking(decode).await.unwrap_or(Err(WireError::Closed)),
    }
}

fn decoded_bytes_max(bytes: usize) -> usize {
    (DECODED_BYTES_MIN + DECODED_EXPANSION * bytes).min(DECODED_BYTES_MAX)
}

/// What a message of this size takes from a budget, if anything.
fn charge(bytes: usize) -> Option<u32> {
    (bytes > SMALL_MESSAGE_BYTES).then(|| bytes.try_into().unwrap_or(u32::MAX))
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use lazyjoin_model::KeyId;

    use super::*;

    /// Each is another key, so that only the role's budget holds it back.
    fn any(role: Role) -> KeyInfo {
        KeyInfo { role, ..KeyInfo::unseen(KeyId(rand::random())) }
    }

    #[test]
    fn a_reader_cannot_make_a_coordinator_hold_more_than_its_budget() {
        let admission = Admission::new();
        let read = |role, bytes| {
            let key = any(role);
            pin!(admission.request_memory(Some(&key), bytes))
                .poll(&mut Context::from_waker(Waker::noop()))
        };
        let held = Vec::from_iter((0..33).map(|_| read(Role::Reader, 1 << 20)));
        assert!(held[31].is_ready() && held[32].is_pending());
        assert!(read(Role::Reader, 100).is_ready() && read(Role::Client, 64 << 20).is_ready());
    }

    #[tokio::test]
    async fn no_role_can_make_a_coordinator_hold_more_replies_than_its_budget() {
        let admission = Admission::new();
        let reply = |bytes| Err(Refusal::NotReady("x".repeat(bytes)));
        let mut held = Vec::new();
        for role in [Role::Reader, Role::Client, Role::Node] {
            for _ in 0..8 {
                held.push(admission.encode(Some(&any(role)), reply(60 << 20)).await.unwrap().1);
            }
            assert!(admission.encode(Some(&any(role)), reply(60 << 20)).await.is_none());
            assert!(admission.encode(Some(&any(role)), reply(100)).await.is_some());
        }
    }

    #[test]
    fn requests_that_can_grow_when_they_are_decoded_take_turns() {
        let admission = Admission::new();
        let decode = |role, bytes| {
            let key = any(role);
            pin!(admission.decoded_memory(Some(&key), bytes))
                .poll(&mut Context::from_waker(Waker::noop()))
        };
        let largest = [60 << 20; 2].map(|bytes| decode(Role::Client, bytes));
        assert!(largest[0].is_ready() && largest[1].is_pending());
        assert!(decode(Role::Client, 1 << 20).is_ready());

        let held = Vec::from_iter((0..65).map(|_| decode(Role::Reader, 32 << 10)));
        assert!(held[63].is_ready() && held[64].is_pending());
        assert!(decode(Role::Reader, 100).is_ready());
    }
}
