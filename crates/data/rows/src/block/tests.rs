//! Blocks decode to the rows that were encoded, and the decoder handles any bytes without a panic
//! or a large allocation.

use std::ops::Range;

use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::column::hash::{mix, reduce, row_hashes};
use crate::column::{Column, Kind};
use crate::piece::{Cut, Output, Packer, Piece, Regrouper, StagedColumn};

const SUBJECT: Subject = Subject { side: Side::Left, content: Content::Rows, partition: 7 };

/// Sequences with each of the regularities that the encoder looks for, and with some outliers.
fn numbers(count: usize) -> impl Strategy<Value = Vec<u64>> {
    let raw = vec((any::<u64>(), any::<u8>()), count);
    (raw, 0..=64u32, any::<u64>(), 0..7u8).prop_map(|(raw, bits, base, form)| {
        let mut last = base;
        let next = |&(random, die): &(u64, u8)| {
            let small = random & crate::bits::mask(bits);
            last = match form {
                0 => small,
                1 => base.wrapping_add(small.wrapping_mul(1_000_000)),
                2 if die > 2 => last.wrapping_add(small >> 20),
                3 if die > 40 => last,
                4 => crate::column::hash::mix(u64::from(die) >> (random % 8)),
                5 => small >> (die % 64),
                6 => last.wrapping_add(small >> 30).wrapping_sub(3),
                _ => random,
            };
            last
        };
        raw.iter().map(next).collect()
    })
}

/// A column of integers, floats, decimals stored as floats, codes, binary values or text, with any
/// share of nulls.
fn column(rows: usize, forms: std::ops::Range<u8>) -> impl Strategy<Value = Column> {
    (numbers(rows), vec(any::<u8>(), rows), prop_oneof![Just(0), 0..=256u32], forms).prop_map(
        |(numbers, dice, null_rate, form)| {
            let kinds = [Kind::Integer, Kind::Double, Kind::Double, Kind::Float, Kind::Float];
            let mut column = Column::new(*kinds.get(usize::from(form)).unwrap_or(&Kind::Bytes));
            for (number, die) in numbers.into_iter().zip(dice) {
                if u32::from(die) < null_rate {
                    column.push_null();
                    continue;
                }
                let (values, cents) = (&mut column.values, f64::from(number as i16) / 100.0);
                match form {
                    2 if die > 9 => values.words.push(cents.to_bits()),
                    0..=2 => values.words.push(number),
                    3 if die > 9 => values.words.push((cents as f32).to_bits() as i32 as u64),
                    3 | 4 => values.words.push(number as i32 as u64),
                    5 => values.push_bytes(format!("1Z{number:020}GB").as_bytes()),
                    6 => values.push_bytes(format!("{:x}-{:X}", number as u32, die).as_bytes()),
                    7 => values.push_bytes(&u128::from(number).to_be_bytes()),
                    _ => values.push_bytes("word ".repeat(number as usize % 13).as_bytes()),
                }
                column.nulls.push(false);
            }
            column
        },
    )
}

fn batch() -> impl Strategy<Value = Batch> {
    prop_oneof![1..40usize, 40..1500usize]
        .prop_flat_map(|rows| vec(column(rows, 0..9), 1..4))
        .prop_map(|columns| Batch { columns })
}

/// Batches of two columns, which have the same kind in all of them.
fn alike_batches() -> impl Strategy<Value = Vec<Batch>> {
    prop::sample::select(vec![0..1, 1..3, 3..5, 5..9, 5..9]).prop_flat_map(|forms| {
        let columns = prop_oneof![1..4usize, 4..300usize, Just(2500)]
            .prop_flat_map(move |rows| vec(column(rows, forms.clone()), 2));
        vec(columns.prop_map(|columns| Batch { columns }), 1..=4)
    })
}

fn empty_like(batch: &Batch) -> Batch {
    Batch::new(&batch.columns.iter().map(|column| column.values.kind).collect::<Vec<_>>())
}

