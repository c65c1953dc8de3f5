//! What a worker keeps of a join for as long as that is open. None of it can be spilled, so the leader
//! lets joins that keep much take turns, and a worker sets the memory aside.

use lazyjoin_model::Schema;

/// A column takes about 18 bytes of a stored schema, and 1.8 KB once it is resolved.
const SCHEMA_EXPANSION: u64 = 100;
/// For each split of the join: where it can be pulled from, and whether a task has yet to pull it.
pub const SPLIT_BYTES: u64 = 36;
/// For each split that the worker has scanned: its report, and where its run is.
pub const SCANNED_SPLIT_BYTES: u64 = 80;
/// For each popular key, in the table of each running scan.
pub const POPULAR_KEY_BYTES_PER_SCAN: u64 = 24;

/// For the columns of the two tables, and of the result's layout if it has one.
pub fn columns_bytes<'a>(schemas: impl IntoIterator<Item = &'a Schema>) -> u64 {
    schemas.into_iter().map(|it| SCHEMA_EXPANSION * it.0.len() as u64).sum()
}
