//! Keeps `delta_kernel` from taking any answer for a log entry.
//!
//! To the kernel, an empty body or a gateway's `{"message": "down"}` is a commit that changes
//! nothing. It would then show a table without that commit's files, or a job as not committed. The
//! kernel lists every entry before it reads it, so a body of any other size is refused here.
//!
//! It is also where the [`guards`](super::guards) on a log are applied. The kernel asks for JSON whole,
//! and for the length of a checkpoint's footer and then for just that footer.

use std::collections::HashMap;
use std::fmt;
use std::future::ready;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Poll;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    collect_bytes,
};
use parquet::file::FOOTER_SIZE;
use xxhash_rust::xxh3::xxh3_64;

use super::guards::{JsonGauge, check_summary, definition_bytes_max};
use super::outline::Outlines;
use crate::fault::{refusal, transient};
use crate::steps::StepCounter;

/// One connection to a store is slower than the parser, so a long commit is fetched in parts.
const PART_BYTES: u64 = 4 << 20;
const PARTS_AT_ONCE_MAX: usize = 16;

#[derive(Clone, Debug)]
pub(super) struct VerifiedStore {
    store: Arc<dyn ObjectStore>,
    /// The size of each JSON file that has been listed, by a hash of its path. The kernel holds more
    /// than that for each.
    sizes: Arc<Mutex<HashMap<u64, u64>>>,
    /// The length of each footer whose length has been read, by the same hash.
    footer_sizes: Arc<Mutex<HashMap<u64, u64>>>,
    /// They are read in the place of their commits.
    outlines: Arc<Outlines>,
    /// The kernel makes its requests on threads of its own.
    steps: StepCounter,
}

type Listing = BoxStream<'static, Result<ObjectMeta>>;

impl VerifiedStore {
    pub fn new(store: Arc<dyn ObjectStore>) -> VerifiedStore {
        let (sizes, footer_sizes, outlines) = Default::default();
        VerifiedStore { store, sizes, footer_sizes, outlines, steps: StepCounter::current() }
    }

    pub fn showing(&self, outlines: Arc<Outlines>) -> VerifiedStore {
        VerifiedStore { outlines, ..self.clone() }
    }

    fn listed_size(&self, location: &Path) -> Option<u64> {
        self.sizes.lock().unwrap_or_else(PoisonError::into_inner).get(&key(location)).copied()
    }

    async fn fetch(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let is_whole = options.range.is_none() && !options.head;
        let size = self.listed_size(location).filter(|_| is_whole).unwrap_or(0);
        let whole = |meta, pieces| GetResult {
            payload: GetResultPayload::Stream(pieces),
            meta,
            range: 0..size,
            attributes: Default::default(),
            extensions: Default::default(),
        };
        if let Some(outline) = self.outlines.of(location.filename().unwrap_or_default(), size) {
            let (location, (last_modified, e_tag, version)) =
                (location.clone(), Default::default());
            let meta = ObjectMeta { location, last_modified, size, e_tag, version };
            return Ok(whole(meta, stream::iter([Ok(outline.text.clone())]).boxed()));
        }
        let at_once =
            PARTS_AT_ONCE_MAX.min(lazyjoin_rows::list_bytes_max() / 4 / PART_BYTES as usize);
        if size <= 2 * PART_BYTES || at_once < 4 {
            return self.store.get_opts(location, options).await;
        }
        let meta = self.store.head(location).await?;
        let (store, location, if_match) =
            (self.store.clone(), location.clone(), meta.e_tag.clone());
        let part = move |start| {
            let (store, location, range) =
                (store.clone(), location.clone(), start..size.min(start + PART_BYTES));
            let options =
                GetOptions::new().with_range(Some(range.clone())).with_if_match(if_match.clone());
            async move {
                let found = store.get_opts(&location, options).await?;
                let (is_same, bytes) = (found.meta.size == size, found.bytes().await?);
                let is_sound = is_same && bytes.len() as u64 == range.end - range.start;
                is_sound.then_some(bytes).ok_or_else(something_else)
            }
        };
        let parts = stream::iter((0..size).step_by(PART_BYTES as usize)).map(part);
        Ok(whole(meta, parts.buffered(at_once).boxed()))
    }

    async fn get_counting_steps(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let outcome = self.steps.while_wanted(self.fetch(location, options)).await;
        if let Ok(_) | Err(object_store::Error::NotFound { .. }) = outcome {
            self.steps.step();
        }
        let mut found = outcome?;
        self.steps.hold_fetched(found.range.end.saturating_sub(found.range.start))?;
        if let GetResultPayload::Stream(pieces) = found.payload {
            let (steps, pieces) = (self.steps.clone(), self.steps.all_while_wanted(pieces));
            found.payload =
                GetResultPayload::Stream(pieces.inspect_ok(move |_| steps.step()).boxed());
        }
        Ok(found)
    }