/// Whether `decoded` holds the rows of `batch`, once or several times over.
fn assert_same_rows(batch: &Batch, decoded: &Batch) {
    let rows = batch.rows();
    for (ours, theirs) in batch.columns.iter().zip(&decoded.columns) {
        for row in 0..decoded.rows() {
            assert_eq!(ours.nulls[row % rows], theirs.nulls[row]);
            let (word, their_word) = (ours.values.words[row % rows], theirs.values.words[row]);
            assert!(ours.values.equal(word, &theirs.values, their_word), "row {row}");
            assert!(!theirs.nulls[row] || their_word == 0);
        }
    }
    assert_eq!(row_hashes(&batch.columns, 0..rows), row_hashes(&decoded.columns, 0..rows));
}

fn encode(batch: &Batch, is_light: bool) -> Block {
    match is_light {
        true => light::pack(SUBJECT, batch, LIGHT_BYTES_MAX).expect("the rows fit"),
        false => Encoder::default().encode(SUBJECT, batch, batch.rows()),
    }
}

/// Stages `step` rows at a time. `order` says when a column of strings gets its dictionary.
fn staged(column: &Column, step: usize, order: u8) -> StagedColumn {
    let coded = column.with_own_dictionary(1 << 16).unwrap_or(column.clone());
    let mut staged = StagedColumn::new(column.values.kind);
    coded.values.dictionary().filter(|_| order < 3).inspect(|it| staged.begin_with(it));
    for rows in Vec::from_iter(0..column.len() as u32).chunks(step) {
        staged.push(if order.is_multiple_of(2) { column } else { &coded }, rows);
    }
    if order >= 2 && column.values.kind == Kind::Bytes {
        staged.recode(|it| it.with_own_dictionary(1 << 11));
    }
    staged
}

/// The pieces in the order of their groups, and where each lies.
fn write(cut: &Cut, fill: impl FnOnce(&mut Output)) -> (Vec<u8>, Vec<Range<usize>>) {
    let (mut starts, mut places, mut end) = (vec![0; cut.pieces.len()], Vec::new(), 0);
    for piece in cut.order() {
        let start = end;
        end += cut.pieces[piece as usize].bytes();
        starts[piece as usize] = start;
        places.push(start..end);
    }
    (cut.write(&starts, end, fill), places)
}

/// Packs the rows in their own order, 37 to a piece, and then moves them into their groups.
fn regrouped(packer: &Packer, batch: &Batch, group_of: &[u32], groups: u32) -> Vec<u8> {
    let in_order = Vec::from_iter((0..batch.rows() as u32).map(|row| row / 37));
    let cut = packer.cut(&in_order, batch.rows().div_ceil(37) as u32);
    let (bytes, places) = write(&cut, |out| packer.write(out));
    let pieces = Vec::from_iter(places.into_iter().map(|at| Piece::at(packer.frame(), &bytes, at)));
    let kinds = Vec::from_iter(batch.columns.iter().map(|column| column.values.kind));
    let rows = Regrouper::new(&bytes, &pieces, &kinds);
    write(&rows.cut(group_of, groups), |out| rows.write(out)).0
}

#[test]
fn strings_stay_coded_although_each_block_has_other_entries() {
    let (mut decoder, mut decoded) = (Decoder::default(), Batch::new(&[Kind::Bytes]));
    let mut all = decoded.clone();
    for names in [["air", "rail"], ["ship", "air"], ["mail", "truck"]] {
        let mut batch = empty_like(&all);
        for column in [&mut batch.columns[0], &mut all.columns[0]] {
            (0..400).for_each(|row| column.values.push_bytes(names[row % 2].as_bytes()));
            column.nulls.resize(column.values.len(), false);
        }
        decoder.decode(SUBJECT, &encode(&batch, true).bytes, &mut decoded).unwrap();
    }
    assert_same_rows(&all, &decoded);
    assert_eq!(decoded.columns[0].values.literal_bytes(0), 0);
}

