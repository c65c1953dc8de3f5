//! Tells an absent object from a gateway that answers 404 because it has no route to the store. Every store over
//! HTTP is reached through this, so a caller may believe [`Error::NotFound`].
//!
//! A store's own 404 has a code in its body. An answer to a HEAD has no body, so a GET follows it. A few
//! look-alikes send no code even then, so a listing decides, which no gateway can answer. To a listing or a write,
//! "not found" is no ordinary answer, so there a 404 with no code is an outage.

use std::fmt;
use std::future::ready;
use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use http::StatusCode;
use object_store::client::{HttpError, HttpResponse};
use object_store::list::PaginatedListStore;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

use super::levels::pages;
use crate::fault::{STATUS_LABEL, transient};

const CODE_TAG: &str = "<Code>";
const NO_ROUTE: &str = "something other than the store answered 404 Not Found";

/// A store that says "not found" only if the store itself has said so.
#[derive(Debug)]
pub(super) struct ProvenAbsence<S>(pub Arc<S>);

/// Turns a gateway's 404 to a listing or a write into the 502 that it stands for, which is tried again.
pub(super) async fn as_outage(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    let (mut head, body) = response.into_parts();
    let mut body = body.bytes().await?;
    if !String::from_utf8_lossy(&body).contains(CODE_TAG) {
        head.status = StatusCode::BAD_GATEWAY;
        body = format!("{CODE_TAG}NoRoute</Code><Message>{NO_ROUTE}</Message>").into();
    }
    Ok(HttpResponse::from_parts(head, body.into()))
}

impl<S: ObjectStore + PaginatedListStore> ProvenAbsence<S> {
    /// Whether an object is absent, after a 404 with no code. One to a HEAD can have none.
    async fn is_absent(&self, location: &Path, was_head: bool) -> Result<bool> {
        if was_head {
            match self.0.get(location).await {
                Ok(_) => return Ok(false),
                Err(error) if is_unexplained(&error) => {}
                Err(Error::NotFound { .. }) => return Ok(true),
                Err(error) => return Err(error),
            }
        }
        let has_it =
            |page: ListResult| ready(page.objects.iter().any(|it| it.location == *location));
        // In Azure, the library leaves out an object whose key is the whole prefix.
        let mut prefix = location.to_string();
        prefix.pop();
        let listed = pages(self.0.clone(), Some(prefix)).try_any(has_it).await;
        listed.map(|it| !it).map_err(|_| transient(NO_ROUTE))
    }
}

#[async_trait]
impl<S: ObjectStore + PaginatedListStore> ObjectStore for ProvenAbsence<S> {
    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        match self.0.get_opts(location, options.clone()).await {
            Err(error)
                if is_unexplained(&error) && !self.is_absent(location, options.head).await? =>
            {
                let again = self.0.get_opts(location, options).await;
                again.map_err(|it| if is_unexplained(&it) { transient(NO_ROUTE) } else { it })
            }
            outcome => outcome,
        }
    }

    fn delete_stream(
        &self,
        locations: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let store = self.0.clone();
        let confirm = move |error: Error| {
            let store = ProvenAbsence(store.clone());
            async move {
                if let Error::NotFound { path, .. } = &error
                    && is_unexplained(&error)
                    && !store.is_absent(&Path::parse(path)?, false).await?
                {
                    return Err(transient(NO_ROUTE));
                }
                Err(error)
            }
        };
        self.0.delete_stream(locations).or_else(confirm).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list(prefix)
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list_with_offset(prefix, offset)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.0.list_with_delimiter(prefix).await
    }

    async fn put_opts(&self, to: &Path, body: PutPayload, opts: PutOptions) -> Result<PutResult> {
        self.0.put_opts(to, body, opts).await
    }

    async fn put_multipart_opts(
        &self,
        to: &Path,
        opts: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.0.put_multipart_opts(to, opts).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, opts: CopyOptions) -> Result<()> {
        self.0.copy_opts(from, to, opts).await
    }
}

impl<S: fmt::Display> fmt::Display for ProvenAbsence<S> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Whether it is a 404 without the code that a store's own errors have.
fn is_unexplained(error: &Error) -> bool {
    matches!(error, Error::NotFound { .. })
        && error.to_string().split_once(STATUS_LABEL).is_some_and(|it| !it.1.contains(CODE_TAG))
}
