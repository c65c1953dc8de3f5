//! Writes a file of a table again in the table's own columns and types, as a join would read it.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::atomic::AtomicBool;

use lazyjoin_model::{Deletes, Encodings, FileStats, Part, PartitionValues, Schema, SplitId};

use super::{BATCH_DIVISOR, PAGES_DIVISOR, Split, SplitReader};
use crate::input::{FileError, Input, Origin};
use crate::output::{EncodingCache, FileFormat, SegmentWriter};
use crate::oversized::{OversizedScope, SCANS_AND_JOINS};
use crate::resolved::Shipped;
use crate::schema::{self, Evolution, Field};
use crate::{
    AnalysisError, ChunkSums, ExecContext, JoinError, MEMORY_BYTES_MIN, page_spiller_in_memory,
    scratch_in_memory,
};

/// The columns that the file's folders give stay out of it, and so do the rows in the bitmaps `deletes`.
/// [`JoinError::Unfit`] means that the table's types cannot hold the file's values.
pub fn rewrite_file(
    table: &Schema,
    partition_values: &PartitionValues,
    deletes: &[Deletes],
    (path, sums): (&Path, &ChunkSums),
    context: ExecContext<'_>,
    out: &mut dyn Write,
) -> Result<FileStats, JoinError> {
    let _oversized = OversizedScope::open(&SCANS_AND_JOINS, context.memory_bytes);
    let mut fields = schema::decode(table).map_err(|it| JoinError::Unwritable(it.to_string()))?;
    fields.retain(|field| field.partition_value(partition_values).is_none());
    let file = File::open(path).map_err(JoinError::Read)?;
    Input::open(Origin::Disk { file: &file, sums })
        .map_err(unreadable)?
        .restore_meanings(&mut fields);
    let columns = Vec::from_iter(fields.iter().map(Shipped::whole));
    let fields = &Vec::from_iter(fields.into_iter().map(Field::rewritten));
    if let Some(field) = fields.iter().find(|field| field.has_unknown_order()) {
        let column = field.name().to_owned();
        return Err(JoinError::Unfit(AnalysisError::UnknownOrder { column }.to_string()));
    }

    let ExecContext { memory_bytes, cancelled, .. } = context;
    let mut reader =
        open((path, sums), deletes, &columns, memory_bytes, cancelled).map_err(unreadable)?;
    let (encodings, encoding_cache) = (Encodings::default(), &EncodingCache::default());
    let format = FileFormat { fields, encodings, encoding_cache };
    let mut writer = SegmentWriter::new(format, memory_bytes / 2, out, &scratch_in_memory)?;
    while let Some((batch, rows)) = reader.next().map_err(unreadable)? {
        if context.is_cancelled() {
            return Err(JoinError::Cancelled);
        }
        writer.append_rows(batch, &Vec::from_iter(0..rows as u32))?;
    }
    Ok(writer.finish_file()?.0.stats)
}

/// Fails if the types of `table`, which has no partition columns, cannot hold the file's values. It reads
/// only the columns that were widened.
pub fn check_values_fit(table: &Schema, path: &Path, sums: &ChunkSums) -> Result<(), FileError> {
    let _oversized = OversizedScope::open(&SCANS_AND_JOINS, MEMORY_BYTES_MIN);
    let fields = schema::decode(table).map_err(|it| FileError::Corrupt(it.to_string()))?;
    let widened = fields.iter().filter(|it| it.evolution() == Evolution::Widened);
    let columns = Vec::from_iter(widened.map(Shipped::whole));
    if !columns.is_empty() {
        let never = AtomicBool::new(false);
        let mut reader = open((path, sums), &[], &columns, MEMORY_BYTES_MIN, &never)?;
        while reader.next()?.is_some() {}
    }
    Ok(())
}

fn open<'a>(
    (path, sums): (&Path, &ChunkSums),
    deletes: &[Deletes],
    columns: &[Shipped],
    memory_bytes: usize,
    cancelled: &'a AtomicBool,
) -> Result<SplitReader<'a>, FileError> {
    let file = File::open(path)?;
    let split = Split {
        id: SplitId { side: lazyjoin_model::Side::Left, index: 0 },
        origin: Origin::Disk { file: &file, sums },
        part: Part { index: 0, count: 1 },
        partition_values: &PartitionValues::default(),
        deletes,
        page_spiller: &page_spiller_in_memory(),
        test: None,
        guide: None,
        is_result: false,
    };
    let (page_bytes, batch_bytes) = (memory_bytes / PAGES_DIVISOR, memory_bytes / BATCH_DIVISOR);
    SplitReader::open(None, split, columns, page_bytes, batch_bytes, cancelled)
}

fn unreadable(error: FileError) -> JoinError {
    match error {
        FileError::Io(error) => JoinError::Read(error),
        FileError::Cancelled => JoinError::Read(io::ErrorKind::Interrupted.into()),
        error => JoinError::Unfit(error.to_string()),
    }
}
