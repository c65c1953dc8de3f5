//! Finds the rows of a file that pass a predicate, for a reader that decodes them in its own way.
//!
//! It uses the scan's own reader, so a filter means the same in `cat` as in a join.

use std::rc::Rc;
use std::sync::atomic::AtomicBool;

use lazyjoin_model::{Deletes, Part, PartitionValues, Schema, Side, SplitId};
use lazyjoin_predicate::{Bounds, Predicate, Syntax};
use roaring::RoaringTreemap;

use super::{BATCH_DIVISOR, PAGES_DIVISOR, Split, SplitReader};
use crate::input::{FileError, Origin, Remote};
use crate::oversized::{OversizedScope, SCANS_AND_JOINS};
use crate::resolved::{Condition, Scope};
use crate::{page_spiller_in_memory, schema};

const MEMORY_BYTES: usize = 32 << 20;

pub struct RowFilter(Condition);

impl RowFilter {
    /// Fails with the reason why `text` is no predicate over this table.
    pub fn bind(table: &Schema, text: &str) -> Result<RowFilter, String> {
        let fields = schema::decode(table).map_err(|error| error.to_string())?;
        let scope = Scope::new(&fields);
        let predicate = Syntax::parse(text).and_then(|it| Predicate::bind(&it, scope.types()));
        let predicate = predicate.map_err(|error| error.to_string())?;
        let operands = scope.operands(predicate.operand_paths());
        Ok(RowFilter(Condition { predicate, operands }))
    }

    pub fn reads_column(&self, name: &str) -> bool {
        self.0.operands.iter().any(|it| it.field.name() == name)
    }

    /// Whether a file in these folders can have a row that passes.
    pub fn may_match(&self, partition_values: &PartitionValues) -> bool {
        self.0.may_hold(partition_values, |_| Bounds::UNKNOWN)
    }

    /// The positions of the rows that pass, and are not in the bitmaps `deletes`. It reads only the
    /// predicate's columns, of the row groups that their statistics do not rule out.
    pub fn matching_rows(
        &self,
        file: &Rc<dyn Remote>,
        partition_values: &PartitionValues,
        deletes: &[Deletes],
    ) -> Result<RoaringTreemap, FileError> {
        let _oversized = OversizedScope::open(&SCANS_AND_JOINS, MEMORY_BYTES);
        let split = Split {
            id: SplitId { side: Side::Left, index: 0 },
            origin: Origin::Remote(file),
            part: Part { index: 0, count: 1 },
            partition_values,
            deletes,
            page_spiller: &page_spiller_in_memory(),
            test: None,
            guide: None,
            is_result: false,
        };
        let (page_bytes, batch_bytes) =
            (MEMORY_BYTES / PAGES_DIVISOR, MEMORY_BYTES / BATCH_DIVISOR);
        let never = AtomicBool::new(false);
        let mut reader =
            SplitReader::open(Some(&self.0), split, &[], page_bytes, batch_bytes, &never)?;
        reader.passed = Some(RoaringTreemap::new());
        while reader.next()?.is_some() {}
        Ok(reader.passed.unwrap_or_default())
    }
}
