//! Parses untrusted Parquet footers, with bounded recursion and memory.
//!
//! The `parquet` crate recurses once for each level of a schema, and allocates some hundred bytes
//! for each column chunk, so a small footer could overflow the stack or fill the memory. To check a
//! footer and then hand it over would not be enough: the crate ignores the Thrift type of a field
//! that it knows, so a check could skip as a string what the crate then reads as a schema.
//!
//! This module therefore *copies* a footer, as a stream. It keeps only the fields that are listed
//! in the tables below and have the right type, and adds up the memory that they will take once
//! parsed. The crate sees only the copy. This is the one place where a footer or a
//! [`lazyjoin_model::Schema`] may be parsed.
//!
//! For a scan, the row groups are taken out on the way, into the small form of `input::row_group`.
//!
//! ```text
//! "PAR1"  row groups ...  FileMetaData (Thrift)  its length (4 bytes, little-endian)  "PAR1"
//! ```

use std::io::{self, BufRead, BufReader, Read};

use base64::Engine;
use flatbuffers::{InvalidFlatbuffer, VerifierOptions};
use lazyjoin_model::Schema;
use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::basic::CompressionCodec as Codec;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{
    ColumnChunkMetaData, FooterTail, KeyValue, ParquetMetaData, ParquetMetaDataOptions,
    ParquetMetaDataReader, ParquetStatisticsPolicy, RowGroupMetaData,
};
use parquet::file::reader::ChunkReader;

use crate::bits::{put_varint, unzigzag, zigzag};
use crate::input::{Chunk, FileError, Result, RowGroup, corrupt};
use crate::oversized::{COLUMN_BYTES, columns_bytes_max};
use crate::thrift::{self, wire};

/// A top-level column, and 100 levels below it.
const SCHEMA_DEPTH_MAX: usize = 101;
/// The limit on columns, counting every nested field and group.
const SCHEMA_FIELDS_MAX: usize = 50_000;
/// The crate keeps each leaf's whole path, so one long name above many leaves is repeated for each.
const PATH_BYTES_MAX: usize = 32 << 20;
/// A table's schema is in the catalog, and goes to every worker of every join.
const SCHEMA_BYTES_MAX: usize = 16 << 20;
const SCHEMA_MEMORY_BYTES_MAX: usize = 160 << 20;
/// The prefixes of the key-value metadata keys whose values `schema` parses as JSON. Other values
/// are never parsed.
const JSON_KEYS: [&str; 4] = ["org.apache.spark.", "pandas", "geo", "lazyjoin"];

/// Finds and parses the footer of a whole file.
pub fn parse_footer(file: &impl ChunkReader) -> Result<ParquetMetaData> {
    let too_short = || corrupt("it is too short");
    let end = file.len().checked_sub(FOOTER_SIZE as u64).ok_or_else(too_short)?;
    let tail = file.get_bytes(end, FOOTER_SIZE).and_then(|it| FooterTail::try_from(&it[..]));
    let start = end.checked_sub(tail.map_err(corrupt)?.metadata_length() as u64);
    let input = file.get_read(start.ok_or_else(too_short)?).map_err(corrupt)?;
    parse(BufReader::new(input), &[], crate::indivisible_bytes_max())
}

/// Parses a Thrift `FileMetaData`. Statistics are kept only for the leaves whose indexes are in
/// `statistics_of`.
pub(crate) fn parse(
    input: impl BufRead,
    statistics_of: &[usize],
    memory_bytes_max: usize,
) -> Result<ParquetMetaData> {
    let mut copier = Copier::new(input, memory_bytes_max);
    copier.keeps_statistics = !statistics_of.is_empty();
    parse_with(&mut copier, ParquetStatisticsPolicy::skip_except(statistics_of))
}

/// As [`parse`], with all statistics and the places of page indexes and Bloom filters.
pub(crate) fn parse_with_indexes(
    input: impl BufRead,
    memory_bytes_max: usize,
) -> Result<ParquetMetaData> {
    let mut copier = Copier::new(input, memory_bytes_max);
    (copier.keeps_statistics, copier.keeps_indexes) = (true, true);
    parse_with(&mut copier, ParquetStatisticsPolicy::KeepAll)
}

