//! Where a receiver keeps the blocks of its tasks until they are joined.
//!
//! Each task has one [`Spool`], to which all of its pulls append. Blocks arrive in memory. When the
//! memory for blocks is full, one spool writes what it holds as a single extent, sorted by partition.
//! The join goes through the partitions in order, so it reads each extent from start to end, and
//! takes all of a partition's blocks from it in one read, however small they are.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use lazyjoin_budget::Space;
use lazyjoin_model::{KIB, MIB, Side};
use lazyjoin_protocol::Fault;
use lazyjoin_rows::{BlockHandle, ReadAt, StoredBlock};

use crate::disk::Disk;
use crate::pool::lock;
use crate::quota::{Quota, Reservation};
use crate::runs::Runs;
use crate::scratch::{Extent, Scratch};
use crate::traffic::Counters;
use crate::uncopied::Uncopied;

/// Blocks are kept in pieces of at most this size, so that a huge block needs no huge buffer.
const PIECE_BYTES: u32 = 16 << 10;
/// Pieces are packed into slabs of up to this size. As many small allocations, their freed memory would
/// stay resident, and break the bound on the worker's memory.
const SLAB_BYTES_MAX: usize = 256 << 10;
/// A block of this size is as good as a slab.
const UNCOPIED_BYTES_MIN: u64 = 64 * KIB;
/// Pulls wait while a spool is spilled, so one spill must not take long.
const SPILL_BYTES_MAX: u64 = 64 * MIB;
const READ_BYTES_MAX: u64 = 512 * KIB;

/// The memory and scratch that all spools share.
pub struct Spools {
    pub memory: Quota,
    /// It borrows from `memory`.
    pub uncopied: Uncopied,
    /// Bounds the blocks that are arriving in one buffer, which cannot be spilled until they are whole.
    arriving: Quota,
    scratch: Scratch,
    /// One partition of one split cannot be cut, and with a popular key it is nearly all of the split.
    /// So blocks that have filled their own scratch go on in what the runs have left.
    runs: Arc<Runs>,
    disk: Arc<Disk>,
    /// In the order in which their tasks arrived.
    open: Mutex<Vec<Weak<Spool>>>,
    /// Held during a spill. Pulls that find the memory full queue here, and most then find room.
    spilling: tokio::sync::Mutex<()>,
}

/// The blocks of one task. Dropping it and its handles frees them, and never blocks.
pub struct Spool {
    spools: Arc<Spools>,
    counters: Counters,
    /// Whether its blocks are those of [`lazyjoin_rows::index`].
    pub is_indexed: AtomicBool,
    /// Never held across a read or a write.
    state: Mutex<State>,
}

struct State {
    pieces: Vec<Piece>,
    extents: Vec<Arc<Extent>>,
    /// The unused end of the newest slab.
    slab: BytesMut,
    /// For the pieces that are in memory.
    held: Reservation,
    /// For the list of pieces, and the handles that point into it.
    bookkeeping: Reservation,
    /// When the last piece arrived, or `None` once the task is fetched.
    appended_at: Option<Instant>,
    read_buffer: Option<ReadBuffer>,
}

struct Piece {
    partition: u32,
    side: Side,
    bytes: u32,
    place: Place,
}

#[derive(Clone)]
enum Place {
    /// The piece has not arrived yet, or its pull failed.
    Nowhere,
    /// The piece is the start of these bytes, which may go on to the end of its block.
    Memory(Bytes),
    /// `extent` is a position in [`State::extents`]. The pieces of the same partition and side
    /// follow this one up to `group_end`.
    Scratch { extent: u32, offset: u32, group_end: u32 },
}

/// The bytes that the last read from scratch fetched, of which the join will next want the rest.
struct ReadBuffer {
    extent: u32,
    offset: u32,
    bytes: Bytes,
    _memory: Reservation,
}

/// Finds the bytes of one block.
#[derive(Clone)]
pub struct Handle {
    spool: Arc<Spool>,
    /// The block's pieces follow each other in the spool's list.
    pub first_piece: u32,
    bytes: u32,
}

