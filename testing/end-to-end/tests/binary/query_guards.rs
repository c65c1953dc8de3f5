//! `AND` guards from left to right, wherever the planner and the join test its parts. `queries.sql` has more.

use crate::harness::Shell;

const GUARD: &str = "j IN (SELECT j FROM a WHERE abs(j) > 0)";

/// In `a`, the text is a number unless `j` is 0. `b` tells those rows by `is_sound`, and `c` lacks them.
fn tables() -> Shell {
    let shell = Shell::empty();
    let rows = "FROM range(30) AS r(i)";
    shell.write_query_table(
        "a",
        &format!("SELECT i AS id, i % 5 AS j, if(j = 0, 'none', i::TEXT) AS s {rows}"),
    );
    shell.write_query_table("b", &format!("SELECT i AS k, i % 5 > 0 AS is_sound {rows}"));
    shell.write_query_table(
        "c",
        &format!("SELECT i AS k, n {rows}, range(9) AS q(n) WHERE i % 5 > 0"),
    );
    shell
}

/// DuckDB fails on some of these itself, so it is given forms that cannot fail.
fn check(queries: &[&str]) {
    let (shell, mut results) = (tables(), Vec::new());
    for query in queries.iter().map(|it| it.replace("GUARD", GUARD)) {
        for flags in ["", "--lookup-size 0"] {
            let out = format!("out{}", results.len());
            assert_ne!(
                shell.json(&format!("sql `{query}` --into {out} {flags}"))["rows"],
                0,
                "{query}"
            );
            results.push((
                out,
                query.replace("s::INT", "TRY_CAST(s AS INT)").replace("// j", "// nullif(j, 0)"),
            ));
        }
    }
    let results = Vec::from_iter(results.iter().map(|it| (it.0.clone(), &*it.1)));
    assert_eq!(shell.differences_from_duckdb(&results, &["a", "b", "c"]), [""; 0]);
}

#[test]
fn a_guard_with_a_subquery_holds_wherever_the_division_is() {
    check(&[
        "FROM (FROM a WHERE GUARD) WHERE 12 // j > 3",
        "FROM (SELECT 12 // j AS z FROM a WHERE GUARD) WHERE z > 3",
        "FROM (SELECT j, id * 2 AS twice FROM a) WHERE GUARD AND 12 // j > 3",
        "FROM a, b WHERE GUARD AND 12 // j = k",
        "FROM b JOIN (FROM a WHERE GUARD) ON s::INT > 3 AND id = k",
        "FROM b WHERE EXISTS (FROM a WHERE id = k AND GUARD AND s::INT > 3)",
    ]);
}

#[test]
fn a_guard_holds_if_it_reads_another_table_a_group_or_a_shared_relation() {
    check(&[
        "FROM a JOIN b ON id = k WHERE is_sound AND s::INT > 3",
        "FROM a, c WHERE id = k AND s::INT > 3",
        "FROM a, b, b x WHERE id = b.k AND id = x.k AND x.is_sound AND b.k // j = 2",
        "SELECT j FROM a GROUP BY j HAVING min(id) > 0 AND 12 // j > 3",
        "WITH t AS (SELECT j, min(id) AS least FROM a GROUP BY j) \
         FROM t WHERE least > 0 AND 12 // j > 3 UNION ALL FROM t WHERE least > 1 AND 12 // j > 4",
    ]);
}

#[test]
fn a_condition_fails_on_no_row_that_lacks_a_partner() {
    check(&[
        "FROM a JOIN c ON id = k AND s::INT > n",
        "FROM a JOIN (FROM b WHERE is_sound) ON id = k AND s::INT >= k",
        "FROM a JOIN c ON id = k AND s::INT > 3",
        "FROM a FULL JOIN c ON id = k AND s::INT > 3",
        "FROM c LEFT JOIN a ON id = k AND s::INT > 3",
        "FROM c ANTI JOIN a ON id = k AND s::INT > n",
        "FROM a FULL JOIN b ON id = k AND j + k > id AND s::INT > 3",
        "FROM a LEFT JOIN b ON j > 0 AND s::INT = k",
    ]);
}

#[test]
fn a_null_guards_too() {
    check(&[
        "FROM a WHERE nullif(j, 0) > 0 AND s::INT > 3",
        "SELECT if(id = 1 OR (nullif(j, 0) > 0 AND s::INT > 3), 1, 2) AS z FROM a",
        "SELECT s::INT + nullif(j, 0) AS z FROM a",
    ]);
}

#[test]
fn a_row_that_passes_its_guards_still_fails_the_job() {
    let shell = tables();
    for query in [
        "FROM a WHERE s::INT IS NOT DISTINCT FROM nullif(j, 0)",
        "FROM a WHERE s::INT IS DISTINCT FROM nullif(j, 0)",
        "FROM a WHERE id IN (SELECT k FROM b) AND s::INT > 3",
        "FROM a JOIN b ON id = k WHERE NOT is_sound AND s::INT > 3",
        "FROM a JOIN b ON id = k AND s::INT > 3",
        "FROM a JOIN b ON id = k AND s::INT > k",
        "FROM b SEMI JOIN a ON id = k AND s::INT > k",
        "FROM a JOIN b ON id = k AND s::INT = k",
        "FROM b ANTI JOIN a ON id = k AND s::INT = k",
        "FROM a JOIN c ON s::INT = k",
        "FROM a FULL JOIN a x ON a.id = x.id AND a.s::INT <= x.s::INT",
        "WITH t AS (SELECT DISTINCT s FROM a) FROM t WHERE s::INT > 3 UNION ALL FROM t WHERE s::INT > 4",
        "SELECT greatest(s::INT, nullif(j, 0)) FROM a",
    ] {
        shell.fails(&format!("sql `{query}` --into out"), 2, &["'none'"]);
    }
}

