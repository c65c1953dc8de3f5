//! Cuts the text of `--on` into keys, and a key into its two sides. What each side means is decided
//! later, against the tables' schemas. So is whether its spaces are part of a name.

use std::ops::Range;
use std::sync::LazyLock;

use lazyjoin_model::{KeyPair, Sides};
use regex::bytes::Regex;

/// The operators that make two sides one key, and the others that have an equals sign in them.
static OPERATORS: LazyLock<Regex> = LazyLock::new(|| {
    let null_safe = r"<=>|\bIS\s+NOT\s+DISTINCT\s+FROM\b";
    Regex::new(&format!("(?i-u)(?<null_safe>{null_safe})|(?<equal>==?)|[<>!]="))
        .expect("it is valid")
});

/// `LEFT=RIGHT`, or `LEFT<=>RIGHT`.
pub struct Equation {
    pub sides: KeyPair,
    /// Whether a null equals a null.
    pub is_null_safe: bool,
}

/// Parses `KEY,LEFT=RIGHT,...`.
///
/// A pair cannot say that it is null-safe, nor that `(a>1)` was written twice and not once. Such a
/// key is left whole, as the text of both sides, and is cut when it is resolved.
pub fn split_keys(text: &str) -> Result<Vec<KeyPair>, &'static str> {
    let pair = |text: &str| {
        let whole = Sides::from_fn(|_| text.to_owned());
        let Equation { sides, is_null_safe } =
            Equation::of(text).unwrap_or(Equation { sides: whole.clone(), is_null_safe: false });
        if sides.left.trim().is_empty() || sides.right.trim().is_empty() {
            return Err("give a column's name or an expression, or LEFT=RIGHT");
        }
        let is_repeated = sides.left == sides.right && is_bracketed(&sides.left);
        Ok(if is_null_safe || is_repeated { whole } else { sides })
    };
    let (outer, mut pairs, mut start) = (outer_level(text), Vec::new(), 0);
    for end in (0..text.len()).filter(|&at| outer[at] == b',').chain([text.len()]) {
        pairs.push(pair(&text[start..end])?);
        start = end + 1;
    }
    Ok(pairs)
}

impl Equation {
    /// Cuts `text` at its first equality outside brackets and quotes.
    pub fn of(text: &str) -> Option<Equation> {
        let cut = |Range { start, end }, is_null_safe| Equation {
            sides: Sides { left: text[..start].to_owned(), right: text[end..].to_owned() },
            is_null_safe,
        };
        OPERATORS.captures_iter(&outer_level(text)).find_map(|found| {
            let null_safe = found.name("null_safe").map(|it| cut(it.range(), true));
            null_safe.or_else(|| Some(cut(found.name("equal")?.range(), false)))
        })
    }
}

/// Whether one pair of brackets surrounds all of `text`.
pub fn is_bracketed(text: &str) -> bool {
    matches!(&outer_level(text.trim())[..], [b'(', inner @ .., b')'] if inner.iter().all(|&it| it == b'_'))
}

/// `text` with underscores in place of all that is in brackets or quotes, and of what is not ASCII.
/// If brackets or quotes are not balanced, the text is not SQL but has names such as `driver's id`,
/// and it is all kept.
pub fn outer_level(text: &str) -> Vec<u8> {
    let mut nesting = Nesting::default();
    let outer = Vec::from_iter(text.bytes().map(|byte| {
        let was_outside = nesting.is_outside();
        nesting.pass(byte);
        if (was_outside || nesting.is_outside()) && byte.is_ascii() { byte } else { b'_' }
    }));
    if nesting.is_outside() { outer } else { text.into() }
}

/// The brackets and the quote that are open at some point of a text.
#[derive(Default)]
pub struct Nesting {
    depth: isize,
    quote: Option<u8>,
}

impl Nesting {
    pub fn pass(&mut self, byte: u8) {
        match (self.quote, byte) {
            (Some(opening), _) if byte == opening => self.quote = None,
            (None, b'\'' | b'"') => self.quote = Some(byte),
            (None, b'(') => self.depth += 1,
            (None, b')') => self.depth -= 1,
            _ => {}
        }
    }

    pub fn is_quoted(&self) -> bool {
        self.quote.is_some()
    }

    pub fn is_outside(&self) -> bool {
        self.depth == 0 && self.quote.is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commas_and_equals_signs_separate_keys_only_outside_brackets_and_quotes() {
        for (text, expected) in [
            ("a, b = c", "a|a  b | c"),
            ("substring(a, 1, 2)=b,(c = 1)", "substring(a, 1, 2)|b (c = 1)|(c = 1)"),
            (r#"a || ',)='="x,y""#, r#"a || ',)='|"x,y""#),
            ("driver's id=b,c", "driver's id|b c|c"),
            ("é==ü,a<=b,a<=>b", "é|ü a<=b|a<=b a<=>b|a<=>b"),
        ] {
            let pairs = split_keys(text).unwrap();
            let pairs = Vec::from_iter(pairs.iter().map(|it| format!("{}|{}", it.left, it.right)));
            assert_eq!(pairs.join(" "), expected);
        }
        assert!(["", "a,", "=b", "a= ", "a<=>"].iter().all(|text| split_keys(text).is_err()));
    }
}
