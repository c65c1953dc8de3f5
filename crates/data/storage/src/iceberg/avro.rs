//! Walks an Avro file before `apache_avro` sees it. That crate trusts a file: it inflates a block of
//! any size, allocates for any count, and follows a record that contains itself until the stack
//! overflows. So a hundred bytes could kill a worker.
//!
//! ```text
//! "Obj\1"  metadata  marker   then for each block:  records  bytes  data  marker
//! ```

use std::borrow::Cow;
use std::io::{self, BufRead, Cursor, Read};
use std::ops::Range;

use apache_avro::Schema;
use apache_avro::schema::{NamesRef, ResolvedSchema};
use apache_avro::types::Value;
use flate2::read::DeflateDecoder;

use crate::metadata_budget::FETCHED_EXPANSION;
use crate::steps::hold;

pub(super) const SYNC_MARKER_BYTES: usize = 16;
/// Iceberg's own schemas have six levels, and a few kilobytes.
const DEPTH_MAX: usize = 32;
const SCHEMA_BYTES_MAX: usize = 1 << 20;
const METADATA_KEYS_MAX: usize = 1024;
/// This bounds the time, since a value can take no bytes.
const VALUES_PER_BYTE_MAX: usize = 8;
const LONG_BYTES_MAX: usize = 10;

const MALFORMED: &str = "it is not a sound Avro file";
const CUT_SHORT: &str = "it is cut short";
const TOO_LARGE: &str = "it needs more memory than --memory allows";

type Checked<T> = Result<T, &'static str>;

/// What a reader holds of the decoded records.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Held {
    OneRecord,
    AllRecords,
}

/// Passes on a file's header and each of its blocks only if that can be decoded in about `bytes_max` of
/// memory.
pub(super) struct CheckedFile<R> {
    file: R,
    /// The header or the block that is being passed on.
    part: Cursor<Vec<u8>>,
    /// The schema and the codec, once the header has been read.
    header: Option<(Schema, Vec<u8>)>,
    held: Held,
    records_bytes: usize,
    bytes_max: usize,
}

impl<R: Read> CheckedFile<R> {
    pub fn new(file: R, held: Held, bytes_max: usize) -> CheckedFile<R> {
        CheckedFile {
            file,
            part: Cursor::default(),
            header: None,
            held,
            records_bytes: 0,
            bytes_max,
        }
    }

    fn check_header(&mut self) -> Checked<()> {
        let (mut schema, mut codec, mut keys) = (0..0, None, 0..METADATA_KEYS_MAX);
        self.fetch(b"Obj\x01".len())?;
        while let count = self.fetch_long()?
            && count != 0
        {
            if count < 0 {
                self.fetch_long()?;
            }
            for _ in 0..count.unsigned_abs() {
                keys.next().ok_or(MALFORMED)?;
                let (key, value) = (self.fetch_bytes()?, self.fetch_bytes()?);
                match &self.part.get_ref()[key] {
                    b"avro.schema" => schema = value,
                    b"avro.codec" => codec = Some(value),
                    _ => {}
                }
            }
        }
        self.fetch(SYNC_MARKER_BYTES)?;
        let header = self.part.get_ref();
        let codec = codec.map_or(&b"null"[..], |it| &header[it]).into();
        self.header = Some((parse_schema(&header[schema], self.bytes_max)?, codec));
        Ok(())
    }

    fn check_block(&mut self) -> Checked<()> {
        let count = match self.fetch_long() {
            Err(CUT_SHORT) if self.part.get_ref().is_empty() => return Ok(()),
            count => count?,
        };
        let (block, _marker) = (self.fetch_bytes()?, self.fetch(SYNC_MARKER_BYTES)?);
        let (schema, codec) = self.header.as_ref().expect("the header comes first");
        let block_bytes_max = self.bytes_max.min(lazyjoin_rows::list_bytes_max());
        let block = inflate(&self.part.get_ref()[block], codec, block_bytes_max)?;
        hold(FETCHED_EXPANSION * block.len())?;
        let resolved = ResolvedSchema::try_from(schema).map_err(|_| MALFORMED)?;
        let mut walk = Walk {
            rest: &block,
            names: resolved.get_names(),
            values_left: VALUES_PER_BYTE_MAX * block.len(),
            memory_bytes: self.records_bytes,
            bytes_max: self.bytes_max.checked_sub(block.len()).ok_or(TOO_LARGE)?,
        };
        for _ in 0..u64::try_from(count).map_err(|_| MALFORMED)? {
            walk.value(schema, 0)?;
            if self.held == Held::OneRecord {
                walk.memory_bytes = 0;
            }
        }
        self.records_bytes = walk.memory_bytes;
        // Otherwise a list could inflate without end, to blocks that hold no record.
        if walk.rest.is_empty() { Ok(()) } else { Err(MALFORMED) }
    }