#[test]
fn another_table_guards_a_key() {
    check(&[
        "SELECT id FROM a JOIN b ON is_sound AND id = k AND s::INT = k",
        "FROM a JOIN c ON id = k WHERE s::INT = k",
        "FROM a LEFT JOIN b ON is_sound AND id = k AND s::INT = k AND j < k",
        "FROM a FULL JOIN c ON id = k AND k + n = s::INT",
        "FROM c SEMI JOIN a ON id = k AND s::INT IS NOT DISTINCT FROM k",
        "FROM a WHERE s::INT IN (SELECT k FROM c WHERE k = id)",
        "FROM c, a, b WHERE id = b.k AND is_sound AND s::INT = c.k",
        "FROM a FULL JOIN b ON id = b.k JOIN c ON coalesce(b.k, id) = c.k \
         AND coalesce(s::INT, 0) = c.k",
    ]);
}

#[test]
fn an_or_of_large_tables_guards_its_keys() {
    let shell = Shell::empty();
    let rows = "md5(i::TEXT) AS ballast FROM range(1000) AS r(i)";
    let text = "if(i % 2 = 0, 'none', (i + 1)::TEXT) AS s";
    shell.write_query_table("a", &format!("SELECT i AS id, {text}, {rows}"));
    shell.write_query_table("b", &format!("SELECT i AS k, {rows}"));
    for (how, count) in [("INNER", "1499"), ("FULL", "1499"), ("SEMI", "1000"), ("ANTI", "0")] {
        // Only a condition on both tables guards the key.
        let on = "id = k OR ((id & (k | 1) & 1) = 1 AND s::INT = k)";
        let guarded = format!("sql `SELECT count(*) FROM a {how} JOIN b ON {on}`");
        assert_eq!(shell.json(&guarded)["values"][0][0], count, "{how}");
    }
    shell.fails("sql `SELECT count(*) FROM a JOIN b ON id = k OR s::INT = k`", 2, &["'none'"]);
}

#[test]
fn the_outer_row_guards_a_filter_of_a_subquery() {
    check(&[
        "FROM c WHERE EXISTS (FROM a WHERE id = k AND s::INT > 3)",
        "FROM c WHERE NOT EXISTS (FROM a WHERE id = k AND j < 4 AND s::INT > 3)",
        "FROM c WHERE n IN (SELECT j FROM a WHERE id = k AND s::INT > 3)",
        "FROM c WHERE EXISTS (FROM (FROM a WHERE id = k) WHERE s::INT > 3 AND 12 % j = 0)",
    ]);
    let unguarded = "FROM b WHERE EXISTS (FROM a WHERE id = k AND s::INT > 3)";
    tables().fails(&format!("sql `{unguarded}` --into out"), 2, &["'none'"]);
}

#[test]
fn and_of_one_that_gives_a_value() {
    let shell = tables();
    let query = "SELECT (SELECT count(*) FROM a WHERE id = k AND s::INT > 3) FROM c";
    lazyjoin_testbed::known_issue("B61", "'none'", || {
        shell.ok(&format!("sql `{query}` --into out"));
    });
}

#[test]
fn another_table_guards_every_operator_that_can_fail() {
    let shell = Shell::empty();
    let bad = |good, bad| format!("if(i % 2 = 0, {good}, {bad})");
    let columns = [
        bad("'{\"n\": 1}'", "'plain'") + " AS doc",
        bad("'Europe/Oslo'", "'nowhere'") + " AS zone",
        bad("i", "-9223372036854775807 - 1") + " AS least",
        bad("i", "9223372036854775807") + " AS most",
        bad("DATE '2027-01-01'", "DATE '9999-12-31'") + " AS day",
    ];
    shell.write_query_table(
        "t",
        &format!("SELECT i % 2 AS kind, {} FROM range(20) AS r(i)", columns.join(", ")),
    );
    shell.write_query_table("kinds", "SELECT i AS kind, i = 0 AS is_clean FROM range(2) AS r(i)");
    for value in [
        "doc ->> 'n'",
        "json_extract_string(doc, 'n')",
        "day::TIMESTAMP AT TIME ZONE zone",
        "timezone(zone, day::TIMESTAMP)",
        "abs(least)",
        "-least",
        "least // -1",
        "round(most, -1)",
        "epoch_ms(most)",
        "epoch_ns(day)",
        "INTERVAL (most) DAY",
        "to_days(most)",
        "day::TIMESTAMP_NS",
    ] {
        let query = format!(
            "SELECT count(*) FROM t JOIN kinds USING (kind) WHERE is_clean AND ({value}) IS NOT NULL"
        );
        assert_eq!(shell.json(&format!("sql `{query}`"))["values"][0][0], "10", "{query}");
    }
}
