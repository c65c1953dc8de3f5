//! One operator or function of the statement, as DuckDB text with holes for its operands.
//!
//! Planning treats a template as an opaque call, of which it knows only the [`Kind`] and the type.
//! Filling the holes gives back the text that the user wrote, whose meaning is left to the evaluator.

use std::hash::Hash;

use arrow_schema::{DataType, TimeUnit};
use lazyjoin_model::{Frame, JoinType, WindowFunction};
use lazyjoin_predicate::{AS_STORED, ASSIGNED, HUGEINT, PredicateError, UUID, decimal, opaque};
use xxhash_rust::xxh3::Xxh3;

/// A hole is the operand's position between two of these, which no statement may contain.
pub const HOLE: char = '\0';
const IN_PLACE: char = '!';
/// Planning takes this function for an aggregate, and computes it from the grouping set.
pub const GROUPING: &str = "grouping";

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Template {
    pub text: String,
    /// `Null` if planning has no use for it.
    pub data_type: DataType,
    pub kind: Kind,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Other,
    /// It is null if any operand is.
    Strict,
    /// It compares its one operand with constants, and so cannot fail.
    Bound(Option<Ceiling>),
    Equal(Equality),
    /// `<>`, `<`, `<=`, `>` or `>=`, with the types of its two operands.
    Unequal([DataType; 2]),
    /// The `AND` or the `OR` of just its operands.
    All,
    Any,
    IsNull,
    /// The key of `FULL JOIN ... USING`.
    MergedKey,
    /// A value that must not be copied into the expressions that use it, as one that is too large.
    Fence,
    /// A group that every `GROUP BY` gets, and that is never computed. Since it is never selected either,
    /// DataFusion finds no unique key, from which it would add groups of its own to a later `GROUP BY`.
    /// It has the grouping sets, if there are any.
    NoGroup(Vec<u64>),
    Aggregate(Aggregation),
    /// Its operands are the arguments, any filter, and the bounds of its frame.
    Window(Windowing),
    /// DataFusion takes it for a window function.
    Unnest,
    /// Its last operand is the subquery. The number tells subqueries apart.
    Subquery {
        kind: Use,
        is_negated: bool,
        number: usize,
    },
    /// The operands of one side of an `ASOF JOIN`: the value to be near, and then the keys.
    AsOf(AsOf),
    /// The filter that marks its input as a copy of the `WITH` of this number. It is never tested.
    With(usize),
}

