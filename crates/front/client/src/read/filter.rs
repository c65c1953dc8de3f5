//! Applies a filter to one file before its other columns are fetched. All calls block.

use std::rc::Rc;

use lazyjoin_model::PartitionValues;
use lazyjoin_rows::{FileError, Remote, RowFilter};
use parquet::file::metadata::ParquetMetaData;
use roaring::RoaringTreemap;

use super::chunks::ChunkedFile;
use super::vectors::DeletedRows;

/// The filter's reader begins with so much of a file's end.
const TAIL_BYTES: u64 = 64 << 10;
/// It reads a page's header up to the next multiple of this.
const STEP_BYTES: u64 = 8 << 10;

/// Returns the footer with only the row groups in which some row passes, and the other rows of those.
pub(super) fn narrow(
    file: &ChunkedFile,
    footer: ParquetMetaData,
    filter: &RowFilter,
    partition_values: &PartitionValues,
    deleted: &DeletedRows,
) -> Result<(ParquetMetaData, DeletedRows), FileError> {
    let stored = footer.file_metadata().schema_descr();
    let is_read = |&leaf: &usize| filter.reads_column(stored.get_column_root(leaf).name());
    let leaves = Vec::from_iter((0..stored.num_columns()).filter(is_read));
    file.fetch_tail(TAIL_BYTES)?;
    file.expect_columns(&footer, &leaves, STEP_BYTES);
    let remote: Rc<dyn Remote> = Rc::new(file.clone());
    let passing = filter.matching_rows(&remote, partition_values, &deleted.as_bitmaps())?;

    let mut builder = footer.into_builder();
    let (mut groups, mut passing) = (builder.take_row_groups(), passing.into_iter().peekable());
    let (mut others, mut start, mut kept_start) = (RoaringTreemap::new(), 0, 0);
    groups.retain(|group| {
        let rows = group.num_rows() as u64;
        let is_kept = passing.peek().is_some_and(|&it| it < start + rows);
        if is_kept {
            others.insert_range(kept_start..kept_start + rows);
            while let Some(position) = passing.next_if(|&it| it < start + rows) {
                others.remove(position - start + kept_start);
            }
            kept_start += rows;
        }
        start += rows;
        is_kept
    });
    Ok((builder.set_row_groups(groups).build(), DeletedRows::at(others)))
}
