//! Creates a table's next version in such a way that it never lands in a table which was made again in its folder.
//!
//! The version is staged in that folder before the table is checked, and then gets its name by an atomic rename.
//! So it goes with the table that was checked. A store with no such rename gets a conditional write instead.

use std::time::Duration;

use http::StatusCode;
use lazyjoin_model::{StoreKind, Url};
use lazyjoin_protocol::Fault;
use object_store::{ObjectStoreExt, PutMode, PutPayload};
use tokio::time::{sleep, timeout};

use crate::bucket::{is_created, path};
use crate::fault::{fault, is_denial};
use crate::steps::step;
use crate::{Bucket, Result};

/// A firewall may drop the requests to the endpoint that renames, and then nothing ever answers.
const TRIAL_RENAME_MAX: Duration = Duration::from_secs(5);
const TRIAL_GAPS_MILLIS: [u64; 4] = [100, 200, 400, 800];

impl Bucket {
    /// Returns what [`Bucket::create`] does.
    pub(crate) async fn create_version(
        &self,
        url: &Url,
        bytes: PutPayload,
        check_table: impl Future<Output = Result<()>>,
    ) -> Result<bool> {
        let is_file = matches!(url.store(), StoreKind::Hdfs | StoreKind::SharedFolder);
        if !is_file && !self.can_rename_beside(url).await? {
            return self.create(url, bytes).await;
        }
        let staged = hidden_beside(url)?;
        // A bucket's policy may deny every write to a log that has no condition.
        let mode = if is_file { PutMode::Overwrite } else { PutMode::Create };
        is_created(self.store.put_opts(&path(&staged)?, bytes.clone(), mode.into()).await)?;
        step();
        let outcome = async {
            check_table.await?;
            if is_file {
                return is_created(
                    self.store.rename_if_not_exists(&path(&staged)?, &path(url)?).await,
                );
            }
            match self.rename_object(&staged, url).await? {
                status if status.is_success() => Ok(true),
                _ if self.exists(url).await? => Ok(false),
                // A policy may tell this name from those of the trial.
                StatusCode::FORBIDDEN => {
                    self.delete(vec![path(&staged)?]).await.ok();
                    let condition = PutMode::Create.into();
                    is_created(self.store.put_opts(&path(url)?, bytes, condition).await)
                }
                status => {
                    Err(Fault::StorageUnavailable(format!("a rename was answered with {status}")))
                }
            }
        };
        let outcome = outcome.await;
        if outcome != Ok(true) {
            self.delete(vec![path(&staged)?]).await.ok();
        }
        outcome
    }

    /// Tries a rename and its condition. A writer may lack the right or the route, a look-alike may take the
    /// request for an empty write, and one that ignores the condition would lose commits.
    async fn can_rename_beside(&self, url: &Url) -> Result<bool> {
        if self.renames.is_none() {
            return Ok(false);
        }
        let (source, taken, free) = (hidden_beside(url)?, hidden_beside(url)?, hidden_beside(url)?);
        let outcome = async {
            self.create(&source, b"1".to_vec()).await?;
            self.create(&taken, b"2".to_vec()).await?;
            let refusal = self.trial_rename(&source, &taken).await;
            Ok(matches!(refusal, Some(StatusCode::CONFLICT | StatusCode::PRECONDITION_FAILED))
                && self.trial_rename(&source, &free).await.is_some_and(|it| it.is_success())
                && !self.exists(&source).await?)
        };
        let outcome = outcome.await;
        // A writer need not be allowed to delete.
        self.delete(vec![path(&source)?, path(&taken)?, path(&free)?]).await.ok();
        outcome.or_else(|it| if is_denial(&it) { Ok(false) } else { Err(it) })
    }

    /// The store's verdict, or `None` if it gives none in time. A passing failure is no verdict.
    async fn trial_rename(&self, from: &Url, to: &Url) -> Option<StatusCode> {
        let tries = async {
            let mut gaps = TRIAL_GAPS_MILLIS.into_iter();
            loop {
                if let Ok(status) = self.rename_object(from, to).await
                    && !matches!(status.as_u16(), 408 | 429 | 500 | 502..)
                {
                    return Some(status);
                }
                sleep(Duration::from_millis(gaps.next()?)).await;
            }
        };
        timeout(TRIAL_RENAME_MAX, tries).await.ok().flatten()
    }

    async fn rename_object(&self, from: &Url, to: &Url) -> Result<StatusCode> {
        let status = match &self.renames {
            Some(it) => it.request(&*self.store, &path(from)?, &path(to)?).await.map_err(fault)?,
            None => None,
        };
        Ok(status.unwrap_or(StatusCode::NOT_IMPLEMENTED))
    }
}

fn hidden_beside(url: &Url) -> Result<Url> {
    let (folder, _) = url.as_str().rsplit_once('/').expect("it is in a folder");
    Ok(Url::of_object(&format!("{folder}/.tmp{}", uuid::Uuid::new_v4().simple()))?)
}
