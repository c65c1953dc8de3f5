//! Writes random statements whose joins the planner reorders, splits or thins.

use rand::prelude::*;

use crate::random_statements::Writer;

const KEYS: [&str; 9] = [
    "@.k = #.k",
    "@.id = #.k",
    "@.k = #.id",
    "@.j = #.id",
    "@.id + 1 = #.id",
    "@.m = #.m",
    "@.j = #.j AND @.t = #.t",
    "@.g = #.g AND @.d = #.d",
    "@.d = #.d AND @.k = #.k",
];
/// Each of these matches a row with dozens or hundreds.
const COARSE_KEYS: [&str; 7] = [
    "@.j = #.j",
    "@.j = #.j",
    "@.t = #.t",
    "@.d = #.d",
    "@.j % 20 = #.j",
    "@.j IS NOT DISTINCT FROM #.j",
    "@.f = #.f",
];
const TESTS: [&str; 5] =
    ["@.j < #.j", "@.t LIKE 'x%'", "#.f > 2", "(@.k IS NULL OR #.j <> 3)", "@.id <> #.id"];

impl Writer {
    pub fn hard_join(&mut self) -> String {
        match self.rng.random_range(0..10) {
            0 | 1 => self.cycle_of_joins(),
            2..=5 => self.join_by_or(),
            6 => self.limited_pairs(false),
            _ => self.grouped_pairs(false),
        }
    }

    pub fn reduced_join_by_or(&mut self) -> String {
        match self.rng.random_range(0..6) {
            0 => self.limited_pairs(true),
            1 => {
                format!("SELECT p.j * q.j AS n {} ORDER BY n DESC LIMIT 30", self.many_pairs(true))
            }
            _ => self.grouped_pairs(true),
        }
    }

    /// The two largest tables share only a coarse key, and the others lie between them.
    fn cycle_of_joins(&mut self) -> String {
        let mut tables = vec![self.table("p"), self.table("q"), self.table("r")];
        let mut tests = vec![
            self.between(&COARSE_KEYS, "p", "q"),
            self.between(&KEYS[1..5], "p", "r"),
            self.between(&KEYS[1..5], "r", "q"),
            self.between(&TESTS, "p", "r"),
        ];
        tests.truncate(self.rng.random_range(3..5));
        if self.rng.random_bool(0.5) {
            tables.push(self.table("v"));
            let to = self.pick(&["p", "q", "r"]);
            tests.push(format!("{to}.k = v.id AND v.j < {}", self.rng.random_range(0..40)));
        }
        tables.shuffle(&mut self.rng);
        tests.shuffle(&mut self.rng);
        let (tables, tests) = (tables.join(", "), tests.join(" AND "));
        format!("SELECT p.id, q.id AS q, r.id AS r, q.t FROM {tables} WHERE {tests}")
    }

