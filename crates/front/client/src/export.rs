//! Exports one committed version of a table into a local folder: all of it, or nothing.
//!
//! An export works in rounds. Each round tries every missing file on each of its holders, and skips
//! a worker once it has stalled. Between rounds the client asks the leader who holds the files now.
//! If the table has changed meanwhile, the export goes on with the new version, and keeps the files that both have.
//! It leases that version if its key may, so that no later commit takes it away.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{Checksum, Table, TableFile, WorkerId, WorkerState};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::client::{LeaseRequest, Progress, WorkerStatus};
use tokio::time::{Instant, sleep};

use crate::catalog::TableLookup;
use crate::jobs::PROGRESS_INTERVAL;
use crate::silence::LastMove;
use crate::transfer::{
    ByteProgress, ROUND_PAUSE, Transfer, TransferError, error_at, obstacle, stall_time,
    transfers_at_once,
};
use crate::{Client, Error, Staging, Timeouts};

/// It outlasts a change of leader, and is renewed so many times within its length.
const LEASE: Duration = Duration::from_secs(30);
const RENEWALS_PER_LEASE: u32 = 6;
/// An export gives up once so many versions in a row have left it no less to download than an earlier one.
const FRUITLESS_VERSIONS_MAX: usize = 8;
/// How many unreadable files an error message names.
const OBSTACLES_MAX: usize = 5;

/// The totals of a finished export.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Exported {
    pub files: usize,
    pub rows: u64,
    pub bytes: u64,
    pub warnings: Vec<String>,
}

impl Client {
    /// Writes a table as `folder/*.parquet`, in hive-style folders if it has partition columns.
    /// Fails once no bytes have arrived for `stall_timeout`.
    pub async fn export(
        &self,
        name: &str,
        folder: &Path,
        stall_timeout: Duration,
        mut on_progress: impl FnMut(&Progress),
    ) -> Result<Exported, Error> {
        // A lease is logged, so an export does without one for as long as it can.
        let (mut wanted_lease, mut may_lease) = (None, true);
        let (mut earlier, mut earlier_staging) = (Downloads::new(), None);
        let (mut lacking_min, mut fruitless) = (u64::MAX, 0);
        while fruitless < FRUITLESS_VERSIONS_MAX {
            let staging = Staging::beside(folder, false)?;
            let found = self.version_to_read(name, wanted_lease.take(), stall_timeout).await;
            if matches!(found, Err(Error::Forbidden)) && std::mem::take(&mut may_lease) {
                continue;
            }
            let (table, roster, lease) = found?;
            let lacking = table.needed_files().filter(|it| !earlier.contains_key(&contents(it)));
            let lacking_bytes = lacking.map(|it| it.stats.bytes).sum();
            fruitless = if lacking_bytes < lacking_min { 0 } else { fruitless + 1 };
            lacking_min = lacking_min.min(lacking_bytes);
            let (progress, downloads) = (ByteProgress::new(lacking_bytes), Mutex::default());
            let export = Export {
                client: self,
                name,
                lease: lease.as_ref(),
                stall_timeout,
                staging: &staging,
                progress: &progress,
                downloads: &downloads,
            };
            let report = async {
                loop {
                    on_progress(&progress.progress());
                    sleep(PROGRESS_INTERVAL).await;
                }
            };
            let version = tokio::select! {
                version = export.fetch_all(table.clone(), roster, earlier) => version?,
                never = report => never,
                never = export.keep_lease() => match never {},
            };
            if version == Version::Whole {
                drop(earlier_staging);
                let exported = staging.finish(&table, None, 1).await?;
                return staging.publish().map(|()| exported);
            }
            earlier = downloads.into_inner().expect("not poisoned");
            earlier_staging = Some(staging);
            wanted_lease = may_lease.then(|| LeaseRequest {
                table: name.into(),
                sequence: None,
                length: LEASE,
                wants_files: true,
            });
        }
        Err(Error::Withdrawn(name.to_owned()))
    }
}

/// Where the files are that have arrived whole, by their [`contents`].
type Downloads = HashMap<(u64, Checksum), PathBuf>;

fn contents(file: &TableFile) -> (u64, Checksum) {
    (file.stats.bytes, file.stats.checksum)
}

/// How the attempt to download one version of the table ended.
#[derive(PartialEq)]
enum Version {
    Whole,
    Replaced,
}

