//! Decodes a join's blocks on demand, and adds each to the row checksum exactly once, however often
//! it is decoded.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use lazyjoin_model::{RowChecksum, Sides};

use super::JoinError;
use crate::block::{Decoder, Subject};
use crate::column::Batch;
use crate::column::hash::row_hashes;
use crate::{Content, ExecContext, ResolvedJoin};

/// The input of a join. A block is named by its index in the sorted list.
pub struct Blocks<'a> {
    pub resolved: &'a ResolvedJoin,
    /// Sorted by partition, then side, then content.
    listed: Vec<Listed>,
    /// Fetches the bytes of the block with a given index.
    read: &'a mut dyn FnMut(usize) -> io::Result<Bytes>,
    decoder: Decoder,
    pub context: ExecContext<'a>,
    /// The checksum of the rows that have been decoded so far.
    pub input_checksums: Sides<RowChecksum>,
}

struct Listed {
    subject: Subject,
    rows: u32,
    /// Blocks of keys begin with this set, because they are in no checksum.
    checksummed: bool,
}

/// The indexes of one partition's blocks. They are in the order left rows, left keys, right rows,
/// right keys.
pub struct Partition {
    pub rows: Sides<Range<usize>>,
    pub keys: Sides<Range<usize>>,
}

impl<'a> Blocks<'a> {
    pub fn new(
        resolved: &'a ResolvedJoin,
        sorted: impl Iterator<Item = (Subject, u32)>,
        read: &'a mut dyn FnMut(usize) -> io::Result<Bytes>,
        context: ExecContext<'a>,
    ) -> Blocks<'a> {
        let list = |(subject, rows): (Subject, u32)| Listed {
            subject,
            rows,
            checksummed: subject.content == Content::Keys,
        };
        let (listed, decoder) = (sorted.map(list).collect(), Decoder::default());
        Blocks { resolved, listed, read, decoder, context, input_checksums: Sides::default() }
    }

    /// The partition whose first block is at `start`.
    pub fn partition_at(&self, start: usize) -> Option<Partition> {
        let partition = self.listed.get(start)?.subject.partition;
        let find = |side, content| {
            let sought = (partition, side, content);
            let place = |it: &Listed| (it.subject.partition, it.subject.side, it.subject.content);
            self.listed.partition_point(|it| place(it) < sought)
                ..self.listed.partition_point(|it| place(it) <= sought)
        };
        Some(Partition {
            rows: Sides::from_fn(|side| find(side, Content::Rows)),
            keys: Sides::from_fn(|side| find(side, Content::Keys)),
        })
    }

    pub fn rows(&self, blocks: Range<usize>) -> u64 {
        self.listed[blocks].iter().map(|block| u64::from(block.rows)).sum()
    }

    /// The rows of the larger side among the blocks from `start` on.
    pub fn rows_from(&self, start: usize) -> u64 {
        let mut rows = Sides::<u64>::default();
        for block in self.listed[start..].iter().filter(|it| it.subject.content == Content::Rows) {
            rows[block.subject.side] += u64::from(block.rows);
        }
        rows.left.max(rows.right)
    }

    /// Appends a block's rows to `out`, and returns their row numbers there.
    pub fn append(&mut self, block: usize, out: &mut Batch) -> Result<Range<usize>, JoinError> {
        if self.context.is_cancelled() {
            return Err(JoinError::Cancelled);
        }
        let bytes = (self.read)(block).map_err(JoinError::Read)?;
        let Listed { subject, rows, checksummed } = &mut self.listed[block];
        let appended = out.rows()..out.rows() + *rows as usize;
        if self.decoder.decode(*subject, &bytes, out) != Some(appended.len()) {
            return Err(JoinError::Corrupt { side: subject.side, partition: subject.partition });
        }
        if !std::mem::replace(checksummed, true) {
            let hashes = row_hashes(&out.columns, appended.clone()).into_iter();
            self.input_checksums[subject.side] +=
                hashes.map(|hash_sum| RowChecksum { rows: 1, hash_sum }).sum();
        }
        Ok(appended)
    }

    pub fn decode(&mut self, block: usize) -> Result<Batch, JoinError> {
        let Subject { side, content, .. } = self.listed[block].subject;
        let mut batch = Batch::new(self.resolved.kinds(side, content));
        self.append(block, &mut batch).map(|_| batch)
    }

    /// Decodes any of `blocks` that the join did not need, so that the checksum covers them too.
    pub fn checksum_unread(&mut self, blocks: Range<usize>) -> Result<(), JoinError> {
        for block in blocks {
            if !self.listed[block].checksummed {
                self.decode(block)?;
            }
        }
        Ok(())
    }
}
