//! Collects encoded rows as they come, and sorts them into a run.

use lazyjoin_model::{Side, Span};

use super::codec::Encoder;
use super::{CHECKSUM_BYTES, Granule, LONG_ROW_BYTES, Run, checksum};
use crate::bits::put_varint;
use crate::column::{Batch, reserve};
use crate::input::BATCH_ROWS_MAX;
use crate::{Content, Shape};

/// A merge reads whole granules for what may be a few rows, and the index has an entry for each.
const GRANULE_BYTES_MIN: usize = 1 << 10;
const GRANULE_BYTES_USUAL: usize = 4 << 10;
const GRANULE_BYTES_MAX: usize = 8 << 10;
const GRANULES: usize = 2048;
const GRANULES_OF_SHORT_RUN: usize = 384;

const ROW_WINDOW_BYTES: usize = 96;

/// The most that a cell takes besides its rows.
const CELL_BYTES_MAX: usize = 10;

/// Codecs stay in memory, and those of wide tables are large. So one serves further runs until it has
/// encoded this many times its own size.
const CODEC_USE_MIN: usize = 256;

pub struct RunBuilder<'a> {
    keep: Span,
    shape: &'a Shape,
    of: (Side, Content),
    dictionary_bytes_max: usize,
    encoder: Option<Encoder>,
    /// The bytes of the earlier runs that `encoder` has served.
    served_bytes: usize,
    /// What its codec takes, with the dictionaries if they are its own.
    codec_bytes: usize,
    /// Rows up to the last of `bounds`, and then anything. It serves one run after another.
    encoded: Vec<u8>,
    partitions: Vec<u32>,
    /// Row `n` lies between bounds `n` and `n + 1`.
    bounds: Vec<u32>,
}

