//! Reads Parquet files as leaves, in bounded memory.
//!
//! The `parquet` crate parses footers. Pages are decoded here, because its readers hold a whole page
//! of every column, and common writers make pages of 100 MB and more.
//!
//! ```text
//!  reader    a batch of every leaf
//!  leaf      one leaf's column, from its levels and values       convert
//!  page      the pages of one column chunk                       header
//!  values    one page's encoding                                 dictionary, hybrid, delta
//!  source    one page's bytes, a share at a time                 shelf
//!  codec     their decompression                                 lz
//!  verified  the file's bytes, checked against its sums          stretch, remote
//! ```

mod codec;
mod convert;
mod delta;
mod describe;
mod dictionary;
mod header;
mod hybrid;
mod leaf;
mod lz;
mod origin;
mod page;
mod reader;
mod remote;
mod shelf;
mod source;
mod statistics;
mod stretch;
mod values;
mod verified;

use std::io;
use std::ops::Range;
use std::rc::Rc;

use lazyjoin_model::Part;
use lazyjoin_predicate::PredicateError;
use parquet::file::metadata::{
    ParquetMetaData, ParquetMetaDataOptions, ParquetMetaDataReader, ParquetStatisticsPolicy,
};

use crate::schema::{self, Field, Leaf};
use crate::shape::Shipped;
pub(crate) use convert::{Conversion, converted, read as read_number};
pub use describe::{Description, describe, describe_remote, describe_with};
use leaf::LeafPlan;
pub use origin::Origin;
pub(crate) use reader::{BATCH_ROWS_MAX, Reader};
pub use remote::Remote;
pub use shelf::{Stow, stow_in_memory};
use verified::VerifiedFile;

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

fn corrupt_scratch() -> FileError {
    FileError::Io(io::Error::new(io::ErrorKind::InvalidData, "scratch is corrupt"))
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

    pub fn group_rows(&self, group: usize) -> u64 {
        self.footer.row_group(group).num_rows() as u64
    }

    /// What all columns take in these row groups, and what `columns` take.
    pub fn stored_bytes(&self, groups: &[usize], columns: &[Shipped]) -> Result<(u64, u64)> {
        let mut wanted = vec![false; self.footer.file_metadata().schema_descr().num_columns()];
        for column in columns {
            self.plan(column)?.iter().for_each(|plan| wanted[plan.chunk] = true);
        }
        let (mut all, mut some) = (0, 0);
        for &group in groups {
            for (chunk, &is_wanted) in self.footer.row_group(group).columns().iter().zip(&wanted) {
                let bytes = u64::try_from(chunk.compressed_size()).map_err(corrupt)?;
                all += bytes.min(self.file.len());
                some += bytes.min(self.file.len()) * u64::from(is_wanted);
            }
        }
        Ok((all, some))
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
