//! Resolves `INSERT` into the query of its new rows, and `DELETE`, `UPDATE` and `MERGE` into that of a rewrite's
//! [changes](Rewrite::CHANGES).

use std::collections::BTreeSet;

use arrow_schema::DataType;
use lazyjoin_model::{Rewrite, Schema};
use lazyjoin_predicate::{AS_STORED, char_length};
use sqlparser::ast::{
    Assignment, AssignmentTarget, Expr, Insert, MergeAction, MergeClause, MergeClauseKind,
    MergeInsertKind, MergeUpdateKind, ObjectName, Query, SetExpr, TableWithJoins, Values,
};
use sqlparser::dialect::DuckDbDialect;
use sqlparser::parser::Parser;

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
                    let value =
                        values.iter().find(|it| it.0 == at).map_or(&column.term, |it| &it.1);
                    items.push((Rewrite::value(at), value.clone()));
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
        let columns = column_types(&table.schema)?;
        let names = Vec::from_iter(columns.iter().map(|it| &*it.0));
        let listed = insert.columns.iter().map(|it| position(&names, it, None));
        let mut places = listed.collect::<Result<Vec<_>>>()?;
        if places.is_empty() {
            places.extend(0..names.len());
        }
        let rows = match (
            &*source.body,
            &source.with,
            &source.order_by,
            &source.limit_clause,
            &source.fetch,
        ) {
            (SetExpr::Values(values), None, None, None, None) if !insert.by_name => {
                self.values(&with_casts(values, places.iter().map(|&at| &columns[at].1)), context)?
            }
            _ => self.query(source, context)?,
        };
        if insert.by_name {
            let found = rows.columns.iter().map(|(name, _)| position_of(&names, name));
            places = found.collect::<Result<_>>()?;
        }
        check_places(&names, &places, rows.columns.len())?;
        let mut items = Vec::new();
        for (at, (_, term)) in places.into_iter().zip(&rows.columns) {
            let (name, data_type) = &columns[at];
            match self.cast(term, data_type) {
                Some(cast) => items.push((name.clone(), cast)),
                None if Template::cast(data_type).is_some() => return Err(unfit(name)),
                None if term.data_type().is_null() => {}
                // The table's writer converts it if no value changes, and otherwise refuses.
                None => items.push((name.clone(), term.clone())),
            }
        }
        if items.is_empty() {
            return Err(SqlError::Unsupported("an INSERT of nothing but nested nulls".into()));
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
        Ok(Target { tables: named(rows, Some(write.own_name.clone()), write.alias)?, id })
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
        let mut values = match action {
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
        // A new row has the target's columns as nulls.
        values.retain(|(_, term)| {
            !term.data_type().is_null() || matches!(action, MergeAction::Update(_))
        });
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
        let cast = |(at, value): (usize, Term)| {
            let column = &target.tables.columns[at];
            let to = match column.term.data_type() {
                // The table's writer pads it, and refuses it if it is too long.
                own if char_length(&own).is_some() && own != value.data_type() => DataType::Utf8,
                own => own,
            };
            Ok((at, self.cast(&value, &to).ok_or_else(|| unfit(&column.name))?))
        };
        values.into_iter().map(cast).collect()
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
            let (mut text, mut operands) = (String::new(), vec![number, old]);
            for (action, values) in actions.iter().enumerate() {
                if let Action::Write(values) = values
                    && let Some((_, value)) = values.iter().find(|it| it.0 == at)
                {
                    text += &format!(" WHEN {} = {action} THEN {}", hole(0), hole(operands.len()));
                    operands.push(value);
                }
            }
            let case = format!("CASE{text} ELSE {} END", hole(1));
            let value = match operands.iter().all(|it| it.is_column()) {
                _ if text.is_empty() => old.clone(),
                // A choice among columns keeps how they are stored, and may be nested.
                true => {
                    let text = format!("{AS_STORED}({case})");
                    self.call(
                        Template { text, data_type: old.data_type(), kind: Kind::Fence },
                        &operands,
                    )
                }
                false => self.typed_call(case, Kind::Other, &operands).checked(name)?,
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

fn column_types(schema: &Schema) -> Result<Vec<(String, DataType)>> {
    lazyjoin_rows::column_types(schema).map_err(|error| SqlError::Invalid(error.to_string()))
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

/// In an `INSERT`, DuckDB casts each value by itself, and seeks no common type for a column.
fn with_casts<'a>(values: &Values, types: impl Iterator<Item = &'a DataType>) -> Values {
    let mut values = values.clone();
    for (at, data_type) in types.enumerate() {
        let Some(text) = Template::cast(data_type).map(|it| it.fill(&["NULL"])) else { continue };
        let cast =
            Parser::new(&DuckDbDialect).try_with_sql(&text).and_then(|mut it| it.parse_expr());
        for value in values.rows.iter_mut().filter_map(|row| row.get_mut(at)) {
            let mut cast = cast.clone().expect("a template is valid");
            if let Expr::Cast { expr, .. } = &mut cast {
                std::mem::swap(&mut **expr, value);
                *value = cast;
            }
        }
    }
    values
}

fn unfit(column: &str) -> SqlError {
    SqlError::Unsupported(format!("a null or a value of another type for {}", quote(column)))
}
