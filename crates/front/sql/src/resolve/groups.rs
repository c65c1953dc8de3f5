//! Resolves `GROUP BY`, with `ROLLUP`, `CUBE` and `GROUPING SETS`.
//!
//! DataFusion sees one plain `GROUP BY` of all the groups, and the sets as a further group.

use std::collections::{BTreeSet, HashMap, HashSet};

use lazyjoin_model::GroupingSets;
use sqlparser::ast::{Expr, GroupByExpr};
use xxhash_rust::xxh3::xxh3_128;

use super::Resolver;
use super::expression::{bare, members};
use super::scope::Scope;
use super::select::by_position;
use super::term::Term;
use crate::template::{Kind, Template};
use crate::{Result, SqlError, unsupported};

const SETS_MAX: usize = 4096;

#[derive(Default)]
pub struct Groups {
    /// Without repeats.
    pub terms: Vec<Term>,
    /// As in [`GroupingSets::sets`]. It is empty for a plain `GROUP BY`.
    sets: Vec<u64>,
}

/// Positions among the terms.
type Set = BTreeSet<usize>;

impl Groups {
    pub fn of<'t>(terms: impl IntoIterator<Item = &'t Term>) -> Groups {
        let mut groups = Groups::default();
        terms.into_iter().for_each(|it| _ = groups.add(it));
        groups
    }

    pub fn is_empty(&self) -> bool {
        self.terms.is_empty() && self.sets.is_empty()
    }

    /// Those that may be computed from other groups, which some set has as nulls.
    pub fn computable_from_others(&self) -> impl Iterator<Item = &Term> {
        let is_within = |part: &Term, whole: &Term| {
            part.weight < whole.weight
                && part.operands.keys().all(|it| whole.operands.contains_key(it))
        };
        let all = if self.sets.is_empty() { &[][..] } else { &self.terms };
        all.iter().filter(move |whole| all.iter().any(|part| is_within(part, whole)))
    }

    fn add(&mut self, term: &Term) -> usize {
        self.terms.iter().position(|it| it.sql == term.sql).unwrap_or_else(|| {
            self.terms.push(term.clone());
            self.terms.len() - 1
        })
    }
}

impl Resolver<'_> {
    pub(super) fn groups(
        &mut self,
        clause: &GroupByExpr,
        items: &[(String, Term)],
        scope: &Scope,
    ) -> Result<Groups> {
        let trees = match clause {
            GroupByExpr::All(modifiers) if modifiers.is_empty() => {
                let is_group =
                    |it: &&Term| !it.has_aggregate && !it.has_window && scope.is_read_by(it);
                return Ok(Groups::of(items.iter().map(|it| &it.1).filter(is_group)));
            }
            GroupByExpr::Expressions(trees, modifiers) if modifiers.is_empty() => trees,
            _ => return Err(unsupported(clause)),
        };
        let (mut groups, mut sets) = (Groups::default(), vec![Set::new()]);
        let mut spellings = HashSet::new();
        for tree in trees {
            let mut set_of = |trees: &[Expr]| {
                let group = |tree| {
                    let term = by_position(tree, items).unwrap_or_else(|| self.value(tree, scope));
                    let at = groups.add(&term?.allowed_in("GROUP BY", false)?);
                    spellings.insert((at, bare(tree).to_string().to_lowercase()));
                    Ok(at)
                };
                trees.iter().flat_map(members).map(group).collect::<Result<Set>>()
            };
            let mut each =
                |lists: &[Vec<Expr>]| lists.iter().map(|it| set_of(it)).collect::<Result<Vec<_>>>();
            let own = match tree {
                Expr::GroupingSets(lists) => each(lists)?,
                Expr::Rollup(lists) => {
                    let parts = each(lists)?;
                    (0..=parts.len())
                        .map(|end| parts[..end].iter().flatten().copied().collect())
                        .collect()
                }
                Expr::Cube(lists) => each(lists)?
                    .into_iter()
                    .try_fold(vec![Set::new()], |all, it| product(&all, &[it, Set::new()]))?,
                _ => vec![set_of(std::slice::from_ref(tree))?],
            };
            sets = product(&sets, &own)?;
        }
        if trees.is_empty() || (sets.len() == 1 && !groups.terms.is_empty()) {
            return Ok(groups);
        }
        if groups.terms.len() > GroupingSets::COLUMNS_MAX {
            let why = format!("more than {} columns in grouping sets", GroupingSets::COLUMNS_MAX);
            return Err(SqlError::Unsupported(why));
        }
        // DuckDB takes only some of the mentions of such a constant for the group.
        if groups.terms.iter().any(Term::is_constant) {
            return Err(SqlError::Unsupported("a constant in grouping sets".into()));
        }
        // It also makes a group of each name, whatever its value.
        let is_twice = |(at, term): (usize, &Term)| {
            spellings.iter().filter(|it| it.0 == at).count() > 1
                && items.iter().filter(|it| it.1.sql == term.sql).count() > 1
        };
        if groups.terms.iter().enumerate().any(is_twice) {
            return Err(SqlError::Unsupported("one value under two names in grouping sets".into()));
        }
        let mut repeats = HashMap::new();
        groups.sets.extend(sets.iter().map(|set| {
            let nulls: u64 =
                (0..groups.terms.len()).filter(|it| !set.contains(it)).map(|it| 1 << it).sum();
            nulls
                | *repeats.entry(nulls).and_modify(|it| *it += 1).or_insert(0)
                    << GroupingSets::COLUMNS_MAX
        }));
        Ok(groups)
    }

    /// DataFusion finds no group within a subquery, and would compute it from columns that a subtotal has as nulls.
    pub(super) fn check_subqueries_of(&self, groups: &Groups) -> Result<()> {
        let is_within = |it: &Term| self.within_subtotals.contains(&xxh3_128(it.sql.as_bytes()));
        match !groups.sets.is_empty() && groups.terms.iter().any(is_within) {
            true => Err(SqlError::Unsupported(
                "an expression of grouping sets within a subquery".into(),
            )),
            false => Ok(()),
        }
    }

    pub(super) fn group_by(&mut self, Groups { terms, sets }: &Groups) -> String {
        let extra = self.call(Template::test("").of_kind(Kind::NoGroup(sets.clone())), &[]);
        format!(
            " GROUP BY {}",
            crate::joined([&extra].into_iter().chain(terms).map(|it| &it.sql), ", ")
        )
    }
}

pub fn has_sets(clause: &GroupByExpr) -> bool {
    let is_sets = |it: &Expr| matches!(it, Expr::GroupingSets(_) | Expr::Rollup(_) | Expr::Cube(_));
    matches!(clause, GroupByExpr::Expressions(trees, _) if trees.iter().any(is_sets))
}

/// The union of each of these sets with each of those.
fn product(these: &[Set], those: &[Set]) -> Result<Vec<Set>> {
    if these.len() * those.len() > SETS_MAX {
        return Err(SqlError::Unsupported(format!("more than {SETS_MAX} grouping sets")));
    }
    Ok(these.iter().flat_map(|this| those.iter().map(move |that| this | that)).collect())
}
