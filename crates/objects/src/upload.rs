//! Writes a large object in parts, with a bounded number of them in memory.

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use lazyjoin_model::Url;
use object_store::{MultipartUpload, ObjectStoreExt};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::bucket::path;
use crate::fault::fault;
use crate::{Bucket, Result};

/// S3's own limits.
pub const PART_BYTES_MIN: u64 = 5 << 20;
const PARTS_MAX: u64 = 10_000;

impl Bucket {
    /// `read` gives up to so many more of the object's `size` bytes. Each part in memory has one of
    /// the `turns`. The object appears only if every read succeeds.
    pub async fn upload<Part: Future<Output = Result<Vec<u8>>>>(
        &self,
        url: &Url,
        size: u64,
        turns: &Semaphore,
        mut read: impl FnMut(usize) -> Part,
    ) -> Result<()> {
        let (path, part_bytes) = (path(url)?, size.div_ceil(PARTS_MAX).max(PART_BYTES_MIN));
        if size <= part_bytes {
            let _turn = turns.acquire().await;
            let whole = read(part_bytes as usize).await?;
            return self.store.put(&path, whole.into()).await.map(drop).map_err(fault);
        }
        let mut open = Unfinished(Some(self.store.put_multipart(&path).await.map_err(fault)?));
        let upload = open.0.as_mut().expect("it was just begun");
        let mut sending = FuturesUnordered::new();
        for _ in 0..size.div_ceil(part_bytes) {
            let mut next =
                std::pin::pin!(async { (turns.acquire().await, read(part_bytes as usize).await) });
            let (turn, part) = loop {
                tokio::select! {
                    next = &mut next => break next,
                    Some(sent) = sending.next() => sent?,
                }
            };
            sending.push(upload.put_part(part?.into()).map(|sent| {
                drop(turn);
                sent.map_err(fault)
            }));
        }
        sending.try_collect::<()>().await?;
        upload.complete().await.map_err(fault)?;
        open.0 = None;
        Ok(())
    }
}

/// The parts of an upload that is neither completed nor aborted are billed for ever.
struct Unfinished(Option<Box<dyn MultipartUpload>>);

impl Drop for Unfinished {
    fn drop(&mut self) {
        if let (Some(mut upload), Ok(runtime)) = (self.0.take(), Handle::try_current()) {
            runtime.spawn(async move { upload.abort().await });
        }
    }
}
