//! What a refreshed table remembers of the join that made it, so that the next refresh can join only
//! what has changed. `journal/refresh.md` has the algebra.

use serde::{Deserialize, Serialize};

use crate::{
    Checksum, ClassMap, Contents, DeletionVector, JobId, JoinRequest, JoinSpec, Location,
    RowChecksum, Side, Sides,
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
    /// For each lookup among the steps, a hash of its table's [`FileIdentity`]s.
    #[serde(default)]
    pub lookups: Vec<Checksum>,
    /// There are none unless a recent refresh had more dirty classes than a worker can hold.
    #[serde(default)]
    pub maps: Vec<ClassMap>,
    /// One for each lookup.
    #[serde(default)]
    pub lookup_indexes: Vec<LookupIndex>,
}

/// As [`Record::index`], of the table of a lookup.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LookupIndex {
    pub schema: Checksum,
    pub files: Vec<Location>,
    pub sum: u64,
}

/// Some files of the big table, and the result's files that hold their rows and no others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Group {
    pub inputs: Vec<FileIdentity>,
    pub files: Files,
    /// One for each of the `inputs`.
    #[serde(default)]
    pub contents: Vec<Contents>,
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
    #[error(
        "the table's record, one of its files, or one that this refresh had made, is missing or damaged"
    )]
    Damaged,
    #[error("another release of lazyjoin made the table")]
    OtherRelease,
    #[error("another writer has changed the table")]
    ResultChanged,
    #[error("the table does not allow deletion vectors or delete files")]
    NoVectors,
    #[error("a plain folder cannot be changed in one commit; use a Delta or Iceberg table")]
    PlainFolder,
    #[error("the join's keys, kind or columns have changed")]
    QueryChanged,
    #[error("the columns of the {0} table have changed")]
    SchemaChanged(Side),
    #[error("the small table has grown to twice the size of the big one")]
    Outgrown,
    #[error(
        "at most times and sizes are known of the {0} table's files, which proves none unchanged"
    )]
    Unproved(Side),
    #[error("too much of the big table is new, or in groups of files whose rows have changed")]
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
    /// Only earlier releases say so.
    #[error("a table that rows are looked up in has changed, or cannot be proved unchanged")]
    LookupChanged,
    #[error("HDFS tells only times and sizes, which proves no file of the result unchanged")]
    ResultUnproved,
    #[error(
        "the table was made by another statement or with other lookups, as after a lookup that proved too large"
    )]
    OtherPlan,
    #[error("the table's own columns, partitioning or rules have changed")]
    LayoutChanged,
    #[error("the filter on the big table has changed")]
    FilterChanged,
    #[error("the small table has grown to over 16 times its rows")]
    ManyMoreKeys,
    #[error("the big table's files have too many changed keys for the workers' memory")]
    LongLists,
    /// These have the lookup's position among those of the steps.
    #[error("the columns of a lookup's table have changed")]
    LookupSchemaChanged(u32),
    #[error("too many rows of a lookup's table have changed")]
    MostOfLookup(u32),
    #[error(
        "a table that rows are looked up in has changed, and the rows that use it cannot be found: its key must be an uncast column of the small table that is compared by `=`, or one of the big table that the result has unaltered"
    )]
    UsersUnknown(u32),
    #[error(
        "rows of a lookup's table have changed on a night whose changed keys fit in no worker's memory"
    )]
    LookupAmongManyKeys(u32),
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

impl Reason {
    /// Its sentence, with the name of the input that it is about.
    pub fn with_table(self, join: &JoinRequest, big: Side) -> String {
        use Reason::*;
        let table = match self {
            SchemaChanged(side) | Unproved(side) => Some(&join.tables[side]),
            MostFiles | KeysLost | FilterChanged | LongLists => Some(&join.tables[big]),
            MostKeys | Outgrown | ManyMoreKeys => Some(&join.tables[big.other()]),
            LookupSchemaChanged(nth)
            | MostOfLookup(nth)
            | UsersUnknown(nth)
            | LookupAmongManyKeys(nth) => {
                let lookup = join.spec.steps.lookups().nth(nth as usize);
                lookup.and_then(|it| join.query.lookups.get(it.table as usize))
            }
            _ => None,
        };
        table.map_or(self.to_string(), |name| format!("{self} (`{name}`)"))
    }
}

impl Files {
    /// Takes over those of another group, which becomes a part of its own.
    pub fn absorb(&mut self, other: Files) {
        let Files { files, live, largest_batch, joined_rows, may_be_uneven } = other;
        self.files.extend(files);
        self.live += live;
        self.largest_batch = self.largest_batch.max(largest_batch);
        self.joined_rows += joined_rows;
        self.may_be_uneven |= may_be_uneven;
    }

    /// Whether its live rows have each of the group's rows of the big table exactly once.
    pub fn is_one_to_one(&self) -> bool {
        self.live.rows == self.joined_rows && !self.may_be_uneven
    }
}

impl Classes {
    /// Those of the keys of the lookup at this position, which must not follow from those of equal join keys.
    pub fn of_lookup(self, nth: u32) -> Classes {
        let salt = (u64::from(nth) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Classes { seed: self.seed ^ salt, ..self }
    }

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

    /// The files of the indexes and of the maps, which only a refresh reads.
    pub fn own_files(&self) -> impl Iterator<Item = &Location> {
        self.indexes().chain(self.maps.iter().flat_map(|map| &map.files).map(|(it, _)| it))
    }

    /// The files of the small table's index, and of the lookups'.
    pub fn indexes(&self) -> impl Iterator<Item = &Location> {
        self.index.iter().chain(self.lookup_indexes.iter().flat_map(|it| &it.files))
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
        let of_lookups = self.lookup_indexes.iter_mut().flat_map(|it| &mut it.files);
        named.chain(&mut self.index).chain(of_lookups).chain(of_maps)
    }
}
