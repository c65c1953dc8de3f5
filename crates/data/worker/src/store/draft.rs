//! A segment or a manifest that is being written.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lazyjoin_model::{FileStats, MIB, SegmentId};
use lazyjoin_protocol::Fault;

use super::Store;
use crate::disk::{read_fault, write_fault};

/// Keeps every sync short, so that a long one means a failing disk and not a large segment.
const UNSYNCED_BYTES_MAX: u64 = 64 * MIB;

/// A file in the scratch folder, which is deleted unless it is committed. Every call blocks, except
/// for dropping it.
pub struct Draft {
    store: Arc<Store>,
    /// Taken once the file has left the scratch folder.
    open: Option<(File, PathBuf)>,
    unsynced_bytes: u64,
}

impl Draft {
    pub fn create(store: Arc<Store>) -> Result<Draft, Fault> {
        let open = Some(store.disk.create("draft").map_err(write_fault)?);
        Ok(Draft { store, open, unsynced_bytes: 0 })
    }

    pub fn read(&self, range: Range<u64>) -> Result<Vec<u8>, Fault> {
        let (file, _) = self.open.as_ref().expect("a draft is open until it is committed");
        let mut bytes = vec![0; (range.end - range.start) as usize];
        for (piece, at) in bytes.chunks_mut(MIB as usize).zip((range.start..).step_by(MIB as usize))
        {
            self.store.disk.watch(|| file.read_exact_at(piece, at)).map_err(read_fault)?;
        }
        Ok(bytes)
    }

    pub fn path(&self) -> &Path {
        &self.open.as_ref().expect("a draft is open until it is committed").1
    }

    /// For a draft that is only scratch, and is filled in any order.
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<(), Fault> {
        let (file, _) = self.open.as_ref().expect("a draft is open until it is committed");
        self.store.disk.watch(|| file.write_all_at(bytes, offset)).map_err(write_fault)
    }

    /// Shows whether the disk takes a little more data.
    pub fn probe(self) -> Result<(), Fault> {
        self.write_at(0, &[1; 4096])?;
        let (file, _) = self.open.as_ref().expect("a draft is open until it is committed");
        self.store.disk.watch(|| file.sync_data()).map_err(write_fault)
    }

    /// Returns once the segment would survive a power cut.
    pub fn commit(mut self, segment: SegmentId, stats: &FileStats) -> Result<(), Fault> {
        let (file, path) = self.open.as_ref().expect("a draft is open until it is committed");
        self.store.disk.watch(|| file.sync_all()).map_err(write_fault)?;
        self.store.install(path, segment, stats)?;
        self.open = None;
        Ok(())
    }

    /// The same for a file that is not a segment.
    pub(super) fn commit_as(mut self, path: &Path) -> io::Result<()> {
        let (file, draft) = self.open.take().expect("a draft is open until it is committed");
        self.store.disk.put_in_place(file, draft, path)
    }
}

impl Write for Draft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (file, _) = self.open.as_mut().expect("a draft is open until it is committed");
        if self.unsynced_bytes >= UNSYNCED_BYTES_MAX {
            self.store.disk.watch(|| file.sync_data())?;
            self.unsynced_bytes = 0;
        }
        let written = self.store.disk.watch(|| file.write(bytes))?;
        self.store.disk.note_bytes(written);
        self.unsynced_bytes += written as u64;
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if let Some((file, path)) = self.open.take() {
            self.store.disk.discard(file, path);
        }
    }
}
