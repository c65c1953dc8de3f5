//! Makes a listing over HTTP complete, or an error.
//!
//! The `object_store` crate takes any XML with no continuation token for a listing's last page. That
//! includes an `<Error>` under status 200, and a page that says that it is truncated. So each page is
//! looked at here first, whoever has asked for it.
//!
//! Each answer is a step, also one that finds nothing, since a table is opened by many of those in a row.

use async_trait::async_trait;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientOptions, Result};
use quick_xml::events::Event;

use super::absence::as_outage;
use super::empty_names;
use super::persistence::Persistent;
use super::renames::Recorder;
use super::sending::Sending;
use crate::fault::refusal;
use crate::steps::step;

/// The names in one store's pages.
struct Dialect {
    /// The query parameter by which a request for a page is known.
    request: (&'static str, &'static str),
    sent_token: &'static str,
    root: &'static str,
    next_token: &'static str,
    /// The element that is always there to say whether more pages follow.
    verdict: &'static str,
    entries: [&'static str; 2],
    page_size: &'static str,
    default_page_size: usize,
}

/// Google's store speaks it too.
const S3: Dialect = Dialect {
    request: ("list-type", "2"),
    sent_token: "continuation-token",
    root: "ListBucketResult",
    next_token: "NextContinuationToken",
    verdict: "IsTruncated",
    entries: ["Contents", "CommonPrefixes"],
    page_size: "MaxKeys",
    default_page_size: 1000,
};

const AZURE: Dialect = Dialect {
    request: ("comp", "list"),
    sent_token: "marker",
    root: "EnumerationResults",
    next_token: "NextMarker",
    verdict: "NextMarker",
    entries: ["Blob", "BlobPrefix"],
    page_size: "MaxResults",
    default_page_size: 5000,
};

#[derive(Debug, PartialEq)]
enum Flaw {
    /// Asking again may help.
    NotAPage,
    NoWayOn,
}

/// Makes the HTTP clients of a store.
#[derive(Debug)]
pub(super) struct WholeListings;

#[derive(Debug)]
struct Checked(HttpClient);

impl HttpConnector for WholeListings {
    fn connect(&self, options: &ClientOptions) -> Result<HttpClient> {
        Ok(HttpClient::new(Checked(Persistent::around(Sending::connect(options)?))))
    }
}

#[async_trait]
impl HttpService for Checked {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default().to_owned();
        let parameter = |wanted: &str| {
            let mut pairs = url::form_urlencoded::parse(query.as_bytes());
            pairs.find(|(name, _)| name == wanted).map(|(_, value)| value.into_owned())
        };
        let is_asked = |it: &Dialect| parameter(it.request.0).as_deref() == Some(it.request.1);
        // An answer to a POST may say in its body that it has failed.
        let may_hide_failure = request.method() == http::Method::POST;
        let dialect = [S3, AZURE].into_iter().find(is_asked);
        let is_write = matches!(*request.method(), http::Method::PUT | http::Method::POST);
        let mut response = Recorder::execute(&self.0, request).await?;
        if response.status() == http::StatusCode::NOT_FOUND && (is_write || dialect.is_some()) {
            response = as_outage(response).await?;
        }
        let status = response.status();
        let Some(dialect) = dialect.filter(|_| status.is_success()) else {
            if (status.is_success() && !may_hide_failure) || status == http::StatusCode::NOT_FOUND {
                step();
            }
            return Ok(response);
        };
        let (head, body) = response.into_parts();
        let page = body.bytes().await?;
        match dialect.check(&page, parameter(dialect.sent_token).as_deref()) {
            Ok(()) => {
                step();
                let page = empty_names::mend(&String::from_utf8_lossy(&page)).map_err(|key| {
                    let why = format!("the key `{key}` has two slashes in a row; rename it");
                    HttpError::new(HttpErrorKind::Decode, refusal(why))
                })?;
                Ok(HttpResponse::from_parts(head, page.into()))
            }
            Err(Flaw::NotAPage) => Err(HttpError::new(
                HttpErrorKind::Interrupted,
                std::io::Error::other("a listing broke off, with an answer that is no page of it"),
            )),
            Err(Flaw::NoWayOn) => Err(HttpError::new(
                HttpErrorKind::Decode,
                refusal(
                    "the server cuts a listing short, and gives no token for the rest; an S3 \
                     server must know ListObjectsV2",
                ),
            )),
        }
    }
}

impl Dialect {
    fn check(&self, xml: &[u8], sent_token: Option<&str>) -> Result<(), Flaw> {
        let Page { fields, entries } = self.parse(xml).ok_or(Flaw::NotAPage)?;
        let field = |name| fields.iter().find(|(it, _)| it == name).map(|(_, text)| text.trim());
        let is_cut_short = match field(self.next_token).filter(|token| !token.is_empty()) {
            Some(token) => Some(token) == sent_token,
            None => match field(self.verdict) {
                Some(verdict) => {
                    !verdict.eq_ignore_ascii_case("false") && self.verdict != self.next_token
                }
                // Some look-alikes leave it out of a last page, which is believed unless it is full.
                None => {
                    let size = field(self.page_size).and_then(|it| it.parse().ok());
                    entries >= size.filter(|&it| it > 0).unwrap_or(self.default_page_size)
                }
            },
        };
        if is_cut_short { Err(Flaw::NoWayOn) } else { Ok(()) }
    }