/// Adds the blocks of one pull to a spool. If it is dropped unfinished, they are discarded.
pub struct SpoolWriter {
    spool: Arc<Spool>,
    blocks: Vec<StoredBlock<Handle>>,
    /// The piece that is arriving, and its bytes so far.
    piece: usize,
    buffer: Vec<u8>,
    /// Present if `buffer` collects the whole block instead.
    whole: Option<[Reservation; 2]>,
    lacking_bytes: u32,
}

impl Spools {
    pub fn new(space: Space, runs: Arc<Runs>, disk: Arc<Disk>) -> Spools {
        let memory = Quota::new(space.memory_bytes);
        Spools {
            uncopied: Uncopied::new(memory.clone()),
            memory,
            arriving: Quota::new(space.memory_bytes / 4),
            scratch: Scratch::new("blocks", space.scratch_bytes, disk.clone()),
            runs,
            disk,
            open: Mutex::default(),
            spilling: Default::default(),
        }
    }

    pub fn scratch_quota(&self) -> &Quota {
        &self.scratch.quota
    }

    /// An empty spool, whose spills count in `counters`.
    pub fn open(self: &Arc<Self>, counters: Counters) -> Arc<Spool> {
        let state = Mutex::new(State {
            pieces: Vec::new(),
            extents: Vec::new(),
            slab: BytesMut::new(),
            held: self.memory.charge(0),
            bookkeeping: self.memory.charge(0),
            appended_at: Some(Instant::now()),
            read_buffer: None,
        });
        let spool =
            Arc::new(Spool { spools: self.clone(), counters, is_indexed: false.into(), state });
        let mut open = lock(&self.open);
        open.retain(|other| other.strong_count() > 0);
        open.push(Arc::downgrade(&spool));
        spool
    }

    /// Spills until the memory for blocks is within its quota, or holds too little to be worth it.
    async fn make_room(&self) -> Result<(), Fault> {
        if self.memory.is_exceeded() {
            self.uncopied.make_room();
        }
        while self.memory.is_exceeded() {
            let _spilling = self.spilling.lock().await;
            let Some(spool) = self.choose_to_spill() else { break };
            self.disk.streams.run(move || spool.spill()).await?;
        }
        Ok(())
    }

    /// Prefers the task that has gone longest without a block, since it waits for the scan or for a
    /// slow sender. But if fetched tasks have nearly all the memory, that would be a tiny write, and
    /// the fetched task that is last in line for a join is spilled instead.
    fn choose_to_spill(&self) -> Option<Arc<Spool>> {
        let (mut idlest, mut last_fetched) = (None::<(Instant, Arc<Spool>)>, None);
        let (mut fetching_bytes, mut held_bytes) = (0, 0);
        for spool in lock(&self.open).iter().filter_map(Weak::upgrade) {
            let state = lock(&spool.state);
            let (bytes, appended_at) = (state.held.bytes() as u64, state.appended_at);
            drop(state);
            held_bytes += bytes;
            match appended_at {
                _ if bytes == 0 => {}
                None => last_fetched = Some(spool),
                Some(at) => {
                    fetching_bytes += bytes;
                    idlest = idlest.filter(|(earlier, _)| *earlier <= at).or(Some((at, spool)));
                }
            }
        }
        let worthwhile_bytes = self.memory.bytes_max() / 4;
        if !self.memory.is_exceeded() || held_bytes <= worthwhile_bytes {
            return None;
        }
        let idlest = idlest.map(|(_, spool)| spool);
        if fetching_bytes >= worthwhile_bytes { idlest } else { last_fetched }
    }
}

impl Spool {
    /// No more blocks will come.
    pub fn mark_fetched(&self) {
        lock(&self.state).appended_at = None;
    }

