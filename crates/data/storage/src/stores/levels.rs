//! Lists what is directly in a folder, a page at a time, since that may be millions of files.

use std::future::ready;
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use hdfs_native::HdfsError;
use hdfs_native::client::FileStatus;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{ListResult, ObjectMeta, Result};

use super::hdfs;
use super::shared_folders::SharedFolders;

/// How many entries of a folder in HDFS make a page.
const PAGE_ENTRIES: usize = 1024;

#[derive(Clone)]
pub(crate) enum Levels {
    Objects(Arc<dyn PaginatedListStore>),
    /// The object store around this client lists a level only as a whole.
    Hdfs(hdfs_native::Client),
    Shared(SharedFolders),
}

impl Levels {
    /// A folder may be named on several pages. One that does not exist has nothing in it.
    pub fn list(&self, folder: Path) -> BoxStream<'static, Result<ListResult>> {
        match self {
            Levels::Objects(store) => {
                pages(store.clone(), (!folder.is_root()).then(|| format!("{folder}/")))
            }
            Levels::Hdfs(client) => hdfs_pages(client, folder),
            Levels::Shared(_) => unreachable!("a shared folder is searched on its disk"),
        }
    }

    /// Whether a file system has this folder, even an empty one. An object store has no such thing.
    pub async fn has_folder(&self, folder: &Path) -> Result<bool> {
        match self {
            Levels::Objects(_) => Ok(false),
            Levels::Hdfs(client) => match client.get_file_info(&format!("/{folder}")).await {
                Err(HdfsError::FileNotFound(_)) => Ok(false),
                status => Ok(status.map_err(hdfs::failure)?.isdir),
            },
            Levels::Shared(folders) => folders.has_folder(folder).await,
        }
    }
}

/// Lists the keys that begin with `prefix`, each up to its next slash.
pub(super) fn pages(
    store: Arc<dyn PaginatedListStore>,
    prefix: Option<String>,
) -> BoxStream<'static, Result<ListResult>> {
    // The first page has no token, and after the last there is no state.
    let next = move |state: Option<Option<String>>| {
        let (store, prefix) = (store.clone(), prefix.clone());
        async move {
            let Some(page_token) = state else { return Ok(None) };
            let delimiter = Some("/".into());
            let options = PaginatedListOptions { delimiter, page_token, ..Default::default() };
            let page = store.list_paginated(prefix.as_deref(), options).await?;
            Ok(Some((page.result, page.page_token.filter(|it| !it.is_empty()).map(Some))))
        }
    };
    stream::try_unfold(Some(None), next).boxed()
}

fn hdfs_pages(
    client: &hdfs_native::Client,
    folder: Path,
) -> BoxStream<'static, Result<ListResult>> {
    let folder = format!("/{folder}");
    let statuses = client.list_status_iter(&folder, false).into_stream().enumerate();
    let children = statuses.filter_map(move |(position, status)| {
        ready(match status {
            // A file is listed as its own child.
            Ok(status) if status.path == folder => None,
            // Later in a listing, the same error would cut it short.
            Err(HdfsError::FileNotFound(_)) if position == 0 => None,
            status => Some(status),
        })
    });
    let pages = children.try_chunks(PAGE_ENTRIES);
    pages.map(|statuses| hdfs_page(statuses.map_err(|error| hdfs::failure(error.1))?)).boxed()
}

fn hdfs_page(statuses: Vec<FileStatus>) -> Result<ListResult> {
    let (mut common_prefixes, mut objects) = (Vec::new(), Vec::new());
    for FileStatus { path, isdir, length, modification_time, .. } in statuses {
        let location = Path::parse(path)?;
        if isdir {
            common_prefixes.push(location);
            continue;
        }
        let time = chrono::DateTime::from_timestamp_millis(modification_time as i64);
        // A read compares this with the ETag that the object store makes in the same way.
        let e_tag = Some(format!("{modification_time:x}-{length:x}"));
        let (last_modified, size) = (time.unwrap_or_default(), length as u64);
        objects.push(ObjectMeta { location, last_modified, size, e_tag, version: None });
    }
    Ok(ListResult { common_prefixes, objects, extensions: Default::default() })
}
