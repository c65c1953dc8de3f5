//! Turns a snapshot or a log entry of an earlier format into today's.
//!
//! Each format is decoded into frozen types of its own, and translated step by step into those of
//! [`format_4`]. Their names are format 5's, so encoding them is all that is left to do.

use serde::de::DeserializeOwned;

use crate::{MAGIC, StoredError, encode, format_3, format_4};

pub const OLDEST_FORMAT: u8 = 3;

/// Whether the bytes come from before format 5, and so do not say which format they are in.
pub fn is_needed(bytes: &[u8]) -> bool {
    !bytes.starts_with(&MAGIC)
}

pub fn snapshot(format: u8, bytes: &[u8]) -> Result<Vec<u8>, StoredError> {
    let catalog: format_4::Catalog = match format {
        4 => exactly(format, bytes)?,
        _ => return Err(StoredError::Unstamped),
    };
    Ok(encode(&catalog))
}

pub fn batch(format: u8, bytes: &[u8]) -> Result<Vec<u8>, StoredError> {
    let batch: format_4::Batch = match format {
        4 => exactly(format, bytes)?,
        _ => return Err(StoredError::Unstamped),
    };
    Ok(encode(&batch))
}

/// Folds a snapshot of format 3, and the batches that follow it, into one snapshot of today's format.
pub fn log_of_format_3<'a>(
    snapshot: &[u8],
    batches: impl IntoIterator<Item = &'a [u8]>,
    cluster: u64,
) -> Result<Vec<u8>, StoredError> {
    format_3::catalog(snapshot, batches, cluster).map(|catalog| encode(&catalog))
}

/// Postcard has no names, so bytes that are left over are one of few signs of another format.
pub(crate) fn exactly<T: DeserializeOwned>(format: u8, bytes: &[u8]) -> Result<T, StoredError> {
    let value = postcard::take_from_bytes(bytes).and_then(|(value, rest)| match rest {
        [] => Ok(value),
        _ => Err(postcard::Error::DeserializeBadEncoding),
    });
    value.map_err(|cause| StoredError::Misstamped { format, cause })
}
