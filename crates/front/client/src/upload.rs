//! Uploads the files of a load until each has the copies that the job requires.
//!
//! Several files go at once, largest first. A copy that fails or is overdue is tried on another worker, and
//! the upload fails once one file has got no further for the job's stall timeout.

use std::cmp::Reverse;
use std::path::Path;
use std::pin::pin;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures::future::{maybe_done, try_join};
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

type Workers = Mutex<[Option<WorkerStatus>; 2]>;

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
        let placement = CopyPlacement::new(job.redundancy, rand::random());
        let placement = Mutex::new(placement.for_files(files.files.len()));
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
        let (workers, began_at) = (Mutex::default(), Instant::now());
        let store = |copy| self.store_copy(path, (segment, stats), &workers, copy);
        let mut first = pin!(maybe_done(store(0)));
        let needs_two = self.job.redundancy != Redundancy::OneCopy;
        // Each copy is then the measure of the other.
        let unjudged = async {
            while !self.placement().lacks_comparison(began_at.elapsed()) {
                sleep(RETRY_PAUSE).await;
            }
        };
        tokio::select! {
            () = &mut first => {}
            () = unjudged, if needs_two => {}
        }
        let first = async {
            first.as_mut().await;
            first.as_mut().take_output().expect("it has ended")
        };
        let second = async { if needs_two { store(1).await } else { Ok(()) } };
        try_join(first, second).await?;
        let holders = lock(&workers).iter().flatten().map(|holder| holder.id).collect();
        Ok(TableFile {
            location: Location::Store(segment),
            stats,
            partition_values: Default::default(),
            deletes: Vec::new(),
            holders,
        })
    }

    /// `workers` has those that have each `copy` of the file, or are getting it.
    async fn store_copy(
        &self,
        path: &Path,
        (segment, stats): (SegmentId, FileStats),
        workers: &Workers,
        copy: usize,
    ) -> Result<(), Error> {
        let other = || lock(workers)[1 - copy].clone();
        let (mut failures, mut moves) = (0, 0);
        let (mut failed_at, last_move) = (None, LastMove::default());
        loop {
            let chosen = self.placement().choose(other().as_ref(), stats.bytes);
            lock(workers)[copy].clone_from(&chosen);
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
                    let overdue = async {
                        while !self.placement().give_up_if_overdue(
                            worker.id,
                            other().as_ref(),
                            stats.bytes,
                            began_at.elapsed(),
                        ) {
                            sleep(RETRY_PAUSE).await;
                        }
                    };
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
                            return Ok(());
                        }
                        Err(error) => error.describe_remote(&worker.address)?,
                    }
                }
            };
            lock(workers)[copy] = None;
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

fn lock(workers: &Workers) -> MutexGuard<'_, [Option<WorkerStatus>; 2]> {
    workers.lock().expect("not poisoned")
}
