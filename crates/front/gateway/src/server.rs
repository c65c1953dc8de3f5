//! Accepts readers' connections, and bounds what one that has signed nothing can cost.
//!
//! A connection begins in a pool that evicts its oldest, and leaves that with its first signed request.

use std::convert::Infallible;
use std::future::ready;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::header::CONTENT_RANGE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use lazyjoin_client::Client;
use lazyjoin_model::Address;
use lazyjoin_protocol::data::S3Endpoint;
use lazyjoin_wire::{Security, Slot, SlotPool};
use lazyjoin_worker::Worker;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpError, HttpResponse, S3Error};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::task::AbortOnDropHandle;
use tracing::instrument::WithSubscriber;

use crate::access::{Access, Peer};
use crate::bucket::Bucket;
use crate::identity::{Identity, IdentitySource};
use crate::limits::Limits;
use crate::refusal::Refusal;
use crate::transfers::Transfers;
use crate::versions::Versions;

const ACCEPT_GAP: Duration = Duration::from_millis(1);
const UNSIGNED_TIME_MAX: Duration = Duration::from_secs(10);
/// Between two requests.
const IDLE_TIME_MAX: Duration = Duration::from_secs(20);
/// For a reader to take one piece of an answer.
const STALL_TIME_MAX: Duration = Duration::from_secs(60);
const HEAD_BYTES_MAX: usize = 16 << 10;
const DISCARDED_BYTES_MAX: usize = 16 << 20;
const TLS_BUFFER_BYTES_MAX: usize = 48 << 10;

pub struct Config {
    pub listen: Address,
    /// Where readers reach it, if not at `listen`.
    pub advertise: Option<Address>,
    pub identity: IdentitySource,
    /// How long a replaced version stays readable after the last request for it.
    pub lease: Duration,
    /// From [`memory_share`](crate::memory_share).
    pub memory_bytes: u64,
}

/// A gateway that holds its port, and is ready to [`serve`](Gateway::serve). It lasts as long as its process.
pub struct Gateway {
    listener: TcpListener,
    address: Address,
    identity: watch::Receiver<Identity>,
    _renewal: AbortOnDropHandle<()>,
    service: S3Service,
    limits: Limits,
}

impl Gateway {
    pub async fn bind(
        config: Config,
        worker: &Worker,
        coordinators: Vec<Address>,
        security: Security,
    ) -> io::Result<Gateway> {
        let Config { listen, advertise, identity: source, lease, memory_bytes } = config;
        let listener = TcpListener::bind(&listen.0).await?;
        let (bound, own) = (listener.local_addr()?, worker.address());
        let named = if bound.ip().is_unspecified() { &own } else { &listen };
        let (host, _) = named.0.rsplit_once(':').expect("an address has a port");
        let direct = Address(format!("{host}:{}", bound.port()));
        let address = advertise.unwrap_or_else(|| direct.clone());
        let hosts = vec![address.host().to_owned(), direct.host().to_owned()];
        let (latest, identity) = watch::channel(source.read(&hosts)?);
        let _renewal = AbortOnDropHandle::new(tokio::spawn(source.follow(hosts, latest)));
        let secret = identity.borrow().secret.clone();

        let limits = Limits::of(memory_bytes);
        let endpoint = S3Endpoint { address: address.clone(), authority: secret.fingerprint() };
        let worker = worker.admit_gateway(endpoint);
        let guest = worker.clone();
        let known = move || [guest.coordinators(), coordinators.clone()].concat();
        let client = leak(Client::following(known, security.clone()));
        let (peers, peers_max) = (Default::default(), limits.connections);
        let access = leak(Access { secret, security, worker, peers, peers_max });
        let mut service = S3ServiceBuilder::new(leak(Bucket {
            access,
            versions: Versions::new(client, own, lease, limits.table_bytes),
            transfers: Transfers::new(&access.worker, limits.transfer_bytes),
        }));
        service.set_auth(access);
        service.set_access(access);
        Ok(Gateway { listener, address, identity, _renewal, service: service.build(), limits })
    }

    /// Serves until it is dropped.
    pub async fn serve(self) -> Infallible {
        tracing::info!(address = %self.address, "serving tables over S3");
        let (unsigned, mut connections) = (SlotPool::new(self.limits.connections), JoinSet::new());
        let mut accept_interval = interval(ACCEPT_GAP);
        accept_interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            accept_interval.tick().await;
            while connections.try_join_next().is_some() {}
            let Ok((stream, _)) = self.listener.accept().await else {
                // The process is most likely out of file descriptors.
                unsigned.evict_oldest();
                continue;
            };
            let tls = self.identity.borrow().tls.clone().into();
            let slot = unsigned.enter().await;
            connections.spawn(handle(stream, tls, self.service.clone(), slot));
        }
    }
}

fn leak<T>(value: T) -> &'static T {
    Box::leak(Box::new(value))
}

async fn handle(stream: TcpStream, tls: TlsAcceptor, service: S3Service, mut slot: Slot) {
    let peer = Arc::new(Peer::default());
    let exchange = async {
        stream.set_nodelay(true).ok()?;
        let stream = tls.accept_with(stream, |it| it.set_buffer_limit(Some(TLS_BUFFER_BYTES_MAX)));
        let stream = TokioIo::new(stream.await.ok()?);
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIME_MAX);
        // Pieces must not be copied, since their memory counts only until they are dropped.
        http.max_buf_size(HEAD_BYTES_MAX).writev(true);
        let service = service_fn(|it| answer(&service, it, peer.clone()));
        let mut connection = std::pin::pin!(http.serve_connection(stream, service));
        if peer.evicted.run_until_cancelled(&mut connection).await.is_none() {
            // Its next request may be arriving just now.
            connection.as_mut().graceful_shutdown();
            connection.await.ok()?;
        }
        Some(())
    };
    let mut exchange = std::pin::pin!(exchange);
    let mut next_step = async || {
        tokio::select! {
            _ = &mut exchange => false,
            () = peer.progress.notified() => true,
        }
    };
    if timeout(UNSIGNED_TIME_MAX, slot.run_unless_evicted(next_step())).await == Ok(Some(true)) {
        drop(slot);
        while timeout(STALL_TIME_MAX, next_step()).await == Ok(true) {}
    }
}

async fn answer(
    service: &S3Service,
    request: hyper::Request<Incoming>,
    peer: Arc<Peer>,
) -> Result<HttpResponse, HttpError> {
    // The library would read the body of a form before it checks the signature.
    if ![Method::GET, Method::HEAD].contains(request.method()) {
        // A writer that is hung up on while it sends would never see the refusal.
        let body = Limited::new(request.into_body(), DISCARDED_BYTES_MAX);
        body.into_data_stream().take_while(|it| ready(it.is_ok())).count().await;
        let refusal = S3Error::from(Refusal::Denied("these tables are read-only"));
        return refusal.to_http_response().map_err(|it| HttpError::new(Box::new(it)));
    }
    let mut request = request.map(|_| Body::empty());
    request.extensions_mut().insert(peer);
    // The library logs an error for every object that a reader looks for in vain.
    let mut response = service.call(request).with_subscriber(tracing::Dispatch::none()).await?;
    // It gives that status only to `GetObject`.
    if response.headers().contains_key(CONTENT_RANGE) {
        *response.status_mut() = StatusCode::PARTIAL_CONTENT;
    }
    Ok(response)
}
