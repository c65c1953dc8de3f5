//! The types of an Iceberg table that a join creates.

use crate::harness::Shell;

/// DuckDB annotates text and dates only with Parquet's older converted types.
#[test]
fn a_column_with_only_a_converted_type_keeps_its_meaning() {
    let shell = Shell::empty();
    for (table, columns) in [
        ("texts", "'é' AS name, ['a'] AS tags, MAP {'a': 'b'} AS labels"),
        ("dates", "DATE '2027-01-01' AS day, {'day': DATE '1999-12-31'} AS nested"),
    ] {
        let (file, query) = (format!("{table}.parquet"), format!("SELECT 1 AS id, {columns}"));
        shell.sql(&format!("COPY ({query}) TO '{file}'"));
        shell.ok(&format!("join {file} {file} --on id --how semi --into {table} --format iceberg"));
        shell.ok(&format!("join {table} {file} --on id --how semi --into out --replace"));
        shell.check_sql("out", &query);
    }
}
