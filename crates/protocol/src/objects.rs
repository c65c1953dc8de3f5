//! What a leader asks workers to do in S3. Coordinators have no credentials, and never go there.
//!
//! Any worker can run any errand, and several may run the same one at once.

use std::sync::Arc;

use lazyjoin_model::{FileFacts, Intent, JobId, Leftovers, Object, Schema, Url};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Errand {
    /// Lists the Parquet objects of a folder, or the live ones of a Delta table.
    List(Url),
    /// Reads the footers of these objects, which have these sizes.
    Describe(Vec<(Object, u64)>),
    /// Checks that the job could publish into this table, and lists the segments that it has there.
    Inspect {
        job: JobId,
        table: Url,
    },
    /// Makes the one write that publishes a job's result, unless that version exists.
    Publish(Arc<Publication>),
    Tidy(Leftovers),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Finding {
    Listed(Vec<(Object, u64)>),
    /// The distinct schemas, and for each object in order, its facts and the position of its schema.
    Described(Vec<Schema>, Vec<(FileFacts, u32)>),
    /// The write that would come next, and the serial and size of each of the job's segments.
    Inspected(Intent, Vec<(u64, u64)>),
    /// The version exists, and this job wrote it.
    Published,
    /// The version exists, and another writer wrote it.
    Forestalled,
    Tidied,
}

/// All that goes into one version of a Delta table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Publication {
    pub job: JobId,
    pub job_name: String,
    pub table: Url,
    pub intent: Intent,
    pub schema: Schema,
    /// Each with its serial.
    pub segments: Vec<(u64, FileFacts)>,
}
