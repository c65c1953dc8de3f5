//! Opening a connection, in two round trips: one for TCP, and one for the preamble and TLS together.

use std::io;
use std::time::Duration;

use lazyjoin_model::Address;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::connection::Peer;
use crate::preamble::{Preamble, Verdict};
use crate::security::TLS_BUFFER_BYTES_MAX;
use crate::socket::{Socket, Transport};
use crate::{Connection, Purpose, Role, Security, WireError};

/// Long enough for several lost packets on a crowded link.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);

impl Security {
    /// Connects to a node, giving up after [`CONNECT_TIMEOUT`].
    pub async fn connect(
        &self,
        address: &Address,
        purpose: Purpose,
    ) -> Result<Connection, WireError> {
        self.connect_within(address, purpose, CONNECT_TIMEOUT).await
    }

    pub async fn connect_within(
        &self,
        address: &Address,
        purpose: Purpose,
        limit: Duration,
    ) -> Result<Connection, WireError> {
        if !purpose.admits(self.role()) {
            return Err(WireError::Forbidden { role: self.role(), purpose });
        }
        // Boxed, so that a task that once dialled does not carry a handshake's state for life.
        match tokio::time::timeout(limit, Box::pin(self.dial(address, purpose))).await {
            Ok(Err(WireError::Io(cause))) => Err(explain(cause, address.clone())),
            Ok(outcome) => outcome,
            Err(_) => Err(WireError::TimedOut { address: address.clone(), limit }),
        }
    }

    pub(crate) async fn dial(
        &self,
        address: &Address,
        purpose: Purpose,
    ) -> Result<Connection, WireError> {
        let stream = TcpStream::connect(&address.0).await?;
        let peer = Peer { address: stream.peer_addr()?, role: Role::Node, purpose };
        let socket = Socket::new(stream);
        socket.tune(purpose)?;

        let mut opening = Preamble::new(purpose, self.knock()).0.to_vec();
        let handshake = self.tls.as_ref().map(|tls| {
            let connector = tls.connector.with_alpn(vec![purpose.alpn()]);
            connector.connect_with(Role::Node.server_name(), socket.io(), |session| {
                session.set_buffer_limit(Some(TLS_BUFFER_BYTES_MAX));
                session.write_tls(&mut opening).expect("a vector takes any write");
            })
        });
        socket.io().write_all(&opening).await?;
        Verdict::heed(socket.read_exactly().await?, address)?;
        let transport: Box<dyn Transport> = match handshake {
            Some(handshake) => Box::new(handshake.await?),
            None => Box::new(socket.io()),
        };
        Ok(Connection::new(transport, socket, peer))
    }
}

fn explain(cause: io::Error, address: Address) -> WireError {
    match cause.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) => WireError::WrongKeys { address },
        _ => WireError::Unreachable { address, cause },
    }
}
