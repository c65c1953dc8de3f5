//! Maps a table's columns to those of one of its files.
//!
//! A table's schema says how each column and each member of a struct is found in a file: by its own
//! name, or by the physical name or field id that a table format has given it. The mapping is worked
//! out from that and the file's footer whenever the file is opened. So it is the same on every
//! worker, and the catalog stores nothing about it for each file.
//!
//! What a file lacks is null or has its default, what the table lacks is not read, and narrower
//! types are widened.

use arrow_schema::{DataType, Field as Hint, TimeUnit};
use lazyjoin_model::{PartitionValues, Schema};
use parquet::basic::Repetition;
use parquet::schema::types::TypePtr;
use serde::{Deserialize, Serialize};

use super::metadata::{Documents, spark};
use super::variant::{self, Shredding};
use super::widening::spark_refuses;
use super::{
    Field, Leaf, SchemaError, Widening, derive_hints, encode, hint, leaf, node, unit_nanos,
};
use crate::bits::put_varint;

/// How a table format identifies a column, or a part of one, in its files.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredAs {
    /// It is matched without regard to case, unless a file has it exactly.
    pub name: String,
    /// If present, this is matched and the name is not.
    pub field_id: Option<i32>,
    /// The names that stand for the field id in a file that has no ids, as Iceberg's name mapping
    /// gives them. Without a mapping, such a file is refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mapped_names: Option<Vec<String>>,
    /// The value of a primitive column in the files that lack it, if that is not null. It is in
    /// Parquet's plain encoding, without the length of a string. It is empty for a list or map that is
    /// then empty, and for a struct that then has the defaults of its members.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub default: Option<Vec<u8>>,
    /// Whether a file is refused if Spark's Parquet reader would refuse it, for the type that it gives
    /// this column, or for having its name twice in different cases.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_strict: bool,
    /// Whether a strict column's bytes stand for Spark's strings, which no file may store at a fixed length.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_text: bool,
    /// One for each child of the Parquet node. The inner levels of lists and maps are matched by
    /// position, so only their children matter.
    pub children: Vec<StoredAs>,
}

/// A column as a table format declares it, whatever its files have.
pub struct DeclaredColumn {
    pub node: TypePtr,
    pub stored_as: StoredAs,
}

/// Where one leaf of a table's column is in a file.
#[derive(Clone)]
pub struct LeafMapping {
    /// An index into the leaves of the file's column.
    pub leaf: usize,
    pub source: ValueSource,
}

#[derive(Clone)]
pub enum ValueSource {
    Stored(Widening),
    /// The file lacks this member of a struct, or gives it no type. The mapped leaf is one under the
    /// same parent, and the first `shared_depth` nodes of its path tell where the parent is present.
    Absent {
        shared_depth: usize,
        default: Option<LeafDefault>,
    },
    /// The `value` of a plain variant, which the file shreds. The mapped leaf is the first of the
    /// variant's `leaves`, and `metadata` is an index into those.
    Shredded {
        shredding: Shredding,
        leaves: usize,
        metadata: usize,
    },
}

/// What one leaf has of a column or member that a file lacks, if that is not null.
#[derive(Clone)]
pub struct LeafDefault {
    /// How many nodes are not null, from the missing one down to the leaf. All are optional.
    pub levels: u8,
    /// See [`StoredAs::default`]. It is there if the leaf itself is not null.
    pub plain: Option<Vec<u8>>,
}

impl LeafDefault {
    /// The one entry that a nested leaf has in each row of a file that lacks its whole column.
    pub fn entry(&self, leaf: &Leaf, value: Option<crate::column::Values>) -> Vec<u8> {
        let mut entry = Vec::new();
        put_varint(u64::from(self.levels) * (u64::from(leaf.repetition_max()) + 1), &mut entry);
        if let Some(value) = value {
            leaf.physical.put(&value, value.words[0], &mut entry);
        }
        entry
    }
}

