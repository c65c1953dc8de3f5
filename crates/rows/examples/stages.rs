//! Joins two folders on one thread, and prints the CPU time and the bytes of each stage.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Parser;
use lazyjoin_model::{
    How, JoinSpec, Labels, Part, Partitioning, Side, Sides, Span, SplitId, Tally,
};
use lazyjoin_rows::*;

#[derive(Parser)]
struct Options {
    left: PathBuf,
    right: PathBuf,
    /// The key, as NAME or LEFT=RIGHT.
    #[arg(long, required = true, value_delimiter = ',')]
    on: Vec<String>,
    #[arg(long, default_value = "inner")]
    how: How,
    /// The mean rows in a block of the left table. Each size is a separate join.
    #[arg(long, default_value = "3000", value_delimiter = ',')]
    block_rows: Vec<u64>,
    /// How many senders share the files.
    #[arg(long, default_value_t = 4)]
    senders: usize,
    /// The input of a segment.
    #[arg(long, default_value_t = 4000)]
    segment_kb: u64,
    #[arg(long, default_value_t = 16)]
    memory_mib: usize,
    /// A folder for the segments.
    #[arg(long)]
    into: Option<PathBuf>,
}

struct Bench<'a> {
    options: &'a Options,
    files: &'a Sides<Vec<(PathBuf, Description)>>,
    shape: Shape,
    partitioning: Partitioning,
    allowance: Allowance<'a>,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let files = Sides { left: describe_all(&options.left)?, right: describe_all(&options.right)? };
    let schemas = Sides::try_from_fn(|side| -> Result<_> {
        let mut schemas = files[side].iter().map(|(_, file)| &file.schema);
        let first = schemas.next().context("a folder is empty")?.clone();
        Ok(schemas.try_fold(first, |all, next| unify(&all, next))?)
    })?;
    let pair = |key: &String| {
        let (left, right) = key.split_once('=').unwrap_or((key, key));
        Sides { left: left.to_owned(), right: right.to_owned() }
    };
    let spec = JoinSpec::new(options.on.iter().map(pair).collect(), options.how);
    let shape = Shape::new(&schemas, &spec)?;
    let (cancelled, steps) = (&AtomicBool::new(false), &Default::default());
    let allowance = Allowance { memory_bytes: options.memory_mib << 20, cancelled, steps };

    let left_rows: u64 = files.left.iter().map(|(_, file)| file.facts.rows).sum();
    println!(
        "block rows | ns a row: scan merge  join   all | over input: runs blocks result | runs, index KB"
    );
    for &block_rows in &options.block_rows {
        let partitions = (left_rows / options.senders as u64 / block_rows).max(1) as u32;
        let partitioning = Partitioning::plain(1, partitions);
        print!("{block_rows:10} | ");
        Bench { options: &options, files: &files, shape: shape.clone(), partitioning, allowance }
            .run()?;
    }
    Ok(())
}

fn cpu_ns() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for writing.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

fn describe_all(folder: &Path) -> Result<Vec<(PathBuf, Description)>> {
    let mut paths =
        folder.read_dir()?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.sort();
    paths.into_iter().map(|path| Ok((path.clone(), describe(&path)?))).collect()
}

