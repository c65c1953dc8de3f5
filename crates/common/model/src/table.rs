//! Tables, and the files that they are made of.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::{
    DeleteFiles, Deletes, DeletionVector, JobId, Object, PartitionValues, Record, ResultFile,
    SegmentId, Url, WorkerId,
};

/// One version of a table. For the result of a join, this is its manifest.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Table {
    /// The job that made this version.
    pub job: JobId,
    pub schema: Schema,
    pub files: Vec<TableFile>,
    /// The lists that [`Deletes::Shared`] refers to.
    pub delete_files: Vec<DeleteFiles>,
    /// Present if it was attached as the then latest state of a Delta or Iceberg table.
    pub origin: Option<Origin>,
    /// Files that hold none of its rows: a refreshed table's index and deletion vectors. They are
    /// stored, repaired and deleted like the others, and are in the order of their locations.
    #[serde(default)]
    pub hidden: Vec<TableFile>,
}

/// One version of a Delta or Iceberg table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    pub table: TableIdentity,
    /// Delta's version, or Iceberg's snapshot id, which is 0 if there is no snapshot.
    pub version: u64,
    /// For Delta, a hash of the live files and their deletion vectors. A log that is made again reuses the
    /// version's number, so only this shows that a version is the one that was read.
    #[serde(default)]
    pub files: Option<Checksum>,
    /// For Iceberg, a hash of the name and the branch that were read. Unlike `table`, it stays the same if the
    /// table is moved or made again.
    #[serde(default)]
    pub name: Option<Checksum>,
    /// For Iceberg, a hash of the table's UUID and the branch. It stays the same if the table is moved and
    /// renamed, but a copy has it too.
    #[serde(default)]
    pub uuid: Option<Checksum>,
}

impl Origin {
    /// A version of which nothing else is known, as releases up to c19fc0fc stored every one.
    pub fn bare(table: TableIdentity, version: u64) -> Origin {
        Origin { table, version, files: None, name: None, uuid: None }
    }

    pub fn is_bare(&self) -> bool {
        *self == Origin::bare(self.table, self.version)
    }
}

/// A hash that is the same for every name of a Delta table, or of a branch of an Iceberg table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableIdentity(pub u64);

impl Table {
    /// A table that has no delete files.
    pub fn new(job: JobId, schema: Schema, files: Vec<TableFile>) -> Table {
        Table { job, schema, files, delete_files: Vec::new(), origin: None, hidden: Vec::new() }
    }

    /// The workers that hold any of its files.
    pub fn holders(&self) -> BTreeSet<WorkerId> {
        let mut holds = Vec::new();
        for &WorkerId(holder) in self.files.iter().flat_map(|file| &file.holders) {
            holds.resize(holds.len().max(holder as usize + 1), false);
            holds[holder as usize] = true;
        }
        (0..).map(WorkerId).zip(holds).filter(|it| it.1).map(|it| it.0).collect()
    }

