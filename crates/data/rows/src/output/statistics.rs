//! Collects the counts and bounds by which readers skip pages, row groups and files.
//!
//! A reader trusts them, so a wrong bound loses rows without any error. Wherever a safe bound
//! cannot be given, there is none.

use std::cmp::Ordering;

use lazyjoin_model::{ColumnStats, Scalar};

use crate::bits::{load, mask};
use crate::column::{Values, length_of, start_of};
use crate::schema::{Number, Physical, ScalarClass, ScalarType};
use crate::simd::{for_each_where, vectorized};

/// Longer strings are shortened, since every file's bounds are repeated in its table's metadata.
const BOUND_BYTES_MAX: usize = 64;

/// The statistics of a page that has `entries` values, of which `nulls` are null. `words` are the
/// others, in `values`. Of all but floats, each distinct one is enough.
pub fn of_page(
    scalar_type: Option<ScalarType>,
    values: &Values,
    words: &[u64],
    entries: usize,
    nulls: usize,
) -> ColumnStats {
    let mut stats =
        ColumnStats { values: entries as u64, nulls: nulls as u64, ..ColumnStats::default() };
    let Some(scalar_type) = scalar_type.filter(|_| !words.is_empty()) else { return stats };
    let scalars =
        |[min, max]: [u64; 2]| scalar_type.scalar(values, min).zip(scalar_type.scalar(values, max));
    stats.bounds = match (scalar_type.class, scalar_type.number) {
        (ScalarClass::Double, _) => {
            let (bounds, nans) = float_extremes(words, f64::from_bits);
            stats.nans = nans;
            bounds.map(|bounds| bounds.map(|it| Scalar::Double(it.to_bits())).into())
        }
        (ScalarClass::Float, _) => {
            let (bounds, nans) = float_extremes(words, |word| f32::from_bits(word as u32).into());
            stats.nans = nans;
            bounds.map(|bounds| bounds.map(|it| Scalar::Float((it as f32).to_bits())).into())
        }
        (ScalarClass::Text | ScalarClass::Binary, _) => {
            string_bounds(scalar_type, string_extremes(values, words).map(|it| values.bytes(it)))
        }
        (_, Some(Number::BigEndian(_))) => {
            scalars(extremes(words, |word| scalar_type.number(values, word)))
        }
        (_, Some(Number::Unsigned32)) => {
            scalars(integer_extremes(words, |word| word as u32).map(u64::from))
        }
        (_, Some(Number::Unsigned64)) => scalars(integer_extremes(words, |word| word)),
        _ => scalars(integer_extremes(words, |word| word as i64).map(|it| it as u64)),
    };
    stats
}

/// The bounds that a file may state. Values among which is a NaN get none, because readers that do
/// not know of `nan_count` would skip them when they look for one.
pub fn stated_bounds(stats: &ColumnStats) -> Option<&(Scalar, Scalar)> {
    stats.bounds.as_ref().filter(|_| stats.nans == 0)
}

/// Whether a footer may state these statistics. DuckDB 1.4.0 skips strings that have counts and no bounds.
pub fn may_be_stated(stats: &ColumnStats, scalar_type: Option<ScalarType>) -> bool {
    let is_string = |it: ScalarType| it.physical == Physical::Bytes;
    stats.bounds.is_some() || stats.nulls == stats.values || !scalar_type.is_some_and(is_string)
}

/// Adds the statistics of more values of the same leaf.
pub fn add(total: &mut ColumnStats, more: &ColumnStats) {
    let is_boundless = |it: &ColumnStats| it.values == it.nulls + it.nans;
    total.bounds = match (total.bounds.take(), more.bounds.clone()) {
        (None, bounds) if is_boundless(total) => bounds,
        (bounds, None) if is_boundless(more) => bounds,
        (Some(ours), Some(theirs)) => Some((
            std::cmp::min_by(ours.0, theirs.0, compare),
            std::cmp::max_by(ours.1, theirs.1, compare),
        )),
        _ => None,
    };
    total.bytes += more.bytes;
    total.values += more.values;
    total.nulls += more.nulls;
    total.nans += more.nans;
}

