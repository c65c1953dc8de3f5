//! Resolves what decides, besides their keys, which rows match: `Steps::condition`, `Steps::nearest`
//! and `Steps::firsts`.

use std::ops::Range;

use lazyjoin_model::{JoinType, Named, Nearest, Side, Sides, Steps};
use lazyjoin_predicate::{Expression, Inequality, Predicate};

use super::{AnalysisError, ResolvedJoin};
use crate::column::Kind;
use crate::grouping::{Collation, FirstRows, Order, Term};
use crate::schema::{Field, Leaf};
use crate::steps::{RowCondition, RowExpression, RowScope, computed_field, resolve_firsts};

/// A sort serves one inequality, and a tree over the sorted rows another.
const LIMITS_MAX: usize = 2;

/// Each side's `Steps::columns`, with the columns of its batches that hold each.
type SideColumns = Sides<Vec<(Field, Range<usize>)>>;

/// A condition, divided by where its parts are tested.
#[derive(Debug, Default)]
pub(crate) struct Matching {
    /// The side and the batch column of each leaf that the expressions may read.
    pub leaves: Vec<(Side, usize)>,
    /// The parts that read only one side.
    pub own: Sides<Vec<RowCondition>>,
    pub limits: Vec<Limit>,
    /// These are tested pair by pair.
    pub rest: Vec<RowCondition>,
    /// All parts in the order of the text, for the pairs of a row on which one of them fails.
    pub whole: Option<RowCondition>,
    /// Whether it is `ASOF`, whose inequality is the first limit.
    pub is_nearest: bool,
    /// How to sort each side by key, and then from weak to strong in the first limit. It goes by a column
    /// that the limit reads, so it is exact for `ASOF`, and otherwise a guess on which only speed depends.
    pub sorted: Sides<Option<FirstRows>>,
}

/// An inequality between a value of the left row and one of the right row.
#[derive(Debug)]
pub(crate) struct Limit {
    pub values: Sides<RowExpression>,
    pub lesser: Side,
    pub may_equal: bool,
    /// How both values are held.
    pub leaf: Leaf,
    pub collation: Collation,
}

/// A side ships the `number` of its `firsts` as a constant, which the task overwrites.
pub fn with_numbers(columns: &Sides<Vec<Named>>, steps: &Steps) -> Sides<Vec<Named>> {
    Sides::from_fn(|side| {
        let name = steps.firsts[side].as_ref().and_then(|it| it.number.clone());
        let number = name.map(|name| Named { name, expression: "CAST(0 AS BIGINT)".into() });
        columns[side].iter().cloned().chain(number).collect()
    })
}

pub fn side_firsts(
    steps: &Steps,
    columns: &SideColumns,
    kinds: &Sides<Vec<Kind>>,
) -> Result<Sides<Option<FirstRows>>, AnalysisError> {
    Sides::try_from_fn(|side| {
        let Some(firsts) = &steps.firsts[side] else { return Ok(None) };
        let (fields, leaves): (Vec<_>, Vec<_>) = columns[side].iter().cloned().unzip();
        let (mut kept, leaves) =
            (resolve_firsts(firsts, &fields)?, Vec::from_iter(leaves.into_iter().flatten()));
        // The rows of a hot key may go to several tasks, which must all keep the same ones.
        if !steps.has_one_table {
            for (leaf, collation) in fields.iter().flat_map(Collation::of).enumerate() {
                if !kept.within.has(leaf) && !kept.order.has(leaf) && kept.number != Some(leaf) {
                    kept.order.terms.push(Term::ascending(leaf, collation));
                }
            }
        }
        let shipped = |it: Order| {
            it.terms.into_iter().map(|it| Term { leaf: leaves[it.leaf], ..it }).collect()
        };
        Ok(Some(FirstRows {
            kinds: kinds[side].clone(),
            within: shipped(kept.within),
            order: shipped(kept.order),
            rows: kept.rows,
            number: kept.number.map(|it| leaves[it]),
        }))
    })
}

