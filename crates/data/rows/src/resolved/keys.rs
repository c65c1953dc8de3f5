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
    /// What each side ships for `result`, if its values are not those that are compared.
    pub shown: Option<Sides<Shipped>>,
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
            keys.push(Key::hidden(computed(pair, is_lone, &sources, tables)?.0, is_null_safe));
            continue;
        };
        let columns = Sides { left: *left, right: *right };
        for side in Side::BOTH {
            if keys.iter().any(|key| key.is_column(side, columns[side])) {
                return Err(AnalysisError::RepeatedKey { column: columns[side].name().to_owned() });
            }
        }
        if left.is_nested() && right.is_nested() {
            keys.extend(nested(columns, how, is_null_safe)?);
            continue;
        } else if let Some(sources) = as_numbers(columns) {
            let (shipped, numbers) = computed(pair, false, &sources, tables)?;
            let shown = own_values(columns, how).map(Ok).unwrap_or_else(|| {
                let field = schema::computed_field(left.name(), numbers.left.data_type())?;
                let shown = |side: Side| {
                    tables[side].computed(("key", &pair[side]), numbers[side].clone(), &field)
                };
                Ok::<_, AnalysisError>((Sides::from_fn(shown), field))
            })?;
            keys.push(Key::hidden(shipped, is_null_safe).showing(columns, shown));
            continue;
        }
        let mut key = stored(columns, how, is_null_safe)?;
        // They are compared at the greater length, but the result has each at its own.
        if let [Some(left), Some(right)] = [left, right].map(|it| it.leaves()[0].char_length)
            && left != right
        {
            key.shipped = computed(pair, false, &sources, tables)?.0;
            key.shown = Some(columns.map(|it| Shipped::whole(it)));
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
    Ok(Key::hidden(shipped, false))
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

    /// A column that stores the key's values as they are shipped, by which they can be shown.
    pub fn as_field(&self) -> Option<Field> {
        let Some(computed) = &self.shipped.left.computed else {
            return self.result.clone().filter(|it| !it.is_nested());
        };
        let shipped_type = match computed.expression.data_type() {
            DataType::Float32 => DataType::Float64,
            other => lazyjoin_predicate::widened(other),
        };
        schema::computed_field("key", &shipped_type).ok()
    }

    fn hidden(shipped: Sides<Shipped>, is_null_safe: bool) -> Key {
        Key { shipped, columns: None, result: None, shown: None, is_null_safe }
    }

    fn showing(self, columns: Sides<&Field>, (shown, result): (Sides<Shipped>, Field)) -> Key {
        let is_nullable = columns.left.is_nullable() || columns.right.is_nullable();
        let result = Some(result.with(columns.left.name(), is_nullable));
        Key { columns: Some(columns.map(|&it| it.clone())), result, shown: Some(shown), ..self }
    }
}

/// The values of two key columns as they are stored, and the result's column for them. `None` if it
/// must hold those of both, and they have different types.
fn own_values(columns: Sides<&Field>, how: JoinType) -> Option<(Sides<Shipped>, Field)> {
    if let Some(side) = schema::key_source(how) {
        return Some((columns.map(|it| Shipped::whole(it)), columns[side].clone()));
    }
    let both = columns.left.unify(columns.right)?;
    Some((columns.map(|it| Shipped { leaves: both.leaves(), ..Shipped::whole(it) }), both))
}

fn nested(
    columns: Sides<&Field>,
    how: JoinType,
    is_null_safe: bool,
) -> Result<Vec<Key>, AnalysisError> {
    let leaves = schema::key_leaves(columns).map_err(|why| refuse(columns, why))?;
    let mut keys = leaves.into_iter().map(|pair| {
        let shipped = |side: Side| Shipped {
            leaves: vec![pair[side].leaf.clone()],
            cast: pair[side].cast,
            first_leaf: pair[side].position,
            ..Shipped::whole(columns[side])
        };
        Key::hidden(Sides::from_fn(shipped), is_null_safe)
    });
    let (first, shown) = keys
        .next()
        .zip(own_values(columns, how))
        .ok_or_else(|| refuse(columns, Unjoinable::Nested))?;
    Ok([first.showing(columns, shown)].into_iter().chain(keys).collect())
}

/// What to compute of two columns whose equal numbers are not stored alike: floats, and folders
/// such as `month=09` that meet an integer.
fn as_numbers(columns: Sides<&Field>) -> Option<Sides<KeySource<'_>>> {
    let types = columns.map(|it| schema::Operand::type_of(it));
    let is_digits =
        |side: Side| columns[side].has_numbered_folders() && types[side.other()].is_integer();
    let is_float = |side: Side| types[side].is_floating() && types[side.other()].is_numeric();
    let source = |side: Side| {
        let cast = format!("CAST(\"{}\" AS BIGINT)", columns[side].name().replace('"', "\"\""));
        let cast = Syntax::parse(&cast).ok().filter(|_| is_digits(side));
        cast.map_or(KeySource::Column(columns[side]), KeySource::Expression)
    };
    Side::BOTH.into_iter().any(|it| is_digits(it) || is_float(it)).then(|| Sides::from_fn(source))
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
        shown: None,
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
) -> Result<(Sides<Shipped>, Sides<Expression>), AnalysisError> {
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
    let values = Sides { left, right };
    let shipped =
        |side: Side| tables[side].computed(("key", &pair[side]), values[side].clone(), &field);
    Ok((Sides::from_fn(shipped), values))
}

fn refuse(keys: Sides<&Field>, why: Unjoinable) -> AnalysisError {
    AnalysisError::KeyTypes {
        columns: keys.map(|key| key.name().to_owned()),
        types: keys.map(|key| key.type_text()),
        advice: match why {
            Unjoinable::Float => {
                "a float of 32 or 64 bits can be joined only to a number; cast the keys to one type"
            }
            Unjoinable::Nested => {
                "nested keys need the same members, in a full join also the same types, and no variant; join on a struct's fields"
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
