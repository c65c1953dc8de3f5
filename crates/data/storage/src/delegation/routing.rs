//! Sends each request for a bucket of S3 with the process's own credentials, or with those of the table that has its
//! key. A request that was turned away was not carried out, so it may be sent again with the others.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use lazyjoin_model::Url;
use lazyjoin_protocol::Fault;
use object_store::list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use tokio::time::{Instant, timeout};

use super::own::OwnCredentials;
use super::{Delegations, Owners};
use crate::blocking;
use crate::bucket::path;
use crate::fault::{as_store_error, fault, fault_in_text, is_turned_away, refusal};
use crate::stores::levels::Levels;
use crate::stores::{Client, connect_elsewhere};

/// As many as one request to S3 deletes, and as many of those as the library sends at once.
const DELETIONS: (usize, usize) = (1000, 20);
/// A catalog may know its server by an address that only it can reach.
const OTHER_SERVER_WAIT_MAX: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub(crate) struct Router(Arc<Routes>);

struct Routes {
    bucket: String,
    own: Client,
    own_credentials: OwnCredentials,
    delegations: Arc<Delegations>,
}

impl Router {
    /// `None` unless `own` is a client for S3.
    pub fn around(own: &Client, bucket: &str, delegations: &Arc<Delegations>) -> Option<Router> {
        Some(Router(Arc::new(Routes {
            bucket: bucket.into(),
            own: own.clone(),
            own_credentials: OwnCredentials::new(own.aws_credentials.clone()?),
            delegations: delegations.clone(),
        })))
    }

    pub fn client(&self) -> Client {
        let store = Arc::new(self.clone());
        let levels = Levels::Objects(store.clone());
        Client { multipart: store.clone(), store, levels, ..self.0.own.clone() }
    }

    /// The process's own client, if a catalog could be asked and that client can list this folder without one.
    pub async fn own_client_for(&self, folder: &Url) -> crate::Result<Option<Client>> {
        let Routes { own, own_credentials, delegations, .. } = &*self.0;
        if delegations.is_empty() || !own_credentials.exist().await {
            return Ok(None);
        }
        match own.store.list(Some(&unused_in(folder)?)).try_next().await {
            Err(error) if is_turned_away(&error) => Ok(None),
            outcome => outcome.map(|_| Some(own.clone())).map_err(fault),
        }
    }

    /// Whether it takes a catalog's credentials to list this folder.
    pub async fn is_delegated(&self, folder: &Url) -> crate::Result<bool> {
        if self.0.delegations.is_empty() {
            return Ok(false);
        }
        let unused = unused_in(folder)?;
        match self.list(Some(&unused)).try_next().await.map_err(fault) {
            Err(outage @ Fault::StorageUnavailable(_)) => Err(outage),
            _ => Ok(self.0.delegations.known_owners(&self.place(unused.as_ref())).are_preferred()),
        }
    }

    /// Tries the process's own credentials on a temporary object at `url`.
    pub async fn may_write_alone(&self, url: &Url) -> crate::Result<bool> {
        Ok(self.with_own_object(&path(url)?, async {}).await?.is_some())
    }

    /// Whether the process's own credentials are told that the bucket has no object at `url`. It asks no catalog.
    pub async fn own_server_lacks(&self, url: &Url) -> crate::Result<bool> {
        if !self.0.own_credentials.exist().await {
            return Ok(false);
        }
        match self.0.own.store.head(&path(url)?).await {
            Err(error) if is_turned_away(&error) => Ok(false),
            Err(Error::NotFound { .. }) => Ok(true),
            outcome => outcome.map(|_| false).map_err(fault),
        }
    }

    /// Whether the server at `endpoint` shows that it is not the one to which the process's own credentials write.
    /// One server can have many addresses, so this looks there for a temporary object at `url`.
    pub async fn writes_apart_from(&self, endpoint: &str, url: &Url) -> crate::Result<bool> {
        let (bucket, endpoint) = (self.0.bucket.clone(), endpoint.trim_end_matches('/').to_owned());
        let other = match blocking(move || connect_elsewhere(&bucket, endpoint)).await {
            Ok(Some(other)) => other,
            // A machine that needs no CA certificates may have none.
            Ok(None) | Err(Fault::StorageRefused(_)) => return Ok(false),
            Err(fault) => return Err(fault),
        };
        let path = path(url)?;
        let look = async { timeout(OTHER_SERVER_WAIT_MAX, other.store.get(&path)).await };
        let Some(Ok(Err(error))) = self.with_own_object(&path, look).await? else {
            return Ok(false);
        };
        let codes = ["NoSuchKey", "NoSuchBucket", "InvalidAccessKeyId", "SignatureDoesNotMatch"];
        Ok(codes.iter().any(|it| error.to_string().contains(&format!("<Code>{it}<"))))
    }

