//! Resolves the pairs of `--on`, each side of which is a column's name or a SQL expression.
//!
//! A pair of two columns is SQL's `USING`: the two become one column of the result. A pair with an
//! expression is SQL's `ON`: its key is computed by the scans and travels with the rows, but it is
//! not in the result, and the columns that it reads are ordinary ones.
//!
//! Each side is computed from its own table alone. A condition such as `a < b` would be true or false
//! within each table, and joining on that gives a cross product, so it is refused.

use std::sync::Arc;

use arrow_schema::DataType;
use lazyjoin_model::{JoinType, KeyPair, Side, Sides};
use lazyjoin_predicate::{Expression, KeyExpression, PredicateError, Syntax, UUID, Unresolved};
use parquet::basic::{Repetition, Type as Storage};
use parquet::schema::types::Type;

use super::key_text::{Equation, is_bracketed};
use super::spaces::{self, Neighbours};
use super::{AnalysisError, Scope, Shipped};
use crate::schema::{self, Cast, Field, Leaf, Unjoinable};

/// One pair of `--on`.
pub struct Key {
    pub shipped: Sides<Shipped>,
    /// The two columns, and the one that takes their place in the result, under the left name. A pair
    /// with an expression has neither.
    pub columns: Option<Sides<Field>>,
    pub result: Option<Field>,
    pub is_null_safe: bool,
}

/// What one side of a pair turns out to be.
enum KeySource<'a> {
    Column(&'a Field),
    Expression(Syntax),
}

pub fn resolve(
    on: &[KeyPair],
    tables: &Sides<Scope<'_>>,
    how: JoinType,
) -> Result<Vec<Key>, AnalysisError> {
    if on.is_empty() {
        return constant(tables).map(|key| vec![key]);
    }
    let mut keys: Vec<Key> = Vec::new();
    for position in 0..on.len() {
        let is_name = |text: &str| tables.left.names.has(text) || tables.right.names.has(text);
        let whole = Some(&on[position].left).filter(|&it| *it == on[position].right);
        let equation = whole.filter(|it| !is_name(it) && !is_name(it.trim()));
        let equation = equation.and_then(|it| Equation::of(it));
        let is_lone = whole.is_some() && equation.is_none();
        let Equation { sides, is_null_safe } =
            equation.unwrap_or(Equation { sides: on[position].clone(), is_null_safe: false });
        let pair = &as_meant(&sides, on, position, tables)?;
        let sources = Sides::try_from_fn(|side| find(&tables[side], side, &pair[side]))?;
        let (KeySource::Column(left), KeySource::Column(right)) = (&sources.left, &sources.right)
        else {
            keys.push(Key { is_null_safe, ..computed(pair, is_lone, &sources, tables)? });
            continue;
        };
        let columns = Sides { left: *left, right: *right };
        for side in Side::BOTH {
            if keys.iter().any(|key| key.is_column(side, columns[side])) {
                return Err(AnalysisError::RepeatedKey { column: columns[side].name().to_owned() });
            }
        }
        let mut key = stored(columns, how, is_null_safe)?;
        // They are compared at the greater length, but the result has each at its own.
        if let [Some(left), Some(right)] = [left, right].map(|it| it.leaves()[0].char_length)
            && left != right
        {
            key.shipped = computed(pair, false, &sources, tables)?.shipped;
        }
        keys.push(key);
    }
    Ok(keys)
}

/// The one key of all rows, in a stage that has none.
fn constant(tables: &Sides<Scope<'_>>) -> Result<Key, AnalysisError> {
    let zero = Expression::bind("0", tables.left.types()).expect("it is a number");
    let field = schema::computed_field("key", zero.data_type())?;
    let shipped = tables.map(|table| table.computed(("key", "0"), zero.clone(), &field));
    Ok(Key { shipped, columns: None, result: None, is_null_safe: false })
}

/// The sides of one key of `on`, without the spaces that are not part of a name. It is refused if the text that
/// it was cut from is also the name of a column.
fn as_meant(
    pair: &KeyPair,
    on: &[KeyPair],
    position: usize,
    tables: &Sides<Scope<'_>>,
) -> Result<KeyPair, AnalysisError> {
    let (written, neighbours) = (&on[position], Neighbours::in_list(position, on.len()));
    let is_name = |text: &str| tables.left.names.has(text) || tables.right.names.has(text);
    let next = on.get(position + 1).map(|next| (&written.right, ',', &next.left));
    let own = (written.left != written.right).then_some((&written.left, '=', &written.right));
    for (first, separator, second) in own.into_iter().chain(next) {
        let text = format!("{first}{separator}{second}");
        if is_name(text.trim()) {
            let apart = format!("\"{}\"{separator}\"{}\"", first.trim(), second.trim());
            let readings = [format!("\"{}\"", text.trim()), apart];
            return Err(AnalysisError::TwoReadings { text, readings });
        }
    }
    if pair.left == pair.right {
        // One name means one thing, even if only one of the tables has such a column.
        let name = spaces::as_meant(&pair.left, neighbours, is_name)?;
        return Ok(Sides::from_fn(|_| name.to_owned()));
    }
    Sides::try_from_fn(|side| {
        let neighbours = match side {
            Side::Left => Neighbours { after: true, ..neighbours },
            Side::Right => Neighbours { before: true, ..neighbours },
        };
        spaces::as_meant(&pair[side], neighbours, |it| tables[side].names.has(it))
            .map(str::to_owned)
    })
}

