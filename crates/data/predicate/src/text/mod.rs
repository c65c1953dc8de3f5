//! Casts text to and from other types, and changes its case, by DuckDB's rules. Arrow's and Rust's own
//! parsers accept different formats, and under `TRY_CAST` that would silently select different
//! rows.

mod formats;
mod numbers;
mod times;
mod write;

use std::sync::{Arc, LazyLock};

use arrow_array::{
    Array, ArrayRef, BinaryArray, BooleanArray, Decimal128Array, FixedSizeBinaryArray,
    Float32Array, Float64Array, Int64Array, StringArray,
};
use arrow_schema::DataType::{self, *};
pub use formats::Format;
use regex_syntax::hir::{Class, ClassUnicode, Hir, HirKind};
pub use write::write;

use crate::{PredicateError, Result, excerpt, time, types};

/// Parses each text as the type `to`. Invalid text becomes null if `is_lenient`, and is an error
/// otherwise. Integers are returned as decimals, and the caller checks that they fit their type.
pub fn read(texts: &StringArray, to: &DataType, is_lenient: bool) -> Result<ArrayRef> {
    let decimals = |scale, read: &dyn Fn(&str) -> Option<i128>| {
        Arc::new(
            Decimal128Array::from_iter(each(texts, read)).with_data_type(types::decimal(scale)),
        )
    };
    let values: ArrayRef = match to {
        Boolean => Arc::new(BooleanArray::from_iter(each(texts, boolean))),
        Binary => Arc::new(BinaryArray::from_iter(each(texts, bytes))),
        Float32 => Arc::new(Float32Array::from_iter(each(texts, numbers::float))),
        Float64 => Arc::new(Float64Array::from_iter(each(texts, numbers::float))),
        Decimal128(_, scale) => decimals(*scale, &|it| numbers::decimal(it, *scale)),
        &types::UUID => {
            Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(each(texts, uuid), 16)?)
        }
        _ if time::is_moment(to) => {
            time::typed(Int64Array::from_iter(each(texts, |it| times::read(it, to))), to)?
        }
        _ if types::is_integer(to) => {
            decimals(0, &|it| numbers::integer(it, !to.is_unsigned_integer()))
        }
        _ => {
            return Err(PredicateError::Types(format!(
                "text cannot be cast to {}",
                types::name(to)
            )));
        }
    };
    let is_unread = |&row: &usize| values.is_null(row) && texts.is_valid(row);
    // Such a timestamp may be valid, so even `TRY_CAST` must not take it for a null.
    let has_unknown_zone =
        |row| matches!(to, Timestamp(_, Some(_))) && times::names_unknown_zone(texts.value(row));
    match (0..texts.len()).filter(is_unread).find(|&row| !is_lenient || has_unknown_zone(row)) {
        Some(row) if has_unknown_zone(row) => Err(PredicateError::Value(format!(
            "the zone of '{}' is neither UTC nor an offset that follows the time directly",
            excerpt(texts.value(row))
        ))),
        Some(row) => {
            let text = excerpt(texts.value(row));
            Err(PredicateError::Value(format!("cannot cast '{text}' to {}", types::name(to))))
        }
        None => Ok(values),
    }
}

/// How many spaces this UTF-8 needs to have at least `length` characters.
pub fn padding(text: &[u8], length: usize) -> usize {
    length.saturating_sub(text.iter().filter(|&&byte| byte & 0xC0 != 0x80).count())
}

/// Unicode's simple case mapping, which always gives one character for one.
pub fn lower(letter: char) -> char {
    // The one letter that has a longer mapping is `İ`, which gives `i` and a combining dot.
    letter.to_lowercase().next().filter(|&it| is_known_pair(letter, it)).unwrap_or(letter)
}

pub fn upper(letter: char) -> char {
    let shifted = |by| char::from_u32(u32::from(letter) + by).unwrap_or(letter);
    let mut mapped = letter.to_uppercase();
    match letter {
        _ if mapped.len() == 1 => {
            mapped.next().filter(|&it| is_known_pair(letter, it)).unwrap_or(letter)
        }
        'ß' => 'ẞ',
        // Greek vowels with an iota below.
        'ᾀ'..='ᾇ' | 'ᾐ'..='ᾗ' | 'ᾠ'..='ᾧ' => shifted(8),
        'ᾳ' | 'ῃ' | 'ῳ' => shifted(9),
        _ => letter,
    }
}

/// Whether Unicode 15, which is DuckDB's version, has both. The standard library has the version of whichever
/// Rust built it. Unicode never pairs or parts letters that it already has, so this gives every build one mapping.
fn is_known_pair(letter: char, mapped: char) -> bool {
    static KNOWN: LazyLock<ClassUnicode> =
        LazyLock::new(|| match regex_syntax::parse(r"\p{Age=15.0}").map(Hir::into_kind) {
            Ok(HirKind::Class(Class::Unicode(class))) => class,
            other => unreachable!("an age is a class of characters, and not {other:?}"),
        });
    let is_known = |letter: char| {
        let ranges = KNOWN.ranges();
        let found = ranges.get(ranges.partition_point(|it| it.end() < letter));
        found.is_some_and(|it| it.start() <= letter)
    };
    // Unicode 15 has no gap below U+0378.
    letter == mapped || [letter, mapped].into_iter().all(|it| it < '\u{378}' || is_known(it))
}

/// What `trim` removes: Unicode's space separators, which leave out tabs and line breaks.
pub fn is_space(letter: char) -> bool {
    match letter {
        ..'\u{a0}' => letter == ' ',
        _ => letter.is_whitespace() && !matches!(letter, '\u{2028}' | '\u{2029}'),
    }
}

fn each<T>(
    texts: &StringArray,
    read: impl Fn(&str) -> Option<T>,
) -> impl Iterator<Item = Option<T>> {
    texts.iter().map(move |text| read(text?))
}

/// The whitespace that may surround a number or a time.
fn is_blank(letter: char) -> bool {
    matches!(letter, ' ' | '\t'..='\r')
}

fn boolean(text: &str) -> Option<bool> {
    let is_among = |words: [&str; 5]| words.iter().any(|word| text.eq_ignore_ascii_case(word));
    let is_true = is_among(["true", "t", "yes", "y", "1"]);
    (is_true || is_among(["false", "f", "no", "n", "0"])).then_some(is_true)
}

/// Parses 32 hexadecimal digits, with any dashes among them, and perhaps braces around them.
fn uuid(text: &str) -> Option<[u8; 16]> {
    let text = text.strip_prefix('{').and_then(|it| it.strip_suffix('}')).unwrap_or(text);
    let digits = text.replace('-', "");
    let number = u128::from_str_radix(&digits, 16).ok();
    number.filter(|_| digits.len() == 32 && !digits.starts_with('+')).map(u128::to_be_bytes)
}

/// Parses a `BLOB` literal, in which an ASCII character stands for itself and an escape such as
/// `\x00` for any byte.
fn bytes(text: &str) -> Option<Vec<u8>> {
    let mut pieces = text.is_ascii().then(|| text.split('\\'))?;
    let mut bytes = pieces.next()?.as_bytes().to_vec();
    for piece in pieces {
        let (digits, rest) = piece.strip_prefix('x')?.split_at_checked(2)?;
        bytes.push(u8::from_str_radix(digits, 16).ok().filter(|_| !digits.starts_with('+'))?);
        bytes.extend(rest.bytes());
    }
    Some(bytes)
}
