//! The first rows of each group, before a join and after it, against a sort of plain rows.

use std::cmp::Reverse;

use lazyjoin_model::{Firsts, JoinType, Sides, SortKey, Step, Steps};

use crate::plain::{Row, batch_of, check, job, job_of_one, names, show, table};

/// `ORDER BY low DESC NULLS LAST, text NULLS FIRST, id`.
pub fn firsts(within: &str, rows: u64, number: &str) -> Firsts {
    let order = [("low", true, false), ("text", false, true), ("id", false, false)];
    let order = order.map(|(column, is_descending, nulls_first)| SortKey {
        column: column.into(),
        is_descending,
        nulls_first,
    });
    Firsts { within: names(within), order: order.into(), rows, number: Some(number.into()) }
}

fn numbered<'a>(rows: &'a [Row], within: &str, most: u64) -> Vec<(&'a Row, u64)> {
    let group = |row: &Row| {
        (row.key.filter(|_| within.contains("key")), row.high.filter(|_| within.contains("high")))
    };
    let mut sorted = Vec::from_iter(rows);
    sorted.sort_by_key(|&row| (group(row), Reverse(row.low), &row.text));
    let groups = sorted.chunk_by(|one, next| group(one) == group(next));
    groups.flat_map(|rows| rows.iter().copied().zip(1..=most)).collect()
}

const COLUMNS: &str = "key;id;low;high;text";

fn line((row, number): (&Row, u64)) -> String {
    let Row { id, key, low, high, text } = row.clone();
    format!("{},{id},{},{},{},{number}", show(key), show(low), show(high), show(text))
}

#[test]
fn a_step_numbers_the_rows_of_each_group_even_if_one_is_far_larger_than_memory() {
    for count in [0, 200, 40_000] {
        let rows = table(1, count, 20_000, 300, 40);
        for (within, most) in
            [("key", 1), ("high", 3), ("key,high", 2), ("key", u64::MAX), ("", 9000)]
        {
            let (after, keeps_keys_whole) =
                (vec![Step::Firsts(firsts(within, most, "n"))], most > 1);
            let steps = Steps { after, keeps_keys_whole, ..Steps::default() };
            let job = job_of_one(&batch_of(&rows), COLUMNS, steps).unwrap();
            check(&job, numbered(&rows, within, most).into_iter().map(line), within);
        }
    }
}

#[test]
fn a_side_is_joined_by_only_its_first_rows() {
    for (count, within, most) in [
        (300, "key", 1),
        (300, "key", 2),
        (40_000, "key", 1),
        (40_000, "key,high", 1),
        (30_000, "key", 12_000),
    ] {
        let (rows, mut others) = (table(2, count, count, 9000, 40), table(3, 100, 200, 1, 1));
        others.retain(|row| row.key != Some(0) || row.id < 4);
        let kept = numbered(&rows, within, most);
        let is_match = |row: &Row, other: &Row| row.key.is_some() && row.key == other.key;
        let lone = others.iter().filter(|it| !kept.iter().any(|(row, _)| is_match(row, it)));
        let mut expected = Vec::from_iter(lone.map(|it| (["null"; 6].join(","), Some(it.id))));
        for &(row, number) in &kept {
            let mut ids = others.iter().filter(|it| is_match(row, it)).map(|it| Some(it.id));
            let ids = [ids.next().flatten()].into_iter().chain(ids);
            expected.extend(ids.map(|id| (line((row, number)), id)));
        }
        let steps = |left, right| Steps {
            firsts: Sides { left, right },
            keeps_keys_whole: true,
            ..Steps::default()
        };
        let (ours, theirs, firsts) =
            (batch_of(&rows), batch_of(&others), Some(firsts(within, most, "n")));
        let on_left =
            job([&ours, &theirs], JoinType::Full, [COLUMNS, "o=id"], steps(firsts.clone(), None));
        check(
            &on_left.unwrap(),
            expected.iter().map(|it| format!("{},{}", it.0, show(it.1))),
            within,
        );
        let on_right =
            job([&theirs, &ours], JoinType::Full, ["o=id", COLUMNS], steps(None, firsts));
        check(
            &on_right.unwrap(),
            expected.iter().map(|it| format!("{},{}", show(it.1), it.0)),
            within,
        );
    }
}

#[test]
fn a_list_is_carried_along_but_cannot_give_the_order() {
    let table = batch_of(&table(4, 500, 9, 8, 1));
    let first_by = |column: &str| {
        let order =
            vec![SortKey { column: column.into(), is_descending: false, nulls_first: false }];
        let after = vec![Step::Firsts(Firsts { within: vec![], order, rows: 1, number: None })];
        job_of_one(&table, "float;list", Steps { after, ..Steps::default() })
    };
    check(&first_by("float").unwrap(), ["-4.0,[-4.0]"], "");
    assert!(first_by("list").err().unwrap().to_string().contains("cannot be put in order"));
}

#[test]
fn a_scan_ships_few_rows_of_a_hot_key_and_the_same_ones_in_any_memory() {
    // The hot key pauses for so long that the table rests, and some of its rows are too long for the table.
    let mut rows = table(5, 150_000, 1 << 40, 9000, 4);
    rows[30_000..60_000].iter_mut().for_each(|row| row.key = Some(row.id));
    rows.iter_mut().step_by(997).for_each(|row| row.text = Some("0".repeat(99)));
    let firsts = Sides { left: Some(firsts("key", 1, "n")), right: None };
    let steps = Steps { firsts, keeps_keys_whole: true, ..Steps::default() };
    let mut job = job_of_one(&batch_of(&rows), COLUMNS, steps).unwrap();
    let (shipped, expected) = (job.shipped().unwrap(), numbered(&rows, "key", 1));
    let needless = |count: usize| count - expected.len();
    assert!(needless(shipped.left.rows as usize) < needless(rows.len()) / 5, "{shipped:?}");
    job.memory_bytes *= 20;
    assert_eq!(job.shipped().unwrap(), shipped);
    check(&job, expected.into_iter().map(line), "");
}
