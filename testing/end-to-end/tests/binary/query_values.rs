//! Values that a double, a rounding or a second direction would change.

use serde_json::json;

use crate::harness::Shell;

fn check(shell: &Shell, queries: &[String]) {
    shell.check_queries(&Vec::from_iter(queries.iter().map(|it| (&**it, ""))), &["t"]);
}

#[test]
fn a_percentile_lies_between_its_neighbours_in_either_direction() {
    let shell = Shell::empty();
    shell.write_query_table("t", "SELECT i % 3 AS k, i * i * 37 - 900 AS n FROM range(20) AS r(i)");
    let mut queries = Vec::new();
    for kind in ["DECIMAL(9, 2)", "DECIMAL(20, 2)", "DECIMAL(38, 7)", "BIGINT", "DOUBLE"] {
        let each = [("0.25", "DESC"), ("0.9", "DESC"), ("0.3", "ASC")].map(|(part, direction)| {
            format!("percentile_cont({part}) WITHIN GROUP (ORDER BY n::{kind} {direction}) AS \"{part}\"")
        });
        queries.push(format!("SELECT k, {} FROM t GROUP BY k", each.join(", ")));
    }
    check(&shell, &queries);
}

/// DuckDB computes these in doubles, so it is no judge.
#[test]
fn a_quantile_of_decimals_with_more_digits_than_a_double_is_exact() {
    let shell = Shell::empty();
    let (nines, wide) = ("9".repeat(38), "1000000000000000000000000000");
    for (kind, ends, expected) in [
        ("18, 9", ["98765432.123456701"; 2], ["98765432.123456701"; 2].map(String::from)),
        ("18, 0", [&nines[..18]; 2], [&nines[..18]; 2].map(String::from)),
        (
            "18, 0",
            ["1", "100000000000000021"],
            ["50000000000000011", "10000000000000003"].map(String::from),
        ),
        ("38, 0", ["1", &format!("{wide}21")], [format!("5{}11", &wide[2..]), format!("{wide}3")]),
        ("38, 0", [&format!("-{nines}"), &nines], ["0".into(), format!("-7{}", &nines[1..])]),
    ] {
        let rows =
            ends.map(|it| format!("SELECT '{it}'::DECIMAL({kind}) AS n")).join(" UNION ALL ");
        let query = format!(
            "SELECT median(n), percentile_cont(0.9) WITHIN GROUP (ORDER BY n DESC) FROM ({rows})"
        );
        assert_eq!(shell.json(&format!("sql `{query}`"))["values"], json!([expected]), "{query}");
    }
}

#[test]
fn equal_values_have_no_deviation_however_their_states_are_merged() {
    let shell = Shell::empty();
    let rows =
        "SELECT i, (hash(i) % 40)::INT AS k, (19.99 + k)::DOUBLE AS price FROM range(9000) AS r(i)";
    shell.write_query_table("t", rows);
    for call in ["stddev(price)", "var_pop(price)", "covar_samp(price, i)", "covar_pop(i, price)"] {
        for rows in [
            format!("SELECT {call} AS v FROM t GROUP BY GROUPING SETS (k, (k, i % 7))"),
            format!("SELECT {call} OVER (PARTITION BY k ORDER BY i ROWS 29 PRECEDING) AS v FROM t"),
        ] {
            let found = shell.json(&format!("sql `SELECT max(abs(v)) = 0 FROM ({rows})`"));
            assert_eq!(found["values"], json!([["true"]]), "{rows}");
        }
    }
}

