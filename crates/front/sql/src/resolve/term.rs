//! An expression whose names have been resolved.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use arrow_schema::DataType;
use lazyjoin_predicate::{Columns, Expression, GEOMETRY, HUGEINT, PredicateError, Syntax, Unit};

use super::Resolver;
use crate::template::{Aggregation, Equality, Kind, Template, Windowing, hole};
use crate::{Result, SqlError, joined, quote};

#[derive(Clone, Debug)]
pub struct Term {
    /// For DataFusion.
    pub sql: String,
    /// For the evaluator, which gives the type. Aggregates, windows and subqueries are `operands` in it.
    pub text: String,
    pub operands: BTreeMap<Id, DataType>,
    /// A part may have no type by itself, and yet be valid in the whole.
    pub typed: Result<DataType, PredicateError>,
    pub has_aggregate: bool,
    pub has_window: bool,
    /// How many operators it has, and how many more it would have with its columns' expressions in it.
    pub weight: usize,
    pub inherited_weight: usize,
    /// If it is text that unites [`CHAR`s of several lengths](super::chars), the greatest of those.
    pub longest_char: Option<usize>,
}

/// What an expression reads. Columns are ordered as they were made, however many digits their numbers have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Id {
    Column(usize),
    /// The value of an aggregate, a window or a subquery.
    Value(u64),
}

impl Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Id::Column(number) => write!(f, "c{number}"),
            Id::Value(hash) => write!(f, "v{hash:x}"),
        }
    }
}

impl Term {
    pub fn column(id: Id, data_type: DataType, inherited_weight: usize) -> Term {
        Term {
            sql: id.to_string(),
            text: id.to_string(),
            operands: [(id, data_type.clone())].into(),
            typed: Ok(data_type),
            has_aggregate: false,
            has_window: false,
            weight: 0,
            inherited_weight,
            longest_char: None,
        }
    }

    /// The same value as one operand, because a step of its own computes it.
    pub fn into_operand(self) -> Term {
        let id = Id::Value(xxhash_rust::xxh3::xxh3_64(self.sql.as_bytes()));
        let Term { text, operands, .. } = Term::column(id, self.data_type(), 0);
        Term { text, operands, weight: 0, inherited_weight: 0, ..self }
    }

    pub fn is_column(&self) -> bool {
        self.weight == 0
    }

    pub fn is_constant(&self) -> bool {
        self.operands.is_empty()
    }

    pub fn data_type(&self) -> DataType {
        self.typed.clone().unwrap_or(DataType::Null)
    }

    /// See [`Syntax::meaning`]. What the evaluator does not take means only itself.
    pub fn meaning(&self) -> String {
        let meaning = Syntax::parse(&self.text).and_then(|it| it.meaning(&columns_of(&[self])));
        meaning.unwrap_or_else(|_| self.sql.clone())
    }

    /// Fails unless the evaluator accepts it.
    pub fn checked(self, written: impl Display) -> Result<Term> {
        match self.typed {
            Ok(_) => Ok(self),
            Err(error) => Err(explain(error, written)),
        }
    }

    /// Fails if it has what the clause is evaluated too early for.
    pub fn allowed_in(self, clause: &str, allows_aggregates: bool) -> Result<Term> {
        let what = match &self {
            Term { has_window: true, .. } => "a window function",
            Term { has_aggregate: true, .. } if !allows_aggregates => "an aggregate",
            _ => return Ok(self),
        };
        Err(SqlError::Invalid(format!("{clause} cannot contain {what}")))
    }
}

