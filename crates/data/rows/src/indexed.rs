//! *Indexed blocks*, from which single rows can be read. A receiver keeps a slice of the small table
//! in this form, since each of the many tasks that use it needs only a few of its rows.
//!
//! ```text
//! block    sum of row hashes (varint)   lane of key hashes   column*   xxh3 of all that (8 bytes)
//! column   lane of null flags   lane of words
//!       or lane of null flags   lane of starts   lane of lengths   size (varint)   text
//! lane     base (varint)   width (1 byte)   each value less the base, in that many bytes
//! ```
//!
//! These blocks never leave the process that made them.

use std::ops::Range;

use lazyjoin_model::RowChecksum;

use crate::bits::{Cursor, load, mask, put_varint};
use crate::block::{BLOCK_BYTES_MAX, Decoder};
use crate::column::hash::{key_hashes, row_hashes};
use crate::column::{Batch, Kind, Values, length_of, map_places, start_of};
use crate::oversized::{OversizedScope, SCANS_AND_JOINS};
use crate::xxh3::xxh3_64;
use crate::{BlockHandle, ExecContext, JoinError, ResolvedJoin, StoredBlock};

/// Small blocks are put together until their rows take this much.
const BYTES_MIN: usize = BLOCK_BYTES_MAX / 4;
/// Rows that would grow by more than this stay as they came.
const GROWTH_MAX: u64 = 4;
/// Lets one unaligned load read any value.
const PADDING: [u8; 8] = [0; 8];
const WANTED_BITS_PER_ROW: u64 = 32;
const WANTED_BITS_MAX: u64 = 1 << 21;

/// What [`index`] has made of the first blocks.
pub struct Indexed {
    pub blocks_taken: usize,
    /// Their rows as one indexed block, unless they are better left as they are.
    pub block: Option<StoredBlock<Vec<u8>>>,
}

/// Indexes the first of `blocks`, and maybe more that have the same partition.
pub fn index(
    resolved: &ResolvedJoin,
    blocks: &[StoredBlock<impl BlockHandle>],
    context: ExecContext<'_>,
) -> Result<Indexed, JoinError> {
    let _oversized = OversizedScope::open(&SCANS_AND_JOINS, context.memory_bytes);
    if context.is_cancelled() {
        return Err(JoinError::Cancelled);
    }
    let StoredBlock { side, content, partition, .. } = blocks[0];
    let (mut batch, mut decoder) = (Batch::new(resolved.kinds(side, content)), Decoder::default());
    let (mut blocks_taken, mut taken_bytes) = (0, 0);
    // A block of one row may be of any size.
    for block in blocks.iter().take_while(|it| it.partition == partition && it.rows > 1) {
        let bytes = block.handle.read().map_err(JoinError::Read)?;
        if decoder.decode(block.subject(), &bytes, &mut batch) != Some(block.rows as usize) {
            return Err(JoinError::Corrupt { side, partition });
        }
        (blocks_taken, taken_bytes) = (blocks_taken + 1, taken_bytes + bytes.len() as u64);
        if batch.bytes() >= BYTES_MIN {
            break;
        }
    }
    let (handle, rows) = (encode(&batch, resolved.keys()), batch.rows() as u32);
    let is_compact = handle.len() as u64 <= taken_bytes * GROWTH_MAX;
    let block = is_compact.then_some(StoredBlock { side, content, partition, rows, handle });
    Ok(Indexed { blocks_taken: blocks_taken.max(1), block })
}

fn encode(batch: &Batch, keys: usize) -> Vec<u8> {
    let (rows, mut out) = (0..batch.rows(), Vec::new());
    let hash_sum = row_hashes(&batch.columns, rows.clone()).into_iter().fold(0, u64::wrapping_add);
    put_varint(hash_sum, &mut out);
    put_lane(&short_hashes(batch, keys, rows), &mut out);
    for column in &batch.columns {
        put_lane(&Vec::from_iter(column.nulls.iter().map(|&it| u64::from(it))), &mut out);
        let values = &column.values;
        if values.kind != Kind::Bytes {
            put_lane(&values.words, &mut out);
            continue;
        }
        let mut text = Values::new(Kind::Bytes);
        let places = map_places(&values.words, |place| text.store(&values.data, place));
        for part in [start_of, length_of] {
            put_lane(&Vec::from_iter(places.iter().map(|&it| part(it) as u64)), &mut out);
        }
        put_varint(text.data.len() as u64, &mut out);
        out.extend(text.data);
    }
    out.extend(xxh3_64(&out).to_le_bytes());
    out
}