pub fn compare(one: &Scalar, other: &Scalar) -> Ordering {
    match (one, other) {
        (&Scalar::Float(a), &Scalar::Float(b)) => f32::from_bits(a).total_cmp(&f32::from_bits(b)),
        (&Scalar::Double(a), &Scalar::Double(b)) => f64::from_bits(a).total_cmp(&f64::from_bits(b)),
        _ => one.cmp(other),
    }
}

/// The words with the least and the greatest key. As below, there must be some.
#[inline]
fn extremes<Key: Ord + Copy>(words: &[u64], key: impl Fn(u64) -> Key) -> [u64; 2] {
    let mut previous = words[0];
    let (mut least, mut greatest) = ((key(previous), previous), (key(previous), previous));
    for &word in words.iter().filter(|&&word| std::mem::replace(&mut previous, word) != word) {
        let found = key(word);
        if found < least.0 {
            least = (found, word);
        } else if found > greatest.0 {
            greatest = (found, word);
        }
    }
    [least.1, greatest.1]
}

/// Strings are ranked by eight bytes at a time, so that few are compared in full.
fn string_extremes(values: &Values, words: &[u64]) -> [u64; 2] {
    const TIED_MAX: usize = 16;
    let ranks_at = |offset: usize, words: &[u64]| {
        let rank = |&word: &u64| {
            let bits = 8 * length_of(word).saturating_sub(offset).min(8) as u32;
            (load(&values.data, start_of(word) + offset) & mask(bits)).swap_bytes()
        };
        let ranks = Vec::from_iter(words.iter().map(rank));
        let ends = integer_extremes(&ranks, |rank| rank);
        (ranks, ends)
    };
    let those_of = |rank: u64, ranks: &[u64], words: &[u64]| {
        let mut tied = Vec::new();
        vectorized(
            #[inline(always)]
            || for_each_where(ranks, |it| it == rank, |at| tied.push(words[at])),
        );
        tied.dedup();
        tied
    };
    // What all strings begin with is passed over once for both ends.
    let (mut offset, (mut ranks, mut ends)) = (0, ranks_at(0, words));
    while ends[0] == ends[1] && offset + 8 < length_of(words[0]).min(BOUND_BYTES_MAX) {
        offset += 8;
        (ranks, ends) = ranks_at(offset, words);
    }
    [0, 1].map(|end| {
        let (mut tied, mut offset) = (those_of(ends[end], &ranks, words), offset + 8);
        while tied.len() > TIED_MAX && offset < length_of(tied[0]).min(BOUND_BYTES_MAX) {
            let (ranks, ends) = ranks_at(offset, &tied);
            (tied, offset) = (those_of(ends[end], &ranks, &tied), offset + 8);
        }
        extremes(&tied, |word| values.bytes(word))[end]
    })
}

#[inline]
pub fn integer_extremes<T: Ord + Copy>(words: &[u64], number: impl Fn(u64) -> T) -> [T; 2] {
    vectorized(
        #[inline(always)]
        || {
            let [mut min, mut max] = [number(words[0]); 2];
            for &word in words {
                (min, max) = (min.min(number(word)), max.max(number(word)));
            }
            [min, max]
        },
    )
}

/// The bounds of the floats that are not NaN, and the count of those that are. Readers disagree on
/// whether the two zeros are equal, so a bound of zero includes both.
#[inline]
fn float_extremes(words: &[u64], float: impl Fn(u64) -> f64) -> (Option<[f64; 2]>, u64) {
    // Flipping all but the sign of a negative float makes its bits an integer of the same order.
    let flip = |bits: i64| bits ^ ((bits >> 63) as u64 >> 1) as i64;
    let rank = |it: f64| flip(it.to_bits() as i64);
    let (mut min, mut max, mut nans) = (f64::INFINITY, f64::NEG_INFINITY, 0);
    // In that order NaNs lie beyond both infinities.
    let ends = integer_extremes(words, |word| rank(float(word)));
    match ends.map(|it| f64::from_bits(flip(it) as u64)) {
        [least, greatest] if least <= greatest => (min, max) = (least, greatest),
        _ => {
            for it in words.iter().map(|&word| float(word)) {
                match it.is_nan() {
                    true => nans += 1,
                    false => (min, max) = (min.min(it), max.max(it)),
                }
            }
        }
    }
    let bounds = [(min, -0.0), (max, 0.0)].map(|(it, zero)| if it == 0.0 { zero } else { it });
    ((min <= max).then_some(bounds), nans)
}

