//! Variants, which each file may *shred* in its own way: the parts of a value that have an expected
//! type are stored in columns of that type, and the rest stays in the binary encoding.
//!
//! ```text
//! group  metadata       the names of object fields; only at the top
//!        value          what is not shredded, in the binary encoding
//!        typed_value    a primitive, a list of such groups, or a struct with one for each field
//! ```
//!
//! A table whose files all shred alike is read as it is stored. Any other has plain variants, with
//! only `metadata` and `value`, and `input::unshred` puts each value together again.

use std::ops::Range;
use std::sync::Arc;

use parquet::basic::{LogicalType, Repetition, TimeUnit, Type as Storage};
use parquet::schema::types::{Type, TypePtr};
use serde_json::Value;

use super::{Field, derive_hints, hint, leaf, node};

pub const METADATA: &str = "metadata";
pub const VALUE: &str = "value";
const TYPED_VALUE: &str = "typed_value";

/// Where a file has the parts of one value. Leaves are counted from the variant's first, and levels
/// are those of a top-level variant that is not null, whose definition level is zero.
#[derive(Clone, Debug)]
pub struct Shredding {
    pub value: Option<usize>,
    pub typed: Option<Typed>,
}

#[derive(Clone, Debug)]
pub struct Typed {
    pub leaves: Range<usize>,
    /// The definition level from which it is not null.
    pub defined: u8,
    pub shape: Shape,
}

#[derive(Clone, Debug)]
pub enum Shape {
    Primitive(Primitive),
    Object(Vec<(String, Shredding)>),
    List { repetition: u8, element: Box<Shredding> },
}

#[derive(Clone, Copy, Debug)]
pub enum Primitive {
    Boolean,
    /// Its type's number in the binary encoding, and how many little-endian bytes follow that.
    Number {
        id: u8,
        bytes: usize,
    },
    Decimal {
        id: u8,
        bytes: usize,
        scale: u8,
    },
    Bytes {
        id: u8,
    },
    Uuid,
}

pub fn is_variant(node: &Type) -> bool {
    matches!(node::logical_type(node), Some(LogicalType::Variant(_)))
}

/// Whether a variant's group has only `metadata` and a `value` that is never null.
pub fn is_plain(group: &Type) -> bool {
    let is_plain = |it: &TypePtr| [METADATA, VALUE].contains(&it.name()) && !it.is_optional();
    group.get_fields().len() == 2 && group.get_fields().iter().all(is_plain)
}

/// A variant that is not shredded.
pub fn plain_variant(name: &str, repetition: Repetition) -> TypePtr {
    let bytes = |name| {
        let node = Type::primitive_type_builder(name, Storage::BYTE_ARRAY);
        Arc::new(node.with_repetition(Repetition::REQUIRED).build().expect("it is valid"))
    };
    let group = Type::group_type_builder(name).with_repetition(repetition);
    let group = group.with_logical_type(Some(LogicalType::variant(Some(1))));
    Arc::new(group.with_fields(vec![bytes(METADATA), bytes(VALUE)]).build().expect("it is valid"))
}

impl Shredding {
    /// Returns `None` if the group is not one that Parquet's specification of shredding allows.
    pub fn of(variant: &Type) -> Option<Shredding> {
        Shredding::within(variant, 0, (0, 0))
    }

    fn within(group: &Type, mut next: usize, (defined, repeated): (u8, u8)) -> Option<Shredding> {
        (group.is_group() && node::is_struct(group)).then_some(())?;
        let mut shredding = Shredding { value: None, typed: None };
        for child in group.get_fields() {
            let leaves = next..next + leaf::leaves(child).len();
            next = leaves.end;
            let is_bytes = node::storage(child) == Some((Storage::BYTE_ARRAY, -1));
            match child.name() {
                METADATA if is_bytes && defined == 0 => {}
                VALUE if is_bytes && shredding.value.is_none() => {
                    shredding.value = Some(leaves.start)
                }
                TYPED_VALUE if child.is_optional() && shredding.typed.is_none() => {
                    let shape = Shape::of(child, leaves.start, (defined + 1, repeated))?;
                    (!leaves.is_empty()).then_some(())?;
                    shredding.typed = Some(Typed { leaves, defined: defined + 1, shape });
                }
                _ => return None,
            }
        }
        (shredding.value.is_some() || shredding.typed.is_some()).then_some(shredding)
    }
}

impl Shape {
    fn of(typed: &Type, mut next: usize, (defined, repeated): (u8, u8)) -> Option<Shape> {
        if typed.is_primitive() {
            return Primitive::of(typed).map(Shape::Primitive);
        }
        if node::logical_type(typed) == Some(LogicalType::List) {
            let [element] = typed.get_fields()[0].get_fields() else { return None };
            let levels = (defined + 1 + u8::from(element.is_optional()), repeated + 1);
            let element = Box::new(Shredding::within(element, next, levels)?);
            return Some(Shape::List { repetition: repeated + 1, element });
        }
        let field = |group: &TypePtr| {
            let levels = (defined + u8::from(group.is_optional()), repeated);
            let shredding = Shredding::within(group, next, levels)?;
            next += leaf::leaves(group).len();
            Some((group.name().to_owned(), shredding))
        };
        typed.get_fields().iter().map(field).collect::<Option<_>>().map(Shape::Object)
    }
}

