//! Reads a table's file from start to end, and checks it against its checksum. A stored segment
//! whose bytes are wrong is taken out of service. All calls block.

use std::fs::{File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lazyjoin_model::{Checksum, FileStats, Location};
use lazyjoin_protocol::{Fault, is_io_error};
use lazyjoin_rows::{CHUNK_BYTES, Checksummer, ChunkSums, DiskFile};

use crate::disk::read_fault;
use crate::input::OpenFile;
use crate::input_checks::report_unreadable;
use crate::input_stamp::InputStamp;
use crate::node::{Node, Notice};
use crate::store::StoredCopy;
use crate::sums::Bookmark;

pub const READ_BYTES: usize = 256 << 10;

const PREFETCH_BYTES: u64 = 1 << 20;

pub struct CheckedReader {
    node: Arc<Node>,
    location: Location,
    stats: FileStats,
    /// For an input file it is the real path, which only [`lazyjoin_rows::open_real_file`] may open.
    pub path: PathBuf,
    pub file: OpenFile,
    inode: u64,
    unread: u64,
    checksummer: Checksummer,
    proof: Option<Arc<ChunkSums>>,
}

impl CheckedReader {
    /// An attached file is read from its managed copy if this worker has one, since the user's own may
    /// have changed.
    pub fn open(
        node: Arc<Node>,
        location: Location,
        stats: FileStats,
    ) -> Result<CheckedReader, Fault> {
        let Location::Input(path) = &location else { return Self::open_at(node, location, stats) };
        let open_managed = || {
            let mut copies = node.store.inventory.managed_copies(path, &stats).into_iter();
            copies.find_map(|it| Self::open_at(node.clone(), Location::Store(it), stats).ok())
        };
        let open_own = || Self::open_at(node.clone(), location.clone(), stats);
        open_managed().map_or_else(open_own, Ok).or_else(|fault| {
            // A scan can reach a worker that has just started before the leader has had its store listed.
            node.store.list_once();
            open_managed().ok_or(fault)
        })
    }

    fn open_at(
        node: Arc<Node>,
        location: Location,
        stats: FileStats,
    ) -> Result<CheckedReader, Fault> {
        let (file, path) = match &location {
            Location::Input(relative) => {
                let opened =
                    OpenFile::of_input(&node, relative, |node, fault| node.mount.explain(fault));
                if matches!(&opened, Err(fault @ Fault::Disk(_)) if *fault != cancellation()) {
                    report_unreadable(&node, relative);
                }
                opened?
            }
            Location::Store(segment) => {
                let path = node.store.path(*segment, &stats);
                // Only a regular file is opened, because opening a named pipe would hang.
                let opened = path.metadata().map_err(read_fault).and_then(|metadata| {
                    let file = metadata.is_file().then(|| File::open(&path));
                    file.ok_or(Fault::Missing)?.map_err(read_fault)
                });
                if opened.is_err() {
                    // This does nothing if `stats` are not those of a file that this worker has had.
                    node.store.inventory.check(StoredCopy::new(*segment, &stats));
                }
                (OpenFile::of(opened?).map_err(read_fault)?, path)
            }
            Location::Object(_) => return Err(Fault::Missing),
        };
        let metadata = file.metadata.clone();
        let (inode, unread, checksummer) = (metadata.ino(), stats.bytes, Checksummer::new());
        let reader = CheckedReader {
            node,
            location,
            stats,
            path,
            file,
            inode,
            unread,
            checksummer,
            proof: None,
        };
        if metadata.len() == stats.bytes {
            Ok(reader)
        } else {
            Err(reader.report_damaged(Fault::Changed))
        }
    }

    /// Skips the file's first `bytes`. If there are any, it cannot be verified.
    pub fn after(mut self, bytes: u64) -> CheckedReader {
        self.unread -= bytes;
        self
    }

    /// With the file's checksums, no read returns a byte before its whole chunk has been checked.
    pub fn proven_by(self, proof: Option<Arc<ChunkSums>>) -> CheckedReader {
        CheckedReader { proof, ..self }
    }

    pub fn is_at_end(&self) -> bool {
        self.unread == 0
    }

    pub fn read(&mut self, bytes_max: usize) -> Result<Vec<u8>, Fault> {
        let start = self.stats.bytes - self.unread;
        let range = start..start + self.unread.min(bytes_max as u64);
        self.prefetch(&range);
        let bytes = self.read_at(range)?;
        self.unread -= bytes.len() as u64;
        self.checksummer.update(&bytes);
        Ok(bytes)
    }

    /// Hashes a little more of the file. Readers that do so, at once or in turn, go on from where the furthest is.
    pub fn hash_on(&mut self) -> Result<(), Fault> {
        self.read(READ_BYTES)?;
        let bytes = self.stats.bytes - self.unread;
        if bytes.is_multiple_of(CHUNK_BYTES) || self.is_at_end() {
            let file = (self.stats.checksum, InputStamp::of(&self.file.metadata));
            let own = Bookmark { file, bytes, checksummer: std::mem::take(&mut self.checksummer) };
            let furthest = self.node.sums.furthest(own, self.is_at_end());
            self.unread = self.stats.bytes - furthest.bytes;
            self.checksummer = furthest.checksummer;
        }
        Ok(())
    }

    /// Has the kernel fetch the next stretch in one request, if this read enters it.
    /// Its own read-ahead may be as small as 128 KiB, and a transfer's buffer is no larger.
    fn prefetch(&self, read: &Range<u64>) {
        let stretch = read.start.next_multiple_of(PREFETCH_BYTES);
        if stretch < read.end {
            self.file.request(stretch..stretch + 2 * PREFETCH_BYTES);
        }
    }

    /// Reads from anywhere. Without a [proof](CheckedReader::proven_by), it leaves the checking to the caller.
    pub fn read_at(&self, range: Range<u64>) -> Result<Vec<u8>, Fault> {
        let Some(sums) = &self.proof else { return self.read_unchecked(range) };
        let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
        for index in range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES) {
            let start = index * CHUNK_BYTES;
            let end = self.stats.bytes.min(start + CHUNK_BYTES);
            let chunk = self.read_unchecked(start..end)?;
            if !sums.matches_chunk(index, &chunk) {
                return Err(self.report_damaged(Fault::Changed));
            }
            let within = |position: u64| (position.clamp(start, end) - start) as usize;
            bytes.extend_from_slice(&chunk[within(range.start)..within(range.end)]);
        }
        Ok(bytes)
    }

    fn read_unchecked(&self, range: Range<u64>) -> Result<Vec<u8>, Fault> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let fill = || self.file.fill(&mut bytes, range.start);
        let read = match self.location {
            Location::Input(_) => self.node.disk.count_input(fill),
            _ => self.node.disk.watch(fill),
        };
        self.node.disk.note_bytes(bytes.len());
        read.map(|()| bytes).map_err(|error| self.failed(error))
    }

    /// Reads whatever is left, and compares the whole file's checksum with the expected one.
    pub fn verify(&mut self, cancelled: &AtomicBool) -> Result<ChunkSums, Fault> {
        while !self.is_at_end() {
            if cancelled.load(Ordering::Relaxed) {
                return Err(cancellation());
            }
            self.read(READ_BYTES)?;
        }
        let sums = std::mem::take(&mut self.checksummer).finish();
        let is_intact = sums.checksum() == self.stats.checksum;
        if is_intact { Ok(sums) } else { Err(self.report_damaged(Fault::Changed)) }
    }

    /// Takes a stored segment out of service, or reports an input. Returns the fault that showed the damage.
    pub fn report_damaged(&self, fault: Fault) -> Fault {
        match &self.location {
            Location::Store(segment) => {
                let copy = StoredCopy::new(*segment, &self.stats);
                self.node.store.inventory.set_aside(copy, self.inode)
            }
            Location::Input(path) => {
                report_changed_input(&self.node, path, self.stats.checksum, &self.file.metadata)
            }
            Location::Object(_) => {}
        }
        fault
    }

    /// An I/O error may be temporary, and this may be the last copy, so the file is only marked as
    /// suspect. The scrub decides whether it is lost.
    fn failed(&self, error: io::Error) -> Fault {
        match (read_fault(error), &self.location) {
            (Fault::Changed, _) => self.report_damaged(Fault::Changed),
            (fault, &Location::Store(segment)) => {
                self.node.store.inventory.mark_suspect(StoredCopy::new(segment, &self.stats));
                fault
            }
            (Fault::Disk(reason), Location::Input(path)) if is_io_error(&reason) => {
                report_unreadable(&self.node, path);
                Fault::Disk(reason)
            }
            (fault, _) => fault,
        }
    }
}

