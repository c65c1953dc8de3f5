//! Where a file's bytes come from.

use std::ops::Range;
use std::path::Path;
use std::rc::Rc;

use lazyjoin_model::{Checksum, FileFacts, Schema};
use parquet::basic::Type as Storage;
use parquet::file::metadata::ColumnChunkMetaData;

use super::remote::{Remote, RemoteFile};
use super::verified::{LocalFile, VerifiedFile};
use super::{Input, Result, corrupt};
use crate::column::SLOT_BYTES;
use crate::schema;
use crate::sums::ChunkSums;

/// A footer does not tell how long the strings behind a dictionary are.
const STRING_BYTES_GUESS: f64 = 16.0;

#[derive(Clone, Copy)]
pub enum Origin<'a> {
    Disk { path: &'a Path, sums: &'a ChunkSums },
    Remote(&'a Rc<dyn Remote>),
}

impl Origin<'_> {
    pub(super) fn open(self) -> Result<VerifiedFile> {
        match self {
            Origin::Disk { path, sums } => LocalFile::open(path, sums).map(VerifiedFile::Local),
            Origin::Remote(remote) => RemoteFile::open(remote.clone()).map(VerifiedFile::Remote),
        }
    }
}

/// Reads nothing but the footer, so the facts have no checksum.
pub fn describe_remote(remote: &Rc<dyn Remote>) -> Result<(FileFacts, Schema)> {
    let input = Input::open(Origin::Remote(remote))?;
    let decoded_bytes = |chunk: &ColumnChunkMetaData| {
        let is_string = chunk.column_type() == Storage::BYTE_ARRAY;
        let value_bytes = SLOT_BYTES as f64 + if is_string { STRING_BYTES_GUESS } else { 0.0 };
        (chunk.uncompressed_size() as f64).max(chunk.num_values() as f64 * value_bytes)
    };
    let chunks = input.footer.row_groups().iter().flat_map(|group| group.columns());
    let facts = FileFacts {
        bytes: remote.bytes(),
        rows: input.footer.file_metadata().num_rows() as u64,
        decoded_bytes: chunks.map(decoded_bytes).sum::<f64>() as u64,
        parts_max: input.occupied_groups().len().max(1) as u32,
        checksum: Checksum::default(),
    };
    Ok((facts, schema::encode(&input.fields).map_err(corrupt)?))
}

/// Where the footer says that a column chunk lies. It is only advice on what to fetch.
pub(super) fn extent(chunk: &ColumnChunkMetaData, file_bytes: u64) -> Range<u64> {
    let offsets = [chunk.dictionary_page_offset(), Some(chunk.data_page_offset())];
    let start =
        offsets.into_iter().flatten().filter(|&offset| offset > 0).min().unwrap_or(0) as u64;
    start.min(file_bytes)..(start + chunk.compressed_size().max(0) as u64).min(file_bytes)
}
