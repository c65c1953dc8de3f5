//! Some values of a column, side by side, whose strings stay where they are.

use std::borrow::Cow;
use std::ops::Range;

use crate::column::{Column, Kind, length_of, reserve, short, start_of};
use crate::output::Selection;

pub struct View<'a> {
    pub words: Cow<'a, [u64]>,
    pub nulls: Cow<'a, [bool]>,
    pub data: &'a [u8],
}

/// One value of a [`View`] or a [`Column`].
#[derive(Clone, Copy)]
pub struct Value<'a> {
    pub word: u64,
    pub is_null: bool,
    pub data: &'a [u8],
}

/// What [`View`] and [`Column`] have in common.
pub trait HasValues {
    fn value(&self, row: usize) -> Value<'_>;
}

impl<'a> View<'a> {
    pub fn of(column: &'a Column, rows: Range<usize>) -> View<'a> {
        let (words, nulls) = (&column.values.words[rows.clone()], &column.nulls[rows]);
        View { words: words.into(), nulls: nulls.into(), data: &column.values.data }
    }

    pub fn of_all(columns: &'a [Column]) -> Vec<View<'a>> {
        columns.iter().map(|column| View::of(column, 0..column.len())).collect()
    }

    /// Without a selection, it has `count` nulls.
    pub fn gather(selection: Option<Selection<'a>>, count: usize) -> View<'a> {
        let Some(Selection { column, has_nulls, rows }) = selection else {
            let (words, nulls) = (vec![0; count].into(), vec![true; count].into());
            return View { words, nulls, data: &[] };
        };
        let words = rows.iter().map(|&row| column.values.words[row as usize]).collect();
        let nulls = match has_nulls {
            true => rows.iter().map(|&row| column.nulls[row as usize]).collect(),
            false => vec![false; count].into(),
        };
        View { words, nulls, data: &column.values.data }
    }

    pub fn take(&self, rows: &[usize]) -> View<'a> {
        let (words, nulls) = (&*self.words, &*self.nulls);
        let words = rows.iter().map(|&row| words[row]).collect();
        View { words, nulls: rows.iter().map(|&row| nulls[row]).collect(), data: self.data }
    }

    pub fn append_to(&self, column: &mut Column) {
        let (start, values) = (column.len(), &mut column.values);
        reserve(&mut column.nulls, self.nulls.len());
        column.nulls.extend_from_slice(&self.nulls);
        reserve(&mut values.words, self.words.len());
        values.words.extend_from_slice(&self.words);
        if values.kind == Kind::Bytes {
            short::append_all(self.data, &mut values.words[start..], &mut values.data);
        }
    }
}

impl<'a> Value<'a> {
    #[inline(always)]
    pub fn bytes(self) -> &'a [u8] {
        &self.data[start_of(self.word)..][..length_of(self.word)]
    }

    /// The word that stands for it in `column`, to which any bytes are copied.
    #[inline(always)]
    pub fn store_in(self, column: &mut Column) -> u64 {
        match column.values.kind {
            Kind::Bytes if length_of(self.word) == 0 => 0,
            Kind::Bytes => column.values.store(self.data, self.word),
            _ => self.word,
        }
    }

    #[inline(always)]
    pub fn push_to(self, column: &mut Column) {
        let word = self.store_in(column);
        column.values.words.push(word);
        column.nulls.push(self.is_null);
    }
}

impl HasValues for View<'_> {
    #[inline(always)]
    fn value(&self, row: usize) -> Value<'_> {
        Value { word: self.words[row], is_null: self.nulls[row], data: self.data }
    }
}

impl HasValues for Column {
    #[inline(always)]
    fn value(&self, row: usize) -> Value<'_> {
        Value { word: self.values.words[row], is_null: self.nulls[row], data: &self.values.data }
    }
}