    /// The table that a refresh's record describes. `find` gives a file as some other table has it.
    pub fn of_record<'a>(
        job: JobId,
        schema: Schema,
        record: &Record,
        find: impl Fn(&Location) -> Option<&'a TableFile>,
    ) -> Option<Table> {
        let file = |ResultFile { file, vector }: &ResultFile| {
            let mut file = find(file)?.clone();
            let written_rows = file.stats.rows + file.deleted_rows();
            file.deletes = vector.iter().cloned().map(Deletes::Vector).collect();
            file.stats.rows = written_rows.checked_sub(file.deleted_rows())?;
            Some(file)
        };
        let files = record.result_files().map(file).collect::<Option<_>>()?;
        let vectors = record.result_files().filter_map(|it| Some(&it.vector.as_ref()?.file));
        let hidden = BTreeSet::from_iter(vectors.chain(record.own_files()));
        let hidden = hidden.into_iter().map(|it| find(it).cloned()).collect::<Option<_>>()?;
        Some(Table { hidden, ..Table::new(job, schema, files) })
    }

    /// Its files, and then the hidden ones.
    pub fn all_files(&self) -> impl Iterator<Item = &TableFile> + Clone {
        self.files.iter().chain(&self.hidden)
    }

    /// Its data files, delete files and files of deletion vectors that lie in a store. Some may repeat.
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        let vectors = self.files.iter().filter_map(TableFile::vector).map(|it| &it.file);
        let locations = self.files.iter().map(|it| &it.location).chain(vectors);
        let deletes = self.delete_files.iter().flat_map(|it| &it.files).map(|it| &it.object);
        locations
            .filter_map(|it| if let Location::Object(it) = it { Some(&**it) } else { None })
            .chain(deletes)
    }

    pub fn all_files_mut(&mut self) -> impl Iterator<Item = &mut TableFile> {
        self.files.iter_mut().chain(&mut self.hidden)
    }

    /// The hidden files that hold its deletion vectors.
    pub fn vector_files(&self) -> impl Iterator<Item = &TableFile> {
        let vectors = self.files.iter().filter_map(TableFile::vector);
        let named = BTreeSet::from_iter(vectors.map(|vector| &vector.file));
        self.hidden.iter().filter(move |file| named.contains(&file.location))
    }

    /// The hidden file that has this one's deletion vector, if that is in the workers' stores.
    pub fn vector_file_of(&self, file: &TableFile) -> Option<&TableFile> {
        let location = &file.vector().filter(|vector| vector.file.segment().is_some())?.file;
        self.hidden.get(self.hidden.binary_search_by(|it| it.location.cmp(location)).ok()?)
    }

    /// The files without which it cannot be read. The loss of any other costs only a full join.
    pub fn needed_files(&self) -> impl Iterator<Item = &TableFile> {
        self.files.iter().chain(self.vector_files())
    }

    /// Puts its files, and its hidden ones, in the order of their locations.
    pub fn sort(&mut self) {
        for files in [&mut self.files, &mut self.hidden] {
            files.sort_by(|a, b| a.location.cmp(&b.location));
        }
    }

    /// The deletes of one of its files, in the form that a scan is given.
    pub fn deletes_of(&self, file: &TableFile) -> Vec<Deletes> {
        let (mut own, mut shared) = (Vec::new(), BTreeMap::<u32, Vec<_>>::new());
        for deletes in &file.deletes {
            let &Deletes::Shared { list, files } = deletes else {
                own.push(deletes.clone());
                continue;
            };
            let all = &self.delete_files[list as usize].files;
            shared.entry(list).or_default().extend(files.iter().map(|at| all[at as usize].clone()));
        }
        own.extend(shared.into_iter().map(|(list, files)| {
            Deletes::Files(DeleteFiles { key: self.delete_files[list as usize].key.clone(), files })
        }));
        own
    }

    pub fn bytes(&self) -> u64 {
        self.files.iter().map(|file| file.stats.bytes).sum()
    }

    /// A cautious guess at what a worker holds to look rows up in it, with all its rows and columns.
    pub fn lookup_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.stats.lookup_bytes()).sum()
    }

    pub fn is_in_object_storage(&self) -> bool {
        self.files.first().is_some_and(|file| matches!(file.location, Location::Object(_)))
    }

    pub fn rows(&self) -> u64 {
        self.files.iter().map(|file| file.stats.rows).sum()
    }

    /// Equal for two tables of the same files, wherever their copies lie.
    pub fn digest(&self) -> Checksum {
        // A table is the same whether or not its files were stamped.
        fn version(object: &Object) -> &str {
            object.pinned_etag().filter(|_| !object.is_stamped()).unwrap_or(object.url.as_str())
        }
        let digest = |file: &TableFile| {
            // Digests are stored, and those of objects have never covered a checksum.
            let (version, stats) = match &file.location {
                Location::Object(it) => {
                    (version(it), FileStats { checksum: Checksum(0), ..file.stats })
                }
                _ => ("", file.stats),
            };
            // The deletes of a file only ever grow, so their count tells its versions apart.
            digest_of([(&stats, &file.partition_values)]).0.wrapping_add(file.deleted_rows())
                ^ xxh3_64(version.as_bytes())
        };
        let delete_files = self.delete_files.iter().flat_map(|list| &list.files);
        let delete_files = delete_files.map(|file| xxh3_64(version(&file.object).as_bytes()));
        Checksum(self.files.iter().map(digest).chain(delete_files).fold(0, u64::wrapping_add))
    }
}

/// A hash of these files' contents and partition values, which depends on their order.
pub fn digest_of<'a>(
    files: impl IntoIterator<Item = (&'a FileStats, &'a PartitionValues)>,
) -> Checksum {
    let mut hasher = Xxh3::new();
    for (stats, partition_values) in files {
        hasher.update(
            format!("{} {} {partition_values}\n", stats.bytes, stats.checksum.0).as_bytes(),
        );
    }
    Checksum(hasher.digest())
}

