//! Keeps a commit from naming files that are deleted, when two clusters have the same job because one
//! was restored from a backup of the other. Neither knows of the other, so they meet in the job's folder.
//!
//! ```text
//! to commit   write a claim, look for notices, check the files, commit
//! to delete   choose the files, write a notice, look for claims, ask the table, delete
//! ```
//!
//! Each writes before it looks, so at least one sees the other and stands back, however long either is
//! paused. A claim stays until the table has the job's commit, or its write can never land. A notice stays
//! until its files are gone, since the check of the files then fails, or until its writer has stood back.
//! So a job that fails leaves no flag. Flags are empty objects, which [`Bucket::entries`] leaves out.
//!
//! The original may wake long after its copy has committed, when the table no longer shows that. So a
//! cluster that may be such a copy leaves a *mark* in the place of its claim, for good.
//!
//! [`Bucket::entries`]: crate::Bucket::entries

use std::sync::atomic::{AtomicBool, Ordering};

use futures::TryStreamExt;
use lazyjoin_model::{Intent, Url};
use lazyjoin_protocol::Fault;
use object_store::path::Path;
use xxhash_rust::xxh3::xxh3_64;

use super::job_folder::{JobFolder, encode};
use crate::Result;
use crate::bucket::{Entry, path};
use crate::fault::fault;

const CLAIM: &str = "claim-";
const NOTICE: &str = "notice-";
const MARK: &str = "_committed";

static HAS_NO_COPY: AtomicBool = AtomicBool::new(false);

/// A process whose jobs live and die with it can have no copy, and so writes no flag. It might exit
/// before it had deleted one.
pub fn declare_that_jobs_have_no_copy() {
    HAS_NO_COPY.store(true, Ordering::SeqCst);
}

pub(crate) fn has_no_copy() -> bool {
    HAS_NO_COPY.load(Ordering::SeqCst)
}

#[derive(Default)]
pub(super) struct Flags {
    pub claims: Vec<Path>,
    pub notices: Vec<Path>,
}

impl Flags {
    pub fn is_empty(&self) -> bool {
        self.claims.is_empty() && self.notices.is_empty()
    }

    pub fn all(self) -> Vec<Path> {
        [self.claims, self.notices].concat()
    }
}

impl JobFolder {
    pub(super) fn flag_url(&self, name: &str) -> Url {
        self.staged(&format!("flags/{name}"))
    }

    /// No cluster deletes a file in a [managed](crate::Bucket::is_managed) bucket.
    fn needs_flags(&self) -> bool {
        !has_no_copy() && !self.bucket.is_managed()
    }

    /// Every try at one intent has the same claim.
    fn claim_url(&self, intent: &Intent) -> Url {
        self.flag_url(&format!("{CLAIM}{:016x}", xxh3_64(&encode(intent))))
    }

    pub(super) async fn flags(&self) -> Result<Flags> {
        let (folder, mut flags) = (path(&self.staged("flags"))?, Flags::default());
        if !self.needs_flags() {
            return Ok(flags);
        }
        let mut found = self.bucket.store.list(Some(&folder));
        while let Some(object) = found.try_next().await.map_err(fault)? {
            match object.location.filename().unwrap_or_default() {
                name if name.starts_with(CLAIM) => flags.claims.push(object.location),
                name if name.starts_with(NOTICE) => flags.notices.push(object.location),
                _ => {}
            }
        }
        Ok(flags)
    }

    /// Once this has succeeded, a file of the job that is seen to exist stays until the intent is decided.
    pub(super) async fn claim(&self, intent: &Intent) -> Result<()> {
        if !self.needs_flags() {
            return Ok(());
        }
        let claim = self.claim_url(intent);
        match self.bucket.put(&claim, Vec::new()).await {
            // An earlier try has written it, and a writer need not be allowed to overwrite.
            Err(Fault::StorageRefused(_)) if self.bucket.exists(&claim).await == Ok(true) => {}
            outcome => outcome?,
        }
        match self.flags().await?.notices.first() {
            None => Ok(()),
            Some(notice) => Err(Fault::Unreadable(format!(
                "`{notice}` says that a copy of this cluster is deleting the job's files"
            ))),
        }
    }

    /// For an intent whose write can never land.
    pub(super) async fn withdraw_claim(&self, intent: &Intent) -> Result<()> {
        if !self.needs_flags() {
            return Ok(());
        }
        match self.delete(&[self.claim_url(intent)]).await {
            // A writer need not be allowed to delete.
            Err(Fault::StorageRefused(_)) => Ok(()),
            outcome => outcome,
        }
    }

    /// Deletes the flags of a job that has committed, and of which another cluster may not know that.
    pub(super) async fn replace_with_mark(&self, flags: Flags) -> Result<()> {
        if !flags.claims.is_empty() {
            self.bucket.put(&self.url.join(MARK), Vec::new()).await?;
        }
        self.bucket.delete(flags.all()).await
    }

    pub(super) async fn has_mark(&self) -> Result<bool> {
        self.bucket.exists(&self.url.join(MARK)).await
    }

    /// Deletes the files that `choose` returns, which must have been listed before this call. It is told
    /// whether a commit may be on its way. Only after that may it ask the table, since a claim goes once
    /// the table has its commit.
    ///
    /// If the store takes no notice, it may be full. So the `staged` files, which no commit names, go then.
    pub(super) async fn delete_with_notice<Chosen: Future<Output = Result<Vec<Path>>>>(
        &self,
        staged: &[Entry],
        choose: impl FnOnce(bool) -> Chosen,
    ) -> Result<()> {
        if has_no_copy() {
            return self.bucket.delete(choose(false).await?).await;
        }
        let notice = self.flag_url(&format!("{NOTICE}{}", uuid::Uuid::new_v4().simple()));
        let chosen = async {
            if let Err(fault) = self.bucket.put(&notice, Vec::new()).await {
                let staged = staged.iter().map(|it| it.meta.location.clone());
                return self.bucket.delete(staged.collect()).await.and(Err(fault));
            }
            choose(!self.flags().await?.claims.is_empty()).await
        };
        let outcome = match chosen.await {
            // A deletion that fails may land yet, so its notice stays.
            Ok(files) => Ok(self.bucket.delete(files).await?),
            Err(fault) => Err(fault),
        };
        outcome.and(self.delete(&[notice]).await)
    }
}
