//! Decodes the values of a data page, in each of Parquet's encodings.
//!
//! ```text
//! PLAIN                     numbers little-endian; strings as [length: 4 bytes][bytes]
//! RLE_DICTIONARY            bit width (1 byte), then indexes in the RLE/bit-packing hybrid
//! RLE (booleans)            length (4 bytes), then the hybrid at width 1
//! DELTA_BINARY_PACKED       see `delta`
//! DELTA_LENGTH_BYTE_ARRAY   all lengths (delta-packed), then all strings
//! DELTA_BYTE_ARRAY          lengths of prefixes shared with the previous string, lengths of
//!                           suffixes (both delta-packed), then all suffixes
//! BYTE_STREAM_SPLIT         the first byte of every value, then the second of every value, ...
//! ```

use super::delta::{DeltaDecoder, Lengths};
use super::dictionary::Dictionary;
use super::hybrid::HybridDecoder;
use super::source::PageSource;
use super::{BATCH_ROWS_MAX, Result, check_size, corrupt};
use crate::bits::{bits_at, unpack};
use crate::column::{Values, place, reserve, short};
use crate::schema::Physical;
use crate::simd::prefetch;

/// The values of the `Encoding` enum in `parquet.thrift`.
const PLAIN: i64 = 0;
pub const PLAIN_DICTIONARY: i64 = 2;
pub const RLE: i64 = 3;
const DELTA_BINARY_PACKED: i64 = 5;
const DELTA_LENGTH_BYTE_ARRAY: i64 = 6;
const DELTA_BYTE_ARRAY: i64 = 7;
pub const RLE_DICTIONARY: i64 = 8;
const BYTE_STREAM_SPLIT: i64 = 9;

/// A longer string takes the slower path, which checks whether its row is oversized.
const LONG_BYTES: usize = 64 << 10;

/// The most byte streams that are read side by side, since each needs a buffer of its own.
const BYTE_STREAMS_MAX: usize = 1 << 10;

pub struct ValueReader {
    physical: Physical,
    pub source: PageSource,
    decoder: Decoder,
}

enum Decoder {
    /// A page of nulls may have no bytes for values at all, not even an encoding's header. So
    /// nothing is read until a value is needed.
    Unopened {
        encoding: i64,
        values_max: usize,
    },
    Plain,
    /// `PLAIN` booleans, which are bit-packed. `at` is the next bit.
    Bits {
        bytes: Vec<u8>,
        at: usize,
    },
    /// `RLE` booleans.
    Booleans(HybridDecoder),
    /// Dictionary indexes. `ready` holds decoded ones, of which the first `given` have been used.
    Indexes {
        hybrid: HybridDecoder,
        ready: Vec<u32>,
        given: usize,
    },
    Delta(DeltaDecoder),
    /// `DELTA_BYTE_ARRAY`, or `DELTA_LENGTH_BYTE_ARRAY` if there are no `prefixes`.
    Strings {
        prefixes: Option<Lengths>,
        suffixes: Lengths,
        previous: Vec<u8>,
    },
    /// A `BYTE_STREAM_SPLIT` page that is not in memory, with a cursor for each stream.
    ByteStreams(Vec<PageSource>),
}

impl ValueReader {
    pub fn new(physical: Physical, source: PageSource, encoding: i64, values_max: usize) -> Self {
        Self { physical, source, decoder: Decoder::Unopened { encoding, values_max } }
    }

