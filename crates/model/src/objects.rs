//! Files and tables that lie in S3. Nothing here is secret: credentials never leave their worker.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Failure, JobId, SegmentId};

pub const JOB_FOLDER_PREFIX: &str = "lazyjoin-";
pub const DELTA_LOG_FOLDER: &str = "_delta_log";
/// Why a folder that has a Delta log is not read as plain files.
pub const DELTA_OUTSIDE_S3: &str =
    "it is a Delta table, whose files may hold deleted rows; lazyjoin reads those only in S3";
const SCHEME: &str = "s3://";
/// S3 allows 1,024 for a key, and a result's keys are longer than its folder's.
const URL_BYTES_MAX: usize = 900;

/// `s3://BUCKET/KEY`, with no slash at its end. It names an object, or a folder of them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Url(String);

impl Url {
    /// Whether `text` is meant as one, be it well formed or not.
    pub fn is_meant_by(text: &str) -> bool {
        text.starts_with(SCHEME)
    }

    pub fn parse(text: &str) -> Result<Url, Failure> {
        let path = text.strip_prefix(SCHEME).unwrap_or_default();
        let path = path.strip_suffix('/').unwrap_or(path);
        let bucket = path.split('/').next().unwrap_or_default();
        let is_sound = text.len() <= URL_BYTES_MAX
            && bucket.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c))
            && !path.contains(|c: char| c.is_control() || c == '*')
            && path.split('/').all(|name| !["", ".", ".."].contains(&name));
        if is_sound { Ok(Url(format!("{SCHEME}{path}"))) } else { Err(Failure::BadUrl) }
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn bucket(&self) -> &str {
        self.parts().0
    }

    /// Empty for a whole bucket.
    pub fn key(&self) -> &str {
        self.parts().1
    }

    pub fn join(&self, relative: &str) -> Url {
        Url(format!("{self}/{relative}"))
    }

    /// Where a job puts its segments, if this is the table that it makes.
    pub fn folder_of(&self, job: JobId) -> Url {
        self.join(&format!("{JOB_FOLDER_PREFIX}{job}"))
    }

    pub fn segment(&self, segment: SegmentId) -> Url {
        self.folder_of(segment.job).join(&format!("{:016x}.parquet", segment.serial))
    }

    /// The table under which a join that names this folder as an input keeps its listing.
    pub fn table_for(&self, job_name: &str) -> String {
        format!("{self}#{job_name}")
    }

    fn parts(&self) -> (&str, &str) {
        let path = self.0.strip_prefix(SCHEME).unwrap_or_default();
        path.split_once('/').unwrap_or((path, ""))
    }
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// One state of one object. Every read demands the ETag, so all see the same bytes or fail.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Object {
    pub url: Url,
    pub etag: String,
}

/// The version of a Delta table that a job is bound to write. With the job's ledger, it fixes
/// every byte of that write, so anyone can make it, any number of times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Intent {
    pub version: u64,
    /// Since 1970. Readers show it, and nothing depends on it.
    pub time_millis: u64,
}

/// What an ended job may have left in S3: all of its objects but the segments that it published.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leftovers {
    pub job: JobId,
    pub table: Url,
    /// Their serials, in order.
    pub published: Vec<u64>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_has_one_spelling_and_no_room_for_credentials() {
        let url = Url::parse("s3://b/day=1/a b/").unwrap();
        assert_eq!((url.as_str(), url.bucket(), url.key()), ("s3://b/day=1/a b", "b", "day=1/a b"));
        assert_eq!(Url::parse("s3://b/").unwrap().key(), "");
        for text in ["b/t", "s3://", "s3:///t", "s3://b//t", "s3://b/../t", "s3://id:key@b/t"] {
            assert_eq!(Url::parse(text), Err(Failure::BadUrl), "{text}");
        }
    }
}
