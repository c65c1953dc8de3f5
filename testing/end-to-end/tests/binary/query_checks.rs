//! `--validate` and `--max-unmatched` count the rows of a statement's tables, wherever its filters end up.

use crate::harness::Shell;

const LATEST: &str =
    "FROM parcels QUALIFY row_number() OVER (PARTITION BY id ORDER BY version DESC) = 1";

/// Each parcel has two versions, and the later one of all but the last parcel is deleted.
fn tables() -> Shell {
    let shell = Shell::empty();
    shell.write_query_table("scans", "SELECT i AS scan, i % 100 AS id FROM range(1000) AS r(i)");
    shell.write_query_table(
        "parcels",
        "SELECT i % 100 AS id, i // 100 AS version, version = 1 AND id < 99 AS deleted FROM range(200) AS r(i)",
    );
    shell
}

fn command(from: &str, check: &str) -> String {
    format!("sql `SELECT scan, version FROM {from} USING (id)` --into out --replace {check}")
}

#[test]
fn a_row_that_a_subquery_drops_after_numbering_is_no_partner() {
    let (shell, live) = (tables(), format!("({LATEST} AND NOT deleted)"));
    let join = command(&format!("scans JOIN {live}"), "--max-unmatched 2%");
    shell.fails(&join, 1, &["990 of the left table's 1000"]);
    let mirrored = command(&format!("{live} JOIN scans"), "--max-unmatched 0 --validate 1:m");
    assert_eq!(shell.json(&mirrored)["rows"], 10);
}

#[test]
fn a_filter_on_one_tables_key_hides_no_row_of_the_other_from_a_check() {
    let shell = tables();
    for how in ["JOIN", "RIGHT JOIN"] {
        let join =
            command(&format!("scans {how} (FROM parcels WHERE id < 10)"), "--max-unmatched 2%");
        shell.fails(&join, 1, &["900 of the left table's 1000"]);
    }
    let from = "(FROM scans WHERE id < 10) JOIN (FROM parcels WHERE NOT deleted)";
    shell.fails(&command(from, "--validate m:1"), 1, &["right table has the key (99)"]);
}

#[test]
fn a_cast_or_product_after_a_subquery_still_chooses_the_rows_that_count() {
    let shell = tables();
    let command = |filter| {
        format!(
            "sql `FROM scans WHERE id IN (SELECT id FROM parcels WHERE id > 0) AND {filter}` --into out --replace --max-unmatched"
        )
    };
    shell.fails(&format!("{} 2%", command("id::INT < 2")), 1, &["10 of the left table's 20"]);
    assert_eq!(shell.json(&format!("{} 0", command("id * 2 > 0")))["rows"], 990);
}