    /// `None` unless it is a whole document with this dialect's root, and no error in it.
    fn parse(&self, xml: &[u8]) -> Option<Page> {
        let text = std::str::from_utf8(xml).ok()?;
        let mut reader = quick_xml::Reader::from_str(text);
        reader.config_mut().expand_empty_elements = true;
        let (mut page, mut depth, mut start) = (Page::default(), 0, 0);
        loop {
            let before = reader.buffer_position() as usize;
            match reader.read_event().ok()? {
                Event::Start(element) => {
                    let name = element.local_name().into_inner();
                    if depth == 0 && name != self.root || depth == 1 && name == "Error" {
                        return None;
                    }
                    page.entries += usize::from(depth <= 2 && self.entries.contains(&name));
                    (depth, start) = (depth + 1, reader.buffer_position() as usize);
                }
                Event::End(_) if depth == 1 => return Some(page),
                Event::End(element) => {
                    let name = element.local_name().into_inner();
                    if depth == 2 && [self.next_token, self.verdict, self.page_size].contains(&name)
                    {
                        let value = quick_xml::escape::unescape(text.get(start..before)?).ok()?;
                        page.fields.push((name.into(), value.into()));
                    }
                    depth -= 1;
                }
                Event::Eof => return None,
                _ => {}
            }
        }
    }
}

#[derive(Default)]
struct Page {
    /// The names and texts of those of the root's children that say whether it is the last.
    fields: Vec<(String, String)>,
    entries: usize,
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use super::*;

    #[derive(Debug)]
    struct Answering(u16, &'static str);

    #[async_trait]
    impl HttpService for Answering {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            Ok(http::Response::builder().status(self.0).body(self.1.to_owned().into()).unwrap())
        }
    }

    #[tokio::test]
    async fn an_answer_that_finds_nothing_is_a_step_and_a_failure_is_none() {
        let empty = "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>";
        for (method, path, status, body, expected) in [
            ("GET", "key", 404, "", 1),
            ("GET", "?list-type=2", 200, empty, 1),
            ("PUT", "key", 200, "", 1),
            ("GET", "key", 503, "", 0),
            ("GET", "?list-type=2", 200, "<Error/>", 0),
            ("POST", "key", 200, "<Error/>", 0),
        ] {
            let request = http::Request::builder().method(method).uri(format!("/{path}"));
            let request = request.body(Vec::new().into()).unwrap();
            let store = Checked(HttpClient::new(Answering(status, body)));
            let steps = Arc::new(AtomicU64::new(0));
            crate::counting_steps(&steps, store.call(request)).await.ok();
            assert_eq!(steps.load(Relaxed), expected, "{method} {path}: {status} {body}");
        }
    }

    #[test]
    fn a_page_is_the_last_only_if_it_says_so() {
        let (more, last) = ("<IsTruncated>true</IsTruncated>", "<IsTruncated>false</IsTruncated>");
        let token = |it| format!("{more}<NextContinuationToken>{it}</NextContinuationToken>");
        for (dialect, inside, expected) in [
            (S3, last, Ok(())),
            (S3, &token("b"), Ok(())),
            (S3, "<MaxKeys>2</MaxKeys><Contents/>", Ok(())),
            (S3, "<MaxKeys>2</MaxKeys><Contents/><CommonPrefixes/>", Err(Flaw::NoWayOn)),
            (S3, more, Err(Flaw::NoWayOn)),
            (S3, &token(""), Err(Flaw::NoWayOn)),
            (S3, &token("a&amp;"), Err(Flaw::NoWayOn)),
            (S3, "<Contents/><Error/>", Err(Flaw::NotAPage)),
            (AZURE, "<MaxResults>1</MaxResults><Blobs><Blob/></Blobs><NextMarker/>", Ok(())),
            (AZURE, "<MaxResults>1</MaxResults><Blobs><Blob/></Blobs>", Err(Flaw::NoWayOn)),
        ] {
            let page = format!("<?xml version='1.0'?><{0} xmlns='x'>{inside}</{0}>", dialect.root);
            assert_eq!(dialect.check(page.as_bytes(), Some("a&")), expected, "{page}");
            for cut in 0..page.len() {
                assert_eq!(dialect.check(&page.as_bytes()[..cut], None), Err(Flaw::NotAPage));
            }
            assert_eq!(dialect.check(b"<Error><Code/></Error>", None), Err(Flaw::NotAPage));
        }
    }
}
