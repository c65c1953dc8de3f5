//! Calls to another coordinator, and the last status that it gave.
//!
//! Each call has a connection to itself, so a heartbeat never waits behind a snapshot. If the
//! other coordinator accepts no connections but can make them, it opens some for these calls.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use lazyjoin_model::{Address, Membership};
use lazyjoin_wire::{Connection, Purpose, Security, WireError};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::clock;
use crate::message::{FRAME_BYTES_MAX, Reply, Request, Status};
use crate::store::encode;

/// A call may take this long, plus the time to send it at [`BYTES_PER_SECOND_MIN`].
const CALL_TIME_MIN: Duration = Duration::from_secs(3);
const BYTES_PER_SECOND_MIN: u64 = 256 << 10;
const ATTACHMENT_FRAME_BYTES: usize = 1 << 20;
const IDLE_CONNECTIONS_MAX: usize = 8;
/// Enough for a status, a heartbeat, an append and a barrier at once.
const REVERSE_CONNECTIONS_MIN: usize = 4;
pub(crate) const STATUS_AGE_MAX: Duration = Duration::from_millis(1500);

pub(crate) struct Peer {
    pub address: Address,
    security: Security,
    idle: Mutex<Vec<Connection>>,
    /// Whether the latest call that needed a new connection is without an answer.
    cannot_connect: AtomicBool,
    /// Its latest status, with when that was asked for, by the lease's [`clock`], and when it arrived.
    heard: Mutex<Option<([Instant; 2], Status)>>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum CallError {
    #[error(transparent)]
    Wire(#[from] WireError),
    #[error("it was started with other --peers, or its --data is of another cluster")]
    OtherMembership(Membership),
    #[error("it advertises itself as {0}, and must be named so")]
    OtherAddress(Address),
    #[error("it is not ready, or has a new node id")]
    Absent,
}

impl CallError {
    pub fn is_misconfiguration(&self) -> bool {
        match self {
            Self::Wire(error) => error.is_misconfiguration(),
            Self::OtherMembership(_) | Self::OtherAddress(_) => true,
            Self::Absent => false,
        }
    }
}

impl Peer {
    pub fn new(address: Address, security: Security) -> Self {
        let (idle, cannot_connect, heard) = Default::default();
        Self { address, security, idle, cannot_connect, heard }
    }

    pub fn needs_connections(&self) -> bool {
        self.cannot_connect.load(Relaxed) && self.idle.lock().len() < REVERSE_CONNECTIONS_MIN
    }

    /// Keeps a connection for a later call.
    pub fn keep(&self, connection: Connection) {
        let mut idle = self.idle.lock();
        if idle.len() < IDLE_CONNECTIONS_MAX {
            idle.push(connection);
        }
    }

    /// Opens a connection on which the peer may call the coordinator at `own`.
    pub async fn open_reverse(&self, own: &Address) -> Result<Connection, WireError> {
        let mut connection =
            self.security.connect_within(&self.address, Purpose::Quorum, CALL_TIME_MIN).await?;
        connection.send(&Request::Reverse(own.clone())).await?;
        Ok(connection)
    }

    /// Its status, if it has answered lately.
    pub fn status(&self) -> Option<Status> {
        let heard = self.heard.lock();
        let ([_, at], status) = heard.as_ref()?;
        (at.elapsed() < STATUS_AGE_MAX).then(|| status.clone())
    }

    /// The same with the time of the question, unless the answer may have waited through a pause.
    pub fn prompt_status(&self) -> Option<(Instant, Status)> {
        let ([asked_at, _], status) = self.heard.lock().clone()?;
        (clock::now() - asked_at < STATUS_AGE_MAX).then_some((asked_at, status))
    }

    pub fn record_status(&self, asked_at: Instant, status: Option<Status>) {
        *self.heard.lock() = status.map(|status| ([asked_at, Instant::now()], status));
    }

    pub async fn ask_status(&self, membership: &Membership) -> Result<Status, CallError> {
        match self.call(&Request::Status(membership.clone()), &[]).await? {
            // One process must not answer for two seats, under two names.
            Reply::Status(status) => match membership.members.get(status.node_id.member()) {
                Some(Some(seated)) if *seated == self.address => Ok(*status),
                Some(Some(seated)) => Err(CallError::OtherAddress(seated.clone())),
                _ => Err(CallError::Absent),
            },
            Reply::OtherMembership(theirs) => Err(CallError::OtherMembership(theirs)),
            _ => Err(CallError::Absent),
        }
    }

    /// Sends `request`, followed by `attachment`, which is empty except for a snapshot.
    pub async fn call(&self, request: &Request, attachment: &[u8]) -> Result<Reply, WireError> {
        let request = encode(request);
        let bytes = (request.len() + attachment.len()) as u64;
        let limit = CALL_TIME_MIN + Duration::from_secs(bytes / BYTES_PER_SECOND_MIN);
        let timed_out = |_| Err(io::Error::from(io::ErrorKind::TimedOut).into());
        let idle = self.idle.lock().pop();
        let was_open = idle.is_some();
        let exchange = self.exchange(idle, &request, attachment);
        let reply = timeout(limit, exchange).await.unwrap_or_else(timed_out);
        if reply.is_err() && was_open {
            // Whatever broke this connection has probably broken the others.
            self.idle.lock().clear();
        }
        reply
    }

    async fn exchange(
        &self,
        idle: Option<Connection>,
        request: &[u8],
        attachment: &[u8],
    ) -> Result<Reply, WireError> {
        let is_new = idle.is_none();
        self.cannot_connect.fetch_or(is_new, Relaxed);
        let mut connection = match idle {
            Some(connection) => connection,
            None => self.security.connect(&self.address, Purpose::Quorum).await?,
        };
        connection.set_frame_limit(FRAME_BYTES_MAX);
        connection.send_bytes(request).await?;
        for frame in attachment.chunks(ATTACHMENT_FRAME_BYTES) {
            connection.send_bytes(frame).await?;
        }
        let reply = connection.recv().await?;
        self.cannot_connect.fetch_and(!is_new, Relaxed);
        self.keep(connection);
        Ok(reply)
    }
}
