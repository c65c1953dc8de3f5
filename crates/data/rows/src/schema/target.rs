//! Maps a result's columns to those of the table that it is written into, as Spark does for an
//! `INSERT ... BY NAME`.
//!
//! Columns and the members of structs are matched by name, without regard to case. A type may be
//! widened if every value keeps its meaning, and what the result lacks is null. Whatever the table
//! lacks is refused, because it would be lost.

use parquet::basic::{LogicalType, Repetition, TimeUnit, Type as Storage};
use parquet::schema::types::{Type, TypePtr};

use super::{
    Field, LeafMapping, ScalarType, Shredding, StoredAs, ValueSource, Widening, leaf, node, variant,
};

/// Why a result cannot be written in a layout. Each message says what to do.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    #[error(transparent)]
    Schema(#[from] super::SchemaError),
    #[error("column `{0}` is in the result and not in the table; leave it out with --select")]
    NotInTable(String),
    #[error("column `{0}` is NOT NULL in the table, and is not in the result")]
    NotInResult(String),
    #[error(
        "column `{column}` is {result} in the result and {table} in the table; cast it with --select"
    )]
    Type { column: String, result: String, table: String },
    #[error(
        "column `{column}` counts {table} in the table, and its new values are computed from {result}; \
         cast those to BIGINT, and scale them"
    )]
    Unit { column: String, result: String, table: String },
    #[error("a rule of the table cannot be applied: {0}")]
    Rule(String),
    #[error("--partition-by: there is no column `{0}`")]
    NoPartitionColumn(String),
    #[error("--partition-by has `{0}` twice; name it once")]
    PartitionedTwice(String),
    #[error("--partition-by: readers would skip the folders of `{0}` as hidden; rename it")]
    HiddenPartition(String),
    #[error("--partition-by: readers would take the folders of `{0}` for column `{1}`; rename one")]
    PartitionLikeColumn(String, String),
    #[error("cannot partition by {transform} of `{column}`, which is {kind}")]
    PartitionType { transform: String, column: String, kind: String },
    #[error("--partition-by leaves no column for the files to hold")]
    OnlyPartitionColumns,
    #[error("--partition-by: the cluster's own tables take only whole columns, and `{0}` is none")]
    PartitionTransform(String),
    #[error("--partition-by: the table {0}; leave the flag out, or pass --replace")]
    OtherPartitions(String),
}

/// For each leaf of `table`, the leaf of `result` that fills it, counted over all its columns. It is
/// `None` if the result lacks the whole column, or has only nulls of no type in it.
pub fn map_result(
    table: &[Field],
    result: &[Field],
) -> Result<Vec<Option<LeafMapping>>, LayoutError> {
    let nodes = |fields: &[Field]| Vec::from_iter(fields.iter().map(|field| field.node.clone()));
    let mut leaves = Vec::new();
    map_members(&nodes(table), &nodes(result), &[], 0, &mut leaves)?;
    let own = Vec::from_iter(result.iter().flat_map(Field::units));
    let named = |it| Field::units_of_type(it).into_iter().map(move |unit| (it.name(), unit));
    for (mapping, (column, to)) in leaves.iter_mut().zip(table.iter().flat_map(named)) {
        if let Some(LeafMapping { leaf, source: ValueSource::Stored(widening) }) = mapping
            && let Some((from, to)) = own[*leaf].as_ref().zip(to).filter(|(from, to)| *from != to)
        {
            *widening = super::units::conversion(column, from, &to)?;
        }
    }
    Ok(leaves)
}

