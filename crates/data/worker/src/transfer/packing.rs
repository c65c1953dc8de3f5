//! Both ends of a second copy whose pages are [packed](PackablePage), which spends idle processors to spare a
//! slow link.
//!
//! A segment is sent so at most once, and only by the process that wrote it. So if its checksum comes out
//! wrong, the next try gets the file as it is.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use lazyjoin_model::FileStats;
use lazyjoin_rows::PackablePage;

use crate::bugs::contained;
use crate::node::Node;
use crate::pool::lock;
use crate::quota::Reservation;

/// Over all segments. That is about a MiB, and enough for 16 of 2 GB.
const PAGES_MAX: usize = 16 << 10;

/// The packable pages of the segments that have not been copied yet, by their checksums, the oldest first.
#[derive(Default)]
pub struct Packables(Mutex<VecDeque<(FileStats, Vec<PackablePage>)>>);

/// Is given a file's bytes in order, and says what to send for them.
pub struct Packer {
    node: Arc<Node>,
    /// Those that have not been passed.
    pages: VecDeque<PackablePage>,
    offset: u64,
    /// The first of those pages so far, once it has begun.
    frame: Option<(Vec<u8>, Reservation)>,
}

/// What is sent for some bytes of a file.
pub struct Part {
    pub bytes: Bytes,
    /// Unless it is zero, they are a packed page.
    pub saved_bytes: u32,
    _memory: Option<Reservation>,
}

/// A packed page that is arriving.
pub struct Arriving {
    packed: Vec<u8>,
    bytes: usize,
    frame_bytes: usize,
    _memory: Reservation,
}

impl Packables {
    pub fn insert(&self, stats: FileStats, pages: Vec<PackablePage>) {
        let mut segments = lock(&self.0);
        segments.extend((!pages.is_empty()).then_some((stats, pages)));
        let mut count: usize = segments.iter().map(|(_, pages)| pages.len()).sum();
        while let Some((_, oldest)) = segments.pop_front_if(|_| count > PAGES_MAX) {
            count -= oldest.len();
        }
    }

    fn take(&self, stats: FileStats) -> Vec<PackablePage> {
        let mut segments = lock(&self.0);
        let position = segments.iter().position(|it| it.0 == stats);
        position.and_then(|it| segments.remove(it)).map_or(Vec::new(), |(_, pages)| pages)
    }
}

impl Packer {
    /// It packs nothing unless that `is_wanted`.
    pub fn new(node: Arc<Node>, stats: FileStats, is_wanted: bool) -> Packer {
        let mut pages = node.packables.take(stats);
        pages.retain(|_| is_wanted);
        Packer { node, pages: pages.into(), offset: 0, frame: None }
    }

    /// Takes some first of `bytes`, which are not empty. The part is empty while a page is incomplete.
    pub async fn next(&mut self, bytes: &mut Bytes) -> Part {
        let page = self.pages.front().map_or(u64::MAX..u64::MAX, |it| it.frame.clone());
        if self.offset == page.start {
            let is_idle = !self.node.connections.is_short_of_processors();
            let memory = self.node.buffers.reserve(page.end - page.start).filter(|_| is_idle);
            self.frame = memory.map(|it| (Vec::with_capacity(it.bytes()), it));
        }
        let end = if self.offset < page.start { page.start } else { page.end };
        let taken = bytes.split_to((end - self.offset).min(bytes.len() as u64) as usize);
        self.offset += taken.len() as u64;
        let finished = self.pages.pop_front_if(|_| self.offset == page.end);
        let Some((frame, _)) = &mut self.frame else { return Part::plain(taken, None) };
        frame.extend_from_slice(&taken);
        let Some((page, (frame, memory))) = finished.and_then(|it| Some((it, self.frame.take()?)))
        else {
            return Part::plain(Bytes::new(), None);
        };
        let pack = move || match contained(|| Ok(page.pack(&frame))) {
            Ok(Some(packed)) => {
                let saved_bytes = (frame.len() - packed.len()) as u32;
                Part { bytes: packed.into(), saved_bytes, _memory: Some(memory) }
            }
            _ => Part::plain(frame.into(), Some(memory)),
        };
        self.node.merges.run(pack).await
    }
}

impl Part {
    fn plain(bytes: Bytes, _memory: Option<Reservation>) -> Part {
        Part { bytes, saved_bytes: 0, _memory }
    }
}

impl Arriving {
    /// Returns `None` if no page has such sizes.
    pub fn new(node: &Node, bytes: u32, saved_bytes: u32) -> Option<Arriving> {
        let (bytes, frame_bytes) = (bytes as usize, bytes as usize + saved_bytes as usize);
        (frame_bytes <= PackablePage::FRAME_BYTES_MAX).then(|| {
            let _memory = node.buffers.charge(frame_bytes as u64);
            Arriving { packed: Vec::with_capacity(bytes), bytes, frame_bytes, _memory }
        })
    }

    /// Returns whether no more is due.
    pub fn append(&mut self, bytes: &[u8]) -> bool {
        self.packed.extend_from_slice(bytes);
        self.packed.len() >= self.bytes
    }

    /// The bytes of the file, or `None` if those that came make no such page.
    pub async fn unpack(&mut self, node: &Node) -> Option<Vec<u8>> {
        let packed = std::mem::take(&mut self.packed);
        let frame = node.merges.run(move || contained(|| Ok(PackablePage::unpack(&packed)))).await;
        frame.ok().flatten().filter(|it| it.len() == self.frame_bytes)
    }
}
