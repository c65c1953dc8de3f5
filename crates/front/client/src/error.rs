//! Why a call did not succeed, and what that says about its effect.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lazyjoin_model::Failure;
use lazyjoin_rows::{FileError, PathError, PathFault};
use lazyjoin_wire::WireError;

/// The error of every [`crate::Client`] call.
///
/// The names of the variants are the `error_kind` of the JSON output, so they must not change.
#[derive(Debug, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Error {
    /// The cluster refused the request, or the job failed. Nothing was published.
    #[error(transparent)]
    Failed(#[from] Failure),
    /// The client and the cluster cannot talk, for example because their keys differ.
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
        /// Why each coordinator did not serve the request.
        reasons: Vec<String>,
        /// Whether a request that changes something was sent and not answered, so that the change
        /// may have been made.
        in_doubt: bool,
    },
    #[error("job `{job}` may or may not commit: {cause}; ask `lazyjoin job {job}`")]
    OutcomeUnknown { job: String, cause: Box<Error> },
    /// An earlier copy of the request went unanswered. It may have had its effect, or may arrive
    /// when the reason for the refusal is gone.
    #[error("{0}; but an earlier copy of the request went unanswered, and may take effect")]
    #[strum(serialize = "outcome_unknown")]
    RefusedInDoubt(Failure),
    #[error(
        "`{}` may hold the new result, but that is unconfirmed: {cause}; run the command again with \
         --replace to be sure",
        path.display()
    )]
    #[strum(serialize = "outcome_unknown")]
    PublishedInDoubt { path: PathBuf, cause: io::Error },
    #[error("the coordinator answered another question; run the same release everywhere")]
    Misanswered,
    #[error("cannot read `{}`: {cause}; check the path, or rewrite the file or leave it out", path.display())]
    BadFile { path: PathBuf, cause: FileError },
    #[error("`{}` changed while it was being loaded; load it once it is complete", .0.display())]
    FileChanged(PathBuf),
    #[error("there is no Parquet file in `{}`; give files, or folders that hold some", .0.display())]
    NoFiles(PathBuf),
    #[error("`{}` exists; remove it, or choose another name", .0.display())]
    OutputExists(PathBuf),
    #[error(
        "replacing `{}` would delete `{}`, which is not the result of a join; move it away, or \
         choose another --into",
        destination.display(),
        foreign_file.display()
    )]
    NotAResult { destination: PathBuf, foreign_file: PathBuf },
    #[error("cannot write `{}`: {cause}", path.display())]
    Write { path: PathBuf, cause: io::Error },
    #[error("table `{0}` was dropped or replaced while it was read")]
    Withdrawn(String),
    #[error("table `{table}` has no column `{column}`; it has {}", columns.join(", "))]
    NoSuchColumn { table: String, column: String, columns: Vec<String> },
    #[error("cannot use the filter: {0}")]
    BadFilter(String),
    #[error("table `{table}` has no segment {index}; it has {count}, numbered from 0")]
    NoSuchSegment { table: String, index: usize, count: usize },
    /// The file passed its checksum, so every other copy would fail in the same way.
    #[error("cannot read {what} as Arrow: {reason}; `lazyjoin export` gives Parquet files instead")]
    Undecodable { what: String, reason: String },
    #[error("the table's files differ, and `{file}` cannot be written in its types: {reason}")]
    Unexportable { file: String, reason: String },
    #[error(
        "the files' types differ, and `{}` cannot be read in those of their table: {cause}",
        path.display()
    )]
    Unloadable { path: PathBuf, cause: FileError },
    /// A failure is not final, a repeat could not compare its files, or a drop is too old to be judged.
    #[error("{0}")]
    #[strum(serialize = "outcome_unknown")]
    Unproven(String),
    #[error("the write to the table is unconfirmed ({0}), and the cluster keeps trying")]
    Unconfirmed(String),
    #[error(
        "{0}; the cluster has stopped trying, and only the table's own history can tell; the same command with the same --job-id looks there again"
    )]
    Abandoned(String),
    #[error(
        "`{0}` lies in object storage, where only joins reach it; use a reader of Parquet or Delta on the \
         bucket, such as DuckDB or `deltalake`, or join it --into a table of the cluster"
    )]
    InObjects(String),
    #[error(
        "`{}` is not a local path; only `attach` and `join` take URLs, and only s3://, gs://, az://, \
         abfss://, hdfs:// and file://",
        .0.display()
    )]
    NotLocal(PathBuf),
}

