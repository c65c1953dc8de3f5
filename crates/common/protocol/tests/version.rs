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
        ("Request", digest::<Request>(), 586667449),
        ("Response", digest::<Response>(), 4035986534),
        ("Hello", digest::<Hello>(), 2829405565),
        ("HelloReply", digest::<HelloReply>(), 2456118781),
        ("RetainedWork", digest::<RetainedWork>(), 270168934),
        ("Order", digest::<Order>(), 2482572015),
        ("Event", digest::<Event>(), 2382762143),
        ("DataRequest", digest::<DataRequest>(), 2643872557),
        ("Piece", digest::<Piece>(), 204830442),
        // A coordinator refuses a command or a snapshot with a name that it does not know.
        ("Batch", digest::<lazyjoin_catalog::Batch>(), 2528801840),
        ("Catalog", digest::<lazyjoin_catalog::Catalog>(), 980456304),
    ];
    let changed = digests.iter().filter(|(_, now, pinned)| now != pinned);
    let changed = Vec::from_iter(changed.map(|(name, now, _)| format!("{name} is now {now}")));
    assert!(
        PROTOCOL_VERSION == 15 && changed.is_empty(),
        "raise the version unless no release has spoken it, and then pin these anew: {changed:?}"
    );
}
