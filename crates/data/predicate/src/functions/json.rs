//! Takes a field out of JSON text, and writes it as DuckDB does: with no spaces, and with each number and each
//! escape in one spelling.

use std::borrow::Cow;
use std::fmt::Write;
use std::sync::Arc;

use arrow_array::StringArray;
use arrow_schema::DataType::{Int64, Utf8};
use serde_json::value::RawValue;

use super::{Binding, Function};
use crate::coerce::expect;
use crate::cost::Growth;
use crate::expr::{Expr, only};
use crate::{JSON, PredicateError, Result, excerpt};

/// `1e20` is written with 23 characters.
const GROWTH: Growth = Growth::Times(6);

enum Step {
    Key(String),
    /// It counts from the end if it is negative.
    Index(i64),
}

/// What is left of valid JSON. Its tokens are strings, other values, and single marks.
#[derive(Clone)]
struct Tokens<'a>(&'a str);

pub fn binding(name: &str, count: usize) -> Option<Binding> {
    Some(match (name, count) {
        ("json_extract" | "json_extract_path", 2) => |it| extract(it, false),
        ("json_extract_string" | "json_extract_path_text", 2) => |it| extract(it, true),
        _ => return None,
    })
}

fn extract(mut operands: Vec<Expr>, as_text: bool) -> Result<Expr> {
    let (path, document) = (operands.remove(1), only(operands));
    let path = match path.data_type {
        Int64 => vec![Step::Index(path.constant_integer("the path")?)],
        _ => {
            let text = path.constant_text("the path")?;
            steps(text).ok_or_else(|| PredicateError::Unsupported(excerpt(text)))?
        }
    };
    let field = move |text: &str| {
        let valid: &RawValue = serde_json::from_str(text)?;
        let Some(mut value) = path.iter().try_fold(Tokens(valid.get()), Tokens::enter) else {
            return Ok(None);
        };
        match value.clone().next() {
            Some("null") if as_text => Ok(None),
            Some(it) if as_text && it.starts_with('"') => Ok(Some(unquoted(it)?.into_owned())),
            _ => value.written().map(Some),
        }
    };
    let kernel = Function::new(move |it| {
        let fields = it.texts(0).iter().map(|text| text.map_or(Ok(None), &field));
        let malformed = |error| PredicateError::Value(format!("the text is not JSON: {error}"));
        Ok(Arc::new(fields.collect::<serde_json::Result<StringArray>>().map_err(malformed)?))
    });
    let document = if document.declared == JSON { document } else { expect(document, &Utf8)? };
    kernel.growing(GROWTH).call([document], if as_text { Utf8 } else { JSON })
}

/// From `$.a."b c"[0][#-1]`, or from one key. Returns `None` for a wildcard, a pointer or an escape.
fn steps(path: &str) -> Option<Vec<Step>> {
    let Some(mut rest) = path.strip_prefix('$') else {
        return (!path.is_empty() && !path.starts_with('/')).then(|| vec![Step::Key(path.into())]);
    };
    let mut steps = Vec::new();
    while !rest.is_empty() {
        if let Some(after) = rest.strip_prefix('[') {
            let index;
            (index, rest) = after.split_once(']')?;
            let from_end = index.strip_prefix("#-").or(index.strip_prefix('-'));
            let digits = from_end.unwrap_or(index);
            let number = digits.parse::<u32>().ok().filter(|_| !digits.starts_with('+'))?;
            let sign = if from_end.is_none() { 1 } else { (number > 0).then_some(-1)? };
            steps.push(Step::Index(sign * i64::from(number)));
            continue;
        }
        let (key, after) = (rest.strip_prefix('.')?, rest.strip_prefix(".\""));
        let key = match after {
            Some(after) => after.split_once('"').map(|(key, after)| (rest = after, key).1)?,
            None => {
                let (key, after) = key.split_at(key.find(['.', '[']).unwrap_or(key.len()));
                rest = after;
                Some(key).filter(|it| !it.contains(['*', '"']))?
            }
        };
        steps.push(Step::Key(Some(key).filter(|it| !it.is_empty() && !it.contains('\\'))?.into()));
    }
    Some(steps)
}

