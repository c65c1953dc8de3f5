//! Why a request was refused, or a job failed, in words for the person who must mend it.

use serde::{Deserialize, Serialize};

use crate::{Address, Side, Url};

#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    thiserror::Error,
    strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum Failure {
    #[error("there is no table `{0}`; `lazyjoin tables` lists them")]
    NoSuchTable(String),
    #[error("there is no job `{0}`; check the id that `lazyjoin join` printed")]
    NoSuchJob(String),
    #[error("table `{0}` exists; pass --replace, or choose another name")]
    TableExists(String),
    #[error("job `{0}` was submitted with other arguments; choose another --job-id")]
    JobNameTaken(String),
    #[error("`{0}` cannot be a name; use 1 to 200 characters, without spaces or slashes")]
    BadName(String),
    /// The tables cannot be joined as asked. The text names the column.
    #[error("{0}")]
    BadJoin(String),
    #[error("--{side}-where fails on a row of `{file}`: {reason}; guard it with CASE or TRY_CAST")]
    BadRow { side: Side, file: String, reason: String },
    #[error("no worker has a Parquet file under `{0}`; give a folder inside the workers' --input")]
    NoFiles(String),
    #[error("`{0}` is outside the workers' --input; give a relative path that stays inside it")]
    PathEscapes(String),
    #[error("cannot read `{file}` on {worker}: {reason}; mend or remove it, and attach it again")]
    BadFile { file: String, worker: Address, reason: String },
    #[error(
        "`{file}` on {worker} has changed since it was attached; restore it, or attach the table \
         again with --replace"
    )]
    FileChanged { file: String, worker: Address },
    #[error("the copies of `{file}` on {} and {} differ; make them equal", workers[0], workers[1])]
    CopiesDiffer { file: String, workers: [Address; 2] },
    #[error("`{}` and `{}` cannot be one table: {reason}", files[0], files[1])]
    SchemasDisagree { files: [String; 2], reason: String },
    #[error("cannot form the quorum: {0}")]
    CannotInit(String),
    #[error("no worker has the address {0}; `lazyjoin status` lists them")]
    NoSuchWorker(Address),
    #[error("cannot retire {worker}: {reason}; mend that, or pass --force to accept it")]
    CannotRetire { worker: Address, reason: String },
    #[error("cannot replace the coordinator: {0}")]
    CannotReplace(String),
    #[error("both copies of an uploaded file were lost before the commit; load it again")]
    UploadLost,
    #[error("{0} files are too many for one table; rewrite them as fewer, larger ones")]
    TooManyFiles(usize),
    #[error("the job was cancelled")]
    Cancelled,
    #[error("{0} jobs are already running or waiting; submit this one when some have ended")]
    TooManyJobs(usize),
    /// Each obstacle names files or machines.
    #[error("no progress for {patience_seconds} s (--patience): {}", obstacles.join("; "))]
    Stuck { patience_seconds: u64, obstacles: Vec<String> },
    #[error(
        "row counts or checksums disagreed twice ({0}); suspect a worker's memory or processor"
    )]
    Mismatch(String),
    /// The text is not repeated, since it may hold credentials.
    #[error("write an S3 location as s3://BUCKET/FOLDER/, with no credentials, `*`, `..` or `//`")]
    BadUrl,
    /// S3, or what lies in it, does not allow the request.
    #[error("cannot use `{url}`: {reason}")]
    BadObject { url: Url, reason: String },
    #[error("`{0}` has changed or gone since it was listed; attach or join it again")]
    ObjectChanged(String),
    #[error("another writer made version {version} of `{table}` first; nothing was published")]
    Forestalled { table: Url, version: u64 },
    #[error("`{0}` was deleted before the commit; nothing was published")]
    ObjectLost(Url),
}

impl Failure {
    /// The variant's name, such as `no_such_table`. Users' programs match on it.
    pub fn kind(&self) -> &'static str {
        self.into()
    }

    /// Whether the fault lies in the request or its data, so that trying again cannot help.
    pub fn is_bad_input(&self) -> bool {
        use Failure::{Cancelled, Mismatch, Stuck, TooManyJobs, UploadLost};
        !matches!(
            self,
            Failure::Forestalled { .. }
                | Failure::ObjectLost(_)
                | Cancelled
                | TooManyJobs(_)
                | Stuck { .. }
                | Mismatch(_)
                | UploadLost
        )
    }
}
