//! Translates an expression of a Delta table, which is in Spark's dialect, into one with the same
//! meaning in DuckDB's. It knows only constructs whose meaning it can keep.

mod times;

use std::cell::Cell;

use arrow_schema::DataType;
use lazyjoin_model::{Layout, Scalar};
use lazyjoin_predicate::{Columns, Expression, excerpt};
use lazyjoin_rows::{SchemaError, column_types, scalar_text};
use sqlparser::ast::{
    BinaryOperator as Op, CastKind, CeilFloorKind, DateTimeField, Expr, FunctionArg,
    FunctionArgExpr, FunctionArguments, InTarget, UnaryOperator, Value,
};
use sqlparser::dialect::DatabricksDialect;
use sqlparser::parser::{Parser, ParserOptions};
use sqlparser::tokenizer::Token;

const TEXT_BYTES_MAX: usize = 8 << 10;
const DEPTH_MAX: usize = 48;
/// The parts of Spark's patterns for dates, and those of `strftime`.
const DATE_PARTS: [(&str, &str); 6] =
    [("yyyy", "%Y"), ("MM", "%m"), ("dd", "%d"), ("HH", "%H"), ("mm", "%M"), ("ss", "%S")];
/// Spark's names for each unit to which a time can be cut, DuckDB's first. A date can be cut to the first four.
const UNITS: [&[&str]; 10] = [
    &["year", "yyyy", "yy"],
    &["quarter"],
    &["month", "mm", "mon"],
    &["week"],
    &["day", "dd"],
    &["hour"],
    &["minute"],
    &["second"],
    &["millisecond"],
    &["microsecond"],
];
/// The spellings that both dialects read alike.
const INTEGER_TEXT: &str = "[+-]?[0-9]+";
const TIME_TEXT: &str = r"\d{4}-\d\d-\d\d([ T]([01]\d|2[0-3]):\d\d:\d\d(\.\d{1,6})?Z?)?";

/// An error is the part that cannot be translated.
type Result<T = String> = std::result::Result<T, String>;

pub(super) struct Translator {
    columns: Columns,
    time_millis: u64,
    uses_time: Cell<bool>,
    /// The name of the session's time zone.
    zone: String,
    uses_zone: Cell<bool>,
    depth: Cell<usize>,
}

pub(super) fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

impl Translator {
    pub fn new(
        table: &Layout,
        time_millis: u64,
        zone: &str,
    ) -> std::result::Result<Translator, SchemaError> {
        let types = column_types(&table.schema)?;
        let columns =
            Columns::new(&Vec::from_iter(types.iter().map(|it| (it.0.as_str(), it.1.clone()))));
        Ok(Translator {
            columns,
            time_millis,
            uses_time: false.into(),
            zone: zone.into(),
            uses_zone: false.into(),
            depth: 0.into(),
        })
    }

    /// The time that stands for `current_timestamp`, or zero if nothing has asked for it.
    pub fn used_time(&self) -> u64 {
        if self.uses_time.get() { self.time_millis } else { 0 }
    }

    /// Whether anything that was translated would have another meaning in another zone.
    pub fn uses_zone(&self) -> bool {
        self.uses_zone.get()
    }

    pub fn translate(&self, text: &str) -> Result {
        let parse = || {
            let parser = Parser::new(&DatabricksDialect {})
                .with_options(ParserOptions::new().with_unescape(false));
            let mut parser = parser.try_with_sql(text).ok()?;
            parser.parse_expr().ok().filter(|_| parser.peek_token() == Token::EOF)
        };
        let parsed = (text.len() <= TEXT_BYTES_MAX).then(parse).flatten();
        self.text(&parsed.ok_or_else(|| excerpt(text))?)
    }

    fn text(&self, expr: &Expr) -> Result {
        let depth = self.depth.replace(self.depth.get() + 1);
        let text = if depth < DEPTH_MAX { self.node(expr) } else { Ok(None) };
        self.depth.set(depth);
        // Some translations repeat an operand.
        let text = text?.filter(|it| it.len() <= 8 * TEXT_BYTES_MAX);
        text.map(|it| format!("({it})")).ok_or_else(|| excerpt(&expr.to_string()))
    }

    fn kind(&self, text: &str) -> DataType {
        Expression::bind(text, &self.columns).map_or(DataType::Null, |it| it.data_type().clone())
    }

