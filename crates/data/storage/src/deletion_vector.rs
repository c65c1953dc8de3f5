//! The layout of a deletion vector in a file, which Delta and Iceberg share.
//!
//! ```text
//! [length: 4 bytes] [magic: 4 bytes] [64-bit Roaring bitmap] [CRC-32: 4 bytes]
//! ```
//!
//! The length and the checksum are big-endian, and are those of the two parts between them.

use lazyjoin_model::{Deletes, DeletionVector};
use lazyjoin_protocol::Fault;
pub(crate) use lazyjoin_rows::VECTOR_MAGIC as MAGIC;

use crate::Result;

/// What the length and the checksum take.
pub(crate) const FRAME_BYTES: u64 = 8;

/// Checks the bytes that `vector` refers to, and returns their bitmap.
pub fn decode_deletion_vector(vector: &DeletionVector, bytes: &[u8]) -> Result<Deletes> {
    let bitmap = || {
        let (length, rest) = bytes.split_first_chunk()?;
        let (body, checksum) = rest.split_last_chunk()?;
        let is_intact = u32::from_be_bytes(*length) as usize == body.len()
            && u32::from_be_bytes(*checksum) == crc32fast::hash(body);
        body.strip_prefix(&MAGIC).filter(|_| is_intact)
    };
    let damaged =
        || Fault::Unreadable(format!("its deletion vector in `{}` is corrupt", vector.file));
    Ok(Deletes::Bitmap { rows: vector.rows, bytes: bitmap().ok_or_else(damaged)?.to_vec() })
}
