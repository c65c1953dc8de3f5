//! Why a request is not served, and the status that makes readers do the right thing.

use lazyjoin_client::Error;
use lazyjoin_model::Failure;
use s3s::{S3Error, S3ErrorCode};

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("there is no such table or file")]
    Absent,
    #[error(
        "this version of the table was dropped, or was replaced and its lease has ended; read the table again"
    )]
    Withdrawn,
    /// Asking again cannot help.
    #[error("{0}")]
    Unservable(String),
    #[error("{0}")]
    Denied(&'static str),
    #[error("this worker is at its limit of {0}; try again, or use another endpoint")]
    Busy(&'static str),
    #[error("{0}")]
    Unavailable(String),
}

impl Refusal {
    pub fn stopping() -> Refusal {
        Refusal::Unavailable("the worker is stopping".into())
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Refusal {
        match error {
            Error::Failed(Failure::NoSuchTable(_) | Failure::BadRequest(_)) => Refusal::Absent,
            Error::Withdrawn(_) => Refusal::Withdrawn,
            error => Refusal::Unavailable(error.to_string()),
        }
    }
}

impl From<Refusal> for S3Error {
    fn from(refusal: Refusal) -> S3Error {
        let code = match refusal {
            Refusal::Absent => S3ErrorCode::NoSuchKey,
            // Readers can be told to skip files that are not found. Hadoop retries a rarer status for minutes.
            Refusal::Withdrawn | Refusal::Unservable(_) => S3ErrorCode::InvalidRequest,
            Refusal::Denied(_) => S3ErrorCode::AccessDenied,
            Refusal::Busy(_) => S3ErrorCode::SlowDown,
            Refusal::Unavailable(_) => S3ErrorCode::ServiceUnavailable,
        };
        S3Error::with_message(code, refusal.to_string())
    }
}
