//! Spells a file's statistics and partition values as a Delta log has them.

use std::collections::BTreeMap;

use lazyjoin_model::{DataFile, Scalar};
use lazyjoin_rows::{StoredLeaf, scalar_text};
use serde::Serialize;
use serde_json::Value;
use serde_json::value::RawValue;

use super::log::unreadable;
use crate::Result;

/// Delta's default for how many leading columns have statistics.
pub(crate) const INDEXED_COLUMNS: usize = 32;

#[derive(Default, Serialize)]
#[serde(rename_all = "camelCase")]
struct Statistics<'a> {
    num_records: u64,
    min_values: Members<'a>,
    max_values: Members<'a>,
    null_count: Members<'a>,
}

type Members<'a> = BTreeMap<&'a str, Member<'a>>;

/// A value is kept as text, because a decimal has more digits than a JSON library's numbers.
#[derive(Serialize)]
#[serde(untagged)]
enum Member<'a> {
    Value(Box<RawValue>),
    Struct(Members<'a>),
}

/// The `stats` of an `add` action, for the first `indexed` leaves outside lists, maps and variants, and for
/// those at the `required` paths.
pub(crate) fn statistics_json(
    file: &DataFile,
    leaves: &[StoredLeaf],
    indexed: usize,
    required: &[Vec<String>],
) -> String {
    let mut all = Statistics { num_records: file.rows, ..Statistics::default() };
    let columns = leaves.iter().zip(&file.columns).filter(|(leaf, _)| leaf.is_value);
    let wanted = columns.enumerate().filter(|(at, (leaf, stats))| {
        (*at < indexed || required.contains(&leaf.path)) && stats.covers(file.rows)
    });
    for (_, (StoredLeaf { path, .. }, stats)) in wanted {
        insert(&mut all.null_count, path, stats.nulls.to_string());
        // For Spark, NaN is greater than any number, and JSON cannot say NaN.
        let bounds = stats.bounds.as_ref().filter(|_| stats.nans == 0);
        if let Some((min, max)) = bounds.and_then(|it| bound(&it.0, 0).zip(bound(&it.1, 999))) {
            insert(&mut all.min_values, path, min);
            insert(&mut all.max_values, path, max);
        }
    }
    serde_json::to_string(&all).expect("it is plain data")
}

/// Keeps the parts of user-defined types out of the statistics, in which readers take such a type for one value.
pub(super) fn exclude_user_types(leaves: &mut [StoredLeaf], schema: &str) {
    fn exclude(kind: &Value, path: &[String], leaves: &mut [StoredLeaf]) {
        if kind["type"] == "udt" {
            leaves.iter_mut().for_each(|it| it.is_value &= !it.path.starts_with(path));
        }
        for field in kind["fields"].as_array().into_iter().flatten() {
            let name = field["metadata"]["delta.columnMapping.physicalName"].as_str();
            let name = name.or(field["name"].as_str()).unwrap_or_default();
            exclude(&field["type"], &[path, &[name.into()]].concat(), leaves);
        }
    }
    exclude(&serde_json::from_str(schema).unwrap_or_default(), &[], leaves);
}

fn insert<'a>(members: &mut Members<'a>, path: &'a [String], json: String) {
    match path {
        [] => {}
        [name] => {
            drop(members.insert(name, Member::Value(RawValue::from_string(json).expect("JSON"))))
        }
        [name, rest @ ..] => {
            if let Member::Struct(inner) =
                members.entry(name).or_insert(Member::Struct(Members::new()))
            {
                insert(inner, rest, json);
            }
        }
    }
}

/// A bound as JSON, unless Delta has none for its type or cannot spell it. Timestamps are cut to
/// milliseconds, after `rounding_micros` have been added.
fn bound(scalar: &Scalar, rounding_micros: i64) -> Option<String> {
    let number = |it: f64| it.is_finite().then(|| format!("{it:?}"));
    // Readers disagree on how to spell a year that has not four digits, or is zero.
    let usual = |text: &String| text.as_bytes()[4] == b'-' && text.as_str() >= "0001";
    match *scalar {
        Scalar::Boolean(_) | Scalar::Binary(_) => None,
        Scalar::Integer(_) | Scalar::Decimal { .. } => scalar_text(scalar),
        Scalar::Float(bits) => number(f32::from_bits(bits).into()),
        Scalar::Double(bits) => number(f64::from_bits(bits)),
        Scalar::Text(ref text) => serde_json::to_string(text).ok(),
        Scalar::Date(_) => scalar_text(scalar).filter(usual).map(|text| format!("\"{text}\"")),
        Scalar::Timestamp { micros, is_utc } => {
            let rounded =
                Scalar::Timestamp { micros: micros.checked_add(rounding_micros)?, is_utc };
            let text = scalar_text(&rounded).filter(usual)?.replace(' ', "T");
            Some(format!("\"{}{}\"", &text[..text.len() - 3], if is_utc { "Z" } else { "" }))
        }
    }
}

/// A value of `partitionValues`, where the empty string means null. An instant names its zone, since
/// Spark would otherwise read it in the zone of its session.
pub(super) fn partition_text(value: &Option<Scalar>) -> Option<String> {
    let text = match value.as_ref()? {
        Scalar::Binary(bytes) => String::from_utf8(bytes.clone()).ok(),
        other => scalar_text(other),
    };
    let text = text.filter(|text| !text.is_empty())?;
    match value {
        Some(Scalar::Timestamp { is_utc: true, .. }) => Some(text.replace(' ', "T") + "Z"),
        _ => Some(text),
    }
}

/// What such values are, if [`partition_text`] cannot state this one.
pub(super) fn obstacle_to_partition(value: &Scalar) -> Option<&'static str> {
    let bytes = match value {
        Scalar::Text(text) => text.as_bytes(),
        Scalar::Binary(bytes) => bytes,
        _ => return None,
    };
    match str::from_utf8(bytes) {
        Ok("") => Some(
            "empty strings, which Delta would read as null; change them with --select, where \
             nullif(…, '') makes them null",
        ),
        Ok(_) => None,
        Err(_) => Some("bytes that are not UTF-8, which Delta's log cannot hold"),
    }
}

/// The same statistics, once some of their rows may be deleted. Numbers keep their spelling.
pub(super) fn widened(statistics: &str) -> Result<String> {
    let mut all: BTreeMap<&str, &RawValue> =
        serde_json::from_str(statistics).map_err(unreadable)?;
    all.insert("tightBounds", RawValue::FALSE);
    Ok(serde_json::to_string(&all).expect("it is plain data"))
}
