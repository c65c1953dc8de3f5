//! Rows that a plan reads twice are the same rows both times, even where ties or the order of a sum decide them.

use crate::harness::{Shell, cluster};

const LATEST: &str =
    "FROM scans QUALIFY row_number() OVER (PARTITION BY parcel ORDER BY t DESC) = 1";

/// Each parcel has several scans at its latest time, and no sum of their weights is exact.
fn scans() -> Shell {
    let shell = Shell::empty();
    shell.write_query_table(
        "scans",
        "SELECT i AS id, i % 9000 AS parcel, (hash(i, 1) % 2)::INT AS t, hash(i, 2) % 2 = 0 AS done,
           hash(i, 3) % 100000 / 7 AS weight FROM range(180000) AS r(i)",
    );
    shell
}

/// Each has one right answer, whichever rows are chosen.
fn statements() -> Vec<String> {
    let chosen = [
        LATEST,
        "SELECT parcel, arg_max(id, t) AS id FROM scans GROUP BY parcel",
        "FROM scans LIMIT 1000",
        "SELECT b.id FROM (FROM scans WHERE id < 9000) a ASOF JOIN scans b USING (parcel, t)",
    ];
    let uses = [
        "SELECT count(*) AS n FROM (FROM w WHERE id % 7 < 3 UNION ALL FROM w WHERE id % 7 >= 3)",
        "SELECT count(*) AS n FROM w x JOIN w y USING (id)",
    ];
    let others = [
        "WITH hubs AS (SELECT parcel % 5 AS hub, sum(weight) AS total FROM scans GROUP BY 1)
         SELECT hub FROM hubs WHERE total = (SELECT max(total) FROM hubs)".into(),
        format!("WITH w AS ({LATEST}), v AS (FROM w WHERE done) SELECT id FROM v EXCEPT SELECT id FROM v"),
        // The one value of each subquery is either the subject or null, so the test is never false.
        format!(
            "SELECT count(*) AS n FROM scans s
             WHERE parcel NOT IN (SELECT if(done, parcel, NULL) FROM ({LATEST}) l WHERE l.parcel = s.parcel)"
        ),
    ];
    let pairs = chosen.iter().flat_map(|with| uses.map(|it| format!("WITH w AS ({with}) {it}")));
    pairs.chain(others).collect()
}

#[test]
fn a_relation_that_is_read_twice_is_one_table() {
    let (shell, statements) = (scans(), statements());
    // DuckDB computes this subquery once for each use of its alias, so it is no judge here.
    let aliased = format!("SELECT DISTINCT id IN (SELECT id {LATEST}) AS x FROM scans WHERE x");
    assert_eq!(shell.json(&format!("sql `{aliased}` --into aliased"))["rows"], 1);
    shell.check_queries(&Vec::from_iter(statements.iter().map(|it| (&**it, ""))), &["scans"]);
}

#[test]
fn a_shared_relation_is_one_stage_with_only_the_rows_and_columns_that_some_reader_wants() {
    let (cluster, _) = cluster(2);
    let shell = scans().on(&cluster);
    shell.ok("load scans scans");
    let query = "WITH w AS (SELECT parcel, max(id) AS id, min(t) AS t, sum(weight) FROM scans GROUP BY 1)
        SELECT x.id, y.t FROM w x JOIN w y ON x.parcel + 8000 = y.parcel WHERE x.parcel < 9 AND y.parcel > 8002";
    let plan = shell.json(&format!("sql `{query}` --into out --dry-run"))["stages"].to_string();
    let plan = plan.replace("\\\"", "");
    assert_eq!(plan.matches("`scans`").count(), 1, "{plan}");
    assert!(plan.contains("`scans` where (parcel < 9) OR (parcel > 8002)"), "{plan}");
    assert!(!plan.contains("weight"), "{plan}");
    shell.check_queries(&[(query, ""), (query, "--lookup-size 0")], &["scans"]);
}

