//! The schema and the partition spec for a table that a job creates or redefines.

use std::collections::BTreeSet;
use std::sync::Arc;

use iceberg::spec::{
    ListType, MapType, NestedField, NestedFieldRef, PartitionSpec, PrimitiveType, Schema,
    StructType, TableMetadata, Type, UnboundPartitionField,
};
use lazyjoin_model::{PartitionField, Transform};
use lazyjoin_rows::logical_type;
use parquet::basic::{LogicalType, TimeUnit, Type as Storage};
use parquet::schema::types::{Type as Node, TypePtr};

const FIRST_PARTITION_FIELD_ID: i32 = 1000;

/// An error says what the user must change.
type Result<T> = std::result::Result<T, String>;

/// Every column is optional. Over an `earlier` table, a column keeps its id if it keeps its name and
/// its primitive type, as in Spark's `REPLACE TABLE`.
pub(super) fn schema(
    result: &lazyjoin_model::Schema,
    earlier: Option<&TableMetadata>,
) -> Result<Schema> {
    let nodes = lazyjoin_rows::self_describing_nodes(result)
        .map_err(|(column, kind)| unfit(&format!("`{column}`, which is {kind}")))?;
    let mut last_id = earlier.map_or(0, TableMetadata::last_column_id);
    let fields = members(&nodes, &mut last_id)?.into_iter().map(|field| {
        let kept =
            earlier.and_then(|it| it.current_schema().as_struct().field_by_name(&field.name));
        match kept.filter(|it| it.field_type == field.field_type) {
            Some(kept) => Arc::new(NestedField { required: false, ..NestedField::clone(kept) }),
            None => field,
        }
    });
    numbered(fields, Vec::new(), earlier)
}

/// The table's schema with the result's other columns at its end, and with the result's wider numbers. Every
/// column keeps its id. One that the table is partitioned by keeps its type too.
pub(super) fn extended(result: &lazyjoin_model::Schema, table: &TableMetadata) -> Result<Schema> {
    let (present, mut last_id) = (table.current_schema(), table.last_column_id());
    let mut fields = present.as_struct().fields().to_vec();
    let partition_fields = || table.partition_specs_iter().flat_map(|it| it.fields());
    // What Iceberg has no type for is refused later, unless the table has a column that takes it.
    for node in lazyjoin_rows::self_describing_nodes(result).unwrap_or_default() {
        match fields.iter_mut().find(|it| it.name.to_lowercase() == node.name().to_lowercase()) {
            None => fields.extend(members(&[node], &mut last_id)?),
            Some(field) if partition_fields().any(|it| it.source_id == field.id) => {}
            Some(field) => {
                let types = field.field_type.as_primitive_type().zip(primitive_type(&node));
                let has_default = field.initial_default.is_some() || field.write_default.is_some();
                if let Some((_, wider)) =
                    types.filter(|(own, it)| is_wider(it, own) && !has_default)
                {
                    *Arc::make_mut(field).field_type = Type::Primitive(wider);
                }
            }
        }
    }
    match fields == present.as_struct().fields() {
        true => Ok(Schema::clone(present)),
        false => numbered(fields, present.identifier_field_ids().collect(), Some(table)),
    }
}

/// Whether every version of the format lets a column of the `own` type be promoted to the `other`.
fn is_wider(other: &PrimitiveType, own: &PrimitiveType) -> bool {
    use PrimitiveType::{Decimal, Double, Float, Int, Long};
    match (own, other) {
        (Int, Long) | (Float, Double) => true,
        (Decimal { precision, scale }, Decimal { precision: more, scale: same }) => {
            more > precision && same == scale
        }
        _ => false,
    }
}

/// A catalog would give an identical schema the id that it has already.
fn numbered(
    fields: impl IntoIterator<Item = NestedFieldRef>,
    identifiers: Vec<i32>,
    earlier: Option<&TableMetadata>,
) -> Result<Schema> {
    let known = || earlier.into_iter().flat_map(|it| it.schemas_iter());
    let schema =
        Schema::builder().with_schema_id(known().map(|it| it.schema_id() + 1).max().unwrap_or(0));
    let schema = schema.with_fields(fields).with_identifier_field_ids(identifiers);
    let schema = schema.build().map_err(|error| error.message().to_owned())?;
    let identifiers = |it: &Schema| BTreeSet::from_iter(it.identifier_field_ids());
    let same = known()
        .find(|it| it.as_struct() == schema.as_struct() && identifiers(it) == identifiers(&schema));
    Ok(same.map_or(schema, |it| Schema::clone(it)))
}

