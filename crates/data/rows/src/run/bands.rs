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
/// Narrower bands would save less than their dividing costs.
const WIDTH_MIN: u32 = 6;
/// A row's place in its band is stored in at most two bytes.
const WIDTH_MAX: u32 = 1 << 16;

/// The bands of the runs that one worker makes of one side, in one pass.
///
/// The cells of a run are sorted by their *label*. That of a partition is its number, and those of
/// the bands follow the last partition.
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
        let edge = partitioning.local_hot().start.clamp(pass.start, pass.end);
        let (shuffled, local_hot) = (Span::new(pass.start, edge), Span::new(edge, pass.end));
        let local_hot_count = if shuffled.is_empty() { count } else { count / 2 };
        Bands { zones: [Zone::new(shuffled, count), Zone::new(local_hot, local_hot_count)] }
    }

    /// Each of `partitions` has a cell of its own.
    pub(crate) fn none(partitions: Span) -> Bands {
        let rest = Span::new(partitions.end, partitions.end);
        Bands { zones: [partitions, rest].map(|partitions| Zone { partitions, width: 1 }) }
    }

    pub(crate) fn partitions(self) -> Span {
        Span::new(self.zones[0].partitions.start, self.zones[1].partitions.end)
    }

    pub fn count(self) -> u32 {
        self.zones.iter().map(Zone::bands).sum()
    }

    /// How many cells a run has if its rows are spread evenly.
    pub fn cells(self) -> u32 {
        self.zones.iter().map(|zone| zone.partitions.len().div_ceil(zone.width)).sum()
    }

    /// The partitions that are pooled with this one, or `None` if it is in no band.
    pub fn band_of(self, partition: u32) -> Option<Span> {
        let is_pooled = |zone: &Zone| zone.width > 1 && zone.partitions.contains(partition);
        self.zones.iter().any(is_pooled).then(|| self.partitions_of(self.place(partition).0))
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
        let labels = |it: Span| Span::new(self.place(it.start).0, self.place(it.end - 1).0 + 1);
        let labels = parts.filter(|it| !it.is_empty()).map(labels);
        labels.reduce(|first, last| Span::new(first.start, last.end)).unwrap_or(Span::new(0, 0))
    }

    pub(crate) fn first_label(self) -> u32 {
        self.zones[1].partitions.end
    }

    pub(crate) fn is_band(self, label: u32) -> bool {
        label >= self.first_label()
    }

    /// Whether some of the partition's rows may be in a band.
    #[inline]
    pub(crate) fn pools(self, partition: u32) -> bool {
        self.width_at(partition) > 1
    }

    /// The partitions whose bands are as wide as this one's.
    pub(crate) fn zone_of(self, partition: u32) -> Span {
        self.zone(partition).partitions
    }

    #[inline]
    pub(crate) fn width_at(self, partition: u32) -> u32 {
        self.zone(partition).width
    }

    #[inline]
    fn zone(self, partition: u32) -> Zone {
        self.zones[usize::from(partition >= self.zones[1].partitions.start)]
    }

    /// The label of the band of a partition that has one, and the partition's position in that band.
    #[inline]
    pub(crate) fn place(self, partition: u32) -> (u32, u32) {
        let [first, second] = self.zones;
        let (zone, before) =
            if partition < second.partitions.start { (first, 0) } else { (second, first.bands()) };
        let within = partition - zone.partitions.start;
        (self.first_label() + before + within / zone.width, within % zone.width)
    }

    pub(crate) fn partitions_of(self, label: u32) -> Span {
        let ([first, second], band) = (self.zones, label - self.first_label());
        let (zone, band) = band.checked_sub(first.bands()).map_or((first, band), |it| (second, it));
        let start = zone.partitions.start + band * zone.width;
        Span::new(start, (start + zone.width).min(zone.partitions.end))
    }

    /// What a pooled row takes to say which partition of its band it has.
    pub(crate) fn position_bytes(self) -> usize {
        if self.zones.iter().all(|zone| zone.width <= 256) { 1 } else { 2 }
    }
}

impl Zone {
    fn new(partitions: Span, bands_max: u32) -> Zone {
        let width = partitions.len().div_ceil(bands_max).min(WIDTH_MAX);
        Zone { partitions, width: if width < WIDTH_MIN { 1 } else { width } }
    }

    #[inline]
    fn bands(&self) -> u32 {
        if self.width > 1 { self.partitions.len().div_ceil(self.width) } else { 0 }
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
                assert!(bands.cells() <= WIDTH_MIN * (256 + 128), "{bands:?}");
                let labels = bands.labels_of(pass);
                assert_eq!(labels.len(), bands.count());
                let tiled = labels.iter().flat_map(|label| bands.partitions_of(label).iter());
                assert!(tiled.eq(pass.iter().filter(|&it| bands.pools(it))), "{bands:?}");
                for partition in pass.iter().filter(|&it| bands.pools(it)) {
                    let (label, position) = bands.place(partition);
                    assert_eq!(bands.partitions_of(label).start + position, partition);
                    assert!(position < 1 << (8 * bands.position_bytes()));
                }
            }
        }
    }
}
