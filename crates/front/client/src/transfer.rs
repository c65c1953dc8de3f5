//! Moves one file to or from one worker. Both directions verify the file's checksum, and give up
//! when no bytes move for a while. The caller decides which worker to try next.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::BytesMut;
use lazyjoin_model::{Address, FileStats, Location, MIB, SegmentId, TableFile};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::client::{Phase, Progress};
use lazyjoin_protocol::data::{DataRequest, PIECE_BYTES_MAX, Piece};
use lazyjoin_rows::Checksummer;
use lazyjoin_wire::{Connection, Purpose, Security, Sender, WireError};
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::Error;
use crate::silence::{LastMove, Watch};

/// The pause between two rounds in which a reader tries every holder of a file.
pub(crate) const ROUND_PAUSE: Duration = Duration::from_millis(500);
const STALL_TIME_FIRST: Duration = Duration::from_secs(5);
const STALL_TIME_MAX: Duration = Duration::from_secs(20);
/// The wait for a worker to sync an uploaded file assumes that its disk is at least this fast.
const SYNC_BYTES_PER_SECOND_MIN: u64 = 10 * MIB;

/// Each transfer holds about three pieces in memory.
pub(crate) fn transfers_at_once(workers: usize) -> usize {
    (3 * workers).clamp(4, 64)
}

/// How long a transfer may go without moving bytes. The first attempt gives up soon, because
/// another worker may do better. Later attempts wait longer, to allow for slow links.
pub(crate) fn stall_time(failures: u32) -> Duration {
    STALL_TIME_FIRST.saturating_mul(failures.saturating_add(1)).min(STALL_TIME_MAX)
}

/// Why a transfer failed. The variant tells the caller what is worth trying next.
pub(crate) enum TransferError {
    /// The worker cannot be reached or has stalled, so its other files would fail too.
    Worker(WireError),
    /// The worker answers, but cannot serve or store this file.
    File(Fault),
    /// The trouble is on this machine, so no other worker can help.
    Local(Error),
}

impl TransferError {
    /// Describes a failure after which another worker is worth trying. A local one is passed on.
    pub fn describe_remote(self, worker: &Address) -> Result<String, Error> {
        match self {
            TransferError::Worker(error) => Ok(error_at(worker, &error)),
            TransferError::File(fault) => Ok(error_at(worker, &fault)),
            TransferError::Local(error) => Err(error),
        }
    }
}

impl From<WireError> for TransferError {
    fn from(error: WireError) -> TransferError {
        TransferError::Worker(error)
    }
}

/// Says what went wrong, naming the node exactly once.
pub(crate) fn error_at(address: &Address, error: &impl ToString) -> String {
    let text = error.to_string();
    if text.contains(&address.0) { text } else { format!("{address}: {text}") }
}

/// Describes why no holder has delivered this file.
pub(crate) fn obstacle(file: &Location, reasons: &[String]) -> String {
    match reasons.is_empty() {
        true => format!("no worker holds `{file}`"),
        false => format!("cannot read `{file}` ({})", reasons.join(", ")),
    }
}

/// Watches a transfer with a worker. Only a first attempt gives up on one that is slow but not silent.
pub(crate) fn watch<'a>(
    connection: &Connection,
    worker: &'a Address,
    stall_time: Duration,
    last_move: &'a LastMove,
) -> Watch<'a> {
    Watch::new(connection, worker, stall_time, last_move).impatient(stall_time == STALL_TIME_FIRST)
}

pub(crate) struct Transfer<'a> {
    pub security: &'a Security,
    pub worker: &'a Address,
    pub stall_time: Duration,
    pub progress: &'a ByteProgress,
    pub last_move: &'a LastMove,
}

