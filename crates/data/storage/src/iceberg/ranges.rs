//! What a manifest's entry, or its summary in the manifest list, says about the values of a column.
//!
//! Iceberg's own libraries project a predicate through each partition transform. Here the reverse is
//! done, so that the engine's one predicate language serves for everything: the partition `day(ts)`
//! of 2 January becomes the knowledge that `ts` lies between that day's first and last microsecond.

use std::cmp::Ordering;

use arrow_array::ArrayRef;
use chrono::{Months, NaiveDate, NaiveTime};
use iceberg::spec::{
    DataFile, Datum, FieldSummary, Literal, ManifestEntry, PartitionField, PartitionSpec,
    PrimitiveLiteral, PrimitiveType, Transform,
};
use lazyjoin_predicate::{Bounds, Statistics};

use super::metadata::Metadata;
use super::values;

const DAY_SECONDS: i64 = 86_400;

/// A primitive column of a table, or a member of its structs.
#[derive(Clone)]
pub(super) struct Column {
    pub id: i32,
    pub kind: PrimitiveType,
    pub is_nested: bool,
}

/// Bounds on some values. They need not be values that occur. NaN counts as the greatest float.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Range {
    pub least: Option<PrimitiveLiteral>,
    pub greatest: Option<PrimitiveLiteral>,
    pub may_be_null: bool,
    pub may_be_present: bool,
}

impl Column {
    /// From the file's statistics and its partition.
    pub fn range_in(
        &self,
        entry: &ManifestEntry,
        spec: &PartitionSpec,
        metadata: &Metadata,
    ) -> Range {
        let (id, file) = (&self.id, entry.data_file());
        let bound = |stated: Option<&Datum>| values::array(stated?.literal(), &self.kind);
        // An imported file's counts were copied from its footer, whose writer may count too few.
        let is_counted = || !metadata.has_imports() || metadata.is_written_by_its_commit(entry);
        let nulls = file.null_value_counts().get(id).copied().filter(|&it| it > 0 || is_counted());
        let statistics = Statistics {
            min: bound(file.lower_bounds().get(id)),
            max: bound(file.upper_bounds().get(id)),
            is_exact: false,
            rows: Some(file.record_count()),
            // Writers disagree on whether a member of a null struct counts as a null.
            nulls: nulls.filter(|_| !self.is_nested),
            nans: file.nan_value_counts().get(id).copied(),
        };
        let stated = Range::proven_by(statistics, &self.kind);
        let partition = file.partition().iter().map(Range::exactly);
        // Where there are counts, they tell as much.
        let is_vouched_for =
            || !file.value_counts().contains_key(id) && metadata.is_written_by_its_commit(entry);
        stated.and(match is_stored(file, *id) && !is_vouched_for() {
            true => self.stored_range_by(spec, partition),
            false => self.range_by(spec, partition),
        })
    }

    /// As [`Column::range_by`], for files that may store the column. pyiceberg's `add_files` takes a
    /// partition from the footer's minimum and maximum, which leave out nulls and NaN, and states null if
    /// there are none. That is the only bucket that it ever states.
    pub fn stored_range_by(
        &self,
        spec: &PartitionSpec,
        partition: impl Iterator<Item = Range>,
    ) -> Range {
        let loosened = |(field, range): (&PartitionField, Range)| match field.transform {
            _ if range.may_be_null => Range::UNKNOWN,
            Transform::Bucket(_) => range,
            _ if self.is_float() => Range { greatest: None, may_be_null: true, ..range },
            _ => Range { may_be_null: true, ..range },
        };
        self.range_by(spec, spec.fields().iter().zip(partition).map(loosened))
    }

    /// From the range of each of a spec's partition values.
    pub fn range_by(&self, spec: &PartitionSpec, partition: impl Iterator<Item = Range>) -> Range {
        let own = spec.fields().iter().zip(partition).filter(|(it, _)| it.source_id == self.id);
        own.fold(Range::UNKNOWN, |all, (field, range)| all.and(self.before(field.transform, range)))
    }