    /// Moves pieces from memory to one new extent, in the order in which the join reads them. Blocks.
    fn spill(&self) -> Result<(), Fault> {
        let mut held = Vec::new();
        for (position, piece) in lock(&self.state).pieces.iter().enumerate() {
            if let Place::Memory(bytes) = &piece.place {
                held.push((
                    (piece.partition, piece.side),
                    position,
                    bytes.slice(..piece.bytes as usize),
                ));
            }
        }
        held.sort_unstable_by_key(|&(group, position, _)| (group, position));
        let scratch = match self.spools.scratch.free_bytes() >= PIECE_BYTES.into() {
            true => &self.spools.scratch,
            false => self.spools.runs.lend_scratch(self.spools.memory.bytes_max()),
        };
        let (bytes_max, mut bytes) = (scratch.free_bytes().min(SPILL_BYTES_MAX), 0);
        // The first piece is always tried, so that a full scratch is reported.
        held.retain(|(.., piece)| {
            bytes += piece.len() as u64;
            bytes <= bytes_max || bytes == piece.len() as u64
        });
        let parts = Vec::from_iter(held.iter().map(|(.., piece)| piece));
        let written = scratch.write(&parts, &self.counters)?;

        let mut state = lock(&self.state);
        let (extent, mut offset) = (state.extents.len() as u32, 0);
        state.extents.push(Arc::new(written));
        state.slab = BytesMut::new();
        for group in held.chunk_by(|one, next| one.0 == next.0) {
            let group_end = offset + group.iter().map(|(.., it)| it.len() as u32).sum::<u32>();
            for (_, position, piece) in group {
                state.move_from_memory(*position, Place::Scratch { extent, offset, group_end });
                offset += piece.len() as u32;
            }
        }
        Ok(())
    }

    /// Blocks if the piece is on scratch, and was not read together with the one before.
    fn read_piece(&self, position: usize) -> io::Result<Bytes> {
        let mut state = lock(&self.state);
        let Piece { bytes, place, .. } = &state.pieces[position];
        let (length, extent, offset, group_end) = match place.clone() {
            Place::Nowhere => unreachable!("only a whole pull has handles"),
            Place::Memory(rest) => return Ok(rest.slice(..*bytes as usize)),
            Place::Scratch { extent, offset, group_end } => (*bytes, extent, offset, group_end),
        };
        let has_piece = |it: &ReadBuffer| {
            let end = it.offset + it.bytes.len() as u32;
            it.extent == extent && it.offset <= offset && offset + length <= end
        };
        let buffer = match state.read_buffer.take().filter(has_piece) {
            Some(buffer) => buffer,
            None => {
                let source = state.extents[extent as usize].clone();
                drop(state);
                let mut bytes = vec![0; READ_BYTES_MAX.min((group_end - offset).into()) as usize];
                let _memory = self.spools.memory.charge(bytes.len() as u64);
                source.read_exact_at(&mut bytes, offset.into())?;
                state = lock(&self.state);
                ReadBuffer { extent, offset, bytes: bytes.into(), _memory }
            }
        };
        let start = (offset - buffer.offset) as usize;
        let piece = buffer.bytes.slice(start..start + length as usize);
        state.read_buffer = Some(buffer).filter(|it| start + piece.len() < it.bytes.len());
        Ok(piece)
    }
}

impl State {
    /// Does nothing unless the piece is in memory.
    fn move_from_memory(&mut self, position: usize, place: Place) {
        let piece = &mut self.pieces[position];
        if matches!(piece.place, Place::Memory(_)) {
            piece.place = place;
            self.held.resize(self.held.bytes() as u64 - u64::from(piece.bytes));
        }
    }
}

impl SpoolWriter {
    pub fn new(spool: Arc<Spool>) -> SpoolWriter {
        SpoolWriter {
            spool,
            blocks: Vec::new(),
            piece: 0,
            buffer: Vec::new(),
            whole: None,
            lacking_bytes: 0,
        }
    }

    /// How many bytes of the last block have yet to be appended.
    pub fn lacking_bytes(&self) -> usize {
        self.lacking_bytes as usize
    }

