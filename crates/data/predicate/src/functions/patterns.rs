//! Regular expressions, in the syntax of RE2, which DuckDB uses.
//!
//! DataFusion's functions compile a pattern for every batch, in up to 10 MiB, and their `\d` and `\w` match
//! beyond ASCII. Here a pattern is a literal, which is compiled once and within a limit.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use arrow_array::BooleanArray;
use arrow_schema::DataType::{self, Boolean, Utf8};
use regex::{Regex, RegexBuilder};

use super::strings::map_texts;
use super::{Binding, Function};
use crate::coerce::expect;
use crate::cost::Growth;
use crate::expr::{Expr, only};
use crate::{PredicateError, Result, excerpt};

/// The limits on a compiled pattern, and on each thread's cache of its states.
const COMPILED_BYTES_MAX: usize = 128 << 10;
const CACHE_BYTES_MAX: usize = 64 << 10;
/// What a pattern counts for among an expression's literals, which allows about 60 of them.
const PATTERN_BYTES: usize = 32 << 10;
/// Parsing takes memory before any limit on the result applies, and each `\pL` a few KiB.
const TEXT_BYTES_MAX: usize = 2048;

/// A part of what `regexp_replace` puts in place of a match.
enum Piece {
    Letter(char),
    Group(usize),
}

pub fn binding(name: &str, count: usize) -> Option<Binding> {
    Some(match (name, count) {
        ("regexp_matches", 2 | 3) => |it| matches(it, ["", ""]),
        ("regexp_full_match", 2 | 3) => |it| matches(it, [r"\A(?:", r")\z"]),
        ("regexp_extract", 2..=4) => extract,
        ("regexp_replace", 3 | 4) => replace,
        _ => return None,
    })
}

fn matches(operands: Vec<Expr>, anchors: [&str; 2]) -> Result<Expr> {
    let regex = compile(&operands[1], options(operands.get(2))?, anchors)?;
    let test = Function::new(move |it| {
        Ok(Arc::new(BooleanArray::from_unary(it.texts(0), |text| regex.is_match(text))))
    });
    call(test, operands, Boolean)
}

fn extract(operands: Vec<Expr>) -> Result<Expr> {
    let regex = compile(&operands[1], options(operands.get(3))?, ["", ""])?;
    let group = operands.get(2).map_or(Ok(0), |it| it.constant_integer("the group"))?;
    if !(0..=9).contains(&group) {
        return Err(PredicateError::Types("the group must be from 0 to 9".into()));
    }
    let extract = Function::new(move |it| {
        let mut groups = regex.capture_locations();
        map_texts(it, |text, _| {
            let found =
                regex.captures_read(&mut groups, text).and_then(|_| groups.get(group as usize));
            Ok(found.map_or("", |(start, end)| &text[start..end]))
        })
    });
    call(extract, operands, Utf8)
}

fn replace(operands: Vec<Expr>) -> Result<Expr> {
    let options = options(operands.get(3))?;
    let regex = compile(&operands[1], &options.replace('g', ""), ["", ""])?;
    let replacement = operands[2].constant_text("the replacement")?;
    let pieces = pieces(replacement, regex.captures_len()).ok_or_else(|| {
        PredicateError::Types(r"a `\` in the replacement must name a group of the pattern".into())
    })?;
    let (count, growth) = match options.contains('g') {
        true => (usize::MAX, Growth::Times(1 + replacement.len())),
        false => (1, Growth::Times(1 + replacement.matches('\\').count() + replacement.len() / 16)),
    };
    let has_groups = pieces.iter().any(|it| matches!(it, Piece::Group(_)));
    let replace = Function::new(move |it| {
        let mut groups = regex.capture_locations();
        map_texts(it, |text, _| {
            let (mut result, mut end) = (String::new(), 0);
            for found in regex.find_iter(text).take(count) {
                // Each search may read all the rest of the text.
                if it.cancelled.is_some_and(|flag| flag.load(Ordering::Relaxed)) {
                    return Err(PredicateError::Cancelled);
                }
                result += &text[end..found.start()];
                end = found.end();
                if has_groups {
                    regex.captures_read_at(&mut groups, text, found.start());
                }
                for piece in &pieces {
                    match *piece {
                        Piece::Letter(letter) => result.push(letter),
                        Piece::Group(at) => {
                            result += groups.get(at).map_or("", |(from, to)| &text[from..to])
                        }
                    }
                }
            }
            Ok(result + &text[end..])
        })
    });
    call(replace.growing(growth), operands, Utf8)
}

