//! The Arrow types that some writers store beside the Parquet schema.

use std::sync::Arc;

use arrow_schema::{DataType, Field as Hint, FieldRef, Schema};
use base64::Engine;
use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::file::metadata::KeyValue;

/// The hints exactly as the writer gave them, so that every reader makes of the result what it
/// makes of the input.
pub fn stored(pairs: &[KeyValue]) -> Option<Schema> {
    let pair = pairs.iter().find(|pair| pair.key == ARROW_SCHEMA_META_KEY)?;
    let bytes = base64::prelude::BASE64_STANDARD.decode(pair.value.as_ref()?).ok()?;
    let message = if bytes.starts_with(&[0xff; 4]) { bytes.get(8..)? } else { &bytes };
    arrow_ipc::convert::try_schema_from_flatbuffer_bytes(message).ok()
}

/// A hint for the values of both, if they differ only in layout. The plain layout settles a dispute.
pub fn unify(ours: &Hint, theirs: &Hint) -> Option<Hint> {
    let hint = ours.clone().with_data_type(unify_types(ours.data_type(), theirs.data_type())?);
    Some(hint.with_nullable(ours.is_nullable() || theirs.is_nullable()))
}

pub fn value_type(data_type: &DataType) -> &DataType {
    match data_type {
        DataType::Dictionary(_, values) => value_type(values),
        DataType::RunEndEncoded(_, values) => value_type(values.data_type()),
        plain => plain,
    }
}

pub fn has_dictionary(data_type: &DataType) -> bool {
    match data_type {
        DataType::Dictionary(..) => true,
        DataType::Struct(members) => members.iter().any(|it| has_dictionary(it.data_type())),
        DataType::Map(entries, _) => has_dictionary(entries.data_type()),
        other => element(other).is_some_and(|element| has_dictionary(element.data_type())),
    }
}

fn unify_types(ours: &DataType, theirs: &DataType) -> Option<DataType> {
    use DataType::*;
    if ours == theirs {
        return Some(ours.clone());
    }
    let both = |ours: &FieldRef, theirs: &FieldRef| unify(ours, theirs).map(Arc::new);
    Some(match (value_type(ours), value_type(theirs)) {
        (ours, theirs) if ours == theirs => ours.clone(),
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

fn decimal(data_type: &DataType) -> Option<(u8, i8)> {
    use DataType::*;
    match *data_type {
        Decimal32(p, s) | Decimal64(p, s) | Decimal128(p, s) | Decimal256(p, s) => Some((p, s)),
        _ => None,
    }
}

pub fn element(data_type: &DataType) -> Option<&FieldRef> {
    use DataType::*;
    match data_type {
        List(it) | LargeList(it) | ListView(it) | LargeListView(it) | FixedSizeList(it, _) => {
            Some(it)
        }
        _ => None,
    }
}