    fn texts<'e>(&self, operands: impl IntoIterator<Item = &'e Expr>) -> Result<Vec<String>> {
        operands.into_iter().map(|it| self.text(it)).collect()
    }

    /// Operands that meet. Beside any other number a float becomes a double in Spark, and stays one in DuckDB.
    fn meeting<'e>(&self, operands: impl IntoIterator<Item = &'e Expr>) -> Result<Vec<String>> {
        let texts = self.meeting_times(self.texts(operands)?);
        let floats = Vec::from_iter(texts.iter().map(|it| self.kind(it) == DataType::Float32));
        let is_mixed = floats.contains(&false);
        let widened = |(text, is_float)| {
            if is_float && is_mixed { format!("CAST({text} AS DOUBLE)") } else { text }
        };
        Ok(texts.into_iter().zip(floats).map(widened).collect())
    }

    fn node(&self, expr: &Expr) -> Result<Option<String>> {
        let not = |negated: &bool| if *negated { "NOT " } else { "" };
        let infix = |left, op: &str, right| Result::Ok(self.meeting([left, right])?.join(op));
        Ok(Some(match expr {
            Expr::Nested(inner) => self.text(inner)?,
            Expr::Identifier(name) => match typed_number(&name.value) {
                Some(number) if name.quote_style.is_none() => number,
                _ => quoted(&name.value.replace("``", "`")),
            },
            Expr::CompoundIdentifier(names) => {
                Vec::from_iter(names.iter().map(|it| quoted(&it.value.replace("``", "`"))))
                    .join(".")
            }
            Expr::Value(value) => return Ok(literal(&value.value)),
            Expr::TypedString(typed) => {
                return Ok(literal(&typed.value.value)
                    .and_then(|it| self.cast(it, &typed.data_type.to_string())));
            }
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, ..
            } => {
                return Ok(self.cast(self.text(expr)?, &data_type.to_string()));
            }
            Expr::UnaryOp { op: op @ (UnaryOperator::Minus | UnaryOperator::Not), expr } => {
                format!("{op} {}", self.text(expr)?)
            }
            Expr::BinaryOp { left, op, right } => match op {
                Op::Divide => {
                    // Spark rounds a quotient of decimals.
                    let [left, right] = [self.text(left)?, self.text(right)?];
                    let kinds = [self.kind(&left), self.kind(&right)];
                    if kinds.iter().any(DataType::is_decimal)
                        && !kinds.iter().any(DataType::is_floating)
                    {
                        return Ok(None);
                    }
                    let [left, right] = [left, right].map(|it| format!("CAST({it} AS DOUBLE)"));
                    divided(&left, '/', &right)
                }
                Op::Modulo => return self.call("mod", &[left, right]),
                Op::Spaceship => infix(left, " IS NOT DISTINCT FROM ", right)?,
                Op::Plus | Op::Minus => return self.sum(left, op, right),
                Op::Multiply
                | Op::And
                | Op::Or
                | Op::Eq
                | Op::NotEq
                | Op::Lt
                | Op::LtEq
                | Op::Gt
                | Op::GtEq => infix(left, &format!(" {op} "), right)?,
                Op::StringConcat => return self.call("concat", &[left, right]),
                _ => return Ok(None),
            },
            Expr::IsDistinctFrom(left, right) => infix(left, " IS DISTINCT FROM ", right)?,
            Expr::IsNotDistinctFrom(left, right) => infix(left, " IS NOT DISTINCT FROM ", right)?,
            Expr::IsNull(it) => format!("{} IS NULL", self.text(it)?),
            Expr::IsNotNull(it) => format!("{} IS NOT NULL", self.text(it)?),
            Expr::IsTrue(it) => format!("{} IS TRUE", self.text(it)?),
            Expr::IsFalse(it) => format!("{} IS FALSE", self.text(it)?),
            Expr::IsNotTrue(it) => format!("{} IS NOT TRUE", self.text(it)?),
            Expr::IsNotFalse(it) => format!("{} IS NOT FALSE", self.text(it)?),
            Expr::Interval(_) => {
                let Some((count, unit)) = interval_parts(&expr.to_string()) else {
                    return Ok(None);
                };
                format!("INTERVAL '{count} {unit}'")
            }
            Expr::Floor {
                expr,
                field: CeilFloorKind::DateTimeField(DateTimeField::NoDateTime),
            } => {
                return self.call("floor", &[expr]);
            }
            Expr::Ceil { expr, field: CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) } => {
                return self.call("ceil", &[expr]);
            }
            Expr::In { expr, target: InTarget::List(list), negated, .. } => {
                let all = self.meeting([&**expr].into_iter().chain(list))?;
                format!("{} {}IN ({})", all[0], not(negated), all[1..].join(", "))
            }
            Expr::Between { expr, negated, low, high } => {
                let all = self.meeting([&**expr, low, high])?;
                format!("{} {}BETWEEN {} AND {}", all[0], not(negated), all[1], all[2])
            }
            Expr::Like { negated, any: false, expr, pattern, escape_char: None } => {
                let Expr::Value(pattern) = &**pattern else { return Ok(None) };
                let Some(pattern) = literal(&pattern.value) else { return Ok(None) };
                format!("{} {}LIKE {pattern} ESCAPE '\\'", self.text(expr)?, not(negated))
            }
            Expr::RLike { negated, expr, pattern, .. } => {
                let Expr::Value(pattern) = &**pattern else { return Ok(None) };
                let Some(pattern) = literal(&pattern.value).and_then(|it| regex(&it)) else {
                    return Ok(None);
                };
                format!("{}regexp_matches({}, {pattern})", not(negated), self.text(expr)?)
            }
            Expr::Case { operand, conditions, else_result, .. } => {
                let results = self.meeting(
                    conditions.iter().map(|it| &it.result).chain(else_result.as_deref()),
                )?;
                let mut tests = self
                    .meeting(conditions.iter().map(|it| &it.condition).chain(operand.as_deref()))?;
                let subject = tests.split_off(conditions.len()).concat();
                let arms = tests
                    .iter()
                    .zip(&results)
                    .map(|(test, result)| format!(" WHEN {test} THEN {result}"));
                let otherwise = results.get(conditions.len()).map_or("NULL", String::as_str);
                format!("CASE {subject}{} ELSE {otherwise} END", String::from_iter(arms))
            }
            Expr::Extract { field, expr, .. } if field.to_string() != "SECOND" => {
                return self.call(&field.to_string().to_lowercase(), &[expr]);
            }
            Expr::Substring { expr, substring_from, substring_for, .. } => {
                let all = [Some(&**expr), substring_from.as_deref(), substring_for.as_deref()];
                return self.call("substring", &Vec::from_iter(all.into_iter().map_while(|it| it)));
            }
            Expr::Trim { expr, trim_where: None, trim_what: None, trim_characters: None } => {
                return self.call("trim", &[expr]);
            }
            Expr::Function(function) => {
                let arguments = match &function.args {
                    FunctionArguments::List(list) => &list.args[..],
                    _ => &[],
                };
                let plain = arguments.iter().map(|it| match it {
                    FunctionArg::Unnamed(FunctionArgExpr::Expr(it)) => Some(it),
                    _ => None,
                });
                let Some(plain) = plain.collect::<Option<Vec<_>>>() else { return Ok(None) };
                return self.call(&function.name.to_string().to_lowercase(), &plain);
            }
            _ => return Ok(None),
        }))
    }

    fn call(&self, name: &str, arguments: &[&Expr]) -> Result<Option<String>> {
        let texts = match name {
            "date_trunc" | "trunc" | "date_format" | "datediff" => {
                self.texts(arguments.iter().copied())?
            }
            _ => self.meeting(arguments.iter().copied())?,
        };
        let is_natural = |it: &&Expr| it.to_string().parse::<u32>().is_ok();
        let as_text = |it: &String| self.cast(it.clone(), "string");
        // Text may have a zone of its own.
        let as_clock_time = |it: &String| match self.kind(it) {
            DataType::Utf8 => self.instant(it).map(|it| self.clock_time(&it)),
            _ => self.cast(it.clone(), "timestamp_ntz"),
        };
        let as_date = |it: &String| self.cast(it.clone(), "date");
        let is_integer = |it: &String| self.kind(it).is_integer();
        let unit = |unit: &Expr, units: &[&[&'static str]]| {
            let Expr::Value(unit) = unit else { return None };
            let unit = unit.value.clone().into_string()?.to_lowercase();
            Some(units.iter().find(|names| names.contains(&unit.as_str()))?[0])
        };
        let cut = |unit: &str, it: &str| format!("date_trunc('{unit}', {it})");
        Ok(match (name, &texts[..]) {
            ("current_timestamp" | "now", []) => Some(self.now()),
            ("current_date", []) => self.cast(self.now(), "date"),
            ("to_date" | "date", [it]) => as_date(it),
            ("abs", [it]) => Some(format!("abs({it})")),
            (
                "year" | "quarter" | "month" | "day" | "hour" | "minute" | "second" | "dayofyear",
                [it],
            ) => Some(format!("{name}({})", self.clock_time(it))),
            ("dayofmonth", [it]) => Some(format!("day({})", self.clock_time(it))),
            ("dayofweek", [it]) => Some(format!("dayofweek({}) + 1", self.clock_time(it))),
            ("weekofyear", [it]) => Some(format!("week({})", self.clock_time(it))),
            ("date_trunc", [_, it]) => {
                unit(arguments[0], &UNITS).zip(self.instant(it)).and_then(|(unit, it)| match unit {
                    "second" | "millisecond" | "microsecond" => Some(cut(unit, &it)),
                    "day" | "hour" | "minute" => {
                        Some(self.instant_like(&cut(unit, &self.clock_time(&it)), &it))
                    }
                    _ => self.instant(&cut(unit, &self.clock_time(&it))),
                })
            }
            ("trunc", [it, _]) => {
                let found = unit(arguments[1], &UNITS[..4]).zip(as_date(it));
                found
                    .and_then(|(unit, it)| as_date(&cut(unit, &format!("CAST({it} AS TIMESTAMP)"))))
            }
            ("date_add", [it, days]) if is_integer(days) => {
                as_date(it).map(|it| format!("{it} + {days}"))
            }
            ("date_sub", [it, days]) if is_integer(days) => {
                as_date(it).map(|it| format!("{it} - {days}"))
            }
            ("datediff", [end, start]) => {
                as_date(end).zip(as_date(start)).map(|(end, start)| format!("{end} - {start}"))
            }
            ("floor" | "ceil", [it]) if is_integer(it) => self.cast(it.clone(), "long"),
            ("floor" | "ceil", [it]) if self.kind(it).is_decimal() => Some(format!("{name}({it})")),
            ("floor" | "ceil", [it]) => Some(format!("CAST({name}({it}) AS BIGINT)")),
            // The sum takes the sign off a zero.
            ("round", [it]) => Some(format!("round({it}) + 0")),
            // Spark rounds a float by its decimal digits.
            ("round", [it, _]) if is_natural(&arguments[1]) && !self.kind(it).is_floating() => {
                Some(format!("round({it}, {})", arguments[1]))
            }
            ("mod", [it, by]) => Some(divided(it, '%', by)),
            ("pmod", [it, by]) if texts.iter().all(is_integer) => Some(format!(
                "CASE WHEN {} < 0 THEN ({it} % {by} + {by}) % {by} ELSE {it} % {by} END",
                divided(it, '%', by)
            )),
            ("md5", [it]) => Some(format!("md5({it})")),
            ("left" | "right", [it, length]) if is_natural(&arguments[1]) => {
                as_text(it).map(|it| format!("{name}({it}, {length})"))
            }
            ("concat_ws", [_, _, ..]) | ("replace", [_, _, _]) => {
                let all = texts.iter().map(as_text).collect::<Option<Vec<_>>>();
                all.map(|it| format!("{name}({})", it.join(", ")))
            }
            ("date_format", [it, _]) => {
                let pattern = date_pattern(&arguments[1].to_string());
                as_clock_time(it)
                    .zip(pattern)
                    .map(|(it, pattern)| format!("strftime({it}, '{pattern}')"))
            }
            ("length" | "char_length" | "character_length", [it]) => {
                as_text(it).map(|it| format!("length({it})"))
            }
            ("trim" | "ltrim" | "rtrim", [it]) => {
                as_text(it).map(|it| format!("{name}({it}, ' ')"))
            }
            // In Spark, position 0 is the first letter too.
            ("substring", [it, start, length @ ..]) if arguments[1..].iter().all(is_natural) => {
                let range = [&[format!("greatest({start}, 1)")], length].concat().join(", ");
                as_text(it).map(|it| format!("substring({it}, {range})"))
            }
            ("concat", [_, ..]) => {
                texts.iter().map(as_text).collect::<Option<Vec<_>>>().map(|it| it.join(" || "))
            }
            ("lower", [it]) => as_text(it).map(|it| recased(name, &it, "İΣ")),
            ("upper", [it]) => {
                let long =
                    String::from_iter(('\0'..='\u{ffff}').filter(|it| it.to_uppercase().len() > 1));
                as_text(it).map(|it| recased(name, &format!("replace({it}, 'ß', 'SS')"), &long))
            }
            ("startswith", [it, part]) => Some(format!("starts_with({it}, {part})")),
            ("endswith", [it, part]) => Some(format!("ends_with({it}, {part})")),
            ("isnull", [it]) => Some(format!("{it} IS NULL")),
            ("isnotnull", [it]) => Some(format!("{it} IS NOT NULL")),
            ("isnan", [it]) => Some(format!("coalesce(isnan({it}), false)")),
            ("nvl" | "ifnull", [_, _]) => Some(format!("coalesce({})", texts.join(", "))),
            ("coalesce" | "nullif" | "contains" | "greatest" | "least", _) => {
                Some(format!("{name}({})", texts.join(", ")))
            }
            ("if", [test, _, _]) => Some(format!(
                "CASE WHEN {test} THEN {} END",
                self.meeting(arguments[1..].iter().copied())?.join(" ELSE ")
            )),
            _ => None,
        })
    }

    fn now(&self) -> String {
        self.uses_time.set(true);
        let time = Scalar::Timestamp { micros: self.time_millis as i64 * 1000, is_utc: false };
        format!("CAST('{}' AS TIMESTAMPTZ)", scalar_text(&time).unwrap_or_default())
    }

    /// `name` is Spark's or Delta's for the type.
    fn cast(&self, text: String, name: &str) -> Option<String> {
        match name.to_lowercase().as_str() {
            "timestamp" => self.instant(&text),
            "date" | "timestamp_ntz" => self.cast_in_utc(self.clock_time(&text), name),
            _ => self.cast_in_utc(text, name),
        }
    }

    fn cast_in_utc(&self, text: String, name: &str) -> Option<String> {
        let (from, name) = (self.kind(&text), name.to_lowercase());
        let is_constant = || {
            Expression::bind(&text, &self.columns).is_ok_and(|it| it.operand_paths().count() == 0)
        };
        let (is_number, is_time) = (from.is_numeric(), from.is_temporal());
        let is_fraction = is_number && !from.is_integer();
        let (to, is_alike) = match name.as_str() {
            "byte" | "tinyint" => ("TINYINT", is_number),
            "short" | "smallint" => ("SMALLINT", is_number),
            "int" | "integer" => ("INT", is_number),
            "long" | "bigint" => ("BIGINT", is_number),
            "float" | "double" => (name.as_str(), is_number),
            _ if name.starts_with("decimal(") => (name.as_str(), is_number && !from.is_floating()),
            "boolean" => ("BOOLEAN", from == DataType::Boolean),
            "date" => ("DATE", is_time),
            "timestamp" => ("TIMESTAMPTZ", is_time),
            "timestamp_ntz" => ("TIMESTAMP", is_time),
            "string" => (
                "VARCHAR",
                !is_fraction && !matches!(from, DataType::Timestamp(..) | DataType::Binary),
            ),
            _ => return None,
        };
        // The two accept different spellings, so text may fail a row where Spark would not, and never differ.
        let is_plain = from == DataType::Null
            || (from == DataType::Utf8 && is_constant())
            || (from == DataType::Boolean && to.ends_with("INT"));
        let spelling = match to {
            "DATE" | "TIMESTAMP" | "TIMESTAMPTZ" if !is_plain => Some(TIME_TEXT),
            _ => to.ends_with("INT").then_some(INTEGER_TEXT),
        };
        if let Some(spelling) = spelling.filter(|_| from == DataType::Utf8) {
            let is_odd = format!("NOT regexp_full_match({text}, '{spelling}')");
            return Some(unless(&is_odd, "cast", &text, &format!("CAST({text} AS {to})")));
        }
        (is_alike || is_plain).then(|| match to.ends_with("INT") && is_fraction {
            true => format!("CAST(trunc({text}) AS {to})"),
            false => format!("CAST({text} AS {to})"),
        })
    }
}

