//! The values of a data page, in each of Parquet's encodings.

use super::delta::{Delta, Lengths};
use super::dictionary::Dictionary;
use super::hybrid::Hybrid;
use super::source::Source;
use super::{Result, corrupt};
use crate::bits::{bits_at, unpack};
use crate::column::{Values, place};
use crate::schema::Physical;

/// As `parquet.thrift` numbers them.
const PLAIN: i64 = 0;
const PLAIN_DICTIONARY: i64 = 2;
pub const RLE: i64 = 3;
const DELTA_BINARY_PACKED: i64 = 5;
const DELTA_LENGTH_BYTE_ARRAY: i64 = 6;
const DELTA_BYTE_ARRAY: i64 = 7;
const RLE_DICTIONARY: i64 = 8;
const BYTE_STREAM_SPLIT: i64 = 9;

/// A longer string may need the overdraft.
const LONG_BYTES: usize = 64 << 10;

pub struct ValueReader {
    physical: Physical,
    pub source: Source,
    decoder: Decoder,
}

enum Decoder {
    /// A page of nulls may have no bytes for values at all, so none are read before they are needed.
    Unopened {
        encoding: i64,
        values_max: usize,
    },
    Plain,
    Bits {
        bytes: Vec<u8>,
        at: usize,
    },
    Booleans(Hybrid),
    Indexes {
        hybrid: Hybrid,
        ready: Vec<u32>,
        given: usize,
    },
    Delta(Delta),
    /// Each string may begin like the one before.
    Strings {
        prefixes: Option<Lengths>,
        suffixes: Lengths,
        previous: Vec<u8>,
    },
    /// The first byte of every value, then the second, and so on.
    Lanes(Vec<Source>),
}

impl ValueReader {
    pub fn new(
        physical: Physical,
        source: Source,
        encoding: i64,
        values_max: usize,
    ) -> ValueReader {
        ValueReader { physical, source, decoder: Decoder::Unopened { encoding, values_max } }
    }

    /// Appends `count` values, or fewer but at least one if `out` reaches `bytes_max`. Says how many.
    pub fn read(
        &mut self,
        dictionary: Option<&mut Dictionary>,
        count: usize,
        bytes_max: usize,
        out: &mut Values,
    ) -> Result<usize> {
        let source = &mut self.source;
        match &mut self.decoder {
            _ if count == 0 => {}
            &mut Decoder::Unopened { encoding, values_max } => {
                self.decoder = self.open(encoding, values_max)?;
                return self.read(dictionary, count, bytes_max, out);
            }
            Decoder::Plain => return read_plain(self.physical, source, count, bytes_max, out),
            Decoder::Bits { bytes, at } => {
                if *at + count > 8 * bytes.len() {
                    return Err(corrupt("a page ends too soon"));
                }
                out.words.extend((*at..*at + count).map(|bit| bits_at(bytes, bit, 1)));
                *at += count;
            }
            Decoder::Booleans(hybrid) => {
                let mut bits = Vec::new();
                hybrid.read(source, count, &mut bits)?;
                out.words.extend(bits.iter().map(|&bit| u64::from(bit & 1)));
            }
            Decoder::Indexes { hybrid, ready, given } => {
                let dictionary = dictionary.ok_or_else(|| corrupt("a dictionary is missing"))?;
                ready.drain(..*given);
                hybrid.read(source, count.saturating_sub(ready.len()), ready)?;
                *given = dictionary.look_up(&ready[..count], bytes_max, out)?;
                return Ok(*given);
            }
            Decoder::Delta(delta) => {
                let start = out.len();
                delta.read(source, count, &mut out.words)?;
                if self.physical == Physical::Int32 {
                    out.words[start..].iter_mut().for_each(|word| *word = *word as i32 as u64);
                }
            }
            Decoder::Lanes(lanes) => {
                let (width, count) =
                    (lanes.len(), count.min(bytes_max.div_ceil(lanes.len()).max(1)));
                let mut plain = vec![0; count * width];
                for (lane, source) in lanes.iter_mut().enumerate() {
                    weave(source.take(count)?, lane, width, &mut plain);
                }
                return read_plain(self.physical, &mut Source::from(plain), count, usize::MAX, out);
            }
            Decoder::Strings { prefixes, suffixes, previous } => {
                return until_full(count, bytes_max, out, |data| {
                    let bad = || corrupt("a page has bad string lengths");
                    let (start, suffix) = (data.len(), suffixes.next()?);
                    if let Some(prefixes) = prefixes {
                        let prefix = Some(prefixes.next()?).filter(|&it| it <= previous.len());
                        previous.truncate(prefix.ok_or_else(bad)?);
                        source.append_to(suffix, previous)?;
                        data.extend_from_slice(previous);
                    } else {
                        source.append_to(suffix, data)?;
                    }
                    match self.physical {
                        Physical::Fixed(length) if length != data.len() - start => Err(bad()),
                        _ => Ok(()),
                    }
                });
            }
        }
        Ok(count)
    }

    pub fn memory_bytes(&self) -> usize {
        self.source.memory_bytes()
            + match &self.decoder {
                Decoder::Bits { bytes, .. } => bytes.capacity(),
                Decoder::Indexes { ready, .. } => 4 * ready.capacity(),
                Decoder::Strings { suffixes, previous, .. } => {
                    2 * suffixes.memory_bytes() + previous.capacity()
                }
                Decoder::Lanes(lanes) => lanes.iter().map(Source::memory_bytes).sum(),
                _ => 0,
            }
    }

