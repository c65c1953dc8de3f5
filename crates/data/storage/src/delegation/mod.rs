//! Reaches the files of Iceberg tables with the credentials that their catalogs hand out, where the process's own
//! are turned away.
//!
//! A request knows only its file. So the leader names the tables that are in use, and after a refusal their
//! catalogs are asked which of them has that file. A process whose own credentials work asks nothing. The secrets
//! stay in this process's memory, and go when the leader no longer names their table.
//!
//! See journal/vended-credentials.md.

mod latest;
mod own;
mod renewal;
mod routing;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use futures::{StreamExt, stream};
use lazyjoin_model::{ICEBERG_PREFIX, Url};
use lazyjoin_protocol::Fault;
use tokio::time::Instant;

use self::latest::Latest;
use self::renewal::{Provider, Renewal};
pub(crate) use self::routing::Router;
use crate::iceberg::{Grant, load_folders};
use crate::stores::{self, Client, Server};
use crate::{Result, blocking};

const LOADS_AT_ONCE: usize = 8;
const CLIENTS_PER_TABLE_MAX: usize = 16;

/// The tables in use, by what follows `iceberg:` in their names.
#[derive(Default)]
pub(crate) struct Delegations(Mutex<BTreeMap<String, Arc<Delegation>>>);

struct Delegation {
    /// Each is `BUCKET/KEY/`. It is `None` until the table has been found in its catalog.
    folders: Mutex<Option<Vec<String>>>,
    loading: Latest<()>,
    renewal: Arc<Renewal>,
    /// By the scopes of their grants.
    clients: tokio::sync::Mutex<BTreeMap<(String, Server), Client>>,
    /// Whether its credentials have served where the process's own did not, and so are tried first.
    is_preferred: AtomicBool,
}

/// The tables that have the longest folder around some `BUCKET/KEY`. They are several if one table has two names,
/// or if tables share a `write.data.path`.
struct Owners(Vec<Arc<Delegation>>);

impl Delegations {
    /// Names that are not in a catalog are ignored.
    pub fn follow(&self, tables: &[Url]) {
        let names = tables.iter().filter_map(|it| it.as_str().strip_prefix(ICEBERG_PREFIX));
        let mut known = lock(&self.0);
        let old = std::mem::take(&mut *known);
        for name in names.filter_map(|it| it.split('@').next()) {
            let table = old.get(name).cloned().unwrap_or_else(|| Delegation::new(name).into());
            known.insert(name.into(), table);
        }
        // A new table may lie in the folder of an old one, so the next request must look for its owner anew.
        if known.keys().any(|it| !old.contains_key(it)) {
            known.values().for_each(|it| it.is_preferred.store(false, Relaxed));
        }
    }

    fn is_empty(&self) -> bool {
        lock(&self.0).is_empty()
    }

    fn known_owners(&self, place: &str) -> Owners {
        let depth = |table: &Delegation| {
            let folders = lock(&table.folders);
            folders.iter().flatten().filter(|it| place.starts_with(*it)).map(String::len).max()
        };
        let known = lock(&self.0);
        let deepest = known.values().filter_map(|it| depth(it)).max();
        let owners = known.values().filter(|it| deepest.is_some() && depth(it) == deepest);
        Owners(owners.cloned().collect())
    }

    /// Asks for the tables that have not been found yet. It fails if the catalog of one is down.
    async fn find_unknown(&self, since: Instant) -> Result<()> {
        let mut tables = Vec::from_iter(lock(&self.0).values().cloned());
        tables.retain(|it| lock(&it.folders).is_none());
        load_all(tables, since).await.map_or(Ok(()), Err)
    }

    /// For a request that began at `since`. It fails if the owner may be a table whose catalog is down. Folders that
    /// are known are looked up again only if none has the place, or if they `are_doubted`.
    async fn find_owners(&self, place: &str, since: Instant, are_doubted: bool) -> Result<Owners> {
        let outage = self.find_unknown(since).await.err();
        if are_doubted || self.known_owners(place).0.is_empty() {
            // One may have been renamed, moved, or made again elsewhere.
            let tables = Vec::from_iter(lock(&self.0).values().cloned());
            load_all(tables, since).await;
        }
        let owners = self.known_owners(place);
        outage.filter(|_| owners.0.is_empty()).map_or(Ok(owners), Err)
    }
}

