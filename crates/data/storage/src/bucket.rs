//! Connections to buckets, and the few requests on which everything else is built.

use std::collections::BTreeMap;
use std::future::ready;
use std::ops::Range;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use lazyjoin_model::{ICEBERG_PREFIX, JobId, Object, StoreKind, Url, is_named_parquet};
use lazyjoin_protocol::Fault;
use object_store::path::{Path, PathPart};
use object_store::{
    Attribute, Error, GetOptions, ListResult, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode,
    PutPayload, UpdateVersion,
};
use tokio::runtime::Handle;

use crate::Result;
use crate::fault::{fault, is_below_a_file, is_denial};
use crate::spool::{NewScratch, Spool};
use crate::steps::{hold_fetched, step};
use crate::stores::levels::Levels;
use crate::stores::renames::Renames;
use crate::stores::{self, Environment};
use crate::turns::Turns;

const BUCKETS_MAX: usize = 16;
const TABLE_BUCKET_SUFFIX: &str = "--table-s3";

/// A bounded cache of connections, by their bucket and its catalog. It is empty until a store is used.
#[derive(Clone)]
pub struct Buckets {
    /// Each has its own lock, so that a store that does not answer holds up no other.
    known: Arc<Mutex<BTreeMap<String, Slot>>>,
    /// The catalog to which it binds a URL that has none.
    catalog: Option<String>,
    environment: Arc<Environment>,
    pub(crate) turns: Arc<Turns>,
    /// For the looks for a job's commit, for which a failed job's client waits only seconds.
    pub(crate) looks: Arc<Turns>,
}

type Slot = Arc<Mutex<Option<Bucket>>>;

/// A client for one bucket, Azure container or HDFS name service, or for the shared folders. Clones
/// share their connections.
#[derive(Clone)]
pub struct Bucket {
    pub(crate) store: Arc<dyn ObjectStore>,
    pub(crate) multipart: Arc<dyn ObjectStore>,
    pub(crate) levels: Levels,
    pub(crate) renames: Option<Renames>,
    /// The server of S3 that the settings name, unless it is Amazon's.
    pub(crate) endpoint: Option<Arc<str>>,
    /// The last job that has seen its catalog write to this very server. A catalog may move before the next.
    pub(crate) proved_for: Arc<Mutex<Option<JobId>>>,
    pub(crate) root: Url,
    pub(crate) environment: Arc<Environment>,
}

/// An object that was found under a folder.
pub(crate) struct Entry {
    /// The object's key, relative to that folder.
    pub relative: String,
    pub meta: ObjectMeta,
}

impl Buckets {
    /// `file://` URLs are allowed only under the `shared` folders. Call it on the runtime that is to
    /// make the requests.
    pub fn new(shared: &[PathBuf]) -> Buckets {
        Buckets::with_scratch(shared, None)
    }

    /// Long lists of files are kept on `scratch`.
    pub fn with_scratch(shared: &[PathBuf], scratch: Option<NewScratch>) -> Buckets {
        let environment =
            Environment { shared: shared.into(), runtime: Handle::try_current().ok(), scratch };
        let turns = Turns::default();
        Buckets {
            known: Arc::default(),
            catalog: None,
            looks: turns.beside().into(),
            turns: turns.into(),
            environment: environment.into(),
        }
    }

    /// The same connections, for the URLs in the metadata of `table`.
    pub(crate) fn for_table(&self, table: &Url) -> Buckets {
        Buckets { catalog: table.catalog().map(String::from), ..self.clone() }
    }

    /// Lets any worker reach `url` as these connections do.
    pub(crate) fn bind(&self, url: &Url) -> Url {
        url.bound_to(url.catalog().or(self.catalog.as_deref()))
    }

    pub fn shared_folders(&self) -> &[PathBuf] {
        &self.environment.shared
    }

