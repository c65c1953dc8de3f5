//! A join checked against its tables: which leaves each side ships, and what the result looks like.

use std::sync::Arc;

use arrow_buffer::i256;
use lazyjoin_model::{How, JoinSpec, Schema, Side, Sides};

use crate::block::Content;
use crate::column::Kind;
use crate::schema::{self, Field, Leaf, SchemaError, Unjoinable};

/// A join checked against its tables' schemas. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Shape(Arc<Parts>);

#[derive(Debug)]
struct Parts {
    how: How,
    keys: usize,
    shipped: Sides<Vec<Shipped>>,
    kinds: Sides<Vec<Kind>>,
    result: Vec<Field>,
    result_schema: Schema,
}

/// A column that a side ships.
#[derive(Debug)]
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
        "both tables have `{}`, which the result cannot hold twice; rename it in one, or join on it",
        .columns.join("`, `")
    )]
    Clash { columns: Vec<String> },
}

impl Shape {
    pub fn new(schemas: &Sides<Schema>, spec: &JoinSpec) -> Result<Shape, ShapeError> {
        let tables = Sides::try_from_fn(|side| schema::decode(&schemas[side]))?;
        if spec.on.is_empty() {
            return Err(ShapeError::NoKeys);
        }
        let how = spec.how;
        let mut shipped: Sides<Vec<Shipped>> = Sides::default();
        let mut result = Vec::new();
        for pair in &spec.on {
            let keys = Sides::try_from_fn(|side| {
                find_key(&tables[side], side, &pair[side], &shipped[side])
            })?;
            let (common, factors) = schema::common_key(keys).map_err(|why| refuse(keys, why))?;
            for side in Side::BOTH {
                let (source, leaves) = (keys[side].clone(), common.leaves());
                shipped[side].push(Shipped { source, leaves, factor: factors[side] });
            }
            result
                .push(common.with(&pair.left, keys.left.is_nullable() || keys.right.is_nullable()));
        }

        let mut clashes = Vec::new();
        for side in Side::BOTH.into_iter().filter(|&side| side == Side::Left || how.emits_pairs()) {
            let is_key = |field: &Field| spec.on.iter().any(|pair| pair[side] == field.name());
            for field in tables[side].iter().filter(|field| !is_key(field)) {
                if schema::find(&result, field.name()).is_some() {
                    clashes.push(field.name().to_owned());
                }
                let padded = how.keeps_unmatched(side.other());
                result.push(field.with(field.name(), field.is_nullable() || padded));
                let (source, leaves) = (field.clone(), field.leaves());
                shipped[side].push(Shipped { source, leaves, factor: i256::ONE });
            }
        }
        if !clashes.is_empty() {
            return Err(ShapeError::Clash { columns: clashes });
        }

        let kinds =
            shipped.map(|all| all.iter().flat_map(|it| &it.leaves).map(Leaf::kind).collect());
        let result_schema = schema::encode(&result).map_err(|_| SchemaError::Malformed)?;
        Ok(Shape(Arc::new(Parts {
            how,
            keys: spec.on.len(),
            shipped,
            kinds,
            result,
            result_schema,
        })))
    }

    pub fn result_schema(&self) -> Schema {
        self.0.result_schema.clone()
    }

    pub(crate) fn how(&self) -> How {
        self.0.how
    }

    /// How many of the leading columns, on either side and in the result, are keys.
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

    pub(crate) fn result(&self) -> &[Field] {
        &self.0.result
    }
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