impl Bench<'_> {
    fn run(&self) -> Result<()> {
        let facts = || self.files.left.iter().chain(&self.files.right).map(|(_, file)| file.facts);
        let input_bytes: u64 = facts().map(|it| it.bytes).sum();
        let rows: u64 = facts().map(|it| it.rows).sum();
        let mut start_ns = cpu_ns();
        let mut lap = || {
            let before = std::mem::replace(&mut start_ns, cpu_ns());
            (start_ns - before) / rows
        };

        let scanned = Sides::try_from_fn(|side| self.scan(side))?;
        let scan_ns = lap();
        let blocks = Sides::try_from_fn(|side| self.merge(side, &scanned[side].0))?;
        let mut blocks = [blocks.left, blocks.right].concat();
        let merge_ns = lap();
        let segments = (input_bytes / 1000).div_ceil(self.options.segment_kb);
        let (result_bytes, intake) = self.join(&mut blocks, segments)?;
        let join_ns = lap();
        ensure!(intake == scanned.map(|side| side.1), "the tallies differ");

        let runs = || scanned.left.0.iter().chain(&scanned.right.0).flatten().map(|it| &it.run);
        let ratio = |bytes: u64| bytes as f64 / input_bytes as f64;
        println!(
            "{scan_ns:14} {merge_ns:5} {join_ns:5} {:5} | {:16.3} {:6.3} {:6.3} | {}, {}",
            scan_ns + merge_ns + join_ns,
            ratio(runs().map(|run| run.bytes()).sum()),
            ratio(blocks.iter().map(|block| block.handle.len() as u64).sum()),
            ratio(result_bytes),
            runs().count(),
            runs().map(|run| run.memory_bytes()).sum::<usize>() / 1000,
        );
        Ok(())
    }

    /// The runs of each sender, and the side's tally.
    fn scan(&self, side: Side) -> Result<(Vec<Vec<StoredRun>>, Tally)> {
        let (mut senders, mut shipped) = (vec![Vec::new(); self.options.senders], Tally::default());
        let partitions = Span::new(0, self.partitioning.partitions);
        let keep = Keep { partitions, content: Content::Rows };
        for (index, (path, file)) in self.files[side].iter().enumerate() {
            let (id, part) = (SplitId { side, index: index as u32 }, Part { index: 0, count: 1 });
            let runs = &mut senders[index % self.options.senders];
            let sink = |run, bytes| {
                runs.push(StoredRun { run: Arc::new(run), bytes: Arc::new(bytes) });
                Ok(())
            };
            let split = Split {
                id,
                origin: lazyjoin_rows::Origin::Disk { path, sums: &file.sums },
                part,
                labels: Labels::NONE,
                stow: &stow_in_memory(),
            };
            shipped += scan(&self.shape, &self.partitioning, split, keep, self.allowance, sink)?
                .totals
                .shipped;
        }
        Ok((senders, shipped))
    }

    fn merge(&self, side: Side, senders: &[Vec<StoredRun>]) -> Result<Vec<StoredBlock<Bytes>>> {
        let (mut stored, content) = (Vec::new(), Content::Rows);
        for runs in senders {
            let partitions = Span::new(0, self.partitioning.partitions);
            let mut merge = Merge::new(&self.shape, side, runs.clone(), partitions, content);
            while let Some(blocks) =
                Some(merge.next(512 << 10)?).filter(|blocks| !blocks.is_empty())
            {
                stored.extend(blocks.into_iter().map(|Block { partition, rows, bytes }| {
                    StoredBlock { side, content, partition, rows, handle: bytes.into() }
                }));
            }
        }
        Ok(stored)
    }

    fn join(
        &self,
        blocks: &mut [StoredBlock<Bytes>],
        segments: u64,
    ) -> Result<(u64, Sides<Tally>)> {
        let segment = |it: &StoredBlock<Bytes>| {
            u64::from(it.partition) * segments / u64::from(self.partitioning.partitions)
        };
        blocks.sort_by_key(segment);
        let (mut result_bytes, mut taken) = (0, Sides::<Tally>::default());
        for (index, blocks) in
            blocks.chunk_by(|one, next| segment(one) == segment(next)).enumerate()
        {
            let owns = Sides { left: true, right: true };
            let intake = Intake { blocks: blocks.to_vec(), owns, result_rows_max: u64::MAX };
            let out: Box<dyn std::io::Write + Send> = match &self.options.into {
                Some(folder) => {
                    Box::new(std::fs::File::create(folder.join(format!("{index}.parquet")))?)
                }
                None => Box::new(std::io::sink()),
            };
            let joined = join(&self.shape, intake, self.allowance, out)?;
            result_bytes += joined.facts.bytes;
            taken = Sides::from_fn(|side| taken[side] + joined.intake[side]);
        }
        Ok((result_bytes, taken))
    }
}