fn literal(value: &Value) -> Option<String> {
    match value {
        Value::Number(digits, true) => Some(format!("CAST({digits} AS BIGINT)")),
        // DuckDB would give it the type of a narrower operand, in which the result may not fit.
        Value::Number(digits, _) if digits.parse::<i32>().is_ok() => {
            Some(format!("CAST({digits} AS INT)"))
        }
        Value::Number(..) | Value::Boolean(_) | Value::Null => Some(value.to_string()),
        // Releases of Spark disagree on two quotes in a row.
        Value::SingleQuotedString(raw) | Value::DoubleQuotedString(raw)
            if !raw.contains("''") && !raw.contains("\"\"") =>
        {
            let (mut letters, mut text) = (raw.chars(), String::new());
            while let Some(letter) = letters.next() {
                match if letter == '\\' { Some(letters.next()?) } else { None } {
                    None => text.push(letter),
                    Some(next @ ('\\' | '\'' | '"')) => text.push(next),
                    Some(next @ ('%' | '_')) => text.extend([letter, next]),
                    Some(_) => return None,
                }
            }
            Some(format!("'{}'", text.replace('\'', "''")))
        }
        _ => None,
    }
}

/// Such as `7L`, which the parser takes for a name.
fn typed_number(word: &str) -> Option<String> {
    let digits = word.trim_end_matches(char::is_alphabetic);
    digits.parse::<f64>().ok()?;
    let kind = match word[digits.len()..].to_uppercase().as_str() {
        "Y" => "TINYINT",
        "S" => "SMALLINT",
        "L" => "BIGINT",
        "F" => "FLOAT",
        "D" => "DOUBLE",
        _ => return None,
    };
    Some(format!("CAST('{digits}' AS {kind})"))
}

