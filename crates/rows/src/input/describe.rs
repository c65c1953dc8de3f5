//! What is learnt of a file when it joins a table.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::rc::Rc;

use lazyjoin_model::{Checksum, FileFacts, Schema};
use parquet::basic::Type as Storage;
use parquet::file::metadata::ColumnChunkMetaData;

use super::{Input, Origin, Reader, Remote, Result, Stow, corrupt, stow_in_memory};
use crate::column::SLOT_BYTES;
use crate::overdraft::{Account, SCANS_AND_JOINS};
use crate::schema;
use crate::shape::Shipped;
use crate::sums::{Checksummer, ChunkSums};

/// A footer does not tell how long the strings behind a dictionary are.
const STRING_BYTES_GUESS: f64 = 16.0;

/// What [`describe`] learns of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Description {
    pub facts: FileFacts,
    pub schema: Schema,
    pub sums: ChunkSums,
}

/// Checksums a whole Parquet file, and decodes its footer and its first rows.
pub fn describe(path: &Path) -> Result<Description> {
    describe_with(path, &stow_in_memory())
}

/// As [`describe`], for a caller that has somewhere to stow pages.
pub fn describe_with(path: &Path, stow: &Stow) -> Result<Description> {
    let _account = Account::open(&SCANS_AND_JOINS, crate::MEMORY_BYTES_MIN);
    let mut checksummer = Checksummer::new();
    let (mut file, mut buffer) = (File::open(path)?, vec![0; 128 << 10]);
    while let count @ 1.. = file.read(&mut buffer)? {
        checksummer.update(&buffer[..count]);
    }
    let sums = checksummer.finish();

    let input = Input::open(Origin::Disk { path, sums: &sums })?;
    let schema = schema::encode(&input.fields).map_err(corrupt)?;
    let groups = input.footer.row_groups();
    let rows: u64 = groups.iter().map(|group| group.num_rows() as u64).sum();
    let stored_bytes = groups.iter().flat_map(|group| group.columns());
    let stored_bytes: f64 = stored_bytes.map(|chunk| chunk.uncompressed_size() as f64).sum();
    let parts_max = input.occupied_groups().len().max(1) as u32;

    let columns: Vec<_> = input.fields.iter().map(Shipped::whole).collect();
    let groups = input.occupied_groups();
    let mut reader = Reader::new(input, &columns, groups, stow, 1 << 20, 256 << 10)?;
    let row_bytes = reader.next()?.map_or(0.0, |(batch, _)| {
        let per_row = |bytes: usize, rows: usize| SLOT_BYTES as f64 + bytes as f64 / rows as f64;
        batch.columns.iter().map(|it| per_row(it.values.string_bytes(), it.len())).sum()
    });
    let decoded_bytes = stored_bytes.max(row_bytes * rows as f64) as u64;
    let facts = FileFacts {
        bytes: sums.bytes(),
        rows,
        decoded_bytes,
        parts_max,
        checksum: sums.checksum(),
    };
    Ok(Description { facts, schema, sums })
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
