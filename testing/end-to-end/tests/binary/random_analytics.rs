//! Writes random statements with windows, grouping sets, sorted aggregates and generated rows, whose rows are
//! determined.

use rand::prelude::*;

use crate::random_statements::Writer;

/// Their values do not depend on the order of the rows that they read.
const AGGREGATES: [&str; 22] = [
    "count(*)",
    "count(t)",
    "count_if(j > 9)",
    "sum(j)",
    "sum(j)",
    "sum(f)",
    "sum((f * 100)::DECIMAL(24, 3))",
    "avg(k)",
    "avg(f)",
    "min(t)",
    "max(t)",
    "min(m)",
    "max(d)",
    "max(f)",
    "arg_max(j % 4, j)",
    "bool_and(j < 30)",
    "bool_or(k = 7)",
    "bit_or(j)",
    "bit_xor(k)",
    "var_pop(j)",
    "stddev(f)",
    "covar_pop(j, f)",
];
const DISTINCT: [&str; 4] =
    ["count(DISTINCT j)", "count(DISTINCT t)", "sum(DISTINCT j)", "count(DISTINCT (j, d))"];
/// They need the rows of a group in order. Where those tie, their values are equal.
const SORTED: [&str; 16] = [
    "median(j)",
    "median(f)",
    "median(t)",
    "median((f * 7)::DECIMAL(12, 2))",
    "quantile_cont(k, 0.95)",
    "quantile_cont(j, 0.07)",
    "quantile_cont((f * 7)::DECIMAL(30, 2), 0.3)",
    "quantile_disc(j, 0.28)",
    "quantile_disc(d, 1)",
    "percentile_cont(0.9) WITHIN GROUP (ORDER BY f DESC)",
    "percentile_disc(0.25) WITHIN GROUP (ORDER BY t DESC)",
    "string_agg(t, '>' ORDER BY f DESC, t)",
    "string_agg(DISTINCT j ORDER BY j DESC)",
    "list(j ORDER BY d NULLS FIRST, j)",
    "list(DISTINCT t ORDER BY t)",
    "array_agg(d ORDER BY d DESC)",
];
const FILTERS: [&str; 5] = ["", "", "", " FILTER (WHERE f > 0)", " FILTER (WHERE t LIKE 'x1%')"];
const PARTITIONS: [&str; 8] = ["", "k", "k", "k", "j", "k, j", "t", "d, j % 2"];
const DIRECTIONS: [&str; 5] = ["", "", " DESC", " NULLS FIRST", " DESC NULLS FIRST"];

impl Writer {
    pub fn analytic_statement(&mut self) -> String {
        let depth = self.rng.random_range(0..4u32).saturating_sub(2);
        let rows = format!("({})", self.query(depth).0);
        self.analysis_of(&rows)
    }

    /// `rows` has the columns of every query.
    pub fn analysis_of(&mut self, rows: &str) -> String {
        match self.rng.random_range(0..15) {
            0..=5 => self.windows(rows),
            7..=9 => self.sorted_aggregates(rows),
            10 | 11 => self.generated_rows(rows),
            6 => {
                let groups = "k, j, max(t) AS t, sum(f) AS f, count(*) AS m, min(d) AS d";
                let sets = self.pick(&["k, j", "ROLLUP (k, j)"]);
                self.windows(&format!("(SELECT {groups} FROM {rows} GROUP BY {sets})"))
            }
            _ => self.grouping_sets(rows),
        }
    }

    fn windows(&mut self, rows: &str) -> String {
        // Rows that tie in it are alike. It has one use, since two sorts could put those in different orders.
        let mut total = ["k", "j", "t", "f", "m", "d"];
        total.shuffle(&mut self.rng);
        let total = total.map(|it| format!("{it}{}", self.pick(&DIRECTIONS))).join(", ");
        let (within, mut calls) = (self.partition(), Vec::new());
        for at in 0..self.rng.random_range(1..5) {
            let call =
                if self.rng.random() { self.call_by_rows() } else { self.call_by_peers(&within) };
            calls.push(format!("{call} AS w{at}"));
        }
        let qualify = self.pick(&[
            "",
            "",
            "",
            "",
            "QUALIFY w0 IS NOT NULL",
            "QUALIFY row_number() OVER total <= 2",
            "QUALIFY rank() OVER (PARTITION BY j ORDER BY f DESC) <= 3",
        ]);
        let filter = self.pick(&["", "", "", "WHERE k < 50", "WHERE j = 3 AND w0 IS NOT NULL"]);
        format!(
            "FROM (SELECT k, j, t, f, m, d, {} FROM {rows} WINDOW total AS ({within} ORDER BY {total}) {qualify}) {filter}",
            calls.join(", ")
        )
    }

