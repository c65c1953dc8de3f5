//! Why a request was refused or a job failed. Each message is shown to the user, and says what to
//! do.

use serde::{Deserialize, Serialize};

use crate::{Address, Side, TableFormat, Url};

/// A text in a failure is cut to about this length. It may quote a file or a request, and it goes
/// into the log.
const TEXT_BYTES_MAX: usize = 8 << 10;

/// What follows the cause, when a command ends before it could look for its job's commit.
pub const TABLE_UNASKED: &str = "this run has added nothing, but the table could not be asked whether \
    an earlier one has committed; run the same command again, with the same --job-id";
/// What is said of a failure whose table has not answered a look.
pub const FAILURE_UNCHECKED: &str = "this run has added nothing, but its table has not said whether \
    the job has committed elsewhere; ask again when a worker can read it";
/// What is said of a failure that lacks its witnesses.
pub const FAILURE_UNWITNESSED: &str = "the job has stopped, but too few workers have recorded that for \
    it to be final; it becomes final when they are back";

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
    #[error(
        "job `{0}` was submitted with other arguments or files, and may have committed; for a new \
         job, choose another --job-id"
    )]
    JobNameTaken(String),
    #[error("job `{job}` committed earlier, but since then {change}; choose another --job-id")]
    JobOutdated { job: String, change: String },
    #[error(
        "job `{job}` {state} so long ago that the cluster has forgotten the details, and it never \
         runs again; for a new job, choose another --job-id"
    )]
    JobForgotten { job: String, state: ForgottenState },
    #[error("`{0}` cannot be a name; use 1 to 200 characters, without spaces or slashes")]
    BadName(String),
    /// The tables cannot be joined as asked. The text names the column.
    #[error("{0}")]
    BadJoin(String),
    #[error("--{side}-where fails on a row of `{file}`: {reason}; guard it with CASE or TRY_CAST")]
    BadRow { side: Side, file: String, reason: String },
    #[error("in `{file}`, {reason}")]
    UnfitValue { file: String, reason: String },
    #[error("no worker has a Parquet file under `{0}`; give a folder inside the workers' --input")]
    NoFiles(String),
    /// Some worker could not look at its `--input`. The text says which, and how to go on.
    #[error("{0}")]
    IncompleteInput(String),
    #[error("`{0}` is outside the workers' --input; give a relative path that stays inside it")]
    PathEscapes(String),
    #[error(
        "cannot read `{file}` on {worker}: {reason}; rewrite it or leave it out, and attach again"
    )]
    BadFile { file: String, worker: Address, reason: String },
    #[error("`{0}` is not a Parquet file, and lazyjoin reads no other kind; convert it first")]
    NotParquet(String),
    #[error("`{folder}` is {format}; {}", format.advice())]
    InTable { folder: String, format: TableFormat },
    #[error(
        "`{into}` lies inside `{table}`, which is {format}, and whose clean-up would delete the \
         result; write to that table itself, or to a folder outside it"
    )]
    IntoTable { into: String, table: String, format: TableFormat },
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
    #[error("cannot retire {worker}: {reason}; fix that, or pass --force to accept it")]
    CannotRetire { worker: Address, reason: String },
    #[error("cannot replace the coordinator: {0}")]
    CannotReplace(String),
    #[error(
        "copies cannot go to different racks, since the workers do not name two racks on different \
         machines; start them with --rack, or pass --copies-across machines"
    )]
    TooFewRacks,
    #[error("cannot recover: {0}")]
    CannotRecover(String),
    #[error("the cluster knows no key `{0}`; `lazyjoin keys list` shows those that it knows")]
    NoSuchKey(String),
    #[error("cannot revoke the key: {0}")]
    CannotRevoke(String),
    #[error("both copies of an uploaded file were lost before the commit; load it again")]
    UploadLost,
    #[error("{0} files are too many for one table; rewrite them as fewer, larger ones")]
    TooManyFiles(usize),
    #[error("the job was cancelled")]
    Cancelled,
    #[error("{0} jobs are already running or waiting; submit this one when some have ended")]
    TooManyJobs(usize),
    /// Each obstacle names files or machines.
    #[error("no progress for {stall_timeout_seconds} s (--stall-timeout): {}", obstacles.join("; "))]
    Stuck { stall_timeout_seconds: u64, obstacles: Vec<String> },
    #[error(
        "row counts or checksums disagreed twice ({0}); suspect a worker's memory or processor"
    )]
    Mismatch(String),
    /// The text is not repeated, since it may hold credentials.
    #[error(
        "write a URL as s3://BUCKET/FOLDER/, gs://BUCKET/FOLDER/, az://CONTAINER/FOLDER/, \
         hdfs://HOST:PORT/FOLDER/ or file:///FOLDER/, with no credentials, `..` or `//`, and no `*` \
         in an output"
    )]
    BadUrl,
    /// Object storage, or what lies in it, does not allow the request.
    #[error("cannot use `{url}`: {reason}")]
    BadObject { url: Url, reason: String },
    #[error(
        "`{0}` has changed or gone since it was listed{hint}; attach or join it again",
        hint = other_changes(.0)
    )]
    ObjectChanged(String),
    #[error(
        "another writer made version {version} of `{table}` first, and {reason}; nothing was published"
    )]
    #[strum(serialize = "forestalled")]
    CommitConflict { table: Url, version: u64, reason: String },
    #[error(
        "another job replaced `{0}`, changed it or dropped it after this one had read it; nothing \
         was published"
    )]
    #[strum(serialize = "forestalled")]
    InputReplaced(String),
    #[error("`{0}` was deleted before the commit; nothing was published")]
    ObjectLost(Url),
    /// The request is beyond one of the leader's limits, or contradicts itself.
    #[error("the request is refused: {0}")]
    BadRequest(String),
    #[error("`{0}` was damaged or overwritten before the commit; nothing was published")]
    ObjectDamaged(Url),
    #[error(
        "`{file}` {mark}, so the files there may hold deleted or uncommitted rows; name the table \
         that they belong to, or pass --plain-parquet if they have exactly the rows that you mean"
    )]
    Marked { file: String, mark: String },
    #[error("a check has failed, and nothing was published: {0}")]
    CheckFailed(String),
    #[error("the job has met a bug in lazyjoin ({0}); report it with the workers' logs")]
    Bug(String),
    /// One of the request's `input_versions` is gone. It never comes back, so no copy of the request can start.
    #[error("`{0}` was replaced or dropped while the job was being planned; run it again")]
    InputWithdrawn(String),
    /// As `Stuck`, before the job's table has said whether it has a commit of that name.
    #[error(
        "no progress for {stall_timeout_seconds} s (--stall-timeout): {}; {TABLE_UNASKED}",
        obstacles.join("; ")
    )]
    TableUnasked { stall_timeout_seconds: u64, obstacles: Vec<String> },
    #[error(
        "the small tables that every worker must hold, such as that of `{file}`, take more than the \
         {mib_max} MiB that one has for them; filter them, lower --lookup-size, or give more --memory"
    )]
    LookupTooLarge { file: String, mib_max: u64 },
    #[error(
        "the cluster was upgraded during this run, so it has published nothing; run the same command \
         again, with the same --job-id"
    )]
    Upgraded,
}

