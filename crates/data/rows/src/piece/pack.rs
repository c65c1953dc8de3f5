//! Packs staged rows into pieces, by group.
//!
//! Rows are never sorted or gathered. The size of every piece is found first, and so its place. Then
//! the rows' records are built in their order of arrival, and each is copied to the end of its piece.
//! No branch in that depends on the data, so it takes as long for pieces of one row as of a thousand.

use std::sync::Arc;

use super::cut::{Cut, Output};
use super::fields::{FieldWriter, Records};
use super::frame::{Form, Frame};
use super::staged::StagedColumn;
use super::survey::survey;
use super::tags::Tags;
use super::{PLAIN, SPECIAL};
use crate::column::{Kind, length_of};
use crate::simd::vectorized;

/// Records are built for so many rows at a time: as many as take [`TILE_BYTES`], within these bounds.
const TILE_ROWS_MIN: usize = 32;
const TILE_ROWS_MAX: usize = 512;
const TILE_BYTES: usize = 16 << 10;

pub struct Packer<'a> {
    columns: &'a [StagedColumn],
    frame: Arc<Frame>,
}

impl<'a> Packer<'a> {
    /// The most memory that packing takes besides the pieces: for each row, and for each piece.
    pub const ROW_BYTES: usize = 20;
    pub const PIECE_BYTES: usize = 44;

    /// Chooses a frame for `columns`, which have at least one row. [`survey`] says how it follows from
    /// the `previous` one.
    pub fn new(
        columns: &'a mut [StagedColumn],
        previous: Option<&Arc<Frame>>,
        widens: bool,
    ) -> Packer<'a> {
        let survey = |(at, column)| survey(column, previous.map(|it| it.form(at)), widens);
        let forms = Vec::from_iter(columns.iter_mut().enumerate().map(survey));
        Packer { columns, frame: Frame::of(&forms, previous) }
    }

    pub fn frame(&self) -> &Arc<Frame> {
        &self.frame
    }

    /// What all rows take, apart from the padding of pieces.
    pub fn bits(&self) -> u64 {
        self.row_bits(self.columns.first().map_or(0, StagedColumn::rows)).iter().sum()
    }

    /// Divides the rows into pieces. Each row has one of so many `groups`, and no piece mixes them.
    pub fn cut(&self, group_of: &[u32], groups: u32) -> Cut {
        Cut::new(&self.frame, group_of, groups, &self.row_bits(group_of.len()))
    }

    /// Fills the pieces of its own [`Packer::cut`].
    pub fn write(&self, out: &mut Output) {
        self.write_records(out);
        for (at, column) in self.columns.iter().enumerate() {
            write_column(self.frame.form(at), column, out);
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
            for (at, column) in self.columns.iter().enumerate() {
                let (form, StagedColumn { tags, literals, .. }) = (self.frame.form(at), column);
                let (width, low) = (form.tag_width(), form.tags[0]);
                match tags {
                    &Tags::All(tag) => records.field(pieces, width, move |_| (tag - low).into()),
                    Tags::Each(tags) => {
                        records.field(&tags[rows.clone()], width, move |tag| (tag - low).into())
                    }
                }
                match form.plain.filter(|_| form.is_in_record(PLAIN)) {
                    _ if form.is_in_record(SPECIAL) => {
                        records.specials(form, &literals.data, &column.specials[rows.clone()])
                    }
                    Some(lane) if column.kind() == Kind::Bytes => {
                        records.numbers(lane, &literals.words[rows.clone()], length)
                    }
                    Some(lane) => column.numbers.write(rows.clone(), lane, &mut records),
                    None => {}
                }
            }
            records.copy_to(&offsets, &mut out.bytes);
        }
    }

    /// What each row takes in its record, in lanes and in text.
    fn row_bits(&self, rows: usize) -> Vec<u64> {
        let mut bits = vec![self.frame.record_bits.next_multiple_of(8) as u64; rows];
        for (at, column) in self.columns.iter().enumerate() {
            let (form, StagedColumn { tags, literals, .. }) = (self.frame.form(at), column);
            for tag in [SPECIAL, PLAIN].into_iter().filter(|&tag| form.may_have(tag)) {
                let in_lanes =
                    if form.is_in_record(tag) { 0 } else { u64::from(form.value_bits(tag)) };
                let (bits, texts) =
                    (bits.as_mut_slice(), if tag == PLAIN { &literals.words[..] } else { &[] });
                let mut text_bits = texts.iter().map(|&place| 8 * length(place));
                vectorized(
                    #[inline(always)]
                    move || {
                        if texts.len() == rows {
                            for (bits, text_bits) in bits.iter_mut().zip(text_bits) {
                                *bits += in_lanes + text_bits;
                            }
                        } else if in_lanes > 0 || !texts.is_empty() {
                            let add =
                                |row: usize| bits[row] += in_lanes + text_bits.next().unwrap_or(0);
                            tags.for_each(tag, rows, add);
                        }
                    },
                );
            }
        }
        bits
    }
}

/// Writes the lanes and the text of a column.
fn write_column(form: &Form, column: &StagedColumn, out: &mut Output) {
    let StagedColumn { tags, literals, .. } = column;
    for tag in [SPECIAL, PLAIN].into_iter().filter(|&tag| form.may_have(tag)) {
        let has_text = tag == PLAIN && column.kind() == Kind::Bytes;
        if form.is_in_record(tag) && !has_text {
            continue;
        }
        let pieces = tags.select(tag, out.piece_of());
        if !form.is_in_record(tag) && !pieces.is_empty() {
            let mut lanes = out.lanes(&pieces, form.value_bits(tag));
            match form.plain {
                _ if tag == SPECIAL => lanes.specials(form, &literals.data, &column.specials),
                Some(lane) if has_text => lanes.numbers(lane, &literals.words, length),
                Some(lane) => {
                    lanes.numbers(lane, &tags.select(tag, &column.numbers.every(1)), |it| it)
                }
                None => {}
            }
        }
        if has_text {
            out.text(&literals.data, &literals.words, &pieces);
        }
    }
}

#[inline(always)]
fn length(place: u64) -> u64 {
    length_of(place) as u64
}
