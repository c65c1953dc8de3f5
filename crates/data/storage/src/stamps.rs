//! Finds the version in which a store has each file that a table format or a list names only by its
//! path and size. Those two do not tell a file from one that was written in its place.

use std::collections::{HashMap, HashSet};
use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{Object, StoreKind, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::ListedObject;
use object_store::{Error, ObjectMeta, ObjectStoreExt};

use crate::bucket::path;
use crate::fault::fault;
use crate::steps::step;
use crate::{Bucket, Buckets, Result};

const REQUESTS_AT_ONCE: usize = 32;

impl Buckets {
    /// Returns these files [stamped](Object::stamped), without those that are absent or forbidden. A join
    /// may not need them, and says what is wrong if it does.
    pub async fn stamp(&self, urls: Vec<Url>) -> Result<Vec<Object>> {
        let stamp = |url: Url| async move {
            match async { self.of(&url)?.stamp(url).await }.await {
                Err(Fault::StorageRefused(_)) => Ok(None),
                found => Ok(found?.map(|it| it.object)),
            }
        };
        let found = stream::iter(urls).map(stamp).buffer_unordered(REQUESTS_AT_ONCE);
        found.try_filter_map(|it| ready(Ok(it))).try_collect().await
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
        if folder.store() == StoreKind::SharedFolder {
            let inside = Vec::from_iter(urls.iter().filter(|it| job_of(it).is_some()).cloned());
            // Its listings lack the time of change.
            let found = stream::iter(inside).map(|url| self.stamp(url));
            let found = found.buffer_unordered(REQUESTS_AT_ONCE);
            return found.try_filter_map(by_url).try_collect().await;
        }
        let list = |job: Url| async move {
            let files = self.entries(&job)?.map_ok(|it| stamped(job.join(&it.relative), it.meta));
            files.try_filter_map(by_url).try_collect::<Vec<_>>().await
        };
        let jobs = stream::iter(HashSet::<_>::from_iter(urls.iter().filter_map(job_of)));
        let files = jobs.map(list).buffer_unordered(REQUESTS_AT_ONCE).try_concat().await?;
        Ok(files.into_iter().filter(|(url, _)| urls.contains(url)).collect())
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

/// It is `None` if the server gives no ETag.
fn stamped(url: Url, meta: ObjectMeta) -> Option<ListedObject> {
    // An object store's ETag changes with the bytes, and its listings have no versions.
    let changed = meta.version.filter(|_| url.store() == StoreKind::SharedFolder);
    let object = Object::stamped(url, &meta.e_tag?, &changed.unwrap_or_default());
    Some(ListedObject { object, bytes: meta.size })
}
