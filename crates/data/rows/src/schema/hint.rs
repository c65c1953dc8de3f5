//! Arrow *hints*: the fields of the Arrow schema that pyarrow, Polars and others embed in a Parquet
//! footer, as a Base64 IPC message under the key `ARROW:schema`.

use std::sync::Arc;

use arrow_schema::{DataType, Field as Hint, FieldRef, Metadata, Schema};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use parquet::arrow::{ARROW_SCHEMA_META_KEY, encode_arrow_schema};
use parquet::file::metadata::KeyValue;

use super::categories::{POLARS_ENUM_KEY, enum_of_both, is_polars_key};
use super::{find_value, int128};

/// The continuation marker and the length, which come before an IPC message.
const PREFIX_BYTES: usize = 8;

/// The Arrow schema in a footer's key-value metadata, exactly as the writer gave it, so that
/// readers see the same types in the result as in the input.
pub fn stored(pairs: &[KeyValue]) -> Option<Schema> {
    let bytes = BASE64_STANDARD.decode(find_value(pairs, ARROW_SCHEMA_META_KEY)?).ok()?;
    let message = if bytes.starts_with(&[0xff; 4]) { bytes.get(PREFIX_BYTES..)? } else { &bytes };
    int128::parse(message.to_vec())
}

/// Encodes hints as a footer's `ARROW:schema` pair. pyarrow takes a file's metadata from its Arrow
/// schema if it has one, so `documents` go in there too.
pub fn encode(hints: &[Hint], documents: &[(String, String)]) -> KeyValue {
    let narrowed = Vec::from_iter(hints.iter().map(int128::narrowed));
    let schema = Schema::new_with_metadata(narrowed, Metadata::from_iter(documents.to_vec()));
    let mut bytes = BASE64_STANDARD.decode(encode_arrow_schema(&schema)).expect("it is Base64");
    int128::widen(&mut bytes[PREFIX_BYTES..], hints);
    KeyValue::new(ARROW_SCHEMA_META_KEY.to_owned(), BASE64_STANDARD.encode(bytes))
}

/// A hint for the values of both, if they differ only in Arrow's physical layout, as `Utf8` and
/// `LargeUtf8` do. The simplest layout is then chosen.
///
/// Metadata that defines the column's type is kept only if it holds for the values of both. For other
/// metadata, `ours` wins.
pub fn unify(ours: &Hint, theirs: &Hint) -> Option<Hint> {
    let is_alike = is_ordered(ours) == is_ordered(theirs)
        && int128::name(ours) == int128::name(theirs)
        && extensions_agree(ours, theirs);
    let data_type = unify_types(ours.data_type(), theirs.data_type()).filter(|_| is_alike)?;
    let mut metadata = descriptive_metadata(theirs);
    metadata.extend(descriptive_metadata(ours));
    for (key, own) in ours.metadata().iter().filter(|(key, _)| is_type_key(key)) {
        let shared = match theirs.metadata().get(key) {
            None => continue,
            Some(other) if other == own => own.as_str(),
            Some(other) if key == POLARS_ENUM_KEY => enum_of_both(own, other)?,
            Some(_) => return None,
        };
        metadata.insert(key.clone(), shared.to_owned());
    }
    if !matches!(data_type, DataType::Dictionary(..)) {
        metadata.retain(|key, _| !is_polars_key(key));
    }
    let hint = ours.clone().with_data_type(data_type).with_metadata(metadata);
    Some(hint.with_nullable(ours.is_nullable() || theirs.is_nullable()))
}

/// `ours`, with nulls allowed wherever `theirs` allows them.
pub fn allowing_nulls_of(ours: &Hint, theirs: &Hint) -> Hint {
    let mut others = children(theirs.data_type()).iter();
    let data_type = map_children(ours.data_type(), &mut |own| {
        others.next().map_or_else(|| own.clone(), |other| allowing_nulls_of(own, other))
    });
    ours.clone().with_data_type(data_type).with_nullable(ours.is_nullable() || theirs.is_nullable())
}

