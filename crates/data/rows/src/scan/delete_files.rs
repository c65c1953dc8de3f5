//! Finds the rows of a split that Iceberg's delete files remove, as a bitmap of their positions.
//!
//! Delete files are read into a [`DeleteSet`], which is then applied to the split. If the set fills
//! its memory first, it is applied and emptied, and reading goes on. So equality deletes of any size
//! cost time, which is one pass over the split's key columns for each filling, and never more
//! memory. The bitmap does not depend on how they were divided.

use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;

use lazyjoin_model::{Deletes, Schema, Url};
use parquet::basic::Type as Storage;
use parquet::schema::types::Type;
use roaring::RoaringTreemap;

use super::split_reader::SplitReader;
use super::{BATCH_DIVISOR, MEMORY_BYTES_MAX, Split};
use crate::ExecContext;
use crate::column::distinct::Numbering;
use crate::column::hash::row_hashes;
use crate::column::{Batch, Column};
use crate::input::{FileError, Input, Origin, Reader, Remote, Result, corrupt};
use crate::oversized::{OversizedScope, SCANS_AND_JOINS};
use crate::resolved::Shipped;
use crate::schema::{self, Field, Leaf};

/// The memory budget is divided by these to give the shares of the set, and of the pages of each of
/// the two files that are open while it is applied. A hash table doubles as it grows, so the set
/// can briefly take twice its share.
const SET_DIVISOR: usize = 4;
const PAGES_DIVISOR: usize = 8;
/// About what a set spends on one data file's entry, and on one position before it is compressed.
const PATH_ENTRY_BYTES: usize = 128;
const POSITION_BYTES: usize = 4;

/// The search for the deleted rows of one split, among delete files of one kind.
pub struct DeleteSearch<'a> {
    url: &'a Url,
    split: Split<'a>,
    context: ExecContext<'a>,
    /// The columns that are read from each delete file.
    columns: Vec<Shipped>,
    set: DeleteSet,
    /// Whether `set` has everything that was added since [`DeleteSearch::apply_added`].
    is_whole: bool,
    deleted: RoaringTreemap,
}

/// The contents of some delete files. It does not depend on the split, so it can serve others.
pub struct DeleteSet(Contents);

enum Contents {
    /// By the URL of the data file.
    Positions { by_file: HashMap<Url, RoaringTreemap>, bytes: usize },
    /// The distinct rows of the key's columns, and a hash table of their numbers.
    Keys { rows: Batch, numbering: Numbering },
}

/// Says which of the two files cannot be read.
#[derive(Debug)]
pub enum DeleteError {
    DataFile(FileError),
    DeleteFile(FileError),
}

impl<'a> DeleteSearch<'a> {
    /// `url` is that of the split's file, and `key` is as in [`lazyjoin_model::DeleteFiles`].
    pub fn new(
        url: &'a Url,
        split: Split<'a>,
        key: Option<&Schema>,
        context: ExecContext<'a>,
    ) -> Result<DeleteSearch<'a>> {
        let fields = key.map(schema::decode).transpose().map_err(corrupt)?;
        let columns =
            Vec::from_iter(fields.unwrap_or_else(position_fields).iter().map(Shipped::whole));
        let set = DeleteSet(match key {
            None => Contents::Positions { by_file: HashMap::new(), bytes: 0 },
            Some(_) => {
                let kinds = columns.iter().flat_map(|it| &it.leaves).map(Leaf::kind);
                let rows = Batch::new(&Vec::from_iter(kinds));
                Contents::Keys { rows, numbering: Numbering::with_capacity(0) }
            }
        });
        let memory_bytes = context.memory_bytes.min(MEMORY_BYTES_MAX);
        let (split, context) =
            (Split { deletes: &[], ..split }, ExecContext { memory_bytes, ..context });
        let deleted = RoaringTreemap::new();
        Ok(DeleteSearch { url, split, context, columns, set, is_whole: true, deleted })
    }

    /// Reads a delete file. Call [`DeleteSearch::apply_added`] after the last one.
    pub fn add(&mut self, file: &Rc<dyn Remote>) -> Result<(), DeleteError> {
        let _oversized = OversizedScope::open(&SCANS_AND_JOINS, self.context.memory_bytes);
        let mut reader = self.open(file).map_err(DeleteError::DeleteFile)?;
        while let Some((batch, rows)) = reader.next().map_err(DeleteError::DeleteFile)? {
            if self.context.is_cancelled() {
                return Err(DeleteError::DataFile(FileError::Cancelled));
            }
            self.set.insert(batch, rows).map_err(DeleteError::DeleteFile)?;
            if self.set.memory_bytes() > self.context.memory_bytes / SET_DIVISOR {
                let full = self.set.take();
                self.mark(&full).map_err(DeleteError::DataFile)?;
                self.is_whole = false;
            }
        }
        Ok(())
    }

    /// Applies the files that were added since the last call. Returns their contents, if those
    /// fitted in memory all at once.
    pub fn apply_added(&mut self) -> Result<Option<DeleteSet>> {
        let set = self.set.take();
        self.apply(&set)?;
        Ok(std::mem::replace(&mut self.is_whole, true).then_some(set))
    }

    /// Applies what a search with the same key has read earlier.
    pub fn apply(&mut self, set: &DeleteSet) -> Result<()> {
        let _oversized = OversizedScope::open(&SCANS_AND_JOINS, self.context.memory_bytes);
        self.mark(set)
    }

    pub fn into_bitmap(self) -> Deletes {
        let mut bytes = Vec::with_capacity(self.deleted.serialized_size());
        self.deleted.serialize_into(&mut bytes).expect("writing to memory does not fail");
        Deletes::Bitmap { rows: self.deleted.len(), bytes }
    }

    fn open(&self, file: &Rc<dyn Remote>) -> Result<Reader> {
        let input = Input::open(Origin::Remote(file))?;
        if let Some(column) = self.columns.iter().find(|it| !input.has(&it.source)) {
            return Err(corrupt(format!("it lacks the column `{}`", column.source.name())));
        }
        let groups = input.non_empty_groups();
        let (page_bytes, batch_bytes) = self.reader_bytes();
        Reader::new(input, &self.columns, groups, self.split.page_spiller, page_bytes, batch_bytes)
    }

    fn mark(&mut self, set: &DeleteSet) -> Result<()> {
        let (keys, numbering) = match &set.0 {
            Contents::Positions { by_file, .. } => {
                by_file.get(self.url).into_iter().for_each(|positions| self.deleted |= positions);
                return Ok(());
            }
            Contents::Keys { numbering, .. } if numbering.len() == 0 => return Ok(()),
            Contents::Keys { rows, numbering } => (rows, numbering),
        };
        let ((page_bytes, batch_bytes), cancelled) = (self.reader_bytes(), self.context.cancelled);
        let mut reader =
            SplitReader::open(None, self.split, &self.columns, page_bytes, batch_bytes, cancelled)?;
        let mut position = reader.first_row;
        while let Some((batch, rows)) = reader.next()? {
            if self.context.is_cancelled() {
                return Err(FileError::Cancelled);
            }
            for (row, hash) in row_hashes(&batch.columns, 0..rows).into_iter().enumerate() {
                if numbering.find(hash, |key| are_equal(keys, key, batch, row)).is_some() {
                    self.deleted.insert(position + row as u64);
                }
            }
            position += rows as u64;
        }
        Ok(())
    }

    /// A reader's memory for pages, and for a batch.
    fn reader_bytes(&self) -> (usize, usize) {
        let memory_bytes = self.context.memory_bytes;
        (memory_bytes / PAGES_DIVISOR, (memory_bytes / BATCH_DIVISOR).min(2 << 20))
    }
}

