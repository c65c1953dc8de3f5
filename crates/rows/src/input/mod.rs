//! Reads Parquet files as leaves, in bounded memory.
//!
//! The `parquet` crate parses footers. Pages are decoded here, because its readers hold a whole page
//! of every column, and common writers make pages of 100 MB and more.

mod convert;
mod delta;
mod dictionary;
mod header;
mod hybrid;
mod leaf;
mod lz;
mod origin;
mod page;
mod remote;
mod shelf;
mod source;
mod statistics;
mod values;
mod verified;

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::path::Path;
use std::rc::Rc;

use lazyjoin_model::{FileFacts, Part, Schema};
use lazyjoin_predicate::PredicateError;
use parquet::file::metadata::{
    ParquetMetaData, ParquetMetaDataOptions, ParquetMetaDataReader, ParquetStatisticsPolicy,
};

use crate::column::{Batch, Kind, ROW_BYTES_MAX, SLOT_BYTES};
use crate::overdraft::{Account, SCANS_AND_JOINS};
use crate::schema::{self, Field, Leaf};
use crate::shape::Shipped;
use crate::sums::{Checksummer, ChunkSums};
pub(crate) use convert::{Conversion, converted, read as read_number};
use leaf::{LeafPlan, LeafReader};
pub use origin::{Origin, describe_remote};
pub use remote::Remote;
use shelf::Shelf;
pub use shelf::{Stow, stow_in_memory};
use source::Decompressor;
use verified::VerifiedFile;

pub(crate) const BATCH_ROWS_MAX: usize = 2048;

const WHOLE_GROUP_STRETCH: f64 = 1.6;

/// Enough that the files of common writers need no shelf unless they have very many columns.
const RESERVE_BYTES_MIN: usize = 6 << 20;

/// What [`describe`] learns of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Description {
    pub facts: FileFacts,
    pub schema: Schema,
    pub sums: ChunkSums,
}

/// Why an input file cannot be used. The caller names the file.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("{0}")]
    Io(#[from] io::Error),
    /// Every copy of the file has this fault.
    #[error("it is truncated, corrupt or not usable Parquet: {0}")]
    Corrupt(String),
    #[error("it has changed since it was attached, or its disk is failing")]
    Changed,
    /// One of its rows makes the predicate fail, as it would in every copy.
    #[error("{0}")]
    Predicate(PredicateError),
}

type Result<T, E = FileError> = std::result::Result<T, E>;

fn corrupt(why: impl ToString) -> FileError {
    FileError::Corrupt(why.to_string())
}

/// Checksums a whole Parquet file, and decodes its footer and its first rows.
pub fn describe(path: &Path) -> Result<Description> {
    describe_with(path, &stow_in_memory())
}

/// As [`describe`], for a caller that has somewhere to stow pages.
pub fn describe_with(path: &Path, stow: &Stow) -> Result<Description> {
    let _account = Account::open(&SCANS_AND_JOINS, crate::MEMORY_BYTES_MIN);
    let mut checksummer = Checksummer::new();
    let (mut file, mut buffer) = (File::open(path)?, vec![0; 128 << 10]);
    while let count @ 1.. = file.read(&mut buffer)? {
        checksummer.update(&buffer[..count]);
    }
    let sums = checksummer.finish();

    let input = Input::open(Origin::Disk { path, sums: &sums })?;
    let schema = schema::encode(&input.fields).map_err(corrupt)?;
    let groups = input.footer.row_groups();
    let rows: u64 = groups.iter().map(|group| group.num_rows() as u64).sum();
    let stored_bytes = groups.iter().flat_map(|group| group.columns());
    let stored_bytes: f64 = stored_bytes.map(|chunk| chunk.uncompressed_size() as f64).sum();
    let parts_max = input.occupied_groups().len().max(1) as u32;

    let columns: Vec<_> = input.fields.iter().map(Shipped::whole).collect();
    let groups = input.occupied_groups();
    let mut reader = input.read(&columns, groups, stow, 1 << 20, 256 << 10)?;
    let row_bytes = reader.next()?.map_or(0.0, |(batch, _)| {
        let per_row = |bytes: usize, rows: usize| SLOT_BYTES as f64 + bytes as f64 / rows as f64;
        batch.columns.iter().map(|it| per_row(it.values.string_bytes(), it.len())).sum()
    });
    let decoded_bytes = stored_bytes.max(row_bytes * rows as f64) as u64;
    let facts = FileFacts {
        bytes: sums.bytes(),
        rows,
        decoded_bytes,
        parts_max,
        checksum: sums.checksum(),
    };
    Ok(Description { facts, schema, sums })
}

/// An open file whose footer has been read.
pub(crate) struct Input {
    file: Rc<VerifiedFile>,
    footer: ParquetMetaData,
    footer_range: Range<u64>,
    fields: Vec<Field>,
}

