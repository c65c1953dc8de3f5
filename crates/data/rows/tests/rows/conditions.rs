//! Joins with a further condition, and `ASOF` joins, against nested loops.

use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use lazyjoin_model::{JoinType, Nearest, Side, Sides, Steps};
use lazyjoin_rows::{ExecContext, JoinError, JoinInput, join, scratch_in_memory};

use crate::pipeline::{Job, context, lines, read};
use crate::plain::{Row, batch_of, check, job, table};

type Test = fn(&Row, &Row) -> Option<bool>;

const CONDITIONS: [(&str, Test); 7] = [
    ("low >= rlow AND low < coalesce(rhigh, rlow + 9)", |l, r| {
        Some(l.low? >= r.low? && l.low? < r.high.unwrap_or(r.low? + 9))
    }),
    ("rlow BETWEEN low - 0.5 AND high AND id % 3 > 0 AND rid % 2 = 0", |l, r| {
        Some((l.low?..=l.high?).contains(&r.low?) && l.id % 3 > 0 && r.id % 2 == 0)
    }),
    ("low < rhigh AND rlow < high AND id <= rid", |l, r| {
        Some(l.low? < r.high? && r.low? < l.high? && l.id <= r.id)
    }),
    ("text <= rtext AND text >= rtext", |l, r| Some(l.text.as_ref()? == r.text.as_ref()?)),
    ("low::DOUBLE / 2 > rhigh + 140", |l, r| Some(l.low? > 2 * r.high? + 280)),
    ("low + rlow = 7 OR id = rid", |l, r| Some(l.id == r.id || l.low? + r.low? == 7)),
    ("NULL", |_, _| None),
];

fn job_of(tables: &[Vec<Row>; 2], how: JoinType, steps: Steps) -> Job {
    let columns = ["id;low;high;text", "rid=id;rlow=low;rhigh=high;rtext=text"];
    let shown = if how.emits_pairs() { "id;rid" } else { "id" };
    let steps =
        Steps { after: vec![lazyjoin_model::Step::Project(crate::plain::named(shown))], ..steps };
    job(tables.each_ref().map(|it| batch_of(it)).each_ref(), how, columns, steps).unwrap()
}

fn with_condition(text: &str) -> Steps {
    Steps { condition: Some(text.into()), ..Steps::default() }
}

fn nearest(is_below: bool, may_equal: bool) -> Option<Nearest> {
    Some(Nearest {
        columns: Sides { left: "low".into(), right: "rlow".into() },
        is_below,
        may_equal,
    })
}

fn same_key<'a>(row: &Row, others: &'a [Row]) -> impl Iterator<Item = &'a Row> {
    others.iter().filter(move |it| row.key.is_some() && row.key == it.key)
}

/// The result of a join in which the rows with these ids match.
fn expected(tables: &[Vec<Row>; 2], pairs: &[[i64; 2]], how: JoinType) -> Vec<String> {
    let having = |at: usize, has_match: bool| {
        let matched = std::collections::HashSet::<i64>::from_iter(pairs.iter().map(|it| it[at]));
        tables[at].iter().map(|row| row.id).filter(move |id| matched.contains(id) == has_match)
    };
    if !how.emits_pairs() {
        return having(0, how == JoinType::Semi).map(|id| id.to_string()).collect();
    }
    let left = having(0, false).filter(|_| how.keeps_unmatched(Side::Left));
    let right = having(1, false).filter(|_| how.keeps_unmatched(Side::Right));
    let alone = left.map(|id| format!("{id},null")).chain(right.map(|id| format!("null,{id}")));
    pairs.iter().map(|[left, right]| format!("{left},{right}")).chain(alone).collect()
}

/// Each side is the larger once, and long texts make both far larger than memory.
fn shapes() -> [[Vec<Row>; 2]; 4] {
    [(200, 0, 3), (400, 150, 3), (1100, 900, 2000), (900, 1100, 2000)].map(
        |(left, right, text_bytes)| {
            [table(1, left, 20, 200, text_bytes), table(2, right, 25, 200, text_bytes)]
        },
    )
}

#[test]
fn every_kind_of_join_agrees_with_nested_loops() {
    for (shape, tables) in shapes().iter().enumerate() {
        for (at, (text, test)) in CONDITIONS.into_iter().enumerate() {
            let pairs = tables[0].iter().flat_map(|l| {
                same_key(l, &tables[1]).filter(|r| test(l, r) == Some(true)).map(|r| [l.id, r.id])
            });
            let pairs = Vec::from_iter(pairs);
            // The large shapes take turns.
            let (first, step) = if shape < 2 { (0, 1) } else { ((shape + at) % 2, 2) };
            for how in JoinType::ALL.into_iter().skip(first).step_by(step) {
                let job = job_of(tables, how, with_condition(text));
                check(&job, expected(tables, &pairs, how), &format!("{shape} {how:?} {text}"));
            }
        }
    }
}

