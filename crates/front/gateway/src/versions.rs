//! The versions of tables that this gateway has open, their leases, and the memory that they take.
//!
//! Any of them may be forgotten when no request is using it, and is then fetched again under its lease.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, SystemTime};

use futures::future::{BoxFuture, Shared};
use lazyjoin_client::{Client, Error, LeasedFiles, Timeouts, exact_version};
use lazyjoin_model::{Address, Failure, MIB, Table, Url};
use lazyjoin_protocol::client::{Lease, LeaseRequest};
use lazyjoin_rows::{InPlace, check_columns_fit};
use lazyjoin_storage::ServedLog;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::checks::Checks;
use crate::limits::{Limits, permits};
use crate::names::{Tag, number_of, sequence_of};
use crate::refusal::Refusal;

/// Also how soon a gateway notices that a table has been dropped.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// A read that has begun waits only so long for a leader, and goes on without one for the second time.
const RENEWAL_WAIT: Duration = Duration::from_secs(1);
const LEADERLESS_TIME_MAX: Duration = Duration::from_secs(60);
/// How long a file may be out of reach before its reader gets an error.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);
const MEMORY_WAIT: Duration = Duration::from_secs(10);
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A list of files is held twice, and once more while it is received. This is on top, for each file.
const COPIES: u64 = 3;
const FILE_BYTES: u64 = 512;
/// For the roster, and whatever else a version holds.
const VERSION_BYTES: u64 = 256 << 10;

pub(crate) struct Versions {
    pub client: &'static Client,
    /// Of this worker, whose own copies cost no traffic.
    address: Address,
    lease_length: Duration,
    pub memory_bytes: u64,
    memory: Arc<Semaphore>,
    /// The least recently used comes first.
    open: Mutex<Vec<Arc<Version>>>,
    opening: tokio::sync::Mutex<()>,
}

pub(crate) struct Version {
    pub name: String,
    pub lease: Lease,
    pub tag: Tag,
    pub files: LeasedFiles<'static>,
    pub columns: InPlace,
    pub checks: Checks,
    /// Why its files by themselves are not exactly the table, if they are not.
    pub obstacle_to_plain: Option<&'static str>,
    /// No earlier than its commit, whose time the catalog does not have.
    pub opened_at: SystemTime,
    /// For each dialect, once somebody has asked for it.
    pub logs: [OnceLock<Shared<BoxFuture<'static, LogOutcome>>>; 2],
    renewal: tokio::sync::Mutex<Renewal>,
    _memory: OwnedSemaphorePermit,
}

pub(crate) type LogOutcome = Result<Arc<(ServedLog, OwnedSemaphorePermit)>, Refusal>;

struct Renewal {
    tried_at: Instant,
    /// It is `None` once the lease has ended.
    granted_at: Option<Instant>,
}

impl Versions {
    pub fn new(
        client: &'static Client,
        address: Address,
        lease: Duration,
        memory_bytes: u64,
    ) -> Self {
        let (open, opening) = Default::default();
        let memory = Arc::new(Semaphore::new(permits(memory_bytes) as usize));
        // A request may come just before a renewal is due.
        let lease_length = lease + RENEWAL_INTERVAL;
        Versions { client, address, lease_length, memory_bytes, memory, open, opening }
    }

    /// The version that has the name now. The leader is always asked, so this sees every earlier commit.
    pub async fn latest(&self, name: &str) -> Result<Arc<Version>, Refusal> {
        self.look_up(name, None).await
    }

    pub async fn numbered(&self, name: &str, number: u64) -> Result<Arc<Version>, Refusal> {
        let sequence = sequence_of(number).ok_or(Refusal::Absent)?;
        let found = match self.find(name, |lease| lease.sequence == sequence) {
            Some(version) => self.renew(&version).await.map(|()| version),
            None => self.look_up(name, Some(sequence)).await,
        };
        found.map_err(|it| if it == Refusal::Absent { Refusal::Withdrawn } else { it })
    }

    /// Call this before each use of a version's files.
    pub async fn renew(&self, version: &Version) -> Result<(), Refusal> {
        let mut renewal = version.renewal.lock().await;
        let is_fresh = |at: Instant| at.elapsed() < LEADERLESS_TIME_MAX;
        if renewal.tried_at.elapsed() >= RENEWAL_INTERVAL && renewal.granted_at.is_some() {
            let request = self.request(&version.name, Some(version.lease.sequence));
            let asked_at = Instant::now();
            let timeouts = match renewal.granted_at.is_some_and(is_fresh) {
                true => Timeouts::of(RENEWAL_WAIT),
                false => Timeouts::DEFAULT,
            };
            let outcome = self.client.lease(request, timeouts).await;
            match outcome {
                Ok(lease) if lease.version == version.lease.version => {
                    *renewal = Renewal { tried_at: asked_at, granted_at: Some(asked_at) }
                }
                Ok(_) | Err(Error::Failed(Failure::NoSuchTable(_))) => renewal.granted_at = None,
                Err(_) => renewal.tried_at = Instant::now(),
            }
        }
        match renewal.granted_at {
            Some(at) if is_fresh(at) => Ok(()),
            Some(_) => Err(Refusal::Unavailable("the cluster's leader does not answer".into())),
            None => {
                self.forget(version);
                Err(Refusal::Withdrawn)
            }
        }
    }

