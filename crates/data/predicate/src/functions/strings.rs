//! Functions of text and bytes.
//!
//! An argument that says how long the result is must be a literal, so that the memory for a row is known
//! before it is evaluated.

use std::sync::Arc;

use DataType::{Binary, Boolean, Int32, Int64, Utf8};
use arrow_array::builder::StringBuilder;
use arrow_array::{Array, ArrayRef, Int64Array, StringArray};
use arrow_buffer::OffsetBuffer;
use arrow_schema::DataType;
use arrow_string::concat_elements::concat_elements_dyn;
use datafusion_expr::ScalarUDF;
use datafusion_functions::{crypto, encoding, string, unicode};
use unicode_segmentation::UnicodeSegmentation;

use super::library::{growing, plain};
use super::{Arguments, Binding, Function};
use crate::coerce::{cast, expect, expect_all};
use crate::cost::Growth;
use crate::expr::{Expr, only};
use crate::{COLLATED, Result, text};

pub fn binding(name: &str, count: usize) -> Option<Binding> {
    Some(match (name, count) {
        ("length" | "len" | "char_length" | "character_length", 1) => {
            |it| plain(unicode::character_length(), it, &[Utf8], Int64)
        }
        ("strlen", 1) => |it| plain(string::octet_length(), it, &[Utf8], Int64),
        ("ascii", 1) => |it| plain(string::ascii(), it, &[Utf8], Int32),
        ("chr", 1) => {
            |it| growing(string::chr(), expect_all(it, &[Int64])?, Utf8, Growth::Fixed(4))
        }
        ("starts_with" | "prefix", 2) => |it| plain(string::starts_with(), it, &[Utf8], Boolean),
        ("ends_with" | "suffix", 2) => |it| plain(string::ends_with(), it, &[Utf8], Boolean),
        ("contains", 2) => |it| plain(string::contains(), it, &[Utf8], Boolean),
        ("strpos" | "instr", 2) => |it| plain(unicode::strpos(), it, &[Utf8], Int64),
        ("left", 2) => |it| plain(unicode::left(), it, &[Utf8, Int64], Utf8),
        ("right", 2) => |it| plain(unicode::right(), it, &[Utf8, Int64], Utf8),
        ("trim", 2) => |it| plain(string::btrim(), it, &[Utf8], Utf8),
        ("ltrim", 2) => |it| plain(string::ltrim(), it, &[Utf8], Utf8),
        ("rtrim", 2) => |it| plain(string::rtrim(), it, &[Utf8], Utf8),
        ("lpad", 3) => |it| pad(unicode::lpad(), it),
        ("rpad", 3) => |it| pad(unicode::rpad(), it),
        ("repeat", 2) => repeat,
        ("replace", 3) => replace,
        ("translate", 3) => {
            |it| growing(unicode::translate(), expect_all(it, &[Utf8])?, Utf8, Growth::Times(4))
        }
        ("concat", 1..) => |it| growing(string::concat(), as_texts(it)?, Utf8, Growth::Sum),
        ("concat_ws", 2..) => {
            |it| growing(string::concat_ws(), as_texts(it)?, Utf8, Growth::Separated)
        }
        ("md5", 1) => |it| growing(crypto::md5(), text_or_bytes(it)?, Utf8, Growth::Fixed(32)),
        ("sha256", 1) => {
            |it| hex(growing(crypto::sha256(), text_or_bytes(it)?, Binary, Growth::Fixed(32))?)
        }
        ("hex" | "to_hex", 1) => |operands| {
            let bytes = Function::new(|it| Ok(arrow_cast::cast(&it.arrays[0], &Binary)?));
            upper(vec![hex(bytes.call(text_or_bytes(operands)?, Binary)?)?])
        },

        // DataFusion's give other values for some letters, spaces and positions.
        ("upper" | "ucase", 1) => upper,
        ("lower" | "lcase", 1) => |it| change_case(it, u8::to_ascii_lowercase, text::lower),
        ("trim", 1) => |it| cut(it, &[Utf8], |text, _, _| text.trim_matches(text::is_space)),
        ("ltrim", 1) => |it| cut(it, &[Utf8], |text, _, _| text.trim_start_matches(text::is_space)),
        ("rtrim", 1) => |it| cut(it, &[Utf8], |text, _, _| text.trim_end_matches(text::is_space)),
        ("substring" | "substr", 2 | 3) => |operands| {
            cut(operands, &[Utf8, Int64], |text, it, row| {
                let length =
                    if it.arrays.len() > 2 { it.integers(2).value(row) } else { u32::MAX.into() };
                substring(text, it.integers(1).value(row), length)
            })
        },
        ("split_part", 3) => |operands| {
            cut(operands, &[Utf8, Utf8, Int64], |text, it, row| {
                split_part(text, it.texts(1).value(row), it.integers(2).value(row)).unwrap_or("")
            })
        },
        ("reverse", 1) => |operands| {
            Function::new(|it| map_texts(it, |text, _| Ok(reverse(text))))
                .call(expect_all(operands, &[Utf8])?, Utf8)
        },
        ("octet_length", 1) => |operands| {
            let length = |it: &Arguments| arrow_string::length::length(&it.arrays[0]);
            Function::new(move |it| Ok(arrow_cast::cast(&length(it)?, &Int64)?))
                .call(expect_all(operands, &[Binary])?, Int64)
        },
        ("||", 2) => concatenate,
        _ => return None,
    })
}