    /// The client for the bucket of `url`. The first call blocks while it reads the system's
    /// certificates.
    pub fn of(&self, url: &Url) -> Result<Bucket> {
        if url.as_str().starts_with(ICEBERG_PREFIX) {
            return Err(Fault::Unreadable("it names a table in a catalog, not a folder".into()));
        }
        let (root, mut known) =
            (self.bind(&url.root()), self.known.lock().unwrap_or_else(PoisonError::into_inner));
        if known.len() == BUCKETS_MAX && !known.contains_key(root.as_stored()) {
            known.clear();
        }
        let slot = known.entry(root.as_stored().into()).or_default().clone();
        drop(known);
        let mut slot = slot.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(bucket) = &*slot {
            return Ok(bucket.clone());
        }
        let stores::Client { store, multipart, levels, renames, endpoint } =
            stores::connect(&root, &self.environment)?;
        let bucket = Bucket {
            store,
            multipart,
            levels,
            renames,
            endpoint: endpoint.map(Arc::from),
            proved_for: Arc::default(),
            root,
            environment: self.environment.clone(),
        };
        Ok(slot.insert(bucket).clone())
    }
}

impl Bucket {
    pub(crate) fn spool(&self) -> Spool {
        Spool::new(self.environment.scratch.clone())
    }

    /// A client with connections of its own, for a library that makes requests on another runtime.
    /// It blocks.
    pub(crate) fn connect_again(&self) -> Result<Arc<dyn ObjectStore>> {
        Ok(stores::connect(&self.root, &self.environment)?.store)
    }

    /// Whether it holds one table of Amazon's S3 Tables. Nothing there can be listed or deleted, and the service
    /// itself removes the files that its table does not name.
    pub(crate) fn is_managed(&self) -> bool {
        self.root.store() == StoreKind::S3 && self.root.bucket().ends_with(TABLE_BUCKET_SUFFIX)
    }

    /// Returns `None` if the object does not exist.
    pub(crate) async fn meta(&self, url: &Url) -> Result<Option<ObjectMeta>> {
        Ok(if_present(self.store.head(&path(url)?).await)?.inspect(|_| step()))
    }

    /// The same by a listing, which takes another right.
    pub(crate) async fn listed(&self, url: &Url) -> Result<Option<ObjectMeta>> {
        let (own, Some(folder)) = (path(url)?, url.parent()) else { return Ok(None) };
        let mut before = own.filename().unwrap_or_default().to_owned();
        before.pop();
        let entries = self.entries_after(&folder, Some(before))?;
        let entries = entries.try_filter(|it| ready(it.meta.location == own));
        Ok(pin!(entries).try_next().await?.map(|it| it.meta))
    }

    /// Streams a range of an object of `size` bytes. Fails with [`Fault::Changed`] if its ETag or
    /// size is no longer what was listed. That can be the stream's last item, so use the bytes only
    /// once it has ended.
    pub async fn read(
        &self,
        object: &Object,
        size: u64,
        range: Range<u64>,
    ) -> Result<impl Stream<Item = Result<Bytes>> + use<>> {
        let if_match = object.pinned_etag().map(String::from);
        let path = path(&object.url)?;
        let options = GetOptions { if_match, range: Some(range.into()), ..GetOptions::default() };
        let found = self.store.get_opts(&path, options).await.map_err(read_fault)?;
        // A server may ignore the condition.
        check_version(&found.meta, object, size)?;
        // An object store serves one version to the end, but a file can change while it is read.
        let is_file = object.is_in_file_system();
        let recheck = is_file.then(|| (self.store.clone(), path, object.clone()));
        let recheck = stream::iter(recheck).filter_map(move |(store, path, object)| async move {
            let meta = store.head(&path).await.map_err(read_fault);
            meta.and_then(|meta| check_version(&meta, &object, size)).err().map(Err)
        });
        Ok(found.into_stream().inspect_ok(|_| step()).map_err(read_fault).chain(recheck))
    }

    /// Reads a whole object, or returns `None` if it does not exist. Fails if it is larger than
    /// `bytes_max`.
    pub(crate) async fn get(&self, url: &Url, bytes_max: usize) -> Result<Option<Bytes>> {
        match if_present(self.store.get(&path(url)?).await)? {
            None => Ok(None),
            Some(found) if found.meta.size > bytes_max as u64 => Err(Fault::Unreadable(format!(
                "`{url}` is larger than the {} MiB that may be held in memory",
                bytes_max >> 20
            ))),
            Some(found) => {
                hold_fetched(found.meta.size)?;
                let bytes = Some(found.meta.size);
                let pieces = found.into_stream().inspect_ok(|_| step());
                object_store::collect_bytes(pieces, bytes).await.map(Some).map_err(fault)
            }
        }
    }

