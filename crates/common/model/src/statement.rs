//! What identifies a query, and what it wants of each table.
//!
//! Its plan depends on the time, on its tables' sizes and on the names of temporary tables. So a repeat of a job is
//! recognized by what the user wrote.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};

use crate::{JobRequest, JoinRequest, JoinSpec, JoinType, Query, Rewrite, Side, Work};

impl JobRequest {
    /// Whether the two agree in all that a repeat must share with its job.
    pub fn has_arguments_of(&self, other: &JobRequest) -> bool {
        (&self.into, self.written_work(), self.copies_across, &self.write, self.refresh)
            == (&other.into, other.written_work(), other.copies_across, &other.write, other.refresh)
            && self.replace == other.replace
    }

    /// The work without the plan of any query.
    pub fn written_work(&self) -> Cow<'_, Work> {
        match &self.work {
            Work::Join(join) if join.is_query() => Cow::Owned(Work::Join(join.as_written())),
            other => Cow::Borrowed(other),
        }
    }
}

impl JoinRequest {
    /// Whether it comes from a SQL statement.
    pub fn is_query(&self) -> bool {
        !self.query.sql.is_empty()
    }

    /// This statement and these options, with the stages of `plan`.
    pub fn with_plan(&self, plan: JoinRequest) -> JoinRequest {
        let Query { lookups, earlier, .. } = *plan.query;
        JoinRequest {
            tables: plan.tables,
            spec: JoinSpec { encodings: self.spec.encodings, ..plan.spec },
            query: Box::new(Query { lookups, earlier, ..*self.query.clone() }),
            policy: self.policy,
            other_plan: plan.other_plan,
            target: plan.target,
        }
    }

    fn as_written(&self) -> JoinRequest {
        let spec = JoinSpec::new(Vec::new(), JoinType::Inner);
        self.with_plan(JoinRequest::new(Default::default(), spec, self.policy))
    }

    /// Hashes what decides the result besides the inputs, for an output that tells retries by it. Outputs keep
    /// that hash, so a later field counts only if it is set.
    pub fn hash_arguments(&self, output: impl Hash, hasher: &mut impl Hasher) {
        let mut join = if self.is_query() { self.as_written() } else { self.clone() };
        join.query.locations.clear();
        let JoinSpec { on, how, predicates, suffixes, select, encodings, steps } = &join.spec;
        (on, how, predicates, suffixes, select, encodings, output).hash(hasher);
        if *steps != Box::default() || join.query != Box::default() {
            (steps, &join.query).hash(hasher);
        }
    }

    /// What is true of every row that it wants of a table, whose names are those for which `is_it` holds.
    pub fn filter_of(&self, is_it: impl Fn(&String) -> bool) -> Option<String> {
        // A rewrite reads its target again, but only files that have such rows.
        let is_it = |name: &String| {
            is_it(self.target.as_ref().filter(|_| name == Rewrite::TARGET).unwrap_or(name))
        };
        let (last, mut each) = (self.last_stage(), BTreeSet::new());
        for stage in self.query.earlier.iter().chain([&last]) {
            let spec = &stage.spec;
            let sides = spec.sides().map(|side| (&stage.tables[side], &spec.predicates[side]));
            let lookups =
                spec.steps.lookups().map(|it| (&stage.lookups[it.table as usize], &it.predicate));
            for (_, predicate) in sides.chain(lookups).filter(|(name, _)| is_it(name)) {
                // A predicate may end with a comment.
                each.insert(format!("({}\n)", predicate.as_ref()?));
            }
        }
        Some(if each.is_empty() { "false".into() } else { Vec::from_iter(each).join(" OR ") })
    }
}

impl JoinSpec {
    /// The sides that are scanned.
    pub fn sides(&self) -> impl Iterator<Item = Side> + use<> {
        Side::BOTH.into_iter().take(if self.steps.has_one_table { 1 } else { 2 })
    }
}
