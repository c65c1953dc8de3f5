//! Spark's `CHAR(n)`, which is stored as a plain string, with or without its trailing spaces.
//!
//! Only a marker in the top-level column's metadata tells it, such as `struct<code:char(3),n:int>`.
//! Spark pads every such value to its length when it reads it, and so does the scan.

use std::collections::HashMap;

use parquet::basic::LogicalType;
use parquet::schema::types::Type;

use super::{leaf, node};

/// The length of each leaf of `node` that `marker` declares as `wanted`, which is "char" or "varchar". Like Spark, it matches the
/// members of structs by position. Delta does not always update the marker when a member is added or
/// dropped, which Spark then misreads, and there the names decide.
pub fn lengths(node: &Type, marker: &str, wanted: &str) -> Vec<Option<usize>> {
    let (kind, arguments) = marker.split_once(['<', '(']).unwrap_or((marker, ""));
    let (kind, logical) = (kind.trim().to_ascii_lowercase(), node::logical_type(node));
    let children = match (kind.as_str(), logical) {
        (kind, Some(LogicalType::String)) if kind == wanted => {
            return vec![arguments.split(')').next().and_then(|it| it.trim().parse().ok())];
        }
        ("array", Some(LogicalType::List)) | ("map", Some(LogicalType::Map)) => {
            node.get_fields()[0].get_fields()
        }
        ("struct", None) if node.is_group() => node.get_fields(),
        _ => return vec![None; leaf::leaves(node).len()],
    };
    let parts = parts(arguments);
    let by_name = HashMap::<_, _>::from_iter(parts.iter().copied());
    let part = |at: usize| match parts.len() == children.len() {
        true => parts[at].1,
        false => by_name.get(children[at].name()).copied().unwrap_or(""),
    };
    (0..children.len()).flat_map(|at| lengths(&children[at], part(at), wanted)).collect()
}

/// The names and types in `a:int,b:map<int,int>>`.
fn parts(arguments: &str) -> Vec<(&str, &str)> {
    let (mut parts, mut start, mut depth, mut is_quoted) = (Vec::new(), 0, 0, false);
    let mut name = "";
    let mut take = |end: usize| &arguments[std::mem::replace(&mut start, end + 1)..end];
    for (at, letter) in arguments.char_indices() {
        match letter {
            '`' => is_quoted = !is_quoted,
            _ if is_quoted => {}
            ':' if depth == 0 => name = take(at).trim().trim_matches('`'),
            ',' | '>' if depth == 0 => parts.push((name, take(at))),
            '<' | '(' => depth += 1,
            '>' | ')' => depth -= 1,
            _ => {}
        }
    }
    parts
}

#[cfg(test)]
mod tests {
    use parquet::schema::parser::parse_message_type;

    use super::*;

    #[test]
    fn odd_names_and_stale_markers_pad_no_other_leaf() {
        let members = "optional binary a (STRING); optional int32 b; optional binary c (STRING);";
        let node = parse_message_type(&format!("message m {{ {members} }}")).unwrap();
        for (marker, expected) in [
            ("struct<`x:char(1),>`:string,b:decimal(5,2),c:char(7)>", [None, None, Some(7)]),
            ("STRUCT<a: CHAR(2) collate UTF8_LCASE, b: char(3)>", [Some(2), None, None]),
            ("struct<a:varchar(2),b:array<char(2)>,c:char(>", [None; 3]),
            ("struct<dropped:char(1),a:string,b:int,c:char(4)>", [None, None, Some(4)]),
            ("char(4)", [None; 3]),
        ] {
            assert_eq!(lengths(&node, marker, "char"), expected, "{marker}");
        }
    }
}
