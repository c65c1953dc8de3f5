//! Writes random statements whose rows are determined, and the tables that they read.

use rand::prelude::*;

use crate::harness::{CHECKER, Shell};
use crate::query_tables::TABLES;

pub const NAMES: [&str; 4] = [TABLES[0].0, TABLES[1].0, TABLES[2].0, TABLES[3].0];
const ROWS_MAX: usize = 30_000;
/// Of rows with equal keys, on which a condition may be tested.
const PAIRS_MAX: usize = 1_000_000;
/// Relations whose rows are left open, by ties or by the order of a sum of floats.
const OPEN: [&str; 3] = [
    "SELECT DISTINCT ON (k) * FROM a ORDER BY d",
    "FROM b LIMIT 200",
    "SELECT k, any_value(j) AS j, first(t) AS t, floor(sum(f / 7) * 2 ^ 48 % 8) AS f, last(m) AS m, min(d) AS d FROM a GROUP BY k",
];

impl Shell {
    /// The tables of [`TABLES`] with more keys. The number `m` and the time `d` have another type in each table,
    /// `g` has NaN, infinity and both zeros, `s` is a struct, and `l` a list.
    pub fn write_random_tables(&self) {
        self.write_query_tables_as(1, |name| {
            let (m, d) = match name {
                "a" => ("k::USMALLINT", "d"),
                "b" => ("n * 2", "d + to_hours(j // 30)"),
                "c" => ("(j / 2)::FLOAT", "d::TIMESTAMPTZ"),
                _ => ("k::UBIGINT", "d"),
            };
            format!(
                "* REPLACE ({d} AS d), {m} AS m, \
                 coalesce(['nan', 'inf', '-inf', '0', '-0.0'][j]::DOUBLE, k / 10) AS g, \
                 if(id % 11 > 0, {{'x': j, 'y': {{'z': t[:1]}}}}, NULL) AS s, \
                 if(id % 13 > 0, [k % 50, j % 2][:id % 17], NULL) AS l"
            )
        });
    }

    /// A statement and its flags for each seed. One that has too large a join is drawn again.
    pub fn random_statements(&self, seeds: &[u64], body: Body) -> Vec<(String, &'static str)> {
        let views = NAMES.map(|it| format!("CREATE TABLE {it} AS FROM '{it}/*.parquet';")).concat();
        let mut writers = Vec::from_iter(seeds.iter().map(|&seed| Writer::new(seed)));
        let mut drawn = Vec::from_iter(writers.iter_mut().map(|it| it.statement(body)));
        // Starting DuckDB takes longer than a probe, so each round has one of every statement.
        while writers.iter().any(|it| !it.unsized_joins.is_empty()) {
            let open = writers.iter_mut().zip(&mut drawn);
            let mut open = Vec::from_iter(open.filter(|it| !it.0.unsized_joins.is_empty()));
            let mut probes = vec![format!(
                "SET threads = 1; SET memory_limit = '500MB'; SET temp_directory = ''; SET disabled_optimizers = 'join_order'; {views}"
            )];
            probes.extend(open.iter_mut().map(|it| it.0.unsized_joins.remove(0)));
            let answers = CHECKER.try_each(&self.path(""), &probes).unwrap();
            for ((writer, statement), answer) in open.into_iter().zip(&answers[1..]) {
                if answer.is_empty() {
                    *statement = writer.statement(body);
                }
            }
        }
        drawn
    }
}

/// Writes one kind of statement, without its `WITH`.
pub type Body = fn(&mut Writer) -> String;

/// Every query has the columns `k` and `j`, which are integers, the text `t`, the float `f`, a number `m` of any
/// type, and a date or timestamp `d`.
pub struct Writer {
    seed: u64,
    pub rng: StdRng,
    /// The `WITH` that defines `w`, or nothing.
    with: String,
    /// For each join, from the innermost, a query that has a row unless it is too large.
    unsized_joins: Vec<String>,
}

/// A relation in a `FROM`.
#[derive(Clone, Copy)]
struct Alias {
    name: &'static str,
    /// Whether it also has `g`, `s` and `l`.
    is_wide: bool,
}

impl Writer {
    fn new(seed: u64) -> Writer {
        Writer {
            seed,
            rng: StdRng::seed_from_u64(seed),
            with: String::new(),
            unsized_joins: Vec::new(),
        }
    }

    fn statement(&mut self, body: Body) -> (String, &'static str) {
        (self.with, self.unsized_joins) = Default::default();
        let body = body(self);
        (
            format!("/* LAZYJOIN_SEED={} */ {} {body}", self.seed, self.with),
            self.pick(&["", "--lookup-size 0", "--lookup-size 20KiB"]),
        )
    }

