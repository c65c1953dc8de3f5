//! The ids by which a [rewrite](Rewrite) knows the rows of its target.

use std::collections::BTreeMap;
use std::sync::Arc;

use lazyjoin_model::{Deletes, Rewrite, Schema};
use parquet::basic::{Repetition, Type as Storage};
use parquet::schema::types::Type;
use roaring::RoaringTreemap;

use super::{BATCH_DIVISOR, PAGES_DIVISOR, Split, SplitReader};
use crate::ExecContext;
use crate::input::{FileError, check_size, corrupt, deleted_positions};
use crate::oversized::{OversizedScope, SCANS_AND_JOINS};
use crate::refresh::framed_vector;
use crate::resolved::Shipped;
use crate::schema::{self, Field, SchemaError};

/// How often the size of the marks is checked, in batches.
const CHECK_INTERVAL: u64 = 64;

/// The positions in one list, by the target's files.
pub struct MarkList {
    files: BTreeMap<u32, RoaringTreemap>,
    /// How many ids the list has, with their repeats.
    pub ids: u64,
}

/// The columns of the views of a target.
pub fn with_row_ids(table: &Schema) -> Result<Schema, SchemaError> {
    let mut fields = schema::decode(table)?;
    if let Some(field) = fields.iter().find(|it| it.name().eq_ignore_ascii_case(Rewrite::ROW)) {
        return Err(SchemaError::Reserved { column: field.name().into() });
    }
    fields.push(id_field());
    schema::encode(&fields).map_err(|_| SchemaError::Malformed)
}

impl MarkList {
    pub fn read(list: Split<'_>, context: ExecContext<'_>) -> Result<MarkList, FileError> {
        let ExecContext { memory_bytes, cancelled, .. } = context;
        let _oversized = OversizedScope::open(&SCANS_AND_JOINS, memory_bytes);
        let (columns, mut marks) =
            ([Shipped::whole(&id_field())], MarkList { files: BTreeMap::new(), ids: 0 });
        let (page_bytes, batch_bytes) =
            (memory_bytes / PAGES_DIVISOR, memory_bytes / BATCH_DIVISOR);
        let mut reader =
            SplitReader::open(None, list, &columns, page_bytes, batch_bytes, cancelled)?;
        for number in 0.. {
            let Some((batch, rows)) = reader.next()? else { break };
            let column = &batch.columns[0];
            if context.is_cancelled() {
                return Err(FileError::Cancelled);
            } else if column.nulls[..rows].contains(&true) {
                return Err(corrupt("a marked row has no id"));
            }
            let mut ids = column.values.words[..rows].to_vec();
            ids.sort_unstable();
            let file = |id: u64| (id >> Rewrite::POSITION_BITS) as u32;
            for own in ids.chunk_by(|&a, &b| file(a) == file(b)) {
                let positions = own.iter().map(|id| id % (1 << Rewrite::POSITION_BITS));
                marks.files.entry(file(own[0])).or_default().extend(positions);
            }
            marks.ids += rows as u64;
            if number % CHECK_INTERVAL == 0 {
                let bytes = marks.files.values().map(RoaringTreemap::serialized_size).sum();
                check_size("the positions of the rows that change", bytes)?;
            }
        }
        Ok(marks)
    }

    /// Each file, and how many of its rows are marked.
    pub fn counts(&self) -> Vec<(u32, u64)> {
        self.files.iter().map(|(&file, positions)| (file, positions.len())).collect()
    }

    /// The deletion vector of a file that has these bitmaps already, and the rows in it.
    pub fn take_vector(
        &mut self,
        file: u32,
        dead: &[Deletes],
    ) -> Result<(Vec<u8>, u64), FileError> {
        let dead = deleted_positions(dead)? | self.files.remove(&file).unwrap_or_default();
        let rows = dead.len();
        Ok((framed_vector(dead)?, rows))
    }
}

fn id_field() -> Field {
    let node = Type::primitive_type_builder(Rewrite::ROW, Storage::INT64);
    Field::of(Arc::new(node.with_repetition(Repetition::OPTIONAL).build().expect("it is valid")))
}
