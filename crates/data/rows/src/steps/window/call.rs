//! One window function of a step.

use std::ops::Range;
use std::rc::Rc;

use arrow_schema::DataType;
use lazyjoin_model::{AggregateCall, WindowCall, WindowFunction};

use super::collect::{Collection, Container};
use super::places::{Counter, Edge, Frames, Place};
use super::tape::{Chunk, Reader, Room, Tape};
use super::tree::{Framed, Tree};
use crate::column::{Batch, Column, Kind};
use crate::grouping::{FirstRows, Term};
use crate::schema::{Field, ListLeaf};
use crate::steps::firsts::ordering;
use crate::steps::{RowScope, computed_field};
use crate::{AnalysisError, JoinError};

#[derive(Debug)]
pub struct Call {
    pub field: Field,
    function: Function,
    edges: [Edge; 2],
}

#[derive(Debug)]
enum Function {
    /// It has the word that follows from the row's place, and from this number.
    Ranking(fn(&Place, u64) -> u64, u64),
    Fetch(Fetch),
    Aggregate(Box<Framed>),
    Collect(Collection),
}

/// Takes the value of another row as it is stored.
#[derive(Debug)]
struct Fetch {
    leaves: Range<usize>,
    /// It counts so many rows onwards, or backwards if this is negative.
    steps: i64,
    /// Whether it begins at an edge of the frame, or at the row.
    is_framed: bool,
    /// If it skips nulls, the leaf that counts the other values.
    counts: Option<usize>,
}

/// A call at work on the sorted rows.
pub struct Evaluator<'a> {
    call: &'a Call,
    frames: Frames<'a>,
    /// A fetch reads counts with the first, and values with the second.
    readers: [Reader<'a>; 2],
    tree: Option<Tree<'a>>,
}

/// The leaves of a call's values.
pub struct Values {
    pub columns: Vec<Column>,
    /// The entry that each row has. Neighbours with one frame share theirs.
    pub entries: Vec<u32>,
}

impl Call {
    /// Adds to `counted_leaves` what it needs the [`Counter`] to count.
    pub fn resolve(
        wanted: &WindowCall,
        scope: &RowScope<'_>,
        sort: &FirstRows,
        counted_leaves: &mut Vec<usize>,
    ) -> Result<Call, AnalysisError> {
        use DataType::{Float64, Int64};
        let WindowCall { name, arguments, filter, .. } = wanted;
        let ranking = |data_type, word: fn(&Place, u64) -> u64, number| {
            computed_field(name, &data_type).map(|it| (it, Function::Ranking(word, number)))
        };
        let mut fetch = |steps, is_framed, skips_nulls: bool| {
            let (field, leaves) = scope.column(arguments.first().ok_or(MALFORMED)?)?;
            let counts = skips_nulls.then(|| {
                counted_leaves.push(leaves.start);
                sort.kinds.len() + Counter::FIXED + counted_leaves.len() - 1
            });
            let fetch = Fetch { leaves, steps, is_framed, counts };
            Ok::<_, AnalysisError>((
                field.clone().null_padded().with(name, true),
                Function::Fetch(fetch),
            ))
        };
        let (field, function) = match wanted.function {
            WindowFunction::RowNumber => ranking(Int64, |it, _| it.rows_before() + 1, 0)?,
            WindowFunction::Rank => ranking(Int64, |it, _| it.rows_below() + 1, 0)?,
            WindowFunction::DenseRank => ranking(Int64, |it, _| it.dense_rank, 0)?,
            WindowFunction::PercentRank => {
                ranking(Float64, |it, _| share(it.rows_below(), it.rows() - 1), 0)?
            }
            WindowFunction::CumeDist => {
                ranking(Float64, |it, _| share(it.peers.end - it.window.start, it.rows()), 0)?
            }
            WindowFunction::Ntile(0) | WindowFunction::Nth { row: 0, .. } => return Err(MALFORMED),
            WindowFunction::Ntile(tiles) => ranking(Int64, tile, tiles)?,
            WindowFunction::Shift { rows, skips_nulls } => fetch(rows, false, skips_nulls)?,
            WindowFunction::Nth { row, skips_nulls } => fetch(row, true, skips_nulls)?,
            WindowFunction::Collect { ref separator } => {
                let (argument, leaves) = scope.column(arguments.first().ok_or(MALFORMED)?)?;
                let filter =
                    filter.as_ref().map(|it| scope.column(it)).transpose()?.map(|it| it.1.start);
                let (field, into) = match separator {
                    Some(_) if *scope.operand(argument.name())?.data_type() != DataType::Utf8 => {
                        return Err(MALFORMED);
                    }
                    Some(it) => {
                        (computed_field(name, &DataType::Utf8)?, Container::Text(it.clone()))
                    }
                    None => {
                        let list = argument.listed(name);
                        let leaves = ListLeaf::all_of(&list).ok_or(MALFORMED)?;
                        (list, Container::List(leaves))
                    }
                };
                (field, Function::Collect(Collection { leaves, filter, into }))
            }
            WindowFunction::Aggregate(ref function) => {
                let call = AggregateCall {
                    name: name.clone(),
                    function: function.clone(),
                    arguments: arguments.clone(),
                    filter: filter.clone(),
                    from_state: false,
                    to_state: false,
                };
                let framed = Framed::resolve(&call, scope)?;
                (framed.call.fields(false)[0].clone(), Function::Aggregate(framed.into()))
            }
        };
        Ok(Call { field, function, edges: edges(wanted, scope, sort)? })
    }

