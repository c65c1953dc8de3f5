//! Turns the library's errors into faults that are fit to show and to log.
//!
//! The body of an error from S3 can repeat the request, with its key id and session token. So only
//! its code and its message are passed on.

use lazyjoin_protocol::Fault;
use object_store::Error;

const REASON_CHARS_MAX: usize = 300;
const STATUS_LABEL: &str = "status code: ";
/// The first request that a process with no credentials makes, in search of the machine's own.
const METADATA_PATH: &str = "/latest/api/token";

pub(crate) fn fault(error: Error) -> Fault {
    let mut cause: &dyn std::error::Error = &error;
    while let Some(deeper) = cause.source() {
        cause = deeper;
    }
    match error {
        Error::InvalidPath { .. } | Error::NotImplemented { .. } => {
            Fault::S3Refused(error.to_string())
        }
        _ => judge(&error.to_string(), &cause.to_string()),
    }
}

/// The library keeps the status and the body of an answer only as text.
fn judge(text: &str, cause: &str) -> Fault {
    if text.contains(METADATA_PATH) {
        let advice = "there are no credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY";
        return Fault::S3Refused(advice.into());
    }
    if text.contains("redirect") {
        return Fault::S3Refused("the bucket is in another region; set AWS_REGION".into());
    }
    let between = |open: &str, close: &str| Some(text.split_once(open)?.1.split_once(close)?.0);
    let status = between(STATUS_LABEL, ":");
    let code = between("<Code>", "</Code>");
    let reason = match (code, between("<Message>", "</Message>")) {
        (Some(code), Some(message)) => format!("{code}: {message}"),
        _ => code.or(status).unwrap_or(cause.split('<').next().unwrap_or_default()).to_owned(),
    };
    let reason = reason.chars().take(REASON_CHARS_MAX).collect();
    let is_passing = matches!(code, Some("RequestTimeout" | "NoSuchUpload" | "ExpiredToken"));
    match status.and_then(|status| status.get(..3)?.parse().ok()) {
        Some(400..=407 | 501) if !is_passing => Fault::S3Refused(reason),
        _ => Fault::S3Unavailable(reason),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_is_judged_by_its_status_and_repeated_without_the_request() {
        let answer = |status: &str, code: &str| {
            let text = format!(
                "Error performing GET http://s3/b - Server returned non-2xx status code: {status}: \
                 <Error><Code>{code}</Code><Message>No</Message><Token-0>secret</Token-0></Error>"
            );
            judge(&text, &text)
        };
        assert_eq!(
            answer("403 Forbidden", "AccessDenied"),
            Fault::S3Refused("AccessDenied: No".into())
        );
        assert_eq!(answer("503 Busy", "SlowDown"), Fault::S3Unavailable("SlowDown: No".into()));
        assert!(matches!(answer("400 Bad Request", "RequestTimeout"), Fault::S3Unavailable(_)));
    }
}
