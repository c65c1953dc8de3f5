//! Makes the client for each kind of store, with the credentials that the store's own tools would
//! find in this process's environment.
//!
//! A join needs two things of a store: that a read can be pinned to the version of the object that
//! was listed, and that an object can be created only if it is absent, which is how a table commits.
//!
//! | Store | A read is pinned by | An object is created with |
//! |---|---|---|
//! | S3 | `If-Match` on its ETag | `If-None-Match: *` |
//! | Google Cloud Storage | the same | `x-goog-if-generation-match: 0` |
//! | Azure | the same | `If-None-Match: *` |
//! | HDFS | its time, size and blocks, before and after the read | a rename, which may not overwrite, of a file whose blocks are synced |
//! | a shared folder | the same, with its time of change for the blocks | a hard link to a synced file |

mod absence;
mod aws_profile;
mod azure;
pub(crate) mod empty_names;
mod gcs;
mod hdfs;
pub(crate) mod levels;
mod pace;
mod pages;
pub(crate) mod persistence;
pub(crate) mod renames;
mod s3;
mod sending;
pub(crate) mod shared_folders;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use hdfs_native::ClientBuilder;
use lazyjoin_model::{StoreKind, Url};
use lazyjoin_protocol::{Fault, is_lack_of_descriptors};
use object_store::list::PaginatedListStore;
use object_store::{BackoffConfig, ClientOptions, ObjectStore, RetryConfig};
use tokio::runtime::Handle;

use self::absence::ProvenAbsence;
use self::levels::Levels;
use self::renames::Renames;
pub(crate) use self::s3::{aws_identity, s3_endpoint};
use self::shared_folders::SharedFolders;
use crate::Result;

const RETRIES_MAX: usize = 6;
const RETRY_GAP_MAX: Duration = Duration::from_secs(2);
/// It is longer than [`READ_TIMEOUT`], or a request that has timed out would never be sent again.
const RETRYING_MAX: Duration = READ_TIMEOUT.saturating_add(Duration::from_secs(30));
/// A large transfer on a slow link has no overall deadline, but may not stall for longer than this.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
const CONNECTION_IDLE_MAX: Duration = Duration::from_secs(15);
/// Environment variables by name. Empty ones are left out, as the stores' own tools ignore them.
type Variables = BTreeMap<String, String>;

/// What clients need of their process, besides its variables.
pub(crate) struct Environment {
    /// The only folders in which `file://` URLs are allowed.
    pub shared: Vec<PathBuf>,
    /// The client for HDFS runs tasks, and would otherwise start a thread for each core.
    pub runtime: Option<Handle>,
    pub scratch: Option<crate::spool::NewScratch>,
}

/// Among the options of an upload in parts, the size of the whole object.
#[derive(Clone)]
pub(crate) struct UploadBytes(pub u64);

pub(crate) struct Client {
    pub store: Arc<dyn ObjectStore>,
    /// For uploads in parts. It differs from `store` only where those need other settings.
    pub multipart: Arc<dyn ObjectStore>,
    pub levels: Levels,
    pub renames: Option<Renames>,
    /// The server of S3 that the settings name.
    pub endpoint: Option<String>,
}

impl Client {
    fn new(store: Arc<dyn ObjectStore>, levels: Levels) -> Client {
        Client { multipart: store.clone(), store, levels, renames: None, endpoint: None }
    }

    fn paged(store: impl ObjectStore + PaginatedListStore, renames: Option<Renames>) -> Client {
        let store = Arc::new(store);
        let proven = Arc::new(ProvenAbsence(store.clone()));
        Client { renames, ..Client::new(proven, Levels::Objects(store)) }
    }
}