#[test]
fn nanoseconds_are_rounded_only_where_duckdb_rounds_them() {
    let shell = Shell::empty();
    let nanos = "unnest([1830297599999999999, 1798761600000000500, -1, -501, 7]) AS r(nanos)";
    shell.write_query_table("t", &format!("SELECT make_timestamp_ns(nanos) AS n, (n::TEXT || '+00')::TIMESTAMPTZ_NS AS z FROM {nanos}"));
    let differences = ["year", "day", "second", "microsecond"].into_iter().flat_map(|unit| {
        ["n", "z"].map(|it| format!("date_diff('{unit}', DATE '1960-01-01', {it})"))
    });
    let others = ["epoch(n)", "round(epoch(z), 6)", "epoch_us(n)", "n::TIME", "n::TIME_NS"]
        .map(String::from);
    check(
        &shell,
        &Vec::from_iter(
            differences.chain(others).map(|it| format!("SELECT ({it})::TEXT AS v FROM t")),
        ),
    );
}

#[test]
fn a_series_to_or_from_infinity_is_refused() {
    let shell = Shell::empty();
    for ends in ["DATE '2027-01-01', TIMESTAMP 'infinity'", "DATE '-infinity', DATE '2027-01-01'"] {
        for step in ["1 DAY", "1 MONTH"] {
            shell.fails(
                &format!("sql `FROM generate_series({ends}, INTERVAL {step})`"),
                2,
                &["infinity"],
            );
        }
    }
}

#[test]
fn a_geometry_is_never_taken_for_the_text_of_its_bytes() {
    let shell = Shell::empty();
    shell.write_query_table(
        "t",
        "SELECT i, ('POINT (1 ' || i % 3 || ')')::GEOMETRY AS g FROM range(30) AS r(i)",
    );
    for value in [
        "g::VARCHAR",
        "g || 'x'",
        "concat(g)",
        "g = 'POINT (1 2)'",
        "max(g)::TEXT",
        "string_agg(g)",
    ] {
        shell.fails(&format!("sql `SELECT {value} FROM t`"), 2, &[]);
    }
    let queries = [
        "SELECT g::BLOB AS b, count(*) AS n FROM t GROUP BY g",
        "SELECT x.i, y.i AS j FROM t x JOIN t y ON x.g = y.g",
        "SELECT g::BLOB AS b FROM (SELECT g FROM t UNION SELECT NULL)",
        "SELECT coalesce(lag(g) OVER (ORDER BY i), g)::BLOB AS b FROM t",
    ];
    check(&shell, &queries.map(String::from));
}

#[test]
fn rounding_the_greatest_double_does_not_make_it_zero() {
    let shell = Shell::empty();
    shell.write_query_table("t", "SELECT 1.7976931348623157e308 AS f UNION ALL SELECT -1234.5");
    check(&shell, &[-2, -20, -308, -309].map(|it| format!("SELECT round(f, {it}) AS f FROM t")));
}

