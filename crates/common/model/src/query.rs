//! What a SQL query adds to a join. A query is a list of joins, and its last one is the job itself.
//!
//! ```text
//! scan, predicate, columns --exchange--> firsts --+
//!                                                 +-- join on keys and condition --> after --> writer
//! scan, predicate, columns --exchange--> firsts --+
//! ```
//!
//! Every expression is text in DuckDB's dialect, which each node binds for itself. `journal/queries.md`
//! has the reasons.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Checks, JoinRequest, JoinSpec, JoinType, KeyPair, Rewrite, Schema, Side, Sides, UniqueKeys,
    Window,
};

/// What a job reads and does before its own join. For `lazyjoin join` it has only checks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Query {
    /// The user's statement.
    pub sql: String,
    /// The user's `--table`s, by their names in lower case.
    #[serde(default)]
    pub locations: BTreeMap<String, String>,
    /// The tables of the last join's [`Lookup`]s.
    pub lookups: Vec<String>,
    /// Each reads only tables, and the results of stages before it.
    pub earlier: Vec<QueryStage>,
    #[serde(default)]
    pub checks: Checks,
}

/// A join whose result only later stages read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct QueryStage {
    /// It begins with `#`, as no table's name does. Stages of one name have the same columns, and
    /// are read as one table, which is their `UNION ALL`.
    pub name: String,
    pub tables: Sides<String>,
    pub lookups: Vec<String>,
    pub spec: JoinSpec,
}

/// What a join does besides matching keys. The default is nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Steps {
    /// What each side yields, from the columns of its table. The joined row has the left's and then the
    /// right's, and no key is merged. Without this, it has the columns of `JOIN ... USING`.
    pub columns: Option<Sides<Vec<Named>>>,
    /// Only the left table is read, and each of its rows is a joined row. The right table's name and keys
    /// repeat the left's, and the type is `Left`. With no keys, rows stay where they were scanned.
    pub has_one_table: bool,
    /// All rows with equal keys, even null ones, meet in one task.
    pub keeps_keys_whole: bool,
    /// Over that side's `columns`. Rows that are equal in `within` have equal keys.
    pub firsts: Sides<Option<Firsts>>,
    /// Two rows match only if this is also true of the `columns` of both.
    pub condition: Option<String>,
    pub nearest: Option<Nearest>,
    /// Each works on what the one before it yields, within one task.
    pub after: Vec<Step>,
    #[serde(default)]
    pub unique: Option<UniqueKeys>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Step {
    Filter(String),
    Project(Vec<Named>),
    Lookup(Lookup),
    Aggregate(Aggregate),
    Firsts(Firsts),
    Window(Window),
    Sets(GroupingSets),
    /// Yields each row once for each element of a list, with that appended. The expression is a name, without
    /// quotes. A `BIGINT` stands for the numbers from zero that are below it.
    Unnest(Named),
}

/// A column. If its expression is only the name of another, it keeps that one's stored type.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Named {
    pub name: String,
    pub expression: String,
}

/// A join with a small table, on the right, of which every worker holds all rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lookup {
    /// A position in the stage's `lookups`.
    pub table: u32,
    /// That table's columns. The leader puts in those that it finds.
    #[serde(default)]
    pub schema: Schema,
    pub predicate: Option<String>,
    /// What it appends to a row, from the columns of its table. A semi or anti join appends nothing.
    pub columns: Vec<Named>,
    /// With none, every pair of rows is tried.
    pub on: Vec<KeyPair>,
    /// Over the row and `columns`.
    pub condition: Option<String>,
    /// Neither `Right` nor `Full`.
    pub how: JoinType,
}

/// `ASOF JOIN`: of the right rows that match a left row, only the one nearest to it counts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Nearest {
    pub columns: Sides<String>,
    /// Whether the right value lies below the left one, or above it.
    pub is_below: bool,
    pub may_equal: bool,
}

