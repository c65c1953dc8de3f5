//! Works out which delete files apply to each data file, by the rules of Iceberg's specification.
//!
//! | Kind            | Applies to a data file that                                          |
//! |-----------------|----------------------------------------------------------------------|
//! | deletion vector | it names, and is no newer. Position deletes are then ignored.        |
//! | position        | it names, or else is in its partition, and is no newer               |
//! | equality        | is in its partition, or anywhere if it has none, and is strictly older |
//!
//! "Newer" compares data sequence numbers, and a partition is that of one spec. A delete file is also
//! left out if its statistics show that it cannot match.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use iceberg::metadata_columns::RESERVED_FIELD_ID_DELETE_FILE_PATH as PATH_FIELD_ID;
use iceberg::spec::{
    DataContentType, DataFile, DataFileFormat, Literal, ManifestEntry, NestedField, NestedFieldRef,
    PartitionSpec, PrimitiveLiteral, PrimitiveType, Schema, Struct, StructType, Type,
};
use lazyjoin_model::{DeleteFile, DeleteFiles, Deletes, DeletionVector, Location, Object, Span};

use super::columns::Columns;
use super::input::check_format;
use super::metadata::Metadata;
use super::ranges::{Column, Range};
use super::{unreadable, unsupported, url};
use crate::{Buckets, Result};

/// A scan's order names every delete file that applies to it, so there must be a limit.
const DELETE_FILES_PER_FILE_MAX: usize = 20_000;
/// What the index takes for one delete file, besides its paths.
const DELETE_FILE_BYTES: usize = 300;

/// Add every delete file first, and then ask about each data file.
pub(super) struct DeleteIndex<'a> {
    buckets: &'a Buckets,
    metadata: &'a Metadata,
    /// The schema that the table is read by.
    schema: &'a Schema,
    columns: &'a Columns,
    /// By the path of their data files.
    vectors: HashMap<String, (i64, DeletionVector)>,
    files: HashMap<Scope, Vec<Candidate>>,
    /// One list for position deletes, and one for each set of equality columns. A list gains a file
    /// only when that first applies to a data file.
    lists: Vec<DeleteFiles>,
    /// The index of each list, and its columns, by their field ids.
    keys: BTreeMap<Vec<i32>, u32>,
    key_columns: Vec<Vec<Column>>,
    /// About what all of this takes, with the lists once they are in a message.
    memory_bytes: usize,
}

/// The data files that a delete file may apply to.
#[derive(PartialEq, Eq, Hash)]
enum Scope {
    File(String),
    /// The crate's literals make -0.0 equal to 0.0, but those are two partitions.
    Partition {
        spec: i32,
        values: Struct,
        negative_zeros: Vec<bool>,
    },
    Table,
}

impl Scope {
    fn partition(file: &DataFile, spec: &PartitionSpec) -> Scope {
        let is_negative_zero = |value: Option<&Literal>| match value {
            Some(Literal::Primitive(PrimitiveLiteral::Float(it))) => it.0.to_bits() == 1 << 31,
            Some(Literal::Primitive(PrimitiveLiteral::Double(it))) => it.0.to_bits() == 1 << 63,
            _ => false,
        };
        let values = file.partition().clone();
        let negative_zeros = values.iter().map(is_negative_zero).collect();
        Scope::Partition { spec: spec.spec_id(), values, negative_zeros }
    }
}

struct Candidate {
    file: DeleteFile,
    /// The greatest sequence number of a data file that it applies to.
    newest: i64,
    /// Of each of its equality columns, or else of the paths that it names.
    ranges: Vec<Range>,
    list: u32,
    /// Where it is in that list, once it is there.
    position: Option<u32>,
}

