//! Checks a join's specification against the schemas of its two tables, as Spark's analyzer
//! resolves a query.

mod computed;
mod file_filter;
mod given_back;
mod joined;
mod key_text;
mod keys;
mod layout;
mod lookup_keys;
mod matching;
mod select;
mod spaces;
mod spread;
mod stage;
mod steps;

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lazyjoin_model::{Encodings, JoinSpec, JoinType, PartitionValues, Schema, Side, Sides, Sieve};
use lazyjoin_predicate::{Bounds, Columns, Names, Predicate, PredicateError, Syntax};

use crate::block::Content;
use crate::column::{Batch, Column, Kind, Values};
use crate::grouping::FirstRows;
use crate::input::{Conversion, FileError};
use crate::join::UniqueCheck;
use crate::output::{EncodingCache, FileFormat};
use crate::partition_values;
use crate::run::Habits;
use crate::schema::{self, Cast, Field, Leaf, Operand, Operands, SchemaError, Widening};
use crate::steps::ResolvedStep;
pub(crate) use computed::Computed;
pub use file_filter::{FileFilter, FilterColumn};
use joined::JoinedRow;
pub use key_text::split_keys;
pub(crate) use matching::{Limit, Matching};
pub use select::split_items;
pub use stage::{CLASS_COLUMN, with_class_column};
pub(crate) use stage::{Digests, ResolvedStage, index_columns};
pub(crate) use steps::{Selected, check_weight, unusable};

/// The most predicate operations that the leader spends on pruning one side's files. It is bounded
/// because the join waits meanwhile.
const RULING_OUT_WEIGHT_MAX: usize = 200_000;

/// A join whose columns, key types and predicates have been checked against its tables. It says
/// which columns each side ships through the shuffle, and what the result's schema is.
///
/// The leader and every worker build it from the same schemas and specification, and so agree on
/// all of that. Clones share their state, and are cheap.
///
/// ```text
/// left table    a  k  b        ships   k' a  b       k' is the key, cast to the common type
/// right table   k  c           ships   k' c
/// result                               k' a  b  c
/// ```
#[derive(Clone, Debug)]
pub struct ResolvedJoin(Arc<Parts>);

#[derive(Debug)]
struct Parts {
    how: JoinType,
    encodings: Encodings,
    /// For each key column, whether a null in it matches a null.
    null_safe: Vec<bool>,
    /// Whether its only key is a constant.
    is_keyless: bool,
    unique: Option<UniqueCheck>,
    /// The columns that each side ships: the keys first, and then the payload that the result
    /// needs.
    shipped: Sides<Vec<Shipped>>,
    /// The in-memory kind of each leaf of those columns.
    kinds: Sides<Vec<Kind>>,
    conditions: Sides<Option<Condition>>,
    firsts: Sides<Option<FirstRows>>,
    matching: Option<Matching>,
    keeps_keys_whole: bool,
    /// The columns of the joined row, and where each of their leaves comes from.
    joined: Vec<Field>,
    result_leaves: Vec<ResultLeaf>,
    /// What makes the result's columns of those.
    steps: Vec<Box<dyn ResolvedStep>>,
    result: Vec<Field>,
    result_keys: Vec<usize>,
    result_schema: Schema,
    stage: Option<ResolvedStage>,
    sieve: Option<Sieve>,
    /// What this process has learnt about the data so far. These two caches affect only sizes and
    /// speed, never results.
    encoding_cache: EncodingCache,
    habits: Habits,
}

/// Where a leaf of the joined row comes from. The number is the index of a column in a batch.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ResultLeaf {
    /// A key, which both sides have.
    Key(usize),
    Payload(Side, usize),
    /// The left row's value, or the right row's if there is no left row.
    Coalesced(Sides<usize>),
    /// The class of the key, for [`CLASS_COLUMN`].
    Class,
}

/// A side's predicate, and the columns that it reads.
#[derive(Debug)]
pub(crate) struct Condition {
    pub predicate: Predicate,
    pub operands: Vec<Operand>,
}

/// A column that a side sends through the shuffle.
#[derive(Clone, Debug)]
pub(crate) struct Shipped {
    /// The column as its table has it.
    pub source: Field,
    /// Its leaves in the types in which they are shipped. For a key, that is the type common to
    /// both sides.
    pub leaves: Vec<Leaf>,
    /// How a key's numbers are rescaled to the common type.
    pub cast: Cast,
    /// The index of the first of `leaves` among those of `source`. It is zero unless only one field
    /// of a struct is read.
    pub first_leaf: usize,
    /// Present for what the scan computes. `source` is then no column of the table, and only
    /// says how the values are stored.
    pub computed: Option<Arc<Computed>>,
}

