//! Writes an object, as a multipart upload if it is large, with a bounded number of parts in
//! memory.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use lazyjoin_model::{StoreKind, Url, is_job_folder};
use object_store::retry::{RetryContext, RetryFailure, RetryPolicy};
use object_store::{
    Error, MultipartUpload, ObjectStoreExt, PutMode, PutMultipartOptions, PutPayload,
};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, sleep_until};

use crate::bucket::path;
use crate::fault::fault;
use crate::steps::step;
use crate::stores::UploadBytes;
use crate::stores::persistence::SMALL_WRITE_BYTES;
use crate::{Bucket, Result, uploading};

/// S3's limits, which are the strictest of any store.
const PART_BYTES_MIN: u64 = 5 << 20;
const PARTS_MAX: u64 = 10_000;

/// The memory is handed out in at most so many shares, and each request takes whole ones.
const SHARES_MAX: u64 = 24;
const SHARE_BYTES_MIN: u64 = PART_BYTES_MIN / 2;
/// Stores limit requests and not bytes, so parts grow once there is room for this many. At 75 MB a
/// second each, they carry 3 Gbit/s.
const PARTS_AT_ONCE: u64 = 6;
/// Each attempt has the library's retries in it.
const PART_ATTEMPTS_MAX: usize = 3;
const CHUNK_BYTES: usize = 1 << 20;
const STILL_MIN: Duration = Duration::from_secs(5);
/// So many small objects need no room, since a small join would wait for seconds behind a large one's parts.
const SMALL_WRITES_AT_ONCE: usize = 4;
/// A part that took no longer than these allow had a connection's whole rate, or nearly. So the link has
/// room for more connections.
const CONNECTION_BYTES_PER_SECOND: f64 = 45e6;
const LATENCY_SECONDS: f64 = 0.15;
const FLIGHTS_MAX: f64 = 64.0;
/// Parts in flight together are slow together, so with a whole step for each the window would close at once.
const WINDOW_STEP: f64 = 0.25;

type Loan = Box<dyn Send + Sync>;

/// Bounds the parts that all of a process's uploads have in memory, and so in flight.
///
/// Each request leaves the link idle for a round trip and for the time that the store takes to keep
/// its part. So there should be room for two, and one is then sent while the other waits.
///
/// Parts whose store hangs keep their room. While none has moved for [`STILL_MIN`], any other job may
/// have one part in flight without room.
pub struct UploadMemory {
    shares: Semaphore,
    share_bytes: u64,
    part_bytes: u64,
    flights: watch::Sender<Flights>,
    small_writes: Arc<Semaphore>,
    lend: Box<dyn Fn(u64) -> Option<Loan> + Send + Sync>,
}

struct Flights {
    /// The job of each part in flight.
    jobs: Vec<String>,
    /// When room was last taken or given back.
    moved_at: Instant,
    /// Parts may borrow until so many are in flight. Each large one that is quick widens it, and any other narrows it.
    window: f64,
}

/// Lasts while a part is in flight.
struct Flight<'a> {
    memory: &'a UploadMemory,
    job: &'a str,
    room: Option<SemaphorePermit<'a>>,
    /// What it has in place of room.
    loan: Option<Loan>,
    bytes: u64,
    began_at: Instant,
}

impl UploadMemory {
    /// The least with which two whole parts can be in flight.
    pub const BYTES_FOR_TWO_PARTS: u64 = 2 * PART_BYTES_MIN;

    /// One part is allowed even if it is larger than `bytes`.
    pub fn new(bytes: u64) -> UploadMemory {
        let share_bytes = (bytes / SHARES_MAX).max(SHARE_BYTES_MIN);
        let shares = (bytes / share_bytes).max(2);
        let part_bytes = (shares / PARTS_AT_ONCE).max(2) * share_bytes;
        let flights = Flights { jobs: Vec::new(), moved_at: Instant::now(), window: 0.0 };
        UploadMemory {
            shares: Semaphore::new(shares as usize),
            share_bytes,
            part_bytes,
            flights: watch::Sender::new(flights),
            small_writes: Semaphore::new(SMALL_WRITES_AT_ONCE).into(),
            lend: Box::new(|_| None),
        }
    }

