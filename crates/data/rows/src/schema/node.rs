//! Normalises Parquet schema nodes. Writers have several ways to describe one type (legacy lists,
//! converted types, decimals of different widths), and the files of one table must be comparable.

use std::sync::Arc;

use parquet::basic::{ConvertedType, LogicalType, Repetition, TimeUnit, Type as Storage};
use parquet::errors::{ParquetError, Result};
use parquet::schema::types::{Type, TypePtr};

/// The deepest nesting that is supported. Repetition and definition levels must fit in a byte.
const DEPTH_MAX: usize = 100;

/// Gives lists and maps their standard three levels, and decimals one physical type for each
/// precision. Only required nodes are added, so repetition and definition levels stay as they are.
pub fn normalise(node: &Type, depth: usize) -> Result<TypePtr> {
    match repetition(node) {
        Repetition::REPEATED => {
            let elements = vec![legacy_elements(node, depth)?];
            group(node, node.name(), Repetition::REQUIRED, Some(LogicalType::List), elements)
        }
        repetition => normalise_as(node, node.name(), repetition, depth),
    }
}

/// The node that holds the values of both, if they differ only in which parts may be null, and in
/// the names that writers give to the inner levels of lists and maps.
pub fn unify(ours: &TypePtr, theirs: &TypePtr) -> Option<TypePtr> {
    let repetition = common_repetition(ours, theirs)?;
    if !are_annotated_alike(ours, theirs) || is_interval(ours) != is_interval(theirs) {
        return None;
    }
    if ours.is_group() && theirs.is_group() && ours.get_fields().len() == theirs.get_fields().len()
    {
        let pairs = ours.get_fields().iter().zip(theirs.get_fields());
        let is_struct = is_struct(ours);
        let children = pairs.map(|(ours, theirs)| {
            unify(ours, theirs).filter(|_| !is_struct || ours.name() == theirs.name())
        });
        let children = children.collect::<Option<_>>()?;
        return group(ours, ours.name(), repetition, logical_type(ours), children).ok();
    }
    (storage(ours)? == storage(theirs)?).then(|| relabel(ours, ours.name(), repetition))
}

/// The repetition of a node that holds the values of both.
pub fn common_repetition(ours: &Type, theirs: &Type) -> Option<Repetition> {
    match (repetition(ours), repetition(theirs)) {
        (ours, theirs) if ours == theirs => Some(ours),
        (Repetition::REPEATED, _) | (_, Repetition::REPEATED) => None,
        _ => Some(Repetition::OPTIONAL),
    }
}

/// Whether a normalised group's children are named members, and not the levels of a list or a map.
pub fn is_struct(group: &Type) -> bool {
    repetition(group) != Repetition::REPEATED
        && !matches!(logical_type(group), Some(LogicalType::List | LogicalType::Map))
}

/// Whether both are structs, or both are the same level of a list or a map.
pub fn are_alike_groups(ours: &Type, theirs: &Type) -> bool {
    ours.is_group()
        && theirs.is_group()
        && logical_type(ours) == logical_type(theirs)
        && (is_struct(ours) || ours.get_fields().len() == theirs.get_fields().len())
}

/// An optional decimal in its normalised storage.
pub fn decimal(name: &str, precision: i32, scale: i32) -> Result<TypePtr> {
    let (storage, length) = decimal_storage(precision);
    Type::primitive_type_builder(name, storage)
        .with_length(length)
        .with_logical_type(Some(LogicalType::decimal(scale, precision)))
        .with_precision(precision)
        .with_scale(scale)
        .build()
        .map(Arc::new)
}

/// The same node with another name and repetition.
pub fn relabel(node: &Type, name: &str, repetition: Repetition) -> TypePtr {
    let relabelled = match storage(node) {
        Some(storage) => primitive(node, name, repetition, storage),
        None => group(node, name, repetition, logical_type(node), node.get_fields().to_vec()),
    };
    relabelled.expect("a node that was built once can be built again")
}

/// The same node with another name and field id, and for a group, other children.
pub fn identified(node: &Type, name: &str, id: Option<i32>, children: Vec<TypePtr>) -> TypePtr {
    let identified = match storage(node) {
        Some(storage) => primitive_with_id(node, name, repetition(node), storage, id),
        None => Type::group_type_builder(name)
            .with_repetition(repetition(node))
            .with_logical_type(logical_type(node))
            .with_id(id)
            .with_fields(children)
            .build()
            .map(Arc::new),
    };
    identified.expect("a node that was built once can be built again")
}