proptest! {
    #[test]
    fn a_block_decodes_to_its_rows(batch in batch(), levels: [bool; 3]) {
        let (mut decoder, mut decoded) = (Decoder::default(), empty_like(&batch));
        for is_light in levels {
            let block = encode(&batch, is_light);
            prop_assert_eq!(decoder.decode(SUBJECT, &block.bytes, &mut decoded), Some(batch.rows()));
        }
        assert_same_rows(&batch, &decoded);
    }

    /// Each batch's frame is the previous one, widened as need be, or an exact one. Pieces that are
    /// regrouped have the very bytes of those that are packed.
    #[test]
    fn pieces_of_any_sizes_and_frames_decode_to_their_rows(
        batches in alike_batches(),
        widens in vec(any::<bool>(), 4),
        groups in prop_oneof![Just(1), 2..50u32, Just(5000)],
        (step, order, is_tried) in (prop_oneof![1..9usize, 9..3000usize], 0..4u8, any::<bool>()),
    ) {
        let (mut previous, mut bytes, mut cells) = (None, Vec::new(), Vec::new());
        let mut expected = empty_like(&batches[0]);
        for (batch, widens) in batches.iter().zip(widens) {
            let mut columns = Vec::from_iter(batch.columns.iter().map(|it| staged(it, step, order)));
            if is_tried {
                Packer::new(&mut columns, previous.as_ref(), !widens);
            }
            let group_of = Vec::from_iter((0..batch.rows()).map(|row| reduce(mix(row as u64), groups)));
            let packer = Packer::new(&mut columns, previous.as_ref(), widens);
            let (packed, places) = write(&packer.cut(&group_of, groups), |out| packer.write(out));
            prop_assert!(regrouped(&packer, batch, &group_of, groups) == packed);
            let after = |at: Range<usize>| bytes.len() + at.start..bytes.len() + at.end;
            cells.extend(places.into_iter().map(|at| (packer.frame().clone(), after(at))));
            bytes.extend(packed);
            previous = Some(packer.frame().clone());
            let mut rows = Vec::from_iter(0..batch.rows());
            rows.sort_by_key(|&row| group_of[row]);
            for (to, from) in expected.columns.iter_mut().zip(&batch.columns) {
                rows.iter().for_each(|&row| to.push_from(from, row));
            }
        }
        let pieces = Vec::from_iter(cells.iter().map(|(frame, at)| Piece::at(frame, &bytes, at.clone())));
        let block = light::assemble(SUBJECT, &bytes, &pieces, usize::MAX).unwrap();
        let mut decoded = empty_like(&expected);
        prop_assert_eq!(Decoder::default().decode(SUBJECT, &block.bytes, &mut decoded), Some(expected.rows()));
        assert_same_rows(&expected, &decoded);
    }

    #[test]
    fn fuzz_blocks_are_decoded_within_bounds_or_refused(
        batch in batch(),
        is_light: bool,
        forgeries in vec(vec((any::<prop::sample::Index>(), 0..3u8, any::<u8>()), 1..4), 40),
    ) {
        let (block, mut decoder) = (encode(&batch, is_light), Decoder::default());
        for edits in forgeries {
            let mut bytes = block.bytes[..block.bytes.len() - 8].to_vec();
            // A dense block begins with its headers, and a light one ends with them.
            for (place, region, byte) in edits {
                let at = match region {
                    0 => place.index(bytes.len().min(24)),
                    1 => bytes.len() - 1 - place.index(bytes.len().min(48)),
                    _ => place.index(bytes.len()),
                };
                bytes[at] = byte;
            }
            // The checksum is made to match, so that the damage reaches the decoder.
            bytes.extend(SUBJECT.checksum(&bytes));
            let mut decoded = empty_like(&batch);
            if let Some(rows) = decoder.decode(SUBJECT, &bytes, &mut decoded) {
                prop_assert_eq!(row_hashes(&decoded.columns, 0..rows).len(), decoded.rows());
                let bytes_max = if bytes[0] == 0 { LIGHT_BYTES_MAX } else { BLOCK_BYTES_MAX };
                prop_assert!(rows == 1 || decoded.bytes() <= bytes_max);
            }
        }
    }
}