/// For a library that parses footers itself. Returns a copy of a Thrift `FileMetaData` that is safe to
/// parse, and padded to the same length so that it can take the original's place.
pub fn make_footer_safe(footer: &[u8]) -> Result<Vec<u8>> {
    let mut copier = Copier::new(footer, crate::metadata_bytes_max());
    copier.keeps_statistics = true;
    parse_with(&mut copier, ParquetStatisticsPolicy::SkipAll)?;
    if copier.copy.len() > footer.len() {
        return Err(corrupt("a bad footer"));
    }
    copier.copy.resize(footer.len(), 0);
    Ok(copier.copy)
}

/// Parses a Thrift `FileMetaData`, and returns its row groups apart from the rest.
pub(crate) fn parse_for_scan(input: impl BufRead) -> Result<(ParquetMetaData, Vec<RowGroup>)> {
    let mut copier = Copier::new(input, crate::indivisible_bytes_max());
    copier.taken_groups = Some(Vec::new());
    copier.columns_bytes_max = columns_bytes_max();
    let footer = parse_with(&mut copier, ParquetStatisticsPolicy::SkipAll)?;
    let groups = copier.taken_groups.take().unwrap_or_default();
    let page_bytes = |chunk: &Chunk| chunk.uncompressed_bytes.clamp(0, COLUMN_PAGE_BYTES) as usize;
    let page_bytes = groups.iter().map(|group| group.chunks.iter().map(page_bytes).sum()).max();
    copier.check_columns(page_bytes.unwrap_or(0))?;
    let leaves = footer.file_metadata().schema_descr().num_columns();
    match groups.iter().all(|group| group.chunks.len() == leaves) {
        true => Ok((footer, groups)),
        false => Err(corrupt("a row group does not have the columns of its schema")),
    }
}

fn parse_with(
    copier: &mut Copier<impl BufRead>,
    statistics: ParquetStatisticsPolicy,
) -> Result<ParquetMetaData> {
    copier.copy_struct(FILE)?;
    let memory_bytes_max = copier.memory_bytes_max;
    let options = ParquetMetaDataOptions::new().with_column_stats_policy(statistics);
    let parse =
        || ParquetMetaDataReader::decode_metadata_with_options(&copier.copy, Some(&options));
    let footer = crate::guarded(parse).ok_or_else(|| corrupt("a bad footer"))?.map_err(corrupt)?;
    let pairs = footer.file_metadata().key_value_metadata().into_iter().flatten();
    for KeyValue { key, value } in pairs {
        let value = value.as_deref().unwrap_or_default();
        if key == ARROW_SCHEMA_META_KEY {
            // It may hold the JSON documents too.
            let message = base64::prelude::BASE64_STANDARD.decode(value).unwrap_or_default();
            check_arrow_schema(&message, copier.columns_bytes_max)?;
            check_json(&message, memory_bytes_max)?;
            copier.check_columns(NAME_COPIES / 2 * message.len())?;
        } else if JSON_KEYS.iter().any(|start| key.starts_with(start)) {
            check_json(value.as_bytes(), memory_bytes_max)?;
            copier.check_columns(NAME_COPIES / 2 * value.len())?;
        }
    }
    Ok(footer)
}

/// Parses a table's schema, which is stored as a Parquet file with no rows. The limits are
/// constants, so that every node accepts the same schemas whatever its memory.
pub fn parse_schema(schema: &Schema) -> Result<ParquetMetaData> {
    parse(footer_of(schema)?, &[], SCHEMA_MEMORY_BYTES_MAX)
}

/// Fails if this process has too little memory for the columns of these tables together. It does not
/// parse them, which could already take too much.
pub fn check_columns_fit<'a>(schemas: impl IntoIterator<Item = &'a Schema>) -> Result<()> {
    let mut columns_bytes = 0;
    for schema in schemas {
        let mut copier = Copier::new(footer_of(schema)?, SCHEMA_MEMORY_BYTES_MAX);
        (copier.columns_bytes, copier.columns_bytes_max) = (columns_bytes, columns_bytes_max());
        copier.check_columns(NAME_COPIES / 2 * schema.0.len())?;
        copier.copy_struct(FILE)?;
        columns_bytes = copier.columns_bytes;
    }
    Ok(())
}