    /// The range of the values that `transform` maps into `after`.
    fn before(&self, transform: Transform, after: Range) -> Range {
        let Range { least, greatest, may_be_null, may_be_present } = after.before_rounding();
        let (least, greatest) = match transform {
            Transform::Void | Transform::Unknown => return Range::UNKNOWN,
            Transform::Bucket(_) => (None, None),
            Transform::Identity => (least, greatest),
            // Truncating the least integers wraps around to the greatest.
            Transform::Truncate(width)
                if greatest.as_ref().is_some_and(|it| may_have_wrapped(it, width)) =>
            {
                (None, None)
            }
            Transform::Truncate(width) => (least, greatest.and_then(|it| truncated_max(it, width))),
            Transform::Year | Transform::Month | Transform::Day | Transform::Hour => {
                let ordinal = |it| {
                    if let Some(PrimitiveLiteral::Int(it)) = it {
                        Some(i64::from(it))
                    } else {
                        None
                    }
                };
                // Early releases of Iceberg rounded times before 1970 up instead of down.
                let first = ordinal(least).map(|it| if it <= 0 { it - 1 } else { it });
                let start = |ordinal| self.start_of(transform, ordinal);
                let last = ordinal(greatest).and_then(|it| start(it + 1)).map(|it| it - 1);
                (
                    first.and_then(start).and_then(|it| self.time(it)),
                    last.and_then(|it| self.time(it)),
                )
            }
        };
        let usable = |bound: Option<PrimitiveLiteral>| bound.filter(|it| self.is_bound(it));
        Range { least: usable(least), greatest: usable(greatest), may_be_null, may_be_present }
    }

    /// When the year, month, day or hour with this number since 1970 begins, in the column's unit.
    fn start_of(&self, transform: Transform, ordinal: i64) -> Option<i64> {
        let of_month = |months: i64| {
            let since_year_0 = Months::new((1970 * 12 + months).try_into().ok()?);
            let date = NaiveDate::from_ymd_opt(0, 1, 1)?.checked_add_months(since_year_0)?;
            Some(date.and_time(NaiveTime::MIN).and_utc().timestamp())
        };
        let seconds = match transform {
            Transform::Year => of_month(12 * ordinal)?,
            Transform::Month => of_month(ordinal)?,
            Transform::Day => ordinal * DAY_SECONDS,
            _ => ordinal * 3600,
        };
        match self.kind {
            PrimitiveType::Date => Some(seconds.div_euclid(DAY_SECONDS)),
            PrimitiveType::Timestamp | PrimitiveType::Timestamptz => seconds.checked_mul(1_000_000),
            _ => seconds.checked_mul(1_000_000_000),
        }
    }

    fn time(&self, units: i64) -> Option<PrimitiveLiteral> {
        match self.kind {
            PrimitiveType::Date => units.try_into().ok().map(PrimitiveLiteral::Int),
            _ => Some(PrimitiveLiteral::Long(units)),
        }
    }

    /// Writers disagree on the order of UUIDs.
    fn is_bound(&self, literal: &PrimitiveLiteral) -> bool {
        self.kind.compatible(literal) && !literal.is_nan() && self.kind != PrimitiveType::Uuid
    }

    fn is_float(&self) -> bool {
        matches!(self.kind, PrimitiveType::Float | PrimitiveType::Double)
    }
}

impl Range {
    pub const UNKNOWN: Range =
        Range { least: None, greatest: None, may_be_null: true, may_be_present: true };

    /// Of one partition value.
    pub fn exactly(value: Option<&Literal>) -> Range {
        let bound = value.and_then(Literal::as_primitive_literal);
        let (may_be_null, may_be_present) = (value.is_none(), value.is_some());
        Range { least: bound.clone(), greatest: bound, may_be_null, may_be_present }
    }

    /// Of one partition value over a whole manifest.
    pub fn of_summary(summary: &FieldSummary, kind: &Option<PrimitiveType>) -> Range {
        let Some(kind) = kind else { return Range::UNKNOWN };
        let bound = |bytes: Option<&[u8]>| {
            values::array(Datum::try_from_bytes(bytes?, kind.clone()).ok()?.literal(), kind)
        };
        let statistics = Statistics {
            min: bound(summary.lower_bound.as_ref().map(|it| &it[..])),
            max: bound(summary.upper_bound.as_ref().map(|it| &it[..])),
            is_exact: true,
            rows: None,
            nulls: (!summary.contains_null).then_some(0),
            nans: (summary.contains_nan == Some(false)).then_some(0),
        };
        Range::proven_by(statistics, kind)
    }

