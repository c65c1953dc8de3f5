//! Tables as plain rows, from which the tests of queries work out what to expect.

use std::sync::Arc;

use arrow_array::types::Float64Type;
use arrow_array::{Float64Array, Int64Array, ListArray, RecordBatch, StringArray};
use lazyjoin_model::{
    Aggregate, AggregateCall, AggregateMode, Firsts, JoinSpec, JoinType, Named, Nearest, Sides,
    SortKey, Step, Steps,
};
use lazyjoin_rows::ResolvedJoin;
use parquet::file::properties::WriterProperties;
use rand::prelude::*;

use crate::pipeline::{Job, batch, lines, parquet_with, read};

#[derive(Clone, Debug)]
pub struct Row {
    pub id: i64,
    pub key: Option<i64>,
    pub low: Option<i64>,
    pub high: Option<i64>,
    pub text: Option<String>,
}

/// About half of the rows have the key 0. `low` is within `span`, and `high` a little above it.
pub fn table(seed: u64, rows: i64, keys: i64, span: i64, text_bytes: usize) -> Vec<Row> {
    let mut rng = StdRng::seed_from_u64(seed);
    let row = |id| {
        let (key, low) = (rng.random_range(-keys..keys).max(0), rng.random_range(-span..span) / 2);
        let (high, text) = (low + rng.random_range(0..4), rng.random_range(0..span));
        let mut is_present = || rng.random_ratio(19, 20);
        Row {
            id,
            key: is_present().then_some(key),
            low: is_present().then_some(low),
            high: is_present().then_some(high),
            text: is_present().then(|| format!("{text:0text_bytes$}")),
        }
    };
    (0..rows).map(row).collect()
}

/// `float` is `low` with both zeros, and with two NaNs for 1. `list` has that as its one element.
pub fn batch_of(rows: &[Row]) -> RecordBatch {
    let integers =
        |of: fn(&Row) -> Option<i64>| Arc::new(Int64Array::from_iter(rows.iter().map(of)));
    let floats = rows.iter().map(|row| match (row.low?, row.id % 2) {
        (0, 1) => Some(-0.0),
        (1, 0) => Some(f64::NAN),
        (1, _) => Some(-f64::NAN),
        (low, _) => Some(low as f64),
    });
    let lists = floats.clone().map(|it| it.map(|float| [Some(float)]));
    batch([
        ("id", integers(|row| Some(row.id))),
        ("key", integers(|row| row.key)),
        ("low", integers(|row| row.low)),
        ("high", integers(|row| row.high)),
        ("text", Arc::new(StringArray::from_iter(rows.iter().map(|row| row.text.as_ref())))),
        ("float", Arc::new(Float64Array::from_iter(floats))),
        ("list", Arc::new(ListArray::from_iter_primitive::<Float64Type, _, _>(lists))),
    ])
}

/// Each item is `NAME=EXPRESSION`, or only a name.
pub fn named(items: &str) -> Vec<Named> {
    let items = items.split_terminator(';').map(|it| it.split_once('=').unwrap_or((it, it)));
    items.map(|(name, text)| Named { name: name.into(), expression: text.into() }).collect()
}

pub fn names(items: &str) -> Vec<String> {
    items.split_terminator(',').map(str::to_owned).collect()
}

/// Each call is `FUNCTION(ARGUMENTS)`, and then any filter. They are named `v0`, `v1` and so on.
pub fn aggregate(mode: AggregateMode, groups: &str, calls: &str) -> Aggregate {
    let values = calls.split_whitespace().enumerate().map(|(at, call)| {
        let parts = Vec::from_iter(call.split(['(', ')']));
        AggregateCall {
            name: format!("v{at}"),
            function: parts[0].into(),
            arguments: names(parts[1]),
            filter: names(parts[2]).pop(),
            from_state: false,
            to_state: false,
        }
    });
    Aggregate { mode, groups: names(groups), values: values.collect() }
}

/// A join on `key`, in the least memory.
pub fn job(
    tables: [&RecordBatch; 2],
    how: JoinType,
    [left, right]: [&str; 2],
    steps: Steps,
) -> anyhow::Result<Job> {
    let steps = Steps { columns: Some(Sides { left: named(left), right: named(right) }), ..steps };
    let spec = JoinSpec {
        steps: steps.into(),
        ..JoinSpec::new(vec![Sides::from_fn(|_| "key".into())], how)
    };
    let [left, right] = tables.map(|table| {
        let properties = WriterProperties::builder();
        let properties = properties.set_max_row_group_row_count(Some(table.num_rows() / 2 + 1));
        [parquet_with(table, properties.build())]
    });
    Job::resolved_by(&left, &right, |it| ResolvedJoin::new(it, &spec))
}

/// Every row of the table is a joined row.
pub fn job_of_one(table: &RecordBatch, columns: &str, steps: Steps) -> anyhow::Result<Job> {
    job([table, &table.slice(0, 0)], JoinType::Left, [columns, ""], steps)
}

/// A join for each step that holds rows.
pub fn holding_jobs(rows: i64, text_bytes: usize) -> [(&'static str, Job); 5] {
    let tables = [1, 2].map(|seed| batch_of(&table(seed, rows, rows, rows, text_bytes)));
    let shown = ["key;id;low;text", "l=low;h=high;t=text"];
    let order = vec![SortKey { column: "text".into(), is_descending: true, nulls_first: false }];
    let firsts = |within, rows| Firsts {
        within: names(within),
        order: order.clone(),
        rows,
        number: Some("n".into()),
    };
    let calls = "count() avg(low) max(text) covar_pop(low,id) arg_min(text,low)";
    let aggregate = Step::Aggregate(aggregate(AggregateMode::Whole, "id,text", calls));
    let columns = Sides { left: "text".into(), right: "t".into() };
    let ranges = Steps { condition: Some("low >= l AND low < h".into()), ..Steps::default() };
    [
        ("aggregate", Steps { after: vec![aggregate], ..ranges.clone() }),
        ("numbers", Steps { after: vec![Step::Firsts(firsts("key", u64::MAX))], ..ranges.clone() }),
        (
            "firsts",
            Steps {
                firsts: Sides { left: Some(firsts("key,id", 1)), right: None },
                ..ranges.clone()
            },
        ),
        (
            "asof",
            Steps {
                nearest: Some(Nearest { columns, is_below: true, may_equal: true }),
                ..Steps::default()
            },
        ),
        ("ranges", ranges),
    ]
    .map(|(name, steps)| (name, job(tables.each_ref(), JoinType::Left, shown, steps).unwrap()))
}

pub fn show(value: Option<impl ToString>) -> String {
    value.map_or("null".into(), |it| it.to_string())
}

#[track_caller]
pub fn check(job: &Job, expected: impl IntoIterator<Item = impl ToString>, case: &str) {
    let mut expected = Vec::from_iter(expected.into_iter().map(|it| it.to_string()));
    expected.sort();
    let found = lines(&read(job.segment().unwrap()));
    let difference = found.iter().zip(&expected).find(|(found, expected)| found != expected);
    assert_eq!((found.len(), difference), (expected.len(), None), "{case}");
}
