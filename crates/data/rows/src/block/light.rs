//! The light level of a block, which is [pieces](crate::piece) followed by their frames.
//!
//! ```text
//! block        0, piece count, (length, piece)*, column*, checksum
//! column       (how many pieces, their form, [dictionary])*        until every piece has a form
//! dictionary   its number among the column's; if that is new: count, lengths (numbers), bytes
//! ```
//!
//! The pieces come from many runs, but most columns have the same form in all of those. So forms are
//! stated by column, and only where they change. A block has all that is needed to decode it.

use std::sync::Arc;

use super::{BLOCK_BYTES_MAX, Block, LIGHT_BYTES_MAX, Subject, numbers};
use crate::bits::{Cursor, put_varint, varint_bytes};
use crate::column::dictionary::Dictionary;
use crate::column::{Batch, Column, SLOT_BYTES, VisitRows, length_of, place, short};
use crate::piece::{self, Form, Packer, Piece, StagedColumn, Unpacker, Unread};

/// The first byte, where a dense block has its row count.
pub const MARK: u8 = 0;

/// A block adds to a column's dictionary only if it has so many rows for each entry, and a row for so many
/// bytes of those. That bounds both the work and the memory by its own.
const ROWS_PER_ENTRY: usize = 4;
const ENTRY_BYTES_PER_ROW: usize = 8;