/// All that is known of how a job ended long ago.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum ForgottenState {
    Committed,
    Failed,
    /// Its outcome was never learned, or its name is like the generated ones that were forgotten.
    #[strum(serialize = "may have committed")]
    Unknown,
    /// A recovery has found the record of its failure, but not which table in object storage could show
    /// a commit of another run.
    #[strum(serialize = "was stopped")]
    Stopped,
}

impl Failure {
    /// The variant's name, such as `no_such_table`. Users' programs match on it.
    pub fn kind(&self) -> &'static str {
        self.into()
    }

    /// The same failure, with each text whose length a file or a request may choose abridged.
    pub fn abridged(mut self) -> Failure {
        use Failure::*;
        let texts = match &mut self {
            BadJoin(text) | BadRequest(text) | IncompleteInput(text) | Mismatch(text) => vec![text],
            CheckFailed(text) | LookupTooLarge { file: text, .. } | Bug(text) => vec![text],
            PathEscapes(path) | NotParquet(path) | ObjectChanged(path) => vec![path],
            InTable { folder: path, .. } | FileChanged { file: path, .. } => vec![path],
            CopiesDiffer { file: text, .. } | JobOutdated { change: text, .. } => vec![text],
            BadObject { reason, .. } | CommitConflict { reason, .. } => vec![reason],
            BadRow { file, reason, .. } | BadFile { file, reason, .. } => vec![file, reason],
            UnfitValue { file, reason } | Marked { file, mark: reason } => vec![file, reason],
            SchemasDisagree { files: [a, b], reason } => vec![a, b, reason],
            Stuck { obstacles, .. } | TableUnasked { obstacles, .. } => {
                obstacles.iter_mut().collect()
            }
            _ => Vec::new(),
        };
        texts.into_iter().for_each(abridge);
        self
    }

    /// Whether a run that ends so says nothing of its job id: the table has a commit of that name from an
    /// earlier run, or may have. The id's state is then unknown, and the next command asks the table again.
    /// A run that an upgrade has ended makes way for the next in the same manner.
    pub fn leaves_name_open(&self) -> bool {
        use Failure::{JobForgotten, JobNameTaken, JobOutdated, TableUnasked, Upgraded};
        matches!(
            self,
            JobNameTaken(_)
                | JobOutdated { .. }
                | JobForgotten { .. }
                | TableUnasked { .. }
                | Upgraded
        )
    }

    /// Whether a table's adapter comes to this failure only after it has looked for the job's commit.
    pub fn follows_search(&self) -> bool {
        use Failure::{BadJoin, IntoTable, JobOutdated, TableExists};
        matches!(self, TableExists(_) | BadJoin(_) | IntoTable { .. } | JobOutdated { .. })
    }

    /// Whether the fault lies in the request or its data, so that trying again cannot help.
    pub fn is_bad_input(&self) -> bool {
        use Failure::{Cancelled, Mismatch, Stuck, TooManyJobs, UploadLost};
        !matches!(
            self,
            Failure::CommitConflict { .. }
                | Failure::InputReplaced(_)
                | Failure::InputWithdrawn(_)
                | Failure::TableUnasked { .. }
                | Failure::ObjectLost(_)
                | Failure::ObjectDamaged(_)
                | Failure::IncompleteInput(_)
                | Failure::CheckFailed(_)
                | Failure::Bug(_)
                | Failure::Upgraded
                | Cancelled
                | TooManyJobs(_)
                | Stuck { .. }
                | Mismatch(_)
                | UploadLost
        )
    }
}

/// Takes the middle out of a message that is too long to read. Its end often says what to do.
pub fn abridge(text: &mut String) {
    if text.len() > TEXT_BYTES_MAX {
        let head = &text[..text.floor_char_boundary(TEXT_BYTES_MAX / 2)];
        let tail = &text[text.ceil_char_boundary(text.len() - TEXT_BYTES_MAX / 4)..];
        *text = format!("{head} … {tail}");
    }
}

/// What else moves a shared file's time of change. Its bytes are then as before, so the user would look in vain.
fn other_changes(url: &str) -> &'static str {
    match url.starts_with("file:") {
        true => " (a chmod, a chown, or a hard link that a backup makes or deletes, counts too)",
        false => "",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_changed_file_names_hard_links_only_in_a_shared_folder() {
        let names =
            |url: &str| Failure::ObjectChanged(url.into()).to_string().contains("hard link");
        assert_eq!(["file:///lake/0.parquet", "s3://lake/0.parquet"].map(names), [true, false]);
    }
}
