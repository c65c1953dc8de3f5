//! Resolves a query and the clauses of its `SELECT`.
//!
//! `DISTINCT` becomes `GROUP BY`, and `DISTINCT ON` and `LIMIT` become tests of `row_number()`. So planning
//! has only those two to deal with.

use arrow_schema::DataType;
use lazyjoin_model::WindowFunction;
use sqlparser::ast::{
    Distinct, Expr, Fetch, GroupByExpr, LimitClause, OrderByKind, Query, Select, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, Value,
};

use super::expression::{bare, path};
use super::functions::direction;
use super::groups::has_sets;
use super::naming::printed;
use super::scope::Scope;
use super::term::Term;
use super::{Context, Order, Relation, Resolver, invalid, refuse};
use crate::template::{Ceiling, Kind, Template};
use crate::{Result, quote, unsupported};

/// A query up to its `SELECT` list.
struct Body<'a> {
    items: Vec<(String, Term)>,
    clauses: String,
    distinct: Option<&'a Distinct>,
    inherited: Order,
    yields_keys: bool,
    /// How many of the resolver's `window_calls` belong to outer queries.
    outer_calls: usize,
}

impl Resolver<'_> {
    pub(super) fn query<'a>(
        &mut self,
        query: &'a Query,
        context: &Context<'a>,
    ) -> Result<Relation> {
        self.query_with(query, false, context)
    }

    /// The same, with further columns for the keys of its [`Order`].
    pub(super) fn query_in_from<'a>(
        &mut self,
        query: &'a Query,
        context: &Context<'a>,
    ) -> Result<Relation> {
        self.query_with(query, true, context)
    }

    fn query_with<'a>(
        &mut self,
        query: &'a Query,
        yields_keys: bool,
        context: &Context<'a>,
    ) -> Result<Relation> {
        self.count_relation()?;
        let Query {
            with,
            body,
            locks,
            for_clause,
            settings,
            format_clause,
            pipe_operators,
            order_by: _,
            limit_clause: _,
            fetch: _,
        } = query;
        refuse([
            ("FOR", !locks.is_empty() || for_clause.is_some()),
            ("SETTINGS", settings.is_some()),
            ("FORMAT", format_clause.is_some()),
            ("|>", !pipe_operators.is_empty()),
        ])?;
        let context = context.clone().with_tables_of(with.as_ref())?;
        if let SetExpr::Select(select) = &**body {
            return self.nested(|it| it.select(select, Some(query), yields_keys, &context));
        }
        let Relation { sql, columns: items, order } = self.set(body, &context)?;
        let scope = Scope { aliases: &items.clone(), ..Scope::new(&[], &context) };
        let body = Body {
            items,
            clauses: format!("FROM ({sql})"),
            distinct: None,
            inherited: order,
            yields_keys,
            outer_calls: self.window_calls.len(),
        };
        self.nested(|it| it.finish(body, Some(query), &scope))
    }

    pub(super) fn select(
        &mut self,
        select: &Select,
        query: Option<&Query>,
        yields_keys: bool,
        context: &Context,
    ) -> Result<Relation> {
        refuse_other_dialects(select)?;
        let (from, outer_calls) = (self.from(&select.from, context)?, self.window_calls.len());
        let scope = Scope {
            has_sets: has_sets(&select.group_by),
            windows: &select.named_window,
            order: &from.order,
            is_grouped: !matches!(&select.group_by, GroupByExpr::Expressions(it, _) if it.is_empty()),
            ..Scope::new(&from.columns, context)
        };
        let (mut items, mut aliases, first_mention) = (Vec::new(), Vec::new(), self.mentions.len());
        for item in &select.projection {
            items.extend(self.item(item, &Scope { aliases: &aliases, ..scope.clone() })?);
            if let SelectItem::ExprWithAlias { .. } = item {
                aliases.extend(items.last().cloned());
            }
        }
        if items.is_empty() {
            return invalid("the SELECT list has no column");
        }
        let scope = Scope { aliases: &aliases, ..scope };

        let mut clauses =
            if select.from.is_empty() { String::new() } else { format!("FROM {}", from.sql) };
        if let Some(condition) = &select.selection {
            clauses +=
                &self.condition("WHERE", condition, &Scope { has_sets: false, ..scope.clone() })?;
        }
        let groups = self.groups(&select.group_by, &items, &scope)?;
        if !groups.is_empty() {
            clauses += &self.group_by(&groups);
        }
        let group_by = match &select.group_by {
            GroupByExpr::Expressions(trees, _) => &trees[..],
            GroupByExpr::All(_) => &[],
        };
        let grouped = Scope { group_by: Some(group_by), ..scope.clone() };
        if let Some(condition) = &select.having {
            clauses += &self.condition(
                "HAVING",
                condition,
                &Scope { groups: Some(&groups.terms), ..grouped.clone() },
            )?;
        }
        if let Some(condition) = &select.qualify {
            clauses += &self.condition("QUALIFY", condition, &grouped)?;
            // DataFusion looks for a window only in the clause itself.
            if let Some((_, numbered)) = items.iter().find(|it| it.1.has_window) {
                clauses += &format!(" AND {}", self.call(Template::test("true"), &[numbered]).sql);
            }
        }
        let is_aggregated = !groups.is_empty()
            || select.having.is_some()
            || items.iter().any(|it| it.1.has_aggregate);
        let inherited = if is_aggregated { Order::None } else { from.order.clone() };
        let distinct = select.distinct.as_ref();
        let body = Body { items, clauses, distinct, inherited, yields_keys, outer_calls };
        let relation = self.finish(body, query, &scope)?;
        self.check_spellings(&groups, first_mention)?;
        self.check_subqueries_of(&groups).map(|()| relation)
    }

    fn item(&mut self, item: &SelectItem, scope: &Scope) -> Result<Vec<(String, Term)>> {
        match item {
            SelectItem::ExprWithAlias { expr, alias } => {
                Ok(vec![(alias.value.clone(), self.value(expr, scope)?)])
            }
            SelectItem::UnnamedExpr(tree) => {
                let term = self.value(tree, scope)?;
                let name = match path(bare(tree)).map(|it| scope.find(it)).transpose()?.flatten() {
                    Some(found) => {
                        found.fields.last().map_or(found.name, |it| &it.value).to_owned()
                    }
                    None => printed(tree),
                };
                Ok(vec![(name, term)])
            }
            SelectItem::Wildcard(options) => self.star(None, options, scope),
            SelectItem::QualifiedWildcard(
                SelectItemQualifiedWildcardKind::ObjectName(table),
                options,
            ) => self.star(Some(table), options, scope),
            other => Err(unsupported(other)),
        }
    }

    /// Applies `DISTINCT`, `ORDER BY` and `LIMIT`.
    fn finish(&mut self, body: Body, query: Option<&Query>, scope: &Scope) -> Result<Relation> {
        let Body { items, clauses, distinct, inherited, yields_keys, outer_calls } = body;
        let mut order = self.order(query, &items, scope)?;
        let (skipped, limit) = query.map(limits).transpose()?.unwrap_or_default();
        let is_limited = skipped > 0 || limit.is_some();
        let mut on = match distinct {
            Some(Distinct::On(trees)) => {
                trees.iter().map(|it| self.key(it, &items, scope)).collect()
            }
            _ => Ok::<_, crate::SqlError>(Vec::new()),
        }?;
        let calls = &self.window_calls[outer_calls..];
        if calls.iter().any(|it| it.1) && calls.iter().any(|it| *it != calls[0]) {
            let part = "`unnest` beside a window function or another `unnest`, in one SELECT,";
            return Err(crate::SqlError::Unsupported(part.into()));
        }
        let needs_order = is_limited || !on.is_empty();
        let mut is_distinct = distinct == Some(&Distinct::Distinct);
        let is_selected = |it: &(Term, String)| items.iter().any(|item| item.1.sql == it.0.sql);
        // The keys say nothing of the order of a list's elements.
        let inherited =
            if calls.iter().any(|it| it.1) { inherited.without_keys() } else { inherited };
        // Of equal rows the first stays in its place, and grouping them would lose its keys. Nested keys cannot be
        // sorted, which must not refuse a statement that never reads the order.
        let is_flat = |it: &(Term, String)| !matches!(it.0.data_type(), DataType::Struct(_));
        let is_in_order = order.is_empty()
            && (needs_order || yields_keys && inherited.keys().iter().all(is_flat));
        if is_distinct && is_in_order && !inherited.keys().iter().all(is_selected) {
            (is_distinct, on) = (false, items.iter().map(|it| it.1.clone()).collect());
        }
        let passed_on = match order.is_empty() {
            true if needs_order => {
                order = inherited.keys_for(if is_limited { "LIMIT" } else { "DISTINCT ON" })?;
                inherited
            }
            true => {
                order.extend_from_slice(if yields_keys { inherited.keys() } else { &[] });
                inherited
            }
            false => Order::Sorted(Vec::new()),
        };
        let yields_keys = yields_keys && (!is_distinct || order.iter().all(is_selected));
        let is_statement = query.is_some_and(|it| std::ptr::eq(it, self.statement));
        let numbered_rows_max = self.setting.numbered_rows_max.filter(|_| is_statement);
        let needs_order = needs_order || yields_keys || numbered_rows_max.is_some();
        // An aggregate in `ORDER BY` changes the rows, even if their order does not.
        let order =
            Vec::from_iter(order.into_iter().filter(|it| needs_order || it.0.has_aggregate));

        // What the rows are chosen by, and is not selected, is computed in further columns.
        let (mut all, visible) = (items.clone(), items.len());
        let mut place = |term: &Term| {
            all.iter().position(|(_, it)| it.sql == term.sql).unwrap_or_else(|| {
                all.push(("key".into(), term.clone()));
                all.len() - 1
            })
        };
        let on = Vec::from_iter(on.iter().map(&mut place));
        let order = Vec::from_iter(order.iter().map(|(term, direction)| (place(term), direction)));
        let mut relation = self.project(&all, &clauses)?;
        if is_distinct {
            refuse([("DISTINCT, with ORDER BY of what is not selected", all.len() > visible)])?;
            relation = self.distinct(relation)?;
        }
        let firsts = [
            (!on.is_empty()).then_some((&on[..], 0, Some(1), false)),
            is_limited.then_some((&[][..], skipped, limit, false)),
            numbered_rows_max.map(|rows| (&[][..], 0, Some(rows), true)),
        ];
        for (within, skipped, limit, is_selected) in firsts.into_iter().flatten() {
            let column = |at: usize| relation.columns[at].1.clone();
            let order = Vec::from_iter(
                order.iter().map(|&(at, direction)| (column(at), direction.clone())),
            );
            let within = within.iter().copied().map(column).collect();
            let number = self.ranking(WindowFunction::RowNumber, within, order);
            let tests = self.number_tests(&number, skipped, limit);
            relation.columns.extend(is_selected.then(|| ("row".into(), number)));
            relation = self
                .project(&relation.columns, &format!("FROM ({}) QUALIFY {tests}", relation.sql))?;
        }
        self.window_calls.truncate(outer_calls);
        if yields_keys && !order.is_empty() {
            let key = |&(at, direction): &(usize, &String)| {
                (relation.columns[at].1.clone(), direction.clone())
            };
            relation.order = Order::Sorted(order.iter().map(key).collect());
            relation.columns.truncate(visible);
            return Ok(relation);
        }
        if all.len() > visible {
            relation.columns.drain(visible..all.len());
            relation = self.project(&relation.columns, &format!("FROM ({})", relation.sql))?;
        }
        Ok(Relation { order: passed_on.without_keys(), ..relation })
    }

    fn number_tests(&mut self, number: &Term, skipped: u64, limit: Option<u64>) -> String {
        let upper = limit.map(|limit| {
            let rows = skipped + limit;
            let ceiling = Some(Ceiling { rows, is_exact: true }).filter(|_| rows > 0);
            Template::test(&format!("$0 <= {rows}")).of_kind(Kind::Bound(ceiling))
        });
        let lower = (skipped > 0).then(|| Template::test(&format!("$0 > {skipped}")));
        crate::joined(
            upper.into_iter().chain(lower).map(|it| self.call(it, &[number]).sql),
            " AND ",
        )
    }

    fn order(
        &mut self,
        query: Option<&Query>,
        items: &[(String, Term)],
        scope: &Scope,
    ) -> Result<Vec<(Term, String)>> {
        match query.and_then(|it| it.order_by.as_ref()).map(|it| &it.kind) {
            None => Ok(Vec::new()),
            Some(OrderByKind::All(options)) => {
                items.iter().map(|(_, term)| Ok((term.clone(), direction(options)?))).collect()
            }
            Some(OrderByKind::Expressions(keys)) => keys
                .iter()
                .map(|it| Ok((self.key(&it.expr, items, scope)?, direction(&it.options)?)))
                .collect(),
        }
    }

    /// An item of `ORDER BY` or `DISTINCT ON`, where a bare name is first that of a selected column.
    fn key(&mut self, tree: &Expr, items: &[(String, Term)], scope: &Scope) -> Result<Term> {
        let is_named = |(name, _): &&(String, _)| matches!(bare(tree), Expr::Identifier(it) if it.value.eq_ignore_ascii_case(name));
        match scope.aliases.iter().rfind(is_named).or_else(|| items.iter().find(is_named)) {
            Some((_, term)) => Ok(term.clone()),
            None => by_position(tree, items).unwrap_or_else(|| self.value(tree, scope)),
        }
    }
}

