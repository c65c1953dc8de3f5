//! Aggregates over frames, as a segment tree of the states that `GROUP BY` uses.
//!
//! Level 0 is the rows. Each entry of a higher level is the state of [`FANOUT`] entries of the one below. A frame
//! takes a few entries at each of its edges from each level. Nothing is ever subtracted, so no NaN and no large
//! float affects the frames after it.

use std::ops::Range;
use std::rc::Rc;

use lazyjoin_model::AggregateCall;

use super::tape::{Reader, Room, Tape};
use crate::column::{Batch, Column};
use crate::schema::Field;
use crate::steps::aggregate::{Accumulator, Call, Input};
use crate::steps::{RowScope, Rows};
use crate::{AnalysisError, JoinError};

const FANOUT: u64 = 4;

#[derive(Debug)]
pub struct Framed {
    pub call: Call,
    /// What it reads in level 0, and in the others.
    inputs: [Input; 2],
}

/// A level is built when a frame first needs it.
pub struct Tree<'a> {
    framed: &'a Framed,
    /// For each level, the readers at the starts and at the ends of frames.
    levels: Vec<[Reader<'a>; 2]>,
    /// For the next level.
    room: Room<'a>,
    batch_rows: usize,
}

impl Framed {
    pub fn resolve(call: &AggregateCall, scope: &RowScope<'_>) -> Result<Framed, AnalysisError> {
        let (call, rows) = Call::resolve(call, scope, false, false)?;
        let states = call.states_in(&RowScope::new(call.fields(true)))?;
        Ok(Framed { call, inputs: [rows, states] })
    }

    /// An accumulator with so many groups, which have no rows yet.
    fn start(&self, groups: usize) -> Result<Accumulator<'_>, JoinError> {
        let mut accumulator = self.call.start()?;
        let leaves = self.call.fields(true).iter().flat_map(Field::leaves).map(|_| None).collect();
        accumulator.add(&self.inputs[1], &Rows { count: 0, leaves }, &[], groups)?;
        Ok(accumulator)
    }

    /// Adds the entries of a level in each range to the group of that range's number.
    fn add(
        &self,
        accumulator: &mut Accumulator<'_>,
        (level, reader): (usize, &mut Reader<'_>),
        ranges: &[Range<u64>],
    ) -> Result<(), JoinError> {
        let entries = ranges.iter().enumerate();
        let mut entries =
            entries.flat_map(|(at, it)| it.clone().map(move |it| (it, at))).peekable();
        while let Some(&(first, _)) = entries.peek() {
            let (chunk, mut rows, mut groups) = (reader.chunk(first)?, Vec::new(), Vec::new());
            while let Some((entry, group)) = entries.next_if(|it| chunk.positions.contains(&it.0)) {
                rows.push(chunk.row(entry) as u32);
                groups.push(group);
            }
            let input = &self.inputs[level.min(1)];
            accumulator.add(input, &chunk.select(&rows), &groups, ranges.len())?;
        }
        Ok(())
    }
}

impl<'a> Tree<'a> {
    pub fn new(framed: &'a Framed, rows: &Rc<Tape<'a>>, room: Room<'a>, batch_rows: usize) -> Self {
        Tree { framed, levels: vec![[(); 2].map(|()| Reader::new(rows))], room, batch_rows }
    }

    /// The leaves of the aggregate, with a row for each frame.
    pub fn over(&mut self, mut frames: Vec<Range<u64>>) -> Result<Vec<Column>, JoinError> {
        let (mut accumulator, mut level) = (self.framed.start(frames.len())?, 0);
        while !frames.iter().all(Range::is_empty) {
            if level == self.levels.len() {
                self.build_level()?;
            }
            let (starts, ends): (Vec<_>, Vec<_>) = frames.iter_mut().map(climb).unzip();
            for (reader, ranges) in self.levels[level].iter_mut().zip([starts, ends]) {
                self.framed.add(&mut accumulator, (level, reader), &ranges)?;
            }
            level += 1;
        }
        self.framed.call.columns(accumulator, false)
    }

    fn build_level(&mut self) -> Result<(), JoinError> {
        let (Framed { call, .. }, below) = (self.framed, self.levels.len() - 1);
        let mut reader = Reader::new(&self.levels[below][0].tape);
        // The levels shrink faster than their shares.
        self.room.context.memory_bytes /= 2;
        let kinds = call.fields(true).iter().flat_map(Field::leaves).map(|it| it.kind());
        let (mut tape, count) = (Tape::new(kinds.collect(), self.room), reader.tape.rows / FANOUT);
        while tape.rows < count {
            self.room.context.check()?;
            let entries = (tape.rows..count).take(self.batch_rows);
            let ranges = Vec::from_iter(entries.map(|it| it * FANOUT..(it + 1) * FANOUT));
            let mut accumulator = self.framed.start(ranges.len())?;
            self.framed.add(&mut accumulator, (below, &mut reader), &ranges)?;
            tape.push(Batch { columns: call.columns(accumulator, true)? })?;
        }
        let tape = Rc::new(tape);
        self.levels.push([(); 2].map(|()| Reader::new(&tape)));
        Ok(())
    }
}

/// Moves the range to the next level. Returns the entries at its start and at its end that this leaves out.
fn climb(range: &mut Range<u64>) -> (Range<u64>, Range<u64>) {
    let Range { start, end } = std::mem::take(range);
    if end - start <= 2 * FANOUT {
        return (start..end, 0..0);
    }
    *range = start.div_ceil(FANOUT)..end / FANOUT;
    (start..range.start * FANOUT, range.end * FANOUT..end)
}
