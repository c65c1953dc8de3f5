//! Expands `*` and `table.*`, with `EXCLUDE`, `REPLACE` and `RENAME`.

use std::slice::from_ref;

use sqlparser::ast::{
    ExcludeSelectItem, Ident, ObjectName, RenameSelectItem, WildcardAdditionalOptions,
};

use super::scope::{Column, Scope};
use super::term::Term;
use super::{Resolver, invalid};
use crate::{Result, quote, unsupported};

impl Resolver<'_> {
    pub(super) fn star(
        &mut self,
        table: Option<&ObjectName>,
        options: &WildcardAdditionalOptions,
        scope: &Scope,
    ) -> Result<Vec<(String, Term)>> {
        let WildcardAdditionalOptions {
            wildcard_token: _,
            opt_exclude,
            opt_replace,
            opt_rename,
            opt_ilike: None,
            opt_except: None,
            opt_alias: None,
        } = options
        else {
            return Err(unsupported(format!("*{options}")));
        };
        let qualifier = table.and_then(|it| parts(it).pop());
        let columns = Vec::from_iter(scope.columns.iter().filter(|it| match &qualifier {
            Some(table) => it.is_of(&table.value),
            None => !it.is_merged,
        }));
        match table {
            _ if !columns.is_empty() => {}
            Some(table) if scope.find(&parts(table))?.is_some() => {
                return Err(unsupported(format!("{table}.*")));
            }
            Some(table) => return invalid(format!("FROM has no table {}", quote(table))),
            None => return invalid("`*` needs a FROM"),
        }
        let excluded = match opt_exclude {
            Some(ExcludeSelectItem::Single(name)) => vec![parts(name)],
            Some(ExcludeSelectItem::Multiple(names)) => names.iter().map(parts).collect(),
            None => Vec::new(),
        };
        let renamed = match opt_rename {
            Some(RenameSelectItem::Single(item)) => from_ref(item),
            Some(RenameSelectItem::Multiple(items)) => items,
            None => &[],
        };
        let replaced = opt_replace.as_ref().map_or(&[][..], |it| &it.items);
        let others =
            renamed.iter().map(|it| &it.ident).chain(replaced.iter().map(|it| &it.column_name));
        let mut mentioned = excluded.iter().map(Vec::as_slice).chain(others.map(from_ref));
        if let Some(path) = mentioned.find(|path| !columns.iter().any(|it| is_named(it, path))) {
            return scope.missing(path);
        }

        let (mut items, mut used) = (Vec::new(), Vec::new());
        for column in
            columns.into_iter().filter(|it| !excluded.iter().any(|path| is_named(it, path)))
        {
            let rename = renamed.iter().find(|it| is_named(column, from_ref(&it.ident)));
            match replaced.iter().find(|it| is_named(column, from_ref(&it.column_name))) {
                // One replacement takes the place of all columns of its name.
                Some(it) if used.contains(&it) => {}
                Some(it) => {
                    used.push(it);
                    items.push((it.column_name.value.clone(), self.value(&it.expr, scope)?));
                }
                None => {
                    let name = rename.map_or(&column.name, |it| &it.alias.value);
                    items.push((name.clone(), column.term.clone()));
                }
            }
        }
        Ok(items)
    }
}

pub fn parts(name: &ObjectName) -> Vec<Ident> {
    let part = |it: &sqlparser::ast::ObjectNamePart| {
        it.as_ident().cloned().unwrap_or_else(|| Ident::new(it.to_string()))
    };
    name.0.iter().map(part).collect()
}

fn is_named(column: &Column, path: &[Ident]) -> bool {
    let (name, tables) = path.split_last().expect("a name has a part");
    column.name.eq_ignore_ascii_case(&name.value) && tables.iter().all(|it| column.is_of(&it.value))
}
