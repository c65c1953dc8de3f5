//! The categories of a categorical column, such as those of pandas and Polars.
//!
//! Arrow's readers take a column chunk's dictionary page to be the list of categories, including
//! its order and any unused values. So a table records the categories, and every chunk of a result
//! has them all as its dictionary.
//!
//! If they are not known, a result's dictionaries have any order and any size. The Arrow type's
//! indexes (which pandas calls codes) are then widened to 32 bits, and an ordered column is
//! refused.

use std::collections::{BTreeMap, HashSet};

use arrow_schema::{DataType, Field as Hint};
use serde::{Deserialize, Serialize};

use super::{Field, hint};

/// Limits on the size of a column's categories, because they are kept in the catalog and repeated
/// in every row group of a result.
pub const UNORDERED_BYTES_MAX: usize = 32 << 10;
pub const ORDERED_BYTES_MAX: usize = 256 << 10;

/// Polars lists the categories of an `Enum` here, each after its length and a semicolon.
pub const POLARS_ENUM_KEY: &str = "_PL_ENUM_VALUES2";

/// The categories of each leaf whose categories are known, by the leaf's index in its column.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Categories(BTreeMap<usize, Vec<String>>);

impl Categories {
    /// The categories of a column that has the values of both. A leaf's become unknown if the two
    /// cannot be merged.
    pub fn unify(ours: &Field, theirs: &Field) -> Categories {
        let hints = hint::leaves(&ours.hint);
        let unify = |(&leaf, known): (&usize, &Vec<String>)| {
            Some((leaf, merge(known, theirs.categories(leaf)?, hints.get(leaf)?)?))
        };
        Categories(ours.metadata.categories.0.iter().filter_map(unify).collect())
    }
}

impl Field {
    pub fn categories(&self, leaf: usize) -> Option<&[String]> {
        self.metadata.categories.0.get(&leaf).map(Vec::as_slice)
    }

    /// Returns false, and changes nothing, if the leaf's are unknown or cannot be merged with these.
    pub(super) fn add_categories(&mut self, leaf: usize, new: &[String]) -> bool {
        let merged = self.categories(leaf).and_then(|it| merge(it, new, self.leaf_hints()[leaf]));
        let Some(merged) = merged else { return false };
        let mut leaves = 0..;
        self.hint = hint::map_leaves(&self.hint, &mut |hint| {
            let mut hint = hint.clone();
            if leaves.next() == Some(leaf) && hint.metadata().contains_key(POLARS_ENUM_KEY) {
                let listed =
                    merged.iter().map(|it| format!("{};{it}", it.len())).collect::<String>();
                hint.metadata_mut().insert(POLARS_ENUM_KEY.to_owned(), listed);
            }
            hint
        });
        self.metadata.categories.0.insert(leaf, merged);
        self.widen_codes();
        true
    }

    pub(super) fn forget_categories(&mut self, leaf: usize) {
        self.metadata.categories.0.remove(&leaf);
        self.widen_codes();
    }

    /// Reads this column's categories from one file. Given a leaf and a row group, `dictionary`
    /// returns that chunk's dictionary page, or `None` if some values of the chunk are outside it.
    pub fn learn_categories<E>(
        &mut self,
        groups: &[usize],
        mut dictionary: impl FnMut(usize, usize) -> Result<Option<Vec<String>>, E>,
    ) -> Result<(), E> {
        let mut learn = |leaf, hint: &Hint| {
            if let Some(listed) = hint.metadata().get(POLARS_ENUM_KEY) {
                return Ok(polars_enum(listed));
            }
            let mut known = Vec::new();
            for &group in groups {
                match dictionary(leaf, group)?.and_then(|page| merge(&known, &page, hint)) {
                    Some(merged) => known = merged,
                    None => return Ok(None),
                }
            }
            Ok(Some(known))
        };
        for (leaf, hint) in hint::leaves(&self.hint).into_iter().enumerate() {
            if is_categorical(hint) {
                self.metadata.categories.0.extend(learn(leaf, hint)?.map(|known| (leaf, known)));
            }
        }
        self.widen_codes();
        Ok(())
    }