/// Whether readers give both one type, but for where it allows nulls, and the width of its codes.
pub fn have_same_type(ours: &Hint, theirs: &Hint) -> bool {
    let defining = |it: &Hint| {
        let mut metadata = it.metadata().clone();
        metadata.retain(|key, _| is_type_key(key));
        let data_type = match it.data_type() {
            DataType::Dictionary(_, values) => {
                DataType::Dictionary(DataType::Null.into(), values.clone())
            }
            other => map_children(other, &mut |_| Hint::new("", DataType::Null, true)),
        };
        (data_type, is_ordered(it), metadata)
    };
    let mut parts = children(ours.data_type()).iter().zip(children(theirs.data_type()));
    defining(ours) == defining(theirs) && parts.all(|(ours, theirs)| have_same_type(ours, theirs))
}

pub fn list_lengths(hint: &Hint) -> Vec<Vec<Option<usize>>> {
    let own = match hint.data_type() {
        DataType::FixedSizeList(_, length) => vec![Some(*length as usize)],
        other if matches!(other, DataType::Map(..)) || element(other).is_some() => vec![None],
        _ => Vec::new(),
    };
    match children(hint.data_type()) {
        [] => vec![own],
        parts => parts
            .iter()
            .flat_map(|it| list_lengths(it))
            .map(|it| [&own[..], &it].concat())
            .collect(),
    }
}

/// Whether equal stored values mean the same under the extension types of both.
///
/// A value that has no extension type can stand beside one that has, unless that type gives it a unit:
/// a month and a day of pandas are both integers that are counted from 1970.
pub fn extensions_agree(ours: &Hint, theirs: &Hint) -> bool {
    let [own, other] = [ours, theirs]
        .map(|it| Some((it.extension_type_name()?, it.extension_type_metadata().unwrap_or(""))));
    match (own, other) {
        (Some((name, _)), None) | (None, Some((name, _))) => {
            !name.starts_with("pandas.") && !value_type(ours.data_type()).is_integer()
        }
        _ => own == other,
    }
}

/// The metadata that would still hold if the column had another type.
pub fn descriptive_metadata(hint: &Hint) -> Metadata {
    let mut metadata = hint.metadata().clone();
    metadata.retain(|key, _| !is_type_key(key));
    metadata
}

/// Arrow's extension types, and the types that Polars adds to Arrow's.
fn is_type_key(key: &str) -> bool {
    key.starts_with("ARROW:extension:") || key.starts_with("_PL_")
}

pub fn is_ordered(hint: &Hint) -> bool {
    hint.dict_is_ordered() == Some(true)
}

/// How many values a dictionary with codes of this type can have.
pub fn capacity(codes: &DataType) -> u64 {
    let bits = 8 * codes.primitive_width().unwrap_or(0) as u32;
    2u64.saturating_pow(bits.saturating_sub(codes.is_signed_integer().into()))
}

/// The hints of the column's leaves, in the order in which Parquet stores those.
pub fn leaves(hint: &Hint) -> Vec<&Hint> {
    match children(hint.data_type()) {
        [] => vec![hint],
        children => children.iter().flat_map(|child| leaves(child)).collect(),
    }
}

/// Rebuilds a hint with `change` applied to each of its leaves.
pub fn map_leaves(hint: &Hint, change: &mut dyn FnMut(&Hint) -> Hint) -> Hint {
    if children(hint.data_type()).is_empty() {
        return change(hint);
    }
    hint.clone().with_data_type(map_children(hint.data_type(), &mut |it| map_leaves(it, change)))
}