impl<'a> DeleteIndex<'a> {
    pub fn new(
        buckets: &'a Buckets,
        metadata: &'a Metadata,
        schema: &'a Schema,
        columns: &'a Columns,
    ) -> DeleteIndex<'a> {
        let (vectors, files, lists, keys, key_columns, memory_bytes) = Default::default();
        DeleteIndex {
            buckets,
            metadata,
            schema,
            columns,
            vectors,
            files,
            lists,
            keys,
            key_columns,
            memory_bytes,
        }
    }

    /// The columns whose statistics [`DeleteIndex::deletes_of`] can use.
    pub fn data_file_columns(&self) -> impl Iterator<Item = &Column> {
        self.key_columns.iter().flatten()
    }

    pub fn add(&mut self, entry: &ManifestEntry, spec: &PartitionSpec) -> Result<()> {
        let (file, sequence_number) =
            (entry.data_file(), entry.sequence_number.unwrap_or_default());
        let is_equality = file.content_type() == DataContentType::EqualityDeletes;
        let is_vector = file.file_format() == DataFileFormat::Puffin && !is_equality;
        let (copies, ranges) =
            (if is_vector { 2 } else { 4 }, file.equality_ids().map_or(0, |it| it.len()));
        self.memory_bytes +=
            DELETE_FILE_BYTES + copies * file.file_path().len() + ranges * size_of::<Range>();
        if self.memory_bytes > 5 * lazyjoin_rows::list_bytes_max() / 2 {
            return Err(unreadable(
                "the list of its delete files needs more memory than --memory allows; compact the table",
            ));
        }
        if is_vector {
            return self.add_vector(file, sequence_number);
        }
        check_format(file)?;
        let partition = Scope::partition(file, spec);
        let (list, scope, newest, ranges);
        if is_equality {
            let ids = file.equality_ids().filter(|ids| !ids.is_empty());
            list =
                self.list(ids.ok_or_else(|| unreadable("an equality delete has no columns"))?)?;
            scope = if spec.is_unpartitioned() { Scope::Table } else { partition };
            let columns = self.key_columns[list as usize].iter();
            (newest, ranges) = (
                sequence_number - 1,
                columns.map(|it| stated_range(it, entry, self.metadata)).collect(),
            );
        } else {
            let path = Column { id: PATH_FIELD_ID, kind: PrimitiveType::String, is_nested: false };
            let paths = stated_range(&path, entry, self.metadata);
            scope = sole_path(file).map_or(partition, Scope::File);
            let is_for_one_file = matches!(scope, Scope::File(_));
            (list, newest) = (self.list(Vec::new())?, sequence_number);
            ranges = Vec::from_iter((!is_for_one_file).then_some(paths));
        }
        let object = Object::immutable(self.buckets.bind(&url(file.file_path())?));
        let file = DeleteFile { object, bytes: file.file_size_in_bytes() };
        self.files.entry(scope).or_insert_with(|| Vec::with_capacity(1)).push(Candidate {
            file,
            newest,
            ranges,
            list,
            position: None,
        });
        Ok(())
    }

    pub fn deletes_of(
        &mut self,
        entry: &ManifestEntry,
        spec: &PartitionSpec,
    ) -> Result<Vec<Deletes>> {
        if self.vectors.is_empty() && self.files.is_empty() {
            return Ok(Vec::new());
        }
        let (file, sequence_number) =
            (entry.data_file(), entry.sequence_number.unwrap_or_default());
        let vector =
            self.vectors.remove(file.file_path()).filter(|(newest, _)| sequence_number <= *newest);
        let path = Range::exactly(Some(&Literal::string(file.file_path())));
        let ranges =
            self.key_columns.iter().zip(&self.lists).map(|(columns, list)| match list.key {
                Some(_) => {
                    Vec::from_iter(columns.iter().map(|it| it.range_in(entry, spec, self.metadata)))
                }
                None => vec![path.clone()],
            });
        let (ranges, mut applying) = (Vec::from_iter(ranges), Vec::new());
        let partition = Scope::partition(file, spec);
        for scope in [Scope::Table, partition, Scope::File(file.file_path().into())] {
            for candidate in self.files.get_mut(&scope).into_iter().flatten() {
                let DeleteFiles { key, files } = &mut self.lists[candidate.list as usize];
                let mut pairs = candidate.ranges.iter().zip(&ranges[candidate.list as usize]);
                if sequence_number <= candidate.newest
                    && (key.is_some() || vector.is_none())
                    && pairs.all(|(deleted, stored)| deleted.may_overlap(stored))
                {
                    let position = *candidate.position.get_or_insert_with(|| {
                        files.push(candidate.file.clone());
                        files.len() as u32 - 1
                    });
                    applying.push((candidate.list, position));
                }
            }
        }
        if applying.len() > DELETE_FILES_PER_FILE_MAX {
            let (count, path) = (applying.len(), file.file_path());
            return Err(unsupported(format!("{count} delete files for `{path}` (compact it)")));
        }
        applying.sort_unstable();
        let runs = applying.chunk_by(|a, b| (a.0, a.1 + 1) == *b).map(|run| {
            let (list, start) = run[0];
            Deletes::Shared { list, files: Span::new(start, start + run.len() as u32) }
        });
        Ok(runs.chain(vector.map(|(_, vector)| Deletes::Vector(vector))).collect())
    }

    /// The lists that the results of [`DeleteIndex::deletes_of`] refer to.
    pub fn into_lists(self) -> Vec<DeleteFiles> {
        self.lists
    }

    fn add_vector(&mut self, file: &DataFile, sequence_number: i64) -> Result<()> {
        if file.key_metadata().is_some() {
            return Err(unsupported("encryption"));
        }
        let (path, file_bytes) = (file.file_path(), file.file_size_in_bytes());
        let size = |it: Option<i64>| u64::try_from(it?).ok();
        let place = size(file.content_offset()).zip(size(file.content_size_in_bytes()));
        let place = place.filter(|(offset, bytes)| offset + bytes <= file_bytes);
        let ((offset, bytes), data_file) =
            place.zip(file.referenced_data_file()).ok_or_else(|| {
                unreadable(format!("the entry of a deletion vector in `{path}` is malformed"))
            })?;
        let (rows, file) = (
            file.record_count(),
            Location::Object(Box::new(Object::immutable(self.buckets.bind(&url(path)?)))),
        );
        let vector = DeletionVector { rows, file, file_bytes, offset, bytes };
        match self.vectors.insert(data_file.clone(), (sequence_number, vector)) {
            Some(_) => Err(unreadable(format!("`{data_file}` has two deletion vectors"))),
            None => Ok(()),
        }
    }

    /// The index of the list for these equality columns, or for position deletes if there are none.
    fn list(&mut self, mut ids: Vec<i32>) -> Result<u32> {
        ids.sort_unstable();
        if let Some(&list) = self.keys.get(&ids) {
            return Ok(list);
        }
        let (mut fields, mut columns) = (Vec::new(), Vec::new());
        for &id in &ids {
            // A delete still applies after its column has been dropped.
            let mut schemas = [self.schema]
                .into_iter()
                .chain(self.metadata.schemas().into_iter().map(|it| &**it));
            let field =
                schemas.find_map(|it| it.as_struct().fields().iter().find_map(|it| only(it, id)));
            let mut field = field.ok_or_else(|| {
                unreadable(format!("an equality delete has the unknown column {id}"))
            })?;
            // Partition values are found by name, and another column may have taken an old one's. And
            // two members of one struct need different names.
            if field.id != id || self.schema.field_by_id(id).is_none() {
                field.name = format!("{} (field {id})", field.name);
            }
            columns.extend(self.metadata.primitive_type(id).map(|kind| Column {
                id,
                kind,
                is_nested: field.id != id,
            }));
            fields.push(Arc::new(field));
        }
        let key = (!ids.is_empty()).then(|| self.columns.declare(&fields)).transpose()?;
        self.lists.push(DeleteFiles { key, files: Vec::new() });
        self.key_columns.push(columns);
        Ok(*self.keys.entry(ids).or_insert(self.lists.len() as u32 - 1))
    }
}

