//! Reads a split into runs.
//!
//! Rows are picked, then routed, then packed. Memory decides only where one run ends and the next
//! begins.

mod coded;
mod combiner;
mod decoded;
mod delete_files;
mod long_texts;
mod marks;
mod matching;
mod popular_keys;
mod rewrite;
mod route;
mod sample;
mod sizes;
mod split_reader;
mod spread;

use std::io;
use std::sync::atomic::AtomicBool;

use lazyjoin_model::{Deletes, Part, PartitionValues, Partitioning, Span, SplitId, SplitTotals};

use crate::column::Batch;
use crate::input::{FileError, Origin, Prefetched};
use crate::oversized::{OversizedScope, SCANS_AND_JOINS, admit_merges};
use crate::refresh::{Guide, KeyTest, StageReader};
use crate::resolved::ResolvedStage;
use crate::run::{Bands, Run, RunBuilder};
use crate::{Content, ExecContext, PageSpiller, ResolvedJoin};
use combiner::Combiner;
pub use delete_files::{ChosenDeletes, DeleteError, DeleteSearch, DeleteSet};
pub use marks::{MarkList, with_row_ids};
pub use matching::RowFilter;
pub use rewrite::{check_values_fit, rewrite_file};
use route::Router;
pub use sample::{sample, size_estimate};
use sizes::Sizes;
pub(crate) use split_reader::SplitReader;

/// Keeps offsets within 32 bits, and a sort's random reads within reason.
const MEMORY_BYTES_MAX: usize = 512 << 20;

/// The memory budget is divided by these to give the shares of the file's decompressed pages, of one
/// batch of decoded rows, and of the run's dictionaries. The run being built has all that is left.
const PAGES_DIVISOR: usize = 3;
const BATCH_DIVISOR: usize = 24;
const DICTIONARY_DIVISOR: usize = 128;
/// A batch of a wide table may have twice its share, to come nearer to this. With only a few rows in
/// it, the work for each column would outweigh that for the values.
const BATCH_BYTES_PER_COLUMN: usize = 2 << 10;
/// A run grows to this share even if the pages have overrun theirs, since tiny runs are slow to merge.
const RUN_MIN_DIVISOR: usize = 16;

/// A split, and where this machine keeps its file.
#[derive(Clone, Copy)]
pub struct Split<'a> {
    pub id: SplitId,
    pub origin: Origin<'a>,
    pub part: Part,
    pub partition_values: &'a PartitionValues,
    /// The file's deleted rows, with every reference resolved into a bitmap.
    pub deletes: &'a [Deletes],
    /// Rows whose keys fail it are dropped. A strike strikes those that pass.
    pub test: Option<&'a KeyTest>,
    pub guide: Option<Guide<'a>>,
    /// Whether the file is one of a refreshed result, which gives back rows of this side.
    pub is_result: bool,
    pub page_spiller: &'a PageSpiller,
}