/// Makes a text of the first argument, in each row in which no argument is null.
pub fn map_texts<'a, T: AsRef<str>>(
    arguments: &'a Arguments,
    mut map: impl FnMut(&'a str, usize) -> Result<T>,
) -> Result<ArrayRef> {
    let (texts, nulls) = (arguments.texts(0), arguments.nulls());
    let bytes = texts.value_offsets()[texts.len()] - texts.value_offsets()[0];
    let mut results = StringBuilder::with_capacity(texts.len(), bytes as usize);
    for row in 0..texts.len() {
        match nulls.as_ref().is_some_and(|it| it.is_null(row)) {
            true => results.append_null(),
            false => results.append_value(map(texts.value(row), row)?),
        }
    }
    Ok(Arc::new(results.finish()))
}

/// A function that returns a `part` of its first argument.
fn cut(
    operands: Vec<Expr>,
    parameters: &[DataType],
    part: impl for<'a> Fn(&'a str, &Arguments, usize) -> &'a str + Send + Sync + 'static,
) -> Result<Expr> {
    Function::new(move |it| map_texts(it, |text, row| Ok(part(text, it, row))))
        .call(expect_all(operands, parameters)?, Utf8)
}

fn as_texts(operands: Vec<Expr>) -> Result<Vec<Expr>> {
    let text =
        |it: Expr| if it.declared == COLLATED { expect(it, &Utf8) } else { cast(it, &Utf8, false) };
    operands.into_iter().map(text).collect()
}

fn text_or_bytes(operands: Vec<Expr>) -> Result<Vec<Expr>> {
    if operands[0].data_type == Binary { Ok(operands) } else { expect_all(operands, &[Utf8]) }
}

fn concatenate(operands: Vec<Expr>) -> Result<Expr> {
    let join = Function::new(|it| Ok(concat_elements_dyn(&it.arrays[0], &it.arrays[1])?));
    match operands.iter().all(|it| it.data_type == Binary) {
        true => join.growing(Growth::Sum).call(operands, Binary),
        false => join.growing(Growth::Sum).call(as_texts(operands)?, Utf8),
    }
}

fn hex(bytes: Expr) -> Result<Expr> {
    let format = Expr::literal(Arc::new(StringArray::from(vec!["hex"])), Utf8);
    growing(encoding::encode(), vec![bytes, format], Utf8, Growth::Times(2))
}

fn upper(operands: Vec<Expr>) -> Result<Expr> {
    change_case(operands, u8::to_ascii_uppercase, text::upper)
}

fn change_case(
    operands: Vec<Expr>,
    of_ascii: impl Fn(&u8) -> u8 + Send + Sync + 'static,
    of_any: fn(char) -> char,
) -> Result<Expr> {
    let text = only(operands);
    let text =
        if text.declared == COLLATED { cast(text, &Utf8, false) } else { expect(text, &Utf8) };
    Function::new(move |it| Ok(map_case(it.texts(0), &of_ascii, of_any))).call([text?], Utf8)
}

