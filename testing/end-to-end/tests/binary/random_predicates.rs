//! Random SQL over the columns of the random tables. None of it can overflow or fail.

use arrow_schema::DataType::{self, *};
use arrow_schema::Schema;
use rand::prelude::*;

const COMPARISONS: [&str; 8] =
    ["=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"];

pub fn predicate(rng: &mut StdRng, table: &Schema) -> String {
    let depth = rng.random_range(0..3);
    Writer { rng, table }.condition(depth)
}

struct Writer<'a> {
    rng: &'a mut StdRng,
    table: &'a Schema,
}

impl Writer<'_> {
    fn condition(&mut self, depth: u32) -> String {
        if depth == 0 {
            return self.test();
        }
        let [a, b, c] = [(); 3].map(|()| self.condition(depth - 1));
        match self.rng.random_range(0..8) {
            0 | 1 => format!("({a} AND {b})"),
            2 | 3 => format!("({a} OR {b})"),
            4 => format!("NOT ({a} {} {b})", self.pick(&["AND", "OR"])),
            5 => format!("(({a}) IS {})", self.pick(&["NULL", "NOT TRUE", "FALSE", "NOT NULL"])),
            6 => format!("coalesce({a}, {b})"),
            _ => format!("CASE WHEN {a} THEN {b} ELSE {c} END"),
        }
    }

    fn test(&mut self) -> String {
        let field = self.table.fields().choose(self.rng).unwrap();
        let (column, not) = (format!("\"{}\"", field.name()), self.pick(&["", "NOT "]));
        let kind = match field.data_type() {
            Dictionary(_, values) => values,
            plain => plain,
        };
        let literals = [(); 3].map(|()| self.literal(kind));
        let ([Some(a), Some(b), Some(c)], 1..) = (literals, self.rng.random_range(0..8)) else {
            return format!("{column} IS {not}NULL");
        };
        let comparison = self.pick(&COMPARISONS);
        match self.rng.random_range(0..7) {
            0 => format!("{column} {not}BETWEEN {a} AND {b}"),
            1 => format!("{column} {not}IN ({a}, {b}, {c}{})", self.pick(&["", "", ", NULL"])),
            2 => format!("({a} {comparison} {column})"),
            3 | 4 if kind.is_string() => match self.rng.random_range(0..3) {
                0 => format!("{column} {not}LIKE '{}'", self.pick(&["a%", "%1", "_n_ %", "%1_%"])),
                1 => format!("(length({column}) {comparison} 5)"),
                _ => format!("(substring(upper({column}), 2, 2) {comparison} 'NÏ')"),
            },
            3 | 4 if kind.is_numeric() && !kind.is_floating() => {
                let operator = self.pick(&["+ 3", "* -2", "- 0.5", "/ 4"]);
                format!("(CAST({column} % 7 AS BIGINT) {operator} {comparison} 1)")
            }
            3 if kind.is_temporal() => format!("(year({column}) {comparison} 1970)"),
            _ => format!("({column} {comparison} {a})"),
        }
    }

    /// Near the values that such a column has. `None` if it can only be asked for nulls.
    fn literal(&mut self, kind: &DataType) -> Option<String> {
        let reach = *[3, 50, 5000].choose(self.rng).unwrap();
        let id: i64 = self.rng.random_range(0..reach);
        let prefix = ["", "ünï ", "a prefix longer than a view "][id as usize % 3];
        Some(match kind {
            Boolean => self.pick(&["TRUE", "FALSE"]).into(),
            Float32 | Float64 if id < 3 => {
                self.pick(&["0", "CAST('NaN' AS DOUBLE)", "CAST('inf' AS DOUBLE)"]).into()
            }
            Float32 | Float64 => format!("{}.5", id / 7),
            _ if kind.is_numeric() && id < 3 => self.pick(&["-1", "255", "4294967295"]).into(),
            _ if kind.is_numeric() => format!("{}{}", id - 20, self.pick(&["", "", ".5"])),
            _ if kind.is_string() => format!("'{prefix}{id}'"),
            Date32 => format!("(DATE '1969-12-12' + {id})"),
            Timestamp(..) if id < 3 => "DATE '1970-01-01'".into(),
            Timestamp(..) => {
                format!("TIMESTAMP '1970-01-01 00:00:00.{}{id:04}'", self.pick(&["", "00"]))
            }
            _ => return None,
        })
    }

    fn pick(&mut self, choices: &[&'static str]) -> &'static str {
        choices.choose(self.rng).unwrap()
    }
}
