//! Reads the statistics of a whole result file back from its footer.

use lazyjoin_model::ColumnStats;

use super::footer::is_of_result;
use super::{copy, statistics};
use crate::schema::{ScalarClass, ScalarType};
use crate::{CLASS_COLUMN, StoredLeaf};

/// The leaves that are one value of each row, with their statistics. `footer` is a Thrift `FileMetaData`.
///
/// There are none unless lazyjoin wrote the file, since other writers can get bounds wrong in ways that
/// do not show, or if the footer takes more than `memory_bytes_max` once it is parsed.
pub fn statistics_of_result(
    footer: &[u8],
    memory_bytes_max: usize,
) -> Vec<(StoredLeaf, ColumnStats)> {
    let footer = crate::footer::parse_with_indexes(footer, memory_bytes_max);
    let Some(footer) = footer.ok().filter(is_of_result) else { return Vec::new() };
    let leaves = footer.file_metadata().schema_descr().columns().iter().enumerate();
    let stated = leaves.filter(|(_, leaf)| leaf.max_rep_level() == 0).filter_map(|(at, leaf)| {
        // Bytes have no bounds in a log, and the parts of a variant are bytes.
        let class = ScalarType::of(leaf.self_type())?.class;
        if matches!(class, ScalarClass::Binary | ScalarClass::OtherTime)
            || leaf.name() == CLASS_COLUMN
        {
            return None;
        }
        let mut total = ColumnStats::default();
        for group in footer.row_groups() {
            statistics::add(&mut total, &copy::statistics(group.columns().get(at)?)?);
        }
        let path = leaf.path().parts().to_vec();
        Some((StoredLeaf { column: path[0].clone(), path, field_id: None, is_value: true }, total))
    });
    // A loaded file may only claim to be a result.
    crate::guarded(|| stated.collect()).unwrap_or_default()
}