pub(super) fn spec(
    fields: &[PartitionField],
    schema: &Schema,
    earlier: Option<&TableMetadata>,
) -> Result<PartitionSpec> {
    let known = || earlier.into_iter().flat_map(|it| it.partition_specs_iter());
    let mut builder = PartitionSpec::builder(schema.clone())
        .with_spec_id(known().map(|it| it.spec_id() + 1).max().unwrap_or(0))
        .with_last_assigned_field_id(
            earlier.map_or(0, |it| it.last_partition_id()).max(FIRST_PARTITION_FIELD_ID - 1),
        );
    for PartitionField { name, source, transform } in fields {
        let path = source.join(".");
        let column = schema.field_by_name(&path).or(schema.field_by_name_case_insensitive(&path));
        let source_id =
            column.ok_or_else(|| format!("--partition-by: there is no column `{path}`"))?.id;
        let name = match transform {
            Transform::Identity => schema.name_by_field_id(source_id).unwrap_or(name),
            _ => name,
        };
        let transform =
            transform.to_string().parse().map_err(|_| format!("Iceberg has no {transform}"))?;
        let same = known()
            .flat_map(|it| it.fields())
            .find(|it| (it.source_id, it.transform) == (source_id, transform));
        let field = UnboundPartitionField {
            source_id,
            field_id: same.map(|it| it.field_id),
            name: name.into(),
            transform,
        };
        builder = builder
            .add_unbound_field(field)
            .map_err(|it| format!("--partition-by: {}", it.message()))?;
    }
    let spec = builder.build().map_err(|error| error.message().to_owned())?;
    Ok(known().find(|it| it.is_compatible_with(&spec)).map_or(spec, |it| PartitionSpec::clone(it)))
}

/// A spec in the engine's terms.
pub(super) fn partition_fields(
    spec: &PartitionSpec,
    schema: &Schema,
) -> Result<Vec<PartitionField>> {
    fn path(members: &StructType, id: i32) -> Option<Vec<String>> {
        members.fields().iter().find_map(|field| match &*field.field_type {
            _ if field.id == id => Some(vec![field.name.clone()]),
            Type::Struct(inner) => Some([vec![field.name.clone()], path(inner, id)?].concat()),
            _ => None,
        })
    }
    let field = |field: &iceberg::spec::PartitionField| {
        let name = field.name.clone();
        let unusable =
            |what| format!("lazyjoin does not support its partition field `{name}`, {what}");
        let transform = field
            .transform
            .to_string()
            .parse()
            .map_err(|_| unusable("whose transform is unknown"))?;
        let source = path(schema.as_struct(), field.source_id)
            .ok_or_else(|| unusable("whose column is gone"))?;
        let kind =
            schema.field_by_id(field.source_id).and_then(|it| it.field_type.as_primitive_type());
        // The crate would store the value in the manifest as text.
        if (transform, kind) == (Transform::Identity, Some(&PrimitiveType::Uuid)) {
            return Err(unusable("which is a UUID"));
        }
        Ok(PartitionField { name: plain_name(&name), source, transform })
    };
    spec.fields().iter().map(field).collect()
}

/// Ids are given out as Iceberg's own libraries do it, one level at a time.
fn members(nodes: &[TypePtr], last_id: &mut i32) -> Result<Vec<NestedFieldRef>> {
    let first = *last_id + 1;
    *last_id += nodes.len() as i32;
    let field = |(node, id): (&TypePtr, i32)| {
        Ok(NestedField::optional(id, node.name(), type_of(node, last_id)?).into())
    };
    nodes.iter().zip(first..).map(field).collect()
}

