//! Resolves the tables and joins of a `FROM` clause.

use std::collections::BTreeSet;

use arrow_schema::DataType;
use lazyjoin_model::{JoinType, Sides};
use lazyjoin_predicate::{AS_STORED, char_length};
use sqlparser::ast::{
    BinaryOperator, Expr, FunctionArg, FunctionArgExpr, Join, JoinConstraint, JoinOperator,
    ObjectName, TableAlias, TableFactor, TableFunctionArgs, TableWithJoins,
};
use sqlparser::tokenizer::Span;

use super::expression::{bare, chain};
use super::generated::Generator;
use super::scope::{Column, Scope, unqualified};
use super::stars::parts;
use super::term::{Id, Term, common_type, equal};
use super::{Context, Order, Relation, Resolver, Scan, Unique, With, invalid};
use crate::template::{AsOf, Kind, Template, hole};
use crate::{Result, SqlError, Table, TableName, joined, quote, unsupported};

const READERS: [&str; 4] = ["read_parquet", "parquet_scan", "delta_scan", "iceberg_scan"];

#[derive(Default)]
pub struct Tables {
    pub sql: String,
    pub columns: Vec<Column>,
    pub(super) order: Order,
}

/// A name or a call in the place of a table, with nothing after it but an alias.
pub struct NamedTable<'a> {
    pub name: &'a ObjectName,
    pub alias: Option<&'a TableAlias>,
    pub args: Option<&'a TableFunctionArgs>,
}

/// A comparison of the left table's value with the right's.
type Comparison = (Sides<Term>, BinaryOperator);