    pub fn relational_statement(&mut self) -> String {
        let (kind, depth) = (self.rng.random_range(0..10), self.rng.random_range(0..3));
        match kind {
            // Whichever rows `w` has, two copies of a query must agree with each other.
            0 => {
                self.with = format!("WITH w AS MATERIALIZED ({})", self.pick(&OPEN));
                let query = self.reader_of_with(depth / 2);
                format!("({query}) EXCEPT ({query})")
            }
            1 | 2 => {
                self.with = format!("WITH w AS ({})", self.query(0).0);
                let (query, columns) = (self.reader_of_with(depth / 2), "SELECT k, j, t, f, m, d");
                format!(
                    "{columns} FROM ({query}) UNION ALL {columns} FROM w WHERE {}",
                    self.test(&[Alias { name: "w", is_wide: false }])
                )
            }
            3 => format!(
                "SELECT j, sum(abs(f) / 7) AS f, avg(f) AS mean, count(DISTINCT m) AS m, max(d) AS d FROM ({}) GROUP BY j",
                self.query(depth / 2).0
            ),
            _ => self.query(depth).0,
        }
    }

    fn reader_of_with(&mut self, depth: u32) -> String {
        let earlier_joins = self.unsized_joins.len();
        loop {
            match self.query(depth).0 {
                query if query.contains(" w ") => return query,
                _ => self.unsized_joins.truncate(earlier_joins),
            }
        }
    }

    fn relation(&mut self, name: &'static str, depth: u32) -> (String, Alias) {
        let (text, is_wide) = match self.rng.random_range(0..=depth.min(1)) {
            0 if !self.with.is_empty() && self.rng.random_bool(0.5) => ("w".into(), false),
            0 => (
                self.pick(&["a", "a", "a", "a", "b", "b", "b", "b", "c", "c", "c", "e"]).into(),
                true,
            ),
            _ => {
                let (query, is_wide) = self.query(depth - 1);
                (format!("({query})"), is_wide)
            }
        };
        (format!("{text} AS {name}"), Alias { name, is_wide })
    }

    /// Also returns whether it [is wide](Alias::is_wide).
    pub fn query(&mut self, depth: u32) -> (String, bool) {
        let (from, aliases) = self.from(depth);
        let [k, j] = [(); 2].map(|()| self.integer(&aliases));
        let f = self.column(&aliases, &["@.f", "@.f", "@.f * 2", "coalesce(@.f, 0)"]);
        let (t, m, d) = (self.text(&aliases), self.number(&aliases), self.time(&aliases));
        let rest = format!("{t} AS t, {f} AS f, {m} AS m, {d} AS d");
        let all = format!("{k} AS k, {j} AS j, {rest}");
        let more =
            self.of_wide(&aliases, &[", @.g, @.s, @.l"]).filter(|_| self.rng.random_bool(0.4));
        let (is_wide, more) = (more.is_some(), more.unwrap_or_default());
        let order = [&f, &t, &j, &k, &m, &d]
            .map(|it| format!("{it}{}", self.pick(&["", " DESC", " NULLS FIRST"])));
        let (tied, order) = (order[0].clone(), order.join(", "));
        let within = [
            k.clone(),
            k.clone(),
            format!("{k}, {j}"),
            t.clone(),
            f.clone(),
            m.clone(),
            format!("{d}{more}"),
        ];
        let within = within.choose(&mut self.rng).unwrap();
        let number = format!("row_number() OVER (PARTITION BY {within} ORDER BY {order})");
        let chosen = self.pick(&["= 1", "= 1", "<= 3", "= 2", "> 2"]);
        // Rows that tie differ only in what is not selected.
        let of_ties = format!("'x' AS t, {f} AS f, {f} AS m, DATE '2027-01-05' AS d");
        match self.rng.random_range(0..16) {
            0 => (format!("SELECT DISTINCT {all}{more} {from}"), is_wide),
            1 | 2 => (format!("SELECT {all} {from} QUALIFY {number} {chosen}"), false),
            3 => (format!("SELECT {k} AS k, {number} AS j, {rest} {from}"), false),
            4 => (format!("(SELECT {all} {from} ORDER BY {order} LIMIT 50 OFFSET 2)"), false),
            5 | 6 => {
                let operator =
                    self.pick(&["UNION ALL", "UNION ALL", "UNION", "EXCEPT", "INTERSECT"]);
                let (other, alias) = self.relation("u", depth);
                let is_wide = is_wide && alias.is_wide;
                let (ours, theirs) = if is_wide { (&*more, ", g, s, l") } else { ("", "") };
                (
                    format!(
                        "SELECT {all}{ours} {from} {operator} SELECT k, j, t, f, m, d{theirs} FROM {other}"
                    ),
                    is_wide,
                )
            }
            7..=10 => {
                let [k, j] = [(k, 0.8), (j, 0.2)].map(|(it, chance)| {
                    if self.rng.random_bool(chance) { it } else { self.total(&aliases) }
                });
                let [t, m, d] = [t, m, d]
                    .map(|it| format!("{}({it})", self.pick(&["", "min", "min", "max", "max"])));
                let (sum, having) =
                    (self.pick(&["sum", "min"]), self.pick(&["", "", " HAVING count(*) > 1"]));
                let all =
                    format!("{k} AS k, {j} AS j, {t} AS t, {sum}({f}) AS f, {m} AS m, {d} AS d");
                (format!("SELECT {all}{more} {from} GROUP BY ALL{having}"), is_wide)
            }
            11 => {
                let number = format!("row_number() OVER (PARTITION BY {k} ORDER BY {tied})");
                (
                    format!(
                        "SELECT {k} AS k, {number} AS j, {of_ties} {from} QUALIFY {number} {chosen}"
                    ),
                    false,
                )
            }
            12 => (
                format!(
                    "(SELECT floor({f})::BIGINT AS k, 7 AS j, {of_ties} {from} ORDER BY {tied} LIMIT 70)"
                ),
                false,
            ),
            _ => (format!("SELECT {all}{more} {from}"), is_wide),
        }
    }