/// `path` has a name for each node above these, and `first_leaf` is the first of `result`'s.
fn map_members(
    table: &[TypePtr],
    result: &[TypePtr],
    path: &[&str],
    first_leaf: usize,
    leaves: &mut Vec<Option<LeafMapping>>,
) -> Result<(), LayoutError> {
    let name = |node: &Type| [path, &[node.name()]].concat().join(".");
    // A table may have names that differ only in case, and a column fills only the one that it names.
    let source = |(index, member): (usize, &TypePtr)| {
        // Two members of one name are told apart by their places.
        if result.get(index).is_some_and(|it| it.name() == member.name()) {
            return Some(index);
        }
        position(result, member.name())
            .filter(|&at| position(table, result[at].name()) == Some(index))
    };
    let positions = Vec::from_iter(table.iter().enumerate().map(source));
    if let Some(extra) = (0..result.len()).find(|&at| !positions.contains(&Some(at))) {
        return Err(LayoutError::NotInTable(name(&result[extra])));
    }
    let starts = leaf_starts(result, first_leaf);
    for (member, position) in table.iter().zip(positions) {
        match position {
            Some(at) if !node::is_untyped(&result[at]) || node::is_untyped(member) => {
                map_node(member, &result[at], path, starts[at], leaves)?
            }
            None if !member.is_optional() => return Err(LayoutError::NotInResult(name(member))),
            _ => {
                let source = ValueSource::Absent { shared_depth: path.len(), default: None };
                let absent = (!path.is_empty()).then_some(LeafMapping { leaf: first_leaf, source });
                leaves.extend(std::iter::repeat_n(absent, leaf::leaves(member).len()));
            }
        }
    }
    Ok(())
}

fn map_node(
    table: &TypePtr,
    result: &TypePtr,
    path: &[&str],
    first_leaf: usize,
    leaves: &mut Vec<Option<LeafMapping>>,
) -> Result<(), LayoutError> {
    let path = [path, &[table.name()]].concat();
    let differs = || {
        let text = |node| Field::of(node::relabel(node, "", Repetition::OPTIONAL)).type_text();
        LayoutError::Type { column: path.join("."), result: text(result), table: text(table) }
    };
    if table.is_primitive() && result.is_primitive() {
        let source = ValueSource::Stored(lossless(result, table).ok_or_else(differs)?);
        leaves.push(Some(LeafMapping { leaf: first_leaf, source }));
        return Ok(());
    }
    if variant::is_variant(table) && variant::is_plain(table) && result.is_group() {
        let parts = result.get_fields();
        // Spark 4.0 writes one as a bare struct.
        if node::is_struct(result) && variant::is_plain(result) {
            return map_members(table.get_fields(), parts, &path, first_leaf, leaves);
        }
        let shredding = variant::is_variant(result).then(|| Shredding::of(result)).flatten();
        let metadata =
            parts.iter().position(|it| it.name() == variant::METADATA && !it.is_optional());
        let (shredding, metadata) = shredding.zip(metadata).ok_or_else(differs)?;
        let metadata = leaf_starts(parts, 0)[metadata];
        let value =
            ValueSource::Shredded { shredding, leaves: leaf::leaves(result).len(), metadata };
        let mut both = [
            LeafMapping {
                leaf: first_leaf + metadata,
                source: ValueSource::Stored(Widening::None),
            },
            LeafMapping { leaf: first_leaf, source: value },
        ];
        both.rotate_left(usize::from(table.get_fields()[0].name() != variant::METADATA));
        leaves.extend(both.map(Some));
        return Ok(());
    }
    if !node::are_alike_groups(table, result) {
        return Err(differs());
    }
    let (ours, theirs) = (table.get_fields(), result.get_fields());
    if node::is_struct(table) {
        return map_members(ours, theirs, &path, first_leaf, leaves);
    }
    let mut parts = ours.iter().zip(theirs).zip(leaf_starts(theirs, first_leaf));
    parts.try_for_each(|((ours, theirs), start)| map_node(ours, theirs, &path, start, leaves))
}

