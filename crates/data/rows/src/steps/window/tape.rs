//! A sequence of rows of any length, in bounded memory, that is read by position.

use std::ops::Range;
use std::rc::Rc;

use crate::column::{Batch, Column, Kind};
use crate::grouping::ChunkFile;
use crate::output::Selection;
use crate::steps::Rows;
use crate::{ExecContext, JoinError, NewScratch};

pub struct Tape<'a> {
    /// With the position of each chunk's first row.
    chunks: Vec<(u64, Stored)>,
    pub rows: u64,
    pub row_bytes_max: usize,
    kinds: Vec<Kind>,
    file: Option<ChunkFile>,
    room: Room<'a>,
}

/// Where a tape may put its rows.
#[derive(Clone, Copy)]
pub struct Room<'a> {
    /// Its `memory_bytes` are for the chunks that stay in memory.
    pub context: ExecContext<'a>,
    pub new_scratch: NewScratch<'a>,
    /// The size of the others. A longer row is a chunk by itself.
    pub chunk_bytes: usize,
}

enum Stored {
    Held(Rc<Chunk>),
    Spilled(u64),
}

pub struct Chunk {
    pub positions: Range<u64>,
    batch: Batch,
    has_nulls: Vec<bool>,
}

/// It keeps the last two chunks, so it reads each chunk once if its positions mostly rise. It keeps no row that is
/// longer than a chunk, since a window may have thousands of readers.
pub struct Reader<'a> {
    pub tape: Rc<Tape<'a>>,
    recent: [Option<Rc<Chunk>>; 2],
    /// What [`Reader::seek`] has found last.
    found: u64,
}

impl<'a> Tape<'a> {
    pub fn new(kinds: Vec<Kind>, room: Room<'a>) -> Tape<'a> {
        Tape { chunks: Vec::new(), rows: 0, row_bytes_max: 0, kinds, file: None, room }
    }

    /// Appends a batch that is in memory anyway.
    pub fn hold(&mut self, batch: Batch) {
        self.row_bytes_max = self.row_bytes_max.max(batch.row_bytes_max());
        let chunk = Chunk::new(self.rows, batch);
        let first = std::mem::replace(&mut self.rows, chunk.positions.end);
        self.chunks.push((first, Stored::Held(chunk)));
    }

    pub fn push(&mut self, batch: Batch) -> Result<(), JoinError> {
        let Room { context, new_scratch, chunk_bytes } = &mut self.room;
        if let Some(rest) = context.memory_bytes.checked_sub(batch.memory_bytes()) {
            context.memory_bytes = rest;
            self.hold(batch);
            return Ok(());
        }
        self.row_bytes_max = self.row_bytes_max.max(batch.row_bytes_max());
        let file = self.file.get_or_insert_with(|| ChunkFile::new(*new_scratch, &self.kinds));
        let (mut start, mut bytes, rows) = (0, 0, batch.rows());
        for row in 0..rows {
            bytes += batch.row_bytes(row);
            if bytes >= *chunk_bytes || row + 1 == rows || batch.row_bytes(row + 1) > *chunk_bytes {
                self.chunks.push((self.rows + start as u64, Stored::Spilled(file.end)));
                file.write(&batch, start..row + 1)?;
                (start, bytes) = (row + 1, 0);
            }
        }
        self.rows += rows as u64;
        context.check()
    }

    fn load(&self, position: u64) -> Result<Rc<Chunk>, JoinError> {
        assert!(position < self.rows, "a window reads only rows that it has");
        match &self.chunks[self.chunks.partition_point(|it| it.0 <= position) - 1] {
            (_, Stored::Held(chunk)) => Ok(chunk.clone()),
            &(first, Stored::Spilled(at)) => {
                self.room.context.check()?;
                let mut batch = Batch::new(&self.kinds);
                self.file.as_ref().expect("a chunk is in it").read(at, &mut batch)?;
                Ok(Chunk::new(first, batch))
            }
        }
    }
}

impl Chunk {
    fn new(first: u64, batch: Batch) -> Rc<Chunk> {
        let has_nulls = batch.columns.iter().map(Column::has_nulls).collect();
        Rc::new(Chunk { positions: first..first + batch.rows() as u64, batch, has_nulls })
    }

    /// The number within the chunk of the row at this position.
    pub fn row(&self, position: u64) -> usize {
        (position - self.positions.start) as usize
    }

    pub fn columns(&self) -> &[Column] {
        &self.batch.columns
    }

    pub fn select<'r>(&'r self, rows: &'r [u32]) -> Rows<'r> {
        let leaves = self.columns().iter().zip(&self.has_nulls);
        let leaves = leaves.map(|(column, &has_nulls)| Some(Selection { column, has_nulls, rows }));
        Rows { count: rows.len(), leaves: leaves.collect() }
    }
}

impl<'a> Reader<'a> {
    pub fn new(tape: &Rc<Tape<'a>>) -> Reader<'a> {
        Reader { tape: tape.clone(), recent: [None, None], found: 0 }
    }

    #[inline]
    pub fn chunk(&mut self, position: u64) -> Result<Rc<Chunk>, JoinError> {
        let has_it =
            |it: &Option<Rc<Chunk>>| it.as_ref().is_some_and(|it| it.positions.contains(&position));
        if !has_it(&self.recent[0]) {
            self.recent.swap(0, 1);
            if !has_it(&self.recent[0]) {
                self.recent[0] = None;
                let chunk = self.tape.load(position)?;
                if chunk.batch.rows() == 1 && chunk.batch.row_bytes(0) > self.tape.room.chunk_bytes
                {
                    return Ok(chunk);
                }
                self.recent[0] = Some(chunk);
            }
        }
        Ok(self.recent[0].clone().expect("it has been loaded"))
    }

    /// Calls `read` with the columns that have this position, and its row in them.
    #[inline]
    pub fn row<T>(
        &mut self,
        position: u64,
        read: impl FnOnce((&[Column], usize)) -> T,
    ) -> Result<T, JoinError> {
        self.chunk(position).map(|it| read((it.columns(), it.row(position))))
    }

    /// The first position within the range that `is_reached`, as all later ones are, or else the range's end.
    /// It walks from what it found last, which is usually near.
    pub fn seek(
        &mut self,
        within: Range<u64>,
        is_reached: impl Fn((&[Column], usize)) -> bool,
    ) -> Result<u64, JoinError> {
        let mut at = self.found.clamp(within.start, within.end);
        while at > within.start && self.row(at - 1, &is_reached)? {
            at -= 1;
        }
        while at < within.end && !self.row(at, &is_reached)? {
            at += 1;
        }
        self.found = at;
        Ok(at)
    }

    /// As [`Reader::seek`], for a column of counts that never fall.
    pub fn seek_count(
        &mut self,
        within: Range<u64>,
        leaf: usize,
        count: u64,
    ) -> Result<u64, JoinError> {
        self.seek(within, |(columns, row)| columns[leaf].values.words[row] >= count)
    }

    pub fn count(&mut self, position: u64, leaf: usize) -> Result<u64, JoinError> {
        self.row(position, |(columns, row)| columns[leaf].values.words[row])
    }
}
