//! Keeps Spark from erasing a commit in a shared folder or on a local disk.
//!
//! Spark writes its commit as a *draft* under another name, checks that the version is free, and renames the
//! draft, which replaces whatever has appeared since that check. So a version can be replaced only by a draft
//! that was there before it. It is final once it has been seen, and the drafts seen after that have gone.

use std::pin::pin;
use std::time::{Duration, SystemTime};

use futures::TryStreamExt;
use lazyjoin_model::{StoreKind, Url};
use tokio::time::{Instant, sleep};

use crate::bucket::Entry;
use crate::{Bucket, Result};

/// An older draft is taken for that of a writer that has died.
const DRAFT_AGE_MAX: Duration = Duration::from_secs(30);
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

impl Bucket {
    /// Returns once none of the drafts that are now in `folder` can be renamed. One that stays too long is
    /// set aside, so if its writer is only slow, that writer's commit fails.
    pub(crate) async fn outlast_drafts(
        &self,
        folder: &Url,
        is_draft: impl Fn(&str) -> bool,
    ) -> Result<()> {
        if folder.store() != StoreKind::SharedFolder {
            return Ok(());
        }
        let (mut entries, mut drafts) = (pin!(self.entries(folder)?), Vec::new());
        while let Some(entry) = entries.try_next().await? {
            drafts.extend(is_draft(&entry.relative).then_some(entry));
        }
        let seen_at = Instant::now();
        for Entry { relative, meta } in drafts {
            let draft = folder.join(&relative);
            // The file server's clock may be ahead.
            let age = || SystemTime::from(meta.last_modified).elapsed().unwrap_or_default();
            while age().max(seen_at.elapsed()) < DRAFT_AGE_MAX && self.exists(&draft).await? {
                sleep(LOOK_INTERVAL).await;
            }
            self.rename(&draft, &folder.join(&format!("{relative}.abandoned"))).await?;
        }
        Ok(())
    }
}
