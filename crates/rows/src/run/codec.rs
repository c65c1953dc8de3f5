//! The form of a row in a run: for each column a *code*, and for some codes a tail of bytes.
//!
//! | Code      | A number                   | A byte string                            |
//! |-----------|----------------------------|------------------------------------------|
//! | 0         | null                       | null                                     |
//! | 1         | eight bytes follow         | the first in the dictionary, and so on   |
//! | higher    | its distance from a base   | past the dictionary: so many bytes follow|
//!
//! Bases and dictionaries are learnt from the first rows. Later rows that suit them badly only take
//! more room. A code's length is in the low bits of its first byte, so it is read without a loop.

use std::cmp::Reverse;
use std::sync::Arc;

use crate::bits::{load, unzigzag, zigzag};
use crate::column::{Batch, Column, Kind, Memo, Values, length_of, reserve};
use crate::distinct::Distinct;
use crate::scale::{Decimals, Divisor};

const NULL: u64 = 0;
const VERBATIM: u64 = 1;
const CODE_BITS_MAX: u32 = 56;

/// The bytes of a code, by the position of its highest bit.
const CODE_BYTES: [u8; 64] = {
    let (mut bytes, mut bit) = ([0; 64], 0);
    while bit < 64 {
        bytes[bit] = bit as u8 / 7 + 1;
        bit += 1;
    }
    bytes
};

/// What a dictionary entry takes, besides its bytes.
const ENTRY_BYTES: usize = 4;

#[derive(Debug)]
pub struct Codec {
    columns: Box<[ColumnCodec]>,
}

#[derive(Debug)]
enum ColumnCodec {
    Numbers(Frame),
    /// Entry `n` lies between bounds `n` and `n + 1`.
    Strings {
        bounds: Box<[u32]>,
        entries: Box<[u8]>,
    },
}

#[derive(Debug)]
struct Frame {
    decimals: Option<Decimals>,
    base: u64,
    divisor: Divisor,
}

/// A codec, and the tables that only encoding needs.
pub struct Encoder {
    pub codec: Arc<Codec>,
    dictionaries: Vec<Distinct>,
}

impl Encoder {
    pub fn learn(sample: &Batch, dictionary_bytes_max: usize) -> Encoder {
        let dictionaries = choose_entries(sample, dictionary_bytes_max);
        let learn = |(column, dictionary): (&Column, &Distinct)| match column.values.kind {
            Kind::Bytes => {
                let ends = dictionary.values.words.iter().map(|&it| (it >> 32) as u32 + it as u32);
                let entries = dictionary.values.data.as_slice().into();
                ColumnCodec::Strings { bounds: [0].into_iter().chain(ends).collect(), entries }
            }
            _ => ColumnCodec::Numbers(Frame::learn(column)),
        };
        let columns = sample.columns.iter().zip(&dictionaries).map(learn).collect();
        Encoder { codec: Arc::new(Codec { columns }), dictionaries }
    }

    /// Appends those of the first `rows` rows that `admit`, given a row and its size, agrees to.
    pub fn encode(
        &self,
        batch: &Batch,
        rows: usize,
        out: &mut Vec<u8>,
        mut admit: impl FnMut(usize, usize) -> bool,
    ) {
        let columns = batch.columns.iter().zip(&self.codec.columns).zip(&self.dictionaries);
        let columns: Vec<_> = columns
            .map(|((column, codec), dictionary)| {
                let (values, known) = (&column.values, dictionary.len() as u64);
                let codes = match codec {
                    ColumnCodec::Numbers(frame) => frame.codes(column, rows),
                    ColumnCodec::Strings { .. } if known == 0 => {
                        codes(column, rows, |word| 1 + length_of(word) as u64)
                    }
                    ColumnCodec::Strings { .. } => {
                        let code = |word| match dictionary.find(values.bytes(word)) {
                            Some(entry) => 1 + u64::from(entry),
                            None => 1 + known + length_of(word) as u64,
                        };
                        let mut memo = Memo::new();
                        codes(column, rows, |word| memo.get(word, || code(word)))
                    }
                };
                let tailed = if values.kind == Kind::Bytes {
                    2 + known..u64::MAX
                } else {
                    VERBATIM..VERBATIM + 1
                };
                (values, codes, tailed)
            })
            .collect();

        let (mut at, bytes_max) = (out.len(), batch.bytes() + 8);
        reserve(out, bytes_max);
        out.resize(at + bytes_max, 0);
        let bytes = out.as_mut_slice();
        for row in 0..rows {
            let start = at;
            for (values, codes, tailed) in &columns {
                let code = codes[row];
                let length = usize::from(CODE_BYTES[(code | 1).ilog2() as usize]);
                bytes[at..at + 8].copy_from_slice(&((code << 1 | 1) << (length - 1)).to_le_bytes());
                at += length;
                if code.wrapping_sub(tailed.start) < tailed.end - tailed.start {
                    let word = values.words[row];
                    let verbatim = word.to_le_bytes();
                    let tail =
                        if values.kind == Kind::Bytes { values.bytes(word) } else { &verbatim };
                    bytes[at..at + tail.len()].copy_from_slice(tail);
                    at += tail.len();
                }
            }
            if !admit(row, at - start) {
                at = start;
            }
        }
        out.truncate(at);
    }
}