    /// Lets more parts be in flight while connections are the limit, and not the link. `lend(n)` returns
    /// a guard for `n` bytes of some other memory, if that has them to spare.
    pub fn borrowing<Guard: Send + Sync + 'static>(
        self,
        lend: impl Fn(u64) -> Option<Guard> + Send + Sync + 'static,
    ) -> UploadMemory {
        UploadMemory { lend: Box::new(move |bytes| Some(Box::new(lend(bytes)?))), ..self }
    }

    fn borrow(&self, bytes: u64, flights: &Flights) -> Option<Loan> {
        if bytes < SMALL_WRITE_BYTES {
            return Some(Box::new(self.small_writes.clone().try_acquire_owned().ok()?));
        }
        (flights.window > flights.jobs.len() as f64).then(|| (self.lend)(bytes))?
    }

    async fn reserve<'a>(&'a self, url: &'a Url, bytes: u64) -> Flight<'a> {
        let job = url.key().rsplit('/').find(|it| is_job_folder(it)).unwrap_or_default();
        let shares = bytes.clamp(1, self.part_bytes).div_ceil(self.share_bytes);
        let mut room = pin!(self.shares.acquire_many(shares as u32));
        let mut changes = self.flights.subscribe();
        loop {
            let still_at = changes.borrow_and_update().moved_at + STILL_MIN;
            let is_waiting = |flights: &Flights| !flights.jobs.iter().any(|it| it == job);
            let may_pass = is_waiting(&changes.borrow());
            let (room, loan) = tokio::select! {
                biased;
                room = &mut room => (Some(room.expect("the semaphore is never closed")), None),
                Some(loan) = async { self.borrow(bytes, &self.flights.borrow()) } => (None, Some(loan)),
                _ = changes.changed() => continue,
                () = sleep_until(still_at), if may_pass => (None, None),
            };
            let has_begun = self.flights.send_if_modified(|flights| {
                let begins = room.is_some() || loan.is_some() || is_waiting(flights);
                flights.jobs.extend(begins.then(|| job.into()));
                flights.moved_at = if room.is_some() { Instant::now() } else { flights.moved_at };
                begins
            });
            if has_begun {
                return Flight { memory: self, job, room, loan, bytes, began_at: Instant::now() };
            }
        }
    }
}

impl Drop for Flight<'_> {
    fn drop(&mut self) {
        // Those that are woken may borrow it.
        self.loan = None;
        self.memory.flights.send_modify(|Flights { jobs, moved_at, window }| {
            if self.bytes >= SHARE_BYTES_MIN {
                let seconds_max = LATENCY_SECONDS + self.bytes as f64 / CONNECTION_BYTES_PER_SECOND;
                *window = match self.began_at.elapsed().as_secs_f64() < seconds_max {
                    true => (window.max(jobs.len() as f64) + 2.0 * WINDOW_STEP).min(FLIGHTS_MAX),
                    false => (*window - WINDOW_STEP).max(0.0),
                };
            }
            jobs.swap_remove(jobs.iter().position(|it| it == self.job).expect("it is in flight"));
            *moved_at = if self.room.is_some() { Instant::now() } else { *moved_at };
        });
    }
}

impl Bucket {
    /// Uploads an object of `size` bytes. Each call of `read(n)` must return its next `n` bytes,
    /// with a guard that is dropped once they have been sent. Each part is counted in
    /// `memory` until then. The object appears only if every read succeeds.
    ///
    /// Returns the ETag of what was written. A shared folder has none to give, since no server has
    /// vouched for the bytes on its disk.
    pub async fn upload<Guard, Part: Future<Output = Result<(Vec<u8>, Guard)>>>(
        &self,
        url: &Url,
        size: u64,
        memory: &UploadMemory,
        read: impl FnMut(usize) -> Part,
    ) -> Result<Option<String>> {
        uploading(self.send(url, size, memory, read)).await
    }

    async fn send<Guard, Part: Future<Output = Result<(Vec<u8>, Guard)>>>(
        &self,
        url: &Url,
        size: u64,
        memory: &UploadMemory,
        mut read: impl FnMut(usize) -> Part,
    ) -> Result<Option<String>> {
        let (path, part_bytes) = (path(url)?, size.div_ceil(PARTS_MAX).max(memory.part_bytes));
        if size <= part_bytes {
            let _permit = memory.reserve(url, size).await;
            let (whole, _guard) = read(size as usize).await?;
            return self.put_once(url, whole).await.inspect(|_| step());
        }
        let mut options = PutMultipartOptions::default().with_retry_policy(Arc::new(PartRetries));
        options.extensions.insert(UploadBytes(size));
        let begun = self.multipart.put_multipart_opts(&path, options).await.map_err(fault)?;
        let mut open = Unfinished(Some(begun));
        let upload = open.0.as_mut().expect("it was just begun");
        let mut sending = FuturesUnordered::new();
        for start in (0..size).step_by(part_bytes as usize) {
            let bytes = part_bytes.min(size - start);
            let mut next =
                pin!(async { (memory.reserve(url, bytes).await, read(bytes as usize).await) });
            // The parts in flight must be polled meanwhile, because they hold the permits that the
            // next one waits for.
            let (permit, part) = loop {
                tokio::select! {
                    next = &mut next => break next,
                    Some(sent) = sending.next() => sent?,
                }
            };
            let (part, guard) = part?;
            sending.push(upload.put_part(payload(part)).map(|sent| {
                drop((permit, guard));
                sent.inspect(|()| step()).map_err(fault)
            }));
        }
        sending.try_collect::<()>().await?;
        let etag = upload.complete().await.map_err(fault)?.e_tag;
        open.0 = None;
        match url.store() {
            // Its client gives none for an upload in parts.
            StoreKind::Hdfs => Ok(self.store.head(&path).await.map_err(fault)?.e_tag),
            _ => Ok(etag),
        }
    }