fn footer_of(schema: &Schema) -> Result<&[u8]> {
    if schema.0.len() > SCHEMA_BYTES_MAX {
        return Err(schema_too_large());
    }
    let footer = schema.0.strip_suffix(b"PAR1").and_then(|rest| {
        let (rest, length) = rest.split_last_chunk()?;
        rest.get(rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?..)
    });
    footer.ok_or_else(|| corrupt("it has no footer"))
}

fn schema_too_large() -> FileError {
    FileError::TooLarge(format!(
        "its column names and their metadata take more than {} MiB",
        SCHEMA_BYTES_MAX >> 20
    ))
}

/// An upper bound on the memory that `text` takes once it is parsed into a JSON tree, which can be
/// 100 times its length. JSON inside its strings is counted too. The parser itself bounds the
/// depth.
pub fn json_memory_bytes(text: &[u8]) -> usize {
    let parsed_bytes = |byte: &u8| match byte {
        b'{' => 700,
        b'[' | b',' => 100,
        _ => 2,
    };
    text.iter().map(parsed_bytes).sum()
}

fn check_json(text: &[u8], memory_bytes_max: usize) -> Result<()> {
    match json_memory_bytes(text) <= memory_bytes_max {
        true => Ok(()),
        false => Err(crate::input::too_large("the JSON in its footer", memory_bytes_max)),
    }
}

/// Refuses an embedded Arrow schema that would be too large once parsed. The tables of a flatbuffer
/// can share their children, so a few hundred bytes can stand for a million fields. Other damage is
/// accepted, because it only makes readers ignore the Arrow schema.
fn check_arrow_schema(bytes: &[u8], columns_bytes_max: usize) -> Result<()> {
    let message = bytes.strip_prefix(&[0xff; 4]).map_or(bytes, |it| &it[it.len().min(4)..]);
    let options = VerifierOptions {
        max_tables: 8 * SCHEMA_FIELDS_MAX.min(columns_bytes_max / COLUMN_BYTES),
        max_apparent_size: (4 * SCHEMA_BYTES_MAX).min(columns_bytes_max / 2),
        ..VerifierOptions::default()
    };
    match arrow_ipc::root_as_message_with_opts(&options, message) {
        Err(InvalidFlatbuffer::TooManyTables | InvalidFlatbuffer::ApparentSizeTooLarge) => {
            Err(schema_too_large())
        }
        _ => Ok(()),
    }
}

