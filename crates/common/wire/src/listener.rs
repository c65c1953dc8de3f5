//! Accepts connections on a network that is shared with untrusted hosts.
//!
//! A new connection holds a slot in one [`SlotPool`] until its preamble has been checked, and a
//! slot in a second pool during the TLS handshake. Only a dialer that knows the cluster's
//! [`AuthorityTag`](crate::preamble::AuthorityTag) reaches the second pool. So a flood from outside
//! cannot evict a genuine handshake, however slow its link.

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
use crate::pool::{Slot, SlotPool};
use crate::preamble::{Preamble, PreambleReply};
use crate::socket::{Socket, Transport, UNLIMITED};
use crate::tls::{SERVING_TLS_BUFFER_BYTES_MAX, TLS_BUFFER_BYTES_MAX};
use crate::{CONNECT_TIMEOUT, Connection, Purpose, Security, WireError, options};

/// Each pool has room for every worker of the largest cluster at once.
const SLOTS_MAX: u64 = 2048;
/// Neither pool takes more than one part in this many of the process's file descriptors.
const DESCRIPTOR_SHARE: u64 = 4;
/// A dialer sends about 700 bytes in a handshake. rustls would hold 64 KiB for each stranger.
const HANDSHAKE_BYTES_MAX: usize = 4096;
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
        let slots = (options::descriptor_limit() / DESCRIPTOR_SHARE).clamp(1, SLOTS_MAX) as usize;
        let (admit, admitted) = mpsc::channel(16);
        let (awaiting_preamble, handshakes) = (SlotPool::new(slots), SlotPool::new(slots));
        let shared = Acceptor { security, awaiting_preamble, handshakes, admit };
        let mut acceptor = JoinSet::new();
        acceptor.spawn(Arc::new(shared).accept_all(listener));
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

/// The background task's state. It takes each TCP connection as far as an authenticated
/// [`Connection`].
struct Acceptor {
    security: Security,
    awaiting_preamble: Arc<SlotPool>,
    handshakes: Arc<SlotPool>,
    admit: mpsc::Sender<Connection>,
}

impl Acceptor {
    async fn accept_all(self: Arc<Self>, listener: TcpListener) {
        let mut setups = JoinSet::new();
        loop {
            tokio::select! {
                biased;
                Some(_) = setups.join_next() => {}
                accepted = listener.accept() => match accepted {
                    Ok((stream, from)) => {
                        let (shared, slot) = (self.clone(), self.awaiting_preamble.enter().await);
                        setups.spawn(timeout(CONNECT_TIMEOUT, shared.set_up(stream, from, slot)));
                    }
                    Err(error) => {
                        // The process is most likely out of descriptors, so free an unauthenticated
                        // one.
                        tracing::debug!(%error, "cannot accept a connection");
                        self.awaiting_preamble.evict_oldest();
                        let one_left = timeout(ACCEPT_RETRY_PAUSE, setups.join_next()).await;
                        if matches!(one_left, Ok(None)) {
                            tokio::time::sleep(ACCEPT_RETRY_PAUSE).await;
                        }
                    }
                },
            }
        }
    }

    async fn set_up(
        self: Arc<Self>,
        stream: TcpStream,
        from: SocketAddr,
        mut slot: Slot,
    ) -> Option<()> {
        let socket = Socket::new(stream);
        let purpose = self.read_preamble(&socket, &mut slot).await?;
        slot = self.handshakes.enter().await;
        let admission = async {
            match self.handshake(socket.clone(), from, purpose).await {
                Ok(connection) => drop(self.admit.send(connection).await),
                Err(error) => {
                    tracing::debug!(%from, %error, "a handshake failed");
                    linger(&socket).await.ok();
                }
            }
        };
        slot.run_unless_evicted(Box::pin(admission)).await
    }

