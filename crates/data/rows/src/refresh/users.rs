//! Finds the rows that use a changed row of a lookup.
//!
//! The classes of a lookup's changed keys have a seed of their own, and are in the same set as the dirty ones.

use super::KeyTest;
use super::classes::classes_of;
use crate::column::Batch;
use crate::resolved::ResolvedStage;

impl KeyTest {
    /// Those of the first `rows` rows that are among `hits`, or that look up a key which passes. They ascend.
    pub(super) fn with_users(
        &self,
        mut hits: Vec<usize>,
        stage: &ResolvedStage,
        (batch, rows): (&Batch, usize),
    ) -> Vec<usize> {
        for &(column, classes) in &stage.lookup_keys {
            hits.extend(self.hits_among(&classes_of(
                &batch.columns[column..=column],
                rows,
                classes,
            )));
            hits.sort();
            hits.dedup();
        }
        hits
    }
}