    /// Runs `work` while an object is at `path`. It is `None` if the process's own credentials cannot write that.
    async fn with_own_object<T>(
        &self,
        path: &Path,
        work: impl Future<Output = T>,
    ) -> crate::Result<Option<T>> {
        let own = &self.0.own.store;
        if !self.0.own_credentials.exist().await {
            return Ok(None);
        }
        match own.put(path, PutPayload::from_static(b"1")).await {
            Err(error) if is_turned_away(&error) => return Ok(None),
            outcome => outcome.map_err(fault)?,
        };
        let outcome = work.await;
        // A writer need not be allowed to delete.
        own.delete(path).await.ok();
        Ok(Some(outcome))
    }

    /// `key` is that of an object, or a folder's with its slash.
    async fn send<T, F>(&self, kind: Kind, key: &str, request: impl Fn(Client) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let Routes { own, delegations, .. } = &*self.0;
        if delegations.is_empty() {
            return request(own.clone()).await;
        }
        let (place, since) = (self.place(key), Instant::now());
        // The table that is written may be new, with the location of one on another server.
        let know_every_table = async || match kind {
            Kind::Write => delegations.find_unknown(since).await.map_err(as_store_error),
            Kind::Read => Ok(()),
        };
        if delegations.known_owners(&place).are_preferred() {
            know_every_table().await?;
        }
        let (mut owners, mut setback) = (delegations.known_owners(&place), None);
        let were_preferred = owners.are_preferred();
        if were_preferred {
            match send_delegated(&owners, &place, since, &request).await {
                Ok(outcome) => return outcome,
                Err(it) => setback = Some(it),
            }
        }
        let mut refused = None;
        if self.0.own_credentials.exist().await {
            match request(own.clone()).await {
                Err(error) if is_turned_away(&error) => refused = Some(error),
                outcome => {
                    owners.prefer(None);
                    return outcome;
                }
            }
        }
        know_every_table().await?;
        for are_doubted in [false, true] {
            match delegations.find_owners(&place, since, are_doubted).await {
                Ok(found) if found.0.is_empty() => break,
                Ok(found) if setback.is_some() && found.are_same(&owners) => {}
                Ok(found) => match send_delegated(&found, &place, since, &request).await {
                    Ok(outcome) => return outcome,
                    Err(it) => (owners, setback) = (found, Some(it)),
                },
                Err(outage) => setback = Some(Setback::NoCredentials(outage)),
            }
            if setback.as_ref().is_some_and(Setback::is_outage) {
                break;
            }
        }
        match (refused, setback) {
            (Some(refused), Some(setback)) => Err(setback.after(refused)),
            (Some(refused), None) => Err(refused),
            (None, Some(it)) if were_preferred || it.is_outage() => Err(it.into_error()),
            // The process may have credentials that are only slow to come.
            (None, setback) => match (request(own.clone()).await, setback) {
                (Err(error), Some(setback)) if is_turned_away(&error) => Err(setback.after(error)),
                (outcome, _) => outcome,
            },
        }
    }

    fn place(&self, key: &str) -> String {
        format!("{}/{key}", self.0.bucket)
    }

    /// The first page decides by which credentials the rest is listed.
    fn send_listing(
        &self,
        prefix: Option<&Path>,
        list: impl Fn(Client, Option<&Path>) -> Objects + Send + Sync + 'static,
    ) -> Objects {
        let (router, prefix) = (self.clone(), prefix.cloned());
        let begin = async move {
            let request = |client| {
                let mut objects = list(client, prefix.as_ref()).fuse();
                async { Ok(stream::iter(objects.try_next().await?.map(Ok)).chain(objects)) }
            };
            router.send(Kind::Read, &folder_key(prefix.as_ref()), request).await
        };
        stream::once(begin).try_flatten().boxed()
    }

    async fn delete_all(self, paths: Vec<Path>) -> Result<Vec<Result<Path>>> {
        let request = |client: Client| {
            let deletions = client.store.delete_stream(stream::iter(paths.clone()).map(Ok).boxed());
            let judge = |it: Result<Path>| match it {
                Err(error) if is_turned_away(&error) => Err(error),
                outcome => Ok(outcome),
            };
            deletions.map(judge).try_collect()
        };
        self.send(Kind::Write, common_start(&paths), request).await
    }
}

type Objects = BoxStream<'static, Result<ObjectMeta>>;

#[derive(Clone, Copy)]
enum Kind {
    Read,
    Write,
}

/// Why a table's credentials have not served.
enum Setback {
    NoCredentials(Fault),
    TurnedAway(Error),
}

impl Setback {
    fn is_outage(&self) -> bool {
        matches!(self, Setback::NoCredentials(Fault::StorageUnavailable(_)))
    }

    fn into_error(self) -> Error {
        match self {
            Setback::NoCredentials(fault) => as_store_error(fault),
            Setback::TurnedAway(error) => error,
        }
    }