/// Reading is lenient about time zones, nanoseconds and text, because a table's schema says what its
/// own files mean. Nothing says so of a result. A value that would change fails the join.
fn lossless(result: &TypePtr, table: &TypePtr) -> Option<Widening> {
    let widening = Widening::for_writing(result, table)?;
    let keeps_meaning = match (node::logical_type(result), node::logical_type(table)) {
        _ if leaf::is_int96(result) => true,
        (Some(LogicalType::Timestamp(from)), Some(LogicalType::Timestamp(to))) => {
            from.is_adjusted_to_u_t_c == to.is_adjusted_to_u_t_c
        }
        (Some(LogicalType::Date), Some(LogicalType::Timestamp(to))) => !to.is_adjusted_to_u_t_c,
        (None, Some(LogicalType::String)) => false,
        _ => true,
    };
    keeps_meaning.then_some(widening)
}

fn position(members: &[TypePtr], name: &str) -> Option<usize> {
    let exact = members.iter().position(|it| it.name() == name);
    exact.or_else(|| members.iter().position(|it| it.name().to_lowercase() == name.to_lowercase()))
}

fn leaf_starts(nodes: &[TypePtr], mut next: usize) -> Vec<usize> {
    let start = |node: &TypePtr| {
        let end = next + leaf::leaves(node).len();
        std::mem::replace(&mut next, end)
    };
    nodes.iter().map(start).collect()
}

/// The column or member of a struct that a partition field is computed from.
pub struct PartitionSource {
    /// The position of its top-level column, and of its leaf among all those of the table.
    pub column: usize,
    pub leaf: usize,
    pub scalar_type: Option<ScalarType>,
    pub type_text: String,
}

pub fn partition_source(table: &[Field], path: &[String]) -> Option<PartitionSource> {
    let mut members = Vec::from_iter(table.iter().map(|field| field.node.clone()));
    let (column, mut leaf, mut found) = (position(&members, path.first()?)?, 0, None);
    for name in path {
        let at = position(&members, name)?;
        leaf = leaf_starts(&members, leaf)[at];
        let node = found.insert(members[at].clone());
        let is_struct = node.is_group() && node::is_struct(node);
        members = if is_struct { node.get_fields().to_vec() } else { Vec::new() };
    }
    let node = found?;
    let scalar_type = ScalarType::of(&node);
    Some(PartitionSource { column, leaf, scalar_type, type_text: Field::of(node).type_text() })
}

impl Field {
    /// The column as a table's files store it, with its physical names and field ids.
    pub fn physical(&self) -> Field {
        let Some(stored_as) = &self.metadata.stored_as else { return self.clone() };
        let mut physical = Field::of(physical_node(&self.node, stored_as));
        // A declared length belongs to the table, which may change it and keep its files.
        physical.metadata.spark = (self.metadata.spark.clone())
            .filter(|it| it.char_marker().is_none() && it.is_implied_by(&physical.node));
        physical
    }

    /// The column in microseconds, if it is a timestamp in INT96 or in milliseconds. Partition
    /// values are stated in that unit.
    pub fn as_partition_column(&self) -> Field {
        let is_utc = match node::logical_type(&self.node) {
            Some(LogicalType::Timestamp(it)) if it.unit == TimeUnit::MILLIS => {
                it.is_adjusted_to_u_t_c
            }
            _ if leaf::is_int96(&self.node) => true,
            _ => return self.clone(),
        };
        let node = Type::primitive_type_builder(self.name(), Storage::INT64)
            .with_logical_type(Some(LogicalType::timestamp(is_utc, TimeUnit::MICROS)))
            .build();
        Field::of(node.expect("it is valid").into())
    }
}

fn physical_node(logical: &TypePtr, stored_as: &StoredAs) -> TypePtr {
    let mut children = Vec::new();
    if logical.is_group() {
        children.extend(logical.get_fields().iter().enumerate().map(|(at, child)| {
            stored_as.children.get(at).map_or(child.clone(), |it| physical_node(child, it))
        }));
    }
    node::identified(logical, &stored_as.name, stored_as.field_id, children)
}
