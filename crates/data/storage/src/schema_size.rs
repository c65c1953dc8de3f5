//! Sizes up the schemas of a Delta or Iceberg table before its library parses them.
//!
//! The size of their JSON says little. Those libraries keep a column's whole path for each column
//! inside it, and a copy of its metadata for each level that it lies in.

use lazyjoin_rows::{COLUMN_BYTES, columns_bytes_max, json_memory_bytes, metadata_bytes_max};
use serde_json::Value;

use crate::steps::hold;

/// How often each part is in memory at once, as measured on a worker.
const NAME_COPIES: usize = 16;
const PATH_COPIES: usize = 4;
const NOTE_COPIES: usize = 6;
/// What an entry of a column's metadata takes in a hash table, besides its key and value.
const ENTRY_BYTES: usize = 180;
/// What a name takes in a path, besides its text.
const STEP_BYTES: usize = 32;
/// This counts a little more for a column than a join does, and should not refuse sooner.
const MARGIN_BYTES: usize = 2 << 20;
const PARTS: [&str; 6] = ["elementType", "keyType", "valueType", "element", "key", "value"];

const TOO_LARGE: &str =
    "its columns, with their names and metadata, need more memory than --memory allows";

/// What a table's schemas take together. Only one of them is turned into the engine's schema at a time.
#[derive(Default)]
pub(crate) struct SchemaSize {
    largest_bytes: usize,
    other_bytes: usize,
    counted_bytes: usize,
}

impl SchemaSize {
    pub fn beside(other_bytes: usize) -> SchemaSize {
        SchemaSize { other_bytes, ..SchemaSize::default() }
    }

    /// Fails unless this schema, in Delta's or Iceberg's JSON, can be held too.
    pub fn add(&mut self, schema: &Value) -> Result<(), &'static str> {
        let mut size = Size::default();
        size.add_members(schema, 0, 0);
        if size.is_malformed {
            return Err("its schema is malformed");
        }
        let earlier_bytes = self.counted_bytes;
        self.largest_bytes = self.largest_bytes.max(size.column_bytes);
        self.other_bytes += PATH_COPIES * size.path_bytes;
        let bytes_max = (columns_bytes_max() + MARGIN_BYTES).min(2 * metadata_bytes_max());
        self.counted_bytes = self.largest_bytes + self.other_bytes;
        match self.counted_bytes <= bytes_max {
            true => hold(self.counted_bytes - earlier_bytes),
            false => Err(TOO_LARGE),
        }
    }
}

#[derive(Default)]
struct Size {
    column_bytes: usize,
    path_bytes: usize,
    is_malformed: bool,
}

impl Size {
    /// `json` is a type, at the end of a path of so many names and bytes.
    fn add_members(&mut self, json: &Value, depth: usize, path_bytes: usize) {
        let fields = json["fields"].as_array().into_iter().flatten().map(|field| {
            // Serde would take a list for a struct, which no writer makes.
            self.is_malformed |= !field.is_object();
            (field["name"].as_str().unwrap_or_default(), field.get("type"), field.get("metadata"))
        });
        let fields = Vec::from_iter(fields);
        self.is_malformed |= json.is_array();
        let parts = PARTS.into_iter().filter_map(|it| Some((it, Some(json.get(it)?), None)));
        for (name, inner, notes) in fields.into_iter().chain(parts) {
            let notes = notes.and_then(Value::as_object).into_iter().flatten();
            let note_bytes = |(key, value): (&String, &Value)| {
                ENTRY_BYTES + key.len() + json_memory_bytes(value.to_string().as_bytes())
            };
            let notes_bytes = (NOTE_COPIES + depth) * notes.map(note_bytes).sum::<usize>();
            self.column_bytes += COLUMN_BYTES + NAME_COPIES * name.len() + notes_bytes;
            self.column_bytes += PATH_COPIES * STEP_BYTES * depth;
            let path_bytes = path_bytes + name.len();
            self.path_bytes += path_bytes;
            inner.inspect(|inner| self.add_members(inner, depth + 1, path_bytes));
        }
    }
}
