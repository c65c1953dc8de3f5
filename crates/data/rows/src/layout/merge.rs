//! Merges small Parquet files, and pieces of blocks, into one file.
//!
//! A row group of a useful size is copied as it is, without being decoded. Only its offsets in the
//! footer change. Smaller ones are decoded and written together, because a file of tiny row groups
//! compresses badly and is mostly footer.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;

use lazyjoin_model::{ColumnStats, Encodings, KIB};
use parquet::basic::Encoding;

use super::ResolvedLayout;
use super::pieces::{LENGTH_BYTES, PieceFormat, damaged, decode_block};
use crate::block::Decoder;
use crate::input::{FileError, Input, Origin, Reader};
use crate::output::SegmentWriter;
use crate::oversized::{OversizedScope, SCANS_AND_JOINS, input_row_bytes_max};
use crate::resolved::Shipped;
use crate::{ChunkSums, ExecContext, JoinError, NewScratch, page_spiller_in_memory, schema};

/// A row group is copied if it has this many bytes in all, and this many for each leaf.
const COPIED_BYTES_MIN: u64 = 256 * KIB;
const COPIED_LEAF_BYTES_MIN: u64 = 8 * KIB;
/// An open row group has a quarter of the memory, and its pages about half of that.
const COPIED_MEMORY_DIVISOR: u64 = 16;
/// The memory for reading a row group that is too small to copy.
const PAGE_BYTES: usize = 1 << 20;
const BATCH_BYTES: usize = 256 << 10;
/// As for a join, larger row groups would not compress better.
const WRITER_BYTES_MAX: usize = 192 << 20;

/// A file or a piece to merge, which lies in a local file from `start` on.
pub struct MergeSource<'a> {
    pub path: &'a Path,
    pub start: u64,
    pub sums: &'a ChunkSums,
    pub format: PieceFormat,
}

pub struct Merged {
    pub stats: lazyjoin_model::FileStats,
    /// Empty if a source had no statistics at all.
    pub columns: Vec<ColumnStats>,
}

/// Whether lazyjoin wrote this file with just the layout's stored columns, so that it can be merged.
pub fn is_mergeable(layout: &ResolvedLayout, path: &Path) -> bool {
    let root = schema::footer_parts(&layout.0.stored).ok().map(|(root, _)| root);
    let footer = crate::output::footer_of_result(path);
    footer.zip(root).is_some_and(|(footer, root)| *footer.file_metadata().schema() == *root)
}

/// The encodings that a result file shows its join to have been allowed.
pub fn encodings_of(path: &Path) -> Encodings {
    let footer = crate::output::footer_of_result(path);
    let mut chunks = footer.iter().flat_map(|it| it.row_groups()).flat_map(|it| it.columns());
    match chunks.any(|chunk| chunk.encodings().any(|it| it == Encoding::BYTE_STREAM_SPLIT)) {
        true => Encodings::All,
        false => Encodings::Portable,
    }
}