    /// The next request then gets its list of files afresh.
    pub fn forget(&self, version: &Version) {
        self.open().retain(|it| !std::ptr::eq(&**it, version));
    }

    /// Call it when a file is out of reach. A recovery may give a version that lacks files others, but one with a log
    /// has had them all.
    pub fn doubt(&self, version: &Version) {
        if version.logs.iter().all(|it| it.get().is_none()) {
            self.forget(version);
        }
    }

    /// Takes `bytes` more for a table that will then have `total_bytes`, and forgets idle versions to make room.
    pub async fn reserve(
        &self,
        bytes: u64,
        total_bytes: u64,
    ) -> Result<OwnedSemaphorePermit, Refusal> {
        if total_bytes > self.memory_bytes {
            let advice = match Limits::memory_for_tables(total_bytes) {
                Some(bytes) => {
                    format!("it needs a worker with at least --memory {}MiB", bytes.div_ceil(MIB))
                }
                None => "no worker can hold it".into(),
            };
            return Err(Refusal::Unservable(format!(
                "the table's list of files is too large; {advice}"
            )));
        }
        let deadline = Instant::now() + MEMORY_WAIT;
        while Instant::now() < deadline {
            if let Ok(permit) = self.memory.clone().try_acquire_many_owned(permits(bytes)) {
                return Ok(permit);
            }
            let has_forgotten = {
                let mut open = self.open();
                open.iter()
                    .position(|it| Arc::strong_count(it) == 1)
                    .map(|at| open.remove(at))
                    .is_some()
            };
            if !has_forgotten {
                sleep(MEMORY_POLL_INTERVAL).await;
            }
        }
        Err(Refusal::Busy("open tables"))
    }

    async fn look_up(&self, name: &str, sequence: Option<u64>) -> Result<Arc<Version>, Refusal> {
        if Url::is_meant_by(name) {
            return Err(Refusal::Absent);
        }
        let asked_at = Instant::now();
        let lease = self.client.lease(self.request(name, sequence), Timeouts::DEFAULT).await?;
        let find = || self.find(name, |it| it.version == lease.version);
        if let Some(version) = find() {
            return Ok(version);
        }
        let _opening = self.opening.lock().await;
        if let Some(version) = find() {
            return Ok(version);
        }
        let memory = self.reserve(list_bytes(&lease), list_bytes(&lease)).await?;
        let request = self.request(name, Some(lease.sequence));
        let files = self.client.open_leased(request, self.address.clone(), STALL_TIMEOUT).await;
        let files = files.map_err(|error| match Refusal::from(error) {
            // Its table may have a newer version, and must not be listed as empty.
            Refusal::Absent => Refusal::Unavailable("the table has just changed; try again".into()),
            refusal => refusal,
        })?;
        let table = files.table();
        if table.is_in_object_storage() {
            return Err(Refusal::Unservable(Error::InObjects(name.into()).to_string()));
        }
        check_columns_fit([&table.schema]).map_err(|it| Refusal::Unservable(it.to_string()))?;
        let columns =
            InPlace::of(&table.schema).map_err(|it| Refusal::Unservable(it.to_string()))?;
        let version = Arc::new(Version {
            name: name.into(),
            lease,
            tag: Tag {
                number: number_of(lease.sequence),
                digest: xxh3_64(exact_version(table).as_bytes()) as u32,
            },
            obstacle_to_plain: obstacle_to_plain(table, &columns, &lease),
            files,
            columns,
            checks: Checks::default(),
            opened_at: SystemTime::now(),
            logs: Default::default(),
            renewal: Renewal { tried_at: asked_at, granted_at: Some(asked_at) }.into(),
            _memory: memory,
        });
        self.open().push(version.clone());
        Ok(version)
    }

    fn find(&self, name: &str, is_it: impl Fn(&Lease) -> bool) -> Option<Arc<Version>> {
        let mut open = self.open();
        let at = open.iter().rposition(|it| it.name == name && is_it(&it.lease))?;
        open[at..].rotate_left(1);
        open.last().cloned()
    }

    fn request(&self, name: &str, sequence: Option<u64>) -> LeaseRequest {
        LeaseRequest { table: name.into(), sequence, length: self.lease_length, wants_files: false }
    }

    fn open(&self) -> MutexGuard<'_, Vec<Arc<Version>>> {
        self.open.lock().expect("not poisoned")
    }
}

/// What a version takes without its log.
pub(crate) fn list_bytes(lease: &Lease) -> u64 {
    VERSION_BYTES + COPIES * lease.encoded_bytes + FILE_BYTES * lease.files
}

fn obstacle_to_plain(table: &Table, columns: &InPlace, lease: &Lease) -> Option<&'static str> {
    let has_deletes = table.files.iter().any(|it| !it.deletes.is_empty());
    if lease.is_refreshed || has_deletes || !table.hidden.is_empty() {
        Some("its files can hold rows that a refresh has removed")
    } else if table.files.iter().any(|it| !it.partition_values.is_empty()) {
        Some("its files lack its partition columns")
    } else if !columns.has_uniform_files() {
        Some("its files differ in their columns")
    } else {
        table.files.is_empty().then_some("it has no rows, and so no files")
    }
}
