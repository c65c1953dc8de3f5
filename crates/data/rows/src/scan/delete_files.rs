//! Finds the rows of a split that Iceberg's delete files remove, as a bitmap of their positions.
//!
//! Delete files are read into a [`DeleteSet`], which is then applied to the split. If the set fills
//! its memory first, it is applied and emptied, and reading goes on. So equality deletes of any size
//! cost time, which is one pass over the split's key columns for each filling, and never more
//! memory. The bitmap does not depend on how they were divided.
//!
//! A set of keys remembers which file had each, so it also serves a split to which only some of its files apply.

use std::collections::HashMap;
use std::ops::Range;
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
    /// The numbers of the files that `set` has whole. They count from the last [`DeleteSearch::apply_added`].
    whole: Range<usize>,
    deleted: RoaringTreemap,
}

/// The contents of some delete files. It does not depend on the split, so it can serve others.
pub struct DeleteSet(Contents);

enum Contents {
    /// By the URL of the data file.
    Positions { by_file: HashMap<Url, RoaringTreemap>, bytes: usize },
    /// The distinct rows of the key's columns, and a hash table of their numbers.
    Keys { rows: Batch, numbering: Numbering, mentions: Mentions },
}

/// Which files have each key, as a list that begins at the last one that was read.
#[derive(Default)]
struct Mentions {
    /// For each key, its last place in `chain`.
    last: Vec<u32>,
    /// A file's number, and the place of the key's mention before that. A first mention has its own place.
    chain: Vec<(u32, u32)>,
}

