//! Opens the file of a scan for `lazyjoin-rows`, and gives it a place to spill Parquet pages.

use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lazyjoin_model::Location;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{JobDescriptor, Scan};
use lazyjoin_rows::{ChunkSums, FileError, Origin, PageSpiller, ReadAt, Remote, SpillPages, Split};

use super::Steps;
use super::isolation::Input;
use crate::disk::read_fault;
use crate::node::Node;
use crate::objects::{Download, KeptObject};
use crate::quota::{Quota, Reservation};
use crate::reader::{CheckedReader, READ_BYTES, cancellation};
use crate::traffic::Counters;

pub enum ScanFile {
    Disk(Box<CheckedReader>, Arc<ChunkSums>),
    Remote(Rc<dyn Remote>),
}

impl ScanFile {
    /// A local file whose chunk checksums are not cached is first read whole, to compute them.
    pub fn of(
        node: &Arc<Node>,
        scan: &Scan,
        cancelled: &Arc<AtomicBool>,
        steps: &Steps,
    ) -> Result<ScanFile, Fault> {
        steps.store(1, Ordering::Relaxed);
        if let Location::Object(object) = &scan.location {
            return Ok(ScanFile::Remote(Download::of(
                node,
                object,
                scan.stats.bytes,
                cancelled,
                steps,
            )));
        }
        let mut reader = CheckedReader::open(node.clone(), scan.location.clone(), scan.stats)?;
        let sums = match node.sums.get(scan.stats.checksum) {
            Some(sums) => sums,
            None => {
                while !reader.is_at_end() && !cancelled.load(Ordering::Relaxed) {
                    reader.read(READ_BYTES)?;
                    steps.fetch_add(1, Ordering::Relaxed);
                }
                node.sums.insert(reader.verify(cancelled)?)
            }
        };
        // A second scan finds the checksums cached. It is credited with the same steps, or the leader
        // would see no progress until it had caught up with the first.
        steps.store(1 + scan.stats.bytes.div_ceil(READ_BYTES as u64), Ordering::Relaxed);
        Ok(ScanFile::Disk(Box::new(reader), sums))
    }

    /// Reads an object through what this worker keeps of it, if the job is a refresh.
    pub fn kept(self, node: &Arc<Node>, job: &JobDescriptor, scan: &Scan, steps: &Steps) -> Self {
        match self {
            ScanFile::Remote(it) => {
                ScanFile::Remote(KeptObject::around(it, node, job, scan, steps))
            }
            local => local,
        }
    }

    pub fn split<'a>(&'a self, scan: &'a Scan, page_spiller: &'a PageSpiller) -> Split<'a> {
        let origin = match self {
            ScanFile::Disk(reader, sums) => Origin::Disk { file: &reader.file, sums },
            ScanFile::Remote(remote) => Origin::Remote(remote),
        };
        split_of(scan, origin, page_spiller)
    }

    pub fn input(&self) -> Input<'_> {
        match self {
            ScanFile::Disk(reader, sums) => Input::Disk(&reader.path, Some(sums)),
            ScanFile::Remote(remote) => Input::Remote(remote),
        }
    }

    pub fn report_damaged(&self) -> Fault {
        match self {
            ScanFile::Disk(reader, _) => reader.report_damaged(Fault::Changed),
            ScanFile::Remote(_) => Fault::Changed,
        }
    }
}

pub fn split_of<'a>(
    scan: &'a Scan,
    origin: Origin<'a>,
    page_spiller: &'a PageSpiller,
) -> Split<'a> {
    Split {
        id: scan.split,
        origin,
        part: scan.part,
        partition_values: &scan.partition_values,
        deletes: &scan.deletes,
        page_spiller,
        test: None,
        guide: None,
        is_result: scan.is_result,
    }
}

/// Spills pages to the runs' scratch. If that is full, some stay in memory, and beyond those the scan
/// fails when it reads them back. It is tried again with more room, unless its own pages have taken
/// most of the room that there can be.
pub fn page_spiller(node: &Arc<Node>, counters: Counters) -> PageSpiller {
    let room_bytes =
        node.current_budget().runs.scratch_bytes.saturating_add(node.held_pages.bytes_max());
    Rc::new(ScanSpills { node: node.clone(), own: Quota::new(room_bytes / 4 * 3), counters })
}

struct ScanSpills {
    node: Arc<Node>,
    /// The slabs of this scan.
    own: Quota,
    counters: Counters,
}

impl SpillPages for ScanSpills {
    fn spill(&self, bytes: Vec<u8>) -> Box<dyn ReadAt> {
        let ScanSpills { node, own, counters } = self;
        let _own = own.charge(bytes.len() as u64);
        let fault = match node.runs.spill(&bytes, counters) {
            Ok(extent) => return Box::new(Slab { bytes: extent, _own, _memory: None }),
            Err(fault) => fault,
        };
        match node.held_pages.reserve(bytes.len() as u64) {
            _memory @ Some(_) => Box::new(Slab { bytes, _own, _memory }),
            None if fault == Fault::ScratchFull && own.is_exceeded() => {
                Box::new(Unstored(Fault::Unreadable(format!(
                    "its pages and dictionaries need more room than the {} MiB that --scratch has for them",
                    node.current_budget().runs.scratch_bytes >> 20
                ))))
            }
            None => Box::new(Unstored(fault)),
        }
    }

    fn may_park(&self, bytes: usize) -> bool {
        self.node.runs.has_room_to_spare(bytes as u64)
    }

    fn park(&self, page: &[u8]) -> Option<Box<dyn ReadAt>> {
        Some(Box::new(self.node.runs.spill(page, &self.counters).ok()?))
    }
}

/// A part of a spilled page, on scratch or in memory.
struct Slab<T> {
    bytes: T,
    /// Counts it among those of its scan.
    _own: Reservation,
    _memory: Option<Reservation>,
}

impl<T: ReadAt> ReadAt for Slab<T> {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.bytes.read_exact_at(buffer, offset)
    }
}

/// Stands for bytes that could be kept nowhere. Reading them fails for that reason.
pub struct Unstored(pub Fault);

impl ReadAt for Unstored {
    fn read_exact_at(&self, _: &mut [u8], _: u64) -> io::Result<()> {
        Err(io::Error::other(self.0.clone()))
    }
}

pub fn file_fault(error: FileError) -> Fault {
    match error {
        FileError::Io(error) => error.downcast().unwrap_or_else(read_fault),
        FileError::Changed => Fault::Changed,
        FileError::Cancelled => cancellation(),
        FileError::Predicate(error) => Fault::Predicate(error.to_string()),
        FileError::Unfit(reason) => Fault::Unfit(reason),
        error => Fault::Unreadable(error.to_string()),
    }
}