impl Input {
    pub fn open(origin: Origin<'_>) -> Result<Input> {
        let file = Rc::new(origin.open()?);
        let trailer_start = file.len().checked_sub(8).ok_or_else(|| corrupt("it is too short"))?;
        let trailer = file.read(trailer_start..file.len())?;
        if trailer.ends_with(b"PARE") {
            return Err(corrupt("it is encrypted"));
        }
        let is_near = matches!(origin, Origin::Disk { .. });
        if !trailer.ends_with(b"PAR1") || (is_near && file.read(0..4)? != b"PAR1") {
            return Err(corrupt("it does not begin and end with the Parquet marker"));
        }
        let footer_start = trailer_start.checked_sub(crate::bits::load(&trailer[..4], 0));
        let footer_start = footer_start.ok_or_else(|| corrupt("its footer is cut short"))?;
        let bytes = file.read(footer_start..trailer_start)?;

        let parse = || {
            let options = ParquetMetaDataOptions::new()
                .with_column_stats_policy(ParquetStatisticsPolicy::SkipAll)
                .with_size_stats_policy(ParquetStatisticsPolicy::SkipAll);
            let footer =
                ParquetMetaDataReader::decode_metadata_with_options(&bytes, Some(&options))?;
            schema::fields_of(footer.file_metadata()).map(|fields| (footer, fields))
        };
        let parsed = crate::guard::guarded(parse).ok_or_else(|| corrupt("a bad footer"))?;
        let (footer, fields) = parsed.map_err(corrupt)?;

        let rows = footer.row_groups().iter().try_fold(0i64, |rows, group| {
            rows.checked_add(group.num_rows()).filter(|_| group.num_rows() >= 0)
        });
        if rows != Some(footer.file_metadata().num_rows()) {
            return Err(corrupt("its row groups do not add up to its row count"));
        }
        Ok(Input { file, footer, footer_range: footer_start..trailer_start, fields })
    }

    /// The row groups of one part.
    pub fn groups(&self, part: Part) -> Vec<usize> {
        assert!(part.index < part.count, "{part:?}");
        let groups = self.occupied_groups();
        let cut = |index: u32| groups.len() * index as usize / part.count as usize;
        groups[cut(part.index)..cut(part.index + 1)].to_vec()
    }

    /// Reads `columns` of `groups`, with about `page_bytes` for pages and `batch_bytes` for a batch.
    pub fn read(
        self,
        columns: &[Shipped],
        groups: Vec<usize>,
        stow: &Stow,
        page_bytes: usize,
        batch_bytes: usize,
    ) -> Result<Reader> {
        let mut plans = Vec::new();
        for column in columns {
            plans.extend(self.plan(column)?.into_iter().map(Rc::new));
        }
        self.file.expect_readers(plans.len());

        let kinds: Vec<_> = plans.iter().map(|plan| plan.shipped.kind()).collect();
        let strings = kinds.iter().filter(|&&kind| kind == Kind::Bytes).count();
        let rows_max =
            (batch_bytes / 2 / (SLOT_BYTES * kinds.len().max(1))).clamp(1, BATCH_ROWS_MAX);
        Ok(Reader {
            footer_bytes: self.footer.memory_size(),
            input: self,
            plans,
            groups: groups.into_iter(),
            leaves: Vec::new(),
            decompressor: Decompressor::default(),
            shelf: Shelf::new(stow.clone(), page_bytes.max(RESERVE_BYTES_MIN)),
            batch: Batch::new(&kinds),
            given: 0..0,
            group_rows: 0,
            rows_max,
            rows_wanted: rows_max,
            column_bytes: (batch_bytes / 2 / strings.max(1)).max(1),
            page_bytes,
        })
    }

    fn occupied_groups(&self) -> Vec<usize> {
        let groups = 0..self.footer.num_row_groups();
        groups.filter(|&group| self.footer.row_group(group).num_rows() > 0).collect()
    }

    fn plan(&self, column: &Shipped) -> Result<Vec<LeafPlan>> {
        let name = column.source.name();
        let unlike = || corrupt(format!("column `{name}` is not as in the rest of its table"));
        let position = self.fields.iter().position(|it| it.name() == name).ok_or_else(unlike)?;
        let field = &self.fields[position];
        let paths = |field: &Field| field.leaves().into_iter().map(|leaf| leaf.path);
        let widest = column.source.unify(field).ok_or_else(unlike)?;
        if !paths(&widest).eq(paths(&column.source)) {
            return Err(unlike());
        }
        let descriptor = self.footer.file_metadata().schema_descr();
        let chunks = 0..descriptor.num_columns();
        let chunks = chunks.filter(|&chunk| descriptor.get_column_root_idx(chunk) == position);
        let plan = |((chunk, normal), shipped): ((usize, Leaf), &Leaf)| {
            let stored =
                Leaf { path: normal.path, ..Leaf::of(descriptor.column(chunk).self_type()) };
            let conversion = Conversion::between(&stored, shipped, column.factor);
            LeafPlan { name: name.to_owned(), chunk, stored, shipped: shipped.clone(), conversion }
        };
        Ok(chunks.zip(field.leaves()).zip(&column.leaves).map(plan).collect())
    }
}