impl Key {
    /// Whether the key takes the place of this column in the result.
    pub fn is_column(&self, side: Side, column: &Field) -> bool {
        self.columns.as_ref().is_some_and(|it| it[side].name() == column.name())
    }

    pub fn is_computed(&self) -> bool {
        self.shipped.left.computed.is_some()
    }
}

/// A column's name wins over any reading of `text` as SQL, so odd names need no quotes.
fn find<'a>(table: &Scope<'a>, side: Side, text: &str) -> Result<KeySource<'a>, AnalysisError> {
    let column = |name: &str| match table.names.resolve(name) {
        Ok(position) => Ok(KeySource::Column(&table.fields[position])),
        Err(Unresolved::Ambiguous(candidates)) => {
            Err(AnalysisError::AmbiguousKey { side, column: name.to_owned(), candidates })
        }
        Err(Unresolved::Missing) => Err(AnalysisError::MissingColumn {
            side,
            column: name.to_owned(),
            existing: table.names.all().to_vec(),
        }),
    };
    let missing = match column(text) {
        // Spaces that are still there are part of a name, and SQL would drop them.
        Err(missing @ AnalysisError::MissingColumn { .. }) if text == text.trim() => missing,
        found => return found,
    };
    match Syntax::parse(text) {
        Ok(syntax) => match syntax.as_column() {
            Some(name) => column(name),
            None => Ok(KeySource::Expression(syntax)),
        },
        // Without brackets, text that is not SQL is more likely to be a misspelt name.
        Err(PredicateError::Syntax(_)) if !text.contains('(') => Err(missing),
        Err(error) => Err(AnalysisError::KeyExpression { side, text: text.to_owned(), error }),
    }
}

fn stored(columns: Sides<&Field>, how: JoinType, is_null_safe: bool) -> Result<Key, AnalysisError> {
    let (common, casts) = schema::common_key(columns, how).map_err(|why| refuse(columns, why))?;
    let shipped = Sides::from_fn(|side| Shipped {
        leaves: vec![Leaf {
            char_length: columns[side].leaves()[0].char_length,
            ..common.leaves().remove(0)
        }],
        // A value that does not fit is dropped by making it null, which here would give it matches.
        cast: Cast { drops_unfit: casts[side].drops_unfit && !is_null_safe, ..casts[side] },
        ..Shipped::whole(columns[side])
    });
    let is_nullable = columns.left.is_nullable() || columns.right.is_nullable();
    Ok(Key {
        shipped,
        columns: Some(columns.map(|&it| it.clone())),
        result: Some(common.with(columns.left.name(), is_nullable)),
        is_null_safe,
    })
}

/// A column that is paired with an expression is computed too, so that both sides have one type and
/// one representation. A pair `is_lone` if one text was written for both sides.
fn computed(
    pair: &KeyPair,
    is_lone: bool,
    sources: &Sides<KeySource<'_>>,
    tables: &Sides<Scope<'_>>,
) -> Result<Key, AnalysisError> {
    let condition = |side: Side| AnalysisError::ConditionAsKey { text: pair[side].clone() };
    for side in Side::BOTH {
        // In `a=b AND c`, the user did not mean `b AND c` for one side.
        if matches!(&sources[side], KeySource::Expression(it) if it.is_condition())
            && (is_lone || !is_bracketed(&pair[side]))
        {
            return Err(condition(side));
        }
    }
    let bound = Sides::try_from_fn(|side| {
        let syntax = match &sources[side] {
            KeySource::Column(field) => &Syntax::column(field.name()),
            KeySource::Expression(syntax) => syntax,
        };
        KeyExpression::bind(syntax, tables[side].types())
            .map_err(|error| AnalysisError::KeyExpression { side, text: pair[side].clone(), error })
    })?;
    if is_lone && (bound.left.is_test() || bound.right.is_test()) {
        return Err(condition(Side::Left));
    }
    let [left, right] = KeyExpression::unify(bound.left, bound.right)
        .map_err(|error| AnalysisError::KeyExpressionTypes { pair: pair.clone(), error })?;

    let storage = match left.data_type() {
        DataType::Utf8 | DataType::Binary | &UUID | DataType::Decimal128(..) => Storage::BYTE_ARRAY,
        _ => Storage::INT64,
    };
    let node = Type::primitive_type_builder("key", storage).with_repetition(Repetition::OPTIONAL);
    let field = Field::of(Arc::new(node.build().expect("a bare physical type is valid")));
    let shipped = |side: Side, it| tables[side].computed(("key", &pair[side]), it, &field);
    let shipped = Sides { left: shipped(Side::Left, left), right: shipped(Side::Right, right) };
    Ok(Key { shipped, columns: None, result: None, is_null_safe: false })
}

fn refuse(keys: Sides<&Field>, why: Unjoinable) -> AnalysisError {
    AnalysisError::KeyTypes {
        columns: keys.map(|key| key.name().to_owned()),
        types: keys.map(|key| key.type_text()),
        advice: match why {
            Unjoinable::Float => "floats cannot be keys; cast them to decimals or integers",
            Unjoinable::Nested => {
                "lists, maps and structs cannot be keys; join on flat columns, or on a struct's fields"
            }
            Unjoinable::Collated => {
                "keys are compared byte by byte, and not by a collation; join on a normalised copy"
            }
            Unjoinable::Mismatch => {
                "the types are incompatible; cast the keys to one type, as in --on 'CAST(a AS BIGINT)=b'"
            }
        },
    }
}
