//! Finds the version in which a store has each file that a table format or a list names only by its
//! path and size. Those two do not tell a file from one that was written in its place.

use std::collections::{HashMap, HashSet};
use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{Object, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::ListedObject;
use object_store::{Error, ObjectMeta, ObjectStoreExt};

use crate::bucket::path;
use crate::fault::fault;
use crate::steps::step;
use crate::{Bucket, Buckets, Result};

const REQUESTS_AT_ONCE: usize = 32;

impl Buckets {
    /// Returns those of these files that can be [stamped](Object::stamped) now. It fails only if that is
    /// none, and some are neither absent nor forbidden, so that a retry may help.
    pub async fn stamp(&self, urls: Vec<Url>) -> Result<Vec<Object>> {
        let stamp = |url: Url| async move {
            match async { self.of(&url)?.stamp(url).await }.await {
                Err(Fault::StorageRefused(_)) => Ok(None),
                found => Ok(found?.map(|it| it.object)),
            }
        };
        let found = stream::iter(urls).map(stamp).buffer_unordered(REQUESTS_AT_ONCE);
        let mut found: Vec<_> = found.try_filter_map(|it| ready(Ok(it))).collect().await;
        if found.iter().any(Result::is_ok) {
            found.retain(Result::is_ok);
        }
        found.into_iter().collect()
    }
}

impl Bucket {
    /// Those of these files, which jobs have written under `folder`, that the store has now.
    ///
    /// Only their jobs' folders are listed, since the table's may hold any amount of history.
    pub(crate) async fn stamp_written(
        &self,
        folder: &Url,
        urls: &HashSet<Url>,
    ) -> Result<HashMap<Url, ListedObject>> {
        let by_url = |it: Option<ListedObject>| ready(Ok(it.map(|it| (it.object.url.clone(), it))));
        let job_of = |url: &Url| Some(folder.join(url.relative_to(folder)?.split_once('/')?.0));
        let list = |job: Url| async move {
            let files = self.entries(&job)?.map_ok(|it| stamped(job.join(&it.relative), it.meta));
            files.try_filter_map(by_url).try_collect::<Vec<_>>().await
        };
        // A file system's listings lack the time of change or the blocks, and a server may leave out the ETags.
        let jobs = urls.iter().filter(|_| !folder.store().is_file_system());
        let jobs = stream::iter(HashSet::<_>::from_iter(jobs.filter_map(job_of)));
        let listed = jobs.map(list).buffer_unordered(REQUESTS_AT_ONCE).try_concat().await?;
        let mut files =
            HashMap::from_iter(listed.into_iter().filter(|(url, _)| urls.contains(url)));
        let rest = urls.iter().filter(|it| job_of(it).is_some() && !files.contains_key(*it));
        let rest = stream::iter(Vec::from_iter(rest.cloned())).map(|url| self.stamp(url));
        let rest = rest.buffer_unordered(REQUESTS_AT_ONCE).try_filter_map(by_url);
        files.extend(rest.try_collect::<Vec<_>>().await?);
        Ok(files)
    }

    async fn stamp(&self, url: Url) -> Result<Option<ListedObject>> {
        let found = match self.store.head(&path(&url)?).await {
            Err(Error::NotFound { .. }) => None,
            outcome => stamped(url, outcome.map_err(fault)?),
        };
        step();
        Ok(found)
    }
}

/// It is `None` if the server gives no ETag, or a weak one, which vouches for no bytes and which no
/// conditional read matches.
fn stamped(url: Url, meta: ObjectMeta) -> Option<ListedObject> {
    // An object store's ETag changes with the bytes, and its listings have no versions.
    let changed = meta.version.filter(|_| url.store().is_file_system());
    let etag = meta.e_tag.filter(|it| !it.starts_with("W/"))?;
    let object = Object::stamped(url, &etag, &changed.unwrap_or_default());
    Some(ListedObject { object, bytes: meta.size })
}
