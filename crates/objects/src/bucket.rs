//! Connections to buckets, and the few requests on which everything else is built.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use lazyjoin_model::{Object, Url};
use lazyjoin_protocol::Fault;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{
    BackoffConfig, ClientOptions, Error, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMode, RetryConfig,
};

use crate::Result;
use crate::fault::fault;

const BUCKETS_MAX: usize = 16;
const RETRIES_MAX: usize = 6;
const RETRY_GAP_MAX: Duration = Duration::from_secs(2);
const RETRYING_MAX: Duration = Duration::from_secs(30);
/// A large read on a slow link takes as long as it takes, but no silence is longer than this.
const SILENCE_MAX: Duration = Duration::from_secs(60);
const CONNECTION_IDLE_MAX: Duration = Duration::from_secs(15);

/// It holds nothing until the first use of S3.
#[derive(Default)]
pub struct Buckets(Mutex<BTreeMap<String, Bucket>>);

#[derive(Clone)]
pub struct Bucket {
    pub(crate) store: AmazonS3,
}

/// An object that was found under a folder.
pub(crate) struct Entry {
    pub relative: String,
    pub meta: ObjectMeta,
}

impl Buckets {
    /// Blocks the first time, to read the system's certificates.
    pub fn of(&self, url: &Url) -> Result<Bucket> {
        let mut known = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(bucket) = known.get(url.bucket()) {
            return Ok(bucket.clone());
        }
        if known.len() == BUCKETS_MAX {
            known.clear();
        }
        let bucket = Bucket::connect(url.bucket())?;
        known.insert(url.bucket().to_owned(), bucket.clone());
        Ok(bucket)
    }
}

impl Bucket {
    fn connect(name: &str) -> Result<Bucket> {
        let settings: Vec<_> = std::env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()))
            .filter(|(name, value)| name.starts_with("AWS_") && !value.is_empty())
            .collect();
        // As with Amazon's own tools, to name a plain endpoint is to allow it.
        let is_plain = |(name, value): &(String, String)| {
            name.starts_with("AWS_ENDPOINT") && value.starts_with("http://")
        };
        let is_plain = settings.iter().any(is_plain);
        // A bare container has no certificates. It needs none, unless a role is fetched over TLS.
        let has_role = settings.iter().any(|(name, _)| name == "AWS_ROLE_ARN");
        let options = ClientOptions::new()
            .with_allow_http(is_plain)
            .with_no_system_certificates(is_plain && !has_role)
            .with_timeout_disabled()
            .with_read_timeout(SILENCE_MAX)
            .with_pool_idle_timeout(CONNECTION_IDLE_MAX);
        let backoff = BackoffConfig { max_backoff: RETRY_GAP_MAX, ..BackoffConfig::default() };
        let retry = RetryConfig { backoff, max_retries: RETRIES_MAX, retry_timeout: RETRYING_MAX };
        let mut builder = AmazonS3Builder::new().with_client_options(options).with_retry(retry);
        for (name, value) in settings {
            if let Ok(key) = name.to_ascii_lowercase().parse() {
                builder = builder.with_config(key, value);
            }
        }
        let store = builder.with_bucket_name(name).build();
        let refusal = |error| {
            Fault::S3Refused(format!("{error}; check the AWS_* variables, and the CA certificates"))
        };
        Ok(Bucket { store: store.map_err(refusal)? })
    }

    /// Some bytes of an object of `size` bytes, or [`Fault::Changed`] if it is not as it was listed.
    pub async fn read(
        &self,
        object: &Object,
        size: u64,
        range: Range<u64>,
    ) -> Result<impl Stream<Item = Result<Bytes>> + use<>> {
        let if_match = Some(object.etag.clone());
        let options = GetOptions { if_match, range: Some(range.into()), ..GetOptions::default() };
        let found = match self.store.get_opts(&path(&object.url)?, options).await {
            Err(Error::NotFound { .. } | Error::Precondition { .. }) => return Err(Fault::Changed),
            outcome => outcome.map_err(fault)?,
        };
        // A server may ignore the condition.
        let etag = found.meta.e_tag.as_deref().unwrap_or_default();
        if etag.trim_matches('"') != object.etag.trim_matches('"') || found.meta.size != size {
            return Err(Fault::Changed);
        }
        Ok(found.into_stream().map_err(fault))
    }

    pub(crate) async fn get(&self, url: &Url) -> Result<Option<Bytes>> {
        match self.store.get(&path(url)?).await {
            Err(Error::NotFound { .. }) => Ok(None),
            outcome => outcome.map_err(fault)?.bytes().await.map(Some).map_err(fault),
        }
    }

    /// Writes an object unless it exists, and says whether it did. A retry of a write that has
    /// landed finds that it exists, so `false` does not mean that someone else wrote it.
    pub(crate) async fn create(&self, url: &Url, bytes: Vec<u8>) -> Result<bool> {
        match self.store.put_opts(&path(url)?, bytes.into(), PutMode::Create.into()).await {
            Ok(_) => Ok(true),
            Err(Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(fault(error)),
        }
    }

    /// Every object under a folder, at any depth, but for the empty ones that stand for folders.
    pub(crate) fn entries(
        &self,
        folder: &Url,
    ) -> Result<impl Stream<Item = Result<Entry>> + use<>> {
        let prefix = path(folder)?;
        let skipped = if prefix.is_root() { 0 } else { prefix.as_ref().len() + 1 };
        let found = self.store.list(Some(&prefix)).map_err(fault);
        Ok(found.try_filter_map(move |meta| {
            let relative = meta.location.as_ref().get(skipped..).filter(|_| meta.size > 0);
            let relative = relative.map(str::to_owned);
            std::future::ready(Ok(relative.map(|relative| Entry { relative, meta })))
        }))
    }

    pub(crate) async fn delete(&self, paths: Vec<Path>) -> Result<()> {
        let deletions = self.store.delete_stream(stream::iter(paths).map(Ok).boxed());
        deletions.map_err(fault).try_for_each(|_| std::future::ready(Ok(()))).await
    }
}

pub(crate) fn path(url: &Url) -> Result<Path> {
    Path::parse(url.key()).map_err(|error| Fault::S3Refused(error.to_string()))
}
