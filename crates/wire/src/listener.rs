//! Accepting connections on a network shared with strangers.
//!
//! A connection sits in one lobby until its preamble has been judged, and in a second during the
//! handshake. Only one that knows the cluster's knock reaches the second, so no flood of strangers
//! can push out an honest handshake, however slow its link.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use lazyjoin_model::Address;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::connection::Peer;
use crate::lobby::{Lobby, Seat};
use crate::preamble::{Preamble, Verdict};
use crate::security::TLS_BUFFER_BYTES_MAX;
use crate::socket::{Socket, Transport};
use crate::{CONNECT_TIMEOUT, Connection, Purpose, Role, Security, WireError, options};

/// Room in each lobby for every worker of the largest cluster at once.
const SEATS_MAX: u64 = 2048;
/// Neither lobby takes more than one part in this many of the process's descriptors.
const DESCRIPTOR_SHARE: u64 = 4;
const ACCEPT_RETRY_PAUSE: Duration = Duration::from_millis(5);

/// Dropping it closes the port, and every connection that has not been accepted yet.
pub struct Listener {
    address: SocketAddr,
    admitted: mpsc::Receiver<Connection>,
    acceptor: JoinSet<()>,
}

impl Listener {
    pub async fn bind(address: &Address, security: Security) -> Result<Self, WireError> {
        let failed = |cause| WireError::Bind { address: address.clone(), cause };
        let listener = listen(address).await.map_err(failed)?;
        let address = listener.local_addr().map_err(failed)?;
        let seats = (options::descriptor_limit() / DESCRIPTOR_SHARE).clamp(1, SEATS_MAX) as usize;
        let (admit, admitted) = mpsc::channel(16);
        let door =
            Door { security, strangers: Lobby::new(seats), handshakes: Lobby::new(seats), admit };
        let mut acceptor = JoinSet::new();
        acceptor.spawn(Arc::new(door).accept_all(listener));
        Ok(Self { address, admitted, acceptor })
    }

    /// The address really bound, which tells the port when port 0 was asked for.
    pub fn local_address(&self) -> Address {
        Address(self.address.to_string())
    }

    /// The next connection whose peer may use the purpose that it asked for. Cancel-safe.
    pub async fn accept(&mut self) -> Connection {
        self.admitted.recv().await.expect("the acceptor lives as long as the listener")
    }

    /// Like dropping, but the port is free by the time that it returns.
    pub async fn close(mut self) {
        self.acceptor.shutdown().await;
    }
}

async fn listen(address: &Address) -> io::Result<TcpListener> {
    let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
    for resolved in tokio::net::lookup_host(&address.0).await? {
        outcome = outcome.or_else(|_| options::listen(resolved));
    }
    outcome
}

struct Door {
    security: Security,
    strangers: Arc<Lobby>,
    handshakes: Arc<Lobby>,
    admit: mpsc::Sender<Connection>,
}

impl Door {
    async fn accept_all(self: Arc<Self>, listener: TcpListener) {
        let mut greetings = JoinSet::new();
        loop {
            tokio::select! {
                biased;
                Some(_) = greetings.join_next() => {}
                accepted = listener.accept() => match accepted {
                    Ok((stream, from)) => {
                        let (door, seat) = (self.clone(), self.strangers.enter().await);
                        greetings.spawn(timeout(CONNECT_TIMEOUT, door.greet(stream, from, seat)));
                    }
                    Err(error) => {
                        // Most likely out of descriptors, and a stranger's is the one to give up.
                        tracing::debug!(%error, "cannot accept a connection");
                        self.strangers.evict_oldest();
                        let one_left = timeout(ACCEPT_RETRY_PAUSE, greetings.join_next()).await;
                        if matches!(one_left, Ok(None)) {
                            tokio::time::sleep(ACCEPT_RETRY_PAUSE).await;
                        }
                    }
                },
            }
        }
    }

    async fn greet(
        self: Arc<Self>,
        stream: TcpStream,
        from: SocketAddr,
        mut seat: Seat,
    ) -> Option<()> {
        let socket = Socket::new(stream);
        let purpose = self.screen(&socket, &mut seat).await?;
        seat = self.handshakes.enter().await;
        let admission = async {
            match self.handshake(socket, from, purpose).await {
                Ok(connection) => drop(self.admit.send(connection).await),
                Err(error) => tracing::debug!(%from, %error, "a handshake failed"),
            }
        };
        seat.keep_for(Box::pin(admission)).await
    }

