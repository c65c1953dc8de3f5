//! The two tables as they are now, and what proves one of their files unchanged.

use std::hash::{Hash, Hasher};

use lazyjoin_model::{
    Checksum, Classes, FileIdentity, JoinSpec, Location, Side, Sides, StoreKind, Table, TableFile,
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

    pub(crate) fn is_proved(&self, side: Side) -> bool {
        are_proved(self.tables[side], self.all(side))
    }

    /// See [`Record::lookups`](lazyjoin_model::Record::lookups). It is `None` unless all are proved.
    pub(crate) fn lookup_digests(&self) -> Option<Vec<Checksum>> {
        let digest = |&table: &&Table| {
            let mut files = Vec::from_iter(table.files.iter().map(|file| identity(table, file)));
            files.sort_unstable();
            are_proved(table, table.files.iter()).then(|| Checksum(hash(&(files, &table.schema))))
        };
        self.lookups.iter().map(digest).collect()
    }

    /// Equal only if the same rows of the side take part in the join, provided that it [is proved](Self::is_proved).
    pub(crate) fn digest(&self, side: Side) -> Checksum {
        let mut files = Vec::from_iter(self.files[side].iter().map(|&it| self.identity(side, it)));
        files.sort_unstable();
        Checksum(hash(&(files, &self.spec.predicates[side])))
    }
}

/// A file on the workers' disks is known by the checksum that its scans verify, whatever its name. An
/// object is known by its name and the ETag on which its reads are conditional, or what its table says
/// of its addition.
fn identity(table: &Table, file: &TableFile) -> FileIdentity {
    let object = if let Location::Object(it) = &file.location { Some(it) } else { None };
    let bytes = (file.stats.bytes, file.stats.checksum, object);
    FileIdentity(hash(&(bytes, &file.partition_values, table.deletes_of(file))))
}

/// Whether equal identities mean equal rows. In a file system an ETag is only a time and a size, so
/// there it takes a table format that never writes a name twice.
fn are_proved<'a>(table: &Table, mut files: impl Iterator<Item = &'a TableFile>) -> bool {
    let is_weak = |file: &TableFile| {
        matches!(&file.location, Location::Object(it) if !it.is_immutable()
            && matches!(it.url.store(), StoreKind::SharedFolder | StoreKind::Hdfs))
    };
    table.origin.is_some() || !files.any(is_weak)
}

fn hash(value: &impl Hash) -> u64 {
    let mut hasher = Xxh3::new();
    value.hash(&mut hasher);
    hasher.finish()
}
