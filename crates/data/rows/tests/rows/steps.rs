//! Each side's `columns`, and the filters and projections after a join.

use std::sync::Arc;

use arrow_array::{Int32Array, Int64Array, StringArray, UInt32Array};
use lazyjoin_model::{JoinSpec, JoinType, Side, Sides, Step, Steps};
use lazyjoin_rows::ResolvedJoin;

use crate::pipeline::{Job, batch, lines, parquet, read};
use crate::plain::named;

fn job(on: &str, how: JoinType, [left, right]: [&str; 2], after: Vec<Step>) -> anyhow::Result<Job> {
    let scans = batch([
        ("key", Arc::new(Int32Array::from(vec![Some(1), Some(1), Some(2), None]))),
        ("text", Arc::new(StringArray::from(vec![Some("a"), None, Some("c"), Some("")]))),
    ]);
    let parcels = batch([
        ("key", Arc::new(Int64Array::from(vec![1, 3]))),
        ("unsigned", Arc::new(UInt32Array::from(vec![1, u32::MAX]))),
        ("digits", Arc::new(StringArray::from(vec!["7", "x"]))),
    ]);
    let columns = Some(Sides { left: named(left), right: named(right) });
    let steps = Steps { columns, after, ..Steps::default() }.into();
    let spec = JoinSpec { steps, ..JoinSpec::new(vec![Sides::from_fn(|_| on.into())], how) };
    Job::resolved_by(&[parquet(&scans)], &[parquet(&parcels)], |it| ResolvedJoin::new(it, &spec))
}

fn result(job: anyhow::Result<Job>) -> String {
    lines(&read(job.unwrap().segment().unwrap())).join(" ")
}

#[test]
fn an_outer_join_nulls_the_key_and_the_computed_columns_of_the_missing_side() {
    let columns = ["l=key;t=coalesce(text, '-');again=key", "r=key;one=1"];
    let (pairs, left, right) =
        ("1,-,1,1,1 1,a,1,1,1", "2,c,2,null,null null,,null,null,null", "null,null,null,3,1");
    for (how, expected) in [
        (JoinType::Inner, pairs.to_owned()),
        (JoinType::Left, [pairs, left].join(" ")),
        (JoinType::Right, [pairs, right].join(" ")),
        (JoinType::Full, [pairs, left, right].join(" ")),
        (JoinType::Semi, "1,-,1 1,a,1".into()),
        (JoinType::Anti, "2,c,2 null,,null".into()),
    ] {
        assert_eq!(result(job("key", how, columns, vec![])), expected, "{how:?}");
    }
}

#[test]
fn a_selected_key_is_shipped_once_unless_it_travels_in_another_form() {
    let shipped = |left| {
        job("key", JoinType::Full, [left, "d=digits"], vec![])?
            .shipped()
            .map_err(anyhow::Error::from)
    };
    assert_eq!(shipped("a=key;b=key").unwrap()[Side::Left], shipped("").unwrap()[Side::Left]);
    let widened = job("key = unsigned", JoinType::Right, ["", "u=unsigned"], vec![]);
    assert_eq!(result(widened), "1 1 4294967295");
}

#[test]
fn only_the_rows_that_reach_a_step_can_make_it_fail() {
    let (columns, cast) = (["text=text", "digits=digits"], named("text=text;n=digits::INT + 1"));
    let project = Step::Project(cast);
    assert_eq!(result(job("key", JoinType::Inner, columns, vec![project.clone()])), "a,8 null,8");
    let filtered = vec![Step::Filter("text <> 'c'".into()), project.clone()];
    assert_eq!(result(job("key", JoinType::Full, columns, filtered)), ",null a,8");
    let error = job("key", JoinType::Full, columns, vec![project]).unwrap().segment().unwrap_err();
    let error = error.to_string();
    assert!(error.contains("`digits::INT + 1`") && error.contains("'x'"), "{error}");
}

#[test]
fn two_columns_of_one_name_are_refused() {
    let error = job("key", JoinType::Inner, ["k=key", "k=key"], vec![]).err().unwrap();
    assert!(error.to_string().contains("two columns are named `k`"), "{error}");
}

#[test]
fn many_short_texts_cannot_stand_for_more_literals_than_a_node_should_hold() {
    let long =
        |count| String::from_iter((0..count).map(|it| format!("c{it}=rpad('', 400000, 'x');")));
    let refusal = |left: &str, after| job("key", JoinType::Inner, [left, ""], after).err();
    assert!(refusal(&long(2), vec![]).is_none());
    let steps = vec![Step::Project(named(&long(2))); 50];
    for error in [refusal(&long(100), vec![]), refusal("k=key", steps)] {
        assert!(error.unwrap().to_string().contains("too large together"));
    }
}

#[test]
fn a_scan_computes_nothing_for_the_entries_of_a_dictionary_that_no_passing_row_has() {
    let digits = [Some("1"), Some("x"), None, Some("22"), Some("")].repeat(400);
    let left = [parquet(&batch([("digits", Arc::new(StringArray::from(digits)))]))];
    let right = [parquet(&batch([("key", Arc::new(Int64Array::from(vec![22])))]))];
    let on = Sides { left: "digits::INT".into(), right: "key".into() };
    let mut spec = JoinSpec::new(vec![on], JoinType::Left);
    spec.predicates.left = Some("digits IS NULL OR digits NOT IN ('x', '')".into());
    spec.steps.columns =
        Some(Sides { left: named("t=concat(digits::INT, '!')"), right: named("k=key") });
    let job = Job::resolved_by(&left, &right, |it| ResolvedJoin::new(it, &spec));
    let expected = ["!,null", "1!,null", "22!,22"].map(|it| [it; 400]).concat();
    assert_eq!(result(job), expected.join(" "));
}
