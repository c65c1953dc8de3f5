//! The address of an object, or of a folder of them, in any store that all workers can reach.
//!
//! A URL never holds credentials, so it may be logged and shown. Its key is literal, as in Hadoop's
//! paths: `%41` is three characters, and not an `A`.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{Failure, JOB_FOLDER_PREFIX, JobId};

/// S3, Google and Azure allow 1,024 bytes for a key, and a result's keys are longer than its
/// folder's.
const URL_BYTES_MAX: usize = 900;

/// What begins `iceberg:CATALOG.NAMESPACE.TABLE`.
pub const ICEBERG_PREFIX: &str = "iceberg:";
/// A [bound](Url::bound_to) URL is stored as `@CATALOG.SCHEME://…`. No scheme begins so, and no catalog's name has a dot.
const BINDING_MARK: char = '@';
const SCHEMES: [(&str, StoreKind); 11] = [
    ("s3", StoreKind::S3),
    ("s3a", StoreKind::S3),
    ("s3n", StoreKind::S3),
    ("gs", StoreKind::Gcs),
    ("az", StoreKind::Azure),
    ("abfs", StoreKind::Azure),
    ("abfss", StoreKind::Azure),
    ("wasb", StoreKind::Azure),
    ("wasbs", StoreKind::Azure),
    ("hdfs", StoreKind::Hdfs),
    ("file", StoreKind::SharedFolder),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreKind {
    S3,
    Gcs,
    Azure,
    Hdfs,
    /// A file system that every worker has mounted at the same path, such as NFS.
    SharedFolder,
}

/// `SCHEME://BUCKET/KEY`, with no slash at its end. The scheme stays as it was spelt, because the
/// paths that are written into a table's metadata must suit its other readers.
///
/// What a user names may also be a table in an Iceberg catalog. That has neither a bucket nor a key,
/// and only the catalog knows where its files are.
///
/// Two servers of S3 can have a bucket of one name. So a file of a catalog's table is *bound* to that catalog, whose
/// settings reach it. The binding passes to every URL that is derived from this one, and is sent and stored with it.
/// It is never shown, hashed or compared, since a table's metadata names the same file without it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Url(String);

impl Url {
    /// Whether `text` is meant as the URL of a supported store, whether or not it is well formed.
    pub fn is_meant_by(text: &str) -> bool {
        text.starts_with(ICEBERG_PREFIX) || Url::of_object(text).is_ok()
    }

    /// Checks a URL that a user has given. Its key may be a glob.
    pub fn parse(text: &str) -> Result<Url, Failure> {
        if text.starts_with(ICEBERG_PREFIX) {
            let is_valid = text.len() <= URL_BYTES_MAX
                && !text.contains("://")
                && !text.contains(char::is_control);
            return if is_valid { Ok(Url(text.into())) } else { Err(Failure::BadUrl) };
        }
        let Url(mut text) = Url::of_object(text)?;
        if !text.ends_with("//") || text.ends_with(":///") {
            text.truncate(text.strip_suffix('/').unwrap_or(&text).len());
        }
        let url = Url(text);
        let is_name = |name: &str| !["", ".", ".."].contains(&name);
        let is_valid = url.0.len() <= URL_BYTES_MAX
            && url.has_valid_bucket()
            && !url.0.contains(char::is_control)
            && url.path().split('/').skip(1).all(is_name);
        if is_valid { Ok(url) } else { Err(Failure::BadUrl) }
    }

    /// For a URL out of a listing or a table's metadata, whose key may be anything that its store
    /// allows. Hadoop leaves out an empty bucket, as in `file:/data`, and it is put back.
    pub fn of_object(text: &str) -> Result<Url, Failure> {
        let (scheme, rest) = text.split_once(":/").ok_or(Failure::BadUrl)?;
        match (store_of(scheme), rest.starts_with('/')) {
            (Some(_), true) => Ok(Url(text.into())),
            (Some(StoreKind::Hdfs | StoreKind::SharedFolder), false) => {
                Ok(Url(format!("{scheme}:///{rest}")))
            }
            _ => Err(Failure::BadUrl),
        }
    }

    /// As [`Url::of_object`], for Iceberg's metadata, in which a local path may have no scheme.
    pub fn in_metadata(text: &str) -> Result<Url, Failure> {
        if text.starts_with('/') { Url::local(Path::new(text)) } else { Url::of_object(text) }
    }

    /// The `file://` URL of an absolute path.
    pub fn local(path: &Path) -> Result<Url, Failure> {
        let path = path.to_str().filter(|_| path.is_absolute()).ok_or(Failure::BadUrl)?;
        Url::of_object(&format!("file://{}", path.trim_end_matches('/')))
    }

    /// The same object, as the settings of `catalog` reach it. Only S3 has such settings.
    pub fn bound_to(&self, catalog: Option<&str>) -> Url {
        match catalog.filter(|_| self.store() == StoreKind::S3) {
            Some(catalog) => Url(format!("{BINDING_MARK}{catalog}.{self}")),
            None => Url(self.to_string()),
        }
    }

    /// The Iceberg catalog that this is bound to, or in which it names a table.
    pub fn catalog(&self) -> Option<&str> {
        let rest = self.0.strip_prefix(BINDING_MARK).or(self.0.strip_prefix(ICEBERG_PREFIX))?;
        Some(rest.split_once('.')?.0)
    }

    pub fn as_str(&self) -> &str {
        let bound = self.0.strip_prefix(BINDING_MARK).and_then(|it| it.split_once('.'));
        bound.map_or(&self.0, |(_, text)| text)
    }

    /// With its binding, for a format of lazyjoin's own that holds URLs as text.
    pub fn as_stored(&self) -> &str {
        &self.0
    }

    pub fn of_stored(text: &str) -> Result<Url, Failure> {
        let stored = Url(text.into());
        Ok(Url::of_object(stored.as_str())?.bound_to(stored.catalog()))
    }

    /// A URL that a peer has sent with an unknown scheme counts as `file://`, which workers refuse
    /// unless they were told otherwise.
    pub fn store(&self) -> StoreKind {
        store_of(self.scheme()).unwrap_or(StoreKind::SharedFolder)
    }

    pub fn scheme(&self) -> &str {
        self.as_str().split_once("://").unwrap_or_default().0
    }

    /// The bucket in S3 or Google Cloud Storage, `CONTAINER` or `CONTAINER@HOST` in Azure, or the
    /// name node or name service of HDFS. It is empty for `file://`, and for Hadoop's default file
    /// system.
    pub fn bucket(&self) -> &str {
        self.0.split_once("://").unwrap_or_default().1.split('/').next().unwrap_or_default()
    }

    /// Empty for a whole bucket.
    pub fn key(&self) -> &str {
        self.path().strip_prefix('/').unwrap_or_default()
    }

    /// The URL of the whole bucket.
    pub fn root(&self) -> Url {
        Url(format!("{}://{}", self.scheme(), self.bucket())).bound_to(self.catalog())
    }

    pub fn join(&self, relative: &str) -> Url {
        self.with_suffix(&format!("/{relative}"))
    }

    /// The object whose name is this one's with `suffix` at its end.
    pub fn with_suffix(&self, suffix: &str) -> Url {
        Url(format!("{}{suffix}", self.0))
    }

    /// A whole bucket has none.
    pub fn parent(&self) -> Option<Url> {
        let (folder, _) = self.0.rsplit_once('/').filter(|_| !self.key().is_empty())?;
        Some(Url(folder.to_owned()))
    }

    /// The rest of the key, if this lies under `folder`, however either spells its scheme.
    pub fn relative_to(&self, folder: &Url) -> Option<&str> {
        let is_same_bucket = self.store() == folder.store() && self.bucket() == folder.bucket();
        self.path().strip_prefix(folder.path())?.strip_prefix('/').filter(|_| is_same_bucket)
    }

    /// Where a job puts its files, if this is the table that it makes.
    pub fn folder_of(&self, job: JobId) -> Url {
        self.join(&format!("{JOB_FOLDER_PREFIX}{job}"))
    }

    pub fn hidden_folder(&self) -> Url {
        self.join(crate::HIDDEN_FOLDER)
    }

    /// Where a segment of a hidden stage lies, if this is the folder of its output.
    pub fn hidden_file(&self, segment: crate::SegmentId) -> Url {
        self.folder_of(segment.job).join(&format!(
            "{}{:016x}",
            crate::HIDDEN_FILE_PREFIX,
            segment.serial
        ))
    }

    /// The name of a temporary table that holds a listing of this folder.
    pub fn table_for(&self, tag: impl fmt::Display) -> String {
        format!("{self}#{tag}")
    }

    /// The key with the slash before it, or nothing for a whole bucket.
    fn path(&self) -> &str {
        &self.0.split_once("://").unwrap_or_default().1[self.bucket().len()..]
    }

    /// No store has both `:` and `@` in a bucket, so `USER:PASSWORD@HOST` is never valid.
    fn has_valid_bucket(&self) -> bool {
        let bucket = self.bucket();
        let consists_of = |extra: &str| {
            bucket
                .chars()
                .all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c) || extra.contains(c))
        };
        match self.store() {
            StoreKind::S3 | StoreKind::Gcs => !bucket.is_empty() && consists_of(""),
            StoreKind::Azure => !bucket.is_empty() && consists_of("@$"),
            StoreKind::Hdfs => consists_of(":"),
            StoreKind::SharedFolder => bucket.is_empty(),
        }
    }
}