    async fn screen(&self, socket: &Arc<Socket>, seat: &mut Seat) -> Option<Purpose> {
        let reading = socket.read_exactly();
        tokio::pin!(reading);
        let read = match seat.keep_for(&mut reading).await {
            Some(read) => read,
            // A flood can fill the lobby before the runtime notices that a peer has spoken.
            None if socket.bytes_waiting::<{ Preamble::BYTES }>() == Preamble::BYTES => {
                reading.await
            }
            None => return None,
        };
        let preamble = read.ok().map(Preamble).filter(Preamble::is_lazyjoin)?;
        match preamble.judge(self.security.knock()) {
            Ok(purpose) => Some(purpose),
            Err(verdict) => {
                seat.keep_for(refuse(socket, verdict)).await;
                None
            }
        }
    }

    async fn handshake(
        &self,
        socket: Arc<Socket>,
        address: SocketAddr,
        purpose: Purpose,
    ) -> Result<Connection, WireError> {
        socket.tune(purpose)?;
        socket.io().write_all(&Verdict::Welcome.encode()).await?;
        let (transport, role): (Box<dyn Transport>, Role) = match &self.security.tls {
            None => (Box::new(socket.io()), Role::Node),
            Some(tls) => {
                let mut stream = tls.acceptor.accept(socket.io()).await?;
                let session = stream.get_mut().1;
                session.set_buffer_limit(Some(TLS_BUFFER_BYTES_MAX));
                let role = session
                    .peer_certificates()
                    .and_then(|chain| Role::named_by(chain.first()?))
                    .filter(|_| session.alpn_protocol() == Some(&purpose.alpn()))
                    .ok_or(io::Error::from(io::ErrorKind::PermissionDenied))?;
                (Box::new(stream), role)
            }
        };
        if !purpose.admits(role) {
            return Err(WireError::Forbidden { role, purpose });
        }
        Ok(Connection::new(transport, socket, Peer { address, role, purpose }))
    }
}

/// Closing a socket with unread bytes resets it, which could lose the verdict. So this reads the
/// rest of the dialer's opening, and waits for the dialer to hang up.
async fn refuse(socket: &Arc<Socket>, verdict: Verdict) -> io::Result<()> {
    const PIECE_BYTES: usize = 64;
    const OPENING_BYTES_MAX: usize = 4096;
    socket.io().write_all(&verdict.encode()).await?;
    for _ in 0..OPENING_BYTES_MAX / PIECE_BYTES {
        socket.read_exactly::<PIECE_BYTES>().await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::Authority;
    use crate::security::Tls;

    /// Whether the listener hangs up on a dialer that skips its own checks and knows the knock.
    async fn is_thrown_out(mut dialer: Tls, node: Tls, purpose: Purpose) -> bool {
        dialer.knock = node.knock;
        let [dialer, node] = [dialer, node].map(|tls| Security { tls: Some(Arc::new(tls)) });
        let mut listener = Listener::bind(&Address("127.0.0.1:0".into()), node).await.unwrap();
        let mut connection = dialer.dial(&listener.local_address(), purpose).await.unwrap();
        tokio::select! {
            _ = listener.accept() => false,
            _ = connection.recv_bytes() => true,
        }
    }

    #[tokio::test]
    async fn the_listener_enforces_roles_itself() {
        let authority = Authority::generate();
        let tls = |role| Tls::new(&authority.issue(role), role).unwrap();
        assert!(is_thrown_out(tls(Role::Client), tls(Role::Node), Purpose::Quorum).await);
        assert!(!is_thrown_out(tls(Role::Client), tls(Role::Node), Purpose::Client).await);
    }

    #[tokio::test]
    async fn a_certificate_from_another_authority_is_refused() {
        let ours = Authority::generate().issue(Role::Node);
        let forged = Authority::generate().issue(Role::Node);
        let [forged, ours] = [forged, ours].map(|it| Tls::new(&it, Role::Node).unwrap());
        let mut config = rustls::ClientConfig::clone(ours.connector.config());
        config.client_auth_cert_resolver =
            forged.connector.config().client_auth_cert_resolver.clone();
        let forger = Tls { connector: Arc::new(config).into(), ..forged };
        assert!(is_thrown_out(forger, ours, Purpose::Data).await);
    }
}
