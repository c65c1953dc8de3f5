//! Lists the files of an input in a store.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::pin::pin;

use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{
    Failure, LeftOut, MARKER_BYTES, Marks, Object, StoreKind, TableFormat, Url, could_hold_rows,
    is_left_out, is_named_parquet, is_parquet, is_table_file,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{Listed, ListedObject};
use lazyjoin_rows::{Glob, GlobMatch, PathError, PathFault, Roots};
use object_store::{Error, ObjectMeta, ObjectStoreExt};
use tokio::runtime::Handle;
use xxhash_rust::xxh3::xxh3_128;

use crate::bucket::{Entry, path, read_fault};
use crate::fault::fault;
use crate::formats::check_names;
use crate::found::{Found, WAITING_FILES_MAX};
use crate::markers::MarkedFolders;
use crate::steps::{StepCounter, step};
use crate::stores::empty_names::EMPTY_NAME;
use crate::stores::shared_folders::{OUTSIDE, object_meta};
use crate::{Bucket, Result, blocking_at};

/// How many objects have their first bytes read concurrently. Hive and Trino write files without a
/// `.parquet` suffix, so each of theirs must be checked.
const CONCURRENT_CHECKS_MAX: usize = 64;

/// The objects of a listing that may or may not be data files.
struct Candidates<'a> {
    bucket: &'a Bucket,
    found: &'a mut Found,
    unchecked: Vec<ListedObject>,
    marked: MarkedFolders,
    left_out: LeftOut,
    /// It is reported last, since a later key may show that the folder is no plain table at all.
    fault: Option<Fault>,
}

enum Checked {
    Data(ListedObject),
    CouldHoldRows(Url),
    Ignored,
}

impl Candidates<'_> {
    async fn add(&mut self, object: ListedObject) {
        self.unchecked.extend(self.fault.is_none().then_some(object));
        if self.unchecked.len() >= WAITING_FILES_MAX {
            self.fault = self.check().await.err();
        }
    }

    /// Passes on the objects that are data files.
    async fn check(&mut self) -> Result<()> {
        self.fault.take().map_or(Ok(()), Err)?;
        let (bucket, objects) = (self.bucket, std::mem::take(&mut self.unchecked));
        let checks = stream::iter(objects).map(|file| bucket.check_object(file));
        let mut checks = checks.buffered(CONCURRENT_CHECKS_MAX);
        while let Some(checked) = checks.try_next().await? {
            match checked {
                Checked::Data(file) if self.marked.admit(bucket, &file.object.url).await? => {
                    self.found.add(file, None).await?
                }
                Checked::CouldHoldRows(url) => self.left_out.add(url.to_string()),
                _ => {}
            }
        }
        Ok(())
    }
}

impl Bucket {
    /// Lists the plain Parquet files under `folder`, with their sizes. It may also name a single
    /// object, or be a glob.
    pub async fn list(&self, folder: &Url, marks: Marks, mut found: Found) -> Result<Listed> {
        let plain = |unseen, left_out| Listed {
            objects: vec![],
            snapshot: None,
            unseen,
            left_out,
            version: None,
            origin: None,
        };
        if folder.store() == StoreKind::SharedFolder {
            let (shared, start) = (self.environment.shared.clone(), folder.clone());
            return blocking_at(folder, move || list_on_disk(&shared, &start, marks, found))
                .await
                .map(|left_out| plain(None, left_out));
        }
        let (unchecked, marked, left_out) =
            (Vec::new(), MarkedFolders::new(marks), LeftOut::default());
        let mut candidates = Candidates {
            bucket: self,
            found: &mut found,
            unchecked,
            marked,
            left_out,
            fault: None,
        };
        self.find_under(folder, &mut candidates).await?;
        let unseen = self.check_above(folder).await?;
        candidates.check().await?;
        if !candidates.found.is_empty() {
            return Ok(plain(unseen, candidates.left_out));
        }
        if let Some(file) = self.single_file(folder).await? {
            if candidates.marked.admit(self, folder).await? {
                candidates.found.add(file, None).await?;
            }
        } else if let Some((base, pattern)) = Glob::split(folder.as_str()) {
            let base = Url::of_object(base).expect("a bucket has no wildcard");
            let glob = Glob::parse(pattern).map_err(Fault::Unreadable)?;
            self.find_matches(&base, &glob, &mut candidates).await?;
            candidates.check().await?;
        }
        Ok(plain(unseen, candidates.left_out))
    }

