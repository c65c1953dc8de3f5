//! Resolves `INSERT` into the query of its new rows, and `DELETE`, `UPDATE` and `MERGE` into that of a rewrite's
//! [changes](Rewrite::CHANGES).

use std::collections::BTreeSet;

use arrow_schema::DataType;
use lazyjoin_model::Rewrite;
use sqlparser::ast::{
    Assignment, AssignmentTarget, Expr, Insert, MergeAction, MergeClause, MergeClauseKind,
    MergeInsertKind, MergeUpdateKind, ObjectName, Query, TableWithJoins,
};

use super::assignment::{Destination, bare_values, with_casts};
use super::from::{Tables, named};
use super::scope::{Column, Scope};
use super::stars::parts;
use super::term::Term;
use super::{Context, Relation, Resolver, invalid};
use crate::template::{Kind, Template, hole};
use crate::writes::{Change, Write};
use crate::{Result, SqlError, Table, joined, quote, unsupported};

/// The table that is changed, in a `FROM` clause.
struct Target {
    tables: Tables,
    id: Term,
    destinations: Vec<Destination>,
}

/// What one `WHEN` does with a row. Its values are by the positions of the target's columns.
enum Action {
    Nothing,
    Delete,
    Write(Vec<(usize, Term)>),
}

impl Resolver<'_> {
    pub(super) fn write<'a>(&mut self, write: &'a Write<'a>) -> Result<Relation> {
        let context = &Context::default().with_tables_of(write.with)?;
        let table = self.setting.tables.get(&write.table);
        let table = table.ok_or(SqlError::MissingTable(write.table.clone()))?;
        if let Change::Insert(insert, source) = write.change {
            return self.insert(table, insert, source, context);
        }
        let target = self.target(table, write)?;
        match write.change {
            Change::Insert(..) => unreachable!("it has been resolved"),
            Change::Delete { using, selection } => {
                let (clauses, _) = self.selected(&target, using, selection, context)?;
                let rows = self.project(&[(Rewrite::ROW.into(), target.id)], &clauses)?;
                let rows = if using.is_empty() { rows } else { self.distinct(rows)? };
                let items = self.identity(&rows.columns[0].1);
                self.project(&items, &format!("FROM ({})", rows.sql))
            }
            Change::Update { assignments, from, selection } => {
                let (clauses, columns) = self.selected(&target, from, selection, context)?;
                let values = self.assigned(&target, assignments, &Scope::new(&columns, context))?;
                let mut items = self.identity(&target.id);
                items.push((Rewrite::STAYS.into(), self.call(Template::test("true"), &[])));
                for (at, column) in target.tables.columns.iter().enumerate() {
                    let value = match values.iter().find(|it| it.0 == at) {
                        Some((_, null)) if null.data_type().is_null() => {
                            self.chosen("-1", &[], &[&column.term], column.term.data_type())
                        }
                        Some((_, value)) => value.clone(),
                        None => column.term.clone(),
                    };
                    items.push((Rewrite::value(at), value));
                }
                self.project(&items, &clauses)
            }
            Change::Merge(merge) => {
                let source = self.factor(&merge.source, context)?;
                self.merge_rows(&target, source, &merge.on, &merge.clauses, context)
            }
        }
    }

    fn insert<'a>(
        &mut self,
        table: &Table,
        insert: &Insert,
        source: &'a Query,
        context: &Context<'a>,
    ) -> Result<Relation> {
        let columns = Destination::all_of(&table.schema)?;
        let names = Vec::from_iter(columns.iter().map(|it| &*it.name));
        let listed = insert.columns.iter().map(|it| position(&names, it, None));
        let mut places = listed.collect::<Result<Vec<_>>>()?;
        if places.is_empty() {
            places.extend(0..names.len());
        }
        let rows = match bare_values(source).filter(|_| !insert.by_name) {
            Some(values) => {
                self.values(&with_casts(values, places.iter().map(|&at| &columns[at])), context)?
            }
            None => self.query(source, context)?,
        };
        if insert.by_name {
            let found = rows.columns.iter().map(|(name, _)| position_of(&names, name));
            places = found.collect::<Result<_>>()?;
        }
        check_places(&names, &places, rows.columns.len())?;
        let mut items = Vec::new();
        for (at, (_, term)) in places.into_iter().zip(&rows.columns) {
            let value = self.fitted(term, &columns[at])?;
            let value = if value.data_type().is_null() {
                self.chosen("-1", &[], &[], value.data_type())
            } else {
                value
            };
            items.push((columns[at].name.clone(), value));
        }
        self.project(&items, &format!("FROM ({})", rows.sql))
    }

    fn target(&mut self, table: &Table, write: &Write) -> Result<Target> {
        let schema = lazyjoin_rows::with_row_ids(&table.schema)
            .map_err(|it| SqlError::Invalid(it.to_string()))?;
        let mut rows = self.scan_of(
            Table { name: Rewrite::TARGET.into(), schema, ..table.clone() },
            &write.table,
        )?;
        let (_, id) = rows.columns.pop().expect("it has just been added");
        Ok(Target {
            tables: named(rows, Some(write.own_name.clone()), write.alias)?,
            id,
            destinations: Destination::all_of(&table.schema)?,
        })
    }

    /// The `FROM` and the `WHERE` of the target's rows beside those of some others, and the columns of all.
    fn selected(
        &mut self,
        target: &Target,
        others: &[TableWithJoins],
        selection: Option<&Expr>,
        context: &Context,
    ) -> Result<(String, Vec<Column>)> {
        let (mut clauses, mut columns) =
            (format!("FROM {}", target.tables.sql), target.tables.columns.clone());
        if !others.is_empty() {
            let others = self.from(others, context)?;
            clauses +=
                &format!(" CROSS JOIN (SELECT {} FROM {})", ids(&others.columns), others.sql);
            columns.extend(others.columns);
        }
        if let Some(condition) = selection {
            clauses += &self.condition("WHERE", condition, &Scope::new(&columns, context))?;
        }
        Ok((clauses, columns))
    }

    /// One join finds the pairs and the lone rows of both sides, so the source is read once.
    fn merge_rows(
        &mut self,
        target: &Target,
        source: Tables,
        on: &Expr,
        clauses: &[MergeClause],
        context: &Context,
    ) -> Result<Relation> {
        let both = [&target.tables.columns[..], &source.columns].concat();
        let on = self.condition("ON", on, &Scope::new(&both, context))?;
        let (truth, is_there) =
            (self.call(Template::test("true"), &[]), self.column("source", DataType::Boolean, 0)?);
        let marked = format!(
            "(SELECT {} AS {}, {} FROM {})",
            truth.sql,
            is_there.sql,
            ids(&source.columns),
            source.sql
        );

        // For matched rows, rows that only the source has, and rows that only the target has.
        let (mut cases, mut actions) = ([(); 3].map(|()| String::new()), Vec::new());
        let mut operands = vec![target.id.clone(), is_there.clone()];
        for (number, clause) in clauses.iter().enumerate() {
            let (kind, columns) = match clause.clause_kind {
                MergeClauseKind::Matched => (0, &both),
                MergeClauseKind::NotMatched | MergeClauseKind::NotMatchedByTarget => {
                    (1, &source.columns)
                }
                MergeClauseKind::NotMatchedBySource => (2, &target.tables.columns),
            };
            let scope = Scope::new(columns, context);
            operands.push(match &clause.predicate {
                Some(condition) => self.truth(condition, &scope)?.allowed_in("WHEN", false)?,
                None => truth.clone(),
            });
            actions.push(self.action(
                &clause.action,
                target,
                (kind < 2).then_some(&source),
                &scope,
            )?);
            let number =
                if let Some(Action::Nothing) = actions.last() { -1 } else { number as i64 };
            cases[kind] += &format!(" WHEN {} THEN {number}", hole(operands.len() - 1));
        }
        let how = match (cases[1].is_empty(), cases[2].is_empty()) {
            (true, true) => "INNER",
            (true, false) => "LEFT",
            (false, true) => "RIGHT",
            (false, false) => "FULL",
        };
        let [matched, new, lone] = cases
            .map(|it| if it.is_empty() { "-1".into() } else { format!("CASE{it} ELSE -1 END") });
        let (id, there) = (hole(0), hole(1));
        let text = format!(
            "CASE WHEN {id} IS NULL THEN {new} WHEN {there} IS NULL THEN {lone} ELSE {matched} END"
        );
        let chosen =
            self.typed_call(text, Kind::Fence, &Vec::from_iter(&operands)).checked("WHEN")?;
        let number = self.column("action", chosen.data_type(), 0)?;
        let acts = self.call(Template::test("$0 >= 0"), &[&number]);
        let from = format!(
            "FROM (SELECT {} AS {}, {}, {} FROM {} {how} JOIN {marked}{on}) WHERE {}",
            chosen.sql,
            number.sql,
            target.id.sql,
            ids(&both),
            target.tables.sql,
            acts.sql
        );
        let mut items = self.identity(&target.id);
        if actions.iter().any(|it| matches!(it, Action::Write(_))) {
            items.extend(self.written(target, &number, &actions)?);
        }
        self.project(&items, &from)
    }

    fn action(
        &mut self,
        action: &MergeAction,
        target: &Target,
        source: Option<&Tables>,
        scope: &Scope,
    ) -> Result<Action> {
        let names = Vec::from_iter(target.tables.columns.iter().map(|it| &*it.name));
        let values = match action {
            MergeAction::DoNothing { .. } => return Ok(Action::Nothing),
            MergeAction::Delete { .. } => return Ok(Action::Delete),
            MergeAction::Update(it)
                if it.update_predicate.is_none() && it.delete_predicate.is_none() =>
            {
                match &it.kind {
                    MergeUpdateKind::Set(assignments) => {
                        return self.assigned(target, assignments, scope).map(Action::Write);
                    }
                    MergeUpdateKind::Wildcard => starred(&names, source)?,
                }
            }
            MergeAction::Insert(it) if it.insert_predicate.is_none() => match &it.kind {
                MergeInsertKind::Wildcard => starred(&names, source)?,
                MergeInsertKind::Values(values) if let [row] = &values.rows[..] => {
                    let listed = it.columns.iter().map(|it| position(&names, it, None));
                    let mut places = listed.collect::<Result<Vec<_>>>()?;
                    places.extend((0..names.len()).filter(|_| it.columns.is_empty()));
                    check_places(&names, &places, row.len())?;
                    let terms =
                        row.iter().map(|it| self.value(it, scope)?.allowed_in("INSERT", false));
                    places.into_iter().zip(terms.collect::<Result<Vec<_>>>()?).collect()
                }
                _ => return Err(unsupported(action)),
            },
            _ => return Err(unsupported(action)),
        };
        self.cast_for(target, values).map(Action::Write)
    }

    fn assigned(
        &mut self,
        target: &Target,
        assignments: &[Assignment],
        scope: &Scope,
    ) -> Result<Vec<(usize, Term)>> {
        let columns = &target.tables.columns;
        let (names, mut values) = (Vec::from_iter(columns.iter().map(|it| &*it.name)), Vec::new());
        for assignment in assignments {
            let AssignmentTarget::ColumnName(name) = &assignment.target else {
                return Err(unsupported(assignment));
            };
            let value = self.value(&assignment.value, scope)?.allowed_in("SET", false)?;
            values.push((position(&names, name, columns.first())?, value));
        }
        check_places(&names, &Vec::from_iter(values.iter().map(|it| it.0)), values.len())?;
        self.cast_for(target, values)
    }

    fn cast_for(
        &mut self,
        target: &Target,
        values: Vec<(usize, Term)>,
    ) -> Result<Vec<(usize, Term)>> {
        let cast =
            |(at, value): (usize, Term)| Ok((at, self.fitted(&value, &target.destinations[at])?));
        let is_untyped = |term: &Term| term.data_type().is_null();
        let changes = |(at, value): &(usize, Term)| {
            !is_untyped(value) || !is_untyped(&target.tables.columns[*at].term)
        };
        values.into_iter().filter(changes).map(cast).collect()
    }

    /// Whether a row stays, and its value in each column, if it gets the action of this `number`.
    fn written(
        &mut self,
        target: &Target,
        number: &Term,
        actions: &[Action],
    ) -> Result<Vec<(String, Term)>> {
        let writing = (0..actions.len()).filter(|&at| matches!(actions[at], Action::Write(_)));
        let stays = Template::test(&format!("$0 IN ({})", joined(writing, ", ")));
        let mut items = vec![(Rewrite::STAYS.into(), self.call(stays, &[number]))];
        for (at, Column { name, term: old, .. }) in target.tables.columns.iter().enumerate() {
            let (mut cases, mut columns) = (String::new(), vec![old.clone()]);
            for (action, values) in actions.iter().enumerate() {
                let Action::Write(values) = values else { continue };
                let Some((_, value)) = values.iter().find(|it| it.0 == at) else { continue };
                if value.data_type().is_null() {
                    cases += &format!(" WHEN {} = {action} THEN -1", hole(0));
                    continue;
                }
                cases += &format!(" WHEN {} = {action} THEN {}", hole(0), columns.len());
                // It is computed only for the rows of its action, since it may fail on others.
                let guarded = format!("CASE WHEN {} = {action} THEN {} END", hole(0), hole(1));
                columns.push(match value.is_column() {
                    true => value.clone(),
                    false => {
                        self.typed_call(guarded, Kind::Fence, &[number, value]).checked(name)?
                    }
                });
            }
            let (position, columns) = (format!("CASE{cases} ELSE 0 END"), Vec::from_iter(&columns));
            let value = match cases.is_empty() {
                true => old.clone(),
                false => self.chosen(&position, &[number], &columns, old.data_type()),
            };
            items.push((Rewrite::value(at), value));
        }
        Ok(items)
    }

    /// The columns that say which row is changed.
    fn identity(&mut self, id: &Term) -> Vec<(String, Term)> {
        let file =
            Template::new(&format!("$0 // {}", 1_u64 << Rewrite::POSITION_BITS), DataType::Int64);
        vec![(Rewrite::ROW.into(), id.clone()), (Rewrite::FILE.into(), self.call(file, &[id]))]
    }
}

