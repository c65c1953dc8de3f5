//! Keys whose nulls match each other, and conditions that must not be taken for keys.

use lazyjoin_testbed::Cluster;

use crate::harness::{Shell, spec};

/// Zeros and empty strings are there because they are stored like nulls. Most of the left's `k` are null.
fn tables() -> Shell {
    let shell = Shell::empty();
    shell.sql(
        "COPY (SELECT if(i % 4 = 0, i % 1300, NULL) AS k, ['', 'x', NULL][i % 3 + 1] AS s, i AS a,
                   i % 5 = 0 AS flag, i % 8 AS part
               FROM range(40000) t(i)) TO 'l' (FORMAT parquet, PARTITION_BY part);
         COPY (SELECT if(i % 400 = 7, NULL, i)::INTEGER AS k, ['', NULL, 'y'][i % 3 + 1] AS s, i AS b,
                   i % 7 = 0 AS flag
               FROM range(1200) t(i)) TO 'r.parquet'",
    );
    shell
}

/// Each `--on`, the same in SQL, and the result's `k`.
const KEYS: [(&str, &str, &str); 4] = [
    ("k IS NOT DISTINCT FROM k", "l.k IS NOT DISTINCT FROM r.k", "coalesce(l.k, r.k)"),
    ("s,k<=>k", "l.s = r.s AND l.k IS NOT DISTINCT FROM r.k", "coalesce(l.k, r.k)"),
    (
        "s <=> s, k is not  distinct from K",
        "l.s IS NOT DISTINCT FROM r.s AND l.k IS NOT DISTINCT FROM r.k",
        "coalesce(l.k, r.k)",
    ),
    ("k + 1<=>k", "l.k + 1 IS NOT DISTINCT FROM r.k", "l.k"),
];

fn check_all_joins(shell: &Shell, join: impl Fn(&str, &str)) {
    for how in ["inner", "left", "right", "full", "semi", "anti"] {
        for (number, (keys, on, key)) in KEYS.into_iter().enumerate() {
            let (select, columns) = match how {
                "semi" | "anti" => ("k,a", "l.k, a".to_owned()),
                _ => ("k,a,b", format!("{key} AS k, a, b")),
            };
            let name = format!("{how}{number}");
            join(&format!("--how {how} --on `{keys}` --suffixes ,_r --select {select}"), &name);
            let tables = format!("'l/*/*.parquet' l {how} JOIN 'r.parquet' r");
            shell.check_sql(&name, &format!("SELECT {columns} FROM {tables} ON {on}"));
        }
    }
}

#[test]
fn nulls_match_nulls_in_null_safe_keys_only() {
    let shell = tables();
    check_all_joins(&shell, |flags, into| {
        shell.ok(&format!("join l r.parquet {flags} --into {into}"));
    });
}

#[test]
fn a_null_safe_key_that_is_mostly_null_is_joined_on_a_cluster() {
    let cluster = Cluster::start(spec(3)).unwrap();
    let shell = tables().on(&cluster);
    shell.ok("load l l");
    shell.ok("load r r.parquet");
    check_all_joins(&shell, |flags, into| {
        shell.ok(&format!("join l r {flags} --into {into}"));
        shell.ok(&format!("export {into} {into}"));
    });
    let summary = shell.json("join l r --on k<=>k --how semi --into counted");
    assert_eq!(summary["matches"]["left"]["matched"], summary["rows"]);
    assert_eq!(summary["matches"]["left"]["unmatched"], 40000 - summary["rows"].as_u64().unwrap());
}

#[test]
fn a_condition_is_never_taken_for_a_key() {
    let shell = tables();
    let join = |keys| {
        format!("join l r.parquet --on `{keys}` --how semi --left-where a<50 --into out --replace")
    };
    for keys in [
        "k<>k",
        "k<k",
        "k<=k",
        "k>=k",
        "k!=k",
        "(k=k)",
        "(k<=>k)",
        "k IS DISTINCT FROM k",
        "k IS NULL",
        "k IN (k)",
        "k BETWEEN k AND k",
        "s LIKE 'x%'",
        "k,(k > 5)",
        "flag AND flag",
        "contains(s, s)",
        "coalesce(k<k, false)",
        "(k<k)::BOOLEAN",
        "CASE WHEN k<k THEN true END",
        "NOT flag=flag",
        "flag=flag AND k=k",
        "flag=flag OR k IS NULL",
        "flag<=>flag AND k<=>k",
        "k IS NOT DISTINCT FROM k AND s IS NOT DISTINCT FROM s",
        "k>k=flag",
        "flag=k=k",
    ] {
        shell.fails(&join(keys), 2, &["is a condition, and not a key"]);
    }
    for keys in
        ["k==k", "(k>5)=(k>5)", "(k IS NULL)=flag", "contains(s, 'x')=flag", "flag::BOOLEAN"]
    {
        shell.ok(&join(keys));
        let on = match keys {
            "k==k" => "l.k = r.k",
            "(k>5)=(k>5)" => "(l.k > 5) = (r.k > 5)",
            "(k IS NULL)=flag" => "(l.k IS NULL) = r.flag",
            "flag::BOOLEAN" => "l.flag = r.flag",
            _ => "contains(l.s, 'x') = r.flag",
        };
        let tables = "(FROM 'l/*/*.parquet' WHERE a < 50) l SEMI JOIN 'r.parquet' r";
        shell.check_sql("out", &format!("SELECT l.* FROM {tables} ON {on}"));
    }
}

#[test]
fn a_column_whose_name_looks_like_a_condition_is_still_a_key() {
    let shell = Shell::empty();
    shell.sql(r#"COPY (SELECT i AS "a<=>b", i AS "(a > b)", 1 AS a, 1 AS b FROM range(5) t(i)) TO 't.parquet'"#);
    for keys in ["a<=>b", "(a > b)", "(a > b)=(a > b)"] {
        let join =
            format!("join t.parquet t.parquet --on `{keys}` --suffixes ,_r --into out --replace");
        assert_eq!(shell.json(&join)["rows"], 5, "{keys}");
    }
}
