//! Tells whether two names, or two moments, are of one Delta table.
//!
//! A table is known by its folder. Its id will not do: a copy of the folder has the same, while Spark's
//! `REPLACE TABLE` and a `MERGE` of delta-rs that adds a column give a table another. Every call blocks.

use std::collections::BTreeSet;

use lazyjoin_model::{Origin, StoreKind, TableIdentity, Url};
use xxhash_rust::xxh3::xxh3_64;

use super::log::Log;
use crate::Result;
use crate::formats::without_links;

/// The first bits of every [`identity`]. They spare [`Log::identities_in`] its looks at old versions.
const TAG: u64 = 0xde17;
const HASH_BITS: u32 = 48;

pub(super) fn identity(table: &Url) -> TableIdentity {
    TableIdentity(TAG << HASH_BITS | xxh3_64(place(table).as_bytes()) >> (u64::BITS - HASH_BITS))
}

impl Log {
    /// Tells the table from one that is made again in its folder. Up to release 48ea14f5 it was the
    /// table's identity, so a catalog may still have it as that.
    pub fn incarnation(&self, table: &Url) -> TableIdentity {
        incarnation(self.id(), table)
    }

    /// What the table is known by, in this release and in earlier ones.
    pub fn identities(&self, table: &Url) -> Vec<TableIdentity> {
        vec![identity(table), self.incarnation(table)]
    }

    /// The same, and what an earlier release knew it by at the versions of these `origins`.
    pub fn identities_in(
        &self,
        table: &Url,
        origins: impl IntoIterator<Item = Origin>,
    ) -> Result<Vec<TableIdentity>> {
        let mut known = self.identities(table);
        let in_doubt = origins.into_iter().filter(|it| {
            it.table.0 >> HASH_BITS != TAG
                && !known.contains(&it.table)
                && it.version < self.snapshot.version()
        });
        for version in BTreeSet::from_iter(in_doubt.map(|it| it.version)) {
            known.extend(self.id_at(version)?.map(|id| incarnation(&id, table)));
        }
        Ok(known)
    }
}

fn incarnation(id: &str, table: &Url) -> TableIdentity {
    TableIdentity(xxh3_64(format!("{id} {}", place(table)).as_bytes()))
}

/// A URL without the parts that have several spellings.
fn place(table: &Url) -> String {
    let real = without_links(table);
    let bucket = real.bucket().split('@').next().filter(|_| real.store() != StoreKind::Hdfs);
    format!("{:?} {} {}", real.store(), bucket.unwrap_or_default(), real.key())
}
