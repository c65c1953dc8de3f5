//! A reader must ignore a transform that it does not know, in a partition spec or a sort order. The crate
//! refuses the whole table, unless the transform is called `unknown`.

use iceberg::spec::Transform;
use serde_json::Value;

/// Renames such transforms in a list of specs or of orders. Returns the name that one of them had.
pub(super) fn rename(list: &mut Value) -> Option<String> {
    let items = list.as_array_mut().into_iter().flatten();
    let mut found = None;
    for field in items.filter_map(|it| it.get_mut("fields")?.as_array_mut()).flatten() {
        let Some(name) = field["transform"].as_str() else { continue };
        if name.parse::<Transform>().is_err() {
            found = Some(name.to_owned());
            field["transform"] = "unknown".into();
            // A transform of several columns names them in a list.
            if field["source-id"].is_null() {
                field["source-id"] = field["source-ids"][0].clone();
            }
        }
    }
    found
}
