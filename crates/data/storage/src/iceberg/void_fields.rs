//! Format version 1 keeps a dropped partition field in its spec, with the transform `void`. That field's column
//! can then be dropped too, and the crate refuses a default spec whose column is gone.

use iceberg::spec::Schema;
use serde::Deserialize;
use serde_json::Value;

use super::metadata::Members;
use super::unreadable;
use crate::Result;

/// If the default spec has such fields, returns the table's specs with another column as their source. A
/// `void` field is null whatever its source is.
pub(super) fn with_present_sources(table: &Members<'_>) -> Result<Option<Value>> {
    let (schema_id, spec_id): (Value, Value) =
        (table.get("current-schema-id")?, table.get("default-spec-id")?);
    let mut schema = None;
    table.visit("schemas", "schema", |it| {
        if it["schema-id"] == schema_id {
            schema = Some(Schema::deserialize(it).map_err(unreadable)?);
        }
        Ok(())
    })?;
    let Some(schema) = schema else { return Ok(None) };
    let stand_in = schema.as_struct().fields().iter().find(|it| it.field_type.is_primitive());
    let (mut specs, mut is_changed): (Value, _) = (table.get("partition-specs")?, false);
    let default = specs.as_array_mut().into_iter().flatten().find(|it| it["spec-id"] == spec_id);
    for field in default.and_then(|it| it.get_mut("fields")?.as_array_mut()).into_iter().flatten() {
        let source = field["source-id"].as_i64().and_then(|it| schema.field_by_id(it as i32));
        if let (None, Some(stand_in)) = (source, stand_in)
            && field["transform"] == "void"
        {
            (field["source-id"], is_changed) = (stand_in.id.into(), true);
        }
    }
    Ok(is_changed.then_some(specs))
}
