//! Turns Iceberg's fields into the engine's schema, with the field id by which each is found in a
//! file, the names that stand for it in files without ids, and its initial default.
//!
//! For reading, every column is declared nullable, as Spark does when it reads files.

use std::collections::HashMap;
use std::sync::Arc;

use iceberg::spec::{
    Literal, MappedField, NameMapping, NestedField, NestedFieldRef, PrimitiveType, Type,
};
use lazyjoin_model::Schema;
use lazyjoin_rows::{DeclaredColumn, StoredAs, plain_variant};
use parquet::basic::{LogicalType, Repetition, TimeUnit, Type as Storage};
use parquet::schema::types::Type as Node;

use super::{unreadable, unsupported, values};
use crate::Result;

/// Declares columns in one way, for reading or for writing.
pub(super) struct Columns {
    /// The names of each field id, if the table has a name mapping.
    mapped_names: Option<HashMap<i32, Vec<String>>>,
    keeps_required: bool,
}

impl Columns {
    pub fn for_reading(mapping: Option<NameMapping>) -> Columns {
        fn collect(field: &MappedField, names: &mut HashMap<i32, Vec<String>>) {
            names.extend(field.field_id().map(|id| (id, field.names().to_vec())));
            field.fields().iter().for_each(|member| collect(member, names));
        }
        let mapped_names = mapping.map(|mapping| {
            let mut names = HashMap::new();
            mapping.fields().iter().for_each(|field| collect(field, &mut names));
            names
        });
        Columns { mapped_names, keeps_required: false }
    }

    pub fn for_writing() -> Columns {
        Columns { mapped_names: None, keeps_required: true }
    }

    pub fn declare(&self, fields: &[NestedFieldRef]) -> Result<Schema> {
        let columns = fields.iter().map(|field| self.member(field)).collect::<Result<_>>()?;
        lazyjoin_rows::declare(columns, "").map_err(unreadable)
    }

    fn member(&self, field: &NestedField) -> Result<DeclaredColumn> {
        let is_required = field.required && self.keeps_required;
        self.part(field, if is_required { Repetition::REQUIRED } else { Repetition::OPTIONAL })
    }

    fn part(&self, field: &NestedField, repetition: Repetition) -> Result<DeclaredColumn> {
        let name = &field.name;
        let mut column = match &*field.field_type {
            Type::Primitive(primitive) => {
                declared(primitive_node(name, primitive, repetition)?, Vec::new())
            }
            Type::Struct(members) => {
                let members = members.fields().iter().map(|it| self.member(it));
                group(name, repetition, None, members.collect::<Result<_>>()?)?
            }
            Type::List(list) => {
                let items = group(
                    "list",
                    Repetition::REPEATED,
                    None,
                    vec![self.member(&list.element_field)?],
                )?;
                group(name, repetition, Some(LogicalType::List), vec![items])?
            }
            Type::Map(map) => {
                let pair = vec![
                    self.part(&map.key_field, Repetition::REQUIRED)?,
                    self.member(&map.value_field)?,
                ];
                let entries = group("key_value", Repetition::REPEATED, None, pair)?;
                group(name, repetition, Some(LogicalType::Map), vec![entries])?
            }
            Type::Variant(_) => declared(Node::clone(&plain_variant(name, repetition)), Vec::new()),
        };
        let names = |all: &HashMap<_, Vec<_>>| all.get(&field.id).cloned().unwrap_or_default();
        column.stored_as.field_id = Some(field.id);
        column.stored_as.mapped_names = self.mapped_names.as_ref().map(names);
        if let Some(default) = &field.initial_default {
            let plain = match default {
                Literal::Primitive(literal) => field
                    .field_type
                    .as_primitive_type()
                    .and_then(|kind| values::plain(literal, kind)),
                Literal::Struct(members) => members.iter().all(|it| it.is_none()).then(Vec::new),
                Literal::List(items) => items.is_empty().then(Vec::new),
                Literal::Map(entries) => entries.is_empty().then(Vec::new),
            };
            let nested =
                || unsupported(format!("a default with values in it for the whole of `{name}`"));
            column.stored_as.default = Some(plain.ok_or_else(nested)?);
        }
        Ok(column)
    }
}

fn primitive_node(name: &str, kind: &PrimitiveType, repetition: Repetition) -> Result<Node> {
    let timestamp = |is_utc, unit| (Storage::INT64, Some(LogicalType::timestamp(is_utc, unit)));
    let (mut precision, mut scale, mut length) = (-1, -1, -1);
    let (storage, logical) = match *kind {
        PrimitiveType::Boolean => (Storage::BOOLEAN, None),
        PrimitiveType::Int => (Storage::INT32, None),
        PrimitiveType::Long => (Storage::INT64, None),
        PrimitiveType::Float => (Storage::FLOAT, None),
        PrimitiveType::Double => (Storage::DOUBLE, None),
        PrimitiveType::String => (Storage::BYTE_ARRAY, Some(LogicalType::String)),
        PrimitiveType::Binary => (Storage::BYTE_ARRAY, None),
        PrimitiveType::Date => (Storage::INT32, Some(LogicalType::Date)),
        PrimitiveType::Time => (Storage::INT64, Some(LogicalType::time(false, TimeUnit::MICROS))),
        PrimitiveType::Timestamp => timestamp(false, TimeUnit::MICROS),
        PrimitiveType::Timestamptz => timestamp(true, TimeUnit::MICROS),
        PrimitiveType::TimestampNs => timestamp(false, TimeUnit::NANOS),
        PrimitiveType::TimestamptzNs => timestamp(true, TimeUnit::NANOS),
        PrimitiveType::Uuid => {
            length = 16;
            (Storage::FIXED_LEN_BYTE_ARRAY, Some(LogicalType::Uuid))
        }
        PrimitiveType::Fixed(bytes) => {
            length = bytes.try_into().map_err(unreadable)?;
            (Storage::FIXED_LEN_BYTE_ARRAY, None)
        }
        // The engine chooses a decimal's storage by its precision.
        PrimitiveType::Decimal { precision: digits, scale: fraction } => {
            (precision, scale) = (digits as i32, fraction as i32);
            (Storage::BYTE_ARRAY, Some(LogicalType::decimal(scale, precision)))
        }
    };
    let builder = Node::primitive_type_builder(name, storage).with_repetition(repetition);
    let builder = builder.with_logical_type(logical).with_length(length);
    builder.with_precision(precision).with_scale(scale).build().map_err(unreadable)
}

fn group(
    name: &str,
    repetition: Repetition,
    logical: Option<LogicalType>,
    children: Vec<DeclaredColumn>,
) -> Result<DeclaredColumn> {
    if children.is_empty() {
        return Err(unsupported(format!("a struct with no members for `{name}`")));
    }
    let (nodes, stored_as) = children.into_iter().map(|it| (it.node, it.stored_as)).unzip();
    let builder = Node::group_type_builder(name).with_repetition(repetition);
    let node = builder.with_logical_type(logical).with_fields(nodes).build().map_err(unreadable)?;
    Ok(declared(node, stored_as))
}

fn declared(node: Node, children: Vec<StoredAs>) -> DeclaredColumn {
    let stored_as = StoredAs { name: node.name().to_owned(), children, ..StoredAs::default() };
    DeclaredColumn { node: Arc::new(node), stored_as }
}
