//! `--select 'EXPRESSION AS NAME'`. The crate `rows` compares each function with DuckDB's.

use crate::harness::{JOIN, Shell, assert_within_memory, cluster_with_tables};

const TABLES: &str = r#"
    COPY (SELECT i % 700 AS id, i AS "a+b", i AS "size (cm", TIMESTAMP '2027-01-01' + to_minutes(i) AS seen,
        ['in', 'out', NULL, ''][i % 4 + 1] AS note, if(i % 9 = 0, NULL, {'w': i, 'tags': [i]}) AS box
        FROM range(20000) t(i)) TO 'scans.parquet';
    COPY (SELECT i + 100 AS id, i / 7 AS kg, TIMESTAMP '2027-01-08' + to_hours(i % 50) AS due, 'p' || i AS note
        FROM range(800) t(i)) TO 'parcels.parquet'"#;
const LINE: &str = "join scans.parquet parcels.parquet --on id --suffixes _s,_p";

#[test]
fn computed_columns_have_the_values_and_the_stored_types_that_duckdb_gives_them() {
    let shell = Shell::empty();
    shell.sql(TABLES);
    let select = r#"id, "a+b", box, CASE WHEN seen > due THEN 'LATE' WHEN id > 5 THEN 'a, (b' END AS sla,
        (epoch(due) - epoch(seen)) / 3600 as hours, CAST(kg * 1000 AS INT) AS grams, sha256(note_p) AS "the hash",
        upper(note_s) AS loud, coalesce(note_s, note_p, '"') AS note, box.w + 1 AS w, 1 AS one, NULL::DATE AS never,
        -kg::DECIMAL(9, 2) AS d9, kg::DECIMAL(18, 2) AS d18, -kg::DECIMAL(30, 2) AS d30, -kg::FLOAT AS single,
        (id % 100)::TINYINT AS tiny, (4294967295 - id)::UINTEGER AS u32, (18446744073709551615 - id)::UBIGINT AS u64,
        seen::DATE AS day, seen::TIME AS clock, seen::TIMESTAMPTZ AS instant, seen::TIMESTAMP_NS AS nanos,
        kg > 9 AS heavy, note_s::BLOB AS bytes, md5(note_p)::UUID AS uuid"#;
    for how in ["inner", "full"] {
        shell.ok(&format!("{LINE} --how {how} --into {how} --select `{select}`"));
        let side = |table, name| format!("(SELECT * RENAME note AS {name} FROM '{table}.parquet')");
        let [left, right] = [side("scans", "note_s"), side("parcels", "note_p")];
        shell.check_sql(how, &format!("SELECT {select} FROM {left} {how} JOIN {right} USING (id)"));
    }
}

#[test]
fn a_name_wins_over_an_expression_and_what_cannot_be_computed_is_refused() {
    let shell = Shell::empty();
    shell.sql(TABLES);
    shell.ok(&format!(
        "{LINE} --how semi --into out --select `a+b,size (cm AS size,least(id,5) AS few`"
    ));
    let select = r#""a+b", "size (cm" AS size, least(id, 5) AS few"#;
    shell.check_sql("out", &format!("SELECT {select} FROM 'scans.parquet' WHERE id >= 100"));
    for (select, words) in [
        ("CAST(kg AS INT)", "needs a name"),
        ("kilos * 2 AS x", "no column `kilos`"),
        ("kg AS x,id + 1 AS x", "`x` twice"),
        ("soundex(note_s) AS x", "`soundex(note_s)` is not supported"),
        ("random() AS x", "not deterministic"),
        ("upper(kg) AS x", "in `upper`, it has a float where text is needed"),
        ("repeat(note_s, id) AS x", "must be a constant"),
        ("due - seen AS x", "use epoch() or date_diff()"),
        ("box.tags AS x", "whole column"),
        ("if(id = 500, error('odd'), 1) AS x", "odd, where `id` is 500"),
    ] {
        shell.fails(&format!("{LINE} --into bad --select `{select}`"), 2, &[words]);
    }
    shell.ok(&format!(
        "{LINE} --into bad --select `if(id = 5, error('not in the result'), 1) AS x`"
    ));
}

#[test]
fn on_a_cluster_a_bad_value_publishes_nothing_and_long_values_stay_within_memory() {
    let (cluster, shell) = cluster_with_tables(2);
    let overflow = "(id = 1234)::INT + 2147483647";
    let words = [overflow, "overflows", "`id` is 1234"];
    shell.fails(&format!("{JOIN} --how left --select `{overflow} AS x`"), 2, &words);
    assert_eq!(shell.tables(), ["parcels", "scans"]);

    shell.ok(&format!("{JOIN} --how left --select `rpad(depot, 100000, '.') AS long`"));
    assert_within_memory(&cluster);
}

#[test]
fn a_long_row_is_computed_in_its_turn_and_refused_if_its_columns_are_too_long_together() {
    let (cluster, shell) = cluster_with_tables(2);
    let rows = "SELECT i AS id, repeat(md5(i::TEXT), 20000 + 15000 * i) AS v FROM range(8) t(i)";
    shell.sql(&format!("COPY ({rows}) TO 'long.parquet'"));
    shell.ok("load long long.parquet");
    let join = "join long long --on id --how semi --into out --select";
    let copies = "v || 1 AS a,v || 2 AS b,v || 3 AS c,v || 4 AS d,v || 5 AS e,v || 6 AS f";
    shell.fails(&format!("{join} `{copies}`"), 2, &["more --memory"]);
    shell.ok(&format!("{join} `upper(v) AS u,v`"));
    assert_within_memory(&cluster);
    shell.ok("export out out");
    shell.check_sql("out", "SELECT upper(v) AS u, v FROM 'long.parquet'");
}
