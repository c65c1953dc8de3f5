//! How large each group is. Groups differ: a predicate or a refresh may leave nearly nothing of some.

use lazyjoin_model::{Cover, Groups, Plan, Span};

/// A task that yields too many rows is cut into this many, and so on until the cause is found.
const PARTS_OF_TOO_LARGE: u32 = 4;

#[derive(Clone, Debug)]
pub(crate) struct GroupSizes {
    pub edges: Groups,
    sizes: Vec<GroupSize>,
    /// What each split is expected to ship, or `None` if only its scan can tell.
    expected: Vec<Option<f64>>,
    pub total_bytes: f64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct GroupSize {
    /// What it ships, and what it would if every row passed.
    pub bytes: f64,
    pub stored_bytes: f64,
    unscanned: u32,
    unknown: u32,
    /// The partitions of its tasks that would have yielded too many rows.
    too_large: Vec<Span>,
}

impl GroupSizes {
    /// `None` if the plan has no groups.
    pub(super) fn new(plan: &Plan, split_bytes: &[u64]) -> Option<GroupSizes> {
        let edges = plan.groups.clone().filter(|groups| !groups.ends.is_empty())?;
        let passing_part = plan.estimates[edges.side].row_part();
        let splits = plan.splits[edges.side].iter().zip(split_bytes);
        let expected = Vec::from_iter(
            splits
                .map(|(split, &bytes)| (!split.only_dirty).then_some(bytes as f64 * passing_part)),
        );
        let mut sizes = vec![GroupSize::default(); edges.ends.len()];
        for (index, bytes) in (0..).zip(&expected) {
            let size = &mut sizes[edges.at(index)? as usize];
            size.bytes += bytes.unwrap_or(0.0);
            size.stored_bytes += split_bytes[index as usize] as f64;
            size.unscanned += 1;
            size.unknown += u32::from(bytes.is_none());
        }
        let total_bytes = sizes.iter().map(|size| size.bytes).sum();
        Some(GroupSizes { edges, sizes, expected, total_bytes })
    }

    pub(super) fn note_scanned(&mut self, index: u32, shipped_bytes: f64) {
        let group = self.edges.at(index).expect("every split is in a group");
        let (size, expected) = (&mut self.sizes[group as usize], self.expected[index as usize]);
        let more_bytes = (shipped_bytes - expected.unwrap_or(0.0)).max(-size.bytes);
        size.bytes += more_bytes;
        size.unscanned -= 1;
        size.unknown -= u32::from(expected.is_none());
        self.total_bytes += more_bytes;
    }

    /// Returns whether the cover is in a group.
    pub(super) fn note_too_large(&mut self, cover: Cover) -> bool {
        let size = self.edges.of(cover).map(|group| &mut self.sizes[group as usize]);
        size.map(|size| size.too_large.push(cover.partitions)).is_some()
    }

    /// The group in which the cover lies, if it lies in one.
    pub fn of(&self, cover: Cover) -> Option<&GroupSize> {
        Some(&self.sizes[self.edges.of(cover).filter(|_| self.edges.admits(cover))? as usize])
    }

    pub fn all(&self) -> &[GroupSize] {
        &self.sizes
    }

    pub fn count(&self) -> usize {
        self.edges.ends.chunk_by(u32::eq).count()
    }
}

impl GroupSize {
    pub fn is_scanned(&self) -> bool {
        self.unscanned == 0
    }

    pub fn is_known(&self) -> bool {
        self.unknown == 0
    }

    /// As many of the first of these partitions as may be in one task.
    pub(super) fn narrowed(&self, partitions: Span) -> Span {
        let Span { start, end } = partitions;
        let limit = |failed: &Span| match failed.contains(start) {
            true => failed.end.min(start + failed.len().div_ceil(PARTS_OF_TOO_LARGE)),
            false => failed.start,
        };
        let ahead = self.too_large.iter().filter(|failed| failed.end > start);
        Span::new(start, ahead.map(limit).fold(end, u32::min))
    }
}
