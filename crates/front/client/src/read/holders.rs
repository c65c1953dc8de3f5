//! Fetches verified chunks of a table's files, failing over between the workers that hold them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use lazyjoin_model::{
    Address, FileStats, JobId, Location, Table, TableFile, WorkerId, WorkerState,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::client::{LeaseRequest, WorkerStatus};
use lazyjoin_protocol::data::{DataRequest, Piece};
use lazyjoin_rows::{CHUNK_BYTES, ChunkSums};
use lazyjoin_wire::{Connection, Purpose, WireError};
use tokio::time::{Instant, sleep};

use super::chunks::ChunkParts;
use crate::catalog::TableLookup;
use crate::silence::LastMove;
use crate::transfer::{ROUND_PAUSE, TransferError, obstacle, stall_time, watch};
use crate::{Client, Error, Timeouts};

/// The size of one chunk's checksum.
const SUM_BYTES: u64 = 8;
/// Under a lease, a holder that has failed or taken so long for a chunk is avoided for a while.
const SLOW_CHUNK_TIME: Duration = Duration::from_secs(1);
const AVOIDANCE_TIME: Duration = Duration::from_secs(20);
const IDLE_LINKS_MAX: usize = 8;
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
    client: &'a Client,
    table: String,
    pub version: JobId,
    stall_timeout: Duration,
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
    async fn refresh(&self) -> Result<bool, Error> {
        match self.client.look_up_again(&self.table, self.version, self.lease.as_ref()).await? {
            TableLookup::Known(table, roster) => self.learn(table, roster),
            TableLookup::Unknown => return Ok(false),
            TableLookup::Replaced => return Err(Error::Withdrawn(self.table.to_owned())),
        }
        Ok(true)
    }

    fn best(&self, location: &Location, tried: &[WorkerId]) -> Option<WorkerStatus> {
        let Known { roster, holders, by_worker } = &mut *self.known.lock().expect("not poisoned");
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

    fn note_pace(&self, worker: WorkerId, bytes: usize, time: Duration) {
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

    fn count_failure(&self, worker: WorkerId) {
        self.note(worker, |stats| match self.lease {
            Some(_) => stats.failed_at = Some(Instant::now()),
            None => stats.failures += 1,
        });
    }

    fn note(&self, worker: WorkerId, change: impl FnOnce(&mut HolderStats)) {
        change(self.known.lock().expect("not poisoned").by_worker.entry(worker).or_default());
    }
}

/// Connections to holders that short reads have finished with, the latest last.
#[derive(Default)]
pub(crate) struct IdleLinks(Mutex<Vec<Link>>);

impl IdleLinks {
    fn put(&self, link: Link) {
        let mut links = self.0.lock().expect("not poisoned");
        if links.len() == IDLE_LINKS_MAX {
            links.remove(0);
        }
        links.push(link);
    }

    fn take(&self, address: &Address) -> Option<Link> {
        let mut links = self.0.lock().expect("not poisoned");
        links.iter().rposition(|it| it.worker.address == *address).map(|at| links.remove(at))
    }
}

/// Fetches the chunks of one file. It keeps using one holder until that holder fails.
pub(super) struct Source<'a> {
    holders: &'a Holders<'a>,
    location: &'a Location,
    stats: FileStats,
    /// The checksum of each chunk, fetched once and verified against the whole file's checksum.
    sums: Option<ChunkSums>,
    link: Option<Link>,
    /// Of the chunk that is being fetched.
    last_move: LastMove,
}

struct Link {
    worker: WorkerStatus,
    connection: Connection,
    stall_time: Duration,
}