/// The download of one version of a table into a staging folder.
struct Export<'a> {
    client: &'a Client,
    name: &'a str,
    lease: Option<&'a LeaseRequest>,
    stall_timeout: Duration,
    staging: &'a Staging,
    progress: &'a ByteProgress,
    downloads: &'a Mutex<Downloads>,
}

impl Export<'_> {
    async fn keep_lease(&self) -> Infallible {
        let Some(lease) = self.lease else { return std::future::pending().await };
        loop {
            sleep(LEASE / RENEWALS_PER_LEASE).await;
            let renewal = LeaseRequest { wants_files: false, ..lease.clone() };
            self.client.lease(renewal, Timeouts::DEFAULT).await.ok();
        }
    }

    async fn fetch_all(
        &self,
        table: Table,
        mut roster: Vec<WorkerStatus>,
        mut earlier: Downloads,
    ) -> Result<Version, Error> {
        let mut missing = Vec::from_iter(table.needed_files().cloned().enumerate());
        let columns = lazyjoin_rows::columns(&table.schema).unwrap_or_default();
        // A log states names without escapes. Loaded files keep the folders that they came from.
        let is_literal =
            |name: &str| table.is_in_object_storage() && columns.iter().any(|(it, _)| it == name);
        let path = |(index, file): &(usize, TableFile)| match *index < table.files.len() {
            true => {
                self.staging.partitioned_part(&file.partition_values.as_folders(is_literal), *index)
            }
            false => Ok(self.staging.vector_file(&file.location)),
        };
        let paths = missing.iter().map(path).collect::<Result<Vec<_>, _>>()?;
        let last_moves = Vec::from_iter(missing.iter().map(|_| LastMove::default()));
        for (index, file) in std::mem::take(&mut missing) {
            match earlier.remove(&contents(&file)) {
                Some(path) => {
                    let renamed = tokio::fs::rename(path, &paths[index]).await;
                    renamed.map_err(Error::writing(&paths[index]))?;
                    self.note_download(&file, &paths[index]);
                }
                None => missing.push((index, file)),
            }
        }
        let (mut progressed, mut is_leaderless) = (Instant::now(), false);
        for rounds_before in 0.. {
            let wanted = missing.len();
            let round = Round::new(&roster, stall_time(rounds_before));
            let failures: Vec<_> = stream::iter(missing)
                .map(|(index, file)| {
                    self.fetch(&round, index, file, &paths[index], &last_moves[index])
                })
                .buffer_unordered(transfers_at_once(roster.len()))
                .try_filter_map(async |failure| Ok(failure))
                .try_collect()
                .await?;
            if failures.is_empty() {
                break;
            }
            if failures.len() < wanted {
                progressed = Instant::now();
            }
            progressed = last_moves.iter().fold(progressed, |latest, it| it.or_later(latest));
            // Only a round that ends after the timeout shows that the holders were out for all of it.
            let is_stuck = progressed.elapsed() > self.stall_timeout;
            let stuck = || Err(Error::stuck(self.stall_timeout, obstacles(&failures)));
            if is_stuck && is_leaderless {
                return stuck();
            }

            sleep(ROUND_PAUSE).await;
            let lookup = self.client.look_up_again(self.name, table.job, self.lease).await?;
            is_leaderless = matches!(lookup, TableLookup::Unknown);
            let newest = match lookup {
                TableLookup::Known(newest, newest_roster) => {
                    roster = newest_roster;
                    [newest.files, newest.hidden].concat()
                }
                TableLookup::Unknown => Vec::new(),
                TableLookup::Replaced => return Ok(Version::Replaced),
            };
            if is_stuck {
                return stuck();
            }
            let holders: BTreeMap<_, _> =
                newest.into_iter().map(|file| (file.location, file.holders)).collect();
            let refresh = |Unfetched { index, mut file, .. }| {
                file.holders = holders.get(&file.location).cloned().unwrap_or(file.holders);
                (index, file)
            };
            missing = failures.into_iter().map(refresh).collect();
        }
        Ok(Version::Whole)
    }

    fn note_download(&self, file: &TableFile, path: &Path) {
        self.downloads.lock().expect("not poisoned").insert(contents(file), path.into());
    }

    /// Tries each holder of one file in turn. Returns `None` once the file is downloaded.
    async fn fetch(
        &self,
        round: &Round<'_>,
        index: usize,
        file: TableFile,
        path: &Path,
        last_move: &LastMove,
    ) -> Result<Option<Unfetched>, Error> {
        let mut untried = file.holders.clone();
        let mut reasons = Vec::new();
        while let Some((worker, skip_reason)) = round.take_best(&mut untried) {
            if let Some(reason) = skip_reason {
                reasons.push(reason);
                continue;
            }
            let transfer = Transfer {
                security: &self.client.security,
                worker: &worker.address,
                stall_time: round.stall_time,
                progress: self.progress,
                last_move,
            };
            let outcome = transfer.download(&file, path).await;
            round.release(worker, &outcome);
            match outcome {
                Ok(()) => {
                    self.note_download(&file, path);
                    return Ok(None);
                }
                Err(error) => reasons.push(error.describe_remote(&worker.address)?),
            }
        }
        Ok(Some(Unfetched { index, file, reasons }))
    }
}