/// The file at `path` has turned out not to have this checksum.
pub fn report_changed_input(node: &Node, path: &str, checksum: Checksum, file: &Metadata) {
    if node.descriptions.disprove(path, checksum) {
        let (store, shared) = (node.store.clone(), node.descriptions.clone());
        let (path, stamp) = (path.to_owned(), InputStamp::of(file));
        node.disk.file_ops.detach(move || shared.erase(&store, &path, stamp));
    }
    node.notices.send(Notice::InputDiffers(path.into(), checksum)).ok();
}

/// The error that cancelled work returns. Nobody is left to receive it.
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
            (Connections::new(Security::insecure(), None, 1), tokio::runtime::Handle::current());
        let node = Node::new(
            budget,
            disk.into(),
            lazyjoin_model::Tenure::Ephemeral,
            None,
            connections,
            reporter,
            runtime,
        );
        let node = Arc::new(node.unwrap());

        let mut checksummer = Checksummer::new();
        checksummer.update(b"rows");
        let checksum = checksummer.finish().checksum();
        let stats = FileStats { bytes: 4, checksum, ..FileStats::default() };
        let segment = SegmentId { job: JobId(1), serial: 1 };
        let mut draft = Draft::create(node.store.clone()).unwrap();
        draft.write_all(b"rows").unwrap();
        draft.commit(segment, &stats).unwrap();

        // Even a confirmation that reads nothing takes a step for each copy.
        let watch = crate::waits::InputWatch::default();
        assert_eq!(confirm(&node, vec![(segment, stats)], &watch).await, Ok(vec![]));
        assert!(watch.take_advance());

        let path = node.store.path(segment, &stats);
        let fail_a_read = || {
            let mut reader =
                CheckedReader::open(node.clone(), Location::Store(segment), stats).unwrap();
            reader.file = OpenFile::of(File::options().write(true).open(&path).unwrap()).unwrap();
            assert!(matches!(reader.read(READ_BYTES), Err(Fault::Disk(_))));
        };
        fail_a_read();
        assert_eq!(confirm(&node, vec![(segment, stats)], &Default::default()).await, Ok(vec![]));
        assert!(notices.is_empty());

        fail_a_read();
        std::fs::write(&path, b"ROWS").unwrap();
        assert_eq!(
            confirm(&node, vec![(segment, stats)], &Default::default()).await,
            Ok(vec![segment])
        );
    }
}
