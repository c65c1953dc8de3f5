//! The library's store for HDFS, with reads and writes of our own. It looks a file up and then opens it by name.
//! If the file is replaced in between, it reads the new one up to the old one's length, or panics. And its writes
//! fail for as long as the name node chooses a dead data node.

mod blocks;
mod patience;
mod writer;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use hdfs_native::{Client, HdfsError};
use hdfs_native_object_store::HdfsObjectStore;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload,
    PutResult, RenameOptions, Result,
};

use self::patience::Patience;
use self::writer::Writer;
use super::UploadBytes;
use crate::fault::{refusal, transient};

const TRIES_MAX: usize = 3;
const READS_AT_ONCE_MAX: usize = 8;
const PATIENCE_MIN: Duration = Duration::from_secs(1);

type Items<T> = BoxStream<'static, Result<T>>;
type Upload = Box<dyn MultipartUpload>;

#[derive(Debug)]
pub(super) struct Hdfs {
    client: Client,
    files: HdfsObjectStore,
    writer: Arc<Writer>,
    patience: Patience,
}

impl Hdfs {
    pub fn new(client: Client) -> Hdfs {
        let (files, writer) = (HdfsObjectStore::new(client.clone()), Writer::new(client.clone()));
        Hdfs { client, files, writer: writer.into(), patience: Patience::new(PATIENCE_MIN) }
    }

    /// Returns once a data node has sent the first bytes.
    async fn begin_read(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        for _ in 0..TRIES_MAX {
            let found = self.files.get_opts(location, options.clone().with_head(true)).await?;
            let size = found.meta.size;
            let (file, version) = match blocks::open(&self.client, &format!("/{location}")).await {
                Ok(opened) if opened.0.file_length() as u64 == size => opened,
                Ok(_) | Err(HdfsError::FileNotFound(_)) => continue,
                Err(error) => return Err(failure(error)),
            };
            let range = options.range.map_or(Ok(0..size), |it| it.as_range(size));
            // Whoever asks for bytes past the end has listed a longer file.
            let range = range.map_err(|it| Error::Precondition {
                path: location.to_string(),
                source: it.into(),
            })?;
            let mut pieces = file
                .read_range_stream(range.start as usize, (range.end - range.start) as usize)
                .fuse()
                .boxed();
            let pieces = stream::iter(pieces.next().await).chain(pieces);
            let payload = GetResultPayload::Stream(pieces.map_err(failure).boxed());
            let meta = ObjectMeta { version: Some(version), ..found.meta };
            return Ok(GetResult { payload, range, meta, ..found });
        }
        Err(transient("the file keeps changing, or is still being written"))
    }
}

#[async_trait]
impl ObjectStore for Hdfs {
    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        if options.head {
            let mut found = self.files.get_opts(location, options).await?;
            let opened = blocks::open(&self.client, &format!("/{location}")).await;
            found.meta.version = Some(
                opened
                    .map_err(|error| match error {
                        HdfsError::FileNotFound(path) => {
                            Error::NotFound { path, source: "it is gone".into() }
                        }
                        error => failure(error),
                    })?
                    .1,
            );
            return Ok(found);
        }
        // Each time it is asked, the name node lists equally near replicas in another order.
        let reads = (0..READS_AT_ONCE_MAX).map(|_| self.begin_read(location, options.clone()));
        self.patience.first_answer(reads).await
    }

    async fn put_opts(&self, to: &Path, body: PutPayload, how: PutOptions) -> Result<PutResult> {
        let may_overwrite = match how.mode {
            PutMode::Overwrite => true,
            PutMode::Create if self.files.head(to).await.is_err() => false,
            PutMode::Create => return Err(failure(HdfsError::AlreadyExists(to.to_string()))),
            PutMode::Update(_) => return Err(refusal("a file cannot be updated on a condition")),
        };
        self.writer.put(to, body, may_overwrite).await.map_err(failure)?;
        let e_tag = self.files.head(to).await?.e_tag;
        Ok(PutResult { e_tag, version: None, extensions: Default::default() })
    }

    async fn put_multipart_opts(&self, to: &Path, how: PutMultipartOptions) -> Result<Upload> {
        let &UploadBytes(size) = how.extensions.get().expect("every upload states its size");
        Ok(Box::new(self.writer.upload(to, size)))
    }

    fn delete_stream(&self, locations: Items<Path>) -> Items<Path> {
        self.files.delete_stream(locations)
    }

    fn list(&self, folder: Option<&Path>) -> Items<ObjectMeta> {
        self.files.list(folder)
    }

    async fn list_with_delimiter(&self, folder: Option<&Path>) -> Result<ListResult> {
        self.files.list_with_delimiter(folder).await
    }

    async fn rename_opts(&self, from: &Path, to: &Path, how: RenameOptions) -> Result<()> {
        self.files.rename_opts(from, to, how).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.files.copy_opts(from, to, how).await
    }
}

impl fmt::Display for Hdfs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.files.fmt(f)
    }
}

/// As the library reports its own.
pub(super) fn failure(error: HdfsError) -> Error {
    match &error {
        HdfsError::AlreadyExists(path) => {
            Error::AlreadyExists { path: path.clone(), source: error.into() }
        }
        _ => Error::Generic { store: "HdfsObjectStore", source: error.into() },
    }
}
