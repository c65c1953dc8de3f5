//! Knows which workers hold a table's files, and which of them to ask next.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use lazyjoin_model::{Address, JobId, Location, Table, TableFile, WorkerId, WorkerState};
use lazyjoin_protocol::client::{LeaseRequest, WorkerStatus};
use tokio::time::{Instant, sleep};

use crate::catalog::TableLookup;
use crate::transfer::{ROUND_PAUSE, stall_time};
use crate::{Client, Error, Timeouts};

/// Under a lease, a holder that has failed or taken so long for a chunk is avoided for a while.
const SLOW_CHUNK_TIME: Duration = Duration::from_secs(1);
const AVOIDANCE_TIME: Duration = Duration::from_secs(20);
const RENEWALS_PER_LEASE: u32 = 4;
/// The time of a shorter answer says little of its holder's link.
const PACED_BYTES_MIN: usize = 256 << 10;
/// Flows that share a sound link often differ by less.
const OUTPACING_FACTOR: f64 = 2.5;

/// The worker to read from, for as long as it has a copy and serves it.
#[derive(Clone, Debug)]
pub struct Preference {
    pub holder: Address,
    /// Each other holder is tried for one chunk too, and takes over if it is much faster.
    pub yields: bool,
}

/// Who holds the files of one version of a table, and how each has served this reader.
pub(super) struct Holders<'a> {
    pub client: &'a Client,
    table: String,
    pub version: JobId,
    pub stall_timeout: Duration,
    preferred: Option<Preference>,
    /// How to look the version up again, if it is read under a lease.
    lease: Option<LeaseRequest>,
    known: Mutex<Known>,
    /// The bytes of files that have arrived, including any that then failed their checksums.
    pub received_bytes: AtomicU64,
}

/// The leader's latest answer about the table, and this reader's experience of each worker.
#[derive(Default)]
struct Known {
    roster: BTreeMap<WorkerId, WorkerStatus>,
    holders: BTreeMap<Location, Vec<WorkerId>>,
    by_worker: BTreeMap<WorkerId, HolderStats>,
    /// How long the latest chunk took, from whichever holder.
    chunk_time: Duration,
}

#[derive(Clone, Copy, Default)]
struct HolderStats {
    failures: u32,
    /// Under a lease, which may last for days, these take the place of `failures`.
    failed_at: Option<Instant>,
    slow_at: Option<Instant>,
    /// Over its latest chunks, if the preference yields.
    seconds_per_byte: Option<f64>,
    /// How often the worker has been chosen, which spreads the files over their holders.
    files: u64,
}

