//! Decides what a writer's statistics prove. Every minimum, maximum and count by which rows, files or
//! deletes are skipped passes through [`Statistics::bounds`]: those of Parquet footers, Delta logs and
//! Iceberg manifests. A format's reader only decodes them, and leaves out what it knows to be false.
//!
//! Statistics are copied between formats, as UniForm and `add_files` do, so the rules are the same for all.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, Float64Type, Int64Type};
use arrow_array::{ArrayRef, BinaryArray, Int64Array, StringArray};
use arrow_cast::cast;
use arrow_schema::{DataType, TimeUnit};

use crate::prune::{Bounds, order};

const DAY_SECONDS: i64 = 86_400;
/// 1 January 1901. Earlier times may be stated in Spark's legacy calendar, which is off by days.
const MODERN_SECONDS: i64 = -25_202 * DAY_SECONDS;
/// 1 January 1973. Until then some zones had offsets with seconds, which Spark drops when it spells a bound.
const WHOLE_OFFSETS_SECONDS: i64 = 1096 * DAY_SECONDS;

/// What a writer states of one column in some rows. `None` is unknown.
#[derive(Clone, Debug, Default)]
pub struct Statistics {
    /// Each as an array of one non-null value, in the type of the predicate's operand.
    pub min: Option<ArrayRef>,
    pub max: Option<ArrayRef>,
    /// Whether the writer vouches that it has neither shortened nor rounded those two.
    pub is_exact: bool,
    pub rows: Option<u64>,
    pub nulls: Option<u64>,
    pub nans: Option<u64>,
}

#[derive(Clone, Copy, PartialEq)]
enum End {
    Lower,
    Upper,
}

impl Statistics {
    pub fn bounds(self) -> Bounds {
        let Statistics { min, max, is_exact, rows, nulls, nans } = self;
        // A count that says "all null" beside a value contradicts it.
        let is_all_null = nulls.is_some() && nulls == rows && min.is_none() && max.is_none();
        let counted = Bounds {
            may_be_null: nulls != Some(0),
            may_be_present: !is_all_null,
            ..Bounds::UNKNOWN
        };

        // A writer that compares in another order, such as signed for unsigned, or that has compared with
        // NaN, gets both ends wrong. Only the two together can show that.
        let is_ordered = order(&min, &max).is_some_and(Ordering::is_le);
        let Some((min, max)) = min.zip(max).filter(|(_, max)| is_ordered && !is_nan(max)) else {
            return counted;
        };
        // Writers leave NaN out, but in SQL it is the greatest float.
        let may_be_nan = max.data_type().is_floating() && nans != Some(0);
        let proven = |stated, end| if is_exact { Some(stated) } else { widened(stated, end) };
        let greatest = proven(max, End::Upper).filter(|_| !may_be_nan);
        Bounds { least: proven(min, End::Lower), greatest, ..counted }
    }
}

fn is_nan(value: &ArrayRef) -> bool {
    value.as_primitive_opt::<Float32Type>().is_some_and(|it| it.value(0).is_nan())
        || value.as_primitive_opt::<Float64Type>().is_some_and(|it| it.value(0).is_nan())
}

/// A bound on every value that a writer could have shortened or rounded to `stated`.
fn widened(stated: ArrayRef, end: End) -> Option<ArrayRef> {
    match stated.data_type() {
        DataType::Utf8 => {
            Some(Arc::new(StringArray::from(vec![text(stated.as_string::<i32>().value(0), end)])))
        }
        DataType::Binary if end == End::Upper => {
            let prefix = stated.as_binary::<i32>().value(0);
            let last = prefix.iter().rposition(|&byte| byte < u8::MAX)?;
            let above = [&prefix[..last], &[prefix[last] + 1]].concat();
            Some(Arc::new(BinaryArray::from_vec(vec![&above])))
        }
        DataType::Date32 => {
            as_number(&stated, |days| modern(days, MODERN_SECONDS / DAY_SECONDS, end))
        }
        DataType::Timestamp(TimeUnit::Microsecond, _) => {
            as_number(&stated, |micros| time(micros, 1_000_000, end))
        }
        DataType::Timestamp(TimeUnit::Nanosecond, _) => {
            as_number(&stated, |nanos| time(nanos, 1_000_000_000, end))
        }
        _ => Some(stated),
    }
}

/// A long text is cut to a prefix, and a maximum may then get U+007F, U+FFFD or nothing appended. From
/// U+E000 on, Java's strings sort unlike UTF-8. So only the part before any such character counts.
fn text(stated: &str, end: End) -> String {
    let prefix = stated.split(|it: char| it == '\u{7F}' || it >= '\u{E000}').next().unwrap_or("");
    match end {
        End::Lower => prefix.into(),
        End::Upper => format!("{prefix}{0}{0}", char::MAX),
    }
}