    fn partition(&mut self) -> String {
        match self.pick(&PARTITIONS) {
            "" => String::new(),
            columns => format!("PARTITION BY {columns}"),
        }
    }

    /// A call that needs the order `total`.
    fn call_by_rows(&mut self) -> String {
        let (value, nulls) =
            (self.pick(&["j", "t", "m", "d", "f * 2"]), self.pick(&["", "", " IGNORE NULLS"]));
        let (shift, steps) =
            (self.pick(&["lag", "lead"]), self.pick(&["1", "1", "0", "2", "-3", "700"]));
        let distances = ["0", "1", "2", "6", "9", "40", "1500"];
        let frame = self.frame("ROWS", &distances);
        let framed = match self.rng.random_range(0..12) {
            0 => return "row_number() OVER total".into(),
            1 => {
                return format!(
                    "ntile({}) OVER total",
                    self.pick(&["1", "3", "7", "100", "99999"])
                );
            }
            2 => return format!("{shift}({value}{nulls}) OVER total"),
            3 => return format!("{shift}({value}, {steps}{nulls}) OVER total"),
            4 => {
                let (value, default) =
                    *[("j", "-1"), ("t", "'none'"), ("k", "j"), ("f", "0"), ("d", "d")]
                        .choose(&mut self.rng)
                        .unwrap();
                return format!("{shift}({value}, {steps}, {default}{nulls}) OVER total");
            }
            5 | 6 => format!("{}({value}{nulls})", self.pick(&["first_value", "last_value"])),
            7 => format!("nth_value({value}, {}{nulls})", self.pick(&["1", "2", "5", "300"])),
            _ => self.aggregate(&AGGREGATES),
        };
        format!("{framed} OVER (total {frame})")
    }

    /// A call that gives peers one value.
    fn call_by_peers(&mut self, usual: &str) -> String {
        let within = if self.rng.random_bool(0.6) { usual.into() } else { self.partition() };
        let keys: [(_, &[_]); 6] = [
            ("j", &["0", "1", "5", "2.5"]),
            ("k", &["1", "60"]),
            ("f", &["0", "0.25", "3"]),
            ("m * 1e0", &["1", "7.5"]),
            ("d", &["INTERVAL 1 DAY", "INTERVAL '36 hours'", "INTERVAL 6 DAYS"]),
            ("d::DATE", &["0", "3"]),
        ];
        let (key, distances) = *keys.choose(&mut self.rng).unwrap();
        let (direction, more) = (self.pick(&DIRECTIONS), self.pick(&["", "", ", t DESC"]));
        let (order, aggregate) =
            (format!("ORDER BY {key}{direction}"), self.aggregate(&AGGREGATES));
        let (call, rest) = match self.rng.random_range(0..10) {
            0 | 1 => {
                let rank = self.pick(&["rank()", "dense_rank()", "percent_rank()", "cume_dist()"]);
                (rank.into(), order + more)
            }
            2 | 3 => (aggregate, String::new()),
            4 => (aggregate, order + more),
            5 => (self.aggregate(&DISTINCT), if self.rng.random() { order } else { String::new() }),
            6 => (aggregate, format!("{order}{more} {}", self.frame("GROUPS", &["0", "1", "4"]))),
            _ => (aggregate, format!("{order} {}", self.frame("RANGE", distances))),
        };
        format!("{call} OVER ({within} {rest})")
    }

