//! Turns the names of hive-style folders into typed columns, by the rules that DuckDB has for them.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow_array::ArrayRef;
use arrow_array::types::{Date32Type, TimestampMicrosecondType};
use arrow_cast::parse::Parser;
use lazyjoin_model::{Labels, Schema};
use parquet::basic::{LogicalType, Repetition, TimeUnit, Type as Storage};
use parquet::schema::types::Type;
use percent_encoding::percent_decode_str;

use crate::column::Column;
use crate::schema::{self, Field, Operand, SchemaError};

const NULL: &str = "__HIVE_DEFAULT_PARTITION__";

#[derive(Clone, Copy, PartialEq)]
enum Form {
    Integer,
    Date,
    Timestamp,
    Text,
}

/// Gives a table the columns that its files' folders name, and returns its schema and each file's
/// labels. `paths` are relative to the folder that the user named. An error names two of them.
///
/// A column that the files have themselves is read from them.
pub fn label(
    schema: Schema,
    paths: &[&str],
) -> Result<(Schema, Vec<Labels>), ([usize; 2], SchemaError)> {
    let mut labels: Vec<_> = paths.iter().map(|path| Labels::of_path(path)).collect();
    if labels.iter().all(Labels::is_empty) {
        return Ok((schema, labels));
    }
    let mut fields = schema::decode(&schema).map_err(|error| ([0, 0], error))?;
    let is_stored = |name: &str| fields.iter().any(|it| it.name().eq_ignore_ascii_case(name));
    for own in &mut labels {
        *own = own.iter().filter(|(name, _)| !is_stored(name)).collect();
    }

    let names: BTreeSet<_> = labels.iter().flat_map(Labels::iter).map(|(name, _)| name).collect();
    for name in names {
        let first = |has| labels.iter().position(|own| own.get(name).is_some() == has);
        if let (Some(with), Some(without)) = (first(true), first(false)) {
            return Err(([with, without], SchemaError::Missing { column: name.to_owned() }));
        }
        let values: BTreeSet<_> = labels.iter().filter_map(|own| own.get(name)).collect();
        let mut forms = values.into_iter().filter(|value| !is_null(value)).map(Form::of);
        let form = forms.next().filter(|&first| forms.all(|form| form == first));
        fields.push(form.unwrap_or(Form::Text).field(name));
    }
    let schema = schema::encode(&fields).map_err(|_| ([0, 0], SchemaError::Malformed))?;
    Ok((schema, labels))
}

/// Each label's column, and its value as an array of one row. `None` if they do not fit the schema.
pub fn label_arrays(schema: &Schema, labels: &Labels) -> Option<Vec<(String, ArrayRef)>> {
    let fields = if labels.is_empty() { Vec::new() } else { schema::decode(schema).ok()? };
    let labelled = fields.iter().filter_map(|field| Some((field, labels.get(field.name())?)));
    let array = |(field, spelled): (&Field, &str)| {
        Some((field.name().to_owned(), Operand::of(field).array(&value(field, spelled)?, 1)?))
    };
    labelled.map(array).collect()
}

/// The one row that a label stands for, as a file would store it. `None` if it is not of that type.
pub(crate) fn value(field: &Field, spelled: &str) -> Option<Column> {
    let mut column = Column::new(field.leaves().first()?.kind());
    let is_its_form = |form: &Form| form.field(field.name()).unify(field).is_some();
    match Form::TYPED.into_iter().chain([Form::Text]).find(is_its_form)? {
        Form::Text if spelled != NULL => {
            let decoded = percent_decode_str(spelled).decode_utf8().unwrap_or(spelled.into());
            column.values.push_bytes(decoded.as_bytes());
        }
        _ if is_null(spelled) => {
            column.push_null();
            return Some(column);
        }
        form => column.values.words.push(form.number(spelled)? as u64),
    }
    column.nulls.push(false);
    Some(column)
}

/// In a column of text, only Hive's own word is null.
fn is_null(spelled: &str) -> bool {
    spelled == NULL || spelled.eq_ignore_ascii_case("null")
}

impl Form {
    const TYPED: [Form; 3] = [Form::Integer, Form::Date, Form::Timestamp];

    fn of(spelled: &str) -> Form {
        Form::TYPED.into_iter().find(|form| form.number(spelled).is_some()).unwrap_or(Form::Text)
    }

    fn number(self, spelled: &str) -> Option<i64> {
        let has_time = spelled.contains(':');
        match self {
            // As a number, `01` would lose its zero.
            Form::Integer => spelled.parse().ok().filter(|it: &i64| it.to_string() == spelled),
            Form::Date if !has_time && spelled.matches('-').count() == 2 && spelled.len() <= 10 => {
                Date32Type::parse(spelled).map(i64::from)
            }
            Form::Timestamp if has_time => TimestampMicrosecondType::parse(spelled)
                .or_else(|| TimestampMicrosecondType::parse(&format!("{spelled}:00"))),
            _ => None,
        }
    }

    fn field(self, name: &str) -> Field {
        let (storage, logical) = match self {
            Form::Integer => (Storage::INT64, None),
            Form::Date => (Storage::INT32, Some(LogicalType::Date)),
            Form::Timestamp => {
                (Storage::INT64, Some(LogicalType::timestamp(false, TimeUnit::MICROS)))
            }
            Form::Text => (Storage::BYTE_ARRAY, Some(LogicalType::String)),
        };
        let node = Type::primitive_type_builder(name, storage).with_logical_type(logical);
        let node = node.with_repetition(Repetition::OPTIONAL).build();
        Field::of(Arc::new(node.expect("a label's type is valid")))
    }
}