impl Transfer<'_> {
    /// On success `path` is synced, and has the file's checksum.
    pub async fn download(&self, file: &TableFile, path: &Path) -> Result<(), TransferError> {
        let local = |cause| TransferError::Local(Error::writing(path)(cause));
        let mut connection =
            self.security.connect_within(self.worker, Purpose::Data, self.stall_time).await?;
        let mut watch = watch(&connection, self.worker, self.stall_time, self.last_move);
        let request = DataRequest::Read {
            location: file.location.clone(),
            stats: file.stats,
            credit_bytes: u64::MAX,
        };
        watch.run(connection.send(&request)).await?;

        // A write of an earlier attempt may still be on its way, so that file is not used again.
        match tokio::fs::remove_file(path).await {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
            removed => removed.map_err(local)?,
        }
        let mut out = File::create_new(path).await.map_err(local)?;
        let mut checksummer = Checksummer::new();
        let mut moved = self.progress.open();
        loop {
            match watch.piece(&mut connection).await? {
                Piece::Bytes(bytes) if moved.bytes + bytes.len() as u64 <= file.stats.bytes => {
                    checksummer.update(&bytes);
                    out.write_all(&bytes).await.map_err(local)?;
                    moved.add(bytes.len());
                }
                Piece::End(outcome) => break outcome.map_err(TransferError::File)?,
                _ => return Err(TransferError::File(Fault::Changed)),
            }
        }
        if !matches_checksum(checksummer, file.stats) {
            return Err(TransferError::File(Fault::Changed));
        }
        out.flush().await.map_err(local)?;
        out.sync_all().await.map_err(local)?;
        moved.keep();
        Ok(())
    }

    /// On success the worker has synced the file as `segment`.
    pub async fn upload(
        &self,
        path: &Path,
        segment: SegmentId,
        stats: FileStats,
    ) -> Result<(), TransferError> {
        let connection =
            self.security.connect_within(self.worker, Purpose::Data, self.stall_time).await?;
        let mut watch = watch(&connection, self.worker, self.stall_time, self.last_move);
        let (mut sender, mut receiver) = connection.split();
        watch.run(sender.send(&DataRequest::Write { segment, stats })).await?;

        let mut moved = self.progress.open();
        // A worker with a full disk says so without waiting for the rest of the file.
        let answer = tokio::select! {
            biased;
            early = receiver.recv() => early?,
            sent = self.send_file(&mut sender, path, stats, &mut moved, &mut watch) => {
                sent?;
                let sync_time = Duration::from_secs(stats.bytes / SYNC_BYTES_PER_SECOND_MIN);
                watch.extend_limit(sync_time);
                watch.run(receiver.recv()).await?
            }
        };
        match answer {
            Piece::End(outcome) => outcome.map(|()| moved.keep()).map_err(TransferError::File),
            _ => Err(TransferError::File(Fault::Transfer("it sent data unasked".into()))),
        }
    }

    async fn send_file(
        &self,
        sender: &mut Sender,
        path: &Path,
        stats: FileStats,
        moved: &mut TransferProgress<'_>,
        watch: &mut Watch<'_>,
    ) -> Result<(), TransferError> {
        let local = |cause| TransferError::Local(Error::reading(path)(cause));
        let mut file = File::open(path).await.map_err(local)?.take(stats.bytes);
        let mut checksummer = Checksummer::new();
        loop {
            let mut piece = BytesMut::zeroed(PIECE_BYTES_MAX);
            let bytes = file.read(&mut piece).await.map_err(local)?;
            if bytes == 0 {
                break;
            }
            piece.truncate(bytes);
            checksummer.update(&piece);
            watch.run(sender.send(&Piece::Bytes(piece.freeze()))).await?;
            moved.add(bytes);
        }
        if !matches_checksum(checksummer, stats) {
            return Err(TransferError::Local(Error::FileChanged(path.to_owned())));
        }
        Ok(watch.run(sender.send(&Piece::End(Ok(())))).await?)
    }
}

fn matches_checksum(checksummer: Checksummer, stats: FileStats) -> bool {
    let sums = checksummer.finish();
    sums.bytes() == stats.bytes && sums.checksum() == stats.checksum
}

/// How much of a set of transfers is done. The bytes of one that fails are taken back.
pub(crate) struct ByteProgress {
    total_bytes: u64,
    moved_bytes: AtomicU64,
}

impl ByteProgress {
    pub fn new(total_bytes: u64) -> ByteProgress {
        ByteProgress { total_bytes, moved_bytes: AtomicU64::new(0) }
    }

    pub fn progress(&self) -> Progress {
        let fraction = self.moved_bytes.load(Relaxed) as f32 / self.total_bytes.max(1) as f32;
        Progress { phase: Phase::Copying, fraction, ..Progress::default() }
    }

    fn open(&self) -> TransferProgress<'_> {
        TransferProgress { progress: self, bytes: 0 }
    }
}

/// One transfer's part of a [`ByteProgress`]. Dropping it without `keep` takes its bytes back.
struct TransferProgress<'a> {
    progress: &'a ByteProgress,
    bytes: u64,
}

impl TransferProgress<'_> {
    fn add(&mut self, bytes: usize) {
        self.bytes += bytes as u64;
        self.progress.moved_bytes.fetch_add(bytes as u64, Relaxed);
    }

    fn keep(mut self) {
        self.bytes = 0;
    }
}

impl Drop for TransferProgress<'_> {
    fn drop(&mut self) {
        self.progress.moved_bytes.fetch_sub(self.bytes, Relaxed);
    }
}