    /// Writes an object whose name is never given other bytes. There is no ETag if an earlier try wrote it.
    ///
    /// The loser of a hedge is dropped, and a server that checks no checksum may store that as an empty
    /// object. So a write to S3 has a condition, which keeps it from replacing the whole one.
    pub(crate) async fn put_once(&self, url: &Url, bytes: Vec<u8>) -> Result<Option<String>> {
        let (path, size, payload) = (path(url)?, bytes.len() as u64, payload(bytes));
        if url.store() == StoreKind::S3 {
            match self.store.put_opts(&path, payload.clone(), PutMode::Create.into()).await {
                Err(Error::AlreadyExists { .. }) => {}
                outcome => return Ok(outcome.map_err(fault)?.e_tag),
            }
            match self.store.head(&path).await {
                Ok(found) if found.size == size => return Ok(None),
                // The other try has left an empty object, or is still under way.
                Ok(_) | Err(Error::NotFound { .. }) => {}
                Err(error) => return Err(fault(error)),
            }
        }
        Ok(self.store.put(&path, payload).await.map_err(fault)?.e_tag)
    }
}

/// The HTTP library sends all of a chunk that it has begun, even if its request is dropped. In one chunk,
/// the object of a cancelled job would go on using the link, and land after the job's clean-up.
fn payload(bytes: Vec<u8>) -> PutPayload {
    let bytes = Bytes::from(bytes);
    bytes.chunks(CHUNK_BYTES).map(|chunk| bytes.slice_ref(chunk)).collect()
}

/// Sends a part again, with a new signature, since its failure would cost all the other parts.
#[derive(Debug)]
struct PartRetries;

#[async_trait]
impl RetryPolicy for PartRetries {
    async fn retry(&self, RetryContext { failure, attempt, .. }: RetryContext) -> bool {
        // Status 400 may be for an expired token, or for a connection that was idle too long.
        let is_final =
            matches!(failure, RetryFailure::Status(it) if (401..=407).contains(&it.as_u16()));
        !is_final && attempt < PART_ATTEMPTS_MAX
    }
}

/// Aborts a multipart upload when it is dropped. S3 bills for ever for the parts of one that is
/// neither completed nor aborted.
struct Unfinished(Option<Box<dyn MultipartUpload>>);