/// A table's columns, against which expressions are bound.
pub(crate) struct Scope<'a> {
    pub fields: &'a [Field],
    names: Names,
    /// Computed on first use, since most joins have no expression.
    types: OnceCell<Columns>,
    /// The structs whose fields have been read, by column.
    structs: RefCell<BTreeMap<usize, Operands>>,
}

/// Why two tables cannot be joined as asked. Each message says what to do.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AnalysisError {
    #[error(transparent)]
    Schema(#[from] SchemaError),
    #[error("a join needs a key; name at least one column")]
    NoKeys,
    #[error("the {side} table has no column `{column}`; use one of {}", .existing.join(", "))]
    MissingColumn { side: Side, column: String, existing: Vec<String> },
    #[error(
        "the key `{column}` could be `{}` in the {side} table; spell it exactly",
        .candidates.join("` or `")
    )]
    AmbiguousKey { side: Side, column: String, candidates: Vec<String> },
    #[error("`{text}` could mean {}; write one of those, with its quotes", .readings.join(" or "))]
    TwoReadings { text: String, readings: [String; 2] },
    #[error("the {side} table has no column `{text}`, and as an expression: {error}")]
    KeyExpression { side: Side, text: String, error: PredicateError },
    #[error("cannot join `{}` to `{}`: {error}", .pair.left, .pair.right)]
    KeyExpressionTypes { pair: Sides<String>, error: PredicateError },
    #[error(
        "`{text}` is a condition, and not a key; write keys as LEFT=RIGHT or LEFT<=>RIGHT, with \
         commas between them and no brackets around them, and put other conditions in --left-where \
         or --right-where; to join on a condition's outcome, write (CONDITION)=(CONDITION)"
    )]
    ConditionAsKey { text: String },
    #[error("column `{column}` is a key twice; name it once")]
    RepeatedKey { column: String },
    #[error(
        "cannot join `{}` ({}) to `{}` ({}): {advice}",
        .columns.left, .types.left, .columns.right, .types.right
    )]
    KeyTypes { columns: Sides<String>, types: Sides<String>, advice: &'static str },
    #[error(
        "the result cannot hold `{}` twice; tell the two apart with --suffixes, leave them out with \
         --select, or join on them",
        .columns.join("`, `")
    )]
    Clash { columns: Vec<String> },
    #[error("--select: the result has no column `{column}`; use one of {}", .existing.join(", "))]
    NotInResult { column: String, existing: Vec<String> },
    #[error("--select: `{column}` could be `{}`; spell it exactly", .candidates.join("` or `"))]
    AmbiguousSelection { column: String, candidates: Vec<String> },
    #[error("--select has `{column}` twice; name it once")]
    SelectedTwice { column: String },
    #[error(
        "column `{column}` is an ordered categorical, but the dictionary pages of its files give no \
         one order of its categories; give all files the same categories, make it unordered, or \
         leave it out with --select"
    )]
    UnknownOrder { column: String },
    #[error("--{0}-where: {1}")]
    Predicate(Side, PredicateError),
    #[error("cannot compute `{text}`: {error}")]
    Expression { text: String, error: PredicateError },
    #[error("--select: `{text}` needs a name; write EXPRESSION AS NAME")]
    Unnamed { text: String },
    #[error("column `{column}` cannot be stored: {advice}")]
    Unstorable { column: String, advice: &'static str },
    #[error("the expressions are too large together; compute fewer or simpler columns")]
    TooManyOperations,
    #[error("two columns are named `{column}`; rename one with AS")]
    NamedTwice { column: String },
    #[error("{0} is not supported")]
    Unsupported(&'static str),
}

/// Parses a join's predicates, so that syntax errors are reported before its tables are known.
pub fn check_syntax(spec: &JoinSpec) -> Result<(), AnalysisError> {
    Sides::try_from_fn(|side| parse(spec, side)).map(drop)
}

impl ResolvedJoin {
    pub fn new(schemas: &Sides<Schema>, spec: &JoinSpec) -> Result<Self, AnalysisError> {
        let tables = Sides::try_from_fn(|side| schema::decode(&schemas[side]))?;
        if spec.on.is_empty() && !spec.steps.has_one_table {
            return Err(AnalysisError::NoKeys);
        }
        Self::of_fields(Sides { left: &tables.left, right: &tables.right }, spec)
    }

    /// With no keys, all rows get the same one.
    pub(crate) fn of_fields(
        tables: Sides<&[Field]>,
        spec: &JoinSpec,
    ) -> Result<Self, AnalysisError> {
        let how = spec.how;
        let scopes = tables.map(|fields| Scope::new(fields));
        let keys = keys::resolve(&spec.on, &scopes, spec.steps.unique.map_or(how, |it| it.how))?;
        let (row, selecting) = match &spec.steps.columns {
            Some(_) if !spec.select.is_empty() => {
                return Err(AnalysisError::Unsupported("--select in a query"));
            }
            Some(columns) => {
                let columns = matching::with_numbers(columns, &spec.steps);
                (JoinedRow::of_columns(&columns, &scopes, &keys, how)?, None)
            }
            None => {
                let (outputs, selecting) = layout::outputs(&tables, &keys, spec)?;
                (JoinedRow::merged(&outputs, &keys, how), selecting)
            }
        };
        let JoinedRow { shipped, fields: joined, leaves: result_leaves, .. } = row;
        let steps = steps::resolve_after(selecting.iter().chain(&spec.steps.after), &joined)?;
        let result = steps.last().map_or(&joined[..], |it| it.fields()).to_vec();
        let passed = |leaf| steps.iter().try_fold(leaf, |leaf, step| step.passes_on(leaf));
        let result_keys = row.keys.into_iter().filter_map(passed).collect();
        if result.is_empty() {
            return Err(AnalysisError::Unsupported("a result with no columns"));
        }
        if let Some(field) = result.iter().find(|field| field.has_unknown_order()) {
            return Err(AnalysisError::UnknownOrder { column: field.name().to_owned() });
        }
        let conditions = Sides::try_from_fn(|side| bind(spec, side, &scopes[side]))?;

        let kinds = kinds_of(&shipped);
        let result_schema = schema::encode(&result).map_err(|_| SchemaError::Malformed)?;
        // Each table is within the limits on a schema, but the two together may not be.
        schema::decode(&result_schema)?;
        Ok(Self(Arc::new(Parts {
            how,
            encodings: spec.encodings,
            is_keyless: spec.on.is_empty(),
            unique: spec.steps.unique.map(|it| UniqueCheck {
                sides: it.sides,
                fields: keys.iter().map(keys::Key::as_field).collect(),
            }),
            null_safe: keys.iter().map(|key| key.is_null_safe).collect(),
            firsts: matching::side_firsts(&spec.steps, &row.sides, &kinds)?,
            matching: Matching::resolve(&spec.steps, how, &row.sides, (&kinds, keys.len()))?,
            keeps_keys_whole: spec.steps.keeps_keys_whole,
            shipped,
            kinds,
            conditions,
            joined,
            steps,
            result,
            result_leaves,
            result_keys,
            result_schema,
            stage: None,
            sieve: None,
            encoding_cache: EncodingCache::default(),
            habits: Habits::default(),
        })))
    }

    /// Call it before the first clone.
    pub fn with_sieve(mut self, sieve: Option<Sieve>) -> Self {
        Arc::get_mut(&mut self.0).expect("it has not been shared").sieve = sieve;
        self
    }

    pub(crate) fn sieve(&self) -> Option<Sieve> {
        self.0.sieve
    }

    /// The first key, if its values on one side can be compared with statistics of the other: both
    /// tables have it as it is shipped, and its nulls match nothing.
    pub(crate) fn ranked_key(&self, side: Side) -> Option<Operand> {
        let operand = |side| {
            let key = &self.shipped(side)[0];
            key.is_unchanged().then(|| Operand::of(&key.source))
        };
        let other = operand(side.other()).filter(|_| !self.0.null_safe[0])?;
        operand(side).filter(|it| it.data_type == other.data_type)
    }

    pub fn result_schema(&self) -> Schema {
        self.0.result_schema.clone()
    }

    /// How many leaves this side's rows have.
    pub fn width(&self, side: Side) -> usize {
        self.kinds(side, Content::Rows).len()
    }

    /// Partition pruning: returns a function that says whether the side's predicate rejects every
    /// row of a file with the given partition values. After a fixed amount of work it prunes no new
    /// combinations of values, and leaves those to the scans.
    pub fn rules_out(&self, side: Side) -> impl FnMut(&PartitionValues) -> bool {
        let (mut verdicts, mut weight) = (BTreeMap::new(), 0);
        move |partition_values| {
            let Some(condition) = self.condition(side) else { return false };
            let is_read = |name: &str| condition.operands.iter().any(|it| it.field.name() == name);
            let read: PartitionValues = partition_values.of_columns(is_read).collect();
            *verdicts.entry(read).or_insert_with(|| {
                weight += condition.predicate.weight();
                weight <= RULING_OUT_WEIGHT_MAX
                    && !condition.may_hold(partition_values, |_| Bounds::UNKNOWN)
            })
        }
    }

    /// The names of the columns that a side's scans decode.
    pub fn columns_read(&self, side: Side) -> Vec<String> {
        let (computed, stored): (Vec<_>, Vec<_>) =
            self.shipped(side).iter().partition(|it| it.computed.is_some());
        let of_keys = computed.iter().flat_map(|it| &it.computed).flat_map(|key| &key.operands);
        let operands = of_keys.chain(self.condition(side).into_iter().flat_map(|it| &it.operands));
        let mut fields = Vec::from_iter(stored.iter().map(|it| it.source.clone()));
        let mut names = BTreeSet::from_iter(stored.iter().map(|it| it.source.name()));
        for operand in operands {
            if names.insert(operand.field.name()) {
                fields.push(operand.field.clone());
            }
        }
        fields.iter().map(|field| field.name().to_owned()).collect()
    }

    pub(crate) fn condition(&self, side: Side) -> Option<&Condition> {
        self.0.conditions[side].as_ref()
    }

    pub(crate) fn how(&self) -> JoinType {
        self.0.how
    }

    /// How many of the leading columns of either side are keys.
    pub(crate) fn keys(&self) -> usize {
        self.0.null_safe.len()
    }

    pub(crate) fn unique(&self) -> Option<&UniqueCheck> {
        self.0.unique.as_ref()
    }

    pub(crate) fn is_keyless(&self) -> bool {
        self.0.is_keyless
    }

    /// Those of a batch's key columns in which a null keeps its row from matching.
    pub(crate) fn strict_keys<'b>(&self, batch: &'b Batch) -> Vec<&'b Column> {
        let keys = batch.columns.iter().zip(&self.0.null_safe);
        keys.filter(|(_, is_null_safe)| !**is_null_safe).map(|(key, _)| key).collect()
    }

    pub(crate) fn shipped(&self, side: Side) -> &[Shipped] {
        &self.0.shipped[side]
    }

    /// The kinds of the columns in a batch or block of this side.
    pub(crate) fn kinds(&self, side: Side, content: Content) -> &[Kind] {
        match content {
            Content::Rows => &self.0.kinds[side],
            Content::Keys => &self.0.kinds[side][..self.keys()],
        }
    }

    pub(crate) fn habits(&self) -> &Habits {
        &self.0.habits
    }

    pub(crate) fn result(&self) -> &[Field] {
        &self.0.result
    }

    /// The format of a segment of one of the cluster's own tables.
    pub(crate) fn file_format(&self) -> FileFormat<'_> {
        let Parts { result, encodings, encoding_cache, .. } = &*self.0;
        FileFormat { fields: result, encodings: *encodings, encoding_cache }
    }

    /// The leaves of the result that hold a key.
    pub(crate) fn result_keys(&self) -> &[usize] {
        &self.0.result_keys
    }

    /// Where each leaf of the joined row comes from.
    pub(crate) fn result_leaves(&self) -> &[ResultLeaf] {
        &self.0.result_leaves
    }
}

