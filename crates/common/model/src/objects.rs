//! Files and tables that lie in object storage, which here includes HDFS and a file system that all
//! workers share. Nothing here is secret: credentials never leave their worker.

use serde::{Deserialize, Serialize};

use crate::Url;

pub const JOB_FOLDER_PREFIX: &str = "lazyjoin-";
/// In the folder of a job whose caller commits its files.
pub const FILE_LIST_NAME: &str = "_files.json";
pub const DELTA_LOG_FOLDER: &str = "_delta_log";
/// Readers, vacuums and the removal of orphan files all skip a name that begins so.
pub const HIDDEN_FOLDER: &str = "_lazyjoin";
/// In a job's folder, it has what no table will name.
pub const STAGING_FOLDER: &str = "_staging";
pub const HIDDEN_FILE_PREFIX: &str = "hidden-";

/// One version of one object. Every read is conditional on the ETag, so all readers see the same
/// bytes or fail.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Object {
    pub url: Url,
    /// In a file system it is made of the file's time and size.
    pub etag: String,
}

impl Object {
    /// A file of a table whose format promises never to write a name twice, as Iceberg does. It has
    /// no ETag, so that none need be fetched, and reads check only its size.
    pub fn immutable(url: Url) -> Object {
        Object { url, etag: String::new() }
    }

    pub fn is_immutable(&self) -> bool {
        self.etag.is_empty()
    }
}
