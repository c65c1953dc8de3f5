//! What a footer says of the values in each row group, as far as it can be trusted.

use arrow_array::ArrayRef;
use lazyjoin_predicate::Bounds;
use parquet::basic::ColumnOrder;
use parquet::file::metadata::{
    ParquetMetaData, ParquetMetaDataOptions, ParquetMetaDataReader, ParquetStatisticsPolicy,
};

use super::leaf::LeafPlan;
use super::{Input, Result};
use crate::bits::load;
use crate::column::{Column, Values};
use crate::schema::{Number, Operand, Physical};
use crate::shape::Shipped;

/// The footer again, with the statistics of a few columns. A scan does not keep those.
pub(crate) struct Statistics {
    footer: ParquetMetaData,
    plans: Vec<LeafPlan>,
}

impl Input {
    pub fn statistics<'a>(
        &self,
        operands: impl Iterator<Item = &'a Operand>,
    ) -> Result<Statistics> {
        let mut plans = Vec::new();
        for operand in operands {
            plans.extend(self.plan(&Shipped::first_leaf(&operand.field))?);
        }
        let chunks: Vec<_> = plans.iter().map(|plan| plan.chunk).collect();
        let options = ParquetMetaDataOptions::new()
            .with_column_stats_policy(ParquetStatisticsPolicy::skip_except(&chunks))
            .with_size_stats_policy(ParquetStatisticsPolicy::SkipAll);
        let bytes = self.file.read(self.footer_range.clone())?;
        let parse = || ParquetMetaDataReader::decode_metadata_with_options(&bytes, Some(&options));
        // Rows can be read without statistics, so damage to those is no reason to fail.
        let footer = crate::guard::guarded(parse).and_then(Result::ok);
        Ok(Statistics { footer: footer.unwrap_or_else(|| self.footer.clone()), plans })
    }
}

impl Statistics {
    pub fn bounds(&self, group: usize, operand: &Operand) -> Bounds {
        self.stated_bounds(group, operand).unwrap_or(Bounds::UNKNOWN)
    }

    fn stated_bounds(&self, group: usize, operand: &Operand) -> Option<Bounds> {
        let plan = self.plans.iter().find(|plan| plan.name == operand.field.name())?;
        let group = self.footer.row_group(group);
        let stated = group.columns().get(plan.chunk)?.statistics();
        let stated = stated.filter(|_| !plan.stored.is_nested())?;

        // The older fields compare everything as signed, bytes too.
        let is_ordered = match (plan.stored.number, plan.stored.physical) {
            (Some(Number::Int96), _) => false,
            (Some(Number::Signed32 | Number::Signed64), _) => true,
            (_, Physical::Boolean | Physical::Float | Physical::Double) => true,
            _ => !stated.is_min_max_deprecated(),
        } && operand.data_type != lazyjoin_predicate::opaque()
            && self.footer.file_metadata().column_order(plan.chunk) != ColumnOrder::UNKNOWN;
        // Writers leave NaN out of the limits, and it is greater than any number.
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

/// A limit takes the same way as a value, from plain bytes to an array.
fn limit(plain: &[u8], plan: &LeafPlan, operand: &Operand) -> Option<ArrayRef> {
    let (mut stored, word) = (Values::new(plan.stored.kind()), load(plain, 0));
    match plan.stored.physical {
        Physical::Float if f32::from_bits(word as u32).is_nan() => return None,
        Physical::Double if f64::from_bits(word).is_nan() => return None,
        Physical::Fixed(length) if length != plain.len() => return None,
        Physical::Bytes | Physical::Fixed(_) => stored.push_bytes(plain),
        Physical::Int32 | Physical::Float => stored.words.push(word as i32 as u64),
        Physical::Boolean | Physical::Int64 | Physical::Double => stored.words.push(word),
    }
    let column = Column { values: stored, nulls: vec![false] };
    operand.array(&super::converted(column, plan.conversion.as_ref(), &plan.shipped)?, 1)
}
