//! Reads the minimum, maximum and null count of each row group from a footer, so that a predicate
//! can skip row groups. Statistics that writers are known to get wrong are ignored.

use arrow_array::ArrayRef;
use lazyjoin_predicate::Bounds;
use parquet::basic::ColumnOrder;
use parquet::file::metadata::ParquetMetaData;

use super::leaf::LeafPlan;
use super::{FileError, Input, Result};
use crate::bits::load;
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
        // fastparquet takes a categorical's first and last category for its least and greatest value, and
        // can count nulls that it has not stored.
        let is_fastparquet = |writer: &str| writer.starts_with("fastparquet");
        let footer =
            footer.filter(|it| !it.file_metadata().created_by().is_some_and(is_fastparquet));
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
        let stated = stated.filter(|_| !plan.stored.is_nested())?;

        // The deprecated `min` and `max` fields compare everything as signed, even bytes, so they
        // hold only for signed types.
        let is_ordered = match (plan.stored.number, plan.stored.physical) {
            (Some(Number::Int96), _) => false,
            (Some(Number::Signed32 | Number::Signed64), _) => true,
            (_, Physical::Boolean | Physical::Float | Physical::Double) => true,
            _ => !stated.is_min_max_deprecated(),
        } && operand.data_type != lazyjoin_predicate::opaque()
            && footer.file_metadata().column_order(plan.chunk) != ColumnOrder::UNKNOWN;
        // Writers leave NaN out of the minimum and maximum, but in SQL it is greater than any
        // number.
        let may_be_nan = operand.data_type.is_floating() && stated.nan_count_opt() != Some(0);
        let limit = |bytes: Option<&[u8]>| limit(bytes.filter(|_| is_ordered)?, plan, operand);
        Some(Bounds {
            least: limit(stated.min_bytes_opt()),
            greatest: limit(stated.max_bytes_opt().filter(|_| !may_be_nan)),
            may_be_null: stated.null_count_opt() != Some(0),
            may_be_present: stated.null_count_opt() != Some(group.num_rows() as u64),
        })
    }
}

/// Converts a minimum or maximum from its `PLAIN` bytes to an array of one value, in the same way
/// as the column's values. Returns `None` if it cannot serve as a bound.
fn limit(plain: &[u8], plan: &LeafPlan, operand: &Operand) -> Option<ArrayRef> {
    let (stored, word) = (plan.stored.physical.value(plain), load(plain, 0));
    match plan.stored.physical {
        Physical::Float if f32::from_bits(word as u32).is_nan() => return None,
        Physical::Double if f64::from_bits(word).is_nan() => return None,
        Physical::Fixed(length) if length != plain.len() => return None,
        _ => {}
    }
    // Rebasing does not quite keep the order of values, so no early one can be a limit.
    if plan.conversion.as_ref().is_some_and(|it| it.rebases(&stored, stored.words[0])) {
        return None;
    }
    let column = Column { values: stored, nulls: vec![false] };
    operand.array(&super::converted(column, plan.conversion.as_ref(), &plan.shipped)?, 1)
}