    fn open(&mut self, encoding: i64, values_max: usize) -> Result<Decoder> {
        use Physical::*;
        let source = &mut self.source;
        Ok(match (encoding, self.physical) {
            (PLAIN, Boolean) => {
                Decoder::Bits { bytes: source.split_off(source.remaining())?, at: 0 }
            }
            (PLAIN, _) => Decoder::Plain,
            (PLAIN_DICTIONARY | RLE_DICTIONARY, _) => {
                let hybrid = Hybrid::new(source.take(1)?[0].into())?;
                Decoder::Indexes { hybrid, ready: Vec::new(), given: 0 }
            }
            (RLE, Boolean) => source.length().and(Hybrid::new(1)).map(Decoder::Booleans)?,
            (DELTA_BINARY_PACKED, Int32 | Int64) => {
                Decoder::Delta(Delta::open(source, values_max)?)
            }
            (DELTA_LENGTH_BYTE_ARRAY | DELTA_BYTE_ARRAY, Bytes | Fixed(_)) => Decoder::Strings {
                prefixes: (encoding == DELTA_BYTE_ARRAY)
                    .then(|| Lengths::open(source, values_max))
                    .transpose()?,
                suffixes: Lengths::open(source, values_max)?,
                previous: Vec::new(),
            },
            (BYTE_STREAM_SPLIT, Int32 | Float) => self.unsplit(4)?,
            (BYTE_STREAM_SPLIT, Int64 | Double) => self.unsplit(8)?,
            (BYTE_STREAM_SPLIT, Fixed(length @ 1..)) => self.unsplit(length)?,
            _ => return Err(corrupt(format!("a page has the unknown encoding {encoding}"))),
        })
    }

    /// Turns a BYTE_STREAM_SPLIT page into a plain one, if it is in memory.
    fn unsplit(&mut self, width: usize) -> Result<Decoder> {
        if !self.source.remaining().is_multiple_of(width) {
            return Err(corrupt("a page has the wrong size"));
        }
        let count = self.source.remaining() / width;
        if count > 0 {
            let lanes = (0..width).map(|lane| self.source.fork(lane * count, width));
            if let Some(lanes) = lanes.collect::<Result<_>>()? {
                self.source = Source::default();
                return Ok(Decoder::Lanes(lanes));
            }
        }
        let mut plain = vec![0; count * width];
        for lane in 0..width {
            weave(self.source.take(count)?, lane, width, &mut plain);
        }
        self.source = Source::from(plain);
        Ok(Decoder::Plain)
    }
}

fn weave(bytes: &[u8], lane: usize, width: usize, plain: &mut [u8]) {
    plain.chunks_exact_mut(width).zip(bytes).for_each(|(value, &byte)| value[lane] = byte);
}

/// As [`ValueReader::read`]. Booleans must be read all at once.
pub fn read_plain(
    physical: Physical,
    source: &mut Source,
    count: usize,
    bytes_max: usize,
    out: &mut Values,
) -> Result<usize> {
    match physical {
        Physical::Boolean => out.words.extend(unpack(source.take(count.div_ceil(8))?, 1, count)),
        Physical::Int32 | Physical::Float => {
            let (values, _) = source.take(4 * count)?.as_chunks();
            out.words.extend(values.iter().map(|&value| i32::from_le_bytes(value) as u64));
        }
        Physical::Int64 | Physical::Double => {
            let (values, _) = source.take(8 * count)?.as_chunks();
            out.words.extend(values.iter().map(|&value| u64::from_le_bytes(value)));
        }
        Physical::Fixed(_) | Physical::Bytes => {
            let mut done = 0;
            while done < count && (done == 0 || out.data.len() < bytes_max) {
                done += match read_buffered(physical, source, count - done, bytes_max, out) {
                    0 => until_full(1, bytes_max, out, |data| {
                        let length = physical.plain_bytes().map_or_else(|| source.length(), Ok)?;
                        source.append_to(length, data)
                    })?,
                    read => read,
                };
            }
            return Ok(done);
        }
    }
    Ok(count)
}

/// Reads those of `count` plain strings that are in memory and fit, and says how many.
fn read_buffered(
    physical: Physical,
    source: &mut Source,
    count: usize,
    bytes_max: usize,
    out: &mut Values,
) -> usize {
    let (buffered, fixed) = (source.buffered(), physical.plain_bytes());
    let (mut at, mut done) = (0, 0);
    while done < count {
        let (start, length) = match (fixed, buffered[at..].first_chunk()) {
            (Some(length), _) => (at, length),
            (None, Some(&length)) => (at + 4, u32::from_le_bytes(length) as usize),
            (None, None) => break,
        };
        if start + length > buffered.len()
            || out.data.len() + length >= bytes_max
            || length > LONG_BYTES
        {
            break;
        }
        out.push_string(buffered, place(start, length));
        (at, done) = (start + length, done + 1);
    }
    source.skip_buffered(at);
    done
}

#[inline]
fn until_full(
    count: usize,
    bytes_max: usize,
    out: &mut Values,
    mut append: impl FnMut(&mut Vec<u8>) -> Result<()>,
) -> Result<usize> {
    for done in 1..=count {
        let start = out.data.len();
        append(&mut out.data)?;
        out.words.push(place(start, out.data.len() - start));
        if out.data.len() >= bytes_max {
            return Ok(done);
        }
    }
    Ok(count)
}
