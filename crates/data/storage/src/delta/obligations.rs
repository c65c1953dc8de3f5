//! What a Delta table demands of its readers, and the kernel leaves to its caller. The kernel itself refuses
//! the reader features that it does not know, and tables whose commits a catalog keeps.

use delta_kernel::schema::{DataType, PrimitiveType};
use delta_kernel::table_configuration::TableConfiguration;
use serde_json::Value;

use super::log::unreadable;
use super::unsupported;
use crate::Result;

/// A table that has moved keeps its old log, which then falls behind.
const REDIRECT: &str = "delta.redirect";

pub(super) fn check(table: &TableConfiguration) -> Result<()> {
    let metadata = table.metadata();
    let provider = metadata.format_provider();
    if !provider.eq_ignore_ascii_case("parquet") {
        return Err(unsupported(&format!("the file format `{provider}`")));
    }
    if let Some(name) = metadata.configuration().keys().find(|it| it.starts_with(REDIRECT)) {
        return Err(unsupported(&format!("a redirect to another location (`{name}`)")));
    }
    check_type_changes(&serde_json::to_value(table.logical_schema()).map_err(unreadable)?)
}

/// Fails if a field within this type has had its type changed in a way that the protocol does not list.
fn check_type_changes(json: &Value) -> Result<()> {
    for change in json["metadata"]["delta.typeChanges"].as_array().into_iter().flatten() {
        let [from, to] = [&change["fromType"], &change["toType"]];
        let parsed = |it: &Value| match it.as_str().and_then(|it| it.split_once('(')) {
            // Some writers record a change of a string's length, which changes nothing in its files.
            Some(("char" | "varchar", _)) => Some(DataType::STRING),
            _ => serde_json::from_value(it.clone()).ok(),
        };
        if !parsed(from).zip(parsed(to)).is_some_and(|(from, to)| is_widening(from, to)) {
            let name = json["name"].as_str().unwrap_or_default();
            return Err(unsupported(&format!(
                "a change of `{name}` from {from} to {to} (`delta.typeChanges`)"
            )));
        }
    }
    let fields = json["fields"].as_array().into_iter().flatten();
    let parts = ["type", "elementType", "keyType", "valueType"].map(|part| json.get(part));
    fields.chain(parts.into_iter().flatten()).try_for_each(check_type_changes)
}

fn is_widening(from: DataType, to: DataType) -> bool {
    use PrimitiveType::*;
    let (DataType::Primitive(from), DataType::Primitive(to)) = (from, to) else { return false };
    // The digits before and after the point.
    let digits = |kind: &PrimitiveType| match kind {
        Byte | Short | Integer => Some((10, 0)),
        Long => Some((20, 0)),
        Decimal(it) => Some((it.precision() - it.scale(), it.scale())),
        _ => None,
    };
    match (&from, &to) {
        (Void, _) | (Byte, Short) | (Byte | Short, Integer) | (Byte | Short | Integer, Long) => {
            true
        }
        (Byte | Short | Integer | Float, Double) | (Date, TimestampNtz) => true,
        (_, Decimal(_)) => {
            digits(&from).zip(digits(&to)).is_some_and(|(a, b)| a.0 <= b.0 && a.1 <= b.1)
        }
        _ => from == to,
    }
}
