//! Looks in the folders above an input for the metadata of a table, such as Delta or Iceberg, that
//! the input would be part of. The same goes for a result, which that table's vacuum would delete.
//!
//! Credentials are often limited to a prefix, and then nothing above it can be listed. Refusing
//! would shut those users out, so the input is read anyway, and the user is told which folder could
//! not be checked.

use std::path::{Path, PathBuf};
use std::pin::pin;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{Failure, StoreKind, TableFormat, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_rows::Roots;

use crate::fault::is_denial;
use crate::stores::shared_folders::{OUTSIDE, real_path};
use crate::{Bucket, Result, blocking_at};

/// One page of a listing is enough, because nearly every name in a table's metadata folder
/// identifies the format.
const OBJECTS_SEEN_MAX: usize = 1000;
const FOLDERS_AT_ONCE: usize = 3;

/// A table, and the URL of its folder.
type FoundTable = (TableFormat, String);

impl Bucket {
    /// Fails if `input` lies inside a table. Returns the nearest folder that the credentials do not
    /// allow it to check.
    pub(crate) async fn check_above(&self, input: &Url) -> Result<Option<Url>> {
        check_names(input)?;
        self.check_each(std::iter::successors(input.parent(), Url::parent), not_plain).await
    }

    /// Fails if `folder`, which is to hold files of the table at `own`, lies in any other table.
    /// Returns a warning if the credentials do not allow the check.
    pub(crate) async fn check_outside_tables(
        &self,
        folder: &Url,
        own: &Url,
    ) -> Result<Option<String>> {
        if self.is_managed() && folder.root() == own.root() {
            return Ok(None);
        }
        let refusal = |(format, table): FoundTable| {
            Fault::from(Failure::IntoTable { into: folder.to_string(), table, format })
        };
        let urls = [folder.clone(), own.clone()];
        let [real, own] =
            blocking_at(folder, move || Ok(urls.map(|it| without_links(&it)))).await?;
        if let Some(table) = recognise(&real) {
            return Err(refusal(table));
        }
        let is_own = |it: &Url| {
            it.store() == own.store() && it.bucket() == own.bucket() && it.key() == own.key()
        };
        let folders = std::iter::successors(Some(real), Url::parent).filter(|it| !is_own(it));
        Ok(self.check_each(folders, refusal).await?.map(|above| {
            format!(
                "the credentials do not allow listing `{above}`, so `{folder}` is written without a \
                 check that it is no part of another table"
            )
        }))
    }

    pub(crate) async fn check_folder(&self, folder: Url) -> Result<()> {
        self.find_table(folder).await?.map_or(Ok(()), |table| Err(not_plain(table)))
    }

    /// Fails if any of `folders` is a table's. Returns the first that cannot be checked.
    async fn check_each(
        &self,
        folders: impl Iterator<Item = Url>,
        refusal: impl Fn(FoundTable) -> Fault,
    ) -> Result<Option<Url>> {
        let (mut unseen, mut folders) = (None, Vec::from_iter(folders));
        if let Some(first) = folders.first().filter(|it| it.store() == StoreKind::SharedFolder) {
            let shared = self.environment.shared.clone();
            folders =
                blocking_at(&first.clone(), move || Ok(within_shared(folders, &shared))).await?;
        }
        let check = |folder: Url| async move {
            let checks = TableFormat::METADATA_NAMES.map(|name| self.find_table(folder.join(name)));
            (join_all(checks).await, folder)
        };
        let mut checked = stream::iter(folders).map(check).buffered(FOLDERS_AT_ONCE);
        while let Some((outcomes, folder)) = checked.next().await {
            for outcome in outcomes {
                match outcome {
                    // A worker reads nothing above a shared folder, just as above its `--input`.
                    Err(Fault::StorageRefused(why)) if why.ends_with(OUTSIDE) => {}
                    Err(fault) if is_denial(&fault) => unseen = unseen.or(Some(folder.clone())),
                    outcome => outcome?.map_or(Ok(()), |table| Err(refusal(table)))?,
                }
            }
        }
        Ok(unseen)
    }

    /// The table whose metadata is in `folder`, if any.
    async fn find_table(&self, folder: Url) -> Result<Option<FoundTable>> {
        let mut entries = pin!(self.entries(&folder)?.take(OBJECTS_SEEN_MAX));
        while let Some(entry) = entries.try_next().await? {
            // Only the names directly inside this folder say anything about its parent.
            let inner = folder.join(entry.relative.split('/').next().unwrap_or_default());
            // The folder may itself be a table that is called `metadata` or `schema`.
            let is_above = |(_, table): &FoundTable| table != folder.as_str();
            if let Some(table) = recognise(&inner).filter(is_above) {
                return Ok(Some(table));
            }
        }
        Ok(None)
    }
}

/// Leaves out those of a path's `folders`, innermost first, that lie above its shared folder. To refuse a
/// request for one of them, every other shared folder would be resolved, and one may hang. It blocks.
fn within_shared(mut folders: Vec<Url>, shared: &[PathBuf]) -> Vec<Url> {
    let path = |url: &Url| Path::new("/").join(url.key());
    let roots = Roots::around(&path(&folders[0]), shared);
    folders.retain(|folder| {
        let (path, real) = (path(folder), real_path(&path(folder)));
        let is_shared = |it: &Path| shared.iter().any(|root| it.starts_with(root));
        TableFormat::METADATA_NAMES.iter().any(|name| is_shared(&path.join(name)))
            || real.is_none_or(|real| roots.contains(&real))
    });
    folders
}

/// Tells the refusal of a new table's folder from a store's failure to answer.
pub(crate) fn is_free(checked: Result<()>) -> Result<bool> {
    match checked {
        Err(Fault::FailsJob(_) | Fault::Unreadable(_)) => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

pub(crate) fn check_names(url: &Url) -> Result<()> {
    recognise(url).map_or(Ok(()), |table| Err(not_plain(table)))
}

/// The same place with its symbolic links resolved, if it is in a file system. It blocks.
pub(crate) fn without_links(url: &Url) -> Url {
    let path = Path::new("/").join(url.key());
    let real = (url.store() == StoreKind::SharedFolder).then(|| real_path(&path)).flatten();
    real.and_then(|real| Url::local(&real).ok()).unwrap_or_else(|| url.clone())
}

fn recognise(url: &Url) -> Option<FoundTable> {
    TableFormat::recognise(url.as_str()).map(|(format, table)| (format, table.to_owned()))
}

fn not_plain((format, table): FoundTable) -> Fault {
    Fault::Unreadable(format!("`{table}` is {format}; {}", format.advice()))
}