fn type_of(node: &Node, last_id: &mut i32) -> Result<Type> {
    let unfit = || unfit(&format!("`{}`", node.name()));
    if node.is_primitive() {
        return primitive_type(node).map(Type::Primitive).ok_or_else(unfit);
    }
    let Some(logical) = logical_type(node) else {
        return Ok(Type::Struct(StructType::new(members(node.get_fields(), last_id)?)));
    };
    if let LogicalType::Variant(_) = logical {
        return Ok(Type::Variant(iceberg::spec::VariantType));
    }
    let repeated = node.get_fields().first().filter(|it| it.is_group()).ok_or_else(unfit)?;
    let kind = |field: &NestedFieldRef| Type::clone(&field.field_type);
    match (logical, &members(repeated.get_fields(), last_id)?[..]) {
        (LogicalType::List, [element]) => Ok(Type::List(ListType::new(
            NestedField::list_element(element.id, kind(element), false).into(),
        ))),
        (LogicalType::Map, [key, value]) => {
            Ok(Type::Map(MapType::optional(key.id, kind(key), value.id, kind(value))))
        }
        _ => Err(unfit()),
    }
}

fn unfit(column: &str) -> String {
    format!("Iceberg has no type for {column}; cast it, or leave it out with --select")
}

/// Avro allows only letters, digits and `_` in a name, and some stores allow no more in a partition's
/// folder. This is how Iceberg's Java library escapes the others.
pub(super) fn plain_name(name: &str) -> String {
    let escape = |(at, letter): (usize, char)| match letter {
        'a'..='z' | 'A'..='Z' | '_' => letter.to_string(),
        '0'..='9' => format!("{}{letter}", if at == 0 { "_" } else { "" }),
        _ => format!("_x{:X}", u32::from(letter)),
    };
    name.char_indices().map(escape).collect()
}

fn primitive_type(node: &Node) -> Option<PrimitiveType> {
    let Node::PrimitiveType { physical_type, type_length, .. } = node else {
        return None;
    };
    Some(match (logical_type(node), physical_type) {
        (None, Storage::BOOLEAN) => PrimitiveType::Boolean,
        (None, Storage::INT32) => PrimitiveType::Int,
        (None, Storage::INT64) => PrimitiveType::Long,
        (None, Storage::INT96) => PrimitiveType::Timestamptz,
        (None, Storage::FLOAT) => PrimitiveType::Float,
        (None, Storage::DOUBLE) => PrimitiveType::Double,
        (None, Storage::BYTE_ARRAY) => PrimitiveType::Binary,
        (None, Storage::FIXED_LEN_BYTE_ARRAY) => PrimitiveType::Fixed(*type_length as u64),
        (Some(LogicalType::Integer(it)), Storage::INT32) if it.is_signed => PrimitiveType::Int,
        (Some(LogicalType::Integer(it)), Storage::INT64) if it.is_signed => PrimitiveType::Long,
        (Some(LogicalType::Integer(it)), _) => match it.bit_width {
            ..32 => PrimitiveType::Int,
            32 => PrimitiveType::Long,
            _ => PrimitiveType::Decimal { precision: 20, scale: 0 },
        },
        (Some(LogicalType::Bson), _) => PrimitiveType::Binary,
        (Some(LogicalType::String | LogicalType::Json | LogicalType::Enum), _) => {
            PrimitiveType::String
        }
        (Some(LogicalType::Uuid), _) => PrimitiveType::Uuid,
        (Some(LogicalType::Date), _) => PrimitiveType::Date,
        (Some(LogicalType::Time(_)), _) => PrimitiveType::Time,
        (Some(LogicalType::Decimal(it)), _) if it.precision <= 38 => PrimitiveType::Decimal {
            precision: it.precision as u32,
            scale: it.scale.try_into().ok()?,
        },
        (Some(LogicalType::Timestamp(it)), _) => {
            match (it.unit == TimeUnit::NANOS, it.is_adjusted_to_u_t_c) {
                (false, false) => PrimitiveType::Timestamp,
                (false, true) => PrimitiveType::Timestamptz,
                (true, false) => PrimitiveType::TimestampNs,
                (true, true) => PrimitiveType::TimestamptzNs,
            }
        }
        _ => return None,
    })
}
