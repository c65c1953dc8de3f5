//! What a name in an expression refers to.

use std::collections::HashSet;

use sqlparser::ast::{Expr, Ident, NamedWindowDefinition};

use super::expression::bare;
use super::term::Term;
use super::{Context, Order, invalid};
use crate::{Result, SqlError, joined, quote};

/// A column of a `FROM` clause.
#[derive(Clone)]
pub struct Column {
    pub table: Option<String>,
    pub name: String,
    pub term: Term,
    /// Whether `USING` has put another in its place, so that only its table's name reaches it.
    pub is_merged: bool,
    /// If `USING` has made it, the tables' columns that it stands for.
    pub members: Vec<Term>,
}

#[derive(Clone)]
pub struct Scope<'a> {
    pub columns: &'a [Column],
    /// The items of the `SELECT` list. A column of the same name wins, unless `groups` says otherwise.
    pub aliases: &'a [(String, Term)],
    /// Present in `HAVING`, where only a column that is one of these wins over an alias.
    pub groups: Option<&'a [Term]>,
    /// The items of `GROUP BY` as written. Present in `HAVING` and `QUALIFY`.
    pub group_by: Option<&'a [Expr]>,
    /// Whether its expressions are those of grouping sets, or are computed from their rows.
    pub has_sets: bool,
    pub windows: &'a [NamedWindowDefinition],
    /// That of the rows of `FROM`, which windows see unless those are grouped.
    pub(super) order: &'a Order,
    pub is_grouped: bool,
    pub(super) context: Context<'a>,
}

/// What the first parts of a dotted name refer to. The other parts are fields of that.
pub struct Found<'a, 'p> {
    pub name: &'a str,
    pub term: &'a Term,
    pub fields: &'p [Ident],
}

impl<'a> Scope<'a> {
    pub(super) fn new(columns: &'a [Column], context: &Context<'a>) -> Scope<'a> {
        Scope {
            columns,
            aliases: &[],
            groups: None,
            group_by: None,
            has_sets: false,
            windows: &[],
            order: &Order::None,
            is_grouped: false,
            context: context.clone(),
        }
    }

    pub fn find<'p>(&self, path: &'p [Ident]) -> Result<Option<Found<'a, 'p>>> {
        if let [table, name, fields @ ..] = path {
            let own = self.columns.iter().filter(|it| it.is_of(&table.value));
            if let Some(column) = only(own, &name.value)? {
                return Ok(Some(Found { name: &column.name, term: &column.term, fields }));
            }
        }
        let (name, fields) = (&path[0].value, &path[1..]);
        let column = unqualified(self.columns, name)?.map(|it| (&it.name, &it.term));
        let alias = self.aliases.iter().rfind(|(alias, _)| alias.eq_ignore_ascii_case(name));
        let wins = |(_, term): &(_, &Term)| {
            self.groups.is_none_or(|groups| groups.iter().any(|it| it.sql == term.sql))
        };
        match column.filter(wins).or(alias.map(|(name, term)| (name, term))).or(column) {
            Some((name, term)) => Ok(Some(Found { name, term, fields })),
            None => match self.context.outer.map_or(Ok(None), |outer| outer.find(path))? {
                // A copy of its call would be computed from the subquery's rows.
                Some(it) if it.term.has_aggregate || it.term.has_window => {
                    Err(SqlError::Unsupported(format!(
                        "{}, an aggregate or a window of the outer query, within a subquery",
                        quote(it.name)
                    )))
                }
                found => Ok(found),
            },
        }
    }

    /// Whether it [has sets](Scope::has_sets), or an outer query has.
    pub fn is_under_sets(&self) -> bool {
        self.has_sets || self.context.outer.is_some_and(Scope::is_under_sets)
    }

    /// Whether a word such as `current_date` is a name here. As in DuckDB, no name of an outer query counts, and
    /// in `HAVING` and `QUALIFY` an alias counts only if `GROUP BY` names it.
    pub fn hides_clock(&self, word: &str) -> bool {
        let is_word = |name: &str| name.eq_ignore_ascii_case(word);
        let names_it = |tree| matches!(bare(tree), Expr::Identifier(it) if is_word(&it.value));
        self.columns.iter().any(|it| is_word(&it.name))
            || (self.aliases.iter().any(|it| is_word(&it.0))
                && self.group_by.is_none_or(|it| it.iter().any(names_it)))
    }

    /// Whether the term names one of the columns, if only in a subquery.
    pub fn is_read_by(&self, term: &Term) -> bool {
        let words: HashSet<_> = term.sql.split(|it: char| !it.is_ascii_alphanumeric()).collect();
        let mut ids = self.columns.iter().flat_map(|it| it.term.operands.keys());
        ids.any(|id| words.contains(&*id.to_string()))
    }

    pub fn missing<T>(&self, path: &[Ident]) -> Result<T> {
        let is_qualified = self.columns.iter().any(|it| it.is_of(&path[0].value));
        let near = self.columns.iter().filter(|it| match is_qualified {
            true => it.is_of(&path[0].value),
            false => !it.is_merged,
        });
        let existing = lazyjoin_predicate::excerpt(&joined(near.map(Column::full_name), ", "));
        let advice = if existing.is_empty() { "" } else { "; use one of " };
        invalid(format!("there is no column {}{advice}{existing}", quote(joined(path, "."))))
    }
}

impl Column {
    pub fn is_of(&self, table: &str) -> bool {
        self.table.as_ref().is_some_and(|own| own.eq_ignore_ascii_case(table))
    }

    fn full_name(&self) -> String {
        joined(self.table.iter().chain([&self.name]), ".")
    }
}

pub fn unqualified<'a>(columns: &'a [Column], name: &str) -> Result<Option<&'a Column>> {
    only(columns.iter().filter(|it| !it.is_merged), name)
}

fn only<'a>(columns: impl Iterator<Item = &'a Column>, name: &str) -> Result<Option<&'a Column>> {
    let found = Vec::from_iter(columns.filter(|it| it.name.eq_ignore_ascii_case(name)));
    if found.len() > 1 {
        let candidates = joined(found.iter().map(|it| quote(it.full_name())), " or ");
        return invalid(format!("{} could be {candidates}; name its table", quote(name)));
    }
    Ok(found.first().copied())
}
