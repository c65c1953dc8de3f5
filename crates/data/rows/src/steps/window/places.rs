//! Finds the window, the peers and the frame of each row, as ranges of positions in the sorted rows.
//!
//! Columns of running counts are appended to the sorted rows, so that each of these is the first position at
//! which a count, or the key of the order, reaches some value.

use std::ops::Range;
use std::rc::Rc;

use lazyjoin_model::FrameEdge;

use super::tape::{Reader, Tape};
use crate::JoinError;
use crate::column::{Batch, Column, Kind};
use crate::grouping::{FirstRows, HasValues, Term};

/// Appends the counts: of windows, of sets of peers, and of the values that are not null in some leaves.
pub struct Counter<'a> {
    sort: &'a FirstRows,
    counted_leaves: &'a [usize],
    /// The last row so far, and its counts.
    last: Batch,
    counts: Vec<u64>,
}

/// Where a row stands.
#[derive(Clone, Default)]
pub struct Place {
    pub position: u64,
    pub window: Range<u64>,
    pub peers: Range<u64>,
    /// How many sets of peers its window has up to this one, and how many all windows have.
    pub dense_rank: u64,
    peers_count: u64,
}

/// Yields the place of one row after another.
pub struct Places<'a> {
    /// The leaf with the count of windows. That of peers is the next.
    leaf: usize,
    window_end: Reader<'a>,
    peers_end: Reader<'a>,
    last: Place,
    windows: u64,
}

#[derive(Clone, Copy, Debug)]
pub enum Edge {
    Unbounded,
    Rows(i64),
    /// With the leaf that counts sets of peers.
    Groups(i64, usize),
    /// With the leaf that has the key's value at the edge.
    Range(Term, usize),
}

/// Finds the frames of one function.
pub struct Frames<'a> {
    edges: [(Edge, Reader<'a>); 2],
}

impl<'a> Counter<'a> {
    /// The counts of values follow so many others.
    pub const FIXED: usize = 2;

    pub fn new(sort: &'a FirstRows, counted_leaves: &'a [usize]) -> Counter<'a> {
        let counts = vec![0; Counter::FIXED + counted_leaves.len()];
        Counter { sort, counted_leaves, last: Batch::new(&sort.kinds), counts }
    }

    /// Those of the rows that it returns.
    pub fn kinds(&self) -> Vec<Kind> {
        self.sort.kinds.iter().copied().chain(self.counts.iter().map(|_| Kind::Integer)).collect()
    }

    pub fn append_to(&mut self, mut batch: Batch) -> Batch {
        let (columns, rows) = (&batch.columns[..], batch.rows());
        let mut counts = Batch::new(&vec![Kind::Integer; self.counts.len()]);
        counts.reserve(rows);
        for row in 0..rows {
            let before = if row > 0 { (columns, row - 1) } else { (&self.last.columns[..], 0) };
            let begins = self.counts[0] == 0 || !self.sort.within.equal(before, (columns, row));
            let differs = begins || !self.sort.order.equal(before, (columns, row));
            let present = self.counted_leaves.iter().map(|&leaf| !columns[leaf].nulls[row]);
            let steps = [begins, differs].into_iter().chain(present);
            for ((count, step), column) in
                self.counts.iter_mut().zip(steps).zip(&mut counts.columns)
            {
                *count += u64::from(step);
                column.values.words.push(*count);
                column.nulls.push(false);
            }
        }
        if let Some(row) = rows.checked_sub(1) {
            self.last = Batch::new(&self.sort.kinds);
            self.last.columns.iter_mut().zip(columns).for_each(|(to, it)| to.push_from(it, row));
        }
        batch.columns.extend(counts.columns);
        batch
    }
}

impl<'a> Places<'a> {
    pub fn new(tape: &Rc<Tape<'a>>, leaf: usize) -> Places<'a> {
        let [window_end, peers_end] = [(); 2].map(|()| Reader::new(tape));
        Places { leaf, window_end, peers_end, last: Place::default(), windows: 0 }
    }

    /// Call it for each position in turn.
    pub fn at(&mut self, position: u64) -> Result<Place, JoinError> {
        let place = &mut self.last;
        place.position = position;
        if position == place.window.end {
            self.windows += 1;
            let rest = position..self.window_end.tape.rows;
            place.window =
                position..self.window_end.seek_count(rest, self.leaf, self.windows + 1)?;
            place.dense_rank = 0;
        }
        if position == place.peers.end {
            place.dense_rank += 1;
            place.peers_count += 1;
            let (rest, next) = (position..place.window.end, place.peers_count + 1);
            place.peers = position..self.peers_end.seek_count(rest, self.leaf + 1, next)?;
        }
        Ok(place.clone())
    }
}

impl Edge {
    /// Returns `None` for a range, which needs more.
    pub fn of(edge: FrameEdge, peers_leaf: usize) -> Option<Edge> {
        match edge {
            FrameEdge::Unbounded => Some(Edge::Unbounded),
            FrameEdge::Rows(rows) => Some(Edge::Rows(rows)),
            FrameEdge::Groups(groups) => Some(Edge::Groups(groups, peers_leaf)),
            FrameEdge::Range => None,
        }
    }

    /// The first position of the frame, or the first after it. `own` is the row at the `place`.
    fn find(
        self,
        is_end: bool,
        place: &Place,
        own: (&[Column], usize),
        reader: &mut Reader<'_>,
    ) -> Result<u64, JoinError> {
        let (window, past) = (place.window.clone(), u64::from(is_end));
        let side = |range: &Range<u64>| if is_end { range.end } else { range.start };
        match self {
            Edge::Unbounded => Ok(side(&window)),
            Edge::Groups(0, _) => Ok(side(&place.peers)),
            Edge::Rows(rows) => {
                let position = (place.position + past).saturating_add_signed(rows);
                Ok(position.clamp(window.start, window.end))
            }
            Edge::Groups(groups, leaf) => {
                let count = (place.peers_count + past).saturating_add_signed(groups);
                reader.seek_count(window, leaf, count)
            }
            // The bound of a null is null, so it finds the other nulls.
            Edge::Range(key, bound) => reader.seek(window, |(columns, row)| {
                let order = key.compare(columns[key.leaf].value(row), own.0[bound].value(own.1));
                if is_end { order.is_gt() } else { order.is_ge() }
            }),
        }
    }
}

impl<'a> Frames<'a> {
    pub fn new(tape: &Rc<Tape<'a>>, edges: [Edge; 2]) -> Frames<'a> {
        Frames { edges: edges.map(|it| (it, Reader::new(tape))) }
    }

    pub fn of(&mut self, place: &Place, own: (&[Column], usize)) -> Result<Range<u64>, JoinError> {
        let [(start, starts), (end, ends)] = &mut self.edges;
        let start = start.find(false, place, own, starts)?;
        Ok(start..end.find(true, place, own, ends)?.max(start))
    }
}