impl Resolver<'_> {
    pub(super) fn from(&mut self, list: &[TableWithJoins], context: &Context) -> Result<Tables> {
        let mut all: Option<Tables> = None;
        for TableWithJoins { relation, joins } in list {
            let unnest = Generator::of(relation, &["unnest"])
                .filter(|_| joins.iter().all(ignores_earlier_tables));
            let mut tables = match unnest.and_then(|call| Some((all.take()?, call))) {
                Some((left, call)) => self.unnested(left, &call, context)?,
                None => self.factor(relation, context)?,
            };
            for join in joins {
                tables = self.join(tables, join, context)?;
            }
            all = Some(match all {
                None => tables,
                Some(left) => {
                    let right =
                        if joins.is_empty() { tables.sql } else { format!("({})", tables.sql) };
                    let sql = format!("{} CROSS JOIN {right}", left.sql);
                    Tables {
                        sql,
                        columns: [left.columns, tables.columns].concat(),
                        order: left.order.crossed(tables.order),
                    }
                }
            });
        }
        Ok(all.unwrap_or_default())
    }

    pub(super) fn factor(&mut self, factor: &TableFactor, context: &Context) -> Result<Tables> {
        match factor {
            _ if let Some(call) = Generator::of(factor, &["generate_series", "range"]) => {
                self.series(&call, context)
            }
            _ if let Some(NamedTable { name, alias, args }) = NamedTable::of(factor) => {
                let table = table_name(name, args).ok_or_else(|| unsupported(factor))?;
                let own_name = own_name(&table, name, args.is_some());
                named(self.table(table, parts(name)[0].span, context)?, own_name, alias)
            }
            TableFactor::Derived { lateral: false, subquery, alias, sample: None } => {
                let relation = self.query_in_from(subquery, context)?;
                named(
                    Relation { sql: format!("({})", relation.sql), ..relation },
                    None,
                    alias.as_ref(),
                )
            }
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                let inner = self.from(std::slice::from_ref(table_with_joins), context)?;
                let is_join = !table_with_joins.joins.is_empty();
                Ok(if is_join {
                    Tables { sql: format!("({})", inner.sql), ..inner }
                } else {
                    inner
                })
            }
            _ => Err(unsupported(factor)),
        }
    }

    fn table(&mut self, name: TableName, place: Span, context: &Context) -> Result<Relation> {
        let mut with = &context.with;
        while let (Some(With(table, context)), TableName::Identifier(name)) =
            (with.as_deref(), &name)
        {
            if table.alias.name.value.eq_ignore_ascii_case(name) {
                let relation = renamed(self.query_in_from(&table.query, context)?, &table.alias)?;
                let number = self.resolved.repeats.add_copy(table.alias.name.span, place);
                let mark = self.call(Template::test("").of_kind(Kind::With(number)), &[]);
                let sql = format!("(SELECT * FROM ({}) WHERE {})", relation.sql, mark.sql);
                return Ok(Relation { sql, ..relation });
            }
            with = &context.with;
        }
        self.scan(name)
    }

    pub(super) fn scan(&mut self, name: TableName) -> Result<Relation> {
        let table = self.setting.tables.get(&name).ok_or(SqlError::MissingTable(name.clone()))?;
        self.scan_of(table.clone(), &name)
    }

    pub(super) fn scan_of(&mut self, table: Table, name: &TableName) -> Result<Relation> {
        self.count_relation()?;
        let types = lazyjoin_rows::column_types(&table.schema);
        let types = types.map_err(|error| SqlError::Invalid(format!("`{name}`: {error}")))?;
        let (mut columns, mut ids) = (Vec::new(), Vec::new());
        for (name, data_type) in types {
            let term = self.column(&name, data_type.clone(), 0)?;
            ids.push((term.sql.clone(), data_type));
            columns.push((name, term));
        }
        let sql = format!("t{}", self.resolved.scans.len());
        self.resolved.scans.push(Scan { table, columns: ids });
        Ok(Relation { sql, columns, order: Order::None })
    }

    fn join(&mut self, left: Tables, join: &Join, context: &Context) -> Result<Tables> {
        use JoinOperator as Sql;
        let (how, words, constraint) = match &join.join_operator {
            Sql::CrossJoin(it @ JoinConstraint::None) => (JoinType::Inner, "CROSS", it),
            Sql::Join(it) | Sql::Inner(it) => (JoinType::Inner, "INNER", it),
            Sql::Left(it) | Sql::LeftOuter(it) => (JoinType::Left, "LEFT", it),
            Sql::Right(it) | Sql::RightOuter(it) => (JoinType::Right, "RIGHT", it),
            Sql::FullOuter(it) => (JoinType::Full, "FULL", it),
            Sql::Semi(it) | Sql::LeftSemi(it) => (JoinType::Semi, "LEFT SEMI", it),
            Sql::Anti(it) | Sql::LeftAnti(it) => (JoinType::Anti, "LEFT ANTI", it),
            _ => return Err(unsupported(join)),
        };
        if let Some(call) =
            Generator::of(&join.relation, &["unnest"]).filter(|_| words == "CROSS" && !join.global)
        {
            return self.unnested(left, &call, context);
        }
        let written = join.to_string().replacen("GLOBAL", "ASOF", usize::from(join.global));
        let right = self.factor(&join.relation, context)?;
        let mut columns = [&left.columns[..], &right.columns].concat();
        let scope = Scope::new(&columns, context);
        let keys = using(constraint, Sides { left: &left.columns, right: &right.columns })?;
        let on = match constraint {
            JoinConstraint::On(tree) => Some(tree),
            _ if !keys.is_empty() || (words == "CROSS" && !join.global) => None,
            _ => return invalid(format!("{} needs ON or USING", quote(written))),
        };

        let condition = if join.global {
            let comparisons = match on {
                Some(tree) => self.comparisons(tree, &left.columns, &scope)?,
                None => {
                    let is_last = |at| at + 1 == keys.len();
                    let operator =
                        |at| if is_last(at) { BinaryOperator::GtEq } else { BinaryOperator::Eq };
                    let pairs = self.comparable_pairs(&keys).into_iter();
                    Some(pairs.enumerate().map(|(at, pair)| (pair, operator(at))).collect())
                }
            };
            let condition = comparisons.map(|it| self.as_of(how, it, &written)).transpose()?;
            condition.flatten().ok_or_else(|| {
 let rule = "an ASOF join must be inner or left, and compare its two tables by one inequality and otherwise only by `=`";
 SqlError::Unsupported(format!("{rule}, so {}", quote(&written)))
 })?
        } else if let Some(tree) = on {
            self.condition("ON", tree, &scope)?
        } else {
            self.on_equal(&keys, &written)?
        };
        if !how.emits_pairs() {
            columns.truncate(left.columns.len());
        }
        let words = if join.global { "ASOF" } else { words };
        let sql = format!("{} {words} JOIN {}{condition}", left.sql, right.sql);
        let order = match how {
            _ if words == "CROSS" => left.order.clone().crossed(right.order.clone()),
            JoinType::Right | JoinType::Full => Order::None,
            _ => left.order.clone().joined(),
        };
        let mut tables = Tables { sql, columns, order };
        for key in keys.iter().filter(|_| how.emits_pairs()) {
            self.merge(&mut tables, key, how)?;
        }
        Ok(tables)
    }

    fn comparable_pairs(&mut self, keys: &[Sides<&Column>]) -> Vec<Sides<Term>> {
        let mut pairs = Vec::from_iter(keys.iter().map(|key| key.map(|it| it.term.clone())));
        pairs.iter_mut().for_each(|it| self.compare([&mut it.left, &mut it.right]));
        pairs
    }

    /// The `ON` that a `USING` stands for.
    fn on_equal(&mut self, keys: &[Sides<&Column>], written: &str) -> Result<String> {
        let mut condition = String::new();
        for Sides { left, right } in self.comparable_pairs(keys) {
            let test = self.call(equal(&left, &right, false, written)?, &[&left, &right]);
            condition +=
                &format!(" {} {}", if condition.is_empty() { "ON" } else { "AND" }, test.sql);
        }
        Ok(condition)
    }

    /// Puts one column in the place of the two of a `USING`.
    fn merge(&mut self, tables: &mut Tables, key: &Sides<&Column>, how: JoinType) -> Result<()> {
        let Tables { sql, columns, order } = tables;
        let mut merged = Column::clone(if how == JoinType::Right { key.right } else { key.left });
        let members = |it: &Column| {
            if it.members.is_empty() { vec![it.term.clone()] } else { it.members.clone() }
        };
        merged.members = [members(key.left), members(key.right)].concat();
        // Once a full join has merged it, DuckDB takes it from all tables of the chain, in their common type.
        if how == JoinType::Full || !merged.term.is_column() {
            let members = Vec::from_iter(&merged.members);
            let text =
                format!("{AS_STORED}(coalesce({}))", joined((0..members.len()).map(hole), ", "));
            let own = members[0].data_type();
            if let DataType::Struct(_) = own {
                // No expression yields a nested value, so it is a column that nothing may copy.
                let choice = Template { text, data_type: own.clone(), kind: Kind::Fence };
                let choice = self.call(choice, &members).sql;
                merged.term = self.column(&merged.name, own, 0)?;
                let others =
                    columns.iter().map(|it| &it.term).chain(order.keys().iter().map(|it| &it.0));
                let others = others.flat_map(|it| it.operands.keys());
                let others = joined(BTreeSet::from_iter(others), ", ");
                *sql = format!("(SELECT {choice} AS {}, {others} FROM {sql})", merged.term.sql);
            } else {
                merged.term =
                    self.typed_call(text, Kind::MergedKey, &members).checked(&merged.name)?;
                // It still counts what they all count, as of a duration.
                if members.iter().all(|it| it.data_type() == own)
                    && own.is_nested()
                    && char_length(&own).is_none()
                {
                    merged.term.typed = Ok(own);
                }
            }
        }
        let is_key = |it: &Column| {
            !it.is_merged && [key.left, key.right].iter().any(|key| key.term.sql == it.term.sql)
        };
        let at = columns.iter().position(is_key).expect("the keys are among the columns");
        columns.iter_mut().filter(|it| is_key(it)).for_each(|it| it.is_merged = true);
        columns.insert(at, Column { table: None, ..merged });
        Ok(())
    }

    /// Returns `None` unless each conjunct compares the left table with the right.
    fn comparisons(
        &mut self,
        tree: &Expr,
        left: &[Column],
        scope: &Scope,
    ) -> Result<Option<Vec<Comparison>>> {
        use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, Spaceship};
        let is_left = |id: &Id| left.iter().any(|it| it.term.operands.contains_key(id));
        let is_of = |term: &Term, side| {
            !term.is_constant() && term.operands.keys().all(|it| is_left(it) == side)
        };
        let mut all = Vec::new();
        for conjunct in chain(tree, &BinaryOperator::And) {
            let (first, operator, second) = match bare(conjunct) {
                Expr::BinaryOp { left, op: op @ (Eq | Lt | LtEq | Gt | GtEq), right } => {
                    (left, op.clone(), right)
                }
                Expr::IsNotDistinctFrom(left, right) => (left, Spaceship, right),
                _ => return Ok(None),
            };
            let (mut first, mut second) = (self.value(first, scope)?, self.value(second, scope)?);
            self.compare([&mut first, &mut second]);
            all.push(if is_of(&first, true) && is_of(&second, false) {
                (Sides { left: first, right: second }, operator)
            } else if is_of(&first, false) && is_of(&second, true) {
                let mirrored = match operator {
                    Lt => Gt,
                    LtEq => GtEq,
                    Gt => Lt,
                    GtEq => LtEq,
                    equality => equality,
                };
                (Sides { left: second, right: first }, mirrored)
            } else {
                return Ok(None);
            });
        }
        Ok(Some(all))
    }

    /// Returns `None` unless the join is inner or left, and has exactly one inequality.
    fn as_of(
        &mut self,
        how: JoinType,
        comparisons: Vec<Comparison>,
        written: &str,
    ) -> Result<Option<String>> {
        use BinaryOperator::{Eq, Gt, GtEq, LtEq, Spaceship};
        let (keys, others): (Vec<_>, Vec<_>) =
            comparisons.into_iter().partition(|it| matches!(it.1, Eq | Spaceship));
        let ([(near, operator)], JoinType::Inner | JoinType::Left) = (&others[..], how) else {
            return Ok(None);
        };
        let common = common_type(&[&near.left, &near.right]);
        let lengths = [&near.left, &near.right].map(|it| char_length(&it.data_type()));
        let near = Sides::try_from_fn(|side| {
            // Two `CHAR`s are compared at the greater length, and their common type is plain text.
            if let [Some(left), Some(right)] = lengths
                && left != right
            {
                let text = format!(
                    "if(length({0}) < {1}, rpad({0}, {1}, ' '), {0})",
                    hole(0),
                    left.max(right)
                );
                return Ok(self.typed_call(text, Kind::Strict, &[&near[side]]));
            }
            common.as_ref().and_then(|to| self.cast(&near[side], to)).ok_or(())
        });
        let Ok(near) = near else { return Ok(None) };
        let equalities = keys
            .iter()
            .map(|(it, operator)| equal(&it.left, &it.right, *operator == Spaceship, written));
        let template = Template::test("").of_kind(Kind::AsOf(AsOf {
            how,
            is_below: matches!(operator, Gt | GtEq),
            may_equal: matches!(operator, LtEq | GtEq),
            equalities: equalities.collect::<Result<_>>()?,
        }));
        let calls = Sides::try_from_fn(|side| {
            let operands = [&near[side]].into_iter().chain(keys.iter().map(|it| &it.0[side]));
            self.call(template.clone(), &Vec::from_iter(operands)).allowed_in("ON", false)
        })?;
        Ok(Some(format!(" MATCH_CONDITION ({} >= {})", calls.left.sql, calls.right.sql)))
    }
}

