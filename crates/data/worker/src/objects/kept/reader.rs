//! Reads an object from what this worker keeps of it, and downloads and keeps the rest.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use lazyjoin_model::{KIB, Side, StageKind};
use lazyjoin_protocol::session::{JobDescriptor, Scan};
use lazyjoin_rows::{FileError, RangeSink, ReadAt, Remote};

use super::shelves::{Role, Use};
use super::stretch::{Stretch, StretchWriter};
use crate::compute::Steps;
use crate::node::Node;
use crate::objects::download::STEP_BYTES;
use crate::pool::lock;

const READ_BYTES: u64 = 128 * KIB;

type Sink<'a> = &'a mut dyn FnMut(&[u8]) -> Result<(), FileError>;

pub struct KeptObject {
    node: Arc<Node>,
    download: Rc<dyn Remote>,
    used: Use,
    steps: Steps,
    /// The stretch that was read last.
    open: RefCell<Option<(Arc<Stretch>, File)>>,
    buffer: RefCell<Vec<u8>>,
}

impl KeptObject {
    /// Returns `download` itself, unless the job keeps what the scan reads. Blocks.
    pub fn around(
        download: Rc<dyn Remote>,
        node: &Arc<Node>,
        job: &JobDescriptor,
        scan: &Scan,
        steps: &Steps,
    ) -> Rc<dyn Remote> {
        let Some(used) = use_of(job, scan) else { return download };
        if lock(&node.objects.kept).is_empty() {
            super::review(node);
        }
        lock(&node.objects.kept).begin(used);
        let (node, steps, (open, buffer)) = (node.clone(), steps.clone(), Default::default());
        Rc::new(KeptObject { node, download, used, steps, open, buffer })
    }

    fn read<'a>(
        &self,
        stretch: Arc<Stretch>,
        range: Range<u64>,
        buffer: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        let mut open = self.open.borrow_mut();
        let same = open.take().filter(|(it, _)| Arc::ptr_eq(it, &stretch));
        let file = same.map(|(_, file)| file).or_else(|| stretch.open().ok())?;
        let (stretch, file) = open.insert((stretch, file));
        stretch.read(file, range, buffer)
    }

    /// A disk that fails or is full only keeps nothing.
    fn download(&self, ranges: &[Range<u64>], sink: &mut RangeSink) -> Result<(), FileError> {
        let Node { disk, objects, .. } = &*self.node;
        let mut writers = Vec::from_iter(ranges.iter().map(|range| (range.start, None)));
        self.download.fetch_each(ranges, &mut |at, bytes| {
            let (range, (position, writer)) = (ranges[at].clone(), &mut writers[at]);
            if *position == range.start && lock(&objects.kept).has_room(range.end - range.start) {
                *writer = StretchWriter::create(disk, self.used.key, range.clone()).ok();
            }
            *position += bytes.len() as u64;
            writer.take_if(|it| it.append(bytes).is_err());
            let whole = writer.take_if(|_| *position == range.end);
            if let Some(Ok(stretch)) = whole.map(StretchWriter::finish) {
                lock(&objects.kept).insert(self.used, range, stretch.into());
            }
            sink(at, bytes)
        })
    }
}

impl Remote for KeptObject {
    fn bytes(&self) -> u64 {
        self.download.bytes()
    }

    fn is_near(&self, mut range: Range<u64>) -> bool {
        let kept = lock(&self.node.objects.kept);
        while !range.is_empty()
            && let (Some(_), end) = kept.find(self.used.key, range.clone())
        {
            range.start = end;
        }
        range.is_empty()
    }

    fn fetch(&self, mut range: Range<u64>, sink: Sink) -> Result<(), FileError> {
        let (kept, mut buffer) = (&self.node.objects.kept, self.buffer.borrow_mut());
        while !range.is_empty() {
            let shelves = lock(kept);
            let (stretch, end) = shelves.find(self.used.key, range.clone());
            let stretch = stretch.cloned();
            drop(shelves);
            let Some(stretch) = stretch else {
                let missing = std::mem::replace(&mut range.start, end)..end;
                self.download(&[missing], &mut |_, bytes| sink(bytes))?;
                continue;
            };
            let end = end.min(range.start + READ_BYTES);
            match self.read(stretch, range.start..end, &mut buffer) {
                Some(bytes) => sink(bytes)?,
                None => {
                    lock(kept).remove(self.used.key);
                    return self.download.fetch(range, sink);
                }
            }
            // A download would have taken these steps, and the leader compares two scans by them.
            self.steps.fetch_add(end / STEP_BYTES - range.start / STEP_BYTES, Ordering::Relaxed);
            range.start = end;
        }
        Ok(())
    }

    fn fetch_each(&self, ranges: &[Range<u64>], sink: &mut RangeSink) -> Result<(), FileError> {
        let is_missing = |(_, range): &(usize, Range<u64>)| {
            let kept = lock(&self.node.objects.kept);
            matches!(kept.find(self.used.key, range.clone()), (None, end) if end == range.end)
        };
        let (missing, others): (Vec<_>, Vec<_>) =
            ranges.iter().cloned().enumerate().partition(is_missing);
        let (positions, missing): (Vec<_>, Vec<_>) = missing.into_iter().unzip();
        self.download(&missing, &mut |at, bytes| sink(positions[at], bytes))?;
        others.into_iter().try_for_each(|(at, range)| self.fetch(range, &mut |it| sink(at, it)))
    }

    fn connections(&self) -> usize {
        self.download.connections()
    }

    fn prefetch_bytes_max(&self) -> u64 {
        self.download.prefetch_bytes_max()
    }

    fn spill(&self, bytes: &[u8]) -> io::Result<Box<dyn ReadAt>> {
        self.download.spill(bytes)
    }
}

fn use_of(job: &JobDescriptor, scan: &Scan) -> Option<Use> {
    let (plan, side) = (&job.stage.as_ref()?.plan, scan.split.side);
    let key = plan.kept_key(&scan.location, scan.stats)?;
    let (role, is_pass) = match plan.kind {
        StageKind::Strike => (Role::Result, true),
        StageKind::Tally if side == Side::Right => (Role::Index, true),
        StageKind::Tally => (Role::Small, true),
        StageKind::Lists if side == Side::Right => return None,
        StageKind::Lists => (Role::Maps, true),
        StageKind::Map(_) if side == Side::Right => (Role::Result, false),
        StageKind::Map(input) => (if input == plan.big { Role::Big } else { Role::Small }, false),
        StageKind::Lookup(_) => return None,
        StageKind::Users | StageKind::Repeated => (Role::Small, false),
        StageKind::Compare if side == Side::Right => (Role::Result, false),
        StageKind::Print | StageKind::Compare => (Role::Big, false),
        _ if scan.is_result => (Role::Result, false),
        _ if side == plan.big => (Role::Big, scan.only_dirty),
        _ => (Role::Small, false),
    };
    let (shelf, seed) = ((plan.hints.target, role), plan.classes.seed);
    let (pass, at) = (is_pass.then_some(job.job), Instant::now());
    Some(Use { key, part: scan.part, shelf, seed, pass, at })
}