impl DeleteSet {
    pub fn memory_bytes(&self) -> usize {
        match &self.0 {
            Contents::Positions { bytes, .. } => *bytes,
            Contents::Keys { rows, numbering } => rows.memory_bytes() + numbering.memory_bytes(),
        }
    }

    /// Leaves an empty set of the same kind.
    fn take(&mut self) -> DeleteSet {
        let empty = match &self.0 {
            Contents::Positions { .. } => Contents::Positions { by_file: HashMap::new(), bytes: 0 },
            Contents::Keys { rows, .. } => {
                let columns = rows.columns.iter().map(|it| Column::new(it.values.kind)).collect();
                Contents::Keys { rows: Batch { columns }, numbering: Numbering::with_capacity(0) }
            }
        };
        DeleteSet(std::mem::replace(&mut self.0, empty))
    }

    fn insert(&mut self, batch: &Batch, count: usize) -> Result<()> {
        match &mut self.0 {
            Contents::Keys { rows, numbering } => {
                for (row, hash) in row_hashes(&batch.columns, 0..count).into_iter().enumerate() {
                    let (_, is_new) =
                        numbering.number(hash, |key| are_equal(rows, key, batch, row));
                    if is_new {
                        let pairs = rows.columns.iter_mut().zip(&batch.columns);
                        pairs.for_each(|(kept, read)| kept.push_from(read, row));
                    }
                }
            }
            Contents::Positions { by_file, bytes } => {
                if batch.columns.iter().any(|column| column.nulls[..count].contains(&true)) {
                    return Err(corrupt("it has a null path or position"));
                }
                let (paths, mut positions) =
                    (&batch.columns[0].values, &batch.columns[1].values.words[..]);
                let is_same = |&a: &u64, &b: &u64| a == b || paths.equal(a, paths, b);
                for run in paths.words[..count].chunk_by(is_same) {
                    let own =
                        positions.split_off(..run.len()).expect("the columns are equally long");
                    // What is not a URL cannot be the path of a file that is being read.
                    let path = String::from_utf8_lossy(paths.bytes(run[0]));
                    let Ok(url) = Url::in_metadata(&path) else { continue };
                    let known = by_file.entry(url).or_insert_with(|| {
                        *bytes += PATH_ENTRY_BYTES + path.len();
                        RoaringTreemap::new()
                    });
                    known.extend(own);
                    *bytes += POSITION_BYTES * own.len();
                }
            }
        }
        Ok(())
    }
}

/// Null equals null here, and a null's word is always zero.
fn are_equal(a: &Batch, a_row: usize, b: &Batch, b_row: usize) -> bool {
    a.columns.iter().zip(&b.columns).all(|(a, b)| {
        a.nulls[a_row] == b.nulls[b_row]
            && a.values.equal(a.values.words[a_row], &b.values, b.values.words[b_row])
    })
}

/// The columns of a file of position deletes.
fn position_fields() -> Vec<Field> {
    let field = |(name, storage)| {
        let node = Type::primitive_type_builder(name, storage).build();
        Field::of(Arc::new(node.expect("the type is valid")))
    };
    [("file_path", Storage::BYTE_ARRAY), ("pos", Storage::INT64)].map(field).into()
}