/// Returns an outage, if it meets one. A table that cannot be loaded for any other reason owns nothing.
async fn load_all(tables: Vec<Arc<Delegation>>, since: Instant) -> Option<Fault> {
    let loads = Vec::from_iter(tables.into_iter().map(|it| it.load(since)));
    let outcomes: Vec<_> = stream::iter(loads).buffer_unordered(LOADS_AT_ONCE).collect().await;
    let mut faults = outcomes.into_iter().filter_map(Result::err);
    faults.find(|it| matches!(it, Fault::StorageUnavailable(_)))
}

impl Owners {
    fn are_same(&self, others: &Owners) -> bool {
        self.0.iter().map(Arc::as_ptr).eq(others.0.iter().map(Arc::as_ptr))
    }

    fn are_preferred(&self) -> bool {
        self.0.iter().any(|it| it.is_preferred.load(Relaxed))
    }

    fn prefer(&self, chosen: Option<&Delegation>) {
        let is_chosen = |table| chosen.is_some_and(|it| std::ptr::eq(it, table));
        self.0.iter().for_each(|it| it.is_preferred.store(is_chosen(&**it), Relaxed));
    }

    /// The clients for `place`, with the preferred one first. With `since`, their credentials were asked for no
    /// earlier than that.
    async fn clients(
        &self,
        place: &str,
        since: Option<Instant>,
    ) -> Result<Vec<(&Delegation, Client)>> {
        let mut found = Vec::new();
        for table in &self.0 {
            let grants = table.renewal.grants(since).await?;
            found.push((table, grants.iter().find(|it| place.starts_with(&it.scope)).cloned()));
        }
        let endpoint = |it: &Option<Arc<Grant>>| it.as_ref()?.server.endpoint.clone();
        let name = |at: usize| &found[at].0.renewal.table;
        if let Some(other) = found.iter().position(|it| endpoint(&it.1) != endpoint(&found[0].1)) {
            return Err(Fault::StorageRefused(format!(
                "the tables `{}` and `{}` have the same location on different servers, so they \
                 cannot be used within a minute of each other",
                name(0),
                name(other)
            )));
        }
        let mut clients = Vec::new();
        for (table, grant) in found {
            let Some(grant) = grant else { continue };
            let at = if table.is_preferred.load(Relaxed) { 0 } else { clients.len() };
            clients.insert(at, (&**table, table.client(&grant).await?));
        }
        Ok(clients)
    }
}

impl Delegation {
    fn new(name: &str) -> Delegation {
        let (folders, loading, clients, is_preferred) = Default::default();
        Delegation { folders, loading, renewal: Renewal::new(name).into(), clients, is_preferred }
    }

    async fn load(self: Arc<Self>, since: Instant) -> Result<()> {
        let load = async {
            let folders = load_folders(&self.renewal.table).await?;
            *lock(&self.folders) = folders;
            Ok(())
        };
        self.loading.since(since, load).await
    }

    async fn client(&self, grant: &Grant) -> Result<Client> {
        let (key, mut clients) =
            ((grant.scope.clone(), grant.server.clone()), self.clients.lock().await);
        if let Some(client) = clients.get(&key) {
            return Ok(client.clone());
        } else if clients.len() == CLIENTS_PER_TABLE_MAX {
            clients.clear();
        }
        let (scope, server) = key.clone();
        let bucket = scope.split('/').next().unwrap_or_default().to_owned();
        let keys = Provider { renewal: self.renewal.clone(), scope, server: server.clone() };
        let client = blocking(move || stores::connect_delegated(&bucket, server, Arc::new(keys)));
        Ok(clients.entry(key).or_insert(client.await?).clone())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