fn store_of(scheme: &str) -> Option<StoreKind> {
    SCHEMES.iter().find(|(name, _)| *name == scheme).map(|&(_, store)| store)
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl PartialEq for Url {
    fn eq(&self, other: &Url) -> bool {
        self.as_str() == other.as_str()
    }
}

impl Eq for Url {}

impl PartialOrd for Url {
    fn partial_cmp(&self, other: &Url) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Url {
    fn cmp(&self, other: &Url) -> Ordering {
        self.as_str().cmp(other.as_str())
    }
}

impl Hash for Url {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.as_str().hash(state)
    }
}

#[cfg(test)]
mod tests {
    use std::hash::{BuildHasher, RandomState};

    use super::*;

    #[test]
    fn a_url_is_cut_into_its_store_bucket_and_key() {
        for (text, store, bucket, key) in [
            ("s3://b/day=1/a b/", StoreKind::S3, "b", "day=1/a b"),
            ("s3a://b/", StoreKind::S3, "b", ""),
            ("gs://b/t%41", StoreKind::Gcs, "b", "t%41"),
            (
                "abfss://c@a.dfs.core.windows.net/t",
                StoreKind::Azure,
                "c@a.dfs.core.windows.net",
                "t",
            ),
            ("hdfs://name:8020/t/", StoreKind::Hdfs, "name:8020", "t"),
            ("hdfs:///t", StoreKind::Hdfs, "", "t"),
            ("file:/mnt/t/", StoreKind::SharedFolder, "", "mnt/t"),
            ("file:///", StoreKind::SharedFolder, "", ""),
        ] {
            let url = Url::parse(text).unwrap();
            assert_eq!((url.store(), url.bucket(), url.key()), (store, bucket, key), "{text}");
            assert_eq!(Url::parse(url.as_str()), Ok(url.clone()));
            assert_eq!(url.join("a/b").relative_to(&url), Some("a/b"));
        }
    }

    #[test]
    fn a_binding_passes_to_derived_urls_and_shows_only_when_stored() {
        let plain = Url::parse("s3://b.c/t/x").unwrap();
        let bound = plain.bound_to(Some("dev")).bound_to(Some("prod"));
        let hasher = RandomState::new();
        let derive = |it: &Url| {
            [it.clone(), it.root(), it.parent().unwrap(), it.join("y"), it.with_suffix("-1")]
        };
        for (bound, plain) in derive(&bound).into_iter().zip(derive(&plain)) {
            assert_eq!((bound.catalog(), plain.catalog()), (Some("prod"), None));
            assert_eq!((&bound, bound.to_string()), (&plain, plain.to_string()));
            assert_eq!((bound.store(), bound.bucket()), (StoreKind::S3, "b.c"));
            assert_eq!(hasher.hash_one(&bound), hasher.hash_one(plain.as_str()));
            for it in [bound, plain] {
                assert_eq!(Url::of_stored(it.as_stored()).unwrap().as_stored(), it.as_stored());
            }
        }
        assert_eq!(Url::parse("iceberg:prod.db.t").unwrap().catalog(), Some("prod"));
        // Neither a user nor a table's metadata can choose a catalog's keys for some other file.
        assert_eq!(Url::parse(bound.as_stored()), Err(Failure::BadUrl));
        assert_eq!(Url::in_metadata(bound.as_stored()), Err(Failure::BadUrl));
    }

    #[test]
    fn a_url_has_no_room_for_credentials_or_for_a_way_out_of_its_folder() {
        let texts = "b/t s3:// s3:/b s3:///t s3://b//t s3://b/t// s3://b/../t s3://id:key@b/t \
                     az://id:key@b/t hdfs://id:key@b/t file://host/t file:///a/../b ftp://b/t";
        for text in texts.split(' ') {
            assert_eq!(Url::parse(text), Err(Failure::BadUrl), "{text}");
        }
    }

    #[test]
    fn an_object_lies_under_a_folder_whichever_way_its_scheme_is_spelt() {
        let folder = Url::parse("s3://b/t").unwrap();
        let relative = |text| Url::parse(text).unwrap().relative_to(&folder).map(str::to_owned);
        assert_eq!(relative("s3a://b/t/x").as_deref(), Some("x"));
        for text in ["s3://b/tx/y", "s3://c/t/x", "gs://b/t/x", "s3://b/t"] {
            assert_eq!(relative(text), None, "{text}");
        }
    }
}
