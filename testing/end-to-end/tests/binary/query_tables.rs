//! Tables for the tests of SQL, and the comparison of a result with DuckDB's.

use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

use crate::harness::{Shell, in_parallel};

/// The names and rows of four tables of the columns `id`, `k`, `j`, `t`, `f`, `d` and `n`. All but `id` have
/// nulls, and a third of the rows of `a` have one `k`.
pub const TABLES: [(&str, u64); 4] = [("a", 3000), ("b", 500), ("c", 30), ("e", 0)];

impl Shell {
    pub fn write_query_tables(&self, seed: u64) {
        self.write_query_tables_as(seed, |_| "*".into());
    }

    /// `select` gives the `SELECT` list for a table's name.
    pub fn write_query_tables_as(&self, seed: u64, select: impl Fn(&str) -> String) {
        for (name, rows) in TABLES {
            let below =
                |salt, end| format!("(hash(i, {seed}, '{name}{salt}') >> 8)::BIGINT % {end}");
            let or_null =
                |salt, value| format!("CASE WHEN {} > 0 THEN {value} END", below(salt, 9));
            let hot = below(0, if name == "a" { 3 } else { 60 });
            let columns = [
                (
                    "k",
                    format!("CASE WHEN {hot} = 0 THEN 7 ELSE {} END", below(1, 40 + rows.min(400))),
                ),
                ("j", format!("({})::INTEGER", below(2, 35))),
                (
                    "t",
                    format!(
                        "['', 'x', 'X ', 'ünï'][1 + {}] || ({})::TEXT",
                        below(3, 4),
                        below(4, 12)
                    ),
                ),
                ("f", format!("(({}) - 20) / 4", below(5, 90))),
                ("d", format!("DATE '2027-01-01' + ({})::INTEGER", below(6, 20))),
                ("n", format!("(({}) * 0.25)::DECIMAL(9, 2)", below(7, 100))),
            ];
            let columns = columns.into_iter().zip(10..);
            let columns: String = columns
                .map(|((name, it), salt)| format!(", {} AS {name}", or_null(salt, it)))
                .collect();
            self.write_query_table(
                name,
                &format!(
                    "SELECT {} FROM (SELECT i AS id{columns} FROM range({rows}) AS r(i))",
                    select(name)
                ),
            );
        }
    }

    /// Writes a folder of three files.
    pub fn write_query_table(&self, name: &str, query: &str) {
        fs::create_dir(self.path(name)).unwrap();
        let part = |at| {
            format!(
                "COPY (FROM ({query}) AS one WHERE hash(one) % 3 = {at}) TO '{name}/{at}.parquet';"
            )
        };
        self.sql(&String::from_iter((0..3).map(part)));
    }

    /// Runs each statement with its flags, here or on the shell's cluster, and checks its result.
    #[track_caller]
    pub fn check_queries(&self, cases: &[(&str, &str)], tables: &[&str]) {
        let faults = self.faults_of_queries(cases, tables);
        assert!(faults.is_empty(), "{}", faults.join("\n"));
    }

    /// Describes each statement that fails, or whose result is not DuckDB's.
    pub fn faults_of_queries(&self, cases: &[(&str, &str)], tables: &[&str]) -> Vec<String> {
        let (results, failures) = (Mutex::new(Vec::new()), Mutex::new(Vec::new()));
        in_parallel(cases, |&(query, flags)| {
            let out = format!("out{:x}", rand::random::<u64>());
            let running = self.spawn(&format!("sql `{query}` --into {out} {flags}"));
            let Ok(outcome) = catch_unwind(AssertUnwindSafe(|| running.wait())) else {
                return failures.lock().unwrap().push(format!("{query} {flags}\n  never ended"));
            };
            if outcome.code != Some(0) {
                return failures
                    .lock()
                    .unwrap()
                    .push(format!("{query} {flags}\n  {}", outcome.stderr));
            }
            if !self.env.is_empty() {
                self.ok(&format!("export {out} {out}"));
            }
            results.lock().unwrap().push((out, query));
        });
        let wrong = self.differences_from_duckdb(&results.into_inner().unwrap(), tables);
        [failures.into_inner().unwrap(), wrong].concat()
    }

    /// Compares the names, types and rows of each folder with those of its statement. Parquet has no `HUGEINT`,
    /// and a sum of floats depends on their order.
    pub fn differences_from_duckdb(
        &self,
        results: &[(String, &str)],
        tables: &[&str],
    ) -> Vec<String> {
        let view = |name: &str, folder: &str| {
            format!("CREATE OR REPLACE VIEW {name} AS FROM '{folder}/**/*.parquet';")
        };
        let mut script = String::from_iter(tables.iter().map(|it| view(it, it)));
        // With this rule, DuckDB 2.0 can give a null the first row number of `ORDER BY x DESC`.
        script += "SET disabled_optimizers = 'top_n_window_elimination';";
        script += "SET memory_limit = '4GB'; SET threads = 2; CREATE TABLE wrong (position INTEGER, what TEXT);
            CREATE MACRO shown(x) AS if(typeof(x) = 'DOUBLE', printf('%.9g', TRY_CAST(x::TEXT AS DOUBLE) + 1e-3 / 7), x::TEXT);";
        let entries = |name, sign| {
            format!(
                "SELECT [*COLUMNS(*)] AS one, {sign} AS sign FROM (SELECT shown(COLUMNS(*)) FROM {name}) UNION ALL \
             SELECT list(column_name || ' ' || replace(column_type, 'HUGEINT', 'DECIMAL(38,0)')), {sign} FROM (DESCRIBE {name})"
            )
        };
        let both = format!("{} UNION ALL {}", entries("found", 1), entries("expected", -1));
        for (at, (folder, query)) in results.iter().enumerate() {
            script += &format!(
                "{} CREATE OR REPLACE TABLE expected AS {query}\n;
                 INSERT INTO wrong SELECT {at}, sum(sign) || ' more of ' || one::TEXT FROM ({both})
                 GROUP BY one HAVING sum(sign) <> 0 ORDER BY one DESC LIMIT 4;",
                view("found", folder)
            );
        }
        let wrong = self
            .sql(&(script + "SELECT position, string_agg(what, '\n  ') FROM wrong GROUP BY ALL"));
        wrong
            .iter()
            .map(|it| format!("{}\n  {}", results[it[0].parse::<usize>().unwrap()].1, it[1]))
            .collect()
    }
}

#[test]
fn the_comparison_sees_a_wrong_row_count_name_or_type() {
    let shell = Shell::empty();
    shell.write_query_table("t", "SELECT 1 AS k, 0.5::DOUBLE AS f");
    let others = [
        "FROM t UNION ALL FROM t",
        "SELECT k, f * 1.00001 AS f FROM t",
        "SELECT k AS K, f FROM t",
        "SELECT k::BIGINT AS k, f FROM t",
    ];
    let results = Vec::from_iter(others.into_iter().chain(["FROM t"]).map(|it| ("t".into(), it)));
    assert_eq!(shell.differences_from_duckdb(&results, &["t"]).len(), others.len());
}
