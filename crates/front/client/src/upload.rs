//! Uploads the files of a load until each has the copies that the job requires.
//!
//! Several files go at once, largest first. A copy that fails or is overdue is tried on another worker, and
//! the upload fails once one file has got no further for the job's stall timeout.

use std::cmp::Reverse;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{FileStats, Location, Redundancy, SegmentId, TableFile};
use lazyjoin_protocol::client::{JobStatus, Progress, WorkerStatus};
use tokio::time::{Instant, sleep};

use crate::jobs::job_timeouts;
use crate::placement::CopyPlacement;
use crate::silence::LastMove;
use crate::transfer::{ByteProgress, Transfer, stall_time, transfers_at_once};
use crate::{Client, Error, Files};

const ROSTER_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A file leaves slow workers only so often, since it may be the client's own link that has slowed.
const MOVES_MAX: u32 = 2;

pub(crate) struct Upload<'a> {
    client: &'a Client,
    job: &'a JobStatus,
    files: &'a Files,
    progress: ByteProgress,
    placement: Mutex<CopyPlacement>,
    began_at: Instant,
}

impl<'a> Upload<'a> {
    pub fn new(client: &'a Client, job: &'a JobStatus, files: &'a Files) -> Upload<'a> {
        let copies = if job.redundancy == Redundancy::OneCopy { 1 } else { 2 };
        let bytes: u64 = files.files.iter().map(|(_, stats)| stats.bytes).sum();
        let placement = Mutex::new(CopyPlacement::new(job.redundancy, rand::random()));
        let (progress, began_at) = (ByteProgress::new(copies * bytes), Instant::now());
        Upload { client, job, files, progress, placement, began_at }
    }

    pub fn progress(&self) -> Progress {
        self.progress.progress()
    }

    /// Returns the files in the order in which they were given.
    pub async fn run(&self) -> Result<Vec<TableFile>, Error> {
        let roster = self.client.status_within(job_timeouts(&self.job.request)).await?.workers;
        let at_once = transfers_at_once(roster.len());
        self.placement().update(roster);
        let refresh_roster = async {
            loop {
                sleep(ROSTER_INTERVAL).await;
                if let Ok(status) = self.client.status().await {
                    self.placement().update(status.workers);
                }
            }
        };

        // Segment ids start at a random number, because another client may be uploading other bytes
        // under the same job.
        let serial_first = rand::random::<u64>() >> 1;
        let mut queue: Vec<_> = (serial_first..).zip(&self.files.files).collect();
        // The small files go last, where they even out what the large ones left.
        queue.sort_by_key(|(_, (_, stats))| Reverse(stats.bytes));
        let stored = stream::iter(queue)
            .map(|(serial, (path, stats))| self.store(path, serial, *stats))
            .buffer_unordered(at_once)
            .try_collect();
        let mut stored: Vec<TableFile> = tokio::select! {
            stored = stored => stored?,
            never = refresh_roster => never,
        };
        stored.sort_by(|a, b| a.location.cmp(&b.location));
        Ok(stored)
    }

    async fn store(&self, path: &Path, serial: u64, stats: FileStats) -> Result<TableFile, Error> {
        let segment = SegmentId { job: self.job.id, serial };
        let mut holders: Vec<WorkerStatus> = Vec::new();
        let (mut failures, mut moves) = (0, 0);
        let (mut failed_at, mut last_move) = (None, LastMove::default());
        while !self.job.redundancy.is_met(holders.iter().map(|holder| &holder.site)) {
            let chosen = self.placement().choose(holders.first(), stats.bytes);
            let obstacle = match chosen {
                None => self.too_few_workers(),
                Some(worker) => {
                    let transfer = Transfer {
                        security: &self.client.security,
                        worker: &worker.address,
                        stall_time: stall_time(failures),
                        progress: &self.progress,
                        last_move: &last_move,
                    };
                    let began_at = Instant::now();
                    let overdue = self.until_overdue(&worker, holders.first(), stats.bytes);
                    let outcome = tokio::select! {
                        biased;
                        outcome = transfer.upload(path, segment, stats) => outcome,
                        () = overdue, if moves < MOVES_MAX => {
                            moves += 1;
                            continue;
                        }
                    };
                    self.placement().record_upload(worker.id, stats.bytes, outcome.is_ok());
                    match outcome {
                        Ok(()) => {
                            self.placement().record_time(stats.bytes, began_at.elapsed());
                            holders.push(worker);
                            (failed_at, last_move) = Default::default();
                            continue;
                        }
                        Err(error) => error.describe_remote(&worker.address)?,
                    }
                }
            };
            failures += 1;
            let stall_timeout = self.job.request.stall_timeout;
            if last_move.or_later(*failed_at.get_or_insert_with(Instant::now)).elapsed()
                > stall_timeout
            {
                let obstacle = format!("cannot store `{}`: {obstacle}", path.display());
                return Err(Error::stuck(stall_timeout, vec![obstacle]));
            }
            sleep(RETRY_PAUSE).await;
        }
        let holders = holders.iter().map(|holder| holder.id).collect();
        Ok(TableFile {
            location: Location::Store(segment),
            stats,
            partition_values: Default::default(),
            deletes: Vec::new(),
            holders,
        })
    }

    async fn until_overdue(&self, to: &WorkerStatus, first: Option<&WorkerStatus>, bytes: u64) {
        let began_at = Instant::now();
        while !self.placement().give_up_if_overdue(to.id, first, bytes, began_at.elapsed()) {
            sleep(RETRY_PAUSE).await;
        }
    }

    fn too_few_workers(&self) -> String {
        format!("it takes {} to be up; see `lazyjoin status`", self.job.redundancy.needs())
    }

    fn placement(&self) -> MutexGuard<'_, CopyPlacement> {
        let mut placement = self.placement.lock().expect("not poisoned");
        placement.set_now(self.began_at.elapsed());
        placement
    }
}
