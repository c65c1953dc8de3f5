//! Takes apart a statement that writes to a table. This is an allow-list: a clause that is not named here is refused.

use sqlparser::ast::{
    Assignment, Delete, Expr, FromTable, Insert, Merge, ObjectName, Query, SetExpr, Statement,
    TableAlias, TableFactor, TableObject, TableWithJoins, Update, UpdateTableFromKind, With,
};

use crate::resolve::{NamedTable, own_name, refuse, table_name};
use crate::{Result, SqlError, TableName, unsupported};

pub struct Write<'a> {
    pub table: TableName,
    /// What the statement calls it, unless it has an alias.
    pub own_name: String,
    pub alias: Option<&'a TableAlias>,
    pub with: Option<&'a With>,
    pub change: Change<'a>,
}

#[derive(Clone, Copy)]
pub enum Change<'a> {
    Insert(&'a Insert, &'a Query),
    Delete {
        using: &'a [TableWithJoins],
        selection: Option<&'a Expr>,
    },
    Update {
        assignments: &'a [Assignment],
        from: &'a [TableWithJoins],
        selection: Option<&'a Expr>,
    },
    Merge(&'a Merge),
}

impl<'a> Write<'a> {
    /// It is `None` for a `SELECT`.
    pub fn of(query: &'a Query) -> Result<Option<Write<'a>>> {
        let (SetExpr::Insert(statement)
        | SetExpr::Update(statement)
        | SetExpr::Delete(statement)
        | SetExpr::Merge(statement)) = &*query.body
        else {
            return Ok(None);
        };
        let ((name, alias), change) = match statement {
            Statement::Insert(it) => insert(it)?,
            Statement::Delete(it) => delete(it)?,
            Statement::Update(it) => update(it)?,
            Statement::Merge(it) => {
                refuse([
                    ("RETURNING", it.output.is_some()),
                    ("MERGE without WHEN", it.clauses.is_empty()),
                ])?;
                (plain_table(&it.table)?, Change::Merge(it))
            }
            other => return Err(unsupported(other)),
        };
        let has_more =
            query.order_by.is_some() || query.limit_clause.is_some() || query.fetch.is_some();
        refuse([("ORDER BY or LIMIT", has_more || !query.locks.is_empty())])?;
        let table = table_name(name, None).ok_or_else(|| unsupported(name))?;
        let own_name = own_name(&table, name, false).unwrap_or_default();
        Ok(Some(Write { table, own_name, alias, with: query.with.as_ref(), change }))
    }
}

type Parts<'a> = ((&'a ObjectName, Option<&'a TableAlias>), Change<'a>);

/// These name every field, so that a new one of the parser's cannot be ignored unnoticed.
fn insert(insert: &Insert) -> Result<Parts<'_>> {
    #[rustfmt::skip]
    let Insert {
        insert_token: _, optimizer_hints: _, into: _, table_alias: _, has_table_keyword: _, table, columns, by_name,
        source, or, ignore, overwrite, assignments, partitioned, after_columns, overriding, on, returning, output,
        replace_into, priority, insert_alias, settings, format_clause, multi_table_insert_type,
        multi_table_into_clauses: _, multi_table_when_clauses: _, multi_table_else_clause: _,
    } = insert;
    let is_foreign = !assignments.is_empty()
        || overriding.is_some()
        || priority.is_some()
        || insert_alias.is_some()
        || settings.is_some()
        || format_clause.is_some()
        || multi_table_insert_type.is_some();
    refuse([
        ("INSERT OR", or.is_some() || *ignore || *replace_into),
        ("INSERT OVERWRITE", *overwrite),
        ("PARTITION", partitioned.is_some() || !after_columns.is_empty()),
        ("ON CONFLICT", on.is_some()),
        ("RETURNING", returning.is_some() || output.is_some()),
        ("BY NAME beside a list of columns", *by_name && !columns.is_empty()),
        ("this form of INSERT", is_foreign),
    ])?;
    match (table, source) {
        (TableObject::TableName(name), Some(source)) => {
            Ok(((name, None), Change::Insert(insert, source)))
        }
        _ => Err(unsupported(insert)),
    }
}

fn delete(delete: &Delete) -> Result<Parts<'_>> {
    #[rustfmt::skip]
    let Delete {
        delete_token: _, optimizer_hints: _, tables, from, on_cluster, using, selection, returning, output, order_by,
        limit, settings,
    } = delete;
    refuse([
        ("RETURNING", returning.is_some() || output.is_some()),
        ("ORDER BY or LIMIT", !order_by.is_empty() || limit.is_some()),
        ("this form of DELETE", !tables.is_empty() || on_cluster.is_some() || settings.is_some()),
    ])?;
    let (FromTable::WithFromKeyword(from) | FromTable::WithoutKeyword(from)) = from;
    let change = Change::Delete {
        using: using.as_deref().unwrap_or_default(),
        selection: selection.as_ref(),
    };
    Ok((only_table(from)?, change))
}

fn update(update: &Update) -> Result<Parts<'_>> {
    #[rustfmt::skip]
    let Update {
        update_token: _, optimizer_hints: _, table, on_cluster, assignments, from, selection, returning, output, or,
        order_by, limit, settings,
    } = update;
    refuse([
        ("RETURNING", returning.is_some() || output.is_some()),
        ("ORDER BY or LIMIT", !order_by.is_empty() || limit.is_some()),
        ("this form of UPDATE", or.is_some() || on_cluster.is_some() || settings.is_some()),
    ])?;
    let from = match from {
        Some(UpdateTableFromKind::AfterSet(from) | UpdateTableFromKind::BeforeSet(from)) => {
            &from[..]
        }
        None => &[],
    };
    let change = Change::Update { assignments, from, selection: selection.as_ref() };
    Ok((only_table(std::slice::from_ref(table))?, change))
}

fn only_table(tables: &[TableWithJoins]) -> Result<(&ObjectName, Option<&TableAlias>)> {
    match tables {
        [TableWithJoins { relation, joins }] if joins.is_empty() => plain_table(relation),
        _ => Err(SqlError::Unsupported("writing to several tables".into())),
    }
}

fn plain_table(factor: &TableFactor) -> Result<(&ObjectName, Option<&TableAlias>)> {
    match NamedTable::of(factor) {
        Some(NamedTable { name, alias, args: None })
            if alias.is_none_or(|it| it.columns.is_empty()) =>
        {
            Ok((name, alias))
        }
        _ => Err(SqlError::Unsupported(format!("writing to {}", crate::quote(factor)))),
    }
}