impl<'a> Iterator for Tokens<'a> {
    type Item = &'a str;

    fn next(&mut self) -> Option<&'a str> {
        let (text, mut is_escaped) = (self.0.trim_ascii_start(), true);
        let length = match text.bytes().next()? {
            b'{' | b'}' | b'[' | b']' | b':' | b',' => 1,
            b'"' => {
                1 + text.bytes().position(|byte| {
                    let was_escaped = std::mem::take(&mut is_escaped);
                    is_escaped = byte == b'\\' && !was_escaped;
                    byte == b'"' && !was_escaped
                })?
            }
            _ => text.find([',', ']', '}', ' ', '\t', '\n', '\r']).unwrap_or(text.len()),
        };
        self.0 = &text[length..];
        Some(&text[..length])
    }
}

impl<'a> Tokens<'a> {
    /// Takes the tokens of the next value.
    fn value(&mut self) -> impl Iterator<Item = &'a str> {
        let mut depth = None;
        std::iter::from_fn(move || {
            let token = (depth != Some(0)).then(|| self.next())??;
            let change =
                i32::from(matches!(token, "{" | "[")) - i32::from(matches!(token, "}" | "]"));
            depth = Some(depth.unwrap_or(0) + change);
            Some(token)
        })
    }

    /// The start of each member of the next value, if that begins with `opening`, with its key if it has one.
    fn members(mut self, opening: &'static str) -> impl Iterator<Item = (&'a str, Tokens<'a>)> {
        let mut has_more =
            self.next() == Some(opening) && !matches!(self.clone().next(), Some("}" | "]"));
        std::iter::from_fn(move || {
            has_more.then_some(())?;
            let key = if opening == "{" { self.next().zip(self.next())?.0 } else { "" };
            let start = self.clone();
            self.value().for_each(drop);
            has_more = self.next() == Some(",");
            Some((key, start))
        })
    }

    /// Of several members with one key, the first counts.
    fn enter(self, step: &Step) -> Option<Tokens<'a>> {
        let found = match *step {
            Step::Key(ref key) => {
                self.members("{").find(|it| unquoted(it.0).is_ok_and(|it| it == *key))
            }
            Step::Index(index @ 0..) => self.members("[").nth(index as usize),
            Step::Index(back) => {
                let count = self.clone().members("[").count();
                self.members("[").nth(count.checked_add_signed(back as isize)?)
            }
        };
        Some(found?.1)
    }

    fn written(&mut self) -> serde_json::Result<String> {
        let mut out = String::new();
        for token in self.value() {
            let real = || token.parse::<f64>().ok().filter(|it| it.is_finite());
            match token {
                _ if token.starts_with('"') => write_string(&unquoted(token)?, &mut out),
                "-0" => out.push('0'),
                _ if token.contains(['.', 'e', 'E'])
                    && let Some(real) = real() =>
                {
                    out += &match real.abs() {
                        0.0 | 1e-6..1e21 if real.fract() == 0.0 => format!("{real}.0"),
                        1e-6..1e21 => format!("{real}"),
                        _ => format!("{real:e}"),
                    }
                }
                _ => out += token,
            }
        }
        Ok(out)
    }
}

fn unquoted(string: &str) -> serde_json::Result<Cow<'_, str>> {
    match string.contains('\\') {
        true => serde_json::from_str(string).map(Cow::Owned),
        false => Ok(string[1..string.len() - 1].into()),
    }
}

fn write_string(text: &str, out: &mut String) {
    out.push('"');
    for letter in text.chars() {
        match "\"\\\u{8}\u{c}\n\r\t".find(letter) {
            Some(at) => out.extend(["\\", &"\"\\bfnrt"[at..=at]]),
            None if letter < ' ' => {
                write!(out, "\\u{:04X}", letter as u32).expect("it is in memory")
            }
            None => out.push(letter),
        }
    }
    out.push('"');
}
