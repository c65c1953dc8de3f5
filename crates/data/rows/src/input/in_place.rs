//! Says whether other programs get a table's own values from one of its files. [`InPlace`] judges its columns, but
//! some things show only in a footer, or in the values themselves.

use std::rc::Rc;

use super::{
    Input, Origin, Reader, Rebase, Remote, Result, int96_nanos, page_spiller_in_memory, read_number,
};
use crate::column::Values;
use crate::layout::each_entry;
use crate::output::Selection;
use crate::oversized::{OversizedScope, SCANS_AND_JOINS};
use crate::resolved::Shipped;
use crate::schema::{Field, InPlace, Leaf, Number};

const PAGE_BYTES: usize = 1 << 20;
const BATCH_BYTES: usize = 256 << 10;

/// Why the readers of a file would get other rows than its table has.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Misreadings {
    pub as_delta: Option<String>,
    pub as_plain: Option<String>,
}

/// A leaf of which only some values are read alike by all.
struct Suspect<'a> {
    column: &'a str,
    leaf: Leaf,
    rebase: Option<Rebase>,
    /// The length to which only lazyjoin and Spark would pad it.
    char_length: Option<usize>,
}

impl InPlace {
    /// What [`InPlace::misreadings_of`] takes, unless the file's footer or pages are oversized.
    pub const CHECK_MEMORY_BYTES: u64 = 4 << 20;

    /// It reads the footer, and any column that has an INT96, a `CHAR` or Spark's legacy calendar. Blocks.
    pub fn misreadings_of(&self, file: &Rc<dyn Remote>) -> Result<Misreadings> {
        let _oversized = OversizedScope::open(&SCANS_AND_JOINS, crate::MEMORY_BYTES_MIN);
        let input = Input::open(Origin::Remote(file))?;
        let (mut found, mut suspects, mut columns) =
            (Misreadings::default(), Vec::new(), Vec::new());
        for stored in &input.fields {
            let Some(column) = self.column(stored.name()) else {
                found.as_plain = Some(format!(
                    "has the column `{}`, which is none of the table's",
                    stored.name()
                ));
                continue;
            };
            let own = Suspect::all_of(column, stored, &input);
            if own.iter().any(Suspect::is_one) {
                // They are read as they are stored.
                let leaves = own.iter().map(|it| it.leaf.clone()).collect();
                columns.push(Shipped { leaves, ..Shipped::whole(stored) });
                suspects.extend(own);
            }
        }
        if columns.is_empty() {
            return Ok(found);
        }
        let groups = input.non_empty_groups();
        let input = Input { calendar: Default::default(), ..input };
        let mut reader = Reader::new(
            input,
            &columns,
            groups,
            &page_spiller_in_memory(),
            PAGE_BYTES,
            BATCH_BYTES,
        )?;
        while let Some((batch, rows)) = reader.next()? {
            let rows = &Vec::from_iter(0..rows as u32);
            for (suspect, column) in suspects.iter().zip(&batch.columns).filter(|it| it.0.is_one())
            {
                let checked = each_entry(
                    &suspect.leaf,
                    Selection { column, has_nulls: true, rows },
                    |_, value| {
                        value.map_or(Ok(()), |(values, word)| {
                            suspect.check(values, word, &mut found)
                        })
                    },
                );
                if let Err(what) = checked {
                    let reason = Some(format!("has {what} in `{}`", suspect.column));
                    return Ok(Misreadings { as_delta: reason.clone(), as_plain: reason });
                }
            }
        }
        Ok(found)
    }
}

impl<'a> Suspect<'a> {
    fn all_of(column: &'a Field, stored: &Field, input: &Input) -> Vec<Suspect<'a>> {
        let is_padded = column.leaves().iter().any(|it| it.char_length.is_some());
        let suspect = |leaf: Leaf| Suspect {
            column: column.name(),
            rebase: input.calendar.rebase(&leaf),
            char_length: leaf.char_length.filter(|_| is_padded),
            leaf: Leaf { char_length: None, ..leaf },
        };
        stored.leaves().into_iter().map(suspect).collect()
    }

    fn is_one(&self) -> bool {
        self.leaf.number == Some(Number::Int96)
            || self.rebase.is_some()
            || self.char_length.is_some()
    }

    /// It fails with a value that both forms would get wrong, and notes one that only Delta would.
    fn check(
        &self,
        values: &Values,
        word: u64,
        found: &mut Misreadings,
    ) -> Result<(), &'static str> {
        if self
            .char_length
            .is_some_and(|it| lazyjoin_predicate::padding(values.bytes(word), it) > 0)
        {
            return Err("a CHAR without its padding");
        }
        if let Some((rebase, form)) = self.rebase.as_ref().zip(self.leaf.number)
            && let Some(stored) = read_number(form, values, word).map(|it| it.as_i128())
            && rebase.apply(stored) != Some(stored)
        {
            return Err("an early date in Spark's legacy calendar");
        }
        if self.leaf.number == Some(Number::Int96) {
            let nanos = int96_nanos(values.bytes(word));
            // Arrow's readers take an INT96 for 64 bits of nanoseconds.
            i64::try_from(nanos).map_err(|_| "an INT96 outside the years 1677 to 2262")?;
            if nanos % 1000 != 0 && found.as_delta.is_none() {
                found.as_delta = Some(format!(
                    "has nanoseconds in `{}`, and Delta only microseconds",
                    self.column
                ));
            }
        }
        Ok(())
    }
}