    pub(crate) async fn exists(&self, url: &Url) -> Result<bool> {
        Ok(self.meta(url).await?.is_some())
    }

    pub(crate) async fn put(&self, url: &Url, bytes: Vec<u8>) -> Result<()> {
        self.store.put(&path(url)?, bytes.into()).await.map(|_| step()).map_err(fault)
    }

    /// Writes an object only if it is absent, and returns false if it exists already. A retry of a
    /// write that succeeded also finds that it exists, so false does not prove that someone else
    /// wrote it.
    pub(crate) async fn create(&self, url: &Url, bytes: impl Into<PutPayload>) -> Result<bool> {
        is_created(self.store.put_opts(&path(url)?, bytes.into(), PutMode::Create.into()).await)
    }

    /// The object's present version, for [`Bucket::put_over`], or `None` if it does not exist.
    pub(crate) async fn version(&self, url: &Url) -> Result<Option<UpdateVersion>> {
        let found = if_present(self.store.head(&path(url)?).await)?;
        Ok(found.map(|ObjectMeta { e_tag, version, .. }| UpdateVersion { e_tag, version }))
    }

    /// Writes an object only if it is still as it was `seen`. Returns false if it is not, or if the store
    /// has no such condition.
    pub(crate) async fn put_over(
        &self,
        url: &Url,
        seen: Option<UpdateVersion>,
        bytes: Vec<u8>,
    ) -> Result<bool> {
        let mode = seen.map_or(PutMode::Create, PutMode::Update).into();
        match self.store.put_opts(&path(url)?, bytes.into(), mode).await.inspect(|_| step()) {
            Ok(_) => Ok(true),
            Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => match fault(error) {
                fault @ Fault::StorageRefused(_) if !is_denial(&fault) => Ok(false),
                fault => Err(fault),
            },
        }
    }

    /// Makes sure that what has been seen in `folder` outlasts a loss of power. Call it before reporting
    /// a commit that was read there. Only a shared folder can show a write before it is durable.
    pub(crate) async fn sync_folder(&self, folder: &Url) -> Result<()> {
        if self.root.store() != StoreKind::SharedFolder {
            return Ok(());
        }
        let folders = stores::shared_folders::SharedFolders::new(&self.environment.shared);
        folders.sync_upwards(&path(folder)?).await.map_err(fault)
    }

    /// Puts one object in the place of another, unless it has been deleted.
    pub(crate) async fn rename(&self, from: &Url, to: &Url) -> Result<()> {
        match self.store.rename(&path(from)?, &path(to)?).await.map_err(fault) {
            // The stores differ in how they say that it is gone.
            Err(error) if self.exists(from).await? => Err(error),
            _ => Ok(()),
        }
    }

    /// Lists every object under a folder, at any depth, except [markers](Bucket::is_marker).
    pub(crate) fn entries(
        &self,
        folder: &Url,
    ) -> Result<impl Stream<Item = Result<Entry>> + use<>> {
        self.entries_after(folder, None)
    }

    /// The same for the objects whose names sort after `name`. An object store then sends no others.
    pub(crate) fn entries_after(
        &self,
        folder: &Url,
        name: Option<String>,
    ) -> Result<impl Stream<Item = Result<Entry>> + use<>> {
        let prefix = plain_path(folder)?;
        let skipped = if prefix.is_root() { 0 } else { prefix.as_ref().len() + 1 };
        let found = match name {
            Some(name) => self.store.list_with_offset(Some(&prefix), &prefix.clone().join(name)),
            None => self.store.list(Some(&prefix)),
        };
        let found = found.inspect_ok(|_| step());
        // Below a file of HDFS there is nothing. Later in a listing, the same error would cut it short.
        let is_hdfs = self.root.store() == StoreKind::Hdfs;
        let found = found.enumerate().take_while(move |(position, it)| {
            ready(!(is_hdfs && *position == 0 && it.as_ref().is_err_and(is_below_a_file)))
        });
        let bucket = self.clone();
        Ok(found.map(|(_, it)| it.map_err(fault)).try_filter_map(move |meta| {
            let bucket = bucket.clone();
            async move {
                let Some(relative) = meta.location.as_ref().get(skipped..) else { return Ok(None) };
                let relative = relative.to_owned();
                Ok((!bucket.is_marker(&meta).await?).then_some(Entry { relative, meta }))
            }
        }))
    }

