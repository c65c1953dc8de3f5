//! `GROUP BY`, against maps of plain rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow_array::{ArrayRef, Decimal128Array, Int8Array, Int64Array, UInt32Array, UInt64Array};
use lazyjoin_model::AggregateMode::{Final, Partial, Whole};
use lazyjoin_model::{Aggregate, Step, Steps};

use crate::pipeline::{batch, read};
use crate::plain::{Row, aggregate, batch_of, check, job_of_one, named, show, table};

fn steps<const N: usize>(aggregates: [Aggregate; N]) -> Steps {
    Steps { after: aggregates.map(Step::Aggregate).into(), ..Steps::default() }
}

fn grouped<K: Ord>(rows: &[Row], group: impl Fn(&Row) -> K) -> BTreeMap<K, Vec<&Row>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    rows.iter().for_each(|row| groups.entry(group(row)).or_default().push(row));
    groups
}

const COLUMNS: &str = "key;id;low;high;text;is_odd=high % 2 <> 0";
const CALLS: &str = "count() count(text) sum(low) avg(low) min(text) max(high) sum(high)is_odd \
                     count_if(is_odd) bool_and(is_odd) bit_xor(low) arg_max(text,id) min(id)is_odd";

fn values(rows: &[&Row]) -> String {
    let is_odd = |row: &Row| row.high.map(|it| it % 2 != 0);
    let (all, add) = (|| rows.iter().copied(), |sum: i64, next: i64| sum + next);
    let (lows, odd) = (all().flat_map(|it| it.low), all().filter(|it| is_odd(it) == Some(true)));
    let texts = all().flat_map(|it| it.text.as_ref());
    let average = lows.clone().reduce(add).map(|sum| sum as f64 / lows.clone().count() as f64);
    let values = [
        rows.len().to_string(),
        texts.clone().count().to_string(),
        show(lows.clone().reduce(add)),
        show(average.map(|it| format!("{it:?}"))),
        show(texts.clone().min()),
        show(all().flat_map(|it| it.high).max()),
        show(odd.clone().flat_map(|it| it.high).reduce(add)),
        show(all().flat_map(is_odd).map(i64::from).reduce(add)),
        show(all().flat_map(is_odd).min()),
        show(lows.reduce(|bits, next| bits ^ next)),
        show({ texts }.next_back()),
        show(odd.map(|it| it.id).min()),
    ];
    values.join(",")
}

#[test]
fn every_mode_agrees_with_a_map_whether_or_not_the_groups_fit_in_memory() {
    for (count, keys) in [(0, 1), (300, 5), (60_000, 40_000)] {
        let rows = table(1, count, keys, 50, 20);
        let groups = grouped(&rows, |row| (row.key, row.text.clone())).into_iter();
        let expected =
            groups.map(|((key, text), rows)| [show(key), show(text), values(&rows)].join(","));
        let (expected, table) = (Vec::from_iter(expected), batch_of(&rows));
        let step = |mode| steps([aggregate(mode, "key,text", CALLS)]);
        for keeps_keys_whole in [false, true] {
            let job = job_of_one(&table, COLUMNS, Steps { keeps_keys_whole, ..step(Whole) });
            check(&job.unwrap(), &expected, "whole");
        }
        let states = read(job_of_one(&table, COLUMNS, step(Partial)).unwrap().segment().unwrap());
        let columns =
            states.schema_ref().fields().iter().map(|it| format!("{0}=\"{0}\";", it.name()));
        check(
            &job_of_one(&states, &String::from_iter(columns), step(Final)).unwrap(),
            &expected,
            "final",
        );
    }
}

#[test]
fn an_aggregate_without_groups_has_one_row_even_of_no_rows() {
    for count in [0, 20_000] {
        let rows = table(2, count, 9, 50, 3);
        let step = |mode| aggregate(mode, "", CALLS);
        for steps in [steps([step(Whole)]), steps([step(Partial), step(Final)])] {
            let job = job_of_one(&batch_of(&rows), COLUMNS, steps).unwrap();
            check(&job, [values(&Vec::from_iter(&rows))], "");
        }
        let only_count = job_of_one(&batch_of(&rows), "", steps([aggregate(Whole, "", "count()")]));
        check(&only_count.unwrap(), [count], "no columns");
    }
}

