//! An established connection, whose peer has proved its role.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use lazyjoin_model::KeyInfo;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::socket::{Socket, Transport};
use crate::{Cap, Meter, Purpose, Receiver, Role, Sender, Unacknowledged, WireError};

/// A [`Sender`] and a [`Receiver`], which document the methods that this forwards. Nothing here
/// times out, because only the caller knows how long its peer may take.
pub struct Connection {
    sender: Sender,
    receiver: Receiver,
    socket: Arc<Socket>,
    peer: Peer,
}

#[derive(Clone, Debug)]
pub(crate) struct Peer {
    pub address: SocketAddr,
    /// Absent without TLS.
    pub key: Option<Box<KeyInfo>>,
    pub purpose: Purpose,
}

impl Connection {
    pub(crate) fn new(transport: Box<dyn Transport>, socket: Arc<Socket>, peer: Peer) -> Self {
        let (read, write) = tokio::io::split(transport);
        let sender = Sender::new(write, socket.clone());
        Self { sender, receiver: Receiver::new(read), socket, peer }
    }

    /// The role of the peer.
    pub fn role(&self) -> Role {
        self.key().map_or(Role::Node, |key| key.role)
    }

    /// The key of the peer. There is none without TLS.
    pub fn key(&self) -> Option<&KeyInfo> {
        self.peer.key.as_deref()
    }

    pub fn purpose(&self) -> Purpose {
        self.peer.purpose
    }

    /// From now on counts this connection's bytes on `meter`, and on no earlier one.
    pub fn attach_meter(&self, meter: Meter) {
        self.socket.attach_meter(meter);
    }

    /// From now on this connection's bytes count against `cap`. Only the first call has an effect.
    pub fn attach_cap(&self, cap: &Cap) {
        self.socket.attach_cap(cap);
    }

    pub fn unacknowledged(&self) -> Unacknowledged {
        Unacknowledged(Arc::downgrade(&self.socket))
    }

    pub fn set_frame_limit(&mut self, bytes_max: usize) {
        self.receiver.set_frame_limit(bytes_max);
    }

    pub fn split(self) -> (Sender, Receiver) {
        (self.sender, self.receiver)
    }

    pub async fn send<T: Serialize + ?Sized>(&mut self, message: &T) -> Result<(), WireError> {
        self.sender.send(message).await
    }

    pub async fn send_bytes(&mut self, frame: &[u8]) -> Result<(), WireError> {
        self.sender.send_bytes(frame).await
    }

    pub async fn send_parts(&mut self, head: &[u8], tail: &[u8]) -> Result<(), WireError> {
        self.sender.send_parts(head, tail).await
    }

    pub fn queue<T: Serialize + ?Sized>(&mut self, message: &T) -> Result<(), WireError> {
        self.sender.queue(message)
    }

    pub fn queued_bytes(&self) -> usize {
        self.sender.queued_bytes()
    }

    pub async fn flush(&mut self) -> Result<(), WireError> {
        self.sender.flush().await
    }

    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<T, WireError> {
        self.receiver.recv().await
    }

    pub async fn next_frame_bytes(&mut self) -> Result<usize, WireError> {
        self.receiver.next_frame_bytes().await
    }

    pub async fn recv_bytes(&mut self) -> Result<Bytes, WireError> {
        self.receiver.recv_bytes().await
    }
}

impl fmt::Debug for Connection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Peer { address, purpose, .. }, role) = (&self.peer, self.role());
        write!(f, "Connection({address}, {role}, {purpose:?})")
    }
}
