//! Tells whether two names, or two moments, are of one Delta table.
//!
//! A table is known by its folder. Its id will not do: a copy of the folder has the same, while Spark's
//! `REPLACE TABLE` and a `MERGE` of delta-rs that adds a column give a table another. A version is known by its
//! live files, since a log that is made again, or restored, gives its number to other rows.

use std::collections::BTreeSet;

use lazyjoin_model::{Checksum, Origin, TableIdentity, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::TableWrite;
use xxhash_rust::xxh3::xxh3_64;

use super::log::{Add, Log};
use super::opened::Opened;
use crate::Result;
use crate::output::{origins_in, place, read_version, seen_origins};

/// The first bits of every [`identity`]. They spare [`Log::identities_in`] its looks at old versions.
const TAG: u64 = 0xde17;
const HASH_BITS: u32 = 48;

/// It blocks.
pub(super) fn identity(table: &Url) -> TableIdentity {
    TableIdentity(TAG << HASH_BITS | xxh3_64(place(table).as_bytes()) >> (u64::BITS - HASH_BITS))
}

/// What a job that writes a table has read of that table.
pub(super) enum Seen {
    Nothing,
    Version(u64),
    /// An input came from this folder, and the log does not show which rows it has.
    Unknown {
        version: u64,
    },
}

/// Adds a live file to the [`Origin::files`] of its version. The order of the files does not matter.
pub(super) fn count_file(Checksum(sum): &mut Checksum, Add { file, deletion_vector, .. }: &Add) {
    let vector = deletion_vector.as_ref().map(|it| (&it.path_or_inline_dv, it.offset.unwrap_or(1)));
    let vector = vector.map(|(name, offset)| format!("{name} {offset}")).unwrap_or_default();
    *sum = sum.wrapping_add(xxh3_64(format!("{} {} {vector}", file.path, file.size).as_bytes()));
}

impl Opened<'_> {
    /// It must be open at the table's latest version.
    pub async fn seen(&self) -> Result<Seen> {
        let Some(latest) = self.version.filter(|_| !seen_origins(self.write).is_empty()) else {
            return Ok(Seen::Nothing);
        };
        let own = self.read(|write, log| log.expect("it has a version").own_inputs(write)).await?;
        let (mut shown, mut unknown) = (Vec::new(), None);
        for (version, files) in own {
            let has_them =
                async |at| Result::Ok(files.is_some() && self.files_at(at).await? == files);
            if version <= latest && has_them(version).await? {
                shown.push(version);
            } else if version != latest && has_them(latest).await? {
                shown.push(latest);
            } else {
                unknown = Some(version);
            }
        }
        Ok(match (read_version(shown, latest), unknown) {
            (read, Some(version)) if read != Some(latest) => Seen::Unknown { version },
            (read, _) => read.map_or(Seen::Nothing, Seen::Version),
        })
    }

    /// The [`Origin::files`] of a version, if the log still has that.
    async fn files_at(&self, version: u64) -> Result<Option<Checksum>> {
        let count = |_: &_, log: Option<&Log>| {
            let mut sum = Checksum::default();
            log.expect("it has a version").visit_adds(false, |add| {
                count_file(&mut sum, &add);
                Ok(())
            })?;
            Ok(Some(sum))
        };
        if self.version == Some(version) {
            return self.read(count).await;
        }
        match Opened::at(self.bucket, self.write, Some(version)).read(count).await {
            Err(Fault::Unreadable(_)) => Ok(None),
            outcome => outcome,
        }
    }
}

/// These block.
impl Log {
    /// The version and the files of each input that has come from this table's folder.
    fn own_inputs(&self, write: &TableWrite) -> Result<BTreeSet<(u64, Option<Checksum>)>> {
        let seen = seen_origins(write);
        let known = self.identities_in(&write.table, seen.clone())?;
        let mut bare = origins_in(write, &write.table);
        // Such an identity names its folder. If that is another, the input is a shallow clone.
        bare.retain(|it| it.is_bare() && it.table.0 >> HASH_BITS != TAG);
        let own = seen.into_iter().filter(|it| known.contains(&it.table) || bare.contains(it));
        Ok(own.map(|it| (it.version, it.files)).collect())
    }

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