    /// Whether this is an ordered categorical whose order is not known, so that a result could not
    /// preserve it.
    pub fn has_unknown_order(&self) -> bool {
        hint::leaves(&self.hint).into_iter().enumerate().any(|(leaf, hint)| {
            is_categorical(hint) && hint::is_ordered(hint) && self.categories(leaf).is_none()
        })
    }

    /// Makes the index type of each Arrow dictionary wide enough for any chunk of a result.
    pub(super) fn widen_codes(&mut self) {
        let mut leaves = 0..;
        self.hint = hint::map_leaves(&self.hint, &mut |hint| {
            let count = leaves.next().and_then(|leaf| self.categories(leaf)).map(<[_]>::len);
            let DataType::Dictionary(codes, values) = hint.data_type() else { return hint.clone() };
            let fits = |codes: &DataType| hint::capacity(codes) >= count.unwrap_or(1 << 31) as u64;
            let codes = [(**codes).clone(), DataType::Int16].into_iter().find(fits);
            let codes = Box::new(codes.unwrap_or(DataType::Int32));
            hint.clone().with_data_type(DataType::Dictionary(codes, values.clone()))
        });
    }
}

/// Only strings are read back as categories. pyarrow reads a dictionary of numbers as numbers.
pub fn is_categorical(hint: &Hint) -> bool {
    matches!(hint.data_type(), DataType::Dictionary(_, values) if values.is_string() || values.is_binary())
}

/// Whether Polars keeps something about a categorical under this key of a hint's metadata.
pub fn is_polars_key(key: &str) -> bool {
    key.starts_with("_PL_ENUM") || key.starts_with("_PL_CAT")
}

pub fn includes(all: &[String], some: &[String], hint: &Hint) -> bool {
    merge(all, some, hint).is_some_and(|merged| merged == all)
}

/// The union of two lists of categories, or `None` if it is too large. Ordered lists can be merged
/// only if one is a subsequence of the other.
fn merge(ours: &[String], theirs: &[String], hint: &Hint) -> Option<Vec<String>> {
    if ours == theirs {
        return Some(ours.to_vec());
    }
    let (merged, bytes_max) = if hint::is_ordered(hint) {
        let (few, many) = if ours.len() < theirs.len() { (ours, theirs) } else { (theirs, ours) };
        is_subsequence(few, many).then_some(())?;
        (many.to_vec(), ORDERED_BYTES_MAX)
    } else {
        ([ours, theirs].concat(), UNORDERED_BYTES_MAX)
    };
    let mut seen = HashSet::new();
    let merged = Vec::from_iter(merged.iter().filter(|&it| seen.insert(it)).cloned());
    (merged.iter().map(|it| 4 + it.len()).sum::<usize>() <= bytes_max).then_some(merged)
}

/// That of two values of [`POLARS_ENUM_KEY`] which lists all the categories of the other, in order.
pub fn enum_of_both<'a>(ours: &'a str, theirs: &'a str) -> Option<&'a str> {
    let (few, many) = if ours.len() < theirs.len() { (ours, theirs) } else { (theirs, ours) };
    is_subsequence(&polars_enum(few)?, &polars_enum(many)?).then_some(many)
}

fn is_subsequence(few: &[String], many: &[String]) -> bool {
    let mut rest = many.iter();
    few.iter().all(|category| rest.any(|it| it == category))
}

/// Parses the value of [`POLARS_ENUM_KEY`], such as `3;red4;blue`.
fn polars_enum(mut listed: &str) -> Option<Vec<String>> {
    let mut categories = Vec::new();
    while !listed.is_empty() {
        let (length, rest) = listed.split_once(';')?;
        let (category, rest) = rest.split_at_checked(length.parse().ok()?)?;
        categories.push(category.to_owned());
        listed = rest;
    }
    Some(categories)
}