/// From the statistics alone, since a delete file's partition says nothing of the paths that it names,
/// and has been matched already.
fn stated_range(column: &Column, entry: &ManifestEntry, metadata: &Metadata) -> Range {
    column.range_in(entry, &PartitionSpec::unpartition_spec(), metadata)
}

/// The one data file that position deletes name, if they state it, or if their bounds are equal and were
/// not cut to a prefix.
pub(super) fn sole_path(file: &DataFile) -> Option<String> {
    if let Some(path) = file.referenced_data_file() {
        return Some(path);
    }
    let [lower, upper] =
        [file.lower_bounds(), file.upper_bounds()].map(|it| it.get(&PATH_FIELD_ID));
    match lower.filter(|_| lower == upper)?.literal() {
        PrimitiveLiteral::String(path) if path.ends_with(".parquet") => Some(path.clone()),
        _ => None,
    }
}

/// The field with only the members that lead to the primitive field `id`, if that is in it.
fn only(field: &NestedFieldRef, id: i32) -> Option<NestedField> {
    match &*field.field_type {
        Type::Primitive(_) if field.id == id => Some(NestedField::clone(field)),
        Type::Struct(members) => {
            let member = members.fields().iter().find_map(|it| only(it, id))?;
            let members = Type::Struct(StructType::new(vec![Arc::new(member)]));
            Some(NestedField { field_type: members.into(), ..NestedField::clone(field) })
        }
        _ => None,
    }
}
