//! Copies a row group of another result file without decoding it. Its statistics, Bloom filters and
//! page index come along, if it has them: files of release 0.1 do not.

use std::ops::Range;

use lazyjoin_model::ColumnStats;
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};

use super::footer::Chunk;
use super::page_index::PageIndex;
use super::{SegmentWriter, Sink};
use crate::schema::ScalarType;
use crate::{CHUNK_BYTES, JoinError};

type Read<'a> = &'a dyn Fn(Range<u64>) -> Result<Vec<u8>, JoinError>;

impl SegmentWriter<'_> {
    /// `group` is in a file of the same format, whose bytes `read` gives. The open row group is all in
    /// memory, so it can stay open.
    pub fn copy_group(&mut self, group: &RowGroupMetaData, read: Read) -> Result<(), JoinError> {
        let index_ranges = |it: &ColumnChunkMetaData| {
            let column_index = range(it.column_index_offset(), it.column_index_length());
            let offset_index = range(it.offset_index_offset(), it.offset_index_length());
            [column_index, offset_index].map(Option::unwrap_or_default)
        };
        let all_ranges = group.columns().iter().flat_map(index_ranges);
        let index_bytes: u64 = all_ranges.map(|it| it.end - it.start).sum();
        let keeps_index = index_bytes <= self.group_bytes_max as u64;

        let mut chunks = Vec::new();
        for stated in group.columns() {
            let (old_start, length) = stated.byte_range();
            let Range { start, end } = copy(old_start..old_start + length, read, &mut self.sink)?;
            let mut index = None;
            if keeps_index {
                let read = |it: Range<u64>| if it.is_empty() { Ok(Vec::new()) } else { read(it) };
                let [column_index, offset_index] = index_ranges(stated).map(read);
                let old = PageIndex { column_index: column_index?, offset_index: offset_index? };
                index = old.moved(old_start, start);
            }
            chunks.push(Chunk {
                encodings: stated.encodings().collect(),
                entries: stated.num_values() as usize,
                uncompressed_bytes: stated.uncompressed_size() as usize,
                start,
                data_start: start + (stated.data_page_offset() as u64 - old_start),
                end,
                statistics: statistics(stated),
                index,
                bloom_filter: None,
            });
        }
        for (chunk, stated) in chunks.iter_mut().zip(group.columns()) {
            let old = range(stated.bloom_filter_offset(), stated.bloom_filter_length());
            chunk.bloom_filter = old.map(|old| copy(old, read, &mut self.sink)).transpose()?;
        }
        self.footer.push_group(group.num_rows() as usize, chunks).map_err(JoinError::Write)
    }
}

fn range(offset: Option<i64>, length: Option<i32>) -> Option<Range<u64>> {
    let start = u64::try_from(offset?).ok()?;
    Some(start..start + u64::try_from(length?).ok()?)
}

/// Returns where the copy lies.
fn copy(range: Range<u64>, read: Read, sink: &mut Sink) -> Result<Range<u64>, JoinError> {
    let start = sink.position();
    for from in range.clone().step_by(CHUNK_BYTES as usize) {
        sink.write(&read(from..(from + CHUNK_BYTES).min(range.end))?)?;
    }
    Ok(start..sink.position())
}

pub(super) fn statistics(stated: &ColumnChunkMetaData) -> Option<ColumnStats> {
    let (found, scalar_type) =
        (stated.statistics()?, ScalarType::of(stated.column_descr().self_type()));
    let bound = |plain: Option<&[u8]>| scalar_type?.decode(plain?);
    Some(ColumnStats {
        bytes: 0,
        values: stated.num_values() as u64,
        nulls: found.null_count_opt()?,
        nans: found.nan_count_opt().unwrap_or(0),
        bounds: bound(found.min_bytes_opt()).zip(bound(found.max_bytes_opt())),
    })
}
