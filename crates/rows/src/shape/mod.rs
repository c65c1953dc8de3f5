//! A join checked against its tables: which rows and leaves each side ships, and what the result
//! looks like.

mod layout;

use std::sync::Arc;

use arrow_buffer::i256;
use lazyjoin_model::{How, JoinSpec, Labels, Schema, Side, Sides};
use lazyjoin_predicate::{Bounds, Predicate, PredicateError, Syntax};

use crate::block::Content;
use crate::column::Kind;
use crate::output::Habits;
use crate::run::LatestDictionaries;
use crate::schema::{self, Field, Leaf, Operand, SchemaError, Unjoinable};
use layout::Role;

/// A join checked against its tables' schemas. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Shape(Arc<Parts>);

#[derive(Debug)]
struct Parts {
    how: How,
    keys: usize,
    shipped: Sides<Vec<Shipped>>,
    kinds: Sides<Vec<Kind>>,
    conditions: Sides<Option<Condition>>,
    result: Vec<Field>,
    result_leaves: Vec<(Option<Side>, usize)>,
    result_schema: Schema,
    /// What this process has learnt of the data so far. Only sizes and speed depend on it.
    habits: Habits,
    dictionaries: LatestDictionaries,
}

/// A side's predicate, and the columns that it reads.
#[derive(Debug)]
pub(crate) struct Condition {
    pub predicate: Predicate,
    pub operands: Vec<Operand>,
}

/// A column that a side ships.
#[derive(Clone, Debug)]
pub(crate) struct Shipped {
    /// The column as its table has it.
    pub source: Field,
    /// Its leaves as they travel: for a key, in the common type.
    pub leaves: Vec<Leaf>,
    /// What a number is multiplied by on the way.
    pub factor: i256,
}

/// Why two tables cannot be joined as asked. Each message says what to do.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ShapeError {
    #[error(transparent)]
    Schema(#[from] SchemaError),
    #[error("a join needs a key; name at least one column")]
    NoKeys,
    #[error("the {side} table has no column `{column}`; use one of {}", .existing.join(", "))]
    MissingColumn { side: Side, column: String, existing: Vec<String> },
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
    #[error("--select has `{column}` twice; name it once")]
    SelectedTwice { column: String },
    #[error("--{0}-where: {1}")]
    Predicate(Side, PredicateError),
}

/// What can be found wrong with a join's predicates before its tables are known.
pub fn check_syntax(spec: &JoinSpec) -> Result<(), ShapeError> {
    Sides::try_from_fn(|side| parse(spec, side)).map(drop)
}

impl Shape {
    pub fn new(schemas: &Sides<Schema>, spec: &JoinSpec) -> Result<Shape, ShapeError> {
        let tables = Sides::try_from_fn(|side| schema::decode(&schemas[side]))?;
        if spec.on.is_empty() {
            return Err(ShapeError::NoKeys);
        }
        let how = spec.how;
        let mut shipped: Sides<Vec<Shipped>> = Sides::default();
        let mut key_fields = Vec::new();
        for pair in &spec.on {
            let keys = Sides::try_from_fn(|side| {
                find_key(&tables[side], side, &pair[side], &shipped[side])
            })?;
            let (common, factors) = schema::common_key(keys).map_err(|why| refuse(keys, why))?;
            for side in Side::BOTH {
                let (source, leaves) = (keys[side].clone(), common.leaves());
                shipped[side].push(Shipped { source, leaves, factor: factors[side] });
            }
            let is_nullable = keys.left.is_nullable() || keys.right.is_nullable();
            key_fields.push(common.with(&pair.left, is_nullable));
        }

        let (mut result, mut result_leaves) = (Vec::new(), Vec::new());
        let mut leaf_counts = Sides::from_fn(|_| spec.on.len());
        for output in layout::outputs(&tables, spec)? {
            match output.role {
                Role::Key(at) => {
                    result.push(key_fields[at].clone());
                    result_leaves.push((None, at));
                }
                Role::Payload(side, field) => {
                    let padded = how.keeps_unmatched(side.other());
                    result.push(field.with(&output.name, field.is_nullable() || padded));
                    let (column, first) = (Shipped::whole(field), leaf_counts[side]);
                    leaf_counts[side] += column.leaves.len();
                    result_leaves.extend((first..leaf_counts[side]).map(|at| (Some(side), at)));
                    shipped[side].push(column);
                }
            }
        }
        let conditions = Sides::try_from_fn(|side| bind(spec, side, &tables[side]))?;

        let kinds =
            shipped.map(|all| all.iter().flat_map(|it| &it.leaves).map(Leaf::kind).collect());
        let result_schema = schema::encode(&result).map_err(|_| SchemaError::Malformed)?;
        Ok(Shape(Arc::new(Parts {
            how,
            keys: spec.on.len(),
            shipped,
            kinds,
            conditions,
            result,
            result_leaves,
            result_schema,
            habits: Habits::default(),
            dictionaries: LatestDictionaries::default(),
        })))
    }

