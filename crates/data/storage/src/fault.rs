//! Turns the errors of the `object_store` crate into faults that are safe to show and to log.
//!
//! The body of an error from a cloud's store can repeat the request, with its key id and session
//! token. So only its code and its message are passed on.

use std::io::{self, ErrorKind};

use lazyjoin_protocol::Fault;
use object_store::Error;

use crate::answers::{self, Meaning};

const REASON_CHARS_MAX: usize = 300;
pub(crate) const STATUS_LABEL: &str = "status code: ";
/// What [`refusal`] gives as its store's name, by which its errors are known inside any other.
const REFUSAL_STORE: &str = "lazyjoin";
const REFUSAL_LABEL: &str = "Generic lazyjoin error: ";
/// How the library reports the answer of S3 to a request in the wrong region.
const BARE_REDIRECT: &str = "Received redirect without LOCATION";
/// A process with no credentials of its own asks the machine's metadata service. Here is part of
/// that request in each cloud, with the variables to set instead.
const METADATA_SERVICES: [(&str, &str); 3] = [
    ("/latest/api/token", "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE"),
    ("/computeMetadata/v1/", "GOOGLE_APPLICATION_CREDENTIALS"),
    ("/metadata/identity/oauth2/", "AZURE_STORAGE_ACCOUNT_KEY, or AZURE_STORAGE_CONNECTION_STRING"),
];
/// What the errors of HDFS contain if a retry would meet them again.
const HDFS_REFUSALS: [&str; 9] = [
    "AccessControlException",
    "AuthorizationException",
    "ParentNotDirectoryException",
    "QuotaExceededException",
    "SASL",
    "GSSAPI",
    "invalid path",
    "invalid argument",
    "operation not supported",
];

/// An error for our own implementations of the traits of `object_store`, which becomes
/// [`Fault::StorageRefused`].
pub(crate) fn refusal(reason: impl Into<String>) -> Error {
    Error::Generic { store: REFUSAL_STORE, source: reason.into().into() }
}

/// The same, for an error that becomes [`Fault::StorageUnavailable`].
pub(crate) fn transient(reason: &str) -> Error {
    Error::Generic { store: "file", source: reason.into() }
}

