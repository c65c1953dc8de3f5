//! A version's [lineage](model::Lineage), as its manifest has it.

use lazyjoin_model::{self as model, JobId};
use serde::{Deserialize, Serialize};

use super::{bytes_of, hexadecimal, number};
use crate::{ManifestError, damaged};

#[derive(Serialize, Deserialize)]
pub(super) struct Lineage {
    origin: String,
    rows_of: String,
    quorum_epoch: String,
    applied: Vec<Applied>,
    has_forgotten: bool,
}

#[derive(Serialize, Deserialize)]
struct Applied {
    version: String,
    /// The hash of its name without the number of its try, and that number.
    name: (String, u32),
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_name_generated: bool,
    arguments: String,
    /// Rows, bytes and files.
    wrote: [u64; 3],
    #[serde(default, skip_serializing_if = "Option::is_none")]
    changed_rows: Option<u64>,
}

impl From<&model::Lineage> for Lineage {
    fn from(lineage: &model::Lineage) -> Lineage {
        let &model::Lineage { origin, rows_of, quorum_epoch, ref applied, has_forgotten } = lineage;
        Lineage {
            origin: origin.to_string(),
            rows_of: rows_of.to_string(),
            quorum_epoch: format!("{quorum_epoch:x}"),
            applied: applied.iter().map(Applied::from).collect(),
            has_forgotten,
        }
    }
}

impl Lineage {
    pub fn into_model(self) -> Result<model::Lineage, ManifestError> {
        Ok(model::Lineage {
            origin: JobId(number(&self.origin)?),
            rows_of: JobId(number(&self.rows_of)?),
            quorum_epoch: number(&self.quorum_epoch)?,
            applied: self.applied.into_iter().map(Applied::into_model).collect::<Result<_, _>>()?,
            has_forgotten: self.has_forgotten,
        })
    }
}

impl From<&model::Applied> for Applied {
    fn from(applied: &model::Applied) -> Applied {
        let model::Applied {
            job,
            name: (task, number),
            is_name_generated,
            arguments,
            rows,
            bytes,
            files,
            changed_rows,
        } = *applied;
        Applied {
            version: job.to_string(),
            name: (hexadecimal(&task), number),
            is_name_generated,
            arguments: format!("{arguments:016x}"),
            wrote: [rows, bytes, files],
            changed_rows,
        }
    }
}

impl Applied {
    fn into_model(self) -> Result<model::Applied, ManifestError> {
        let task =
            bytes_of(&self.name.0)?.try_into().map_err(|_| damaged("a hash is cut short"))?;
        let [rows, bytes, files] = self.wrote;
        Ok(model::Applied {
            job: JobId(number(&self.version)?),
            name: (task, self.name.1),
            is_name_generated: self.is_name_generated,
            arguments: number(&self.arguments)?,
            rows,
            bytes,
            files,
            changed_rows: self.changed_rows,
        })
    }
}