impl Condition {
    /// Whether the predicate may be true for some row, given a file's partition values and the
    /// bounds that `stored` gives for the other operands.
    pub fn may_hold(
        &self,
        partition_values: &PartitionValues,
        stored: impl Fn(&Operand) -> Bounds,
    ) -> bool {
        let bounds = self.operands.iter().map(|it| bounds_of(it, partition_values, &stored));
        self.predicate.may_hold(&Vec::from_iter(bounds))
    }
}

/// An operand's value among a file's partition values, or else the bounds that `stored` gives.
pub(crate) fn bounds_of(
    operand: &Operand,
    partition_values: &PartitionValues,
    stored: impl Fn(&Operand) -> Bounds,
) -> Bounds {
    match operand.field.partition_value(partition_values) {
        Some(text) => partition_values::value(&operand.field, text)
            .and_then(|value| operand.array(&value, 1))
            .map_or(Bounds::UNKNOWN, Bounds::exactly),
        None => stored(operand),
    }
}

impl Shipped {
    /// A column that is shipped with all its leaves, and without a cast.
    pub fn whole(field: &Field) -> Shipped {
        let (source, leaves) = (field.clone(), field.leaves());
        Shipped { source, leaves, cast: Cast::NONE, first_leaf: 0, computed: None }
    }