impl Resolver<'_> {
    /// A call whose type is known.
    pub(super) fn call(&mut self, mut template: Template, operands: &[&Term]) -> Term {
        // DataFusion names a value after its call, and `count(*)` has no column to tell two queries apart.
        if let Kind::Aggregate(Aggregation { query, .. }) | Kind::Window(Windowing { query, .. }) =
            &mut template.kind
        {
            *query = self.query;
        }
        let name = template.name();
        let term = Term {
            sql: format!("{name}({})", joined(operands.iter().map(|it| &it.sql), ", ")),
            text: applied(&template, operands),
            operands: operands.iter().flat_map(|it| it.operands.clone()).collect(),
            typed: Ok(template.data_type.clone()),
            has_aggregate: operands.iter().any(|it| it.has_aggregate),
            has_window: operands.iter().any(|it| it.has_window),
            weight: 1 + operands.iter().map(|it| it.weight).sum::<usize>(),
            inherited_weight: operands.iter().map(|it| it.inherited_weight).sum(),
            longest_char: None,
        };
        self.resolved.templates.insert(name, template);
        term
    }

    /// A call whose type the evaluator gives.
    pub(super) fn typed_call(&mut self, text: String, kind: Kind, operands: &[&Term]) -> Term {
        let template = Template { text, data_type: DataType::Null, kind };
        let mut typed = type_of(&template, operands);
        // A value of no type is taken for `NULL` and never evaluated, so one that raises an error gets a type.
        if typed == Ok(DataType::Null)
            && applied(&template, operands).to_lowercase().contains("error(")
        {
            typed = Ok(DataType::Int32);
        }
        let data_type = typed.clone().unwrap_or(DataType::Null);
        Term { typed, ..self.call(Template { data_type, ..template }, operands) }
    }

    pub(super) fn cast(&mut self, term: &Term, to: &DataType) -> Option<Term> {
        if term.data_type() == *to {
            return Some(term.clone());
        }
        // A cast would make it forget what it counts.
        if *to == DataType::Int64 && Unit::of(&term.data_type()).is_some() {
            return Some(self.typed_call(
                Template::test("coalesce($0)").text,
                Kind::Strict,
                &[term],
            ));
        }
        // SQL here has no name for a geometry, whose values are bytes.
        let to = if *to == GEOMETRY { &DataType::Binary } else { to };
        let cast = Template::cast(to)?;
        let term = match term.data_type() {
            DataType::Null => self.typed_call(cast.fill(&["NULL"]), Kind::Other, &[]),
            _ => self.typed_call(cast.text, cast.kind, &[term]),
        };
        (term.typed.as_ref() == Ok(to)).then_some(term)
    }

    /// The term as the value of a column, which may be copied into the expressions that read that. A bare
    /// integer, or a call of `error`, would take the type of its neighbour there.
    pub(super) fn with_fixed_type(&mut self, term: &Term) -> Term {
        let own = term.data_type();
        let is_loose = match term.is_constant() {
            true => own.is_integer() || own == HUGEINT,
            false => {
                own == DataType::Int32
                    && !term.is_column()
                    && type_of(&Template::test("$0"), &[term]) == Ok(DataType::Null)
            }
        };
        match Template::cast(&own).filter(|_| is_loose) {
            Some(cast) => self.call(cast, &[term]),
            None => term.clone(),
        }
    }
}

fn applied(template: &Template, operands: &[&Term]) -> String {
    template.apply(&Vec::from_iter(operands.iter().map(|it| (&it.text, it.is_column()))))
}

fn type_of(template: &Template, operands: &[&Term]) -> Result<DataType, PredicateError> {
    // Only a join compares nested values. Anywhere else, the evaluator refuses them later.
    if template.equality().is_some_and(|it| matches!(it.compared_as, DataType::Struct(_))) {
        return Ok(DataType::Boolean);
    }
    Expression::type_of(&applied(template, operands), &columns_of(operands))
}

fn columns_of(operands: &[&Term]) -> Columns {
    let columns = BTreeMap::from_iter(operands.iter().flat_map(|it| &it.operands));
    let names = Vec::from_iter(columns.keys().map(ToString::to_string));
    let columns =
        Vec::from_iter(names.iter().map(String::as_str).zip(columns.into_values().cloned()));
    Columns::new(&columns)
}

pub fn common_type(terms: &[&Term]) -> Option<DataType> {
    let typed = Vec::from_iter(terms.iter().copied().filter(|it| !it.data_type().is_null()));
    let first = typed.first().unwrap_or(&terms[0]).data_type();
    if typed.iter().all(|it| it.data_type() == first) {
        return Some(first);
    }
    let text = format!("coalesce({})", joined((0..typed.len()).map(hole), ", "));
    type_of(&Template { text, data_type: DataType::Null, kind: Kind::Other }, &typed).ok()
}

pub fn equality(left: &Term, right: &Term, is_null_safe: bool) -> Kind {
    let types = [left, right].map(Term::data_type);
    let (compared_as, is_alike) = match &types {
        [nested @ DataType::Struct(_), DataType::Struct(_)] => (nested.clone(), false),
        [a, b] => (
            common_type(&[left, right]).unwrap_or(DataType::Null),
            a == b || types.iter().all(DataType::is_signed_integer),
        ),
    };
    Kind::Equal(Equality { is_null_safe, compared_as, is_alike })
}

/// An equality that the statement implies.
pub fn equal(
    left: &Term,
    right: &Term,
    is_null_safe: bool,
    written: impl Display,
) -> Result<Template> {
    let text = if is_null_safe { "$0 IS NOT DISTINCT FROM $1" } else { "$0 = $1" };
    let template = Template::test(text).of_kind(equality(left, right, is_null_safe));
    type_of(&template, &[left, right]).map_err(|error| explain(error, written))?;
    Ok(template)
}

pub fn explain(error: PredicateError, written: impl Display) -> SqlError {
    match error {
        PredicateError::Unsupported(part) => crate::unsupported(part),
        error => SqlError::Invalid(format!("{}: {error}", quote(written))),
    }
}