impl<'a> NamedTable<'a> {
    pub fn of(factor: &'a TableFactor) -> Option<NamedTable<'a>> {
        let TableFactor::Table {
            name,
            alias,
            args,
            with_hints,
            partitions,
            index_directives,
            version: None,
            with_ordinality: false,
            json_path: None,
            sample: None,
            inheritance: None,
        } = factor
        else {
            return None;
        };
        (with_hints.is_empty() && partitions.is_empty() && index_directives.is_empty())
            .then_some(NamedTable { name, alias: alias.as_ref(), args: args.as_ref() })
    }
}

/// Whether `a, b JOIN c` gives the rows of `(a, b) JOIN c`.
fn ignores_earlier_tables(join: &Join) -> bool {
    use JoinOperator::{CrossJoin, Inner, Join, Left, LeftOuter};
    matches!(&join.join_operator, CrossJoin(on) | Inner(on) | Join(on) | Left(on) | LeftOuter(on)
        if *on != JoinConstraint::Natural)
}

/// What a table is called if it has no alias.
pub fn own_name(table: &TableName, written: &ObjectName, is_call: bool) -> Option<String> {
    match table {
        TableName::Location(path) if !is_call => {
            let last = path.trim_end_matches('/').rsplit('/').next();
            last.and_then(|it| it.split('.').next()).map(str::to_owned)
        }
        _ => parts(written).pop().map(|it| it.value),
    }
}

pub fn table_name(name: &ObjectName, call: Option<&TableFunctionArgs>) -> Option<TableName> {
    match (&parts(name)[..], call.map(|it| &it.args[..])) {
        ([path], None) if path.quote_style == Some('\'') => {
            Some(TableName::Location(path.value.clone()))
        }
        (parts, None) => Some(TableName::Identifier(joined(parts.iter().map(|it| &it.value), "."))),
        ([reader], Some([FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Value(path)))]))
            if READERS.iter().any(|it| it.eq_ignore_ascii_case(&reader.value)) =>
        {
            path.clone().into_string().map(TableName::Location)
        }
        _ => None,
    }
}

