//! Checks the files in a staging folder, as they lie on the disk, against what the catalog says of
//! them. Nothing is published without that check, whatever wrote, moved or deleted them before.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{Checksum, FileStats, is_hidden};
use lazyjoin_rows::{Checksummer, ChunkSums};

use crate::merging::Cancellation;
use crate::{Error, Exported, Staging};

const CHECKS_AT_ONCE: usize = 8;
const BUFFER_BYTES: usize = 256 << 10;

/// A file that a staging folder must have.
#[derive(Clone)]
pub struct Part {
    pub path: PathBuf,
    pub rows: u64,
    pub bytes: u64,
    pub checksum: Checksum,
}

/// The size and time of each file, which show cheaply whether a folder is still as it was checked.
pub(crate) type Stamps = BTreeMap<PathBuf, (u64, SystemTime)>;

impl Part {
    pub(crate) fn new(path: PathBuf, FileStats { rows, bytes, checksum, .. }: FileStats) -> Part {
        Part { path, rows, bytes, checksum }
    }

    /// Reads the whole file. Blocks.
    pub(crate) fn verify(&self, cancelled: &AtomicBool) -> io::Result<ChunkSums> {
        let mut file = File::open(&self.path)?;
        let (mut buffer, mut sums) = (vec![0; BUFFER_BYTES], Checksummer::new());
        while let count @ 1.. = file.read(&mut buffer)? {
            if cancelled.load(Ordering::Relaxed) {
                return Err(io::ErrorKind::Interrupted.into());
            }
            sums.update(&buffer[..count]);
        }
        let is_sound =
            |sums: &ChunkSums| (sums.bytes(), sums.checksum()) == (self.bytes, self.checksum);
        Some(sums.finish()).filter(is_sound).ok_or_else(changed)
    }
}

impl Staging {
    /// Allows [`Staging::publish`] if the folder has just these parts, and they have all of the
    /// table's `rows`. It reads a few at once, or more if the caller has more `threads`.
    pub async fn check(
        &self,
        parts: Vec<Part>,
        rows: u64,
        threads: usize,
    ) -> Result<Exported, Error> {
        let totals = Exported {
            files: parts.len(),
            rows: parts.iter().map(|part| part.rows).sum(),
            bytes: parts.iter().map(|part| part.bytes).sum(),
            warnings: Vec::new(),
        };
        let cancellation = Cancellation::default();
        let checks = stream::iter(parts).map(|part| {
            let cancelled = cancellation.0.clone();
            let check = move || {
                let before = stamp(&part.path.symlink_metadata()?)?;
                part.verify(&cancelled).map(|_| (part.path, before))
            };
            async { tokio::task::spawn_blocking(check).await? }
        });
        let stamps = checks.buffer_unordered(CHECKS_AT_ONCE.max(threads)).try_collect().await;
        let is_whole = |stamps: &Stamps| stamps.len() == totals.files && totals.rows == rows;
        let stamps = stamps.and_then(|it| Some(it).filter(is_whole).ok_or_else(changed));
        self.checked.set(stamps.map_err(self.writing())?).expect("a folder is checked once");
        Ok(totals)
    }
}

/// Fails unless `folder` has the files of `checked`, unchanged, and no others that a reader would see.
pub(crate) fn confirm_unchanged(folder: &Path, checked: Option<&Stamps>) -> io::Result<()> {
    let (mut found, mut unvisited) = (Stamps::new(), vec![folder.to_owned()]);
    while let Some(folder) = unvisited.pop() {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                unvisited.push(entry.path());
            } else if !is_hidden(&entry.file_name().to_string_lossy()) {
                found.insert(entry.path(), stamp(&entry.metadata()?)?);
            }
        }
    }
    if checked == Some(&found) { Ok(()) } else { Err(changed()) }
}

fn stamp(about: &Metadata) -> io::Result<(u64, SystemTime)> {
    Ok((about.len(), about.modified()?))
}

fn changed() -> io::Error {
    let reason = "a file was damaged, removed or added on the disk meanwhile; run it again";
    io::Error::new(io::ErrorKind::InvalidData, reason)
}
