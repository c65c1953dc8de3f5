//! The file of a scan, made ready for `lazyjoin-rows` to read.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lazyjoin_model::Location;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::Scan;
use lazyjoin_rows::{ChunkSums, FileError, Origin, Remote, Split, Stow};

use super::Steps;
use crate::disk::read_fault;
use crate::node::Node;
use crate::objects::Download;
use crate::reading::{READ_BYTES, Reading};
use crate::traffic::Counters;

pub enum Opened {
    Disk(Box<Reading>, Arc<ChunkSums>),
    Remote(Rc<dyn Remote>),
}

impl Opened {
    pub fn of(
        node: &Arc<Node>,
        scan: &Scan,
        cancelled: &Arc<AtomicBool>,
        steps: &Steps,
    ) -> Result<Opened, Fault> {
        steps.store(1, Ordering::Relaxed);
        if let Location::Object(object) = &scan.location {
            return Ok(Opened::Remote(Download::of(
                node,
                object,
                scan.facts.bytes,
                cancelled,
                steps,
            )));
        }
        let mut reading = Reading::open(node.clone(), scan.location.clone(), scan.facts)?;
        let sums = match node.sums.get(scan.facts.checksum) {
            Some(sums) => sums,
            None => {
                while !reading.is_at_end() && !cancelled.load(Ordering::Relaxed) {
                    reading.read(READ_BYTES)?;
                    steps.fetch_add(1, Ordering::Relaxed);
                }
                node.sums.insert(reading.verify(cancelled)?)
            }
        };
        // A second scan finds the sums known, and must not seem to be behind the first.
        steps.store(1 + scan.facts.bytes.div_ceil(READ_BYTES as u64), Ordering::Relaxed);
        Ok(Opened::Disk(Box::new(reading), sums))
    }

    pub fn split<'a>(&'a self, scan: &'a Scan, stow: &'a Stow) -> Split<'a> {
        let origin = match self {
            Opened::Disk(reading, sums) => Origin::Disk { path: &reading.path, sums },
            Opened::Remote(remote) => Origin::Remote(remote),
        };
        Split { id: scan.split, origin, part: scan.part, labels: &scan.labels, stow }
    }

    pub fn condemn(&self) -> Fault {
        match self {
            Opened::Disk(reading, _) => reading.condemn(Fault::Changed),
            Opened::Remote(_) => Fault::Changed,
        }
    }
}

pub fn stow(node: &Arc<Node>, counters: Counters) -> Stow {
    let node = node.clone();
    Rc::new(move |bytes| node.runs.shelve(bytes, &counters))
}

pub fn file_fault(error: FileError) -> Fault {
    match error {
        FileError::Io(error) => error.downcast().unwrap_or_else(read_fault),
        FileError::Changed => Fault::Changed,
        FileError::Predicate(error) => Fault::Predicate(error.to_string()),
        error => Fault::Unreadable(error.to_string()),
    }
}
