//! `Step::Window`: sorts the rows of each window, and appends the values of window functions.
//!
//! ```text
//! rows --sort--> Counter --> Tape --> Places --> an Evaluator for each call --> rows
//! ```
//!
//! No window need fit in memory. The sorted rows lie on a tape, in scratch if they must, and each function
//! reads that at a few positions which move forward. `journal/windows.md` has the reasons.

mod call;
mod collect;
mod places;
mod tape;
mod tree;

use std::rc::Rc;

use lazyjoin_model::Firsts;

use super::firsts::{resolve_firsts, take_in};
use super::{Next, Operator, ResolvedStep, RowScope, Rows, StepContext};
use crate::grouping::{FirstRows, FirstsBuffer};
use crate::oversized::{self, COPIES, memory_for_row, row_bytes_max};
use crate::schema::Field;
use crate::{AnalysisError, ExecContext, JoinError};
use call::{Call, Evaluator, Values};
use places::{Counter, Place, Places};
use tape::{Chunk, Reader, Room, Tape};

/// The sorted rows may take five eighths of the step's memory. The trees share another eighth, and so do the
/// values that are being computed.
const SHARE_DIVISOR: usize = 8;
/// A call holds two chunks for each of its readers, of which a tall tree has about thirty.
const CHUNKS_PER_CALL: usize = 256;
const BATCH_ROWS_MAX: usize = 4096;
/// The most that a call needs for a row, besides copies of values.
const WORKING_BYTES: usize = 512;

#[derive(Debug)]
pub struct Window {
    sort: FirstRows,
    input_leaves: usize,
    counted_leaves: Vec<usize>,
    calls: Vec<Call>,
    fields: Vec<Field>,
}

struct Windowing<'a> {
    step: &'a Window,
    buffer: FirstsBuffer<'a>,
    context: StepContext<'a>,
}

impl Window {
    pub fn resolve(
        window: &lazyjoin_model::Window,
        input: &[Field],
    ) -> Result<Window, AnalysisError> {
        let (within, order) = (window.within.clone(), window.order.clone());
        let sort = resolve_firsts(&Firsts { within, order, rows: u64::MAX, number: None }, input)?;
        let (scope, mut counted_leaves) = (RowScope::new(input), Vec::new());
        let calls =
            window.values.iter().map(|it| Call::resolve(it, &scope, &sort, &mut counted_leaves));
        let calls = calls.collect::<Result<Vec<_>, _>>()?;
        let fields = input.iter().chain(calls.iter().map(|it| &it.field)).cloned().collect();
        let input_leaves = scope.leaves_of(0..input.len()).end;
        Ok(Window { sort, input_leaves, counted_leaves, calls, fields })
    }
}

impl ResolvedStep for Window {
    fn fields(&self) -> &[Field] {
        &self.fields
    }

    fn holds_rows(&self) -> bool {
        true
    }

    fn passes_on(&self, leaf: usize) -> Option<usize> {
        Some(leaf)
    }

    fn groups_by(&self, leaf: usize) -> bool {
        self.sort.within.has(leaf)
    }

    fn start<'a>(&'a self, context: StepContext<'a>) -> Result<Box<dyn Operator + 'a>, JoinError> {
        let buffer = FirstsBuffer::new(&self.sort, context.exec, context.new_scratch);
        Ok(Box::new(Windowing { step: self, buffer, context }))
    }
}

impl Operator for Windowing<'_> {
    fn push(&mut self, rows: &Rows<'_>, _: &mut Next<'_>) -> Result<(), JoinError> {
        take_in(rows, &mut self.buffer, self.context.exec)
    }

    fn end_partition(&mut self, next: &mut Next<'_>) -> Result<(), JoinError> {
        if self.context.has_groups_within_partitions { self.finish(next) } else { Ok(()) }
    }

    fn finish(&mut self, next: &mut Next<'_>) -> Result<(), JoinError> {
        let mut counter = Counter::new(&self.step.sort, &self.step.counted_leaves);
        let mut tape = Tape::new(counter.kinds(), self.room());
        if let Some(all) =
            self.buffer.finish(|batch| tape.push(counter.append_to(batch.clone())))?
        {
            tape.hold(counter.append_to(all));
        }
        self.yield_all(&Rc::new(tape), next)
    }
}