    /// Only the one leaf that an operand needs. An expression pads a `CHAR` itself, so that it can
    /// use statistics, which are those of the stored values.
    pub fn of_operand(operand: &Operand) -> Shipped {
        let column = Shipped::whole(&operand.field);
        let leaf = column.leaves.get(operand.leaf).cloned();
        let leaves = Vec::from_iter(leaf.map(|it| Leaf { char_length: None, ..it }));
        Shipped { leaves, first_leaf: operand.leaf, ..column }
    }

    /// A default of the `table`'s leaf, which is in the plain encoding, as that leaf is `shipped`.
    pub fn default_value(
        &self,
        table: &Leaf,
        shipped: &Leaf,
        plain: &[u8],
    ) -> Result<Values, FileError> {
        let (stated, mut value) =
            (table.physical.value(plain), Values::new(shipped.physical.kind()));
        let conversion =
            Conversion::between(table, table, shipped, None, Widening::None, self.cast);
        let converted = conversion
            .map_or(Ok(stated.clone()), |it| it.apply(&stated, &mut value).map(|_| value));
        converted.map_err(|why| {
            FileError::Unfit(format!("the default of `{}` {why}", self.source.name()))
        })
    }

    /// If this column has all the leaves of `other` in the same encoding, so that they need be decoded
    /// only once, returns the index here of the first of them.
    pub fn position_of(&self, other: &Shipped) -> Option<usize> {
        let start = other.first_leaf.checked_sub(self.first_leaf)?;
        let ours = self.leaves.get(start..start + other.leaves.len())?;
        let is_alike = (self.source.name(), self.cast) == (other.source.name(), other.cast)
            && ours.iter().zip(&other.leaves).all(|(ours, theirs)| ours.is_encoded_like(theirs));
        is_alike.then_some(start)
    }
}

