//! Finds and opens the files of plain Parquet tables on a disk. `attach`, `load`, a join with no
//! cluster and a `file://` input all come here, so a folder has the same rows for each of them.
//!
//! All calls block.

mod formats;
mod glob;
mod linked;
mod marks;
mod mounts;
mod roots;
mod search;

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use lazyjoin_model::TableFormat;

pub use self::formats::{FormatCheck, check_above_links};
pub use self::glob::{Glob, GlobMatch};
pub use self::marks::{Mark, Markers};
pub use self::roots::{Roots, open_real_file, open_real_folder};
pub use self::search::{Search, without_parent_steps};

/// Why a path cannot be read as plain Parquet.
#[derive(Debug)]
pub struct PathError {
    pub path: PathBuf,
    pub fault: PathFault,
}

#[derive(Debug)]
pub enum PathFault {
    /// The path leads out of the [`Roots`].
    Outside,
    /// The user has named a file of another kind.
    NotParquet,
    /// The path is the root of a table with a log.
    InTable(TableFormat),
    /// The path is a file beside the [`Markers`] that this text names.
    Marked(String),
    /// It is not clear which rows the folder has, for this reason.
    Unclear(String),
    Io(io::Error),
}

impl From<io::Error> for PathFault {
    fn from(error: io::Error) -> PathFault {
        PathFault::Io(error)
    }
}

fn at<Fault: Into<PathFault>>(path: &Path) -> impl Fn(Fault) -> PathError {
    |fault| PathError { path: path.to_owned(), fault: fault.into() }
}

/// Turns "no such file" into `None`, and keeps every other error.
fn none_if_missing<T>(outcome: Result<T, impl Into<PathFault>>) -> Result<Option<T>, PathFault> {
    match outcome.map_err(Into::into) {
        Err(PathFault::Io(error))
            if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
        {
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}