/// Some of the files of a set.
pub struct ChosenDeletes {
    pub set: Arc<DeleteSet>,
    /// Whether each file applies, by its number. It may end after the last one that does.
    pub applies: Vec<bool>,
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
                Contents::no_keys(Batch::new(&Vec::from_iter(kinds)))
            }
        });
        let memory_bytes = context.memory_bytes.min(MEMORY_BYTES_MAX);
        let (split, context) =
            (Split { deletes: &[], ..split }, ExecContext { memory_bytes, ..context });
        let deleted = RoaringTreemap::new();
        Ok(DeleteSearch { url, split, context, columns, set, whole: 0..0, deleted })
    }

    /// Reads a delete file. Call [`DeleteSearch::apply_added`] after the last one. A set that fills up is applied,
    /// and then given to `keep`, with the numbers of the files that it has whole.
    pub fn add(
        &mut self,
        file: &Rc<dyn Remote>,
        keep: impl Fn(DeleteSet, Range<usize>),
    ) -> Result<(), DeleteError> {
        let number = self.whole.end;
        let _oversized = OversizedScope::open(&SCANS_AND_JOINS, self.context.memory_bytes);
        let mut reader = self.open(file).map_err(DeleteError::DeleteFile)?;
        while let Some((batch, rows)) = reader.next().map_err(DeleteError::DeleteFile)? {
            if self.context.is_cancelled() {
                return Err(DeleteError::DataFile(FileError::Cancelled));
            }
            self.set.insert(number as u32, batch, rows).map_err(DeleteError::DeleteFile)?;
            if self.set.memory_bytes() > self.context.memory_bytes / SET_DIVISOR {
                let full = self.set.take();
                self.mark(&[(&full, None)]).map_err(DeleteError::DataFile)?;
                keep(full, std::mem::replace(&mut self.whole, number + 1..number + 1));
            }
        }
        self.whole.end = number + 1;
        Ok(())
    }

    /// Applies the files that were added since the last call, and in the same pass what searches with the same
    /// key have read `earlier`. Returns the last set, and the numbers of the files that it has whole.
    pub fn apply_added(&mut self, earlier: &[ChosenDeletes]) -> Result<(DeleteSet, Range<usize>)> {
        let _oversized = OversizedScope::open(&SCANS_AND_JOINS, self.context.memory_bytes);
        let set = self.set.take();
        let earlier = earlier.iter().map(|it| (&*it.set, Some(&it.applies[..])));
        self.mark(&Vec::from_iter(earlier.chain([(&set, None)])))?;
        Ok((set, std::mem::take(&mut self.whole)))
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

    /// Each set comes with the files of it that apply, or `None` if all do. A set of positions has only one.
    fn mark(&mut self, sets: &[(&DeleteSet, Option<&[bool]>)]) -> Result<()> {
        let mut of_keys = Vec::new();
        for &(set, applies) in sets {
            match &set.0 {
                Contents::Positions { by_file, .. } => {
                    by_file.get(self.url).into_iter().for_each(|it| self.deleted |= it)
                }
                Contents::Keys { numbering, .. } if numbering.len() == 0 => {}
                Contents::Keys { rows, numbering, mentions } => {
                    of_keys.push((rows, numbering, mentions, applies))
                }
            }
        }
        if of_keys.is_empty() {
            return Ok(());
        }
        let ((page_bytes, batch_bytes), cancelled) = (self.reader_bytes(), self.context.cancelled);
        let mut reader =
            SplitReader::open(None, self.split, &self.columns, page_bytes, batch_bytes, cancelled)?;
        let mut position = reader.first_row;
        while let Some((batch, rows)) = reader.next()? {
            if self.context.is_cancelled() {
                return Err(FileError::Cancelled);
            }
            for (row, hash) in row_hashes(&batch.columns, 0..rows).into_iter().enumerate() {
                if of_keys.iter().any(|(keys, numbering, mentions, applies)| {
                    let found = numbering.find(hash, |key| are_equal(keys, key, batch, row));
                    found.is_some_and(|key| applies.is_none_or(|it| mentions.any(key, it)))
                }) {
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

impl Contents {
    fn no_keys(rows: Batch) -> Contents {
        let (numbering, mentions) = (Numbering::with_capacity(0), Mentions::default());
        Contents::Keys { rows, numbering, mentions }
    }
}

impl Mentions {
    /// Keys are numbered in the order of their first mentions, and files are added one after another.
    fn add(&mut self, key: u32, file: u32) {
        let place = self.chain.len() as u32;
        match self.last.get_mut(key as usize) {
            Some(&mut last) if self.chain[last as usize].0 == file => {}
            Some(last) => self.chain.push((file, std::mem::replace(last, place))),
            None => {
                self.last.push(place);
                self.chain.push((file, place));
            }
        }
    }

    fn any(&self, key: u32, applies: &[bool]) -> bool {
        let before = |&place: &u32| Some(self.chain[place as usize].1).filter(|&it| it != place);
        std::iter::successors(Some(self.last[key as usize]), before)
            .any(|place| applies.get(self.chain[place as usize].0 as usize) == Some(&true))
    }

    fn memory_bytes(&self) -> usize {
        self.last.capacity() * size_of::<u32>() + self.chain.capacity() * size_of::<(u32, u32)>()
    }
}

impl DeleteSet {
    pub fn memory_bytes(&self) -> usize {
        match &self.0 {
            Contents::Positions { bytes, .. } => *bytes,
            Contents::Keys { rows, numbering, mentions } => {
                rows.memory_bytes() + numbering.memory_bytes() + mentions.memory_bytes()
            }
        }
    }

    /// Leaves an empty set of the same kind.
    fn take(&mut self) -> DeleteSet {
        let empty = match &self.0 {
            Contents::Positions { .. } => Contents::Positions { by_file: HashMap::new(), bytes: 0 },
            Contents::Keys { rows, .. } => {
                let columns = rows.columns.iter().map(|it| Column::new(it.values.kind)).collect();
                Contents::no_keys(Batch { columns })
            }
        };
        DeleteSet(std::mem::replace(&mut self.0, empty))
    }

    fn insert(&mut self, file: u32, batch: &Batch, count: usize) -> Result<()> {
        match &mut self.0 {
            Contents::Keys { rows, numbering, mentions } => {
                for (row, hash) in row_hashes(&batch.columns, 0..count).into_iter().enumerate() {
                    let (key, is_new) =
                        numbering.number(hash, |key| are_equal(rows, key, batch, row));
                    mentions.add(key, file);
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