    /// Adds the next bytes of the file to the part, and returns where they lie in it.
    fn fetch(&mut self, length: usize) -> Checked<Range<usize>> {
        let part = self.part.get_mut();
        let start = part.len();
        if length > self.bytes_max - start {
            return Err(TOO_LARGE);
        }
        match (&mut self.file).take(length as u64).read_to_end(part) {
            Ok(read) if read == length => Ok(start..part.len()),
            Ok(_) => Err(CUT_SHORT),
            Err(_) => Err("a read of it failed"),
        }
    }

    fn fetch_long(&mut self) -> Checked<i64> {
        let start = self.fetch(1)?.start;
        while let digits @ [.., 0x80..=0xff] = &self.part.get_ref()[start..]
            && digits.len() < LONG_BYTES_MAX
        {
            self.fetch(1)?;
        }
        long(&mut &self.part.get_ref()[start..])
    }

    fn fetch_bytes(&mut self) -> Checked<Range<usize>> {
        let length = self.fetch_long()?.try_into().map_err(|_| MALFORMED)?;
        self.fetch(length)
    }
}

impl<R: Read> Read for CheckedFile<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.part.fill_buf()?.is_empty() && !buffer.is_empty() {
            self.part = Cursor::default();
            let checked =
                if self.header.is_none() { self.check_header() } else { self.check_block() };
            checked.inspect_err(|_| self.part = Cursor::default()).map_err(io::Error::other)?;
        }
        self.part.read(buffer)
    }
}

fn parse_schema(text: &[u8], bytes_max: usize) -> Checked<Schema> {
    /// The crate expands a field's default while it parses, and that of a record can contain itself.
    fn has_nested_default(json: &serde_json::Value) -> bool {
        let is_nested = |it: &serde_json::Value| {
            it.is_object() || it.as_array().is_some_and(|items| !items.is_empty())
        };
        json.get("default").is_some_and(is_nested)
            || json.as_array().is_some_and(|it| it.iter().any(has_nested_default))
            || json.as_object().is_some_and(|it| it.values().any(has_nested_default))
    }
    fn longest_name(json: &serde_json::Value) -> usize {
        let own = ["name", "namespace"].map(|key| json[key].as_str().map_or(0, str::len));
        let members = json.as_object().into_iter().flat_map(|it| it.values());
        let inner = json.as_array().into_iter().flatten().chain(members);
        inner.map(longest_name).chain(own).max().unwrap_or(0)
    }
    // The crate copies a named type once for each level that it lies in.
    if text.len() > SCHEMA_BYTES_MAX || lazyjoin_rows::json_memory_bytes(text) > bytes_max / 2 {
        return Err(TOO_LARGE);
    }
    let json = serde_json::from_slice(text).ok().filter(|it| !has_nested_default(it));
    let json = json.ok_or(MALFORMED)?;
    // Every name gets a copy of the namespace that it lies in, which may be a part of another name.
    let names_max = text.iter().filter(|&&it| it == b',').count();
    if names_max * longest_name(&json) > bytes_max / 8 {
        return Err(TOO_LARGE);
    }
    Schema::parse(&json).map_err(|_| MALFORMED)
}

fn inflate<'a>(block: &'a [u8], codec: &[u8], bytes_max: usize) -> Checked<Cow<'a, [u8]>> {
    let read = |reader: &mut dyn Read| {
        let mut inflated = Vec::new();
        reader.take(bytes_max as u64 + 1).read_to_end(&mut inflated).ok().map(|_| inflated)
    };
    let inflated = match codec {
        b"null" => return Ok(block.into()),
        b"deflate" => read(&mut DeflateDecoder::new(block)),
        b"zstandard" => zstd::Decoder::with_buffer(block).ok().and_then(|mut it| read(&mut it)),
        b"snappy" => {
            let (block, _checksum) = block.split_last_chunk::<4>().ok_or(MALFORMED)?;
            if snap::raw::decompress_len(block).is_ok_and(|it| it > bytes_max) {
                return Err(TOO_LARGE);
            }
            snap::raw::Decoder::new().decompress_vec(block).ok()
        }
        _ => return Err("its compression is not supported"),
    };
    let inflated = inflated.ok_or(MALFORMED)?;
    if inflated.len() <= bytes_max { Ok(inflated.into()) } else { Err(TOO_LARGE) }
}

/// Passes over the values of a block, and adds up what they would take once decoded.
struct Walk<'a> {
    rest: &'a [u8],
    names: &'a NamesRef<'a>,
    values_left: usize,
    memory_bytes: usize,
    bytes_max: usize,
}

