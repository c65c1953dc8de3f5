//! Seeded random expressions have the type and the values that DuckDB gives them, on awkward values.
//! `expressions.txt` has the columns and the grammar. Set `LAZYJOIN_SEED` to try others.

use std::sync::atomic::AtomicBool;

use anyhow::ensure;
use arrow_array::cast::AsArray;
use arrow_array::{ArrayRef, RecordBatch, new_empty_array};
use arrow_schema::{DataType, TimeUnit};
use arrow_select::concat::concat;
use lazyjoin_predicate::{Columns, Expression, PredicateError, instant, widened};
use lazyjoin_testbed::Checker;
use rand::prelude::*;

use crate::pipeline::read;

const GRAMMAR: &str = include_str!("expressions.txt");
const ROWS: usize = 80;
const NULL: &str = "<null>";
/// What the checker makes of the null that `TRY` gives for an error.
const FAILED: &str = "None";
/// The errors that docs/reference/expressions.md names, for which DuckDB has a value.
const REFUSALS: [&str; 3] =
    ["a FLOAT cannot be cast to text", "range for an interval", "its type, DECIMAL(38, 0)"];
/// DuckDB takes these from its machine's C library, so its last bits are no standard.
const INEXACT: [&str; 12] = [
    "exp(",
    "ln(",
    "log(",
    "log2(",
    "pow(",
    "$N * $N ^",
    "sin(",
    "cos(",
    "tan(",
    "asin(",
    "acos(",
    "atan",
];
/// Each library may be off by one double, and `log(a, b)` divides two such values.
const INEXACT_STEPS_MAX: u64 = 4;

#[test]
fn every_operator_and_function_has_the_type_and_the_values_that_it_has_in_duckdb() {
    let only = std::env::var("LAZYJOIN_SEED").map(|it| it.parse().unwrap());
    only.map_or(0..20, |seed| seed..seed + 1).for_each(check_seed);
}

/// DuckDB computes these in doubles. It is asked for the same remainder in integers, which it gets right.
#[test]
fn a_remainder_of_long_decimals_is_exact() {
    let (checker, folder) = (Checker::install().unwrap(), tempfile::tempdir().unwrap());
    let table = Table(Columns::new(&[]), Vec::new(), Vec::new());
    for whole in ["7", "18446744073709551615", &"9".repeat(38)] {
        let text = format!("({whole}::DECIMAL(38, 0) % 0.7)::VARCHAR");
        let both = format!("SELECT {text}, '0.' || {whole} % 7 * 10 % 7");
        let [theirs, exact] =
            checker.run(folder.path(), &both).unwrap().remove(0).try_into().unwrap();
        let ours = table.evaluate(&Expression::bind(&text, &table.0).unwrap(), &[0]).unwrap();
        assert_eq!(ours.as_string::<i32>().value(0), exact);
        assert_ne!(theirs, exact);
    }
}

