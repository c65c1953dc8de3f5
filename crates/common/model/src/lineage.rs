//! What a version of a table owes to the versions before it, and what a job expects of its table.
//!
//! A version *continues* the one that it replaces if its job keeps rows of that, or has read it. Any other
//! begins the table anew. `journal/lineage.md` has the reasons.

use serde::{Deserialize, Serialize};

use crate::{JobId, NameHash};

/// It is stored with the version's files, in the catalog and in the manifest, so nothing that keeps one loses the other.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// The version that began the table, or last gave it other columns.
    pub origin: JobId,
    /// The earliest version since which no row has changed.
    pub rows_of: JobId,
    /// The quorum's epoch at the commit. With the commit's sequence, it orders commits even if a log has gone back.
    pub quorum_epoch: u64,
    /// The job that began the table, and each that has continued it.
    pub applied: Vec<Applied>,
    /// Whether `applied` has let go of some, so that a job may be in the table without being listed.
    pub has_forgotten: bool,
}

/// As much of a committed job as the answer to its repeat needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Applied {
    pub job: JobId,
    pub name: NameHash,
    pub is_name_generated: bool,
    /// A digest of all that a repeat must share with it.
    pub arguments: u64,
    pub rows: u64,
    pub bytes: u64,
    pub files: u64,
    pub changed_rows: Option<u64>,
}

/// What must be true of a job's table at the commit, for the job to take effect as if it ran alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expectation {
    Nothing,
    /// The job was made for the columns of the table with this [`Lineage::origin`].
    Table(JobId),
    /// The job has read the rows with this [`Lineage::rows_of`].
    Rows(JobId),
}

impl Lineage {
    pub fn begun_by(version: JobId, quorum_epoch: u64) -> Lineage {
        let (origin, rows_of) = (version, version);
        Lineage { origin, rows_of, quorum_epoch, applied: Vec::new(), has_forgotten: false }
    }

    pub fn meets(&self, expectation: Expectation) -> bool {
        match expectation {
            Expectation::Nothing => true,
            Expectation::Table(origin) => self.origin == origin,
            Expectation::Rows(rows_of) => self.rows_of == rows_of,
        }
    }

    /// Whether that version is known to be of this table, with its present columns.
    pub fn has_version(&self, version: JobId) -> bool {
        let jobs = self.applied.iter().rev().map(|it| it.job);
        version == self.origin || jobs.take_while(|&it| it != self.origin).any(|it| it == version)
    }
}