/// A block of `pieces`, which lie in `bytes` and have the same columns. Returns `None` if their
/// frames would take more than `frame_bytes_max`.
pub fn assemble(
    subject: Subject,
    bytes: &[u8],
    pieces: &[Piece<'_>],
    frame_bytes_max: usize,
) -> Option<Block> {
    let mut frames = Vec::new();
    for column in 0..pieces[0].frame.columns {
        let mut stated = Vec::new();
        for (form, count) in piece::forms(pieces, column) {
            put_varint(count as u64, &mut frames);
            form.write(&mut frames);
            form.dictionary.iter().for_each(|it| write_dictionary(it, &mut stated, &mut frames));
            if frames.len() > frame_bytes_max {
                return None;
            }
        }
    }
    let lengths = pieces.iter().map(|it| varint_bytes(it.bytes.len() as u64) + it.bytes.len());
    let mut out = Vec::with_capacity(lengths.sum::<usize>() + frames.len() + 16);
    out.push(MARK);
    put_varint(pieces.len() as u64, &mut out);
    for piece in pieces {
        put_varint(piece.bytes.len() as u64, &mut out);
        out.extend_from_slice(&bytes[piece.bytes.clone()]);
    }
    out.extend_from_slice(&frames);
    out.extend(subject.checksum(&out));
    let rows = pieces.iter().map(|piece| piece.rows as u32).sum();
    Some(Block { partition: subject.partition, rows, bytes: out })
}

/// A block of all the rows of `batch`, which has at least one. Returns `None` unless it is sure to
/// decode to at most `bytes_max`.
pub fn pack(subject: Subject, batch: &Batch, bytes_max: usize) -> Option<Block> {
    // The block must carry its dictionaries, so it gets ones with only the entries that it uses.
    let recoded = |column: &Column| {
        let mut plain = column.clone();
        plain.values.forget_dictionary();
        StagedColumn::of(plain.with_own_dictionary(BLOCK_BYTES_MAX / 4).unwrap_or(plain))
    };
    let mut columns = Vec::from_iter(batch.columns.iter().map(recoded));
    let packer = Packer::new(&mut columns, None, false);
    let cut = packer.cut(&vec![0; batch.rows()], 1);
    let mut bounds = vec![0];
    cut.pieces.iter().for_each(|piece| bounds.push(bounds[bounds.len() - 1] + piece.bytes()));
    let bytes = cut.write(&bounds, bounds[bounds.len() - 1], |out| packer.write(out));
    let piece = |&[start, end]: &[usize; 2]| Piece::at(packer.frame(), &bytes, start..end);
    let pieces = Vec::from_iter(bounds.array_windows().map(piece));
    let fits = pieces.iter().map(Piece::decoded_bytes_max).sum::<usize>() <= bytes_max;
    fits.then(|| assemble(subject, &bytes, &pieces, usize::MAX))?
}

/// Appends the rows of a block, which comes without its checksum, and returns how many there were.
pub fn read(
    body: &[u8],
    unpacker: &mut Unpacker,
    out: &mut Batch,
    visit: VisitRows<'_>,
) -> Option<usize> {
    let (mut input, mut pieces) = (Cursor(&body[1..]), Vec::new());
    let mut room_bytes = LIGHT_BYTES_MAX;
    for _ in 0..input.count(body.len())? {
        let length = input.count(room_bytes)?;
        let start = body.len() - input.0.len();
        let piece = Unread::open(body, start..start + input.take(length)?.len())?;
        room_bytes =
            room_bytes.checked_sub(length + piece.rows * SLOT_BYTES * out.columns.len())?;
        pieces.push(piece);
    }
    let mut forms = Vec::new();
    let rows: usize = pieces.iter().map(|piece| piece.rows).sum();
    for column in &mut out.columns {
        let (mut stated, mut unformed) = (Vec::new(), pieces.as_mut_slice());
        while !unformed.is_empty() {
            let alike = unformed.split_off_mut(..input.count(usize::MAX).filter(|&it| it > 0)?)?;
            let form =
                Form::read(column.values.kind, &mut input, |it| read_dictionary(it, &mut stated))?;
            let rows: usize = alike.iter().map(|piece| piece.rows).sum();
            room_bytes = room_bytes.checked_sub(rows * form.length_max())?;
            let record_bits = form.record_bits();
            alike.iter_mut().for_each(|piece| piece.record_bits += record_bits);
            forms.push((form, alike.len()));
        }
        // Senders have seen different strings. Any that the column's dictionary lacked would be a literal.
        for dictionary in stated.iter().filter(|it| it.data().len() < ENTRY_BYTES_PER_ROW * rows) {
            column.values.extend_dictionary(dictionary, rows / ROWS_PER_ENTRY);
        }
    }
    unpacker.read(&mut forms, body, &mut pieces, out, visit)?;
    let is_whole = input.0.is_empty() && pieces.iter().all(Unread::is_empty);
    is_whole.then_some(rows)
}

fn write_dictionary<'a>(
    dictionary: &'a Dictionary,
    stated: &mut Vec<&'a Dictionary>,
    out: &mut Vec<u8>,
) {
    let known = stated.iter().position(|&it| it == dictionary);
    put_varint(known.unwrap_or(stated.len()) as u64, out);
    if known.is_none() {
        stated.push(dictionary);
        let entries = dictionary.places();
        put_varint(entries.len() as u64, out);
        numbers::write(&Vec::from_iter(entries.iter().map(|&it| length_of(it) as u64)), out);
        entries.iter().for_each(|&entry| short::append(dictionary.data(), entry, out));
    }
}

fn read_dictionary(
    input: &mut Cursor<'_>,
    stated: &mut Vec<Arc<Dictionary>>,
) -> Option<Arc<Dictionary>> {
    let number = input.count(stated.len())?;
    if number == stated.len() {
        let count = input.count(Dictionary::ENTRIES_MAX).filter(|&count| count > 0)?;
        let (mut entries, mut end) = (numbers::read(input, count)?, 0);
        for entry in &mut entries {
            let length = Some(*entry as usize).filter(|&it| it <= input.0.len() - end)?;
            (*entry, end) = (place(end, length), end + length);
        }
        let (dictionary, _) = Dictionary::of(input.0, &entries[1..]);
        input.take(end)?;
        // With a repeated entry, the later ones would have other codes.
        stated.push(Some(dictionary).filter(|it| it.places().len() == count)?);
    }
    Some(stated[number].clone())
}
