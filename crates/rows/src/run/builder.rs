//! Collects encoded rows as they come, and sorts them into a run.

use lazyjoin_model::Span;

use super::codec::Encoder;
use super::{CHECKSUM_BYTES, Granule, LONG_ROW_BYTES, Run, checksum};
use crate::bits::put_varint;
use crate::column::{Batch, reserve};

/// A merge reads whole granules for what may be a few rows, and the index has an entry for each.
const GRANULE_BYTES_MIN: usize = 4 << 10;
const GRANULE_BYTES_MAX: usize = 32 << 10;
const GRANULES: usize = 2048;

/// The most that a cell takes besides its rows.
const CELL_BYTES_MAX: usize = 10;

/// Codecs stay in memory, and those of wide tables are large. So one serves further runs until it has
/// encoded this many times its own size.
const CODEC_USE_MIN: usize = 256;

pub struct RunBuilder {
    keep: Span,
    dictionary_bytes_max: usize,
    encoder: Option<Encoder>,
    /// The bytes of the earlier runs that `encoder` has served.
    served_bytes: usize,
    encoded: Vec<u8>,
    partitions: Vec<u32>,
    /// Row `n` lies between bounds `n` and `n + 1`.
    bounds: Vec<u32>,
}

impl RunBuilder {
    pub fn new(keep: Span, dictionary_bytes_max: usize) -> RunBuilder {
        let (encoded, partitions) = (Vec::new(), Vec::new());
        RunBuilder {
            keep,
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
        let encoder =
            self.encoder.get_or_insert_with(|| Encoder::learn(batch, self.dictionary_bytes_max));
        reserve(&mut self.partitions, partitions.len());
        reserve(&mut self.bounds, partitions.len());
        let mut end = self.encoded.len();
        encoder.encode(batch, partitions.len(), &mut self.encoded, |row, bytes| {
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

    pub fn memory_bytes(&self) -> usize {
        self.encoded.capacity() + 4 * (self.partitions.capacity() + self.bounds.capacity())
    }

    /// What [`RunBuilder::finish`] would take on top of that.
    pub fn finishing_bytes(&self) -> usize {
        self.run_bytes_max() + 4 * (self.partitions.len() + self.keep.len() as usize)
    }

    /// The rows pushed since the last call, if there are any.
    pub fn finish(&mut self, salt: u64) -> Option<(Run, Vec<u8>)> {
        let last_partition = *self.partitions.iter().max()?;
        let granule_bytes =
            (self.encoded.len() / GRANULES).clamp(GRANULE_BYTES_MIN, GRANULE_BYTES_MAX);
        let mut bytes = Vec::with_capacity(self.run_bytes_max());
        let mut granules = Vec::new();
        let order = self.order();
        let row =
            |row: u32| self.bounds[row as usize] as usize..self.bounds[row as usize + 1] as usize;
        let partition = |row: u32| self.partitions[row as usize];

        let mut rest = order.as_slice();
        while let Some(&first) = rest.first() {
            let (start, mut previous) = (bytes.len(), partition(first));
            let may_join = |next: u32| next == first || row(next).len() < LONG_ROW_BYTES;
            while let Some(&head) = rest.first()
                && bytes.len() - start < granule_bytes
                && may_join(head)
            {
                let (room, mut length) = (granule_bytes - (bytes.len() - start), 0);
                let fits = |&&next: &&u32| {
                    let fits =
                        length < room && partition(next) == partition(head) && may_join(next);
                    length += if fits { row(next).len() } else { 0 };
                    fits
                };
                let (cell, later) = rest.split_at(rest.iter().take_while(fits).count());
                put_varint((partition(head) - previous).into(), &mut bytes);
                put_varint(length as u64, &mut bytes);
                cell.iter().for_each(|&next| bytes.extend_from_slice(&self.encoded[row(next)]));
                (rest, previous) = (later, partition(head));
            }
            bytes.extend(checksum(&bytes[start..], salt, granules.len()));
            granules.push(Granule { first_partition: partition(first), end: bytes.len() as u32 });
        }
        bytes.shrink_to_fit();

        let encoder = self.encoder.take().expect("rows were encoded");
        let (codec, served_bytes) = (encoder.codec.clone(), self.served_bytes + bytes.len());
        let codec_bytes = if self.served_bytes == 0 { codec.memory_bytes() } else { 0 };
        *self = RunBuilder::new(self.keep, self.dictionary_bytes_max);
        if served_bytes < CODEC_USE_MIN * codec.memory_bytes() {
            (self.encoder, self.served_bytes) = (Some(encoder), served_bytes);
        }
        let rows = order.len() as u64;
        Some((
            Run { rows, salt, granules: granules.into(), last_partition, codec, codec_bytes },
            bytes,
        ))
    }

    fn run_bytes_max(&self) -> usize {
        let cells = self.partitions.len().min(self.keep.len() as usize);
        let bytes = self.encoded.len() + CELL_BYTES_MAX * cells;
        bytes + (bytes / GRANULE_BYTES_MIN + 2) * 2 * (CELL_BYTES_MAX + CHECKSUM_BYTES)
    }

    /// The rows by partition, and within a partition as they came.
    fn order(&self) -> Vec<u32> {
        let places = self.partitions.iter().map(|&partition| partition - self.keep.start);
        crate::groups::Groups::of(places, self.keep.len() as usize).into_rows()
    }
}
