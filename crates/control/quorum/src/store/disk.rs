//! The redb file: one snapshot, and the log that follows it.
//!
//! ```text
//! head       ()              -> the epoch, the snapshot's metadata, and its slot
//! snapshot   (slot, number)  -> one chunk of a snapshot; there are two slots
//! log        (epoch, index)  -> one entry
//! ```
//!
//! A new snapshot is written to the spare slot, and a new epoch's entries under their own keys. So
//! the old contents stay intact until a single write moves the head.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use lazyjoin_model::ClusterId;
use openraft::EntryPayload;
use openraft::LogIdOptionExt;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{decode, encode};
use crate::members::NodeId;
use crate::raft::{Entry, EpochInfo, LogId, Snapshot, SnapshotMeta, position};
use crate::rules::{Epoch, LogHistory};

const FILE_NAME: &str = "quorum.redb";
const SET_ASIDE_NAME: &str = "quorum.redb.set-aside";
/// The cluster's id and a random number follow, so that no such file ever replaces another.
const FOREIGN_PREFIX: &str = "quorum.redb.of-cluster-";
const PROBE_NAME: &str = "quorum.redb.probe";
const CACHE_BYTES: usize = 16 << 20;
/// redb rounds a value, with its key, up to a power of two.
const CHUNK_BYTES: usize = (1 << 20) - 4096;