impl StoredAs {
    /// Sets [`StoredAs::is_strict`] for the column and all its parts.
    pub fn make_strict(&mut self) {
        self.is_strict = true;
        self.children.iter_mut().for_each(StoredAs::make_strict);
    }

    /// Sets [`StoredAs::is_text`] for the column and all its parts.
    pub fn make_text(&mut self) {
        self.is_text = true;
        self.children.iter_mut().for_each(StoredAs::make_text);
    }

    /// Makes `plain` the default of the field `id`, and has the structs above it exist if it is not null.
    /// Returns whether that field is in this one.
    fn set_default(&mut self, id: i32, plain: &Option<Vec<u8>>) -> bool {
        if self.field_id == Some(id) {
            self.default = plain.clone();
            return true;
        }
        let is_within = self.children.iter_mut().any(|it| it.set_default(id, plain));
        if is_within && plain.is_some() {
            self.default = Some(Vec::new());
        }
        is_within
    }
}

/// One for each leaf under `table`.
fn leaf_defaults(table: &TypePtr, stored_as: Option<&StoredAs>) -> Vec<Option<LeafDefault>> {
    let Some(StoredAs { default: Some(plain), children, .. }) = stored_as else {
        return vec![None; leaf::leaves(table).len()];
    };
    if table.is_primitive() {
        return vec![Some(LeafDefault { levels: 1, plain: Some(plain.clone()) })];
    }
    let below = table.get_fields().iter().enumerate();
    let below = below.flat_map(|(index, child)| leaf_defaults(child, children.get(index)));
    let deeper = |it: Option<LeafDefault>| {
        let (levels, plain) = it.map_or((0, None), |it| (it.levels, it.plain));
        Some(LeafDefault { levels: levels + 1, plain })
    };
    below.map(deeper).collect()
}

/// The schema of a table whose format declares its columns. `spark_schema` is the same in Spark's
/// JSON, which has their comments and collations.
pub fn declare(columns: Vec<DeclaredColumn>, spark_schema: &str) -> Result<Schema, SchemaError> {
    let documents = Documents::parse(|key| (key == spark::SCHEMA_KEY).then_some(spark_schema));
    let field = |DeclaredColumn { node, stored_as }| {
        let node = node::normalise(&node, 0).ok()?;
        let hint = derive_hints(std::slice::from_ref(&node)).ok()?.pop()?;
        let mut metadata = documents.metadata_of(&node);
        metadata.stored_as = Some(stored_as);
        Some(Field { node, hint, metadata, lookalikes: Vec::new() })
    };
    let fields: Option<Vec<_>> = columns.into_iter().map(field).collect();
    let schema = fields.and_then(|it| encode(&it).ok()).ok_or(SchemaError::Malformed)?;
    super::decode(&schema).map(|_| schema)
}

impl Field {
    pub fn is_read_as_by_spark(&self) -> bool {
        self.metadata.stored_as.as_ref().is_some_and(|it| it.is_strict)
    }

    /// The column as files store it beside a table's own. If those have field ids, readers want one for it too.
    pub fn hidden_among(mut self, table: &[Field]) -> Field {
        /// Just below the ids that Iceberg reserves.
        const FIELD_ID: i32 = i32::MAX - 1000;
        let some_id = table.iter().find_map(|it| it.metadata.stored_as.as_ref()?.field_id);
        let (name, field_id) = (self.name().into(), some_id.and(Some(FIELD_ID)));
        self.metadata.stored_as = Some(StoredAs { name, field_id, ..StoredAs::default() });
        self
    }

    /// What each leaf has in a file that lacks the column.
    pub fn leaf_defaults(&self) -> Vec<Option<LeafDefault>> {
        leaf_defaults(&self.node, self.metadata.stored_as.as_ref())
    }

    /// The column as one file has it, whose partition gives the fields that it lacks their values.
    pub fn in_partition(&self, values: &PartitionValues) -> Field {
        let mut field = self.clone();
        if let Some(stored_as) = &mut field.metadata.stored_as {
            for (id, plain) in values.fields() {
                stored_as.set_default(id, &plain);
            }
        }
        field
    }

