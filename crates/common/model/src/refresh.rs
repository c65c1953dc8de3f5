//! What a refreshed table remembers of the join that made it, so that the next refresh can join only
//! what has changed. `journal/refresh.md` has the algebra.

use serde::{Deserialize, Serialize};

use crate::{
    Checksum, ClassMap, DeletionVector, JobId, JoinSpec, Location, RowChecksum, Side, Sides,
};

/// It is stored with the version of the table that it describes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    /// Another release joins in full, so no hash or meaning here is frozen.
    pub release: String,
    pub spec: JoinSpec,
    pub schemas: Sides<Checksum>,
    pub big: Side,
    pub classes: Classes,
    /// A hash of the small table's [`FileIdentity`]s.
    pub small: Checksum,
    /// Hidden files of (class, digest), in which the rows of one class add up.
    pub index: Vec<Location>,
    /// For each of those, the top 32 bits of the class in the middle of its range.
    #[serde(default)]
    pub index_middles: Vec<u32>,
    /// The wrapping sum of all its digests.
    pub index_sum: u64,
    /// Oldest first.
    pub groups: Vec<Group>,
    /// The rows that the small side emits alone.
    pub lone: Files,
    /// A hash of the [`FileIdentity`]s of each table that rows were looked up in.
    #[serde(default)]
    pub lookups: Vec<Checksum>,
    /// There are none unless a recent refresh had more dirty classes than a worker can hold.
    #[serde(default)]
    pub maps: Vec<ClassMap>,
}

/// Some files of the big table, and the result's files that hold their rows and no others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Group {
    pub inputs: Vec<FileIdentity>,
    pub files: Files,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Files {
    pub files: Vec<ResultFile>,
    /// The rows that are not struck, and the sum of their classes.
    pub live: RowChecksum,
    /// The most rows that one refresh has added, and their bytes. They show what a row need take.
    #[serde(default)]
    pub largest_batch: (u64, u64),
    /// How many rows of the big table have been joined into it. Those that can match nothing may be left out.
    #[serde(default)]
    pub joined_rows: u64,
    /// Whether it may have one of those twice, and lack another.
    #[serde(default)]
    pub may_be_uneven: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ResultFile {
    pub file: Location,
    /// All the rows that refreshes have struck from it.
    pub vector: Option<DeletionVector>,
}

/// A hash of all that decides an input file's rows: its bytes, its partition values and its deletes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileIdentity(pub u64);

/// A key's *class* is the top `bits` of its hash with this seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Classes {
    pub seed: u64,
    pub bits: u8,
}

/// What a refresh commits.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Change {
    /// The table's whole new state.
    pub record: Record,
    /// Whether it builds on the version that the refresh began from, and so conflicts with any other change.
    pub is_incremental: bool,
}

/// Why a refresh joins in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Reason {
    #[error("the table does not exist yet")]
    NoTable,
    #[error("no refresh made the table")]
    NoRecord,
    #[error("the table's record, or one of its files, is missing or damaged")]
    Damaged,
    #[error("another release of lazyjoin made the table")]
    OtherRelease,
    #[error("another writer has changed the table, or its layout differs")]
    ResultChanged,
    #[error("the table does not allow deletion vectors or delete files")]
    NoVectors,
    #[error("a plain folder cannot be changed in one commit; use a Delta or Iceberg table")]
    PlainFolder,
    #[error("the join's keys, kind, columns or filter on the big table have changed")]
    QueryChanged,
    #[error("the columns of the {0} table have changed")]
    SchemaChanged(Side),
    #[error("the small table has become the larger one, or has grown 16 times")]
    Outgrown,
    #[error(
        "at most times and sizes are known of the {0} table's files, which proves none unchanged"
    )]
    Unproved(Side),
    #[error("most of the big table is new, or in partitions that have lost or changed a file")]
    MostFiles,
    #[error("too many keys have changed in the small table")]
    MostKeys,
    #[error("the table has too many small parts")]
    Fragmented,
    #[error(
        "the big table has lost rows, and a semi or anti join, or a filter after the join, does not keep their keys"
    )]
    KeysLost,
    #[error("the table's rows or index do not add up to its record")]
    Mismatch,
    #[error("only one join with filters, computed columns and lookups can be refreshed in part")]
    Query,
    #[error("a table that rows are looked up in has changed, or cannot be proved unchanged")]
    LookupChanged,
    #[error("HDFS tells only times and sizes, which proves no file of the result unchanged")]
    ResultUnproved,
    #[error(
        "the table was made by another statement or with other lookups, as after a lookup that proved too large"
    )]
    OtherPlan,
}

/// What a refresh did, or is expected to do.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Refreshed {
    pub kind: RefreshKind,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum RefreshKind {
    Full,
    Incremental,
    /// This version of the table was right already, so nothing was written.
    Unchanged(JobId),
    /// It wrote a version, in full or not. Only clients say so, of a job whose summary is lost.
    #[serde(skip)]
    Written,
}

impl Files {
    /// Whether its live rows have each of the group's rows of the big table exactly once.
    pub fn is_one_to_one(&self) -> bool {
        self.live.rows == self.joined_rows && !self.may_be_uneven
    }
}

impl Classes {
    /// The least hash of that class. It decides which partition of a tally has the class.
    #[inline]
    pub fn hash_of(self, class: u64) -> u64 {
        class << (64 - self.bits.clamp(1, 64))
    }
}

impl Record {
    /// That of a query which is always run in full has no keys, groups or classes, and only lists its files.
    pub fn has_classes(&self) -> bool {
        !self.spec.on.is_empty()
    }

    /// Each group's files, and then the lone rows'.
    pub fn parts(&self) -> impl Iterator<Item = &Files> {
        self.groups.iter().map(|group| &group.files).chain([&self.lone])
    }

    pub fn result_files(&self) -> impl Iterator<Item = &ResultFile> {
        self.parts().flat_map(|part| &part.files)
    }

    pub fn result_files_mut(&mut self) -> impl Iterator<Item = &mut ResultFile> {
        let parts = self.groups.iter_mut().map(|group| &mut group.files).chain([&mut self.lone]);
        parts.flat_map(|part| &mut part.files)
    }

    /// The files of the index and of the maps, which only a refresh reads.
    pub fn own_files(&self) -> impl Iterator<Item = &Location> {
        self.index.iter().chain(self.maps.iter().flat_map(|map| &map.files).map(|(it, _)| it))
    }

    /// Every file that it names.
    pub fn locations(&self) -> impl Iterator<Item = &Location> {
        let vectors = self.result_files().filter_map(|it| Some(&it.vector.as_ref()?.file));
        self.result_files().map(|it| &it.file).chain(vectors).chain(self.own_files())
    }

    /// Every place where it names a file.
    pub fn locations_mut(&mut self) -> impl Iterator<Item = &mut Location> {
        let parts = self.groups.iter_mut().map(|group| &mut group.files).chain([&mut self.lone]);
        let named =
            parts.flat_map(|part| &mut part.files).flat_map(|ResultFile { file, vector }| {
                std::iter::once(file).chain(vector.as_mut().map(|vector| &mut vector.file))
            });
        let of_maps = self.maps.iter_mut().flat_map(|map| &mut map.files).map(|(it, _)| it);
        named.chain(&mut self.index).chain(of_maps)
    }
}