#[test]
fn calls_pass_as_states_through_the_two_aggregates_of_a_distinct_count() {
    let rows = table(3, 2000, 9, 50, 3);
    let mut inner = aggregate(Whole, "key,high", CALLS);
    let mut outer = aggregate(Whole, "key", &format!("{CALLS} count(high)"));
    for (inner, outer) in inner.values.iter_mut().zip(&mut outer.values) {
        (inner.to_state, outer.from_state) = (true, true);
    }
    let expected = grouped(&rows, |row| row.key).into_iter().map(|(key, rows)| {
        let distinct = std::collections::BTreeSet::from_iter(rows.iter().flat_map(|it| it.high));
        format!("{},{},{}", show(key), values(&rows), distinct.len())
    });
    check(&job_of_one(&batch_of(&rows), COLUMNS, steps([inner, outer])).unwrap(), expected, "");
}

#[test]
fn both_zeros_are_one_group_and_so_are_all_nans_which_are_the_greatest() {
    let rows = table(4, 500, 9, 8, 1);
    for column in ["float", "list", "single"] {
        let mut steps = steps([aggregate(Whole, column, "any_value(low) count()")]);
        steps.after.push(Step::Project(named("v0;v1")));
        let job =
            job_of_one(&batch_of(&rows), "low;float;list;single=\"float\"::REAL", steps).unwrap();
        let groups = grouped(&rows, |row| row.low).into_iter();
        check(&job, groups.map(|(low, rows)| format!("{},{}", show(low), rows.len())), column);
    }
    let extremes = steps([aggregate(Whole, "", "min(float) max(float) arg_min(list,float)")]);
    check(&job_of_one(&batch_of(&rows), "float;list", extremes).unwrap(), ["-4.0,NaN,[-4.0]"], "");
}

/// The expected values and types are DuckDB's, with `DECIMAL(38, 0)` for its `HUGEINT`.
#[test]
fn values_have_duckdbs_types_and_do_not_overflow() {
    let decimals = |units: [i128; 3]| -> ArrayRef {
        Arc::new(Decimal128Array::from(units.to_vec()).with_precision_and_scale(38, 2).unwrap())
    };
    let table = batch([
        ("key", Arc::new(Int64Array::from(vec![i64::MAX; 3]))),
        ("tiny", Arc::new(Int8Array::from(vec![Some(-2), None, Some(4)]))),
        ("u32", Arc::new(UInt32Array::from(vec![1, u32::MAX, 7]))),
        ("u64", Arc::new(UInt64Array::from(vec![1, u64::MAX, 7]))),
        ("money", decimals([-257, 255, -256])),
        ("huge", decimals([10i128.pow(38) - 1; 3])),
    ]);
    let job = |call| {
        let steps = steps([aggregate(Partial, "", call), aggregate(Final, "", call)]);
        job_of_one(
            &table,
            "key;tiny;u32;u64;money;huge;small=money::DECIMAL(5, 2);lacks=tiny IS NULL",
            steps,
        )
    };
    for (call, data_type, value) in [
        ("sum(key)", "Decimal128(38, 0)", "27670116110564327421"),
        ("sum(u64)", "Decimal128(38, 0)", "18446744073709551623"),
        ("sum(money)", "Decimal128(38, 2)", "-2.58"),
        ("avg(money)", "Float64", "-0.86"),
        ("sum(small)", "Decimal128(38, 2)", "-2.58"),
        ("avg(small)", "Float64", "-0.86"),
        ("max(tiny)", "Int8", "4"),
        ("max(u32)", "UInt32", "4294967295"),
        ("min(u64)", "UInt64", "1"),
        ("min(money)", "Decimal128(38, 2)", "-2.57"),
        ("arg_max(tiny,u64)", "Int8", "4"),
        ("arg_max_null(tiny,u64)", "Int8", "null"),
        ("first(tiny)lacks", "Int8", "null"),
        ("any_value(u32)lacks", "UInt32", "4294967295"),
        ("bool_or(lacks)", "Boolean", "true"),
        ("var_samp(tiny)", "Float64", "18.0"),
        ("stddev_pop(tiny)", "Float64", "3.0"),
        ("var_samp(u32)lacks", "Float64", "null"),
        ("var_pop(u32)lacks", "Float64", "0.0"),
        ("covar_samp(tiny,u32)", "Float64", "18.0"),
        ("covar_pop(tiny,u32)lacks", "Float64", "null"),
    ] {
        let job = job(call).unwrap();
        check(&job, [value], call);
        assert_eq!(read(job.segment().unwrap()).column(0).data_type().to_string(), data_type);
    }
    for (call, cause) in [
        ("sum(huge)", "more than 38 digits"),
        ("median(key)", "`median` is not supported"),
        ("bool_and(key)", "cannot take an integer"),
        ("min()", "takes 1 argument"),
        ("sum(key,key)", "takes 1 argument"),
        ("count()key", "needs a boolean"),
    ] {
        let error = job(call).and_then(|job| job.segment()).unwrap_err().to_string();
        assert!(error.contains(cause), "{call}: {error}");
    }
}
