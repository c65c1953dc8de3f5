//! One file, to or from one worker. Both directions check every byte, and give up on a stall.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::BytesMut;
use lazyjoin_model::{Address, FileFacts, Location, MIB, SegmentId, TableFile};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::client::{Phase, Progress};
use lazyjoin_protocol::data::{DataRequest, PIECE_BYTES_MAX, Piece};
use lazyjoin_rows::{Checksummer, FileError};
use lazyjoin_wire::{Purpose, Security, Sender, WireError};
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::Error;

/// Between the rounds in which a reader tries every holder of a file.
pub(crate) const ROUND_PAUSE: Duration = Duration::from_millis(500);
const STALL_TIME_FIRST: Duration = Duration::from_secs(5);
const STALL_TIME_MAX: Duration = Duration::from_secs(20);
/// The slowest disk that a worker's last sync of a file is allowed for.
const SYNC_BYTES_PER_SECOND_MIN: u64 = 10 * MIB;

/// Each transfer holds about three pieces in memory.
pub(crate) fn transfers_at_once(workers: usize) -> usize {
    (3 * workers).clamp(4, 64)
}

/// A first try gives up soon, as another worker may do better. Later ones allow for slow links.
pub(crate) fn stall_time(setbacks: u32) -> Duration {
    STALL_TIME_FIRST.saturating_mul(setbacks.saturating_add(1)).min(STALL_TIME_MAX)
}

/// Why a transfer failed, by what to try next.
pub(crate) enum Setback {
    /// The worker is no use for now.
    Worker(WireError),
    /// The worker answers, but not with this file.
    File(Fault),
    /// The trouble is on this machine, so no other worker can help.
    Here(Error),
}

impl From<WireError> for Setback {
    fn from(error: WireError) -> Setback {
        Setback::Worker(error)
    }
}

/// Says what went wrong, naming the node exactly once.
pub(crate) fn blame(address: &Address, error: &impl ToString) -> String {
    let text = error.to_string();
    if text.contains(&address.0) { text } else { format!("{address}: {text}") }
}

/// Why no holder has given this file.
pub(crate) fn obstacle(file: &Location, reasons: &[String]) -> String {
    match reasons.is_empty() {
        true => format!("no worker holds `{file}`"),
        false => format!("cannot read `{file}` ({})", reasons.join(", ")),
    }
}

pub(crate) async fn within<T>(
    limit: Duration,
    node: &Address,
    step: impl Future<Output = Result<T, WireError>>,
) -> Result<T, WireError> {
    let late = |_| WireError::TimedOut { address: node.clone(), limit };
    timeout(limit, step).await.map_err(late)?
}

pub(crate) struct Transfer<'a> {
    pub security: &'a Security,
    pub worker: &'a Address,
    pub stall_time: Duration,
    pub gauge: &'a Gauge,
}