#[test]
fn asof_takes_the_nearest_of_the_rows_that_match() {
    for mut tables in shapes() {
        // Of two equal values either may be taken.
        tables[1].iter_mut().for_each(|row| row.low = row.low.map(|_| row.id * 37 % 1103 - 550));
        for (is_below, may_equal, how, has_condition) in [
            (true, true, JoinType::Left, false),
            (true, false, JoinType::Inner, true),
            (false, true, JoinType::Left, true),
            (false, false, JoinType::Inner, false),
        ] {
            let pairs = tables[0].iter().flat_map(|l| {
                let near = same_key(l, &tables[1]).flat_map(|r| {
                    let distance = (l.low? - r.low?) * if is_below { 1 } else { -1 };
                    let passes = !has_condition || (l.high? < r.high? && (l.id + r.id) % 5 == 0);
                    (passes && distance >= i64::from(!may_equal)).then_some((distance, r.id))
                });
                near.min().map(|(_, id)| [l.id, id])
            });
            let condition = has_condition.then(|| "high < rhigh AND (id + rid) % 5 = 0".into());
            let steps =
                Steps { nearest: nearest(is_below, may_equal), condition, ..Steps::default() };
            let expected = expected(&tables, &Vec::from_iter(pairs), how);
            check(&job_of(&tables, how, steps), expected, &format!("{is_below} {may_equal}"));
        }
    }
}

/// The `low` of each side's rows is their id times this, modulo their number.
const STRIDES: [i64; 2] = [7919, 104_729];

/// Joins of one key, in which each left row matches only the right row with the same `low`.
fn giant_key_jobs(rows: i64) -> [Job; 3] {
    let row = |id, low| Row {
        id,
        key: Some(0),
        low: Some(low),
        high: Some(low + 1),
        text: Some(format!("{id:0500}")),
    };
    let tables = STRIDES.map(|by| Vec::from_iter((0..rows).map(|id| row(id, id * by % rows))));
    let asof = Steps { nearest: nearest(true, true), ..Steps::default() };
    [with_condition(CONDITIONS[0].0), with_condition("rlow >= low AND rlow < high"), asof]
        .map(|steps| job_of(&tables, JoinType::Left, steps))
}

/// A step is one block that is decoded, or one batch of pairs that is tested. Both sizes are many times
/// the memory.
#[test]
fn the_work_for_one_giant_key_is_not_quadratic() {
    let steps_for = |rows: i64| {
        giant_key_jobs(rows).map(|job| {
            let (steps, mut file) = (Default::default(), Vec::new());
            let context = ExecContext { steps: &steps, ..context(job.memory_bytes) };
            let input = job.input(job.extent().whole()).unwrap();
            let joined = join(&job.resolved, input, context, &mut file, &scratch_in_memory);
            assert_eq!(joined.unwrap().matched_rows.left, Some(rows as u64));
            let result = read(file);
            let [left, right] = [0, 1].map(|at| {
                let ids = result.column(at).as_primitive::<Int64Type>().values();
                Vec::from_iter(ids.iter().map(|id| id * STRIDES[at] % rows))
            });
            assert!(left.len() == rows as usize && left == right);
            steps.into_inner()
        })
    };
    let (few, many) = (steps_for(20_000), steps_for(80_000));
    assert!(few.iter().zip(many).all(|(few, many)| many < 7 * few), "{few:?} {many:?}");
}

#[test]
fn only_the_pairs_that_match_count_towards_too_large_a_result() {
    let [job, ..] = giant_key_jobs(20_000);
    let input = job.input(job.extent().whole()).unwrap();
    let error = |result_rows_max| job.join(JoinInput { result_rows_max, ..input.clone() }).err();
    assert!(error(20_000).is_none());
    let refused = error(2000);
    let is_estimated =
        matches!(refused, Some(JoinError::TooLarge { rows_estimate: 15_000..30_000 }));
    assert!(is_estimated, "{refused:?}");
}

#[test]
fn a_bloom_filter_or_a_cut_through_the_left_splits_changes_nothing() {
    let tables = &shapes()[1];
    let asof = Steps { nearest: nearest(true, true), ..with_condition("rid = id % 150") };
    for (how, steps) in [(JoinType::Left, asof), (JoinType::Anti, with_condition(CONDITIONS[0].0))]
    {
        let job = job_of(tables, how, steps);
        let (whole, mut found) = (job.extent().whole(), Vec::new());
        for (start, end) in [(0, 1), (1, whole.splits.left.end)] {
            let mut cover = whole;
            cover.splits.left = lazyjoin_model::Span::new(start, end);
            let (input, _) = job.filtered_input(cover, Some(Side::Right)).unwrap();
            found.extend(lines(&read(job.join(input).unwrap().1)));
        }
        check(&job, found, &format!("{how:?}"));
    }
}
