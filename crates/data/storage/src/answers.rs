//! What an error from a store or a catalog means for the request that got it. An error's code decides if it is
//! listed here, and otherwise its HTTP status does.

use self::Meaning::{Passing, Refused};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Meaning {
    /// The same request may succeed later.
    Passing,
    /// The request was not carried out, and a repeat would not be.
    Refused,
}

const CODES: [(Meaning, &[&str]); 4] = [
    // What Amazon's own clients take for throttling, in botocore's `retries/standard.py`. Most have status 400.
    (
        Passing,
        &[
            "BandwidthLimitExceeded",
            "EC2ThrottledException",
            "LimitExceededException",
            "PriorRequestNotComplete",
            "ProvisionedThroughputExceededException",
            "RequestLimitExceeded",
            "RequestThrottled",
            "RequestThrottledException",
            "SlowDown",
            "ThrottledException",
            "Throttling",
            "ThrottlingException",
            "TooManyRequestsException",
            "TransactionInProgressException",
        ],
    ),
    // The request was cut or was late, or its credentials are about to be renewed.
    (
        Passing,
        &[
            "BadDigest",
            "IncompleteBody",
            "RequestTimeout",
            "RequestTimeoutException",
            "ExpiredToken",
            "ExpiredTokenException",
        ],
    ),
    // A part that was sent twice is invalid if the copy whose answer was not awaited has landed last.
    (Passing, &["InvalidPart", "NoSuchUpload"]),
    // Azure gives these status 409. To bring a blob back from its archive takes hours.
    (Refused, &["BlobArchived", "BlobBeingRehydrated"]),
];

pub(crate) fn of_store(status: Option<u16>, code: Option<&str>) -> Meaning {
    code.and_then(of_code).unwrap_or(match status {
        Some(400..=407 | 501) => Refused,
        _ => Passing,
    })
}

/// The statuses are those of Iceberg's REST protocol, where 409 is a lost race and 419 an expired token.
pub(crate) fn of_catalog(status: u16, code: Option<&str>) -> Meaning {
    code.and_then(of_code).unwrap_or(match status {
        408 | 409 | 419 | 429 | 500 | 502.. => Passing,
        _ => Refused,
    })
}

/// A code may be qualified by its service, as in `KMS.ThrottlingException`.
fn of_code(code: &str) -> Option<Meaning> {
    let name = code.rsplit(['.', '#']).next()?;
    CODES.iter().find(|(_, codes)| codes.contains(&name)).map(|it| it.0)
}
