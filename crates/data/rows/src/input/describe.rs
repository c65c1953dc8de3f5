//! Reads what the catalog records about a file when it is added to a table: its size, rows, schema
//! and checksums.

use std::fs::File;
use std::ops::Range;
use std::path::Path;
use std::rc::Rc;

use lazyjoin_model::{Checksum, FileStats, Part, Schema};
use parquet::basic::Type as Storage;

use super::categories::fields_with_categories;
use super::{
    Chunk, DiskFile, Input, Origin, PageSpiller, Reader, Remote, Result, corrupt,
    page_spiller_in_memory,
};
use crate::column::{Kind, SLOT_BYTES};
use crate::folders::Mark;
use crate::oversized::{OversizedScope, SCANS_AND_JOINS};
use crate::resolved::Shipped;
use crate::schema;
use crate::sums::{Checksummer, ChunkSums};

const READ_BYTES: u64 = 512 << 10;
/// The assumed length of a string in a remote file. A footer does not tell how long
/// dictionary-encoded strings are once decoded.
const STRING_BYTES_GUESS: f64 = 16.0;
/// What is assumed of a file whose footer has not been read. If it has fewer row groups than that
/// implies, some of its splits are empty.
const COMPRESSION_GUESS: f64 = 2.0;
const ROW_GROUP_BYTES_GUESS: u64 = Part::WHOLE_GROUPS_BYTES;

/// What [`describe`] learns of a file.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Description {
    pub stats: FileStats,
    pub schema: Schema,
    pub sums: ChunkSums,
    pub mark: Mark,
}

/// Checksums a whole Parquet file, and decodes its footer and its first rows.
pub fn describe(path: &Path) -> Result<Description> {
    describe_with(&File::open(path)?, &page_spiller_in_memory())
}

/// As [`describe`], for a file that is open. Pages that do not fit in memory are given to
/// `page_spiller`.
pub fn describe_with(file: &dyn DiskFile, page_spiller: &PageSpiller) -> Result<Description> {
    describe_summed(file, checksum_range(file, 0..file.bytes()?)?, page_spiller)
}

/// Several threads can each read a range, and put [their sums](ChunkSums::of_parts) together.
pub fn checksum_range(file: &dyn DiskFile, range: Range<u64>) -> Result<ChunkSums> {
    let (mut checksummer, mut buffer) = (Checksummer::new(), Vec::new());
    for offset in range.clone().step_by(READ_BYTES as usize) {
        super::cancellation::check()?;
        buffer.resize(READ_BYTES.min(range.end - offset) as usize, 0);
        file.fill(&mut buffer, offset)?;
        checksummer.update(&buffer);
    }
    Ok(checksummer.finish())
}

/// As [`describe_with`], for a file that has been checksummed.
pub fn describe_summed(
    file: &dyn DiskFile,
    sums: ChunkSums,
    page_spiller: &PageSpiller,
) -> Result<Description> {
    let _oversized = OversizedScope::open(&SCANS_AND_JOINS, crate::MEMORY_BYTES_MIN);
    let input = Input::open(Origin::Disk { file, sums: &sums })?;
    // Only checked here, because it would cost the scan of every split one more chunk.
    if input.file.read(0..4)? != b"PAR1" {
        return Err(super::lacks_marker());
    }
    let (schema, mark) = (checked_schema(&input)?, Mark::of(input.footer.file_metadata()));
    let groups = &input.row_groups;
    let rows: u64 = groups.iter().map(|group| group.rows as u64).sum();
    let stored_bytes = groups.iter().flat_map(|group| &group.chunks);
    let stored_bytes: f64 = stored_bytes.map(|chunk| chunk.uncompressed_bytes as f64).sum();
    let parts_max = input.non_empty_groups().len().max(1) as u32;

    let columns: Vec<_> = input.fields.iter().map(Shipped::whole).collect();
    let groups = input.non_empty_groups();
    // A timestamp that cannot be rebased should fail only a join that reads its column, so nothing
    // is rebased here.
    let input = Input { calendar: Default::default(), ..input };
    let mut reader = Reader::new(input, &columns, groups, page_spiller, 1 << 20, 256 << 10)?;
    let row_bytes = reader.next()?.map_or(0.0, |(batch, _)| {
        let per_row = |bytes: usize, rows: usize| SLOT_BYTES as f64 + bytes as f64 / rows as f64;
        batch.columns.iter().map(|it| per_row(it.values.string_bytes(), it.len())).sum()
    });
    let decoded_bytes = cap_estimate(stored_bytes.max(row_bytes * rows as f64), sums.bytes());
    let stats = sums.file_stats(rows, decoded_bytes, parts_max);
    Ok(Description { stats, schema, sums, mark })
}