    fn footer_sizes(&self) -> MutexGuard<'_, HashMap<u64, u64>> {
        self.footer_sizes.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn noting_sizes(&self, listing: Listing) -> Listing {
        let (sizes, steps) = (self.sizes.clone(), self.steps.clone());
        let note = move |ObjectMeta { location, size, .. }: &ObjectMeta| {
            steps.step();
            // A refusal ends the listing at its next item.
            steps.hold_fetched(location.as_ref().len() as u64).ok();
            if location.extension() == Some("json") {
                sizes.lock().unwrap_or_else(PoisonError::into_inner).insert(key(location), *size);
            }
        };
        // The end is a step too, since the listing may be empty.
        let steps = self.steps.clone();
        let end = stream::poll_fn(move |_| {
            steps.step();
            Poll::Ready(None)
        });
        self.steps.all_while_wanted(listing).inspect_ok(note).chain(end).boxed()
    }
}

#[async_trait]
impl ObjectStore for VerifiedStore {
    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        // The kernel would fail if this hint's checkpoint has gone or lacks a part. Without it, it takes a whole one.
        if location.filename() == Some("_last_checkpoint") {
            let (path, source) = (location.to_string(), "it is not used".into());
            return Err(object_store::Error::NotFound { path, source });
        }
        let (is_whole, bytes_max) = (options.range.is_none(), lazyjoin_rows::metadata_bytes_max());
        let mut found = self.get_counting_steps(location, options).await?;
        if let GetResultPayload::Stream(mut pieces) = found.payload {
            let name = location.clone();
            let footer_end = found.meta.size.saturating_sub(FOOTER_SIZE as u64);
            let footer_bytes = self.footer_sizes().get(&key(location)).copied().unwrap_or(0);
            if is_whole {
                let mut gauge = JsonGauge::default();
                let check = move |piece: Bytes| {
                    let verdict = gauge.add(&piece, bytes_max);
                    ready(verdict.map(|()| piece).map_err(|why| unusable(&name, why)))
                };
                pieces = pieces.and_then(check).boxed();
                if location.extension() == Some("crc") {
                    // The gauge starts again at each value, and this file is held whole.
                    if found.meta.size > definition_bytes_max() as u64 / 2 {
                        return Err(unusable(
                            location,
                            "it needs more memory than --memory allows",
                        ));
                    }
                    let whole = collect_bytes(pieces, None).await?;
                    check_summary(&whole).map_err(|why| unusable(location, why))?;
                    pieces = stream::iter([Ok(whole)]).boxed();
                }
            } else if found.range == (footer_end..found.meta.size) {
                let tail = collect_bytes(pieces, None).await?;
                let length = tail.first_chunk().map_or(0, |&it| u32::from_le_bytes(it));
                self.footer_sizes().insert(key(location), length.into());
                pieces = stream::iter([Ok(tail)]).boxed();
            } else if found.range == (footer_end.saturating_sub(footer_bytes)..footer_end) {
                if footer_bytes > bytes_max as u64 {
                    return Err(unusable(
                        &name,
                        "its footer needs more memory than --memory allows",
                    ));
                }
                let footer = lazyjoin_rows::make_footer_safe(&collect_bytes(pieces, None).await?);
                let footer = footer.map_err(|why| unusable(&name, why))?;
                pieces = stream::iter([Ok(footer.into())]).boxed();
            }
            found.payload = GetResultPayload::Stream(pieces);
        }
        match self.listed_size(location) {
            Some(size) if size != found.meta.size => Err(something_else()),
            _ => Ok(found),
        }
    }

    fn list(&self, prefix: Option<&Path>) -> Listing {
        self.noting_sizes(self.store.list(prefix))
    }

    fn list_with_offset(&self, prefix: Option<&Path>, offset: &Path) -> Listing {
        self.noting_sizes(self.store.list_with_offset(prefix, offset))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.steps.while_wanted(self.store.list_with_delimiter(prefix)).await
    }

    async fn put_opts(&self, to: &Path, body: PutPayload, opts: PutOptions) -> Result<PutResult> {
        self.store.put_opts(to, body, opts).await
    }

    async fn put_multipart_opts(
        &self,
        to: &Path,
        opts: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.store.put_multipart_opts(to, opts).await
    }

    fn delete_stream(
        &self,
        locations: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.store.delete_stream(locations)
    }

    async fn copy_opts(&self, from: &Path, to: &Path, opts: CopyOptions) -> Result<()> {
        self.store.copy_opts(from, to, opts).await
    }
}

impl fmt::Display for VerifiedStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.store.fmt(f)
    }
}

fn something_else() -> object_store::Error {
    transient("a read of the Delta log was answered with something else")
}

fn unusable(location: &Path, why: impl fmt::Display) -> object_store::Error {
    let name = location.filename().unwrap_or_default();
    refusal(format!("`{name}` in its Delta log cannot be read: {why}"))
}

fn key(location: &Path) -> u64 {
    xxh3_64(location.as_ref().as_bytes())
}
