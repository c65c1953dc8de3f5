//! The two tables as they are now, and what proves one of their files unchanged.

use std::hash::{Hash, Hasher};

use lazyjoin_model::{
    Checksum, Classes, Contents, Deletes, FileIdentity, JoinSpec, Location, PartitionValues, Side,
    Sides, Table, TableFile,
};
use xxhash_rust::xxh3::Xxh3;

/// With so many more bits than it takes to number the small table's rows, one clean key in 512 shares
/// its class with another key.
const SPARE_CLASS_BITS: u32 = 9;
/// A small table may grow a thousand times before its index is worth a thought.
const CLASS_BITS_MIN: u32 = 28;

pub struct Inputs<'a> {
    pub spec: &'a JoinSpec,
    pub tables: Sides<&'a Table>,
    /// The positions of the files that may have rows for the join, in order.
    pub files: Sides<Vec<u32>>,
    pub lookups: Vec<&'a Table>,
    /// For each lookup among the steps, the side whose rows show which of its keys they use, if one does.
    /// That depends on which side is the big one.
    pub lookup_users: Sides<Vec<Option<Side>>>,
    /// A full refresh hashes keys with this from then on.
    pub seed: u64,
    /// See [`JoinRequest::is_refreshable_in_part`](lazyjoin_model::JoinRequest::is_refreshable_in_part).
    pub is_refreshable_in_part: bool,
}

impl Inputs<'_> {
    pub(crate) fn file(&self, side: Side, position: u32) -> &TableFile {
        &self.tables[side].files[position as usize]
    }

    fn all(&self, side: Side) -> impl Iterator<Item = &TableFile> {
        self.files[side].iter().map(move |&position| self.file(side, position))
    }

    pub(crate) fn bytes(&self, side: Side) -> u64 {
        self.all(side).map(|file| file.stats.bytes).sum()
    }

    /// The bytes of the files at these positions.
    pub(crate) fn bytes_of(&self, side: Side, files: impl IntoIterator<Item = u32>) -> u64 {
        files.into_iter().map(|it| self.file(side, it).stats.bytes).sum()
    }

    /// The share of the side's bytes that those are.
    pub(crate) fn share(&self, side: Side, files: impl IntoIterator<Item = u32>) -> f64 {
        self.bytes_of(side, files) as f64 / self.bytes(side).max(1) as f64
    }

    pub(crate) fn rows(&self, side: Side) -> u64 {
        self.all(side).map(|file| file.stats.rows).sum()
    }

    /// The side that is dearer to read again.
    pub(crate) fn big(&self) -> Side {
        if self.bytes(Side::Left) < self.bytes(Side::Right) { Side::Right } else { Side::Left }
    }

    pub(crate) fn classes(&self, small: Side) -> Classes {
        let bits = u64::BITS - self.rows(small).leading_zeros() + SPARE_CLASS_BITS - 1;
        Classes { seed: self.seed, bits: bits.clamp(CLASS_BITS_MIN, 63) as u8 }
    }

    pub(crate) fn schemas(&self) -> Sides<Checksum> {
        self.tables.map(|table| Checksum(hash(&table.schema)))
    }

    pub(crate) fn identity(&self, side: Side, position: u32) -> FileIdentity {
        identity(self.tables[side], self.file(side, position))
    }

    /// It has no print.
    pub(crate) fn contents(&self, side: Side, position: u32) -> Contents {
        let TableFile { partition_values: values, stats, .. } = self.file(side, position);
        let partition =
            if values == PartitionValues::NONE { 0 } else { (hash(values) as u32).max(1) };
        Contents { partition, rows: stats.rows, print: None }
    }

    pub(crate) fn is_proved(&self, side: Side) -> bool {
        self.all(side).all(|file| is_proved(self.tables[side], file))
    }

    /// The table of the lookup at this position among those of the steps.
    pub(crate) fn lookup(&self, nth: u32) -> &Table {
        self.lookup_tables().nth(nth as usize).expect("the steps have it")
    }

    fn lookup_tables(&self) -> impl Iterator<Item = &Table> {
        self.spec.steps.lookups().map(|it| self.lookups[it.table as usize])
    }

    pub(crate) fn lookup_schemas(&self) -> impl Iterator<Item = Checksum> {
        self.lookup_tables().map(|table| Checksum(hash(&table.schema)))
    }

    /// See [`Record::lookups`](lazyjoin_model::Record::lookups).
    pub(crate) fn lookup_digests(&self) -> impl Iterator<Item = Checksum> {
        self.lookup_tables().map(|table| {
            let mut files = Vec::from_iter(table.files.iter().map(|file| identity(table, file)));
            files.sort_unstable();
            Checksum(hash(&files))
        })
    }

    pub(crate) fn is_lookup_proved(&self, nth: u32) -> bool {
        let table = self.lookup(nth);
        table.files.iter().all(|file| is_proved(table, file))
    }

    /// Equal only if the same rows of the side take part in the join, provided that it [is proved](Self::is_proved).
    pub(crate) fn digest(&self, side: Side) -> Checksum {
        let mut files = Vec::from_iter(self.files[side].iter().map(|&it| self.identity(side, it)));
        files.sort_unstable();
        Checksum(hash(&(files, &self.spec.predicates[side])))
    }
}

/// A file on the workers' disks is known by the checksum that its scans verify, whatever its name. An
/// object is known by its name and its ETag or stamp, and so are the files that hold its deletes.
fn identity(table: &Table, file: &TableFile) -> FileIdentity {
    let object = if let Location::Object(it) = &file.location { Some(it) } else { None };
    let bytes = (file.stats.bytes, file.stats.checksum, object);
    FileIdentity(hash(&(bytes, &file.partition_values, table.deletes_of(file))))
}

/// It leaves out the deletion vector, since a map has a result's dead rows too.
pub(crate) fn identity_of_result(file: &TableFile) -> FileIdentity {
    let object = if let Location::Object(it) = &file.location { Some(it) } else { None };
    FileIdentity(hash(&("result", file.stats.bytes, file.stats.checksum, object)))
}

/// Whether a file of the same identity has the same rows.
fn is_proved(table: &Table, file: &TableFile) -> bool {
    let is_known = |location: &Location| match location {
        Location::Object(object) => object.identifies_bytes(),
        Location::Input(_) | Location::Store(_) => true,
    };
    let are_known = |deletes: &Deletes| match deletes {
        Deletes::Vector(vector) => is_known(&vector.file),
        Deletes::Files(list) => list.files.iter().all(|it| it.object.identifies_bytes()),
        Deletes::Bitmap { .. } => true,
        Deletes::Shared { .. } => unreachable!("the table has resolved it"),
    };
    is_known(&file.location) && table.deletes_of(file).iter().all(are_known)
}

fn hash(value: &impl Hash) -> u64 {
    let mut hasher = Xxh3::new();
    value.hash(&mut hasher);
    hasher.finish()
}