/// A long minimum is cut short. A long maximum is cut short and then has its last character raised.
fn string_bounds(scalar_type: ScalarType, [min, max]: [&[u8]; 2]) -> Option<(Scalar, Scalar)> {
    let is_long = max.len() > BOUND_BYTES_MAX;
    if scalar_type.class == ScalarClass::Text {
        let prefix = |bytes| {
            let text = str::from_utf8(bytes).ok()?;
            Some(text[..text.floor_char_boundary(BOUND_BYTES_MAX)].to_owned())
        };
        let mut max = prefix(max)?;
        if is_long {
            let raised = std::iter::from_fn(|| max.pop())
                .find_map(|last| char::from_u32(u32::from(last) + 1))?;
            max.push(raised);
        }
        return Some((Scalar::Text(prefix(min)?), Scalar::Text(max)));
    }
    let prefix = |bytes: &[u8]| bytes[..bytes.len().min(BOUND_BYTES_MAX)].to_vec();
    let mut max = prefix(max);
    if is_long {
        // A bound of a fixed-length type must have that length.
        (scalar_type.physical == Physical::Bytes).then_some(())?;
        let raised = std::iter::from_fn(|| max.pop()).find_map(|last| last.checked_add(1))?;
        max.push(raised);
    }
    Some((Scalar::Binary(prefix(min)), Scalar::Binary(max)))
}

#[cfg(test)]
mod tests {
    use parquet::schema::parser::parse_message_type;
    use proptest::prelude::*;

    use super::*;
    use crate::column::Kind;

    fn scalar_type(declaration: &str) -> Option<ScalarType> {
        let root = parse_message_type(&format!("message m {{ optional {declaration}; }}")).unwrap();
        ScalarType::of(&root.get_fields()[0])
    }

    fn of_texts(texts: &[String]) -> ColumnStats {
        let mut values = Values::new(Kind::Bytes);
        texts.iter().for_each(|text| values.push_bytes(text.as_bytes()));
        of_page(scalar_type("binary c (STRING)"), &values, &values.words, texts.len(), 0)
    }

    proptest! {
        #[test]
        fn bounds_of_long_strings_enclose_every_value(
            pages in prop::collection::vec(
                prop::collection::vec("[a\u{7f}é\u{d7ff}\u{10ffff}]{0,70}", 0..4), 1..4),
        ) {
            let mut total = ColumnStats::default();
            pages.iter().for_each(|page| add(&mut total, &of_texts(page)));
            for text in pages.concat() {
                let (Some((min, max)), text) = (&total.bounds, Scalar::Text(text)) else { break };
                prop_assert!(*min <= text && text <= *max);
            }
        }

        #[test]
        fn the_extremes_of_strings_that_begin_alike_are_exact(
            texts in prop::collection::vec("a{8}(a{7}[ab]|\\x00)(a{8}|b{7}[ab])?[\\x00ab]{0,3}", 1..150),
            cut in 0..12usize,
        ) {
            let mut values = Values::new(Kind::Bytes);
            let texts = Vec::from_iter(texts.iter().map(|it| &it.as_bytes()[cut.min(it.len())..]));
            texts.iter().for_each(|text| values.push_bytes(text));
            let found = string_extremes(&values, &values.words).map(|it| values.bytes(it));
            prop_assert_eq!(found, [*texts.iter().min().unwrap(), *texts.iter().max().unwrap()]);
        }
    }

    #[test]
    fn a_page_without_safe_bounds_leaves_its_file_without_any() {
        let mut total = of_texts(&["a".into()]);
        add(&mut total, &of_texts(&[]));
        assert!(total.bounds.is_some());
        add(&mut total, &of_texts(&["\u{10ffff}".repeat(20)]));
        add(&mut total, &of_texts(&["b".into()]));
        assert_eq!(total.bounds, None);
    }

    #[test]
    fn nans_are_counted_and_are_no_bound() {
        let mut values = Values::new(Kind::Double);
        values.words.extend([f64::NAN, -2.0, -0.0, -7.0].map(f64::to_bits));
        let stats = of_page(scalar_type("double c"), &values, &values.words, 6, 2);
        let bounds = (Scalar::Double((-7f64).to_bits()), Scalar::Double(0));
        assert_eq!((stats.nulls, stats.nans, stats.bounds), (2, 1, Some(bounds)));
    }
}
