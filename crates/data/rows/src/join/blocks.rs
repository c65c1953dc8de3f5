//! Decodes a join's blocks on demand, and adds each to the row checksum exactly once, however often
//! it is decoded.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use lazyjoin_model::{RowChecksum, Side, Sides};

use super::JoinError;
use super::reduced::Reduced;
use crate::block::{Decoder, Subject};
use crate::column::hash::row_hashes;
use crate::column::{Batch, VisitRows};
use crate::indexed::{WantedKeys, gather};
use crate::{Content, ExecContext, ResolvedJoin};

/// The input of a join. A block is named by its index in the sorted list.
pub struct Blocks<'a> {
    pub resolved: &'a ResolvedJoin,
    /// Sorted by partition, then side, then content.
    listed: Vec<Listed>,
    /// So many of those were pulled. Any others were made for the present partition.
    pulled: usize,
    /// Where each side's made blocks begin in the list, and their rows.
    made: Sides<Option<(usize, Reduced)>>,
    /// Fetches the bytes of the block with a given index.
    read: &'a mut dyn FnMut(usize) -> io::Result<Bytes>,
    decoder: Decoder,
    wanted: Option<Wanted>,
    pub context: ExecContext<'a>,
    /// The checksum of the rows that have been decoded so far.
    pub input_checksums: Sides<RowChecksum>,
}

/// The keys for which the present partition's indexed blocks are read.
struct Wanted {
    keys: WantedKeys,
    /// The blocks of the other side whose keys are yet to be added.
    unseen: Range<usize>,
}

struct Listed {
    subject: Subject,
    rows: u32,
    is_indexed: bool,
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
        sorted: impl Iterator<Item = (Subject, u32, bool)>,
        read: &'a mut dyn FnMut(usize) -> io::Result<Bytes>,
        context: ExecContext<'a>,
    ) -> Blocks<'a> {
        let list = |(subject, rows, is_indexed): (Subject, u32, bool)| Listed {
            is_indexed,
            subject,
            rows,
            checksummed: subject.content == Content::Keys,
        };
        let (listed, decoder) = (Vec::from_iter(sorted.map(list)), Decoder::default());
        Blocks {
            resolved,
            pulled: listed.len(),
            made: Sides::default(),
            listed,
            read,
            decoder,
            wanted: None,
            context,
            input_checksums: Sides::default(),
        }
    }

    /// Begins the partition whose first block is at `start`.
    pub fn partition_at(&mut self, start: usize) -> Option<Partition> {
        self.listed.truncate(self.pulled);
        self.made = Sides::default();
        let partition = self.find_partition(start)?;
        let has_indexed =
            |&side: &Side| self.listed[partition.rows[side].clone()].iter().any(|it| it.is_indexed);
        self.wanted = Side::BOTH.into_iter().find(has_indexed).map(|side| {
            let unseen = partition.rows[side.other()].clone();
            Wanted { keys: WantedKeys::for_rows(self.rows(unseen.clone())), unseen }
        });
        Some(partition)
    }

    /// Lists new blocks of one side until the partition ends, and returns their indexes.
    pub fn add(&mut self, side: Side, reduced: Reduced) -> Range<usize> {
        let (start, subject) =
            (self.listed.len(), Subject { side, content: Content::Rows, partition: 0 });
        let list = |rows| Listed { subject, rows, is_indexed: false, checksummed: true };
        self.listed.extend(reduced.rows().into_iter().map(list));
        self.made[side] = Some((start, reduced));
        start..self.listed.len()
    }

    /// The memory of the blocks that were added.
    pub fn held_bytes(&self) -> usize {
        Side::BOTH.into_iter().flat_map(|side| &self.made[side]).map(|it| it.1.memory_bytes()).sum()
    }

    fn find_partition(&self, start: usize) -> Option<Partition> {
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
        for block in self.listed[..self.pulled]
            .iter()
            .skip(start)
            .filter(|it| it.subject.content == Content::Rows)
        {
            rows[block.subject.side] += u64::from(block.rows);
        }
        rows.left.max(rows.right)
    }

    /// Appends a block's rows to `out`, and returns their row numbers there.
    pub fn append(&mut self, block: usize, out: &mut Batch) -> Result<Range<usize>, JoinError> {
        let start = out.rows();
        self.append_visiting(block, out, &mut |_, _| ()).map(|()| start..out.rows())
    }

    /// The same, and `visit` sees each of those rows once.
    pub fn append_visiting(
        &mut self,
        block: usize,
        out: &mut Batch,
        visit: VisitRows<'_>,
    ) -> Result<(), JoinError> {
        self.context.check()?;
        let start = out.rows();
        if let Some((first, reduced)) = &self.made[self.listed[block].subject.side]
            && block >= *first
        {
            reduced.append(block - first, out)?;
            visit(out, start..out.rows());
            return Ok(());
        }
        if self.listed[block].is_indexed {
            return self.gather(block, out).map(|rows| visit(out, rows));
        }
        let bytes = (self.read)(block).map_err(JoinError::Read)?;
        let Listed { subject, rows, checksummed, .. } = &mut self.listed[block];
        let is_new = !std::mem::replace(checksummed, true);
        let (checksum, keys) = (&mut self.input_checksums[subject.side], self.resolved.keys());
        let mut wanted = self.wanted.as_mut().filter(|it| it.unseen.clone().next() == Some(block));
        let visit = &mut |batch: &mut Batch, rows: Range<usize>| {
            if is_new {
                let hashes = row_hashes(&batch.columns, rows.clone()).into_iter();
                *checksum += RowChecksum {
                    rows: rows.len() as u64,
                    hash_sum: hashes.fold(0, u64::wrapping_add),
                };
            }
            wanted.iter_mut().for_each(|wanted| wanted.keys.insert(batch, keys, rows.clone()));
            visit(batch, rows);
        };
        if self.decoder.decode_visiting(*subject, &bytes, out, visit) != Some(*rows as usize) {
            return Err(JoinError::Corrupt { side: subject.side, partition: subject.partition });
        }
        wanted.into_iter().for_each(|wanted| wanted.unseen.start += 1);
        Ok(())
    }

    /// Appends those rows of an indexed block that may have a match. The join has usually built on the
    /// other side already, and otherwise that is decoded once more.
    fn gather(&mut self, block: usize, out: &mut Batch) -> Result<Range<usize>, JoinError> {
        for other in self.wanted.as_ref().map_or(0..0, |wanted| wanted.unseen.clone()) {
            self.decode(other)?;
        }
        let (bytes, start) = ((self.read)(block).map_err(JoinError::Read)?, out.rows());
        let Listed { subject, rows, checksummed, .. } = &mut self.listed[block];
        let wanted = &self.wanted.as_ref().expect("its partition has begun").keys;
        let checksum = gather(&bytes, *rows as usize, wanted, out)
            .ok_or(JoinError::Corrupt { side: subject.side, partition: subject.partition })?;
        if !std::mem::replace(checksummed, true) {
            self.input_checksums[subject.side] += checksum;
        }
        Ok(start..out.rows())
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
