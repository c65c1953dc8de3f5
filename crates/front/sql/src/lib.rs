//! Compiles a statement in DuckDB's dialect into the joins that compute it. It does no I/O.
//!
//! ```text
//!  parse    bounds the text, and parses it
//!  resolve  applies DuckDB's rules for names and types, and hides each operator in a `template`
//!  logical  has DataFusion plan what is left, makes joins of subqueries, and pushes filters down
//!  flow     orders the joins, chooses lookups, cuts the plan into stages, and prunes their columns
//! ```
//!
//! DataFusion sees no type, literal or operator of the user's, so none of its coercions can change a
//! meaning. `journal/queries.md` has the reasons.

mod flow;
mod logical;
mod parse;
mod resolve;
mod template;
mod writes;

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use lazyjoin_model::{
    Checks, JoinRequest, KeyCounts, Named, Query, QueryStage, Rewrite, Schema, WriteMode,
};
use lazyjoin_predicate::excerpt;

use crate::writes::{Change, Write};

/// Parsers and planners recurse. The limits in `parse` keep them within this.
const STACK_BYTES: usize = 256 << 20;

/// All that a plan depends on, besides its statement.
#[derive(Clone, Debug)]
pub struct Setting {
    pub tables: BTreeMap<TableName, Table>,
    /// The answers to earlier [probes](Compiled::probes), with `None` for those that failed.
    pub key_counts: Vec<(JoinRequest, Option<KeyCounts>)>,
    /// The lookups of one stage take less than this, together.
    pub lookup_bytes_max: u64,
    /// The value of `now()`, as `2027-01-01T06:00:00.000000Z`.
    pub now: String,
    pub checks: Checks,
    /// If the rows are to be shown, the result has at most so many, and a last column that numbers them from 1 in
    /// the order of the statement's `ORDER BY`.
    pub numbered_rows_max: Option<u64>,
}

pub struct Compiled {
    /// It has the default policy and encodings.
    pub request: JoinRequest,
    /// Scans of one table each, whose keys' counts could improve the plan. The caller can add those to its
    /// [`Setting`], and try again.
    pub probes: Vec<JoinRequest>,
}

/// A table as a statement writes it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TableName {
    Identifier(String),
    /// `FROM 'scans/'`, or `FROM read_parquet('scans/')`.
    Location(String),
    /// Any table with no rows. Every stage reads a table, so a statement that names none gets this.
    Empty,
}

#[derive(Clone, Debug)]
pub struct Table {
    /// What the request calls it.
    pub name: String,
    pub schema: Schema,
    /// Its size as a lookup.
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SqlError {
    /// The caller can add the table to its [`Setting`], and try again.
    #[error("there is no table `{0}`; say where it is with --table {0}=LOCATION")]
    MissingTable(TableName),
    #[error("the statement is not valid SQL: {0}")]
    Syntax(String),
    #[error("{0} is not supported; docs/reference/sql.md lists what is")]
    Unsupported(String),
    #[error("the statement is too long or too deeply nested; make tables of some of its parts")]
    TooLarge,
    #[error("{0}")]
    Invalid(String),
}

type Result<T, E = SqlError> = std::result::Result<T, E>;

pub fn compile(sql: &str, setting: &Setting) -> Result<Compiled> {
    on_large_stack(|| {
        let statement = parse::parse(sql)?;
        let resolved = resolve::resolve(&statement, setting)?;
        let (plan, shared) = logical::plan(&resolved, setting.checks.counted_sides())?;
        let mut compiled = flow::compile(&plan, &shared, &resolved, setting, false)?;
        let request = &mut compiled.request;
        let first = stages(request);
        let may_fail =
            first.iter().any(|it| !it.lookups.is_empty()) || !resolved.fallible.is_empty();
        if may_fail && !setting.checks.need_stages() {
            // The first plan may well do, even if this one is beyond some limit.
            let other = flow::compile(&plan, &shared, &resolved, setting, true).ok();
            let other =
                other.map(|it| stages(&it.request)).filter(|it| it.len() <= Query::STAGES_MAX);
            request.other_plan = other.filter(|it| *it != first).unwrap_or_default();
        }
        if let Some((table, WriteMode::Rewrite)) = written(&statement)? {
            let has_values = resolved.names.iter().any(|it| it == Rewrite::STAYS);
            *request = rewrite(request, &setting.tables[&table], has_values);
        }
        request.query.sql = sql.to_owned();
        Ok(compiled)
    })
}

/// Adds the stages that follow those of a rewrite's changes.
fn rewrite(changes: &JoinRequest, target: &Table, has_values: bool) -> JoinRequest {
    let columns = lazyjoin_rows::columns(&target.schema).expect("it has been resolved").into_iter();
    let columns = columns.map(|(name, _)| Named { expression: template::identifier(&name), name });
    let following = Rewrite::stages(&Vec::from_iter(columns), has_values, template::assigned);
    let [mut first, other_plan] = [stages(changes), changes.other_plan.clone()].map(|mut all| {
        if let Some(last) = all.last_mut() {
            last.name = Rewrite::CHANGES.into();
            all.extend(following.clone());
        }
        all
    });
    let mut request = changes.of_stage(&first.pop().expect("it has just been added"));
    (request.query.earlier, request.other_plan, request.target) =
        (first, other_plan, Some(target.name.clone()));
    request
}

fn stages(plan: &JoinRequest) -> Vec<QueryStage> {
    plan.query.earlier.iter().cloned().chain([plan.last_stage()]).collect()
}

/// Finds the errors that need no table. Returns the table that the statement writes to, and how, unless it is a `SELECT`.
pub fn check_syntax(sql: &str) -> Result<Option<(TableName, WriteMode)>> {
    on_large_stack(|| written(&*parse::parse(sql)?))
}

fn written(statement: &sqlparser::ast::Query) -> Result<Option<(TableName, WriteMode)>> {
    Ok(Write::of(statement)?.map(|Write { table, change, .. }| match change {
        Change::Insert(..) => (table, WriteMode::Append),
        _ => (table, WriteMode::Rewrite),
    }))
}

fn on_large_stack<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, work);
        let outcome = thread.expect("the process can start a thread").join();
        outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

impl Display for TableName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            TableName::Identifier(text) | TableName::Location(text) => f.write_str(text),
            TableName::Empty => f.write_str("no table"),
        }
    }
}

/// Refuses a part of the statement by quoting it.
fn unsupported(part: impl Display) -> SqlError {
    SqlError::Unsupported(quote(part))
}

/// A part of the statement, for a message.
fn quote(part: impl Display) -> String {
    format!("`{}`", excerpt(part.to_string().trim()))
}

fn joined(items: impl IntoIterator<Item = impl Display>, separator: &str) -> String {
    Vec::from_iter(items.into_iter().map(|it| it.to_string())).join(separator)
}