/// It yields the `groups`, and then the `values` or their states. `DISTINCT` has no values.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Aggregate {
    pub mode: AggregateMode,
    pub groups: Vec<String>,
    pub values: Vec<AggregateCall>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AggregateMode {
    /// From rows to states. It may yield a group many times.
    Partial,
    /// From the states of the same aggregate to values. One task must have all states of a group.
    Final,
    /// From rows to values. One task must have all rows of a group.
    Whole,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AggregateCall {
    pub name: String,
    /// DuckDB's name for it.
    pub function: String,
    /// Names of columns. `count(*)` has none.
    pub arguments: Vec<String>,
    /// A column that must be true for a row to count.
    pub filter: Option<String>,
    /// Whether it reads states, and whether it yields them, even if the mode does not say so. A call can
    /// then pass through the two aggregates that `count(DISTINCT)` becomes.
    #[serde(default)]
    pub from_state: bool,
    #[serde(default)]
    pub to_state: bool,
}

/// Yields each row once for each of the `sets`, with the `columns` and then the set appended. An aggregate by
/// those is then a `GROUP BY GROUPING SETS`.
///
/// A set that lacks all columns has a group even if there are no rows. So each task also yields a *blank* row for
/// it, which is null but for the set, and which the aggregate must not count.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupingSets {
    /// Each expression is a name, without quotes.
    pub columns: Vec<Named>,
    /// A bit for each column, from the lowest, which is set if the column is null. Higher bits tell repeats apart.
    pub sets: Vec<u64>,
    /// That of the column with the set.
    pub name: String,
}

impl GroupingSets {
    pub const COLUMNS_MAX: usize = 48;
}

/// Keeps the first rows of each group, as `row_number() OVER (...) <= rows` does.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Firsts {
    pub within: Vec<String>,
    pub order: Vec<SortKey>,
    pub rows: u64,
    /// The name of a column to append, with each row's number.
    pub number: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SortKey {
    pub column: String,
    pub is_descending: bool,
    pub nulls_first: bool,
}

impl QueryStage {
    /// The names of the tables and stages that it reads.
    pub fn reads(&self) -> impl Iterator<Item = &String> {
        [&self.tables.left, &self.tables.right].into_iter().chain(&self.lookups)
    }
}

impl Query {
    pub const STAGES_MAX: usize = 256;

    pub fn has_stage(&self, name: &str) -> bool {
        self.earlier.iter().any(|stage| stage.name == name)
    }
}

impl JoinRequest {
    /// The names of the tables and stages that the last join reads.
    pub fn reads(&self) -> impl Iterator<Item = &String> {
        [&self.tables.left, &self.tables.right].into_iter().chain(&self.query.lookups)
    }

    /// Every place where it names one of the user's tables.
    pub fn inputs(&self) -> impl Iterator<Item = &String> {
        let sides = self.reads().take(2).filter(|name| !self.views().any(|it| it == *name));
        sides.chain(self.other_inputs())
    }

    /// The same, without the two sides of the last join.
    pub fn other_inputs(&self) -> impl Iterator<Item = &String> {
        let earlier = self.query.earlier.iter().flat_map(QueryStage::reads);
        let names = self.query.lookups.iter().chain(earlier);
        names.filter(|name| !self.views().any(|it| it == *name)).chain(&self.target)
    }

    /// The names that stand for no table of the user's.
    fn views(&self) -> impl Iterator<Item = &str> {
        let of_target = self.target.iter().flat_map(|_| [Rewrite::TARGET, Rewrite::TOUCHED]);
        self.query.earlier.iter().map(|stage| &*stage.name).chain(of_target)
    }

    pub fn inputs_mut(&mut self) -> impl Iterator<Item = &mut String> {
        let views = Vec::from_iter(self.views().map(str::to_owned));
        let Query { lookups, earlier, .. } = &mut *self.query;
        let earlier = earlier.iter_mut().map(|stage| (&mut stage.tables, &mut stage.lookups));
        let joins = [(&mut self.tables, lookups)].into_iter().chain(earlier);
        let names = joins
            .flat_map(|(Sides { left, right }, lookups)| [left, right].into_iter().chain(lookups));
        names.filter(move |name| !views.contains(name)).chain(&mut self.target)
    }

