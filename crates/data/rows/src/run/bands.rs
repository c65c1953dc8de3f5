//! How a scan cuts its runs, if they have too few rows to give each partition a cell.
//!
//! A cell costs about as much as ten rows do, and the partitions grow in number with the tables while
//! a run does not. So a run *pools* the rows of many neighbouring partitions, a *band*, in one cell.
//! The number of bands follows from the scan's memory alone. A [`Division`](crate::Division) later
//! sorts one band of all runs into its partitions.
//!
//! Bands never leave the worker that made them, so workers need not agree on them.

use lazyjoin_model::{Partitioning, Span};

/// A scan gets a band for so much of its memory and each column, which gives a cell 30 to 90 rows. With
/// fewer bands, one of them would be too large to be divided in memory.
const MEMORY_BYTES_PER_COLUMN: usize = 4 << 10;
const BANDS_MIN: usize = 32;
const BANDS_MAX: usize = 4096;
/// Dividing costs more than it saves unless a partition has under about 20 rows in a run. So a band has
/// at least the first of these many partitions. Pages take less of a larger scan, whose runs are then
/// longer, so the least width rises by one for so much memory, up to the second.
const WIDTH_MIN: [u32; 2] = [3, 5];
const MEMORY_BYTES_PER_WIDTH: usize = 8 << 20;
/// A row's place in its band is stored in at most two bytes.
const WIDTH_MAX: u32 = 1 << 16;

