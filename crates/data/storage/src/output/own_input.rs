//! Tells whether a job reads the table that it writes. Such a job may remove only rows that it has read, and
//! if it has read the table as that was when it began, it commits only onto those very rows.

use lazyjoin_model::{Origin, Side, StoreKind, TableIdentity, Url, WriteMode};
use lazyjoin_protocol::objects::TableWrite;

use crate::formats::without_links;

/// The versions of Delta and Iceberg tables that a job reads. An append removes nothing, so it may add the rows
/// of any earlier state that its user has attached.
fn origins(write: &TableWrite) -> impl Iterator<Item = Origin> {
    let sides = Side::BOTH.into_iter().map(|side| &write.inputs[side]);
    let origins = sides.chain(&write.other_inputs).filter_map(|&(_, origin)| origin);
    origins.filter(|it| write.mode != WriteMode::Append || write.listed_inputs.contains(it))
}

/// Those that may be what a job has seen of its own table. A rewrite has marked rows in the version that it was
/// bound to, whatever else it reads.
pub(crate) fn seen_origins(write: &TableWrite) -> Vec<Origin> {
    match write.binding {
        Some(binding) if write.mode == WriteMode::Rewrite => vec![binding.origin],
        _ => origins(write).collect(),
    }
}

/// Whether any change of rows conflicts with a job that reads its table, which is known by these `identities`.
pub(crate) fn relies_on_all_rows(write: &TableWrite, identities: &[TableIdentity]) -> bool {
    match write.mode {
        WriteMode::Append => true,
        WriteMode::ReplacePartitions => {
            write.listed_inputs.iter().any(|it| identities.contains(&it.table))
        }
        _ => false,
    }
}

/// The reason for such a conflict.
pub(crate) const CHANGED_SINCE_READ: &str = "it changed rows that this job has read";

/// The inputs that have files in `folder`.
pub(crate) fn origins_in(write: &TableWrite, folder: &Url) -> Vec<Origin> {
    let start = place(folder) + if folder.key().is_empty() { "" } else { "/" };
    let is_inside = |file| place(file).starts_with(&start);
    write.input_files.iter().filter(|(_, file)| is_inside(file)).map(|it| it.0).collect()
}

/// Of the `versions` of its destination that a job reads, the one since which changes count. If one of them is
/// the `current`, then it has seen every commit.
pub(crate) fn read_version(versions: impl IntoIterator<Item = u64>, current: u64) -> Option<u64> {
    versions.into_iter().min_by_key(|&version| (version != current, version))
}

/// A URL without the parts that have several spellings.
pub(crate) fn place(url: &Url) -> String {
    let real = without_links(url);
    let bucket = real.bucket().split('@').next().filter(|_| real.store() != StoreKind::Hdfs);
    format!("{:?} {} {}", real.store(), bucket.unwrap_or_default(), real.key())
}
