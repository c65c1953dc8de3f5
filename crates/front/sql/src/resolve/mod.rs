//! Rewrites a statement into plain SQL that means the same in any dialect.
//!
//! DuckDB's rules for names differ from DataFusion's: case is kept but ignored, aliases can be reused, and
//! `USING` merges columns. So each column gets a name of its own here, such as `c7`, and each operator
//! becomes a call of its [`Template`]. This is an allow-list: syntax that is not named here is refused.

mod assignment;
mod chars;
mod expression;
mod failing;
mod from;
mod functions;
mod generated;
mod groups;
mod naming;
mod order;
mod repeats;
mod scope;
mod select;
mod sets;
mod sorted;
mod spelling;
mod stars;
mod term;
mod windows;
mod writing;

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use arrow_schema::DataType;
use sqlparser::ast::{Cte, Query, SetExpr};

use crate::template::{Kind, Template};
use crate::writes::Write;
use crate::{Result, Setting, SqlError, Table, TableName, quote};
pub use from::{NamedTable, own_name, table_name};
use groups::Groups;
pub use naming::Unique;
use order::Order;
use repeats::Repeats;
use scope::Scope;
use term::{Id, Term};

/// Every use of a `WITH` counts, since each is resolved by itself.
const RELATIONS_MAX: usize = 256;
const COLUMNS_MAX: usize = 50_000;
const SQL_BYTES_MAX: usize = 4 << 20;
/// The most operators that a column takes over from the columns that it is computed from.
const INHERITED_WEIGHT_MAX: usize = 24;

#[derive(Default)]
pub struct Resolved {
    pub sql: String,
    /// The names of the result's columns.
    pub names: Vec<String>,
    /// One for each mention of a table. The text calls them `t0`, `t1` and so on.
    pub scans: Vec<Scan>,
    pub templates: HashMap<String, Template>,
    /// What the user calls each column.
    pub user_names: HashMap<String, String>,
    pub repeats: Repeats,
    /// The texts of the templates that fail on some values, against which a statement may guard them.
    pub fallible: HashSet<String>,
}

pub struct Scan {
    pub table: Table,
    pub columns: Vec<(String, DataType)>,
}

struct Resolver<'a> {
    setting: &'a Setting,
    /// The query whose `ORDER BY` is that of printed rows.
    statement: &'a Query,
    resolved: Resolved,
    relations: usize,
    /// The number of the query whose clauses are being resolved. Its aggregates and windows carry that.
    query: usize,
    copied_bytes: usize,
    /// The first template's text for each expression, by a hash that ignores how it is spelled. DataFusion
    /// finds a group in the `SELECT` list only if both have the same templates.
    spellings: HashMap<u128, String>,
    /// The hashes of the expressions in subqueries that are computed for the rows of grouping sets.
    within_subtotals: HashSet<u128>,
    mentions: Vec<spelling::Mention>,
    /// What DataFusion takes for window functions in the queries that are being resolved, and whether each is an
    /// `unnest`.
    window_calls: Vec<(String, bool)>,
}

/// A query in plain SQL, and its columns under the user's names. It also yields the keys of its order.
#[derive(Clone)]
struct Relation {
    sql: String,
    columns: Vec<(String, Term)>,
    order: Order,
}

/// What surrounds a query.
#[derive(Clone, Default)]
struct Context<'a> {
    with: Option<Rc<With<'a>>>,
    outer: Option<&'a Scope<'a>>,
}

/// The innermost `WITH`, and the context in which it was written.
struct With<'a>(&'a Cte, Context<'a>);

