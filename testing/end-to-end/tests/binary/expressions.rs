//! Names in any case, `AS` in `--select`, struct fields in predicates, and expressions as keys.

use lazyjoin_testbed::Cluster;

use crate::harness::{Shell, spec};
use crate::samples::{numbers, write};

const JOINS: [&str; 6] = ["inner", "left", "right", "full", "semi", "anti"];

#[test]
fn names_match_in_any_case_and_selected_columns_can_be_renamed() {
    let shell = Shell::empty();
    shell.sql(
        r#"COPY (SELECT i AS Parcel_Id, i + 1 AS note, [i] AS "known as x" FROM range(9) t(i)) TO 'a.parquet';
           COPY (SELECT i AS PARCEL_ID, 'b' AS city FROM range(5, 12) t(i)) TO 'b.parquet'"#,
    );
    let join = "join a.parquet b.parquet --on parcel_id --how full --into out --replace";
    let tables = "'a.parquet' FULL JOIN 'b.parquet' USING (parcel_id)";
    for (flags, select) in [
        ("", "*"),
        (
            "--select `CITY,parcel_id AS id,note as city_note`",
            "city, parcel_id AS id, note AS city_note",
        ),
        ("--select `city AS note,note AS city`", "city AS note, note AS city"),
        (r#"--select `known as x,note AS "a as b"`"#, r#""known as x", note AS "a as b""#),
    ] {
        shell.ok(&format!("{join} {flags}"));
        shell.check_sql("out", &format!("SELECT {select} FROM {tables}"));
    }
    shell.fails(&format!("{join} --select `note AS city,city`"), 2, &["`city` twice"]);
    shell.fails(&format!("{join} --select `ghost AS city`"), 2, &["no column `ghost`"]);
    shell.fails(&format!("{join} --on PARCEL_ID"), 2, &["a key twice"]);
}

/// DuckDB cannot write two names that differ only in case.
#[test]
fn an_exact_name_wins_and_an_ambiguous_one_is_refused() {
    let shell = Shell::empty();
    write(&shell.path("a.parquet"), [("id", numbers(0..9)), ("ID", numbers(6..15))]);
    write(&shell.path("b.parquet"), [("ref", numbers(0..8))]);
    let join = "join a.parquet b.parquet --how semi --into out --replace";
    assert_eq!(shell.json(&format!("{join} --on id=REF"))["rows"], 8);
    assert_eq!(shell.json(&format!("{join} --on ID=REF"))["rows"], 2);
    for flags in ["--on Id=ref", "--on id=ref --select Id", "--on id=ref --left-where Id>1"] {
        shell.fails(&format!("{join} {flags}"), 2, &["`Id` could be `id` or `ID`"]);
    }
}

#[test]
fn predicates_read_struct_fields_at_any_depth() {
    let shell = Shell::empty();
    shell.sql(
        "COPY (SELECT i AS id, if(i % 7 = 0, NULL, {
             'tags': if(i % 4 = 0, NULL, [i, NULL][:i % 3]), 'city': nullif('c' || i % 5, 'c3'),
             'size': if(i % 3 = 0, NULL, {'grams': nullif(i % 11, 2)::INTEGER, 'price': (i / 8)::DECIMAL(20, 2)}),
             'day': DATE '2027-01-01' + (i % 9)::INTEGER, 'ratio': i / 3, 'fragile': i % 2 = 0
         }) AS parcel, i % 4 AS \"parcel.city\" FROM range(5000) t(i)) TO 'a.parquet' (ROW_GROUP_SIZE 2048);
         COPY (SELECT i AS id FROM range(5000) t(i)) TO 'b.parquet'",
    );
    let join = "join a.parquet b.parquet --on id --into out --replace";
    for (select, predicate) in [
        ("id", "parcel.city = 'c1' OR parcel.CITY IS NULL"),
        ("id", "parcel.size.grams > 6 AND parcel.size.price < 300.5"),
        ("id", "parcel.size IS NULL AND parcel IS NOT NULL"),
        ("id", "parcel.size IS NOT NULL AND parcel.size.grams IS NULL"),
        ("id", "parcel.tags IS NULL AND \"parcel.city\" < 2"),
        ("parcel,id", "parcel.day = '2027-01-03' OR parcel.fragile AND parcel.ratio > 900"),
    ] {
        shell.ok(&format!("{join} --select {select} --left-where `{predicate}`"));
        // DuckDB has an internal error if it pushes some of these predicates into its own scan.
        let table = "WITH a AS MATERIALIZED (FROM 'a.parquet' ORDER BY id LIMIT 5000)";
        shell.check_sql("out", &format!("{table} SELECT {select} FROM a WHERE {predicate}"));
    }
    for (predicate, words) in [
        ("parcel.size.kilos > 1", "`parcel.size` has no field `kilos`; use one of grams, price"),
        ("parcel.tags.element = 1", "not a struct"),
        ("parcel.size = 1", "cannot be compared"),
    ] {
        shell.fails(&format!("{join} --left-where `{predicate}`"), 2, &[words]);
    }
}

