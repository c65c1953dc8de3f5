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
    /// Its first slot. It has one for each partition if it is weighed by them, and otherwise one in all.
    first_slot: u32,
    is_weighed: bool,
}

impl Cells {
    /// The most that [`Cells::new`] takes for each row, and for each of [`Bands::cells`].
    pub const ROW_BYTES: usize = 6;
    pub const CELL_BYTES: usize = 8 + size_of::<Group>();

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

        // Any row may be in a group that is weighed, so no loop over the rows asks whether it is.
        let mut weights = vec![0u32; assign_slots(bands, &mut groups)];
        let places = of_rows.iter_mut().zip(&positions);
        for ((&partition, &bytes), (number, &position)) in
            partitions.iter().zip(row_bytes).zip(places)
        {
            let Group { first_slot, is_weighed, .. } = groups[*number as usize];
            *number = first_slot + u32::from(position) * u32::from(is_weighed);
            let sum = &mut weights[*number as usize];
            *sum = sum.saturating_add(weight(partition, bytes).into());
        }

        // Each weight gives way to the number of its partition's cell.
        const POOLED: u32 = u32::MAX;
        let (mut labels, mut cells) = (Vec::new(), weights);
        let slots = |number: u32, group: &Group| {
            let count = if group.is_weighed { bands.group(number).len() } else { 1 };
            group.first_slot as usize..(group.first_slot + count) as usize
        };
        for (number, group) in (0..).zip(&groups) {
            let own = bands.group(number).iter().zip(&mut cells[slots(number, group)]);
            for (partition, cell) in own {
                let is_own = group.is_weighed
                    && (u64::from(*cell) >= OWN_CELL_WEIGHT || bands.band_of(partition).is_none());
                *cell = if is_own { labels.len() as u32 } else { POOLED };
                labels.extend(is_own.then_some(partition));
            }
        }
        for (number, group) in (0..).zip(&groups) {
            let pooled = cells[slots(number, group)].iter_mut().filter(|it| **it == POOLED);
            pooled.for_each(|cell| *cell = labels.len() as u32 + number);
        }
        of_rows.iter_mut().for_each(|slot| *slot = cells[*slot as usize]);
        labels.extend((0..bands.cells()).map(|number| bands.first_label() + number));
        Cells { labels, of_rows, positions }
    }
}

/// Marks the groups in which some partition may deserve a cell, and returns how many slots all groups have.
fn assign_slots(bands: Bands, mut groups: &mut [Group]) -> usize {
    let (mut count, mut first) = (0, 0);
    for (width, numbers) in bands.widths().into_iter().zip(bands.group_counts()) {
        let zone = groups.split_off_mut(..numbers as usize).expect("the zones have all groups");
        let mean = zone.iter().map(|it| it.weight).sum::<u64>() / u64::from(numbers.max(1));
        for (number, group) in (first..).zip(zone) {
            let stands_out = group.has_long_row || group.weight > mean + OWN_CELL_WEIGHT / 4 * 3;
            (group.first_slot, group.is_weighed) =
                (count, group.weight > 0 && (width == 1 || stands_out));
            count += if group.is_weighed { bands.group(number).len() } else { 1 };
        }
        first += numbers;
    }
    count as usize
}
