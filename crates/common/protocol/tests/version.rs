//! Catches a message whose shape changes while the protocol version stays the same. Peers would
//! misread it, with no error that names a version.
//!
//! The messages between coordinators are private to `lazyjoin-quorum`, which has the same test.

use lazyjoin_protocol::client::{Request, Response};
use lazyjoin_protocol::data::{DataRequest, Piece};
use lazyjoin_protocol::session::{Event, Hello, HelloReply, Order, RetainedWork};
use lazyjoin_shapes::digest;
use lazyjoin_wire::PROTOCOL_VERSION;

#[test]
fn messages_change_only_with_the_protocol_version() {
    let digests = [
        ("Request", digest::<Request>(), 2086140730),
        ("Response", digest::<Response>(), 1399762515),
        ("Hello", digest::<Hello>(), 2829405565),
        ("HelloReply", digest::<HelloReply>(), 2456118781),
        ("RetainedWork", digest::<RetainedWork>(), 270168934),
        ("Order", digest::<Order>(), 911931892),
        ("Event", digest::<Event>(), 3599399274),
        ("DataRequest", digest::<DataRequest>(), 2643872557),
        ("Piece", digest::<Piece>(), 2699205463),
        // A coordinator refuses a command or a snapshot with a name that it does not know.
        ("Batch", digest::<lazyjoin_catalog::Batch>(), 4107513038),
        ("Catalog", digest::<lazyjoin_catalog::Catalog>(), 1070087155),
    ];
    let changed = digests.iter().filter(|(_, now, pinned)| now != pinned);
    let changed = Vec::from_iter(changed.map(|(name, now, _)| format!("{name} is now {now}")));
    assert!(
        PROTOCOL_VERSION == 14 && changed.is_empty(),
        "raise the version unless no release has spoken it, and then pin these anew: {changed:?}"
    );
}
