//! Reads a table's file from start to end against its checksum. A stored segment whose bytes are
//! wrong is taken out of service. All calls block.

use std::fs::File;
use std::io::{self, Read};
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
        read.map_err(|error| self.failed(error))?;
        self.unread -= bytes.len() as u64;
        self.checksummer.update(&bytes);
        Ok(bytes)
    }

    /// Reads from anywhere, and leaves the checking to the caller.
    pub fn read_at(&self, range: Range<u64>) -> Result<Vec<u8>, Fault> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let read = self.node.disk.watch(|| self.file.read_exact_at(&mut bytes, range.start));
        read.map(|()| bytes).map_err(|error| self.failed(error))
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

    /// A disk's error may pass, and this may be the last copy. So the scrub has the last word.
    fn failed(&self, error: io::Error) -> Fault {
        match (read_fault(error), &self.location) {
            (Fault::Changed, _) => self.condemn(Fault::Changed),
            (fault, &Location::Store(segment)) => {
                self.node.store.doubt(segment);
                fault
            }
            (fault, _) => fault,
        }
    }
}

/// What withdrawn work returns. Nobody is left to receive it.
pub fn cancellation() -> Fault {
    Fault::Disk("cancelled".into())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use lazyjoin_model::{JobId, SegmentId};
    use lazyjoin_wire::Security;
    use tokio::sync::mpsc;

    use super::*;
    use crate::disk::Disk;
    use crate::store::{Draft, confirm};
    use crate::transfer::Connections;
    use crate::{Budget, MEMORY_BYTES_MIN};

    #[tokio::test]
    async fn a_read_that_fails_loses_no_copy_but_has_it_checked_again() {
        let (data, (reporter, notices)) = (tempfile::tempdir().unwrap(), mpsc::unbounded_channel());
        let (budget, disk) = (Budget::new(MEMORY_BYTES_MIN, 0, 1), Disk::new(data.path().into()));
        let (connections, runtime) =
            (Connections::new(Security::insecure(), None), tokio::runtime::Handle::current());
        let node = Arc::new(Node::new(budget, disk.into(), None, connections, reporter, runtime));

        let mut checksummer = Checksummer::new();
        checksummer.update(b"rows");
        let checksum = checksummer.finish().checksum();
        let facts = FileFacts { bytes: 4, checksum, ..FileFacts::default() };
        let segment = SegmentId { job: JobId(1), serial: 1 };
        let mut draft = Draft::create(node.store.clone()).unwrap();
        draft.write_all(b"rows").unwrap();
        draft.commit(segment, &facts).unwrap();

        let path = node.store.path(segment, &facts);
        let fail_a_read = || {
            let mut reading = Reading::open(node.clone(), Location::Store(segment), facts).unwrap();
            reading.file = File::options().write(true).open(&path).unwrap();
            assert!(matches!(reading.read(READ_BYTES), Err(Fault::Disk(_))));
        };
        fail_a_read();
        assert_eq!(confirm(&node, vec![(segment, facts)]).await, []);
        assert!(notices.is_empty());

        fail_a_read();
        std::fs::write(&path, b"ROWS").unwrap();
        assert_eq!(confirm(&node, vec![(segment, facts)]).await, [segment]);
    }
}