    /// It is asked for at most `batch_rows` values at a time.
    pub fn start<'a>(
        &'a self,
        tape: &Rc<Tape<'a>>,
        room: Room<'a>,
        batch_rows: usize,
    ) -> Evaluator<'a> {
        let tree = match &self.function {
            Function::Aggregate(framed) => Some(Tree::new(framed, tape, room, batch_rows)),
            _ => None,
        };
        let readers = [(); 2].map(|()| Reader::new(tape));
        Evaluator { call: self, frames: Frames::new(tape, self.edges), readers, tree }
    }
}

const MALFORMED: AnalysisError = AnalysisError::Unsupported("this call of a window function");

fn edges(
    call: &WindowCall,
    scope: &RowScope<'_>,
    sort: &FirstRows,
) -> Result<[Edge; 2], AnalysisError> {
    let mut bounds = call.bounds.chunks(2);
    let mut edge = |edge| {
        if let Some(edge) = Edge::of(edge, sort.kinds.len() + 1) {
            return Ok(edge);
        }
        let (Some([key, bound]), [order]) = (bounds.next(), &sort.order.terms[..]) else {
            return Err(MALFORMED);
        };
        let ((key, keys), (bound, values)) = (scope.column(key)?, scope.column(bound)?);
        let term = Term { leaf: keys.start, collation: ordering(key)?, ..*order };
        let are_alike = key.leaves()[0].is_encoded_like(&bound.leaves()[0]);
        are_alike.then_some(Edge::Range(term, values.start)).ok_or(MALFORMED)
    };
    Ok([edge(call.frame.start)?, edge(call.frame.end)?])
}

impl Call {
    pub fn collection(&self) -> Option<&Collection> {
        if let Function::Collect(it) = &self.function { Some(it) } else { None }
    }
}

