//! Keys whose equal values are not stored alike: floats, structs, lists, maps and numbered folders.

use crate::harness::Shell;

/// Joins two lists of keys in every way, and compares the rows with DuckDB's.
fn agree(shell: &Shell, [left, right]: [&str; 2], kinds: &[&str]) {
    shell.sql(&format!(
        "COPY (SELECT k, row_number() OVER () AS a FROM unnest({left}) t(k)) TO 'l.parquet';
         COPY (SELECT k, row_number() OVER () AS b FROM unnest({right}) t(k)) TO 'r.parquet'"
    ));
    let mut checks = String::new();
    for how in kinds {
        shell.json(&format!("join l.parquet r.parquet --on k --how {how} --into {how} --replace"));
        let columns = if ["semi", "anti"].contains(how) { "k, a" } else { "k, a, b" };
        let ours = format!("SELECT {columns} FROM '{how}/*.parquet'");
        let theirs = format!("SELECT {columns} FROM 'l.parquet' {how} JOIN 'r.parquet' USING (k)");
        checks += &format!(
            "SELECT error('{how}: ' || t::VARCHAR) FROM (({ours} EXCEPT ALL {theirs}) UNION ALL ({theirs} EXCEPT ALL {ours})) t;
             SELECT error('{how} shows nothing') WHERE NOT EXISTS ({theirs});"
        );
    }
    shell.sql(&checks);
}

const ALL: [&str; 5] = ["full", "inner", "left", "right", "anti"];

#[test]
fn floats_match_as_in_duckdb() {
    let shell = Shell::new();
    let doubles = "['1.5', 'nan', '-nan', '-0.0', '0.1', '2', 'inf', NULL]::DOUBLE[]";
    for right in [
        "['1.5', 'nan', '0.0', '-inf', NULL]::DOUBLE[]",
        "['1.5', '-nan', '0.0', '0.1', 'inf']::FLOAT[]",
        "[0, 2, 3, NULL]::BIGINT[]",
        "[0.1, 1.5, 7]::DECIMAL(4, 1)[]",
    ] {
        agree(&shell, [doubles, right], &ALL);
    }
    shell.sql("SELECT error('the zero lost its sign') FROM 'left/*.parquet' WHERE k = 0 AND NOT signbit(k)");
}

#[test]
fn structs_lists_and_maps_match_as_in_duckdb() {
    let shell = Shell::new();
    let structs = "[{x: 1, y: 'a'}, {x: 2, y: NULL}, {x: NULL, y: NULL}, NULL, {x: 1, y: ''}]";
    for pair in [
        [structs, "[{x: 1, y: 'a'}, {x: 2, y: NULL}, {x: NULL, y: NULL}, NULL, {x: 2, y: 'a'}]"],
        [
            "[[[1], [2]], [[1, 2]], [], [[]], [NULL], [[NULL]], NULL]",
            "[[[1, 2]], [[]], [[NULL]], NULL]",
        ],
        ["[['nan', '0'], ['1'], [NULL]]::DOUBLE[][]", "[['-nan', '-0.0'], [NULL], []]::DOUBLE[][]"],
        ["[MAP {'a': 1, 'b': NULL}, MAP {'a': 2}]", "[MAP {'a': 1, 'b': NULL}, MAP {'b': 2}]"],
        ["[range(3000), range(2999)]", "[range(3000), range(1, 3001)]"],
    ] {
        agree(&shell, pair, &ALL);
    }
    agree(&shell, [structs, "[{y: 'a', x: 1.0}, {y: NULL, x: 2.5}]"], &ALL[1..]);
    shell.fails("join l.parquet r.parquet --on k --how full --into out", 2, &["same types"]);
}

#[test]
fn folders_with_leading_zeros_match_integers_and_text() {
    let shell = Shell::new();
    shell.sql(
        "COPY (SELECT unnest(['09', '10']) AS k, 1 AS a) TO 'months' (FORMAT parquet, PARTITION_BY k);
         COPY (SELECT range AS k FROM range(10)) TO 'numbers.parquet';
         COPY (SELECT unnest(['9', '09']) AS k) TO 'texts.parquet'",
    );
    for other in ["numbers", "texts"] {
        assert_eq!(
            shell.json(&format!("join months {other}.parquet --on k --into {other}"))["rows"],
            1
        );
    }
    assert_eq!(shell.json("join months numbers.parquet --on k --how full --into all")["rows"], 11);
    shell.fails("join texts numbers.parquet --on k --into out", 2, &["incompatible"]);
}

#[test]
fn a_key_that_has_been_widened_to_a_double_matches_in_all_files() {
    let shell = Shell::new();
    std::fs::create_dir(shell.path("t")).unwrap();
    shell.sql(
        "COPY (SELECT unnest([1, 2]) AS k) TO 't/0.parquet';
         COPY (SELECT unnest([1.5, 2]::DOUBLE[]) AS k) TO 't/1.parquet'",
    );
    shell.json("join t t/1.parquet --on k --into out");
    shell.check_sql("out", "SELECT unnest([1.5, 2, 2]::DOUBLE[]) AS k");
}