    fn join_by_or(&mut self) -> String {
        let branches = Vec::from_iter((0..self.rng.random_range(1..4)).map(|_| self.branch()));
        let mut on = format!("({})", branches.join(" OR "));
        match self.rng.random_range(0..6) {
            0 => on += &format!(" AND {}", self.between(&TESTS, "p", "q")),
            1 => on += " AND p.j % 3 = q.j % 3",
            _ => {}
        }
        let (left, right) = (self.table("p"), self.table("q"));
        let (own, other) = ("p.id, p.t, p.s, p.g, p.d", "q.id AS q, q.l, q.m, q.d AS e");
        match self
            .pick(&["", "LEFT", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI", "WHERE", "NOT", "ON"])
        {
            "WHERE" => format!("SELECT {own}, {other} FROM {left}, {right} WHERE {on}"),
            "NOT" => format!("SELECT {own} FROM {left} WHERE NOT EXISTS (FROM {right} WHERE {on})"),
            // As a value, the test must still be null where just one side is.
            "ON" => format!("SELECT p.id, {on} AS test FROM {left} JOIN {right} ON p.id = q.id"),
            how @ ("SEMI" | "ANTI") => {
                format!("SELECT {own} FROM {left} {how} JOIN {right} ON {on}")
            }
            how => format!("SELECT {own}, {other} FROM {left} {how} JOIN {right} ON {on}"),
        }
    }

    fn branch(&mut self) -> String {
        let null_safe = [
            "@.k = #.k OR (@.k IS NULL AND #.k IS NULL)",
            "(#.m IS NULL AND @.m IS NULL) OR @.m = #.m",
            "(@.g = #.g OR @.g IS NULL AND #.g IS NULL) AND @.j = #.j",
            // These only look null-safe.
            "@.k = #.k OR (@.k IS NULL AND #.j IS NULL)",
            "@.k = #.k OR (@.k IS NULL AND #.k IS NULL AND @.j = 3)",
        ];
        let key = match self.rng.random_bool(0.3) {
            true => self.between(&null_safe, "p", "q"),
            false => self.between(&KEYS, "p", "q"),
        };
        match self.rng.random_bool(0.25) {
            true => format!("(({key}) AND {})", self.between(&TESTS, "p", "q")),
            false => format!("({key})"),
        }
    }

    /// Which rows the limit takes is open, but each must be a row of the join.
    fn limited_pairs(&mut self, has_or: bool) -> String {
        let (pairs, rows) = (self.many_pairs(has_or), self.pick(&["1", "7", "15", "2000"]));
        let pairs = format!("SELECT p.id AS p, q.id AS q {pairs}");
        format!(
            "SELECT count(*) AS n FROM ({pairs} LIMIT {rows}) AS x SEMI JOIN ({pairs}) AS y \
             ON x.p IS NOT DISTINCT FROM y.p AND x.q IS NOT DISTINCT FROM y.q"
        )
    }

    fn grouped_pairs(&mut self, has_or: bool) -> String {
        let groups =
            ["q.t", "q.id", "p.j", "q.d, q.k", "q.j + p.j AS j", "1 / q.g AS g", "1 AS one"];
        let totals = [
            "count(*)",
            "count(*)",
            "count(@.t)",
            "sum(@.k)",
            "sum(@.f * 2)",
            "sum(@.j * 2)",
            "avg(@.m)",
            "min(@.t)",
            "max(@.d)",
            "count(DISTINCT @.j)",
            "count(*) FILTER (WHERE @.f > 0)",
            "bool_or(@.k = 7)",
            "bit_or(@.j % 2)",
            "bit_xor(@.j)",
        ];
        let mut items = vec![self.pick(&groups).to_owned()];
        for at in 0..self.rng.random_range(0..4) {
            let table = self.pick(&["p", "p", "p", "q"]);
            items.push(format!("{} AS v{at}", self.pick(&totals).replace('@', table)));
        }
        let (items, pairs) = (items.join(", "), self.many_pairs(has_or));
        format!("SELECT DISTINCT {items} {pairs} GROUP BY ALL")
    }

    fn many_pairs(&mut self, has_or: bool) -> String {
        let how = self.pick(&["", "", "", "LEFT", "RIGHT", "FULL"]);
        let (right, mut key) = (self.table("q"), self.between(&COARSE_KEYS, "p", "q"));
        if has_or {
            key = format!("({key} OR {})", self.branch());
        }
        let more = match self.rng.random_range(0..8) {
            0 => format!(" AND {}", self.between(&TESTS, "p", "q")),
            1 => format!(" WHERE {}", self.between(&TESTS, "p", "q")),
            2 => " LEFT JOIN c ON c.id = q.k".into(),
            _ => String::new(),
        };
        format!("FROM a AS p {how} JOIN {right} ON {key}{more}")
    }

    fn table(&mut self, name: &str) -> String {
        let tables = [
            "a",
            "a",
            "b",
            "b",
            "(FROM a WHERE id % 3 = 1)",
            "(FROM b UNION ALL FROM b WHERE j < 9)",
            "(FROM a QUALIFY row_number() OVER (PARTITION BY k ORDER BY id) <= 3)",
            "(FROM b WHERE id < 0)",
        ];
        format!("{} AS {name}", self.pick(&tables))
    }

    fn between(&mut self, tests: &[&'static str], one: &str, other: &str) -> String {
        self.pick(tests).replace('@', one).replace('#', other)
    }
}