/// From a whole number of one unit, such as `INTERVAL '3' DAYS`.
fn interval_parts(text: &str) -> Option<(u64, &'static str)> {
    let text = text.replace('\'', "").to_lowercase();
    let [_, count, unit] = Vec::from_iter(text.split_whitespace())[..] else { return None };
    let (count, unit) = (count.parse::<u32>().ok()?, unit.trim_end_matches('s'));
    UNITS.iter().find(|it| it[0] == unit).map(|it| (count.into(), it[0]))
}

/// A quotient or a remainder. By a zero Spark fails, unless its ANSI mode is off.
fn divided(left: &str, op: char, right: &str) -> String {
    format!(
        "CASE WHEN {right} = 0 AND {left} IS NOT NULL THEN error('division by zero') \
         ELSE {left} {op} {right} END"
    )
}

/// `value`, except that a row fails if its `text` `is_odd`.
fn unless(is_odd: &str, verb: &str, text: &str, value: &str) -> String {
    let failure = format!("error('lazyjoin cannot {verb} this text as Spark does: ' || {text})");
    format!("CASE WHEN {is_odd} THEN {failure} ELSE {value} END")
}

/// Spark changes some `letters` into several, or by their place in a word. A row that has one fails.
fn recased(function: &str, text: &str, letters: &str) -> String {
    let is_odd = format!("regexp_matches({text}, '[{letters}]')");
    unless(&is_odd, "change the case of", text, &format!("{function}({text})"))
}