/// A file that no holder delivered in this round, with each holder's error.
struct Unfetched {
    index: usize,
    file: TableFile,
    reasons: Vec<String>,
}

fn obstacles(failures: &[Unfetched]) -> Vec<String> {
    let describe = |Unfetched { file, reasons, .. }: &Unfetched| obstacle(&file.location, reasons);
    let mut obstacles: Vec<_> = failures.iter().take(OBSTACLES_MAX).map(describe).collect();
    if failures.len() > OBSTACLES_MAX {
        obstacles.push(format!("and {} more files", failures.len() - OBSTACLES_MAX));
    }
    obstacles
}

/// What the concurrent downloads of one round know about the workers.
struct Round<'a> {
    stall_time: Duration,
    holders: Mutex<BTreeMap<WorkerId, Holder<'a>>>,
}

struct Holder<'a> {
    worker: &'a WorkerStatus,
    /// Downloads under way from this worker. They pile up on a slow link, so preferring the worker
    /// with the fewest avoids a slow one even before the leader has measured it.
    transfers: usize,
    /// Set once the worker has failed in a way that rules it out for the rest of the round.
    skip_reason: Option<String>,
}

impl<'a> Round<'a> {
    fn new(roster: &'a [WorkerStatus], stall_time: Duration) -> Round<'a> {
        let entry = |worker: &'a WorkerStatus| {
            (worker.id, Holder { worker, transfers: 0, skip_reason: None })
        };
        Round { stall_time, holders: Mutex::new(roster.iter().map(entry).collect()) }
    }

    /// Removes the best holder from `untried` and returns it, with its `skip_reason` if even that
    /// holder has been ruled out.
    fn take_best(&self, untried: &mut Vec<WorkerId>) -> Option<(&'a WorkerStatus, Option<String>)> {
        let mut holders = self.holders.lock().expect("not poisoned");
        let known = untried.iter().filter_map(|id| holders.get(id));
        let best = known.min_by_key(|Holder { worker, transfers, skip_reason }| {
            (skip_reason.is_some(), worker.state != WorkerState::Up, worker.sends_slowly, transfers)
        });
        let best = best?.worker.id;
        untried.retain(|id| *id != best);
        let holder = holders.get_mut(&best)?;
        holder.transfers += 1;
        Some((holder.worker, holder.skip_reason.clone()))
    }

    fn release(&self, worker: &WorkerStatus, outcome: &Result<(), TransferError>) {
        let mut holders = self.holders.lock().expect("not poisoned");
        let holder = holders.get_mut(&worker.id).expect("it was taken from this round");
        holder.transfers -= 1;
        match outcome {
            Err(TransferError::Worker(error)) => {
                holder.skip_reason = Some(error_at(&worker.address, error))
            }
            Err(TransferError::File(fault @ Fault::NoLeader)) => {
                holder.skip_reason = Some(error_at(&worker.address, fault));
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::tests::worker;

    #[test]
    fn a_holder_on_a_slow_link_is_asked_last_however_busy_the_other_is() {
        let roster = [(0, true), (1, false)]
            .map(|(id, sends_slowly)| WorkerStatus { sends_slowly, ..worker(id) });
        let round = Round::new(&roster, stall_time(0));
        let mut untried = Vec::new();
        for _ in 0..10 {
            untried = vec![WorkerId(0), WorkerId(1)];
            assert_eq!(round.take_best(&mut untried), Some((&roster[1], None)));
        }
        assert_eq!(round.take_best(&mut untried), Some((&roster[0], None)));
    }
}