impl Codec {
    /// Appends the row at `at` to `out`, which may take only the leading columns. Returns where the
    /// next row starts, and how many bytes of strings were appended.
    #[inline]
    pub fn decode(&self, bytes: &[u8], mut at: usize, out: &mut [Column]) -> (usize, usize) {
        let mut appended = 0;
        let mut out = out.iter_mut();
        for codec in &self.columns {
            let stored = load(bytes, at);
            let length = stored.trailing_zeros() + 1;
            let code = stored << (64 - 8 * length) >> (64 - 7 * length);
            at += length as usize;
            let column = out.next();
            match codec {
                ColumnCodec::Numbers(frame) => {
                    let word = match code {
                        NULL => 0,
                        VERBATIM => {
                            at += 8;
                            load(bytes, at - 8)
                        }
                        _ => frame.word(code),
                    };
                    if let Some(column) = column {
                        column.values.words.push(word);
                        column.nulls.push(code == NULL);
                    }
                }
                ColumnCodec::Strings { bounds, entries } => {
                    let code = code as usize;
                    let value = match code.checked_sub(bounds.len()) {
                        Some(length) => {
                            at += length;
                            &bytes[at - length..at]
                        }
                        None => &entries[bounds[code.max(1) - 1] as usize..bounds[code] as usize],
                    };
                    match column {
                        Some(column) if code == 0 => column.push_null(),
                        Some(column) => {
                            column.values.push_bytes(value);
                            column.nulls.push(false);
                            appended += value.len();
                        }
                        None => {}
                    }
                }
            }
        }
        (at, appended)
    }

    pub fn memory_bytes(&self) -> usize {
        let held = |codec: &ColumnCodec| match codec {
            ColumnCodec::Numbers(_) => 0,
            ColumnCodec::Strings { bounds, entries } => ENTRY_BYTES * bounds.len() + entries.len(),
        };
        size_of_val(&*self.columns) + self.columns.iter().map(held).sum::<usize>()
    }
}

impl Frame {
    fn learn(column: &Column) -> Frame {
        let mut words: Vec<u64> = column.present().collect();
        let kind = column.values.kind;
        let decimals = Decimals::of(kind, &words).filter(|_| kind != Kind::Integer);
        if let Some(decimals) = decimals {
            words.iter_mut().for_each(|word| *word = decimals.digits(*word));
        }
        let middle = words.len() / 2;
        let median =
            |words: &mut [u64]| *words.select_nth_unstable_by_key(middle, |&it| it as i64).1;
        let base = if words.is_empty() { 0 } else { median(&mut words) };
        let distances = words.iter().map(|&word| (word as i64).abs_diff(base as i64));
        Frame { decimals, base, divisor: Divisor::of(distances) }
    }

    fn codes(&self, column: &Column, rows: usize) -> Vec<u64> {
        if self.decimals.is_some() || self.divisor.value > 1 {
            return codes(column, rows, |word| self.code(word));
        }
        codes(column, rows, |word| match zigzag(word.wrapping_sub(self.base)) {
            distance if distance < (1 << CODE_BITS_MAX) - 2 => distance + 2,
            _ => VERBATIM,
        })
    }

    #[inline]
    fn code(&self, word: u64) -> u64 {
        let number = self.decimals.map_or(word, |decimals| decimals.digits(word));
        let code =
            zigzag(self.divisor.divide_signed(number.wrapping_sub(self.base))).wrapping_add(2);
        let fits = (2..1 << CODE_BITS_MAX).contains(&code) && self.word(code) == word;
        if fits { code } else { VERBATIM }
    }

    #[inline]
    fn word(&self, code: u64) -> u64 {
        let number = unzigzag(code - 2).wrapping_mul(self.divisor.value).wrapping_add(self.base);
        self.decimals.map_or(number, |decimals| decimals.float(number))
    }
}

#[inline]
fn codes(column: &Column, rows: usize, mut code: impl FnMut(u64) -> u64) -> Vec<u64> {
    let rows = column.values.words[..rows].iter().zip(&column.nulls);
    rows.map(|(&word, &null)| if null { NULL } else { code(word) }).collect()
}

/// Gives the room to the strings that repeat most, whichever columns they are in.
fn choose_entries(sample: &Batch, mut room_bytes: usize) -> Vec<Distinct> {
    let mut candidates = Vec::new();
    for (position, column) in sample.columns.iter().enumerate() {
        if column.values.kind != Kind::Bytes {
            continue;
        }
        let short = |&word: &u64| (1..room_bytes / 8).contains(&length_of(word));
        let words: Vec<u64> = column.present().filter(short).collect();
        let mut distinct = Distinct::new(Kind::Bytes, words.len());
        let numbers = distinct.number_all(&column.values, &words);
        let mut counts = vec![(0, 0); distinct.len()];
        for (&number, &word) in numbers.iter().zip(&words) {
            counts[number as usize] = (counts[number as usize].0 + 1, word);
        }
        counts.retain(|&(count, _)| count > 1);
        // A dictionary that mostly misses is not worth a look-up for every row.
        if 8 * counts.iter().map(|&(count, _)| count).sum::<usize>() >= words.len() {
            candidates.extend(counts.iter().map(|&(count, word)| (Reverse(count), position, word)));
        }
    }
    candidates.sort_unstable();

    let mut chosen: Vec<_> = sample.columns.iter().map(|_| Distinct::new(Kind::Bytes, 0)).collect();
    for (_, position, word) in candidates {
        let values: &Values = &sample.columns[position].values;
        if let Some(left) = room_bytes.checked_sub(length_of(word) + ENTRY_BYTES) {
            chosen[position].number_all(values, &[word]);
            room_bytes = left;
        }
    }
    chosen
}