/// A file's schema with its INT96 timestamps and its intervals as plain `FIXED_LEN_BYTE_ARRAY(12)`.
pub fn with_raw_leaves(node: &Type) -> Result<TypePtr> {
    match node {
        Type::GroupType { basic_info, fields } => {
            let fields = fields.iter().map(|it| with_raw_leaves(it)).collect::<Result<_>>()?;
            Ok(Arc::new(Type::GroupType { basic_info: basic_info.clone(), fields }))
        }
        _ if node.get_physical_type() == Storage::INT96 || is_interval(node) => {
            let raw = Type::primitive_type_builder(node.name(), Storage::FIXED_LEN_BYTE_ARRAY);
            raw.with_length(12).with_repetition(repetition(node)).build().map(Arc::new)
        }
        _ => Ok(Arc::new(node.clone())),
    }
}

pub fn repetition(node: &Type) -> Repetition {
    let info = node.get_basic_info();
    if info.has_repetition() { info.repetition() } else { Repetition::REQUIRED }
}

/// The physical type of a leaf, and its length, which is -1 unless it is fixed. Returns `None` for
/// a group.
pub fn storage(node: &Type) -> Option<(Storage, i32)> {
    match *node {
        Type::PrimitiveType { physical_type, type_length, .. } => {
            let fixed = physical_type == Storage::FIXED_LEN_BYTE_ARRAY;
            Some((physical_type, if fixed { type_length } else { -1 }))
        }
        Type::GroupType { .. } => None,
    }
}

/// The normalised physical type and length of a decimal.
pub fn decimal_storage(precision: i32) -> (Storage, i32) {
    match precision {
        ..=9 => (Storage::INT32, -1),
        10..=18 => (Storage::INT64, -1),
        19..=38 => (Storage::FIXED_LEN_BYTE_ARRAY, 16),
        // DuckDB reads these as doubles, rounded in a way that depends on their width. So they keep
        // the width that common writers give them.
        _ => {
            let bits = f64::from(precision) * std::f64::consts::LOG2_10 + 1.0;
            (Storage::FIXED_LEN_BYTE_ARRAY, ((bits / 8.0).ceil() as i32).min(32))
        }
    }
}

/// A node's logical type, derived from its legacy converted type if it has none. Annotations that
/// add nothing, such as a signed 32-bit integer, give `None`.
pub fn logical_type(node: &Type) -> Option<LogicalType> {
    use ConvertedType as Old;
    let info = node.get_basic_info();
    match (info.logical_type_ref(), info.converted_type()) {
        (Some(LogicalType::Integer(int)), _) if int.is_signed && int.bit_width >= 32 => None,
        (Some(LogicalType::_Unknown { .. }), _) => None,
        (Some(logical), _) => Some(logical.clone()),
        (None, Old::UTF8) => Some(LogicalType::String),
        (None, Old::MAP | Old::MAP_KEY_VALUE) => Some(LogicalType::Map),
        (None, Old::LIST) => Some(LogicalType::List),
        (None, Old::ENUM) => Some(LogicalType::Enum),
        (None, Old::JSON) => Some(LogicalType::Json),
        (None, Old::BSON) => Some(LogicalType::Bson),
        (None, Old::DATE) => Some(LogicalType::Date),
        (None, Old::DECIMAL) if node.is_primitive() => {
            Some(LogicalType::decimal(node.get_scale(), node.get_precision()))
        }
        (None, Old::TIME_MILLIS) => Some(LogicalType::time(false, TimeUnit::MILLIS)),
        (None, Old::TIME_MICROS) => Some(LogicalType::time(false, TimeUnit::MICROS)),
        (None, Old::TIMESTAMP_MILLIS) => Some(LogicalType::timestamp(true, TimeUnit::MILLIS)),
        (None, Old::TIMESTAMP_MICROS) => Some(LogicalType::timestamp(true, TimeUnit::MICROS)),
        (None, Old::INT_8) => Some(LogicalType::integer(8, true)),
        (None, Old::INT_16) => Some(LogicalType::integer(16, true)),
        (None, Old::UINT_8) => Some(LogicalType::integer(8, false)),
        (None, Old::UINT_16) => Some(LogicalType::integer(16, false)),
        (None, Old::UINT_32) => Some(LogicalType::integer(32, false)),
        (None, Old::UINT_64) => Some(LogicalType::integer(64, false)),
        (None, _) => None,
    }
}

/// Writers disagree on whether a time of day is adjusted to UTC, so among the files of a table the first decides.
pub fn are_annotated_alike(ours: &Type, theirs: &Type) -> bool {
    match (logical_type(ours), logical_type(theirs)) {
        (Some(LogicalType::Time(ours)), Some(LogicalType::Time(theirs))) => {
            ours.unit == theirs.unit
        }
        (ours, theirs) => ours == theirs,
    }
}