    /// Appends `count` values, or stops early, after at least one, if the strings of `out` reach
    /// `bytes_max`. Returns how many it appended.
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
            Decoder::Plain => {
                return read_plain_by(
                    short::append_with_gaps,
                    self.physical,
                    source,
                    (count, bytes_max),
                    out,
                );
            }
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
            Decoder::ByteStreams(streams) => {
                let (width, count) =
                    (streams.len(), count.min(bytes_max.div_ceil(streams.len()).max(1)));
                let mut plain = vec![0; count * width];
                for (stream, source) in streams.iter_mut().enumerate() {
                    interleave(source.take(count)?, stream, width, &mut plain);
                }
                return read_plain(
                    self.physical,
                    &mut PageSource::from(plain),
                    count,
                    usize::MAX,
                    out,
                );
            }
            Decoder::Strings { prefixes, suffixes, previous } => {
                if let (None, Lengths::Held(lengths)) = (&prefixes, &mut *suffixes)
                    && self.physical == Physical::Bytes
                    && let Some(wanted) = lengths.as_slice().get(..count)
                    && read_adjacent(wanted, source, bytes_max, out)
                {
                    lengths.nth(count - 1);
                    return Ok(count);
                }
                return until_full(count, bytes_max, out, |data| {
                    let bad = || corrupt("a page has bad string lengths");
                    let (start, suffix) = (data.len(), suffixes.next()?);
                    if let Some(prefixes) = prefixes {
                        let prefix = Some(prefixes.next()?).filter(|&it| it <= previous.len());
                        previous.truncate(prefix.ok_or_else(bad)?);
                        previous.shrink_to(2 * (previous.len() + suffix).max(LONG_BYTES));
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

    /// Passes over `count` values.
    pub fn skip(&mut self, mut count: usize) -> Result<()> {
        let source = &mut self.source;
        match (&mut self.decoder, self.physical.plain_bytes()) {
            _ if count == 0 => {}
            (&mut Decoder::Unopened { encoding, values_max }, _) => {
                self.decoder = self.open(encoding, values_max)?;
                self.skip(count)?;
            }
            (Decoder::Plain, Some(width)) => source.pass(count.saturating_mul(width), |_| ())?,
            (Decoder::Plain, None) => {
                for _ in 0..count {
                    let length = source.length()?;
                    source.pass(length, |_| ())?;
                }
            }
            (Decoder::Indexes { hybrid, ready, given }, _) => {
                let step = count.min(ready.len() - *given);
                *given += step;
                hybrid.skip(source, count - step)?;
            }
            _ => {
                let mut unwanted = Values::new(self.physical.kind());
                while count > 0 {
                    count -=
                        self.read(None, count.min(BATCH_ROWS_MAX), LONG_BYTES, &mut unwanted)?;
                    unwanted.clear(usize::MAX);
                }
            }
        }
        Ok(())
    }

    pub fn memory_bytes(&self) -> usize {
        self.source.memory_bytes()
            + match &self.decoder {
                Decoder::Bits { bytes, .. } => bytes.capacity(),
                Decoder::Indexes { ready, .. } => 4 * ready.capacity(),
                Decoder::Delta(delta) => delta.memory_bytes(),
                Decoder::Strings { prefixes, suffixes, previous } => {
                    let prefix_bytes = prefixes.as_ref().map_or(0, Lengths::memory_bytes);
                    prefix_bytes + suffixes.memory_bytes() + previous.capacity()
                }
                Decoder::ByteStreams(streams) => streams.iter().map(PageSource::memory_bytes).sum(),
                _ => 0,
            }
    }

    /// Reads the encoding's header, and returns its decoder.
    fn open(&mut self, encoding: i64, values_max: usize) -> Result<Decoder> {
        use Physical::*;
        let source = &mut self.source;
        Ok(match (encoding, self.physical) {
            (PLAIN, Boolean) => {
                Decoder::Bits { bytes: source.split_off(source.remaining())?, at: 0 }
            }
            (PLAIN, _) => Decoder::Plain,
            (PLAIN_DICTIONARY | RLE_DICTIONARY, _) => {
                let hybrid = HybridDecoder::new(source.take(1)?[0].into())?;
                Decoder::Indexes { hybrid, ready: Vec::new(), given: 0 }
            }
            (RLE, Boolean) => source.length().and(HybridDecoder::new(1)).map(Decoder::Booleans)?,
            (DELTA_BINARY_PACKED, Int32 | Int64) => {
                Decoder::Delta(DeltaDecoder::open(source, values_max)?)
            }
            (DELTA_LENGTH_BYTE_ARRAY | DELTA_BYTE_ARRAY, Bytes | Fixed(_)) => Decoder::Strings {
                prefixes: (encoding == DELTA_BYTE_ARRAY)
                    .then(|| Lengths::open(source, values_max))
                    .transpose()?,
                suffixes: Lengths::open(source, values_max)?,
                previous: Vec::new(),
            },
            (BYTE_STREAM_SPLIT, Int32 | Float) => self.open_byte_streams(4)?,
            (BYTE_STREAM_SPLIT, Int64 | Double) => self.open_byte_streams(8)?,
            (BYTE_STREAM_SPLIT, Fixed(length @ 1..)) => self.open_byte_streams(length)?,
            _ => return Err(corrupt(format!("a page has the unknown encoding {encoding}"))),
        })
    }

    /// Opens a `BYTE_STREAM_SPLIT` page. One that is in memory is simply rearranged into a `PLAIN`
    /// page.
    fn open_byte_streams(&mut self, width: usize) -> Result<Decoder> {
        if !self.source.remaining().is_multiple_of(width) {
            return Err(corrupt("a page has the wrong size"));
        }
        let count = self.source.remaining() / width;
        if count > 0 && width <= BYTE_STREAMS_MAX {
            let streams = (0..width).map(|stream| self.source.fork(stream * count, width));
            if let Some(streams) = streams.collect::<Result<_>>()? {
                self.source = PageSource::default();
                return Ok(Decoder::ByteStreams(streams));
            }
        }
        check_size("a page", count * width)?;
        let mut plain = vec![0; count * width];
        for stream in (0..width).take_while(|_| count > 0) {
            interleave(self.source.take(count)?, stream, width, &mut plain);
        }
        self.source = PageSource::from(plain);
        Ok(Decoder::Plain)
    }
}

/// Copies one byte stream to its position in each `width`-byte value of `plain`.
fn interleave(bytes: &[u8], stream: usize, width: usize, plain: &mut [u8]) {
    plain.chunks_exact_mut(width).zip(bytes).for_each(|(value, &byte)| value[stream] = byte);
}

/// As [`ValueReader::read`], for the `PLAIN` encoding. Booleans must be read all at once.
pub fn read_plain(
    physical: Physical,
    source: &mut PageSource,
    count: usize,
    bytes_max: usize,
    out: &mut Values,
) -> Result<usize> {
    read_plain_by(short::append_all, physical, source, (count, bytes_max), out)
}

/// One of the ways of [`short`] to copy many strings.
type AppendStrings = fn(&[u8], &mut [u64], &mut Vec<u8>);

fn read_plain_by(
    append: AppendStrings,
    physical: Physical,
    source: &mut PageSource,
    (count, bytes_max): (usize, usize),
    out: &mut Values,
) -> Result<usize> {
    match physical {
        Physical::Boolean => out.words.extend(unpack(source.take(count.div_ceil(8))?, 1, count)),
        Physical::Int32 | Physical::Float => {
            let (values, _) = source.take(4 * count)?.as_chunks();
            append_numbers(values, |value| i32::from_le_bytes(value) as u64, &mut out.words);
        }
        Physical::Int64 | Physical::Double => {
            let (values, _) = source.take(8 * count)?.as_chunks();
            append_numbers(values, u64::from_le_bytes, &mut out.words);
        }
        Physical::Fixed(_) | Physical::Bytes => {
            let mut done = 0;
            while done < count && (done == 0 || out.data.len() < bytes_max) {
                done += match read_buffered(append, physical, source, count - done, bytes_max, out)
                {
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

fn append_numbers<const N: usize>(
    values: &[[u8; N]],
    word: impl Fn([u8; N]) -> u64 + Copy,
    out: &mut Vec<u64>,
) {
    reserve(out, values.len());
    crate::simd::append(out, values, word);
}

/// The fast path for `PLAIN` strings. It reads up to `count`, for as long as they are short,
/// already in memory and within `bytes_max`, and returns how many it read.
fn read_buffered(
    append: AppendStrings,
    physical: Physical,
    source: &mut PageSource,
    count: usize,
    bytes_max: usize,
    out: &mut Values,
) -> usize {
    let (buffered, fixed) = (source.buffered(), physical.plain_bytes());
    let mut room_bytes = bytes_max.saturating_sub(out.data.len());
    let (mut at, mut done) = (0, 0);
    while done < count {
        let (start, length) = match (fixed, buffered[at..].first_chunk()) {
            (Some(length), _) => (at, length),
            (None, Some(&length)) => (at + 4, u32::from_le_bytes(length) as usize),
            (None, None) => break,
        };
        if start + length > buffered.len() || length >= room_bytes || length > LONG_BYTES {
            break;
        }
        // Each length must be read before the next can be found, so the processor cannot look ahead.
        prefetch(buffered, at + 1024);
        out.words.push(place(start, length));
        (at, done, room_bytes) =
            (start + length, done + 1, room_bytes.saturating_sub(start + length - at));
    }
    let first = out.len() - done;
    append(buffered, &mut out.words[first..], &mut out.data);
    source.skip_buffered(at);
    done
}

/// The fast path for `DELTA_LENGTH_BYTE_ARRAY`. It reads all the strings if they are short, already in
/// memory and within `bytes_max`, and otherwise none. Returns which.
fn read_adjacent(
    lengths: &[u32],
    source: &mut PageSource,
    bytes_max: usize,
    out: &mut Values,
) -> bool {
    let (lengths, mut end) = (lengths.iter().map(|&length| length as usize), out.data.len());
    let bytes: usize = lengths.clone().sum();
    let fits = end + bytes <= bytes_max && lengths.clone().fold(0, usize::max) <= LONG_BYTES;
    let Some(strings) = source.buffered().get(..bytes).filter(|_| fits) else { return false };
    reserve(&mut out.data, bytes);
    out.data.extend_from_slice(strings);
    out.words.extend(lengths.map(|length| {
        end += length;
        place(end - length, length)
    }));
    source.skip_buffered(bytes);
    true
}

/// Lets `append` add the bytes of one string at a time, until there are `count` or they reach
/// `bytes_max`. Returns how many there were.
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