impl<'a> Windowing<'a> {
    /// That of one call.
    fn room(&self) -> Room<'a> {
        let StepContext { exec, new_scratch, .. } = self.context;
        let bytes = exec.memory_bytes / self.step.calls.len().max(1);
        Room {
            context: ExecContext { memory_bytes: bytes / SHARE_DIVISOR, ..exec },
            new_scratch,
            chunk_bytes: (bytes / CHUNKS_PER_CALL).clamp(1 << 10, 256 << 10),
        }
    }

    fn yield_all(&self, tape: &Rc<Tape<'a>>, next: &mut Next<'_>) -> Result<(), JoinError> {
        let (step, room) = (self.step, self.room());
        let fitting = room.context.memory_bytes / (tape.row_bytes_max + WORKING_BYTES);
        let batch_rows = fitting.clamp(1, BATCH_ROWS_MAX);
        let mut calls =
            Vec::from_iter(step.calls.iter().map(|it| it.start(tape, room, batch_rows)));
        let (mut reader, mut places) =
            (Reader::new(tape), Places::new(tape, step.sort.kinds.len()));
        let mut position = 0;
        while position < tape.rows {
            room.context.check()?;
            let chunk = reader.chunk(position)?;
            let batch = (position..chunk.positions.end).take(batch_rows).map(|it| places.at(it));
            let batch = batch.collect::<Result<Vec<_>, _>>()?;
            let values = match values_of_all(&mut calls, &batch, &chunk) {
                Err(error @ JoinError::Unfit(_)) => self.admit_collections(tape).and(Err(error)),
                values => values,
            }?;
            let numbers = Vec::from_iter(batch.iter().map(|it| chunk.row(it.position) as u32));
            let mut rows = chunk.select(&numbers);
            rows.leaves.truncate(step.input_leaves);
            rows.leaves
                .extend(values.iter().flat_map(|it| Rows::of(&it.columns, &it.entries).leaves));
            next(&rows)?;
            position += batch.len() as u64;
        }
        Ok(())
    }

    /// Measures all `string_agg`s and `list`s of every group, so that an error names the memory for the longest row.
    fn admit_collections(&self, tape: &Rc<Tape<'a>>) -> Result<(), JoinError> {
        let mut places = Places::new(tape, self.step.sort.kinds.len());
        let (mut reader, mut position, mut most) = (Reader::new(tape), 0, 0);
        while position < tape.rows {
            self.context.exec.check()?;
            let window = places.at(position)?.window;
            let collections = self.step.calls.iter().filter_map(Call::collection);
            let each =
                collections.map(|it| Ok(it.bytes_max(window.clone(), &mut reader)?.unwrap_or(0)));
            (most, position) = (most.max(each.sum::<Result<usize, JoinError>>()?), window.end);
        }
        admit(most, "`string_agg` and `list` make", "one group")
    }
}

/// The values of one row must together fit in a row. Beyond that they are only measured, for the error.
fn values_of_all(
    calls: &mut [Evaluator<'_>],
    places: &[Place],
    chunk: &Chunk,
) -> Result<Vec<Values>, JoinError> {
    let (mut all, mut bytes) = (Vec::new(), 0);
    for call in calls {
        let values = call.values(places, chunk)?;
        bytes += values.columns.iter().map(|it| it.values.longest()).sum::<usize>();
        oversized::hold(COPIES * bytes);
        all.extend((bytes <= row_bytes_max()).then_some(values));
    }
    admit(bytes, "the functions of a window make", "one row").map(|()| all)
}

/// Waits for its turn if so many bytes are oversized, and refuses them if no row may have them.
fn admit(bytes: usize, makes: &str, of: &str) -> Result<(), JoinError> {
    if bytes <= row_bytes_max() {
        oversized::hold(COPIES * bytes);
        return Ok(());
    }
    let need = match memory_for_row(bytes) {
        Some(memory) => format!("--memory {}MiB", memory.div_ceil(1 << 20)),
        None => "more memory than any --memory allows".into(),
    };
    Err(JoinError::Unfit(format!("{makes} up to {bytes} bytes of {of}, which needs {need}")))
}