impl<'a> Source<'a> {
    pub fn new(holders: &'a Holders<'a>, file: &'a TableFile) -> Source<'a> {
        let (sums, link, last_move) = Default::default();
        Source { holders, location: &file.location, stats: file.stats, sums, link, last_move }
    }

    /// As [`Source::chunk`], for a read that may end or pause after any chunk. It keeps no connection
    /// of its own, and chooses its holder afresh each time, so it leaves one that is merely slow.
    pub async fn lone_chunk(&mut self, parts: &ChunkParts) -> Result<Bytes, Error> {
        let chunk = self.chunk(parts).await?;
        self.holders.client.idle_links.put(self.link.take().expect("the chunk came over it"));
        Ok(chunk)
    }

    /// Fetches parts of one chunk over the open connection, or else in rounds that try every holder once.
    pub async fn chunk(&mut self, parts: &ChunkParts) -> Result<Bytes, Error> {
        let began = Instant::now();
        self.last_move = LastMove::default();
        if let Some(link) = self.link.take() {
            let worker = link.worker.id;
            match self.chunk_over(link, parts).await {
                Ok(chunk) => return Ok(chunk),
                Err(TransferError::Worker(WireError::TimedOut { .. }) | TransferError::File(_)) => {
                    self.holders.count_failure(worker);
                }
                // Not counted as a failure: a worker closes a connection that was idle for long.
                Err(_) => {}
            }
        }
        let (mut rounds_before, mut has_leader) = (0, true);
        loop {
            let (mut tried, mut reasons) = (Vec::new(), Vec::new());
            while let Some(worker) = self.holders.best(self.location, &tried) {
                reasons.push(match self.chunk_from(&worker, parts, rounds_before).await {
                    Ok(chunk) => return Ok(chunk),
                    Err(error) => error.describe_remote(&worker.address)?,
                });
                self.holders.count_failure(worker.id);
                tried.push(worker.id);
            }
            // Only a round that ends after the timeout shows that the holders were out for all of it.
            let is_stuck = self.last_move.or_later(began).elapsed() > self.holders.stall_timeout;
            if has_leader || !is_stuck {
                sleep(ROUND_PAUSE).await;
                has_leader = self.holders.refresh().await?;
            }
            if is_stuck {
                let obstacle = obstacle(self.location, &reasons);
                return Err(Error::stuck(self.holders.stall_timeout, vec![obstacle]));
            }
            rounds_before += 1;
        }
    }

    async fn chunk_from(
        &mut self,
        worker: &WorkerStatus,
        parts: &ChunkParts,
        rounds_before: u32,
    ) -> Result<Bytes, TransferError> {
        let (security, stall_time) = (&self.holders.client.security, stall_time(rounds_before));
        let (began, mut outcome) = (Instant::now(), None);
        if let Some(link) = self.holders.client.idle_links.take(&worker.address) {
            outcome = match self.chunk_over(Link { stall_time, ..link }, parts).await {
                Err(TransferError::Worker(error))
                    if !matches!(error, WireError::TimedOut { .. }) =>
                {
                    None
                }
                outcome => Some(outcome?),
            };
        }
        let chunk = match outcome {
            Some(chunk) => chunk,
            None => {
                let connection =
                    security.connect_within(&worker.address, Purpose::Data, stall_time).await?;
                self.chunk_over(Link { worker: worker.clone(), connection, stall_time }, parts)
                    .await?
            }
        };
        self.holders.note_pace(worker.id, chunk.len(), began.elapsed());
        if self.holders.lease.is_some() && began.elapsed() > SLOW_CHUNK_TIME {
            self.holders.note(worker.id, |stats| stats.slow_at = Some(Instant::now()));
        }
        Ok(chunk)
    }

    async fn chunk_over(
        &mut self,
        mut link: Link,
        parts: &ChunkParts,
    ) -> Result<Bytes, TransferError> {
        let (location, stats) = (self.location.clone(), self.stats);
        if self.sums.is_none() {
            let request = DataRequest::ChunkChecksums { location: location.clone(), stats };
            let encoded = link
                .ask(&request, SUM_BYTES * stats.bytes.div_ceil(CHUNK_BYTES), &self.last_move)
                .await?;
            self.sums = ChunkSums::decode(&encoded, &stats);
        }
        let sums = self.sums.as_ref().ok_or(TransferError::File(Fault::Changed))?;
        let (index, is_whole) = (parts.index, parts.is_whole(stats.bytes));
        let ranges = if is_whole { Vec::new() } else { parts.ranges.clone() };
        let request = DataRequest::Chunk { location, stats, index, ranges };
        let mut chunk = link.ask(&request, parts.bytes() + 2 * SUM_BYTES, &self.last_move).await?;
        self.holders.received_bytes.fetch_add(chunk.len() as u64, Ordering::Relaxed);
        let is_intact = match is_whole {
            true => sums.matches_chunk(index, &chunk),
            false => sums.verify_parts(index, &chunk) == Some(parts.bytes() as usize),
        };
        if !is_intact {
            return Err(TransferError::File(Fault::Changed));
        }
        chunk.truncate(parts.bytes() as usize);
        self.link = Some(link);
        Ok(chunk)
    }
}

impl Link {
    /// Sends one request and collects its answer, which may be at most `bytes_max` long.
    async fn ask(
        &mut self,
        request: &DataRequest,
        bytes_max: u64,
        last_move: &LastMove,
    ) -> Result<Bytes, TransferError> {
        let mut watch = watch(&self.connection, &self.worker.address, self.stall_time, last_move);
        watch.run(self.connection.send(request)).await?;
        let mut answer = BytesMut::with_capacity(bytes_max as usize);
        loop {
            match watch.piece(&mut self.connection).await? {
                Piece::Bytes(bytes) if (answer.len() + bytes.len()) as u64 <= bytes_max => {
                    answer.extend_from_slice(&bytes);
                }
                Piece::End(outcome) => {
                    return outcome.map(|()| answer.freeze()).map_err(TransferError::File);
                }
                _ => return Err(TransferError::File(Fault::Changed)),
            }
        }
    }
}