    pub fn result_schema(&self) -> Schema {
        self.0.result_schema.clone()
    }

    /// Whether the side's predicate fails for every row of a file with these labels.
    pub fn rules_out(&self, side: Side, labels: &Labels) -> bool {
        self.condition(side).is_some_and(|it| !it.may_hold(labels, |_| Bounds::UNKNOWN))
    }

    /// The names of the columns that a side's scans decode.
    pub fn columns_read(&self, side: Side) -> Vec<String> {
        let mut fields = Vec::from_iter(self.shipped(side).iter().map(|it| it.source.clone()));
        for operand in self.condition(side).iter().flat_map(|it| &it.operands) {
            if schema::find(&fields, operand.field.name()).is_none() {
                fields.push(operand.field.clone());
            }
        }
        fields.iter().map(|field| field.name().to_owned()).collect()
    }

    pub(crate) fn condition(&self, side: Side) -> Option<&Condition> {
        self.0.conditions[side].as_ref()
    }

    pub(crate) fn how(&self) -> How {
        self.0.how
    }

    /// How many of the leading columns of either side are keys.
    pub(crate) fn keys(&self) -> usize {
        self.0.keys
    }

    pub(crate) fn shipped(&self, side: Side) -> &[Shipped] {
        &self.0.shipped[side]
    }

    pub(crate) fn kinds(&self, side: Side, content: Content) -> &[Kind] {
        match content {
            Content::Rows => &self.0.kinds[side],
            Content::Keys => &self.0.kinds[side][..self.0.keys],
        }
    }

    pub(crate) fn dictionaries(&self) -> &LatestDictionaries {
        &self.0.dictionaries
    }

    pub(crate) fn habits(&self) -> &Habits {
        &self.0.habits
    }

    pub(crate) fn result(&self) -> &[Field] {
        &self.0.result
    }

    /// For each leaf of the result, its side and its position there. A key has no side.
    pub(crate) fn result_leaves(&self) -> &[(Option<Side>, usize)] {
        &self.0.result_leaves
    }
}

impl Shipped {
    pub fn whole(field: &Field) -> Shipped {
        Shipped { source: field.clone(), leaves: field.leaves(), factor: i256::ONE }
    }

    /// All that a predicate needs. For a nested column, it tells which rows are null.
    pub fn first_leaf(field: &Field) -> Shipped {
        let mut column = Shipped::whole(field);
        column.leaves.truncate(1);
        column
    }

    /// Whether the first leaves of the two hold the same words.
    pub fn begins_like(&self, other: &Shipped) -> bool {
        let form = |it: &Shipped| (it.factor, it.leaves[0].physical, it.leaves[0].number);
        self.source.name() == other.source.name() && form(self) == form(other)
    }
}

fn parse(spec: &JoinSpec, side: Side) -> Result<Option<Syntax>, ShapeError> {
    let syntax = spec.predicates[side].as_deref().map(Syntax::parse).transpose();
    syntax.map_err(|error| ShapeError::Predicate(side, error))
}

fn bind(spec: &JoinSpec, side: Side, table: &[Field]) -> Result<Option<Condition>, ShapeError> {
    let Some(syntax) = parse(spec, side)? else { return Ok(None) };
    let all: Vec<_> = table.iter().map(Operand::of).collect();
    let columns = Vec::from_iter(all.iter().map(|it| (it.field.name(), it.data_type.clone())));
    let predicate =
        Predicate::bind(&syntax, &columns).map_err(|error| ShapeError::Predicate(side, error))?;
    let operands = predicate.operands().iter().map(|&at| all[at].clone()).collect();
    Ok(Some(Condition { predicate, operands }))
}

fn find_key<'a>(
    table: &'a [Field],
    side: Side,
    name: &str,
    earlier: &[Shipped],
) -> Result<&'a Field, ShapeError> {
    if earlier.iter().any(|key| key.source.name() == name) {
        return Err(ShapeError::RepeatedKey { column: name.to_owned() });
    }
    schema::find(table, name).ok_or_else(|| ShapeError::MissingColumn {
        side,
        column: name.to_owned(),
        existing: table.iter().map(|field| field.name().to_owned()).collect(),
    })
}

fn refuse(keys: Sides<&Field>, why: Unjoinable) -> ShapeError {
    ShapeError::KeyTypes {
        columns: keys.map(|key| key.name().to_owned()),
        types: keys.map(|key| key.type_text()),
        advice: match why {
            Unjoinable::Float => "floats cannot be keys; cast them to decimals or integers",
            Unjoinable::Nested => "lists, maps and structs cannot be keys; join on flat columns",
            Unjoinable::Mismatch => "the types are incompatible; cast the keys to one type",
        },
    }
}