impl<'a> Context<'a> {
    fn with_tables_of(mut self, with: Option<&'a sqlparser::ast::With>) -> Result<Context<'a>> {
        refuse([("WITH RECURSIVE", with.is_some_and(|it| it.recursive))])?;
        let mut names = HashSet::new();
        for table in with.iter().flat_map(|it| &it.cte_tables) {
            if !names.insert(table.alias.name.value.to_ascii_lowercase()) {
                return invalid(format!("WITH defines {} twice", quote(&table.alias.name)));
            }
            check_only_reads(&table.query)?;
            self.with = Some(Rc::new(With(table, self.clone())));
        }
        Ok(self)
    }
}

pub fn resolve(query: &Query, setting: &Setting) -> Result<Resolved> {
    let (resolved, spellings, window_calls) = Default::default();
    let mut resolver = Resolver {
        setting,
        statement: without_brackets(query),
        resolved,
        relations: 0,
        query: 0,
        copied_bytes: 0,
        spellings,
        within_subtotals: HashSet::new(),
        mentions: Vec::new(),
        window_calls,
    };
    let Relation { sql, columns, .. } = match Write::of(query)? {
        Some(write) => resolver.write(&write)?,
        None => resolver.query(query, &Context::default())?,
    };
    if resolver.resolved.scans.is_empty() {
        resolver.scan(TableName::Empty)?;
    }
    let mut unique = Unique::default();
    let names = columns.iter().map(|(name, _)| unique.name(name)).collect();
    let mut resolved = resolver.resolved;
    resolved.repeats.add_subqueries(&sql, &resolved.templates);
    Ok(Resolved { sql, names, ..resolved })
}

impl Resolver<'_> {
    fn column(&mut self, name: &str, data_type: DataType, weight: usize) -> Result<Term> {
        let count = self.resolved.user_names.len();
        if count == COLUMNS_MAX {
            return Err(SqlError::TooLarge);
        }
        let id = Id::Column(count);
        self.resolved.user_names.insert(id.to_string(), name.to_owned());
        Ok(Term::column(id, data_type, weight))
    }

    fn count_relation(&mut self) -> Result<usize> {
        self.relations += 1;
        Some(self.relations).filter(|&count| count <= RELATIONS_MAX).ok_or(SqlError::TooLarge)
    }

    /// Resolves a query within the present one.
    fn nested<T>(&mut self, resolve: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.query, self.relations);
        let resolved = resolve(self);
        self.query = outer;
        resolved
    }

    /// `SELECT items clauses`.
    fn project(&mut self, items: &[(String, Term)], clauses: &str) -> Result<Relation> {
        let (mut sql, mut columns) = ("SELECT".to_owned(), Vec::new());
        for (name, term) in items {
            let data_type = term.data_type();
            let (value, weight) = match term.is_column() {
                false if term.inherited_weight > INHERITED_WEIGHT_MAX => {
                    let fence = Template::new("$0", data_type.clone()).of_kind(Kind::Fence);
                    (self.call(fence, &[term]).sql, 0)
                }
                _ => (self.with_fixed_type(term).sql, term.inherited_weight + term.weight),
            };
            let column = self.column(name, data_type, weight)?;
            sql +=
                &format!("{} {value} AS {}", if columns.is_empty() { "" } else { "," }, column.sql);
            columns.push((name.clone(), Term { longest_char: term.longest_char, ..column }));
            if sql.len() + clauses.len() > SQL_BYTES_MAX {
                return Err(SqlError::TooLarge);
            }
        }
        Ok(Relation { sql: format!("{sql} {clauses}"), columns, order: Order::None })
    }

    fn distinct(&mut self, Relation { sql, columns, .. }: Relation) -> Result<Relation> {
        let groups = self.group_by(&Groups::of(columns.iter().map(|(_, term)| term)));
        self.project(&columns, &format!("FROM ({sql}){groups}"))
    }
}

/// A `WITH` is resolved only where it is read, but one that writes would take effect in any case.
fn check_only_reads(query: &Query) -> Result<()> {
    let mut sets = vec![&*query.body];
    while let Some(set) = sets.pop() {
        match set {
            SetExpr::Select(_) | SetExpr::Values(_) => {}
            SetExpr::Query(inner) => check_only_reads(inner)?,
            SetExpr::SetOperation { left, right, .. } => sets.extend([&**left, right]),
            other => return Err(SqlError::Unsupported(format!("{} in a WITH", quote(other)))),
        }
    }
    query.with.iter().flat_map(|it| &it.cte_tables).try_for_each(|it| check_only_reads(&it.query))
}

/// The query within any brackets that no clause follows.
fn without_brackets(query: &Query) -> &Query {
    match (&*query.body, &query.order_by, &query.limit_clause, &query.fetch) {
        (SetExpr::Query(inner), None, None, None) => without_brackets(inner),
        _ => query,
    }
}

fn invalid<T>(message: impl Into<String>) -> Result<T> {
    Err(SqlError::Invalid(message.into()))
}

/// Refuses the first of these clauses that is present.
pub fn refuse<const N: usize>(clauses: [(&str, bool); N]) -> Result<()> {
    let present = clauses.into_iter().find(|&(_, is_present)| is_present);
    present.map_or(Ok(()), |(name, _)| Err(crate::unsupported(name)))
}
