//! A segment that is being written.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;

use lazyjoin_model::{FileFacts, MIB, SegmentId};
use lazyjoin_protocol::Fault;

use super::Store;
use crate::disk::write_fault;

/// Keeps every sync short, so that a long one means a sick disk and not a large segment.
const UNSYNCED_BYTES_MAX: u64 = 64 * MIB;

/// Leaves nothing behind unless it is committed. Only dropping it does not block.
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

    /// Returns once the segment would survive a power cut.
    pub fn commit(mut self, segment: SegmentId, facts: &FileFacts) -> Result<(), Fault> {
        let (file, path) = self.open.as_ref().expect("a draft is open until it is committed");
        self.store.disk.watch(|| file.sync_all()).map_err(write_fault)?;
        self.store.admit(path, segment, facts)?;
        self.open = None;
        Ok(())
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
