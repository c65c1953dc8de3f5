//! The dense level of a block, which has as few bytes as is worth the time on a slow link.
//!
//! ```text
//! block    row count (varint, never zero)
//!          has-nulls bitmap (one bit for each column)
//!          column*
//!          checksum
//!
//! column   null count (varint)      only if the column has nulls
//!          null flags (numbers)     only if some rows are null and some are not
//!          the non-null values      as numbers, floats or strings; absent if all are null
//! ```
//!
//! Everything that can be expressed as integers goes through [`numbers`], whose headers take a few
//! bytes, so that even a block of a hundred rows compresses well. Only free text goes through zstd.

use zstd::bulk::Decompressor;

use super::{BLOCK_BYTES_MAX, Block, Subject, floats, numbers, strings};
use crate::bits::{Cursor, put_varint};
use crate::column::{Batch, Kind, ROW_BYTES_MAX, SLOT_BYTES, any, reserve};

/// Encodes blocks. It is reused because it holds a zstd context.
pub(crate) struct Encoder {
    zstd: zstd::bulk::Compressor<'static>,
}

impl Default for Encoder {
    fn default() -> Encoder {
        Encoder { zstd: strings::compressor() }
    }
}

impl Encoder {
    pub const MEMORY_BYTES: usize = 1536 << 10;

    /// What zstd makes of `bytes`.
    pub fn compressed_bytes(&mut self, bytes: &[u8]) -> usize {
        self.zstd.compress(bytes).expect("zstd has room for any bytes").len()
    }

    /// Encodes the first `rows` rows, of which there is at least one.
    pub fn encode(&mut self, subject: Subject, batch: &Batch, rows: usize) -> Block {
        assert!(rows > 0, "an empty block would be taken for a light one");
        let mut out = Vec::with_capacity((5 * rows + 16) * batch.columns.len());
        put_varint(rows as u64, &mut out);
        let flags = out.len();
        out.resize(flags + batch.columns.len().div_ceil(8), 0);
        for (position, column) in batch.columns.iter().enumerate() {
            let nulls = &column.nulls[..rows];
            let null_count =
                if any(nulls) { nulls.iter().filter(|&&null| null).count() } else { 0 };
            if null_count > 0 {
                out[flags + position / 8] |= 1 << (position % 8);
                put_varint(null_count as u64, &mut out);
            }
            let present: Vec<u64>;
            let words = match null_count {
                0 => &column.values.words[..rows],
                _ if null_count == rows => continue,
                _ => {
                    numbers::write(
                        &nulls.iter().map(|&null| null.into()).collect::<Vec<_>>(),
                        &mut out,
                    );
                    present = column.present_among(rows);
                    &present
                }
            };
            match column.values.kind {
                Kind::Integer => numbers::write(words, &mut out),
                Kind::Bytes => strings::write(&column.values, words, &mut self.zstd, &mut out),
                float => floats::write(float, words, &mut out),
            }
        }
        out.extend(subject.checksum(&out));
        out.shrink_to_fit();
        Block { partition: subject.partition, rows: rows as u32, bytes: out }
    }
}

/// Appends the rows of a block, which comes without its checksum, and returns how many there were.
pub fn read(body: &[u8], zstd: &mut Decompressor<'_>, out: &mut Batch) -> Option<usize> {
    let mut input = Cursor(body);
    let row_bytes = SLOT_BYTES * out.columns.len();
    let rows = input.count((BLOCK_BYTES_MAX / row_bytes).max(1))?;
    let mut room_bytes = if rows == 1 { ROW_BYTES_MAX } else { BLOCK_BYTES_MAX - rows * row_bytes };

    let flags = input.take(out.columns.len().div_ceil(8))?;
    for (position, column) in out.columns.iter_mut().enumerate() {
        let has_nulls = flags[position / 8] >> (position % 8) & 1 == 1;
        let (start, null_count) = (column.len(), if has_nulls { input.count(rows)? } else { 0 });
        reserve(&mut column.nulls, rows);
        reserve(&mut column.values.words, rows);
        if null_count == 0 || null_count == rows {
            column.nulls.resize(start + rows, null_count > 0);
        } else {
            column.nulls.extend(numbers::read(&mut input, rows)?.iter().map(|&null| null != 0));
        }
        let count = column.nulls[start..].iter().filter(|&&null| !null).count();
        let values = &mut column.values;
        let words = match values.kind {
            _ if count == 0 => Vec::new(),
            Kind::Integer => numbers::read(&mut input, count)?,
            Kind::Bytes => {
                strings::read(&mut input, count, &mut room_bytes, zstd, &mut values.data)?
            }
            float => floats::read(float, &mut input, count)?,
        };
        if rows == 1 {
            crate::oversized::load(ROW_BYTES_MAX - room_bytes);
        }
        values.words.extend(words);
        column.spread(start);
    }
    input.0.is_empty().then_some(rows)
}
