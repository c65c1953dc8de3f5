//! Getting true chunks of a table's files, from whichever holder will give them.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use lazyjoin_model::{FileFacts, JobId, Location, Table, TableFile, WorkerId, WorkerState};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::client::WorkerStatus;
use lazyjoin_protocol::data::{DataRequest, Piece};
use lazyjoin_rows::{CHUNK_BYTES, ChunkSums};
use lazyjoin_wire::{Connection, Purpose, WireError};
use tokio::time::{Instant, sleep};

use crate::catalog::Whereabouts;
use crate::transfer::{ROUND_PAUSE, Setback, blame, obstacle, stall_time, within};
use crate::{Client, Error};

/// Who holds the files of one version of a table, and how each has served this reader.
pub(super) struct Holders<'a> {
    client: &'a Client,
    table: &'a str,
    pub version: JobId,
    patience: Duration,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    roster: BTreeMap<WorkerId, WorkerStatus>,
    holders: BTreeMap<Location, Vec<WorkerId>>,
    records: BTreeMap<WorkerId, Record>,
}

#[derive(Clone, Copy, Default)]
struct Record {
    setbacks: u32,
    files: u64,
}

impl<'a> Holders<'a> {
    pub fn new(
        client: &'a Client,
        name: &'a str,
        patience: Duration,
        table: Table,
        roster: Vec<WorkerStatus>,
    ) -> Holders<'a> {
        let holders =
            Holders { client, table: name, version: table.job, patience, known: Mutex::default() };
        holders.learn(table, roster);
        holders
    }

    fn learn(&self, table: Table, roster: Vec<WorkerStatus>) {
        let mut known = self.known.lock().expect("not poisoned");
        known.roster = roster.into_iter().map(|worker| (worker.id, worker)).collect();
        known.holders = table.files.into_iter().map(|file| (file.location, file.holders)).collect();
    }

    async fn refresh(&self) -> Result<(), Error> {
        match self.client.whereabouts(self.table, self.version).await? {
            Whereabouts::Known(table, roster) => self.learn(table, roster),
            Whereabouts::Unknown => {}
            Whereabouts::Replaced => return Err(Error::Withdrawn(self.table.to_owned())),
        }
        Ok(())
    }

    fn best(&self, location: &Location, tried: &[WorkerId]) -> Option<WorkerStatus> {
        let Known { roster, holders, records } = &mut *self.known.lock().expect("not poisoned");
        let untried = holders.get(location)?.iter().filter(|id| !tried.contains(id));
        let best = untried.filter_map(|id| roster.get(id)).min_by_key(|worker| {
            let Record { setbacks, files } = records.get(&worker.id).copied().unwrap_or_default();
            (worker.state != WorkerState::Up, setbacks, worker.sends_slowly, files)
        })?;
        records.entry(best.id).or_default().files += 1;
        Some(best.clone())
    }

    fn count_setback(&self, worker: WorkerId) {
        self.known.lock().expect("not poisoned").records.entry(worker).or_default().setbacks += 1;
    }
}

/// One file. It stays with a holder for as long as that one serves.
pub(super) struct Source<'a> {
    holders: &'a Holders<'a>,
    location: &'a Location,
    facts: FileFacts,
    sums: Option<ChunkSums>,
    link: Option<Link>,
}

struct Link {
    worker: WorkerStatus,
    connection: Connection,
    stall_time: Duration,
}

impl<'a> Source<'a> {
    pub fn new(holders: &'a Holders<'a>, file: &'a TableFile) -> Source<'a> {
        Source { holders, location: &file.location, facts: file.facts, sums: None, link: None }
    }

    /// Goes in rounds, each of which tries every holder once.
    pub async fn chunk(&mut self, index: u64) -> Result<Bytes, Error> {
        let began = Instant::now();
        if let Some(link) = self.link.take() {
            let worker = link.worker.id;
            match self.chunk_over(link, index).await {
                Ok(chunk) => return Ok(chunk),
                Err(Setback::Worker(WireError::TimedOut { .. }) | Setback::File(_)) => {
                    self.holders.count_setback(worker);
                }
                // A worker hangs up on a reader that was idle for long.
                Err(_) => {}
            }
        }
        let mut rounds_before = 0;
        loop {
            let (mut tried, mut reasons) = (Vec::new(), Vec::new());
            while let Some(worker) = self.holders.best(self.location, &tried) {
                let address = &worker.address;
                reasons.push(match self.chunk_from(&worker, index, rounds_before).await {
                    Ok(chunk) => return Ok(chunk),
                    Err(Setback::Here(error)) => return Err(error),
                    Err(Setback::File(fault)) => blame(address, &fault),
                    Err(Setback::Worker(error)) => blame(address, &error),
                });
                self.holders.count_setback(worker.id);
                tried.push(worker.id);
            }
            sleep(ROUND_PAUSE).await;
            self.holders.refresh().await?;
            if began.elapsed() > self.holders.patience {
                let obstacle = obstacle(self.location, &reasons);
                return Err(Error::stuck(self.holders.patience, vec![obstacle]));
            }
            rounds_before += 1;
        }
    }

    async fn chunk_from(
        &mut self,
        worker: &WorkerStatus,
        index: u64,
        rounds_before: u32,
    ) -> Result<Bytes, Setback> {
        let (security, stall_time) = (&self.holders.client.security, stall_time(rounds_before));
        let connection =
            security.connect_within(&worker.address, Purpose::Data, stall_time).await?;
        self.chunk_over(Link { worker: worker.clone(), connection, stall_time }, index).await
    }

    async fn chunk_over(&mut self, mut link: Link, index: u64) -> Result<Bytes, Setback> {
        let (location, facts) = (self.location.clone(), self.facts);
        if self.sums.is_none() {
            let request = DataRequest::Sums { location: location.clone(), facts };
            let encoded = link.ask(&request, 8 * facts.bytes.div_ceil(CHUNK_BYTES)).await?;
            self.sums = ChunkSums::decode(&encoded, &facts);
        }
        let sums = self.sums.as_ref().ok_or(Setback::File(Fault::Changed))?;
        let bytes_max = CHUNK_BYTES.min(facts.bytes);
        let chunk = link.ask(&DataRequest::Chunk { location, facts, index }, bytes_max).await?;
        if !sums.is_true_chunk(index, &chunk) {
            return Err(Setback::File(Fault::Changed));
        }
        self.link = Some(link);
        Ok(chunk)
    }
}

impl Link {
    async fn ask(&mut self, request: &DataRequest, bytes_max: u64) -> Result<Bytes, Setback> {
        let (address, limit) = (&self.worker.address, self.stall_time);
        within(limit, address, self.connection.send(request)).await?;
        let mut answer = BytesMut::with_capacity(bytes_max as usize);
        loop {
            match within(limit, address, self.connection.recv()).await? {
                Piece::Bytes(bytes) if (answer.len() + bytes.len()) as u64 <= bytes_max => {
                    answer.extend_from_slice(&bytes);
                }
                Piece::End(outcome) => {
                    return outcome.map(|()| answer.freeze()).map_err(Setback::File);
                }
                _ => return Err(Setback::File(Fault::Changed)),
            }
        }
    }
}