    async fn read_preamble(&self, socket: &Arc<Socket>, slot: &mut Slot) -> Option<Purpose> {
        let reading = socket.read_exactly();
        tokio::pin!(reading);
        let read = match slot.run_unless_evicted(&mut reading).await {
            Some(read) => read,
            // A flood can evict a connection whose preamble has arrived, before the runtime has
            // noticed. Such a connection gets to continue.
            None if socket.bytes_waiting::<{ Preamble::BYTES }>() == Preamble::BYTES => {
                reading.await
            }
            None => return None,
        };
        let preamble = read.ok().map(Preamble).filter(Preamble::is_lazyjoin)?;
        match preamble.check(self.security.tls().as_ref().map(|tls| &tls.authority_tags[..])) {
            Ok(purpose) => Some(purpose),
            Err(reply) => {
                slot.run_unless_evicted(refuse(socket, reply)).await;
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
        socket.io().write_all(&PreambleReply::Accepted.encode()).await?;
        let (transport, key): (Box<dyn Transport>, _) = match &self.security.keyring {
            None => (Box::new(socket.io()), None),
            Some(keyring) => {
                let tls = keyring.tls();
                socket.allow_reading(HANDSHAKE_BYTES_MAX);
                let mut stream = tls.acceptor.accept(socket.io()).await?;
                socket.allow_reading(UNLIMITED);
                let session = stream.get_mut().1;
                session.set_buffer_limit(Some(match purpose {
                    Purpose::Data => SERVING_TLS_BUFFER_BYTES_MAX,
                    _ => TLS_BUFFER_BYTES_MAX,
                }));
                if session.alpn_protocol() != Some(&purpose.alpn()) {
                    return Err(io::Error::from(io::ErrorKind::PermissionDenied).into());
                }
                let key = keyring.admit(&tls, session.peer_certificates(), &socket);
                (Box::new(stream), Some(key.map_err(io::Error::other)?.into()))
            }
        };
        let connection = Connection::new(transport, socket, Peer { address, key, purpose });
        match connection.role() {
            role if purpose.admits(role) => Ok(connection),
            role => Err(WireError::Forbidden { role, purpose }),
        }
    }
}

async fn refuse(socket: &Arc<Socket>, reply: PreambleReply) -> io::Result<()> {
    socket.io().write_all(&reply.encode()).await?;
    linger(socket).await
}

/// Closing a socket with unread bytes resets it, which could lose the reply or the TLS alert that
/// says why it was refused. So this reads the rest of the dialer's opening, and waits for the
/// dialer to hang up.
async fn linger(socket: &Socket) -> io::Result<()> {
    const PIECE_BYTES: usize = 64;
    const OPENING_BYTES_MAX: usize = 4096;
    socket.stop_writing()?;
    for _ in 0..OPENING_BYTES_MAX / PIECE_BYTES {
        socket.read_exactly::<PIECE_BYTES>().await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Role;
    use crate::keyring::Keyring;
    use crate::keys::{Authority, KEYGEN_LIFETIME};
    use crate::tls::Tls;

    fn secure(tls: Tls) -> Security {
        Security::of(Keyring::new(tls, Default::default(), None))
    }

    fn issue(authority: &Authority, role: Role) -> Tls {
        let credentials = authority.issue(role, "test", KEYGEN_LIFETIME);
        Tls::new(&credentials, role, Default::default()).unwrap()
    }

    /// Whether the listener hangs up on a dialer that skips its own checks and knows the authority
    /// tag.
    async fn is_disconnected(mut dialer: Tls, node: Tls, purpose: Purpose) -> bool {
        dialer.authority_tags = node.authority_tags.clone();
        let [dialer, node] = [dialer, node].map(secure);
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
        let tls = |role| issue(&authority, role);
        assert!(is_disconnected(tls(Role::Client), tls(Role::Node), Purpose::Quorum).await);
        assert!(!is_disconnected(tls(Role::Client), tls(Role::Node), Purpose::Client).await);
    }

    #[tokio::test]
    async fn the_listener_enforces_expiry_itself_and_says_why() {
        let authority = Authority::generate();

        let short_lived = authority.issue(Role::Reader, "test", Duration::from_secs(3));
        let dialer = secure(Tls::new(&short_lived, Role::Reader, Default::default()).unwrap());
        let node = secure(issue(&authority, Role::Node));
        let mut listener = Listener::bind(&Address("127.0.0.1:0".into()), node).await.unwrap();
        let began = std::time::Instant::now();
        let refusal = loop {
            assert!(began.elapsed() < Duration::from_secs(180), "the key is never refused");
            let mut connection =
                dialer.dial(&listener.local_address(), Purpose::Data).await.unwrap();
            tokio::select! {
                _ = listener.accept() => tokio::time::sleep(Duration::from_millis(100)).await,
                heard = connection.recv_bytes() => break heard,
            }
        };
        assert!(matches!(refusal, Err(WireError::KeyExpired)), "{refusal:?}");
    }

    #[tokio::test]
    async fn only_the_beginning_of_a_long_greeting_is_read() {
        let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut stranger = TcpStream::connect(port.local_addr().unwrap()).await.unwrap();
        let (stream, from) = port.accept().await.unwrap();
        // A TLS record of 16,000 bytes, in which a greeting of 65,000 begins.
        let record = [&[0x16, 3, 1, 0x3e, 0x80, 1, 0, 0xfd, 0xe8][..], &[0; 15_996]].concat();
        stranger.write_all(&record).await.unwrap();
        stranger.shutdown().await.unwrap();
        let acceptor = Acceptor {
            security: secure(issue(&Authority::generate(), Role::Node)),
            awaiting_preamble: SlotPool::new(1),
            handshakes: SlotPool::new(1),
            admit: mpsc::channel(1).0,
        };
        let socket = Socket::new(stream);
        let stops_reading = async {
            while socket.bytes_waiting::<16_384>() != record.len() - HANDSHAKE_BYTES_MAX {
                tokio::task::yield_now().await;
            }
        };
        tokio::select! {
            _ = acceptor.handshake(socket.clone(), from, Purpose::Data) => panic!("it read it all"),
            () = stops_reading => {}
        }
    }

    #[tokio::test]
    async fn a_certificate_from_another_authority_is_refused() {
        let [mut forger, ours] = [(); 2].map(|()| issue(&Authority::generate(), Role::Node));
        let mut config = rustls::ClientConfig::clone(ours.connector.config());
        config.client_auth_cert_resolver =
            forger.connector.config().client_auth_cert_resolver.clone();
        forger.connector = Arc::new(config).into();
        assert!(is_disconnected(forger, ours, Purpose::Data).await);
    }
}
