//! Data connections between workers over QUIC: one UDP socket, one connection for each pair, which
//! both ends use, and a stream for each request. It has no lobby, and ignores the bandwidth cap.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use lazyjoin_model::Address;
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{Endpoint, RecvStream, SendStream, StoppedError, VarInt};
use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::{OnceCell, mpsc};
use tokio::task::JoinSet;

use crate::connection::Peer;
use crate::{CONNECT_TIMEOUT, Connection, Meter, Purpose, Role, Scheme, Security, WireError};

const IDLE_MAX: Duration = Duration::from_secs(300);
const STREAMS_MAX: u32 = 32;
const WINDOW_BYTES: u32 = 1 << 20;
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

pub struct Quic {
    endpoint: Endpoint,
    pairs: Mutex<HashMap<SocketAddr, Arc<OnceCell<quinn::Connection>>>>,
    admit: mpsc::Sender<Connection>,
    tasks: Mutex<JoinSet<()>>,
    /// Every connection ever made, for its counts.
    all: Mutex<Vec<quinn::Connection>>,
}

impl Quic {
    pub(crate) fn bind(
        address: SocketAddr,
        security: &Security,
        scheme: Scheme,
        admit: mpsc::Sender<Connection>,
    ) -> io::Result<Arc<Quic>> {
        let tls = security.tls.as_ref().ok_or_else(|| io::Error::other("QUIC needs --keys"))?;
        let mut cubic = quinn::congestion::CubicConfig::default();
        cubic.initial_window(scheme.first_window_packets * u64::from(scheme.packet_bytes));
        // The packet size is given, since a search for it costs more than a pair of a crowd sends.
        let mut transport = quinn::TransportConfig::default();
        transport
            .initial_mtu(scheme.packet_bytes)
            .min_mtu(scheme.packet_bytes)
            .mtu_discovery_config(None)
            .congestion_controller_factory(Arc::new(cubic))
            .max_idle_timeout(IDLE_MAX.try_into().ok())
            .max_concurrent_bidi_streams(STREAMS_MAX.into())
            .max_concurrent_uni_streams(0u32.into())
            .stream_receive_window(WINDOW_BYTES.into())
            .send_window(WINDOW_BYTES.into())
            .initial_rtt(Duration::from_millis(scheme.first_round_trip_millis))
            .datagram_receive_buffer_size(None)
            .enable_segmentation_offload(scheme.offloads);
        let transport = Arc::new(transport);

        let mut client = rustls::ClientConfig::clone(tls.connector.config());
        client.alpn_protocols = vec![Purpose::Data.alpn()];
        let client = QuicClientConfig::try_from(client).map_err(io::Error::other)?;
        let mut client = quinn::ClientConfig::new(Arc::new(client));
        client.transport_config(transport.clone());
        let server = QuicServerConfig::try_from(tls.acceptor.config().clone());
        let mut server =
            quinn::ServerConfig::with_crypto(Arc::new(server.map_err(io::Error::other)?));
        server.transport_config(transport).migration(false);

        let socket = UdpSocket::bind(address)?;
        let options = socket2::SockRef::from(&socket);
        options.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        if scheme.send_buffer_bytes > 0 {
            options.set_send_buffer_size(scheme.send_buffer_bytes)?;
        }
        let mut config = quinn::EndpointConfig::default();
        config.max_udp_payload_size(scheme.packet_bytes).map_err(io::Error::other)?;
        let mut endpoint =
            Endpoint::new(config, Some(server), socket, Arc::new(quinn::TokioRuntime))?;
        endpoint.set_default_client_config(client);
        Ok(Arc::new(Quic {
            endpoint,
            pairs: Mutex::default(),
            admit,
            tasks: Mutex::default(),
            all: Mutex::default(),
        }))
    }

    pub(crate) async fn accept_all(self: Arc<Self>) {
        let (mut handshakes, mut logs) =
            (JoinSet::new(), tokio::time::interval(Duration::from_secs(2)));
        loop {
            tokio::select! {
                _ = logs.tick(), if tracing::enabled!(tracing::Level::DEBUG) => self.log_counts(),
                Some(incoming) = self.endpoint.accept() => {
                    handshakes.spawn(tokio::time::timeout(CONNECT_TIMEOUT, incoming.into_future()));
                }
                Some(ended) = handshakes.join_next() => {
                    if let Ok(Ok(Ok(pair))) = ended && role_of(&pair) == Some(Role::Node) {
                        let cell = Arc::new(OnceCell::new_with(Some(pair.clone())));
                        self.pairs.lock().unwrap().insert(pair.remote_address(), cell);
                        self.serve(pair);
                    }
                }
            }
        }
    }