impl Drop for Unfinished {
    fn drop(&mut self) {
        if let (Some(mut upload), Ok(runtime)) = (self.0.take(), Handle::try_current()) {
            runtime.spawn(async move { upload.abort().await });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Mutex;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use lazyjoin_model::JobId;
    use object_store::ClientOptions;
    use object_store::aws::AmazonS3Builder;
    use object_store::client::{
        HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
        ReqwestConnector,
    };
    use tokio::io::{AsyncReadExt, copy, sink};

    use super::*;
    use crate::{Buckets, JobFolder};

    /// Like SeaweedFS, it stores a request that ends after its headers as an empty object.
    #[derive(Clone, Debug, Default)]
    struct Lenient {
        sizes: Arc<Mutex<BTreeMap<String, usize>>>,
        /// Each write so far, without its body.
        headers: Arc<Mutex<Vec<HttpRequest>>>,
    }

    impl HttpConnector for Lenient {
        fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
            Ok(HttpClient::new(self.clone()))
        }
    }

    #[async_trait]
    impl HttpService for Lenient {
        async fn call(&self, request: HttpRequest) -> std::result::Result<HttpResponse, HttpError> {
            let (mut sizes, key) = (self.sizes.lock().unwrap(), request.uri().path().to_owned());
            let mut answer = http::Response::builder().header("etag", "1");
            if request.method() == http::Method::HEAD {
                answer = answer.header("content-length", sizes[&key]);
            } else if request.headers().contains_key("if-none-match") && sizes.contains_key(&key) {
                answer = answer.status(412);
            } else {
                sizes.insert(key, request.body().content_length());
                self.headers.lock().unwrap().push(request.map(|_| Vec::new().into()));
            }
            Ok(answer.body(Vec::new().into()).unwrap())
        }
    }

    #[tokio::test]
    async fn a_dropped_request_empties_no_object_whenever_it_lands() {
        let (server, memory) = (Lenient::default(), UploadMemory::new(0));
        let store = AmazonS3Builder::new()
            .with_http_connector(server.clone())
            .with_endpoint("http://127.0.0.1:1")
            .with_access_key_id("key")
            .with_secret_access_key("secret")
            .with_bucket_name("lake");
        let mut bucket = Buckets::new(&[]).of(&Url::parse("file:///lake").unwrap()).unwrap();
        bucket.store = Arc::new(store.build().unwrap());
        let folder =
            JobFolder::new(bucket.clone(), &Url::parse("s3://lake/out").unwrap(), JobId(1));
        let (url, read) = (folder.pack_url(1), async |bytes| Ok((vec![7; bytes], ())));
        let upload = async || {
            bucket.upload(&url, 9, &memory, read).await.unwrap();
            folder.write_index(1, &[]).await.unwrap();
        };
        let sizes = || Vec::from_iter(server.sizes.lock().unwrap().values().copied());

        // The second is a retry after a lost answer.
        upload().await;
        upload().await;
        let dropped = server.headers.lock().unwrap().clone();
        let land =
            || futures::future::try_join_all(dropped.iter().map(|it| server.call(it.clone())));
        land().await.unwrap();
        assert_eq!(sizes(), [1, 9], "they landed last");

        server.sizes.lock().unwrap().clear();
        land().await.unwrap();
        assert_eq!(sizes(), [0, 0]);
        upload().await;
        assert_eq!(sizes(), [1, 9], "they landed first");
    }

    /// Sends 6,000 parts through a link, with 75 ms and 75 MB a second for each. Returns the bytes a
    /// second, and how many parts borrowed their memory.
    async fn send_parts(link_bytes_per_second: f64) -> (f64, u64) {
        let loans = Arc::new(AtomicU64::new(0));
        let counted = loans.clone();
        let memory =
            UploadMemory::new(205 << 20).borrowing(move |_| Some(counted.fetch_add(1, Relaxed)));
        let (url, start) = (Url::parse("s3://lake/out").unwrap(), Instant::now());
        let send = async |_| {
            let flight = memory.reserve(&url, memory.part_bytes).await;
            tokio::time::sleep(Duration::from_millis(75)).await;
            let rate =
                (link_bytes_per_second / memory.flights.borrow().jobs.len() as f64).min(75e6);
            tokio::time::sleep(Duration::from_secs_f64(flight.bytes as f64 / rate)).await;
        };
        futures::stream::iter(0..6000).for_each_concurrent(40, send).await;
        (6000.0 * memory.part_bytes as f64 / start.elapsed().as_secs_f64(), loans.load(Relaxed))
    }

    #[tokio::test(start_paused = true)]
    async fn parts_borrow_memory_to_fill_a_fast_link_and_none_on_a_slow_one() {
        let ((fast, _), (_, loans)) = (send_parts(1500e6).await, send_parts(117e6).await);
        assert!(fast > 1250e6 && loans == 0, "{fast} {loans}");
    }

    #[tokio::test]
    async fn a_small_object_does_not_wait_behind_large_parts() {
        let (memory, url) = (UploadMemory::new(0), Url::parse("s3://lake/out").unwrap());
        let _large = memory.reserve(&url, PART_BYTES_MIN).await;
        assert!(memory.reserve(&url, 1000).now_or_never().is_some());
        assert!(memory.reserve(&url, SMALL_WRITE_BYTES).now_or_never().is_none());
    }

    #[tokio::test]
    async fn a_request_that_is_dropped_does_not_send_the_rest_of_its_body() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let options = ClientOptions::new().with_allow_http(true).with_timeout_disabled();
        let client = ReqwestConnector::default().connect(&options).unwrap();
        let request = http::Request::put(format!("http://{}/", listener.local_addr().unwrap()));
        let request = request.body(payload(vec![0; 128 << 20]).into()).unwrap();
        let store = async {
            let mut connection = listener.accept().await.unwrap().0;
            connection.read_exact(&mut [0; 4096]).await.map(|_| connection).unwrap()
        };
        let mut connection = tokio::select! {
            connection = store => connection,
            outcome = client.execute(request) => panic!("{outcome:?}"),
        };
        assert!(copy(&mut connection, &mut sink()).await.unwrap() < 64 << 20);
    }
}
