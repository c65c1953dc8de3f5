//! Packs the rows of a batch into pieces, by group.
//!
//! Rows are never sorted or gathered. The size of every piece is found first, and so its place. Then
//! the rows' records are built in their order of arrival, and each is copied to the end of its piece.
//! No branch in that depends on the data, so it takes as long for pieces of one row as of a thousand.

use std::sync::Arc;

use super::cut::{Cut, Output};
use super::fields::{FieldWriter, Records};
use super::frame::{Form, Frame};
use super::survey::{Tags, survey};
use super::{PLAIN, SPECIAL};
use crate::column::{Batch, Kind, Values, length_of};
use crate::simd::vectorized;

/// Records are built for so many rows at a time: as many as take [`TILE_BYTES`], within these bounds.
const TILE_ROWS_MIN: usize = 32;
const TILE_ROWS_MAX: usize = 512;
const TILE_BYTES: usize = 16 << 10;

pub struct Packer<'a> {
    batch: &'a Batch,
    frame: Arc<Frame>,
    /// For each column.
    tags: Vec<Tags>,
}

impl<'a> Packer<'a> {
    /// The most memory that packing takes besides the pieces: for each row, for each value, and for
    /// each piece.
    pub const ROW_BYTES: usize = 20;
    pub const VALUE_BYTES: usize = 2;
    pub const PIECE_BYTES: usize = 44;

    /// Chooses a frame for `batch`, which has at least one row. [`survey`] says how it follows from
    /// the `previous` one.
    pub fn new(batch: &'a Batch, previous: Option<&Arc<Frame>>, widens: bool) -> Packer<'a> {
        let survey = |(at, column)| survey(column, previous.map(|it| it.form(at)), widens);
        let (forms, tags): (Vec<_>, _) = batch.columns.iter().enumerate().map(survey).unzip();
        let frame = Frame::of(&forms, previous);
        Packer { batch, frame, tags }
    }

    pub fn frame(&self) -> &Arc<Frame> {
        &self.frame
    }

    /// What all rows take, apart from the padding of pieces.
    pub fn bits(&self) -> u64 {
        self.row_bits(self.batch.rows()).iter().sum()
    }

    /// Divides the rows into pieces. Each row has one of so many `groups`, and no piece mixes them.
    pub fn cut(&self, group_of: &[u32], groups: u32) -> Cut {
        Cut::new(&self.frame, group_of, groups, &self.row_bits(group_of.len()))
    }

    /// Fills the pieces of its own [`Packer::cut`].
    pub fn write(&self, out: &mut Output) {
        self.write_records(out);
        for (at, (column, tags)) in self.batch.columns.iter().zip(&self.tags).enumerate() {
            write_column(self.frame.form(at), &column.values, tags, out);
        }
    }

    fn write_records(&self, out: &mut Output) {
        let record_bytes = self.frame.record_bits.div_ceil(8);
        let tile_rows = (TILE_BYTES / record_bytes.max(1)).clamp(TILE_ROWS_MIN, TILE_ROWS_MAX);
        let tile_rows = tile_rows.next_multiple_of(TILE_ROWS_MIN);
        let (mut records, mut offsets) = (Records::default(), Vec::new());
        for (start, pieces) in (0..).step_by(tile_rows).zip(out.piece_of().chunks(tile_rows)) {
            out.place_records(pieces, record_bytes, &mut offsets);
            let rows = start..start + pieces.len();
            records.begin(rows.len(), self.frame.record_bits);
            for (at, (column, tags)) in self.batch.columns.iter().zip(&self.tags).enumerate() {
                let (form, values) = (self.frame.form(at), &column.values);
                let (width, low) = (form.tag_width(), form.tags[0]);
                match tags {
                    &Tags::All(tag) => records.field(pieces, width, move |_| (tag - low).into()),
                    Tags::Each(tags) => {
                        records.field(&tags[rows.clone()], width, move |tag| (tag - low).into())
                    }
                }
                if let Some(tag) = [SPECIAL, PLAIN].into_iter().find(|&it| form.is_in_record(it)) {
                    records.values(form, tag, values, &values.words[rows.clone()]);
                }
            }
            records.copy_to(&offsets, &mut out.bytes);
        }
    }

    /// What each row takes in its record, in lanes and in text.
    fn row_bits(&self, rows: usize) -> Vec<u64> {
        let mut bits = vec![self.frame.record_bits.next_multiple_of(8) as u64; rows];
        for (at, (column, tags)) in self.batch.columns.iter().zip(&self.tags).enumerate() {
            let (form, Values { kind, words, .. }) = (self.frame.form(at), &column.values);
            let [special, plain] = [SPECIAL, PLAIN].map(|tag| {
                let has_lanes = form.may_have(tag) && !form.is_in_record(tag);
                if has_lanes { u64::from(form.value_bits(tag)) } else { 0 }
            });
            let text_mask = if *kind == Kind::Bytes && form.may_have(PLAIN) { u64::MAX } else { 0 };
            if special | plain | text_mask == 0 {
                continue;
            }
            let rows = bits.iter_mut().zip(words);
            vectorized(
                #[inline(always)]
                move || {
                    let bits_of = move |tag: u16, word: u64| {
                        let only = |wanted| u64::from(tag == wanted).wrapping_neg();
                        let text = 8 * length_of(word & text_mask) as u64;
                        special & only(SPECIAL) | (plain + text) & only(PLAIN)
                    };
                    match tags {
                        &Tags::All(tag) => {
                            for (bits, &word) in rows {
                                *bits += bits_of(tag, word);
                            }
                        }
                        Tags::Each(tags) => {
                            for ((bits, &word), &tag) in rows.zip(tags) {
                                *bits += bits_of(tag, word);
                            }
                        }
                    }
                },
            );
        }
        bits
    }
}

/// Writes the lanes and the text of a column.
fn write_column(form: &Form, values: &Values, tags: &Tags, out: &mut Output) {
    for tag in [SPECIAL, PLAIN].into_iter().filter(|&tag| form.may_have(tag)) {
        let has_text = tag == PLAIN && values.kind == Kind::Bytes;
        if form.is_in_record(tag) && !has_text {
            continue;
        }
        let (words, pieces) = (tags.select(tag, &values.words), tags.select(tag, out.piece_of()));
        if !form.is_in_record(tag) {
            out.lanes(&pieces, form.value_bits(tag)).values(form, tag, values, &words);
        }
        if has_text {
            out.text(&values.data, &words, &pieces);
        }
    }
}