    /// The error for a request that the process's own credentials have met with `refused` too.
    fn after(self, refused: Error) -> Error {
        let reason = fault_in_text(&refused.to_string());
        match (self, reason) {
            (it, _) if it.is_outage() => it.into_error(),
            (_, Some(Fault::StorageUnavailable(_))) => refused,
            (Setback::TurnedAway(error), _) => error,
            (
                Setback::NoCredentials(Fault::StorageRefused(why) | Fault::Unreadable(why)),
                Some(Fault::StorageRefused(reason)),
            ) if !matches!(refused, Error::NotFound { .. }) => {
                refusal(format!("{}; and {why}", reason.trim_end_matches('.')))
            }
            _ => refused,
        }
    }
}

/// Credentials can end before their time, so a request that is turned away is sent once more with new ones.
async fn send_delegated<T, F>(
    owners: &Owners,
    place: &str,
    since: Instant,
    request: &impl Fn(Client) -> F,
) -> Result<Result<T>, Setback>
where
    F: Future<Output = Result<T>>,
{
    let lack = Fault::StorageRefused("its catalog hands out no credentials for S3".into());
    let mut setback = Setback::NoCredentials(lack);
    for since in [None, Some(since)] {
        let clients = owners.clients(place, since).await.unwrap_or_else(|fault| {
            setback = Setback::NoCredentials(fault);
            Vec::new()
        });
        for (table, client) in clients {
            match request(client).await {
                Err(error) if is_turned_away(&error) => setback = Setback::TurnedAway(error),
                outcome => {
                    // A server that cannot be reached must not keep the process from its own.
                    let has_served = !matches!(outcome, Err(Error::Generic { .. }));
                    owners.prefer(has_served.then_some(table));
                    return Ok(outcome);
                }
            }
        }
    }
    Err(setback)
}

fn unused_in(folder: &Url) -> crate::Result<Path> {
    path(&folder.hidden_folder().join("probe"))
}

fn folder_key(folder: Option<&Path>) -> String {
    folder.filter(|it| !it.is_root()).map(|it| format!("{it}/")).unwrap_or_default()
}

fn common_start(paths: &[Path]) -> &str {
    let keys = paths.iter().map(Path::as_ref);
    let (first, last): (&str, &str) = (keys.clone().min().unwrap_or(""), keys.max().unwrap_or(""));
    let differing = first.char_indices().zip(last.chars()).find(|((_, a), b)| a != b);
    &first[..differing.map_or(first.len(), |((at, _), _)| at)]
}

#[async_trait]
impl ObjectStore for Router {
    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let options = &options;
        let get = |it: Client| async move { it.store.get_opts(location, options.clone()).await };
        self.send(Kind::Read, location.as_ref(), get).await
    }

    async fn put_opts(&self, to: &Path, body: PutPayload, opts: PutOptions) -> Result<PutResult> {
        let (body, opts) = (&body, &opts);
        let put =
            |it: Client| async move { it.store.put_opts(to, body.clone(), opts.clone()).await };
        self.send(Kind::Write, to.as_ref(), put).await
    }

    async fn put_multipart_opts(
        &self,
        to: &Path,
        opts: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        let opts = &opts;
        let begin =
            |it: Client| async move { it.multipart.put_multipart_opts(to, opts.clone()).await };
        self.send(Kind::Write, to.as_ref(), begin).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, opts: CopyOptions) -> Result<()> {
        let opts = &opts;
        let copy = |it: Client| async move { it.store.copy_opts(from, to, opts.clone()).await };
        self.send(Kind::Write, common_start(&[from.clone(), to.clone()]), copy).await
    }

    fn delete_stream(
        &self,
        locations: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let router = self.clone();
        let batches = locations.try_chunks(DELETIONS.0).map_err(|it| it.1);
        let deleted = batches.map_ok(move |it| router.clone().delete_all(it));
        deleted.try_buffered(DELETIONS.1).map_ok(stream::iter).try_flatten().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> Objects {
        self.send_listing(prefix, |client, prefix| client.store.list(prefix))
    }

    fn list_with_offset(&self, prefix: Option<&Path>, offset: &Path) -> Objects {
        let offset = offset.clone();
        self.send_listing(prefix, move |it, prefix| it.store.list_with_offset(prefix, &offset))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let list = |it: Client| async move { it.store.list_with_delimiter(prefix).await };
        self.send(Kind::Read, &folder_key(prefix), list).await
    }
}

#[async_trait]
impl PaginatedListStore for Router {
    async fn list_paginated(
        &self,
        prefix: Option<&str>,
        opts: PaginatedListOptions,
    ) -> Result<PaginatedListResult> {
        let opts = &opts;
        let list = |client: Client| async move {
            let Levels::Objects(store) = client.levels else { unreachable!("S3 lists by pages") };
            store.list_paginated(prefix, opts.clone()).await
        };
        self.send(Kind::Read, prefix.unwrap_or_default(), list).await
    }
}

impl fmt::Display for Router {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0.own.store, f)
    }
}

impl fmt::Debug for Router {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.0.own.store, f)
    }
}
