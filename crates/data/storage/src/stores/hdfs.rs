//! The library's store for HDFS, with reads of our own. It looks a file up and then opens it by name. If the
//! file is replaced in between, it reads the new one up to the old one's length, or panics.

use std::fmt;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use hdfs_native::{Client, HdfsError};
use hdfs_native_object_store::HdfsObjectStore;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, RenameOptions,
    Result,
};

use crate::fault::transient;

const TRIES_MAX: usize = 3;

type Items<T> = BoxStream<'static, Result<T>>;
type Upload = Box<dyn MultipartUpload>;

#[derive(Debug)]
pub(super) struct Hdfs {
    client: Client,
    files: HdfsObjectStore,
}

impl Hdfs {
    pub fn new(client: Client) -> Hdfs {
        Hdfs { files: HdfsObjectStore::new(client.clone()), client }
    }
}

#[async_trait]
impl ObjectStore for Hdfs {
    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        for _ in 0..TRIES_MAX {
            let found = self.files.get_opts(location, options.clone().with_head(true)).await?;
            let (size, opened) = (found.meta.size, self.client.read(&format!("/{location}")).await);
            let file = match opened {
                Ok(file) if file.file_length() as u64 == size => file,
                Ok(_) | Err(HdfsError::FileNotFound(_)) => continue,
                Err(error) => return Err(failure(error)),
            };
            let range = options.range.map_or(Ok(0..size), |it| it.as_range(size));
            // Whoever asks for bytes past the end has listed a longer file.
            let range = range.map_err(|it| Error::Precondition {
                path: location.to_string(),
                source: it.into(),
            })?;
            let pieces =
                file.read_range_stream(range.start as usize, (range.end - range.start) as usize);
            let payload = GetResultPayload::Stream(pieces.map_err(failure).boxed());
            return Ok(GetResult { payload, range, ..found });
        }
        Err(transient("the file keeps changing, or is still being written"))
    }

    async fn put_opts(&self, to: &Path, body: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.files.put_opts(to, body, how).await
    }

    async fn put_multipart_opts(&self, to: &Path, how: PutMultipartOptions) -> Result<Upload> {
        self.files.put_multipart_opts(to, how).await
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
fn failure(error: HdfsError) -> Error {
    Error::Generic { store: "HdfsObjectStore", source: error.into() }
}
