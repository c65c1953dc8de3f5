//! A struct, list or map as a join key.
//!
//! Two such values are equal exactly if each leaf has the same entries (`schema::leaf`), once both sides
//! have the same levels and types. So each leaf is a key of its own. As in DuckDB, nulls inside the value
//! equal each other, and the members of structs are matched by name.

use lazyjoin_model::{JoinType, Side, Sides};
use parquet::basic::{LogicalType, Repetition};
use parquet::schema::types::TypePtr;

use super::key::{Cast, Unjoinable, common_key};
use super::{Field, Leaf, Physical, leaf, node};

/// One leaf of one side, as it is shipped.
pub struct KeyLeaf {
    /// Among the leaves of its column.
    pub position: usize,
    pub leaf: Leaf,
    pub cast: Cast,
}

pub fn key_leaves(columns: Sides<&Field>) -> Result<Vec<Sides<KeyLeaf>>, Unjoinable> {
    let stated = columns.map(|it| it.metadata.spark.as_ref());
    if [stated.left, stated.right]
        .iter()
        .flatten()
        .any(|it| it.is_collated() || it.has_collated_member())
    {
        return Err(Unjoinable::Collated);
    } else if [columns.left, columns.right].iter().any(|it| it.metadata.type_text().is_some()) {
        return Err(Unjoinable::Mismatch);
    }
    let (mut pairs, hints, leaves) =
        (Vec::new(), columns.map(|it| it.leaf_hints()), columns.map(|it| it.leaves()));
    pair_leaves(columns.map(|it| (&it.node, 0)), &mut pairs).ok_or(Unjoinable::Nested)?;
    let shipped = |pair: Placed<'_>| {
        let own = Sides::from_fn(|side| &leaves[side][pair[side].1]);
        let flat = Sides::from_fn(|side| Field {
            hint: hints[side][pair[side].1].clone(),
            ..Field::of(node::relabel(pair[side].0, "key", Repetition::OPTIONAL))
        });
        let is_float = |it: &Leaf| matches!(it.physical, Physical::Float | Physical::Double);
        let (common, casts) = match is_float(own.left) && is_float(own.right) {
            true => (
                Leaf { physical: Physical::Double, ..own.left.clone() },
                Sides::from_fn(|_| Cast::UNSCALED),
            ),
            // No side's values may be dropped, since a null would match.
            false => common_key(Sides::from_fn(|side| &flat[side]), JoinType::Full)
                .map(|it| (Leaf::of(&it.0.node), it.1))?,
        };
        let optional =
            |&it: &Repetition| if it == Repetition::REQUIRED { Repetition::OPTIONAL } else { it };
        Ok(Sides::from_fn(|side: Side| {
            let (path, char_length) =
                (own[side].path.iter().map(optional).collect(), own[side].char_length);
            KeyLeaf {
                position: pair[side].1,
                leaf: Leaf { path, char_length, ..common.clone() },
                cast: casts[side],
            }
        }))
    };
    pairs.into_iter().map(shipped).collect()
}

/// A node of each side, with the position of its first leaf.
type Placed<'a> = Sides<(&'a TypePtr, usize)>;

/// Returns `None` unless both have the same shape.
fn pair_leaves<'a>(nodes: Placed<'a>, pairs: &mut Vec<Placed<'a>>) -> Option<()> {
    let (left, right) = (nodes.left.0, nodes.right.0);
    if left.is_primitive() && right.is_primitive() {
        pairs.push(nodes);
        return Some(());
    }
    let is_alike =
        node::are_alike_groups(left, right) && left.get_fields().len() == right.get_fields().len();
    let is_known =
        matches!(node::logical_type(left), None | Some(LogicalType::List | LogicalType::Map));
    (is_alike && is_known).then_some(())?;
    let mut children = nodes.map(|&(group, first)| {
        let placed = |next: &mut usize, it: &'a TypePtr| {
            Some((it, std::mem::replace(next, *next + leaf::leaves(it).len())))
        };
        Vec::from_iter(group.get_fields().iter().scan(first, placed))
    });
    if node::is_struct(left) {
        let name = |it: &(&TypePtr, usize)| it.0.name().to_lowercase();
        Side::BOTH.into_iter().for_each(|side| children[side].sort_by_cached_key(name));
        children.left.iter().map(name).eq(children.right.iter().map(name)).then_some(())?;
    }
    children
        .left
        .into_iter()
        .zip(children.right)
        .try_for_each(|(left, right)| pair_leaves(Sides { left, right }, pairs))
}