/// A time may have been cut, in either direction, to any unit of which it is a multiple. Delta's writers
/// cut to milliseconds.
fn time(stated: i64, per_second: i64, end: End) -> Option<i64> {
    let mut units = [1, 1000, 1_000_000].into_iter().map(|parts| per_second / parts);
    let error = match stated < WHOLE_OFFSETS_SECONDS * per_second {
        true => 61 * per_second,
        false => units.find(|unit| stated % unit == 0).map_or(0, |unit| unit - 1),
    };
    let bound = stated.checked_add(if end == End::Upper { error } else { -error })?;
    modern(bound, MODERN_SECONDS * per_second, end)
}

fn modern(bound: i64, start: i64, end: End) -> Option<i64> {
    (end == End::Upper || bound >= start).then_some(bound.max(start))
}

fn as_number(value: &ArrayRef, change: impl Fn(i64) -> Option<i64>) -> Option<ArrayRef> {
    let number = cast(value, &DataType::Int64).ok()?.as_primitive::<Int64Type>().value(0);
    cast(&Int64Array::from(vec![change(number)?]), value.data_type()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MICROS: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
    const NANOS: DataType = DataType::Timestamp(TimeUnit::Nanosecond, None);

    fn array(text: &str, data_type: &DataType) -> Option<ArrayRef> {
        Some(cast(&StringArray::from(vec![text]), data_type).unwrap())
    }

    fn admits(data_type: &DataType, [min, max]: [&str; 2], is_exact: bool, value: &str) -> bool {
        let [min, max, value] = [min, max, value].map(|it| array(it, data_type));
        let bounds =
            Statistics { min, max, is_exact, nans: Some(0), ..Default::default() }.bounds();
        order(&bounds.least, &value).is_none_or(Ordering::is_le)
            && order(&value, &bounds.greatest).is_none_or(Ordering::is_le)
    }

    #[test]
    fn bounds_enclose_what_a_writer_may_have_cut_and_no_more() {
        use DataType::{Binary, Date32, Utf8};
        let (second, milli) = ("2026-03-01T10:00:00", "2026-03-01T10:00:00.250");
        for (data_type, stated, inside, outside) in [
            (Utf8, ["ab", "ab"], "ab😀", "ac"),
            (Utf8, ["ab", "ab\u{7F}"], "abé", "ac"),
            (Utf8, ["ab", "ab\u{FFFD}"], "ab😀", "ac"),
            (Utf8, ["ab\u{FFFD}", "ac"], "abé", "aa"),
            (Utf8, ["a😀", "a\u{FF21}"], "a😀", "b"),
            (Binary, ["ab", "ab"], "abz", "ad"),
            (MICROS, [milli, milli], "2026-03-01T10:00:00.250999", "2026-03-01T10:00:00.251"),
            (MICROS, [second, second], "2026-03-01T10:00:00.999999", "2026-03-01T10:00:01"),
            (NANOS, [milli, milli], "2026-03-01T10:00:00.250999999", "2026-03-01T10:00:00.251"),
            (MICROS, ["1950-01-01T00:00:00"; 2], "1949-12-31T23:59:30", "1950-01-01T00:02:00"),
            (Date32, ["1000-01-06"; 2], "1000-01-01", "1902-01-01"),
            (Date32, ["2026-03-01"; 2], "2026-03-01", "2026-03-02"),
        ] {
            assert!(admits(&data_type, stated, false, inside), "{stated:?} {inside}");
            let is_inverted = stated[0] > stated[1];
            assert_eq!(admits(&data_type, stated, false, outside), is_inverted, "{stated:?}");
        }
        assert!(!admits(&Utf8, ["ab", "ab"], true, "abc"));
    }

    #[test]
    fn ends_that_are_inverted_or_nan_prove_nothing() {
        use DataType::{Float64, Int64};
        for value in ["0", "5", "9"] {
            assert!(admits(&Int64, ["7", "3"], true, value));
            assert!(admits(&Float64, ["7", "NaN"], true, value));
            assert!(admits(&Float64, ["NaN", "3"], true, value));
        }
        assert!(admits(&Float64, ["0.0", "-0.0"], true, "-0.0"));
        assert!(!admits(&Float64, ["0.0", "-0.0"], true, "1"));
    }

    #[test]
    fn a_maximum_bounds_floats_only_if_none_is_nan() {
        let (min, max) = (array("1", &DataType::Float64), array("2", &DataType::Float64));
        let bounds = Statistics { min, max, is_exact: true, ..Default::default() }.bounds();
        assert!(bounds.least.is_some() && bounds.greatest.is_none());
    }

    #[test]
    fn rows_are_all_null_only_if_nothing_contradicts_the_count() {
        let counted = Statistics { rows: Some(3), nulls: Some(3), ..Default::default() };
        assert!(!counted.clone().bounds().may_be_present);
        assert!(Statistics { rows: None, ..counted.clone() }.bounds().may_be_present);
        assert!(
            Statistics { min: array("1", &DataType::Int64), ..counted }.bounds().may_be_present
        );
    }
}
