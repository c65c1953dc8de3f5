//! `--validate`, `--min-rows` and `--max-unmatched`. `refreshing` has them with `--refresh`.

use crate::harness::{Shell, contents};

/// Of 4,000 scans, half have one key, 40 have none, and 1,000 more have no parcel. Parcel 9000 is there twice
/// and has no scans, and two parcels have no key.
fn tables() -> Shell {
    let shell = Shell::empty();
    shell.sql(
        "COPY (SELECT CASE WHEN i < 2000 THEN 7 WHEN i < 3960 THEN i END AS id, i AS scan FROM range(4000) t(i))
         TO 'scans.parquet';
         COPY (SELECT CASE WHEN i < 2960 THEN i WHEN i < 2962 THEN 9000 END::INT AS id, i AS parcel
         FROM range(2964) t(i)) TO 'parcels.parquet'",
    );
    shell
}

const JOIN: &str = "join scans.parquet parcels.parquet --into out --replace";

#[test]
fn a_repeated_key_is_named_and_the_last_result_stays() {
    let shell = tables();
    let but_one = "--right-where `parcel <> 2961`";
    shell.ok(&format!("{JOIN} --on id --validate 1:1 --left-where `scan >= 1999` {but_one}"));
    let before = contents(&shell.path("out"));
    for (flags, words) in [
        ("--on id --validate m:1", "right table has the key (9000)"),
        ("--on id --validate 1:m --how anti", "left table has the key (7)"),
        ("--on `'p' || id` --select scan --validate m:1", "right table has the key (p9000)"),
        (&format!("--on `id<=>id` --validate m:1 {but_one}"), "right table has the key (NULL)"),
    ] {
        let error = shell.fails(&format!("{JOIN} {flags}"), 1, &[words]);
        assert_eq!(error["error_kind"], "check_failed");
    }
    assert!(contents(&shell.path("out")) == before);
}

#[test]
fn counts_are_exact_to_the_row_whatever_the_destination() {
    for format in ["parquet", "delta"] {
        let (shell, join) = (tables(), format!("{JOIN} --on id --format {format}"));
        shell.fails(&format!("{join} --min-rows 2961"), 1, &["has 2960 rows"]);
        let words = "1040 of the left table's 4000 rows";
        shell.fails(&format!("{join} --max-unmatched 0.2599"), 1, &[words]);
        let summary = shell.json(&format!("{join} --min-rows 2960 --max-unmatched 26%"));
        assert!(summary["delta_version"].as_u64().is_none_or(|it| it == 0), "{summary}");
    }
}

#[test]
fn a_statement_is_checked_by_its_one_join_and_refused_if_it_has_more() {
    let shell = tables();
    let sql = |rest: &str, flags: &str| {
        format!(
            "sql `SELECT count(*) AS n FROM scans s {rest}` --table scans=scans.parquet \
             --table parcels=parcels.parquet --into out --replace {flags}"
        )
    };
    let plain = "JOIN parcels p ON s.id = p.id";
    shell.fails(&sql(plain, "--validate m:1"), 1, &["right table has the key (9000)"]);
    shell.fails(&sql(plain, "--min-rows 2"), 1, &["has 1 rows"]);
    for join in [format!("{plain} AND scan > parcel"), format!("ASOF {plain} AND scan > parcel")] {
        shell.fails(&sql(&join, "--max-unmatched 0.5"), 1, &["2008 of the left table's 4000"]);
        shell.fails(&sql(&join, "--validate m:1"), 2, &["keys alone"]);
    }
    let twice = format!("{plain} JOIN parcels q ON scan = q.parcel");
    shell.fails(&sql(&twice, "--validate m:1"), 2, &["exactly one join"]);
    let known = "(SELECT id FROM parcels k WHERE k.id < 5)";
    let same = "(FROM parcels k WHERE k.id = scan)";
    for filter in [format!("scan NOT IN {known}"), format!("NOT EXISTS {same}")] {
        let filtered = format!("{plain} WHERE {filter}");
        shell.fails(&sql(&filtered, "--validate m:1"), 1, &["right table has the key (9000)"]);
        shell.fails(&sql(&filtered, "--max-unmatched 0.1"), 1, &["1040 of the left table's 4000"]);
        shell.ok(&sql(&filtered, "--max-unmatched 0.26"));
    }
    let scalar = "(SELECT max(parcel) FROM parcels k WHERE k.id = s.id)";
    for join in ["ANTI ", ""] {
        let rival = format!("{join}{plain} WHERE scan > {scalar}");
        shell.fails(&sql(&rival, "--validate m:1"), 2, &["exactly one join"]);
    }
}
