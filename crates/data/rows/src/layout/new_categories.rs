//! Finds the values that new files have in the categorical columns whose categories their layout does not list.

use std::collections::{BTreeMap, BTreeSet};

use super::Conformer;
use super::domain::each_entry;
use crate::JoinError;
use crate::output::Selection;
use crate::schema::{Field, Leaf, UNORDERED_CATEGORY_BYTES_MAX, is_categorical};

/// By the position of a leaf among all those of a layout. One is left out if its values are too many, or no text.
pub type FoundCategories = BTreeMap<u32, BTreeSet<String>>;

pub struct CategoryFinder(Vec<Watched>);

struct Watched {
    position: usize,
    leaf: Leaf,
    found: BTreeSet<String>,
    bytes: usize,
}

impl CategoryFinder {
    pub fn new(columns: &[Field]) -> CategoryFinder {
        let leaves = columns.iter().flat_map(|column| {
            let hints = column.leaf_hints().into_iter().enumerate();
            let is_open = move |(at, hint)| is_categorical(hint) && column.categories(at).is_none();
            column.leaves().into_iter().zip(hints.map(is_open))
        });
        let watched = |(position, (leaf, is_open)): (usize, (Leaf, bool))| {
            is_open.then(|| Watched { position, leaf, found: BTreeSet::new(), bytes: 0 })
        };
        CategoryFinder(leaves.enumerate().filter_map(watched).collect())
    }

    /// `selections` are those of a result, which `conformer` fits to the columns.
    pub fn add(
        &mut self,
        conformer: &Conformer,
        selections: &[Option<Selection<'_>>],
        rows: usize,
    ) -> Result<(), JoinError> {
        for mut watched in std::mem::take(&mut self.0) {
            let conformed = conformer.apply_to(watched.position, selections, rows)?;
            if conformed.leaf(0).is_none_or(|it| watched.add(it).is_some()) {
                self.0.push(watched);
            }
        }
        Ok(())
    }

    pub fn finish(self) -> FoundCategories {
        self.0.into_iter().map(|it| (it.position as u32, it.found)).collect()
    }
}

impl Watched {
    fn add(&mut self, selection: Selection) -> Option<()> {
        let added = each_entry(&self.leaf, selection, |_, value| {
            let Some((values, word)) = value else { return Ok(()) };
            let text = str::from_utf8(values.bytes(word)).map_err(drop)?;
            if !self.found.contains(text) {
                self.bytes += size_of::<u32>() + text.len();
                self.found.insert(text.into());
            }
            (self.bytes <= UNORDERED_CATEGORY_BYTES_MAX).then_some(()).ok_or(())
        });
        added.ok()
    }
}
