//! Creates a table's next version in such a way that it never lands in a table which was made again in its folder.
//!
//! The version is staged in that folder before the table is checked, and then gets its name by an atomic rename.
//! So it goes with the table that was checked. A store with no such rename gets a conditional write instead.

use http::StatusCode;
use lazyjoin_model::{StoreKind, Url};
use lazyjoin_protocol::Fault;
use object_store::ObjectStoreExt;

use crate::bucket::{is_created, path};
use crate::fault::fault;
use crate::{Bucket, Result};

impl Bucket {
    /// Returns what [`Bucket::create`] does.
    pub(crate) async fn create_version(
        &self,
        url: &Url,
        bytes: Vec<u8>,
        check_table: impl Future<Output = Result<()>>,
    ) -> Result<bool> {
        let is_file = matches!(url.store(), StoreKind::Hdfs | StoreKind::SharedFolder);
        if !is_file && !self.can_rename_beside(url).await? {
            return self.create(url, bytes).await;
        }
        let staged = hidden_beside(url)?;
        self.put(&staged, bytes).await?;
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
            let refusal = self.rename_object(&source, &taken).await;
            Ok(matches!(refusal, Ok(StatusCode::CONFLICT | StatusCode::PRECONDITION_FAILED))
                && self.rename_object(&source, &free).await.is_ok_and(|it| it.is_success())
                && !self.exists(&source).await?)
        };
        let outcome = outcome.await;
        // A writer need not be allowed to delete.
        self.delete(vec![path(&source)?, path(&taken)?, path(&free)?]).await.ok();
        outcome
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
