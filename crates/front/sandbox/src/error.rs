//! The sandbox's own errors. A client command that exits with an error is an `Outcome`, until `succeeded` is called on it.

use std::fmt::Display;
use std::io;
use std::process::ExitStatus;
use std::time::Duration;

use crate::Node;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot {action}: {cause}")]
    Io { action: String, cause: io::Error },
    #[error("`{command}` failed: {output}")]
    Command { command: String, output: String },
    #[error("gave up waiting for {what} after {after:.0?}")]
    TimedOut { what: String, after: Duration },
    #[error("{node} ended by itself ({status}). Its log ends:\n{log}")]
    NodeEnded { node: Node, status: ExitStatus, log: String },
    #[error("links cannot be shaped here, which takes `ip`, `tc` and user namespaces: {0}")]
    CannotShape(Box<Error>),
    #[error("the result is wrong: {0}")]
    WrongResult(String),
    #[error(transparent)]
    Parquet(#[from] parquet::errors::ParquetError),
    #[error(transparent)]
    Arrow(#[from] arrow_schema::ArrowError),
}

/// Adds the attempted action to an I/O error, as in `fs::read(path).doing("read the log")`.
pub trait Doing<T> {
    fn doing(self, action: impl Display) -> Result<T>;
}

impl<T, E: Into<io::Error>> Doing<T> for Result<T, E> {
    fn doing(self, action: impl Display) -> Result<T> {
        self.map_err(|cause| Error::Io { action: action.to_string(), cause: cause.into() })
    }
}