/// Describes a file in object storage. It reads only the footer and any categorical columns, so
/// there is no checksum.
pub fn describe_remote(remote: &Rc<dyn Remote>) -> Result<(FileStats, Schema, Mark)> {
    let _oversized = OversizedScope::open(&SCANS_AND_JOINS, crate::MEMORY_BYTES_MIN);
    let input = Input::open(Origin::Remote(remote))?;
    let leaves = input.footer.file_metadata().schema_descr().columns();
    let decoded_bytes = |(leaf, chunk): (usize, &Chunk)| {
        let is_string = leaves[leaf].physical_type() == Storage::BYTE_ARRAY;
        let value_bytes = SLOT_BYTES as f64 + if is_string { STRING_BYTES_GUESS } else { 0.0 };
        (chunk.uncompressed_bytes as f64).max(chunk.values as f64 * value_bytes)
    };
    let chunks = input.row_groups.iter().flat_map(|group| group.chunks.iter().enumerate());
    let stats = FileStats {
        bytes: remote.bytes(),
        rows: input.row_groups.iter().map(|group| group.rows as u64).sum(),
        decoded_bytes: cap_estimate(chunks.map(decoded_bytes).sum(), remote.bytes()),
        parts_max: input.non_empty_groups().len().max(1) as u32,
        checksum: Checksum::default(),
    };
    Ok((stats, checked_schema(&input)?, Mark::of(input.footer.file_metadata())))
}

/// Returns a function that estimates the stats of a table's file from its bytes and rows, for a
/// table whose metadata states those. Such a file need not be opened until it is scanned.
pub fn stats_estimator(table: &Schema) -> impl Fn(u64, u64) -> FileStats + use<> {
    let leaves = schema::decode(table).unwrap_or_default().into_iter().flat_map(|it| it.leaves());
    let value_bytes = |leaf: schema::Leaf| {
        SLOT_BYTES as f64 + if leaf.kind() == Kind::Bytes { STRING_BYTES_GUESS } else { 0.0 }
    };
    let row_bytes: f64 = leaves.map(value_bytes).sum();
    move |bytes, rows| FileStats {
        bytes,
        rows: rows.min(FileStats::values_max(bytes)),
        decoded_bytes: cap_estimate(
            (row_bytes * rows as f64).max(COMPRESSION_GUESS * bytes as f64),
            bytes,
        ),
        parts_max: (bytes / ROW_GROUP_BYTES_GUESS).clamp(1, u32::MAX.into()) as u32,
        checksum: Checksum::default(),
    }
}

/// The file's schema, as the catalog stores it. It is parsed again here, so that a file is
/// refused at once if the coordinators would refuse its schema.
fn checked_schema(input: &Input) -> Result<Schema> {
    let schema = schema::encode(&fields_with_categories(input)?).map_err(corrupt)?;
    crate::parse_schema(&schema)?;
    Ok(schema)
}

/// Caps an estimate of a file's decoded size. It comes from sizes in the footer that nothing
/// checks, and the planner adds up such estimates.
fn cap_estimate(decoded_bytes: f64, file_bytes: u64) -> u64 {
    (decoded_bytes as u64).min(FileStats::decoded_bytes_max(file_bytes))
}