    fn log_counts(&self) {
        let all: Vec<_> = self.all.lock().unwrap().iter().map(quinn::Connection::stats).collect();
        let sum = |count: fn(&quinn::ConnectionStats) -> u64| all.iter().map(count).sum::<u64>();
        tracing::debug!(
            connections = all.len(),
            bytes = sum(|it| it.udp_tx.bytes),
            datagrams = sum(|it| it.udp_tx.datagrams),
            lost = sum(|it| it.path.lost_packets),
            pings = sum(|it| it.frame_tx.ping),
            probes = sum(|it| it.frame_tx.immediate_ack),
            crypto = sum(|it| it.frame_tx.crypto),
            streams = sum(|it| it.frame_tx.stream),
            stops = sum(|it| it.frame_tx.stop_sending),
            "quic"
        );
    }

    fn serve(&self, pair: quinn::Connection) {
        self.all.lock().unwrap().push(pair.clone());
        let (admit, mut tasks) = (self.admit.clone(), self.tasks.lock().unwrap());
        while tasks.try_join_next().is_some() {}
        tasks.spawn(async move {
            while let Ok(halves) = pair.accept_bi().await {
                admit.send(connection(halves, pair.remote_address())).await.ok();
            }
        });
    }

    /// A stream for one request. With `afresh`, an earlier connection is not trusted.
    pub async fn open(&self, address: &Address, afresh: bool) -> Result<Connection, WireError> {
        let far: SocketAddr = address.0.parse().map_err(io::Error::other)?;
        let cell = {
            let mut pairs = self.pairs.lock().unwrap();
            let cell = pairs.entry(far).or_default();
            if cell.get().is_some_and(|pair| afresh || pair.close_reason().is_some()) {
                *cell = Arc::default();
            }
            cell.clone()
        };
        let dial = async {
            let dialling = self.endpoint.connect(far, "node").map_err(io::Error::other)?;
            let pair = tokio::time::timeout(CONNECT_TIMEOUT, dialling).await??;
            self.serve(pair.clone());
            Ok::<_, io::Error>(pair)
        };
        let pair = cell.get_or_try_init(|| Box::pin(dial)).await?;
        Ok(connection(pair.open_bi().await.map_err(io::Error::from)?, far))
    }
}

fn role_of(pair: &quinn::Connection) -> Option<Role> {
    let chain = pair.peer_identity()?.downcast::<Vec<CertificateDer<'static>>>().ok()?;
    Role::named_by(chain.first()?)
}

fn connection((send, recv): (SendStream, RecvStream), address: SocketAddr) -> Connection {
    let stream = Arc::new(Stream { send: Mutex::new(send), meter: Mutex::default() });
    let peer = Peer { address, role: Role::Node, purpose: Purpose::Data };
    Connection::over_stream(Box::new(StreamIo { stream: stream.clone(), recv }), stream, peer)
}

pub(crate) struct Stream {
    send: Mutex<SendStream>,
    /// Counts the stream's bytes, without QUIC's own.
    pub meter: Mutex<Option<Meter>>,
}

pub(crate) type Stopped =
    Pin<Box<dyn Future<Output = Result<Option<VarInt>, StoppedError>> + Send>>;

impl Stream {
    pub fn finish(&self) {
        self.send.lock().unwrap().finish().ok();
    }

    /// Ends when all of a finished stream has been acknowledged, or the peer has given it up.
    pub fn stopped(&self) -> Stopped {
        Box::pin(self.send.lock().unwrap().stopped())
    }

    fn count(&self, read: usize, written: usize) {
        self.meter.lock().unwrap().iter().for_each(|meter| meter.count(read, written));
    }
}

struct StreamIo {
    stream: Arc<Stream>,
    recv: RecvStream,
}

impl Drop for StreamIo {
    /// Reads the end if it has come, which saves telling the peer to stop.
    fn drop(&mut self) {
        let _ = pin!(self.recv.read_chunk(1, true)).poll(&mut Context::from_waker(Waker::noop()));
    }
}

impl AsyncRead for StreamIo {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = into.filled().len();
        ready!(AsyncRead::poll_read(Pin::new(&mut self.recv), cx, into))?;
        self.stream.count(into.filled().len() - before, 0);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for StreamIo {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        from: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut send = self.stream.send.lock().unwrap();
        let bytes = ready!(AsyncWrite::poll_write(Pin::new(&mut *send), cx, from))?;
        self.stream.count(0, bytes);
        Poll::Ready(Ok(bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream.finish();
        Poll::Ready(Ok(()))
    }
}