pub fn is_zoned_time(node: &Type) -> bool {
    matches!(logical_type(node), Some(LogicalType::Time(it)) if it.is_adjusted_to_u_t_c)
}

/// Whether it has the type that pyarrow, pandas and Polars give a column in which they saw no value.
pub fn is_untyped(node: &Type) -> bool {
    node.is_optional() && logical_type(node) == Some(LogicalType::Unknown)
}

/// `INTERVAL` exists only as a converted type, so [`logical_type`] cannot report it.
pub fn is_interval(node: &Type) -> bool {
    node.get_basic_info().converted_type() == ConvertedType::INTERVAL
}

fn normalise_as(node: &Type, name: &str, repetition: Repetition, depth: usize) -> Result<TypePtr> {
    if depth > DEPTH_MAX {
        return Err(ParquetError::General(format!("`{name}` is nested too deeply")));
    }
    let logical = logical_type(node);
    if let Some(storage) = storage(node) {
        return match logical {
            Some(LogicalType::Decimal(decimal)) => {
                primitive(node, name, repetition, decimal_storage(decimal.precision))
            }
            _ => primitive(node, name, repetition, storage),
        };
    }
    let repeated = |node: &Type| self::repetition(node) == Repetition::REPEATED;
    match (logical, node.get_fields()) {
        (Some(LogicalType::List), [inner]) if repeated(inner) => {
            // The format's rules for the lists of older writers, which lack the middle level.
            let legacy =
                inner.name() == "array" || inner.name() == format!("{}_tuple", node.name());
            let elements = match inner.is_group().then(|| inner.get_fields()) {
                Some([element]) if !repeated(element) && !legacy => {
                    repeated_group(inner.name(), vec![normalise(element, depth + 2)?])?
                }
                _ => legacy_elements(inner, depth)?,
            };
            group(node, name, repetition, Some(LogicalType::List), vec![elements])
        }
        (Some(LogicalType::Map), [inner]) if repeated(inner) && inner.is_group() => {
            let parts = inner.get_fields().iter().map(|part| normalise(part, depth + 2));
            let entries = repeated_group(inner.name(), parts.collect::<Result<_>>()?)?;
            group(node, name, repetition, Some(LogicalType::Map), vec![entries])
        }
        (logical, children) => {
            let logical = logical.filter(|it| !matches!(it, LogicalType::List | LogicalType::Map));
            let children = children.iter().map(|child| normalise(child, depth + 1));
            group(node, name, repetition, logical, children.collect::<Result<_>>()?)
        }
    }
}

/// The inner levels of a list whose repeated node is itself the element.
fn legacy_elements(element: &Type, depth: usize) -> Result<TypePtr> {
    repeated_group("list", vec![normalise_as(element, "element", Repetition::REQUIRED, depth + 2)?])
}

pub fn repeated_group(name: &str, children: Vec<TypePtr>) -> Result<TypePtr> {
    let builder = Type::group_type_builder(name).with_repetition(Repetition::REPEATED);
    builder.with_fields(children).build().map(Arc::new)
}

/// A group node with the field id of `like`.
pub fn group(
    like: &Type,
    name: &str,
    repetition: Repetition,
    logical: Option<LogicalType>,
    children: Vec<TypePtr>,
) -> Result<TypePtr> {
    let builder = Type::group_type_builder(name).with_repetition(repetition).with_id(id(like));
    builder.with_logical_type(logical).with_fields(children).build().map(Arc::new)
}

/// A primitive node with the annotations and field id of `like`.
fn primitive(
    like: &Type,
    name: &str,
    repetition: Repetition,
    storage: (Storage, i32),
) -> Result<TypePtr> {
    primitive_with_id(like, name, repetition, storage, id(like))
}

fn primitive_with_id(
    like: &Type,
    name: &str,
    repetition: Repetition,
    (storage, length): (Storage, i32),
    id: Option<i32>,
) -> Result<TypePtr> {
    let info = like.get_basic_info();
    let logical = info.logical_type_ref().filter(|it| !matches!(it, LogicalType::_Unknown { .. }));
    let (precision, scale) = match logical_type(like) {
        Some(LogicalType::Decimal(decimal)) => (decimal.precision, decimal.scale),
        _ => (-1, -1),
    };
    Type::primitive_type_builder(name, storage)
        .with_repetition(repetition)
        .with_length(length)
        .with_logical_type(logical.cloned())
        .with_converted_type(info.converted_type())
        .with_precision(precision)
        .with_scale(scale)
        .with_id(id)
        .build()
        .map(Arc::new)
}

pub fn id(node: &Type) -> Option<i32> {
    let info = node.get_basic_info();
    info.has_id().then(|| info.id())
}