/// The bands of the runs that one worker makes of one side, in one pass.
///
/// The partitions fall into *groups*, each of which is a band or a partition that is in none. The cells of
/// a run are sorted by their *label*. That of a partition is its number. That of a band is the number of
/// its group, counted on from the last partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bands {
    /// The shuffled partitions, and then the local hot ones, which have more rows each.
    zones: [Zone; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Zone {
    partitions: Span,
    /// The partitions of a band. At one, nothing is pooled.
    width: u32,
    groups: u32,
}

impl Bands {
    /// For a scan that keeps the partitions of `pass`, in rows of so many `columns`.
    pub fn new(
        partitioning: &Partitioning,
        pass: Span,
        columns: usize,
        memory_bytes: usize,
    ) -> Bands {
        let count = memory_bytes / (MEMORY_BYTES_PER_COLUMN * columns.max(1));
        let count = count.clamp(BANDS_MIN, BANDS_MAX) as u32;
        let least =
            (1 + (memory_bytes / MEMORY_BYTES_PER_WIDTH) as u32).clamp(WIDTH_MIN[0], WIDTH_MIN[1]);
        let edge = partitioning.local_hot().start.clamp(pass.start, pass.end);
        let (shuffled, local_hot) = (Span::new(pass.start, edge), Span::new(edge, pass.end));
        let local_hot_count = if shuffled.is_empty() { count } else { count / 2 };
        Bands {
            zones: [
                Zone::new(shuffled, count, least),
                Zone::new(local_hot, local_hot_count, least),
            ],
        }
    }

    /// Each of `partitions` has a cell of its own.
    pub(crate) fn none(partitions: Span) -> Bands {
        let rest = Span::new(partitions.end, partitions.end);
        Bands { zones: [partitions, rest].map(|partitions| Zone::of_width(partitions, 1)) }
    }

    pub(crate) fn partitions(self) -> Span {
        Span::new(self.zones[0].partitions.start, self.zones[1].partitions.end)
    }

    pub fn count(self) -> u32 {
        self.zones.iter().filter(|zone| zone.width > 1).map(|zone| zone.groups).sum()
    }

    /// The number of groups, which is how many cells a run has if its rows are spread evenly.
    pub fn cells(self) -> u32 {
        self.group_counts().iter().sum()
    }

    /// Those of the shuffled partitions, and those of the local hot ones.
    pub(crate) fn group_counts(self) -> [u32; 2] {
        self.zones.map(|zone| zone.groups)
    }

    /// The partitions that are pooled with this one, or `None` if it is in no band.
    pub fn band_of(self, partition: u32) -> Option<Span> {
        let is_pooled = |zone: &Zone| zone.width > 1 && zone.partitions.contains(partition);
        self.zones.iter().any(is_pooled).then(|| self.group(self.place(partition).0))
    }

    /// The leading part of `partitions` that is either all in bands of one width, or all in none.
    pub fn alike(self, partitions: Span) -> Span {
        let edge = self.zones[1].partitions.start;
        let is_cut = self.count() > 0 && partitions.contains(edge) && partitions.start < edge;
        Span::new(partitions.start, if is_cut { edge } else { partitions.end })
    }

    /// The labels of the bands that have any of `partitions`.
    pub(crate) fn labels_of(self, partitions: Span) -> Span {
        let pooled = self.zones.iter().filter(|zone| zone.width > 1);
        let parts = pooled.map(|zone| zone.partitions.intersect(partitions));
        let label = |partition| self.first_label() + self.place(partition).0;
        let labels = |it: Span| Span::new(label(it.start), label(it.end - 1) + 1);
        let labels = parts.filter(|it| !it.is_empty()).map(labels);
        labels.reduce(|first, last| Span::new(first.start, last.end)).unwrap_or(Span::new(0, 0))
    }

    pub(crate) fn first_label(self) -> u32 {
        self.zones[1].partitions.end
    }

    pub(crate) fn is_band(self, label: u32) -> bool {
        label >= self.first_label()
    }

    /// The partitions of a shuffled band, and those of a local hot one. It is one if there is no such band.
    pub(crate) fn widths(self) -> [u32; 2] {
        self.zones.map(|zone| zone.width)
    }

    /// Which of [`Bands::widths`] the partition has.
    #[inline]
    pub(crate) fn zone_at(&self, partition: u32) -> usize {
        usize::from(partition >= self.zones[1].partitions.start)
    }

    /// The partitions whose bands are as wide as this one's.
    pub(crate) fn zone_of(self, partition: u32) -> Span {
        self.zones[self.zone_at(partition)].partitions
    }

    /// The number of the partition's group, and its position in that.
    #[inline]
    pub(crate) fn place(&self, partition: u32) -> (u32, u16) {
        let at = self.zone_at(partition);
        let (zone, before) = (&self.zones[at], at as u32 * self.zones[0].groups);
        let within = partition - zone.partitions.start;
        (before + within / zone.width, (within % zone.width) as u16)
    }

    pub(crate) fn group(self, number: u32) -> Span {
        let [first, second] = self.zones;
        let (zone, at) =
            number.checked_sub(first.groups).map_or((first, number), |it| (second, it));
        let start = zone.partitions.start + at * zone.width;
        Span::new(start, (start + zone.width).min(zone.partitions.end))
    }

    /// The partitions of the band with this label.
    pub(crate) fn partitions_of(self, label: u32) -> Span {
        self.group(label - self.first_label())
    }

    /// What a pooled row takes to say which partition of its band it has.
    pub(crate) fn position_bytes(self) -> usize {
        if self.zones.iter().all(|zone| zone.width <= 256) { 1 } else { 2 }
    }
}

impl Zone {
    fn new(partitions: Span, bands_max: u32, width_min: u32) -> Zone {
        let width = partitions.len().div_ceil(bands_max).min(WIDTH_MAX);
        Zone::of_width(partitions, if width < width_min { 1 } else { width })
    }

    fn of_width(partitions: Span, width: u32) -> Zone {
        Zone { partitions, width, groups: partitions.len().div_ceil(width) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bands_tile_the_pooled_partitions_and_do_not_grow_in_number_with_them() {
        for (partitions, hot) in [(1, 0), (64, 64), (700, 0), (9629, 1380), (1 << 20, 450)] {
            let partitioning =
                Partitioning { local_hot_partitions: hot, ..Partitioning::plain(0, partitions) };
            for pass in [Span::new(0, partitions), Span::new(partitions / 3, partitions)] {
                let bands = Bands::new(&partitioning, pass, 8, 8 << 20);
                assert!(bands.cells() <= WIDTH_MIN[0] * (256 + 128), "{bands:?}");
                let labels = bands.labels_of(pass);
                assert_eq!(labels.len(), bands.count());
                let tiled = labels.iter().flat_map(|label| bands.partitions_of(label).iter());
                assert!(
                    tiled.eq(pass.iter().filter(|&it| bands.band_of(it).is_some())),
                    "{bands:?}"
                );
                for partition in pass.iter().filter(|&it| bands.band_of(it).is_some()) {
                    let (group, position) = bands.place(partition);
                    assert_eq!(bands.group(group).start + u32::from(position), partition);
                    assert!(u32::from(position) < 1 << (8 * bands.position_bytes()));
                }
            }
        }
    }
}