/// The type that a field of `parquet.thrift` must have in order to be copied.
#[derive(Clone, Copy)]
enum Kind {
    Bool,
    Byte,
    Integer,
    Integers,
    Binary,
    Struct(Fields),
    /// A member that is not listed is copied as an empty struct, which is what most of them are.
    Union(Fields),
    /// A list of structs or unions, and the memory that each element takes once it is parsed.
    List(&'static Kind, usize),
    /// The list of `SchemaElement`s, whose depth and size are checked.
    Schema,
    /// The list of `RowGroup`s, which is either copied or taken out.
    RowGroups,
    /// An integer, of which the value [`RETIRED_NULL_TYPE`] is rewritten.
    ConvertedType,
    /// A struct that is copied only if the caller wants statistics.
    Statistics,
    /// The offset or length of a page index or a Bloom filter. It is copied only if the caller wants
    /// those, since a library would parse what it points to without any bound.
    Pointer,
}

/// The ids and types of the fields to copy from one struct.
type Fields = &'static [(u64, Kind)];

use Kind::{Binary, Bool, Byte, Integer, Integers, List, Pointer, Struct, Union};

/// `FileMetaData`: version, schema, num_rows, row_groups, key_value_metadata, created_by and
/// column_orders.
const FILE: Fields = &[
    (1, Integer),
    (2, Kind::Schema),
    (3, Integer),
    (4, Kind::RowGroups),
    (5, List(&Struct(&[(1, Binary), (2, Binary)]), size_of::<KeyValue>())),
    (6, Binary),
    (7, List(&Union(&[]), 8)),
];
/// Old versions of parquet-cpp gave a column of nulls this converted type, which the crate rejects.
const RETIRED_NULL_TYPE: u64 = 24;
/// What is copied instead: the element's `logicalType` (field 10), set to `UNKNOWN` (member 11).
const NULL_LOGICAL_TYPE: [u8; 5] =
    [wire::STRUCT, 20, 11 << 4 | wire::STRUCT, wire::STOP, wire::STOP];
/// The ids of `SchemaElement.name` and `SchemaElement.num_children`.
const NAME: usize = 4;
const CHILDREN: usize = 5;
/// The memory for one parsed schema element: its Parquet node, its Arrow field, and normalised
/// copies of both.
const SCHEMA_ELEMENT_BYTES: usize = 768;
/// What a scan keeps for the pages of a column, even if they are all spilled.
const COLUMN_PAGE_BYTES: i64 = 6 << 10;
const COLUMNS: &str = "a join of so many columns, or of such long column names or metadata,";
/// How many times a join keeps the name of a column. Metadata is kept about half as often.
const NAME_COPIES: usize = 12;
/// `SchemaElement`: type, type_length, repetition_type, name, num_children, converted_type, scale,
/// precision, field_id and logicalType.
const SCHEMA_ELEMENT: Fields = &[
    (1, Integer),
    (2, Integer),
    (3, Integer),
    (NAME as u64, Binary),
    (CHILDREN as u64, Integer),
    (6, Kind::ConvertedType),
    (7, Integer),
    (8, Integer),
    (9, Integer),
    (10, Union(LOGICAL_TYPE)),
];
/// The members of `LogicalType` that have parameters: decimal, time, timestamp, integer, variant,
/// geometry and geography.
const LOGICAL_TYPE: Fields = &[
    (5, Struct(&[(1, Integer), (2, Integer)])),
    (7, Struct(&[(1, Bool), (2, Union(&[]))])),
    (8, Struct(&[(1, Bool), (2, Union(&[]))])),
    (10, Struct(&[(1, Byte), (2, Bool)])),
    (16, Struct(&[(1, Byte)])),
    (17, Struct(&[(1, Binary)])),
    (18, Struct(&[(1, Binary), (2, Integer)])),
];
/// `RowGroup`: columns, total_byte_size and num_rows.
const ROW_GROUP: Fields = &[
    (1, List(&Struct(COLUMN_CHUNK), size_of::<ColumnChunkMetaData>())),
    (2, Integer),
    (3, Integer),
];
/// `ColumnChunk`: file_path, file_offset, meta_data, and the offsets and lengths of its two indexes.
const COLUMN_CHUNK: Fields = &[
    (1, Binary),
    (2, Integer),
    (3, Struct(COLUMN_METADATA)),
    (4, Pointer),
    (5, Pointer),
    (6, Pointer),
    (7, Pointer),
];
/// `ColumnMetaData`: type, encodings, codec, num_values, total_uncompressed_size,
/// total_compressed_size, data_page_offset, dictionary_page_offset, statistics, bloom_filter_offset
/// and bloom_filter_length.
const COLUMN_METADATA: Fields = &[
    (1, Integer),
    (2, Integers),
    (4, Integer),
    (5, Integer),
    (6, Integer),
    (7, Integer),
    (9, Integer),
    (11, Integer),
    (12, Kind::Statistics),
    (14, Pointer),
    (15, Pointer),
];
/// `Statistics`: max, min, null_count, max_value, min_value, is_max_value_exact, is_min_value_exact
/// and nan_count.
const STATISTICS: Fields = &[
    (1, Binary),
    (2, Binary),
    (3, Integer),
    (5, Binary),
    (6, Binary),
    (7, Bool),
    (8, Bool),
    (9, Integer),
];

/// The members of `CompressionCodec`, in the order of their values.
const CODECS: [Codec; 8] = [
    Codec::UNCOMPRESSED,
    Codec::SNAPPY,
    Codec::GZIP,
    Codec::LZO,
    Codec::BROTLI,
    Codec::LZ4,
    Codec::ZSTD,
    Codec::LZ4_RAW,
];
/// The memory for a row group and for a column chunk that are taken out, with a scan's lists of them.
const GROUP_BYTES: usize = size_of::<RowGroup>() + 40;
const CHUNK_BYTES: usize = size_of::<Chunk>() + 16;

/// Copies the permitted fields of a footer from `input` to `copy`.
struct Copier<R> {
    input: R,
    copy: Vec<u8>,
    /// What the crate will allocate for the copy so far.
    parsed_bytes: usize,
    memory_bytes_max: usize,
    /// What a join of these columns will keep for them.
    columns_bytes: usize,
    columns_bytes_max: usize,
    keeps_statistics: bool,
    keeps_indexes: bool,
    /// If this is present, the row groups go here, and the copy lists none.
    taken_groups: Option<Vec<RowGroup>>,
}

/// What a struct's first fields held, indexed by field id: an integer's value, or a string's
/// length.
type Scalars = [u64; CHILDREN + 1];

impl<R: BufRead> Copier<R> {
    fn new(input: R, memory_bytes_max: usize) -> Self {
        let (copy, parsed_bytes, keeps_statistics, taken_groups) = Default::default();
        let (columns_bytes, columns_bytes_max) = (0, usize::MAX);
        Copier {
            input,
            copy,
            parsed_bytes,
            memory_bytes_max,
            columns_bytes,
            columns_bytes_max,
            keeps_statistics,
            keeps_indexes: false,
            taken_groups,
        }
    }