/// What a query must select to pass these columns on.
fn ids(columns: &[Column]) -> String {
    joined(BTreeSet::from_iter(columns.iter().flat_map(|it| it.term.operands.keys())), ", ")
}

/// A name may have that of the table before it, if `of_table` is one of its columns.
fn position(names: &[&str], name: &ObjectName, of_table: Option<&Column>) -> Result<usize> {
    match &parts(name)[..] {
        [own] => position_of(names, &own.value),
        [table, own] if of_table.is_some_and(|it| it.is_of(&table.value)) => {
            position_of(names, &own.value)
        }
        _ => Err(SqlError::Unsupported(format!(
            "writing to {}, which is no whole column,",
            quote(name)
        ))),
    }
}

fn position_of(names: &[&str], name: &str) -> Result<usize> {
    let exact = names.iter().position(|it| *it == name);
    let found = exact.or_else(|| names.iter().position(|it| it.eq_ignore_ascii_case(name)));
    found.map_or_else(|| invalid(format!("the table has no column {}", quote(name))), Ok)
}

fn check_places(names: &[&str], places: &[usize], values: usize) -> Result<()> {
    let mut seen = BTreeSet::new();
    match places.iter().find(|&&at| !seen.insert(at)) {
        Some(&at) => invalid(format!("{} is given two values", quote(names[at]))),
        None if places.len() == values => Ok(()),
        None => invalid(format!("{values} values are given for {} columns", places.len())),
    }
}

/// DuckDB fills the columns by position and Spark by name, so `*` is taken only where the two agree.
fn starred(names: &[&str], source: Option<&Tables>) -> Result<Vec<(usize, Term)>> {
    let columns =
        Vec::from_iter(source.iter().flat_map(|it| &it.columns).filter(|it| !it.is_merged));
    let is_alike = |(name, column): (&&str, &&Column)| name.eq_ignore_ascii_case(&column.name);
    match columns.len() == names.len() && names.iter().zip(&columns).all(is_alike) {
        true => Ok(columns.into_iter().map(|it| it.term.clone()).enumerate().collect()),
        false => invalid(
            "`*` needs a source with the table's columns, in their order; list the columns instead",
        ),
    }
}
