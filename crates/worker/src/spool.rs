//! The blocks of one pull, kept end to end. The size of a stash has nothing to do with theirs, so
//! tiny blocks make large writes, and a huge block needs no huge buffer.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use lazyjoin_model::KIB;
use lazyjoin_protocol::Fault;
use lazyjoin_rows::{BlockHandle, ReadAt, StoredBlock};

use crate::node::Node;
use crate::quota::Reservation;
use crate::scratch::Stash;
use crate::traffic::Counters;

const STASH_BYTES: u64 = 128 * KIB;

/// Where a block's bytes are.
#[derive(Clone)]
pub struct Handle {
    spool: Arc<Spool>,
    offset: u64,
    bytes: u32,
}

struct Spool {
    /// Each with the offset at which it ends.
    stashes: Vec<(u64, Stash)>,
    _bookkeeping: Reservation,
}

pub struct SpoolWriter<'a> {
    node: &'a Arc<Node>,
    counters: &'a Counters,
    blocks: Vec<StoredBlock<(u64, u32)>>,
    stashes: Vec<(u64, Stash)>,
    buffer: Vec<u8>,
    room: Reservation,
    /// The bytes appended, and the bytes that the blocks begun so far should have.
    appended: u64,
    promised: u64,
}

impl<'a> SpoolWriter<'a> {
    pub fn new(node: &'a Arc<Node>, counters: &'a Counters) -> Self {
        let (blocks, stashes, buffer) = Default::default();
        let room = node.buffers.buffer(STASH_BYTES);
        SpoolWriter { node, counters, blocks, stashes, buffer, room, appended: 0, promised: 0 }
    }

    /// How many bytes the last block still lacks.
    pub fn lacking(&self) -> u64 {
        self.promised - self.appended
    }

    /// Starts a block, whose handle is its length.
    pub fn begin(&mut self, block: StoredBlock<u32>) {
        assert_eq!(self.lacking(), 0, "a block begins inside another");
        let bytes = block.handle;
        self.blocks.push(with_handle(&block, (self.promised, bytes)));
        self.promised += u64::from(bytes);
    }

    pub async fn append(&mut self, mut bytes: &[u8]) -> Result<(), Fault> {
        assert!(bytes.len() as u64 <= self.lacking(), "a block is longer than its header says");
        while !bytes.is_empty() {
            let (now, later) =
                bytes.split_at(bytes.len().min(self.room.bytes() - self.buffer.len()));
            self.buffer.reserve_exact(self.room.bytes() - self.buffer.len());
            self.buffer.extend_from_slice(now);
            self.appended += now.len() as u64;
            bytes = later;
            if self.buffer.len() == self.room.bytes() {
                self.stash().await?;
            }
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Vec<StoredBlock<Handle>>, Fault> {
        assert_eq!(self.lacking(), 0, "the last block is not whole");
        // A copy, because an allocator may not give back the unused end of a shrunk buffer.
        self.buffer = self.buffer.clone();
        if !self.buffer.is_empty() {
            self.stash().await?;
        }
        self.stashes.shrink_to_fit();
        let bookkeeping =
            self.blocks.len() * size_of::<StoredBlock<Handle>>() + size_of_val(&self.stashes[..]);
        let _bookkeeping = self.node.blocks.memory.charge(bookkeeping as u64);
        let spool = Arc::new(Spool { stashes: self.stashes, _bookkeeping });
        let stored = |block: &StoredBlock<(u64, u32)>| {
            let (offset, bytes) = block.handle;
            with_handle(block, Handle { spool: spool.clone(), offset, bytes })
        };
        Ok(self.blocks.iter().map(stored).collect())
    }

    async fn stash(&mut self) -> Result<(), Fault> {
        let stash = match self.node.blocks.hold(std::mem::take(&mut self.buffer)) {
            Ok(stash) => stash,
            Err(bytes) => {
                let (node, counters) = (self.node.clone(), self.counters.clone());
                self.node.disk.streams.run(move || node.blocks.spill(&bytes, &counters)).await?
            }
        };
        self.stashes.push((self.appended, stash));
        Ok(())
    }
}

fn with_handle<A, B>(block: &StoredBlock<A>, handle: B) -> StoredBlock<B> {
    let StoredBlock { side, content, partition, rows, .. } = *block;
    StoredBlock { side, content, partition, rows, handle }
}

impl BlockHandle for Handle {
    fn bytes(&self) -> u64 {
        self.bytes.into()
    }

    /// Blocks if the bytes are on scratch.
    fn read(&self) -> io::Result<Bytes> {
        let stashes = &self.spool.stashes;
        let mut block = vec![0; self.bytes as usize];
        let (mut rest, mut offset) = (&mut block[..], self.offset);
        while !rest.is_empty() {
            let index = stashes.partition_point(|&(end, _)| end <= offset);
            let start = index.checked_sub(1).map_or(0, |before| stashes[before].0);
            let (end, stash) = &stashes[index];
            let (now, later) = rest.split_at_mut(rest.len().min((end - offset) as usize));
            stash.read_exact_at(now, offset - start)?;
            (rest, offset) = (later, *end);
        }
        Ok(block.into())
    }
}