    fn copy_struct(&mut self, fields: Fields) -> Result<Scalars> {
        self.copy_fields(fields, None)
    }

    /// Copies a struct or a union. A field that is not in `fields` is copied as `unlisted`, or
    /// skipped if that is `None`.
    fn copy_fields(&mut self, fields: Fields, unlisted: Option<Kind>) -> Result<Scalars> {
        let (mut scalars, mut id, mut copied_id) = (Scalars::default(), 0, 0);
        while let Some(found) = self.read(|input| thrift::field(input, &mut id))? {
            let kind = fields.iter().find(|field| field.0 == id).map(|field| field.1).or(unlisted);
            let Some(kind) = kind.filter(|&kind| self.keeps(kind, found)) else {
                self.read(|input| thrift::skip_field(input, found))?;
                continue;
            };
            let start = self.copy.len();
            match id.wrapping_sub(std::mem::replace(&mut copied_id, id)) {
                step @ 1..16 => self.copy.push((step as u8) << 4 | found),
                _ => {
                    self.copy.push(found);
                    put_varint(zigzag(id), &mut self.copy);
                }
            }
            let value = self.copy_value(kind)?;
            if matches!(kind, Kind::ConvertedType) && value == RETIRED_NULL_TYPE {
                self.copy.truncate(start);
                self.copy.extend(NULL_LOGICAL_TYPE);
                copied_id = 10;
            }
            if let Some(scalar) = scalars.get_mut(id as usize) {
                *scalar = value;
            }
            self.reserve(0)?;
        }
        self.copy.push(wire::STOP);
        Ok(scalars)
    }

    /// Whether a field with the type tag `found` is copied. Thrift's own readers also skip a field
    /// that has the wrong type.
    fn keeps(&self, kind: Kind, found: u8) -> bool {
        match kind {
            Bool => matches!(found, wire::TRUE | wire::FALSE),
            Byte => found == wire::BYTE,
            Integer | Kind::ConvertedType => matches!(found, wire::I16..=wire::I64),
            Pointer => self.keeps(Integer, found) && self.keeps_indexes,
            Binary => found == wire::BINARY,
            Struct(_) | Union(_) => found == wire::STRUCT,
            Kind::Statistics => found == wire::STRUCT && self.keeps_statistics,
            Integers | List(..) | Kind::Schema | Kind::RowGroups => found == wire::LIST,
        }
    }

    /// Returns an integer's value or a string's length, and zero for anything else.
    fn copy_value(&mut self, kind: Kind) -> Result<u64> {
        match kind {
            Bool => {}
            Byte => {
                let byte = self.read(thrift::byte)?;
                self.copy.push(byte);
            }
            Integer | Pointer | Kind::ConvertedType => return self.copy_varint().map(unzigzag),
            Binary => return self.copy_binary(),
            Struct(fields) => drop(self.copy_struct(fields)?),
            Union(members) => drop(self.copy_fields(members, Some(Struct(&[])))?),
            Kind::Statistics => drop(self.copy_struct(STATISTICS)?),
            Kind::Schema => self.copy_schema()?,
            Kind::RowGroups if self.taken_groups.is_some() => self.take_groups()?,
            Kind::RowGroups => {
                self.copy_value(List(&Struct(ROW_GROUP), size_of::<RowGroupMetaData>()))?;
            }
            Integers => {
                for _ in 0..self.begin_list(Integer, 8)? {
                    self.copy_varint()?;
                }
            }
            List(&element, parsed_bytes) => {
                for _ in 0..self.begin_list(element, parsed_bytes)? {
                    self.copy_value(element)?;
                }
            }
        }
        Ok(0)
    }