fn renamed(mut relation: Relation, alias: &TableAlias) -> Result<Relation> {
    if alias.columns.len() > relation.columns.len() {
        return invalid(format!("{} names more columns than its table has", quote(alias)));
    }
    if alias.at.is_some() || alias.columns.iter().any(|it| it.data_type.is_some()) {
        return Err(unsupported(alias));
    }
    for ((name, _), column) in relation.columns.iter_mut().zip(&alias.columns) {
        name.clone_from(&column.name.value);
    }
    Ok(relation)
}

pub(super) fn named(
    relation: Relation,
    own_name: Option<String>,
    alias: Option<&TableAlias>,
) -> Result<Tables> {
    let (Relation { sql, columns, order }, table) = match alias {
        Some(alias) => (renamed(relation, alias)?, Some(alias.name.value.clone())),
        None => (relation, own_name),
    };
    let mut unique = Unique::default();
    let column = |(name, term): (String, _)| Column {
        table: table.clone(),
        name: unique.name(&name),
        term,
        is_merged: false,
        members: Vec::new(),
    };
    Ok(Tables { sql, columns: columns.into_iter().map(column).collect(), order })
}

/// The pairs of columns of `USING` or `NATURAL`.
fn using<'a>(
    constraint: &JoinConstraint,
    tables: Sides<&'a [Column]>,
) -> Result<Vec<Sides<&'a Column>>> {
    let names: Vec<String> = match constraint {
        JoinConstraint::Using(names) => {
            names.iter().map(|it| joined(parts(it).iter().map(|it| &it.value), ".")).collect()
        }
        JoinConstraint::Natural => {
            let is_shared =
                |name: &String| tables.right.iter().any(|it| it.name.eq_ignore_ascii_case(name));
            tables.left.iter().map(|it| it.name.clone()).filter(is_shared).collect()
        }
        _ => Vec::new(),
    };
    let mut keys: Vec<Sides<&Column>> = Vec::new();
    for name in names {
        if !keys.iter().any(|it| it.left.name.eq_ignore_ascii_case(&name)) {
            keys.push(Sides::try_from_fn(|side| {
                let missing = || {
                    SqlError::Invalid(format!(
                        "the {side} side of USING has no column {}",
                        quote(&name)
                    ))
                };
                unqualified(tables[side], &name)?.ok_or_else(missing)
            })?);
        }
    }
    Ok(keys)
}
