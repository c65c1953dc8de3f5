//! An HTTP proxy that makes a local S3 server behave like Amazon's: late, slow on each connection, throttled, and now and
//! then hung or failing. It passes requests on unchanged, so their signatures hold.

mod admission;
mod paced;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use http_body_util::{BodyExt, Either, Full};
use hyper::body::{Bytes, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use self::admission::{Admission, Fate, Subject};
pub use self::admission::{Kind, StoreCounts, StoreLimits, Tally};
use self::paced::Paced;
use crate::Result;
use crate::error::Doing;

/// Dropping it closes its connections.
pub struct StoreProxy {
    address: SocketAddr,
    shared: Arc<Shared>,
    _runtime: Runtime,
}

struct Shared {
    server: SocketAddr,
    client: Client<HttpConnector, Paced>,
    admission: Mutex<Admission>,
}

type Answer = Response<Either<Paced, Full<Bytes>>>;

impl StoreProxy {
    /// Listens at `listen`, whose port may be 0, for requests to `server`. Buckets must be named in the path.
    pub fn start(listen: SocketAddr, server: SocketAddr, limits: StoreLimits) -> Result<Self> {
        let runtime = Runtime::new().doing("start the proxy's threads")?;
        let listener = runtime.block_on(TcpListener::bind(listen)).doing("listen as a proxy")?;
        let address = listener.local_addr().doing("find the proxy's port")?;
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        let shared = Arc::new(Shared { server, client, admission: Admission::new(limits).into() });
        runtime.spawn(accept(listener, shared.clone()));
        Ok(Self { address, shared, _runtime: runtime })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The variable that sends a process through this proxy. Set it after those of the server.
    pub fn env(&self) -> (String, String) {
        ("AWS_ENDPOINT_URL".into(), format!("http://{}", self.address))
    }

    pub fn counts(&self) -> StoreCounts {
        self.shared.admission().counts.clone()
    }
}

async fn accept(listener: TcpListener, shared: Arc<Shared>) {
    loop {
        let Ok((connection, _)) = listener.accept().await else { continue };
        connection.set_nodelay(true).ok();
        let shared = shared.clone();
        let serve = service_fn(move |request| shared.clone().serve(request));
        tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(connection), serve));
    }
}

impl Shared {
    fn admission(&self) -> std::sync::MutexGuard<'_, Admission> {
        self.admission.lock().expect("no panic")
    }

    async fn serve(self: Arc<Self>, request: Request<Incoming>) -> Result<Answer, Infallible> {
        let subject = Subject::of(request.method(), request.uri());
        let (fate, latency) = self.admission().admit(&subject, Instant::now());
        let mut request = request.map(|body| self.pace(body, &subject, |it| &mut it.bytes_in));
        let answer = if fate == Fate::Served {
            let target = request.uri().path_and_query().map_or("/", |it| it.as_str());
            let uri = format!("http://{}{target}", self.server).parse();
            *request.uri_mut() = uri.expect("it is made of parts that were parsed");
            match self.client.request(request).await {
                Ok(answer) => answer
                    .map(|body| Either::Left(self.pace(body, &subject, |it| &mut it.bytes_out))),
                Err(_) => error(StatusCode::BAD_GATEWAY, "BadGateway"),
            }
        } else {
            // The worst case for a client: it hears nothing until it has sent the whole body.
            while let Some(Ok(_)) = request.frame().await {}
            match fate {
                Fate::Hung => std::future::pending().await,
                Fate::Throttled => error(StatusCode::SERVICE_UNAVAILABLE, "SlowDown"),
                _ => error(StatusCode::INTERNAL_SERVER_ERROR, "InternalError"),
            }
        };
        tokio::time::sleep(latency).await;
        Ok(answer)
    }

    fn pace(
        self: &Arc<Self>,
        body: Incoming,
        subject: &Subject,
        counter: fn(&mut Tally) -> &mut u64,
    ) -> Paced {
        let (shared, subject) = (self.clone(), subject.clone());
        let count = move |bytes| *counter(shared.admission().counts.tally(&subject)) += bytes;
        Paced::new(body, self.admission().limits.connection_bytes_per_second, count)
    }
}

fn error(status: StatusCode, code: &str) -> Answer {
    let body = format!("<Error><Code>{code}</Code><Message>Try again.</Message></Error>");
    let mut answer = Response::new(Either::Right(body.into()));
    *answer.status_mut() = status;
    answer
}