    pub fn is_stored_by_its_name(&self) -> bool {
        self.metadata.stored_as.is_none()
    }

    /// Finds this column of a table among the columns of a file. Returns its position there and a
    /// mapping for each of its leaves, or `None` if it is null throughout the file.
    pub fn map_to(&self, file: &[Field]) -> Result<Option<(usize, Vec<LeafMapping>)>, Unmappable> {
        let stored_as = self.metadata.stored_as.as_ref();
        let Some(position) = find(&self.node, stored_as, file.iter().map(|it| &it.node))? else {
            return Ok(None);
        };
        let lacks_type = file[position].is_untyped() && !self.is_untyped();
        if lacks_type && self.is_nullable() && stored_as.is_none_or(|it| it.default.is_none()) {
            return check_strictly(&self.node, stored_as, &file[position].node).map(|()| None);
        }
        let mut leaves = Vec::new();
        map_node(&self.node, stored_as, &file[position].node, 0, 1, &mut leaves)?;
        let [own, stored] = [self, &file[position]].map(Field::duration_units);
        for (mapping, to) in leaves.iter_mut().zip(own) {
            if let (ValueSource::Stored(widening), Some(to), Some(&Some(from))) =
                (&mut mapping.source, to, stored.get(mapping.leaf))
            {
                (from <= to).then_some(()).ok_or(Unmappable::Unlike)?;
                *widening = Widening::multiply((unit_nanos(from) / unit_nanos(to)).into());
            }
        }
        Ok(Some((position, leaves)))
    }

    /// The unit of each leaf that is a duration, which only its hint tells.
    pub(super) fn duration_units(&self) -> Vec<Option<TimeUnit>> {
        let unit = |leaf: &Hint| match hint::value_type(leaf.data_type()) {
            DataType::Duration(unit) => Some(*unit),
            _ => None,
        };
        hint::leaves(&self.hint).into_iter().map(unit).collect()
    }
}

/// Why a file cannot be read as part of its table. The message follows the name of a column.
#[derive(Debug, thiserror::Error)]
pub enum Unmappable {
    #[error("is not as in the rest of its table")]
    Unlike,
    #[error("is identified by a field id, and the file has none")]
    NoFieldIds,
    /// A column has been renamed to another's earlier name.
    #[error("could be either of two columns of the file, by its table's name mapping")]
    TwoMappedNames,
    #[error("could be either of two columns of the file, whose names differ only in case")]
    TwoCases,
    #[error("has a variant that is not shredded as Parquet specifies; leave it out with --select")]
    BadShredding,
}

/// The position of a table's column or member among those of a file.
fn find<'a>(
    table: &TypePtr,
    stored_as: Option<&StoredAs>,
    mut stored: impl Iterator<Item = &'a TypePtr> + Clone,
) -> Result<Option<usize>, Unmappable> {
    let position = match stored_as {
        None => stored.position(|it| it.name() == table.name()),
        Some(StoredAs { field_id: Some(id), mapped_names, .. }) => {
            if stored.clone().any(|it| node::id(it).is_some()) {
                stored.position(|it| node::id(it) == Some(*id))
            } else {
                let names = mapped_names.as_ref().ok_or(Unmappable::NoFieldIds)?;
                let is_named = |it: &TypePtr| names.iter().any(|name| name == it.name());
                if stored.clone().filter(|it| is_named(it)).count() > 1 {
                    return Err(Unmappable::TwoMappedNames);
                }
                stored.position(is_named)
            }
        }
        Some(StoredAs { name, is_strict, .. }) => {
            let is_named = |it: &TypePtr| it.name().to_lowercase() == name.to_lowercase();
            if *is_strict && stored.clone().filter(|it| is_named(it)).count() > 1 {
                return Err(Unmappable::TwoCases);
            }
            let exact = stored.clone().position(|it| it.name() == name);
            exact.or_else(|| stored.position(is_named))
        }
    };
    if position.is_none() && !table.is_optional() { Err(Unmappable::Unlike) } else { Ok(position) }
}