#[test]
fn keys_can_be_casts_and_other_expressions() {
    let cluster = Cluster::start(spec(3)).unwrap();
    let shell = Shell::empty().on(&cluster);
    shell.sql(
        "COPY (SELECT i AS n, if(i % 10 = 0, 'none', nullif(i % 700, 3)::TEXT) AS ref,
                   ['Osl', 'BER', '', NULL][i % 4 + 1] AS depot, {'id': i % 600} AS label,
                   TIMESTAMP '2027-01-01' + to_hours(i % 200) AS seen, i % 3 AS shift
               FROM range(4000) t(i)) TO 'scans' (FORMAT parquet, PARTITION_BY shift);
         COPY (SELECT nullif(i, 5)::INTEGER AS id, ['osl', 'ber', '', 'ams', NULL][i % 5 + 1] AS code,
                   DATE '2027-01-01' + (i % 12)::INTEGER AS day, (i / 2)::DECIMAL(9, 1) AS half
               FROM range(200, 900) t(i)) TO 'parcels.parquet'",
    );
    shell.ok("load scans scans");
    shell.ok("load parcels parcels.parquet");
    let check = |name: &str, how: &str, flags: &str, on: &str, left_where: &str| {
        shell.ok(&format!(
            "join scans parcels --how {how} --into {name} --on `{flags}` --left-where `{left_where}`"
        ));
        shell.ok(&format!("export {name} {name}"));
        let scans = format!("(FROM 'scans/*/*.parquet' WHERE {left_where})");
        shell.check_sql(
            name,
            &format!("SELECT * FROM {scans} {how} JOIN 'parcels.parquet' ON {on}"),
        );
    };
    for how in JOINS {
        let keys = "TRY_CAST(ref AS BIGINT)=id,lower(depot)=code";
        check(how, how, keys, &keys.replace(',', " AND "), "TRUE");
    }
    check("guarded", "left", "ref::INTEGER=id", "TRY_CAST(ref AS INTEGER) = id", "ref <> 'none'");
    for (name, keys) in [
        ("dates", "seen::DATE=day,label.id=id"),
        ("decimals", "n + shift=half"),
        ("floats", "n / 2=half"),
        ("both", "substring(ref, 1, 2)=(id // 10)::TEXT,(shift = 1)=(id > 500)"),
    ] {
        let on = keys.replace(",l", " AND l").replace(",(", " AND (");
        check(name, "full", keys, &on, "TRUE");
    }

    shell.ok("join scans parcels --on `n=id,lower(depot)=code` --select n,depot,code --into mixed");
    shell.ok("export mixed mixed");
    let tables = "'scans/*/*.parquet' JOIN 'parcels.parquet' ON n = id AND lower(depot) = code";
    shell.check_sql("mixed", &format!("SELECT n, depot, code FROM {tables}"));

    let before = shell.tables();
    for (keys, words) in [
        ("ref::INTEGER=id", "the key `ref::INTEGER` fails on a row"),
        ("lower(depot)=id", "text cannot meet an integer"),
        ("lower(ghost)=code", "no column `ghost`"),
        ("n + random()=id", "not deterministic"),
        ("1=id", "at least one column"),
        (&format!("{}=code", ["depot"; 20].join("||")), "too much text"),
    ] {
        shell.fails(&format!("join scans parcels --into bad --on `{keys}`"), 2, &[words]);
    }
    assert_eq!(shell.tables(), before);
}
