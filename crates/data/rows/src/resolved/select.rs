//! Reads the items of `--select`, each of which is `COLUMN`, `COLUMN AS NAME` or `EXPRESSION AS NAME`.
//!
//! A column's name wins over any reading of its text as SQL, and only the tables can tell the two apart.
//! Where an item ends never depends on them: the client has cut the list, and no two items are put together.

use lazyjoin_predicate::{Names, PredicateError, Syntax, Unresolved, excerpt};

use super::key_text::{Nesting, outer_level};
use super::spaces::{self, Neighbours};
use super::{AnalysisError, unusable};

pub struct Item {
    /// Its name in the result.
    pub name: String,
    /// The positions of the columns that it reads. There is one, unless it has an `expression`.
    pub columns: Vec<usize>,
    pub expression: Option<String>,
}

/// Cuts a list at its commas outside brackets and quotes. One that is never closed hides no comma.
pub fn split_items(list: &str) -> Vec<String> {
    let (mut items, mut rest) = (Vec::new(), list);
    loop {
        let (mut nesting, mut previous) = (Nesting::default(), b' ');
        let outer_comma = rest.bytes().position(|byte| {
            // The marks in `driver's id`, `5" wide` and `1) age` open and close nothing.
            let is_part_of_name = match byte {
                b'\'' | b'"' => previous.is_ascii_alphanumeric() || !previous.is_ascii(),
                _ => byte == b')' && nesting.is_outside(),
            };
            if !is_part_of_name || nesting.is_quoted() {
                nesting.pass(byte);
            }
            previous = byte;
            byte == b',' && nesting.is_outside()
        });
        match outer_comma.or_else(|| rest.find(',').filter(|_| !nesting.is_outside())) {
            Some(end) => {
                items.push(rest[..end].to_owned());
                rest = &rest[end + 1..];
            }
            None => return items.into_iter().chain([rest.to_owned()]).collect(),
        }
    }
}

pub fn items(names: &Names, texts: &[String]) -> Result<Vec<Item>, AnalysisError> {
    let item = |(position, text): (usize, &String)| {
        let neighbours = Neighbours::in_list(position, texts.len());
        match column(names, spaces::as_meant(text, neighbours, |it| names.has(it))?) {
            Err(missing @ AnalysisError::NotInResult { .. }) => {
                computed(names, text.trim(), missing)
            }
            item => item,
        }
    };
    texts.iter().enumerate().map(item).collect()
}

/// If some column's own name has an `AS` in it, that reading wins.
fn column(names: &Names, item: &str) -> Result<Item, AnalysisError> {
    let (column, alias) = match split_alias(item) {
        _ if names.has(item) => (item.to_owned(), None),
        Some((column, alias)) => (unquoted(column), Some(unquoted(alias))),
        None => (unquoted(item), None),
    };
    let at = find(names, &column)?;
    Ok(Item {
        name: alias.unwrap_or_else(|| names.all()[at].clone()),
        columns: vec![at],
        expression: None,
    })
}

/// `missing` is the error for an item that is more likely to be a misspelt name.
fn computed(names: &Names, item: &str, missing: AnalysisError) -> Result<Item, AnalysisError> {
    let is_as =
        |it: &[u8]| it.trim_ascii().eq_ignore_ascii_case(b"as") && it[1..3].trim_ascii().len() == 2;
    let (text, name) = match outer_level(item).windows(4).rposition(is_as) {
        Some(at) => (item[..at].trim(), unquoted(item[at + 4..].trim())),
        None => (item, String::new()),
    };
    let syntax = match Syntax::parse(text) {
        Err(PredicateError::Syntax(_)) if !text.contains('(') || name.is_empty() => {
            return Err(missing);
        }
        Err(_) if name.is_empty() => return Err(missing),
        parsed => parsed.map_err(unusable(text))?,
    };
    let columns = syntax.columns().into_iter().map(|it| find(names, it)).collect();
    match (columns, &*name) {
        (Err(_), "") => Err(missing),
        (Ok(_), "") => Err(AnalysisError::Unnamed { text: excerpt(text) }),
        (columns, _) => Ok(Item { name, columns: columns?, expression: Some(text.into()) }),
    }
}

fn find(names: &Names, column: &str) -> Result<usize, AnalysisError> {
    names.resolve(column).map_err(|why| match why {
        Unresolved::Missing => {
            AnalysisError::NotInResult { column: column.to_owned(), existing: names.all().to_vec() }
        }
        Unresolved::Ambiguous(candidates) => {
            AnalysisError::AmbiguousSelection { column: column.to_owned(), candidates }
        }
    })
}

/// Splits at the last `AS`, in any case, that is outside double quotes.
fn split_alias(item: &str) -> Option<(&str, &str)> {
    const AS: &str = " as ";
    let (mut is_quoted, mut found) = (false, None);
    for (at, letter) in item.char_indices() {
        is_quoted ^= letter == '"';
        if !is_quoted && item.get(at..at + AS.len()).is_some_and(|it| it.eq_ignore_ascii_case(AS)) {
            found = Some((item[..at].trim(), item[at + AS.len()..].trim()));
        }
    }
    found.filter(|(_, alias)| !unquoted(alias).is_empty())
}

fn unquoted(name: &str) -> String {
    let inner = name.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
    inner.map_or_else(|| name.to_owned(), |it| it.replace("\"\"", "\""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commas_separate_items_only_outside_brackets_and_quotes() {
        for expected in [
            "a| b||c",
            "greatest(a, b) AS c|d",
            r#"a + 'it''s,)' AS b|"x,""y" AS "z,"|x'61' AS c"#,
            "driver's id|owner's id|café's|5\" wide|6\" long",
            "w (kg, net)|w (driver's)|h (owner's)",
            "a(|b|'c|d",
            "1) a|least(b, c) AS d|2) e",
        ] {
            assert_eq!(split_items(&expected.replace('|', ",")).join("|"), expected);
        }
    }
}