    /// `FROM` and `WHERE`, and the aliases that they make.
    fn from(&mut self, depth: u32) -> (String, Vec<Alias>) {
        let (mut text, aliases) = self.joins(depth);
        let tables = text.clone();
        for word in
            ["WHERE", "AND"].into_iter().take(self.rng.random_range(0..5usize).saturating_sub(2))
        {
            text += &format!(" {word} {}", self.filter(&tables, &aliases, depth));
        }
        (text, aliases)
    }

    fn joins(&mut self, depth: u32) -> (String, Vec<Alias>) {
        let (first, alias) = self.relation("p", depth);
        let (mut text, mut aliases) = (format!("FROM {first}"), vec![alias]);
        for name in
            ["q", "r", "v"].into_iter().take(*[0, 0, 1, 1, 2, 2, 3].choose(&mut self.rng).unwrap())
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
            let (right, alias, on) = match how.starts_with("ASOF") {
                true => {
                    let (key, near, sign) = (
                        self.integer(&aliases),
                        self.integer(&aliases),
                        self.pick(&["<", "<=", ">", ">="]),
                    );
                    (
                        format!("{} AS {name}", self.pick(&["a", "b"])),
                        Alias { name, is_wide: true },
                        format!("{key} = {name}.k AND {near} * 9 {sign} {name}.id"),
                    )
                }
                false => {
                    let (right, alias) = self.relation(name, depth);
                    let on = self.matching(&format!("{text} JOIN {right}"), &aliases, alias);
                    (right, alias, on)
                }
            };
            text += &format!(" {how} JOIN {right} ON {on}");
            self.limit_rows(&text, ROWS_MAX);
            aliases.extend(Some(alias).filter(|_| !["SEMI", "ANTI"].contains(&how)));
        }
        (text, aliases)
    }

    fn limit_rows(&mut self, from: &str, most: usize) {
        let with = &self.with;
        self.unsized_joins.push(format!(
            "{with} SELECT 1 FROM (SELECT 1 {from} LIMIT {most}) HAVING count(*) < {most}"
        ));
    }

    /// A condition for the `join`.
    fn matching(&mut self, join: &str, left: &[Alias], alias: Alias) -> String {
        let (right, equals) = (alias.name, self.pick(&["=", "=", "=", "IS NOT DISTINCT FROM"]));
        let (k, j, t) = (self.column(left, &["@.k"]), self.column(left, &["@.j"]), self.text(left));
        let key = match self.rng.random_range(0..18) {
            0 => format!("{k} IS NOT DISTINCT FROM {right}.k"),
            1 => format!("{} = {}", self.integer(&[alias]), self.integer(left)),
            2 => format!("{j} = {right}.j AND {t} = {right}.t"),
            3 => format!("{j} = {right}.k"),
            4 => format!("{} = {right}.f", self.column(left, &["@.f"])),
            5..=7 => format!("{} {equals} {}", self.number(left), self.number(&[alias])),
            8 => {
                format!("{} {equals} {} AND {j} = {right}.j", self.time(left), self.time(&[alias]))
            }
            9..=11
                if alias.is_wide
                    && let Some(left) = self.of_wide(left, &["@"]) =>
            {
                format!("{left}.{0} {equals} {right}.{0}", self.pick(&["g", "s", "s", "l"]))
            }
            _ => format!("{k} = {right}.k"),
        };
        self.limit_rows(&format!("{join} ON {key}"), PAIRS_MAX);
        match self.rng.random_range(0..9) {
            0 => format!("{key} AND {j} {} {right}.j", self.pick(&["<", ">=", "<>"])),
            1 => format!("{key} AND {}", self.test(&[left, &[alias]].concat())),
            2 => format!("{key} AND {}", self.test(&[alias])),
            _ => key,
        }
    }

    fn filter(&mut self, tables: &str, aliases: &[Alias], depth: u32) -> String {
        let (test, not, subject) =
            (self.test(aliases), self.pick(&["", "NOT "]), self.integer(aliases));
        if self.rng.random_bool(0.55) {
            return test;
        }
        let (other, z) = self.relation("z", depth.min(1));
        let join = format!("{tables} JOIN {other}");
        let (other, own) = (format!("FROM {other}"), self.test(&[z]));
        let correlated = format!("{other} WHERE z.k = {}", self.integer(aliases));
        match self.rng.random_range(0..9) {
            0 | 1 => {
                format!("{not}EXISTS (SELECT 1 {other} WHERE {})", self.matching(&join, aliases, z))
            }
            2 => format!("{subject} {not}IN (SELECT z.k {other} WHERE {own})"),
            3 => format!("{subject} {not}IN (SELECT z.j {correlated})"),
            4 => format!("({test} OR {subject} {not}IN (SELECT z.j {other} WHERE {own}))"),
            5 => format!("{subject} < (SELECT {} {other})", self.total(&[z])),
            6 => format!(
                "{} {not}IN (SELECT {} {other} WHERE {own})",
                self.number(aliases),
                self.number(&[z])
            ),
            7 => format!(
                "{} = (SELECT max(z.f) {other}) AND {subject} * 2 > 5",
                self.column(aliases, &["@.f"])
            ),
            _ => format!("{subject} >= (SELECT {} {correlated})", self.total(&[z])),
        }
    }

    fn test(&mut self, aliases: &[Alias]) -> String {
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
            // The planner takes these to need guards.
            "@.k % nullif(@.j, 0) < 9",
            "@.j::INTEGER + 1 > 4",
        ];
        let [first, second] = [(); 2].map(|()| self.column(aliases, &tests));
        if self.rng.random_bool(0.25) { format!("({first} OR NOT {second})") } else { first }
    }

    fn total(&mut self, aliases: &[Alias]) -> String {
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

    fn integer(&mut self, aliases: &[Alias]) -> String {
        self.column(aliases, &["@.k", "@.k", "@.k", "@.j", "@.j", "@.k % 10", "coalesce(@.j, 7)"])
    }

    fn text(&mut self, aliases: &[Alias]) -> String {
        self.column(aliases, &["@.t", "@.t", "@.t", "lower(@.t)", "coalesce(@.t, 'none')"])
    }

    fn number(&mut self, aliases: &[Alias]) -> String {
        let numbers = [
            "@.m",
            "@.m",
            "@.m",
            "@.m",
            "@.k",
            "@.f",
            "TRY_CAST(@.k AS UBIGINT)",
            "TRY_CAST(@.j AS TINYINT)",
        ];
        let odd = self.of_wide(aliases, &["@.g"]).filter(|_| self.rng.random_bool(0.15));
        odd.unwrap_or_else(|| self.column(aliases, &numbers))
    }

    fn time(&mut self, aliases: &[Alias]) -> String {
        self.column(aliases, &["@.d", "@.d", "@.d", "@.d::DATE"])
    }

    fn of_wide(&mut self, aliases: &[Alias], expressions: &[&'static str]) -> Option<String> {
        let wide = Vec::from_iter(aliases.iter().copied().filter(|it| it.is_wide));
        (!wide.is_empty()).then(|| self.column(&wide, expressions))
    }

    /// One of the expressions, with one of the aliases for its `@`.
    fn column(&mut self, aliases: &[Alias], expressions: &[&'static str]) -> String {
        self.pick(expressions).replace('@', aliases.choose(&mut self.rng).unwrap().name)
    }

    pub fn pick(&mut self, choices: &[&'static str]) -> &'static str {
        choices.choose(&mut self.rng).unwrap()
    }
}