fn check_strictly(
    table: &TypePtr,
    stored_as: Option<&StoredAs>,
    stored: &TypePtr,
) -> Result<(), Unmappable> {
    let is_refused =
        stored_as.is_some_and(|it| it.is_strict && spark_refuses(stored, table, it.is_text));
    if is_refused { Err(Unmappable::Unlike) } else { Ok(()) }
}

/// Appends a mapping for each leaf under `table`. `first_leaf` is the index of the first leaf under
/// `stored`, and `depth` counts the nodes from the top-level column down to these two.
fn map_node(
    table: &TypePtr,
    stored_as: Option<&StoredAs>,
    stored: &TypePtr,
    first_leaf: usize,
    depth: usize,
    leaves: &mut Vec<LeafMapping>,
) -> Result<(), Unmappable> {
    let (ours, theirs) = (node::repetition(table), node::repetition(stored));
    if ours != theirs && (ours, theirs) != (Repetition::OPTIONAL, Repetition::REQUIRED) {
        return Err(Unmappable::Unlike);
    }
    check_strictly(table, stored_as, stored)?;
    if depth > 1 && node::is_untyped(stored) {
        let source = ValueSource::Absent { shared_depth: depth - 1, default: None };
        let absent = LeafMapping { leaf: first_leaf, source };
        leaves.extend(std::iter::repeat_n(absent, leaf::leaves(table).len()));
        return Ok(());
    }
    if table.is_primitive() && stored.is_primitive() {
        let widening = Widening::for_reading(stored, table).ok_or(Unmappable::Unlike)?;
        // Under a declared type, Spark drops the further digits of an INT96, and of nothing else.
        let is_cut = stored_as.is_some() && leaf::is_int96(stored);
        let widening = if is_cut { widening } else { widening.exact() };
        leaves.push(LeafMapping { leaf: first_leaf, source: ValueSource::Stored(widening) });
        return Ok(());
    }
    // Spark 4.0 writes a variant as a plain struct.
    let is_variant = variant::is_variant(table) && stored.is_group() && node::is_struct(stored);
    if !(is_variant || node::are_alike_groups(table, stored)) || stored.get_fields().is_empty() {
        return Err(Unmappable::Unlike);
    }
    let children = stored.get_fields();
    let mut starts = vec![first_leaf];
    for child in children {
        starts.push(starts[starts.len() - 1] + leaf::leaves(child).len());
    }
    for (index, child) in table.get_fields().iter().enumerate() {
        if is_variant
            && child.name() == variant::VALUE
            && variant::is_plain(table)
            && !variant::is_plain(stored)
        {
            let shredding = Shredding::of(stored).ok_or(Unmappable::BadShredding)?;
            let is_metadata = |it: &TypePtr| it.name() == variant::METADATA && !it.is_optional();
            let metadata = children.iter().position(is_metadata).ok_or(Unmappable::BadShredding)?;
            let (metadata, count) =
                (starts[metadata] - first_leaf, starts[children.len()] - first_leaf);
            let source = ValueSource::Shredded { shredding, leaves: count, metadata };
            leaves.push(LeafMapping { leaf: first_leaf, source });
            continue;
        }
        let stored_as = stored_as.and_then(|it| it.children.get(index));
        // Two members may have one name. Their files then list them alike, and only their places differ.
        let is_in_place =
            stored_as.is_none() && children.get(index).is_some_and(|it| it.name() == child.name());
        let position = match node::is_struct(table) && !is_in_place {
            true => find(child, stored_as, children.iter())?,
            false => Some(index),
        };
        match position {
            Some(at) => map_node(child, stored_as, &children[at], starts[at], depth + 1, leaves)?,
            None => leaves.extend(leaf_defaults(child, stored_as).into_iter().map(|default| {
                let source = ValueSource::Absent { shared_depth: depth, default };
                LeafMapping { leaf: first_leaf, source }
            })),
        }
    }
    Ok(())
}