impl Primitive {
    fn of(node: &Type) -> Option<Primitive> {
        use LogicalType as Logical;
        let number = |id, bytes| Primitive::Number { id, bytes };
        Some(match (node::logical_type(node), node.get_physical_type()) {
            (None, Storage::BOOLEAN) => Primitive::Boolean,
            (Some(Logical::Integer(it)), _) if it.is_signed && it.bit_width == 8 => number(3, 1),
            (Some(Logical::Integer(it)), _) if it.is_signed && it.bit_width == 16 => number(4, 2),
            (None, Storage::INT32) => number(5, 4),
            (None, Storage::INT64) => number(6, 8),
            (None, Storage::DOUBLE) => number(7, 8),
            (Some(Logical::Decimal(it)), _) => {
                let (id, bytes) = match it.precision {
                    ..=9 => (8, 4),
                    10..=18 => (9, 8),
                    19..=38 => (10, 16),
                    _ => return None,
                };
                Primitive::Decimal { id, bytes, scale: it.scale as u8 }
            }
            (Some(Logical::Date), _) => number(11, 4),
            (Some(Logical::Timestamp(it)), _) => {
                let instant = match it.unit {
                    TimeUnit::MICROS => 12,
                    TimeUnit::NANOS => 18,
                    TimeUnit::MILLIS => return None,
                };
                number(instant + u8::from(!it.is_adjusted_to_u_t_c), 8)
            }
            (None, Storage::FLOAT) => number(14, 4),
            (None, Storage::BYTE_ARRAY) => Primitive::Bytes { id: 15 },
            (Some(Logical::String), _) => Primitive::Bytes { id: 16 },
            (Some(Logical::Time(it)), _) if it.unit == TimeUnit::MICROS => number(17, 8),
            (Some(Logical::Uuid), _) => Primitive::Uuid,
            _ => return None,
        })
    }
}

impl Field {
    /// For each leaf, whether it is a part of a variant.
    pub fn variant_leaves(&self) -> Vec<bool> {
        fn within(node: &Type) -> Vec<bool> {
            match node.is_primitive() || is_variant(node) {
                true => vec![node.is_group(); leaf::leaves(node).len()],
                false => node.get_fields().iter().flat_map(|it| within(it)).collect(),
            }
        }
        within(&self.node)
    }

    /// The same column with plain variants at every depth.
    pub(super) fn unshredded(&self) -> Field {
        let spark_type = self.metadata.spark.as_ref().map_or(&Value::Null, |it| it.data_type());
        let mut origins = Vec::new();
        let node = unshredded(&self.node, spark_type, &mut 0, &mut origins);
        if !origins.contains(&None) {
            return self.clone();
        }
        let Ok(derived) = derive_hints(std::slice::from_ref(&node)) else { return self.clone() };
        let (own, mut origins) = (self.leaf_hints(), origins.into_iter());
        let hint = hint::map_leaves(&derived[0], &mut |leaf| {
            origins.next().flatten().and_then(|at| own.get(at).copied()).unwrap_or(leaf).clone()
        });
        let mut hint = hint.with_metadata(self.hint.metadata().clone());
        if is_variant(&node) {
            hint.set_metadata(hint::descriptive_metadata(&hint));
        }
        Field { node, hint, ..self.clone() }
    }
}

/// `spark_type` tells the variants that Spark 4.0 writes as bare structs. For each leaf of the result,
/// `origins` gets its index in the old column, which `next` counts, unless it is part of a variant.
fn unshredded(
    old: &TypePtr,
    spark_type: &Value,
    next: &mut usize,
    origins: &mut Vec<Option<usize>>,
) -> TypePtr {
    if old.is_primitive() {
        origins.push(Some(*next));
        *next += 1;
        return old.clone();
    }
    let repetition = node::repetition(old);
    if is_variant(old) || (spark_type == "variant" && node::is_struct(old)) {
        origins.extend([None, None]);
        *next += leaf::leaves(old).len();
        let plain = plain_variant(old.name(), repetition);
        return node::identified(&plain, old.name(), node::id(old), plain.get_fields().to_vec());
    }
    let child = |(at, child): (usize, &TypePtr)| {
        let spark_type = match (repetition, old.get_fields().len()) {
            (Repetition::REPEATED, 1) => &spark_type["elementType"],
            (Repetition::REPEATED, _) => &spark_type[if at == 0 { "keyType" } else { "valueType" }],
            _ if node::is_struct(old) => &spark_type["fields"][at]["type"],
            _ => spark_type,
        };
        unshredded(child, spark_type, next, origins)
    };
    let children = old.get_fields().iter().enumerate().map(child).collect();
    node::identified(old, old.name(), node::id(old), children)
}
