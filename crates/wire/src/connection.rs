//! An established connection, whose peer has proved its role.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::quic::Stream;
use crate::socket::{Sent, Socket, Transport};
use crate::{Cap, Meter, Purpose, Receiver, Role, Sender, Unacknowledged, WireError};

/// A [`Sender`] and a [`Receiver`], whose methods say what each promises. Nothing here times out:
/// only the caller knows how long its peer may take.
pub struct Connection {
    sender: Sender,
    receiver: Receiver,
    carrier: Carrier,
    peer: Peer,
}

enum Carrier {
    Socket(Arc<Socket>),
    Stream(Arc<Stream>),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Peer {
    pub address: SocketAddr,
    pub role: Role,
    pub purpose: Purpose,
}

impl Connection {
    pub(crate) fn new(transport: Box<dyn Transport>, socket: Arc<Socket>, peer: Peer) -> Self {
        let (read, write) = tokio::io::split(transport);
        let sender = Sender::new(write, Some(socket.clone()));
        Self { sender, receiver: Receiver::new(read), carrier: Carrier::Socket(socket), peer }
    }

    pub(crate) fn over_stream(
        transport: Box<dyn Transport>,
        stream: Arc<Stream>,
        peer: Peer,
    ) -> Self {
        let (read, write) = tokio::io::split(transport);
        let sender = Sender::new(write, None);
        Self { sender, receiver: Receiver::new(read), carrier: Carrier::Stream(stream), peer }
    }

    /// Whether it is a QUIC stream, which carries one request.
    pub fn is_stream(&self) -> bool {
        matches!(self.carrier, Carrier::Stream(_))
    }

    /// Lets a stream's end travel with its last bytes.
    pub fn finish_stream(&self) {
        if let Carrier::Stream(stream) = &self.carrier {
            stream.finish();
        }
    }

    /// Ends if a peer that should say nothing speaks or hangs up.
    pub async fn interruption(&mut self) -> Result<(), WireError> {
        match &self.carrier {
            Carrier::Socket(_) => self.receiver.recv_bytes().await.map(drop),
            Carrier::Stream(stream) => {
                stream.stopped().await.map(drop).map_err(|_| WireError::Closed)
            }
        }
    }

    /// The role of the peer.
    pub fn role(&self) -> Role {
        self.peer.role
    }

    pub fn purpose(&self) -> Purpose {
        self.peer.purpose
    }

    pub fn peer_address(&self) -> SocketAddr {
        self.peer.address
    }

    /// From now on counts this connection's bytes on `meter`, and on no earlier one.
    pub fn attach_meter(&self, meter: Meter) {
        match &self.carrier {
            Carrier::Socket(socket) => socket.attach_meter(meter),
            Carrier::Stream(stream) => *stream.meter.lock().unwrap() = Some(meter),
        }
    }

    /// From now on this connection's bytes count against `cap`. Only the first call has an effect.
    pub fn attach_cap(&self, cap: &Cap) {
        if let Carrier::Socket(socket) = &self.carrier {
            socket.attach_cap(cap);
        }
    }

    pub fn unacknowledged(&self) -> Unacknowledged {
        Unacknowledged(match &self.carrier {
            Carrier::Socket(socket) => Sent::Socket(Arc::downgrade(socket)),
            Carrier::Stream(stream) => {
                Sent::Stream(futures::future::maybe_done(stream.stopped()).into())
            }
        })
    }

    pub fn set_frame_limit(&mut self, bytes_max: usize) {
        self.receiver.set_frame_limit(bytes_max);
    }

    pub fn split(self) -> (Sender, Receiver) {
        (self.sender, self.receiver)
    }

    /// Both halves at once, for a connection that stays whole.
    pub fn halves(&mut self) -> (&mut Sender, &mut Receiver) {
        (&mut self.sender, &mut self.receiver)
    }

    pub async fn send<T: Serialize + ?Sized>(&mut self, message: &T) -> Result<(), WireError> {
        self.sender.send(message).await
    }

    pub async fn send_bytes(&mut self, frame: &[u8]) -> Result<(), WireError> {
        self.sender.send_bytes(frame).await
    }

    pub fn queue<T: Serialize + ?Sized>(&mut self, message: &T) -> Result<(), WireError> {
        self.sender.queue(message)
    }

    pub fn queue_bytes(&mut self, frame: &[u8]) -> Result<(), WireError> {
        self.sender.queue_bytes(frame)
    }

    pub async fn flush(&mut self) -> Result<(), WireError> {
        self.sender.flush().await
    }

    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<T, WireError> {
        self.receiver.recv().await
    }

    pub async fn recv_bytes(&mut self) -> Result<Bytes, WireError> {
        self.receiver.recv_bytes().await
    }
}

impl fmt::Debug for Connection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Connection").field(&self.peer).finish()
    }
}