/// Yields the rows of one part of a file, a batch at a time.
pub(crate) struct Reader {
    input: Input,
    footer_bytes: usize,
    plans: Vec<Rc<LeafPlan>>,
    groups: std::vec::IntoIter<usize>,
    leaves: Vec<LeafReader>,
    decompressor: Decompressor,
    shelf: Shelf,
    /// Columns fill by bytes, so some run ahead of the rows that were given out.
    batch: Batch,
    /// The rows of the current row group that were given out last.
    given: Range<usize>,
    group_rows: usize,
    rows_max: usize,
    rows_wanted: usize,
    column_bytes: usize,
    page_bytes: usize,
}

impl Reader {
    /// A batch, and how many of its leading rows are the next of the file.
    pub fn next(&mut self) -> Result<Option<(&Batch, usize)>> {
        self.batch.advance(self.given.len(), 2 * self.column_bytes);
        self.given.start = self.given.end;
        if self.given.end == self.group_rows && !self.open_next_group()? {
            return Ok(None);
        }
        let wanted = self.rows_wanted.min(self.group_rows - self.given.end);
        for (leaf, column) in self.leaves.iter_mut().zip(&mut self.batch.columns) {
            leaf.fill(column, wanted, self.column_bytes, &mut self.decompressor)?;
        }
        let data_bytes = self.batch.columns.iter().map(|column| column.values.data.len());
        if data_bytes.sum::<usize>() > ROW_BYTES_MAX {
            return Err(corrupt(format!("a row is larger than {} MiB", ROW_BYTES_MAX >> 20)));
        }
        let rows = if self.plans.is_empty() { wanted } else { self.batch.rows() };
        if rows == 0 {
            return Err(corrupt("a column has fewer rows than its row group"));
        }
        self.rows_wanted = (2 * rows).max(self.rows_wanted / 2).min(self.rows_max);
        self.given.end += rows;
        Ok(Some((&self.batch, rows)))
    }

    /// What the reader holds between batches, or may come to hold within this row group.
    pub fn memory_bytes(&self) -> usize {
        let leaves: usize = self.leaves.iter().map(LeafReader::memory_bytes).sum();
        let file = self.footer_bytes + self.input.file.memory_bytes();
        file + leaves + Decompressor::MEMORY_BYTES + self.batch.memory_bytes()
    }

    /// What it takes on top of that for a moment, while it loads a page.
    pub fn passing_bytes(&self) -> usize {
        self.leaves.iter().map(LeafReader::passing_bytes).max().unwrap_or(0)
    }

    fn open_next_group(&mut self) -> Result<bool> {
        if !self.leaves.drain(..).all(|leaf| leaf.is_exhausted()) {
            return Err(corrupt("a column has more rows than its row group"));
        }
        let Some(group) = self.groups.next() else { return Ok(false) };
        if let VerifiedFile::Remote(file) = &*self.input.file {
            file.prepare([group].into_iter().chain(self.groups.as_slice().iter().copied()).map(
                |group| {
                    let chunks = self.input.footer.row_group(group).columns();
                    let wanted = self.plans.iter().filter_map(|plan| chunks.get(plan.chunk));
                    wanted.map(|chunk| origin::extent(chunk, file.len())).collect()
                },
            ))?;
        }
        let group = self.input.footer.row_group(group);
        let chunk = |plan: &LeafPlan| {
            group.columns().get(plan.chunk).ok_or_else(|| corrupt("a row group lacks a column"))
        };
        let sizes =
            self.plans.iter().map(|plan| Ok(chunk(plan)?.uncompressed_size().max(1) as f64));
        let sizes = sizes.collect::<Result<Vec<_>>>()?;
        let total: f64 = sizes.iter().sum();
        // A little more memory is well spent if no page must then be decompressed twice.
        let page_bytes = match self.page_bytes as f64 {
            usual if total < usual * WHOLE_GROUP_STRETCH => usual.max(1.01 * total),
            usual => usual,
        };
        for (plan, size) in self.plans.iter().zip(sizes) {
            // Shares by size make every column, if any, pass over its pages equally often.
            let share_bytes = (page_bytes * size / total) as usize;
            let (file, shelf) = (&self.input.file, &self.shelf);
            self.leaves.push(LeafReader::new(plan, file, shelf, chunk(plan)?, share_bytes)?);
        }
        (self.given, self.group_rows) = (0..0, group.num_rows() as usize);
        Ok(true)
    }
}