impl<'a> Scope<'a> {
    pub fn new(fields: &'a [Field]) -> Scope<'a> {
        let (names, (types, structs)) =
            (fields.iter().map(Field::name).collect(), Default::default());
        Scope { fields, names, types, structs }
    }

    pub fn types(&self) -> &Columns {
        let typed = |field: &'a Field| (field.name(), Operand::type_with_units(field));
        self.types.get_or_init(|| Columns::new(&Vec::from_iter(self.fields.iter().map(typed))))
    }

    pub fn operands<'p>(&self, paths: impl Iterator<Item = (usize, &'p [usize])>) -> Vec<Operand> {
        let mut structs = self.structs.borrow_mut();
        paths
            .map(|(column, path)| structs.entry(column).or_default().at(&self.fields[column], path))
            .collect()
    }
}

fn kinds_of(shipped: &Sides<Vec<Shipped>>) -> Sides<Vec<Kind>> {
    shipped.map(|all| all.iter().flat_map(|it| &it.leaves).map(Leaf::kind).collect())
}

fn parse(spec: &JoinSpec, side: Side) -> Result<Option<Syntax>, AnalysisError> {
    let syntax = spec.predicates[side].as_deref().map(Syntax::parse).transpose();
    syntax.map_err(|error| AnalysisError::Predicate(side, error))
}

fn bind(
    spec: &JoinSpec,
    side: Side,
    table: &Scope<'_>,
) -> Result<Option<Condition>, AnalysisError> {
    let Some(syntax) = parse(spec, side)? else { return Ok(None) };
    let predicate = Predicate::bind(&syntax, table.types())
        .map_err(|error| AnalysisError::Predicate(side, error))?;
    let operands = table.operands(predicate.operand_paths());
    Ok(Some(Condition { predicate, operands }))
}
