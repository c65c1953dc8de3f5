//! Hashes whole rows of the big table, so that a refresh knows them again in other files.

use lazyjoin_model::Print;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::column::{Batch, Column, Kind, Values};

/// Rows are laid out this much at a time, which stays in the processor's first cache.
const CHUNK_BYTES: usize = 16 << 10;
/// A batch's dictionary is hashed in place of its rows if it has so many rows for each entry.
const REPEATS_MIN: usize = 3;

/// Lays each row out as a bit for each null, a word for each number and a 128-bit hash for each string,
/// and hashes that. So the hash does not depend on how a file encodes its values.
pub struct Printer {
    seed: u64,
    laid_out: Vec<u8>,
    pub print: Print,
}

impl Printer {
    pub const MEMORY_BYTES: usize = CHUNK_BYTES;

    pub fn new(seed: u64) -> Printer {
        Printer { seed, laid_out: Vec::new(), print: Print::EMPTY }
    }

    /// Passes on the number and the hash of each of the first `rows` rows.
    pub fn add(&mut self, batch: &Batch, rows: usize, mut visit: impl FnMut(usize, u128)) {
        let value_bytes = |it: &Column| if it.values.kind == Kind::Bytes { 16 } else { 8 };
        let null_bytes = batch.columns.len().next_multiple_of(64) / 8;
        let row_bytes = null_bytes + batch.columns.iter().map(value_bytes).sum::<usize>();
        let chunk_rows = (CHUNK_BYTES / row_bytes).max(1);
        let hash_of = |values: &Values, place| xxh3_128_with_seed(values.bytes(place), self.seed);
        let entries = Vec::from_iter(batch.columns.iter().map(|Column { values, .. }| {
            let shared =
                values.dictionary().filter(|it| it.places().len() * REPEATS_MIN <= rows)?;
            let hashes = Vec::from_iter(shared.places().iter().map(|&it| hash_of(values, it)));
            Some((shared.coder(), hashes))
        }));
        for start in (0..rows).step_by(chunk_rows) {
            let (chunk, mut offset) = (start..rows.min(start + chunk_rows), null_bytes);
            self.laid_out.clear();
            self.laid_out.resize(chunk.len() * row_bytes, 0);
            for (at, column @ Column { values, nulls }) in batch.columns.iter().enumerate() {
                let mut last = None;
                let cells = values.words[chunk.clone()].iter().zip(&nulls[chunk.clone()]);
                for (row, (&word, &null)) in self.laid_out.chunks_exact_mut(row_bytes).zip(cells) {
                    if null {
                        row[at / 8] |= 1 << (at % 8);
                    } else if values.kind == Kind::Bytes {
                        let known = entries[at]
                            .as_ref()
                            .and_then(|(code_of, all)| Some(all[code_of(word)?]));
                        let hash = match (known, last) {
                            (Some(hash), _) => hash,
                            (_, Some((place, hash))) if place == word => hash,
                            _ => hash_of(values, word),
                        };
                        row[offset..offset + 16].copy_from_slice(&hash.to_le_bytes());
                        last = Some((word, hash));
                    } else {
                        row[offset..offset + 8].copy_from_slice(&word.to_le_bytes());
                    }
                }
                offset += value_bytes(column);
            }
            let mut print = self.print;
            for (at, row) in chunk.zip(self.laid_out.chunks_exact(row_bytes)) {
                let hash = xxh3_128_with_seed(row, self.seed);
                print = print + Print::of_row(hash);
                visit(at, hash);
            }
            self.print = print;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::column::dictionary::Dictionary;
    use crate::column::place;

    type Row = (Option<u64>, Option<&'static str>, Option<&'static str>);

    fn batch_of(rows: &[Row]) -> Batch {
        let mut batch = Batch::new(&[Kind::Integer, Kind::Bytes, Kind::Bytes]);
        for &(number, first, second) in rows {
            batch.columns[0].values.words.push(number.unwrap_or(0));
            batch.columns[0].nulls.push(number.is_none());
            for (column, text) in batch.columns[1..].iter_mut().zip([first, second]) {
                column.values.push_bytes(text.unwrap_or("").as_bytes());
                column.nulls.push(text.is_none());
            }
        }
        batch
    }

    fn print(rows: &[Row], batch_rows: usize) -> Print {
        let mut printer = Printer::new(7);
        rows.chunks(batch_rows).for_each(|it| printer.add(&batch_of(it), it.len(), |_, _| {}));
        printer.print
    }

    #[test]
    fn a_dictionary_changes_no_print() {
        let rows = [Some("a"), None, Some("other"), Some("")].map(|it| (Some(1), it, it)).repeat(9);
        let (shared, places) = Dictionary::of(b"a", &[place(0, 1)]);
        let mut batch = batch_of(&rows);
        let mut coded = Column::new(Kind::Bytes);
        coded.values.begin_with(&shared);
        for (at, row) in rows.iter().enumerate() {
            coded.push_from(&batch.columns[1], at);
            if row.1 == Some("a") {
                coded.values.words[at] = places[0];
            }
        }
        batch.columns[1] = coded;
        let mut printer = Printer::new(7);
        printer.add(&batch, rows.len(), |_, _| {});
        assert_eq!(printer.print, print(&rows, rows.len()));
    }

    #[test]
    fn any_other_pair_of_rows_has_another_sum_and_order_does_not_count() {
        let texts = [None, Some(""), Some("a"), Some("aa")];
        let rows = [None, Some(0), Some(1)].into_iter().flat_map(|number| {
            texts.into_iter().flat_map(move |first| texts.map(|second| (number, first, second)))
        });
        let rows = Vec::from_iter(rows);
        let mut sums = BTreeSet::from([0]);
        for (at, &one) in rows.iter().enumerate() {
            assert!(sums.insert(print(&[one], 1).sum()));
            for &other in &rows[at..] {
                assert!(sums.insert(print(&[one, other], 2).sum()), "{one:?} {other:?}");
            }
        }
        let many = rows.repeat(30);
        let reversed = Vec::from_iter(many.iter().rev().copied());
        assert_eq!(print(&many, many.len()), print(&reversed, 7));
    }
}
