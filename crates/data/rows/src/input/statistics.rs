//! Reads the minimum, maximum and null count of each row group from a footer, so that a predicate
//! can skip row groups. Statistics that the footer's writer is known to get wrong are left out, and
//! [`lazyjoin_predicate::Statistics`] decides what the rest proves.

use arrow_array::ArrayRef;
use lazyjoin_predicate::Bounds;
use parquet::basic::ColumnOrder;
use parquet::file::metadata::ParquetMetaData;

use super::leaf::LeafPlan;
use super::{FileError, Input, Result};
use crate::column::Column;
use crate::resolved::Shipped;
use crate::schema::{Number, Operand, Physical};

/// A second copy of the footer, parsed with the statistics of a predicate's columns. The scan's own
/// copy has none, to save memory.
pub(crate) struct Statistics {
    footer: Option<ParquetMetaData>,
    plans: Vec<LeafPlan>,
}

impl Statistics {
    pub fn read<'a>(
        input: &Input,
        operands: impl Iterator<Item = &'a Operand>,
    ) -> Result<Statistics> {
        let mut plans = Vec::new();
        for operand in operands {
            plans.extend(input.plan(&Shipped::of_operand(operand))?);
        }
        let chunks: Vec<_> = plans.iter().map(|plan| plan.chunk).collect();
        let footer = match input.footer_with_statistics_of(&chunks) {
            // Rows can be read without statistics, so damage to those is no reason to fail.
            Err(FileError::Corrupt(_) | FileError::TooLarge(_)) => None,
            footer => Some(footer?),
        };
        Ok(Statistics { footer, plans })
    }

    /// What is known of an operand's values in a row group.
    pub fn bounds(&self, group: usize, operand: &Operand) -> Bounds {
        self.stated_bounds(group, operand).unwrap_or(Bounds::UNKNOWN)
    }

    fn stated_bounds(&self, group: usize, operand: &Operand) -> Option<Bounds> {
        let plan = self.plans.iter().find(|plan| plan.name == operand.field.name())?;
        let footer = self.footer.as_ref()?;
        let group = footer.row_groups().get(group)?;
        let stated = group.columns().get(plan.chunk)?.statistics();
        let writer = footer.file_metadata().created_by().unwrap_or_default();
        let stated = stated.filter(|_| !plan.stored.is_nested() && !misstates(writer, plan))?;

        // Without a column order, and in the deprecated `min` and `max` fields, everything may have been
        // compared as signed, even bytes.
        let order = footer.file_metadata().column_order(plan.chunk);
        let is_ordered = match (plan.stored.number, plan.stored.physical) {
            _ if order == ColumnOrder::UNKNOWN => false,
            (Some(Number::Int96), _) => false,
            (Some(Number::Signed32 | Number::Signed64), _) => true,
            (_, Physical::Boolean | Physical::Float | Physical::Double) => true,
            _ => order != ColumnOrder::UNDEFINED && !stated.is_min_max_deprecated(),
        } && operand.data_type != lazyjoin_predicate::opaque();
        let limit = |bytes: Option<&[u8]>| limit(bytes.filter(|_| is_ordered)?, plan, operand);
        let statistics = lazyjoin_predicate::Statistics {
            min: limit(stated.min_bytes_opt()),
            max: limit(stated.max_bytes_opt()),
            is_exact: stated.min_is_exact() && stated.max_is_exact(),
            rows: group.num_rows().try_into().ok(),
            nulls: stated.null_count_opt().filter(|&it| it > 0 || counts_every_null(writer)),
            nans: stated.nan_count_opt(),
        };
        Some(statistics.bounds())
    }
}

/// Whether the writer that a footer names can get this column's statistics wrong in a way that does not show.
fn misstates(writer: &str, plan: &LeafPlan) -> bool {
    // Before release 11, Arrow's C++ library takes the bounds of a dictionary array from its first chunk.
    // Earlier ones also count none of its nulls, and compare decimals by their signed bytes.
    let is_old_arrow = writer.starts_with("parquet-cpp version")
        || release(writer, "parquet-cpp-arrow").is_some_and(|it| it < [11, 0]);
    // fastparquet takes a categorical's first and last category for its least and greatest value, and
    // can count nulls that it has not stored.
    writer.starts_with("fastparquet")
        || is_old_arrow && matches!(plan.stored.physical, Physical::Bytes | Physical::Fixed(_))
}

/// Whether a count of no nulls can be believed. A writer that forgets to count states zero, and nothing in the footer
/// contradicts that, so only known writers are believed. Releases of parquet-mr before 1.10 can count too few.
fn counts_every_null(writer: &str) -> bool {
    let since = [("parquet-mr", [1, 10]), ("parquet-cpp-arrow", [6, 0])];
    since.iter().any(|&(name, first)| release(writer, name).is_some_and(|it| it >= first))
        || ["lazyjoin", "parquet-rs", "DuckDB", "Polars"].iter().any(|it| writer.starts_with(it))
}

/// The first two numbers in `NAME version 1.8.1 (build …)`.
fn release(writer: &str, name: &str) -> Option<[u32; 2]> {
    let mut numbers = writer.strip_prefix(name)?.strip_prefix(" version ")?.split('.');
    Some([numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?])
}

/// Converts a minimum or maximum from its `PLAIN` bytes to an array of one value, in the same way
/// as the column's values. Returns `None` if it cannot serve as a bound.
fn limit(plain: &[u8], plan: &LeafPlan, operand: &Operand) -> Option<ArrayRef> {
    if matches!(plan.stored.physical, Physical::Fixed(length) if length != plain.len()) {
        return None;
    }
    let stored = plan.stored.physical.value(plain);
    // Rebasing does not quite keep the order of values, so no early one can be a limit.
    if plan.conversion.as_ref().is_some_and(|it| it.rebases(&stored, stored.words[0])) {
        return None;
    }
    let column = Column { values: stored, nulls: vec![false] };
    operand.array(&super::converted(column, plan.conversion.as_ref(), &plan.shipped)?, 1)
}
