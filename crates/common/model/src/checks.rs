//! What must be true of a job's tables and of its result, or else nothing is published.
//!
//! A check of the tables is an earlier stage that ships only keys. The join itself could not make it exactly,
//! since it skips rows that match nothing, divides hot keys, and in a refresh reads only what has changed.
//! `journal/checks-before-publishing.md` has the alternatives.

use serde::{Deserialize, Serialize};

use crate::{
    Failure, JoinRequest, JoinSpec, JoinType, Named, Nearest, QueryStage, Side, Sides, Step, Steps,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checks {
    /// `--validate`: the sides that may have each key only once.
    pub unique: Sides<bool>,
    pub rows_min: u64,
    /// `--max-unmatched`: the most left rows in a billion that may lack a partner.
    pub unmatched_max: Option<u32>,
}

/// Makes a join yield nothing, and fail if one of these `sides` has some key twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UniqueKeys {
    pub sides: Sides<bool>,
    /// That of the join that is checked, on which its keys' types depend.
    pub how: JoinType,
}

impl Checks {
    pub const WHOLE_SHARE: u32 = 1_000_000_000;
    /// The names of their stages. No table's name has a space.
    pub const UNIQUE: &str = "check --validate";
    pub const UNMATCHED: &str = "check --max-unmatched";
    pub const NO_JOIN: &str =
        "--validate and --max-unmatched need a query with exactly one join, on keys";

    pub fn is_stage(name: &str) -> bool {
        [Checks::UNIQUE, Checks::UNMATCHED].contains(&name)
    }

    /// Whether any is about a join's two tables, and not about the result.
    pub fn need_stages(self) -> bool {
        self.counted_sides() != Sides::default()
    }

    /// The sides of which every row matters to some check, even if it has no partner.
    pub fn counted_sides(self) -> Sides<bool> {
        Sides { left: self.unique.left || self.unmatched_max.is_some(), ..self.unique }
    }

    pub fn check_rows(self, rows: u64) -> Result<(), Failure> {
        let why = || format!("the result has {rows} rows, and --min-rows is {}", self.rows_min);
        if rows >= self.rows_min { Ok(()) } else { Err(Failure::CheckFailed(why())) }
    }

    pub fn check_unmatched(self, unmatched: u64, rows: u64) -> Result<(), Failure> {
        let (whole, most) =
            (Checks::WHOLE_SHARE, self.unmatched_max.unwrap_or(Checks::WHOLE_SHARE));
        if u128::from(unmatched) * u128::from(whole) <= u128::from(rows) * u128::from(most) {
            return Ok(());
        }
        Err(Failure::CheckFailed(format!(
            "{unmatched} of the left table's {rows} rows match nothing, and --max-unmatched is {}",
            f64::from(most) / f64::from(whole)
        )))
    }
}

impl JoinRequest {
    /// Its earlier stages, and then those of its checks.
    pub fn stages_before(&self) -> Result<Vec<QueryStage>, Failure> {
        let (mut stages, checks) = (self.query.earlier.clone(), self.query.checks);
        if !checks.need_stages() {
            return Ok(stages);
        }
        let last = self.last_stage();
        let all = Vec::from_iter(self.query.earlier.iter().chain([&last]));
        let join = checked_join(&all).ok_or_else(|| Failure::BadJoin(Checks::NO_JOIN.into()))?;
        let stage = |name: &str, spec| QueryStage {
            name: name.into(),
            tables: join.tables.clone(),
            lookups: Vec::new(),
            spec,
        };
        if checks.unique != Sides::default() {
            stages.push(stage(Checks::UNIQUE, finding_repeats(&join.spec, checks.unique)?));
        }
        if checks.unmatched_max.is_some() {
            stages.push(stage(Checks::UNMATCHED, finding_unmatched(&join.spec)?));
        }
        Ok(stages)
    }
}

/// A query's only join, or else the only one that pairs rows by keys. Subqueries that filter become others.
fn checked_join<'a>(stages: &[&'a QueryStage]) -> Option<&'a QueryStage> {
    let mut joins = Vec::from_iter(stages.iter().filter(|it| !it.spec.steps.has_one_table));
    let steps = stages.iter().flat_map(|it| &it.spec.steps.after);
    let lookups = Vec::from_iter(steps.filter_map(|step| match step {
        Step::Lookup(it) => Some(it),
        _ => None,
    }));
    if joins.len() + lookups.len() > 1 {
        joins.retain(|it| it.spec.how.emits_pairs());
    }
    let is_rivalled = lookups.iter().any(|it| it.how.emits_pairs() && !it.on.is_empty());
    if let ([join], false) = (&joins[..], is_rivalled) { Some(join) } else { None }
}

/// It is a full join, so that no row is skipped for lack of a partner.
fn finding_repeats(join: &JoinSpec, sides: Sides<bool>) -> Result<JoinSpec, Failure> {
    let Steps { firsts, condition, nearest, .. } = &*join.steps;
    let is_reduced = Side::BOTH.into_iter().any(|side| sides[side] && firsts[side].is_some());
    if is_reduced || condition.is_some() || nearest.is_some() {
        return Err(Failure::BadJoin(
            "--validate goes by keys alone, but this join also chooses rows by a further condition, \
             ASOF, DISTINCT or row_number()"
                .into(),
        ));
    }
    let unique = Some(UniqueKeys { sides, how: join.how });
    Ok(of_keys(join, JoinType::Full, Steps { unique, keeps_keys_whole: true, ..Steps::default() }))
}

/// It yields a row for each left row that has no partner.
fn finding_unmatched(join: &JoinSpec) -> Result<JoinSpec, Failure> {
    let Steps { mut columns, firsts, condition, nearest, keeps_keys_whole, .. } =
        *join.steps.clone();
    if firsts.left.is_some() {
        return Err(Failure::BadJoin(
            "--max-unmatched cannot count left rows that DISTINCT or row_number() chooses".into(),
        ));
    }
    let quoted = |name: &String| format!("\"{}\"", name.replace('"', "\"\""));
    let is_beyond = nearest.map(|Nearest { columns, is_below, may_equal }| {
        let (order, equal) = (if is_below { '>' } else { '<' }, if may_equal { "=" } else { "" });
        format!("{} {order}{equal} {}", quoted(&columns.left), quoted(&columns.right))
    });
    let condition =
        condition.into_iter().chain(is_beyond).reduce(|a, b| format!("({a}\n) AND {b}"));
    let text = condition.as_deref().unwrap_or_default().replace("\"\"", "\"").to_lowercase();
    let orders = |name: &String| {
        let mut all = firsts.right.iter();
        all.any(|it| it.within.contains(name) || it.order.iter().any(|key| key.column == *name))
    };
    for Sides { left, right } in columns.as_mut_slice() {
        for side in [left, right] {
            side.retain(|it| text.contains(&it.name.to_lowercase()) || orders(&it.name));
        }
    }
    let steps = Steps { columns, firsts, condition, keeps_keys_whole, ..Steps::default() };
    Ok(of_keys(join, JoinType::Anti, steps))
}

/// A join of the same rows on the same keys, whose result has only a constant.
fn of_keys(join: &JoinSpec, how: JoinType, mut steps: Steps) -> JoinSpec {
    steps.columns.get_or_insert_default();
    steps.after =
        vec![Step::Project(vec![Named { name: "row".into(), expression: "true".into() }])];
    let (predicates, steps) = (join.predicates.clone(), steps.into());
    JoinSpec { predicates, steps, ..JoinSpec::new(join.on.clone(), how) }
}
