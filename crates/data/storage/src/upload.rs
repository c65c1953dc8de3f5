//! Writes an object, as a multipart upload if it is large, with a bounded number of parts in
//! memory.

use std::pin::pin;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use lazyjoin_model::{StoreKind, Url, is_job_folder};
use object_store::{MultipartUpload, ObjectStoreExt};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, sleep_until};

use crate::bucket::path;
use crate::fault::fault;
use crate::steps::step;
use crate::{Bucket, Result};

/// S3's limits, which are the strictest of any store.
const PART_BYTES_MIN: u64 = 5 << 20;
const PARTS_MAX: u64 = 10_000;

/// One connection carries about 50 MB a second, so this many fill any likely link.
const PARTS_AT_ONCE_MAX: u64 = 12;
const STILL_MIN: Duration = Duration::from_secs(5);

/// Bounds the parts that all of a process's uploads have in memory, and so in flight.
///
/// Each request leaves the link idle for a round trip and for the time that the store takes to keep
/// its part. So there should be room for two, and one is then sent while the other waits.
///
/// Parts whose store hangs keep their room. While none has moved for [`STILL_MIN`], any other job may
/// have one part in flight without room.
pub struct UploadMemory {
    half_parts: Semaphore,
    flights: watch::Sender<Flights>,
}

struct Flights {
    /// The job of each part in flight.
    jobs: Vec<String>,
    /// When room was last taken or given back.
    moved_at: Instant,
}

/// Lasts while a part is in flight.
struct Flight<'a> {
    memory: &'a UploadMemory,
    job: &'a str,
    room: Option<SemaphorePermit<'a>>,
}

impl UploadMemory {
    /// The least with which two whole parts can be in flight.
    pub const BYTES_FOR_TWO_PARTS: u64 = 2 * PART_BYTES_MIN;

    /// One part is allowed even if it is larger than `bytes`.
    pub fn new(bytes: u64) -> UploadMemory {
        let parts = (bytes / PART_BYTES_MIN).clamp(1, PARTS_AT_ONCE_MAX);
        let flights = watch::Sender::new(Flights { jobs: Vec::new(), moved_at: Instant::now() });
        UploadMemory { half_parts: Semaphore::new(2 * parts as usize), flights }
    }

    async fn reserve<'a>(&'a self, url: &'a Url, bytes: u64) -> Flight<'a> {
        let job = url.key().rsplit('/').find(|it| is_job_folder(it)).unwrap_or_default();
        let half_parts = if bytes <= PART_BYTES_MIN / 2 { 1 } else { 2 };
        let mut room = pin!(self.half_parts.acquire_many(half_parts));
        let mut changes = self.flights.subscribe();
        loop {
            let still_at = changes.borrow_and_update().moved_at + STILL_MIN;
            let is_waiting = |flights: &Flights| !flights.jobs.iter().any(|it| it == job);
            let may_pass = is_waiting(&changes.borrow());
            let room = tokio::select! {
                biased;
                room = &mut room => Some(room.expect("the semaphore is never closed")),
                _ = changes.changed() => continue,
                () = sleep_until(still_at), if may_pass => None,
            };
            let has_begun = self.flights.send_if_modified(|flights| {
                let begins = room.is_some() || is_waiting(flights);
                flights.jobs.extend(begins.then(|| job.into()));
                flights.moved_at = if room.is_some() { Instant::now() } else { flights.moved_at };
                begins
            });
            if has_begun {
                return Flight { memory: self, job, room };
            }
        }
    }
}

impl Drop for Flight<'_> {
    fn drop(&mut self) {
        self.memory.flights.send_modify(|Flights { jobs, moved_at }| {
            jobs.swap_remove(jobs.iter().position(|it| it == self.job).expect("it is in flight"));
            *moved_at = if self.room.is_some() { Instant::now() } else { *moved_at };
        });
    }
}

impl Bucket {
    /// Uploads an object of `size` bytes. Each call of `read(n)` must return its next `n` bytes, or
    /// the rest, with a guard that is dropped once they have been sent. Each part is counted in
    /// `memory` until then. The object appears only if every read succeeds.
    ///
    /// Returns the ETag of what was written. A shared folder has none to give, since no server has
    /// vouched for the bytes on its disk.
    pub async fn upload<Guard, Part: Future<Output = Result<(Vec<u8>, Guard)>>>(
        &self,
        url: &Url,
        size: u64,
        memory: &UploadMemory,
        mut read: impl FnMut(usize) -> Part,
    ) -> Result<Option<String>> {
        let (path, part_bytes) = (path(url)?, size.div_ceil(PARTS_MAX).max(PART_BYTES_MIN));
        if size <= part_bytes {
            let _permit = memory.reserve(url, size).await;
            let (whole, _guard) = read(part_bytes as usize).await?;
            let stored = self.store.put(&path, whole.into()).await.map_err(fault)?;
            step();
            return Ok(stored.e_tag);
        }
        let mut open = Unfinished(Some(self.store.put_multipart(&path).await.map_err(fault)?));
        let upload = open.0.as_mut().expect("it was just begun");
        let mut sending = FuturesUnordered::new();
        for _ in 0..size.div_ceil(part_bytes) {
            let mut next = pin!(async {
                (memory.reserve(url, part_bytes).await, read(part_bytes as usize).await)
            });
            // The parts in flight must be polled meanwhile, because they hold the permits that the
            // next one waits for.
            let (permit, part) = loop {
                tokio::select! {
                    next = &mut next => break next,
                    Some(sent) = sending.next() => sent?,
                }
            };
            let (part, guard) = part?;
            sending.push(upload.put_part(part.into()).map(|sent| {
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
