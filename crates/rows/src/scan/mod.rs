//! Reads a split into runs.
//!
//! Rows are picked, then routed, then packed. Memory decides only where one run ends and the next
//! begins.

mod pick;
mod route;
mod sample;
mod sizes;

use std::io;

use lazyjoin_model::{Labels, Part, Partitioning, Span, SplitId, SplitTotals};

use crate::column::Batch;
use crate::input::{FileError, Origin};
use crate::overdraft::{Account, SCANS_AND_JOINS};
use crate::run::{Run, RunBuilder};
use crate::{Allowance, Content, Shape, Stow};
use pick::Picker;
use route::Router;
pub use sample::{sample, survey};
use sizes::Sizes;

/// Keeps offsets within 32 bits, and a sort's random reads within reason.
const MEMORY_BYTES_MAX: usize = 512 << 20;

/// A split, and where this machine keeps its file.
#[derive(Clone, Copy)]
pub struct Split<'a> {
    pub id: SplitId,
    pub origin: Origin<'a>,
    pub part: Part,
    pub labels: &'a Labels,
    pub stow: &'a Stow,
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
    /// The part of that which is in home partitions.
    pub home_run_bytes: u64,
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

/// Reads a split, and hands what it is to `keep` to `sink` as runs.
///
/// A run's bytes are at most half of the allowance, and count towards it until `sink` returns.
pub fn scan(
    shape: &Shape,
    partitioning: &Partitioning,
    split: Split<'_>,
    Keep { partitions, content }: Keep,
    allowance: Allowance<'_>,
    mut sink: impl FnMut(Run, Vec<u8>) -> io::Result<()>,
) -> Result<Scanned, ScanError> {
    let memory_bytes = allowance.memory_bytes.min(MEMORY_BYTES_MAX);
    let _account = Account::open(&SCANS_AND_JOINS, memory_bytes);
    let batch_bytes = (memory_bytes / 24).min(2 << 20);
    let columns = shape.shipped(split.id.side);
    let mut picker = Picker::open(shape, split, columns, memory_bytes / 3, batch_bytes)?;

    let all = Span::new(0, partitioning.partitions);
    let keep = partitions.intersect(all);
    let dictionary_bytes_max = (memory_bytes / 2048).clamp(3 << 10, 64 << 10);
    let mut builder = RunBuilder::new(shape, (split.id.side, content), keep, dictionary_bytes_max);
    let mut router = Router::new(shape, partitioning, split.id);
    let mut sizes = Sizes::new(partitioning.partitions);
    let mut run_bytes = 0;
    let mut store = |builder: &mut RunBuilder, salt| match builder.finish(salt) {
        Some((run, bytes)) => {
            run_bytes += run.bytes();
            sink(run, bytes).map_err(ScanError::Sink)
        }
        None => Ok(()),
    };

    while let Some((batch, rows)) = picker.next()? {
        if allowance.is_cancelled() {
            return Err(ScanError::Cancelled);
        }
        if rows == 0 {
            continue;
        }
        let keys = (content == Content::Keys)
            .then(|| Batch { columns: batch.columns[..shape.keys()].to_vec() });
        let note = |partition, bytes| sizes.add(partition, bytes);
        builder.push(keys.as_ref().unwrap_or(batch), &router.route(batch, rows), note);

        let others_bytes = picker.memory_bytes() + sizes.memory_bytes() + 2 * batch_bytes;
        // The next batch may load a page.
        let is_over = |builder: &RunBuilder| {
            let passing_bytes = builder.finishing_bytes().max(picker.passing_bytes());
            others_bytes + builder.memory_bytes(batch_bytes) + passing_bytes > memory_bytes
        };
        if is_over(&builder) && builder.finishing_bytes() > memory_bytes / 16 {
            let was_roomy = builder.memory_bytes(0) > 2 * builder.finishing_bytes();
            store(&mut builder, router.salt())?;
            if was_roomy || is_over(&builder) {
                builder.shrink();
            }
        }
    }
    router.totals.dropped_rows += picker.count.stored - picker.count.passed;
    drop(picker);
    store(&mut builder, router.salt())?;

    Ok(Scanned {
        totals: router.totals,
        run_bytes: run_bytes + sizes.within(all) - sizes.within(keep),
        home_run_bytes: sizes.within(partitioning.home()),
        heavy: sizes.heavy(partitioning, router.totals.shipped.rows),
    })
}
