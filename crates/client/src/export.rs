//! Reading one committed version of a table into a folder: all of it, or nothing.
//!
//! An export goes in rounds. Each asks the leader who holds what, and tries every file that is
//! still missing on each of its holders. A worker that stalls is left out of the rest of its round.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{Table, TableFile, WorkerId, WorkerState};
use lazyjoin_protocol::client::{Progress, WorkerStatus};
use tokio::time::{Instant, sleep};

use crate::catalog::Whereabouts;
use crate::jobs::PROGRESS_INTERVAL;
use crate::transfer::{
    Gauge, ROUND_PAUSE, Setback, Transfer, blame, obstacle, stall_time, transfers_at_once,
};
use crate::{Client, Error, Staging};

const VERSIONS_MAX: usize = 8;
const OBSTACLES_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exported {
    pub files: usize,
    pub rows: u64,
    pub bytes: u64,
}

impl Client {
    /// Writes a table as `folder/*.parquet`, or in hive-style folders if it came from such. Fails
    /// once no file has arrived for `patience`.
    pub async fn export(
        &self,
        name: &str,
        folder: &Path,
        patience: Duration,
        mut on_progress: impl FnMut(&Progress),
    ) -> Result<Exported, Error> {
        for _ in 0..VERSIONS_MAX {
            let staging = Staging::beside(folder, false)?;
            let (table, roster) = self.table_to_read(name, patience).await?;
            let exported =
                Exported { files: table.files.len(), rows: table.rows(), bytes: table.bytes() };
            let gauge = Gauge::new(exported.bytes);
            let export = Export { client: self, name, patience, staging: &staging, gauge: &gauge };
            let report = async {
                loop {
                    on_progress(&gauge.progress());
                    sleep(PROGRESS_INTERVAL).await;
                }
            };
            let version = tokio::select! {
                version = export.fetch_all(table, roster) => version?,
                never = report => never,
            };
            if version == Version::Whole {
                return staging.publish().map(|()| exported);
            }
        }
        Err(Error::Withdrawn(name.to_owned()))
    }
}

#[derive(PartialEq)]
enum Version {
    Whole,
    Replaced,
}

struct Export<'a> {
    client: &'a Client,
    name: &'a str,
    patience: Duration,
    staging: &'a Staging,
    gauge: &'a Gauge,
}

impl Export<'_> {
    async fn fetch_all(
        &self,
        table: Table,
        mut roster: Vec<WorkerStatus>,
    ) -> Result<Version, Error> {
        let mut missing: Vec<(usize, TableFile)> = table.files.into_iter().enumerate().collect();
        let mut progressed = Instant::now();
        for rounds_before in 0.. {
            let wanted = missing.len();
            let round = Round::new(&roster, stall_time(rounds_before));
            let failures: Vec<_> = stream::iter(missing)
                .map(|(index, file)| self.fetch(&round, index, file))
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

            sleep(ROUND_PAUSE).await;
            let newest = match self.client.whereabouts(self.name, table.job).await? {
                Whereabouts::Known(newest, newest_roster) => {
                    roster = newest_roster;
                    newest.files
                }
                Whereabouts::Unknown => Vec::new(),
                Whereabouts::Replaced => return Ok(Version::Replaced),
            };
            if progressed.elapsed() > self.patience {
                return Err(Error::stuck(self.patience, obstacles(&failures)));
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

    async fn fetch(
        &self,
        round: &Round<'_>,
        index: usize,
        file: TableFile,
    ) -> Result<Option<Unfetched>, Error> {
        let path = self.staging.labelled_part(&file.labels, index)?;
        let mut untried = file.holders.clone();
        let mut reasons = Vec::new();
        while let Some((worker, written_off)) = round.take_best(&mut untried) {
            if let Some(reason) = written_off {
                reasons.push(reason);
                continue;
            }
            let transfer = Transfer {
                security: &self.client.security,
                worker: &worker.address,
                stall_time: round.stall_time,
                gauge: self.gauge,
            };
            let outcome = transfer.download(&file, &path).await;
            round.release(worker, &outcome);
            match outcome {
                Ok(()) => return Ok(None),
                Err(Setback::Here(error)) => return Err(error),
                Err(Setback::File(fault)) => reasons.push(blame(&worker.address, &fault)),
                Err(Setback::Worker(error)) => reasons.push(blame(&worker.address, &error)),
            }
        }
        Ok(Some(Unfetched { index, file, reasons }))
    }
}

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

struct Round<'a> {
    stall_time: Duration,
    holders: Mutex<BTreeMap<WorkerId, Holder<'a>>>,
}

struct Holder<'a> {
    worker: &'a WorkerStatus,
    /// Transfers pile up on a slow worker, so choosing the fewest spares one that is not rated yet.
    transfers: usize,
    written_off: Option<String>,
}

impl<'a> Round<'a> {
    fn new(roster: &'a [WorkerStatus], stall_time: Duration) -> Round<'a> {
        let entry = |worker: &'a WorkerStatus| {
            (worker.id, Holder { worker, transfers: 0, written_off: None })
        };
        Round { stall_time, holders: Mutex::new(roster.iter().map(entry).collect()) }
    }

    /// The most promising of `untried`, and the reason if even that one is not worth asking.
    fn take_best(&self, untried: &mut Vec<WorkerId>) -> Option<(&'a WorkerStatus, Option<String>)> {
        let mut holders = self.holders.lock().expect("not poisoned");
        let known = untried.iter().filter_map(|id| holders.get(id));
        let best = known.min_by_key(|Holder { worker, transfers, written_off }| {
            (written_off.is_some(), worker.state != WorkerState::Up, worker.sends_slowly, transfers)
        });
        let best = best?.worker.id;
        untried.retain(|id| *id != best);
        let holder = holders.get_mut(&best)?;
        holder.transfers += 1;
        Some((holder.worker, holder.written_off.clone()))
    }

    fn release(&self, worker: &WorkerStatus, outcome: &Result<(), Setback>) {
        let mut holders = self.holders.lock().expect("not poisoned");
        let holder = holders.get_mut(&worker.id).expect("it was taken from this round");
        holder.transfers -= 1;
        if let Err(Setback::Worker(error)) = outcome {
            holder.written_off = Some(blame(&worker.address, error));
        }
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::{Address, Site};

    use super::*;

    #[test]
    fn a_holder_on_a_slow_link_is_asked_last_however_busy_the_other_is() {
        let roster = [(0, true), (1, false)].map(|(id, sends_slowly)| WorkerStatus {
            id: WorkerId(id),
            address: Address(format!("host:{id}")),
            site: Site { machine: format!("m{id}"), rack: None },
            state: WorkerState::Up,
            is_retiring: false,
            sends_slowly,
            inbound_bytes_per_second: None,
            outbound_bytes_per_second: None,
        });
        let round = Round::new(&roster, stall_time(0));
        let mut untried = Vec::new();
        for _ in 0..10 {
            untried = vec![WorkerId(0), WorkerId(1)];
            assert_eq!(round.take_best(&mut untried), Some((&roster[1], None)));
        }
        assert_eq!(round.take_best(&mut untried), Some((&roster[0], None)));
    }
}
