//! A table's manifest as workers keep it, in `store/JOB/manifest.json`, so that the catalog can be
//! rebuilt when every coordinator's disk is lost.
//!
//! The file outlives releases. It is JSON that names its format, and each format has types of its
//! own here, but for the job's request. Every format that was ever written stays readable, and the
//! files under `tests/` hold this crate and that request to it. See `docs/development/formats.md`.

mod check;
mod format_1;
mod format_2;

use std::collections::BTreeMap;
use std::sync::Arc;

use lazyjoin_model::{
    Address, Checksum, ClusterId, CommitOrder, JobRequest, Landmark, Lineage, Location, Record,
    Redundancy, SegmentId, Sides, Site, Table, TableFile, Timestamp, WorkerId, WriteMark,
};
use lazyjoin_stored::{StoredError, decode_whole};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

pub use check::ManifestCheck;

/// How many workers are to keep each manifest.
pub const KEEPERS: usize = 3;

#[derive(Clone, Debug, PartialEq)]
pub struct Manifest {
    /// Absent if the version had been dropped or replaced by the time that this was written.
    pub name: Option<String>,
    /// The cluster in whose log `order` counts. Earlier releases did not write it.
    pub cluster: Option<ClusterId>,
    pub order: CommitOrder,
    /// Its holders are positions in `workers`.
    pub table: Table,
    /// The whole roster at the time, with a gap for each id that was free.
    pub workers: Vec<Option<(Address, Site)>>,
    /// Absent for attached files that are not replicated, and in format 1.
    pub redundancy: Option<Redundancy>,
    /// What the job was asked to do. Absent in format 1, and if this release cannot parse the
    /// request that another release wrote. Only a retry with the same `--job-id` needs it.
    pub request: Option<JobRequest>,
    /// For a join, the digests of the tables that it read, by which a retry is checked.
    pub input_digests: Option<Sides<Checksum>>,
    /// Present if a refresh made the table, unless this release cannot parse what another one wrote.
    /// Without it the next refresh joins in full.
    pub record: Option<Arc<Record>>,
    /// The folder of an attach that keeps managed copies. The holders in `table` are then only the files'
    /// owners, since managed copies are found by their names.
    pub replicated_folder: Option<String>,
    /// Those of its owners, which are positions in `workers` too.
    pub landmarks: BTreeMap<WorkerId, Vec<Landmark>>,
    /// Earlier releases did not write it.
    pub lineage: Option<Arc<Lineage>>,
    /// Those of its owners' copies, each with the position of its file.
    pub write_marks: Vec<(u32, WorkerId, WriteMark)>,
    /// Present if it lists only the files that have left the version's table. It overrules that of the whole version.
    pub kept_until: Option<Timestamp>,
    /// Of two manifests of one commit, that with the higher one knows more of the owners.
    pub revision: u32,
}

#[derive(Debug, thiserror::Error)]
pub enum ManifestError {
    #[error("it is in format {0}, which only a later release can read")]
    Format(u32),
    /// Its checksum is right, but it has a field or a variant that this release does not know.
    #[error(transparent)]
    Later(#[from] StoredError),
    #[error("it is damaged: {0}")]
    Damaged(String),
}

impl From<serde_json::Error> for ManifestError {
    fn from(error: serde_json::Error) -> ManifestError {
        ManifestError::Damaged(error.to_string())
    }
}

/// What every format from 2 on has around its contents. Format 1 has none of these fields.
#[derive(Serialize, Deserialize)]
struct Envelope<'a> {
    format: Option<u32>,
    /// Of the text of `manifest`, exactly as it stands in the file.
    xxh3: Option<String>,
    #[serde(borrow)]
    manifest: Option<&'a RawValue>,
}

impl Manifest {
    /// Sorts manifests by their age, as `cluster` sees it. Those of another cluster come first.
    pub fn rank_in(&self, cluster: ClusterId) -> (bool, CommitOrder) {
        (self.cluster.is_none_or(|it| it == cluster), self.order)
    }

    /// The name of one of its files in the workers' stores, if it has copies there.
    pub fn stored_name(&self, file: &TableFile) -> Option<SegmentId> {
        match self.replicated_folder {
            Some(_) => file.location.name_in_store(self.table.job, &file.stats),
            None => file.location.segment(),
        }
    }

    pub fn encode(&self) -> String {
        let contents = serde_json::value::to_raw_value(&format_2::Contents::from(self));
        let contents = contents.expect("every key is a string");
        let xxh3 = Some(digest(&contents));
        let envelope = Envelope { format: Some(self.format()), xxh3, manifest: Some(&contents) };
        serde_json::to_string(&envelope).expect("every key is a string")
    }

    fn format(&self) -> u32 {
        if self.table.hidden.is_empty() { 2 } else { 3 }
    }

    /// Checks the text without building the table. Format 1 has no checksum, so only its syntax
    /// counts.
    pub fn is_intact(bytes: &[u8]) -> bool {
        serde_json::from_slice(bytes).is_ok_and(|envelope| match envelope {
            Envelope { format: None, xxh3: None, manifest: None } => true,
            Envelope { format: Some(_), xxh3: Some(xxh3), manifest: Some(contents) } => {
                digest(contents) == xxh3
            }
            _ => false,
        })
    }

    /// `written_at` is the time of the file, which is all that tells the age of one in format 1.
    pub fn decode(bytes: &[u8], written_at: Timestamp) -> Result<Manifest, ManifestError> {
        let manifest = match serde_json::from_slice(bytes)? {
            Envelope { format: None, .. } => {
                serde_json::from_slice::<format_1::Contents>(bytes)?.into_manifest(written_at)
            }
            Envelope { format: Some(format @ (2 | 3)), xxh3, manifest } => {
                let intact = manifest.filter(|contents| Some(digest(contents)) == xxh3);
                let contents = intact.ok_or_else(|| damaged("it fails its checksum"))?;
                let manifest = Manifest::try_from(decode_whole::<format_2::Contents>(contents)?)?;
                let sound = Some(manifest).filter(|it| it.format() == format);
                sound.ok_or_else(|| damaged("its contents are not of its format"))?
            }
            Envelope { format: Some(later), .. } => return Err(ManifestError::Format(later)),
        };
        let is_foreign = |location: &Location| {
            location.segment().is_some_and(|segment| segment.job != manifest.table.job)
        };
        if manifest.table.all_files().any(|file| is_foreign(&file.location)) {
            return Err(damaged("it names a file of another job"));
        }
        Ok(manifest)
    }
}

fn digest(contents: &RawValue) -> String {
    format!("{:016x}", xxh3_64(contents.get().as_bytes()))
}

fn damaged(reason: &str) -> ManifestError {
    ManifestError::Damaged(reason.into())
}

/// For a worker whose `--machine` is not on record. It corrects this when it next calls.
pub fn default_site(address: &Address) -> Site {
    Site { machine: address.host().into(), rack: None, ..Site::default() }
}