impl From<PathError> for Error {
    fn from(PathError { path, fault }: PathError) -> Error {
        let here = std::env::current_dir().unwrap_or_default();
        let below = path.strip_prefix(here).ok().filter(|it| it.file_name().is_some());
        let path = below.unwrap_or(&path);
        let shown = path.display().to_string();
        match fault {
            PathFault::Outside => Failure::PathEscapes(shown).into(),
            PathFault::NotParquet => Failure::NotParquet(shown).into(),
            PathFault::InTable(format) => Failure::InTable { folder: shown, format }.into(),
            PathFault::Marked(mark) => Failure::Marked { file: shown, mark }.into(),
            PathFault::Unclear(reason) => Error::reading(path)(io::Error::other(reason)),
            PathFault::Io(cause) => Error::reading(path)(cause),
        }
    }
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
            | Error::BadFilter(_)
            | Error::NoSuchSegment { .. }
            | Error::Undecodable { .. }
            | Error::Unexportable { .. }
            | Error::Unloadable { .. }
            | Error::InObjects(_)
            | Error::NotLocal(_)
            | Error::NotAResult { .. }
            | Error::OutputExists(_) => true,
            Error::NoLeader { .. }
            | Error::OutcomeUnknown { .. }
            | Error::RefusedInDoubt(_)
            | Error::PublishedInDoubt { .. }
            | Error::Misanswered
            | Error::Unconfirmed(_)
            | Error::Unproven(_)
            | Error::Abandoned(_)
            | Error::Write { .. }
            | Error::Withdrawn(_) => false,
        }
    }

    /// Whether the request may have taken effect, or may yet. After any other error it has not.
    pub fn is_in_doubt(&self) -> bool {
        matches!(self, Error::OutcomeUnknown { .. } | Error::NoLeader { in_doubt: true, .. })
            || matches!(self, Error::RefusedInDoubt(_) | Error::PublishedInDoubt { .. })
            || matches!(self, Error::Unproven(_))
    }

    /// Wraps an error that keeps the caller from learning whether `job` commits.
    pub fn leaving_unknown(self, job: &str) -> Error {
        match self {
            // The job is known to have committed. It is the repeat that cannot be judged.
            Error::Unproven(_) => self,
            cause => Error::OutcomeUnknown { job: job.to_owned(), cause: Box::new(cause) },
        }
    }

    /// For a repeat that was sent without its inputs. If the leader misses them, its job has
    /// [left the name open](Failure::leaves_name_open) meanwhile, and the command must begin again.
    pub fn of_bare_repeat(self) -> Error {
        match self {
            Error::Failed(Failure::NoSuchTable(name)) => Failure::InputWithdrawn(name).into(),
            error => error,
        }
    }

    /// Refuses a URL. The file system would take `ftp://lake/out` for a folder inside one named
    /// `ftp:`.
    pub fn require_local(path: &Path) -> Result<(), Error> {
        match path.to_string_lossy().split_once("://") {
            Some((scheme, _)) if !scheme.contains('/') => Err(Error::NotLocal(path.to_owned())),
            _ => Ok(()),
        }
    }

    pub(crate) fn reading(path: &Path) -> impl Fn(io::Error) -> Error + Copy {
        |cause| Error::BadFile { path: path.to_owned(), cause: FileError::Io(cause) }
    }

    pub(crate) fn writing(path: &Path) -> impl Fn(io::Error) -> Error {
        |cause| Error::Write { path: path.to_owned(), cause }
    }

    /// The error for a transfer that has made no progress for `stall_timeout`.
    pub(crate) fn stuck(stall_timeout: Duration, obstacles: Vec<String>) -> Error {
        Failure::Stuck { stall_timeout_seconds: stall_timeout.as_secs(), obstacles }.into()
    }
}