/// Only the text is passed to the kernel, which holds all the rest.
fn call(function: Function, operands: Vec<Expr>, returns: DataType) -> Result<Expr> {
    Function { constant_bytes: PATTERN_BYTES, ..function }
        .call([expect(only(operands), &Utf8)?], returns)
}

fn options(operand: Option<&Expr>) -> Result<&str> {
    operand.map_or(Ok(""), |it| it.constant_text("the options"))
}

fn pieces(replacement: &str, groups: usize) -> Option<Vec<Piece>> {
    let (mut pieces, mut rest) = (Vec::new(), replacement.chars());
    while let Some(letter) = rest.next() {
        pieces.push(match (letter == '\\').then(|| rest.next()) {
            None | Some(Some('\\')) => Piece::Letter(letter),
            Some(next) => {
                Piece::Group(Some(next?.to_digit(10)? as usize).filter(|&it| it < groups)?)
            }
        });
    }
    Some(pieces)
}

fn compile(pattern: &Expr, options: &str, [before, after]: [&str; 2]) -> Result<Regex> {
    let text = pattern.constant_text("the pattern")?;
    let refuse =
        |why: &str| PredicateError::Types(format!("the pattern '{}' {why}", excerpt(text)));
    let translated = match options.contains('l') {
        _ if text.len() > TEXT_BYTES_MAX => return Err(refuse("is too large")),
        true => regex::escape(text),
        false => translate(text).ok_or_else(|| refuse("is not supported"))?,
    };
    let mut builder = RegexBuilder::new(&[before, &translated, after].concat());
    for option in options.chars() {
        match option {
            'c' | 'i' => builder.case_insensitive(option == 'i'),
            's' | 'm' | 'n' | 'p' => builder.dot_matches_new_line(option == 's'),
            'l' => continue,
            _ => return Err(PredicateError::Types(format!("there is no option `{option}`"))),
        };
    }
    let built = builder
        .size_limit(COMPILED_BYTES_MAX)
        .dfa_size_limit(CACHE_BYTES_MAX)
        .nest_limit(32)
        .build();
    built.map_err(|error| match error {
        regex::Error::Syntax(why) => {
            refuse(&format!("has an {}", why.lines().last().unwrap_or("error")))
        }
        _ => refuse("is too large"),
    })
}

/// Rewrites what the `regex` crate would read differently from RE2.
fn translate(pattern: &str) -> Option<String> {
    let (mut out, mut rest, mut is_in_class) = (String::new(), pattern.chars(), false);
    while let Some(letter) = rest.next() {
        let ahead = rest.as_str();
        match letter {
            '\\' => match rest.next()? {
                'd' => out += "[0-9]",
                'D' => out += "[^0-9]",
                'w' => out += "[0-9A-Za-z_]",
                'W' => out += "[^0-9A-Za-z_]",
                's' => out += r"[\t\n\f\r ]",
                'S' => out += r"[^\t\n\f\r ]",
                'b' | 'B' if is_in_class => return None,
                'b' => out += r"(?-u:\b)",
                'B' => out += r"(?-u:\B)",
                plain @ ('<' | '>') => out.push(plain),
                other => out.extend(['\\', other]),
            },
            '[' if is_in_class && ahead.starts_with(':') => {
                let (name, later) = ahead.split_at(ahead.find(":]")? + 2);
                out.extend(["[", name]);
                rest = later.chars();
            }
            '[' | '&' | '~' if is_in_class => out.extend(['\\', letter]),
            '-' if is_in_class && ahead.starts_with('-') => return None,
            '[' => {
                // A bracket that comes first in a class does not end it.
                let opening = ["^]", "]", ""].into_iter().find(|it| ahead.starts_with(it))?;
                out.extend(["[", opening]);
                (rest, is_in_class) = (ahead[opening.len()..].chars(), true);
            }
            '{' if !is_in_class && !out.ends_with(['p', 'P', 'x']) && !is_count(ahead) => {
                out += r"\{"
            }
            _ => {
                is_in_class &= letter != ']';
                out.push(letter);
            }
        }
    }
    Some(out)
}

/// Whether this text, after a `{`, says how often to repeat. In RE2 any other brace stands for itself.
fn is_count(text: &str) -> bool {
    let is_digit = |it: char| it.is_ascii_digit();
    text.starts_with(is_digit)
        && text.trim_start_matches(|it| is_digit(it) || it == ',').starts_with('}')
}
