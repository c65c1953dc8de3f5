//! Putting enough copies of each file of a load on the workers that are up.

use std::cmp::Reverse;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{FileFacts, Location, Redundancy, SegmentId, TableFile};
use lazyjoin_protocol::client::{JobStatus, Progress, WorkerStatus};
use tokio::time::{Instant, sleep};

use crate::scatter::Scatter;
use crate::transfer::{Gauge, Setback, Transfer, blame, stall_time, transfers_at_once};
use crate::{Client, Error, Files};

const ROSTER_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub(crate) struct Upload<'a> {
    client: &'a Client,
    job: &'a JobStatus,
    files: &'a Files,
    gauge: Gauge,
    scatter: Mutex<Scatter>,
}

impl<'a> Upload<'a> {
    pub fn new(client: &'a Client, job: &'a JobStatus, files: &'a Files) -> Upload<'a> {
        let copies = if job.redundancy == Redundancy::OneCopy { 1 } else { 2 };
        let bytes: u64 = files.files.iter().map(|(_, facts)| facts.bytes).sum();
        let scatter = Mutex::new(Scatter::new(job.redundancy, rand::random()));
        Upload { client, job, files, gauge: Gauge::new(copies * bytes), scatter }
    }

    pub fn progress(&self) -> Progress {
        self.gauge.progress()
    }

    /// Returns the files in the order in which they were given.
    pub async fn run(&self) -> Result<Vec<TableFile>, Error> {
        let roster = self.client.status().await?.workers;
        let at_once = transfers_at_once(roster.len());
        self.scatter().update(roster);
        let refresh_roster = async {
            loop {
                sleep(ROSTER_INTERVAL).await;
                if let Ok(status) = self.client.status().await {
                    self.scatter().update(status.workers);
                }
            }
        };

        // Another client may be loading other bytes under the same job.
        let serial_first = rand::random::<u64>() >> 1;
        let mut queue: Vec<_> = (serial_first..).zip(&self.files.files).collect();
        // The small files go last, where they even out what the large ones left.
        queue.sort_by_key(|(_, (_, facts))| Reverse(facts.bytes));
        let stored = stream::iter(queue)
            .map(|(serial, (path, facts))| self.store(path, serial, *facts))
            .buffer_unordered(at_once)
            .try_collect();
        let mut stored: Vec<TableFile> = tokio::select! {
            stored = stored => stored?,
            never = refresh_roster => never,
        };
        stored.sort_by(|a, b| a.location.cmp(&b.location));
        Ok(stored)
    }

    async fn store(&self, path: &Path, serial: u64, facts: FileFacts) -> Result<TableFile, Error> {
        let segment = SegmentId { job: self.job.id, serial };
        let mut holders: Vec<WorkerStatus> = Vec::new();
        let mut setbacks = 0;
        let mut stuck_since = None;
        while !self.job.redundancy.is_met(holders.iter().map(|holder| &holder.site)) {
            let chosen = self.scatter().choose(holders.first(), facts.bytes);
            let obstacle = match chosen {
                None => self.shortage().to_owned(),
                Some(worker) => {
                    let transfer = Transfer {
                        security: &self.client.security,
                        worker: &worker.address,
                        stall_time: stall_time(setbacks),
                        gauge: &self.gauge,
                    };
                    let outcome = transfer.upload(path, segment, facts).await;
                    self.scatter().settle(worker.id, facts.bytes, outcome.is_ok());
                    match outcome {
                        Ok(()) => {
                            holders.push(worker);
                            stuck_since = None;
                            continue;
                        }
                        Err(Setback::Here(error)) => return Err(error),
                        Err(Setback::File(fault)) => blame(&worker.address, &fault),
                        Err(Setback::Worker(error)) => blame(&worker.address, &error),
                    }
                }
            };
            setbacks += 1;
            let patience = self.job.request.patience;
            if stuck_since.get_or_insert_with(Instant::now).elapsed() > patience {
                let obstacle = format!("cannot store `{}`: {obstacle}", path.display());
                return Err(Error::stuck(patience, vec![obstacle]));
            }
            sleep(RETRY_PAUSE).await;
        }
        let holders = holders.iter().map(|holder| holder.id).collect();
        Ok(TableFile {
            location: Location::Store(segment),
            facts,
            labels: Default::default(),
            holders,
        })
    }

    fn shortage(&self) -> &'static str {
        match self.job.redundancy {
            Redundancy::TwoMachines => "it takes workers on two machines; see `lazyjoin status`",
            Redundancy::TwoWorkers => "it takes two workers that are up; see `lazyjoin status`",
            Redundancy::OneCopy | Redundancy::ObjectStore => "no worker is up",
        }
    }

    fn scatter(&self) -> MutexGuard<'_, Scatter> {
        self.scatter.lock().expect("not poisoned")
    }
}
