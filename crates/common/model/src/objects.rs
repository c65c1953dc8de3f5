//! Files and tables that lie in object storage, which here includes HDFS and a file system that all
//! workers share. Nothing here is secret: credentials never leave their worker.

use serde::{Deserialize, Serialize};

use crate::{StoreKind, Url};

pub const JOB_FOLDER_PREFIX: &str = "lazyjoin-";
/// In the folder of a job whose caller commits its files.
pub const FILE_LIST_NAME: &str = "_files.json";
pub const DELTA_LOG_FOLDER: &str = "_delta_log";
/// Readers, vacuums and the removal of orphan files all skip a name that begins so.
pub const HIDDEN_FOLDER: &str = "_lazyjoin";
/// In a job's folder, it has what no table will name.
pub const STAGING_FOLDER: &str = "_staging";
pub const HIDDEN_FILE_PREFIX: &str = "hidden-";
/// No header can hold it, so no store's ETag does.
const STAMP_SEPARATOR: char = '\n';
/// The same, for a file of a plain folder. A table's digest covers its ETag, and not that of a stamped file.
const LISTED_SEPARATOR: char = '\r';

/// One version of one object. Every read is conditional on the ETag, so all readers see the same
/// bytes or fail.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Object {
    pub url: Url,
    /// In a file system it is made of the file's time and size. It may be followed by
    /// the time of change, so a request must use [`Object::pinned_etag`].
    pub etag: String,
}

impl StoreKind {
    /// Whether it has folders, and files that can change while they are read.
    pub fn is_file_system(self) -> bool {
        matches!(self, StoreKind::SharedFolder | StoreKind::Hdfs)
    }
}

impl Object {
    /// A file whose name is not meant to be written twice, such as one of an Iceberg table. It has no
    /// ETag, and reads check only its size. So no later job may take it for the same file.
    pub fn immutable(url: Url) -> Object {
        Object { url, etag: String::new() }
    }

    /// Such a file with its *stamp*: the ETag that its store gave when it was asked, and in a shared folder
    /// its time of change, which no program can put back. In HDFS, a hash of its blocks stands for that time.
    pub fn stamped(url: Url, etag: &str, changed: &str) -> Object {
        Object { url, etag: format!("{etag}{STAMP_SEPARATOR}{changed}") }
    }

    /// A file of a plain table in a file system, with the time of change that it had when it was listed.
    pub fn listed_on_disk(url: Url, etag: &str, changed: &str) -> Object {
        Object { url, etag: format!("{etag}{LISTED_SEPARATOR}{changed}") }
    }

    pub fn is_stamped(&self) -> bool {
        self.etag.contains(STAMP_SEPARATOR)
    }

    /// The ETag on which its reads are conditional.
    pub fn pinned_etag(&self) -> Option<&str> {
        self.etag.split([STAMP_SEPARATOR, LISTED_SEPARATOR]).next().filter(|it| !it.is_empty())
    }

    /// The time of change that its reads must find too, since a rewrite can keep a file's other time and its size.
    pub fn pinned_change(&self) -> Option<&str> {
        self.etag.split([STAMP_SEPARATOR, LISTED_SEPARATOR]).nth(1).filter(|it| !it.is_empty())
    }

    pub fn is_in_file_system(&self) -> bool {
        self.url.store().is_file_system()
    }

    /// Whether an equal object, listed at another time, has the same bytes. A time of modification and a
    /// size do not show that, since programs that copy files keep both.
    pub fn identifies_bytes(&self) -> bool {
        match self.url.store() {
            // An earlier release stamped files there without their blocks.
            StoreKind::Hdfs => false,
            StoreKind::SharedFolder => self.is_stamped(),
            _ => self.pinned_etag().is_some(),
        }
    }
}