/// A client for the bucket of `url`. It blocks while it reads certificates and configuration files,
/// but makes no request.
pub(crate) fn connect(url: &Url, environment: &Environment) -> Result<Client> {
    if url.store() == StoreKind::SharedFolder {
        return configure(url, environment);
    }
    // The libraries take a file that they cannot open for one that is absent. They then refuse the
    // configuration, or make a client without it, which would be kept.
    check_descriptors()?;
    let client = configure(url, environment);
    check_descriptors()?;
    client.map_err(|fault| match fault {
        Fault::StorageRefused(it) if is_lack_of_descriptors(&it) => Fault::StorageUnavailable(it),
        fault => fault,
    })
}

/// Whether this is the name that a file has in a file system until it is whole.
pub(crate) fn is_being_written(name: &str) -> bool {
    name.starts_with('.') && name.contains(".tmp")
}

/// Fails if the process cannot open the few files at once that making a client takes.
fn check_descriptors() -> Result<()> {
    let files = [(); 3].map(|()| std::fs::File::open("/dev/null"));
    let mut errors = files.iter().filter_map(|it| Some(it.as_ref().err()?.to_string()));
    errors.find(|it| is_lack_of_descriptors(it)).map(Fault::StorageUnavailable).map_or(Ok(()), Err)
}

fn configure(url: &Url, Environment { shared, runtime, .. }: &Environment) -> Result<Client> {
    let variables = variables();
    Ok(match url.store() {
        StoreKind::S3 => s3::connect(url, variables)?,
        StoreKind::Gcs => {
            Client::paged(gcs::connect(url.bucket(), &variables)?, Some(Renames::Google))
        }
        StoreKind::Azure => {
            let store = azure::connect(url.bucket(), variables)?;
            let renames = Renames::Azure(store.credentials().clone());
            Client::paged(store, Some(renames))
        }
        StoreKind::Hdfs => {
            // The client reads `HADOOP_CONF_DIR`, `HADOOP_USER_NAME` and the Kerberos cache itself.
            let _context = runtime.as_ref().map(Handle::enter);
            let builder = match url.bucket() {
                "" => ClientBuilder::new(),
                name_node => ClientBuilder::new().with_url(format!("hdfs://{name_node}")),
            };
            let client = builder.build().map_err(misconfigured("HADOOP_CONF_DIR"))?;
            Client::new(Arc::new(hdfs::Hdfs::new(client.clone())), Levels::Hdfs(client))
        }
        StoreKind::SharedFolder => {
            let folders = SharedFolders::new(shared);
            Client::new(Arc::new(folders.clone()), Levels::Shared(folders))
        }
    })
}

pub(crate) fn variables() -> Variables {
    std::env::vars_os()
        .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()))
        .filter(|(_, value)| !value.is_empty())
        .collect()
}

/// A minimal container has no CA certificates, so they are loaded only if `needs_tls`.
fn client_options(allows_http: bool, needs_tls: bool) -> ClientOptions {
    ClientOptions::new()
        .with_allow_http(allows_http)
        .with_no_system_certificates(!needs_tls)
        .with_timeout_disabled()
        .with_read_timeout(READ_TIMEOUT)
        .with_pool_idle_timeout(CONNECTION_IDLE_MAX)
}

fn retries() -> RetryConfig {
    let backoff = BackoffConfig { max_backoff: RETRY_GAP_MAX, ..BackoffConfig::default() };
    RetryConfig { backoff, max_retries: RETRIES_MAX, retry_timeout: RETRYING_MAX }
}

/// The variables with this prefix that `object_store` knows as settings.
fn settings<Key: std::str::FromStr>(
    variables: &Variables,
    prefix: &str,
) -> impl Iterator<Item = (Key, String)> {
    let own = variables.iter().filter(move |(name, _)| name.starts_with(prefix));
    own.filter_map(|(name, value)| Some((name.to_ascii_lowercase().parse().ok()?, value.clone())))
}

fn misconfigured<E: std::fmt::Display>(what_to_check: &str) -> impl Fn(E) -> Fault {
    move |error| Fault::StorageRefused(format!("{error}; check {what_to_check}"))
}
