//! Tells an absent object from a gateway that answers 404 because it has no route to the store.
//!
//! A store's own 404 has a code in its body. An answer to a HEAD has no body, so a GET follows it. A few
//! look-alikes of S3 send no code even then, so a listing decides, which no gateway can answer.

use futures::TryStreamExt;
use lazyjoin_protocol::Fault;
use object_store::path::Path;
use object_store::{Error, GetResult, ObjectMeta, ObjectStoreExt};

use crate::fault::{fault, is_unexplained};
use crate::{Bucket, Result};

impl Bucket {
    /// `None` only if the store itself says that there is no such object.
    pub(crate) async fn head_if_present(&self, path: &Path) -> Result<Option<ObjectMeta>> {
        match self.store.head(path).await {
            Err(error @ Error::NotFound { .. }) if is_unexplained(&error) => {
                Ok(self.get_if_present(path).await?.map(|it| it.meta))
            }
            Err(Error::NotFound { .. }) => Ok(None),
            outcome => outcome.map(Some).map_err(fault),
        }
    }

    /// The same, with the object's bytes.
    pub(crate) async fn get_if_present(&self, path: &Path) -> Result<Option<GetResult>> {
        match self.store.get(path).await {
            Err(error @ Error::NotFound { .. }) => {
                match !is_unexplained(&error) || self.is_unlisted(path).await {
                    true => Ok(None),
                    false => Err(Fault::StorageUnavailable(
                        "something other than the store answered 404 Not Found".into(),
                    )),
                }
            }
            outcome => outcome.map(Some).map_err(fault),
        }
    }

    /// Whether the object's folder can be listed, and lacks it.
    async fn is_unlisted(&self, path: &Path) -> bool {
        let mut objects = self.store.list(path.parent().as_ref());
        loop {
            match objects.try_next().await {
                Ok(Some(other)) if other.location != *path => {}
                end => return matches!(end, Ok(None)),
            }
        }
    }
}