impl Walk<'_> {
    fn value(&mut self, schema: &Schema, depth: usize) -> Checked<()> {
        let left = self.values_left.checked_sub(1).filter(|_| depth < DEPTH_MAX);
        self.values_left = left.ok_or(MALFORMED)?;
        let rest = &mut self.rest;
        let own_bytes = match schema {
            Schema::Null => 0,
            Schema::Boolean => take(rest, 1)?.len(),
            Schema::Float => take(rest, 4)?.len(),
            Schema::Double => take(rest, 8)?.len(),
            Schema::Int | Schema::Long => long(rest).map(|_| 0)?,
            Schema::Bytes | Schema::String => bytes(rest)?.len(),
            Schema::Fixed(it) => take(rest, it.size)?.len(),
            Schema::Enum(it) => it.symbols.get(length(rest)?).ok_or(MALFORMED)?.len(),
            Schema::Union(it) => {
                let variant = it.variants().get(length(rest)?).ok_or(MALFORMED)?;
                self.value(variant, depth + 1).map(|()| 0)?
            }
            Schema::Ref { name } => {
                return self.value(self.names.get(name).ok_or(MALFORMED)?, depth + 1);
            }
            Schema::Record(it) => {
                it.fields.iter().try_for_each(|field| self.value(&field.schema, depth + 1))?;
                it.fields.iter().map(|field| size_of::<String>() + field.name.len()).sum()
            }
            Schema::Array(it) => self.each(&[&it.items], depth)?,
            Schema::Map(it) => self.each(&[&Schema::String, &it.types], depth)?,
            // A manifest's logical types are hidden beforehand, and a list has none.
            _ => return Err(MALFORMED),
        };
        self.memory_bytes += size_of::<Value>() + own_bytes;
        if self.memory_bytes <= self.bytes_max { Ok(()) } else { Err(TOO_LARGE) }
    }

    /// Passes over the items of an array or a map, each of which has these parts.
    fn each(&mut self, parts: &[&Schema], depth: usize) -> Checked<usize> {
        while let count @ 1.. = items(&mut self.rest)? {
            for _ in 0..count {
                parts.iter().try_for_each(|part| self.value(part, depth + 1))?;
            }
        }
        Ok(0)
    }
}

/// How many more items of an array or a map follow. A negative count is followed by their size.
fn items(rest: &mut &[u8]) -> Checked<u64> {
    let count = long(rest)?;
    if count < 0 {
        long(rest)?;
    }
    Ok(count.unsigned_abs())
}

fn long(rest: &mut &[u8]) -> Checked<i64> {
    let last = rest.iter().take(LONG_BYTES_MAX).position(|&byte| byte < 0x80).ok_or(MALFORMED)?;
    let digits = take(rest, last + 1)?.iter().rev();
    let zigzag = digits.fold(0_u64, |sum, &byte| sum << 7 | u64::from(byte & 0x7f));
    Ok((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}

fn length(rest: &mut &[u8]) -> Checked<usize> {
    long(rest)?.try_into().map_err(|_| MALFORMED)
}

fn bytes<'a>(rest: &mut &'a [u8]) -> Checked<&'a [u8]> {
    let length = length(rest)?;
    take(rest, length)
}

fn take<'a>(rest: &mut &'a [u8], length: usize) -> Checked<&'a [u8]> {
    rest.split_off(..length).ok_or(MALFORMED)
}

#[cfg(test)]
mod tests {
    use apache_avro::{Codec, Writer};

    use super::*;

    #[test]
    fn every_codec_is_inflated_only_as_far_as_memory_allows() {
        let (deflate, zstd) = (Default::default(), Default::default());
        for codec in [Codec::Null, Codec::Deflate(deflate), Codec::Snappy, Codec::Zstandard(zstd)] {
            let mut writer = Writer::with_codec(&Schema::String, Vec::new(), codec);
            writer.extend(vec!["a".repeat(100_000); 4]).unwrap();
            let file = writer.into_inner().unwrap();
            let check = |file: &[u8], held, bytes_max| {
                let mut passed = Vec::new();
                let read = CheckedFile::new(file, held, bytes_max).read_to_end(&mut passed);
                read.map(|_| assert!(passed == file)).map_err(|it| it.to_string())
            };
            let cut_short = check(&file[..file.len() - 1], Held::OneRecord, 600_000);
            assert_eq!(cut_short, Err(CUT_SHORT.into()));
            assert_eq!(check(&file, Held::AllRecords, 600_000), Ok(()));
            assert_eq!(check(&file, Held::AllRecords, 300_000), Err(TOO_LARGE.into()));
            assert_eq!(check(&file, Held::OneRecord, 300_000), Ok(()));
            assert_eq!(check(&file, Held::OneRecord, 90_000), Err(TOO_LARGE.into()));
        }
    }
}