fn pad(function: Arc<ScalarUDF>, operands: Vec<Expr>) -> Result<Expr> {
    let mut operands = expect_all(operands, &[Utf8, Int64, Utf8])?;
    // DataFusion panics on a negative length.
    let letters = operands[1].constant_integer("the length")?.max(0);
    operands[1] = Expr::literal(Arc::new(Int64Array::from(vec![letters])), Int64);
    growing(function, operands, Utf8, Growth::Fixed((letters as usize).saturating_mul(4)))
}

fn repeat(operands: Vec<Expr>) -> Result<Expr> {
    let operands = expect_all(operands, &[Utf8, Int64])?;
    let times = operands[1].constant_integer("the count")?.max(1) as usize;
    growing(string::repeat(), operands, Utf8, Growth::Times(times))
}

fn replace(operands: Vec<Expr>) -> Result<Expr> {
    let operands = expect_all(operands, &[Utf8])?;
    let old_bytes = operands[1].constant_text("").map_or(1, str::len).max(1);
    let times = operands[2].constant_text("the replacement")?.len().div_ceil(old_bytes).max(1);
    growing(string::replace(), operands, Utf8, Growth::Times(times))
}

/// Writes straight into the result, so that a long text is not held once more.
fn map_case(
    texts: &StringArray,
    of_ascii: impl Fn(&u8) -> u8,
    of_any: impl Fn(char) -> char,
) -> ArrayRef {
    let offsets = texts.value_offsets();
    let mut bytes = Vec::with_capacity((offsets[texts.len()] - offsets[0]) as usize);
    let all = &texts.value_data()[offsets[0] as usize..offsets[texts.len()] as usize];
    if all.is_ascii() {
        bytes.extend(all.iter().map(of_ascii));
        let offsets = OffsetBuffer::from_lengths(texts.offsets().lengths());
        return Arc::new(StringArray::new(offsets, bytes.into(), texts.nulls().cloned()));
    }
    let offsets = OffsetBuffer::from_lengths(texts.iter().map(|text| {
        let (text, start) = (text.unwrap_or_default(), bytes.len());
        if text.is_ascii() {
            bytes.extend(text.as_bytes().iter().map(&of_ascii));
        } else {
            for letter in text.chars().map(&of_any) {
                bytes.extend_from_slice(letter.encode_utf8(&mut [0; 4]).as_bytes());
            }
        }
        bytes.len() - start
    }));
    Arc::new(StringArray::new(offsets, bytes.into(), texts.nulls().cloned()))
}

/// Characters are counted from one. A negative start counts from the end, and a negative length takes
/// the characters before the start.
fn substring(text: &str, start: i64, length: i64) -> &str {
    let start = if start < 0 { text.chars().count() as i64 + start } else { start - 1 };
    let end = start.saturating_add(length);
    let [first, last] = [start.min(end), start.max(end)].map(|at| at.max(0) as usize);
    let offset = |text: &str, letters: usize| match text.get(..letters.min(text.len())) {
        Some(before) if letters >= text.len() || before.is_ascii() => before.len(),
        _ => text.char_indices().nth(letters).map_or(text.len(), |(at, _)| at),
    };
    let rest = &text[offset(text, first)..];
    &rest[..offset(rest, last - first)]
}

/// Parts are counted from one, or from the end if `number` is negative. An empty separator parts all
/// characters.
fn split_part<'a>(text: &'a str, separator: &str, number: i64) -> Option<&'a str> {
    let skipped =
        (number.unsigned_abs() as usize).checked_sub(1)? + usize::from(separator.is_empty());
    let mut parts = text.split(separator);
    parts.nth(if number < 0 { parts.clone().count().checked_sub(skipped + 1)? } else { skipped })
}

fn reverse(text: &str) -> String {
    if text.is_ascii() {
        text.chars().rev().collect()
    } else {
        text.graphemes(true).rev().collect()
    }
}