    /// One of its earlier stages, as a join of its own.
    pub fn of_stage(&self, stage: &QueryStage) -> JoinRequest {
        let mut join = JoinRequest::new(stage.tables.clone(), stage.spec.clone(), self.policy);
        join.query.lookups = stage.lookups.clone();
        join
    }

    /// The same statement with its [other plan](JoinRequest::other_plan).
    pub fn fallback(&self) -> Option<JoinRequest> {
        let (last, earlier) = self.other_plan.split_last()?;
        let mut plan = self.of_stage(last);
        (plan.query.earlier, plan.target) = (earlier.into(), self.target.clone());
        Some(self.with_plan(plan))
    }

    /// The last join, with no name.
    pub fn last_stage(&self) -> QueryStage {
        let (tables, lookups) = (self.tables.clone(), self.query.lookups.clone());
        QueryStage { name: String::new(), tables, lookups, spec: self.spec.clone() }
    }

    /// Whether a refresh may join only the keys and files that have changed.
    pub fn is_refreshable_in_part(&self) -> bool {
        // What is not named here must be absent, so that a new kind of step is safe by default.
        let Steps { columns, after, condition, .. } = &*self.spec.steps;
        let understood = Steps {
            columns: columns.clone(),
            after: after.iter().filter(|step| step.is_by_row()).cloned().collect(),
            condition: condition.clone().filter(|_| self.spec.how == JoinType::Inner),
            ..Steps::default()
        };
        self.query.earlier.is_empty() && *self.spec.steps == understood
    }
}

impl JoinSpec {
    /// The sides of which a task needs all rows that have its keys. Under a condition, the keys of the rest
    /// would not tell it which rows of the other side stand alone.
    pub fn uncut_sides(&self) -> Sides<bool> {
        let Steps { keeps_keys_whole, firsts, condition, nearest, .. } = &*self.steps;
        Sides::from_fn(|side| {
            *keeps_keys_whole
                || firsts[side].is_some()
                || (nearest.is_some() && side == Side::Right)
                || (condition.is_some() && self.how.emits_alone(side.other()))
        })
    }

    /// Gives each lookup the schema at its position. It is `None` if one has none.
    pub fn with_lookup_schemas(&self, schemas: &[&Schema]) -> Option<JoinSpec> {
        let mut spec = self.clone();
        for step in &mut spec.steps.after {
            if let Step::Lookup(lookup) = step {
                lookup.schema = Schema::clone(schemas.get(lookup.table as usize)?);
            }
        }
        Some(spec)
    }
}

impl Step {
    fn is_by_row(&self) -> bool {
        matches!(self, Step::Filter(_) | Step::Project(_) | Step::Lookup(_))
    }
}

impl Steps {
    /// Whether a task can be made to write the same bytes in whatever order its blocks arrive.
    pub fn are_reproducible(&self) -> bool {
        self.condition.is_none()
            && self.nearest.is_none()
            && self.firsts == Sides::default()
            && self.after.iter().all(Step::is_by_row)
    }

    /// Whether the join has any use for this side's files.
    pub fn reads(&self, side: Side) -> bool {
        (side == Side::Left || !self.has_one_table) && self.unique.is_none_or(|it| it.sides[side])
    }

    /// Whether the steps after the join make at least one row of each joined row.
    pub fn keeps_every_row(&self) -> bool {
        self.after.iter().all(|step| {
            matches!(step, Step::Project(_) | Step::Lookup(Lookup { how: JoinType::Left, .. }))
        })
    }

    pub fn lookups(&self) -> impl Iterator<Item = &Lookup> {
        self.after.iter().filter_map(|it| if let Step::Lookup(it) = it { Some(it) } else { None })
    }
}
