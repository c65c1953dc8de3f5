//! Resolves `UNION`, `INTERSECT` and `EXCEPT`, whose branches are cast to the same types.

use std::collections::BTreeSet;

use arrow_schema::DataType;
use lazyjoin_predicate::UUID;
use sqlparser::ast::{SetExpr, SetOperator, SetQuantifier};

use super::chars::longest_char;
use super::term::{Term, common_type, equal};
use super::{Context, Order, Relation, Resolver, invalid};
use crate::template::{Template, without_element};
use crate::{Result, joined, quote, unsupported};

impl Resolver<'_> {
    pub(super) fn set<'a>(&mut self, set: &'a SetExpr, context: &Context<'a>) -> Result<Relation> {
        self.count_relation()?;
        let (operator, quantifier) = match set {
            SetExpr::Select(select) => {
                return self.nested(|it| it.select(select, None, false, context));
            }
            SetExpr::Query(query) => return self.query(query, context),
            SetExpr::SetOperation { op, set_quantifier, .. } => (op, set_quantifier),
            SetExpr::Values(values) => return self.values(values, context),
            other => return Err(unsupported(other)),
        };
        let (mut first, mut branches) = (set, Vec::new());
        while let SetExpr::SetOperation { left, op, set_quantifier, right } = first
            && (op, set_quantifier) == (operator, quantifier)
            // The other operators compare two branches at a time, in the type that is common to those.
            && (*op == SetOperator::Union || branches.is_empty())
        {
            branches.push(&**right);
            first = left;
        }
        let branches = [first].into_iter().chain(branches.into_iter().rev());
        let branches = branches.map(|it| {
            let before = self.relations;
            Ok((self.set(it, context)?, self.relations - before))
        });
        let (mut branches, sizes): (Vec<_>, Vec<_>) = branches.collect::<Result<_>>()?;
        let order = branches.iter().fold(Order::None, |all, it| all.united(&it.order));

        use SetQuantifier::{All, AllByName, ByName, Distinct, DistinctByName};
        if matches!(quantifier, ByName | AllByName | DistinctByName) {
            self.align_by_name(&mut branches)?;
        }
        self.type_nulls(&mut branches, &sizes)?;
        let branches = self.unify(branches, operator)?;
        let from = match (operator, quantifier) {
            (SetOperator::Union, _) => {
                format!("({})", joined(branches.iter().map(|it| &it.sql), " UNION ALL "))
            }
            (SetOperator::Intersect, SetQuantifier::None | Distinct) => {
                self.sift(&branches, "SEMI")?
            }
            (SetOperator::Except, SetQuantifier::None | Distinct) => {
                self.sift(&branches, "ANTI")?
            }
            _ => return Err(unsupported(format!("{operator} {quantifier}"))),
        };
        let all = self.project(&branches[0].columns, &format!("FROM {from}"))?;
        if matches!(quantifier, All | AllByName) {
            Ok(Relation { order, ..all })
        } else {
            self.distinct(all)
        }
    }

    fn align_by_name(&mut self, branches: &mut [Relation]) -> Result<()> {
        let (null, mut names) = (self.call(Template::null(), &[]), Vec::new());
        for (name, _) in branches.iter().flat_map(|it| &it.columns) {
            if !names.iter().any(|it: &String| it.eq_ignore_ascii_case(name)) {
                names.push(name.clone());
            }
        }
        for branch in branches {
            let column = |name: &String| {
                let mut found = branch.columns.iter().filter(|it| it.0.eq_ignore_ascii_case(name));
                match (found.next(), found.next()) {
                    (only, None) => Ok((name.clone(), only.map_or(&null, |it| &it.1).clone())),
                    _ => invalid(format!("a branch of UNION BY NAME has {} twice", quote(name))),
                }
            };
            branch.columns = names.iter().map(column).collect::<Result<_>>()?;
        }
        Ok(())
    }

    /// Gives a `NULL` the type of another branch's column where no cast can name that, as of a list. It becomes
    /// the padding of a left join with none of that branch's rows. `sizes` counts each branch's relations.
    fn type_nulls(&mut self, branches: &mut [Relation], sizes: &[usize]) -> Result<()> {
        let originals = branches.to_vec();
        let [never, always] = ["false", "true"].map(|it| self.call(Template::test(it), &[]).sql);
        for branch in branches {
            let mut joins = String::new();
            for (at, (_, term)) in branch.columns.iter_mut().enumerate() {
                let is_nameless = |(_, it): &(_, Term)| {
                    !it.data_type().is_null() && Template::cast(&it.data_type()).is_none()
                };
                let typed =
                    originals.iter().position(|it| it.columns.get(at).is_some_and(is_nameless));
                let Some(typed) = typed.filter(|_| term.data_type().is_null()) else { continue };
                self.relations += sizes[typed];
                self.count_relation()?;
                let Relation { sql, columns, .. } = &originals[typed];
                let mut empty =
                    self.project(&columns[at..=at], &format!("FROM ({sql}) WHERE {never}"))?;
                joins += &format!(" LEFT JOIN ({}) ON {always}", empty.sql);
                *term = empty.columns.remove(0).1;
            }
            if !joins.is_empty() {
                *branch =
                    self.project(&branch.columns, &format!("FROM ({}){joins}", branch.sql))?;
            }
        }
        Ok(())
    }

    fn unify(
        &mut self,
        mut branches: Vec<Relation>,
        operator: &SetOperator,
    ) -> Result<Vec<Relation>> {
        let count = branches[0].columns.len();
        if branches.iter().any(|it| it.columns.len() != count) {
            return invalid(format!(
                "the branches of {operator} differ in their numbers of columns"
            ));
        }
        for at in 0..count {
            // Lists of different elements are united as the files of one table are.
            let types = branches.iter().map(|it| it.columns[at].1.data_type());
            if BTreeSet::from_iter(types.filter(|it| !it.is_null())).len() > 1 {
                for (_, term) in branches.iter_mut().map(|it| &mut it.columns[at]) {
                    term.typed = Ok(without_element(&term.data_type()));
                }
            }
            let terms: Vec<&Term> = branches.iter().map(|it| &it.columns[at].1).collect();
            let has = |it| terms.iter().any(|term| term.data_type() == it);
            let text = Some(DataType::Utf8)
                .filter(|_| has(DataType::Utf8) && !has(UUID) && !has(DataType::Binary));
            let common = common_type(&terms).or(text);
            let longest_char = longest_char(&terms).filter(|_| common == Some(DataType::Utf8));
            for (name, term) in branches.iter_mut().map(|it| &mut it.columns[at]) {
                let Some(cast) = common.as_ref().and_then(|to| self.cast(term, to)) else {
                    let name = quote(name);
                    return invalid(format!(
                        "the branches of {operator} differ in the type of {name}; cast it"
                    ));
                };
                *term = Term { longest_char, ..cast };
            }
        }
        branches.iter().map(|it| self.project(&it.columns, &format!("FROM ({})", it.sql))).collect()
    }

    /// Joins the first branch to each other one, on all columns.
    fn sift(&mut self, branches: &[Relation], how: &str) -> Result<String> {
        let mut from = format!("({})", branches[0].sql);
        for other in &branches[1..] {
            let mut tests = Vec::new();
            for ((name, left), (_, right)) in branches[0].columns.iter().zip(&other.columns) {
                tests.push(self.call(equal(left, right, true, name)?, &[left, right]).sql);
            }
            from += &format!(" LEFT {how} JOIN ({}) ON {}", other.sql, tests.join(" AND "));
        }
        Ok(from)
    }
}
