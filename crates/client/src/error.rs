//! Why a call did not succeed, and what that says about its effect.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lazyjoin_model::Failure;
use lazyjoin_rows::FileError;
use lazyjoin_wire::WireError;

#[derive(Debug, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Error {
    /// The cluster refused the request, or the job failed. Nothing was published.
    #[error(transparent)]
    Failed(#[from] Failure),
    #[error(transparent)]
    Misconfigured(WireError),
    #[error("these keys are read-only; give --keys a folder that holds the client keys")]
    Forbidden,
    #[error(
        "no coordinator took the request within {} s ({}); check --coordinators, and that most \
         of them are running",
        waited.as_secs(),
        reasons.join("; ")
    )]
    NoLeader {
        waited: Duration,
        /// What each coordinator did instead.
        reasons: Vec<String>,
        /// Whether a change was sent and never answered, so that it may have been made.
        in_doubt: bool,
    },
    #[error("job `{job}` may or may not commit: {cause}; ask `lazyjoin job {job}`")]
    OutcomeUnknown { job: String, cause: Box<Error> },
    #[error("the coordinator answered another question; run the same release everywhere")]
    Misanswered,
    #[error("cannot read `{}`: {cause}; check the path, or mend or remove the file", path.display())]
    BadFile { path: PathBuf, cause: FileError },
    #[error("`{}` changed while it was being loaded; load it once it is complete", .0.display())]
    FileChanged(PathBuf),
    #[error("there is no Parquet file in `{}`; give files, or folders that hold some", .0.display())]
    NoFiles(PathBuf),
    #[error("`{}` exists; remove it, or choose another name", .0.display())]
    OutputExists(PathBuf),
    #[error("cannot write `{}`: {cause}", path.display())]
    Write { path: PathBuf, cause: io::Error },
    #[error("table `{0}` was dropped or replaced while it was read")]
    Withdrawn(String),
    #[error("table `{table}` has no column `{column}`; it has {}", columns.join(", "))]
    NoSuchColumn { table: String, column: String, columns: Vec<String> },
    /// The bytes are as recorded, so every other copy would fail in the same way.
    #[error("cannot read {what} as Arrow: {reason}; `lazyjoin export` gives the files as they are")]
    Undecodable { what: String, reason: String },
    #[error("the write to the Delta log is unconfirmed ({0}), and the cluster keeps trying")]
    Unconfirmed(String),
    #[error(
        "`{0}` lies in S3, where only joins reach it; use a reader of Parquet or Delta on the \
         bucket, such as DuckDB or `deltalake`, or join it --into a table of the cluster"
    )]
    InObjects(String),
    #[error(
        "`{}` is not a local path; of URLs, lazyjoin takes only s3://, and only for `attach` and \
         `join`",
        .0.display()
    )]
    NotLocal(PathBuf),
}

impl Error {
    /// The name of the variant, or of the failure within it. Users' programs match on it.
    pub fn kind(&self) -> &'static str {
        match self {
            Error::Failed(failure) => failure.kind(),
            other => other.into(),
        }
    }

    /// Whether the fault lies in the request or its data, so that trying again cannot help.
    pub fn is_bad_input(&self) -> bool {
        match self {
            Error::Failed(failure) => failure.is_bad_input(),
            Error::Misconfigured(_)
            | Error::Forbidden
            | Error::BadFile { .. }
            | Error::FileChanged(_)
            | Error::NoFiles(_)
            | Error::NoSuchColumn { .. }
            | Error::Undecodable { .. }
            | Error::InObjects(_)
            | Error::NotLocal(_)
            | Error::OutputExists(_) => true,
            Error::NoLeader { .. }
            | Error::OutcomeUnknown { .. }
            | Error::Misanswered
            | Error::Unconfirmed(_)
            | Error::Write { .. }
            | Error::Withdrawn(_) => false,
        }
    }

    /// Whether the request may have taken effect, or may yet. After any other error it has not.
    pub fn is_in_doubt(&self) -> bool {
        matches!(self, Error::OutcomeUnknown { .. } | Error::NoLeader { in_doubt: true, .. })
    }

    /// For an error that keeps the caller from learning how `job` ends.
    pub fn leaving_unknown(self, job: &str) -> Error {
        Error::OutcomeUnknown { job: job.to_owned(), cause: Box::new(self) }
    }

    /// To the file system, `gs://lake/out` is a folder inside one named `gs:`.
    pub(crate) fn unless_local(path: &Path) -> Result<(), Error> {
        match path.to_string_lossy().split_once("://") {
            Some((scheme, _)) if !scheme.contains('/') => Err(Error::NotLocal(path.to_owned())),
            _ => Ok(()),
        }
    }

    pub(crate) fn writing(path: &Path) -> impl Fn(io::Error) -> Error {
        |cause| Error::Write { path: path.to_owned(), cause }
    }

    pub(crate) fn stuck(patience: Duration, obstacles: Vec<String>) -> Error {
        Failure::Stuck { patience_seconds: patience.as_secs(), obstacles }.into()
    }
}
