//! Random statements over tables with a hot key, nulls and no rows, run by lazyjoin and by DuckDB.
//!
//! `LAZYJOIN_SEED` replays a case, and `LAZYJOIN_CASES` sets how many run.

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};
use rand::prelude::*;

use crate::harness::{Shell, assert_within_memory, spec, wait_until};
use crate::query_tables::TABLES;
use crate::random_joins::seeds;

const NAMES: [&str; 4] = [TABLES[0].0, TABLES[1].0, TABLES[2].0, TABLES[3].0];
const ROWS_MAX: usize = 30_000;

#[test]
fn random_queries_agree_with_duckdb() {
    let (cluster, shell) = cluster_with_tables(3);
    let cases = Vec::from_iter(seeds(0, 24).map(|seed| case(&shell, seed)));
    shell.check_queries(&Vec::from_iter(cases.iter().map(|it| (&*it.0, it.1))), &NAMES);
    cluster.ensure_none_ended().unwrap();
    assert_within_memory(&cluster);
}

/// A `WITH` takes the place of `b`. If ties or a sum of floats leave its rows open, two copies of the statement
/// must still agree with each other.
#[test]
fn random_queries_over_a_shared_relation_agree_with_duckdb() {
    const DETERMINED: [&str; 3] = [
        "FROM b QUALIFY row_number() OVER (PARTITION BY k ORDER BY id) <= 2",
        "SELECT DISTINCT * REPLACE (k::UINTEGER AS k, j::SMALLINT AS j) FROM b",
        "SELECT id, sum(k) AS k, min(j) AS j, max(t) AS t, sum(f) AS f FROM b GROUP BY id",
    ];
    const OPEN: [&str; 3] = [
        "SELECT DISTINCT ON (k) * FROM a ORDER BY d",
        "FROM b LIMIT 200",
        "SELECT min(id) AS id, k, any_value(j) AS j, first(t) AS t, floor(sum(f / 7) * 2 ^ 48 % 8) AS f FROM a GROUP BY k",
    ];
    let shell = Shell::empty();
    shell.write_query_tables(1);
    let cases = Vec::from_iter(seeds(200, 18).map(|seed| {
        let mut all = (0..).map(|draw| case(&shell, seed + (draw << 32)));
        let (query, flags) = all.find(|it| it.0.contains(" b ")).unwrap();
        let query = match (seed as usize / 2 % 3, seed % 2) {
            (at, 0) => format!(
                "WITH b AS ({}) ({query}) UNION ALL SELECT k, j, t, f FROM b",
                DETERMINED[at]
            ),
            (at, _) => format!("WITH b AS MATERIALIZED ({}) ({query}) EXCEPT ({query})", OPEN[at]),
        };
        (format!("/* LAZYJOIN_SEED={seed} */ {query}"), flags)
    }));
    shell.check_queries(&Vec::from_iter(cases.iter().map(|it| (&*it.0, it.1))), &NAMES);
}

/// The seed says after how many stages the fault strikes.
#[test]
fn random_queries_agree_with_duckdb_when_nodes_crash() {
    let (cluster, shell) = cluster_with_tables(4);
    for seed in seeds(100, 3) {
        let ((query, flags), job) = (case(&shell, seed), format!("out{seed}"));
        let query = format!(
            "SELECT j, count(DISTINCT k) AS keys, count(*) AS n, max(t) AS t FROM ({query}) GROUP BY j"
        );
        let running = shell.spawn_job(&format!("sql `{query}` --into {job} {flags}"), &job);
        wait_until(|| {
            let status = shell.json(&format!("job {job}"));
            status["state"] != "running" || status["stages"]["ended"].as_u64() >= Some(seed % 3)
        });
        let worker = Node::Worker(seed as usize % 4);
        let victims = [vec![worker], vec![cluster.leader().unwrap(), worker]];
        victims[seed as usize % 2].iter().for_each(|&node| cluster.restart(node).unwrap());
        running.exits(0);
        cluster.wait_until_up().unwrap();
        shell.ok(&format!("export {job} {job}"));
        assert_eq!(shell.differences_from_duckdb(&[(job, &query)], &NAMES), [""; 0]);
    }
}

fn cluster_with_tables(workers: usize) -> (Cluster, Shell) {
    let cluster = Cluster::start(ClusterSpec { memory_bytes: 64 << 20, ..spec(workers) }).unwrap();
    let shell = Shell::empty().on(&cluster);
    shell.write_query_tables(1);
    NAMES.iter().for_each(|it| drop(shell.ok(&format!("load {it} {it}"))));
    (cluster, shell)
}