impl<'a> Holders<'a> {
    pub fn new(
        client: &'a Client,
        name: &str,
        stall_timeout: Duration,
        table: Table,
        roster: Vec<WorkerStatus>,
        preferred: Option<Preference>,
        lease: Option<LeaseRequest>,
    ) -> Holders<'a> {
        let holders = Holders {
            received_bytes: AtomicU64::new(0),
            client,
            table: name.to_owned(),
            lease,
            version: table.job,
            stall_timeout,
            preferred,
            known: Mutex::default(),
        };
        holders.learn(table, roster);
        holders
    }

    /// Renews the lease, if there is one. A lease that is lost shows when holders refuse the files.
    pub async fn keep_lease(&self) -> Infallible {
        let Some(lease) = &self.lease else { return std::future::pending().await };
        loop {
            sleep((lease.length / RENEWALS_PER_LEASE).max(ROUND_PAUSE)).await;
            let renewal = LeaseRequest { wants_files: false, ..lease.clone() };
            self.client.lease(renewal, Timeouts::DEFAULT).await.ok();
        }
    }

    pub fn of(&self, file: &TableFile) -> Vec<WorkerStatus> {
        let known = self.known.lock().expect("not poisoned");
        file.holders.iter().filter_map(|id| known.roster.get(id).cloned()).collect()
    }

    fn learn(&self, table: Table, roster: Vec<WorkerStatus>) {
        let mut known = self.known.lock().expect("not poisoned");
        known.roster = roster.into_iter().map(|worker| (worker.id, worker)).collect();
        known.holders = table
            .files
            .into_iter()
            .chain(table.hidden)
            .map(|file| (file.location, file.holders))
            .collect();
    }

    /// Returns whether a leader has answered.
    pub async fn refresh(&self) -> Result<bool, Error> {
        match self.client.look_up_again(&self.table, self.version, self.lease.as_ref()).await? {
            TableLookup::Known(table, roster) => self.learn(table, roster),
            TableLookup::Unknown => return Ok(false),
            TableLookup::Replaced => return Err(Error::Withdrawn(self.table.to_owned())),
        }
        Ok(true)
    }

    pub fn best(&self, location: &Location, tried: &[WorkerId]) -> Option<WorkerStatus> {
        let Known { roster, holders, by_worker, .. } =
            &mut *self.known.lock().expect("not poisoned");
        let untried = holders.get(location)?.iter().filter(|id| !tried.contains(id));
        // One that has not been timed passes for the fastest, and so gets its turn.
        let pace = |id| by_worker.get(id).and_then(|it| it.seconds_per_byte).unwrap_or(0.0);
        let fastest = untried.clone().map(pace).fold(f64::INFINITY, f64::min);
        let best = untried.filter_map(|id| roster.get(id)).min_by_key(|worker| {
            let HolderStats { failures, failed_at, slow_at, files, .. } =
                by_worker.get(&worker.id).copied().unwrap_or_default();
            let [has_failed, is_slow] =
                [failed_at, slow_at].map(|at| at.is_some_and(|at| at.elapsed() < AVOIDANCE_TIME));
            let is_other = self.preferred.as_ref().is_none_or(|it| it.holder != worker.address);
            let is_slow = match self.compares_paces() {
                true => pace(&worker.id) > OUTPACING_FACTOR * fastest,
                false => is_slow,
            };
            (
                has_failed,
                worker.state != WorkerState::Up,
                failures,
                is_slow,
                is_other,
                worker.sends_slowly,
                files,
            )
        })?;
        by_worker.entry(best.id).or_default().files += 1;
        Some(best.clone())
    }

    pub fn compares_paces(&self) -> bool {
        self.preferred.as_ref().is_some_and(|it| it.yields)
    }

    /// How long a holder has for a chunk before another is asked too. It grows while all of them are slow.
    pub fn patience(&self) -> Duration {
        let usual = self.known.lock().expect("not poisoned").chunk_time;
        usual.mul_f64(OUTPACING_FACTOR).clamp(stall_time(0), stall_time(u32::MAX))
    }

    pub fn note_chunk(&self, worker: WorkerId, bytes: usize, time: Duration) {
        self.known.lock().expect("not poisoned").chunk_time = time;
        if self.lease.is_some() && time > SLOW_CHUNK_TIME {
            self.note(worker, |stats| stats.slow_at = Some(Instant::now()));
        }
        if self.compares_paces() && bytes >= PACED_BYTES_MIN {
            let pace = time.as_secs_f64() / bytes as f64;
            self.note(worker, |it| {
                it.seconds_per_byte = Some(pace.midpoint(it.seconds_per_byte.unwrap_or(pace)));
            });
        }
    }

    /// The workers that have been asked for some file.
    pub fn asked(&self) -> Vec<Address> {
        let Known { roster, by_worker, .. } = &*self.known.lock().expect("not poisoned");
        by_worker.keys().filter_map(|id| Some(roster.get(id)?.address.clone())).collect()
    }

    pub fn count_failure(&self, worker: WorkerId) {
        self.note(worker, |stats| match self.lease {
            Some(_) => stats.failed_at = Some(Instant::now()),
            None => stats.failures += 1,
        });
    }

    fn note(&self, worker: WorkerId, change: impl FnOnce(&mut HolderStats)) {
        change(self.known.lock().expect("not poisoned").by_worker.entry(worker).or_default());
    }
}