    /// Adds the visible objects under a folder, at any depth.
    async fn find_under(&self, folder: &Url, found: &mut Candidates<'_>) -> Result<()> {
        let mut entries = pin!(self.entries(folder)?);
        while let Some(Entry { relative, meta }) = entries.try_next().await? {
            check_below(folder, &relative)?;
            let url = folder.join(&relative);
            found.marked.note(&url);
            if is_visible(&relative) {
                found.add(listed(url, meta)?).await;
            }
        }
        Ok(())
    }

    /// Finds the visible objects under `base` that match. It lists one level at a time, so that
    /// choosing three days of a table does not list ten years.
    async fn find_matches(
        &self,
        base: &Url,
        glob: &Glob,
        found: &mut Candidates<'_>,
    ) -> Result<()> {
        // Each folder has the rest of its pages, once its listing has begun.
        let (mut unvisited, mut met) = (vec![(base.clone(), None)], BTreeSet::new());
        let test = |url: &Url| match url.relative_to(base).filter(|it| is_visible(it)) {
            Some(relative) => glob.test(relative),
            None => GlobMatch::None,
        };
        while let Some((folder, pages)) = unvisited.pop() {
            let mut pages = match pages {
                Some(pages) => pages,
                None => Box::pin(self.level(&folder)?),
            };
            let Some(level) = pages.try_next().await? else { continue };
            unvisited.push((folder.clone(), Some(pages)));
            for inner in level.common_prefixes {
                let name = inner.filename().unwrap_or_default();
                if name == EMPTY_NAME {
                    // This fails unless such keys are only markers.
                    self.entries(&folder)?.try_for_each(async |_| Ok(())).await?;
                }
                let inner = folder.join(name);
                found.marked.note(&inner);
                if TableFormat::METADATA_NAMES.contains(&name) {
                    self.check_folder(inner.clone()).await?;
                }
                match test(&inner) {
                    GlobMatch::None => {}
                    _ if !met.insert(xxh3_128(inner.as_str().as_bytes())) => {}
                    GlobMatch::Whole => {
                        check_names(&inner)?;
                        self.find_under(&inner, found).await?
                    }
                    GlobMatch::Partial => unvisited.push((inner, None)),
                }
            }
            for meta in level.objects {
                // The folder's own marker is listed with what is in it.
                if meta.location == path(&folder)? || self.is_marker(&meta).await? {
                    continue;
                }
                let url = folder.join(meta.location.filename().unwrap_or_default());
                check_names(&url)?;
                found.marked.note(&url);
                if test(&url) == GlobMatch::Whole {
                    found.add(listed(url, meta)?).await;
                }
            }
        }
        Ok(())
    }

    /// The object that `url` itself names, if there is one.
    async fn single_file(&self, url: &Url) -> Result<Option<ListedObject>> {
        if url.key().is_empty() {
            return Ok(None);
        }
        let file = match self.store.head(&path(url)?).await {
            Err(Error::NotFound { .. }) => return Ok(None),
            // Data Lake Storage shows a folder as an empty object.
            Ok(meta) if meta.size == 0 => return Ok(None),
            outcome => listed(url.clone(), outcome.map_err(fault)?)?,
        };
        if !is_named_parquet(url.key()) && !is_parquet(&self.head(&file.object, file.bytes).await?)
        {
            return Err(Fault::NotParquet);
        }
        Ok(Some(file))
    }

    async fn check_object(&self, ListedObject { object, bytes }: ListedObject) -> Result<Checked> {
        let key = object.url.key();
        let name = key.rsplit_once('/').map_or(key, |(_, name)| name);
        if bytes == 0 {
            return match is_named_parquet(name) {
                true => Err(Fault::Unreadable(format!(
                    "`{}` is empty, and so is not Parquet",
                    object.url
                ))),
                false => Ok(Checked::Ignored),
            };
        }
        if !is_named_parquet(name) {
            let head = self.head(&object, bytes).await?;
            let unclear = |why| Fault::Unreadable(format!("`{}`: {why}", object.url));
            if !is_table_file(name, &head).map_err(unclear)? {
                return Ok(match could_hold_rows(name, &head) {
                    true => Checked::CouldHoldRows(object.url),
                    false => Checked::Ignored,
                });
            }
        }
        if object.url.store() == StoreKind::Hdfs {
            // A listing does not show a file's blocks.
            let meta = self.store.head(&path(&object.url)?).await.map_err(read_fault)?;
            return listed(object.url, meta).map(Checked::Data);
        }
        Ok(Checked::Data(ListedObject { object, bytes }))
    }

