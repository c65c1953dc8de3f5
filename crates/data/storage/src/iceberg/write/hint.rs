//! Brings the version hint of a table in a folder up to date, in such a way that a write which arrives
//! late puts no older number back. Spark looks past the hint, but other readers take it as it is.
//!
//! The hint is replaced on the condition that it is unchanged. In a store that has no such condition,
//! a writer *stages* its number under a name of its own, checks that no later version exists, deletes
//! the staged files of earlier versions, and renames its own. A late writer's file was there before any
//! later version was. So whoever hints at such a version has deleted it, and the late rename fails.

use std::pin::pin;

use futures::TryStreamExt;
use lazyjoin_model::Url;
use lazyjoin_protocol::Fault;

use crate::bucket::path;
use crate::iceberg::table::{Table, VERSION_HINT, latest_file, version_hint};
use crate::{Buckets, Result};

/// It is followed by the version, a dot and a random id.
pub(super) const STAGED_HINT: &str = "metadata/.staged-hint.";
const TRIES_MAX: usize = 5;

/// Writes the hint until it is seen to be right, since other programs write it with no condition.
///
/// Whoever reports a commit must call this first, since its writer may have stopped short of it,
/// or of the sync of the commit.
pub(super) async fn update_hint(buckets: &Buckets, table: &Table) -> Result<()> {
    let Table::InFolder(folder) = table else { return Ok(()) };
    let (bucket, url) = (buckets.of(folder)?, folder.join(VERSION_HINT));
    bucket.sync_folder(&folder.join("metadata")).await?;
    let mut wanted = None;
    for _ in 0..TRIES_MAX {
        let latest = latest_version(buckets, folder).await?;
        wanted = wanted.or(latest);
        let seen = bucket.version(&url).await?;
        if version_hint(buckets, folder).await? >= latest {
            return Ok(());
        }
        let version = latest.unwrap_or(1);
        // A rename has no condition, so a write that merely failed is an error, and is tried again.
        // If it is turned down and nobody else has written, the store has no such condition.
        if !bucket.put_over(&url, seen.clone(), version.to_string().into()).await?
            && seen.is_some()
            && bucket.version(&url).await? == seen
            && let Some(staged) = stage(buckets, folder, version).await?
        {
            bucket.rename(&staged, &url).await?;
        }
    }
    // Others keep committing, which is no harm once the hint shows the caller's commit.
    match version_hint(buckets, folder).await? >= wanted {
        true => Ok(()),
        false => Err(Fault::StorageUnavailable(
            "other writers keep the version hint from being written".into(),
        )),
    }
}

async fn latest_version(buckets: &Buckets, folder: &Url) -> Result<Option<u64>> {
    Ok(latest_file(buckets, folder).await?.map(|(version, _)| version))
}

/// Returns a file that may be renamed to the hint at any later time, unless a later version exists.
async fn stage(buckets: &Buckets, folder: &Url, version: u64) -> Result<Option<Url>> {
    let bucket = buckets.of(folder)?;
    let staged = folder.join(&format!("{STAGED_HINT}{version}.{}", uuid::Uuid::new_v4().simple()));
    bucket.put(&staged, version.to_string().into()).await?;
    if latest_version(buckets, folder).await? != Some(version) {
        return bucket.delete(vec![path(&staged)?]).await.map(|()| None);
    }
    let mut entries = pin!(bucket.entries(&folder.join("metadata"))?);
    while let Some(entry) = entries.try_next().await? {
        if staged_version(&format!("metadata/{}", entry.relative)).is_some_and(|it| it < version) {
            bucket.delete(vec![entry.meta.location]).await?;
        }
    }
    Ok(Some(staged))
}

/// It takes only the very names that [`stage`] gives, since those files are deleted.
fn staged_version(relative: &str) -> Option<u64> {
    let (version, id) = relative.strip_prefix(STAGED_HINT)?.split_once('.')?;
    let is_ours = id.len() == 32 && id.bytes().all(|it| it.is_ascii_hexdigit());
    version.parse().ok().filter(|_| is_ours)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn no_other_file_is_taken_for_a_staged_hint() {
        let id = "0123456789abcdef".repeat(2);
        let version = |rest: String| staged_version(&format!("{STAGED_HINT}{rest}"));
        assert_eq!(version(format!("7.{id}")), Some(7));
        for rest in ["7.txt".into(), format!("7.{id}.bak"), format!("7.{id}/notes")] {
            assert_eq!(version(rest), None);
        }
    }

    #[tokio::test]
    async fn a_late_writer_puts_no_older_number_back_in_a_shared_folder() {
        let root = tempfile::tempdir().unwrap();
        let real = root.path().canonicalize().unwrap();
        let buckets = Buckets::new(std::slice::from_ref(&real));
        let folder = Url::parse(&format!("file://{}", real.display())).unwrap();
        let (table, hint) = (Table::InFolder(folder.clone()), folder.join(VERSION_HINT));
        fs::create_dir(real.join("metadata")).unwrap();
        let commit =
            |it: u64| fs::write(real.join(format!("metadata/v{it}.metadata.json")), "{}").unwrap();
        commit(1);
        update_hint(&buckets, &table).await.unwrap();
        commit(2);
        let late = stage(&buckets, &folder, 2).await.unwrap().unwrap();
        commit(3);
        update_hint(&buckets, &table).await.unwrap();

        // One writer was paused before its rename, and another before it had staged anything.
        buckets.of(&folder).unwrap().rename(&late, &hint).await.unwrap();
        assert_eq!(stage(&buckets, &folder, 2).await, Ok(None));
        assert_eq!(version_hint(&buckets, &folder).await, Ok(Some(3)));
        assert_eq!(fs::read_dir(real.join("metadata")).unwrap().count(), 4);

        // Another program deletes no staged file.
        commit(4);
        let late = stage(&buckets, &folder, 4).await.unwrap().unwrap();
        commit(5);
        buckets.of(&folder).unwrap().put(&hint, b"5".into()).await.unwrap();
        buckets.of(&folder).unwrap().rename(&late, &hint).await.unwrap();
        let version = version_hint(&buckets, &folder).await.unwrap().unwrap();
        let check = || assert_eq!(version, 5, "the hint is {version}");
        lazyjoin_asserts::known_issue("K49", "the hint is 4", check);
    }
}
