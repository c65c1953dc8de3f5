//! S3's two limits on a signature's age that `s3s` does not check.

use std::time::{Duration, SystemTime};

use chrono::DateTime;
use hyper::header::{AUTHORIZATION, DATE};
use hyper::{HeaderMap, Uri};
use s3s::header::X_AMZ_DATE;
use s3s::{S3Result, s3_error};

const SKEW_MAX: Duration = Duration::from_secs(15 * 60);
const PRESIGNED_SECONDS_MAX: u64 = 7 * 24 * 3600;

/// For a request whose signature is right.
pub(crate) fn check_age(uri: &Uri, headers: &HeaderMap, now: SystemTime) -> S3Result<()> {
    let is_too_long = |it: &str| !it.parse().is_ok_and(|it: u64| it <= PRESIGNED_SECONDS_MAX);
    let mut query = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    if query.any(|(name, value)| name == "X-Amz-Expires" && is_too_long(&value)) {
        return Err(s3_error!(
            AuthorizationQueryParametersError,
            "a presigned URL can be valid for seven days at most"
        ));
    }
    let mut signatures = headers.get_all(AUTHORIZATION).iter();
    if !signatures.any(|it| it.as_bytes().starts_with(b"AWS ")) {
        return Ok(());
    }
    // Version 2 signs `Date` unless `x-amz-date` comes exactly once.
    let signed = if headers.get_all(X_AMZ_DATE).iter().count() == 1 { X_AMZ_DATE } else { DATE };
    let text = headers.get(signed).and_then(|it| it.to_str().ok()).unwrap_or_default();
    let signed_at = DateTime::parse_from_rfc2822(text)
        .map_err(|_| s3_error!(AccessDenied, "the request has no valid date"))?;
    match now.duration_since(signed_at.into()).unwrap_or_else(|it| it.duration()) <= SKEW_MAX {
        true => Ok(()),
        false => Err(s3_error!(RequestTimeTooSkewed, "it was not signed within 15 minutes of now")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_signed_date_counts_and_only_for_a_quarter_of_an_hour() {
        let noon = "Sun, 10 Jan 2027 12:00:00 GMT";
        let old = "Sun, 10 Jan 2027 11:44:59 GMT";
        let passes = |query: &str, dates: &[(&'static str, &str)]| {
            let signature = (!dates.is_empty()).then_some(&("authorization", "AWS a:b"));
            let headers = dates.iter().chain(signature);
            let headers = headers.map(|it| (it.0.parse().unwrap(), it.1.parse().unwrap()));
            let now = DateTime::parse_from_rfc2822(noon).unwrap().into();
            check_age(&format!("/?{query}").parse().unwrap(), &headers.collect(), now).is_ok()
        };
        assert!(passes("", &[("date", "Sun, 10 Jan 2027 12:45:00 +0100")]));
        assert!(passes("", &[("date", old), ("x-amz-date", noon)]));
        assert!(!passes("", &[("date", noon), ("x-amz-date", old)]));
        assert!(!passes("", &[("date", old), ("x-amz-date", noon), ("x-amz-date", noon)]));
        for date in [old, "Sun, 10 Jan 2027 12:15:01 GMT", "soon"] {
            assert!(!passes("", &[("date", date)]), "{date}");
        }
        assert!(passes("X-Amz-Expires=604800", &[]));
        assert!(!passes("a=b&X%2DAmz-Expires=60480%31", &[]));
    }
}
