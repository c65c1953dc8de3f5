//! Opening a connection, in two round trips: one for TCP, and one for the preamble and TLS
//! together.

use std::io;
use std::time::{Duration, SystemTime};

use lazyjoin_model::Address;
use rustls::CertificateError;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::connection::Peer;
use crate::keys::server_name;
use crate::preamble::{Preamble, PreambleReply};
use crate::socket::{Socket, Transport};
use crate::tls::TLS_BUFFER_BYTES_MAX;
use crate::{Connection, Purpose, Role, Security, WireError};

/// Long enough for several lost packets on a congested link.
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
        if self.key().is_some_and(|key| key.has_expired(SystemTime::now().into())) {
            return Err(WireError::KeyExpired);
        }
        // The future is boxed, so that a long-lived task that dials once does not keep room for a
        // handshake's state.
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
        let mut peer = Peer { address: stream.peer_addr()?, key: None, purpose };
        let socket = Socket::new(stream);
        socket.tune(purpose)?;

        let tls = self.tls();
        let mut opening =
            Preamble::new(purpose, tls.as_ref().map(|tls| tls.authority_tags[0])).0.to_vec();
        let handshake = tls.as_ref().map(|tls| {
            let connector = tls.connector.with_alpn(vec![purpose.alpn()]);
            connector.connect_with(server_name(Role::Node), socket.dialer_io(), |session| {
                session.set_buffer_limit(Some(TLS_BUFFER_BYTES_MAX));
                session.write_tls(&mut opening).expect("a vector takes any write");
            })
        });
        socket.io().write_all(&opening).await?;
        PreambleReply::decode(socket.read_exactly().await?, address)?;
        let transport: Box<dyn Transport> = match (handshake, &self.keyring, &tls) {
            (Some(handshake), Some(keyring), Some(tls)) => {
                let stream = handshake.await?;
                let key = keyring.admit(tls, stream.get_ref().1.peer_certificates(), &socket);
                peer.key = Some(key.map_err(io::Error::other)?.into());
                Box::new(stream)
            }
            _ => Box::new(socket.dialer_io()),
        };
        Ok(Connection::new(transport, socket, peer))
    }
}

/// Tells a refused certificate, which no retry can fix, from a network failure.
fn explain(cause: io::Error, address: Address) -> WireError {
    match cause.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(reason)) => match reason {
            CertificateError::Revoked => WireError::PeerKeyRevoked { address },
            CertificateError::Expired | CertificateError::ExpiredContext { .. } => {
                WireError::PeerKeyExpired { address }
            }
            _ => WireError::WrongKeys { address },
        },
        _ => WireError::Unreachable { address, cause },
    }
}
