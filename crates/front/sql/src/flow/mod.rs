//! Cuts a logical plan into stages.
//!
//! A [`Flow`] is a stage that can still take further operations. An operation that needs its rows
//! elsewhere ends that stage, and begins another which reads its result.

mod alternatives;
mod emit;
mod estimates;
mod grouping;
mod groups;
mod joins;
mod lower;
mod order;
mod plain;
mod rotation;
mod scalar;
mod sorted;
mod thinning;
mod windows;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lazyjoin_model::{AggregateMode, JoinType, Side, Sides};
use lazyjoin_predicate::AS_STORED;

use crate::Table;
use crate::template::Kind;
pub use lower::compile;
use scalar::{Column, Scalar};
use windows::Window;

#[derive(Clone)]
struct Flow {
    start: Start,
    after: Vec<Operation>,
    /// All that it has, or has had.
    columns: BTreeSet<Column>,
    size: Size,
}

#[derive(Clone, Copy)]
struct Size {
    bytes: u64,
    /// Whether it can be no larger. After a join, the bytes are only a guess.
    is_bound: bool,
}

#[derive(Clone)]
enum Start {
    /// With its columns.
    Table(Table, Vec<Column>),
    /// The rows of all these.
    Stages(Vec<Flow>),
    /// The same, for the parts of one join by an `OR`. They store each column alike, and so its aggregates' states.
    Parts(Vec<Flow>),
    /// The result of a stage that others read too, with that stage's column for each of this flow's.
    Shared(Rc<Flow>, BTreeMap<Column, Column>),
    Exchange(Box<Exchange>),
}

#[derive(Clone)]
struct Exchange {
    left: Input,
    right: Option<Input>,
    on: On,
    keeps_keys_whole: bool,
}

#[derive(Clone)]
struct Input {
    /// It [is a scan](Flow::is_scan).
    scan: Flow,
    firsts: Option<Firsts>,
}

/// Which rows of two flows match, and which are kept.
#[derive(Clone)]
struct On {
    how: JoinType,
    keys: Vec<Key>,
    conditions: Vec<Scalar>,
    nearest: Option<Nearest>,
}

#[derive(Clone)]
struct Key {
    sides: Sides<Scalar>,
    is_null_safe: bool,
    /// Whether either side can stand for the other in a further equality.
    is_alike: bool,
}

#[derive(Clone)]
struct Nearest {
    columns: Sides<Column>,
    is_below: bool,
    may_equal: bool,
}

#[derive(Clone)]
enum Operation {
    Filter(Scalar),
    Compute(Column, Scalar),
    /// The table is a flow that is a scan.
    Lookup(Flow, On),
    Aggregate(AggregateMode, Vec<Column>, Vec<Value>),
    Firsts(Firsts),
    Window(Window),
    Sets(Sets),
    /// The new column, and the list or the count.
    Unnest(Column, Column),
}

/// As the model's `GroupingSets`.
#[derive(Clone)]
struct Sets {
    /// Each new column, and the one that it copies.
    copies: Vec<(Column, Column)>,
    sets: Vec<u64>,
    column: Column,
}

#[derive(Clone)]
struct Value {
    column: Column,
    states: Vec<Column>,
    function: String,
    arguments: Vec<Column>,
    filter: Option<Column>,
    is_distinct: bool,
    from_state: bool,
    to_state: bool,
}

#[derive(Clone)]
struct Firsts {
    within: Vec<Column>,
    order: Vec<SortKey>,
    rows: u64,
    number: Option<Column>,
}

#[derive(Clone, PartialEq)]
struct SortKey {
    column: Column,
    is_descending: bool,
    nulls_first: bool,
}

impl Flow {
    /// The rows of all these, each of which is a stage.
    fn union(stages: Vec<Flow>) -> Flow {
        let size = Size {
            bytes: stages.iter().map(|it| it.size.bytes).fold(0, u64::saturating_add),
            is_bound: stages.iter().all(|it| it.size.is_bound),
        };
        Flow {
            columns: stages[0].columns.clone(),
            start: Start::Stages(stages),
            after: Vec::new(),
            size,
        }
    }

