//! Merges runs that are in memory into one large run, without decoding their rows.
//!
//! Reading a span of partitions takes one read from each run, so fewer and larger runs mean fewer
//! and larger reads.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io::{self, Write};

use super::{Bands, CHECKSUM_BYTES, Cell, Granule, LONG_ROW_BYTES, Run, checksum_seed};
use crate::bits::{Cursor, put_varint};
use crate::xxh3::Hasher;

/// A merge reads whole granules, and the index has an entry for each. So a granule ends with a label
/// once it has the first of these sizes, and only at the second in the middle of one.
const GRANULE_BYTES_MIN: usize = 4 << 10;
const GRANULE_BYTES_MAX: usize = 48 << 10;

/// Writes the cells of `runs` to `out` as one run, in which source `n` has the rows of `runs[n]`. It
/// leaves out each cell whose label `is_kept` refuses.
///
/// Each run comes with its bytes and must have a single source. They must have the same bands, and
/// together be well under 4 GiB. The `salt` should differ from that of every other run in the same file.
pub fn combine_runs(
    runs: &[(&Run, &[u8])],
    is_kept: impl Fn(u32) -> bool,
    salt: u64,
    out: &mut dyn Write,
) -> io::Result<Run> {
    let bands = runs[0].0.bands;
    assert!(runs.iter().all(|(run, _)| run.sources() == 1), "a run is combined twice");
    assert!(runs.iter().all(|(run, _)| run.bands == bands), "runs have different bands");
    let mut writer = RunWriter {
        out,
        salt,
        bands,
        names_sources: runs.len() > 1,
        granules: Vec::new(),
        rows: 0,
        written_bytes: 0,
        hasher: Hasher::default(),
        header: Vec::new(),
        is_granule_open: false,
    };

    let kept_cells = |&(run, bytes)| all_cells(run, bytes).filter(|cell| is_kept(cell.label));
    let mut cursors = Vec::from_iter(runs.iter().map(kept_cells));
    // The next cell of each source, with the lowest label and then the lowest source on top.
    let mut heads = BinaryHeap::new();
    let mut next_bytes: Vec<&[u8]> = vec![&[]; runs.len()];
    for (source, cursor) in cursors.iter_mut().enumerate() {
        if let Some(cell) = cursor.next() {
            next_bytes[source] = cell.bytes;
            heads.push(Reverse((cell.label, source)));
        }
    }
    while let Some(mut top) = heads.peek_mut() {
        let Reverse((label, source)) = *top;
        writer.write_cell(Cell { label, source: source as u32, bytes: next_bytes[source] })?;
        match cursors[source].next() {
            Some(cell) => (next_bytes[source], *top) = (cell.bytes, Reverse((cell.label, source))),
            None => drop(PeekMut::pop(top)),
        }
    }
    writer.close_granule()?;

    Ok(Run {
        rows: writer.rows,
        salt,
        granules: writer.granules.into(),
        bands,
        frames: runs.iter().map(|(run, _)| run.frames[0].clone()).collect(),
        frame_bytes: runs.iter().map(|(run, _)| run.frame_bytes).sum(),
    })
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
    bands: Bands,
    names_sources: bool,
    /// While the last of these is open, its `end` is still where it starts.
    granules: Vec<Granule>,
    is_granule_open: bool,
    rows: u64,
    written_bytes: usize,
    /// Has seen the bytes of the open granule.
    hasher: Hasher,
    /// Reused for the header of each cell.
    header: Vec<u8>,
}

impl RunWriter<'_> {
    fn write_cell(&mut self, Cell { label, source, bytes }: Cell<'_>) -> io::Result<()> {
        let is_long = bytes.len() >= LONG_ROW_BYTES;
        let is_due = |open: &Granule| {
            let bytes_max = if open.last == label { GRANULE_BYTES_MAX } else { GRANULE_BYTES_MIN };
            self.written_bytes - open.end as usize >= bytes_max
                || self.bands.is_band(open.last) != self.bands.is_band(label)
        };
        if is_long || self.granules.last().is_some_and(is_due) {
            self.close_granule()?;
        }
        if !std::mem::replace(&mut self.is_granule_open, true) {
            self.hasher = Hasher::with_seed(checksum_seed(self.salt, self.granules.len()));
            self.granules.push(Granule::new(label, label, self.written_bytes));
        }
        let open = self.granules.last_mut().expect("a granule is open");
        let step = label - std::mem::replace(&mut open.last, label);
        self.rows += Cursor(bytes).varint().expect("a piece has a row count");

        self.header.clear();
        put_varint(step.into(), &mut self.header);
        if self.names_sources {
            put_varint(source.into(), &mut self.header);
        }
        put_varint(bytes.len() as u64, &mut self.header);
        for bytes in [&self.header, bytes] {
            self.hasher.update(bytes);
            self.out.write_all(bytes)?;
            self.written_bytes += bytes.len();
        }
        if is_long { self.close_granule() } else { Ok(()) }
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
