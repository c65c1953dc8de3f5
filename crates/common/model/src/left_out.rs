//! Names the side files that a listing has left out, though they [could hold rows](crate::could_hold_rows).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// How many files one warning names.
const NAMED_MAX: usize = 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LeftOut {
    /// The first few, relative to the folder.
    paths: BTreeSet<String>,
    has_more: bool,
}

impl LeftOut {
    pub fn add(&mut self, mut path: String) {
        crate::abridge(&mut path);
        self.paths.insert(path);
        if self.paths.len() > NAMED_MAX {
            self.paths.pop_last();
            self.has_more = true;
        }
    }

    /// Adds what another listing of the same folder has found.
    pub fn merge(&mut self, other: LeftOut) {
        self.has_more |= other.has_more;
        other.paths.into_iter().for_each(|it| self.add(it));
    }

    pub fn warning(&self) -> Option<String> {
        let names = Vec::from_iter(self.paths.iter().take(NAMED_MAX).map(|it| format!("`{it}`")));
        let more = if self.has_more { " and more" } else { "" };
        (!names.is_empty()).then(|| {
            format!(
                "left out as side files, for their names: {}{more}; convert any that has rows to Parquet, \
                 and begin the others' names with `_` to end this warning",
                names.join(", ")
            )
        })
    }
}