impl Matching {
    pub fn resolve(
        Steps { condition, nearest, .. }: &Steps,
        how: JoinType,
        columns: &SideColumns,
        (kinds, keys): (&Sides<Vec<Kind>>, usize),
    ) -> Result<Option<Matching>, AnalysisError> {
        if condition.is_none() && nearest.is_none() {
            return Ok(None);
        }
        let (mut matching, mut fields) = (Matching::default(), Vec::new());
        for side in Side::BOTH {
            for (field, leaves) in &columns[side] {
                fields.push(field.clone());
                matching.leaves.extend(leaves.clone().map(|leaf| (side, leaf)));
            }
        }
        let binder = Binder { scope: RowScope::new(&fields), left_columns: columns.left.len() };
        if let Some(nearest) = nearest {
            if how.emits_alone(Side::Right) {
                return Err(AnalysisError::Unsupported("a right or full ASOF JOIN"));
            }
            matching.limits.push(binder.nearest(nearest)?);
            matching.is_nearest = true;
        }
        if let Some(text) = condition {
            let whole = binder.scope.predicate(text)?;
            for part in whole.conjuncts() {
                match binder.limit(text, &part).filter(|_| matching.limits.len() < LIMITS_MAX) {
                    Some(limit) => matching.limits.push(limit),
                    None => {
                        let side = binder.only_side(&part.clone().into());
                        let list = side.map_or(&mut matching.rest, |side| &mut matching.own[side]);
                        list.push(binder.scope.bound_condition(text, part));
                    }
                }
            }
            matching.whole = Some(binder.scope.bound_condition(text, whole));
        }
        let collations = Vec::from_iter(fields.iter().flat_map(Collation::of));
        matching.sorted = Sides::from_fn(|side| {
            let limit = matching.limits.first()?;
            let leaf = limit.values[side].leaves().next()?;
            let term = Term::ascending(matching.leaves[leaf].1, collations[leaf]);
            let key = |(at, &kind)| {
                Term::ascending(
                    at,
                    if kind == Kind::Bytes { Collation::Bytes } else { Collation::Signed },
                )
            };
            // The left rows of a key may go to several tasks, which must all choose alike among tied right rows.
            let ties = matching.leaves.iter().zip(&collations);
            let ties =
                ties.filter(|it| matching.is_nearest && side == Side::Right && it.0.0 == side);
            let ties = ties.map(|(&(_, at), &collation)| Term::ascending(at, collation));
            Some(FirstRows {
                kinds: kinds[side].clone(),
                within: kinds[side][..keys].iter().enumerate().map(key).collect(),
                order: [Term { is_descending: side == limit.lesser, ..term }]
                    .into_iter()
                    .chain(ties)
                    .collect(),
                rows: u64::MAX,
                number: None,
            })
        });
        Ok(Some(matching))
    }
}

/// Binds expressions to the columns of both sides.
struct Binder<'a> {
    scope: RowScope<'a>,
    left_columns: usize,
}

impl Binder<'_> {
    fn only_side(&self, expression: &Expression) -> Option<Side> {
        let side = |column| if column < self.left_columns { Side::Left } else { Side::Right };
        let mut sides = expression.operand_paths().map(|(column, _)| side(column));
        let first = sides.next().unwrap_or(Side::Left);
        sides.all(|side| side == first).then_some(first)
    }

    fn limit(&self, text: &str, part: &Predicate) -> Option<Limit> {
        let Inequality { lesser, greater, may_equal } = part.as_inequality()?;
        let side = self.only_side(&lesser)?;
        let is_between_sides = self.only_side(&part.clone().into()).is_none();
        self.only_side(&greater).filter(|_| is_between_sides)?;
        let field =
            computed_field("limit", &lazyjoin_predicate::widened(lesser.data_type())).ok()?;
        let (left, right) = if side == Side::Left { (lesser, greater) } else { (greater, lesser) };
        let [left, right] = [left, right].map(|it| self.scope.expression(text, it));
        Some(Limit {
            values: Sides { left, right },
            lesser: side,
            may_equal,
            leaf: field.leaves().pop()?,
            collation: Collation::ordering(&field)?,
        })
    }

    fn nearest(&self, nearest: &Nearest) -> Result<Limit, AnalysisError> {
        let Sides { left, right } = nearest.columns.map(|it| it.replace('"', "\"\""));
        let sign = if nearest.is_below { ">" } else { "<" };
        let text =
            format!("\"{left}\" {sign}{} \"{right}\"", if nearest.may_equal { "=" } else { "" });
        let limit = self.limit(&text, &self.scope.predicate(&text)?);
        limit.ok_or(AnalysisError::Unsupported("an ASOF JOIN on these columns"))
    }
}

impl ResolvedJoin {
    pub(crate) fn keeps_keys_whole(&self) -> bool {
        self.0.keeps_keys_whole
    }

    pub(crate) fn matching(&self) -> Option<&Matching> {
        self.0.matching.as_ref()
    }

    pub(crate) fn firsts(&self, side: Side) -> Option<&FirstRows> {
        self.0.firsts[side].as_ref()
    }
}