    /// The pages of what is directly in a folder. A folder may be named on several of them.
    pub(crate) fn level(
        &self,
        folder: &Url,
    ) -> Result<impl Stream<Item = Result<ListResult>> + use<>> {
        Ok(self.levels.list(plain_path(folder)?).inspect_ok(|_| step()).map_err(fault))
    }

    /// Whether an object is one of the empty ones that tools make as a flag, or to stand for a folder.
    /// One that is named like data or like a commit is a file that has lost its bytes, unless it can
    /// be shown to be a folder: Spark's folders are often called `name.parquet` too. The flags that say which
    /// of a folder's files count are kept.
    pub(crate) async fn is_marker(
        &self,
        ObjectMeta { location, size, .. }: &ObjectMeta,
    ) -> Result<bool> {
        let name = location.filename().unwrap_or_default();
        if lazyjoin_rows::Markers::is_marker(name) {
            return Ok(false);
        }
        if *size > 0 || !(is_named_parquet(name) || name.ends_with(".json")) {
            return Ok(*size == 0);
        }
        if matches!(self.root.store(), StoreKind::Hdfs | StoreKind::SharedFolder) {
            return Ok(false);
        }
        let options = GetOptions { head: true, ..GetOptions::default() };
        let attributes = match self.store.get_opts(location, options).await {
            // Its key ends with a slash, which a listing does not show.
            Err(Error::NotFound { .. }) => return Ok(true),
            found => found.map_err(fault)?.attributes,
        };
        let has = |attribute, value: &str| {
            attributes.get(&attribute).is_some_and(|it| it.starts_with(value))
        };
        Ok(has(Attribute::Metadata("hdi_isfolder".into()), "true")
            || has(Attribute::ContentType, "application/x-directory")
            || self.store.list(Some(location)).try_next().await.map_err(fault)?.is_some())
    }

    pub(crate) async fn delete(&self, paths: Vec<Path>) -> Result<()> {
        if self.is_managed() {
            return Ok(());
        }
        let mut deletions = self.store.delete_stream(stream::iter(paths).map(Ok).boxed());
        while let Some(deletion) = deletions.next().await {
            match deletion {
                // Another worker may have been asked to delete the same objects.
                Ok(_) | Err(Error::NotFound { .. }) => step(),
                Err(error) => return Err(fault(error)),
            }
        }
        Ok(())
    }
}

fn if_present<T>(outcome: object_store::Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(Error::NotFound { .. }) => Ok(None),
        outcome => outcome.map(Some).map_err(fault),
    }
}

pub(crate) fn is_created<T>(outcome: object_store::Result<T>) -> Result<bool> {
    match outcome {
        Ok(_) => Ok(true),
        Err(Error::AlreadyExists { .. }) => Ok(false),
        Err(error) => Err(fault(error)),
    }
}

fn check_version(found: &ObjectMeta, listed: &Object, size: u64) -> Result<()> {
    let etag = found.e_tag.as_deref().unwrap_or_default();
    let is_same =
        listed.pinned_etag().is_none_or(|it| etag.trim_matches('"') == it.trim_matches('"'));
    let is_untouched = listed.pinned_change().is_none_or(|it| found.version.as_deref() == Some(it));
    if is_same && is_untouched && found.size == size { Ok(()) } else { Err(Fault::Changed) }
}

pub(crate) fn read_fault(error: Error) -> Fault {
    match error {
        Error::NotFound { .. } | Error::Precondition { .. } => Fault::Changed,
        error => fault(error),
    }
}

/// A table's metadata may name a file with `//` in its key. That is a key of its own in an object store.
pub(crate) fn path(url: &Url) -> Result<Path> {
    if !url.key().contains("//") {
        return plain_path(url);
    }
    let names = url.key().split('/').filter(|it| !it.is_empty() || !url.store().is_file_system());
    names.map(PathPart::parse).try_fold(Path::default(), |path, name| {
        Ok(path.join(name.map_err(|error| Fault::StorageRefused(error.to_string()))?))
    })
}

fn plain_path(url: &Url) -> Result<Path> {
    Path::parse(url.key()).map_err(|error| Fault::StorageRefused(error.to_string()))
}