#[test]
fn all_tasks_of_a_hot_key_choose_the_same_row_of_the_other_table() {
    let (cluster, shell) = (cluster(3).0, Shell::empty());
    let hot = "SELECT if(i % 2 = 0, 7, i % 999) AS k, i // 4 AS scan, md5(i::TEXT) AS t FROM range(400000) AS r(i)";
    shell.write_query_table("a", hot);
    let versions = "SELECT i % 900 AS k, i AS j, i // 900 % 12 AS file FROM range(27000) AS r(i)";
    shell.sql(&format!("COPY ({versions}) TO 'b' (FORMAT parquet, PARTITION_BY file)"));
    let shell = shell.on(&cluster);
    ["a", "b"].iter().for_each(|it| drop(shell.ok(&format!("load {it} {it}"))));
    let query = "SELECT j, max(t) FROM (SELECT DISTINCT ON (k, scan) * FROM a ORDER BY t)
        JOIN (SELECT DISTINCT ON (k) * FROM b) USING (k) GROUP BY j";
    assert_eq!(shell.json(&format!("sql `{query}` --lookup-size 0 --into out"))["rows"], 900);
}

#[test]
fn a_total_keeps_its_partner_though_a_filter_bounds_its_groups() {
    let shell = Shell::empty();
    shell.write_query_table("scans", "SELECT i % 4 AS depot, i AS kg FROM range(8) AS r(i)");
    shell.write_query_table(
        "targets",
        "SELECT nullif(i, 0) AS depot, i AS target FROM range(4) AS r(i)",
    );
    let with = "WITH w AS (SELECT depot, max(kg) AS kg FROM scans WHERE depot > 0 GROUP BY ROLLUP (depot))";
    let queries = [
        "SELECT target, kg / (SELECT max(kg) FROM w) AS share FROM w JOIN targets t ON w.depot IS NOT DISTINCT FROM t.depot",
        "(SELECT depot FROM w EXCEPT SELECT depot FROM targets) UNION ALL SELECT kg FROM w",
        // Here one shared plan reads another.
        ", v AS (SELECT DISTINCT target FROM w JOIN targets t ON w.depot IS NOT DISTINCT FROM t.depot) \
         FROM v UNION ALL FROM v UNION ALL SELECT kg FROM w",
    ];
    let queries = queries.map(|it| format!("{with} {it}"));
    shell.check_queries(
        &Vec::from_iter(queries.iter().map(|it| (&**it, ""))),
        &["scans", "targets"],
    );
}

#[test]
fn an_aggregate_or_a_window_belongs_to_one_query() {
    let shell = Shell::empty();
    shell.write_query_table("t", "SELECT i, i // 3 AS k FROM range(8) AS r(i)");
    for query in [
        "SELECT k, count(*) AS n, (SELECT n / count(*) FROM t) FROM t GROUP BY k",
        "SELECT count(*) AS n, (SELECT max(i) - n FROM t) FROM t",
        "SELECT sum(1) AS n FROM t GROUP BY k HAVING (SELECT n < count(*) FROM t)",
        "SELECT count(*) OVER () AS n, (SELECT n FROM t WHERE i = 1) FROM t",
        "SELECT count(*) AS n, (SELECT (SELECT n FROM t WHERE i = 1)) FROM t",
    ] {
        shell.fails(
            &format!("sql `{query}`"),
            2,
            &["`n`, an aggregate or a window of the outer query"],
        );
    }
    let both = "SELECT k FROM t a GROUP BY k HAVING count(*) > 2 \
                AND EXISTS (SELECT 1 FROM t b GROUP BY b.k HAVING count(*) = a.k + 1)";
    shell.check_queries(&[(both, "")], &["t"]);
}

/// The tasks of one key get its right rows in different orders. With little memory, those are sorted on disk.
#[test]
fn asof_chooses_among_tied_rows_whatever_their_order() {
    let shell = Shell::empty();
    shell.write_query_table("a", "SELECT 7 AS k, i AS t FROM range(9) AS r(i)");
    let tied = "SELECT 7 AS k, i % 9 AS t, md5(i::TEXT) AS v FROM range(300000) AS r(i) ORDER BY i";
    shell.sql(&format!("COPY ({tied}) TO 'up.parquet'; COPY ({tied} DESC) TO 'down.parquet'"));
    let partners = |it| format!("SELECT v FROM a ASOF JOIN '{it}.parquet' USING (k, t)");
    let both = format!("sql `{} UNION {}` --into out --replace", partners("up"), partners("down"));
    for flags in ["", "--memory 16MiB"] {
        assert_eq!(shell.json(&format!("{both} {flags}"))["rows"], 9, "{flags}");
    }
}