/// What a scan's runs are to hold.
#[derive(Clone, Copy, Debug)]
pub struct Keep {
    pub partitions: Span,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scanned {
    /// Over all partitions, kept or not.
    pub totals: SplitTotals,
    /// What the runs take, or roughly what they would if all partitions were kept.
    pub run_bytes: u64,
    /// The part of that which is in local hot partitions.
    pub local_hot_run_bytes: u64,
    /// Partitions, kept or not, that are well above the mean of their kind, with their run bytes.
    pub heavy: Vec<(u32, u64)>,
}

#[derive(Debug, thiserror::Error)]
pub enum ScanError {
    #[error(transparent)]
    File(#[from] FileError),
    /// The sink's own error, unchanged.
    #[error("cannot store a run: {0}")]
    Sink(io::Error),
    #[error("the scan was cancelled")]
    Cancelled,
}

/// Downloads the row groups with which a [`scan`] of a remote split will begin, and spills them.
/// Returns `None` for a local split.
///
/// It decodes no rows and needs only about a MiB, so it can run outside a scan's memory budget. For
/// that reason it leaves a large footer to the scan, and then fetches only the end of the file.
pub fn prefetch(
    resolved: &ResolvedJoin,
    split: Split<'_>,
    cancelled: &AtomicBool,
) -> Result<Option<Prefetched>, FileError> {
    let Origin::Remote(remote) = split.origin else { return Ok(None) };
    let tail = Prefetched::tail_of(&**remote)?;
    if !tail.has_footer() {
        return Ok(Some(tail));
    }
    // Deletion vectors can be large too, and they matter here only if they empty a whole row group.
    let split = Split { origin: Origin::Prefetched(remote, &tail), deletes: &[], ..split };
    let (condition, columns) = resolved.read(&split);
    SplitReader::open(condition, split, columns, 0, 0, cancelled)?.into_prefetched()
}

/// Reads a split, packs the rows that [`Keep`] selects into runs, and passes each run to `sink`.
///
/// A run's bytes are at most half of the memory budget, and count towards it until `sink` returns.
pub fn scan(
    resolved: &ResolvedJoin,
    partitioning: &Partitioning,
    split: Split<'_>,
    Keep { partitions, content }: Keep,
    context: ExecContext<'_>,
    mut sink: impl FnMut(Run, Vec<u8>) -> io::Result<()>,
) -> Result<Scanned, ScanError> {
    let memory_bytes = context.memory_bytes.min(MEMORY_BYTES_MAX);
    let _oversized = OversizedScope::open(&SCANS_AND_JOINS, memory_bytes).excluding_merges();
    let wide_bytes = resolved.kinds(split.id.side, Content::Rows).len() * BATCH_BYTES_PER_COLUMN;
    let batch_bytes = (memory_bytes / BATCH_DIVISOR)
        .min(2 << 20)
        .max(wide_bytes.min(2 * memory_bytes / BATCH_DIVISOR).min(8 << 20));
    // Most scans of a refresh ship little, so their pages get a part of the run's share.
    let is_sparse = |it: &ResolvedStage| {
        split.test.is_some() || split.guide.is_some() || it.digests(split.id.side).is_some()
    };
    let page_bytes = memory_bytes / PAGES_DIVISOR;
    let page_bytes =
        page_bytes + if resolved.stage().is_some_and(is_sparse) { page_bytes / 3 } else { 0 };
    let mut reader =
        StageReader::open(resolved, split, page_bytes, batch_bytes, context.cancelled)?;

    let all = Span::new(0, partitioning.partitions);
    let keep = partitions.intersect(all);
    let dictionary_bytes_max = (memory_bytes / DICTIONARY_DIVISOR).clamp(16 << 10, 512 << 10);
    // Scans that keep only keys are served together with others, so they must have the same bands.
    let columns = resolved.kinds(split.id.side, Content::Rows).len();
    let bands = Bands::new(partitioning, keep, columns, memory_bytes);
    let mut builder =
        RunBuilder::new(resolved, (split.id.side, content), bands, dictionary_bytes_max);
    let mut router = Router::new(resolved, partitioning, split.id);
    let mut sizes = Sizes::new(partitioning.partitions);
    let mut run_bytes = 0;
    let mut store = |builder: &mut RunBuilder, salt| {
        let has_long_row = builder.finishing_bytes() > memory_bytes / 2;
        let Some((run, bytes)) = builder.finish(salt) else { return Ok(()) };
        if has_long_row {
            builder.shrink();
        }
        run_bytes += run.bytes();
        sink(run, bytes).map_err(ScanError::Sink)
    };

    let (mut combiner, mut due, mut is_read) =
        (Combiner::of(resolved, split.id.side), Vec::<Batch>::new(), false);
    // It is counted in rows and not in batches, so that every scan of the split ships the same ones.
    let mut lacking_rows = resolved.rows_wanted(split.id.side).unwrap_or(u64::MAX);
    loop {
        let note = |partitions: &[_], bytes: &[_]| sizes.add(partitions, bytes);
        if let Some((copies, routes)) = router.next_copies() {
            builder.push(copies, &routes, note);
        } else if let Some(held) = due.pop() {
            builder.push(&held, &router.route(&held, held.rows(), |_| Vec::new()), note);
        } else if is_read {
            break;
        } else if lacking_rows > 0
            && let Some((batch, read_rows)) = reader.next()?
        {
            let rows = lacking_rows.min(read_rows as u64) as usize;
            lacking_rows -= rows as u64;
            router.totals.dropped_rows += (read_rows - rows) as u64;
            if context.is_cancelled() {
                return Err(ScanError::Cancelled);
            }
            if rows == 0 {
                admit_merges();
                continue;
            }
            let combine = |routes: &[_]| {
                combiner.as_mut().map_or(Vec::new(), |it| it.take(batch, routes, &mut due))
            };
            builder.push(batch, &router.route(batch, rows, combine), note);
            reader.release();
        } else {
            due.extend(combiner.as_mut().map(Combiner::empty));
            is_read = true;
            continue;
        }

        let held_bytes =
            combiner.as_ref().map_or(0, Combiner::memory_bytes) + router.memory_bytes();
        let others_bytes =
            reader.memory_bytes() + held_bytes + sizes.memory_bytes() + 2 * batch_bytes;
        // The next batch may load a page.
        let is_over = |builder: &RunBuilder| {
            let transient_bytes = builder.finishing_bytes().max(reader.transient_bytes());
            others_bytes + builder.memory_bytes(batch_bytes) + transient_bytes > memory_bytes
        };
        if builder.is_full()
            || (is_over(&builder) && builder.finishing_bytes() > memory_bytes / RUN_MIN_DIVISOR)
        {
            let was_roomy = builder.is_roomy();
            store(&mut builder, router.salt())?;
            if was_roomy || is_over(&builder) {
                builder.shrink();
            }
        }
        admit_merges();
    }
    router.totals.dropped_rows += combiner.map_or(0, |it| it.removed_rows);
    reader.finish(&mut router.totals);
    store(&mut builder, router.salt())?;

    sizes.scale(keep, run_bytes);
    let run_bytes = run_bytes + sizes.within(all) - sizes.within(keep);
    Ok(Scanned {
        totals: router.totals,
        run_bytes,
        local_hot_run_bytes: sizes.within(partitioning.local_hot()).min(run_bytes),
        heavy: sizes.heavy(partitioning, router.totals.shipped.rows),
    })
}
