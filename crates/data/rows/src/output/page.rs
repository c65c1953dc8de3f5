//! The content of one page before it is encoded, and how it is gathered from a column.

use std::borrow::Cow;
use std::ops::Range;

use parquet::basic::Encoding;

use super::compress::PageBody;
use super::runs::{Runs, expand};
use super::{SHORT_VALUE_BYTES_MAX, Selection, encode};
use crate::column::{Column, Kind, SLOT_BYTES, Values, length_of, short, total_length};
use crate::schema::{Leaf, Physical};
use crate::simd::{for_each_where, gather};

/// The strings of a larger column do not stay in the processor's cache.
pub const CACHED_STRING_BYTES_MAX: usize = 1 << 20;

/// The strings stay where they are: in the join's batch, or in a [`Staged`](super::staged::Staged).
pub struct Page<'a> {
    /// The number of values including nulls, which Parquet calls `num_values`.
    pub entries: usize,
    /// A level for each entry of a nested leaf.
    pub repetitions: &'a [u8],
    /// A level for each entry, or none if no entry is null.
    pub definitions: Cow<'a, [u8]>,
    pub nulls: usize,
    /// The values that are not null, which are values in `source`.
    pub words: Cow<'a, [u64]>,
    pub source: &'a Values,
    /// How many entries each word stands for, unless that is always one.
    pub lengths: Option<Vec<u32>>,
    /// The total length of the strings, counting each once for every entry that has it.
    pub string_bytes: usize,
    /// See [`Runs::recur`].
    pub recurs: bool,
}

impl<'a> Page<'a> {
    /// Gathers a `part` of the selected rows of a flat leaf. Returns `None` if one does not fit the
    /// leaf, such as a null in a required column.
    pub fn gather(
        leaf: &Leaf,
        Selection { column, has_nulls, .. }: Selection<'a>,
        runs: &Runs,
        part: Range<usize>,
    ) -> Option<Page<'a>> {
        let (Column { values: source, nulls }, entries) = (column, part.len());
        let (all_rows, mut lengths) = runs.within(part);
        let (mut rows, mut definitions) = (Cow::from(all_rows), Vec::new());
        if has_nulls {
            definitions.extend(all_rows.iter().map(|&row| u8::from(!nulls[row as usize])));
            if definitions.contains(&0) {
                (leaf.definition_shift() == 0).then_some(())?;
                rows = defined(all_rows, &definitions).into();
                if let Some(all) = lengths {
                    lengths = Some(defined(&all, &definitions));
                    definitions = expand(&definitions, &all);
                }
            } else {
                definitions.clear();
            }
        }
        let words = gather(&source.words, &rows);

        let mut sizes = words.iter().map(|&word| length_of(word));
        let string_bytes = match &lengths {
            _ if source.kind != Kind::Bytes => 0,
            Some(lengths) => sizes.clone().zip(lengths).map(|(size, &n)| size * n as usize).sum(),
            None => total_length(&words),
        };
        if let Physical::Fixed(fixed) = leaf.physical {
            sizes.all(|size| size == fixed).then_some(())?;
        }
        let present = lengths.as_ref().map_or(words.len(), |it| it.iter().sum::<u32>() as usize);
        Some(Page {
            entries,
            repetitions: &[],
            definitions: definitions.into(),
            nulls: entries - present,
            words: words.into(),
            source,
            lengths,
            string_bytes,
            recurs: runs.recur,
        })
    }

    /// The same page, but if its strings lie all over a large column, they are `copies` that lie end to end.
    /// Encoding, statistics and indexes would each miss the cache for every string.
    pub fn with_strings_together(self, copies: &'a mut Values, bytes_max: usize) -> Page<'a> {
        let Page { source, ref words, recurs, .. } = self;
        if source.data.len() <= CACHED_STRING_BYTES_MAX || source.dictionary().is_some() || recurs {
            return self;
        }
        // Strings that share their bytes are cheap as they are, and long ones are read in order anyway.
        let (bytes, mean_bytes) = (total_length(words), source.data.len() / source.len().max(1));
        if bytes > bytes_max.min(words.len() * (2 * mean_bytes).min(SHORT_VALUE_BYTES_MAX)) {
            return self;
        }
        let mut words = self.words.into_owned();
        short::append_all(&source.data, &mut words, &mut copies.data);
        copies.data.extend_from_slice(&short::PADDING);
        Page { words: words.into(), source: copies, ..self }
    }

    /// How many rows begin among the entries, or `None` if the first continues an earlier row.
    pub fn rows(&self) -> Option<usize> {
        let continuations = self.repetitions.iter().filter(|&&level| level > 0).count();
        let begins_row = self.repetitions.first().is_none_or(|&level| level == 0);
        begins_row.then(|| self.entries - continuations)
    }

    /// How many entries are not null.
    pub fn present(&self) -> usize {
        self.entries - self.nulls
    }

    /// About how large the page would be in the `PLAIN` encoding, which is the largest.
    pub fn plain_bytes(&self) -> usize {
        SLOT_BYTES * self.entries + self.string_bytes
    }

    /// Given an item for each word, returns one for each entry that is not null.
    pub fn expand<'i, T: Copy + Default>(&self, items: &'i [T]) -> Cow<'i, [T]> {
        self.lengths.as_ref().map_or(items.into(), |lengths| expand(items, lengths).into())
    }

    /// The beginning of the page's bytes.
    pub fn levels(&self, leaf: &Leaf) -> PageBody<'_> {
        let mut body = PageBody::default();
        encode::levels(self.repetitions, self.entries, leaf.repetition_max(), &mut body);
        encode::levels(&self.definitions, self.entries, leaf.definition_max(), &mut body);
        body
    }

    /// The page's bytes, in any encoding but `RLE_DICTIONARY`.
    pub fn encode(&self, leaf: &Leaf, encoding: Encoding) -> PageBody<'_> {
        let mut body = self.levels(leaf);
        encode::values(
            encoding,
            leaf.physical,
            self.source,
            (&self.words, self.lengths.as_deref()),
            &mut body,
        );
        body
    }
}

/// The items whose level is one, and not zero.
fn defined(items: &[u32], levels: &[u8]) -> Vec<u32> {
    let mut kept = Vec::with_capacity(items.len());
    for_each_where(levels, |level| level == 1, |at| kept.push(items[at]));
    kept
}