#[test]
fn under_grouping_sets_no_value_depends_on_a_spelling() {
    let shell = Shell::empty();
    let rows = "SELECT i % 2 AS k, nullif(i % 3, 2) AS j, ' a' || i % 3 AS s, TIMESTAMP '2027-01-01 10:00' + to_days(i % 2) AS t";
    shell.write_query_table("t", &format!("{rows} FROM range(12) AS r(i)"));
    let query = |column: &str, group: &str, item: &str| {
        format!(
            "SELECT {item} AS v, {column}, count(*) AS n FROM t GROUP BY ROLLUP ({group}, {column})"
        )
    };
    let (mut queries, mut in_doubt) = (Vec::new(), Vec::new());
    for (column, first, second) in [
        ("t", "t::DATE", "date(t)"),
        ("t", "extract(day FROM t)", "date_part('day', t)"),
        ("t", "extract(days FROM t)", "date_part('DAY', t)"),
        ("t", "t > DATE '2027-01-02'", "t > '2027-01-02'::DATE"),
        ("t", "t + INTERVAL 1 DAYS", "date_add(t, INTERVAL 1 DAY)"),
        ("j", "nullif(j, 1)", "CASE WHEN j = 1 THEN NULL ELSE j END"),
        ("j", "TRY_CAST(j AS INT)", "TRY_CAST(j AS INTEGER)"),
        ("j", "j IS NULL", "j IS UNKNOWN"),
        ("s", "trim('a' FROM s)", "trim(s, 'a')"),
        ("t", "day(t)", "date_part('day', t)"),
        ("t", "extract(dow FROM t)", "date_part('DOW', t)"),
        ("t", "t + INTERVAL 1 DAY", "t + INTERVAL (1) DAY"),
        ("j", "j::TEXT", "j::VARCHAR"),
        ("j", "j + -1", "j + -(1)"),
        ("j", "j IN (1, 5)", "NOT (j NOT IN (1, 5))"),
        ("j", "j::BOOLEAN IS TRUE", "j::BOOLEAN::BOOLEAN IS NOT DISTINCT FROM true"),
        ("t", "t AT TIME ZONE 'Europe/Oslo'", "timezone('Europe/Oslo', t)"),
        ("j", "coalesce(j, 9)", "ifnull(j, 9)"),
        ("j", "if(j > 0, 5, j + 1)", "CASE WHEN j > 0 THEN 5 ELSE j + 1 END"),
        ("j", "CASE j WHEN 1 THEN 5 END", "CASE WHEN j = 1 THEN 5 ELSE NULL END"),
        ("j", "j NOT IN (1, 5)", "NOT (j IN (1, 5))"),
        ("j", "j NOT BETWEEN 1 AND 5", "NOT (j BETWEEN 1 AND 5)"),
        ("j", "j <> 1", "NOT (j = 1)"),
        ("s", "substring(s FROM 2 FOR 1)", "substring(s, 2, 1)"),
        ("s", "substr(s, 2)", "substring(s, 2)"),
        ("s", "trim(LEADING ' ' FROM s)", "ltrim(s, ' ')"),
    ] {
        for (group, item) in [(first, second), (second, first)] {
            queries.push(query(column, group, group));
            in_doubt.push(query(column, group, item));
        }
    }
    crate::harness::in_parallel(&in_doubt, |it| {
        shell.fails(&format!("sql `{it}`"), 2, &["another spelling"]);
    });
    for (column, first, second) in [
        ("j", "if(j > 0, 5, 6)", "IF(j > 0, 5, 6)"),
        ("j", "nullif(j, 1)", "nullif(t.j, 1)"),
        ("j", "if(j > 0, 5, 6)", "if((\"j\" > 0), 5, 6)"),
        ("j", "j >= 1", "NOT (j < 1)"),
        ("t", "t::DATE", "CAST(t AS date)"),
        ("t", "t::DATE", "year(t)"),
        ("s", "left(s, 2)", "coalesce(left(s, 2)::VARCHAR, 'all')"),
    ] {
        queries.push(query(column, first, second));
    }
    queries.extend([
        "SELECT k, j FROM t GROUP BY ROLLUP (k > 0 AND j > 0, k, j) HAVING k > 0 AND j > 0",
        "SELECT k, j > 0 AS b FROM t x GROUP BY ROLLUP (k, b) HAVING count(*) > 1 AND k IN (SELECT k FROM t WHERE j > x.k)",
        "SELECT nullif(t.j, 1) AS v, count(*) AS n FROM t GROUP BY ROLLUP (nullif(j, 1))",
        "SELECT k, sum(count(*)) OVER (ORDER BY k RANGE BETWEEN CURRENT ROW AND 1 FOLLOWING) AS n FROM t GROUP BY CUBE (k, k + 1)",
        "SELECT t::DATE AS d, k FROM t x WHERE EXISTS (FROM t WHERE t::DATE = x.t::DATE) GROUP BY ROLLUP (x.t::DATE, k)",
    ].map(String::from));
    check(&shell, &queries);
    for query in [
        "SELECT (SELECT max(j) FROM t WHERE t::DATE = date(x.t)) FROM t x GROUP BY ROLLUP (t::DATE, t)",
        "SELECT k AS a, k AS b FROM t GROUP BY ROLLUP (a, b)",
    ] {
        shell.fails(&format!("sql `{query}`"), 2, &["grouping sets", "not supported"]);
    }
}
