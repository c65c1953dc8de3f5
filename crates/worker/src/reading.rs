//! Reads a table's file from start to end against its checksum. A stored segment that fails is
//! taken out of service. All calls block.

use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lazyjoin_model::{FileFacts, Location};
use lazyjoin_protocol::Fault;
use lazyjoin_rows::{Checksummer, ChunkSums};

use crate::disk::read_fault;
use crate::node::Node;

pub const READ_BYTES: usize = 256 << 10;

pub struct Reading {
    node: Arc<Node>,
    location: Location,
    facts: FileFacts,
    pub path: PathBuf,
    file: File,
    inode: u64,
    unread: u64,
    checksummer: Checksummer,
}

impl Reading {
    pub fn open(node: Arc<Node>, location: Location, facts: FileFacts) -> Result<Reading, Fault> {
        let path = match &location {
            Location::Input(relative) => node.input.resolve(relative)?,
            Location::Store(segment) => node.store.path(*segment, &facts),
            Location::Object(_) => return Err(Fault::Missing),
        };
        // To open a pipe would be to hang.
        let opened = path.metadata().map_err(read_fault).and_then(|metadata| {
            let file = metadata.is_file().then(|| File::open(&path)).ok_or(Fault::Missing)?;
            Ok((file.map_err(read_fault)?, metadata))
        });
        if let (Err(Fault::Missing), Location::Store(segment)) = (&opened, &location) {
            node.store.report_if_absent(*segment);
        }
        let (file, metadata) = opened?;
        let (inode, unread, checksummer) = (metadata.ino(), facts.bytes, Checksummer::new());
        let reading = Reading { node, location, facts, path, file, inode, unread, checksummer };
        if metadata.len() == facts.bytes {
            Ok(reading)
        } else {
            Err(reading.condemn(Fault::Changed))
        }
    }

    pub fn is_at_end(&self) -> bool {
        self.unread == 0
    }

    pub fn read(&mut self, bytes_max: usize) -> Result<Vec<u8>, Fault> {
        let mut bytes = vec![0; self.unread.min(bytes_max as u64) as usize];
        let read = self.node.disk.watch(|| self.file.read_exact(&mut bytes));
        read.map_err(|error| self.condemn(read_fault(error)))?;
        self.unread -= bytes.len() as u64;
        self.checksummer.update(&bytes);
        Ok(bytes)
    }

    /// Reads from anywhere, and leaves the checking to the caller.
    pub fn read_at(&self, range: Range<u64>) -> Result<Vec<u8>, Fault> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let read = self.node.disk.watch(|| self.file.read_exact_at(&mut bytes, range.start));
        read.map(|()| bytes).map_err(|error| self.condemn(read_fault(error)))
    }

    /// Reads whatever is left, and judges the whole.
    pub fn verify(&mut self, cancelled: &AtomicBool) -> Result<ChunkSums, Fault> {
        while !self.is_at_end() {
            if cancelled.load(Ordering::Relaxed) {
                return Err(cancellation());
            }
            self.read(READ_BYTES)?;
        }
        let sums = std::mem::take(&mut self.checksummer).finish();
        let is_true = sums.checksum() == self.facts.checksum;
        if is_true { Ok(sums) } else { Err(self.condemn(Fault::Changed)) }
    }

    /// Notes that the file is damaged, and passes on the fault that showed it.
    pub fn condemn(&self, fault: Fault) -> Fault {
        if let Location::Store(segment) = self.location {
            self.node.store.set_aside(segment, &self.path, self.inode);
        }
        fault
    }
}

/// What withdrawn work returns. Nobody is left to receive it.
pub fn cancellation() -> Fault {
    Fault::Disk("cancelled".into())
}