    fn staged(self) -> Flow {
        Flow::union(vec![self])
    }

    fn of_parts(parts: Vec<Flow>) -> Flow {
        Flow { start: Start::Parts(parts.clone()), ..Flow::union(parts) }
    }

    /// Whether each part could do all of it.
    fn has_open_parts(&self) -> bool {
        let is_own = |it: &Operation| matches!(it, Operation::Filter(_) | Operation::Compute(..));
        matches!(self.start, Start::Parts(_)) && self.after.iter().all(is_own)
    }

    /// Ends the stage with an operation that any task may apply to its own rows. The parts of a join
    /// do so themselves, and so do not write all their pairs.
    fn staged_after(mut self, reduction: Operation) -> Flow {
        let is_open = self.has_open_parts();
        self.after.push(reduction);
        let (Start::Parts(parts), true) = (&mut self.start, is_open) else { return self.staged() };
        for part in parts {
            part.columns.extend(self.columns.iter().cloned());
            part.after.extend(self.after.iter().cloned());
        }
        Flow { after: Vec::new(), ..self }
    }

    /// Whether a scan can do all of it, with a predicate and computed columns.
    fn is_scan(&self) -> bool {
        !matches!(self.start, Start::Exchange(_)) && self.after.iter().all(Operation::fits_a_scan)
    }

    fn into_scan(self) -> Flow {
        if self.is_scan() { self } else { self.staged() }
    }

    /// A scan whose clones all have the same rows, and compute them once.
    fn into_shared(self) -> Flow {
        if self.is_scan() && !matches!(self.start, Start::Stages(_) | Start::Parts(_)) {
            return self;
        }
        let (columns, size) = (self.columns.clone(), self.size);
        let same = columns.iter().map(|it| (it.clone(), it.clone())).collect();
        Flow { start: Start::Shared(self.into(), same), after: Vec::new(), columns, size }
    }

    /// Whether the expression reads some of its columns, and no others.
    fn has(&self, scalar: &Scalar) -> bool {
        let columns = scalar.columns();
        !columns.is_empty() && columns.is_subset(&self.columns)
    }

    fn compute(&mut self, column: Column, scalar: Scalar) {
        self.columns.insert(column.clone());
        self.after.push(Operation::Compute(column, scalar));
    }
}

impl Size {
    fn is_below(self, bytes: u64) -> bool {
        self.is_bound && self.bytes < bytes
    }

    fn joined(self, right: Size, how: JoinType) -> Size {
        let pairs = Size { bytes: self.bytes.saturating_add(right.bytes), is_bound: false };
        if how.emits_pairs() { pairs } else { self }
    }
}

impl Exchange {
    fn input(&self, side: Side) -> &Input {
        self.right.as_ref().filter(|_| side == Side::Right).unwrap_or(&self.left)
    }

    fn input_mut(&mut self, side: Side) -> &mut Input {
        self.right.as_mut().filter(|_| side == Side::Right).unwrap_or(&mut self.left)
    }

    fn into_flow(self) -> Flow {
        let inputs = || [&self.left].into_iter().chain(&self.right);
        let numbers = inputs().filter_map(|it| it.firsts.as_ref()?.number.as_ref());
        let columns = inputs().flat_map(|it| &it.scan.columns).chain(numbers).cloned().collect();
        let size =
            inputs().map(|it| it.scan.size).reduce(|left, right| left.joined(right, self.on.how));
        let size = size.expect("it has a left input");
        Flow { start: Start::Exchange(self.into()), after: Vec::new(), columns, size }
    }
}

impl Operation {
    fn fits_a_scan(&self) -> bool {
        match self {
            // Only a projection can choose among stored values.
            Operation::Compute(_, Scalar::Call(it, _)) => {
                it.kind != Kind::Fence && !it.text.starts_with(AS_STORED)
            }
            other => matches!(other, Operation::Filter(_) | Operation::Compute(..)),
        }
    }

    /// Whether it treats each row by itself.
    fn is_row_wise(&self) -> bool {
        matches!(self, Operation::Filter(_) | Operation::Compute(..) | Operation::Lookup(..))
    }
}