impl Transfer<'_> {
    /// On success `path` is synced, and has the file's checksum.
    pub async fn download(&self, file: &TableFile, path: &Path) -> Result<(), Setback> {
        let here = |cause| Setback::Here(Error::writing(path)(cause));
        let mut connection =
            self.security.connect_within(self.worker, Purpose::Data, self.stall_time).await?;
        let request = DataRequest::Read {
            location: file.location.clone(),
            facts: file.facts,
            credit_bytes: u64::MAX,
        };
        self.unless_stalled(connection.send(&request)).await?;

        let mut out = File::create(path).await.map_err(here)?;
        let mut checksummer = Checksummer::new();
        let mut moved = self.gauge.open();
        loop {
            match self.unless_stalled(connection.recv()).await? {
                Piece::Bytes(bytes) if moved.bytes + bytes.len() as u64 <= file.facts.bytes => {
                    checksummer.update(&bytes);
                    out.write_all(&bytes).await.map_err(here)?;
                    moved.add(bytes.len());
                }
                Piece::End(outcome) => break outcome.map_err(Setback::File)?,
                _ => return Err(Setback::File(Fault::Changed)),
            }
        }
        if !is_true_copy(checksummer, file.facts) {
            return Err(Setback::File(Fault::Changed));
        }
        out.flush().await.map_err(here)?;
        out.sync_all().await.map_err(here)?;
        moved.keep();
        Ok(())
    }

    /// On success the worker has synced the file as `segment`.
    pub async fn upload(
        &self,
        path: &Path,
        segment: SegmentId,
        facts: FileFacts,
    ) -> Result<(), Setback> {
        let connection =
            self.security.connect_within(self.worker, Purpose::Data, self.stall_time).await?;
        let (mut sender, mut receiver) = connection.split();
        self.unless_stalled(sender.send(&DataRequest::Write { segment, facts })).await?;

        let mut moved = self.gauge.open();
        // A worker with a full disk says so without waiting for the rest of the file.
        let verdict = tokio::select! {
            biased;
            early = receiver.recv() => early?,
            sent = self.send_file(&mut sender, path, facts, &mut moved) => {
                sent?;
                let sync_time = Duration::from_secs(facts.bytes / SYNC_BYTES_PER_SECOND_MIN);
                within(self.stall_time + sync_time, self.worker, receiver.recv()).await?
            }
        };
        match verdict {
            Piece::End(outcome) => outcome.map(|()| moved.keep()).map_err(Setback::File),
            _ => Err(Setback::File(Fault::Transfer("it sent data unasked".into()))),
        }
    }

    async fn send_file(
        &self,
        sender: &mut Sender,
        path: &Path,
        facts: FileFacts,
        moved: &mut Moved<'_>,
    ) -> Result<(), Setback> {
        let here = |cause: io::Error| {
            Setback::Here(Error::BadFile { path: path.to_owned(), cause: FileError::Io(cause) })
        };
        let mut file = File::open(path).await.map_err(here)?.take(facts.bytes);
        let mut checksummer = Checksummer::new();
        loop {
            let mut piece = BytesMut::zeroed(PIECE_BYTES_MAX);
            let bytes = file.read(&mut piece).await.map_err(here)?;
            if bytes == 0 {
                break;
            }
            piece.truncate(bytes);
            checksummer.update(&piece);
            self.unless_stalled(sender.send(&Piece::Bytes(piece.freeze()))).await?;
            moved.add(bytes);
        }
        if !is_true_copy(checksummer, facts) {
            return Err(Setback::Here(Error::FileChanged(path.to_owned())));
        }
        Ok(self.unless_stalled(sender.send(&Piece::End(Ok(())))).await?)
    }

    async fn unless_stalled<T>(
        &self,
        step: impl Future<Output = Result<T, WireError>>,
    ) -> Result<T, WireError> {
        within(self.stall_time, self.worker, step).await
    }
}

fn is_true_copy(checksummer: Checksummer, facts: FileFacts) -> bool {
    let sums = checksummer.finish();
    sums.bytes() == facts.bytes && sums.checksum() == facts.checksum
}

/// How much of a set of transfers is done. The bytes of one that fails are taken back.
pub(crate) struct Gauge {
    total_bytes: u64,
    moved_bytes: AtomicU64,
}

impl Gauge {
    pub fn new(total_bytes: u64) -> Gauge {
        Gauge { total_bytes, moved_bytes: AtomicU64::new(0) }
    }

    pub fn progress(&self) -> Progress {
        let fraction = self.moved_bytes.load(Relaxed) as f32 / self.total_bytes.max(1) as f32;
        Progress { phase: Phase::Copying, fraction, ..Progress::default() }
    }

    fn open(&self) -> Moved<'_> {
        Moved { gauge: self, bytes: 0 }
    }
}

struct Moved<'a> {
    gauge: &'a Gauge,
    bytes: u64,
}

impl Moved<'_> {
    fn add(&mut self, bytes: usize) {
        self.bytes += bytes as u64;
        self.gauge.moved_bytes.fetch_add(bytes as u64, Relaxed);
    }

    fn keep(mut self) {
        self.bytes = 0;
    }
}

impl Drop for Moved<'_> {
    fn drop(&mut self) {
        self.gauge.moved_bytes.fetch_sub(self.bytes, Relaxed);
    }
}
