//! Reads a split into runs.
//!
//! A row's partition and its share of the tally depend on the plan, the row and its position in the
//! split. Memory decides only where one run ends and the next begins.

use std::collections::HashSet;
use std::io;

use foldhash::fast::RandomState;
use lazyjoin_model::{
    Fingerprint, Labels, Part, Partitioning, Side, Span, SplitId, SplitTotals, Tally,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::column::Batch;
use crate::hash::{key_hashes, mix, reduce, row_hashes};
use crate::input::{FileError, Origin};
use crate::overdraft::{Account, SCANS_AND_JOINS};
use crate::pick::Picker;
use crate::run::{Run, RunBuilder};
use crate::{Allowance, Content, Shape, Stow};

const HEAVY_MAX: usize = 64;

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

impl From<Span> for Keep {
    fn from(partitions: Span) -> Keep {
        Keep { partitions, content: Content::Rows }
    }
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
    keep: impl Into<Keep>,
    allowance: Allowance<'_>,
    mut sink: impl FnMut(Run, Vec<u8>) -> io::Result<()>,
) -> Result<Scanned, ScanError> {
    let memory_bytes = allowance.memory_bytes.min(MEMORY_BYTES_MAX);
    let _account = Account::open(&SCANS_AND_JOINS, memory_bytes);
    let batch_bytes = (memory_bytes / 24).min(2 << 20);
    let columns = shape.shipped(split.id.side);
    let mut reader = Picker::open(shape, split, columns, memory_bytes / 3, batch_bytes)?;

    let Keep { partitions: keep, content } = keep.into();
    let keep = keep.intersect(Span::new(0, partitioning.partitions));
    let mut builder = RunBuilder::new(
        shape,
        (split.id.side, content),
        keep,
        (memory_bytes / 2048).clamp(3 << 10, 64 << 10),
    );
    let mut router = Router::new(shape, partitioning, split.id);
    let mut partition_bytes = vec![0u64; partitioning.partitions as usize];
    let mut run_bytes = 0;
    let mut store = |builder: &mut RunBuilder, salt| match builder.finish(salt) {
        Some((run, bytes)) => {
            run_bytes += run.bytes();
            sink(run, bytes).map_err(ScanError::Sink)
        }
        None => Ok(()),
    };

    while let Some((batch, rows)) = reader.next()? {
        if allowance.is_cancelled() {
            return Err(ScanError::Cancelled);
        }
        if rows == 0 {
            continue;
        }
        let keys = (content == Content::Keys)
            .then(|| Batch { columns: batch.columns[..shape.keys()].to_vec() });
        builder.push(
            keys.as_ref().unwrap_or(batch),
            &router.route(batch, rows),
            |partition, bytes| {
                partition_bytes[partition as usize] += bytes as u64;
            },
        );
        let others_bytes = reader.memory_bytes() + 8 * partition_bytes.len() + 2 * batch_bytes;
        // The next batch may load a page.
        let is_over = |builder: &RunBuilder| {
            let passing_bytes = builder.finishing_bytes().max(reader.passing_bytes());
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
    router.totals.dropped_rows += reader.count.stored - reader.count.passed;
    drop(reader);
    store(&mut builder, router.salt())?;

    let unkept = (0..).zip(&partition_bytes).filter(|&(partition, _)| !keep.contains(partition));
    let run_bytes = run_bytes + unkept.map(|(_, bytes)| bytes).sum::<u64>();
    let row_bytes =
        partition_bytes.iter().sum::<u64>() as f64 / router.totals.shipped.rows.max(1) as f64;
    let (shuffled, home) = partition_bytes.split_at(partitioning.home().start as usize);
    let kinds = [(shuffled, partitioning.shuffled()), (home, partitioning.home())];
    let heavy = kinds.into_iter().flat_map(|(bytes, span)| heavy(bytes, span, row_bytes)).collect();
    Ok(Scanned { totals: router.totals, run_bytes, home_run_bytes: home.iter().sum(), heavy })
}

/// Decides what becomes of each row of a split, and counts them.
struct Router {
    seed: u64,
    /// Where ordinary keys go, and where popular and null keys go.
    away: Span,
    home: Span,
    popular: HashSet<Fingerprint, RandomState>,
    keys: usize,
    keeps_null_keys: bool,
    split_seed: u64,
    position: u64,
    totals: SplitTotals,
}

impl Router {
    fn new(shape: &Shape, partitioning: &Partitioning, split: SplitId) -> Router {
        let name = u64::from(split.index) << 1 | u64::from(split.side == Side::Right);
        let or_all =
            |span: Span| if span.is_empty() { Span::new(0, partitioning.partitions) } else { span };
        Router {
            seed: partitioning.seed,
            away: or_all(partitioning.shuffled()),
            home: or_all(partitioning.home()),
            popular: partitioning.popular.iter().copied().collect(),
            keys: shape.keys(),
            keeps_null_keys: shape.how().keeps_unmatched(split.side),
            split_seed: xxh3_64_with_seed(&name.to_le_bytes(), partitioning.seed),
            position: 0,
            totals: SplitTotals::default(),
        }
    }

    /// The partition of each of the next rows, unless it is dropped.
    fn route(&mut self, batch: &Batch, rows: usize) -> Vec<Option<u32>> {
        let within = |span: Span, hash| span.start + reduce(hash, span.len());
        let route = |&hash: &u64| {
            let is_popular = self.popular.contains(&Fingerprint::of(hash));
            Some(within(if is_popular { self.home } else { self.away }, hash))
        };
        let keys = &batch.columns[..self.keys];
        let hashes = key_hashes(keys, 0..rows, self.seed);
        let mut routes: Vec<_> = hashes.iter().map(route).collect();
        for key in keys {
            for row in (0..rows).filter(|&row| key.nulls[row]) {
                // A null key matches nothing, so its row can go anywhere.
                let hash =
                    xxh3_64_with_seed(&(self.position + row as u64).to_le_bytes(), self.split_seed);
                routes[row] = self.keeps_null_keys.then_some(within(self.home, hash));
            }
        }
        for (route, hash_sum) in routes.iter().zip(row_hashes(&batch.columns, 0..rows)) {
            match route {
                Some(_) => self.totals.shipped += Tally { rows: 1, hash_sum },
                None => self.totals.dropped_rows += 1,
            }
        }
        self.position += rows as u64;
        routes
    }

    fn salt(&self) -> u64 {
        mix(self.split_seed ^ self.position)
    }
}

/// The partitions that are half as large again as the mean, by more than chance can explain.
fn heavy(partition_bytes: &[u64], partitions: Span, row: f64) -> Vec<(u32, u64)> {
    let total = partition_bytes.iter().sum::<u64>() as f64;
    let mean = total / partition_bytes.len() as f64;
    let threshold = 1.5 * mean + 5.0 * (mean * row).sqrt() + 4.0 * row;
    let sizes = partitions.iter().zip(partition_bytes.iter().copied());
    let mut heavy: Vec<_> = sizes.filter(|&(_, bytes)| bytes as f64 > threshold).collect();
    heavy.sort_by_key(|&(_, bytes)| std::cmp::Reverse(bytes));
    heavy.truncate(HEAVY_MAX);
    heavy
}