    fn proven_by(statistics: Statistics, kind: &PrimitiveType) -> Range {
        let Bounds { least, greatest, may_be_null, may_be_present } = statistics.bounds();
        let literal = |bound: Option<ArrayRef>| Some(values::datum(&bound?, 0, kind)?.into());
        Range { least: literal(least), greatest: literal(greatest), may_be_null, may_be_present }
    }

    /// pyiceberg rounds a partition value that is a double to a float whenever it rewrites a manifest.
    /// This is the range of the values that were written.
    pub fn before_rounding(self) -> Range {
        let widened = |bound, step: fn(f32) -> f32| match bound {
            Some(PrimitiveLiteral::Double(it)) => {
                Some(PrimitiveLiteral::Double(f64::from(step(it.0 as f32)).into()))
            }
            bound => bound,
        };
        let least = widened(self.least, f32::next_down);
        Range { least, greatest: widened(self.greatest, f32::next_up), ..self }
    }

    /// Whether some value, or null, may be in both.
    pub fn may_overlap(&self, other: &Range) -> bool {
        (self.may_be_null && other.may_be_null)
            || (self.may_be_present && other.may_be_present && !self.is_apart_from(other))
    }

    fn is_apart_from(&self, other: &Range) -> bool {
        let is_below = |a: &Range, b: &Range| {
            a.greatest.as_ref().zip(b.least.as_ref()).is_some_and(|(a, b)| a < b)
        };
        is_below(self, other) || is_below(other, self)
    }

    /// What is known if both are stated of the same values. If no value fits both, one of them is false.
    fn and(self, other: Range) -> Range {
        let tighter = |a: Option<PrimitiveLiteral>, b: Option<PrimitiveLiteral>, order| match (a, b)
        {
            (Some(a), Some(b)) => Some(if a.partial_cmp(&b) == Some(order) { a } else { b }),
            (a, b) => a.or(b),
        };
        if self.is_apart_from(&other) || !self.may_overlap(&other) {
            return Range::UNKNOWN;
        }
        Range {
            least: tighter(self.least, other.least, Ordering::Greater),
            greatest: tighter(self.greatest, other.greatest, Ordering::Less),
            may_be_null: self.may_be_null && other.may_be_null,
            may_be_present: self.may_be_present && other.may_be_present,
        }
    }
}

/// Whether the file is known to have the column with this id. One that came from Hive may lack it, though
/// its entry counts the column's values.
pub(super) fn is_stored(file: &DataFile, id: i32) -> bool {
    file.column_sizes().get(&id).is_some_and(|&bytes| bytes > 0)
}

fn may_have_wrapped(value: &PrimitiveLiteral, width: u32) -> bool {
    let is_near = |value: i64, max: i64| (max - i64::from(width)..=max).contains(&value);
    match *value {
        PrimitiveLiteral::Int(it) => is_near(it.into(), i32::MAX.into()),
        PrimitiveLiteral::Long(it) => is_near(it, i32::MAX.into()) || is_near(it, i64::MAX),
        _ => false,
    }
}

/// An upper bound on the values that are truncated to `value`.
fn truncated_max(value: PrimitiveLiteral, width: u32) -> Option<PrimitiveLiteral> {
    let more = width.checked_sub(1)?;
    Some(match value {
        PrimitiveLiteral::Int(it) => PrimitiveLiteral::Int(it.checked_add_unsigned(more)?),
        PrimitiveLiteral::Long(it) => PrimitiveLiteral::Long(it.checked_add(more.into())?),
        PrimitiveLiteral::Int128(it) => PrimitiveLiteral::Int128(it.checked_add(more.into())?),
        PrimitiveLiteral::String(mut prefix) => {
            let last = prefix.pop()?;
            prefix.push(char::from_u32(u32::from(last) + 1)?);
            PrimitiveLiteral::String(prefix)
        }
        _ => return None,
    })
}
