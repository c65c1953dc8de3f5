//! The conditions of `GetObject` and `HeadObject`, in the order of RFC 9110, which is also S3's.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use hyper::HeaderMap;
use hyper::header::ETAG;
use s3s::dto::{ETag, ETagCondition, Timestamp};
use s3s::{S3Result, s3_error};

#[derive(Default)]
pub(crate) struct Conditions {
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
    pub if_modified_since: Option<Timestamp>,
    pub if_unmodified_since: Option<Timestamp>,
}

impl Conditions {
    /// A condition on the tag takes the place of its counterpart on the time.
    pub fn check(&self, etag: &ETag, modified_at: SystemTime) -> S3Result<()> {
        // Headers have whole seconds.
        let seconds = modified_at.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let modified_at = Timestamp::from(UNIX_EPOCH + Duration::from_secs(seconds));
        let is_same = |tag: &Option<ETagCondition>, since: &Option<Timestamp>| match tag {
            Some(tag) => Some(tag.as_etag().is_none_or(|it| it.value() == etag.value())),
            None => since.as_ref().map(|since| modified_at <= *since),
        };
        if is_same(&self.if_match, &self.if_unmodified_since) == Some(false) {
            return Err(s3_error!(PreconditionFailed));
        }
        if is_same(&self.if_none_match, &self.if_modified_since) == Some(true) {
            let mut answer = s3_error!(NotModified);
            let tag = etag.to_http_header().expect("it is hexadecimal");
            answer.set_headers(HeaderMap::from_iter([(ETAG, tag)]));
            return Err(answer);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tag_overrules_a_time_and_a_failed_precondition_comes_first() {
        let at = |millis| UNIX_EPOCH + Duration::from_millis(millis);
        let status = |tags: [Option<&str>; 2], times: [Option<u64>; 2]| {
            let [if_match, if_none_match] = tags.map(|it| it.map(|it| it.parse().unwrap()));
            let [if_unmodified_since, if_modified_since] =
                times.map(|it| it.map(|it| at(1000 * it).into()));
            let asked =
                Conditions { if_match, if_none_match, if_modified_since, if_unmodified_since };
            let outcome = asked.check(&ETag::Strong("a-1".into()), at(5_500));
            outcome.map_or_else(|it| it.status_code().unwrap().as_u16(), |()| 200)
        };
        let (own, other) = (Some("\"a-1\""), Some("\"b-1\""));
        assert_eq!(status([None, None], [Some(5), Some(4)]), 200);
        assert_eq!(status([None, None], [Some(4), Some(5)]), 412);
        assert_eq!(status([None, None], [None, Some(5)]), 304);
        assert_eq!(status([own, other], [Some(4), Some(5)]), 200);
        assert_eq!(status([None, own], [None, Some(4)]), 304);
        assert_eq!(status([Some("*"), Some("*")], [None, None]), 304);
        assert_eq!(status([other, own], [Some(5), None]), 412);
    }
}
