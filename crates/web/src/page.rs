//! The page, put together from the files in `page/` as one document that needs nothing else.

use hyper::StatusCode;
use hyper::header::{self, HeaderValue};
use lazyjoin_protocol::overview::Overview;

use crate::server::{Response, content};

const GATE: &str = include_str!("../page/gate.html");
const PAGE: &str = include_str!("../page/page.html");
const STYLE: &str = include_str!("../page/page.css");
const SCRIPT: &str = concat!(
    include_str!("../page/dom.js"),
    include_str!("../page/units.js"),
    include_str!("../page/story.js"),
    include_str!("../page/verdict.js"),
    include_str!("../page/incidents.js"),
    include_str!("../page/timeline.js"),
    include_str!("../page/links.js"),
    include_str!("../page/joins.js"),
    include_str!("../page/main.js"),
);

/// The page as it would now be, as the text of one file.
pub fn report(overview: &Overview) -> String {
    document(PAGE, Some(overview))
}

pub(crate) fn live() -> Response {
    respond(document(PAGE, None))
}

/// All that is shown without the token. It is small, since anyone may ask for it.
pub(crate) fn gate() -> Response {
    let mut response = respond(document(GATE, None));
    *response.status_mut() = StatusCode::UNAUTHORIZED;
    response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    response
}

fn respond(document: String) -> Response {
    let mut response = content("text/html; charset=utf-8", document);
    response.headers_mut().insert(header::X_FRAME_OPTIONS, HeaderValue::from_static("DENY"));
    response
}

fn document(template: &str, overview: Option<&Overview>) -> String {
    // Inside a script element, only `<` can begin something that is not the script's.
    let data = serde_json::to_string(&overview).expect("it is plain data").replace('<', r"\u003c");
    let nonce = format!("{:032x}", rand::random::<u128>());
    // The data goes in last, so that nothing in it is taken for a slot.
    (template.replace("{nonce}", &nonce).replacen("{style}", STYLE, 1))
        .replacen("{script}", SCRIPT, 1)
        .replacen("{data}", &data, 1)
}
