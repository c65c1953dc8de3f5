//! Writes random statements that the engine answers with less than all the work: several distinct aggregates in
//! one shuffle, a `LIMIT` that ends its input, and a selective join that is moved to the front.

use rand::prelude::*;

use crate::random_statements::Writer;

const DISTINCT: [&str; 11] = [
    "count(DISTINCT k)",
    "count(DISTINCT j)",
    "count(DISTINCT t)",
    "count(DISTINCT d)",
    "count(DISTINCT m)",
    "count(DISTINCT (j, t))",
    "count(DISTINCT k % 5)",
    "sum(DISTINCT j)",
    "avg(DISTINCT k)",
    "max(DISTINCT t)",
    "bit_xor(DISTINCT j)",
];
const OTHERS: [&str; 6] =
    ["count(*)", "count(t)", "sum(j)", "min(t)", "arg_max(j % 4, j)", "median(j)"];
const FILTERS: [&str; 5] = ["", "", "", " FILTER (WHERE f > 0)", " FILTER (WHERE t LIKE 'x1%')"];

impl Writer {
    pub fn shortcut(&mut self) -> String {
        match self.rng.random_range(0..5) {
            0 => self.selective_star(),
            1 | 2 => {
                let depth = self.rng.random_range(0..2);
                let rows = format!("({})", self.query(depth).0);
                self.distinct_aggregates(&rows)
            }
            _ => self.limited_rows(),
        }
    }

    /// `rows` has the columns of every query.
    pub fn distinct_aggregates(&mut self, rows: &str) -> String {
        let mut calls =
            Vec::from_iter((0..self.rng.random_range(2..5)).map(|_| self.pick(&DISTINCT)));
        calls.extend((0..self.rng.random_range(0..3)).map(|_| self.pick(&OTHERS)));
        calls.shuffle(&mut self.rng);
        let call = |(at, it)| format!("{it}{} AS v{at}", self.pick(&FILTERS));
        let calls = Vec::from_iter(calls.into_iter().enumerate().map(call)).join(", ");
        let (shown, groups) = *[
            ("", ""),
            ("k,", "GROUP BY k"),
            ("j,", "GROUP BY j"),
            ("k, d,", "GROUP BY k, d"),
            ("j, d,", "GROUP BY ROLLUP (j, d)"),
        ]
        .choose(&mut self.rng)
        .unwrap();
        let filter = self.pick(&["", "", "", "", "WHERE k < 0"]);
        format!("SELECT {shown} {calls} FROM {rows} {filter} {groups}")
    }

    /// Which rows the limit takes is open, but there must be so many, and none more often than without it.
    fn limited_rows(&mut self) -> String {
        let rows = match self.rng.random_range(0..6) {
            0 => "SELECT k, j, t FROM a WHERE f > 0".into(),
            1 => {
                "SELECT k, count(*) AS j, max(t) AS t FROM a JOIN b USING (k, t) GROUP BY k".into()
            }
            2 => "SELECT k, rank() OVER (ORDER BY id) AS j, t FROM a".into(),
            3 => "SELECT k, j, t FROM a QUALIFY row_number() OVER (ORDER BY id DESC) <= 900".into(),
            _ => {
                let depth = self.rng.random_range(0..2);
                let query = self.query(depth).0;
                // A limit that would inherit an order is refused.
                let groups = if query.contains("LIMIT") { "GROUP BY k, j, t" } else { "" };
                format!("SELECT k, j, t FROM ({query}) {groups}")
            }
        };
        let limit = self.pick(&["1", "7", "7 OFFSET 40", "800", "2500", "100000"]);
        let counted = |rows: &str| format!("(SELECT *, count(*) AS n FROM ({rows}) GROUP BY ALL)");
        format!(
            "SELECT sum(x.n) AS taken, count(*) FILTER (x.n <= y.n) = count(*) AS are_among_all FROM {} AS x LEFT JOIN {} AS y \
             ON x.k IS NOT DISTINCT FROM y.k AND x.j IS NOT DISTINCT FROM y.j AND x.t IS NOT DISTINCT FROM y.t",
            counted(&format!("FROM ({rows}) LIMIT {limit}")),
            counted(&rows)
        )
    }

    fn selective_star(&mut self) -> String {
        let (mut tables, mut tests) = (vec!["a AS p".to_owned()], Vec::new());
        for name in ["q", "r", "v"] {
            tables.push(format!("{} AS {name}", self.pick(&["a", "b", "b", "c"])));
            let key = self.pick(&["p.k", "p.j", "p.id", "p.id % 100"]);
            let filter =
                self.pick(&["true", "@.id % 9 = 7", "@.j < 4", "@.t LIKE 'x1%'", "@.f > -5"]);
            tests.push(format!("{key} = {name}.id AND {}", filter.replace('@', name)));
        }
        tables.shuffle(&mut self.rng);
        let (tables, tests) = (tables.join(", "), tests.join(" AND "));
        format!(
            "SELECT q.j, count(*) AS n, sum(r.k) AS k, max(v.t) AS t FROM {tables} WHERE {tests} GROUP BY q.j"
        )
    }
}