    /// Starts a block, whose `handle` is its length.
    pub fn begin(&mut self, block: StoredBlock<u32>) {
        assert_eq!(self.lacking_bytes, 0, "a block begins inside another");
        let StoredBlock { side, content, partition, rows, handle: bytes } = block;
        let mut state = lock(&self.spool.state);
        (self.piece, self.lacking_bytes) = (state.pieces.len(), bytes);
        state.pieces.extend((0..bytes).step_by(PIECE_BYTES as usize).map(|start| Piece {
            partition,
            side,
            bytes: PIECE_BYTES.min(bytes - start),
            place: Place::Nowhere,
        }));
        let entry_bytes = size_of::<Piece>() + size_of::<StoredBlock<Handle>>();
        let bookkeeping_bytes = state.pieces.capacity() * entry_bytes;
        state.bookkeeping.resize(bookkeeping_bytes as u64);
        let handle = Handle { spool: self.spool.clone(), first_piece: self.piece as u32, bytes };
        self.blocks.push(StoredBlock { side, content, partition, rows, handle });
    }

    /// Adds the next bytes of the last block, and waits for a spill if memory is full.
    pub async fn append(&mut self, mut bytes: &[u8]) -> Result<(), Fault> {
        assert!(bytes.len() <= self.lacking_bytes(), "a block is longer than its header says");
        let (spools, lacking_bytes) = (&self.spool.spools, u64::from(self.lacking_bytes));
        if self.whole.is_none()
            && self.lacks_usual_block()
            && let Some(arriving) = spools.arriving.reserve(lacking_bytes)
        {
            self.whole = Some([arriving, spools.memory.charge(lacking_bytes)]);
            spools.make_room().await?;
            self.buffer.reserve_exact(lacking_bytes as usize);
        }
        if self.whole.is_some() {
            self.buffer.extend_from_slice(bytes);
            self.lacking_bytes -= bytes.len() as u32;
            if self.lacking_bytes == 0 {
                let block = std::mem::take(&mut self.buffer);
                self.whole = None;
                self.add_block(block.into()).await?;
            }
            return Ok(());
        }
        while !bytes.is_empty() {
            let piece_bytes = (self.buffer.len() + self.lacking_bytes()).min(PIECE_BYTES as usize);
            let (now, later) = bytes.split_at(bytes.len().min(piece_bytes - self.buffer.len()));
            (bytes, self.lacking_bytes) = (later, self.lacking_bytes - now.len() as u32);
            if now.len() < piece_bytes {
                self.buffer.reserve_exact(piece_bytes - self.buffer.len());
                self.buffer.extend_from_slice(now);
            }
            if now.len() == piece_bytes {
                self.add_piece(now).await?;
            } else if self.buffer.len() == piece_bytes {
                let piece = std::mem::take(&mut self.buffer);
                self.add_piece(&piece).await?;
            }
        }
        Ok(())
    }

    /// The same, but a whole block of the usual size is kept where it is.
    pub async fn take(&mut self, bytes: Bytes) -> Result<(), Fault> {
        if !self.lacks_usual_block() || bytes.len() != self.lacking_bytes() || self.whole.is_some()
        {
            return self.append(&bytes).await;
        }
        self.lacking_bytes = 0;
        self.add_block(bytes).await
    }

    /// Whether no byte of the last block has come, and it is best kept in one buffer.
    fn lacks_usual_block(&self) -> bool {
        let bytes_max = self.spool.spools.memory.bytes_max() / 16;
        self.blocks.last().is_some_and(|block| block.handle.bytes == self.lacking_bytes)
            && (UNCOPIED_BYTES_MIN..=bytes_max).contains(&self.lacking_bytes.into())
    }

    async fn add_block(&mut self, bytes: Bytes) -> Result<(), Fault> {
        {
            let mut state = lock(&self.spool.state);
            state.held.absorb(self.spool.spools.memory.charge(bytes.len() as u64));
            let starts = (0..bytes.len()).step_by(PIECE_BYTES as usize);
            for (piece, start) in state.pieces[self.piece..].iter_mut().zip(starts) {
                piece.place = Place::Memory(bytes.slice(start..));
            }
            state.appended_at = Some(Instant::now());
        }
        self.spool.spools.make_room().await
    }

    pub fn finish(mut self) -> Vec<StoredBlock<Handle>> {
        assert_eq!(self.lacking_bytes, 0, "the last block is not whole");
        std::mem::take(&mut self.blocks)
    }