/// Appends those of a block's `rows` to `out` whose keys may be `wanted`. Returns the
/// checksum of all, or `None` if the block is damaged.
pub(crate) fn gather(
    bytes: &[u8],
    rows: usize,
    wanted: &WantedKeys,
    out: &mut Batch,
) -> Option<RowChecksum> {
    let (body, stated) = bytes.split_last_chunk()?;
    let mut input = Cursor(Some(body).filter(|body| xxh3_64(body).to_le_bytes() == *stated)?);
    let hash_sum = input.varint()?;
    let hashes = Lane::read(&mut input, rows)?;
    let (mut picked, mut count) = (vec![0; rows], 0);
    for row in 0..rows {
        picked[count] = row as u32;
        count += usize::from(wanted.may_have(hashes.get(row as u32)));
    }
    picked.truncate(count);
    out.reserve(count);
    for column in &mut out.columns {
        let (nulls, words) = (Lane::read(&mut input, rows)?, Lane::read(&mut input, rows)?);
        column.nulls.extend(picked.iter().map(|&row| nulls.get(row) != 0));
        if column.values.kind != Kind::Bytes {
            column.values.words.extend(picked.iter().map(|&row| words.get(row)));
            continue;
        }
        let (lengths, text_bytes) = (Lane::read(&mut input, rows)?, input.varint()?);
        let text = input.take(text_bytes as usize)?;
        for &row in &picked {
            column.values.push_bytes(&text[words.get(row) as usize..][..lengths.get(row) as usize]);
        }
    }
    Some(RowChecksum { rows: rows as u64, hash_sum })
}

/// A bit for the hash of each key that a task has in one partition. It admits a few others too.
pub(crate) struct WantedKeys(Vec<u64>);

impl WantedKeys {
    pub fn for_rows(rows: u64) -> WantedKeys {
        let bits = (rows * WANTED_BITS_PER_ROW).next_power_of_two().clamp(64, WANTED_BITS_MAX);
        WantedKeys(vec![0; bits as usize / 64])
    }

    pub fn insert(&mut self, batch: &Batch, keys: usize, rows: Range<usize>) {
        for hash in short_hashes(batch, keys, rows) {
            let word = self.word_of(hash);
            self.0[word] |= 1 << (hash % 64);
        }
    }

    fn may_have(&self, hash: u64) -> bool {
        self.0[self.word_of(hash)] >> (hash % 64) & 1 == 1
    }

    fn word_of(&self, hash: u64) -> usize {
        (hash as usize / 64) & (self.0.len() - 1)
    }
}

/// Keys that collide cost only time, so the seed is fixed.
fn short_hashes(batch: &Batch, keys: usize, rows: Range<usize>) -> Vec<u64> {
    key_hashes(&batch.columns[..keys], rows, 0).into_iter().map(|it| it % WANTED_BITS_MAX).collect()
}

fn put_lane(values: &[u64], out: &mut Vec<u8>) {
    let base = values.iter().map(|&it| it as i64).min().unwrap_or(0) as u64;
    let bits = values.iter().fold(0, |all, it| all | it.wrapping_sub(base));
    let width = 8 - bits.leading_zeros() as usize / 8;
    put_varint(base, out);
    out.push(width as u8);
    for value in values.iter().filter(|_| width > 0) {
        out.extend(value.wrapping_sub(base).to_le_bytes());
        out.truncate(out.len() - (8 - width));
    }
    out.extend(PADDING);
}

struct Lane<'a> {
    base: u64,
    width: usize,
    mask: u64,
    bytes: &'a [u8],
}

impl<'a> Lane<'a> {
    fn read(input: &mut Cursor<'a>, rows: usize) -> Option<Lane<'a>> {
        let (base, width) = (input.varint()?, input.count(8)?);
        let mask = mask(8 * width as u32);
        Some(Lane { base, width, mask, bytes: input.take(rows * width + PADDING.len())? })
    }

    #[inline]
    fn get(&self, row: u32) -> u64 {
        (load(self.bytes, row as usize * self.width) & self.mask).wrapping_add(self.base)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const KINDS: [Kind; 3] = [Kind::Integer, Kind::Double, Kind::Bytes];
    type Row = (u8, Option<u64>, Option<Vec<u8>>);

    fn batch<'a>(rows: impl Iterator<Item = &'a Row>) -> Batch {
        let mut batch = Batch::new(&KINDS);
        for (key, number, text) in rows {
            let [keys, numbers, texts] = &mut batch.columns[..] else { unreachable!() };
            keys.values.words.push(*key as i8 as u64);
            keys.nulls.push(false);
            numbers.values.words.push(number.unwrap_or(0));
            numbers.nulls.push(number.is_none());
            match text {
                Some(text) => {
                    texts.values.push_bytes(text);
                    texts.nulls.push(false);
                }
                None => texts.push_null(),
            }
        }
        batch
    }

    proptest! {
        #[test]
        fn wanted_rows_come_back_and_a_flipped_bit_is_noticed(rows in vec(any::<Row>(), 1..300), flipped: usize) {
            let (all, some) = (batch(rows.iter()), batch(rows.iter().filter(|row| row.0 % 3 == 0)));
            let hashes = |batch: &Batch| row_hashes(&batch.columns, 0..batch.rows());
            let mut wanted = WantedKeys::for_rows(WANTED_BITS_MAX);
            wanted.insert(&some, 1, 0..some.rows());
            let (mut bytes, mut out) = (encode(&all, 1), Batch::new(&KINDS));
            let checksum = hashes(&all).into_iter().map(|hash_sum| RowChecksum { rows: 1, hash_sum });
            prop_assert_eq!(gather(&bytes, rows.len(), &wanted, &mut out), Some(checksum.sum()));
            prop_assert_eq!(hashes(&out), hashes(&some));
            let at = flipped % bytes.len();
            bytes[at] ^= 1;
            prop_assert_eq!(gather(&bytes, rows.len(), &wanted, &mut out), None);
        }
    }
}
