//! The rows of a lookup's table, in the order of its files, with a hash table of their keys.

use std::fmt;
use std::hash::{BuildHasher, RandomState};

use lazyjoin_model::Side;

use super::ResolvedLookup;
use crate::column::dictionary::CodeMap;
use crate::column::{Batch, Column};
use crate::input::FileError;
use crate::join::{BuildKeys, Groups};
use crate::oversized::{OversizedScope, SCANS_AND_JOINS};
use crate::scan::SplitReader;
use crate::{Content, ExecContext, Split};

/// Keeps row numbers and the offsets of strings within 32 bits.
const BYTES_MAX: usize = 2 << 30;
/// A row's group, and its entry in [`Groups`].
const GROUPING_BYTES: usize = 8;
const DICTIONARY_BYTES_MAX: usize = 256 << 10;

pub(super) struct LookupTable {
    /// Its last row has only nulls, and is the partner of the rows that match nothing.
    pub rows: Batch,
    /// For each column, without that row.
    pub has_nulls: Vec<bool>,
    pub keys: BuildKeys,
    pub groups: Groups,
    pub memory_bytes: usize,
}

/// A lookup's table while it is being read.
pub struct LookupRows<'a> {
    lookup: &'a ResolvedLookup,
    rows: Batch,
    keys: BuildKeys,
    groups: Vec<u32>,
    bytes_max: usize,
}

impl<'a> LookupRows<'a> {
    pub fn new(lookup: &'a ResolvedLookup, bytes_max: usize) -> LookupRows<'a> {
        let rows = Batch::new(lookup.join.kinds(Side::Right, Content::Rows));
        let keys = BuildKeys::new(&lookup.join, Side::Right, RandomState::new().hash_one(()), 4096);
        LookupRows { lookup, rows, keys, groups: Vec::new(), bytes_max: bytes_max.min(BYTES_MAX) }
    }

    /// Returns whether the rows have fitted. If not, the table is of no use.
    pub fn add(&mut self, file: Split<'_>, context: ExecContext<'_>) -> Result<bool, FileError> {
        let _oversized = OversizedScope::open(&SCANS_AND_JOINS, context.memory_bytes);
        let (join, bytes) = (&self.lookup.join, context.memory_bytes);
        let (condition, columns) = (join.condition(Side::Right), join.shipped(Side::Right));
        let (page_bytes, batch_bytes) = (bytes / 3, (bytes / 24).min(2 << 20));
        let mut reader = SplitReader::open(
            condition,
            file,
            columns,
            page_bytes,
            batch_bytes,
            context.cancelled,
        )?;
        while let Some((batch, rows)) = reader.next()? {
            if context.is_cancelled() {
                return Err(FileError::Cancelled);
            }
            self.groups.extend(self.keys.insert(batch, 0..rows));
            let all = Vec::from_iter(0..rows as u32);
            for (ours, theirs) in self.rows.columns.iter_mut().zip(&batch.columns) {
                ours.extend_from(theirs, &all, &mut CodeMap::default());
            }
            reader.release();
            if self.memory_bytes() > self.bytes_max {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn finish(self) {
        let memory_bytes = self.memory_bytes();
        let LookupRows { lookup, mut rows, keys, groups, bytes_max } = self;
        // The writer takes a coded string without looking at its bytes.
        for column in &mut rows.columns {
            if memory_bytes + column.values.memory_bytes() <= bytes_max
                && let Some(coded) = column.with_own_dictionary(DICTIONARY_BYTES_MAX)
            {
                *column = coded;
            }
        }
        let has_nulls = rows.columns.iter().map(Column::has_nulls).collect();
        rows.reserve(1);
        rows.columns.iter_mut().for_each(Column::push_null);
        let groups = Groups::of(groups, keys.groups());
        lookup.table.get_or_init(|| LookupTable { rows, has_nulls, keys, groups, memory_bytes });
    }

    fn memory_bytes(&self) -> usize {
        self.rows.memory_bytes()
            + self.keys.memory_bytes()
            + GROUPING_BYTES * self.groups.capacity()
    }
}

impl fmt::Debug for LookupTable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} rows", self.rows.rows() - 1)
    }
}