    async fn add_piece(&mut self, piece: &[u8]) -> Result<(), Fault> {
        let held_bytes = {
            let mut state = lock(&self.spool.state);
            state.held.absorb(self.spool.spools.memory.charge(piece.len() as u64));
            if state.slab.capacity() < piece.len() {
                // Slabs grow with the spool, so that the unused end is a small part of what it holds.
                let slab_bytes =
                    (state.held.bytes() / 8).min(SLAB_BYTES_MAX).next_multiple_of(piece.len());
                state.slab = BytesMut::with_capacity(slab_bytes.max(piece.len()));
            }
            state.slab.extend_from_slice(piece);
            state.pieces[self.piece].place = Place::Memory(state.slab.split().freeze());
            state.appended_at = Some(Instant::now());
            state.held.bytes()
        };
        self.piece += 1;
        // A block this large is one huge row. It would push every other task out of memory, and the
        // join that copies it needs all the memory that it can get.
        let is_huge = |block: &StoredBlock<Handle>| {
            block.handle.bytes() > self.spool.spools.memory.bytes_max() / 2
        };
        if held_bytes >= SLAB_BYTES_MAX && self.blocks.last().is_some_and(is_huge) {
            let spool = self.spool.clone();
            // If scratch is full, memory may still have room.
            self.spool.spools.disk.streams.run(move || spool.spill()).await.ok();
        }
        self.spool.spools.make_room().await
    }
}

impl Drop for SpoolWriter {
    /// What was spilled of a failed pull stays on scratch until the task ends.
    fn drop(&mut self) {
        let mut state = lock(&self.spool.state);
        for position in self.blocks.iter().flat_map(|block| block.handle.pieces()) {
            state.move_from_memory(position, Place::Nowhere);
        }
    }
}

impl Handle {
    fn pieces(&self) -> std::ops::Range<usize> {
        self.first_piece as usize..(self.first_piece + self.bytes.div_ceil(PIECE_BYTES)) as usize
    }
}

/// Whether each piece follows the one before it on scratch.
fn lie_together(pieces: &[Piece]) -> bool {
    let start = |piece: &Piece| match piece.place {
        Place::Scratch { extent, offset, .. } => Some((extent, offset)),
        _ => None,
    };
    pieces.array_windows().all(|[one, next]| {
        start(one).is_some_and(|(extent, offset)| start(next) == Some((extent, offset + one.bytes)))
    })
}

impl BlockHandle for Handle {
    fn bytes(&self) -> u64 {
        self.bytes.into()
    }

    fn is_indexed(&self) -> bool {
        self.spool.is_indexed.load(Ordering::Relaxed)
    }

