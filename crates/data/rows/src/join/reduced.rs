//! Makes new blocks of one side of a partition, with only the first rows of each group. The join then
//! reads those in place of the blocks that were pulled.

use std::ops::Range;

use super::{Blocks, JoinError};
use crate::block::BLOCK_BYTES_MAX;
use crate::column::Batch;
use crate::grouping::{ChunkFile, FirstRows, FirstsBuffer};
use crate::{ExecContext, NewScratch};

pub enum Reduced {
    /// One block.
    Held(Batch),
    /// The chunks of each block, and its number of rows.
    Spilled(ChunkFile, Vec<(Range<u64>, u32)>),
}

impl Reduced {
    /// It works in `memory_bytes`, and keeps at most `held_bytes_max` of them.
    pub fn of(
        (blocks, unread): (&mut Blocks<'_>, Range<usize>),
        kept: &FirstRows,
        (memory_bytes, held_bytes_max): (usize, usize),
        new_scratch: NewScratch<'_>,
    ) -> Result<Reduced, JoinError> {
        let context = ExecContext { memory_bytes, ..blocks.context };
        let mut buffer = FirstsBuffer::new(kept, context, new_scratch);
        buffer.expect(blocks.rows(unread.clone()) as usize);
        for block in unread {
            buffer.settle()?;
            blocks.append(block, &mut buffer.batch)?;
        }
        let (mut file, mut made) = (ChunkFile::new(new_scratch, &kept.kinds), Vec::new());
        let mut block_bytes = usize::MAX;
        let mut spill = |batch: &Batch| {
            let mut start = 0;
            for row in 0..batch.rows() {
                if block_bytes >= BLOCK_BYTES_MAX / 4 {
                    made.push((file.end..file.end, 0));
                    block_bytes = 0;
                }
                block_bytes += batch.row_bytes(row);
                if block_bytes >= BLOCK_BYTES_MAX / 4 || row + 1 == batch.rows() {
                    let rows = std::mem::replace(&mut start, row + 1)..row + 1;
                    context.check().and_then(|()| file.write(batch, rows.clone()))?;
                    let (chunks, count) = made.last_mut().expect("a block has begun");
                    (chunks.end, *count) = (file.end, *count + rows.len() as u32);
                }
            }
            Ok(())
        };
        match buffer.finish(&mut spill)? {
            Some(batch) if batch.memory_bytes() <= held_bytes_max => {
                return Ok(Reduced::Held(batch));
            }
            Some(batch) => spill(&batch)?,
            None => {}
        }
        Ok(Reduced::Spilled(file, made))
    }

    /// The rows of each block.
    pub fn rows(&self) -> Vec<u32> {
        match self {
            Reduced::Held(batch) => vec![batch.rows() as u32],
            Reduced::Spilled(_, blocks) => blocks.iter().map(|&(_, rows)| rows).collect(),
        }
    }

    pub fn append(&self, block: usize, out: &mut Batch) -> Result<(), JoinError> {
        match self {
            Reduced::Held(batch) => out.clone_from(batch),
            Reduced::Spilled(file, blocks) => {
                let mut unread = blocks[block].0.clone();
                while !unread.is_empty() {
                    unread.start = file.read(unread.start, out)?;
                }
            }
        }
        Ok(())
    }

    pub fn memory_bytes(&self) -> usize {
        if let Reduced::Held(batch) = self { batch.memory_bytes() } else { 0 }
    }
}
