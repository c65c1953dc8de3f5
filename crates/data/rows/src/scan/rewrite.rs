//! Writes a file of a table again in the table's own columns and types, as a join would read it.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use lazyjoin_model::{Encodings, FileStats, Part, PartitionValues, Schema, SplitId};

use super::{BATCH_DIVISOR, PAGES_DIVISOR, Split, SplitReader};
use crate::input::{FileError, Origin};
use crate::output::{EncodingCache, FileFormat, SegmentWriter};
use crate::oversized::{OversizedScope, SCANS_AND_JOINS};
use crate::resolved::Shipped;
use crate::schema::{self, Field};
use crate::{
    AnalysisError, ChunkSums, ExecContext, JoinError, page_spiller_in_memory, scratch_in_memory,
};

/// The columns that the file's folders give stay out of it. [`JoinError::Unfit`] means that the
/// table's types cannot hold the file's values.
pub fn rewrite_file(
    table: &Schema,
    partition_values: &PartitionValues,
    (path, sums): (&Path, &ChunkSums),
    context: ExecContext<'_>,
    out: &mut dyn Write,
) -> Result<FileStats, JoinError> {
    let _oversized = OversizedScope::open(&SCANS_AND_JOINS, context.memory_bytes);
    let mut fields = schema::decode(table).map_err(|it| JoinError::Unwritable(it.to_string()))?;
    fields.retain(|field| partition_values.get(field.name()).is_none());
    let columns = Vec::from_iter(fields.iter().map(Shipped::whole));
    let fields = &Vec::from_iter(fields.into_iter().map(Field::rewritten));
    if let Some(field) = fields.iter().find(|field| field.has_unknown_order()) {
        let column = field.name().to_owned();
        return Err(JoinError::Unfit(AnalysisError::UnknownOrder { column }.to_string()));
    }

    let file = File::open(path).map_err(JoinError::Read)?;
    let split = Split {
        id: SplitId { side: lazyjoin_model::Side::Left, index: 0 },
        origin: Origin::Disk { file: &file, sums },
        part: Part { index: 0, count: 1 },
        partition_values,
        deletes: &[],
        page_spiller: &page_spiller_in_memory(),
    };
    let ExecContext { memory_bytes, cancelled, .. } = context;
    let (page_bytes, batch_bytes) = (memory_bytes / PAGES_DIVISOR, memory_bytes / BATCH_DIVISOR);
    let mut reader = SplitReader::open(None, split, &columns, page_bytes, batch_bytes, cancelled)
        .map_err(unreadable)?;
    let (encodings, encoding_cache) = (Encodings::default(), &EncodingCache::default());
    let format = FileFormat { fields, encodings, encoding_cache, has_statistics: true };
    let mut writer = SegmentWriter::new(format, memory_bytes / 2, out, &scratch_in_memory)?;
    while let Some((batch, rows)) = reader.next().map_err(unreadable)? {
        if context.is_cancelled() {
            return Err(JoinError::Cancelled);
        }
        writer.append_rows(batch, &Vec::from_iter(0..rows as u32))?;
    }
    Ok(writer.finish_file()?.0.stats)
}

fn unreadable(error: FileError) -> JoinError {
    match error {
        FileError::Io(error) => JoinError::Read(error),
        FileError::Cancelled => JoinError::Read(io::ErrorKind::Interrupted.into()),
        error => JoinError::Unfit(error.to_string()),
    }
}
