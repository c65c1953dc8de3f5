//! What the names of a Delta or Iceberg table's columns stand for. Another writer can give a name to another column.

use lazyjoin_model::Schema;
use parquet::schema::types::Type;

use super::{SchemaError, StoredAs, decode};

/// A column, or a part of one at any depth.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct ColumnIdentity {
    /// The names that lead to it, with dots between them.
    pub path: String,
    stored_name: String,
    field_id: Option<i32>,
    /// Whether it is other than null in the files that lack it.
    pub has_default: bool,
}

/// In the order of the schema. Columns that no table format has declared have none.
pub fn column_identities(schema: &Schema) -> Result<Vec<ColumnIdentity>, SchemaError> {
    let mut all = Vec::new();
    for field in decode(schema)? {
        if let Some(stored_as) = &field.metadata.stored_as {
            add(field.name().to_owned(), &field.node, stored_as, &mut all);
        }
    }
    Ok(all)
}

fn add(path: String, node: &Type, stored_as: &StoredAs, all: &mut Vec<ColumnIdentity>) {
    let StoredAs { name, field_id, default, children, .. } = stored_as;
    let (stored_name, has_default) = (name.clone(), default.is_some());
    all.push(ColumnIdentity { path: path.clone(), stored_name, field_id: *field_id, has_default });
    if node.is_group() {
        for (child, stored_as) in node.get_fields().iter().zip(children) {
            add(format!("{path}.{}", child.name()), child, stored_as, all);
        }
    }
}
