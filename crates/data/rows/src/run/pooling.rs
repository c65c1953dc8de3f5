//! Decides which rows of a run are pooled in their band's cell.
//!
//! A partition keeps a cell of its own if it has enough rows in the run to fill one, or a long row. So
//! the rows of a frequent key are never divided, and no band is much larger than the others.

use super::Bands;

/// A row counts once, and once more for so many bytes. A partition that counts this often is not pooled.
const BYTES_PER_COUNT: usize = 2 << 10;
const OWN_CELL_COUNT: u32 = 32;

/// Partitions are numbered from the first of the run.
pub struct Pooling {
    bands: Bands,
    /// For each partition, what its staged rows count. It is empty if there are no bands.
    counts: Vec<u32>,
    /// The partitions that have a cell of their own.
    own: Vec<u32>,
}

/// The cells of a run, which are numbered in the order of their labels.
pub struct Cells {
    pub labels: Vec<u32>,
    pub of_rows: Vec<u32>,
    /// For each row that is pooled, its partition's position in the band.
    pub positions: Vec<u16>,
}

impl Pooling {
    /// The most that [`Pooling::cells`] takes for each row.
    pub const ROW_BYTES: usize = 8;

    pub fn new(bands: Bands) -> Pooling {
        let partitions = if bands.count() > 0 { bands.partitions().len() } else { 0 };
        Pooling { bands, counts: vec![0; partitions as usize], own: Vec::new() }
    }

    pub fn memory_bytes(&self) -> usize {
        4 * (self.counts.len() + self.own.capacity() + self.bands.cells() as usize)
    }

    #[inline]
    pub fn add(&mut self, partition: u32, row_bytes: usize) {
        let Some(count) =
            self.counts.get_mut(partition as usize).filter(|it| **it < OWN_CELL_COUNT)
        else {
            return;
        };
        let is_pooled = self.bands.pools(self.bands.partitions().start + partition);
        *count += if is_pooled { 1 + (row_bytes / BYTES_PER_COUNT) as u32 } else { OWN_CELL_COUNT };
        if *count >= OWN_CELL_COUNT {
            self.own.push(partition);
        }
    }

    /// The cells for rows with these partitions, which are those that were added since the last call.
    pub fn cells(&mut self, partitions: &[u32]) -> Cells {
        let (bands, all) = (self.bands, self.bands.partitions());
        if self.counts.is_empty() {
            let labels = all.iter().collect();
            return Cells { labels, of_rows: partitions.to_vec(), positions: Vec::new() };
        }
        self.own.sort_unstable();
        for (cell, &partition) in (0..).zip(&self.own) {
            self.counts[partition as usize] = OWN_CELL_COUNT + cell;
        }
        let (own_cells, mut positions) = (self.own.len() as u32, vec![0; partitions.len()]);
        let cell = |(&partition, position): (&u32, &mut u16)| {
            let count = &mut self.counts[partition as usize];
            count.checked_sub(OWN_CELL_COUNT).unwrap_or_else(|| {
                let (label, within) = bands.place(all.start + partition);
                (*count, *position) = (0, within as u16);
                own_cells + label - bands.first_label()
            })
        };
        let of_rows = partitions.iter().zip(&mut positions).map(cell).collect();
        self.own.iter().for_each(|&partition| self.counts[partition as usize] = 0);
        let own = self.own.drain(..).map(|partition| all.start + partition);
        Cells { labels: own.chain(bands.labels_of(all).iter()).collect(), of_rows, positions }
    }
}