    fn copy_varint(&mut self) -> Result<u64> {
        let value = self.read(thrift::varint)?;
        put_varint(value, &mut self.copy);
        Ok(value)
    }

    fn copy_binary(&mut self) -> Result<u64> {
        let length = self.copy_varint()?;
        self.reserve(length as usize)?;
        let copied = (&mut self.input).take(length).read_to_end(&mut self.copy);
        match copied.map_err(unreadable)? as u64 == length {
            true => Ok(length),
            false => Err(corrupt("its footer is cut short")),
        }
    }

    /// Copies a list's header, charges `parsed_bytes` for each element, and returns the length.
    fn begin_list(&mut self, element: Kind, parsed_bytes: usize) -> Result<usize> {
        let (found, count) = self.read(thrift::list)?;
        // Writers give an empty list any type of element, or none.
        if count > 0 && !self.keeps(element, found) {
            return Err(corrupt("a list in its footer has the wrong type"));
        }
        self.reserve((count as usize).saturating_mul(parsed_bytes))?;
        // A short list's length is in its first byte. The copy must not grow longer than its original.
        let tag = if matches!(element, Integer) { wire::I32 } else { wire::STRUCT };
        self.copy.push((count.min(15) as u8) << 4 | tag);
        if count >= 15 {
            put_varint(count, &mut self.copy);
        }
        Ok(count as usize)
    }

    /// A schema is a tree, listed depth first. Each element says how many children it has.
    fn copy_schema(&mut self) -> Result<()> {
        let count = self.begin_list(Struct(SCHEMA_ELEMENT), 0)?;
        if count > 1 + SCHEMA_FIELDS_MAX {
            let why = format!(
                "it has more than {SCHEMA_FIELDS_MAX} columns and nested fields, which is the most that lazyjoin reads"
            );
            return Err(FileError::TooLarge(why));
        }
        // For each group above the next element: how many children are still to come, and the size
        // of its path.
        let (mut open, mut all_path_bytes) = (Vec::<(u64, usize)>::new(), 0);
        for _ in 0..count {
            let element = self.copy_struct(SCHEMA_ELEMENT)?;
            if open.len() > SCHEMA_DEPTH_MAX {
                let levels = SCHEMA_DEPTH_MAX - 1;
                let why = format!("a column is nested too deeply; the limit is {levels} levels");
                return Err(FileError::TooLarge(why));
            }
            let path_bytes = open.last_mut().map_or(0, |(children, path_bytes)| {
                *children -= 1;
                *path_bytes + size_of::<String>() + element[NAME] as usize
            });
            all_path_bytes += path_bytes;
            if element[CHILDREN] >= count as u64 {
                return Err(corrupt("a group has more fields than the whole schema"));
            } else if all_path_bytes > PATH_BYTES_MAX {
                return Err(schema_too_large());
            }
            let siblings_bytes = element[CHILDREN] as usize * size_of::<usize>();
            let name_bytes = NAME_COPIES * element[NAME] as usize + 4 * path_bytes;
            self.check_columns(COLUMN_BYTES + name_bytes)?;
            self.reserve(SCHEMA_ELEMENT_BYTES + siblings_bytes + 2 * path_bytes)?;
            open.push((element[CHILDREN], path_bytes));
            while open.pop_if(|(children, _)| *children == 0).is_some() {}
        }
        Ok(())
    }

    /// Charges `bytes` more to the columns, and fails if they are now over their limit.
    fn check_columns(&mut self, bytes: usize) -> Result<()> {
        self.columns_bytes += bytes;
        if self.columns_bytes > self.columns_bytes_max {
            return Err(crate::input::too_large(COLUMNS, self.columns_bytes_max));
        }
        crate::oversized::hold_columns(self.columns_bytes);
        Ok(())
    }

