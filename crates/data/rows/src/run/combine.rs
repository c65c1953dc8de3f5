//! Merges runs that are in memory into one large run, without decoding their rows.
//!
//! Reading a span of partitions takes one read from each run, so fewer and larger runs mean fewer
//! and larger reads.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io::{self, Write};

use xxhash_rust::xxh3::Xxh3;

use super::{CHECKSUM_BYTES, Cell, Granule, LONG_ROW_BYTES, Run, checksum_seed};
use crate::bits::put_varint;

/// A merge reads whole granules, and the index has an entry for each. So granules grow with the run.
const GRANULE_BYTES_MIN: usize = 4 << 10;
const GRANULE_BYTES_MAX: usize = 16 << 10;
const GRANULES: usize = 8192;

#[derive(Clone)]
pub struct CombinedRun {
    pub run: Run,
    /// How many cells each granule has, so that a cache can tell when all have been merged.
    /// It is zero for a long row, which is too large to cache.
    pub cell_counts: Vec<u16>,
}

/// Writes the cells of `runs` to `out` as one run, in which source `n` has the rows of `runs[n]`.
///
/// Each run comes with its bytes and must have a single source. Together they must be well under
/// 4 GiB. The `salt` should differ from that of every other run in the same file.
pub fn combine_runs(
    runs: &[(&Run, &[u8])],
    salt: u64,
    out: &mut dyn Write,
) -> io::Result<CombinedRun> {
    assert!(runs.iter().all(|(run, _)| run.sources() == 1), "a run is combined twice");
    let bytes: usize = runs.iter().map(|(_, bytes)| bytes.len()).sum();
    let mut writer = RunWriter {
        out,
        salt,
        names_sources: runs.len() > 1,
        granule_bytes: (bytes / GRANULES).clamp(GRANULE_BYTES_MIN, GRANULE_BYTES_MAX),
        granules: Vec::new(),
        cell_counts: Vec::new(),
        written_bytes: 0,
        last_partition: None,
        hasher: Xxh3::new(),
        header: Vec::new(),
        is_granule_open: false,
    };

    let mut cursors = Vec::from_iter(runs.iter().map(|&(run, bytes)| all_cells(run, bytes)));
    // The next cell of each source, with the lowest partition and then the lowest source on top.
    let mut heads = BinaryHeap::new();
    let head = |cell: Cell<'_>, source: usize| (cell.partition, source);
    let mut pieces: Vec<&[u8]> = vec![&[]; runs.len()];
    for (source, cursor) in cursors.iter_mut().enumerate() {
        if let Some(cell) = cursor.next() {
            pieces[source] = cell.piece;
            heads.push(Reverse(head(cell, source)));
        }
    }
    while let Some(mut top) = heads.peek_mut() {
        let Reverse((partition, source)) = *top;
        writer.write_cell(Cell { partition, source: source as u32, piece: pieces[source] })?;
        match cursors[source].next() {
            Some(cell) => (pieces[source], *top) = (cell.piece, Reverse(head(cell, source))),
            None => drop(PeekMut::pop(top)),
        }
    }
    writer.close_granule()?;

    let run = Run {
        rows: runs.iter().map(|(run, _)| run.rows).sum(),
        salt,
        granules: writer.granules.into(),
        last_partition: writer.last_partition.unwrap_or(0),
        frames: runs.iter().map(|(run, _)| run.frames[0].clone()).collect(),
        frame_bytes: runs.iter().map(|(run, _)| run.frame_bytes).sum(),
    };
    Ok(CombinedRun { run, cell_counts: writer.cell_counts })
}

fn all_cells<'a>(run: &'a Run, bytes: &'a [u8]) -> impl Iterator<Item = Cell<'a>> {
    (0..run.granules.len()).flat_map(move |granule| {
        let bytes = &bytes[run.offset(granule) as usize..run.offset(granule + 1) as usize];
        run.cells(granule, bytes).expect("a run that never left memory has its own bytes")
    })
}

/// Packs cells into granules. It streams them, so that a long row is never copied.
struct RunWriter<'a> {
    out: &'a mut dyn Write,
    salt: u64,
    names_sources: bool,
    granule_bytes: usize,
    /// The last entry of these two is for the open granule, whose `end` is still where it starts.
    granules: Vec<Granule>,
    cell_counts: Vec<u16>,
    is_granule_open: bool,
    written_bytes: usize,
    last_partition: Option<u32>,
    /// Has seen the bytes of the open granule.
    hasher: Xxh3,
    /// Reused for the header of each cell.
    header: Vec<u8>,
}

impl RunWriter<'_> {
    fn write_cell(&mut self, Cell { partition, source, piece }: Cell<'_>) -> io::Result<()> {
        let is_long = piece.len() >= LONG_ROW_BYTES;
        // A granule that ends with its partition is needed by fewer tasks, so it may grow a little.
        let is_same_partition = self.last_partition == Some(partition);
        let bytes_max = self.granule_bytes * if is_same_partition { 3 } else { 1 };
        let open_bytes = self.written_bytes - self.granules.last().map_or(0, |it| it.end as usize);
        if is_long || open_bytes >= bytes_max {
            self.close_granule()?;
        }
        let previous = self.last_partition.replace(partition);
        let step = previous.filter(|_| self.is_granule_open).map_or(0, |it| partition - it);
        if !std::mem::replace(&mut self.is_granule_open, true) {
            self.hasher = Xxh3::with_seed(checksum_seed(self.salt, self.granules.len()));
            self.granules.push(Granule::new(partition, previous, self.written_bytes));
            self.cell_counts.push(0);
        }

        self.header.clear();
        put_varint(step.into(), &mut self.header);
        if self.names_sources {
            put_varint(source.into(), &mut self.header);
        }
        put_varint(piece.len() as u64, &mut self.header);
        for bytes in [&self.header, piece] {
            self.hasher.update(bytes);
            self.out.write_all(bytes)?;
            self.written_bytes += bytes.len();
        }
        if is_long {
            return self.close_granule();
        }
        *self.cell_counts.last_mut().expect("a granule is open") += 1;
        Ok(())
    }

    fn close_granule(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.is_granule_open) {
            self.out.write_all(&self.hasher.digest().to_le_bytes())?;
            self.written_bytes += CHECKSUM_BYTES;
            let end = self.written_bytes.try_into().expect("a run is shorter than 4 GiB");
            self.granules.last_mut().expect("a granule was open").end = end;
        }
        Ok(())
    }
}