pub fn by_position(tree: &Expr, items: &[(String, Term)]) -> Option<Result<Term>> {
    let item = items.get((whole_number(tree)? as usize).wrapping_sub(1));
    let missing = || invalid(format!("the SELECT list has no column {}", quote(tree)));
    Some(item.map_or_else(missing, |(_, term)| Ok(term.clone())))
}

pub fn whole_number(tree: &Expr) -> Option<u64> {
    let Expr::Value(it) = bare(tree) else { return None };
    let Value::Number(digits, _) = &it.value else { return None };
    digits.replace('_', "").parse::<i64>().ok()?.try_into().ok()
}

/// How many rows are skipped, and how many are then kept.
fn limits(query: &Query) -> Result<(u64, Option<u64>)> {
    let (offset, limit) = match &query.limit_clause {
        None => (None, None),
        Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
            (offset.as_ref().map(|it| &it.value), limit.as_ref())
        }
        Some(other) => return Err(unsupported(other)),
    };
    let number =
        |clause, tree| whole_number(tree).ok_or_else(|| unsupported(format!("{clause} {tree}")));
    let limit = match (limit, &query.fetch) {
        (limit, None) => limit.map(|it| number("LIMIT", it)),
        (None, Some(Fetch { with_ties: false, percent: false, quantity })) => {
            Some(quantity.as_ref().map_or(Ok(1), |it| number("FETCH", it)))
        }
        (_, Some(fetch)) => return Err(unsupported(fetch)),
    };
    Ok((offset.map_or(Ok(0), |it| number("OFFSET", it))?, limit.transpose()?))
}

/// It names every field, so that a new one of the parser's cannot be ignored unnoticed.
fn refuse_other_dialects(select: &Select) -> Result<()> {
    #[rustfmt::skip]
    let Select {
        select_token: _, optimizer_hints: _, distinct: _, top_before_distinct: _, projection: _, from: _,
        selection: _, group_by: _, having: _, named_window: _, qualify: _, window_before_qualify: _, flavor: _,
        select_modifiers, top, exclude, into, lateral_views, prewhere, connect_by, cluster_by, distribute_by,
        sort_by, value_table_mode,
    } = select;
    refuse([
        ("SELECT with a modifier", select_modifiers.is_some() || value_table_mode.is_some()),
        ("TOP", top.is_some()),
        ("EXCLUDE without *", exclude.is_some()),
        ("SELECT INTO", into.is_some()),
        ("LATERAL VIEW", !lateral_views.is_empty()),
        ("PREWHERE", prewhere.is_some()),
        ("CONNECT BY", !connect_by.is_empty()),
        ("CLUSTER BY", !cluster_by.is_empty()),
        ("DISTRIBUTE BY", !distribute_by.is_empty()),
        ("SORT BY", !sort_by.is_empty()),
    ])
}