/// Rebuilds a nested type with `change` applied to each of its direct children.
pub fn map_children(data_type: &DataType, change: &mut dyn FnMut(&Hint) -> Hint) -> DataType {
    use DataType::*;
    let mut changed = |child: &FieldRef| Arc::new(change(child));
    match data_type {
        Struct(members) => Struct(members.iter().map(changed).collect()),
        Map(entries, sorted) => Map(changed(entries), *sorted),
        RunEndEncoded(ends, values) => RunEndEncoded(ends.clone(), changed(values)),
        List(it) => List(changed(it)),
        LargeList(it) => LargeList(changed(it)),
        ListView(it) => ListView(changed(it)),
        LargeListView(it) => LargeListView(changed(it)),
        FixedSizeList(it, size) => FixedSizeList(changed(it), *size),
        leaf => leaf.clone(),
    }
}

pub fn children(data_type: &DataType) -> &[FieldRef] {
    match data_type {
        DataType::Struct(members) => members,
        DataType::Map(child, _) | DataType::RunEndEncoded(_, child) => std::slice::from_ref(child),
        other => element(other).map_or(&[], std::slice::from_ref),
    }
}

/// The type without any dictionary or run-end encoding around it.
pub fn value_type(data_type: &DataType) -> &DataType {
    match data_type {
        DataType::Dictionary(_, values) => value_type(values),
        DataType::RunEndEncoded(_, values) => value_type(values.data_type()),
        plain => plain,
    }
}

fn unify_types(ours: &DataType, theirs: &DataType) -> Option<DataType> {
    use DataType::*;
    // Types that compare equal may still differ in whether a dictionary inside them is ordered.
    if ours == theirs
        && children(ours)
            .iter()
            .flat_map(|it| leaves(it))
            .map(is_ordered)
            .eq(children(theirs).iter().flat_map(|it| leaves(it)).map(is_ordered))
    {
        return Some(ours.clone());
    }
    if let (Dictionary(a, ours), Dictionary(b, theirs)) = (ours, theirs) {
        let codes = if capacity(a) < capacity(b) { b } else { a };
        return Some(Dictionary(codes.clone(), Box::new(unify_types(ours, theirs)?)));
    }
    let both = |ours: &FieldRef, theirs: &FieldRef| unify(ours, theirs).map(Arc::new);
    Some(match (value_type(ours), value_type(theirs)) {
        (ours, theirs) if ours == theirs && children(ours).is_empty() => ours.clone(),
        (Utf8 | LargeUtf8 | Utf8View, Utf8 | LargeUtf8 | Utf8View) => Utf8,
        (Binary | LargeBinary | BinaryView, Binary | LargeBinary | BinaryView) => Binary,
        (Timestamp(ours, Some(_)), Timestamp(theirs, Some(_))) if ours == theirs => {
            Timestamp(*ours, Some("UTC".into()))
        }
        (Struct(ours), Struct(theirs)) if ours.len() == theirs.len() => {
            Struct(ours.iter().zip(theirs).map(|(a, b)| both(a, b)).collect::<Option<_>>()?)
        }
        (Map(ours, sorted), Map(theirs, also)) => Map(both(ours, theirs)?, *sorted && *also),
        (LargeList(ours), LargeList(theirs)) => LargeList(both(ours, theirs)?),
        (FixedSizeList(ours, size), FixedSizeList(theirs, also)) if size == also => {
            FixedSizeList(both(ours, theirs)?, *size)
        }
        (ours, theirs) => match (decimal(ours), decimal(theirs)) {
            (Some((precision, scale)), theirs) if theirs == Some((precision, scale)) => {
                Decimal128(precision, scale)
            }
            _ => List(both(element(ours)?, element(theirs)?)?),
        },
    })
}

/// The precision and scale of a decimal of any width.
fn decimal(data_type: &DataType) -> Option<(u8, i8)> {
    use DataType::*;
    match *data_type {
        Decimal32(p, s) | Decimal64(p, s) | Decimal128(p, s) | Decimal256(p, s) => Some((p, s)),
        _ => None,
    }
}

/// The element field of any of Arrow's list types.
pub fn element(data_type: &DataType) -> Option<&FieldRef> {
    use DataType::*;
    match data_type {
        List(it) | LargeList(it) | ListView(it) | LargeListView(it) | FixedSizeList(it, _) => {
            Some(it)
        }
        _ => None,
    }
}
