//! Everything that touches rows: reading Parquet, partitioning, encoding for the network, the hash
//! join, and writing Parquet.
//!
//! ```text
//!  Parquet --scan--> runs --Merge--> blocks ==network==> blocks --join--> one Parquet segment
//! ```
//!
//! In Spark's terms, [`scan()`] is the map side of a shuffle and [`join()`] is the reduce side. There
//! are so many partitions that one partition of one split may hold only a handful of rows, far too
//! few to compress. So [`scan()`] leaves rows in *runs*, which are sorted by partition and cost
//! almost nothing for each partition, and a [`Merge`] collects a partition from many runs into
//! compressed *blocks* when a receiver asks for it.
//!
//! Only keys, expressions and Spark's legacy calendar make this crate interpret a value. Otherwise
//! values are carried in their Parquet physical types, with one column for each *leaf* of the
//! schema, and the result is written with the input's own logical types. So every type that Parquet
//! can hold comes through unchanged, including those that Arrow cannot express.
//!
//! A row passes through these modules, in this order:
//!
//! ```text
//!  input    decodes it from its file's pages into the columns of a batch
//!  scan     applies its side's predicate, picks its partition, and adds it to the row checksum
//!  run      stages it, and packs it into the `piece` of its partition
//!  merge    collects it with the rest of its partition, and applies any Bloom `filter`
//!  block    passes pieces on, or compresses them for a slow link, and decodes it on the receiver
//!  join     adds it to the receiver's row checksum, groups it by key, and pairs it
//!  steps    filters it and computes its columns, if a query asks for that
//!  layout   casts it and divides it by partition value, if it goes into a table of files
//!  output   encodes it into the Parquet pages of a segment
//! ```
//!
//! Every stage takes a [`ResolvedJoin`], which is the join's specification checked against the two
//! tables' `schema`s, and holds rows in the in-memory format of `column`.
//!
//! Every call is synchronous, runs on the caller's thread and stays within a memory budget (see
//! [`ExecContext`]). Bad input gives a typed error. This crate knows nothing of the cluster.

mod arrow;
mod bits;
mod block;
mod column;
mod filter;
mod folders;
mod footer;
mod grouping;
mod guard;
mod indexed;
mod input;
mod join;
mod layout;
mod merge;
mod output;
mod oversized;
mod partition_values;
mod piece;
mod refresh;
mod resolved;
mod run;
mod scan;
mod schema;
mod sieve;
mod simd;
mod steps;
mod sums;
mod thrift;
mod xxh3;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

pub use arrow::{ArrowFile, ArrowTable, ArrowTableError, SparkTypes};
pub use block::{Block, Content};
pub use filter::KeyFilter;
pub use folders::{
    FormatCheck, Glob, GlobMatch, Mark, Markers, PathError, PathFault, Roots, Search,
    check_above_links, open_real_file, open_real_folder, without_parent_steps,
};
pub use footer::{
    check_columns_fit, json_memory_bytes, make_footer_safe, parse_footer, parse_schema,
};
pub use guard::{caught, expects_panic, guarded};
pub use indexed::{Indexed, index};
pub use input::{
    Description, DiskFile, FileError, Misreadings, Origin, PREFETCH_BYTES, PageSpiller,
    PageStreams, Prefetched, RangeSink, Remote, SpillPages, bounded_batches, cancellable,
    checksum_range, describe, describe_remote, describe_summed, describe_with, next_page_size,
    page_spiller_in_memory, stats_estimator,
};
pub use join::{
    BlockHandle, JoinError, JoinInput, Joined, StoredBlock, join, join_in_layout, light_level,
    partition_bytes_max,
};
pub use layout::{
    FoundCategories, MergeSource, Merged, NewScratch, PartitionKeys, Piece, PieceFormat, RecutFile,
    Recutter, ResolvedLayout, SMALL_FILE_BYTES, Scratch, StoredLeaf, encodings_of, is_mergeable,
    merge_files, plain_layout, scratch_in_memory,
};
pub use merge::{
    BandChunk, Division, Merge, MergeError, ReadAt, RunSelection, RunSource, StoredRun,
};
pub use output::{PackablePage, is_result_file, statistics_of_result};
pub use oversized::{
    COLUMN_BYTES, OversizedTurn, columns_bytes_max, in_turn_if_oversized, indivisible_bytes_max,
    list_bytes_max, make_room_for_metadata, metadata_bytes_max, on_oversized_turn,
    oversized_bytes_max, oversized_reserve, oversized_reserve_for, row_bytes_max,
    set_oversized_bytes_max, set_oversized_reserve,
};
pub use partition_values::{
    add_partition_columns, partition_value_arrays, with_plain_names, without_partition_columns,
};
pub use refresh::{ClassSet, Guide, KeyTest, ListPiece, SortedClasses, VECTOR_MAGIC, read_classes};
pub use resolved::{
    AnalysisError, CLASS_COLUMN, FileFilter, FilterColumn, ResolvedJoin, check_syntax, split_items,
    split_keys, with_class_column,
};
pub use run::{Bands, Run, combine_runs};
pub use scan::{
    ChosenDeletes, DeleteError, DeleteSearch, DeleteSet, Keep, MarkList, RowFilter, ScanError,
    Scanned, Split, check_values_fit, prefetch, rewrite_file, sample, scan, size_estimate,
    with_row_ids,
};
pub use schema::{
    ColumnIdentity, DeclaredColumn, DeltaColumns, DeltaSchema, Fitting, InPlace, LayoutError,
    SchemaError, StoredAs, column_identities, columns, declare, evolved_column, folder_types_file,
    logical_type, merge_schema_into, partition_columns, plain_variant, scalar_text,
    self_describing_nodes, split_untyped, unify, with_units_of_all,
};
pub use sieve::{SieveBuilder, SieveKeys, sieve_keys};
pub use steps::{
    LookupRows, ResolvedLookup, aggregate_types, column_types, element_type, in_milliseconds,
    is_aggregate, list_type, project_schema, types_that_hide_nanoseconds,
};
pub use sums::{CHUNK_BYTES, Checksummer, ChunkSums};

/// The smallest `memory_bytes` for which [`scan()`] and [`join()`] promise to stay within their budget.
pub const MEMORY_BYTES_MIN: usize = 6 << 20;

/// The memory budget, cancellation flag and progress counter of one scan or join, like Spark's
/// `TaskContext`.
#[derive(Clone, Copy, Debug)]
pub struct ExecContext<'a> {
    /// The budget for everything that the call allocates. Only a single row, footer or page that is
    /// nearly as large as this may exceed it, and then only on one thread at a time.
    pub memory_bytes: usize,
    /// Once set, the call soon returns its `Cancelled` error.
    pub cancelled: &'a AtomicBool,
    /// Counts the batches that the call has read or written, so that the caller can tell slow work
    /// from hung work.
    pub steps: &'a AtomicU64,
}

impl ExecContext<'_> {
    /// Called once for each batch, so it also advances `steps`.
    fn is_cancelled(&self) -> bool {
        self.steps.fetch_add(1, Ordering::Relaxed);
        self.cancelled.load(Ordering::Relaxed)
    }

    /// [`ExecContext::is_cancelled`], as a join's error.
    fn check(&self) -> Result<(), JoinError> {
        if self.is_cancelled() { Err(JoinError::Cancelled) } else { Ok(()) }
    }
}