impl<'a> RunBuilder<'a> {
    pub fn new(
        shape: &'a Shape,
        of: (Side, Content),
        keep: Span,
        dictionary_bytes_max: usize,
    ) -> RunBuilder<'a> {
        let (encoded, partitions) = (Vec::new(), Vec::new());
        RunBuilder {
            keep,
            shape,
            of,
            codec_bytes: 0,
            dictionary_bytes_max,
            encoder: None,
            served_bytes: 0,
            encoded,
            partitions,
            bounds: vec![0],
        }
    }

    /// Takes a row for each of `partitions`, and tells `note` the size of all that have one.
    pub fn push(
        &mut self,
        batch: &Batch,
        partitions: &[Option<u32>],
        mut note: impl FnMut(u32, usize),
    ) {
        let encoder = self.encoder.get_or_insert_with(|| {
            let (dictionaries, are_new) =
                self.shape.dictionaries().suited_to(self.of, batch, self.dictionary_bytes_max);
            let own_bytes = if are_new { dictionaries.memory_bytes() } else { 0 };
            let encoder = Encoder::learn(batch, dictionaries);
            self.codec_bytes = encoder.codec.memory_bytes() + own_bytes;
            encoder
        });
        reserve(&mut self.partitions, partitions.len());
        reserve(&mut self.bounds, partitions.len());
        let mut end = self.bounds[self.partitions.len()] as usize;
        encoder.encode(batch, partitions.len(), (&mut self.encoded, end), |row, bytes| {
            let Some(partition) = partitions[row] else { return false };
            note(partition, bytes);
            let kept = self.keep.contains(partition);
            if kept {
                end += bytes;
                self.partitions.push(partition);
                self.bounds.push(end as u32);
            }
            kept
        });
    }

    /// Allows for growing by a quarter, once a batch of `batch_bytes` might not fit.
    pub fn memory_bytes(&self, batch_bytes: usize) -> usize {
        let grown = |capacity: usize, wanted: usize| {
            capacity + if wanted > capacity { capacity / 4 } else { 0 }
        };
        let rows_max = self.partitions.len() + BATCH_ROWS_MAX;
        grown(self.encoded.capacity(), self.row_bytes() + batch_bytes)
            + 8 * grown(self.partitions.capacity(), rows_max)
    }

    /// Gives up the room that earlier runs needed.
    pub fn shrink(&mut self) {
        self.encoded.truncate(self.row_bytes());
        self.encoded.shrink_to_fit();
        self.partitions.shrink_to_fit();
        self.bounds.shrink_to_fit();
    }

    fn row_bytes(&self) -> usize {
        self.bounds[self.partitions.len()] as usize
    }

    /// What [`RunBuilder::finish`] would take on top of that.
    pub fn finishing_bytes(&self) -> usize {
        self.run_bytes_max()
            + size_of::<Row>() * self.partitions.len()
            + 4 * self.keep.len() as usize
    }

    /// The rows pushed since the last call, if there are any.
    pub fn finish(&mut self, salt: u64) -> Option<(Run, Vec<u8>)> {
        let last_partition = *self.partitions.iter().max()?;
        let granule_bytes = (self.row_bytes() / GRANULES)
            .max((self.row_bytes() / GRANULES_OF_SHORT_RUN).min(GRANULE_BYTES_USUAL))
            .clamp(GRANULE_BYTES_MIN, GRANULE_BYTES_MAX);
        let mut bytes = Vec::with_capacity(self.run_bytes_max());
        let mut granules = Vec::new();
        let sorted = self.sorted();
        let rows = sorted.len() as u64;

        let mut rest = sorted.as_slice();
        while let Some(first) = rest.first() {
            let (start, mut previous) = (bytes.len(), first.partition);
            let may_join =
                |next: &Row| next.start == first.start || (next.length as usize) < LONG_ROW_BYTES;
            while let Some(head) = rest.first()
                && bytes.len() - start < granule_bytes
                && may_join(head)
            {
                let (room, mut length) = (granule_bytes - (bytes.len() - start), 0);
                let fits = |next: &&Row| {
                    let fits = length < room && next.partition == head.partition && may_join(next);
                    length += if fits { next.length as usize } else { 0 };
                    fits
                };
                let (cell, later) = rest.split_at(rest.iter().take_while(fits).count());
                put_varint((head.partition - previous).into(), &mut bytes);
                put_varint(length as u64, &mut bytes);
                cell.iter().for_each(|row| row.append(&self.encoded, &mut bytes));
                (rest, previous) = (later, head.partition);
            }
            bytes.extend(checksum(&bytes[start..], salt, granules.len()));
            granules.push(Granule { first_partition: first.partition, end: bytes.len() as u32 });
        }

        let encoder = self.encoder.take().expect("rows were encoded");
        let (codec, served_bytes) = (encoder.codec.clone(), self.served_bytes + bytes.len());
        let codec_bytes = if self.served_bytes == 0 { self.codec_bytes } else { 0 };
        self.partitions.clear();
        self.bounds.truncate(1);
        self.served_bytes = 0;
        if served_bytes < CODEC_USE_MIN * self.codec_bytes {
            (self.encoder, self.served_bytes) = (Some(encoder), served_bytes);
        }
        Some((
            Run { rows, salt, granules: granules.into(), last_partition, codec, codec_bytes },
            bytes,
        ))
    }

    fn run_bytes_max(&self) -> usize {
        let cells = self.partitions.len().min(self.keep.len() as usize);
        let bytes = self.row_bytes() + ROW_WINDOW_BYTES + CELL_BYTES_MAX * cells;
        bytes + (bytes / GRANULE_BYTES_MIN + 2) * 2 * (CELL_BYTES_MAX + CHECKSUM_BYTES)
    }

    /// The rows by partition, and within a partition as they came.
    fn sorted(&self) -> Vec<Row> {
        let mut cursors = vec![0u32; self.keep.len() as usize];
        self.partitions.iter().for_each(|it| cursors[(it - self.keep.start) as usize] += 1);
        let mut start = 0;
        for cursor in &mut cursors {
            start += std::mem::replace(cursor, start);
        }
        let mut sorted = vec![Row::default(); self.partitions.len()];
        for (&partition, &[start, end]) in self.partitions.iter().zip(self.bounds.array_windows()) {
            let cursor = &mut cursors[(partition - self.keep.start) as usize];
            sorted[*cursor as usize] = Row { partition, start, length: end - start };
            *cursor += 1;
        }
        sorted
    }
}

#[derive(Clone, Copy, Default)]
struct Row {
    partition: u32,
    start: u32,
    length: u32,
}

impl Row {
    /// Copies of one size take no branch, so the processor can wait for many rows at once.
    #[inline]
    fn append(self, encoded: &[u8], out: &mut Vec<u8>) {
        let (from, end) = (&encoded[self.start as usize..], out.len() + self.length as usize);
        match from.first_chunk::<ROW_WINDOW_BYTES>() {
            Some(window) if self.length as usize <= ROW_WINDOW_BYTES => {
                out.extend_from_slice(window)
            }
            _ => out.extend_from_slice(&from[..self.length as usize]),
        }
        out.truncate(end);
    }
}