fn case(shell: &Shell, seed: u64) -> (String, &'static str) {
    let mut writer = Writer { rng: StdRng::seed_from_u64(seed), shell };
    let depth = writer.rng.random_range(1..=3);
    (
        format!("/* LAZYJOIN_SEED={seed} */ {}", writer.query(depth - 1)),
        writer.pick(&["", "--lookup-size 0", "--lookup-size 20KiB"]),
    )
}

/// Every query has the columns `k` and `j`, which are integers, the text `t` and the float `f`. None depends on
/// the order of rows.
struct Writer<'a> {
    rng: StdRng,
    shell: &'a Shell,
}

impl Writer<'_> {
    fn relation(&mut self, depth: u32) -> String {
        match self.rng.random_range(0..=depth.min(1)) {
            0 => self.pick(&["a", "a", "a", "a", "b", "b", "b", "b", "c", "c", "c", "e"]).into(),
            _ => format!("({})", self.query(depth - 1)),
        }
    }

    fn query(&mut self, depth: u32) -> String {
        let (from, aliases) = self.from(depth);
        let [k, j] = [(); 2].map(|()| self.integer(&aliases));
        let (t, f) = (
            self.text(&aliases),
            self.column(&aliases, &["@.f", "@.f", "@.f * 2", "coalesce(@.f, 0)"]),
        );
        let all = format!("{k} AS k, {j} AS j, {t} AS t, {f} AS f");
        let order = [&f, &t, &j, &k]
            .map(|it| format!("{it}{}", self.pick(&["", " DESC", " NULLS FIRST"])))
            .join(", ");
        let within = [k.clone(), k.clone(), format!("{k}, {j}"), t.clone(), f.clone()];
        let within = within.choose(&mut self.rng).unwrap();
        let number = format!("row_number() OVER (PARTITION BY {within} ORDER BY {order})");
        match self.rng.random_range(0..14) {
            0 => format!("SELECT DISTINCT {all} {from}"),
            1 | 2 => format!(
                "SELECT {all} {from} QUALIFY {number} {}",
                self.pick(&["= 1", "= 1", "<= 3", "= 2", "> 2"])
            ),
            3 => format!("SELECT {k} AS k, {number} AS j, {t} AS t, {f} AS f {from}"),
            4 => format!("(SELECT {all} {from} ORDER BY {order} LIMIT 50 OFFSET 2)"),
            5 | 6 => {
                let operator =
                    self.pick(&["UNION ALL", "UNION ALL", "UNION", "EXCEPT", "INTERSECT"]);
                format!(
                    "SELECT {all} {from} {operator} SELECT k, j, t, f FROM {}",
                    self.relation(depth)
                )
            }
            7..=10 => {
                let [k, j] = [(k, 0.8), (j, 0.2)].map(|(it, chance)| {
                    if self.rng.random_bool(chance) { it } else { self.total(&aliases) }
                });
                let t = if self.rng.random_bool(0.2) {
                    t
                } else {
                    format!("{}({t})", self.pick(&["min", "max"]))
                };
                let (sum, having) =
                    (self.pick(&["sum", "min"]), self.pick(&["", "", " HAVING count(*) > 1"]));
                format!(
                    "SELECT {k} AS k, {j} AS j, {t} AS t, {sum}({f}) AS f {from} GROUP BY ALL{having}"
                )
            }
            _ => format!("SELECT {all} {from}"),
        }
    }

    /// `FROM` and `WHERE`, and the aliases that they make.
    fn from(&mut self, depth: u32) -> (String, Vec<&'static str>) {
        let views = NAMES.map(|it| format!("{it} AS (FROM '{it}/*.parquet')")).join(", ");
        let (mut text, aliases) = loop {
            let (text, aliases) = self.joins(depth);
            let beyond =
                format!("SET threads = 1; WITH {views} SELECT 1 {text} LIMIT 1 OFFSET {ROWS_MAX}");
            if aliases.len() == 1 || self.shell.sql(&beyond).is_empty() {
                break (text, aliases);
            }
        };
        for word in
            ["WHERE", "AND"].into_iter().take(self.rng.random_range(0..5usize).saturating_sub(2))
        {
            text += &format!(" {word} {}", self.filter(&aliases, depth));
        }
        (text, aliases)
    }

    fn joins(&mut self, depth: u32) -> (String, Vec<&'static str>) {
        let (mut text, mut aliases) = (format!("FROM {} AS p", self.relation(depth)), vec!["p"]);
        for alias in
            ["q", "r", "s"].into_iter().take(*[0, 0, 1, 1, 2, 2, 3].choose(&mut self.rng).unwrap())
        {
            let how = self.pick(&[
                "",
                "",
                "",
                "LEFT",
                "LEFT",
                "LEFT",
                "RIGHT",
                "FULL",
                "SEMI",
                "ANTI",
                "ASOF",
                "ASOF LEFT",
            ]);
            let (right, on) = match how.starts_with("ASOF") {
                true => {
                    let (key, near, sign) = (
                        self.integer(&aliases),
                        self.integer(&aliases),
                        self.pick(&["<", "<=", ">", ">="]),
                    );
                    (
                        self.pick(&["a", "b"]).into(),
                        format!("{key} = {alias}.k AND {near} * 9 {sign} {alias}.id"),
                    )
                }
                false => (self.relation(depth), self.matching(&aliases, alias)),
            };
            text += &format!(" {how} JOIN {right} AS {alias} ON {on}");
            aliases.extend(Some(alias).filter(|_| !["SEMI", "ANTI"].contains(&how)));
        }
        (text, aliases)
    }

    fn matching(&mut self, left: &[&str], right: &str) -> String {
        let (k, j, t) = (self.column(left, &["@.k"]), self.column(left, &["@.j"]), self.text(left));
        let key = match self.rng.random_range(0..12) {
            0 => format!("{k} IS NOT DISTINCT FROM {right}.k"),
            1 => format!("{} = {}", self.integer(&[right]), self.integer(left)),
            2 => format!("{j} = {right}.j AND {t} = {right}.t"),
            3 => format!("{j} = {right}.k"),
            4 => format!("{} = {right}.f", self.column(left, &["@.f"])),
            _ => format!("{k} = {right}.k"),
        };
        match self.rng.random_range(0..9) {
            0 => format!("{key} AND {j} {} {right}.j", self.pick(&["<", ">=", "<>"])),
            1 => format!("{key} AND {}", self.test(&[left, &[right]].concat())),
            2 => format!("{key} AND {}", self.test(&[right])),
            _ => key,
        }
    }

    fn filter(&mut self, aliases: &[&str], depth: u32) -> String {
        let (test, not, subject) =
            (self.test(aliases), self.pick(&["", "NOT "]), self.integer(aliases));
        if self.rng.random_bool(0.55) {
            return test;
        }
        let (other, own) =
            (format!("FROM {} AS z", self.relation(depth.min(1))), self.test(&["z"]));
        let correlated = format!("{other} WHERE z.k = {}", self.integer(aliases));
        match self.rng.random_range(0..7) {
            0 | 1 => {
                format!("{not}EXISTS (SELECT 1 {other} WHERE {})", self.matching(aliases, "z"))
            }
            2 => format!("{subject} {not}IN (SELECT z.k {other} WHERE {own})"),
            3 => format!("{subject} {not}IN (SELECT z.j {correlated})"),
            4 => format!("({test} OR {subject} {not}IN (SELECT z.j {other} WHERE {own}))"),
            5 => format!("{subject} < (SELECT {} {other})", self.total(&["z"])),
            _ => format!("{subject} >= (SELECT {} {correlated})", self.total(&["z"])),
        }
    }

    fn test(&mut self, aliases: &[&str]) -> String {
        let tests = [
            "@.k < 100",
            "@.k <> 7",
            "@.k IN (7, 8, 9)",
            "@.j BETWEEN 3 AND 20",
            "@.j = 1",
            "@.k IS NULL",
            "@.j IS NOT NULL",
            "@.t LIKE 'x%'",
            "@.f > 2",
            "coalesce(@.j, 0) < 9",
        ];
        let [first, second] = [(); 2].map(|()| self.column(aliases, &tests));
        if self.rng.random_bool(0.25) { format!("({first} OR NOT {second})") } else { first }
    }

    fn total(&mut self, aliases: &[&str]) -> String {
        let totals = [
            "count(*)",
            "count(@.t)",
            "max(@.j)",
            "min(@.k)",
            "CAST(sum(@.j) % 99 AS BIGINT)",
            "count(DISTINCT @.k)",
            "count(DISTINCT @.t)",
            "count(*) FILTER (WHERE @.f > 0)",
        ];
        self.column(aliases, &totals)
    }

    fn integer(&mut self, aliases: &[&str]) -> String {
        self.column(aliases, &["@.k", "@.k", "@.k", "@.j", "@.j", "@.k % 10", "coalesce(@.j, 7)"])
    }

    fn text(&mut self, aliases: &[&str]) -> String {
        self.column(aliases, &["@.t", "@.t", "@.t", "lower(@.t)", "coalesce(@.t, 'none')"])
    }

    /// One of the expressions, with one of the aliases for its `@`.
    fn column(&mut self, aliases: &[&str], expressions: &[&'static str]) -> String {
        self.pick(expressions).replace('@', aliases.choose(&mut self.rng).unwrap())
    }

    fn pick(&mut self, choices: &[&'static str]) -> &'static str {
        choices.choose(&mut self.rng).unwrap()
    }
}