impl Evaluator<'_> {
    /// The rows at the `places` are in the `chunk`.
    pub fn values(&mut self, places: &[Place], chunk: &Chunk) -> Result<Values, JoinError> {
        let kinds = Vec::from_iter(self.call.field.leaves().iter().map(|it| it.kind()));
        let mut frame = |it: &Place| self.frames.of(it, (chunk.columns(), chunk.row(it.position)));
        match &self.call.function {
            Function::Ranking(word, number) => {
                let columns = vec![column_of(kinds[0], places.iter().map(|it| word(it, *number)))];
                Ok(Values { columns, entries: (0..places.len() as u32).collect() })
            }
            Function::Aggregate(_) => {
                let (frames, entries) = without_repeats(places.iter().map(frame))?;
                let columns = self.tree.as_mut().expect("an aggregate has one").over(frames)?;
                Ok(Values { columns, entries })
            }
            Function::Collect(collection) => {
                let rows =
                    |it: &Place| Ok(if it.rows_before() == 0 { it.window.clone() } else { 0..0 });
                let (windows, entries) = without_repeats(places.iter().map(rows))?;
                let Batch { mut columns } = Batch::new(&kinds);
                for rows in windows {
                    collection.push_to(&mut columns, rows, &mut self.readers[1])?;
                }
                Ok(Values { columns, entries })
            }
            Function::Fetch(fetch) => {
                let (sources, entries) = without_repeats(places.iter().map(|place| {
                    let rows = match (fetch.is_framed, fetch.steps.signum()) {
                        (true, _) => frame(place)?,
                        (_, 0) => return Ok(Some(place.position)),
                        (_, 1) => place.position + 1..place.window.end,
                        _ => place.window.start..place.position,
                    };
                    fetch.find(rows, &mut self.readers)
                }))?;
                let Batch { mut columns } = Batch::new(&kinds);
                for source in sources {
                    match source {
                        Some(position) => self.readers[1].row(position, |(from, row)| {
                            let leaves = columns.iter_mut().zip(&from[fetch.leaves.clone()]);
                            leaves.for_each(|(column, from)| column.push_from(from, row));
                        })?,
                        None => columns.iter_mut().for_each(Column::push_null),
                    }
                }
                Ok(Values { columns, entries })
            }
        }
    }
}

impl Fetch {
    /// The position that is `steps` into the rows, from their start or from their end.
    fn find(
        &self,
        rows: Range<u64>,
        [counts, values]: &mut [Reader<'_>; 2],
    ) -> Result<Option<u64>, JoinError> {
        let edge = if self.steps > 0 { rows.start } else { rows.end };
        let before = match (self.counts, edge.checked_sub(1)) {
            (Some(leaf), Some(last)) => counts.count(last, leaf)?,
            _ => edge,
        };
        // Among all rows that count, from 1.
        let number = (before + u64::from(self.steps < 0)).saturating_add_signed(self.steps);
        let position = match (self.counts, number) {
            (_, 0) => return Ok(None),
            (Some(leaf), _) => values.seek_count(0..values.tape.rows, leaf, number)?,
            (None, _) => number - 1,
        };
        Ok(Some(position).filter(|it| rows.contains(it)))
    }
}

impl Place {
    /// Those of its window.
    fn rows(&self) -> u64 {
        self.window.end - self.window.start
    }

    fn rows_before(&self) -> u64 {
        self.position - self.window.start
    }

    /// Those before its peers.
    fn rows_below(&self) -> u64 {
        self.peers.start - self.window.start
    }
}

/// The bits of a `DOUBLE`.
fn share(part: u64, whole: u64) -> u64 {
    (part as f64 / whole.max(1) as f64).to_bits()
}

/// The first tiles take one more row each, if the rows cannot be divided evenly.
fn tile(place: &Place, tiles: u64) -> u64 {
    let (size, larger) = (place.rows() / tiles, place.rows() % tiles);
    1 + match place.rows_before().checked_sub(larger * (size + 1)) {
        None => place.rows_before() / (size + 1),
        Some(rest) => larger + rest / size,
    }
}

fn column_of(kind: Kind, words: impl Iterator<Item = u64>) -> Column {
    let mut column = Column::new(kind);
    column.values.words.extend(words);
    column.nulls.resize(column.values.len(), false);
    column
}

/// The items that differ from the one before, and which of those each item is.
fn without_repeats<T: PartialEq>(
    items: impl Iterator<Item = Result<T, JoinError>>,
) -> Result<(Vec<T>, Vec<u32>), JoinError> {
    let (mut distinct, mut entries) = (Vec::new(), Vec::new());
    for item in items {
        let item = item?;
        if distinct.last() != Some(&item) {
            distinct.push(item);
        }
        entries.push(distinct.len() as u32 - 1);
    }
    Ok((distinct, entries))
}