/// A permanent error becomes [`Fault::StorageRefused`], and one that is worth retrying becomes
/// [`Fault::StorageUnavailable`].
pub(crate) fn fault(error: Error) -> Fault {
    use ErrorKind::{
        InvalidFilename, IsADirectory, NotADirectory, PermissionDenied, ReadOnlyFilesystem,
        Unsupported,
    };
    let mut cause: &(dyn std::error::Error + 'static) = &error;
    while let Some(deeper) = cause.source() {
        cause = deeper;
    }
    match (&error, cause.downcast_ref().map(io::Error::kind)) {
        (Error::InvalidPath { .. } | Error::NotImplemented { .. }, _) => {
            Fault::StorageRefused(error.to_string())
        }
        (
            _,
            Some(
                IsADirectory | NotADirectory | PermissionDenied | ReadOnlyFilesystem | Unsupported,
            ),
        ) => Fault::StorageRefused(cause.to_string()),
        (_, Some(InvalidFilename)) => Fault::Unreadable(
            "a name is too long for the file system; a partition's `column=value` may have 255 bytes, \
             of which each punctuation mark takes three"
                .into(),
        ),
        _ => classify(&error.to_string(), &cause.to_string()),
    }
}

/// The same for an error of another library, if its text shows that it wraps one from a store.
pub(crate) fn fault_in_text(text: &str) -> Option<Fault> {
    let wraps_one = text.contains(STATUS_LABEL)
        || ["S3", "GCS", "MicrosoftAzure", "HdfsObjectStore", "file", REFUSAL_STORE]
            .iter()
            .any(|store| text.contains(&format!("Generic {store} error")));
    wraps_one.then(|| classify(text, text))
}

/// Whether HDFS was asked about a path below a file. In an object store, there is simply nothing there.
pub(crate) fn is_below_a_file(error: &Error) -> bool {
    error.to_string().contains("(is not a directory)")
}

/// Whether the credentials are good, but do not allow this request.
pub(crate) fn is_denial(fault: &Fault) -> bool {
    let signs = ["AccessDenied", "403", "AuthorizationPermissionMismatch", "Permission denied"];
    matches!(fault, Fault::StorageRefused(it) if signs.iter().any(|sign| it.starts_with(sign)))
}

/// Classifies an error by its text, because the library keeps the status and the body of a response
/// in no other form.
fn classify(text: &str, cause: &str) -> Fault {
    let first_line = |text: &str| -> String {
        text.lines().next().unwrap_or_default().chars().take(REASON_CHARS_MAX).collect()
    };
    let between = |open: &str, close: &str| Some(text.split_once(open)?.1.split_once(close)?.0);
    let status = between(STATUS_LABEL, ":");
    let number: Option<u16> = status.and_then(|status| status.get(..3)?.parse().ok());
    // The text also has the object's name, which may contain any word. Only the library's own
    // phrases are looked for, and those have spaces, which a URL has not.
    if let Some((_, reason)) = text.split_once(REFUSAL_LABEL) {
        return Fault::StorageRefused(reason.into());
    }
    let is_asked = |path| text.split(' ').any(|word| is_metadata_request(word, path));
    if let Some((_, variables)) = METADATA_SERVICES.iter().find(|(path, _)| is_asked(path)) {
        return Fault::StorageRefused(format!("there are no credentials; set {variables}"));
    }
    if text.contains("Generic HdfsObjectStore error") {
        // The lines after the first are a Java stack trace.
        let reason = first_line(cause.split_once("Exception ").map_or(cause, |(_, rest)| rest));
        return match HDFS_REFUSALS.iter().any(|sign| cause.contains(sign)) {
            true => Fault::StorageRefused(reason),
            false => Fault::StorageUnavailable(reason),
        };
    }
    if text.contains("S3") && (text.contains(BARE_REDIRECT) || number == Some(301)) {
        return Fault::StorageRefused("the bucket is in another region; set AWS_REGION".into());
    }
    let code = between("<Code>", "</Code>");
    let reason = match (code, between("<Message>", "</Message>")) {
        (Some(code), Some(message)) => format!("{code}: {message}"),
        _ => code.or(status).unwrap_or(cause.split('<').next().unwrap_or_default()).to_owned(),
    };
    let reason = first_line(&reason);
    match answers::of_store(number, code) {
        Meaning::Refused => Fault::StorageRefused(reason),
        Meaning::Passing => Fault::StorageUnavailable(reason),
    }
}

/// Whether `word` is a URL whose path begins with `path`.
fn is_metadata_request(word: &str, path: &str) -> bool {
    let host_and_path = word.split_once("http://").map(|(_, rest)| rest);
    host_and_path.and_then(|it| it.get(it.find('/')?..)).is_some_and(|it| it.starts_with(path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_name_of_an_object_does_not_decide_what_its_error_means() {
        for key in ["redirected_parcels/0", "t/latest/api/token", "HdfsObjectStore/SASL"] {
            let text = format!(
                "Generic S3 error: Error performing GET http://s3/b/{key} in 2s - Server returned \
                 non-2xx status code: 503 Busy: <Error><Code>SlowDown</Code></Error>"
            );
            assert_eq!(classify(&text, &text), Fault::StorageUnavailable("SlowDown".into()));
        }
        let text = format!("Generic S3 error: {BARE_REDIRECT}");
        assert!(classify(&text, &text).to_string().contains("another region"));
    }

    #[test]
    fn an_error_is_classified_by_its_status_and_reported_without_the_request() {
        let answer = |status: &str, code: &str| {
            let text = format!(
                "Error performing GET http://s3/b - Server returned non-2xx status code: {status}: \
                 <Error><Code>{code}</Code><Message>No</Message><Token-0>secret</Token-0></Error>"
            );
            classify(&text, &text)
        };
        assert_eq!(
            answer("403 Forbidden", "AccessDenied"),
            Fault::StorageRefused("AccessDenied: No".into())
        );
        assert_eq!(
            answer("503 Busy", "SlowDown"),
            Fault::StorageUnavailable("SlowDown: No".into())
        );
        assert_eq!(
            answer("503 Busy", "SlowDown").to_string(),
            "the store is unavailable: SlowDown: No"
        );
        for code in ["RequestTimeout", "ThrottlingException", "KMS.ThrottlingException"] {
            assert!(
                matches!(answer("400 Bad Request", code), Fault::StorageUnavailable(_)),
                "{code}"
            );
        }
        assert!(matches!(answer("409 Conflict", "BlobArchived"), Fault::StorageRefused(_)));
    }
}