/// Writes the rows of all `sources`, which must have been written in `layout`, as one Parquet file.
pub fn merge_files(
    layout: &ResolvedLayout,
    sources: &[MergeSource<'_>],
    context: ExecContext<'_>,
    out: &mut dyn Write,
    new_scratch: NewScratch<'_>,
) -> Result<Merged, JoinError> {
    let _oversized = OversizedScope::open(&SCANS_AND_JOINS, context.memory_bytes).reading_result();
    let format = layout.file_format();
    let writer_bytes = (context.memory_bytes / 2).min(WRITER_BYTES_MAX);
    let (mut writer, mut decoder) =
        (SegmentWriter::new(format, writer_bytes, out, new_scratch)?, Decoder::default());
    for source in sources {
        match source.format {
            PieceFormat::Parquet => append_file(layout, source, context, &mut writer)?,
            PieceFormat::Blocks => {
                append_blocks(layout, source, &mut decoder, context, &mut writer)?
            }
        }
    }
    let (file, _) = writer.finish_file()?;
    Ok(Merged { stats: file.stats, columns: file.columns })
}

fn append_file(
    layout: &ResolvedLayout,
    &MergeSource { path, start, sums, .. }: &MergeSource<'_>,
    context: ExecContext<'_>,
    writer: &mut SegmentWriter<'_>,
) -> Result<(), JoinError> {
    let input = Input::open(Origin::Within { path, start, sums }).map_err(unreadable)?;
    let footer = input.footer_with_indexes().map_err(unreadable)?;
    // Only its Bloom filters show which leaves of a result are keys.
    let is_key = |&leaf: &usize| {
        footer.row_groups().iter().any(|it| it.column(leaf).bloom_filter_offset().is_some())
    };
    let leaves = footer.file_metadata().schema_descr().num_columns().min(layout.0.kinds.len());
    writer.set_keys(&Vec::from_iter((0..leaves).filter(is_key)));
    // In little memory, decoding a wide row group would only give shorter ones.
    let bytes_min = (COPIED_LEAF_BYTES_MIN * layout.0.kinds.len() as u64)
        .min(context.memory_bytes as u64 / COPIED_MEMORY_DIVISOR)
        .max(COPIED_BYTES_MIN);
    // A row of a result can be twice as long as any that may be read, however well it compresses.
    let is_large = |group: &parquet::file::metadata::RowGroupMetaData| {
        group.compressed_size() as u64 >= bytes_min
            || group.total_byte_size() as usize >= input_row_bytes_max() / 2
    };
    let (large, small): (Vec<_>, Vec<_>) = (input.non_empty_groups().into_iter())
        .partition(|&group| is_large(footer.row_group(group)));
    for group in large {
        writer.copy_group(footer.row_group(group), &|range| match context.is_cancelled() {
            true => Err(JoinError::Cancelled),
            false => input.read(range).map_err(unreadable),
        })?;
    }
    if small.is_empty() {
        return Ok(());
    }
    // A reader leaves out what its file lacks, which would shift every later column.
    if let Some(column) = layout.0.stored.iter().find(|it| !input.has(it)) {
        return Err(JoinError::Unwritable(format!("a piece lacks the column `{}`", column.name())));
    }
    let columns = Vec::from_iter(layout.0.stored.iter().map(Shipped::whole));
    let spiller = page_spiller_in_memory();
    let mut reader = Reader::new(input, &columns, small, &spiller, PAGE_BYTES, BATCH_BYTES)
        .map_err(unreadable)?;
    while let Some((batch, rows)) = reader.next().map_err(unreadable)? {
        if context.is_cancelled() {
            return Err(JoinError::Cancelled);
        }
        writer.append_rows(batch, &Vec::from_iter(0..rows as u32))?;
    }
    Ok(())
}

/// Each block has a checksum of its own.
fn append_blocks(
    layout: &ResolvedLayout,
    source: &MergeSource<'_>,
    decoder: &mut Decoder,
    context: ExecContext<'_>,
    writer: &mut SegmentWriter<'_>,
) -> Result<(), JoinError> {
    let file = File::open(source.path).map_err(JoinError::Read)?;
    let (mut offset, end) = (source.start, source.start + source.sums.bytes());
    while offset < end {
        if context.is_cancelled() {
            return Err(JoinError::Cancelled);
        }
        let mut length = [0; LENGTH_BYTES];
        file.read_exact_at(&mut length, offset).map_err(JoinError::Read)?;
        let block_start = offset + LENGTH_BYTES as u64;
        offset = block_start + u64::from(u32::from_le_bytes(length));
        (offset <= end).then_some(()).ok_or_else(damaged)?;
        let mut block = vec![0; (offset - block_start) as usize];
        file.read_exact_at(&mut block, block_start).map_err(JoinError::Read)?;
        let batch = decode_block(decoder, &block, &layout.0.kinds)?;
        writer.append_rows(&batch, &Vec::from_iter(0..batch.rows() as u32))?;
    }
    Ok(())
}

pub(super) fn unreadable(error: FileError) -> JoinError {
    match error {
        FileError::Io(error) => JoinError::Read(error),
        FileError::Cancelled => JoinError::Cancelled,
        FileError::TooLarge(why) => JoinError::Unwritable(why),
        error => JoinError::Read(std::io::Error::other(error.to_string())),
    }
}