    /// Blocks if the bytes are on scratch.
    fn read(&self) -> io::Result<Bytes> {
        if self.pieces().len() == 1 {
            return self.spool.read_piece(self.first_piece as usize);
        }
        let state = lock(&self.spool.state);
        let pieces = &state.pieces[self.pieces()];
        match pieces[0].place {
            Place::Memory(ref bytes) if bytes.len() == self.bytes as usize => {
                return Ok(bytes.clone());
            }
            Place::Scratch { extent, offset, .. }
                if self.bytes() >= UNCOPIED_BYTES_MIN && lie_together(pieces) =>
            {
                let source = state.extents[extent as usize].clone();
                drop(state);
                let mut block = vec![0; self.bytes as usize];
                return source.read_exact_at(&mut block, offset.into()).map(|()| block.into());
            }
            _ => drop(state),
        }
        let mut block = Vec::with_capacity(self.bytes as usize);
        for position in self.pieces() {
            block.extend_from_slice(&self.spool.read_piece(position)?);
        }
        Ok(block.into())
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_rows::Content;

    use super::*;

    fn spools(memory_bytes: u64, scratch_bytes: u64) -> (tempfile::TempDir, Arc<Spools>) {
        spools_beside_runs(Space { memory_bytes, scratch_bytes }, 0)
    }

    fn spools_beside_runs(space: Space, runs_bytes: u64) -> (tempfile::TempDir, Arc<Spools>) {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(Disk::new(folder.path().into()));
        let mut budget = lazyjoin_budget::Budget::new(16 * MIB, 0, 1);
        budget.runs.scratch_bytes = runs_bytes;
        let runs = Arc::new(Runs::new(&budget, disk.clone()));
        (folder, Arc::new(Spools::new(space, runs, disk)))
    }

    fn contents(partition: u32, bytes: u32) -> Vec<u8> {
        (0..bytes).map(|at| (at % 251 + partition) as u8).collect()
    }

    /// Appends one block of `bytes` for each of four partitions.
    async fn pull(spool: &Arc<Spool>, bytes: u32) -> Result<SpoolWriter, Fault> {
        let (mut writer, side, content) =
            (SpoolWriter::new(spool.clone()), Side::Left, Content::Rows);
        for partition in 0..4 {
            writer.begin(StoredBlock { side, content, partition, rows: 1, handle: bytes });
            for part in contents(partition, bytes).chunks(50_000) {
                writer.append(part).await?;
                assert!(!spool.spools.memory.is_exceeded());
            }
        }
        Ok(writer)
    }

    #[tokio::test]
    async fn the_task_that_waits_is_spilled_and_every_block_reads_back() {
        let (_folder, spools) = spools(MIB, 10 * MIB);
        let [waiting, active] = [(); 2].map(|()| spools.open(Counters::default()));
        let mut blocks = Vec::new();
        for (spool, bytes) in
            [(&waiting, 300_000), (&waiting, 7), (&waiting, 90_000), (&active, 200_000)]
        {
            blocks.extend(pull(spool, bytes).await.unwrap().finish());
        }
        assert_eq!(active.counters.total().spilled_bytes, 0);
        assert_eq!(lock(&waiting.state).extents.len(), 2);
        for StoredBlock { partition, handle, .. } in blocks.iter().chain(blocks.iter().rev()) {
            assert!(handle.read().unwrap() == contents(*partition, handle.bytes));
        }
        drop((waiting, active, blocks));
        assert_eq!((spools.memory.used_bytes(), spools.scratch.free_bytes()), (0, 10 * MIB));
    }

    #[tokio::test]
    async fn blocks_that_were_not_copied_read_back_from_memory_and_from_scratch() {
        let (_folder, spools) = spools(2 * MIB, 10 * MIB);
        let spool = spools.open(Counters::default());
        let (mut writer, side, content) =
            (SpoolWriter::new(spool.clone()), Side::Left, Content::Rows);
        for partition in 0..30 {
            writer.begin(StoredBlock { side, content, partition, rows: 1, handle: 100_000 });
            for part in contents(partition, 100_000).chunks(100_000 >> (partition % 3)) {
                writer.take(part.to_vec().into()).await.unwrap();
                assert!(!spools.memory.is_exceeded());
            }
        }
        assert!((1..3_000_000).contains(&spool.counters.total().spilled_bytes));
        for StoredBlock { partition, handle, .. } in writer.finish() {
            assert!(handle.read().unwrap() == contents(partition, 100_000));
        }
    }

    #[tokio::test]
    async fn blocks_go_on_in_the_scratch_of_the_runs_and_give_it_back() {
        let space = Space { memory_bytes: MIB, scratch_bytes: MIB };
        let (_folder, spools) = spools_beside_runs(space, 3 * MIB);
        let spool = spools.open(Counters::default());
        let blocks = pull(&spool, 1_000_000).await.unwrap().finish();
        for StoredBlock { partition, handle, .. } in &blocks {
            assert!(handle.read().unwrap() == contents(*partition, handle.bytes));
        }
        assert_eq!(pull(&spool, 500_000).await.err(), Some(Fault::ScratchFull));
        drop((spool, blocks));
        assert_eq!(spools.runs.lend_scratch(0).free_bytes(), 3 * MIB);
    }

    #[tokio::test]
    async fn a_failed_pull_frees_its_memory_and_a_full_scratch_fails_the_pull() {
        let (_folder, spools) = spools(MIB, MIB);
        let spool = spools.open(Counters::default());
        drop(pull(&spool, 200_000).await.unwrap());
        assert_eq!(lock(&spool.state).held.bytes(), 0);
        assert_eq!(pull(&spool, 600_000).await.err(), Some(Fault::ScratchFull));
    }
}