/// From a quoted regular expression of Java's, if it has only the basic constructs.
fn regex(quoted: &str) -> Option<String> {
    const LINE_ENDS: &str = r"\n\r\x{85}\x{2028}\x{2029}";
    let is_basic = !["(?", "&&", "--", "~~", "[]", "[^]", "++", "*+", "?+", "}+"]
        .iter()
        .any(|it| quoted.contains(it));
    let (mut letters, mut text, mut is_in_class) = (quoted.chars(), String::new(), false);
    while let Some(letter) = letters.next() {
        match letter {
            '\\' => match letters.next()? {
                's' if !is_in_class => text += r"[ \t\n\x0B\f\r]",
                next if r"dDwW\.+*?()|[]{}^$-".contains(next) => text.extend([letter, next]),
                _ => return None,
            },
            '[' if is_in_class => return None,
            '.' if !is_in_class => text += &format!("[^{LINE_ENDS}]"),
            '$' if !is_in_class && letters.as_str().starts_with(['\'', '|']) => {
                text += &format!(r"(\r\n|[{LINE_ENDS}])?$")
            }
            '$' if !is_in_class => return None,
            _ => text.push(letter),
        }
        is_in_class = letter == '[' || (is_in_class && letter != ']');
    }
    is_basic.then_some(text)
}

/// From a quoted pattern, such as `'yyyy-MM'`.
fn date_pattern(quoted: &str) -> Option<String> {
    let letters = Vec::from_iter(quoted.strip_prefix('\'')?.strip_suffix('\'')?.chars());
    let part = |run: &[char]| match String::from_iter(run) {
        run if run.starts_with(['-', '/', ' ', ':', '.', '_']) => Some(run),
        run => DATE_PARTS.iter().find(|it| it.0 == run).map(|it| it.1.into()),
    };
    letters.chunk_by(char::eq).map(part).collect()
}