/// What a comparison says of a row's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ceiling {
    pub rows: u64,
    /// Whether it is true of every number up to `rows`.
    pub is_exact: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Equality {
    pub is_null_safe: bool,
    pub compared_as: DataType,
    /// Whether neither side is converted, so that whatever equals one also equals the other.
    pub is_alike: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Aggregation {
    pub function: String,
    pub is_distinct: bool,
    /// The filter is then the last operand.
    pub has_filter: bool,
    pub state_columns: usize,
    /// The keys of its order then follow the one argument.
    pub sorting: Option<Sorting>,
    /// The number of the query whose rows it aggregates.
    pub query: usize,
}

/// What an `any_value` reads, if it needs the rows of each group in order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Sorting {
    /// For each key, whether it descends, and whether nulls come first.
    pub order: Vec<(bool, bool)>,
    pub value: Sorted,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Sorted {
    /// The argument in the row that passes this test of its number, and of the count of arguments that are not null.
    Picked(Box<Template>),
    /// The argument in the last row. The first of the opposite order would break ties as the first row does.
    Last,
    /// All arguments, as text with this separator, or else as a list.
    Collected(Option<String>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Windowing {
    pub function: WindowFunction,
    pub is_distinct: bool,
    pub has_filter: bool,
    pub frame: Frame,
    /// The number of the query whose rows it reads.
    pub query: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Use {
    Exists,
    Scalar,
    /// With the equality of each other operand and its column of the subquery.
    In(Vec<Template>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct AsOf {
    pub how: JoinType,
    pub is_below: bool,
    pub may_equal: bool,
    pub equalities: Vec<Template>,
}

impl Windowing {
    pub fn of(function: WindowFunction) -> Windowing {
        Windowing { function, is_distinct: false, has_filter: false, frame: Frame::WHOLE, query: 0 }
    }
}

impl Template {
    /// Whether its text is that of [`assigned`].
    pub fn is_assigned(&self) -> bool {
        self.text.starts_with(&format!("{AS_STORED}({ASSIGNED}("))
    }

    /// From text of the compiler's own, in which `$0` and `$1` are the holes.
    pub fn new(text: &str, data_type: DataType) -> Template {
        let text =
            (0..4).fold(text.to_owned(), |text, at| text.replace(&format!("${at}"), &hole(at)));
        Template { text, data_type, kind: Kind::Other }
    }

    pub fn test(text: &str) -> Template {
        Template::new(text, DataType::Boolean)
    }

    pub fn null() -> Template {
        Template::new("NULL", DataType::Null)
    }

    pub fn aggregate(
        function: &str,
        arguments: &[DataType],
        is_distinct: bool,
        has_filter: bool,
    ) -> Result<Template, PredicateError> {
        let stored =
            arguments.iter().map(|it| if it.is_null() { DataType::Null } else { stored_type(it) });
        let (stored, state_columns) =
            lazyjoin_rows::aggregate_types(function, &Vec::from_iter(stored))?;
        let is_integer = stored == decimal(0) && !matches!(arguments[0], DataType::Decimal128(..));
        let aggregation = Aggregation {
            function: function.into(),
            is_distinct,
            has_filter,
            state_columns,
            sorting: None,
            query: 0,
        };
        Ok(Template::new("", if is_integer { HUGEINT } else { stored })
            .of_kind(Kind::Aggregate(aggregation)))
    }

    /// An aggregate of the compiler's own.
    pub fn plain_aggregate(function: &str, arguments: &[DataType]) -> Template {
        Template::aggregate(function, arguments, false, false).expect("it takes any type")
    }

    /// Returns `None` for a type that SQL cannot name.
    pub fn cast(to: &DataType) -> Option<Template> {
        let name = match to {
            DataType::Boolean => "BOOLEAN",
            DataType::Int8 => "TINYINT",
            DataType::Int16 => "SMALLINT",
            DataType::Int32 => "INTEGER",
            DataType::Int64 => "BIGINT",
            DataType::UInt8 => "UTINYINT",
            DataType::UInt16 => "USMALLINT",
            DataType::UInt32 => "UINTEGER",
            DataType::UInt64 => "UBIGINT",
            &HUGEINT => "HUGEINT",
            DataType::Float32 => "REAL",
            DataType::Float64 => "DOUBLE",
            DataType::Decimal128(precision, scale) => &format!("DECIMAL({precision}, {scale})"),
            DataType::Utf8 => "VARCHAR",
            DataType::Binary => "BLOB",
            &UUID => "UUID",
            DataType::Date32 => "DATE",
            DataType::Time64(TimeUnit::Microsecond) => "TIME",
            DataType::Time64(TimeUnit::Nanosecond) => "TIME_NS",
            DataType::Timestamp(TimeUnit::Nanosecond, None) => "TIMESTAMP_NS",
            DataType::Timestamp(TimeUnit::Microsecond, None) => "TIMESTAMP",
            DataType::Timestamp(TimeUnit::Nanosecond, Some(_)) => "TIMESTAMPTZ_NS",
            DataType::Timestamp(TimeUnit::Microsecond, Some(_)) => "TIMESTAMPTZ",
            _ => return None,
        };
        Some(Template::new(&format!("CAST($0 AS {name})"), to.clone()).of_kind(Kind::Strict))
    }

    pub fn of_kind(self, kind: Kind) -> Template {
        Template { kind, ..self }
    }

    /// The name by which DataFusion knows it.
    pub fn name(&self) -> String {
        let mut hasher = Xxh3::new();
        self.hash(&mut hasher);
        format!("f{:x}", hasher.digest128())
    }

    /// Puts each text in its holes, as it is.
    pub fn fill(&self, texts: &[impl AsRef<str>]) -> String {
        self.apply(&Vec::from_iter(texts.iter().map(|it| (it, true))))
    }

    /// Puts each operand in its holes, with the brackets that it may need unless it is a name.
    pub fn apply(&self, operands: &[(impl AsRef<str>, bool)]) -> String {
        let mut pieces = self.text.split(HOLE);
        let mut text = pieces.next().unwrap_or_default().to_owned();
        while let Some((hole, after)) = pieces.next().zip(pieces.next()) {
            let position = hole.trim_end_matches(IN_PLACE).parse::<usize>();
            let (operand, is_name) = &operands[position.expect("a hole has a number")];
            let is_argument =
                text.trim_end().ends_with(['(', ',']) && after.starts_with([')', ',']);
            match *is_name || is_argument || hole.ends_with(IN_PLACE) {
                true => text.extend([operand.as_ref(), after]),
                false => text.extend(["(", operand.as_ref(), ")", after]),
            }
        }
        text
    }

    pub fn equality(&self) -> Option<&Equality> {
        if let Kind::Equal(equality) = &self.kind { Some(equality) } else { None }
    }
}

/// The type of the column in which a stage holds values of this type.
pub fn stored_type(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Null => DataType::Int32,
        &HUGEINT => decimal(0),
        other => other.clone(),
    }
}

/// The type without that of a list's elements, which only `unnest` needs.
pub fn without_element(data_type: &DataType) -> DataType {
    lazyjoin_rows::element_type(data_type).map_or(data_type.clone(), |_| opaque())
}

pub fn hole(position: usize) -> String {
    format!("{HOLE}{position}{HOLE}")
}

/// A hole for the very expression that the user wrote there, with no brackets.
pub fn hole_in_place(position: usize) -> String {
    format!("{HOLE}{position}{IN_PLACE}{HOLE}")
}

pub fn identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

pub fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// Whether it has only the characters of a name that needs no quotes.
pub fn is_word(name: &str) -> bool {
    name.starts_with(|it: char| !it.is_ascii_digit())
        && name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_')
}

/// A call of [`lazyjoin_predicate::ASSIGNED`].
pub fn assigned(arguments: &[&str]) -> String {
    format!("{AS_STORED}({ASSIGNED}({}))", arguments.join(", "))
}
