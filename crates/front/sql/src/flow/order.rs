//! Orders inner joins.
//!
//! The largest flow comes first, and the others are added from the largest down, so that the small ones become
//! lookups in the last shuffle's tasks. But a join that would multiply the rows waits until no other is left,
//! since those may drop rows, or give it further keys. And in a statement with groups, a join that drops most rows
//! goes before all others.

use lazyjoin_model::{JoinType, Side, Sides};

use super::alternatives::has_alternative_keys;
use super::lower::Planner;
use super::{Flow, Key, Operation, Scalar};

/// A join *multiplies* rows if each has more partners than this.
const PARTNERS_MAX: f64 = 2.0;
/// A join with fewer is as good as a filter.
const FILTER_PARTNERS_MAX: f64 = 0.5;
/// One with fewer goes first, even if that takes another stage.
const SELECTIVE_PARTNERS_MAX: f64 = 0.25;

/// A flow, and its position in the statement.
type Placed = (usize, Flow);

/// What is yet to be joined.
struct Rest {
    flows: Vec<Placed>,
    conjuncts: Vec<Scalar>,
}

impl Planner<'_> {
    /// Keys that [need guards](Planner::needs_guards) come after all others.
    pub(super) fn join_all(&mut self, flows: Vec<Flow>, conjuncts: Vec<Scalar>) -> Flow {
        let mut flows = Vec::from_iter(flows.into_iter().enumerate());
        flows.sort_by_key(|(_, flow)| std::cmp::Reverse(flow.size.bytes));
        // A flow that has only such keys cannot be the first.
        flows.sort_by_key(|(_, flow)| {
            let is_key = |it: &&Scalar| {
                matches!(it, Scalar::Call(it, sides)
                    if it.equality().is_some() && sides.iter().any(|it| flow.has(it)))
            };
            conjuncts.iter().filter(is_key).map(|it| self.needs_guards(it)).min() == Some(true)
        });
        let mut all = flows.remove(0);
        let mut rest = Rest { flows, conjuncts };
        while !rest.flows.is_empty() {
            let next = self.take_next(&all.1, &mut rest);
            all = self.join_pair(all, next, &mut rest);
        }
        assert!(rest.conjuncts.is_empty(), "each conjunct reads only the joined flows");
        all.1
    }

    fn take_next(&mut self, all: &Flow, rest: &mut Rest) -> Placed {
        if rest.flows.len() == 1 {
            return rest.flows.remove(0);
        }
        let is_guarded = rest.conjuncts.iter().any(|it| self.needs_guards(it));
        let may_move = self.has_groups && !(is_guarded || self.is_checked);
        if let Some(at) = may_move.then(|| self.most_selective(all, rest)).flatten() {
            return rest.flows.remove(at);
        }
        let mut multiplying = Vec::new();
        for at in (0..rest.flows.len()).filter(|_| !is_guarded) {
            match self.partners_in(rest, at, all, PARTNERS_MAX) {
                Some(partners) if partners > PARTNERS_MAX => multiplying.push((partners, at)),
                Some(_) => return rest.flows.remove(at),
                None => {}
            }
        }
        if let Some(&(_, at)) = multiplying.iter().min_by(|a, b| a.0.total_cmp(&b.0)) {
            let next = rest.flows.remove(at);
            return self.narrow(next, all, rest);
        }
        let first_with = |test: &dyn Fn(&Scalar, Sides<&Flow>) -> bool| {
            let mut pairs = rest.flows.iter().map(|(_, right)| Sides { left: all, right });
            pairs.position(|flows| rest.conjuncts.iter().any(|it| test(it, flows)))
        };
        let at = first_with(&|it, flows| !self.needs_guards(it) && Key::of(it, flows).is_some())
            .or_else(|| first_with(&|it, flows| Key::of(it, flows).is_some()))
            .or_else(|| first_with(&has_alternative_keys));
        rest.flows.remove(at.unwrap_or(0))
    }

    /// The filtered flow that leaves the fewest rows of `all`, if it leaves few. The first join's keys also thin the scan.
    fn most_selective(&self, all: &Flow, rest: &Rest) -> Option<usize> {
        let is_filtered = |&at: &usize| {
            rest.flows[at].1.after.iter().any(|it| matches!(it, Operation::Filter(_)))
        };
        let filtered = (0..rest.flows.len()).filter(is_filtered);
        let estimates = filtered.filter_map(|at| Some((self.partners_in(rest, at, all, 0.0)?, at)));
        let (partners, at) = estimates.min_by(|a, b| a.0.total_cmp(&b.0))?;
        (partners <= SELECTIVE_PARTNERS_MAX).then_some(at)
    }

    /// Before `next` multiplies the rows of `all`, joins it to each flow that filters it, or that adds a key between them.
    fn narrow(&mut self, mut next: Placed, all: &Flow, rest: &mut Rest) -> Placed {
        loop {
            let helps = |&at: &usize| {
                let adds_key = !rest.keys(at, all).is_empty();
                let most = if adds_key { PARTNERS_MAX } else { FILTER_PARTNERS_MAX };
                self.partners_in(rest, at, &next.1, most).is_some_and(|partners| partners <= most)
            };
            let Some(at) = (0..rest.flows.len()).find(helps) else { return next };
            let helper = rest.flows.remove(at);
            next = self.join_pair(next, helper, rest);
        }
    }

    /// How many partners a row of `flow` has in one of the rest, or `None` if they share no key. It is one if
    /// nothing is known.
    fn partners_in(&self, rest: &Rest, at: usize, flow: &Flow, harmless: f64) -> Option<f64> {
        let (keys, flows) = (rest.keys(at, flow), Sides { left: flow, right: &rest.flows[at].1 });
        (!keys.is_empty())
            .then(|| self.partners(flows, &keys, Side::Right, harmless).unwrap_or(1.0))
    }

    fn join_pair(&mut self, (own, flow): Placed, (at, other): Placed, rest: &mut Rest) -> Placed {
        let columns = &flow.columns | &other.columns;
        let ready = rest.conjuncts.extract_if(.., |it| it.columns().is_subset(&columns)).collect();
        // Checks such as --validate go by the user's left and right.
        let flows = match at < own {
            true => Sides { left: other, right: flow },
            false => Sides { left: flow, right: other },
        };
        let on = self.on(JoinType::Inner, ready, &flows);
        (own, self.join(flows, on))
    }
}

impl Rest {
    /// The keys between `left` and one of these flows.
    fn keys(&self, at: usize, left: &Flow) -> Vec<Key> {
        let flows = Sides { left, right: &self.flows[at].1 };
        self.conjuncts.iter().filter_map(|it| Key::of(it, flows)).collect()
    }
}