    /// The first bytes of an object, which show whether it is Parquet.
    async fn head(&self, object: &Object, size: u64) -> Result<Vec<u8>> {
        let pieces = self.read(object, size, 0..size.min(MARKER_BYTES)).await?;
        pieces.map_ok(Vec::from).try_concat().await
    }
}

/// A shared folder has links, and so is searched as any other disk is. Blocks.
fn list_on_disk(
    shared: &[PathBuf],
    folder: &Url,
    marks: Marks,
    mut found: Found,
) -> Result<LeftOut> {
    let start = Path::new("/").join(folder.key());
    let (roots, failure) = (Roots::around(&start, shared), OnceCell::new());
    let mut add = |file: PathBuf| {
        let about = roots.metadata(&file);
        let about = about.map_err(|fault| disk_fault(PathError { path: file.clone(), fault }))?;
        // The user's spelling of the scheme is kept, by which partition folders are found later.
        let url = folder.root().join(file.to_string_lossy().trim_start_matches('/'));
        let meta = object_meta(path(&url)?, &about);
        Handle::current().block_on(found.add(listed(url, meta)?, None))
    };
    let go_on = || {
        step();
        failure.get().is_none() && !StepCounter::current().is_abandoned()
    };
    let mut visit = |file| drop(add(file).map_err(|fault| failure.set(fault)));
    let searched = roots.visit(&start, marks, &go_on, &mut visit);
    failure.into_inner().map_or(searched.map_err(disk_fault), Err)
}

fn disk_fault(PathError { path, fault: cause }: PathError) -> Fault {
    use std::io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
    let path = path.display();
    match cause {
        PathFault::Outside => Fault::StorageRefused(format!("`{path}` {OUTSIDE}")),
        PathFault::NotParquet => Fault::NotParquet,
        PathFault::InTable(format) => {
            Fault::Unreadable(format!("`file://{path}` is {format}; {}", format.advice()))
        }
        PathFault::Marked(mark) => Failure::Marked { file: format!("file://{path}"), mark }.into(),
        PathFault::Unclear(reason) => Fault::Unreadable(format!("`{path}`: {reason}")),
        PathFault::Io(error) => match error.kind() {
            NotFound | NotADirectory | PermissionDenied => {
                Fault::StorageRefused(format!("`{path}`: {error}"))
            }
            _ => Fault::StorageUnavailable(format!("`{path}`: {error}")),
        },
    }
}

/// Fails if an object's key shows that the input's folder, or a visible folder inside it, is a
/// table in a format such as Iceberg.
fn check_below(folder: &Url, relative: &str) -> Result<()> {
    let (format, which) = match TableFormat::recognise(relative) {
        Some((format, "")) => (format, format!("`{folder}`")),
        Some((format, table)) if is_visible(table) => (format, format!("`{table}` in it")),
        _ => return Ok(()),
    };
    Err(Fault::Unreadable(format!("{which} is {format}; {}", format.advice())))
}

pub(crate) fn listed(url: Url, meta: ObjectMeta) -> Result<ListedObject> {
    let untagged =
        || Fault::StorageRefused("the server gives no ETags, so changes would go unseen".into());
    let etag = meta.e_tag.ok_or_else(untagged)?;
    let object = match meta.version.filter(|_| url.store().is_file_system()) {
        Some(changed) => Object::listed_on_disk(url, &etag, &changed),
        None => Object { url, etag },
    };
    Ok(ListedObject { object, bytes: meta.size })
}

/// Whether an object belongs to a plain Parquet input.
fn is_visible(relative: &str) -> bool {
    !relative.split('/').any(is_left_out)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A search that finds no file would not notice that nobody takes its files.
    #[test]
    fn the_search_of_a_shared_folder_stops_when_nobody_waits_for_it() {
        let shared = tempfile::tempdir().unwrap();
        std::fs::create_dir(shared.path().join("empty")).unwrap();
        let url = Url::parse(&format!("file://{}", shared.path().display())).unwrap();
        let list =
            || list_on_disk(&[shared.path().into()], &url, Marks::Refused, Found::channel().0);
        let steps = StepCounter::default();
        assert!(steps.clone().around(list).is_ok());
        steps.abandon();
        assert!(steps.around(list).is_err());
    }
}
