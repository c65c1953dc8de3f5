//! Traces the key of a lookup back to a column that one side ships, so that a refresh can tell which rows use
//! which of the lookup's. Lookups are counted from zero, in the order of their steps.

use lazyjoin_model::{JoinSpec, Layout, Schema, Side};

use super::{AnalysisError, Parts, ResolvedJoin, ResultLeaf};
use crate::steps::ResolvedLookup;

/// Where the values of one of a lookup's keys come from.
pub(super) struct Origin {
    /// Which of the lookup's keys it is.
    pub key: usize,
    /// `None` for a key of the join, which both sides have.
    pub side: Option<Side>,
    /// In that side's batches.
    pub column: usize,
}

impl ResolvedJoin {
    /// For each lookup, the side whose rows show whether they use one of its keys, if there is one.
    ///
    /// Those of the big side are struck one by one, so the result must have that column. The last two
    /// arguments are those of [`ResolvedJoin::is_given_back`].
    pub fn lookup_users(
        &self,
        big: Side,
        table: &Schema,
        layout: Option<&Layout>,
    ) -> Vec<Option<Side>> {
        let users = |(nth, lookup): (u32, &ResolvedLookup)| {
            let Origin { key, side, column } = self.0.lookup_origin(nth)?;
            let side = side.unwrap_or(big);
            let is_found = match side == big {
                true => self.is_column_given_back(big, column, table, layout),
                // An unmatched row of the big table would look up a null, which no small row shows.
                false => !lookup.join().0.null_safe[key],
            };
            is_found.then_some(side)
        };
        (0..).zip(self.lookups()).map(users).collect()
    }
}

impl Parts {
    /// That of the first key that is a shipped column, with no cast.
    pub(super) fn lookup_origin(&self, nth: u32) -> Option<Origin> {
        let (position, lookup) = self.lookup_step(nth)?;
        let earlier = &self.steps[..position];
        let passed = |leaf| earlier.iter().try_fold(leaf, |leaf, step| step.passes_on(leaf));
        let origin = |(key, leaf)| {
            let joined = (0..self.result_leaves.len()).find(|&it| passed(it) == Some(leaf))?;
            let (side, column) = match self.result_leaves[joined] {
                ResultLeaf::Key(column) => (None, column),
                ResultLeaf::Payload(side, column) => (Some(side), column),
                ResultLeaf::Coalesced(_) | ResultLeaf::Class => return None,
            };
            Some(Origin { key, side, column })
        };
        let is_unchanged = |it: &(usize, _)| lookup.join().shipped(Side::Left)[it.0].is_unchanged();
        lookup.leaf_keys().filter(is_unchanged).find_map(origin)
    }

    /// The join of that lookup, with its table on the right, and with only the key that has an origin, or
    /// else the first. The other keys are shipped as payload.
    pub(super) fn lookup_as_join(&self, nth: u32, spec: &JoinSpec) -> Result<Parts, AnalysisError> {
        let found = self.lookup_step(nth).zip(spec.steps.lookups().nth(nth as usize));
        let ((position, _), lookup) = found.ok_or(AnalysisError::Unsupported("that lookup"))?;
        let input = self.steps[..position].last().map_or(&self.joined[..], |it| it.fields());
        let join = ResolvedLookup::resolve(lookup, input)?.into_join();
        let mut parts = std::sync::Arc::into_inner(join.0).expect("it has not been shared");
        parts.shipped.right.swap(0, self.lookup_origin(nth).map_or(0, |it| it.key));
        // Rows with a null key are digested too, since the key may be null-safe.
        (parts.null_safe, parts.is_keyless) = (vec![true], false);
        Ok(parts)
    }

    fn lookup_step(&self, nth: u32) -> Option<(usize, &ResolvedLookup)> {
        let steps = self.steps.iter().enumerate();
        steps.filter_map(|(at, step)| Some((at, step.as_lookup()?))).nth(nth as usize)
    }
}