/// A table's schema, encoded as a Parquet file with no rows. It is opaque to the crates that handle
/// no rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Schema(pub Vec<u8>);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableFile {
    pub location: Location,
    pub stats: FileStats,
    /// Columns of the table that are not in the file.
    pub partition_values: PartitionValues,
    /// The file's rows that are not in the table. `stats.rows` does not count them, apart from
    /// those that delete files remove.
    pub deletes: Vec<Deletes>,
    /// The workers that were last known to have a copy.
    pub holders: Vec<WorkerId>,
}

impl TableFile {
    /// How many of its rows are known to be deleted.
    pub fn deleted_rows(&self) -> u64 {
        self.deletes.iter().map(Deletes::rows).sum()
    }

    /// A file in the workers' stores has no other kind of deletes, and at most one vector.
    pub fn vector(&self) -> Option<&DeletionVector> {
        self.deletes
            .iter()
            .find_map(|it| if let Deletes::Vector(it) = it { Some(it) } else { None })
    }

    /// An object that has [no ETag](Object::immutable), and has all its columns and rows.
    pub fn immutable(url: Url, stats: FileStats) -> TableFile {
        TableFile::at(Location::Object(Box::new(Object::immutable(url))), stats)
    }

    /// A file that has all its columns and rows, and no holders.
    pub fn at(location: Location, stats: FileStats) -> TableFile {
        let (partition_values, deletes, holders) = Default::default();
        TableFile { location, stats, partition_values, deletes, holders }
    }
}

/// Where a holder keeps its copy of a file.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Location {
    /// A relative path under the worker's `--input`.
    Input(String),
    /// In the worker's own store: part of a result, or a loaded file.
    Store(SegmentId),
    /// In object storage, where every worker can read it. It has no holders, and only its ETag
    /// and size are verified.
    Object(Box<Object>),
}

impl Location {
    pub fn url(&self) -> Option<&Url> {
        if let Location::Object(object) = self { Some(&object.url) } else { None }
    }

    pub fn segment(&self) -> Option<SegmentId> {
        if let Location::Store(segment) = self { Some(*segment) } else { None }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Location::Input(path) => f.write_str(path),
            Location::Object(object) => object.url.fmt(f),
            Location::Store(segment) => write!(f, "segment {segment}"),
        }
    }
}

/// What planning needs to know about a Parquet file, and the size and checksum by which a copy is
/// verified.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileStats {
    pub bytes: u64,
    pub rows: u64,
    /// An estimate of the rows' size in memory.
    pub decoded_bytes: u64,
    /// The most splits into which the file can be cut without much repeated reading; at least 1.
    /// For a segment in object storage, it is the number of its pieces.
    pub parts_max: u32,
    /// An input in object storage has none. For a Delta or Iceberg table's file, a hash of what the
    /// table says of its addition stands in.
    pub checksum: Checksum,
}

impl FileStats {
    /// See [`Table::lookup_bytes`].
    pub fn lookup_bytes(self) -> u64 {
        const INDEX_BYTES_PER_ROW: u64 = 80;
        2 * self.decoded_bytes + INDEX_BYTES_PER_ROW * self.rows
    }

    /// The most rows, or values over all columns, that a file of this size can plausibly have. A
    /// footer that claims more is corrupt. Even a constant column from a common writer has only a
    /// tenth as many.
    pub fn values_max(bytes: u64) -> u64 {
        bytes.saturating_mul(1 << 16).saturating_add(1 << 28)
    }

    /// The most that the rows of a file of this size are estimated to take in memory.
    pub fn decoded_bytes_max(bytes: u64) -> u64 {
        FileStats::values_max(bytes).saturating_mul(8)
    }
}

/// A hash of every byte of a file.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Checksum(pub u64);

/// The rows of a split: part `index` when its file is cut into `count`. Where the cuts fall
/// depends on the file's footer alone, so every holder finds the same rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Part {
    pub index: u32,
    pub count: u32,
}

impl Part {
    /// A file is cut inside its row groups only into parts that are more than those, and smaller than
    /// this. A planner that has not read the footer takes a row group to have this size.
    pub const WHOLE_GROUPS_BYTES: u64 = 64 << 20;
}