/// A checksum, and the bytes that it covers.
type Record = (u64, &'static [u8]);
const HEAD: TableDefinition<(), Record> = TableDefinition::new("head");
const CHUNKS_BY_SLOT: TableDefinition<(bool, u64), Record> = TableDefinition::new("snapshot");
const ENTRIES_BY_EPOCH: TableDefinition<(u64, u64), Record> = TableDefinition::new("log");

pub(crate) struct Disk {
    database: Database,
    folder: PathBuf,
    /// The snapshot slot that the head does not point to.
    spare_slot: bool,
}

/// What was read from the disk.
#[derive(Clone)]
pub(crate) struct Stored {
    pub epoch_info: EpochInfo,
    pub snapshot: Snapshot,
    /// Consecutive, from just after the snapshot.
    pub entries: Vec<Entry>,
}

/// One write, as it is queued for the writer thread.
pub(crate) enum Change {
    Append(Vec<Entry>),
    TruncateAfter(Option<LogId>),
    /// Writes the chunk with this number to the spare slot.
    Chunk(u64, Bytes),
    /// Makes the first `chunks` of the spare slot the snapshot, and drops all that it replaces.
    MoveHead {
        meta: SnapshotMeta,
        chunks: u64,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) struct Head {
    pub epoch_info: EpochInfo,
    pub meta: SnapshotMeta,
    pub slot: bool,
    pub chunks: u64,
}

impl Disk {
    /// Opens or creates the store. A damaged one is moved aside and replaced by an empty one, which
    /// is safe because any node may start with an empty disk.
    pub fn open(folder: &Path) -> io::Result<(Self, Option<Stored>)> {
        Self::open_with(folder, decode)
    }

    pub(super) fn open_with(
        folder: &Path,
        decode_head: impl Fn(&[u8]) -> io::Result<Head>,
    ) -> io::Result<(Self, Option<Stored>)> {
        let attempt = || {
            let mut disk = Self::open_as_it_is(folder)?;
            disk.read(decode_head).map(|stored| (disk, stored))
        };
        let panicked = |_| Err(redb::Error::Corrupted("redb panicked on it".into()));
        match catch_unwind(AssertUnwindSafe(attempt)).unwrap_or_else(panicked) {
            Ok(opened) => Ok(opened),
            Err(error) if is_damage(&error, folder) => {
                tracing::error!(%error, "the quorum's store is damaged");
                Ok((Self::replace_with_empty(folder, SET_ASIDE_NAME)?, None))
            }
            Err(error) => Err(into_io(error)),
        }
    }

    /// Keeps the store, which is of this other cluster, under a name of its own.
    pub fn set_aside(self, cluster: ClusterId) -> io::Result<Self> {
        drop(self.database);
        let name = format!("{FOREIGN_PREFIX}{cluster}-{:08x}", rand::random::<u32>());
        Self::replace_with_empty(&self.folder, &name)
    }

    /// The names of the stores that were [set aside](Self::set_aside) in this folder.
    pub fn foreign_stores(folder: &Path) -> io::Result<Vec<String>> {
        let names = fs::read_dir(folder)?.flatten().flat_map(|it| it.file_name().into_string());
        Ok(names.filter(|it| it.starts_with(FOREIGN_PREFIX)).collect())
    }

    fn replace_with_empty(folder: &Path, name: &str) -> io::Result<Self> {
        let aside = folder.join(name);
        fs::rename(folder.join(FILE_NAME), &aside)?;
        tracing::warn!("kept the old store as {}, and started an empty one", aside.display());
        Self::open_as_it_is(folder).map_err(into_io)
    }

    fn open_as_it_is(folder: &Path) -> Result<Self, redb::Error> {
        fs::create_dir_all(folder)?;
        let database = Database::builder()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(true)
            .create(folder.join(FILE_NAME))?;
        // Any of these folders may be new, and a power loss must not unlink the file.
        for folder in fs::canonicalize(folder)?.ancestors() {
            File::open(folder).and_then(|folder| folder.sync_all()).ok();
        }
        Ok(Self { database, folder: folder.into(), spare_slot: false })
    }

    pub fn reload(&mut self) -> io::Result<Option<Stored>> {
        self.read(decode).map_err(into_io)
    }

    fn read(
        &mut self,
        decode_head: impl Fn(&[u8]) -> io::Result<Head>,
    ) -> Result<Option<Stored>, redb::Error> {
        let reading = self.database.begin_read()?;
        let heads = match reading.open_table(HEAD) {
            Err(redb::TableError::TableDoesNotExist(_)) => return Ok(None),
            heads => heads?,
        };
        let Some(head) = heads.get(())? else { return Ok(None) };
        let Head { epoch_info, meta, slot, chunks } = decode_head(verified(head.value())?)?;
        self.spare_slot = !slot;

        let (table, mut bytes) = (reading.open_table(CHUNKS_BY_SLOT)?, Vec::new());
        for number in 0..chunks {
            let missing = || redb::Error::Corrupted("part of the snapshot is missing".into());
            bytes.extend(verified(table.get((slot, number))?.ok_or_else(missing)?.value())?);
        }
        let (table, mut entries) = (reading.open_table(ENTRIES_BY_EPOCH)?, Vec::new());
        let next_index = meta.last_log_id.next_index();
        while let Some(record) =
            table.get((epoch_info.epoch.0, next_index + entries.len() as u64))?
        {
            entries.push(decode(verified(record.value())?)?);
        }
        Ok(Some(Stored {
            epoch_info,
            snapshot: Snapshot { meta, snapshot: bytes.into() },
            entries,
        }))
    }

    /// Syncs all of the changes or none. After an error the disk must be opened again.
    pub fn write(&mut self, epoch_info: &EpochInfo, changes: &[Change]) -> io::Result<()> {
        let mut attempt = || {
            let writing = self.database.begin_write()?;
            for change in changes {
                self.stage(&writing, epoch_info, change)?;
            }
            Ok(writing.commit()?)
        };
        attempt().map_err(into_io)
    }

    fn stage(
        &mut self,
        writing: &WriteTransaction,
        epoch_info: &EpochInfo,
        change: &Change,
    ) -> Result<(), redb::Error> {
        let (Epoch(epoch), slot) = (epoch_info.epoch, self.spare_slot);
        let mut log = writing.open_table(ENTRIES_BY_EPOCH)?;
        match change {
            Change::Append(entries) => {
                for entry in entries {
                    log.insert((epoch, entry.log_id.index), checksummed(&encode(entry)))?;
                }
            }
            Change::TruncateAfter(last) => {
                log.retain_in((epoch, last.next_index())..=(epoch, u64::MAX), |_, _| false)?;
            }
            Change::Chunk(number, bytes) => {
                writing.open_table(CHUNKS_BY_SLOT)?.insert((slot, *number), checksummed(bytes))?;
            }
            &Change::MoveHead { ref meta, chunks } => {
                let next_index = meta.last_log_id.next_index();
                log.retain(|key, _| key.0 == epoch && key.1 >= next_index)?;
                let mut table = writing.open_table(CHUNKS_BY_SLOT)?;
                table.retain(|key, _| key.0 == slot && key.1 < chunks)?;
                let head =
                    Head { epoch_info: epoch_info.clone(), meta: meta.clone(), slot, chunks };
                writing.open_table(HEAD)?.insert((), checksummed(&encode(&head)))?;
                self.spare_slot = !slot;
            }
        }
        Ok(())
    }
}

impl Change {
    /// The changes that make this the stored snapshot.
    pub fn to_store(Snapshot { meta, snapshot }: &Snapshot) -> Vec<Self> {
        let chunks = snapshot.chunks(CHUNK_BYTES).map(|chunk| snapshot.slice_ref(chunk));
        let head = Self::MoveHead { meta: meta.clone(), chunks: chunks.len() as u64 };
        (0..).zip(chunks).map(|(number, chunk)| Self::Chunk(number, chunk)).chain([head]).collect()
    }
}

impl Stored {
    pub fn last(&self) -> Option<LogId> {
        self.entries.last().map(|entry| entry.log_id).or(self.snapshot.meta.last_log_id)
    }

    /// The voters as of the end of the log, or the next ones if they are changing.
    pub fn voters(&self) -> Option<BTreeSet<NodeId>> {
        let logged = self.entries.iter().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(membership),
            _ => None,
        });
        let membership = logged.unwrap_or(self.snapshot.meta.last_membership.membership());
        membership.get_joint_config().last().cloned()
    }

    pub fn history(&self) -> LogHistory {
        let base = &self.epoch_info.base;
        self.last().map_or_else(|| base.clone(), |last| base.continued_to(position(&last)))
    }
}