fn check_seed(seed: u64) {
    let (mut rng, folder) = (StdRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
    let forms = GRAMMAR.lines().filter_map(|it| it.strip_prefix('$')?[1..].strip_prefix("= "));
    let forms = Vec::from_iter(forms.flat_map(|it| it.split(';')));
    let mut cases = Vec::new();
    for form in &forms {
        for attempt in 0..4 * form.matches('$').count() + 1 {
            cases.push((*form, expand(form, attempt % 4 == 3, &mut rng)));
        }
    }
    let query = |(_, text): &(_, String)| {
        format!("SELECT typeof({text}), TRY(coalesce(({text})::VARCHAR, '{NULL}')) FROM t")
    };
    let queries = Vec::from_iter([table(&mut rng)].into_iter().chain(cases.iter().map(query)));
    let answers = Checker::install().unwrap().try_each(folder.path(), &queries).unwrap();
    let table = Table::of(&read(std::fs::read(folder.path().join("t.parquet")).unwrap()));

    let (mut faults, mut untried) = (Vec::new(), forms.clone());
    for ((form, text), theirs) in cases.iter().zip(&answers[1..]).filter(|it| !it.1.is_empty()) {
        untried.retain(|it| it != form);
        let fault = table.compare(form, text, theirs).err().map(|why| format!("{text}: {why}"));
        faults.extend(fault.filter(|why| !REFUSALS.iter().any(|it| why.contains(it))));
    }
    assert!(faults.is_empty(), "seed {seed}:\n{}", faults.join("\n"));
    assert!(untried.is_empty(), "DuckDB refused all of {untried:?}");
}

/// Fills in the placeholders, with forms if it `nests`, and else with columns and literals.
fn expand(form: &str, nests: bool, rng: &mut StdRng) -> String {
    let mut pieces = form.split('$');
    let mut text = pieces.next().unwrap().to_owned();
    for piece in pieces {
        let mut pick = |sign: &str| {
            let start = format!("${}{sign} ", piece.get(..1)?);
            let lines = GRAMMAR.lines().filter_map(|it| it.strip_prefix(&start));
            let choice = lines.flat_map(|it| it.split(';')).choose(rng)?;
            let text = expand(choice, false, rng);
            // Rounding hides the last bits, which the form around it could magnify.
            Some(if is_inexact(choice) { format!("({text})::FLOAT::DOUBLE") } else { text })
        };
        let nested = if nests { pick("=").map(|it| format!("({it})")) } else { None };
        text += &match nested.or_else(|| pick(":")) {
            // Two minus signs would begin a comment.
            Some(choice) if text.ends_with('-') => format!(" {choice}{}", &piece[1..]),
            Some(choice) => choice + &piece[1..],
            None => format!("${piece}"),
        };
    }
    text
}

fn table(rng: &mut StdRng) -> String {
    let columns = GRAMMAR.lines().filter(|it| it.starts_with(char::is_alphabetic)).map(|line| {
        let [name, kind, values] = Vec::from_iter(line.splitn(3, ' ')).try_into().unwrap();
        let values = values.split('|').map(|it| format!("'{it}'")).chain(["NULL".into()]);
        let mut values = Vec::from_iter(values.cycle().take(ROWS));
        values.shuffle(rng);
        format!("unnest([{}])::{kind} AS {name}", values.join(", "))
    });
    let columns = Vec::from_iter(columns).join(", ");
    format!(
        "SET TimeZone = 'UTC'; SET threads = 1; CREATE TABLE t AS SELECT {columns}; COPY t TO 't.parquet'"
    )
}

/// The columns' types, their values, and those as text.
struct Table(Columns, Vec<ArrayRef>, Vec<Vec<String>>);

impl Table {
    fn of(batch: &RecordBatch) -> Table {
        let types = batch.schema_ref().fields().iter().map(|it| match it.data_type() {
            &DataType::Timestamp(unit, Some(_)) => (it.name().as_str(), instant(unit)),
            other => (it.name().as_str(), other.clone()),
        });
        let types = Vec::from_iter(types);
        let arrays = batch.columns().iter().zip(&types);
        let arrays = arrays.map(|(array, it)| arrow_cast::cast(array, &widened(&it.1)).unwrap());
        let mut table = Table(Columns::new(&types), arrays.collect(), Vec::new());
        for (name, kind) in &types {
            let widening = if kind.is_floating() { "::DOUBLE" } else { "" };
            let as_text =
                Expression::bind(&format!("{name}{widening}::VARCHAR"), &table.0).unwrap();
            let texts = table.evaluate(&as_text, &Vec::from_iter(0..ROWS)).unwrap();
            table.2.push(
                texts.as_string::<i32>().iter().map(|it| it.unwrap_or(NULL).into()).collect(),
            );
        }
        table
    }

    /// `theirs` has the type and the value of each row. Where DuckDB fails, any outcome will do, unless a
    /// single operation overflows. That must fail, or be null if an operand is.
    fn compare(&self, form: &str, text: &str, theirs: &[Vec<String>]) -> anyhow::Result<()> {
        let kind = theirs[0][0].replace("\"NULL\"", "INTEGER");
        let has_values = theirs.iter().any(|it| ![FAILED, NULL].contains(&&*it[1]));
        let value = match Expression::bind(text, &self.0) {
            Err(PredicateError::Value(_)) if !has_values => return Ok(()),
            bound => bound?,
        };
        let expected = Expression::bind(&format!("NULL::{kind}"), &self.0);
        let expected = expected.map_or(instant(TimeUnit::Nanosecond), |it| it.data_type().clone());
        // See `a_remainder_of_long_decimals_is_exact`.
        let is_remainder = text.contains(" % ") || text.contains("mod(");
        if is_remainder
            && kind == "DOUBLE"
            && matches!(value.data_type(), DataType::Decimal128(38, _))
        {
            return Ok(());
        }
        // DuckDB gives up the type of much that it can tell is always null.
        ensure!(
            *value.data_type() == expected || !has_values,
            "it is {}, and not {kind}",
            value.data_type()
        );

        let widening = if kind == "FLOAT" { "::DOUBLE" } else { "" };
        let as_text =
            Expression::bind(&format!("coalesce(({text}){widening}::VARCHAR, '{NULL}')"), &self.0)?;
        let plain = |value: &str| match value.parse::<f32>() {
            // The two zeros are equal, so either is the greatest.
            Ok(0.0) if text.contains("greatest") || text.contains("least") => "0".into(),
            Ok(float) if kind == "FLOAT" => float.to_string(),
            _ => value.replace("-nan", "nan"),
        };
        let mut alone = Vec::new();
        for (row, theirs) in theirs.iter().map(|it| &it[1]).enumerate() {
            let operands =
                Vec::from_iter(value.operand_paths().map(|(column, _)| &self.2[column][row]));
            if is_wrong_in_duckdb(text, &operands) {
                continue;
            }
            let ours = self.evaluate(&value, &[row]);
            if theirs == FAILED {
                let is_right = match operands.iter().any(|it| *it == NULL) {
                    true => ours.as_ref().is_ok_and(|it| it.is_null(0)),
                    false => ours.is_err(),
                };
                ensure!(is_right || !is_one_operation(text), "it gives {ours:?} for {operands:?}");
                continue;
            }
            alone.push((row, ours?));
            let ours = plain(self.evaluate(&as_text, &[row])?.as_string::<i32>().value(0));
            ensure!(
                ours == plain(theirs) || is_inexact(form) && are_near(&ours, theirs),
                "of {operands:?} it is {ours:?}, and not {theirs:?}"
            );
        }
        let together = self.evaluate(&value, &Vec::from_iter(alone.iter().map(|it| it.0)))?;
        ensure!(
            (0..).zip(&alone).all(|(at, it)| *together.slice(at, 1) == *it.1),
            "a row's value depends on its batch"
        );
        Ok(())
    }

    fn evaluate(&self, expression: &Expression, rows: &[usize]) -> anyhow::Result<ArrayRef> {
        let operands = Vec::from_iter(expression.operand_paths().map(|it| self.1[it.0].clone()));
        let wanted = (0..ROWS).map(|row| rows.contains(&row)).collect();
        let mut pieces = vec![new_empty_array(&widened(expression.data_type()))];
        expression.evaluate_where(&operands, &wanted, 4000, &AtomicBool::new(false), |it| {
            pieces.push(it)
        })?;
        Ok(concat(&Vec::from_iter(pieces.iter().map(AsRef::as_ref)))?)
    }
}

fn is_inexact(form: &str) -> bool {
    INEXACT.iter().any(|it| form.starts_with(it))
}

/// Zeros, infinities and NaN are near nothing else.
fn are_near(ours: &str, theirs: &str) -> bool {
    let bits = |text: &str| {
        text.parse().ok().filter(|it: &f64| it.is_finite() && *it != 0.0).map(f64::to_bits)
    };
    bits(ours).zip(bits(theirs)).is_some_and(|(a, b)| a.abs_diff(b) <= INEXACT_STEPS_MAX)
}

fn is_one_operation(text: &str) -> bool {
    !text.contains('(') && text.split(' ').count() <= 3
}

/// With a zone, it miscounts years BC, and takes differences in whole milliseconds.
fn is_wrong_in_duckdb(text: &str, operands: &[&String]) -> bool {
    let has = |words: &[&str]| words.iter().any(|it| text.contains(it));
    let is_fine =
        |it: &str| it.contains(':') && it.split(['.', '+']).nth(1).is_some_and(|it| it.len() > 3);
    has(&["tz", "TZ", "ZONE", "to_timestamp", "%z"])
        && operands.iter().any(|it| it.contains("(BC)") || has(&["date_sub", " - "]) && is_fine(it))
}