    fn frame(&mut self, unit: &str, distances: &[&'static str]) -> String {
        let edges = [
            "UNBOUNDED PRECEDING",
            "@ PRECEDING",
            "CURRENT ROW",
            "@ FOLLOWING",
            "UNBOUNDED FOLLOWING",
        ];
        let start = self.rng.random_range(0..4);
        let end = self.rng.random_range(start.max(1)..5);
        let [start, end] =
            [start, end].map(|it: usize| edges[it].replace('@', self.pick(distances)));
        format!("{unit} BETWEEN {start} AND {end}")
    }

    fn aggregate(&mut self, calls: &[&'static str]) -> String {
        format!("{}{}", self.pick(calls), self.pick(&FILTERS))
    }

    fn sorted_aggregates(&mut self, rows: &str) -> String {
        let [x, y] = [(); 2].map(|()| self.aggregate(&SORTED));
        let z =
            if self.rng.random() { self.aggregate(&DISTINCT) } else { self.aggregate(&AGGREGATES) };
        let groups = self.pick(&["", "k,", "k,", "j,", "k, j,", "t, d,"]);
        format!("SELECT {groups} {x} AS x, {y} AS y, {z} AS z FROM {rows} GROUP BY ALL")
    }

    fn generated_rows(&mut self, rows: &str) -> String {
        let (value, filter) = (self.pick(&["j", "t", "f", "d"]), self.pick(&FILTERS));
        let lists =
            format!("(SELECT k, list({value} ORDER BY t){filter} AS l FROM {rows} GROUP BY k)");
        let [start, stop] = [(); 2].map(|()| self.rng.random_range(0..30));
        let (series, step) =
            (self.pick(&["range", "generate_series"]), self.pick(&["1", "7", "-2"]));
        let unit = self.pick(&["days", "days", "hours", "months"]);
        let zone = self.pick(&[
            "'Europe/Oslo'",
            "'australia/lord_howe'",
            "if(j > 9, 'America/Sao_Paulo', 'Asia/Kathmandu')",
        ]);
        match self.rng.random_range(0..7) {
            0 => format!("SELECT k, unnest(l) AS v FROM {lists}"),
            1 => format!(
                "SELECT v, count(*) AS n FROM {lists}, unnest(l) AS u(v) WHERE k < 99 GROUP BY v"
            ),
            2 => format!(
                "SELECT i, k, t FROM {series}({start}, {stop}, {step}) AS s(i) LEFT JOIN {rows} ON j = i"
            ),
            3 => format!(
                "SELECT day, count(k) AS n FROM {series}(DATE '2026-12-24' + {start} % 5, DATE '2026-12-01' + {stop} * 4, \
                 INTERVAL '{step} {unit}') AS s(day) LEFT JOIN {rows} ON d = day GROUP BY day"
            ),
            4 => format!(
                "SELECT k, name FROM {rows} JOIN (VALUES ({start}, 'x'), (7, NULL), (NULL, 'y'), (7, 'z')) AS v(j, name) USING (j)"
            ),
            5 => format!(
                "SELECT k, moment, moment AT TIME ZONE {zone} AS instant, timezone({zone}, moment::TIMESTAMPTZ) AS clock \
                 FROM (SELECT k, j, d::TIMESTAMP + to_hours(k * 23) + to_minutes(j * 7) AS moment FROM {rows})"
            ),
            _ => format!(
                "SELECT k, doc ->> 't' AS t, doc ->> '$.l[#-1]' AS f, doc -> 'l' ->> 0 AS j, json_extract_string(doc, '$') AS whole \
                 FROM (SELECT k, '{{\"t\": \"' || t || '\", \"l\": [' || coalesce(j::TEXT, 'null') || ', ' || f || 'e1]}}' AS doc FROM {rows})"
            ),
        }
    }

    fn grouping_sets(&mut self, rows: &str) -> String {
        let mut groups = ["k", "j", "t", "d", "j % 3", "lower(t)"];
        groups.shuffle(&mut self.rng);
        let sets = self.pick(&[
            "ROLLUP (@a, @b, @c)",
            "ROLLUP ((@a, @b), @c)",
            "CUBE (@a, @b, @c)",
            "@a, CUBE (@b, @c)",
            "ROLLUP (@a), ROLLUP (@b, @c)",
            "GROUPING SETS ((@a, @b), (@c), ())",
            "GROUPING SETS (@a, @a, (@b, @c), (), ())",
            "ROLLUP (1, b), c",
        ]);
        let values = [(); 3].map(|()| match self.rng.random_range(0..4) {
            0 => self.aggregate(&DISTINCT),
            1 if self.rng.random() => self.aggregate(&SORTED),
            _ => self.aggregate(&AGGREGATES),
        });
        let more = self.pick(&[
            "grouping(@a)",
            "grouping(@c, @a, @b)",
            "rank() OVER (PARTITION BY grouping(@a) + grouping(@b) ORDER BY count(*) DESC)",
        ]);
        let filter = self.pick(&["", "", "", "WHERE k < 0", "WHERE false"]);
        let having = self.pick(&[
            "",
            "",
            "HAVING @a IS NULL",
            "HAVING count(*) <> 2",
            "HAVING grouping(@b) = 1",
        ]);
        let outer = self.pick(&["", "", "WHERE b IS NULL", "WHERE c IS NOT NULL"]);
        let [x, y, z] = values;
        let statement = format!(
            "FROM (SELECT @a AS a, @b AS b, @c AS c, {x} AS x, {y} AS y, {z} AS z, {more} AS more \
             FROM {rows} {filter} GROUP BY {sets} {having}) {outer}"
        );
        statement.replace("@a", groups[0]).replace("@b", groups[1]).replace("@c", groups[2])
    }
}