    /// Reads the list of row groups into `taken_groups`. The ids are those of [`ROW_GROUP`].
    fn take_groups(&mut self) -> Result<()> {
        let groups = self.take_list(GROUP_BYTES, |copier| {
            let (mut id, mut rows, mut chunks) = (0, None, None);
            while let Some(found) = copier.read(|input| thrift::field(input, &mut id))? {
                match (id, found) {
                    (1, wire::LIST) => {
                        chunks = Some(copier.take_list(CHUNK_BYTES, Self::take_chunk)?)
                    }
                    (3, wire::I16..=wire::I64) => rows = Some(copier.take_integer()?),
                    _ => copier.read(|input| thrift::skip_field(input, found))?,
                }
            }
            let (rows, chunks) = rows.zip(chunks).ok_or_else(lacks_field)?;
            Ok(RowGroup { rows, chunks })
        })?;
        self.copy.extend([0xf0 | wire::STRUCT, 0]);
        self.taken_groups = Some(groups);
        Ok(())
    }

    /// The ids are those of [`COLUMN_CHUNK`] and [`COLUMN_METADATA`].
    fn take_chunk(&mut self) -> Result<Chunk> {
        let (mut id, mut is_in_other_file, mut stated) = (0, false, [None; 12]);
        while let Some(found) = self.read(|input| thrift::field(input, &mut id))? {
            match (id, found) {
                (1, wire::BINARY) => {
                    let start = self.copy.len();
                    is_in_other_file = self.copy_binary()? > 0;
                    self.copy.truncate(start);
                }
                (3, wire::STRUCT) => {
                    let mut id = 0;
                    while let Some(found) = self.read(|input| thrift::field(input, &mut id))? {
                        match (stated.get_mut(id as usize), found) {
                            (Some(it), wire::I16..=wire::I64) => *it = Some(self.take_integer()?),
                            _ => self.read(|input| thrift::skip_field(input, found))?,
                        }
                    }
                }
                _ => self.read(|input| thrift::skip_field(input, found))?,
            }
        }
        let field = |id: usize| stated[id].ok_or_else(lacks_field);
        let codec = usize::try_from(field(4)?).ok().and_then(|it| CODECS.get(it));
        // Some writers give an offset of zero for a page that does not exist.
        let offsets = [field(9)?, field(11).unwrap_or(0)].into_iter().filter(|&it| it > 0);
        Ok(Chunk {
            first_page: offsets.min().and_then(|it| (it as u64).try_into().ok()),
            values: field(5)?,
            uncompressed_bytes: field(6)?,
            compressed_bytes: field(7)?,
            codec: *codec.ok_or_else(|| corrupt("its footer names an unknown codec"))?,
            is_in_other_file,
        })
    }

    fn take_integer(&mut self) -> Result<i64> {
        Ok(unzigzag(self.read(thrift::varint)?) as i64)
    }

    /// Reads a list of structs, and copies nothing.
    fn take_list<T>(
        &mut self,
        bytes_each: usize,
        take: fn(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let start = self.copy.len();
        let count = self.begin_list(Struct(&[]), bytes_each)?;
        self.copy.truncate(start);
        let mut items = Vec::with_capacity(count);
        for _ in 0..count {
            items.push(take(self)?);
        }
        Ok(items)
    }

    /// Charges memory that the crate will allocate, and fails if the footer is now over its limit.
    #[inline]
    fn reserve(&mut self, bytes: usize) -> Result<()> {
        self.parsed_bytes = self.parsed_bytes.saturating_add(bytes);
        let memory_bytes = self.parsed_bytes.saturating_add(self.copy.len());
        if memory_bytes > self.memory_bytes_max {
            return Err(crate::input::too_large("its footer", self.memory_bytes_max));
        }
        if bytes > 0 {
            crate::oversized::hold(memory_bytes);
        }
        Ok(())
    }

    #[inline]
    fn read<T>(&mut self, read: impl FnOnce(&mut R) -> io::Result<T>) -> Result<T> {
        read(&mut self.input).map_err(unreadable)
    }
}

fn lacks_field() -> FileError {
    corrupt("a row group in its footer lacks a field")
}

fn unreadable(error: io::Error) -> FileError {
    error.downcast().unwrap_or_else(|error| corrupt(format!("a bad footer: {error}")))
}
