//! Decides which rows of a run are pooled in their band's cell.
//!
//! A partition keeps a cell of its own if it has enough rows in the run to fill one, or a long row. So
//! the rows of a frequent key are never divided, and no band is much larger than the others.
//!
//! A count for every partition would not stay in the processor's cache. So rows are first weighed by
//! band, and only the partitions of the bands that stand out are weighed by themselves.

use lazyjoin_model::Span;

use super::Bands;

/// A partition is not pooled if it has so many rows, and its share of so many more for each band. Chance
/// alone then gives none a cell.
const OWN_CELL_ROWS: u32 = 32;
const OWN_BAND_ROWS: u32 = 256;
/// Nor is it pooled if its rows weigh this much. A long row weighs its bytes.
const OWN_CELL_WEIGHT: u64 = u16::MAX as u64;

/// The cells of a run, which are numbered in the order of their labels.
pub struct Cells {
    pub labels: Vec<u32>,
    pub of_rows: Vec<u32>,
    /// For each row that is pooled, its partition's position in the band.
    pub positions: Vec<u16>,
}

/// The rows of a band, or of a partition that is in none.
#[derive(Clone, Copy, Default)]
struct Group {
    weight: u64,
    has_long_row: bool,
    /// Where its partitions begin among those that are weighed, if they are.
    first_weighed: Option<u32>,
}

impl Cells {
    /// The most that [`Cells::new`] takes for each row, and for each of [`Bands::cells`].
    pub const ROW_BYTES: usize = 6;
    pub const CELL_BYTES: usize = 4 + size_of::<Group>();

    /// One for each of `all`, for rows whose `partitions` are numbered from the first of those.
    pub fn of_partitions(all: Span, partitions: Vec<u32>) -> Cells {
        Cells { labels: all.iter().collect(), of_rows: partitions, positions: Vec::new() }
    }

    /// For rows with these `partitions`, which are numbered from the first of `bands`, and these sizes.
    pub fn new(bands: Bands, partitions: &[u32], row_bytes: &[u16]) -> Cells {
        let first = bands.partitions().start;
        if bands.count() == 0 {
            return Cells::of_partitions(bands.partitions(), partitions.to_vec());
        }
        let least = bands.widths().map(|width| {
            OWN_CELL_WEIGHT.div_ceil((OWN_CELL_ROWS + OWN_BAND_ROWS / width).into()) as u16
        });
        let weight =
            |partition: u32, bytes: u16| bytes.max(least[bands.zone_at(first + partition)]);
        let mut groups = vec![Group::default(); bands.cells() as usize];
        let (mut of_rows, mut positions) = (vec![0; partitions.len()], vec![0; partitions.len()]);
        let places = of_rows.iter_mut().zip(&mut positions);
        for ((&partition, &bytes), (number, position)) in
            partitions.iter().zip(row_bytes).zip(places)
        {
            (*number, *position) = bands.place(first + partition);
            let group = &mut groups[*number as usize];
            group.weight += u64::from(weight(partition, bytes));
            group.has_long_row |= bytes == u16::MAX;
        }

        let mut weights = vec![0u32; choose_weighed(bands, &mut groups)];
        let slot = |number: u32, position: u16| {
            groups[number as usize].first_weighed.map(|it| it as usize + usize::from(position))
        };
        for (row, (&number, &position)) in of_rows.iter().zip(&positions).enumerate() {
            if let Some(slot) = slot(number, position) {
                let weight = weight(partitions[row], row_bytes[row]);
                weights[slot] = weights[slot].saturating_add(weight.into());
            }
        }

        // Each weight gives way to the number of its partition's cell.
        const POOLED: u32 = u32::MAX;
        let (mut labels, mut cells) = (Vec::new(), weights);
        for (number, group) in (0..).zip(&groups) {
            let Some(start) = group.first_weighed else { continue };
            for (partition, cell) in bands.group(number).iter().zip(&mut cells[start as usize..]) {
                let is_own =
                    u64::from(*cell) >= OWN_CELL_WEIGHT || bands.band_of(partition).is_none();
                *cell = if is_own { labels.len() as u32 } else { POOLED };
                labels.extend(is_own.then_some(partition));
            }
        }
        let own_cells = labels.len() as u32;
        for (number, &position) in of_rows.iter_mut().zip(&positions) {
            let own = slot(*number, position).map(|it| cells[it]).filter(|&it| it != POOLED);
            *number = own.unwrap_or(own_cells + *number);
        }
        labels.extend((0..bands.cells()).map(|number| bands.first_label() + number));
        Cells { labels, of_rows, positions }
    }
}

/// Marks the groups in which some partition may deserve a cell, and returns how many partitions they have.
fn choose_weighed(bands: Bands, mut groups: &mut [Group]) -> usize {
    let (mut count, mut first) = (0, 0);
    for (width, numbers) in bands.widths().into_iter().zip(bands.group_counts()) {
        let zone = groups.split_off_mut(..numbers as usize).expect("the zones have all groups");
        let mean = zone.iter().map(|it| it.weight).sum::<u64>() / u64::from(numbers.max(1));
        for (number, group) in (first..).zip(zone).filter(|(_, it)| it.weight > 0) {
            if width == 1 || group.has_long_row || group.weight > mean + OWN_CELL_WEIGHT / 4 * 3 {
                group.first_weighed = Some(count);
                count += bands.group(number).len();
            }
        }
        first += numbers;
    }
    count as usize
}
