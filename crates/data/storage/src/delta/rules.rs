//! Reads a Delta table's constraints, defaults, and generated and identity columns into the engine's [`Rules`].

use lazyjoin_model::{Failure, Identity, Layout, Named, Rules, Scalar};
use lazyjoin_predicate::excerpt;
use lazyjoin_rows::StoredLeaf;
use serde_json::Value;

use super::log::unreadable;
use super::spark_sql::{Translator, quoted};
use super::unsupported;
use super::zone::{self, ZONE_PROPERTY};
use crate::Result;
use crate::output::DataFiles;

pub(super) const CONSTRAINT_PREFIX: &str = "delta.constraints.";
const HIGH_WATER_MARK: &str = "delta.identity.highWaterMark";

/// `schema` is the JSON of the columns of `layout`, and `is_written` says whether the result has one.
pub(super) fn of(
    (schema, layout): (&Value, &Layout),
    properties: &Value,
    is_written: &dyn Fn(&str) -> bool,
    time_millis: u64,
) -> Result<Rules> {
    let zone_name = properties[ZONE_PROPERTY].as_str();
    let has_zone = zone::stated(zone_name)?.is_some();
    let translator =
        Translator::new(layout, time_millis, zone_name.unwrap_or("UTC")).map_err(unreadable)?;
    let translate = |what: &str, text: &str| match translator.translate(text) {
        Err(part) => Err(unsupported(&format!("`{part}` in {what}"))),
        Ok(_) if translator.uses_zone() && !has_zone => Err(zone::unstated(what)),
        Ok(translated) => Ok(translated),
    };
    let (mut rules, mut generated, mut checks) = (Rules::default(), Vec::new(), Vec::new());
    for field in schema["fields"].as_array().into_iter().flatten() {
        let (name, metadata) = (field["name"].as_str().unwrap_or_default(), &field["metadata"]);
        let value = |what: &str, text: &str| {
            let kind = field["type"].as_str().unwrap_or("nested");
            translate(what, &format!("CAST(({text}\n) AS {kind})"))
        };
        if let Some(text) = metadata["delta.generationExpression"].as_str() {
            let what = format!("the generated column `{name}`");
            let expression = value(&what, text)?;
            match is_written(name) {
                true => rules.checks.push(Named {
                    name: format!("{what} ({})", excerpt(text)),
                    expression: format!("{} IS NOT DISTINCT FROM {expression}", quoted(name)),
                }),
                false => generated.push(Named { name: name.into(), expression }),
            }
        } else if let Some(start) = metadata["delta.identity.start"].as_i64() {
            let step = metadata["delta.identity.step"].as_i64().filter(|&it| it != 0).unwrap_or(1);
            let first =
                metadata[HIGH_WATER_MARK].as_i64().map_or(Some(start), |it| it.checked_add(step));
            let refusal =
                |why| Err(Failure::BadJoin(format!("the identity column `{name}` {why}")).into());
            match first {
                _ if is_written(name) && metadata["delta.identity.allowExplicitInsert"] == true => {
                }
                _ if is_written(name) => {
                    return refusal("is GENERATED ALWAYS; leave it out with --select");
                }
                Some(first) => rules.identities.push(Identity { column: name.into(), first, step }),
                None => return refusal("has run out of numbers"),
            }
        } else if let Some(text) = metadata["CURRENT_DEFAULT"].as_str()
            && !is_written(name)
            && !text.eq_ignore_ascii_case("null")
        {
            let expression = value(&format!("the default of `{name}`"), text)?;
            rules.computed.push(Named { name: name.into(), expression });
        }
    }
    rules.computed.extend(generated);
    collect_required_members(schema, &[], &mut rules.checks);
    collect_invariants(schema, &mut checks)?;
    for (key, text) in properties.as_object().into_iter().flatten() {
        if let Some(name) = key.to_lowercase().strip_prefix(CONSTRAINT_PREFIX) {
            checks.push((
                format!("the CHECK constraint `{name}`"),
                text.as_str().unwrap_or_default().into(),
            ));
        }
    }
    for (what, text) in checks {
        let name = format!("{what} ({})", excerpt(&text));
        rules.checks.push(Named { name, expression: translate(&what, &text)? });
    }
    Ok(Rules { time_millis: translator.used_time(), ..rules })
}

/// For Delta, a member of a null struct is null. So a struct that has a NOT NULL member, at any depth, may
/// not be null itself. Appends that check for each struct within this type, and returns whether it has such a member.
fn collect_required_members(kind: &Value, path: &[&str], checks: &mut Vec<Named>) -> bool {
    let mut has_one = false;
    for field in kind["fields"].as_array().into_iter().flatten() {
        let path = [path, &[field["name"].as_str().unwrap_or_default()]].concat();
        if collect_required_members(&field["type"], &path, checks) {
            has_one = true;
            let operand = Vec::from_iter(path.iter().map(|it| quoted(it))).join(".");
            checks.push(Named {
                name: format!("the NOT NULL constraint of a member of `{}`", path.join(".")),
                expression: format!("{operand} IS NOT NULL"),
            });
        }
        has_one |= field["nullable"] == false;
    }
    has_one
}

/// Appends what each invariant within this type is, and its expression.
fn collect_invariants(kind: &Value, found: &mut Vec<(String, String)>) -> Result<()> {
    for field in kind["fields"].as_array().into_iter().flatten() {
        if let Some(json) = field["metadata"].get("delta.invariants") {
            let what = format!("the invariant of `{}`", field["name"].as_str().unwrap_or_default());
            let json: Value =
                serde_json::from_str(json.as_str().unwrap_or_default()).unwrap_or_default();
            let text =
                json["expression"]["expression"].as_str().ok_or_else(|| unsupported(&what))?;
            found.push((what, text.into()));
        }
        collect_invariants(&field["type"], found)?;
    }
    let mut parts =
        ["elementType", "keyType", "valueType"].into_iter().filter_map(|it| kind.get(it));
    parts.try_for_each(|part| collect_invariants(part, found))
}

/// Records in a `schemaString` the last number that these files have taken of an identity column.
pub(super) fn raise_mark(
    schema_string: &mut Value,
    Identity { column, step, .. }: &Identity,
    leaves: &[StoredLeaf],
    files: &DataFiles,
) -> Result<()> {
    let (leaf, mut last) = (leaves.iter().position(|it| it.column == *column), None);
    for file in files.iter().filter(|it| !it.as_ref().is_ok_and(|it| it.rows == 0)) {
        let file = file?;
        match leaf.and_then(|it| file.columns.get(it)?.bounds.as_ref()) {
            Some(&(Scalar::Integer(least), Scalar::Integer(greatest))) => {
                let ends = last.into_iter().chain([least, greatest]);
                last = if *step > 0 { ends.max() } else { ends.min() };
            }
            _ => {
                return Err(unsupported(&format!("the identity column `{column}` as a partition")));
            }
        }
    }
    let Some(last) = last else {
        return Ok(());
    };
    let mut schema: Value =
        serde_json::from_str(schema_string.as_str().unwrap_or_default()).map_err(unreadable)?;
    let fields = schema["fields"].as_array_mut().into_iter().flatten();
    fields
        .filter(|it| it["name"] == *column)
        .for_each(|it| it["metadata"][HIGH_WATER_MARK] = last.into());
    *schema_string = schema.to_string().into();
    Ok(())
}