fn checksummed(bytes: &[u8]) -> (u64, &[u8]) {
    (xxh3_64(bytes), bytes)
}

fn verified((checksum, bytes): (u64, &[u8])) -> Result<&[u8], redb::Error> {
    let mismatch = || redb::Error::Corrupted("a record fails its checksum".into());
    (xxh3_64(bytes) == checksum).then_some(bytes).ok_or_else(mismatch)
}

/// Whether the file's contents are at fault. A full disk, a failed write or another process's lock
/// says nothing against them.
fn is_damage(error: &redb::Error, folder: &Path) -> bool {
    let read_fails = || {
        let file = File::open(folder.join(FILE_NAME));
        file.is_ok_and(|mut file| io::copy(&mut file, &mut io::sink()).is_err())
    };
    // A bad sector fails one file for good. An outage of the disk fails everything, and may pass.
    let is_unreadable = || read_fails() && takes_writes(folder) && read_fails();
    match error {
        redb::Error::Io(error) => {
            matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
                || is_unreadable()
        }
        redb::Error::PreviousIo => is_unreadable(),
        redb::Error::DatabaseAlreadyOpen => false,
        _ => true,
    }
}

fn takes_writes(folder: &Path) -> bool {
    let probe = folder.join(PROBE_NAME);
    let synced = fs::write(&probe, PROBE_NAME).and_then(|()| File::open(&probe)?.sync_all());
    fs::remove_file(probe).ok();
    synced.is_ok()
}

fn into_io(error: redb::Error) -> io::Error {
    match error {
        redb::Error::Io(error) => error,
        error => io::Error::other(error.to_string()),
    }
}
