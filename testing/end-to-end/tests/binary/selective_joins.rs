//! Joins in which few rows of a big table match. They get a sieve unless the planner's survey is late,
//! and must be right either way.

use crate::harness::{Shell, assert_within_memory};
use crate::match_counts::expected;
use crate::s3::Lake;

const TABLES: &str = "
    COPY (SELECT nullif(i // 2, 7) AS key, i % 1000 AS n FROM range(1200000) t(i)) TO 'big.parquet';
    COPY (SELECT nullif(i // 2 * 97 + i // 400 * 500000, 97) AS key, i AS m FROM range(1000) t(i))
    TO 'small.parquet'";

#[test]
fn skipped_rows_are_counted_as_unmatched() {
    let shell = Shell::empty();
    shell.sql(TABLES);
    for (how, big, small) in
        [("inner", "", "m < 900"), ("right", "", "true"), ("semi", "n < 990", "true")]
    {
        let flag = if big.is_empty() { String::new() } else { format!("--left-where `{big}`") };
        let summary = shell.json(&format!(
            "join big.parquet small.parquet --on key --how {how} {flag} --right-where `{small}` --into {how}"
        ));
        let left =
            format!("FROM 'big.parquet' WHERE {}", if big.is_empty() { "true" } else { big });
        let right = format!("FROM 'small.parquet' WHERE {small}");
        shell.check_sql(how, &format!("FROM ({left}) {how} JOIN ({right}) USING (key)"));
        assert_eq!(summary["matches"], expected(&shell, &left, &right), "{how}");
    }
}

#[test]
fn a_cluster_finds_the_few_rows_that_match_and_pass_a_predicate() {
    let (Lake { s3, shell }, cluster) = Lake::on_cluster();
    shell.sql(TABLES);
    shell.sql("COPY (FROM 'small.parquet') TO 'small' (FORMAT parquet, PER_THREAD_OUTPUT)");
    s3.put(&shell.path("small"), "small").unwrap();
    shell.ok("load big big.parquet");
    shell.ok("load small small");
    for (small, out) in [("small", "first"), ("s3://lake/small/", "second")] {
        shell.ok(&format!(
            "join {small} big --on key --how left --right-where `n < 990` --into {out}"
        ));
        shell.ok(&format!("export {out} {out}"));
        let big = "(FROM 'big.parquet' WHERE n < 990)";
        shell.check_sql(out, &format!("FROM 'small.parquet' LEFT JOIN {big} USING (key)"));
    }
    assert_within_memory(&cluster);
}
